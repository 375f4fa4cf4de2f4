"""Known issues in which work is cut by rows or by time, and not by bytes."""

import contextlib

import psycopg
import pytest
from harness.known import KnownIssue, known_issue
from harness.memory import REFUSALS, answer_within, peak_mib, restart

pytestmark = pytest.mark.timeout(900)


def check_peak(node, limit_mib):
    if (peak := peak_mib(node)) > limit_mib:
        raise KnownIssue(f"the node has taken {peak} MiB")


def answer(node, statement, seconds=0):
    """The symptom is that the node lacks the memory for it, or is not ready, for so long."""
    try:
        return answer_within(node, statement, seconds)
    except REFUSALS as error:
        raise KnownIssue from error


@known_issue
def test_a_wide_column_is_added_to_narrow_rows_within_memory(lone_node):
    node = lone_node(512)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    for first in range(0, 1_000_000, 100_000):
        node.sql(f"INSERT INTO t SELECT * FROM generate_series({first}, {first + 99_999})")
    with node.connect() as db, contextlib.suppress(psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory):
        db.execute("SET statement_timeout = '20s'")
        try:
            db.execute(f"ALTER TABLE t ADD note TEXT DEFAULT '{'x' * 2500}'")
        finally:
            check_peak(node, 512)


@known_issue
def test_empty_tables_of_a_large_enum_stay_within_memory_and_outlast_a_restart(lone_node):
    node = lone_node(512)
    node.sql("CREATE TYPE code AS ENUM (" + ", ".join(f"'{number:040}'" for number in range(5000)) + ")")
    with contextlib.suppress(psycopg.errors.OutOfMemory, psycopg.errors.ProgramLimitExceeded):
        for table in range(280):
            node.sql(f"CREATE TABLE t{table} ({', '.join(f'c{number} code' for number in range(10))})")
    check_peak(node, 512)
    restart(node)
    assert answer(node, "SELECT count(*) FROM t0", 30) == [(0,)]
