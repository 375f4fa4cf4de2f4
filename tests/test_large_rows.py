"""Rows of megabytes that have gone to disk come back only as often, and as many at once, as need be."""

from pathlib import Path

from harness import Producer, require
from harness.memory import texts

ROW_BYTES = 3_000_000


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
