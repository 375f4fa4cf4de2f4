"""A slow disk between two nodes that are cut off. It needs real nodes, since a simulated election takes no syncs."""

import time

import psycopg
from harness import eventually
from harness.faults import with_slow_disk_switch
from harness.network import Network, in_namespace


@in_namespace
def test_writes_go_on_though_a_link_is_cut_and_the_third_nodes_disk_is_slow(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (k BIGINT)")
    switches = {node: with_slow_disk_switch(node, seconds=1) for node in cluster.nodes}
    address = cluster.restart_all().wait_settled()[0].status()["coordinator"]
    bridge, one, other = sorted(cluster.nodes, key=lambda node: node.address != address)
    network.cut([one], [other])
    switches[bridge].touch()

    sent, acknowledged, went_on, began = 0, set(), False, time.monotonic()
    while not went_on and (waited_s := time.monotonic() - began) < 40:
        sent += 1
        try:
            bridge.sql(f"INSERT INTO t VALUES ({sent})")
            acknowledged.add(sent)
            # An earlier write may slip through before the coordinator resigns.
            went_on = waited_s > 10
        except (psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown):
            time.sleep(0.1)

    switches[bridge].unlink()
    network.heal(cluster.nodes)
    eventually(lambda: bridge.sql("INSERT INTO t VALUES (0)") is None, what="an acknowledgement")
    keys = [key for (key,) in eventually(lambda: bridge.sql("SELECT k FROM t")) if key > 0]
    assert len(keys) == len(set(keys)) and acknowledged <= set(keys)
    assert went_on, "no write was acknowledged"
