"""Which cluster a node founds or joins, and when it counts as a member of it."""

import itertools
import shutil
import socket
import ssl
import subprocess
import sys

from harness import deltrie, eventually, require
from harness.known import KnownIssue, certain_known_issue
from harness.network import Network, in_namespace


def set_flag(node, name, value=None):
    """For the node's next start. Without a value, the flag is left out."""
    at = node.flags.index(name)
    node.flags[at : at + 2] = [] if value is None else [name, value]


def wait_for_reason(node, words):
    eventually(lambda: words in (node.status()["waiting"] or ""), what=f"a wait with {words!r}")


def test_a_process_that_has_yet_to_join_is_not_up_and_its_copies_do_not_count(start_cluster):
    cluster = start_cluster(flags=["--copies", 2]).wait_settled()
    asked, emptied, paused = cluster.nodes
    # No generation can start without a quorum, so the node that is asked stays in the last one.
    paused.pause()
    emptied.wipe()
    emptied.start()
    eventually(emptied.status)
    assert emptied.address not in [node["address"] for node in asked.status()["nodes"] if node["up"]]
    eventually(lambda: asked.status()["shards_short_of_copies"], what="shards short of copies")


def test_a_seed_may_be_given_by_another_name_than_its_own(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    for node in cluster.nodes:
        node.wipe()
        set_flag(node, "--seeds", ",".join(f"localhost:{seed.port}" for seed in cluster.nodes))
    cluster.restart_all()


def test_empty_seeds_without_init_found_nothing(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    cluster[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    cluster[1].kill()
    cluster[0].wipe()
    for node in cluster.nodes:
        node.expect = None
    set_flag(cluster[0], "--seeds", cluster[0].address)
    cluster[0].start()
    wait_for_reason(cluster[0], "deltrie init")
    cluster[1].start()
    assert cluster.wait_ready()[0].sql("SELECT * FROM t") == [(1,)]


def test_a_cluster_that_empty_seeds_founded_names_the_node_with_the_old_data(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    seeds, old = list(cluster.nodes), cluster.add_node()
    cluster.wait_settled()
    old.kill()
    for seed in seeds:
        seed.wipe()
    for seed in seeds:
        seed.start()
    cluster.wait_ready()
    old.start()
    eventually(old.has_died, what="the old node's exit")
    old.kill()
    assert "keep it" in old.log()
    for seed in seeds:
        eventually(lambda: old.address in str(seed.sql("SELECT detail FROM system.findings")), what="a finding")


def test_a_new_cluster_on_the_address_of_a_drained_seed_does_not_join_the_old_one(start_cluster):
    cluster = start_cluster(workers=1)
    drained = cluster[2]
    assert cluster.drain(drained, cluster[0]).wait(120) == 0
    drained.wipe()
    # Its second seed never comes, so that it is sure to be greeted before it founds anything.
    set_flag(drained, "--seeds", f"{drained.address},{drained.host}:{drained.port + 4}")
    drained.start()
    wait_for_reason(drained, "other seeds")
    set_flag(drained, "--seeds", ",".join(node.address for node in cluster.nodes))
    drained.restart()
    cluster.wait_whole()


def test_a_write_that_was_only_on_two_lost_disks_of_three_is_not_given_up_in_silence(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE t (a INTEGER)")
    eventually(lambda: cluster[2].sql("SELECT * FROM t") == [])
    cluster[2].kill()
    eventually(lambda: cluster[0].sql("INSERT INTO t VALUES (1)") is None)
    cluster[0].wipe()
    cluster[1].wipe()
    for node in cluster.nodes:
        node.expect = None
        node.start()
    for node in cluster.nodes:
        wait_for_reason(node, "the only ones with the last writes")
    assert deltrie("init", "--at", cluster[2].address, "--expect", 3, "--accept-loss").returncode == 0
    cluster.wait_ready()


@certain_known_issue
def test_a_write_that_was_only_on_two_disks_that_went_back_is_not_given_up_in_silence(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (0)")
    for node in cluster.nodes:
        node.pause()
    cluster[2].kill()
    for node in cluster.nodes[:2]:
        shutil.copytree(node.dir, tmp_path / f"old-{node.port}")
    for node in cluster.nodes[:2]:
        node.resume()
    eventually(lambda: cluster[0].sql("INSERT INTO t VALUES (1)") is None)
    for node in cluster.nodes[:2]:
        node.wipe()
        shutil.copytree(tmp_path / f"old-{node.port}", node.dir, dirs_exist_ok=True)
    for node in cluster.nodes:
        node.expect = None
        node.start()

    def outcome():
        cluster.check_alive()
        status = cluster[0].status()
        return "ready" if status["ready"] else "--accept-loss" in (status["waiting"] or "") and "asks the operator"

    if eventually(outcome) == "ready":
        rows = eventually(lambda: [cluster[0].sql("SELECT DISTINCT a FROM t ORDER BY a")])[0]
        if rows == [(0,)]:
            raise KnownIssue("the disks are just as if all three had lost power")
        assert rows == [(0,), (1,)]


def test_more_copies_than_there_can_be_voters_are_refused(tmp_path):
    for command in (["up"], ["node", "--seeds", "127.0.0.1:9"]):
        # The second mistake ends a command that lets the first pass.
        done = deltrie(*command, "--dir", tmp_path, "--copies", 8, "--workers", 0)
        assert done.returncode == 2 and "--copies" in done.stderr.splitlines()[0]


def test_containers_on_one_host_are_one_machine(start_cluster):
    require("unshare")
    require("support for namespaces", subprocess.run(["unshare", "-ru", "true"], check=False).returncode == 0)
    cluster = start_cluster(nodes=2, workers=1)
    machines = set()
    for index, node in enumerate(cluster.nodes):
        node.wipe()
        set_flag(node, "--machine")
        rename = f"import os, socket, sys; socket.sethostname('container{index}'); os.execv(sys.argv[1], sys.argv[1:])"
        node.prefix = ["unshare", "-ru", sys.executable, "-c", rename]
    for node in cluster.nodes:
        node.start()
        machines.add(eventually(node.status)["nodes"][0]["machine"])
        node.kill()
    assert len(machines) == 1


def test_a_certificate_is_valid_for_a_clock_that_has_started_again_from_1970(start_cluster, tmp_path):
    assert deltrie("credentials", "--dir", tmp_path / "secrets").returncode == 0
    (node,) = start_cluster(nodes=1, workers=1, credentials=tmp_path / "secrets").nodes
    context = ssl.create_default_context(cafile=node.credentials / "ca.pem")
    with context.wrap_socket(socket.create_connection((node.host, node.port + 2)), server_hostname=node.host) as tls:
        assert ssl.cert_time_to_seconds(tls.getpeercert()["notBefore"]) == 0


@in_namespace
def test_reads_go_on_after_a_cut_between_two_nodes_that_share_no_link_of_the_ticks(start_cluster, request, tmp_path):
    network = Network()
    # With more than 32 workers, rows take two hops. Each pair below is on one machine, so it shares no copies either.
    cluster = start_cluster(nodes=9, machines=2, workers=4, network=network, flags=["--insecure"])
    eventually(lambda: cluster[0].sql("CREATE TABLE IF NOT EXISTS t (a INTEGER)") is None)
    # The coordinator has links to everyone, and would notice the cut by itself.
    coordinator = cluster.wait_settled()[0].status()["coordinator"]
    pairs = [[cluster[4], cluster[6]], [cluster[2], cluster[8]]]
    one, other = next(pair for pair in pairs if coordinator not in [node.address for node in pair])
    network.cut([one], [other])
    ends = itertools.cycle([one, other])
    eventually(lambda: next(ends).sql("SELECT * FROM t") == [], 180, "a scan at the end that stays")
