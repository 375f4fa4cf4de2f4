"""The known issue with deletes on a disk that filled without warning. Nothing is lost in it."""

import contextlib

import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.faults import fill_disk, with_quota
from harness.filling import BATCH_ROWS, TABLE, batch, write
from harness.known import KnownIssue, known_issue
from harness.network import in_namespace, shell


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
