"""The many rows of one INSERT, which are converted a column at a time, are stored or refused just as each alone is."""

import datetime
import decimal
import uuid

import psycopg
import pytest

NUMBERS = ["7", "-0", "007", "1.50", "2.5", "-2.345", "0.1", "1e2", "40000", "99999999999999999999", "' 12 '", "'1.5'", "'NaN'", "true"]
TEXTS = ["''", "'it''s'", "''''", "'ab      '", "'é),('", "'too long'", "'NULL'", "007", "true", "'2027-1-4'::date"]
MOMENTS = ["'2027-01-04 10:11:12.345678'", "'2027-01-04T10:11:12+02'::timestamptz", "'2027-01-04T10:11'::timestamp", "'infinity'", "7"]
LITERALS = {
    **dict.fromkeys(["SMALLINT", "BIGINT", "REAL", "DOUBLE PRECISION", "NUMERIC", "NUMERIC(6, 2)", "NUMERIC(50, 1)"], NUMBERS),
    **dict.fromkeys(["TEXT", "VARCHAR(4)", "CHAR(4)"], TEXTS),
    **dict.fromkeys(["DATE", "TIMESTAMP", "TIMESTAMP(2)", "TIMESTAMPTZ"], MOMENTS),
    "BOOLEAN NOT NULL": ["TRUE", "false", "'y'", "1", "NULL"],
    "UUID": [f"'{uuid.UUID(int=77)}'::uuid", f"'{{{uuid.UUID(int=77).hex}}}'", "'7'", "null"],
    **dict.fromkeys(["JSON", "JSONB"], ("""'{"b":1.0, "a":[]}'""", """'{"b":1,"a":2}'::jsonb""", "'{'", "7")),
    **dict.fromkeys(["INT[]", "NUMERIC(4, 1)[]", "VARCHAR(1)[]"], ("'{1, NULL}'", """'{"1 "}'""", "'{1.25}'", "'1'")),
    "BYTEA": [r"'\x00ff'::bytea", r"'a\\b'"],
    "INTERVAL": ["'1 day 2:03'", "'5'"],
}
PARAMETERS = [None, 7, 40_000, 2.5, decimal.Decimal("2.345"), True, "007", "ab      ", datetime.datetime(2027, 1, 4, 1, 2, 3, 456789)]


def outcome(db, cell, count, parameters=None):
    try:
        with db.transaction(force_rollback=True):
            assert db.execute(f"INSERT INTO t (v) VALUES {', '.join([f'({cell:30})'] * count)}", parameters).rowcount == count
            return db.execute(f"SELECT v::TEXT, count(DISTINCT id) = {count}, bool_and(made = now()) FROM t GROUP BY 1").fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("column", LITERALS)
def test_each_of_many_rows_means_what_it_does_alone(db, column):
    db.execute(f"CREATE TABLE t (id SERIAL PRIMARY KEY, made TIMESTAMPTZ DEFAULT now(), v {column})")
    db.execute("SET TIME ZONE 'Asia/Tokyo'")
    alone = [outcome(db, cell, 1) for cell in LITERALS[column]]
    assert isinstance(alone[0], list)
    assert [outcome(db, cell, 600) for cell in LITERALS[column]] == alone
    for cell in ["%t", "%b"]:
        alone = [outcome(db, cell, 1, [value]) for value in PARAMETERS]
        assert [outcome(db, cell, 10, [value] * 10) for value in PARAMETERS] == alone
