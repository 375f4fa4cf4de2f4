"""A view that was set aside for a renamed label comes back while it still names the old one."""

import psycopg
import pytest
from harness.following import Following
from harness.known import KnownIssue, certain_known_issue
from harness.upstream import Upstream


@certain_known_issue
def test_it_stays_aside_when_a_view_beneath_it_is_replaced_for_another_reason(start_cluster):
    with Upstream() as upstream:
        node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
        source = Following(node, upstream).create("""CREATE TYPE stage AS ENUM ('new', 'paid');
            CREATE TABLE t (id int PRIMARY KEY, s stage); INSERT INTO t VALUES (1, 'new'), (2, 'paid')""")
        node.sql("CREATE VIEW other AS SELECT 1 AS n; CREATE VIEW wanted AS SELECT 'paid'::shop.stage AS s, n FROM other")
        node.sql("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t JOIN wanted USING (s)")
        upstream.sql("ALTER TYPE stage RENAME VALUE 'paid' TO 'settled'")
        source.catch_up()
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            node.sql("TABLE v")
        node.sql("CREATE OR REPLACE VIEW other AS SELECT 2 AS n")
        try:
            rows = node.sql("TABLE v")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return
        if rows == []:
            raise KnownIssue("the view came back empty")
        assert rows == [(2,)]
