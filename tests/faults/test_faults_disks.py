"""Disks are emptied, rolled back, torn, damaged, slowed and filled under the audit's load, and every promise is checked."""

import shutil
import time

import pytest
from harness import deltrie, eventually, expect_status, read
from harness.faults import damage, files, saved, tear, with_slow_disk_switch
from harness.network import in_namespace, shell

pytestmark = pytest.mark.slow


def lose_tables(node):
    shutil.rmtree(node.dir / "tables")


@pytest.mark.parametrize("copies", [2, 3])
def test_every_disk_can_be_replaced_in_turn_after_logs_are_trimmed(audited, copies):
    with audited(flags=["--copies", copies]) as run:
        run.until_snapshots(run.cluster[0])
        for node in run.cluster.nodes:
            run.do("wipe", node)
            run.do("start", node)
            run.repaired()


@pytest.mark.parametrize("copies", [2, 3])
def test_all_can_stop_at_once_and_one_come_back_empty(audited, copies):
    with audited(flags=["--copies", copies]) as run:
        for choose in (run.leader, run.follower):
            victim = choose()
            run.do("kill", *run.cluster.nodes)
            run.do("wipe", victim)
            run.do("start", *run.cluster.nodes)
            run.repaired()


@pytest.mark.parametrize("folder", ["", "tables", "coordinator"], ids=["whole", "tables", "coordinator"])
def test_a_node_that_returns_with_an_old_disk_misleads_nobody(audited, folder):
    with audited(flags=["--copies", 2]) as run:
        for everyone_stops in (False, True):
            run.do("kill", victim := run.leader())
            roll_back = saved(victim, folder)
            run.do("start", victim)
            run.repaired()
            others = run.others(victim) if everyone_stops else []
            run.do("kill", victim, *others)
            run.do(roll_back, victim)
            # It gets a head start with each of the others in turn, to show them its past.
            for node in (victim, *others):
                run.do("start", node)
                time.sleep(2)
            run.repaired()


def test_a_log_file_of_another_cluster_is_set_aside_and_the_one_that_it_replaced_is_mended(start_cluster):
    own, other = clusters = [start_cluster(name, workers=1).wait_settled() for name in ("own", "other")]
    for cluster in clusters:
        cluster[0].sql("CREATE TABLE t (id BIGINT, who TEXT)")
    # The foreign rows come first, or they would be cut off as ticks that never committed.
    for cluster in (other, own):
        cluster[0].sql(f"INSERT INTO t SELECT generate_series(1, 1000), '{cluster.dir.name}'")
    for node in (*other.nodes, *own.nodes):
        node.kill()
    replaced, foreign = (max(files(it[0], "tables/*.log"), key=lambda path: path.stat().st_size) for it in clusters)
    replaced.unlink()
    shutil.copy(foreign, replaced.parent)
    own.restart_all().wait_whole()
    assert own[0].sql("SELECT who, count(*) FROM t GROUP BY who") == [("own", 1000)]
    assert (replaced.parent / f"{foreign.name}.foreign").read_bytes() == foreign.read_bytes()


def test_a_log_file_of_a_clone_is_not_read(start_cluster, tmp_path):
    cluster = start_cluster(workers=1).wait_settled()
    cluster[0].sql("CREATE TABLE t (id BIGINT, who TEXT)")

    def kill_all():
        for node in cluster.nodes:
            node.kill()

    def write_and_kill(who, beyond=0):
        while cluster.restart_all().wait_whole()[0].status()["generation"] <= beyond:
            pass
        cluster[0].sql(f"INSERT INTO t SELECT generate_series(1, 1000), '{who}'")
        generation = cluster[0].status()["generation"]
        kill_all()
        return generation, max(files(cluster[0], "tables/*.log"), key=lambda path: path.stat().st_size)

    kill_all()
    roll_backs = [saved(node) for node in cluster.nodes]
    generation, foreign = write_and_kill("clone")
    kept = shutil.copy(foreign, tmp_path)
    for node, roll_back in zip(cluster.nodes, roll_backs):
        roll_back(node)
    # A file of a later generation than the cluster's would keep its node out for that reason alone.
    write_and_kill("own", beyond=generation - 1)[1].unlink()
    shutil.copy(kept, foreign)
    for node in cluster.nodes:
        node.start()
    cluster.wait_ready(cluster.nodes[1:])
    assert cluster[1].sql("SELECT who, count(*) FROM t GROUP BY who") == [("own", 1000)]
    cluster[0].kill()
    foreign.unlink(missing_ok=True)
    cluster[0].start()
    assert cluster.wait_whole()[0].sql("SELECT who, count(*) FROM t GROUP BY who") == [("own", 1000)]


def lose_power_and_a_machine(run):
    lost = run.leader()
    others = run.others(lost)
    run.do("kill", *run.cluster.nodes)
    run.do("wipe", lost)
    run.do("start", *others)
    return lost


def test_a_small_cluster_goes_on_after_a_cold_start_only_once_the_lost_machine_is_replaced(audited):
    with audited() as run:
        run.waits_for(lost := lose_power_and_a_machine(run))
        with expect_status("UNAVAILABLE", lost.address):
            read(run.others(lost)[0], "SELECT * FROM lots")
        run.do("start", lost)
        run.repaired()


@pytest.mark.parametrize("nodes, flags", [(6, []), (3, ["--disk-never-goes-back"])], ids=["six", "trusted_disks"])
def test_a_larger_cluster_or_one_that_trusts_its_disks_goes_on_without_that_machine(audited, nodes, flags):
    with audited(nodes=nodes, workers=1, flags=flags) as run:
        lost = lose_power_and_a_machine(run)
        run.serve(2)
        run.do("start", lost)
        run.repaired()


@pytest.mark.parametrize("nodes, stopped, old", [(3, 0, 2), (3, 1, 1), (4, 1, 2), (5, 1, 2)])
def test_disks_that_go_back_to_one_snapshot_wait_for_the_nodes_that_went_on(audited, nodes, stopped, old):
    with audited(nodes=nodes, workers=1) as run:
        majority, truthful = run.cluster.nodes[: stopped + old], run.cluster.nodes[stopped + old :]
        run.do("pause", *run.cluster.nodes)
        roll_backs = {node: saved(node) for node in majority[stopped:]}
        run.do("kill", *majority[:stopped])
        run.do("resume", *roll_backs, *truthful)
        run.serve(3)
        run.do("kill", *roll_backs, *truthful)
        for node, roll_back in roll_backs.items():
            run.do(roll_back, node)
        run.do("start", *majority)
        run.waits_for(*truthful)
        run.do("start", *truthful)
        run.repaired()


def test_a_node_stops_rather_than_give_up_writes_that_wrongly_trusted_disks_have_lost(start_cluster):
    cluster = start_cluster(workers=1, flags=["--disk-never-goes-back"])
    *old, truthful = cluster.nodes
    truthful.sql("CREATE TABLE t (a INTEGER)")
    for node in old:
        node.pause()
    roll_backs = [saved(node) for node in old]
    for node in old:
        node.resume()
    for row in range(10):
        cluster.wait_ready()[2].sql(f"INSERT INTO t VALUES ({row})")
    for node in cluster.nodes:
        node.kill()
    for node, roll_back in zip(old, roll_backs):
        roll_back(node)
        node.start()
    cluster.wait_ready()
    done = deltrie(*truthful.arguments())
    assert done.returncode == 1 and "history has forked" in done.stderr

    for node in old:
        node.wipe()
    for node in cluster.nodes:
        node.start()
    assert cluster.accept_loss()[0].sql("SELECT count(*) FROM t") == [(10,)]


def test_a_torn_tail_is_made_good_from_other_copies(audited):
    with audited(flags=["--copies", 2]) as run:
        for victim, lost_bytes in zip(run.cluster.nodes, (3, 5_000, 300_000)):
            run.do("kill", *run.cluster.nodes)
            tear(files(victim, "tables/*.log")[-1], lost_bytes)
            tear(victim.dir / "coordinator/log", lost_bytes // 100 + 1)
            run.do("start", *run.cluster.nodes)
            run.repaired()


@pytest.mark.parametrize("pattern", ["tables/*.log", "tables/*.snapshot", "coordinator/*", "**/*"])
def test_damage_found_at_a_restart_is_repaired_and_never_served(audited, pattern):
    with audited(flags=["--copies", 2]) as run:
        run.until_snapshots(victim := run.leader())
        run.do("kill", *run.cluster.nodes)
        for path in files(victim, pattern):
            damage(path, run.random.random())
        run.do("start", *run.cluster.nodes)
        run.repaired()


def test_the_scrub_repairs_damage_in_data_that_nobody_reads(audited):
    with audited() as run:
        run.until_snapshots(victim := run.follower())
        run.recorder.stop_load()
        time.sleep(5)
        for path in (damaged := files(victim, "tables/*.snapshot")):
            damage(path)
        eventually(lambda: not any(path.exists() for path in damaged), 180, "the repair")
        run.cluster.wait_whole()
        # Now the repaired copy is the only one.
        run.do("kill", *run.cluster.nodes)
        run.do(lose_tables, *(node for node in run.cluster.nodes if node is not victim))
        run.do("start", *run.cluster.nodes)


def test_with_no_copy_of_some_data_the_cluster_says_so_and_waits(audited):
    # Without the flag, the two would wait for the third's vote before they ever looked for the data.
    with audited(flags=["--disk-never-goes-back"]) as run:
        run.until_snapshots(keeper := run.cluster[0])
        run.do("kill", *run.cluster.nodes)
        run.do(lose_tables, *(empty := run.cluster.nodes[1:]))
        run.do("start", *empty)
        eventually(lambda: empty[0].status()["missing"], what="word of the missing data")
        with expect_status("UNAVAILABLE"):
            read(empty[0], "SELECT * FROM lots")
        assert not empty[0].status()["ready"]
        run.do("start", keeper)
        run.repaired()


@pytest.mark.parametrize("nodes, copies", [(3, 3), (5, 2)])
def test_a_slow_disk_makes_no_request_wait_longer_than_promised(audited, nodes, copies):
    with audited(nodes=nodes, workers=1, flags=["--copies", copies]) as run:
        switch = with_slow_disk_switch(victim := run.follower())
        run.do("restart", victim)
        # Shards are now on their way back to it.
        run.cluster.wait_ready()
        run.recorder.fault("a slow disk")
        switch.touch()
        time.sleep(30)
        switch.unlink()
        run.repaired()


@pytest.mark.parametrize("full", [1, 3])
@in_namespace
def test_full_disks_cost_only_refusals_until_there_is_room(audited, request, tmp_path, full):
    shell("ip", "link", "set", "lo", "up")
    disks = [tmp_path / "cluster" / f"node-{index}" for index in range(full)]
    for disk in disks:
        disk.mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=1g", "disk", disk)
    with audited() as run:
        run.recorder.fault("full disks")
        for disk in disks:
            shell(
                "mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 4_000_000}", "--options-mode=ignore", disk
            )
        time.sleep(20)
        for disk in disks:
            shell("mount", "-o", "remount,size=1g", "--options-mode=ignore", disk)
        # A node may stop rather than trust a write that failed. Whatever supervises it then starts it again.
        run.do("restart", *(node for node in run.cluster.nodes[:full] if node.has_died()))
        run.repaired()


@pytest.mark.parametrize("saved_while", ["all_ran", "one_was_down"])
def test_an_old_disk_and_a_node_that_was_down_do_not_outvote_the_only_one_that_knows(audited, saved_while):
    with audited() as run:
        old, absent, witness = run.cluster.nodes
        if saved_while == "one_was_down":
            run.do("kill", absent)
            run.serve()
        # While one is down, a node that restarted would wait for it.
        stop, go = ("pause", "resume") if saved_while == "one_was_down" else ("kill", "start")
        run.do(stop, old)
        roll_back = saved(old)
        run.do(go, old)
        run.serve(5)
        run.do("kill", absent)
        run.serve(3)
        run.do("kill", old, witness)
        run.do(roll_back, old)
        run.do("start", old, absent)
        run.waits_for(witness)
        run.do("start", witness)
        run.repaired()
