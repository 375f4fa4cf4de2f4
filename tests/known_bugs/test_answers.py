"""Known issues in which a query's answer is wrong. Each test is expected to fail, and the README describes it."""

import pytest

pytestmark = pytest.mark.xfail(strict=False, reason="a known issue")

FIRST = "SELECT b FROM t WHERE a > 0 ORDER BY b LIMIT 1"


@pytest.mark.parametrize(
    "query",
    [
        f"WITH s AS ({FIRST}) SELECT b FROM s UNION SELECT b FROM s",
        f"SELECT b FROM ({FIRST}) s WHERE (SELECT count(*) FROM u WHERE u.n < s.b) > 0",
    ],
    ids=["with", "subquery"],
)
def test_a_limit_that_is_computed_twice_cancels_the_same_rows(db, query):
    db.execute("CREATE TABLE t (a INT, b INT)")
    db.execute("CREATE TABLE u (n INT)")
    db.execute("INSERT INTO u VALUES (0)")
    db.execute("INSERT INTO t (a, b, _diff) VALUES (1, 1, 1), (2, 1, -1), (3, 2, 1)")
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    answers = [
        db.execute(each).fetchall() for each in (FIRST, query, "SELECT * FROM v")
    ]
    assert answers == [[(2,)]] * 3


@pytest.mark.parametrize(
    "query, count",
    [
        ("SELECT c FROM t UNION SELECT v FROM t", 1),
        ("SELECT c FROM t INTERSECT SELECT v FROM t", 1),
        ("SELECT c FROM t WHERE greatest(c, v) = c", 1),
        ("SELECT c FROM t WHERE coalesce(nullif(c, c), v) = c", 1),
        ("SELECT c FROM t JOIN (VALUES ('a '::VARCHAR)) s (w) ON c = w", 1),
    ],
    ids=["union", "intersect", "greatest", "coalesce", "values"],
)
def test_the_blanks_of_a_varchar_beside_a_char_count_as_in_postgresql(db, query, count):
    db.execute("CREATE TABLE t (c CHAR(3), v VARCHAR(3))")
    db.execute("INSERT INTO t VALUES ('a', 'a ')")
    assert len(db.execute(query).fetchall()) == count


def test_a_nested_array_is_shown_as_in_postgresql(db):
    assert db.execute("SELECT ARRAY[ARRAY[1]] FROM pg_namespace LIMIT 1").pgresult.get_value(0, 0) == b"{{1}}"


def test_removing_null_from_an_array_leaves_the_rest(db):
    query = "SELECT array_remove(array_agg(nspname::text), NULL) FROM pg_namespace WHERE nspname = 'public'"
    assert db.execute(query).fetchall() == [(["public"],)]


def test_the_catalog_shows_a_columns_default(db):
    db.execute("CREATE TABLE t (n INT DEFAULT 1)")
    query = (
        "SELECT column_default FROM information_schema.columns WHERE table_name = 't'"
    )
    assert db.execute(query).fetchall() == [("1",)]
