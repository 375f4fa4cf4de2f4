"""Rows of megabytes that have gone to disk come back without a bound."""

import contextlib
from pathlib import Path

import psycopg
import pytest
from harness import Producer, require
from harness.known import KnownIssue, certain_known_issue
from harness.memory import answer_within, peak_mib, texts

ROWS, ROW_BYTES = 150, 3_000_000

pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("at_once", [pytest.param(ROWS, marks=certain_known_issue), 1])
def test_a_small_batch_replaces_large_rows_within_memory(lone_node, at_once):
    node = lone_node(320, workers=2)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    with Producer(node, "t") as producer:
        for row in range(ROWS):
            producer.write(row + 1, {"id": [row], "body": texts(1, ROW_BYTES)})
    assert peak_mib(node) <= 320
    with Producer(node, "t") as producer:
        for seq, first in enumerate(range(0, ROWS, at_once), 1):
            producer.write(seq, {"id": list(range(first, first + at_once)), "body": [""] * at_once})
    assert answer_within(node, "SELECT count(*), sum(length(body)) FROM t", 60) == [(ROWS, 0)]
    if peak_mib(node) > 320:
        raise KnownIssue(f"the node took {peak_mib(node)} MiB")


@pytest.mark.parametrize("condition", [pytest.param("depot = 1", marks=certain_known_issue), "true"])
def test_the_large_rows_of_one_key_are_read_only_a_few_times(lone_node, condition):
    node, rows = lone_node(320), 120
    counters = Path(f"/proc/{node.process.pid}/io")
    require("/proc", counters.exists())
    node.sql("CREATE TABLE t (depot INT, id INT, body TEXT) WITH (key = 'depot')")
    with Producer(node, "t") as producer:
        for row in range(rows):
            producer.write(row + 1, {"depot": [1], "id": [row], "body": texts(1, ROW_BYTES)})
    before, answer = int(counters.read_text().split()[1]), None
    with node.connect() as db, contextlib.suppress(psycopg.errors.QueryCanceled):
        db.execute("SET statement_timeout = '40s'")
        answer = db.execute(f"SELECT sum(length(body)) FROM t WHERE {condition}").fetchall()
    assert answer in (None, [(rows * ROW_BYTES,)])
    times = (int(counters.read_text().split()[1]) - before) / (rows * ROW_BYTES)
    # On a busy disk it runs out of time before it has read that much.
    if times > (10 if answer else 2):
        raise KnownIssue(f"each row was read {times:.0f} times")
    assert answer
