"""Repair goes on through troubles that don't wait for it, and a node that returns keeps what its disk has."""

from harness import eventually
from harness.faults import files
from harness.shop import Shop, size


def is_member(shop, node):
    return any(other["address"] == node.address and other["up"] for other in shop.status()["nodes"])


def test_nodes_that_restart_in_turn_fetch_little_of_their_replicas_again(start_cluster):
    shop = Shop(start_cluster(nodes=6, workers=1))
    kept = fetched = 0
    for node in shop.cluster.nodes[2:]:
        node.kill()
        before = set(files(node, "tables/*.snapshot"))
        shop.cluster.wait_whole()
        shop.change()
        node.start()
        shop.cluster.wait_settled()
        after = set(files(node, "tables/*.snapshot"))
        kept += size(after & before)
        fetched += size(after - before)
    assert fetched < kept / 10
    shop.check()
    assert not shop.was_recomputed()


def test_no_view_is_computed_again_when_troubles_overlap(start_cluster):
    shop = Shop(start_cluster(nodes=6, workers=1))
    cluster = shop.cluster
    cluster[5].wipe()
    for node in cluster.nodes[1:5]:
        node.kill()
        shop.change()
        node.start()
        eventually(lambda node=node: node.status()["ready"] and is_member(shop, node), what="its return")
        shop.change()
        # One more node may go only when no more than one copy of a shard is missing.
        cluster.wait_whole()
    cluster.wait_settled()
    shop.check()
    assert not shop.was_recomputed()
