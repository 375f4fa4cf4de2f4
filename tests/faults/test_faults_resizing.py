"""Nodes join and are drained under the audit's load, and others fail meanwhile. Each test checks every promise."""

import re
import time

import pytest
from harness import eventually

pytestmark = pytest.mark.slow

DRAIN_S = 120


def add(run, count):
    added = []
    for _ in range(count):
        run.recorder.fault("add a node")
        added.append(run.cluster.add_node())
        run.recorder.add_node(added[-1].address)
    return added


def start_drains(run, *nodes):
    """Each is asked of a node that stays."""
    run.recorder.fault(f"drain {[node.address for node in nodes]}")
    at = run.others(*nodes)[-1]
    return [(node, run.cluster.drain(node, at)) for node in nodes]


def finish_drains(run, drains):
    """Destroys each node at the moment when its drain says that it may be stopped."""
    for node, drain in drains:
        assert drain.wait(DRAIN_S) == 0
        run.do("wipe", node)
        run.recorder.remove_node(node.address)


def until_moving(run):
    eventually(lambda: run.cluster.running()[0].status()["shards_moving"], what="a move")


def settle(run):
    run.repaired()
    run.cluster.wait_settled()


@pytest.mark.parametrize("copies", [2, 3])
def test_a_cluster_can_double_and_then_lose_most_of_its_voters_to_drains(audited, copies):
    with audited(nodes=4, workers=1, flags=["--copies", copies]) as run:
        add(run, 4)
        settle(run)
        finish_drains(run, start_drains(run, *run.cluster.nodes[:5]))
        settle(run)


def generation_of_a_move(run, victim, witness):
    """Waits for a generation that has `victim` in it and moves shards, and returns it; or None once all moves are over."""

    def moving_or_settled():
        status = witness.status()
        up = {node["address"] for node in status["nodes"] if node["up"]}
        needed = [victim] if status["shards_moving"] else run.cluster.running()
        return all(node.address in up for node in needed) and status

    status = eventually(moving_or_settled, what="a move, or the end of all moves")
    return status["generation"] if status["shards_moving"] else None


def last_entered(node):
    """The last generation that `node` has entered, and how many shards were moving in it."""
    entered = re.findall(r"entering generation=(\d+) .* moving=(\d+)", node.log())
    return tuple(map(int, entered[-1])) if entered else (0, 0)


def was_stopped_in_a_move(run, victim, generation):
    """`generation` had `victim` in it and moved shards. Only a later one that `victim` has entered can have ended that."""
    last, moving = last_entered(victim)
    newest = max(last, generation)
    eventually(lambda: any(last_entered(node)[0] > newest for node in run.others(victim)), what="an eviction")
    return last < generation or moving > 0


def start_another_move(run, node):
    """A node that was out for long enough to be replaced takes its shards back."""
    run.repaired()
    run.do("kill", node)
    run.repaired()
    run.do("start", node)


def fail_during_a_move(run, victim, stop, go, taker, witness):
    """A move can end at any moment. A fault that came too late is checked like any other, but is followed by another."""
    for delay_s in [run.random.uniform(0, 1)] + [0] * 8:
        if generation := generation_of_a_move(run, victim, witness):
            time.sleep(delay_s)
            run.do(stop, victim)
            run.serve(0)
            met_a_move = was_stopped_in_a_move(run, victim, generation)
            run.do(go, victim)
            if stop == "wipe":
                run.repaired()
            if met_a_move:
                return
        else:
            start_another_move(run, taker)
    pytest.fail(f"no {stop} of {victim.address} met a move")


def test_nodes_that_give_and_take_shards_can_fail_during_the_move(audited):
    with audited(nodes=3, workers=2, flags=["--copies", 2]) as run:
        for stop, go in [("kill", "start"), ("pause", "resume"), ("wipe", "start")]:
            (new,) = add(run, 1)
            giver = run.random.choice(run.others(new))
            # It is never stopped, so the second fault need not wait until the first victim is back in the cluster.
            witness = run.others(giver, new)[0]
            for victim in (giver, new):
                fail_during_a_move(run, victim, stop, go, new, witness)
            settle(run)


def test_a_drain_outlives_the_leader_and_the_draining_node(audited):
    with audited(nodes=5, workers=1, flags=["--copies", 2]) as run:
        for choose in (run.leader, None):
            leaving = run.follower()
            drains = start_drains(run, leaving)
            until_moving(run)
            run.do("kill", victim := choose() if choose else leaving)
            run.serve(0)
            if victim is not leaving:
                run.do("start", victim)
            finish_drains(run, drains)
            settle(run)


def test_all_nodes_can_be_killed_while_some_join_and_one_leaves(audited):
    with audited(nodes=4, workers=1, flags=["--copies", 2]) as run:
        add(run, 2)
        run.repaired()
        drains = start_drains(run, run.cluster[1])
        for _ in range(2):
            time.sleep(run.random.uniform(0.5, 1.5))
            run.do("kill", *run.cluster.nodes)
            run.do("start", *run.cluster.nodes)
            run.serve(0)
        finish_drains(run, drains)
        settle(run)


def test_every_node_can_be_drained_and_restarted_in_turn(audited):
    with audited() as run:
        for node in run.cluster.nodes:
            ((_, drain),) = start_drains(run, node)
            assert drain.wait(DRAIN_S) == 0
            run.do("restart", node)
            settle(run)
