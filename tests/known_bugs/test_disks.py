"""The known issue with disks that fill without warning. Nothing is lost in it."""

import contextlib

import pyarrow as pa
import pytest
from harness import eventually
from harness.faults import fill_disk, with_quota
from harness.network import in_namespace, shell
from test_limits import TABLE, write


class NoRoomForDeletes(Exception):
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
    try:
        write(node, range(30), -1)
    except pa.ArrowException as error:
        if "RESOURCE_EXHAUSTED" in str(error) and "disk" in str(error):
            raise NoRoomForDeletes from error
        raise
