"""Statements that PostgreSQL or the manual gives a meaning, and that are refused."""

import psycopg
import pytest
from harness.known import KnownIssue, certain_known_issue

pytestmark = certain_known_issue

OVERLOADS = """CREATE SCHEMA other; SET search_path = public, other;
    CREATE FUNCTION d(a INT) RETURNS INT RETURN 1; CREATE FUNCTION other.d(a INT, b INT DEFAULT 1) RETURNS INT RETURN 2;"""
FUNCTION = "CREATE FUNCTION f(p {}) RETURNS BIGINT LANGUAGE sql AS $$ {} $$"
BILLS = """SET TIME ZONE 'America/New_York'; CREATE TABLE bills (due DATE, k NUMERIC); INSERT INTO bills VALUES ('2999-01-01', 1.5);
    CREATE MATERIALIZED VIEW v AS SELECT 1 FROM bills WHERE due - current_date >= k"""
SCANS = """CREATE TABLE scans (depot INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '1 second');
    CREATE TABLE tariffs (depot INT, cents INT);
    CREATE MATERIALIZED VIEW v AS SELECT window_start, (SELECT max(cents) FROM tariffs t WHERE t.depot < s.depot)
    FROM TUMBLE(scans, at, INTERVAL '1 minute') s EMIT ON WINDOW CLOSE"""
# Name: the statements, and a query that must then give 1.
CASES = {
    "a body of sum": (FUNCTION.format("INT", "SELECT sum(p)"), "SELECT f(1)"),
    "a body of VALUES": (FUNCTION.format("BIGINT", "VALUES (p)"), "SELECT f(1)"),
    "overloads in two schemas": (OVERLOADS, "SELECT d(1)"),
    "days beyond a fraction": (BILLS, "TABLE v"),
    "a correlated subquery in a closed window": (SCANS, "SELECT count(*) + 1 FROM v"),
}


@pytest.mark.parametrize("case", CASES)
def test_it_is_accepted_and_gives_its_answer(db, case):
    statements, query = CASES[case]
    try:
        db.execute(statements)
        rows = db.execute(query).fetchall()
    except (psycopg.NotSupportedError, psycopg.ProgrammingError, psycopg.DataError) as error:
        raise KnownIssue from error
    assert rows == [(1,)]
