"""Growing, shrinking and upgrading. `benchmarks.resize` runs the same at size, and `test_faults_resizing.py` adds faults."""

import contextlib
import socket
import struct
import subprocess
import threading

import pytest
from harness import Producer, Subscriber, deltrie, eventually, expect_status, read
from harness.faults import with_failing_snapshots_switch, without_scratch
from harness.filling import write_huge

from benchmarks import resize

pytestmark = pytest.mark.slow


def test_answers_stay_right_from_four_nodes_to_eight_to_three_and_end_evenly_spread(start_cluster):
    cluster = start_cluster(nodes=4, workers=1)
    flags = ["--parcels-per-worker", "100k", "--rate", "10k"]
    outcomes, report = resize.measure(cluster, [resize.grow, resize.shrink], 30, flags, rest_s=0)
    assert report["answers"]["right"] and not any(phase["restarted_subscribers"] for phase in report["phases"])
    assert all(outcome["unevenness"] < 1.25 for outcome in outcomes), outcomes
    assert not any("will be rebuilt" in node.log() for node in cluster.nodes)


def test_a_drained_node_sends_its_clients_away_and_they_go_on_elsewhere(start_cluster):
    cluster = start_cluster(nodes=4, workers=1)
    cluster[0].sql("CREATE TABLE t (a BIGINT)")
    with Producer(cluster[3], "t", "p") as producer, Subscriber(cluster[3], "SELECT * FROM t") as subscriber:
        subscriber.through(producer.write(1, {"a": [1]})["time"])
        drain = cluster.drain(cluster[3])
        with expect_status("UNAVAILABLE", "drained"):
            while True:
                subscriber.next()
        with expect_status("UNAVAILABLE", "drained"):
            producer.write(2, {"a": [2]})
        with expect_status("UNAVAILABLE", "drained"):
            read(cluster[3], "SELECT * FROM t")
    with Producer(cluster[0], "t", "p") as producer, Subscriber(cluster[1], "SELECT * FROM t", after=subscriber.time) as resumed:
        assert resumed.through(producer.write(2, {"a": [2]})["time"]) == {(2,): 1}
    assert drain.wait(60) == 0


def test_a_drain_that_would_leave_too_little_memory_is_refused(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, flags=["--copies", 1, "--memory", "400MiB"])
    without_scratch(*cluster.nodes)
    write_huge(cluster[0], 270)
    done = deltrie("drain", cluster[1].address, "--at", cluster[0].address)
    assert done.returncode == 1 and "Add a node" in done.stderr
    assert not any(node["draining"] for node in cluster[0].status()["nodes"])


def test_a_node_whose_renames_fail_can_be_drained(start_cluster):
    cluster = start_cluster(workers=1, flags=["--copies", 2])
    failing = with_failing_snapshots_switch(cluster[2])
    cluster.restart_all()
    cluster.wait_settled()[0].sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 1000)")
    failing.touch()
    assert cluster.drain(cluster[2], cluster[0]).wait(120) == 0
    cluster[2].kill()
    assert cluster[0].status()["shards_short_of_copies"] == 0
    assert cluster[1].sql("SELECT count(*) FROM t") == [(1000,)]


def test_a_node_that_cannot_write_snapshots_can_be_drained_of_the_only_copies(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, flags=["--copies", 1])
    failing = with_failing_snapshots_switch(cluster[1])
    cluster.restart_all()
    cluster.wait_settled()[0].sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 1000)")
    failing.touch()
    assert cluster.drain(cluster[1], cluster[0]).wait(120) == 0
    cluster[1].kill()
    assert cluster[0].sql("SELECT count(*) FROM t") == [(1000,)]


def test_a_copy_from_memory_has_keys_history_and_producers_numbers_and_its_views_are_rebuilt(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, flags=["--copies", 1])
    kept, leaving = cluster.nodes
    failing = with_failing_snapshots_switch(leaving)
    cluster.restart_all().wait_settled()
    failing.touch()
    kept.sql("CREATE TABLE prices (id BIGINT PRIMARY KEY, price BIGINT) WITH (retain = '1 hour')")
    kept.sql("CREATE TABLE scans (depot BIGINT, id BIGINT) WITH (key = 'depot')")
    kept.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(price) FROM prices JOIN scans USING (id)")
    kept.sql("INSERT INTO scans SELECT 7, generate_series(0, 59999)")
    eventually(lambda: kept.sql("SELECT relation FROM system.hot_keys WHERE relation = 'scans'"))
    names, times = [f"p{number}" for number in range(10)], []
    for price, name in enumerate(names):
        with Producer(kept, "prices", name) as producer:
            times.append(producer.write(1, {"id": range(100), "price": [price] * 100})["time"])

    assert cluster.drain(leaving, kept).wait(120) == 0
    assert "copied from its memory" in kept.log()
    leaving.kill()
    kept.restart()
    cluster.wait_ready()
    for price, (name, time) in enumerate(zip(names, times)):
        with Producer(kept, "prices", name) as producer:
            assert producer.last_saved()["seq"] == 1
        assert kept.sql(f"SELECT count(*), sum(price) FROM prices AS OF {time}") == [(100, 100 * price)]
    assert kept.sql("SELECT count(*) FROM scans WHERE depot = 7") == [(60_000,)]
    assert kept.sql("SELECT * FROM total") == [(100, 900)]
    kept.sql("INSERT INTO prices (id, price, _diff) SELECT generate_series(0, 99), 1, 1")
    assert kept.sql("SELECT * FROM total") == [(100, 100)]


def test_an_emptied_disk_gets_the_shards_of_an_owner_that_cannot_write_snapshots(start_cluster):
    def empty(*nodes):
        for node in nodes:
            node.kill()
        for path in [path for node in nodes for path in node.dir.glob("tables/[0-9]*")]:
            path.unlink()
        for node in nodes:
            node.start()
        cluster.wait_ready()

    cluster = start_cluster(workers=1, flags=["--copies", 3])
    failing = with_failing_snapshots_switch(cluster[2])
    cluster.restart_all().wait_settled()
    failing.touch()
    cluster[0].sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 1000)")
    empty(cluster[1])
    cluster.wait_settled()
    failing.unlink()
    empty(cluster[0], cluster[2])
    assert cluster[1].sql("SELECT count(*), sum(a) FROM t") == [(1000, 500500)]


def test_a_lost_copy_is_made_again_on_a_disk_that_can_take_it(start_cluster):
    cluster = start_cluster(nodes=4, workers=1, flags=["--copies", 2])
    kept, _, faulty, lost = cluster.nodes
    failing = with_failing_snapshots_switch(faulty)
    cluster.restart_all()
    cluster.wait_settled()[0].sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 1000)")
    failing.touch()
    lost.kill()
    # No tick commits until the lost node is evicted.
    eventually(lambda: kept.sql("CREATE TABLE IF NOT EXISTS u (a BIGINT); INSERT INTO u VALUES (1)") is None)
    eventually(lambda: kept.status()["shards_short_of_copies"] == 0, 120, "the repair")
    assert cluster.drain(faulty, kept).wait(120) == 0
    assert eventually(lambda: kept.sql("SELECT count(*) FROM t")) == [(1000,)]


def test_a_drain_waits_for_a_second_copy_though_there_is_no_machine_for_the_third(start_cluster):
    cluster = start_cluster(workers=1, flags=["--copies", 3])
    kept, emptied, dead = cluster.nodes
    kept.sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 1000)")
    emptied.kill()
    for path in emptied.dir.glob("tables/[0-9]*"):
        path.unlink()
    (failing := with_failing_snapshots_switch(emptied)).touch()
    emptied.start()
    cluster.wait_ready()
    dead.kill()
    eventually(lambda: (status := kept.status())["ready"] and sum(node["up"] for node in status["nodes"]) == 2)
    drain = cluster.drain(dead, kept, stdout=subprocess.PIPE)
    try:
        assert any(b"Waiting for shards" in line for line in drain.stdout)
        failing.unlink()
        assert drain.wait(120) == 0
    finally:
        drain.kill()
        drain.communicate()
    assert kept.status()["shards_being_copied"] == 0


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def everything_in(dir):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in dir.rglob("*")}


def test_a_folder_in_a_later_format_is_refused_and_left_untouched(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    node.kill()
    for path in node.dir.glob("identity*"):
        line = b"deltrie format 999 and whatever else"
        path.write_bytes(b"%s checksum %08x\n" % (line, crc32c(line)))
    before = everything_in(node.dir)
    done = deltrie(*node.arguments())
    assert done.returncode == 1 and "format 999" in done.stderr
    assert everything_in(node.dir) == before


@contextlib.contextmanager
def peer_of_a_later_release(node):
    """Greets whoever connects to the peers' port of `node`, which must be stopped, in protocol 99."""
    head = bytes([99, 0])

    def greet():
        with contextlib.suppress(OSError), contextlib.ExitStack() as connections:
            while connection := connections.enter_context(server.accept()[0]):
                connection.sendall(struct.pack("<II", len(head), crc32c(head)) + head)

    with socket.create_server((node.host, node.port + 3)) as server:
        threading.Thread(target=greet, daemon=True).start()
        yield
        server.shutdown(socket.SHUT_RDWR)


def test_a_node_that_cannot_speak_to_its_peers_says_so_and_leaves_its_tables_untouched(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    for node in cluster.nodes:
        node.kill()
    before = {path: path.read_bytes().rstrip(b"\0") for path in cluster[0].dir.glob("tables/*")}
    with peer_of_a_later_release(cluster[1]), peer_of_a_later_release(cluster[2]):
        cluster[0].start()
        eventually(lambda: "it speaks protocol 99" in (cluster[0].status()["waiting"] or ""), what="the reason")
        assert "it speaks protocol 99" in cluster[0].log() and not cluster[0].status()["ready"]
        assert {path: path.read_bytes().rstrip(b"\0") for path in before} == before
    for node in cluster.nodes[1:]:
        node.start()
    assert cluster.wait_ready()[0].sql("SELECT * FROM t") == [(1,)]
