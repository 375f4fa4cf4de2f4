"""Two spellings of one value of a type that is only stored are never taken for two keys or two groups."""

import psycopg
import pytest

TWINS = [("MONEY", "('9'), ('$9.00')"), ("INT4RANGE", "('[1,2]'), ('[1,3)')"), ("MONEY[]", "('{9}'), ('{9.00}')")]
BY_EQUALITY = [
    "SELECT count(*) FROM t GROUP BY {v}",
    "SELECT count(*) FROM t GROUP BY ROLLUP ({v})",
    "SELECT DISTINCT {v} FROM t",
    "SELECT DISTINCT ON ({v}) 1 AS one FROM t",
    "SELECT {v} FROM t UNION SELECT {v} FROM t",
    "SELECT {v} FROM t INTERSECT SELECT {v} FROM t",
    "SELECT {v} FROM t EXCEPT ALL SELECT {v} FROM t",
    "SELECT count(DISTINCT {v}) FROM t",
    "SELECT count(DISTINCT ({v}, 1)) FROM t",
    "SELECT count(*) OVER (PARTITION BY {v}) FROM t",
    "SELECT DISTINCT * FROM (SELECT {v} FROM t UNION ALL SELECT {v} FROM t) AS twice",
]


@pytest.mark.parametrize(("stored", "values"), TWINS)
def test_a_stored_type_is_told_apart_only_as_text(db, stored, values):
    db.execute(f"CREATE TABLE t (v {stored}); INSERT INTO t VALUES {values}")
    for query in BY_EQUALITY:
        for start in ["", "CREATE VIEW grouped AS ", "CREATE MATERIALIZED VIEW grouped AS "]:
            with pytest.raises(psycopg.errors.UndefinedFunction, match="column::text"):
                db.execute(start + query.format(v="v"))
        db.execute(query.format(v="v::text"))
    assert db.execute("SELECT count(*) FROM t GROUP BY v::text").fetchall() == [(1,), (1,)]


def test_a_recursive_union_tells_a_stored_type_apart_only_as_text(db):
    db.execute("CREATE TABLE t (v MONEY); INSERT INTO t VALUES ('9'), ('$9.00')")
    query = "WITH RECURSIVE r AS (SELECT {} FROM t {} SELECT v FROM r WHERE false) SELECT count(*) FROM r"
    with pytest.raises(psycopg.errors.UndefinedFunction, match="column::text"):
        db.execute(query.format("v", "UNION"))
    for allowed in query.format("v::text", "UNION"), query.format("v", "UNION ALL"):
        assert db.execute(allowed).fetchall() == [(2,)]


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE u (v MONEY PRIMARY KEY)",
        "CREATE TABLE u (n INT, v INT4RANGE, PRIMARY KEY (n, v))",
        "ALTER TABLE bare ADD PRIMARY KEY (v)",
        "ALTER TABLE keyed ALTER COLUMN v TYPE MONEY USING v::money",
    ],
)
def test_a_primary_key_of_a_stored_type_is_refused(db, statement):
    db.execute("CREATE TABLE bare (v MONEY); CREATE TABLE keyed (v TEXT PRIMARY KEY)")
    db.execute("SET unenforced_constraints = refuse")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="Make the column TEXT"):
        db.execute(statement)


def test_what_a_dump_has_is_restored_and_can_be_altered(db):
    db.execute("EDITION 2 CREATE TABLE t (v MONEY PRIMARY KEY)")
    db.execute("EDITION 2 CREATE MATERIALIZED VIEW fees AS SELECT DISTINCT v::text FROM t")
    db.execute("INSERT INTO t VALUES ('$9.00')")
    db.execute("ALTER TABLE t ADD COLUMN n INT")
    assert db.execute("SELECT * FROM fees").fetchall() == [("$9.00",)]


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
def test_a_restored_view_that_tells_spellings_apart_is_refused_until_it_is_replaced(db, kind):
    db.execute("CREATE TABLE t (v MONEY); INSERT INTO t VALUES ('9'), ('$9.00')")
    db.execute(f"EDITION 2 CREATE {kind} fees AS SELECT count(DISTINCT v) AS n FROM t")
    db.execute(f"EDITION 2 CREATE {kind} above AS SELECT n FROM fees")
    for change in ("SELECT 1", "ALTER TABLE t ADD COLUMN other INT"):
        db.execute(change)
        for statement in ("TABLE fees", "TABLE above", "CREATE VIEW new AS SELECT n FROM above"):
            with pytest.raises(psycopg.errors.UndefinedFunction, match='view "fees" goes by the text'):
                db.execute(statement)
    db.execute(f"CREATE OR REPLACE {kind} fees AS SELECT count(DISTINCT translate(v::text, '$,', '')::numeric) AS n FROM t")
    assert db.execute("TABLE above").fetchall() == [(1,)]


def test_a_type_with_one_spelling_is_a_key(db):
    db.execute("CREATE TABLE t (v LTREE PRIMARY KEY); INSERT INTO t VALUES ('a.b'), ('a.B')")
    assert db.execute("SELECT count(DISTINCT v) FROM t").fetchall() == [(2,)]
