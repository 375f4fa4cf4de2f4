"""As-of joins equal DuckDB's under retractions, and they and their kin pair no rows needlessly."""

import random

import duckdb
import psycopg
import pytest
from harness import eventually

TABLES = """CREATE TABLE sales (id INT PRIMARY KEY, item INT, minute INT);
    CREATE TABLE prices (item INT, minute INT, cents INT); CREATE TABLE taxes (minute INT, rate INT)"""
JOINS = [
    *(
        f"SELECT id, cents FROM sales s ASOF {kind} prices p ON s.item = p.item AND s.minute {operator} p.minute"
        for kind in ["JOIN", "LEFT JOIN"]
        for operator in [">=", ">", "<=", "<"]
    ),
    "SELECT id, item, minute, cents FROM sales ASOF LEFT JOIN prices USING (item, minute)",
    "SELECT id, cents FROM sales s ASOF JOIN prices p ON p.minute + 3 <= s.minute AND p.item = s.item % 2 WHERE cents > 9",
    """SELECT id, cents, rate FROM sales s ASOF LEFT JOIN prices p ON s.item = p.item AND s.minute >= p.minute
        ASOF LEFT JOIN taxes t ON s.minute >= t.minute""",
    """SELECT rate, count(*) AS n FROM sales s ASOF JOIN prices p ON s.item = p.item AND s.minute >= p.minute
        ASOF JOIN taxes t ON p.minute > t.minute GROUP BY rate""",
]
LATEST = "FROM prices p WHERE p.item = s.item AND p.minute <= s.minute"


def changes(chance, step):
    """No two prices or taxes are tied, since DuckDB may take either."""
    item, minute = chance.choice(["NULL", 0, 1, 1, 1, 2]), chance.choice(["NULL", *range(40)])
    return chance.choice(
        [
            f"INSERT INTO sales VALUES ({step}, {item}, {minute})",
            f"INSERT INTO sales VALUES ({step}, {item}, {minute})",
            f"UPDATE sales SET minute = {minute} WHERE id % 17 = {step % 17}",
            f"DELETE FROM sales WHERE minute = {minute}",
            f"DELETE FROM prices WHERE item = {item} AND minute = {minute}; INSERT INTO prices VALUES ({item}, {minute}, {step})",
            f"DELETE FROM prices WHERE minute % 9 = {step % 9} AND item = {item}",
            f"DELETE FROM taxes WHERE minute % 7 = {minute} % 7; INSERT INTO taxes VALUES ({minute}, {step})",
        ]
    )


@pytest.mark.parametrize("seed", range(2))
def test_views_and_queries_equal_duckdbs_under_retractions(db, seed):
    chance, duck = random.Random(seed), duckdb.connect()
    for engine in db, duck:
        engine.execute(TABLES)
    matched = 0
    for turn in range(12):
        script = "; ".join(changes(chance, 20 * turn + step) for step in range(20))
        for engine in db, duck:
            engine.execute(script)
        for number, query in enumerate(JOINS):
            if turn == number % 3:
                db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
            expected = sorted(duck.execute(query).fetchall(), key=str)
            matched += len(expected)
            for ours in [query, f"SELECT * FROM v{number}"][: 1 + (turn >= number % 3)]:
                assert sorted(db.execute(ours).fetchall(), key=str) == expected, ours
    assert matched > 1_000


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, p.minute FROM sales s ASOF JOIN prices p USING (item, minute)",
        f"SELECT id, p.minute FROM sales s LEFT JOIN LATERAL (SELECT * {LATEST} ORDER BY minute DESC LIMIT 1) p ON true",
        f"SELECT id, (SELECT minute {LATEST} ORDER BY 1 DESC LIMIT 1) AS minute FROM sales s",
        f"SELECT id, (SELECT minute {LATEST} - 1 ORDER BY 1 DESC LIMIT 1) AS minute FROM sales s",
        f"SELECT id, (SELECT max(minute) {LATEST}) AS minute FROM sales s",
    ],
)
def test_no_spelling_stores_the_pairs(db, query):
    """There are four million, at over two bytes each."""
    db.execute(TABLES + "; ALTER TABLE prices ADD PRIMARY KEY (item, minute)" * ("max" in query))
    db.execute("INSERT INTO sales SELECT i, i % 2, 2 * i + 1 FROM generate_series(1, 4000) i")
    db.execute("INSERT INTO prices SELECT i % 2, 2 * i, i % 97 FROM generate_series(1, 4000) i")
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert db.execute("SELECT count(*) FROM v WHERE minute = 2 * id").fetchall() == [(4000,)]
    measured = "SELECT stored_bytes FROM system.views WHERE name = 'v' AND stored_bytes > 0"
    [(stored,)] = eventually(lambda: db.execute(measured).fetchall())
    assert stored < 2_000_000


@pytest.mark.parametrize("test", ["p.minute <= 50 / s.minute", "p.minute + 1 <= s.minute"])
@pytest.mark.parametrize("form", ["SELECT minute {} ORDER BY minute DESC LIMIT 1", "SELECT max(minute) {}"])
def test_a_subquery_does_not_fail_on_rows_that_no_key_reaches(db, form, test):
    db.execute(f"{TABLES}; ALTER TABLE prices ADD PRIMARY KEY (item, minute)")
    db.execute("INSERT INTO sales VALUES (1, 1, 5), (2, 2, 0); INSERT INTO prices VALUES (1, 4, 30), (3, 2147483647, 0)")
    query = f"SELECT id, ({form.format(f'FROM prices p WHERE p.item = s.item AND {test}')}) AS minute FROM sales s"
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    for read in query, "TABLE v":
        assert sorted(db.execute(read).fetchall()) == [(1, 4), (2, None)]
    db.execute("INSERT INTO sales VALUES (3, 3, 0)")
    for read in query, "TABLE v":
        with pytest.raises(psycopg.DataError):
            db.execute(read)


def test_a_negative_row_hides_no_other_of_its_key_from_a_bound_that_could_fail(db):
    db.execute(f"{TABLES}; INSERT INTO sales VALUES (1, 1, 5)")
    db.execute("INSERT INTO prices (item, minute, cents, _diff) VALUES (1, 2, 30, 1), (1, 3, 20, -1)")
    query = f"SELECT (SELECT cents {LATEST} - 1 ORDER BY minute DESC LIMIT 1) AS cents FROM sales s"
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert db.execute("TABLE v").fetchall() == db.execute(query).fetchall() == [(30,)]


def test_an_extreme_takes_negative_rows_alike_whether_it_is_correlated_or_not(db):
    db.execute(f"{TABLES}; INSERT INTO sales VALUES (1, 1, 5)")
    db.execute("INSERT INTO prices (item, minute, cents, _diff) VALUES (1, 2, 30, 1), (1, 3, 20, -1)")
    query = f"SELECT (SELECT max(minute) {LATEST}) AS minute FROM sales s"
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    alone = db.execute("SELECT max(minute) FROM prices WHERE item = 1 AND minute <= 5").fetchall()
    assert db.execute("TABLE v").fetchall() == db.execute(query).fetchall() == alone


@pytest.mark.parametrize("name", ["asof", "global"])
def test_the_word_before_a_join_may_be_a_name(db, name):
    db.execute("CREATE TABLE one AS SELECT 1 AS n; CREATE TABLE flags AS SELECT true AS asof, false AS global")
    db.execute(f'CREATE TABLE "{name}" AS SELECT 1 AS n')
    for condition in [name, f"true AND {name}", f"(n = 1) = {name}", f"NOT NOT {name}"]:
        query = f"SELECT count(*) FROM one JOIN flags ON {condition} LEFT JOIN one AS other ON true"
        assert db.execute(query).fetchall() == [(int(name == "asof"),)]
    for tables in [f"flags, {name} JOIN one USING (n)", f"({name} JOIN one USING (n))"]:
        assert db.execute(f"SELECT n FROM {tables}").fetchall() == [(1,)]


def test_of_tied_rows_a_view_and_its_query_take_the_same(db):
    db.execute(f"{TABLES}; INSERT INTO sales VALUES (1, 1, 5); INSERT INTO prices VALUES (1, 4, 30), (1, 4, 10), (1, 4, 20)")
    db.execute(f"CREATE MATERIALIZED VIEW v AS {JOINS[0]}")
    assert db.execute("TABLE v").fetchall() == db.execute(JOINS[0]).fetchall() == [(1, 10)]


def test_its_definition_is_shown_as_written_and_outlasts_a_change_of_its_table(db):
    db.execute(f"{TABLES}; INSERT INTO sales VALUES (1, 1, 5); INSERT INTO prices VALUES (1, 4, 30)")
    db.execute(f"CREATE MATERIALIZED VIEW v AS {JOINS[4]}")
    db.execute("ALTER TABLE prices RENAME TO tariffs; ALTER TABLE tariffs ADD note TEXT DEFAULT 'none'")
    [(definition,)] = db.execute("SELECT definition FROM pg_matviews").fetchall()
    assert "ASOF LEFT JOIN" in definition
    assert db.execute("TABLE v").fetchall() == db.execute(definition).fetchall() == [(1, 30)]


@pytest.mark.parametrize(
    ("join", "complaint"),
    [
        ("ASOF JOIN prices p ON s.item = p.item", "one inequality"),
        ("ASOF JOIN prices p ON s.item > p.item AND s.minute > p.minute", "one inequality"),
        ("ASOF JOIN prices p ON s.minute > p.minute AND cents > 0", "one inequality"),
        ("ASOF JOIN prices p ON s.minute > p.minute OR s.item = p.item", "one inequality"),
        ("ASOF JOIN prices p ON s.minute > p.minute + (SELECT max(rate) FROM taxes)", "subquery"),
        ("ASOF RIGHT JOIN prices p ON s.minute > p.minute", "ASOF RIGHT or FULL"),
        ("ASOF CROSS JOIN prices p", "one inequality"),
        ("GLOBAL JOIN prices p ON s.minute > p.minute", "GLOBAL"),
    ],
)
def test_what_is_no_as_of_join_is_refused_by_name(db, join, complaint):
    db.execute(TABLES)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=complaint):
        db.execute(f"SELECT 1 FROM sales s {join}")


@pytest.mark.parametrize(
    ("query", "rows"),
    [
        ("SELECT 1 AS one FROM a JOIN b ON a.k = b.k AND b.n BETWEEN a.n AND a.n + 4", 3 * 300_000 - 6),
        ("SELECT n FROM a WHERE (n, k) NOT IN (SELECT n + 200000, k FROM b)", 200_000),
    ],
)
def test_a_join_that_has_tens_of_billions_of_pairs_meets_only_those_that_it_needs(db, query, rows):
    for table in "ab":
        db.execute(f"CREATE TABLE {table} (k INT, n INT)")
        db.execute(f"INSERT INTO {table} SELECT i % 2, i FROM generate_series(1, 300000) i")
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    assert db.execute("SELECT count(*) FROM v").fetchall() == [(rows,)]


@pytest.mark.parametrize(
    ("join", "warns"),
    [
        ("JOIN prices p ON s.item = p.item AND s.minute >= p.minute", True),
        ("CROSS JOIN prices p", True),
        ("ASOF JOIN prices p ON s.item = p.item AND s.minute >= p.minute", False),
        ("JOIN prices p ON s.item = p.item AND s.minute BETWEEN p.minute AND p.minute + 5", False),
        ("JOIN prices p ON s.id = p.item AND s.minute >= p.minute", False),
        ("JOIN prices p ON s.item = p.item", False),
    ],
)
def test_a_view_that_must_test_all_pairs_says_so(db, join, warns):
    db.execute(TABLES)
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT id, cents FROM sales s {join}")
    assert ["every pair" in notice for notice in notices] == [True] * warns
