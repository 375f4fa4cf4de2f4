"""Deleting is a way out for a full cluster that has lost a node."""

import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.network import in_namespace, shell
from test_limits import TABLE, batch, fill


def try_to_delete(node, number):
    """A delete may be refused until snapshots have made room. Its number makes it safe to send again."""
    try:
        with Producer(node, "t", "deleter") as producer:
            return producer.write(number, batch(number, -1))
    except pa.ArrowException as error:
        assert "RESOURCE_EXHAUSTED" in str(error) or "UNAVAILABLE" in str(error)
        print(f"batch {number}: {error}")


@pytest.mark.timeout(900)
@in_namespace
def test_deletes_make_room_for_the_copies_of_a_lost_node(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    for index in range(5):
        (disk := tmp_path / "cluster" / f"node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=120m", "disk", disk)
    cluster = start_cluster(nodes=5, workers=1, flags=["--copies", 2])
    node = cluster[0]
    node.sql(TABLE)
    batches = fill(node, "disk")
    cluster[4].kill()
    eventually(lambda: any("no room for a new copy" in other.log() for other in cluster.running()), 120)
    for number in range(1, batches):
        eventually(lambda n=number: try_to_delete(node, n), 120, f"room to delete batch {number} of {batches}")
    cluster.wait_whole()
    assert sorted(a for (a,) in eventually(lambda: node.sql("SELECT a FROM t"))) == sorted(batch(batches)["a"])
