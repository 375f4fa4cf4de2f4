"""A batch of any shape takes effect whole, and neither it nor a greedy statement costs other writers their turn."""

import numpy as np
import pyarrow as pa
import pytest
from harness import Producer, eventually, expect_status
from harness.scales import MIB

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


def test_a_long_name_is_not_paid_for_with_each_upsert(node):
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT)")
    numbers = np.arange(1_500_000, dtype="i4")
    write(node, {"k": numbers % 1_000_000, "n": numbers}, name="p" * 256)
    assert node.sql("SELECT count(*), min(n) FROM t") == [(1_000_000, 500_000)]


@pytest.mark.parametrize(("width", "max_rows"), [(1, 4_000_000), (16, 1_000_000), (700, 32_768)])
def test_a_batch_of_too_many_upserts_is_refused_whole_and_can_be_sent_in_parts(start_cluster, width, max_rows):
    """Their tick would hold up all other writes."""
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql(f"CREATE TABLE t (k INT PRIMARY KEY{''.join(f', c{n} BOOLEAN DEFAULT true' for n in range(1, width))})")
    keys = np.arange(max_rows + 1, dtype="i4")
    with expect_status("INVALID_ARGUMENT", f"the limit is {max_rows} rows"):
        write(node, {"k": keys}, name="p")
    assert node.sql("SELECT count(*) FROM t") == [(0,)]
    with Producer(node, "t", "p") as producer:
        producer.write(1, {"k": keys[:max_rows]})
        producer.write(2, {"k": keys[max_rows:]})
    assert node.sql("SELECT count(*) FROM t") == [(len(keys),)]


def test_statements_may_upsert_more_rows_than_a_batch_may(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql(f"CREATE TABLE t (k INT PRIMARY KEY{''.join(f', c{n} BOOLEAN' for n in range(1, 16))})")
    node.sql("INSERT INTO t (k) SELECT g FROM generate_series(1, 1000001) g")
    node.sql("UPDATE t SET c1 = true")
    assert node.sql("SELECT count(c1) FROM t") == [(1_000_001,)]


def test_small_writes_go_on_while_a_batch_waits_for_memory_that_it_will_not_get(node):
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, s TEXT)")
    with Producer(node, "t") as large, Producer(node, "t") as small:
        large.send(1, {"k": [0], "s": ["x" * (63 * MIB)]})
        for seq in range(1, 50):
            small.write(seq, {"k": [seq], "s": ["x"]})
        with pytest.raises(pa.ArrowException, match="RESOURCE_EXHAUSTED"):
            large.ack()
    assert node.sql("SELECT count(*), min(k) FROM t") == [(49, 1)]
