"""A row that costs far more than its size suggests is stopped or refused, and harms nothing else."""

import time

import psycopg
import pyarrow as pa
import pytest
from harness import Producer


def test_a_timeout_stops_a_long_path_into_deep_json(db):
    deep, path = "(repeat('[', n) || repeat(']', n))::JSON", "string_to_array(repeat('0', n), NULL)"
    db.execute("SET statement_timeout = '1s'")
    # To its end it would outlast the test's own limit.
    with pytest.raises(psycopg.errors.QueryCanceled):
        db.execute(f"SELECT {deep} #> {path} IS NULL FROM generate_series(2000000, 2000000) n")


def test_a_write_by_key_with_costly_checks_is_stopped_by_its_timeout(db):
    checks = ", ".join(f"CHECK (md5(repeat('{number:04}', n)) <> '')" for number in range(800))
    db.execute(f"CREATE TABLE t (id INT PRIMARY KEY, n INT, {checks})")
    db.execute("INSERT INTO t VALUES (1, 1)")
    db.execute("SET statement_timeout = '2s'")
    with pytest.raises(psycopg.errors.QueryCanceled):
        db.execute("UPDATE t SET n = 4000000 WHERE id = 1")
    db.execute("RESET statement_timeout")
    assert db.execute("SELECT n FROM t").fetchall() == [(1,)]


def test_a_producers_large_lists_are_refused_within_memory(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"]).nodes
    node.sql("CREATE TABLE t (readings INT[])")
    lists = pa.LargeListArray.from_arrays(list(range(0, 60_000_001, 1000)), pa.nulls(60_000_000))
    with pytest.raises(pa.ArrowException, match="too large|memory"), Producer(node, "t") as producer:
        producer.write(1, {"readings": lists})
    assert node.peak_memory_bytes() <= 512 << 20


def test_a_long_batch_of_upserts_waits_only_once_for_a_quorum(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "512MiB"])
    cluster[0].sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    numbers = pa.array(range(1_400_000), pa.int32())
    batch = pa.record_batch({"id": numbers, "n": numbers})
    with pytest.raises(pa.ArrowException, match="UNAVAILABLE"), Producer(cluster[0], "t") as producer:
        producer.write(1, batch.slice(0, 1))
        cluster[1].kill()
        cluster[2].kill()
        began = time.monotonic()
        producer.write(2, batch)
    # One wait is 13 s.
    assert time.monotonic() - began < 24
