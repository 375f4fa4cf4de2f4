"""A node that holds ticks up is shed under the audit's load, is named, and returns when it is well."""

import time

import psycopg
import pytest
from harness import deltrie, eventually
from harness.faults import pausing, with_slow_disk_switch
from harness.network import Network, in_namespace

pytestmark = pytest.mark.slow


def stragglers(node):
    return {straggler["address"]: straggler for straggler in node.status()["stragglers"]}


def await_shed(run, victim):
    """Returns why it was."""
    witness = run.others(victim)[0]
    eventually(lambda: stragglers(witness).get(victim.address, {}).get("shed"), what="the straggler's removal")
    eventually(lambda: witness.status()["coordinator"] != victim.address, what="another coordinator")
    return stragglers(witness)[victim.address]["cause"]


def test_a_coordinator_that_keeps_pausing_is_shed_and_named_and_sends_its_clients_away(audited):
    with audited(nodes=4, workers=1) as run:
        victim = run.leader()
        witness = run.others(victim)[0]
        run.recorder.fault("a node keeps pausing")
        with pausing(victim):
            assert "stood still" in await_shed(run, victim)
            run.serve()
            assert f"{victim.address} held ticks up" in deltrie("status", "--at", witness.address).stdout
            eventually(lambda: any(victim.address in what for (what,) in witness.sql("SELECT what FROM system.findings")))
            with pytest.raises(psycopg.Error, match="held ticks up"):
                victim.sql("SELECT current_tick()")
        run.repaired()
        assert victim.address not in stragglers(witness)


def test_a_node_with_a_slow_disk_is_shed_until_it_is_mended(audited):
    with audited(nodes=4, workers=1) as run:
        switch = with_slow_disk_switch(victim := run.follower())
        run.do("restart", victim)
        run.repaired()
        run.recorder.fault("a slow disk")
        switch.touch()
        assert "disk" in await_shed(run, victim)
        switch.unlink()
        run.repaired()


@in_namespace
def test_a_distant_node_is_shed_until_it_is_near_again(audited, request, tmp_path):
    network = Network()
    with audited(nodes=4, workers=1, network=network, flags=["--insecure"]) as run:
        victim = run.follower()
        run.recorder.fault("a distant node")
        with network.delayed(run.cluster.nodes.index(victim), 0.15):
            assert "round trip" in await_shed(run, victim)
        run.repaired()


def test_stalls_that_all_disks_share_get_no_node_shed(start_cluster):
    cluster = start_cluster(nodes=5, workers=1)
    switches = [with_slow_disk_switch(node, seconds=1.3) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (n INT)")
    for turn in range(5):
        # Some disks meet the stall in a sync that the others have just finished.
        for switch in switches[turn:] + switches[:turn]:
            switch.touch()
            time.sleep(0.02)
        time.sleep(1.2)
        for switch in switches:
            switch.unlink()
        eventually(lambda turn=turn: cluster[0].sql(f"INSERT INTO t VALUES ({turn})") is None)
    assert not any("is shed" in node.log() for node in cluster.nodes)
