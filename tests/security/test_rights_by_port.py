"""Every kind of statement needs the same rights on every port. What each needs is from docs/security.md."""

import json
import urllib.error

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness import Producer, Subscriber, read
from harness.users import as_user, connect

SET_UP = """
    CREATE TABLE t (a INT PRIMARY KEY, b INT); INSERT INTO t VALUES (1, 1);
    CREATE TABLE u (a INT); INSERT INTO u VALUES (1);
    CREATE VIEW v AS SELECT a FROM u; CREATE SEQUENCE s; CREATE SCHEMA own; CREATE TYPE e AS ENUM ('a');
    CREATE USER ann PASSWORD 'ann secret'"""
RIGHTS = [f"{right} ON {table}" for table in "tu" for right in ("SELECT", "INSERT", "UPDATE", "DELETE")]
RIGHTS += ["SELECT ON v", "CREATE ON SCHEMA own", "UPDATE ON SEQUENCE s"]
LESSER = {"READ": [], "ADMINISTER": ["WRITE"]}

QUERIES = {
    "SELECT * FROM t": ["SELECT ON t"],
    "SELECT b FROM t WHERE a = 1": ["SELECT ON t"],
    "SELECT count(*) FROM t WHERE false": ["SELECT ON t"],
    "WITH w AS (SELECT a FROM u) SELECT a FROM t WHERE a IN (SELECT a FROM w)": ["SELECT ON t", "SELECT ON u"],
    "SELECT * FROM signed_rows('u')": ["SELECT ON u"],
    "SELECT * FROM v": ["SELECT ON v"],
}
STATEMENTS = {
    "INSERT INTO t VALUES (2, 2)": ["INSERT ON t"],
    "INSERT INTO t SELECT 2, a FROM u": ["INSERT ON t", "SELECT ON u"],
    "INSERT INTO u VALUES (nextval('s'))": ["INSERT ON u", "UPDATE ON SEQUENCE s"],
    "INSERT INTO u (a, _diff) VALUES (1, -1)": ["INSERT ON u", "DELETE ON u"],
    "INSERT INTO t VALUES (1, 2) ON CONFLICT (a) DO UPDATE SET b = 2": ["INSERT ON t", "UPDATE ON t", "SELECT ON t"],
    "UPDATE t SET b = 2 WHERE a = 1": ["UPDATE ON t", "SELECT ON t"],
    "UPDATE t SET b = u.a + 1 FROM u": ["UPDATE ON t", "SELECT ON u"],
    "DELETE FROM t WHERE a = 1": ["DELETE ON t", "SELECT ON t"],
    "TRUNCATE t": ["DELETE ON t"],
    "CREATE TABLE own.x (a INT)": ["CREATE ON SCHEMA own"],
    "CREATE SEQUENCE own.x": ["CREATE ON SCHEMA own"],
    "CREATE DOMAIN own.x AS INT": ["CREATE ON SCHEMA own"],
    "CREATE VIEW own.x AS SELECT a FROM t": ["CREATE ON SCHEMA own", "SELECT ON t"],
    "CREATE MATERIALIZED VIEW own.x AS SELECT a FROM v": ["CREATE ON SCHEMA own", "SELECT ON v"],
} | {
    statement: ["ADMINISTER"]
    for statement in [
        "CREATE SCHEMA x",
        "CREATE INDEX ON t (b)",
        "CREATE OR REPLACE VIEW v AS SELECT 2 AS a FROM u",
        "ALTER TABLE t ADD c INT DEFAULT 1",
        "ALTER TABLE t RENAME TO x",
        "ALTER TABLE t SET SCHEMA own",
        "ALTER SEQUENCE s RESTART 5",
        "ALTER TYPE e ADD VALUE 'b'",
        "DROP TABLE t",
        "DROP VIEW v",
        "DROP SEQUENCE s",
        "DROP TYPE e",
        "DROP SCHEMA own",
    ]
}
OF_SESSIONS = {
    "SELECT * FROM t FOR UPDATE": ["SELECT ON t", "UPDATE ON t"],
    "SELECT setval('s', 5)": ["UPDATE ON SEQUENCE s"],
    "DELETE FROM t RETURNING b": ["DELETE ON t", "SELECT ON t"],
    "TRUNCATE t, u": ["DELETE ON t", "DELETE ON u"],
    "BEGIN; LOCK TABLE t; COMMIT": ["UPDATE ON t"],
    "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH c; COMMIT": ["SELECT ON t"],
    "PREPARE p AS DELETE FROM t; EXECUTE p": ["DELETE ON t"],
    "CREATE TABLE own.x AS SELECT * FROM t": ["CREATE ON SCHEMA own", "SELECT ON t"],
    "EXPLAIN SELECT * FROM t": ["READ"],
    "EXPLAIN ANALYZE SELECT * FROM t": ["READ"],
    "SELECT * FROM system.nodes": ["READ"],
    "GRANT READ TO ann": ["ADMINISTER"],
    "ALTER DEFAULT PRIVILEGES IN SCHEMA own GRANT SELECT ON TABLES TO ann": ["ADMINISTER"],
    "CREATE USER bob PASSWORD 'bob secret'; DROP USER bob": ["ADMINISTER"],
}


def simple(node, script):
    with connect(node, "ann") as ann:
        for statement in script.split(";"):
            ann.execute(statement)


def prepared_in_a_transaction(node, script):
    with connect(node, "ann") as ann:
        for statement in f"BEGIN;{script};COMMIT".split(";"):
            ann.execute(statement, prepare=True)


def http(node, script):
    login = {"Authorization": as_user("ann").headers[0][1].decode()}
    last = json.loads(node.http("/sql", post={"sql": script}, headers=login).splitlines()[-1])
    if "error" in last:
        raise psycopg.errors.lookup(last["error"]["sqlstate"])(last["error"]["message"])


def copy(node, statement):
    with connect(node, "ann") as ann, ann.cursor().copy(statement) as rows:
        list(rows) if "STDOUT" in statement else rows.write("2\t-1\n")


def flight_sql(node, request):
    login = {"username": "ann", "password": "ann secret"}
    with dbapi.connect(f"grpc://{node.host}:{node.port + 1}", login, autocommit=True) as ann, ann.cursor() as cursor:
        if request in ("t", "u"):
            cursor.adbc_ingest(request, pa.table({"a": [2]}), "append")
        elif request == "own":
            cursor.adbc_ingest("x", pa.table({"a": [2]}), "create", db_schema_name=request)
        else:
            cursor.execute(request)
            cursor.fetchall()


def get(node, query):
    read(node, query, as_user("ann"))


def subscribe(node, query):
    with Subscriber(node, query, as_user("ann")) as subscriber:
        subscriber.through(node.sql("SELECT current_tick()")[0][0])


def put(node, request):
    table, *columns = request.split()
    with Producer(node, table, options=as_user("ann")) as producer:
        producer.write(1, {column: [-1] for column in columns})


CASES = [
    *((port, *case) for port in (simple, prepared_in_a_transaction, http) for case in OF_SESSIONS.items()),
    *((port, *case) for port in (simple, prepared_in_a_transaction, http, flight_sql) for case in STATEMENTS.items()),
    *((port, *case) for port in (simple, prepared_in_a_transaction, http, flight_sql, get) for case in QUERIES.items()),
    *((port, "CREATE SECRET x AS 'hidden'", ["ADMINISTER"]) for port in (simple, http)),
    (subscribe, "SELECT * FROM t", ["SELECT ON t"]),
    (subscribe, "SELECT * FROM v", ["SELECT ON v"]),
    (copy, "COPY t TO STDOUT", ["SELECT ON t"]),
    (copy, "COPY (SELECT * FROM v) TO STDOUT", ["SELECT ON v"]),
    (copy, "COPY t FROM STDIN", ["INSERT ON t"]),
    (copy, "COPY u (a, _diff) FROM STDIN", ["INSERT ON u", "DELETE ON u"]),
    (flight_sql, "u", ["INSERT ON u"]),
    (flight_sql, "t", ["INSERT ON t", "UPDATE ON t"]),
    (flight_sql, "own", ["CREATE ON SCHEMA own"]),
    (put, "u a", ["INSERT ON u"]),
    (put, "u a _diff", ["INSERT ON u", "DELETE ON u"]),
    (put, "t a b", ["INSERT ON t", "UPDATE ON t"]),
]


def state(db):
    queries = ["TABLE t", "TABLE u", "SELECT * FROM s", "SELECT * FROM pg_definitions", "SELECT rolname FROM pg_roles"]
    return [sorted(db.execute(query).fetchall(), key=repr) for query in queries]


@pytest.mark.parametrize("port, request_text, needed", CASES, ids=[f"{it[0].__name__}: {it[1]}" for it in CASES])
def test_a_request_is_refused_for_each_right_that_it_lacks_and_needs_no_other(cluster, db, port, request_text, needed):
    def give(rights):
        revoked = [f"REVOKE {right} FROM ann" for right in ["READ", *RIGHTS]]
        db.execute(";".join(revoked + [f"GRANT {right} TO ann" for right in rights]))

    db.execute(SET_UP)
    try:
        before = state(db)
        for lacking in needed:
            give([right for right in RIGHTS if right != lacking] + LESSER.get(lacking, []))
            with pytest.raises((psycopg.Error, urllib.error.HTTPError, dbapi.Error, pa.ArrowException)) as refusal:
                port(cluster[1], request_text)
            code = getattr(refusal.value, "sqlstate", None) or getattr(refusal.value, "code", None)
            assert code in ("42501", 403) or "PERMISSION_DENIED" in str(refusal.value), (lacking, refusal.value)
            assert state(db) == before, lacking
        give(needed)
        port(cluster[1], request_text)
    finally:
        db.execute("DROP SCHEMA IF EXISTS own CASCADE; DROP USER ann")
        db.execute("DROP SECRET IF EXISTS x")
