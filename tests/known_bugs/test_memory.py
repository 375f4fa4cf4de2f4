"""Known issues that very large writes show. Nothing is lost in any of them."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import eventually
from harness.known import KnownIssue, known_issue, known_outage

pytestmark = known_issue

ROWS = 15_000_000


def write_unless_refused(node):
    """Whether it was acknowledged."""
    try:
        node.sql(f"INSERT INTO t SELECT g FROM generate_series(1, {ROWS}) g")
    except (psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded):
        return False
    return True


def test_millions_of_upserts_in_one_statement_hold_up_no_other_write_for_two_seconds(start_cluster):
    """They are sorted and resolved within their tick, which every other write waits for."""
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql("CREATE TABLE t (a INT PRIMARY KEY); CREATE TABLE other (x INT)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT a % 1000 AS lane, count(*) FROM t GROUP BY 1")
    longest_s, small_writes, saved = 0, 0, []
    try:
        # On a busy machine the wait is so long that requests are refused.
        with known_outage(), ThreadPoolExecutor() as pool:
            large_writes = pool.submit(lambda: saved.append(write_unless_refused(node)))
            while not large_writes.done():
                began = time.monotonic()
                node.sql("INSERT INTO other VALUES (1)")
                longest_s, small_writes = max(longest_s, time.monotonic() - began), small_writes + 1
            large_writes.result()
    finally:
        counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM other)"
        ((large_rows, small_rows),) = eventually(lambda: node.sql(counts))
        assert large_rows == ROWS or (large_rows == 0 and not any(saved))
        assert small_writes <= small_rows <= small_writes + 1
    if longest_s > 2:
        raise KnownIssue(f"a write waited for {longest_s:.1f} s")
