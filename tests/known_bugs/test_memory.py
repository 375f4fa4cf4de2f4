"""Known issues in which work is cut by rows or by time, and not by bytes."""

import contextlib
import time

import psycopg
import pyarrow as pa
import pytest
from harness import Producer
from harness.known import KnownIssue, certain_known_issue, known_issue
from harness.memory import REFUSALS, answer_within, peak_mib, restart, texts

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


@contextlib.contextmanager
def known_fullness():
    try:
        yield
    except pa.ArrowException as error:
        if "a node's memory is full" in str(error):
            raise KnownIssue from error
        raise


@known_issue
def test_groups_still_go_to_disk_once_a_nodes_tables_fill_its_memory(lone_node):
    node, rows = lone_node(320), 600_000
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, code TEXT, price NUMERIC); CREATE TABLE filler (note TEXT)")
    for first in range(0, rows, 20_000):
        node.sql(f"INSERT INTO t SELECT i, md5(i::TEXT), i * 0.01 FROM generate_series({first}, {first + 19_999}) i")
    for first in range(0, 240_000, 4000):
        node.sql(f"INSERT INTO filler SELECT repeat(md5(i::TEXT), 30) FROM generate_series({first}, {first + 3999}) i")
    time.sleep(5)
    for groups in ["DISTINCT price FROM t", "DISTINCT code, price FROM t", "code FROM t GROUP BY code"] * 8:
        assert answer(node, f"SELECT count(*) FROM (SELECT {groups}) AS groups") == [(rows,)]


@known_issue
def test_hot_keys_that_cool_together_are_gathered_within_memory(lone_node):
    node, rows, days = lone_node(320, workers=2), 25_000, 680
    node.sql("CREATE TABLE t (day BIGINT, id BIGINT, note TEXT) WITH (key = 'day')")
    ids = pa.array(range(rows))
    with known_fullness(), Producer(node, "t") as producer:
        for day in range(days):
            producer.write(day + 1, {"day": pa.repeat(day, rows), "id": ids, "note": texts(rows, 64)})
            check_peak(node, 320)
            # Workers look for hot keys ten times a second.
            time.sleep(0.1 if day < 130 else 0)
    # Keys are gathered 10 to 20 s after they cool.
    time.sleep(25)
    check_peak(node, 320)
    assert node.sql("SELECT count(*) FROM t") == [(days * rows,)]


@certain_known_issue
@pytest.mark.parametrize(
    ("columns", "batch"),
    [
        ("body JSONB", lambda: {"body": ["[" + "[0]," * 5_000_000 + "[0]]"]}),
        ("n BIGINT, line TEXT GENERATED ALWAYS AS (rpad(n::TEXT, 8000)) STORED", lambda: {"n": list(range(100_000))}),
    ],
    ids=["document", "generated"],
)
def test_a_producers_batch_is_converted_within_memory(lone_node, columns, batch):
    node = lone_node(512)
    node.sql(f"CREATE TABLE t ({columns})")
    with contextlib.suppress(pa.ArrowException), Producer(node, "t") as producer:
        producer.write(1, batch())
    check_peak(node, 512)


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
