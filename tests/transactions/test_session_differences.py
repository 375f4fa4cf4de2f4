"""Short scripts that must leave the same rows as in PostgreSQL."""

import psycopg
import pytest

USERS = "CREATE TABLE t (name CITEXT, code CHAR(3)); INSERT INTO t VALUES ('Ann', 'x')"
SETTING = "CREATE SEQUENCE s; CREATE TABLE t (n INT); BEGIN ISOLATION LEVEL {}; SELECT * FROM t; SELECT setval('s', 9)"
SKIPPING = "SELECT setval('s', (SELECT last_value + 5 FROM s)); COMMIT; INSERT INTO t VALUES (nextval('s'))"
# A script, and what goes into it in each of two variants.
CASES = {
    "prepared_citext": (USERS + "; PREPARE p {} AS DELETE FROM t WHERE name = $1; EXECUTE p('ann')", "", "(CITEXT)"),
    "prepared_char": (USERS + "; PREPARE p (CHAR(3)) AS DELETE FROM t WHERE code = $1; EXECUTE p('{}')", "x", "x  "),
    "prepared_domain": (
        USERS + "; CREATE DOMAIN base AS {}; CREATE DOMAIN d AS base;"
        "PREPARE p (d) AS DELETE FROM t WHERE code = $1; EXECUTE p('x  ')",
        "CHAR(3)",
        "VARCHAR(3)",
    ),
    "prepared_name": (
        USERS + "; CREATE DOMAIN d AS NAME; PREPARE p ({}) AS DELETE FROM t WHERE code = $1; EXECUTE p('x  ');"
        "ALTER TABLE t DROP code",
        "d",
        "pg_catalog.name",
    ),
    "prepared_digits": (
        ("CREATE DOMAIN d AS NUMERIC(5, 1); CREATE TABLE t (n NUMERIC); INSERT INTO t VALUES (1.3);"
        "PREPARE p ({}) AS DELETE FROM t WHERE n = $1; EXECUTE p(1.26)"),
        "d",
        "NUMERIC(5, 1)",
    ),
    "prepared_enum": (
        ("CREATE TYPE e AS ENUM ('z', 'a'); CREATE TABLE t (value e, is_less BOOL);"
        "PREPARE p (e) AS INSERT INTO t VALUES ($1, $1 < 'a'); EXECUTE p('z'); DELETE FROM t WHERE is_less;"
        "ALTER TYPE e ADD VALUE 'm' {} 'a'; EXECUTE p('m')"),
        "BEFORE",
        "AFTER",
    ),
    "own_setval": (f"{SETTING}; {SKIPPING}", "READ COMMITTED", "REPEATABLE READ"),
    "is_called": (
        "CREATE SEQUENCE s; SELECT setval('s', 500, {}); CREATE TABLE t AS SELECT last_value, is_called FROM s",
        "true",
        "false",
    ),
    "written_null": (
        ("CREATE DOMAIN d AS INT DEFAULT 5; CREATE DOMAIN plain AS INT; CREATE TABLE t (a INT, b {} DEFAULT NULL);"
        "ALTER TABLE t ALTER b TYPE d; INSERT INTO t VALUES (1)"),
        "INT",
        "plain",
    ),
    "domain_default": (
        "CREATE DOMAIN d AS INT DEFAULT 5; CREATE TABLE t {}; ALTER TABLE t ALTER b TYPE d; INSERT INTO t VALUES (1)",
        "(a INT, b INT)",
        "(a INT); ALTER TABLE t ADD b INT",
    ),
}


@pytest.mark.parametrize("variant", [0, 1])
@pytest.mark.parametrize("case", CASES)
def test_a_script_leaves_the_rows_that_it_does_in_postgresql(db, postgres, case, variant):
    script, *parts = CASES[case]
    schema = f"{case}_{variant}"

    def rows(connection):
        connection.execute(f"CREATE EXTENSION IF NOT EXISTS citext; CREATE SCHEMA {schema}")
        connection.execute(f"SET search_path = {schema}, public")
        for statement in script.format(parts[variant]).split(";"):
            connection.execute(statement)
        return connection.execute("SELECT to_jsonb(t) FROM t").fetchall()

    with psycopg.connect(postgres, autocommit=True) as judge:
        assert rows(db) == rows(judge)
