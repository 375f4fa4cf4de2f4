"""`deltrie init` is the only way to found a cluster, and no node remembers it."""

import contextlib
import os
import subprocess
import time

import pytest
from harness import BINARY, deltrie, eventually

TABLE = "CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)"


@contextlib.contextmanager
def init(node, expect):
    command = [BINARY, "init", "--at", node.address, "--expect", str(expect)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def assert_unfounded(nodes):
    eventually(lambda: all("founded only by `deltrie init`" in (node.status()["waiting"] or "") for node in nodes))
    # A founder forgets the signs of an old cluster in five seconds.
    time.sleep(7)
    assert [node.status()["generation"] for node in nodes] == [0] * len(nodes)


@pytest.mark.parametrize("flags, variables", [(["--expect", 1], {}), ([], {"DELTRIE_EXPECT": "1"})])
def test_a_node_refuses_expect_and_names_init(tmp_path, flags, variables):
    done = deltrie("node", "--dir", tmp_path / "node", "--seeds", "127.0.0.1:7400", *flags, env=os.environ | variables)
    assert done.returncode == 1 and "deltrie init" in done.stderr
    assert not (tmp_path / "node").exists()


def test_several_at_once_wait_for_their_nodes_and_found_one_cluster_which_a_later_one_leaves_alone(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, init=False, wait=False)
    late = cluster.add_node()
    late.kill()
    with contextlib.ExitStack() as stack:
        commands = [stack.enter_context(init(node, 3)) for node in cluster.nodes]
        assert any("1 more nodes" in line for line in commands[1].stderr)
        late.start()
        assert [command.wait(60) for command in commands] == [0, 0, 0]
        assert any("Founded" in command.stdout.read() for command in commands)
    late.sql(TABLE)
    again = deltrie("init", "--at", cluster[0].address, "--expect", 1, "--accept-loss")
    assert again.returncode == 0 and "nothing was changed" in again.stdout
    assert [node.sql("SELECT * FROM t") for node in cluster.nodes] == [[(1,)]] * 3


def test_one_that_was_given_up_founds_nothing_later(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, init=False, wait=False)
    with init(cluster[0], 3) as command:
        assert any("1 more nodes" in line for line in command.stderr)
    cluster.add_node()
    assert_unfounded(cluster.nodes)


def test_one_that_has_seen_the_cluster_does_not_outlive_its_node(start_cluster):
    node, other = start_cluster(nodes=2, workers=1).nodes
    other.kill()
    eventually(lambda: not node.status()["ready"])
    with init(node, 2) as command:
        assert any("the cluster exists" in line for line in command.stderr)
        node.kill()
        assert command.wait(60) == 1 and "stopped answering" in command.stderr.read()


def test_seeds_that_have_lost_their_disks_do_not_serve_in_place_of_the_old_cluster(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, init=False, wait=False)
    assert "Founded" in deltrie("init", "--at", cluster[1].address, "--expect", 2).stdout
    seeds = list(cluster.nodes)
    old = cluster.add_node()
    eventually(lambda: old.address in cluster.wait_settled()[0].status()["voters"])
    old.sql(TABLE)
    for node in cluster.nodes:
        node.pause()
    old.kill()
    for seed in seeds:
        seed.wipe()
    for seed in seeds:
        seed.start()
    assert_unfounded(seeds)

    old.start()
    eventually(lambda: "--accept-loss" in (old.status()["waiting"] or ""))
    refused = deltrie("init", "--at", seeds[0].address, "--expect", 2)
    assert refused.returncode == 1 and "nothing was changed" in refused.stderr and "--accept-loss" in refused.stderr
    accepted = deltrie("init", "--at", seeds[0].address, "--expect", 2, "--accept-loss")
    assert accepted.returncode == 0 and "without the lost disks" in accepted.stdout
    assert seeds[0].sql("SELECT * FROM t") == [(1,)]


def test_a_secure_cluster_is_founded_only_with_its_password(start_cluster, tmp_path):
    keys, guess = tmp_path / "keys", tmp_path / "guess"
    assert deltrie("credentials", "--dir", keys).returncode == 0
    guess.mkdir()
    (guess / "ca.pem").write_bytes((keys / "ca.pem").read_bytes())
    (guess / "password").write_text("wrong")
    (node,) = start_cluster(nodes=1, workers=1, credentials=keys, init=False, wait=False).nodes
    command = ["init", "--at", node.address, "--expect", 1]
    assert "give --credentials" in deltrie(*command).stderr
    assert "authentication failed" in deltrie(*command, "--credentials", guess).stderr
    assert "Founded" in deltrie(*command, "--credentials", keys).stdout
    assert node.status()["ready"]


def test_init_says_that_several_nodes_on_one_machine_can_save_nothing(start_cluster):
    cluster = start_cluster(nodes=3, machines=1, init=False, wait=False)
    founded = deltrie("init", "--at", cluster[0].address, "--expect", 3)
    assert founded.returncode == 0 and "ready for reads, but too few machines" in founded.stdout
