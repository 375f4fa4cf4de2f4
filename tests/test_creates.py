"""Every change to the catalog waits for its commit. Expectations are PostgreSQL's, but for refusals."""

import contextlib

import psycopg
import pytest
import sqlalchemy
from harness import Producer, eventually
from psycopg import errors
from test_random_sql import postgres  # noqa: F401
from test_security import connect, secure  # noqa: F401

CHANGES = [
    "CREATE TABLE u (a INTEGER)",
    "CREATE TABLE IF NOT EXISTS u (a INTEGER PRIMARY KEY); INSERT INTO u VALUES (1)",
    "CREATE VIEW v AS SELECT a FROM t",
    "CREATE OR REPLACE VIEW v AS SELECT a FROM t",
    "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t; SELECT * FROM v",
    "CREATE INDEX ON t (a)",
    "INSERT INTO t VALUES (2); CREATE TABLE u (a INTEGER)",
    "CREATE USER newcomer PASSWORD 'secret'; GRANT WRITE TO newcomer",
    "GRANT ADMINISTER TO clerk",
    "REVOKE WRITE FROM clerk",
    "DROP USER clerk",
]
# Each line is a message, and the connection is closed after the last.
UNDONE = [
    "BEGIN\n{}\nROLLBACK",
    "{}; BEGIN\nROLLBACK",
    "BEGIN; SAVEPOINT s\n{}\nROLLBACK TO s; COMMIT",
    "BEGIN\n{}\nSELECT 1 / 0\nCOMMIT",
    "{}; SELECT 1 / 0",
    "BEGIN\n{}",
]


@pytest.fixture
def other(cluster):
    """A connection to another node, which has made a table."""
    with contextlib.closing(cluster[1].connect()) as connection:
        connection.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
        yield connection


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def everything(db):
    queries = ["SELECT relname FROM pg_class", "SELECT usename, rights FROM pg_user", "SELECT * FROM t"]
    return [rows(db, query) for query in queries]


@pytest.mark.parametrize("script", UNDONE)
def test_a_transaction_that_does_not_commit_leaves_nothing(cluster, other, script):
    other.execute("DROP USER IF EXISTS clerk; CREATE USER clerk PASSWORD 'secret'; GRANT WRITE TO clerk")
    before = everything(other)
    for change in CHANGES:
        with contextlib.closing(cluster[0].connect()) as db:
            for message in script.format(change).split("\n"):
                with contextlib.suppress(errors.DivisionByZero):
                    db.execute(message)
        assert everything(other) == before, change
    other.execute("DROP USER clerk")


def test_an_error_in_a_pipeline_undoes_the_create_before_it(db, other):
    before = everything(other)
    with pytest.raises(errors.DivisionByZero), db.pipeline():
        db.execute("CREATE TABLE u (a INTEGER)")
        db.execute("SELECT 1 / 0")
    assert everything(other) == before


@pytest.mark.parametrize("level", [None, psycopg.IsolationLevel.READ_COMMITTED, psycopg.IsolationLevel.SERIALIZABLE])
def test_a_driver_that_sends_begin_unasked_can_use_all_that_it_creates(cluster, other, level):
    before = everything(other)
    with cluster[0].connect(autocommit=False) as db:
        db.isolation_level = level
        assert rows(db, "SELECT * FROM t") == [(1,)]
        db.execute("CREATE TABLE u (k INTEGER PRIMARY KEY, a INTEGER)")
        db.cursor().executemany("INSERT INTO u VALUES (%s, %s)", [(1, 1), (2, 1), (3, 2)])
        db.execute("CREATE INDEX by_a ON u (a)")
        db.execute("CREATE MATERIALIZED VIEW v (a, n) AS SELECT a, count(*) FROM u JOIN t USING (a) GROUP BY a")
        db.execute("CREATE INDEX by_n ON v (n)")
        db.execute("CREATE MATERIALIZED VIEW w AS SELECT sum(n) FROM v")
        assert rows(db, "SELECT k FROM u WHERE a = 1") == [(1,), (2,)]
        assert db.execute("SELECT * FROM v WHERE n = %s", [2]).fetchall() == [(1, 2)]
        db.execute("INSERT INTO t VALUES (2)")
        db.execute("DELETE FROM u WHERE k IN (SELECT n FROM v WHERE a = 1)")
        assert (rows(db, "SELECT * FROM v"), rows(db, "SELECT * FROM w")) == ([(1, 1), (2, 1)], [(2,)])
        assert rows(db, "SELECT matviewname FROM pg_matviews") == [("v",), ("w",)]
        assert ("Arrangements:",) in rows(db, "EXPLAIN w")
        assert everything(other) == before
    other.execute("INSERT INTO u VALUES (4, 2)")
    assert (rows(other, "SELECT * FROM v"), rows(other, "SELECT * FROM w")) == ([(1, 1), (2, 2)], [(3,)])


def test_a_migration_that_fails_can_be_run_again(cluster, other):
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://deltrie@{cluster[0].address}/deltrie")
    schema = sqlalchemy.MetaData()
    version = sqlalchemy.Table("version", schema, sqlalchemy.Column("number", sqlalchemy.Integer, index=True))

    def migrate(last_step):
        with engine.begin() as connection:
            schema.create_all(connection, checkfirst=False)
            (index,) = sqlalchemy.inspect(connection).get_indexes("version")
            assert index["column_names"] == ["number"]
            connection.execute(version.insert(), {"number": 1})
            connection.exec_driver_sql(last_step)

    with pytest.raises(sqlalchemy.exc.ProgrammingError):
        migrate("CREATE VIEW v AS SELECT missing FROM t")
    migrate("CREATE INDEX ON t (a)")
    engine.dispose()
    assert rows(other, "SELECT * FROM version") == [(1,)]


def test_of_two_that_create_one_name_the_first_to_commit_keeps_it_and_its_rows(db, other):
    db.execute("BEGIN; CREATE TABLE u (a INTEGER); INSERT INTO u VALUES (1); INSERT INTO t VALUES (2)")
    other.execute("CREATE TABLE u (a INTEGER); INSERT INTO u VALUES (7)")
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")
    assert rows(db, "SELECT * FROM u, t") == [(7, 1)]


def test_what_needs_a_new_relation_to_exist_asks_for_a_commit(db, other):
    for statement in ["SUBSCRIBE v", "SELECT * FROM signed_rows('v')"]:
        with pytest.raises(errors.FeatureNotSupported, match="COMMIT first"), db.transaction():
            db.execute("CREATE MATERIALIZED VIEW v AS SELECT a FROM t")
            db.execute(statement)


def test_a_rollback_that_comes_after_an_early_commit_says_so(db, other):
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT a FROM t")
    db.execute("CREATE TABLE u (a INTEGER); INSERT INTO t VALUES (2); SELECT * FROM v; BEGIN")
    with pytest.raises(errors.StatementCompletionUnknown):
        db.execute("ROLLBACK")
    db.execute("BEGIN; ROLLBACK")


@pytest.mark.parametrize(
    ("first", "error", "expected"),
    [
        ("VIEW u AS SELECT 1", errors.OutOfMemory, 0),
        ("TABLE u (a INTEGER)", errors.StatementCompletionUnknown, 3),
    ],
)
def test_a_build_that_fails_leaves_nothing_of_its_transaction_or_all(start_cluster, first, error, expected):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "384MiB"])[0]
    node.sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 20000)")
    views = """CREATE MATERIALIZED VIEW v AS SELECT x.a, md5(x.a::text || y.a::text) FROM t x, t y;
               CREATE VIEW w AS SELECT a FROM v"""
    with pytest.raises(error):
        node.sql(f"BEGIN; CREATE {first}; {views}; COMMIT")
    left = "SELECT count(*) FROM pg_class WHERE relname IN ('u', 'v', 'w')"
    assert eventually(lambda: node.sql(left)) == [(expected,)]


def test_a_transaction_block_cannot_drop_a_producer(cluster, db, other):
    with Producer(cluster[0], "t", name="kept") as producer:
        producer.write(1, {"a": [2]})
    with pytest.raises(errors.ActiveSqlTransaction), db.transaction():
        db.execute("DROP PRODUCER kept")
    with pytest.raises(errors.StatementCompletionUnknown, match="division by zero"):
        db.execute("DROP PRODUCER kept; SELECT 1 / 0")


def test_a_user_who_may_only_read_changes_its_password_at_the_commit_and_stays_signed_in(secure):  # noqa: F811
    secure[0].sql("CREATE USER changer PASSWORD 'changer secret'")
    with contextlib.closing(connect(secure[1], "changer")) as db:
        db.execute("BEGIN; ALTER USER changer PASSWORD 'forgotten'; ROLLBACK")
        db.execute("BEGIN; ALTER USER changer PASSWORD 'new'; SELECT * FROM t")
        connect(secure[2], "changer").close()
        db.execute("COMMIT; SELECT * FROM t")
        for statement in ["GRANT WRITE TO changer", "CREATE TABLE u (a INTEGER)"]:
            with pytest.raises(errors.InsufficientPrivilege), db.transaction():
                db.execute(statement)
    secure[2].connect(user="changer", password="new").close()


@pytest.mark.parametrize(
    "script",
    [
        "RELEASE s\nROLLBACK TO s\nSELECT 1; RELEASE s\nSELECT 1; ROLLBACK TO s\nBEGIN; RELEASE s\nROLLBACK TO s",
        "SET default_transaction_isolation = serializable; BEGIN\nSHOW transaction_isolation",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; BEGIN; SHOW transaction_read_only\nCOMMIT\nDELETE FROM t",
        "SET default_transaction_read_only = on; DELETE FROM t\nSET default_transaction_read_only = off; DELETE FROM t",
        "SET default_transaction_isolation = serializable; COMMIT; BEGIN; SHOW transaction_isolation",
        "SET default_transaction_isolation = serializable\nRESET ALL; BEGIN; SHOW transaction_isolation",
    ],
)
def test_savepoints_and_default_modes_answer_as_in_postgresql(db, other, postgres, script):  # noqa: F811
    def answers(connection):
        results = [connection.pgconn.exec_(message.encode()) for message in script.split("\n")]
        state = psycopg.pq.DiagnosticField.SQLSTATE
        return [result.get_value(0, 0) if result.ntuples else result.error_field(state) for result in results]

    with contextlib.closing(psycopg.connect(postgres, autocommit=True)) as reference:
        reference.execute("CREATE TABLE IF NOT EXISTS t (a INTEGER)")
        assert answers(db) == answers(reference)
