"""The known issues with deletes on full disks. Nothing is lost in them."""

import contextlib

import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.faults import fill_disk, with_quota
from harness.known import KnownIssue, known_issue
from harness.network import in_namespace, shell
from test_limits import BATCH_ROWS, TABLE, batch, fill, write


@known_issue
@pytest.mark.parametrize(("cause", "batches"), [("another program", 30), ("a quota", 30), ("another program", 90)])
@in_namespace
def test_a_large_table_can_be_emptied_on_a_disk_that_filled_without_warning(
    start_cluster, request, tmp_path, cause, batches
):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", f"size={200 * batches // 30}m", "disk", disk)
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "2GiB"])
    (node,) = cluster.nodes
    if cause == "a quota":
        with_quota(node)
        cluster.restart_all()
    node.sql(TABLE)
    write(node, range(batches))
    if cause == "a quota":
        with contextlib.suppress(pa.ArrowException):
            write(node, range(batches, 1000))
    else:
        fill_disk(node)
    eventually(lambda: "disk" in (node.status()["waiting"] or ""))
    ((rows,),) = eventually(lambda: node.sql("SELECT count(*) FROM t"))
    assert rows >= batches * BATCH_ROWS
    deleted = 0
    try:
        with Producer(node, "t") as producer:
            for number in range(batches):
                producer.write(number + 1, batch(number, -1))
                deleted += 1
    except pa.ArrowException as error:
        assert "RESOURCE_EXHAUSTED" in str(error) and "disk" in str(error)
    assert eventually(lambda: node.sql("SELECT count(*) FROM t")) == [(rows - deleted * BATCH_ROWS,)]
    assert deleted >= 2, "the room that is put by for deletes was not given to them"
    if deleted < batches:
        raise KnownIssue(f"only {deleted} of {batches} batches were deleted")


@known_issue
@pytest.mark.timeout(900)
@in_namespace
def test_a_large_table_can_be_emptied_while_a_lost_nodes_copies_do_not_fit(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    for index in range(5):
        (disk := tmp_path / "cluster" / f"node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=120m", "disk", disk)
    cluster = start_cluster(nodes=5, workers=1, flags=["--copies", 2])
    node = cluster[0]
    node.sql(TABLE)
    batches = fill(node, "disk")
    cluster[4].kill()
    eventually(lambda: node.status()["shards_short_of_copies"])
    cluster.wait_ready()
    deleted = in_doubt = 0
    try:
        with Producer(node, "t") as producer:
            for number in range(1, batches + 1):
                producer.write(number, batch(number, -1))
                deleted += 1
    except pa.ArrowException as error:
        assert any(cause in str(error) for cause in ("disk", "no room", "generation"))
        # A batch that has waited too long, for room or while copies are placed anew, is answered with UNAVAILABLE, which leaves it in doubt.
        in_doubt = int("RESOURCE_EXHAUSTED" not in str(error))
    ((rows,),) = eventually(lambda: node.sql("SELECT count(*) FROM t"))
    assert rows / BATCH_ROWS in (batches - deleted, batches - deleted - in_doubt)
    assert deleted >= 2, "the room that is put by for deletes was not given to them"
    if deleted < batches:
        raise KnownIssue(f"only {deleted} of {batches} batches were deleted")
