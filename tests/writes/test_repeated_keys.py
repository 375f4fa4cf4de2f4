"""As in PostgreSQL, a key may come again in an upsert only if its earlier rows failed the `WHERE` of `DO UPDATE`."""

import pytest
from psycopg import errors

UPSERT = """INSERT INTO t {} ON CONFLICT (id) DO UPDATE SET version = excluded.version
    WHERE excluded.version > t.version {}""".format
SOURCES = {
    "constants": "VALUES ({}, {}), ({}, {})",
    "calls": "VALUES ({}, abs({})), ({}, abs({}))",
    "query": "SELECT * FROM (VALUES ({}, {}), ({}, {})) staged",
    "ordered": "SELECT id, version FROM (VALUES ({2}, {3}, 'b'), ({0}, {1}, 'a')) staged (id, version, n) ORDER BY n",
}


@pytest.mark.parametrize("source", SOURCES.values(), ids=SOURCES)
@pytest.mark.parametrize("returning", ["", "RETURNING version"])
def test_a_key_may_come_again_only_if_its_earlier_rows_failed_the_where(db, source, returning):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, version INT); INSERT INTO t VALUES (1, 5)")
    for rows in (1, 9, 1, 3), (1, 8, 1, 9), (2, 3, 2, 9):
        with pytest.raises(errors.CardinalityViolation):
            db.execute(UPSERT(source.format(*rows), returning))
    assert db.execute(UPSERT(source.format(1, 3, 1, 4), returning)).rowcount == 0
    assert db.execute(UPSERT(source.format(1, 3, 1, 9), returning)).rowcount == 1
    assert db.execute("TABLE t").fetchall() == [(1, 9)]
