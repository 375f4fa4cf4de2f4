"""Deleting is a way out for a full cluster that has lost a node."""

import pytest
from harness import Producer, eventually
from harness.filling import TABLE, batch, fill
from harness.network import in_namespace, shell

pytestmark = pytest.mark.slow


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
    with Producer(node, "t") as producer:
        for number in range(1, batches):
            producer.write(number, batch(number, -1))
    cluster.wait_whole()
    assert sorted(a for (a,) in eventually(lambda: node.sql("SELECT a FROM t"))) == sorted(batch(batches)["a"])
