"""A row that costs far more than its size suggests is stopped or refused, and harms nothing else."""

import json
import time

import psycopg
import pyarrow as pa
import pytest
from harness import Producer


def many_objects(count, **more):
    return [{"id": number, **more} for number in range(count)]


@pytest.mark.parametrize(("opening", "closing", "step"), [("[", "]", "0"), ("[", "]", "-1"), ('{"k":', "}", "k")])
def test_a_long_path_into_deep_json_is_followed_in_one_pass(db, opening, closing, step):
    deep = f"(repeat('{opening}', n) || '\"]\"' || repeat('{closing}', n))::JSON"
    path = f"string_to_array(repeat('{step},', n - 1) || '{step}', ',')"
    # A pass for each step would outlast the test's own limit.
    assert db.execute(f"SELECT {deep} #>> {path} FROM generate_series(2000000, 2000000) n").fetchall() == [("]",)]


def test_a_timeout_stops_a_comparison_of_long_json_arrays(db):
    arrays = [json.dumps(many_objects(300_000, more=1)), json.dumps(many_objects(300_000))]
    db.execute("CREATE TABLE t (a JSONB, b JSONB)")
    db.execute("INSERT INTO t VALUES (%s, %s)", arrays)
    db.execute("SET statement_timeout = '2s'")
    # To its end it would outlast the test's own limit.
    for query in ["SELECT a @> b FROM t", "SELECT count(*) FROM t WHERE b <@ a"]:
        with pytest.raises(psycopg.errors.QueryCanceled):
            db.execute(query)


def test_a_views_row_that_is_too_costly_to_compare_fails_until_it_is_retracted(db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, a JSONB, b JSONB)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, a @> b AS is_whole FROM t")
    part = json.dumps(many_objects(60_000)[::-1])
    db.execute("INSERT INTO t VALUES (1, %s, %s)", [json.dumps(many_objects(60_000)), part])
    assert db.execute("SELECT * FROM v").fetchall() == [(1, True)]
    db.execute("INSERT INTO t VALUES (2, %s, %s)", [json.dumps(many_objects(60_000, more=1)), part])
    with pytest.raises(psycopg.Error, match="too costly"):
        db.execute("SELECT * FROM v")
    db.execute("DELETE FROM t WHERE id = 2")
    assert db.execute("SELECT * FROM v").fetchall() == [(1, True)]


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


@pytest.mark.parametrize(
    ("columns", "batch", "count"),
    [
        ("body JSONB", lambda count: {"body": ["[" + "[0]," * count + "[0]]"]}, 5_000_000),
        (
            "n INT, line TEXT GENERATED ALWAYS AS (rpad(n::TEXT, 8000)) STORED",
            lambda count: {"n": [1] * count},
            100_000,
        ),
    ],
    ids=["document", "generated"],
)
def test_a_producers_batch_is_converted_within_memory(lone_node, columns, batch, count):
    node = lone_node(512)
    node.sql(f"CREATE TABLE t ({columns})")
    with pytest.raises(pa.ArrowException, match="more memory"), Producer(node, "t") as producer:
        producer.write(1, batch(count))
    assert node.peak_memory_bytes() <= 512 << 20
    with Producer(node, "t") as producer:
        producer.write(1, batch(count // 50))
    assert node.sql("SELECT count(*) FROM t") == [(pa.table(batch(count // 50)).num_rows,)]


def test_a_producers_costly_checks_are_stopped_by_the_limit_on_a_writes_time(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--max-query-seconds", 3]).nodes
    checks = ", ".join(f"CHECK (md5(repeat('{number:04}', n)) <> '')" for number in range(800))
    node.sql(f"CREATE TABLE t (n INT, {checks})")
    with pytest.raises(pa.ArrowException, match="timeout"), Producer(node, "t") as producer:
        producer.write(1, {"n": [2_000_000] * 4})
    assert node.sql("SELECT count(*) FROM t") == [(0,)]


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
