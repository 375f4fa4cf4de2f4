"""A huge row with a long history is read, merged and reduced within a node's memory."""

import contextlib
import random

import psycopg
import pytest
from harness import Producer, eventually
from harness.scales import MIB
from psycopg.rows import dict_row

pytestmark = pytest.mark.slow

LIMIT_MIB = 512
TEXT_BYTES = 9_000_000
RETAIN = "WITH (retain = '5 minutes')"


@pytest.fixture
def node(start_cluster):
    """One of two nodes, with a view of a huge row for each order. Neither may pass its limit or be evicted."""
    cluster = start_cluster(nodes=2, workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    node = cluster[0]
    node.sql(f"CREATE TABLE products (id INT PRIMARY KEY, about TEXT); CREATE TABLE orders (id INT) {RETAIN}")
    node.sql(f"INSERT INTO products VALUES (1, repeat('x', {TEXT_BYTES}))")
    node.sql(f"CREATE MATERIALIZED VIEW v {RETAIN} AS SELECT id, about FROM orders JOIN products USING (id)")
    generation = node.status()["generation"]
    yield node
    print("peaks, MiB:", peaks := [node.peak_memory_bytes() // MIB for node in cluster.nodes])
    assert max(peaks) < LIMIT_MIB
    assert node.status()["generation"] == generation


def come_and_go(node, times):
    """Returns a time at which the row was there, for each of its visits."""
    present = []
    for _ in range(times):
        node.sql("INSERT INTO orders VALUES (1)")
        present.append(node.sql("SELECT current_tick() FROM v")[0][0])
        node.sql("DELETE FROM orders")
    return present


def test_a_huge_row_that_comes_and_goes_can_be_read_at_each_retained_time(node):
    # The history leaves the node too full to be sure of room for a query that holds the text.
    for time in come_and_go(node, 12):
        assert node.sql(f"SELECT id FROM v AS OF {time}") == [(1,)]
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            assert node.sql(f"SELECT length(about) FROM v AS OF {time}") == [(TEXT_BYTES,)]
    assert node.sql("SELECT count(*) FROM v") == [(0,)]


def test_a_huge_row_is_whole_at_each_retained_time(node):
    for time in come_and_go(node, 6):
        assert node.sql(f"SELECT length(about) FROM v AS OF {time}") == [(TEXT_BYTES,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT about FROM v ORDER BY about LIMIT 1",
        "SELECT id, max(about) FROM v GROUP BY id",
        "SELECT length(about) FROM v JOIN orders USING (id)",
    ],
)
def test_a_view_of_a_huge_rows_history_is_built_or_refused_within_memory(node, query):
    come_and_go(node, 7)
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        node.sql(f"CREATE MATERIALIZED VIEW w {RETAIN} AS {query}")
        assert node.sql("SELECT count(*) FROM w") == [(0,)]


def test_a_subscriber_gets_a_huge_rows_history_within_memory(node):
    [(start,)] = node.sql("SELECT current_tick()")
    come_and_go(node, 10)
    node.sql("INSERT INTO products VALUES (2, 'last'); INSERT INTO orders VALUES (2)")
    count = 0
    is_last = False
    with node.connect() as connection:
        cursor = connection.cursor(row_factory=dict_row)
        for change in cursor.stream(f"SUBSCRIBE v AFTER {start} WITH (trust_time)"):
            if change["id"] == 1:
                assert len(change["about"]) == TEXT_BYTES
                count += change["_diff"]
            is_last = is_last or change["id"] == 2
            if is_last and change["_complete"]:
                break
    assert count == 0


def has_caught_up(node):
    workers = [worker for member in node.status()["nodes"] for worker in member["workers"]]
    return all(it["failure"] or not it["trailing"] for worker in workers for it in worker["arrangements"])


@pytest.mark.parametrize(
    ("rows", "row_bytes", "indexes", "workers"),
    [(1, 3_800_000, 200, 1), (1, 24 * MIB, 24, 1), (1, 24 * MIB, 24, 8), (4000, 950, 200, 1)],
)
def test_a_write_to_many_indexes_stays_within_the_memory_limit(start_cluster, rows, row_bytes, indexes, workers):
    (node,) = start_cluster(nodes=1, workers=workers, flags=["--copies", 1, "--memory", f"{LIMIT_MIB}MiB"]).nodes
    keys = [f"k{n}" for n in range(indexes)]
    node.sql(f"CREATE TABLE t (s TEXT, {', '.join(f'{key} INT' for key in keys)})")
    node.sql(";".join(f"CREATE INDEX ON t ({key})" for key in keys))
    texts = [random.randbytes(row_bytes // 2).hex() for _ in range(rows)]
    columns = {"s": texts} | {key: [n] * rows for n, key in enumerate(keys)}
    with Producer(node, "t") as producer:
        producer.write(1, columns | {"_diff": [1] * rows})
        eventually(lambda: node.peak_memory_bytes() > LIMIT_MIB * MIB or has_caught_up(node))
        assert node.peak_memory_bytes() // MIB <= LIMIT_MIB
        for n, key in enumerate(keys):
            assert node.sql(f"SELECT count(*) FROM t WHERE {key} = {n}") == [(rows,)]
        producer.write(2, columns | {"_diff": [-1] * rows})
    eventually(lambda: node.peak_memory_bytes() > LIMIT_MIB * MIB or has_caught_up(node))
    print("peak, MiB:", node.peak_memory_bytes() // MIB)
    assert node.peak_memory_bytes() // MIB <= LIMIT_MIB


@pytest.mark.parametrize("sender", [0, 1])
def test_a_node_that_is_sent_all_the_copies_of_a_write_stays_within_the_memory_limit(start_cluster, sender):
    """Every index has the same key, so one node gets all the copies. No step of its own makes them if the other sends."""
    nodes = start_cluster(nodes=2, workers=1, flags=["--copies", 1, "--memory", f"{LIMIT_MIB}MiB"]).nodes
    keys = [f"k{n}" for n in range(100)]
    nodes[0].sql(f"CREATE TABLE large (s TEXT); CREATE TABLE t (s TEXT, {', '.join(f'{key} INT' for key in keys)})")
    nodes[0].sql(";".join(f"CREATE INDEX ON t ({key})" for key in keys))
    with Producer(nodes[0], "large") as producer:
        for seq in range(1, 81):
            producer.write(seq, {"s": [random.randbytes(500).hex() for _ in range(4000)]})
    columns = {"s": [random.randbytes(1_900_000).hex()]} | {key: [1] for key in keys}
    with Producer(nodes[sender], "t") as producer:
        for seq, diff in [(1, 1), (2, -1)]:
            producer.write(seq, columns | {"_diff": [diff]})
            eventually(lambda: has_caught_up(nodes[0]))
            assert max(node.peak_memory_bytes() for node in nodes) // MIB <= LIMIT_MIB


def test_huge_rows_on_many_workers_stay_within_the_memory_limit_and_leave_no_buffers_behind(start_cluster):
    (node,) = start_cluster(nodes=1, workers=16, flags=["--copies", 1, "--memory", f"{LIMIT_MIB}MiB"]).nodes
    node.sql("CREATE TABLE t (a INT, s TEXT)")
    with Producer(node, "t") as producer:
        for seq in range(1, 25):
            producer.write(seq, {"a": [seq], "s": ["x" * 7_000_000]})
    assert node.sql("SELECT count(*) FROM t") == [(24,)]
    assert node.peak_memory_bytes() // MIB <= LIMIT_MIB
