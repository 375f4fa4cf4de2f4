"""Large rows on a small node: each is read only a few times, and few are held at once."""

import random
from concurrent.futures import ThreadPoolExecutor, wait
from hashlib import md5
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, eventually, require
from harness.documents import documents
from harness.known import KnownIssue, known_issue
from harness.memory import answer_within, peak_mib, restart, texts

pytestmark = pytest.mark.slow

ROWS, ROW_BYTES = 150, 3_000_000


@pytest.mark.parametrize("at_once", [ROWS, 2], ids=["one batch", "batches that don't wait"])
def test_small_batches_replace_large_rows_within_memory(lone_node, at_once):
    node = lone_node(320, workers=2)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    with Producer(node, "t") as producer:
        for row in range(ROWS):
            producer.write(row + 1, {"id": [row], "body": texts(1, ROW_BYTES)})
    assert peak_mib(node) <= 320
    with Producer(node, "t") as producer:
        for seq, first in enumerate(range(0, ROWS, at_once), 1):
            producer.send(seq, {"id": list(range(first, first + at_once)), "body": [""] * at_once})
        for _ in range(ROWS // at_once):
            producer.ack()
    assert answer_within(node, "SELECT count(*), sum(length(body)) FROM t", 60) == [(ROWS, 0)]
    assert peak_mib(node) <= 320


def test_a_small_batch_replaces_large_rows_within_memory_beside_a_transaction(lone_node):
    node, rows = lone_node(320, workers=2), 110
    documents(node, rows + 1, 3 << 20)
    with node.connect() as holder, Producer(node, "t") as producer:
        holder.execute(f"BEGIN; UPDATE t SET body = '' WHERE id = {rows}")
        producer.write(1, {"id": list(range(rows)), "body": [""] * rows})
        holder.execute("ROLLBACK")
    assert peak_mib(node) <= 320
    assert node.sql("SELECT id FROM t WHERE body <> ''") == [(rows,)]


def is_claimed(node):
    try:
        node.sql("BEGIN; SELECT FROM t WHERE id = -1 FOR UPDATE NOWAIT; ROLLBACK")
    except psycopg.errors.LockNotAvailable:
        return True
    return False


@pytest.mark.parametrize("also", ["", "CREATE TABLE more (n INT)"])
def test_a_commit_waits_for_a_long_write_that_began_beside_its_lock(lone_node, also):
    node, rows = lone_node(320, workers=2), 60
    documents(node, rows + 1, 2 << 20)
    with node.connect() as holder, Producer(node, "t") as producer, ThreadPoolExecutor() as pool:
        holder.execute(f"BEGIN; UPDATE t SET body = 'kept' WHERE id = {rows}; {also}")
        write = pool.submit(producer.write, 1, {"id": list(range(rows)), "body": [""] * rows})
        eventually(lambda: is_claimed(node) or write.done(), 60)
        holder.execute("COMMIT")
        write.result()
    assert node.sql("SELECT id, body FROM t WHERE body <> ''") == [(rows, "kept")]


def test_a_long_write_waits_for_a_lock_on_one_of_its_own_keys(lone_node):
    node, rows = lone_node(320, workers=2), 30
    documents(node, rows, 2 << 20)
    with node.connect() as holder, Producer(node, "t") as producer, ThreadPoolExecutor() as pool:
        holder.execute("BEGIN; UPDATE t SET body = 'earlier' WHERE id = 7")
        write = pool.submit(producer.write, 1, {"id": list(range(rows)), "body": [""] * rows})
        assert not wait([write], 2).done
        holder.execute("COMMIT")
        write.result()
    assert node.sql("SELECT count(*), max(body) FROM t") == [(rows, "")]


def test_a_window_that_replays_many_times_of_large_rows_equals_its_query(lone_node):
    node, chance = lone_node(320, workers=2), random.Random(1)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, depot INT, n INT, body TEXT)")
    answers = "id, lag(n) OVER w AS before, lead(n, 2) OVER w AS after, sum(n) OVER w AS total"
    window = "FROM t WINDOW w AS (PARTITION BY depot ORDER BY id)"

    def change():
        for _ in range(40):
            id, n = chance.randrange(20), chance.randrange(1000)
            row = f"{id}, {n % 2}, {n}, repeat(md5('{n}'), {1 << 15})"
            insert = f"; INSERT INTO t VALUES ({row})" if chance.random() < 0.8 else ""
            node.sql(f"DELETE FROM t WHERE id = {id}{insert}")

    def check():
        kept = answer_within(node, "SELECT id, before, after, total FROM v ORDER BY id", 60)
        assert kept == node.sql(f"SELECT {answers} {window} ORDER BY id")

    change()
    node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT body, {answers} {window}")
    check()
    change()
    restart(node)
    check()


def test_the_large_rows_of_one_key_are_read_only_a_few_times(lone_node):
    node, rows = lone_node(320), 120
    counters = Path(f"/proc/{node.process.pid}/io")
    require("/proc", counters.exists())
    node.sql("CREATE TABLE t (depot INT, id INT, body TEXT) WITH (key = 'depot')")
    with Producer(node, "t") as producer:
        for row in range(rows):
            producer.write(row + 1, {"depot": [1], "id": [row], "body": texts(1, ROW_BYTES)})
    for condition in ["depot = 1", "true"]:
        before = int(counters.read_text().split()[1])
        assert node.sql(f"SELECT sum(length(body)) FROM t WHERE {condition}") == [(rows * ROW_BYTES,)]
        times = (int(counters.read_text().split()[1]) - before) / (rows * ROW_BYTES)
        print(f"{condition}: each row was read {times:.1f} times")
        assert times <= 10


def test_a_row_of_bytes_whose_copies_would_not_fit_is_refused(lone_node):
    node = lone_node(320)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, file BYTEA)")
    with pytest.raises(pa.ArrowException, match="RESOURCE_EXHAUSTED"), Producer(node, "t") as producer:
        producer.write(1, {"id": [1], "file": [bytes(48 << 20)]})
    assert node.sql("SELECT count(*) FROM t") == [(0,)]


def test_large_rows_are_grouped_and_sorted_by_their_short_columns(lone_node):
    node, rows = lone_node(512), 800
    documents(node, rows, 320_000)
    assert node.sql("SELECT length(body), count(DISTINCT id) FROM t GROUP BY 1") == [(320_000, rows)]
    in_order = node.sql("SELECT id, body FROM t WHERE id > 0 ORDER BY id")
    assert [key for key, body in in_order if body == md5(b"%d" % key).hexdigest() * 10_000] == list(range(1, rows))


def test_writes_that_replace_large_rows_wait_only_for_their_own_keys(lone_node):
    node, rows = lone_node(512), 50
    documents(node, 3 * rows, 800_000)
    with node.connect() as one, node.connect() as other, Producer(node, "t") as producer, ThreadPoolExecutor() as pool:
        for db, first in (one, rows), (other, 2 * rows):
            values = ", ".join(f"({id}, '')" for id in range(first, first + rows))
            db.execute("BEGIN")
            db.execute(f"INSERT INTO t VALUES {values} ON CONFLICT (id) DO UPDATE SET body = ''")
        # If it waited, their locks would expire first.
        producer.write(1, {"id": list(range(rows)), "body": [""] * rows})
        list(pool.map(lambda db: db.execute("COMMIT"), [one, other]))
    assert node.sql("SELECT count(*), sum(length(body)) FROM t") == [(3 * rows, 0)]


@pytest.mark.parametrize("row_bytes", [2 << 10, pytest.param(1 << 20, marks=known_issue)])
def test_long_texts_are_grouped_on_disk(lone_node, row_bytes):
    node, rows = lone_node(320, workers=2), (160 << 20) // row_bytes
    documents(node, rows, row_bytes)
    try:
        assert node.sql("SELECT length(body), max(id) FROM t GROUP BY body HAVING count(*) > 1") == [(row_bytes, 1)]
    except psycopg.errors.OutOfMemory as error:
        raise KnownIssue(error) from error
    assert peak_mib(node) <= 320


@pytest.mark.parametrize("row_bytes", [2 << 10, pytest.param(1 << 20, marks=known_issue)])
def test_long_texts_are_sorted_on_disk(lone_node, row_bytes):
    node, rows = lone_node(320, workers=2), (160 << 20) // row_bytes
    documents(node, rows, row_bytes)
    try:
        in_order = node.sql("SELECT left(body, 32) FROM (SELECT body FROM t ORDER BY body OFFSET 1) rest")
    except psycopg.errors.OutOfMemory as error:
        raise KnownIssue(error) from error
    assert in_order == sorted((md5(str(max(id, 1)).encode()).hexdigest(),) for id in range(rows))[1:]
    assert peak_mib(node) <= 320


def test_a_large_deletion_may_join_its_rows_to_a_small_table(lone_node):
    node, rows = lone_node(320, workers=2), 24 << 10
    documents(node, rows, 4 << 10)
    node.sql("CREATE TABLE depots (id INT); INSERT INTO depots VALUES (0)")
    with node.connect() as db:
        assert db.execute("DELETE FROM t WHERE id % 8 NOT IN (SELECT id FROM depots)").rowcount == rows * 7 // 8
    assert node.sql("SELECT count(*), max(id % 8) FROM t") == [(rows // 8, 0)]


def test_a_table_of_huge_rows_that_fills_memory_is_read_altered_and_deleted(lone_node):
    node, rows, row_bytes = lone_node(320, workers=2), 15, 8 << 20
    documents(node, rows, row_bytes)
    assert sorted((id, len(body)) for id, body in node.sql("SELECT * FROM t")) == [(id, row_bytes) for id in range(rows)]
    node.sql("ALTER TABLE t ADD COLUMN seen BOOLEAN")
    with node.connect() as db:
        assert db.execute("DELETE FROM t WHERE id >= 0").rowcount == rows
    assert peak_mib(node) <= 320


@pytest.mark.parametrize(("row_bytes", "partitions"), [(96 << 10, 1), (2 << 20, 2)])
def test_a_window_over_large_rows_holds_only_a_few_of_them(lone_node, row_bytes, partitions):
    node, rows = lone_node(320, workers=2), (160 << 20) // row_bytes
    documents(node, rows, row_bytes)
    node.sql(f"""CREATE MATERIALIZED VIEW v AS
        SELECT id, body, lag(id) OVER (PARTITION BY id % {partitions} ORDER BY id DESC) AS last FROM t""")
    node.sql("DELETE FROM t WHERE id = 20")
    gaps = node.sql(f"SELECT id, last FROM v WHERE last - id <> {partitions}")
    assert (gaps, node.sql("SELECT count(*) FROM v")) == ([(20 - partitions, 20 + partitions)], [(rows - 1,)])
    assert peak_mib(node) <= 320
