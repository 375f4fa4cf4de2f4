"""A retraction that has come before its row keeps the default that it got then."""

import contextlib

import psycopg
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_row_cancels_its_earlier_retraction_though_a_default_was_altered_in_between(db):
    db.execute("CREATE TABLE t (a INT, c INT DEFAULT 5); INSERT INTO t (a, _diff) VALUES (1, -1)")
    with contextlib.suppress(psycopg.DataError):
        db.execute("ALTER TABLE t ALTER c SET DEFAULT 6")
    db.execute("INSERT INTO t (a) VALUES (1)")
    rows = db.execute("SELECT * FROM signed_rows('t') ORDER BY c").fetchall()
    if rows == [(1, 5, -1), (1, 6, 1)]:
        raise KnownIssue
    assert rows == []
