"""`system.waits` puts a tick's lateness down to the trouble that was planted, and to its node.

There are three nodes and three copies, so no node can be left out.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from harness.faults import pausing, with_slow_disk_switch
from harness.network import Network, in_namespace


def waits_of_writes(node, writes=8):
    """The rows of the seconds in which some writes were made through `node`."""

    def latest_second():
        return node.sql("SELECT coalesce(max(time), 0) FROM system.history")[0][0]

    def next_second():
        last = latest_second()
        return eventually(lambda: (latest := latest_second()) > last and latest)

    first = next_second()
    for _ in range(writes):
        node.sql("INSERT INTO t SELECT generate_series(1, 100)")
    last = next_second()
    return node.sql(f"SELECT cause, node, peer, ms FROM system.waits WHERE time > {first} AND time <= {last}")


def most_awaited(waits):
    """The cause and the node that took longest. A link counts for both its ends."""
    ms_by_place = collections.Counter()
    for cause, node, peer, ms in waits:
        for place in {node, peer} - {None}:
            if cause not in ("earlier_tick", "commit"):
                ms_by_place[cause, place] += ms
    return ms_by_place.most_common(1)[0][0]


def start(start_cluster, **options):
    """Gives the cluster, and two nodes that don't run the ticks."""
    cluster = start_cluster(**options)
    cluster[0].sql("CREATE TABLE t (a int); CREATE MATERIALIZED VIEW v AS SELECT a % 7 AS k, max(a) FROM t GROUP BY 1")
    coordinator = cluster[0].status()["coordinator"]
    return cluster, *[node for node in cluster.nodes if node.address != coordinator]


def test_a_slow_disk_is_named(start_cluster):
    cluster, victim, witness = start(start_cluster)
    switch = with_slow_disk_switch(victim, seconds=0.3)
    victim.restart()
    cluster.wait_settled()
    switch.touch()
    assert most_awaited(waits_of_writes(witness)) == ("disk", victim.address)


def test_a_node_that_stands_still_is_named_and_not_its_links(start_cluster):
    _, victim, witness = start(start_cluster)
    with pausing(victim):
        waits = waits_of_writes(witness, writes=40)
    # The machine's real disk may stall meanwhile, and is then rightly named too.
    assert most_awaited(wait for wait in waits if wait[0] != "disk") == ("core", victim.address)


@in_namespace
def test_a_distant_node_is_named_as_the_sender(start_cluster, request, tmp_path):
    network = Network()
    cluster, victim, witness = start(start_cluster, network=network, flags=["--insecure"])
    with network.delayed(cluster.nodes.index(victim), 0.15):
        waits = waits_of_writes(witness)
    sent = [(cause, sender, None, ms) for cause, sender, _, ms in waits if cause != "disk"]
    assert most_awaited(sent) == ("link", victim.address)


def test_a_lost_node_shows_as_a_new_generation(start_cluster):
    _, victim, witness = start(start_cluster)
    victim.pause()
    witness.sql("INSERT INTO t VALUES (1)")
    eventually(lambda: witness.sql("SELECT 1 FROM system.waits WHERE cause = 'generation' AND ms > 500"))


def test_a_seconds_waits_add_up_to_its_freshness(start_cluster):
    cluster, victim, _ = start(start_cluster)
    [coordinator] = [node for node in cluster.nodes if node.address == cluster[0].status()["coordinator"]]
    with pausing(victim):
        waits_of_writes(coordinator, writes=20)
    seconds = coordinator.sql(
        "SELECT freshness_ms, sum(ms) FROM system.history JOIN system.waits USING (time) GROUP BY time, freshness_ms"
    )
    freshness_ms, waited_ms = map(sum, zip(*seconds, strict=True))
    assert waited_ms == pytest.approx(freshness_ms, rel=0.25)


def test_the_coordinators_own_pauses_count_in_full(start_cluster):
    [node] = start_cluster(nodes=1, flags=["--copies", 1]).nodes
    node.sql("CREATE TABLE t (a int)")

    def stand_still():
        for _ in range(6):
            time.sleep(1.5)
            node.pause()
            time.sleep(1.5)
            node.resume()

    with ThreadPoolExecutor() as pool, node.connect() as connection:
        pauses = pool.submit(stand_still)
        while not pauses.done():
            connection.execute("INSERT INTO t VALUES (1)")
    seconds = node.sql(
        "SELECT freshness_ms, sum(ms) FROM system.history JOIN system.waits USING (time) "
        "WHERE freshness_ms > 1400 GROUP BY time, freshness_ms"
    )
    assert seconds and all(waited_ms > freshness_ms / 2 for freshness_ms, waited_ms in seconds), seconds
