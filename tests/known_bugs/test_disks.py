"""The known issues with disks that fill without warning, or fail. Nothing is lost in them."""

import contextlib
import time

import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.faults import fill_disk, with_failing_snapshots_switch, with_quota
from harness.network import in_namespace, shell
from test_limits import BATCH_ROWS, TABLE, batch, write


class NoRoomForDeletes(Exception):
    pass


class RepairWaits(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=NoRoomForDeletes, reason="a known issue")
@pytest.mark.parametrize("cause", ["another program", "a quota"])
@in_namespace
def test_a_large_table_can_be_emptied_on_a_disk_that_filled_without_warning(start_cluster, request, tmp_path, cause):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk)
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "2GiB"])
    (node,) = cluster.nodes
    if cause == "a quota":
        with_quota(node)
        cluster.restart_all()
    node.sql(TABLE)
    write(node, range(30))
    if cause == "a quota":
        with contextlib.suppress(pa.ArrowException):
            write(node, range(30, 1000))
    else:
        fill_disk(node)
    eventually(lambda: "disk" in (node.status()["waiting"] or ""))
    ((rows,),) = eventually(lambda: node.sql("SELECT count(*) FROM t"))
    assert rows >= 30 * BATCH_ROWS
    deleted = 0
    try:
        with Producer(node, "t") as producer:
            for number in range(30):
                producer.write(number + 1, batch(number, -1))
                deleted += 1
    except pa.ArrowException as error:
        assert "RESOURCE_EXHAUSTED" in str(error) and "disk" in str(error)
    assert eventually(lambda: node.sql("SELECT count(*) FROM t")) == [(rows - deleted * BATCH_ROWS,)]
    if deleted < 30:
        raise NoRoomForDeletes(f"only {deleted} of 30 batches were deleted")


@pytest.mark.xfail(strict=False, raises=RepairWaits, reason="a known issue")
def test_a_lost_copy_is_made_again_on_a_disk_that_can_take_it(start_cluster):
    cluster = start_cluster(nodes=4, workers=1, flags=["--copies", 2])
    kept, _, faulty, lost = cluster.nodes
    failing = with_failing_snapshots_switch(faulty)
    cluster.restart_all()
    cluster.wait_settled()[0].sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 1000)")
    failing.touch()
    lost.kill()
    # No tick commits until the lost node is evicted.
    eventually(lambda: kept.sql("CREATE TABLE IF NOT EXISTS u (a BIGINT); INSERT INTO u VALUES (1)") is None)

    def is_repaired():
        return kept.status()["shards_short_of_copies"] == 0

    deadline = time.monotonic() + 20
    eventually(lambda: is_repaired() or time.monotonic() > deadline)
    has_waited = not is_repaired()
    assert cluster.drain(faulty, kept).wait(120) == 0
    eventually(is_repaired)
    assert eventually(lambda: kept.sql("SELECT count(*) FROM t")) == [(1000,)]
    if has_waited:
        raise RepairWaits
