"""The catalog and the findings leave out a trouble that the cluster knows of."""

import psycopg
from harness import eventually
from harness.known import KnownIssue, known_issue
from harness.upstream import Upstream

pytestmark = known_issue


def test_a_view_that_is_set_aside_is_listed_so_that_dbt_replaces_it(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]

    def is_set_aside():
        try:
            node.sql("TABLE v")
        except psycopg.Error as error:
            return "fax" in str(error)

    with Upstream() as upstream:
        upstream.sql("CREATE TABLE t (id int PRIMARY KEY, fax text); CREATE PUBLICATION p FOR TABLE t")
        node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p')")
        node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, fax FROM shop.t")
        upstream.sql("ALTER TABLE t DROP fax; INSERT INTO t VALUES (1)")
        eventually(is_set_aside)
        if not node.sql("SELECT 1 FROM pg_matviews WHERE matviewname = 'v'"):
            raise KnownIssue


def test_the_findings_do_not_call_all_shards_whole_while_two_nodes_of_three_are_down(start_cluster):
    cluster = start_cluster(workers=1).wait_settled()
    for node in cluster.nodes[1:]:
        node.kill()

    def finding():
        return [str(row) for row in cluster[0].sql("SELECT * FROM system.findings") if "2 nodes down" in str(row)]

    if "Every shard has all its copies" in eventually(finding)[0]:
        raise KnownIssue
