"""Lookups, filtered scans, and what owners aggregate and rank, beside a transaction's own writes and negative rows."""

import contextlib
import time

import duckdb
import pytest
from psycopg import errors

pytestmark = pytest.mark.slow

ROWS = 120_000
LEASE_S = 20
# With these a row takes a kilobyte on its way, so the deletion of two thirds of the table is staged.
PADDING = ", ".join(f"c{n} BIGINT DEFAULT 7" for n in range(120))
COLUMNS = "g INTEGER, s SMALLINT, name TEXT"
QUERIES = [
    "SELECT k, g, s FROM t WHERE k = 6",
    "SELECT k, g, s FROM t WHERE k IN (-1, -2, 1, 2, 3, 4, 5, 6, 97, 194, 119999) ORDER BY 1, 2, 3",
    "SELECT k, s FROM t WHERE g = 6 ORDER BY 1, 2",
    "SELECT count(*), sum(k) FROM t WHERE g IN (5, 6, 7)",
    "SELECT k, name FROM t WHERE name = 'name 12' AND s <> 4 ORDER BY k",
    "SELECT count(*) FROM t",
    "SELECT count(*), count(s), sum(s), sum(k) FROM t WHERE g > 100",
    "SELECT s, count(*), sum(g) FROM t GROUP BY s ORDER BY s NULLS LAST",
    "SELECT s, min(k), max(k), max(name) FROM t GROUP BY s ORDER BY s NULLS LAST",
    "SELECT min(k), max(k) FROM t",
    "SELECT count(DISTINCT name) FROM t WHERE g < 50",
    "SELECT DISTINCT g FROM t WHERE g < 9 ORDER BY g",
    "SELECT k, g FROM t ORDER BY k DESC, g LIMIT 5 OFFSET 2",
    "SELECT k, s FROM t ORDER BY s DESC NULLS FIRST, k LIMIT 40",
    "SELECT g FROM t WHERE k < 3000 ORDER BY g LIMIT 20",
    "SELECT count(*), sum(b.k) FROM t AS a JOIN t AS b ON b.k = a.k + 1 WHERE a.g = 6",
]


def rows(first, last, diff=""):
    return f"""SELECT k, CAST(k % 1000 AS INTEGER), CAST(nullif(k % 7, 0) AS SMALLINT), 'name ' || k % 5000 {diff}
        FROM generate_series({first}, {last}) AS series(k)"""


def insert(first, last):
    return f"INSERT INTO t (k, g, s, name) {rows(first, last)}"


LOAD = [insert(first, first + 19_999) for first in range(1, ROWS, 20_000)]


def loaded(start_cluster, key):
    cluster = start_cluster(nodes=2, workers=2, flags=["--memory", "1GiB"])
    db = cluster[0].connect()
    options = "" if key else "WITH (key = 'k')"
    db.execute(f"CREATE TABLE t (k BIGINT {key}, {COLUMNS}, {PADDING}) {options}")
    db.execute("CREATE INDEX ON t (g)")
    for statement in LOAD:
        db.execute(statement)
    return db, cluster[1].connect()


def answers(db):
    return {query: db.execute(query).fetchall() for query in QUERIES}


def before_the_end(db, statements, end):
    """What a transaction reads after `statements`. If it outlasts its lock, it is run again for the queries that are left."""
    read, fruitless_runs = {}, 0
    while fruitless_runs < 3:
        answered, start = len(read), time.monotonic()
        with contextlib.suppress(errors.SerializationFailure):
            db.execute("BEGIN")
            for statement in statements:
                db.execute(statement)
            for query in QUERIES[answered:]:
                read[query] = db.execute(query).fetchall()
            db.execute(end)
            return read
        db.execute("ROLLBACK")
        fruitless_runs += len(read) == answered or time.monotonic() - start < LEASE_S
    pytest.fail("three times the transaction lost its lock early, or before it had read anything")


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_transaction_reads_its_kept_and_staged_writes_by_every_path(start_cluster, key):
    db, other = loaded(start_cluster, key)
    duck = duckdb.connect(config={"threads": 1})
    duck.execute(f"CREATE TABLE t (k BIGINT, {COLUMNS}); {'; '.join(LOAD)}")
    before = [insert(-2, -1), "UPDATE t SET g = 6, s = NULL WHERE k % 97 = 0", f"DELETE FROM t WHERE k > {ROWS - 5}"]
    staged = "DELETE FROM t WHERE k % 3 <> 1"
    after = [insert(6, 6), "UPDATE t SET g = 5 WHERE g = 6 AND k % 2 = 0", "DELETE FROM t WHERE k IN (1, 194)"]
    undone = ["SAVEPOINT half", "DELETE FROM t WHERE g <> 6", "ROLLBACK TO half"]
    for statements, end in [
        (before, "ROLLBACK"),
        ([staged], "ROLLBACK"),
        ([*before, *undone, staged, *after], "COMMIT"),
    ]:
        duck.execute("; ".join(["BEGIN", *(statement for statement in statements if statement not in undone)]))
        assert before_the_end(db, statements, end) == answers(duck), statements
        duck.execute(end)
        assert answers(other) == answers(duck), statements


def test_negative_rows_count_in_a_query_as_in_a_view_whether_committed_or_not(start_cluster):
    db, other = loaded(start_cluster, "")
    for number, query in enumerate(QUERIES):
        names = ", ".join(f"a{n}" for n in range(len(db.execute(query).description)))
        db.execute(f"CREATE MATERIALIZED VIEW v{number} ({names}) AS {query}")

    def check(read):
        for number, query in enumerate(QUERIES):
            in_view = other.execute(f"SELECT * FROM v{number}").fetchall()
            assert sorted(read[query], key=repr) == sorted(in_view, key=repr), query

    def add(first, last, diff):
        return f"INSERT INTO t (k, g, s, name, _diff) {rows(first, last, f', {diff}')}"

    for statements in [
        [add(-2, 4, -2), add(ROWS - 3, ROWS + 1100, -1), add(1000, 1010, 3)],
        ["DELETE FROM t WHERE k % 3 <> 1"],
        [add(ROWS + 500, ROWS + 1050, 2), "DELETE FROM t WHERE g > 6", add(6, 6, -1)],
    ]:
        check(before_the_end(db, statements, "COMMIT"))
        check(answers(other))
