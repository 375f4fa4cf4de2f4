"""A sink's backlog may fill the disks, and leaves them once it is delivered."""

import time

import psycopg
from harness import eventually
from harness.network import in_namespace
from harness.postgres_sink import create, delivered
from harness.small_disks import TABLE, node_with_small_disks
from harness.upstream import Upstream

CHURN = "UPDATE t SET pad = " + " || ".join(["md5(random()::TEXT)"] * 60)


@in_namespace
def test_writes_go_on_once_a_backlog_is_delivered(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster)
    node.sql("INSERT INTO t SELECT id, '' FROM generate_series(1, 300) id")
    with Upstream() as server:
        server.sql(TABLE)
        create(node, server)
        delivered(node, server)
        node.sql("ALTER SINK s PAUSE")
        refusals = 0
        for _ in range(300):
            try:
                node.sql(CHURN)
                refusals = 0
            except psycopg.errors.DiskFull:
                # A checkpoint may still make room after the first.
                if (refusals := refusals + 1) == 3:
                    break
            time.sleep(3 if refusals else 0.1)
        node.sql("ALTER SINK s RESUME")
        assert delivered(node, server) == node.sql("SELECT * FROM t ORDER BY 1")
        eventually(lambda: node.sql("INSERT INTO t VALUES (0, '')") is None, 120, "room for a row")
