"""A query that fixes a key takes a short path, which a client can tell from the long one only by its speed."""

import contextlib
import datetime
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
import pytest
from harness import eventually
from psycopg import errors

SCHEMA = """
    CREATE TABLE t (k INTEGER PRIMARY KEY, g SMALLINT, name TEXT, code CHAR(4), price DECIMAL(10, 2), n NUMERIC,
                    x DOUBLE PRECISION, at TIMESTAMPTZ, flag BOOLEAN, span INTERVAL, id UUID, r REAL);
    INSERT INTO t SELECT k, nullif(k % 7, 6), 'it''s ' || k, 'c' || k % 5, k * 1.25, (k % 11 * 1.5)::NUMERIC, k % 3 - 1,
        TIMESTAMPTZ '2027-01-01 00:00+00' + k * INTERVAL '1 hour', nullif(k % 3, 2) = 0, k % 9 * INTERVAL '10 hours',
        lpad(k::TEXT, 32, '0')::UUID, k / 10.0 FROM generate_series(1, 60) AS k;
    CREATE TABLE bag (a BIGINT, b TEXT, v INTEGER) WITH (key = 'a, b');
    INSERT INTO bag VALUES (1, 'x', 5), (1, 'x', 5), (1, 'x', 6), (1, 'y', NULL), (2, 'x', 7)
"""
DERIVED = [
    "CREATE MATERIALIZED VIEW totals AS SELECT g, count(*) AS n, sum(price) AS total FROM t GROUP BY g",
    "CREATE VIEW cheap AS SELECT k, upper(name) AS name FROM t WHERE price < 10",
    *(f"CREATE INDEX by_{column} ON t ({column})" for column in ["g", "name", "code", "price", "n", "x", "at", "id"]),
]
# Each has one right order, so answers are compared as lists.
LOOKUPS = [
    ("SELECT * FROM t WHERE k = %s", [(1,), (60,), (61,), (-1,), ("7",)]),
    ("SELECT * FROM t WHERE %s = k AND flag", [(3,), (4,), (5,)]),
    ("SELECT FROM t WHERE k = %s", [(1,), (0,)]),
    ("SELECT 1, 'a', NULL, k, k FROM t WHERE k = %s::BIGINT", [(1,), (2,)]),
    ("SELECT * FROM t WHERE k IN (%s, %s, %s, 9) ORDER BY k", [(1, 2, 3), (9, 9, 70), (4, None, 5)]),
    ("SELECT k FROM t WHERE k IN (1, 2, 3) AND k = %s", [(2,), (4,)]),
    ("SELECT k FROM t WHERE k = %s OR k = %s ORDER BY price DESC", [(1, 2), (3, 3)]),
    ("SELECT name FROM t WHERE k = ANY(%s) ORDER BY k DESC", [([1, 5, 5, 99],), (list(range(70)),)]),
    ("SELECT k FROM t WHERE g = %s ORDER BY n DESC, k LIMIT 3 OFFSET 1", [(1,), (2,), (6,)]),
    ("SELECT k FROM t WHERE g = %s ORDER BY span, flag NULLS FIRST, -k", [(1,), (2,)]),
    ("SELECT k FROM t WHERE g = %s ORDER BY k LIMIT %s OFFSET %s", [(1, 2, 0), (1, 0, 0), (1, None, 3), (1, 5, 99)]),
    ("SELECT k FROM t WHERE g = %s AND price BETWEEN %s AND %s ORDER BY k", [(1, 5, Decimal("36.25")), (2, 0, 3)]),
    ("SELECT k FROM t WHERE g = %s AND name LIKE %s AND k NOT IN (%s, 8) ORDER BY k", [(1, "%5", 1), (1, "it%", 15)]),
    ("SELECT round(price, %s), date_trunc(%s, at) FROM t WHERE k = %s", [(1, "day", 25), (0, "month", 27)]),
    ("SELECT CASE WHEN x <> 0 THEN 1 / x END, name || '!', price * 2 FROM t WHERE k = %s", [(1,), (2,)]),
    ("SELECT k FROM (SELECT * FROM t WHERE g = %s ORDER BY k LIMIT 4) AS s WHERE k > %s ORDER BY k", [(1, 1), (2, 9)]),
    ("SELECT k FROM t WHERE k = %s AND at - INTERVAL '100 years' < now()", [(1,), (2,)]),
    ("SELECT k FROM t WHERE name = %s", [("it's 7",), ("it's 7 ",), ("",)]),
    ("SELECT k, code FROM t WHERE code = %s ORDER BY k", [("c1",), ("c2",)]),
    ("SELECT k FROM t WHERE price = %s", [(Decimal("2.5"),), (5,), ("3.750",)]),
    ("SELECT k, n FROM t WHERE n = %s ORDER BY k", [(Decimal("1.500"),), (3,), ("4.5",)]),
    ("SELECT k FROM t WHERE x = %s ORDER BY k", [(1,), ("-0",), ("NaN",), (-1.0,)]),
    ("SELECT k FROM t WHERE at = %s", [("2027-01-01 03:00",), (datetime.datetime(2027, 1, 2, tzinfo=datetime.UTC),)]),
    ("SELECT k FROM t WHERE id = %s", [(uuid.UUID(int=7),), (str(uuid.UUID(int=8)),)]),
    ("SELECT k FROM t WHERE g = 1 AND r <= %s ORDER BY r DESC", [(0.8,), ("0.8",), (Decimal("0.8"),), (5,)]),
    ("SELECT n, total FROM totals WHERE g = %s", [(0,), (5,), (6,)]),
    ("SELECT name FROM cheap WHERE k = %s", [(1,), (50,)]),
    ("SELECT v FROM bag WHERE a IN (%s, 2) AND b IN (%s, 'y') ORDER BY v LIMIT 4", [(1, "x"), (1, "z"), (3, "x")]),
]


def lookups(node):
    """How many queries `node` has answered by the short path."""
    lines = node.http("/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("deltrie_lookups_total"))


def in_every_way(db, query, values):
    """The columns' types and the rows, when it is prepared, has parameters but no name, and is written out."""
    cursors = [
        db.execute(query, values, prepare=True),
        db.execute(query, values, prepare=False, binary=True),
        psycopg.ClientCursor(db).execute(query, values),
    ]
    return [([column.type_code for column in cursor.description or []], cursor.fetchall()) for cursor in cursors]


def rows(db, query, *values):
    first, *others = in_every_way(db, query, values)
    assert others == [first, first]
    return first[1]


def test_a_lookup_takes_the_short_path_and_gives_what_the_long_one_does(cluster, db):
    for statement in [SCHEMA, *DERIVED]:
        db.execute(statement)
    with contextlib.closing(cluster[1].connect()) as long:
        long.execute("SET default_transaction_isolation = 'repeatable read'")
        for query, cases in LOOKUPS:
            for values in cases:
                expected = in_every_way(long, query, values)

                # On a busy machine the short path may give up.
                def is_short(query=query, values=values, expected=expected):
                    before = lookups(cluster[0])
                    assert in_every_way(db, query, values) == expected, (query, values)
                    return lookups(cluster[0]) == before + len(expected)

                assert any(is_short() for _ in range(10)), (query, values)


def test_what_is_unusual_is_answered_as_by_any_query(db):
    db.execute(SCHEMA)
    assert rows(db, "SELECT 1 / (k - 2) FROM t WHERE k = %s", 3) == [(1,)]
    with pytest.raises(errors.DivisionByZero):
        db.execute("SELECT 1 / (k - 2) FROM t WHERE k = 2")
    assert rows(db, "SELECT k FROM t WHERE k = %s", "1") == [(1,)]
    with pytest.raises(errors.InvalidTextRepresentation):
        db.execute("SELECT k FROM t WHERE k = 'one'")
    assert rows(db, "SELECT k FROM t WHERE k = %s", None) == []
    assert rows(db, "SELECT k FROM t WHERE k = %s", 2**32 + 1) == []
    for _ in range(2):
        assert db.execute("SELECT k FROM t WHERE k = 1 AND code = 'c1 '").fetchall() == [(1,)]

    db.execute("INSERT INTO bag (a, b, v, _diff) VALUES (1, 'x', 9, -1), (3, 'x', 0, 5000)")
    db.execute("INSERT INTO bag SELECT 4, 'x', generate_series(1, 20000)")
    for key, count in (1, 2), (3, 5000), (4, 20000):
        assert rows(db, "SELECT a FROM bag WHERE a = %s AND b = 'x'", key) == [(key,)] * count


def test_an_error_row_fails_the_lookup_of_any_key_on_any_node_until_it_is_retracted(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER); INSERT INTO t SELECT generate_series(1, 20), 1")
    db.execute("CREATE MATERIALIZED VIEW inverse WITH (key = 'k') AS SELECT k, 10 / v AS v FROM t")
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(node.connect())) for node in cluster.running()]
        for key in range(2, 12):
            for reader in readers:
                assert rows(reader, "SELECT v FROM inverse WHERE k = %s", key) == [(10,)]
            db.execute("UPDATE t SET v = 0 WHERE k = %s", [key + 1])
            for reader in readers:
                with pytest.raises(errors.DivisionByZero):
                    rows(reader, "SELECT v FROM inverse WHERE k = %s", key)
            db.execute("UPDATE t SET v = 1 WHERE k = %s", [key + 1])


def test_a_lookup_follows_the_catalog_as_another_node_changes_it(cluster, db):
    query = "SELECT * FROM t WHERE k = %s"
    for columns in "k INTEGER PRIMARY KEY, v INTEGER", "k INTEGER, v INTEGER PRIMARY KEY":
        for value in 1, 2:
            cluster[1].sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns}); INSERT INTO t VALUES (7, {value})")
            assert rows(db, query, 7) == [(7, value)]
            cluster[1].sql("CREATE INDEX by_k ON t (k)")
            assert rows(db, query, 7) == [(7, value)]
    cluster[1].sql("DROP TABLE t; CREATE TABLE t (v TEXT, k INTEGER PRIMARY KEY); INSERT INTO t VALUES ('new', 7)")
    assert db.execute(query, [7], prepare=False).fetchall() == [("new", 7)]
    assert psycopg.ClientCursor(db).execute(query, [7]).fetchall() == [("new", 7)]
    with pytest.raises(errors.FeatureNotSupported, match="cached plan"):
        db.execute(query, [7], prepare=True)
    cluster[1].sql("DROP TABLE t")
    with pytest.raises(errors.UndefinedTable):
        psycopg.ClientCursor(db).execute(query, [7])


def test_a_lookup_follows_the_time_zone(db):
    db.execute("CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY)")
    db.execute("INSERT INTO t VALUES ('2027-01-01 09:00+00'), ('2027-01-01 00:00+00')")
    for zone, shown in ("UTC", "2027-01-01 09:00:00+00"), ("Asia/Tokyo", "2027-01-01 09:00:00+09"):
        db.execute(f"SET TIME ZONE '{zone}'")
        assert rows(db, "SELECT at::TEXT FROM t WHERE at = %s", "2027-01-01 09:00") == [(shown,)]


def test_a_lookup_in_a_transaction_reads_what_its_level_says(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER); INSERT INTO t VALUES (1, 0), (2, 0)")
    query = "SELECT v, now() FROM t WHERE k = %s"
    for level, sees_others in ("READ COMMITTED", True), ("REPEATABLE READ", False):
        db.execute(f"BEGIN ISOLATION LEVEL {level}")
        [(value, now)] = rows(db, query, 1)
        cluster[1].sql("UPDATE t SET v = v + 1 WHERE k = 1")
        assert rows(db, query, 1) == [(value + sees_others, now)]
        db.execute("UPDATE t SET v = 5 WHERE k = 2")
        assert rows(db, query, 2) == [(5, now)]
        with pytest.raises(errors.DivisionByZero):
            db.execute("SELECT 1 / 0")
        with pytest.raises(errors.InFailedSqlTransaction):
            psycopg.ClientCursor(db).execute(query, [1])
        db.execute("ROLLBACK")


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_lookup_sees_every_acknowledged_write_and_no_part_of_one(start_cluster, nodes):
    cluster = start_cluster(nodes=nodes, flags=["--copies", "1"] if nodes == 1 else [])
    cluster[0].sql("CREATE TABLE t (g INTEGER NOT NULL); INSERT INTO t SELECT generate_series(1, 8)")
    cluster[0].sql("CREATE MATERIALIZED VIEW counts AS SELECT g, count(*) AS n FROM t GROUP BY g")
    acknowledged = 1
    done = threading.Event()

    def read(node):
        with contextlib.closing(node.connect()) as db:
            while not done.is_set():
                least = acknowledged
                counts = db.execute("SELECT n FROM counts WHERE g IN (1, 2, 3, 4, 5, 6, 7, 8)").fetchall()
                assert counts == counts[:1] * 8 and counts[0][0] >= least

    with ThreadPoolExecutor(6) as pool, contextlib.closing(cluster[0].connect()) as db:
        readers = [pool.submit(read, node) for node in cluster.running() * 2]
        try:
            while acknowledged < 200:
                db.execute("INSERT INTO t SELECT generate_series(1, 8)")
                acknowledged += 1
        finally:
            done.set()
        for reader in readers:
            reader.result()
    assert all(lookups(node) > 0 for node in cluster.running())


def test_a_node_that_was_evicted_while_paused_does_not_answer_from_what_it_had(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("CREATE TABLE t (k INTEGER PRIMARY KEY, v INTEGER); INSERT INTO t SELECT generate_series(1, 12), 0")
    query = "SELECT v FROM t WHERE k = %s"

    def is_written():
        with contextlib.suppress(psycopg.OperationalError):
            cluster[0].sql("UPDATE t SET v = 1")
            return True

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(12) as pool:
        readers = {key: stack.enter_context(contextlib.closing(cluster[2].connect())) for key in range(1, 13)}
        assert all(rows(db, query, key) == [(0,)] for key, db in readers.items())
        cluster[2].pause()
        eventually(is_written)
        answers = [pool.submit(rows, db, query, key) for key, db in readers.items()]
        cluster[2].resume()
        assert [answer.result() for answer in answers] == [[(1,)]] * 12


def test_a_lookup_that_is_sent_again_has_the_types_of_the_present_search_path(cluster, db):
    db.execute("CREATE SCHEMA a; CREATE TABLE a.t (k DATE PRIMARY KEY)")
    db.execute("CREATE SCHEMA b; CREATE TABLE b.t (k TIMESTAMP PRIMARY KEY, v INT)")
    db.execute("INSERT INTO a.t VALUES ('2027-01-01'); INSERT INTO b.t VALUES ('2027-01-01 10:00', 7)")
    with cluster[0].connect(prepare_threshold=None) as session:
        for schema, columns in [("a", 1), ("b", 2)] * 2:
            session.execute(f"SET search_path = {schema}")
            assert len(session.execute("SELECT 1 FROM t WHERE k = %s", ["2027-01-01 10:00"]).fetchall()) == 1
            assert len(session.execute("SELECT * FROM t WHERE k = %s", ["2027-01-01 10:00"]).fetchone()) == columns
