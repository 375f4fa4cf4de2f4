"""What clients are told when machines are lost, memory is full, or they themselves fall behind."""

import contextlib
import itertools
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pytest
from harness import Producer, Subscriber, eventually, expect_status, read
from harness.faults import without_scratch


@pytest.mark.parametrize("lost", range(3))
def test_a_producer_and_a_subscriber_go_on_elsewhere_when_their_machine_is_lost(start_cluster, lost):
    cluster = start_cluster()
    doomed, other = cluster[lost], cluster[lost - 1]
    other.sql("CREATE TABLE t (a INTEGER); CREATE MATERIALIZED VIEW v AS SELECT a, count(*) AS n FROM t GROUP BY a")
    with Producer(doomed, "t") as producer, Subscriber(doomed, "SELECT * FROM v") as subscriber:
        first = producer.write(1, {"a": [1]})
        subscriber.through(first["time"])
        for seq in range(2, 21):
            producer.send(seq, {"a": [seq]})
        doomed.wipe()

    with Producer(other, "t", producer.name) as again:
        acks = [again.write(seq, {"a": [seq]}) for seq in range(1, 22)]
    assert acks[0] == first | {"duplicate": True} and not acks[-1]["duplicate"]
    with Subscriber(other, "SELECT * FROM v", after=subscriber.time) as resumed:
        resumed.contents = subscriber.contents
        assert resumed.through(acks[-1]["time"]) == {(seq, 1): 1 for seq in range(1, 22)}
    assert [node["up"] for node in other.status()["nodes"] if node["address"] == doomed.address] == [False]


def test_a_node_that_is_left_alone_refuses_and_then_recovers(start_cluster):
    cluster = start_cluster()
    alone = cluster[0]
    alone.sql("CREATE TABLE t (a INTEGER)")
    with Producer(alone, "t") as producer, alone.connect() as writer, Subscriber(alone, "SELECT * FROM t") as follower:
        producer.write(1, {"a": [1]})
        writer.execute("BEGIN; INSERT INTO t VALUES (10), (11)")
        cluster[1].pause(), cluster[2].pause()
        producer.send(2, {"a": [2]})
        with pytest.raises(psycopg.OperationalError) as raised:
            writer.execute("COMMIT")
        with expect_status("UNAVAILABLE"):
            producer.ack()
        with expect_status("UNAVAILABLE"):
            follower.through(2**62)
    with expect_status("UNAVAILABLE"):
        read(alone, "SELECT * FROM t")
    assert alone.status()["ready"] is False

    cluster[1].resume(), cluster[2].resume()
    with Producer(cluster.wait_whole()[1], "t", producer.name) as again:
        again.write(2, {"a": [2]})
    outcomes = {"57P03": [[1, 2]], "40003": [[1, 2], [1, 2, 10, 11]]}[raised.value.sqlstate]
    assert [a for (a,) in alone.sql("SELECT a FROM t ORDER BY a")] in outcomes


def test_a_subscriber_that_stops_reading_slows_no_writer_and_never_sees_a_gap(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT NOT NULL)")
    rows = np.random.default_rng(1).integers(0, 2**62, 200_000)
    with Subscriber(cluster[1], "SELECT * FROM t") as stalled, Producer(cluster[0], "t") as producer:
        stalled.next()
        for seq in range(1, 41):
            last = producer.write(seq, {"a": rows, "_diff": np.full(len(rows), 1 if seq % 2 else -1)})
        try:
            count, time = 0, 0
            while time < last["time"]:
                batch, metadata = stalled.reader.read_chunk()
                count += batch["_diff"].sum().as_py() or 0
                if (metadata := json.loads(metadata.to_pybytes()))["complete"]:
                    time = metadata["time"]
                    assert count in (0, len(rows))
            assert count == 0
        except pa.ArrowException as error:
            assert "OUT_OF_RANGE" in str(error)


def test_full_memory_refuses_writes_but_not_duplicates_reads_or_a_way_out(start_cluster):
    limit_mib = 384
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--memory", f"{limit_mib}MiB"]).nodes
    without_scratch(node)
    node.sql("CREATE TABLE t (a BIGINT NOT NULL, b BIGINT NOT NULL)")

    def batch(seq):
        return dict(zip("ab", np.random.default_rng(seq).integers(0, 2**62, (2, 100_000))))

    with Producer(node, "t") as producer, expect_status("RESOURCE_EXHAUSTED"):
        for seq in range(1, 1000):
            last = producer.write(seq, batch(seq))
    with Producer(node, "t", producer.name) as again:
        assert again.write(last["seq"], batch(last["seq"])) == last | {"duplicate": True}
    assert node.sql("SELECT count(*) FROM t") == [(last["seq"] * 100_000,)]
    with pytest.raises(psycopg.errors.OutOfMemory, match="too long"):
        node.sql("SELECT * FROM (VALUES " + ",".join(["(1,2)"] * 2_000_000) + ") AS v")
    node.sql("DROP TABLE t; CREATE TABLE t (a INTEGER)")
    eventually(lambda: node.sql("INSERT INTO t VALUES (1)") is None)
    assert node.peak_memory_bytes() < limit_mib << 20


def test_long_inserts_and_many_large_batches_stay_within_the_memory_limit(start_cluster):
    limit_mib = 512
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--memory", f"{limit_mib}MiB"]).nodes
    node.sql("CREATE TABLE t (a BIGINT NOT NULL); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    with pytest.raises(psycopg.errors.NotNullViolation):
        node.sql("INSERT INTO t VALUES " + "(1), " * 50_000 + "(NULL)")
    node.sql("INSERT INTO t VALUES " + ",".join(["(1)"] * 1_000_000))
    batch = pa.record_batch({"a": np.zeros(2 << 20, np.int64)})

    def produce(_):
        with Producer(node, "t") as producer:
            producer.write(1, batch)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(produce, range(32)))
    assert node.sql("SELECT n FROM v") == [(1_000_000 + 32 * batch.num_rows,)]
    assert node.peak_memory_bytes() < limit_mib << 20


def test_within_a_tick_the_producer_with_the_last_name_wins(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, v TEXT)")
    names = [f"{letter}-{uuid.uuid4().hex}" for letter in "bca"]
    with contextlib.ExitStack() as stack:
        producers = [stack.enter_context(Producer(node, "t", name)) for node, name in zip(cluster.nodes, names)]
        for seq, producer in itertools.product(range(1, 301), producers):
            producer.send(seq, {"k": [seq], "v": [producer.name]})
        winners = [max((producer.ack()["time"], producer.name) for producer in producers)[1] for _ in range(300)]
    assert [v for (v,) in db.execute("SELECT v FROM t ORDER BY k")] == winners


def test_a_coordinator_that_asks_for_a_single_copy_takes_none_away_while_any_node_asks_for_more(start_cluster):
    cluster = start_cluster()
    careful, *mistaken = cluster.nodes
    for node in mistaken:
        node.flags += ["--copies", 1]
        node.restart()
        cluster.wait_whole()
    careful.kill()
    eventually(lambda: (status := mistaken[0].status())["ready"] and status["coordinator"] != careful.address)
    assert mistaken[0].status()["copies"] == 3
