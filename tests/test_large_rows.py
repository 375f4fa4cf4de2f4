"""Rows of megabytes that have gone to disk come back only as often, and as many at once, as need be."""

from pathlib import Path

import pytest
from harness import Producer, require
from harness.memory import answer_within, peak_mib, texts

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
