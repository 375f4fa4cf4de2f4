"""Every change to the catalog waits for its commit. Expectations are PostgreSQL's, but for refusals."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
import sqlalchemy
from harness import Producer, eventually
from harness.users import connect, make_credentials, secure  # noqa: F401
from psycopg import errors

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


@pytest.mark.parametrize("last", ["COMMIT", "SELECT * FROM v; COMMIT"])
def test_two_can_apply_one_schema_at_once(cluster, db, other, last):
    schema = """CREATE TABLE IF NOT EXISTS u (a INTEGER); CREATE INDEX IF NOT EXISTS by_a ON u (a);
                CREATE MATERIALIZED VIEW IF NOT EXISTS v AS SELECT a FROM u"""
    logged = cluster[0].log().count("changed the catalog")
    for connection in [db, other]:
        connection.execute(f"BEGIN; {schema}")
    other.execute("INSERT INTO u VALUES (7); COMMIT")
    db.execute(last)
    assert rows(db, "SELECT * FROM v") == [(7,)]
    assert cluster[0].log().count("changed the catalog") == logged


@pytest.mark.parametrize("writes_first", [False, True])
def test_rows_for_a_new_table_never_go_to_another_of_its_name(db, other, writes_first):
    db.execute("BEGIN; CREATE TABLE IF NOT EXISTS u (a INTEGER); SELECT * FROM u")
    if writes_first:
        db.execute("INSERT INTO u VALUES (1)")
    other.execute("CREATE TABLE u (a INTEGER); INSERT INTO u VALUES (7)")
    with pytest.raises(errors.SerializationFailure):
        db.execute("SELECT * FROM pg_class; INSERT INTO u VALUES (2); SELECT * FROM u")
    db.execute("COMMIT")
    assert rows(db, "SELECT * FROM u") == [(7,)]


def test_what_is_copied_into_a_new_table_has_the_rows_since_an_earlier_read(db, other):
    db.execute("BEGIN; SELECT * FROM t")
    other.execute("INSERT INTO t VALUES (2)")
    db.execute("CREATE TABLE u (a INTEGER); INSERT INTO u SELECT a FROM t")
    assert rows(db, "SELECT * FROM u") == [(1,), (2,)]


def test_a_commit_succeeds_though_another_drops_its_view_during_the_build(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 100000)")
    slow = "SELECT count(*) FROM t x, t y WHERE md5(x.a::text || y.a::text) = ''"
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(node.sql, f"CREATE TABLE u (a INTEGER); CREATE MATERIALIZED VIEW v AS {slow}")
        eventually(lambda: node.sql("SELECT * FROM pg_matviews"))
        node.sql("DROP MATERIALIZED VIEW v")
        commit.result()


def test_a_cancelled_build_does_not_lose_a_view_that_its_commit_has_replaced(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 100000)")
    slow = "SELECT count(*) FROM t x, t y WHERE md5(x.a::text || y.a::text) = ''"
    with contextlib.closing(node.connect()) as db, ThreadPoolExecutor() as pool:
        db.execute(f"BEGIN; CREATE OR REPLACE VIEW w AS SELECT 'mine' AS whose; CREATE MATERIALIZED VIEW v AS {slow}")
        node.sql("CREATE VIEW w AS SELECT 'theirs' AS whose")
        commit = pool.submit(db.execute, "COMMIT")
        eventually(lambda: node.sql("SELECT * FROM pg_matviews"))
        db.cancel()
        whose = "theirs" if commit.exception() else "mine"
    assert node.sql("SELECT * FROM w") == [(whose,)]


def test_changes_that_wait_for_a_commit_count_as_memory_for_queries(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "384MiB"])[0]
    change = f"CREATE OR REPLACE VIEW v AS SELECT 1 /* {'x' * (4 << 20)} */ AS a"
    with contextlib.closing(node.connect()) as db:
        db.execute("BEGIN; SAVEPOINT s")
        with pytest.raises(errors.OutOfMemory):
            for _ in range(48):
                db.execute(change)
        db.execute("ROLLBACK TO s")
        db.execute(f"{change}; COMMIT")


def test_a_password_is_not_kept_until_the_commit(start_cluster, tmp_path):
    credentials = make_credentials(tmp_path / "credentials")
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "384MiB"], credentials=credentials)[0]
    node.sql("CREATE USER reader PASSWORD 'reader secret'; GRANT READ TO reader")
    with contextlib.closing(connect(node, "reader")) as db:
        db.execute("BEGIN")
        before = node.peak_memory_bytes()
        for _ in range(400):
            db.execute(f"ALTER USER reader PASSWORD '{'x' * (1 << 20)}'")
    assert node.peak_memory_bytes() - before < 200 << 20


@pytest.mark.parametrize("change", ["CREATE TABLE late (a INTEGER)", "GRANT ADMINISTER TO deputy", "DROP TABLE t"])
def test_a_right_that_is_lost_before_the_commit_is_missed(secure, change):  # noqa: F811
    secure[0].sql("DROP USER IF EXISTS deputy; CREATE USER deputy PASSWORD 'deputy secret'; GRANT ADMINISTER TO deputy")
    with contextlib.closing(connect(secure[1], "deputy")) as db:
        db.execute(f"BEGIN; {change}")
        secure[0].sql("REVOKE ADMINISTER FROM deputy")
        with pytest.raises(errors.InsufficientPrivilege):
            db.execute("COMMIT")


def test_the_log_names_who_changed_which_user_and_no_password(secure):  # noqa: F811
    secure[0].sql("BEGIN; CREATE USER undone PASSWORD 'hush'; ROLLBACK; CREATE USER noted PASSWORD 'hush'; COMMIT")
    log = secure[0].log()
    assert 'by="deltrie" command="CREATE ROLE" what="noted' in log
    assert "undone" not in log and "hush" not in log


def test_a_table_that_a_transaction_has_replaced_has_no_past_in_it(db, other):
    db.execute("CREATE TABLE u (a INTEGER) WITH (retain = '1 hour'); INSERT INTO u VALUES (1)")
    ((time,),) = rows(db, "SELECT current_tick()")
    for change, error in [("", errors.UndefinedTable), ("CREATE TABLE u (b TEXT)", errors.FeatureNotSupported)]:
        with pytest.raises(error), db.transaction():
            db.execute(f"DROP TABLE u; {change}; SELECT * FROM u AS OF {time}")


def test_what_needs_a_new_relation_to_exist_asks_for_a_commit(db, other):
    for statement in ["SUBSCRIBE v", "SELECT * FROM signed_rows('v')"]:
        with pytest.raises(errors.FeatureNotSupported, match="COMMIT first"), db.transaction():
            db.execute("CREATE MATERIALIZED VIEW v AS SELECT a FROM t")
            db.execute(statement)


@pytest.mark.parametrize("is_pipeline", [False, True])
@pytest.mark.parametrize(
    ("rest", "error"),
    [
        ("SELECT * FROM v; SELECT 1 / 0", errors.DivisionByZero),
        ("INSERT INTO u SELECT a FROM v; SELECT 1 / 0", errors.DivisionByZero),
        ("SELECT * FROM v; BEGIN; ROLLBACK; SELECT 1 / 0", errors.DivisionByZero),
        ("SELECT * FROM signed_rows('v'); SELECT 1 / 0", errors.FeatureNotSupported),
        ("SUBSCRIBE v", errors.FeatureNotSupported),
        ("DROP PRODUCER IF EXISTS nobody", errors.ActiveSqlTransaction),
    ],
)
def test_statements_that_are_sent_together_are_never_committed_in_parts(db, other, is_pipeline, rest, error):
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT a FROM t; SET statement_timeout = '30s'")
    before = everything(other)
    script = f"CREATE TABLE u (a INTEGER); INSERT INTO t VALUES (2); {rest}"
    with pytest.raises(error), db.pipeline() if is_pipeline else contextlib.nullcontext():
        for message in script.split(";") if is_pipeline else [script]:
            db.execute(message)
    assert everything(other) == before


def test_statements_that_are_sent_together_see_their_writes_in_older_views(db, other):
    db.execute("""CREATE MATERIALIZED VIEW v (b) AS SELECT a * 10 FROM t; CREATE INDEX ON v (b);
                  CREATE VIEW plain AS SELECT b FROM v; CREATE MATERIALIZED VIEW w AS SELECT sum(b) FROM plain""")
    db.execute("""INSERT INTO t VALUES (2); INSERT INTO t SELECT sum FROM w;
                  DELETE FROM t WHERE a * 10 IN (SELECT b FROM v WHERE b = 20)""")
    assert rows(other, "SELECT * FROM t, w") == [(1, 310), (30, 310)]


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
    with pytest.raises(errors.ActiveSqlTransaction):
        db.execute("DROP PRODUCER kept; SELECT 1 / 0")
    db.execute("DROP PRODUCER kept")


def test_a_user_who_may_only_read_changes_its_password_at_the_commit_and_stays_signed_in(secure):  # noqa: F811
    secure[0].sql("CREATE USER changer PASSWORD 'changer secret'; GRANT READ TO changer")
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
        "SELECT * FROM t WHERE a = 0; BEGIN ISOLATION LEVEL SERIALIZABLE\nSELECT 1",
        "DROP INDEX missing\nDROP TABLE missing",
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


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
@pytest.mark.parametrize(
    "columns, change, is_refused",
    [("a", "RENAME a TO c; ALTER TABLE pairs RENAME b TO a", True), ("*", "ADD c INT", True), ("a", "ADD c INT", False)],
)
def test_a_view_is_committed_only_as_its_transaction_saw_it(cluster, db, kind, columns, change, is_refused):
    db.execute("CREATE TABLE pairs (a INT, b INT); INSERT INTO pairs VALUES (1, 2)")
    db.execute(f"BEGIN; CREATE {kind} seen AS SELECT {columns} FROM pairs")
    cluster[1].sql(f"ALTER TABLE pairs {change}")
    if is_refused:
        with pytest.raises(errors.SerializationFailure):
            db.execute("COMMIT")
    else:
        db.execute("COMMIT")
        assert db.execute("SELECT * FROM seen").fetchall() == [(1,)]
