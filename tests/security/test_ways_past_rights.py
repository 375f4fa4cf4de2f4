"""Nothing that a user may name, make or keep open gives it more than it has been granted."""

import contextlib

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness import Producer
from harness.users import connect, run
from psycopg import errors


def failure(connection, statement):
    with pytest.raises(psycopg.Error) as error:
        run(connection, statement)
    return error.value


@pytest.fixture
def ann(cluster, db):
    """A user who may only create in the schema `own`, beside a table that she may not read."""
    run(db, "CREATE TABLE t (a INT PRIMARY KEY, b INT, secret TEXT); INSERT INTO t VALUES (1, 1, 'hunter2')")
    run(db, "CREATE USER ann PASSWORD 'ann secret'; CREATE SCHEMA own; GRANT CREATE ON SCHEMA own TO ann")
    with contextlib.closing(connect(cluster[0], "ann")) as connection:
        yield connection
    db.execute("DROP USER ann")


def test_a_temporary_table_is_closed_to_other_sessions(cluster, db, ann):
    run(db, "GRANT WRITE TO ann; CREATE TEMP TABLE mine (x TEXT); INSERT INTO mine VALUES ('private')")
    [(schema,)] = run(db, "SELECT schemaname FROM pg_tables WHERE tablename = 'mine'")
    try:
        for relation in (f"signed_rows('{schema}.mine')", f"{schema}.mine", f'"{schema}.mine"'):
            assert failure(ann, f"SELECT x FROM {relation}").sqlstate == "42P01"
        with pytest.raises(pa.ArrowException, match="does not exist"), Producer(cluster[1], f"{schema}.mine") as put:
            put.write(1, {"x": ["intruder"]})
        assert run(db, "SELECT x FROM signed_rows('mine')") == [("private",)]
    finally:
        db.execute("DROP TABLE mine")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET b = to_jsonb(t.*)::text::int",
        "UPDATE t SET b = length(row_to_json(t)::text)",
        "UPDATE t SET b = b",
        "UPDATE t SET b = (SELECT length(secret))",
        "UPDATE t SET b = 1 WHERE EXISTS (SELECT 1 WHERE secret = 'hunter2')",
        "UPDATE t SET b = 1 FROM t AS u NATURAL JOIN (VALUES ('hunter2')) AS guess (secret)",
        "UPDATE t SET b = 1 FROM (VALUES ('hunter2')) AS guess (word) WHERE word = secret AND random() < 2",
        "UPDATE t SET b = (SELECT count(*) FROM signed_rows('t'))",
        "UPDATE t SET b = 1 RETURNING t.*",
        "WITH u AS (SELECT * FROM t) UPDATE t SET b = 1 FROM u",
        "DELETE FROM t WHERE to_jsonb(t.*)::text::int = 1",
        "DELETE FROM t USING t AS u",
        "DELETE FROM t USING (VALUES ('hunter2')) AS guess (word) WHERE word = secret",
        "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING",
    ],
)
def test_a_write_that_looks_at_rows_needs_select(db, ann, statement):
    db.execute("GRANT INSERT, UPDATE, DELETE ON t TO ann")
    assert 'lacks SELECT ON "t"' in str(failure(ann, statement))


@pytest.mark.parametrize(
    "statement", ["UPDATE t SET b = DEFAULT", "UPDATE t SET b = x FROM (VALUES (2)) AS v (x)", "DELETE FROM t"]
)
def test_a_write_that_looks_at_no_row_needs_no_select(db, ann, statement):
    db.execute("GRANT UPDATE, DELETE ON t TO ann")
    assert ann.execute(statement).rowcount == 1


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
def test_a_name_with_a_dot_replaces_no_view_of_another_schema(db, ann, kind):
    run(db, f"CREATE SCHEMA finance; CREATE {kind} finance.totals AS SELECT b FROM t")
    run(db, "GRANT CREATE ON SCHEMA public TO ann")
    for user in (ann, db):
        assert failure(user, f'CREATE OR REPLACE {kind} "finance.totals" AS SELECT 999 AS b').sqlstate == "42P07"
    assert run(db, "SELECT * FROM finance.totals") == [(1,)]


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
def test_a_views_error_quotes_a_value_only_to_those_who_may_read_its_tables(cluster, db, ann, kind):
    run(db, f"DELETE FROM t; CREATE {kind} total AS SELECT sum(secret::int) FROM t; GRANT SELECT ON total TO ann")
    run(db, "INSERT INTO t VALUES (1, 1, 'hunter2')")
    run(ann, "CREATE TABLE own.copy (n BIGINT)")
    statements = ["SELECT * FROM total", "INSERT INTO own.copy SELECT * FROM total"]
    for statement in statements:
        error = failure(ann, statement)
        assert error.sqlstate == "22P02" and "hunter2" not in str(error)
    login = {"username": "ann", "password": "ann secret"}
    with dbapi.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", login, autocommit=True) as flight:
        for attempt in (lambda it: it.execute(statements[0]).fetchall(), lambda it: it.executescript(statements[1])):
            with pytest.raises(Exception, match="may not read") as error, flight.cursor() as cursor:
                attempt(cursor)
            assert "hunter2" not in str(error.value)
    run(db, "GRANT SELECT ON t TO ann")
    assert "hunter2" in str(failure(ann, statements[0]))


def test_a_cast_quotes_no_row_that_a_plain_view_hides(db, ann):
    run(db, "CREATE VIEW shown AS SELECT * FROM t WHERE md5(b::text) < '0'; GRANT SELECT ON shown TO ann")
    try:
        assert run(ann, "SELECT * FROM shown WHERE secret::int = 1") == []
    except errors.InvalidTextRepresentation as error:
        assert "hunter2" not in str(error)


@pytest.mark.parametrize("opening", ["DECLARE c CURSOR WITH HOLD", "BEGIN; DECLARE c CURSOR"])
def test_a_revoke_reaches_the_rows_that_a_cursor_has_at_hand(db, ann, opening):
    run(db, "INSERT INTO t SELECT generate_series(2, 100); GRANT SELECT ON t TO ann")
    assert len(run(ann, f"{opening} FOR SELECT * FROM t; FETCH 1 FROM c")) == 1
    run(db, "REVOKE SELECT ON t FROM ann")
    assert failure(ann, "FETCH 1 FROM c").sqlstate == "42501"


@pytest.mark.parametrize("locking", ["LOCK TABLE mine", "SELECT * FROM mine FOR UPDATE"])
def test_a_reader_cannot_lock_a_table_through_a_view_of_its_own(db, ann, locking):
    run(db, "GRANT SELECT ON t TO ann")
    run(ann, "CREATE TEMPORARY VIEW mine AS SELECT * FROM t")
    assert 'lacks UPDATE ON "t"' in str(failure(ann, f"BEGIN; {locking}"))
    run(db, "GRANT UPDATE ON t TO ann")
    run(ann, f"ROLLBACK; BEGIN; {locking}; ROLLBACK; DROP VIEW mine")


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
def test_a_view_shows_nothing_that_has_been_revoked_from_its_owner(db, ann, kind):
    run(db, "GRANT SELECT ON t TO ann")
    run(ann, f"CREATE {kind} own.near AS SELECT secret FROM t; CREATE VIEW own.far AS SELECT * FROM own.near")
    run(db, "REVOKE SELECT ON t FROM ann")
    for statement in ("SELECT * FROM own.near", "SELECT * FROM own.far", "COPY (SUBSCRIBE own.near) TO STDOUT"):
        assert failure(ann, statement).sqlstate == "42501"
    run(db, "GRANT SELECT ON t TO ann")
    assert run(ann, "SELECT * FROM own.far") == [("hunter2",)]


def test_a_revoke_reaches_views_that_are_not_yet_committed(db, ann):
    run(db, "GRANT SELECT ON t TO ann")
    run(ann, "BEGIN; CREATE VIEW own.near AS SELECT secret FROM t; CREATE VIEW own.far AS SELECT * FROM own.near")
    run(db, "REVOKE SELECT ON t FROM ann")
    assert failure(ann, "SELECT * FROM own.far").sqlstate == "42501"


def test_usage_of_a_schema_is_revoked_only_from_those_who_have_nothing_in_it(db, ann):
    run(db, "GRANT SELECT ON t TO ann; GRANT CREATE ON SCHEMA public TO ann")
    revocations = [f"REVOKE {what} ON SCHEMA public FROM {whom}" for what in ("USAGE", "ALL") for whom in ("ann", "PUBLIC")]
    assert [failure(db, revocation).sqlstate for revocation in revocations] == ["0LP01"] * 4
    run(db, ";".join(["REVOKE SELECT ON t FROM ann", *revocations]))
    assert failure(ann, "CREATE TABLE public.u (a INT)").sqlstate == "42501"


def test_a_sequence_is_for_the_writers_of_its_tables_and_those_it_is_granted_to(db, ann):
    run(db, "CREATE SEQUENCE tickets; CREATE TABLE orders (id SERIAL); CREATE TABLE sales (n INT DEFAULT nextval('tickets'))")
    run(ann, "CREATE TABLE own.t (id SERIAL, n INT DEFAULT nextval('tickets')); INSERT INTO own.t (n) VALUES (0)")
    draws = ["SELECT nextval('tickets')", "SELECT nextval('orders_id_seq')", "INSERT INTO own.t DEFAULT VALUES"]
    assert [failure(ann, draw).sqlstate for draw in draws] == ["42501"] * 3
    run(db, "GRANT INSERT ON orders, sales TO ann")
    run(ann, ";".join([*draws, "INSERT INTO orders DEFAULT VALUES"]))
    assert failure(db, "REVOKE USAGE ON SEQUENCE tickets FROM ann").sqlstate == "0LP01"
    run(db, "REVOKE INSERT ON orders, sales FROM ann; GRANT USAGE ON SEQUENCE tickets TO ann")
    run(ann, draws[0])
    assert failure(ann, "SELECT setval('tickets', 50)").sqlstate == "42501"
    run(db, "GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO ann")
    assert run(ann, "SELECT setval('tickets', 50); SELECT nextval('tickets')") == [(51,)]
    run(db, "REVOKE ALL ON SEQUENCE tickets FROM ann")
    assert failure(ann, draws[0]).sqlstate == "42501"


def test_the_list_of_statements_hides_a_password_in_another_systems_syntax(cluster, db):
    with contextlib.closing(cluster[0].connect()) as other:
        failure(other, "CREATE USER bob IDENTIFIED BY 'hunter2'")
        [(query,)] = run(db, f"SELECT query FROM pg_stat_activity WHERE pid = {other.info.backend_pid}")
    assert query == "CREATE USER bob IDENTIFIED ..."


@pytest.mark.parametrize("write", ["DELETE FROM own.u WHERE a IN (SELECT a FROM t)", "UPDATE own.u SET a = b FROM t"])
def test_a_write_locks_no_table_that_its_user_may_only_read(db, ann, write):
    run(db, "GRANT SELECT ON t TO ann")
    run(ann, f"CREATE TABLE own.u (a INT); BEGIN; {write}")
    assert run(db, "SELECT a FROM t FOR UPDATE NOWAIT") == [(1,)]
    run(db, "GRANT DELETE ON t TO ann")
    run(ann, write)
    assert failure(db, "SELECT a FROM t FOR UPDATE NOWAIT").sqlstate == "55P03"


def test_owner_to_does_not_seem_to_take_anything_from_a_user(db, ann):
    run(ann, "CREATE TABLE own.u (a INT); CREATE SEQUENCE own.s; CREATE TYPE own.e AS ENUM ('a')")
    for what in ["TABLE own.u", "TABLE own.u ADD b INT,", "SEQUENCE own.s", "TYPE own.e"]:
        assert failure(db, f"ALTER {what} OWNER TO bob").sqlstate == "0A000"
        assert failure(db, f"ALTER {what} OWNER TO CURRENT_USER").sqlstate == "0A000"
        run(db, f"ALTER {what} OWNER TO ann")
    run(ann, "ALTER TABLE own.u OWNER TO CURRENT_USER")
    run(db, "ALTER TABLE t OWNER TO bob")


def test_a_write_commits_though_a_table_that_its_user_may_only_read_has_changed_since(db, ann):
    run(db, "GRANT SELECT ON t TO ann")
    run(ann, "CREATE TABLE own.u AS SELECT generate_series(1, 2) AS a")
    run(ann, "BEGIN; DELETE FROM own.u WHERE a IN (SELECT a FROM t)")
    run(db, "UPDATE t SET a = 2")
    assert run(ann, "COMMIT; SELECT a FROM own.u") == [(2,)]


def test_two_deletes_do_not_each_remove_the_others_copy_of_a_row(cluster, db, ann):
    run(ann, "CREATE TABLE own.u AS SELECT 1 AS a")
    run(db, "CREATE USER bob PASSWORD 'bob secret'; GRANT ALL ON t TO bob")
    run(db, "GRANT SELECT ON t TO ann; GRANT SELECT ON own.u TO bob")
    run(ann, "BEGIN; DELETE FROM own.u WHERE a IN (SELECT a FROM t)")
    with contextlib.closing(connect(cluster[0], "bob")) as bob:
        rival = "DELETE FROM t WHERE a IN (SELECT a FROM own.u)"
        assert failure(bob, f"SET lock_timeout = 100; {rival}").sqlstate == "55P03"
        run(ann, "COMMIT")
        assert run(bob, f"RESET lock_timeout; {rival}; SELECT a FROM t") == [(1,)]
    run(db, "DROP USER bob")
