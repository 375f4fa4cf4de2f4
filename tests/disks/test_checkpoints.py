"""Saved views are only a cache, so they give way to the tables on a disk that can't hold both."""

import psycopg
import pytest
from harness import eventually
from harness.network import in_namespace, shell

pytestmark = pytest.mark.slow

ROWS = 1_000
# Some 70 MB, from a table of a few kilobytes.
PAIRS = "SELECT md5((x.a * 10000 + y.a)::text) || md5((x.a * 20000 + y.a)::text) FROM t x, t y"


def start_with_small_disks(start_cluster, tmp_path, small):
    shell("ip", "link", "set", "lo", "up")
    for index in range(small):
        (disk := tmp_path / "cluster" / f"node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=48m", "disk", disk)
    return start_cluster(nodes=3, workers=1)


@pytest.mark.parametrize("small", [1, 3])
@in_namespace
def test_a_view_that_outgrows_a_disk_stops_no_writes_and_no_moves(start_cluster, request, tmp_path, small):
    cluster = start_with_small_disks(start_cluster, tmp_path, small)
    cluster[0].sql("CREATE TABLE t (a BIGINT)")
    cluster[0].sql(f"INSERT INTO t SELECT g FROM generate_series(1, {ROWS}) s (g)")
    cluster[0].sql(f"CREATE MATERIALIZED VIEW pairs AS {PAIRS}")
    cluster.add_node()
    cluster.wait_settled(60)
    cluster[0].sql("INSERT INTO t VALUES (0)")
    cluster[1].kill()
    assert eventually(lambda: cluster[0].sql("SELECT count(*) FROM pairs")) == [((ROWS + 1) ** 2,)]


@in_namespace
def test_adding_nodes_is_a_way_out_of_full_disks(start_cluster, request, tmp_path):
    cluster = start_with_small_disks(start_cluster, tmp_path, small=3)
    cluster[0].sql("CREATE TABLE t (a TEXT)")
    insert = "INSERT INTO t SELECT md5((g + {} * 20000)::text) FROM generate_series(1, 20000) s (g)"
    with pytest.raises(psycopg.errors.DiskFull):
        for written in range(1000):
            cluster[0].sql(insert.format(written))
    for _ in range(2):
        cluster.add_node()
    cluster.wait_settled(60)
    eventually(lambda: cluster[0].sql(insert.format(written)) is None)
    assert cluster[0].sql("SELECT count(*) FROM t") == [((written + 1) * 20000,)]
