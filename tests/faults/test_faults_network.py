"""Packets between nodes are dropped under the audit's load, while clients still reach every node."""

import contextlib
import random
import time

import psycopg
import pytest
from harness import eventually
from harness.faults import with_slow_disk_switch
from harness.network import Network, in_namespace, shell

pytestmark = pytest.mark.slow

# Longer than any request may wait, so that one which hangs on the side that is cut off is caught.
CUT_S = 20


def hold_and_heal(run, network, seconds):
    """The majority must serve during the cut, and everyone after it."""
    run.serve(seconds)
    network.heal(run.cluster.nodes)
    run.repaired()


@pytest.mark.parametrize("nodes, copies", [(3, 2), (5, 3)])
@in_namespace
def test_the_side_that_is_cut_off_with_the_leader_refuses_and_the_other_goes_on(
    audited, request, tmp_path, nodes, copies
):
    network = Network()
    with audited(nodes=nodes, workers=1, network=network, flags=["--insecure", "--copies", copies]) as run:
        minority = [run.leader(), run.follower()][: nodes // 2]
        run.recorder.fault("partition")
        network.cut(minority, run.others(*minority))
        hold_and_heal(run, network, CUT_S)


@pytest.mark.parametrize("who", ["leader", "follower"])
@in_namespace
def test_a_node_that_is_only_deaf_or_only_mute_is_left_behind(audited, request, tmp_path, who):
    network = Network()
    with audited(network=network, flags=["--insecure"]) as run:
        for direction in (1, -1):
            victim = getattr(run, who)()
            run.recorder.fault("one-way partition")
            network.drop(*([victim], run.others(victim))[::direction])
            hold_and_heal(run, network, 5)


@pytest.mark.parametrize("link", ["to_the_leader", "between_followers"])
@in_namespace
def test_one_broken_link_ends_in_service_and_not_in_an_eviction_loop(audited, request, tmp_path, link):
    network = Network()
    with audited(nodes=4, workers=1, network=network, flags=["--insecure"]) as run:
        ends = [run.leader(), run.follower()] if link == "to_the_leader" else run.others(run.leader())[:2]
        (bystander, _) = run.others(*ends)
        run.recorder.fault("broken link")
        network.cut(ends[:1], ends[1:])
        run.serve()
        first = bystander.status()["generation"]
        time.sleep(CUT_S)
        # A node that was evicted may be tried again now and then, which takes two generations.
        assert bystander.status()["generation"] - first <= 4
        hold_and_heal(run, network, 0)


@in_namespace
def test_no_node_reaching_any_other_costs_only_time(audited, request, tmp_path):
    network = Network()
    with audited(network=network, flags=["--insecure"]) as run:
        run.recorder.fault("total partition")
        for node in run.cluster.nodes:
            network.drop(run.others(node), [node])
        time.sleep(CUT_S)
        network.heal(run.cluster.nodes)
        run.repaired()


@in_namespace
def test_a_catalog_that_takes_seconds_to_arrive_keeps_no_node_out(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (s TEXT); INSERT INTO t VALUES ('a')")
    for number in range(30):
        cluster[0].sql(f"CREATE VIEW v{number} AS SELECT s FROM t WHERE s <> '{random.randbytes(50_000).hex()}'")
    cluster[2].kill()
    network.slow_down(2, "8mbit")
    cluster[2].start()
    assert cluster.wait_whole()[2].sql("SELECT s FROM v29") == [("a",)]


@in_namespace
def test_a_node_that_missed_megabytes_of_changes_catches_up_over_a_slow_link(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[2].kill()
    cluster.wait_ready()[0].sql("CREATE TABLE t (s TEXT); INSERT INTO t VALUES ('a')")
    for number in range(30):
        cluster[0].sql(f"CREATE VIEW v{number} AS SELECT s FROM t WHERE s <> '{random.randbytes(50_000).hex()}'")
    network.slow_down(2, "8mbit")
    cluster[2].start()
    assert cluster.wait_whole()[2].sql("SELECT s FROM v29") == [("a",)]


def write_within(seconds, node):
    eventually(lambda: node.sql("INSERT INTO t VALUES ('a')") is None, seconds, "an acknowledgement")


@in_namespace
def test_a_cluster_with_a_large_catalog_starts_again_over_slow_links(start_cluster, request, tmp_path):
    """The catalog's 3 MB take 12 s to reach a node."""
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (s TEXT)")
    for number in range(30):
        cluster[0].sql(f"CREATE VIEW v{number} AS SELECT s FROM t WHERE s <> '{random.randbytes(50_000).hex()}'")
    for index, node in enumerate(cluster.nodes):
        node.kill()
        network.slow_down(index, "2mbit")
    for node in cluster.nodes:
        node.start()
    write_within(50, cluster[0])


@in_namespace
def test_a_large_definition_crosses_slow_links_and_nobody_is_evicted(start_cluster, request, tmp_path):
    """Its 600 kB take longer to reach a node than that may be silent."""
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (s TEXT)")
    (coordinator,) = (node for node in cluster.nodes if node.address == cluster[0].status()["coordinator"])
    for index in range(3):
        network.slow_down(index, "2mbit")
    # At the coordinator it has its tick at once, so it takes effect even if it outlasts the statement's wait.
    with contextlib.suppress(psycopg.OperationalError):
        coordinator.sql(f"CREATE VIEW v AS SELECT s FROM t WHERE s <> '{random.randbytes(300_000).hex()}'")
    eventually(lambda: cluster[0].sql("SELECT * FROM v") == [])
    assert "is evicted" not in "".join(node.log() for node in cluster.nodes)


@in_namespace
def test_a_cut_between_two_machines_of_many_nodes_stops_writes_for_at_most_15_s(start_cluster, request, tmp_path):
    network = Network()
    flags = ["--insecure", "--memory", "320MiB"]
    cluster = start_cluster(nodes=20, machines=5, workers=1, network=network, flags=flags)
    cluster[0].sql("CREATE TABLE t (s TEXT)")
    address = cluster.wait_settled()[0].status()["coordinator"]
    (coordinator,) = (node for node in cluster.nodes if node.address == address)
    machines = [cluster.nodes[first::5] for first in range(5)]
    network.cut(*[nodes for nodes in machines if coordinator not in nodes][:2])
    began = time.monotonic()
    write_within(60, coordinator)
    waited_s = time.monotonic() - began
    assert waited_s <= 15


@in_namespace
def test_a_coordinator_whose_majority_needs_a_hung_disk_makes_way(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(nodes=5, workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (s TEXT)")
    switches = {node: with_slow_disk_switch(node, 600) for node in cluster.nodes}
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    address = cluster.wait_settled()[0].status()["coordinator"]
    coordinator, hung, bridge, *far = sorted(cluster.nodes, key=lambda node: node.address != address)
    switches[hung].touch()
    network.cut([coordinator], far)
    write_within(90, bridge)


class NamedNetwork(Network):
    """Its nodes know each other by the names in the file `hosts`."""

    def __init__(self, hosts):
        super().__init__()
        hosts.write_text("".join(f"{self.ip(index)} {self.host(index)}\n" for index in range(3)))
        shell("mount", "--bind", hosts, "/etc/hosts")

    def host(self, index):
        return f"node{index}.invalid"


@in_namespace
def test_reads_writes_and_recovery_go_on_while_no_name_can_be_looked_up(start_cluster, request, tmp_path):
    network = NamedNetwork(tmp_path / "hosts")
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (s TEXT)")
    for index, node in enumerate(cluster.nodes):
        assert node.sql("SELECT * FROM t") == []
        node.host = network.ip(index)
    (tmp_path / "hosts").write_text("")
    # The next generation makes all its links afresh.
    cluster[2].kill()
    write_within(60, cluster[0])
    assert cluster[1].sql("SELECT DISTINCT s FROM t") == [("a",)]
