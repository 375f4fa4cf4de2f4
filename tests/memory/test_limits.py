"""What happens at the limits of memory and disk: the one to blame fails and says why, and there is always a way out."""

import contextlib
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.flight as flight
import pytest
from harness import Producer, Subscriber, eventually, expect_status, read
from harness.faults import fill_disk, with_failing_snapshots_switch, with_quota, without_scratch
from harness.filling import BATCH_ROWS, TABLE, batch, fill, write, write_huge
from harness.network import in_namespace, shell
from harness.scales import MIB, resident_bytes

pytestmark = pytest.mark.slow

LIMIT_MIB = 384


@pytest.fixture
def start_small(start_cluster):
    """Like `start_cluster`, with little memory, which no node may have passed when the test ends."""
    nodes = []

    def start(count=1):
        cluster = start_cluster(nodes=count, flags=["--copies", count, "--memory", f"{LIMIT_MIB}MiB"])
        nodes.extend(cluster.nodes)
        return cluster

    yield start
    print("peaks, MiB:", peaks := [node.peak_memory_bytes() // MIB for node in nodes])
    assert max(peaks) < LIMIT_MIB


def write_too_much_to_recover(cluster, mib):
    """The same for a lone node that must hold them in memory after a restart: they stay in its log, and it can't spill."""
    (node,) = cluster.nodes
    failing = with_failing_snapshots_switch(node)
    cluster.restart_all()
    failing.touch()
    without_scratch(node)
    rows = write_huge(node, mib)
    node.prefix = ()
    return rows


def gets_out_by_deleting(cluster, resource):
    cluster[0].sql(TABLE)
    batches = fill(cluster[0], resource)
    # Another node hears of it only with the next tick.
    assert resource in eventually(lambda: cluster[-1].status()["waiting"], 2)
    with pytest.raises(psycopg.OperationalError, match="full"):
        cluster[-1].sql("INSERT INTO t VALUES (1, 1)")
    assert cluster[-1].sql("SELECT count(*) FROM t") == [(batches * BATCH_ROWS,)]
    cluster[-1].sql(f"DELETE FROM t WHERE a = {batch(1)['a'][0]}")
    write(cluster[-1], range(2, batches + 1), -1)
    eventually(lambda: cluster[0].sql("INSERT INTO t VALUES (1, 1)") is None)
    assert cluster[0].sql("SELECT count(*) FROM t") == [(BATCH_ROWS,)]


def test_deleting_is_a_way_out_of_full_memory(start_small):
    cluster = start_small(2)
    without_scratch(*cluster.nodes)
    gets_out_by_deleting(cluster, "memory")


def test_drop_is_a_way_out_of_a_recovery_that_does_not_fit(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    write_too_much_to_recover(cluster, 300)
    node.sql("CREATE VIEW v AS SELECT a FROM huge; CREATE TABLE other (x INT); INSERT INTO other VALUES (1)")
    node.flags += ["--memory", "320MiB"]
    node.restart()
    eventually(lambda: "DROP" in (node.status()["waiting"] or ""), 120)
    with pytest.raises(psycopg.errors.CannotConnectNow, match="depend"):
        node.sql("DROP TABLE huge")
    node.sql("DROP TABLE huge CASCADE")
    cluster.wait_ready()
    node.sql("INSERT INTO other VALUES (2)")
    cluster.restart_all()
    assert node.sql("SELECT sum(x) FROM other") == [(3,)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        node.sql("SELECT * FROM huge")


@in_namespace
def test_deleting_is_a_way_out_of_a_full_disk(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-1").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=160m", "disk", disk)
    gets_out_by_deleting(start_cluster(nodes=2), "disk")


@in_namespace
def test_a_write_that_is_larger_than_the_disk_is_refused_and_fails_no_node(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=40m", "disk", disk)
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "2GiB"]).nodes
    node.sql(TABLE)
    a, b = np.random.default_rng(0).integers(0, 2**62, (2, 30 * BATCH_ROWS))
    with Producer(node, "t") as producer, expect_status("RESOURCE_EXHAUSTED", "disk has no room"):
        producer.write(1, {"a": a, "b": b})
    node.sql("INSERT INTO t VALUES (1, 1)")
    assert node.sql("SELECT count(*) FROM t") == [(1,)]
    assert "No space left" not in node.log()


@pytest.mark.parametrize(
    ("sizes_mib", "writers"), [((400, 40), 1), ((200, 200, 200), 3)], ids=["another-is-smaller", "all-at-once"]
)
@in_namespace
def test_large_writes_that_fit_only_their_own_nodes_disk_are_refused(
    start_cluster, request, tmp_path, sizes_mib, writers
):
    shell("ip", "link", "set", "lo", "up")
    for index, size_mib in enumerate(sizes_mib):
        (disk := tmp_path / "cluster" / f"node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "disk", disk)
    cluster = start_cluster(nodes=len(sizes_mib), flags=["--memory", "2GiB"])
    cluster[0].sql(TABLE)

    def is_refused(index):
        a, b = np.random.default_rng(index).integers(0, 2**62, (2, 30 * BATCH_ROWS))
        with Producer(cluster[index], "t") as producer, expect_status("RESOURCE_EXHAUSTED", "disk has no room"):
            producer.write(1, {"a": a, "b": b})

    with ThreadPoolExecutor() as pool:
        list(pool.map(is_refused, range(writers)))
    assert cluster[0].sql("SELECT count(*) FROM t") == [(0,)]
    assert "No space left" not in cluster.logs()


@in_namespace
def test_repair_leaves_room_for_deletes_and_ends_once_there_is_more(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    for disk in (disks := [tmp_path / "cluster" / f"node-{index}" for index in range(4)]):
        disk.mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=120m", "disk", disk)
    cluster = start_cluster(nodes=4)
    cluster[0].sql(f"{TABLE}; CREATE TABLE other (x INT); INSERT INTO other VALUES (1)")
    fill(cluster[0], "disk")
    cluster[3].kill()
    eventually(lambda: any("no room for a new copy" in node.log() for node in cluster.running()), 120)
    eventually(lambda: cluster[0].sql("DELETE FROM other") is None)
    for disk in disks:
        shell("mount", "-o", "remount,size=400m", "--options-mode=ignore", disk)
    cluster.wait_whole()


@pytest.mark.parametrize("created", ["before", "after"])
def test_a_view_that_outgrows_memory_fails_alone_and_returns_when_it_fits(start_small, created):
    first, second = start_small(2).nodes
    pairs = "CREATE MATERIALIZED VIEW pairs AS SELECT x.a AS x, y.a AS y FROM t x JOIN t y ON x.b = y.b"
    first.sql(f"{TABLE}; CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM t")
    if created == "before":
        first.sql(pairs)
    with Producer(first, "t") as producer:
        producer.write(1, {"a": batch(1)["a"], "b": np.arange(BATCH_ROWS) % 10})
    with pytest.raises(psycopg.errors.OutOfMemory, match='"pairs" has outgrown'):
        second.sql("SELECT count(*) FROM pairs" if created == "before" else pairs)

    first.sql("INSERT INTO t VALUES (1, -1), (2, -1)")
    assert second.sql("SELECT n FROM total") == [(BATCH_ROWS + 2,)]
    first.sql("DELETE FROM t WHERE b >= 0")
    if created == "after":
        eventually(lambda: first.sql(pairs) is None)
    assert eventually(lambda: second.sql("SELECT count(*) FROM pairs")) == [(4,)]


def test_queries_that_are_too_large_fail_alone(start_small):
    (node,) = start_small().nodes
    node.sql(TABLE)
    write(node, range(40))
    # Sorts and groupings may spill, and so succeed. These keep all their rows in one value, or in the transaction.
    greedy = [
        "SELECT length(string_agg(repeat(a::text, 9), ',')) FROM t",
        "SELECT cardinality(array_agg(repeat(b::text, 9) ORDER BY a)) FROM t",
        "UPDATE t SET b = b + 1",
    ]

    def refused(statement):
        with pytest.raises((psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded)):
            node.sql(statement)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(refused, greedy * 2))
        assert set(pool.map(lambda _: read(node, "SELECT a FROM t")[1].num_rows, range(16))) == {40 * BATCH_ROWS}


def test_queries_that_all_differ_leave_nothing_behind(start_small):
    node = start_small()[0]
    node.sql("CREATE TABLE notes (note TEXT NOT NULL)")
    with node.connect() as connection:
        for number in range(LIMIT_MIB):
            connection.execute("SELECT * FROM notes WHERE note = %s", [str(number).ljust(MIB // 2)])
    node.sql("INSERT INTO notes VALUES ('there is room')")


def test_expressions_that_make_too_much_text_fail_alone(start_small):
    (node,) = start_small().nodes
    node.sql("CREATE TABLE t (n INTEGER, s TEXT); INSERT INTO t SELECT g, 'x' FROM generate_series(1, 5000) g")
    long, hundredfold = "repeat('x', 15000000)", f", 'x', '{'x' * 100}')"

    def many(pattern):
        return ", ".join(pattern.format(n) for n in range(200))

    for statement in [
        f"SELECT {'replace(' * 9}s{hundredfold * 9} FROM t",
        "SELECT regexp_replace(repeat(s, 9999), '', repeat('y', 9999), 'g') FROM t",
        "SELECT count(*) FROM t WHERE lpad(s, 15000000) > s",
        f"SELECT length(concat({many(long)}))",
        f"SELECT {many(long)}",
        f"SELECT * FROM (VALUES {many(f'({long})')}) AS v",
        f"SELECT {long}, n FROM t",
        f"SELECT '{'x' * 100_000}', n FROM generate_series(1, 9000) n",
        f"SELECT CASE WHEN n > 0 THEN {long} END FROM t",
        f"SELECT s || {long} FROM t",
        f"SELECT {many('upper(x || {})')} FROM (SELECT {long} || s AS x FROM t WHERE n = 1) v",
    ]:
        with pytest.raises((psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded)):
            node.sql(statement)
    assert node.sql(f"SELECT count(*) FROM t WHERE s <> {long}") == [(5000,)]
    node.sql("INSERT INTO t (n, s, _diff) VALUES (0, repeat('y', 1000000), 1000)")
    assert node.sql("SELECT length(s) FROM t WHERE n = 0") == [(1_000_000,)] * 1000


def test_readers_that_stall_keep_no_memory_from_writers(start_small):
    (node,) = start_small().nodes
    node.sql(TABLE)
    write(node, range(20))
    with contextlib.ExitStack() as stalled:
        for _ in range(10):
            stalled.enter_context(node.flight()).do_get(
                flight.Ticket(json.dumps({"sql": "SELECT * FROM t"}))
            ).read_chunk()
            stalled.enter_context(Subscriber(node, "SELECT * FROM t")).reader.read_chunk()
        stalled.enter_context(node.connect()).execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        # More history than the node could hold.
        for number in range(120):
            write(node, [number + 20])
            write(node, [number], -1)
    assert node.sql("SELECT count(*) FROM t") == [(20 * BATCH_ROWS,)]


def test_recovery_that_does_not_fit_says_so_and_waits_for_more_memory(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    rows = write_too_much_to_recover(cluster, 330)
    node.flags += ["--memory", f"{LIMIT_MIB}MiB"]
    node.restart()
    stuck = eventually(lambda: "more --memory" in ((status := node.status())["waiting"] or "") and status)
    time.sleep(5)
    assert (node.status()["ready"], node.status()["generation"]) == (False, stuck["generation"])
    assert node.peak_memory_bytes() < LIMIT_MIB * MIB

    node.flags[-1] = "1GiB"
    node.restart()
    assert cluster.wait_ready()[0].sql("SELECT count(*) FROM huge") == [(rows,)]


def test_a_dropped_tables_memory_goes_back_to_the_system(start_cluster):
    (node,) = start_cluster(nodes=1, flags=["--copies", 1]).nodes
    empty = resident_bytes(node)
    node.sql(TABLE)
    write(node, range(150))
    assert resident_bytes(node) > empty + 200 * MIB
    node.sql("DROP TABLE t")
    eventually(lambda: resident_bytes(node) < empty + 100 * MIB)


def write_until_filled_disks_refuse(start_cluster, tmp_path):
    """Returns a cluster whose disks another program has filled at once, and how many rows it has acknowledged."""
    shell("ip", "link", "set", "lo", "up")
    for index in range(3):
        (disk := tmp_path / "cluster" / f"node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk)
    cluster = start_cluster()
    cluster[0].sql(TABLE)
    cluster.wait_checkpoint(write(cluster[0], range(30))[-1])
    fill_disk(*cluster.nodes)

    with expect_status("RESOURCE_EXHAUSTED", "disk"):
        # A node frees its ballast when its disk fills, and that has room for seven batches.
        for acknowledged in range(30, 38):
            try:
                write(cluster[0], [acknowledged])
            except flight.FlightUnavailableError as error:
                # A node whose disk fills first is left out for a moment, which ends its producers' streams.
                assert "this node was left out for a while" in str(error)
                write(cluster[0], [acknowledged])
    return cluster, acknowledged * BATCH_ROWS


@in_namespace
def test_reads_and_drop_go_on_when_another_program_fills_every_disk_at_once(start_cluster, request, tmp_path):
    cluster, rows = write_until_filled_disks_refuse(start_cluster, tmp_path)
    for node in cluster.nodes:
        assert node.sql("SELECT count(*) FROM t") == [(rows,)]
    cluster[1].sql("DROP TABLE t; CREATE TABLE t (a INTEGER)")
    eventually(lambda: cluster[2].sql("INSERT INTO t VALUES (1)") is None)


@in_namespace
def test_what_was_acknowledged_as_every_disk_filled_outlasts_a_restart(start_cluster, request, tmp_path):
    cluster, rows = write_until_filled_disks_refuse(start_cluster, tmp_path)
    for node in cluster.nodes:
        node.kill()
        (node.dir / "filler").unlink()
    assert cluster.restart_all()[0].sql("SELECT count(*) FROM t") == [(rows,)]


@in_namespace
def test_a_node_can_be_drained_after_another_program_has_filled_its_disk(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-2").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk)
    cluster = start_cluster(workers=1, flags=["--copies", 2])
    cluster[0].sql(TABLE)
    write(cluster[0], range(100))
    fill_disk(cluster[2])
    assert cluster.drain(cluster[2], cluster[0]).wait(120) == 0
    assert cluster[0].status()["shards_short_of_copies"] == 0
    cluster[2].kill()
    eventually(lambda: cluster[0].sql("INSERT INTO t VALUES (1, 1)") is None)
    assert cluster[1].sql("SELECT count(*) FROM t WHERE a <> 1") == [(100 * BATCH_ROWS,)]


@in_namespace
def test_a_lone_node_on_a_full_disk_can_hand_its_rows_to_a_new_one(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk)
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "2GiB"])
    (old,) = cluster.nodes
    old.sql(f"{TABLE}; CREATE MATERIALIZED VIEW n AS SELECT count(*) AS n FROM t")
    write(old, range(30))
    fill_disk(old)
    eventually(lambda: "disk" in (old.status()["waiting"] or ""))
    new = cluster.add_node()
    cluster.wait_ready()
    assert cluster.drain(old, new).wait(120) == 0
    old.kill()
    cluster.wait_ready()
    assert new.sql("SELECT count(*) FROM t") == new.sql("SELECT n FROM n") == [(30 * BATCH_ROWS,)]
    write(new, range(30), -1)
    assert new.sql("SELECT n FROM n") == [(0,)]


@pytest.mark.parametrize("filled_by", ["inserts", "another program"])
@in_namespace
def test_reads_go_on_under_a_full_quota_and_inserts_once_it_is_raised(start_cluster, request, tmp_path, filled_by):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=80m", "disk", disk)
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    with_quota(node := cluster[0])
    cluster.restart_all()
    node.sql(f"{TABLE}; CREATE TABLE other (x INT); INSERT INTO other VALUES (1)")
    with contextlib.suppress(OSError, flight.FlightError, pa.ArrowException):
        if filled_by == "inserts":
            write(node, range(1000))
        else:
            fill_disk(node)
    eventually(lambda: "disk is full" in (node.status()["waiting"] or ""))
    assert node.sql("SELECT x FROM other") == [(1,)]
    with pytest.raises(psycopg.OperationalError, match="full"):
        node.sql("INSERT INTO other VALUES (2)")
    shell("mount", "-o", "remount,size=300m", "--options-mode=ignore", disk)
    eventually(lambda: node.sql("INSERT INTO other VALUES (2)") is None)


@in_namespace
def test_rows_can_be_deleted_after_another_program_has_filled_the_disk(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=160m", "disk", disk)
    (node,) = start_cluster(nodes=1, flags=["--copies", 1]).nodes
    node.sql(f"{TABLE}; INSERT INTO t VALUES (1, 1)")
    fill_disk(node)
    eventually(lambda: "disk" in (node.status()["waiting"] or ""))
    node.sql("DELETE FROM t")


@in_namespace
def test_deletes_go_on_if_a_disk_gets_back_a_little_more_room_than_stopped_them(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk)
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    node.sql(f"{TABLE}; INSERT INTO t VALUES (1, 1)")
    eventually(lambda: (disk / "ballast").stat().st_size == 12 * MIB)

    def leave_free(size_bytes):
        with open(disk / "filler", "ab") as filler:
            wanted = filler.tell() + shutil.disk_usage(disk).free - size_bytes
            filler.truncate(min(wanted, filler.tell()))
            os.posix_fallocate(filler.fileno(), 0, wanted)

    # Deletes stop at 4 MiB, and go on at 5. The ballast is given up at once only below 1.
    leave_free(3 * MIB)
    time.sleep(3)
    leave_free(19 * MIB // 4)
    eventually(lambda: node.sql("DELETE FROM t") is None)


@in_namespace
def test_snapshots_leave_deletes_their_part_of_a_disk_that_another_program_filled(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk)
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "2GiB"]).nodes
    node.sql(TABLE)
    write(node, range(8))
    fill_disk(node)
    eventually(lambda: "disk" in (node.status()["waiting"] or ""))
    with Producer(node, "t") as producer, expect_status("RESOURCE_EXHAUSTED", "disk has no room"):
        producer.write(1, pa.concat_batches([pa.record_batch(batch(number % 8, -1)) for number in range(16)]))
    eventually(lambda: node.sql(f"DELETE FROM t WHERE a = {batch(0)['a'][0]}") is None)
    assert node.sql("SELECT count(*) FROM t") == [(8 * BATCH_ROWS - 1,)]
    node.sql("DROP TABLE t")
    eventually(lambda: sum(path.stat().st_size for path in (disk / "tables").iterdir()) < 4 * MIB)
