"""In a zone, a view that compares `current_date - due` with billions of days fails, though its query does not."""

import psycopg
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_view_takes_an_allowance_that_never_ends(db):
    db.execute("SET TIME ZONE 'America/New_York'")
    db.execute("CREATE TABLE bills (due DATE, days INT); INSERT INTO bills VALUES ('2020-01-01', 2147483647)")
    query = "SELECT days FROM bills WHERE current_date - due > days"
    db.execute(f"CREATE MATERIALIZED VIEW late AS {query}")
    assert db.execute(query).fetchall() == []
    try:
        assert db.execute("TABLE late").fetchall() == []
    except psycopg.errors.DatetimeFieldOverflow as error:
        raise KnownIssue from error
