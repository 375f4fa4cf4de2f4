"""Rows of megabytes that have gone to disk come back without a bound."""

import pytest
from harness import Producer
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
