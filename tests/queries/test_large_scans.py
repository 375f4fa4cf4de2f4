"""Owners filter, aggregate and rank a large table's rows in pieces, and mostly without merging its runs."""

import duckdb
import pytest
from psycopg import errors

pytestmark = pytest.mark.slow

ROWS = """SELECT k, CAST(k % 1000 AS INTEGER) AS g, CAST(nullif(k % 7, 0) AS SMALLINT) AS s, 'name ' || k % 5000 AS name,
    CAST(k % 911 AS DECIMAL(30, 2)) AS price, CAST(k % 64 AS DOUBLE PRECISION) / 8 AS x, k * 20000000000000 AS big
    FROM generate_series(1, 450000) AS series(k)"""
COLUMNS = "k BIGINT, g INTEGER, s SMALLINT, name TEXT, price DECIMAL(30, 2), x DOUBLE PRECISION, big BIGINT"
JOINED = [
    "CREATE TABLE u (g INTEGER, r INTEGER)",
    "INSERT INTO u SELECT n % 600, nullif(n % 16, 3) FROM generate_series(1, 1500) AS series(n)",
]
CHANGES = [
    "UPDATE t SET g = g + 1, s = NULL WHERE k % 97 = 0",
    "DELETE FROM t WHERE g = 5 OR k > 449990 OR k % 1013 = 0",
    "UPDATE t SET g = 0, price = 1000 + k WHERE g = 777 AND k % 3 = 0",
]
QUERIES = [
    "SELECT k, name FROM t WHERE g = 777 AND s <> 4 ORDER BY k",
    "SELECT k FROM t WHERE g IN (5, 6) AND k < 30000 ORDER BY k",
    "SELECT count(*) FROM (SELECT k FROM t WHERE g > 100 OFFSET 0) AS most",
    "SELECT g, s, count(*), count(s), sum(s), sum(price), sum(x), sum(big) FROM t GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT s, name, count(*) FROM t WHERE g < 9 GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT big, k, s, count(*) FROM t WHERE g = 6 GROUP BY 1, 2, 3 ORDER BY 1",
    "SELECT count(*), sum(n), max(n) FROM (SELECT k, sum(g) AS n FROM t GROUP BY k) AS each_alone",
    "SELECT s, min(name), max(k), max(price), sum(g * 2) FROM t GROUP BY s ORDER BY s",
    "SELECT count(*), sum(g), min(k) FROM t WHERE g = 5",
    "SELECT DISTINCT g FROM t WHERE g < 9 ORDER BY g",
    "SELECT k, name FROM t ORDER BY k DESC LIMIT 5 OFFSET 2",
    "SELECT k, s FROM t ORDER BY s DESC NULLS FIRST, price DESC, k LIMIT 300",
    "SELECT k, g + s FROM t WHERE name LIKE '%7' ORDER BY g + s NULLS LAST, name, k LIMIT 20",
    "SELECT count(*), max(n) FROM (SELECT k % 90001 AS part, sum(g) AS n FROM t GROUP BY 1) AS many",
    "SELECT count(DISTINCT g), count(DISTINCT s), count(*) FROM t",
    "SELECT s, count(DISTINCT g), sum(DISTINCT g), sum(g), max(name) FROM t GROUP BY s ORDER BY s",
    "SELECT u.r, count(*), count(s), sum(price), sum(x), sum(u.r), count(u.r) FROM t JOIN u USING (g) GROUP BY 1 ORDER BY 1",
    "SELECT s + r, min(k), max(r), count(DISTINCT u.g) FROM u JOIN t ON t.g = u.g AND s < r GROUP BY 1 ORDER BY 1",
    "SELECT u.g, count(*), sum(big) FROM t LEFT JOIN u ON t.g = u.g AND u.g < 9 GROUP BY 1 ORDER BY 1",
    "SELECT u.g, count(*), count(k) FROM u LEFT JOIN t USING (g) WHERE u.g < 9 GROUP BY 1 ORDER BY 1",
    "SELECT s, count(*), sum(k) FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.g = t.g) GROUP BY 1 ORDER BY 1",
]


@pytest.mark.parametrize("key", ["WITH (key = 'k', retain = '1 hour')", "WITH (key = 's')"])
def test_answers_are_duckdbs_before_and_after_rows_are_retracted(start_cluster, key):
    db, duck = start_cluster(nodes=2, workers=2)[0].connect(), duckdb.connect()
    db.execute(f"CREATE TABLE t ({COLUMNS}) {key}")
    duck.execute(f"CREATE TABLE t ({COLUMNS})")
    for statements in [f"INSERT INTO t {ROWS}", *JOINED], CHANGES:
        for statement in statements:
            db.execute(statement), duck.execute(statement)
        for query in QUERIES:
            assert db.execute(query).fetchall() == duck.execute(query).fetchall(), query


@pytest.mark.parametrize("key", ["k", "g"])
def test_a_scan_keeps_its_time_while_its_table_changes(start_cluster, key):
    node = start_cluster(nodes=2, workers=1)[0]
    writer, reader = node.connect(), node.connect()
    writer.execute(f"CREATE TABLE t (k BIGINT, g INTEGER, version INTEGER) WITH (key = '{key}')")
    writer.execute("INSERT INTO t SELECT k, k % 3, 0 FROM generate_series(1, 450000) AS k")

    def corrections(keys):
        return ", ".join(f"({k}, {k % 3}, 0, -1), ({k}, {k % 3}, 1, 1)" for k in keys)

    # The answer is far larger than the buffers on its way, so the scan waits for its reader with pieces left.
    rows = reader.cursor().stream("SELECT k, version, repeat('x', 2000 + g) FROM t WHERE k % 10 = 0")
    seen = [next(rows)[:2]]
    for k in range(10, 50, 10):
        writer.execute(f"INSERT INTO t (k, g, version, _diff) VALUES {corrections(range(k, 450000, 1000))}")
        seen += [next(rows)[:2] for _ in range(10000)]
    seen += [row[:2] for row in rows]
    assert sorted(seen) == [(k, 0) for k in range(10, 450001, 10)]


@pytest.mark.parametrize("key", ["k", "g"])
def test_a_scan_keeps_its_time_while_its_table_is_rewritten(start_cluster, key):
    node = start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0]
    writer, reader = node.connect(), node.connect()
    writer.execute(f"CREATE TABLE t (k BIGINT, g INTEGER, version INTEGER) WITH (key = '{key}')")
    writer.execute("INSERT INTO t SELECT k, k % 3, 0 FROM generate_series(1, 450000) AS k")
    rows = reader.cursor().stream("SELECT k, version, repeat('x', 2000 + g) FROM t WHERE k % 10 = 0")
    seen = [next(rows)[:2]]
    for first in range(0, 450000, 50000):
        writer.execute(f"UPDATE t SET version = 1 WHERE k > {first} AND k <= {first + 50000}")
        seen += [next(rows)[:2] for _ in range(1000)]
    seen += [row[:2] for row in rows]
    assert sorted(seen) == [(k, 0) for k in range(10, 450001, 10)]


def test_an_expression_that_can_fail_sees_no_retracted_row(start_cluster):
    db = start_cluster(nodes=2, workers=2)[0].connect()
    db.execute("CREATE TABLE t (k BIGINT, d INTEGER) WITH (key = 'k', retain = '1 hour')")
    db.execute("INSERT INTO t SELECT k, k % 100 FROM generate_series(1, 300000) AS k")
    db.execute("CREATE TABLE u (d INTEGER PRIMARY KEY); INSERT INTO u VALUES (0), (1)")
    assert db.execute("SELECT sum(1 / t.d) FROM t JOIN u ON t.d = u.d + 1").fetchall() == [(3000,)]
    queries = {
        "SELECT 1 / u.d, count(*) FROM t JOIN u USING (d) GROUP BY 1": [(1, 3000)],
        "SELECT count(DISTINCT 1 / d) FROM t": [(2,)],
        "SELECT sum(1 / d) FROM t": [(3000,)],
        "SELECT count(*) FROM t WHERE d < 2 AND 1 / d = 1": [(3000,)],
        "SELECT k FROM t WHERE d < 2 AND 1 / d = 1 AND k < 200 ORDER BY k": [(1,), (101,)],
        "SELECT 100 / d FROM t ORDER BY 1 DESC LIMIT 1": [(100,)],
    }
    for query in queries:
        with pytest.raises(errors.DivisionByZero):
            db.execute(query)
    db.execute("DELETE FROM t WHERE d = 0")
    assert {query: db.execute(query).fetchall() for query in queries} == queries


def test_a_join_reads_only_the_keys_that_its_small_side_has(start_cluster):
    db, duck = start_cluster(nodes=2, workers=2)[0].connect(), duckdb.connect()
    tables = """CREATE TABLE towns (name TEXT PRIMARY KEY, size INTEGER);
        CREATE TABLE people (id BIGINT PRIMARY KEY, town TEXT);
        CREATE TABLE orders (id BIGINT PRIMARY KEY, person BIGINT);
        INSERT INTO towns SELECT 'town ' || n, n FROM generate_series(1, 300) AS series(n);
        INSERT INTO people SELECT n, 'town ' || nullif(n % 400, 8) FROM generate_series(1, 5000) AS series(n);
        INSERT INTO orders SELECT n, nullif(n % 6000, 9) FROM generate_series(1, 20000) AS series(n)"""
    chain = "orders o {0} JOIN people p ON o.person = p.id {0} JOIN towns t ON p.town = t.name"
    filters = ["o.id IN (7, 8, 9, 350, 5500)", "o.id = -1", "t.size = 7", "t.size < 0", "t.size > 5", "p.id = 7"]
    kinds = ["INNER", "LEFT", "RIGHT", "FULL"]
    queries = [f"SELECT o.id, p.id, t.size FROM {chain.format(kind)} WHERE {test}" for kind in kinds for test in filters]
    for test in "IN", "NOT IN":
        queries += [
            f"SELECT id, person, person {test} (SELECT id FROM people) FROM orders WHERE id IN (7, 9, 5500)",
            f"SELECT id, town, 0 FROM people WHERE id IN (7, 9) AND id {test} (SELECT person FROM orders)",
            f"SELECT id, town, 0 FROM people WHERE town {test} (SELECT name FROM towns WHERE size < 3)",
        ]
    for change in tables, "BEGIN; UPDATE orders SET person = 10 WHERE id = 9; UPDATE towns SET size = 7 WHERE size = 10":
        db.execute(change), duck.execute(change)
        for query in queries:
            query += " ORDER BY 1, 2, 3"
            assert db.execute(query).fetchall() == duck.execute(query).fetchall(), query
    db.execute("COMMIT")
    report = "\n".join(line for (line,) in db.execute(f"EXPLAIN ANALYZE {queries[0]}"))
    assert "key(s) in towns" in report and "Scan of" not in report, report


def test_one_negative_count_is_found_among_thousands_of_retractions(start_cluster):
    db = start_cluster(nodes=2, workers=2)[0].connect()
    db.execute("CREATE TABLE t (k BIGINT, g INTEGER) WITH (key = 'k', retain = '1 hour')")
    db.execute("INSERT INTO t SELECT k, k % 50000 FROM generate_series(1, 200000) AS k")
    db.execute("DELETE FROM t WHERE k <= 3000")
    queries = ["SELECT g FROM t WHERE g = 7", "SELECT g FROM t ORDER BY abs(g - 7) LIMIT 3"]
    assert [db.execute(query).fetchall().count((7,)) for query in queries] == [3, 3]
    db.execute("INSERT INTO t (k, g, _diff) VALUES (7, 7, -1)")
    assert [db.execute(query).fetchall().count((7,)) for query in queries] == [2, 2]
