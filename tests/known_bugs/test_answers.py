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
        ("SELECT c FROM t WHERE c = nullif(v, 'b')", 0),
    ],
    ids=["union", "intersect", "greatest", "coalesce", "values", "nullif"],
)
def test_the_blanks_of_a_varchar_beside_a_char_count_as_in_postgresql(db, query, count):
    db.execute("CREATE TABLE t (c CHAR(3), v VARCHAR(3))")
    db.execute("INSERT INTO t VALUES ('a', 'a ')")
    assert len(db.execute(query).fetchall()) == count


@pytest.mark.parametrize(
    "query, text",
    [
        ("SELECT array_append(ARRAY['t'::regclass], 't'::regclass)", b"{t,t}"),
        ("SELECT ARRAY[ARRAY['t'::regclass]]", b"{{t}}"),
    ],
    ids=["appended", "nested"],
)
def test_an_array_of_relations_is_shown_as_in_postgresql(db, query, text):
    db.execute("CREATE TABLE t (n INT)")
    assert db.execute(query).pgresult.get_value(0, 0) == text


def test_the_catalog_shows_a_columns_default(db):
    db.execute("CREATE TABLE t (n INT DEFAULT 1)")
    query = (
        "SELECT column_default FROM information_schema.columns WHERE table_name = 't'"
    )
    assert db.execute(query).fetchall() == [("1",)]
