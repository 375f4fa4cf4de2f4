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
