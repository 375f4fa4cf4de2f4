"""What a migration upstream leaves unreadable shows wherever an operator looks."""

import re

import psycopg
import pytest
from harness import deltrie, eventually
from harness.following import Following
from harness.upstream import Upstream

PARCELS = "CREATE TABLE t (id int PRIMARY KEY, due timestamptz, fax text); INSERT INTO t VALUES (1)"


@pytest.fixture
def source(start_cluster):
    with Upstream() as upstream:
        yield Following(start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0], upstream)


def metric(node, name):
    """By the value of its first label."""
    return {key: float(value) for key, value in re.findall(rf'^deltrie_{name}\{{\w+="(\w+)".*\}} (\S+)', node.http("/metrics"), re.MULTILINE)}


def states(node):
    return dict(node.sql("SELECT name, state FROM system.views"))


def test_a_view_that_is_set_aside_shows_until_it_is_replaced(source):
    node = source.create(PARCELS).node
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT fax FROM shop.t; CREATE MATERIALIZED VIEW fine AS SELECT id FROM shop.t")
    source.upstream.sql("ALTER TABLE t DROP fax")
    eventually(lambda: states(node) == {"v": "failed", "fine": "current"})
    assert metric(node, "view_failed") == {"v": 1, "fine": 0}
    finding = "SELECT detail FROM system.findings WHERE severity = 'critical' AND what = 'v can''t be read'"
    assert "CREATE OR REPLACE" in eventually(lambda: node.sql(finding))[0][0]
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT due FROM shop.t")
    eventually(lambda: states(node)["v"] == "current" and not node.sql(finding))


def test_a_table_whose_copy_keeps_failing_shows_until_it_is_copied(source):
    node, upstream = source.node, source.upstream
    source.publish(f"{PARCELS}; CREATE USER cdc REPLICATION PASSWORD 'of-the-source'; GRANT SELECT ON t, marks TO cdc")
    url = psycopg.conninfo.make_conninfo(upstream.url, user="cdc", password="of-the-source")
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
    node.sql("CREATE MATERIALIZED VIEW late AS SELECT id FROM shop.t WHERE due < now()")
    upstream.sql("ALTER TABLE t ENABLE ROW LEVEL SECURITY, ALTER id TYPE bigint")
    eventually(lambda: states(node) == {"late": "failed"})
    eventually(lambda: re.search("shop is migrating.*row-level security", deltrie("status", "--at", node.address).stdout))
    eventually(lambda: metric(node, "connector_lag_seconds")["source"] > 3)
    assert metric(node, "view_failed") == {"late": 1}
    upstream.sql("ALTER TABLE t DISABLE ROW LEVEL SECURITY")
    eventually(lambda: states(node) == {"late": "current"} and node.status()["troubles"] == [])
    eventually(lambda: metric(node, "connector_lag_seconds")["source"] < 3)
