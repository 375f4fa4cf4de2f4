"""Nodes are killed, paused and added under the audit's load. Each test ends by checking every promise in `audit`."""

import json
import subprocess
import time

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet
import pytest
from harness import BINARY, Producer, deltrie, eventually, expect_status, read, rows_of
from harness.faults import without_scratch

pytestmark = pytest.mark.slow

# Longer than any request may wait, so that one which hangs is caught.
LONG_OUTAGE_S = 20
CREATE_BALLAST = "CREATE TABLE ballast (a DOUBLE PRECISION, b DOUBLE PRECISION, c DOUBLE PRECISION, d DOUBLE PRECISION)"


@pytest.mark.parametrize("copies", [2, 3])
def test_service_goes_on_without_a_killed_follower_or_leader(audited, copies):
    with audited(flags=["--copies", copies]) as run:
        for choose in (run.follower, run.leader):
            run.do("kill", victim := choose())
            run.serve(2)
            run.do("start", victim)
            run.repaired()


def test_a_paused_follower_or_leader_is_left_behind_and_does_no_harm_when_it_wakes(audited):
    with audited() as run:
        for choose in (run.follower, run.leader):
            run.do("pause", victim := choose())
            run.serve(2)
            run.do("resume", victim)
            run.repaired()


def test_nothing_is_lost_when_all_nodes_are_killed_at_once_and_storage_then_shrinks(audited):
    with audited(nodes=4, flags=["--copies", 2]) as run:
        for _ in range(3):
            run.do("kill", *run.cluster.nodes)
            run.do("start", *run.cluster.nodes)
            run.serve(3)
        run.compaction = True


def test_a_node_without_a_majority_refuses_rather_than_hangs(audited):
    with audited() as run:
        victims = run.others(run.leader())
        run.do("kill", victims[0])
        run.do("pause", victims[1])
        time.sleep(LONG_OUTAGE_S)
        run.do("resume", victims[1])
        run.serve()
        run.do("start", victims[0])


def test_a_second_failure_during_recovery_loses_nothing(audited):
    with audited(nodes=5, workers=1) as run:
        for gap_s in (0.05, 0.3, 2):
            first, second = run.follower(), run.leader()
            run.do("wipe", first)
            time.sleep(gap_s)
            run.do("kill", second)
            time.sleep(gap_s)
            run.do("start", first, second)
            run.repaired()


def test_a_node_that_flaps_does_not_stop_the_others(audited):
    with audited(nodes=4, workers=1) as run:
        victim = run.leader()
        for _ in range(4):
            for stop, go in (("kill", "start"), ("pause", "resume")):
                run.do(stop, victim)
                time.sleep(run.random.uniform(0, 2.5))
                run.do(go, victim)
                time.sleep(run.random.uniform(0, 1.5))
            run.serve(0)


def test_failures_that_never_let_up_do_not_keep_history_for_ever(audited):
    with audited(nodes=4, workers=1) as run:
        victim, first_time = run.follower(), run.recorder.record.time
        for _ in range(7):
            run.do("restart", victim)
            run.serve(4)
        with expect_status("OUT_OF_RANGE"):
            read(run.others(victim)[0], "SELECT * FROM lots", as_of=first_time)


def test_history_is_let_go_even_if_each_failure_brings_a_new_coordinator(audited):
    with audited(nodes=4, workers=1) as run:
        first_time = run.recorder.record.time
        for _ in range(7):
            run.do("restart", *run.cluster.nodes)
            run.serve(4)
        with expect_status("OUT_OF_RANGE"):
            read(run.cluster[0], "SELECT * FROM lots", as_of=first_time)


def record_dump(run, folder):
    """Has the checker hold the dump's small tables against its time."""
    contents, reader = json.loads((folder / "dump.json").read_text()), run.recorder.own
    for relation in contents["relations"]:
        if relation["name"] in ("entries", "accounts", "prices"):
            signed = [row for file in relation["files"] for row in rows_of(pyarrow.parquet.read_table(folder / file))]
            assert all(row[-1] > 0 for row in signed), "these tables have no negative counts"
            rows = [row[:-1] for row in signed for _ in range(row[-1])]
            sql, time = f"SELECT * FROM {relation['name']}", contents["time"]
            reader.begin()
            reader.note("answer", sql=sql, meaning=sql, time=time, as_of=time, rows=rows)


def test_a_dump_during_a_failure_is_right_or_does_not_pass_for_finished(audited, tmp_path):
    with audited() as run:
        for index, victim in enumerate(run.cluster.nodes):
            folder = tmp_path / f"dump-{index}"
            with subprocess.Popen([BINARY, "dump", folder, "--at", run.cluster[0].address]) as dump:
                time.sleep(run.random.uniform(0, 0.5))
                run.do("restart", victim)
            if dump.returncode == 0:
                record_dump(run, folder)
            else:
                assert not (folder / "dump.json").exists()
            run.repaired()
        assert deltrie("dump", tmp_path / "dump", "--at", run.cluster[0].address).returncode == 0
        record_dump(run, tmp_path / "dump")


def test_a_machine_with_several_nodes_can_be_destroyed(audited):
    with audited(nodes=6, machines=3, workers=1, flags=["--copies", 2]) as run:
        for machine in (run.cluster.nodes[0::3], run.cluster.nodes[1::3]):
            run.do("kill", *machine)
            run.do("wipe", *machine)
            run.serve(2)
            run.do("start", *machine)
            run.repaired()


def test_two_machines_stop_when_one_does_and_lose_nothing(audited):
    with audited(nodes=2) as run:
        for stop, victim in zip(("kill", "wipe"), run.cluster.nodes):
            run.do(stop, victim)
            time.sleep(2)
            run.do("start", victim)
            run.repaired()


def test_added_nodes_can_replace_the_first_ones(audited):
    with audited(workers=1, flags=["--copies", 2]) as run:
        for old in run.cluster.nodes[:2]:
            run.recorder.fault("add a node")
            run.recorder.add_node(run.cluster.add_node().address)
            run.repaired()
            run.do("wipe", old)
            run.recorder.remove_node(old.address)
            run.repaired()


def kill_and_pause_at_random(run):
    for _ in range(10):
        victims = run.random.sample(run.cluster.nodes, run.random.choice([1, 1, 2, len(run.cluster.nodes)]))
        stop, go = run.random.choice([("kill", "start"), ("pause", "resume")])
        run.do(stop, *victims)
        time.sleep(run.random.uniform(0, 3))
        run.do(go, *victims)
        time.sleep(run.random.uniform(0, 3))


@pytest.mark.parametrize("nodes, copies", [(3, 3), (5, 2)])
def test_kills_and_pauses_at_random_cost_only_time(audited, nodes, copies):
    with audited(nodes=nodes, workers=1, flags=["--copies", copies]) as run:
        kill_and_pause_at_random(run)


def test_the_promises_hold_with_tls_little_memory_a_new_node_and_faults_at_once(audited, tmp_path):
    assert deltrie("credentials", "--dir", tmp_path / "secrets", "--hosts", "127.0.0.1").returncode == 0
    with audited(credentials=tmp_path / "secrets", flags=["--memory", "512MiB"]) as run:
        run.recorder.add_node(run.cluster.add_node().address)
        kill_and_pause_at_random(run)
        run.serve()
        assert all(node.peak_memory_bytes() <= 512 << 20 for node in run.cluster.nodes)


def fill_memory(node):
    """Inserts noise into a table that the audit knows nothing of, until that is refused."""
    node.sql(CREATE_BALLAST)
    with expect_status("RESOURCE_EXHAUSTED"), Producer(node, "ballast", "ballast") as producer:
        for seq in range(1, 1000):
            producer.write(seq, noise(100_000))


def noise(rows):
    return pa.record_batch([pc.random(rows) for _ in "abcd"], list("abcd"))


def test_a_cold_start_with_shards_that_do_not_fit_loses_nothing_and_keeps_to_the_limit(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql(CREATE_BALLAST)
    # About 500 MiB: a third of it fits in the memory that is given below, and half does not.
    with Producer(cluster[0], "ballast", "ballast") as producer:
        for seq in range(1, 181):
            producer.write(seq, noise(100_000))
    cluster[2].kill()
    cluster[0].sql("INSERT INTO ballast VALUES (2, 2, 2, 2)")
    for node in cluster.nodes:
        node.flags += ["--memory", "320MiB"]
    cluster.restart_all()
    assert cluster[2].sql("SELECT count(*) FROM ballast") == [(18_000_001,)]

    def is_shared_out():
        stored = [node["workers"][0]["stored_bytes"] for node in cluster[0].status()["nodes"]]
        return min(stored) > sum(stored) / 4

    eventually(is_shared_out)
    assert all(node.peak_memory_bytes() <= 320 << 20 for node in cluster.nodes)


def test_a_cluster_whose_memory_is_full_outlives_failures_and_can_be_emptied(audited):
    with audited(workers=1, flags=["--memory", "384MiB"]) as run:
        without_scratch(*run.cluster.nodes)
        fill_memory(run.cluster[0])
        for victims in ([run.follower()], run.cluster.nodes):
            run.do("kill", *victims)
            time.sleep(8)
            assert all(node.peak_memory_bytes() <= 384 << 20 for node in run.cluster.running())
            run.do("start", *victims)
            run.cluster.wait_ready()
        run.cluster[0].sql("DROP TABLE ballast")
        run.repaired()
        assert all(node.peak_memory_bytes() <= 384 << 20 for node in run.cluster.nodes)


def test_heirs_that_start_with_shards_which_only_just_fit_stay_within_their_memory_limit(audited):
    run = audited(workers=1)
    run.cluster[0].sql(CREATE_BALLAST)
    with Producer(run.cluster[0], "ballast", "ballast") as producer:
        for seq in range(1, 166):
            producer.write(seq, noise(100_000))
    # The audit is only the load here. Views may be emptied at the limit, which it would not allow.
    with run.recorder:
        run.serve(10)
        run.do("kill", run.follower())
        run.serve(2)
        for node in run.cluster.nodes:
            node.flags += ["--memory", "384MiB"]
        run.do("kill", *run.cluster.running())
        run.do("start", *run.cluster.nodes)
        run.cluster.wait_ready().wait_whole()
    assert eventually(lambda: run.cluster[0].sql("SELECT count(*) FROM ballast")) == [(165 * 100_000,)]
    assert all(node.peak_memory_bytes() <= 384 << 20 for node in run.cluster.nodes)
