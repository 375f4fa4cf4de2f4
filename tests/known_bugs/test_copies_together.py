"""Tables of a source that must be copied at the same moment share one copy, and so its failures."""

from harness import eventually
from harness.following import Following
from harness.known import KnownIssue, certain_known_issue
from harness.upstream import Upstream


@certain_known_issue
def test_a_table_that_may_no_longer_be_read_holds_up_no_other(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    with Upstream() as upstream:
        source = Following(node, upstream)
        reader = "CREATE ROLE reader LOGIN REPLICATION PASSWORD 'x'; GRANT SELECT ON marks, t, u TO reader"
        source.publish(f"CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u (n int); {reader}", "FOR ALL TABLES")
        url = "postgresql://reader:x@" + upstream.url.split("@")[1]
        node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
        rewrites = "ALTER TABLE u ALTER n TYPE bigint; ALTER TABLE t ALTER n TYPE int USING 2"
        upstream.sql(f"REVOKE SELECT ON u FROM reader; {rewrites}")

        def is_copied():
            return node.sql("SELECT n FROM shop.t") == [(2,)]

        eventually(lambda: is_copied() or node.log().count("permission denied for table u") >= 6)
        if not is_copied():
            raise KnownIssue(source.state())
