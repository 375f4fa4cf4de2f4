"""On an idle node, a grouping of texts of a few kilobytes is now and then refused instead of going to disk."""

import psycopg
import pytest
from harness.known import KnownIssue, known_issue

ROWS, AT_ONCE, RUNS = 20_000, 2_000, 12


@pytest.mark.parametrize("row_bytes", [pytest.param(6_400, marks=known_issue)])
def test_a_grouping_is_answered_every_time(lone_node, row_bytes):
    node, refusals = lone_node(512, workers=2), []
    node.sql("CREATE TABLE t (id INT, body TEXT)")
    for first in range(0, ROWS, AT_ONCE):
        ids = f"generate_series({first}, {first + AT_ONCE - 1}) id"
        node.sql(f"INSERT INTO t SELECT id, repeat(md5(id::TEXT), {row_bytes // 32}) FROM {ids}")
    for _ in range(RUNS):
        try:
            answer = node.sql("SELECT count(*), max(n) FROM (SELECT body, count(*) n FROM t GROUP BY 1) g")
            assert answer == [(ROWS, 1)]
        except psycopg.errors.OutOfMemory as error:
            refusals.append(error)
    if refusals:
        raise KnownIssue(f"{len(refusals)} of {RUNS}: {refusals[0]}")
