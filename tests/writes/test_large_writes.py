"""A batch of any shape takes effect whole, and neither it nor a greedy statement costs other writers their turn."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pytest
from harness import Producer, Subscriber, eventually
from harness.scales import MIB

pytestmark = pytest.mark.slow

LIMIT_MIB = 512
WIDTH = 1600


@pytest.fixture
def node(start_cluster):
    """One of two nodes, neither of which may have passed its limit or been evicted when the test ends."""
    cluster = start_cluster(nodes=2, workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    generation = cluster[0].status()["generation"]
    yield cluster[0]
    print("peaks, MiB:", peaks := [node.peak_memory_bytes() // MIB for node in cluster.nodes])
    assert max(peaks) < LIMIT_MIB
    assert cluster[0].status()["generation"] == generation


def write(node, columns, name=None):
    with Producer(node, "t", name) as producer:
        return producer.write(1, columns)["time"]


@pytest.mark.parametrize(("kind", "rows", "dtype"), [("INT", 10_000, "i4"), ("BOOLEAN", 20_000, bool)])
def test_a_batch_for_the_widest_table_stays_within_memory(node, kind, rows, dtype):
    node.sql(f"CREATE TABLE t ({', '.join(f'c{n} {kind}' for n in range(WIDTH))})")
    draw = np.random.default_rng(0)
    columns = {f"c{n}": draw.integers(0, 2, rows).astype(dtype) for n in range(WIDTH)}
    write(node, columns)
    assert node.sql("SELECT count(*), sum(c777::int) FROM t") == [(rows, columns["c777"].sum())]


@pytest.mark.parametrize("is_hot", [False, True])
def test_millions_of_rows_appear_at_one_time_in_their_table_and_its_view(node, is_hot):
    node.sql("""CREATE TABLE t (k INT, n INT) WITH (key = 'k', retain = '5 minutes');
                CREATE MATERIALIZED VIEW v WITH (retain = '5 minutes') AS SELECT count(*), sum(n) FROM t""")
    if is_hot:
        node.sql("INSERT INTO t SELECT 0, 0 - g FROM generate_series(1, 200000) g")
        eventually(lambda: node.status()["hot_keys"])
    ((count, total),) = node.sql("SELECT count(*), coalesce(sum(n), 0) FROM t")
    numbers = np.arange(2_100_000, dtype="i4")
    time = write(node, {"k": numbers % 2 * numbers, "n": numbers})
    for query in ["SELECT count(*), coalesce(sum(n), 0) FROM t", "SELECT count, coalesce(sum, 0) FROM v"]:
        assert node.sql(f"{query} AS OF {time - 1}") == [(count, total)]
        assert node.sql(f"{query} AS OF {time}") == [(count + len(numbers), total + numbers.sum(dtype="i8"))]


def test_millions_of_upserts_take_effect_once_in_order_and_at_one_time_while_other_tables_are_written(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql("""CREATE TABLE t (k INT PRIMARY KEY, n INT) WITH (retain = '5 minutes'); CREATE TABLE other (x INT);
                CREATE MATERIALIZED VIEW v WITH (retain = '5 minutes') AS SELECT count(*), sum(n) FROM t""")
    numbers = np.arange(3_000_000, dtype="i4")
    large = {"k": numbers % 2_000_000, "n": numbers}
    with Producer(node, "t", "p") as producer, ThreadPoolExecutor() as pool:
        producer.send(1, {"k": np.int32([0, -1]), "n": np.int32([7, 7])})
        producer.send(2, large)
        producer.send(3, {"k": np.int32([1]), "n": np.int32([0])})
        acks = pool.submit(lambda: [producer.ack()["time"] for _ in range(3)])
        small_times = []
        while not acks.done():
            with Producer(node, "other") as small:
                small_times.append(small.write(1, {"x": [1]})["time"])
        before, time, after = acks.result()
    assert any(before < small < time for small in small_times)
    total = 7 + numbers[1_000_000:].sum(dtype="i8")
    for query in ["SELECT count(*), sum(n) FROM t", "SELECT * FROM v"]:
        assert node.sql(f"{query} AS OF {time - 1}") == [(2, 14)]
        assert node.sql(f"{query} AS OF {time}") == [(2_000_001, total)]
        assert node.sql(f"{query} AS OF {after}") == [(2_000_001, total - 2_000_001)]
    with Producer(node, "t", "p") as producer:
        assert producer.write(2, large) == {"seq": 2, "time": time, "duplicate": True}


def test_a_statements_millions_of_upserts_take_effect_at_one_time_or_never_while_other_tables_are_written(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql("""CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE TABLE log (x INT); CREATE TABLE other (x INT);
                CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM t; INSERT INTO t VALUES (0, 0)""")
    rows = 2_000_000

    def acknowledged():
        return node.status()["nodes"][0]["acknowledged_updates"]

    def seen_during(statement):
        """What readers saw, and whether a small write was acknowledged between two parts of the large one."""
        before, seen, was_between = acknowledged(), set(), False
        with ThreadPoolExecutor() as pool:
            large = pool.submit(node.sql, statement)
            while not large.done():
                node.sql("INSERT INTO other VALUES (1)")
                was_between |= rows / 10 < acknowledged() - before < rows
                seen.update(node.sql(f"SELECT sum(n), (SELECT count(*) FROM log) FROM t WHERE k IN (0, 1, {rows})"))
            large.result()
        return seen, was_between

    for last_key in [0, 1]:
        with pytest.raises(psycopg.errors.UniqueViolation, match=rf"\(k\)=\({last_key}\)"):
            node.sql(f"INSERT INTO t SELECT CASE g WHEN {rows} THEN {last_key} ELSE g END, 5 FROM generate_series(1, {rows}) g")
        assert node.sql("SELECT count(*) FROM t") == [(1,)]
    node.sql("UPDATE t SET n = 0 WHERE k = 0")
    seen, was_between = seen_during(f"INSERT INTO t SELECT g, 1 FROM generate_series(1, {rows}) g")
    assert seen <= {(0, 0), (2, 0)}
    seen, was_between_again = seen_during("BEGIN; UPDATE t SET n = 2 * n; INSERT INTO log VALUES (1); COMMIT")
    assert seen <= {(2, 0), (4, 1)}
    assert was_between and was_between_again
    assert node.sql("SELECT *, (SELECT count(*) FROM log) FROM v") == [(rows + 1, 2 * rows, 1)]


FILL = "INSERT INTO t SELECT g FROM generate_series(1, 4000000) g"


@pytest.mark.parametrize(
    "transaction",
    [
        f"{FILL}; CREATE TABLE made (a INT)",
        f"DROP TABLE spare; ALTER TABLE t ADD b INT; {FILL}; INSERT INTO log VALUES (0)",
    ],
    ids=["into a table that is there", "into a new version of it"],
)
def test_small_writes_go_on_during_millions_of_upserts_with_a_change_to_the_catalog(lone_node, transaction):
    node, rows, has_written_meanwhile = lone_node(2048), 4_000_000, False
    node.sql("CREATE TABLE t (a INT PRIMARY KEY); CREATE TABLE other (x INT); CREATE TABLE spare (x INT)")
    node.sql("CREATE TABLE log (x INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    with ThreadPoolExecutor() as pool, Subscriber(node, "SELECT * FROM v") as subscriber:
        assert subscriber.next() == {(0,): 1}
        first_change = pool.submit(lambda: next(filter(None, iter(subscriber.next, None))))
        large = pool.submit(node.sql, transaction)
        while not large.done():
            node.sql("INSERT INTO other VALUES (1)")
            has_written_meanwhile |= rows // 10 < node.status()["nodes"][0]["acknowledged_updates"] < rows
            assert node.sql(f"SELECT count(*) FROM t WHERE a IN (1, {rows})") in ([(0,)], [(2,)])
        large.result()
        assert first_change.result() == {(0,): -1, (rows,): 1}
    assert node.sql("SELECT count(*), (SELECT count(*) FROM log) FROM t") == [(rows, transaction.count("log"))]
    assert has_written_meanwhile


def test_small_writes_go_on_throughout_a_statement_of_fifteen_million_upserts(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql("CREATE TABLE t (a INT PRIMARY KEY); CREATE TABLE other (x INT)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT a % 1000 AS lane, count(*) FROM t GROUP BY 1")
    rows, small_writes, fifths = 15_000_000, 0, set()
    with ThreadPoolExecutor() as pool:
        large = pool.submit(node.sql, f"INSERT INTO t SELECT g FROM generate_series(1, {rows}) g")
        while not large.done():
            node.sql("INSERT INTO other VALUES (1)")
            small_writes += 1
            fifths.add(5 * node.status()["nodes"][0]["acknowledged_updates"] // rows)
        large.result()
    assert fifths >= {1, 2, 3, 4}
    assert node.sql("SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM other)") == [(rows, small_writes)]


def test_a_long_name_is_not_paid_for_with_each_upsert(node):
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT)")
    numbers = np.arange(1_500_000, dtype="i4")
    write(node, {"k": numbers % 1_000_000, "n": numbers}, name="p" * 256)
    assert node.sql("SELECT count(*), min(n) FROM t") == [(1_000_000, 500_000)]


def test_a_batch_of_64_mib_of_upserts_is_taken_whole(start_cluster):
    (node,) = start_cluster(nodes=1, workers=2, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)")
    numbers = np.arange(64 * MIB // 16, dtype="i8")
    write(node, {"k": numbers, "n": numbers})
    assert node.sql("SELECT count(*) FROM t") == [(len(numbers),)]


def test_small_writes_go_on_while_a_batch_waits_for_memory_that_it_will_not_get(node):
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, s TEXT)")
    with Producer(node, "t") as large, Producer(node, "t") as small:
        large.send(1, {"k": [0], "s": ["x" * (63 * MIB)]})
        for seq in range(1, 50):
            small.write(seq, {"k": [seq], "s": ["x"]})
        with pytest.raises(pa.ArrowException, match="RESOURCE_EXHAUSTED"):
            large.ack()
    assert node.sql("SELECT count(*), min(k) FROM t") == [(49, 1)]
