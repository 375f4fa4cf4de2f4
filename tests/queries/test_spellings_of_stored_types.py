"""Two spellings of one value of a type that is only stored are two keys and two groups."""

import psycopg
import pytest
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize(("stored", "values"), [("MONEY", "('9'), ('$9.00')"), ("INT4RANGE", "('[1,2]'), ('[1,3)')")])
def test_two_spellings_of_a_value_are_one_or_are_refused(db, stored, values, key):
    try:
        db.execute(f"CREATE TABLE t (v {stored} {key}); INSERT INTO t VALUES {values}")
        groups = db.execute("SELECT count(*) FROM t" + ("" if key else " GROUP BY v")).fetchall()
    except (psycopg.errors.UndefinedFunction, psycopg.errors.UniqueViolation):
        return
    if groups == ([(2,)] if key else [(1,), (1,)]):
        raise KnownIssue(groups)
    assert groups == [(2,)]
