"""Rarer forms of PostgreSQL's SQL give what they give there, or are refused by name."""

import psycopg
import pytest
from harness.upstream import Upstream

ROWS = """CREATE TABLE t (n int, g int, low int, high int, word text, mark varchar(3));
    INSERT INTO t SELECT n, n % 7, nullif(n * 5 % 60, 10), nullif(n * 11 % 60, 22),
        CASE WHEN n % 7 > 0 AND n % 5 > 0 THEN chr(97 + n % 4) END, (ARRAY['', '-', NULL, 'éé'])[1 + n / 3 % 4]
    FROM generate_series(1, 60) n"""


@pytest.fixture(scope="module")
def postgres():
    with Upstream(18) as started:
        started.sql(ROWS)
        yield started


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n, n BETWEEN SYMMETRIC low AND high AS a, n NOT BETWEEN SYMMETRIC (low) AND high + 1 AS b FROM t",
        "SELECT n FROM t WHERE n BETWEEN SYMMETRIC 9 AND 3 AND n NOT BETWEEN ASYMMETRIC 8 AND 4",
        "SELECT n, n BETWEEN SYMMETRIC -2 ^ 2 + 5 AND low AS a, n BETWEEN ASYMMETRIC +low * 2 AND -1 + high AS b FROM t",
        "SELECT g, string_agg(word, mark ORDER BY n DESC) AS a, string_agg(word, ',' ORDER BY n) AS b FROM t GROUP BY g",
        "SELECT string_agg(word, mark ORDER BY low NULLS FIRST, n) FILTER (WHERE n > 4) FROM t",
        "SELECT string_agg('x', mark ORDER BY n) AS a, string_agg(word, mark) FILTER (WHERE n < 0) AS b FROM t",
        "SELECT string_agg(DISTINCT word, mark) FROM t",
        "SELECT g, length(string_agg(word, repeat('+', g))) FROM t GROUP BY g",
    ],
)
def test_a_query_and_its_view_give_what_postgresql_gives(db, postgres, query):
    db.execute(ROWS)
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    expected = sorted(postgres.sql(query))
    assert sorted(db.execute(query)) == sorted(db.execute("SELECT * FROM v")) == expected


def test_what_the_parser_lacks_is_refused_by_name(db, postgres):
    db.execute(ROWS)
    recursion = "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r WHERE false)"
    for name, statement in [
        ("(...).*", "SELECT (json_each('{}')).*"),
        ("(...).*", "SELECT (json_each('{}')).* FROM t"),
        ("IS JSON", "SELECT word IS NOT JSON FROM t"),
        ("USING", "SELECT n FROM t ORDER BY n USING >"),
        ("GROUP BY DISTINCT", "SELECT n FROM t GROUP BY DISTINCT n"),
        ("AT LOCAL", "SELECT now() AT LOCAL"),
        ("COLLATION FOR", "SELECT COLLATION FOR (word) FROM t"),
        ("ROWS FROM", "SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(1, 3))"),
        ("alias", "SELECT 1 FROM t JOIN t AS u USING (n) AS j"),
        ("FOR NO KEY UPDATE", "SELECT n FROM t FOR NO KEY UPDATE"),
        ("FOR KEY SHARE", "SELECT n FROM t FOR KEY SHARE"),
        ("SIMILAR", "SELECT substring(word SIMILAR 'a' ESCAPE '#') FROM t"),
        ("VARIADIC", "SELECT concat(VARIADIC ARRAY['a'])"),
        ("CYCLE", f"{recursion} CYCLE n SET seen USING path SELECT n FROM r"),
        ("SEARCH", f"{recursion} SEARCH DEPTH FIRST BY n SET place SELECT n FROM r"),
        ("UESCAPE", "SELECT U&'d!0061' UESCAPE '!'"),
    ]:
        postgres.sql(statement)
        with pytest.raises(psycopg.errors.FeatureNotSupported) as refusal:
            db.execute(statement)
        assert name in str(refusal.value)
    for mistake in ["SELECT n AS uescape, g FROM t WHERE", "SELECT 1 BETWEEN SYMMETRIC 2"]:
        with pytest.raises(psycopg.errors.SyntaxError):
            db.execute(mistake)


def test_a_column_called_symmetric_is_not_guessed_at_in_what_was_saved_or_in_what_is_new(db):
    db.execute("CREATE TABLE s (n INT, symmetric INT); INSERT INTO s VALUES (3, 9), (8, 9), (17, 9)")
    query = "SELECT n FROM s WHERE n BETWEEN symmetric - 1 AND 10"
    db.execute(f"EDITION 2 CREATE MATERIALIZED VIEW saved AS {query}")
    with pytest.raises(psycopg.errors.SyntaxError, match='"saved" must be replaced: .* the keyword or the column'):
        db.execute("TABLE saved")
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW saved AS " + query.replace("symmetric", '"symmetric"'))
    assert db.execute("TABLE saved").fetchall() == [(8,)]
    check = "CREATE TABLE c (n INT, symmetric INT, CHECK (n BETWEEN symmetric - 1 AND 10))"
    for statement in (query, f"CREATE VIEW new AS {query}", check):
        with pytest.raises(psycopg.errors.SyntaxError, match="the keyword or the column"):
            db.execute(statement)
    for bound, found in [('"symmetric" - 1', [8]), ("SYMMETRIC (-1)", [3, 8]), ("symmetric / 2", [8])]:
        assert db.execute(f"SELECT n FROM s WHERE n BETWEEN {bound} AND 10 ORDER BY n").fetchall() == [(n,) for n in found]
