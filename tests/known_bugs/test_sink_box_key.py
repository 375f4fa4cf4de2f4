"""A sink whose key has a `box` or a `circle` waits for ever at the first time that updates two rows.

Those types have `=`, but can't be grouped, as `find_rival_updates` (sink/postgres/statements.rs) does.
"""

import contextlib

from harness import eventually
from harness.known import KnownIssue, certain_known_issue
from harness.sinks import wait_delivered
from harness.upstream import Upstream


@certain_known_issue
def test_two_rows_can_be_updated_at_once(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    with contextlib.closing(Upstream()) as server:
        node.sql("CREATE TABLE t (k TEXT PRIMARY KEY, n INT)")
        node.sql("INSERT INTO t VALUES ('(1,1),(0,0)', 1), ('(2,2),(0,0)', 2)")
        server.sql("CREATE TABLE t (k BOX, n INT)")
        node.sql(f"CREATE SINK s FROM t INTO POSTGRES (connection = '{server.url}', table = 't')")
        wait_delivered(node)
        node.sql("UPDATE t SET n = n + 10")

        def error():
            return node.sql("SELECT error FROM system.sinks")[0][0]

        eventually(lambda: error() or server.sql("SELECT n FROM t ORDER BY n") == [(11,), (12,)])
        if "equality operator" in (error() or ""):
            raise KnownIssue(error())
        assert not error()
