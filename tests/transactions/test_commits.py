"""What a transaction sees before its commit, and what its client is told after it. Expectations are PostgreSQL's."""

import contextlib
import itertools
import select
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually
from psycopg import errors, pq


@pytest.fixture
def other(cluster):
    with contextlib.closing(cluster[1].connect()) as connection:
        yield connection


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def test_a_write_that_is_cancelled_too_late_gives_its_answer_and_no_error(db, other):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (0)")
    other.execute("BEGIN; UPDATE t SET a = 0")
    with ThreadPoolExecutor(1) as pool:
        insert = pool.submit(rows, db, "INSERT INTO t VALUES (1) RETURNING a")
        time.sleep(1)
        db.cancel()
        other.execute("COMMIT")
    answer = [] if isinstance(insert.exception(), errors.QueryCanceled) else insert.result()
    assert rows(other, "SELECT a FROM t WHERE a = 1") == answer


def test_a_prepared_write_whose_answer_has_other_types_now_takes_no_effect(db, other):
    db.execute("CREATE TABLE t (a INTEGER)")
    db.pgconn.prepare(b"insert", b"INSERT INTO t VALUES (1) RETURNING *")
    other.execute("DROP TABLE t; CREATE TABLE t (a BIGINT)")
    assert b"cached plan must not change result type" in db.pgconn.exec_prepared(b"insert", []).error_message
    assert rows(db, "SELECT * FROM t") == []


def test_a_write_to_two_tables_gets_its_turn_though_one_of_them_is_always_locked(cluster, db):
    db.execute("CREATE TABLE a (n INTEGER); CREATE TABLE b (n INTEGER)")
    holders = [cluster[1].connect(), cluster[2].connect()]
    written = threading.Event()

    def lock(connection, table):
        connection.execute(f"BEGIN; DELETE FROM {table} WHERE n < 0")

    def keep_one_locked(pool):
        """Each lock is given up only once the other table has one, or somebody is ahead in the queue for that."""
        for turn in itertools.count(1):
            locked = pool.submit(lock, holders[turn % 2], "ab"[turn % 2])
            with contextlib.suppress(TimeoutError):
                locked.result(timeout=3)
            holders[1 - turn % 2].execute("ROLLBACK")
            locked.result()
            if written.is_set():
                return holders[turn % 2].execute("ROLLBACK")

    with holders[0], holders[1], ThreadPoolExecutor(3) as pool:
        lock(holders[0], "a")
        locking = pool.submit(keep_one_locked, pool)
        try:
            pool.submit(db.execute, "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)").result(timeout=45)
        finally:
            written.set()
            locking.result()
    assert rows(db, "SELECT * FROM a, b") == [(1, 1)]


def test_a_condition_on_counts_sees_the_transactions_own_writes_added_in(db):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t (a, _diff) VALUES (1, 1), (2, 1), (3, -1)")
    db.execute("BEGIN; INSERT INTO t (a, _diff) VALUES (1, -1), (2, 1), (3, 1), (4, -1)")
    assert rows(db, "SELECT * FROM negative_rows('t')") == [(4, -1)]
    assert rows(db, "SELECT * FROM signed_rows('t') WHERE _diff > 1") == [(2, 2)]
    db.execute("ROLLBACK")


def test_serializable_transactions_do_not_both_cancel_one_negative_row(db, other):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t (a, _diff) VALUES (1, -1)")
    for connection in [db, other]:
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t SELECT a FROM negative_rows('t')")
    db.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        other.execute("COMMIT")
    assert rows(db, "SELECT * FROM signed_rows('t')") == []


def test_rolling_back_to_a_savepoint_closes_only_the_cursors_opened_since(db):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    db.execute("BEGIN; SAVEPOINT first; DECLARE older CURSOR FOR SELECT * FROM t; RELEASE first; SAVEPOINT second")
    db.execute("INSERT INTO t VALUES (2); DECLARE newer CURSOR FOR SELECT * FROM t; ROLLBACK TO second")
    assert rows(db, "FETCH ALL FROM older") == [(1,)]
    with pytest.raises(errors.InvalidCursorName):
        db.execute("FETCH ALL FROM newer")
    db.execute("ROLLBACK")


@pytest.mark.parametrize("reset", ["RESET ALL", "DISCARD ALL", "RESET default_transaction_isolation"])
def test_a_reset_goes_back_to_what_was_asked_for_on_connecting(cluster, reset):
    options = "-c default_transaction_isolation=serializable -c default_transaction_read_only=t"
    with contextlib.closing(cluster[0].connect(options=options)) as db:
        db.execute("SET default_transaction_isolation = 'read committed'")
        db.execute(reset)
        assert rows(db, "SHOW transaction_isolation") == [("serializable",)]
        assert rows(db, "SHOW transaction_read_only") == [("on",)]
        db.execute("SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE")
        assert rows(db, "SHOW transaction_read_only") == [("off",)]


def test_answers_to_writes_that_nobody_reads_do_not_fill_the_node(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    node.sql("CREATE TABLE t (a INTEGER PRIMARY KEY)")
    twenty_megabytes = b"INSERT INTO t SELECT generate_series(1, 20000) RETURNING repeat('x', 1000) || a"
    with contextlib.ExitStack() as connections:
        for _ in range(25):
            silent = connections.enter_context(contextlib.closing(node.connect())).pgconn
            silent.send_query(twenty_megabytes)
            assert select.select([silent.socket], [], [], 60)[0], "the answer, or a refusal, has begun to arrive"
        node.sql("INSERT INTO t VALUES (0)")


@pytest.mark.parametrize(
    "write", ["INSERT INTO t VALUES (1)", "BEGIN; INSERT INTO t VALUES (1); INSERT INTO u VALUES (1); COMMIT"]
)
def test_a_write_that_waits_for_a_lock_is_withdrawn_at_its_timeout(start_cluster, write):
    # An eviction would end the lock, and a lone node has none.
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    db, other = node.connect(), node.connect()
    db.execute("CREATE TABLE t (a INTEGER); CREATE TABLE u (a INTEGER)")
    other.execute("BEGIN; DELETE FROM t")
    db.execute("SET statement_timeout = '1500ms'")
    with pytest.raises(errors.QueryCanceled):
        db.execute(write)
    other.execute("ROLLBACK; INSERT INTO t VALUES (2)")
    assert rows(other, "SELECT * FROM t UNION ALL SELECT * FROM u") == [(2,)]


def test_a_write_that_is_cancelled_while_its_answer_is_sent_gives_all_of_it(db, other):
    db.execute("CREATE TABLE t (a INTEGER)")
    db.pgconn.send_query(b"INSERT INTO t SELECT generate_series(1, 20000) RETURNING repeat('x', 1000) || a")
    eventually(lambda: rows(other, "SELECT count(*) FROM t") == [(20000,)])
    db.cancel()
    answer = db.pgconn.get_result()
    assert (answer.error_message, answer.ntuples) == (b"", 20000)


def test_a_misspelt_level_among_the_options_refuses_the_connection(cluster):
    with pytest.raises(errors.OperationalError, match="default_transaction_isolation"):
        cluster[0].connect(options="-c default_transaction_isolation=repeatable_read").close()


def test_read_only_holds_for_the_statements_that_are_sent_with_it(db):
    db.execute("CREATE TABLE t (a INTEGER)")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        db.execute("SET TRANSACTION READ ONLY; DELETE FROM t")


def test_a_prepared_query_is_refused_once_its_columns_have_other_names(db, other):
    db.execute("CREATE TABLE t (debit INTEGER, credit INTEGER)")
    db.pgconn.prepare(b"query", b"SELECT * FROM t")
    other.execute("DROP TABLE t; CREATE TABLE t (credit INTEGER, debit INTEGER)")
    assert b"cached plan must not change result type" in db.pgconn.exec_prepared(b"query", []).error_message


@pytest.mark.parametrize(
    "old, new, statement, value, expected",
    [
        ("NUMERIC(9, 2)", "INTEGER", "DELETE FROM t WHERE a = $1", "1.5", b"DELETE 0"),
        ("FLOAT8", "BIGINT", "SELECT 1 FROM t WHERE a = $1", struct.pack(">d", 1.5), b"SELECT 0"),
        ("TIMESTAMP", "DATE", "DELETE FROM t WHERE a >= $1", "2000-01-01 12:00", b"DELETE 0"),
        ("BIGINT", "TIMESTAMP", "INSERT INTO t VALUES ($1)", struct.pack(">q", 2), b"42804"),
        (
            "FLOAT8",
            "INTEGER",
            "DELETE FROM t WHERE a = ANY($1)",
            struct.pack(">6id", 1, 0, 701, 1, 1, 8, 1.5),
            b"DELETE 0",
        ),
        ("INTEGER", "BIGINT", "DELETE FROM t WHERE a = $1", struct.pack(">i", 2), b"DELETE 1"),
    ],
)
def test_a_parameter_keeps_its_type_when_its_table_is_made_again(db, other, old, new, statement, value, expected):
    db.execute(f"CREATE TABLE t (a {old})")
    db.pgconn.prepare(b"old", statement.encode())
    stored = "2" if "INT" in new else "'2000-01-01'"
    other.execute(f"DROP TABLE t; CREATE TABLE t (a {new}); INSERT INTO t VALUES ({stored})")
    is_binary = isinstance(value, bytes)
    answer = db.pgconn.exec_prepared(b"old", [value if is_binary else value.encode()], [int(is_binary)])
    assert (answer.error_field(pq.DiagnosticField.SQLSTATE) or answer.command_status) == expected


def test_a_prepared_fetch_has_the_columns_of_the_cursor_that_it_reads(db):
    with db.transaction():
        for columns in ("1 AS debit, 2 AS credit", "2 AS credit, 1 AS debit", "2.5::float8 AS credit, 1 AS debit, 0"):
            db.execute(f"DECLARE c CURSOR FOR SELECT {columns}")
            fetched, selected = db.execute("FETCH ALL FROM c", prepare=True), db.execute(f"SELECT {columns}")
            assert list(map(tuple, fetched.description)) == list(map(tuple, selected.description))
            assert fetched.fetchall() == selected.fetchall()
            db.execute("CLOSE c")


def test_a_node_that_is_behind_does_not_answer_from_a_view_that_was_replaced(start_cluster):
    cluster = start_cluster()
    define = "CREATE OR REPLACE VIEW rates AS SELECT {} AS percent".format
    cluster[0].sql(define(0))
    for percent in range(1, 4):
        eventually(lambda: cluster[2].sql("SELECT percent, current_tick() FROM rates"))
        with contextlib.closing(eventually(cluster[2].connect)) as behind:
            cluster[2].pause()
            try:
                eventually(lambda percent=percent: cluster[0].sql(define(percent)) is None)
                behind.pgconn.send_query(b"SELECT percent FROM rates")
            finally:
                cluster[2].resume()
            for answer in iter(behind.pgconn.get_result, None):
                assert answer.error_message or answer.get_value(0, 0) == b"%d" % percent


def test_a_large_delete_commits_past_the_insert_that_its_lock_holds_back(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    node.sql("CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)")
    for first in range(1, 1500, 250):
        node.sql(f"INSERT INTO t SELECT g, repeat(md5(g::text), 1000) FROM generate_series({first}, {first + 249}) g")
    with node.connect() as db, node.connect() as writer:
        db.execute("BEGIN; DELETE FROM t WHERE id < 0")
        writer.pgconn.send_query(b"INSERT INTO t VALUES (0, '')")
        db.execute("DELETE FROM t WHERE id > 0; COMMIT")
        assert [answer.error_message for answer in iter(writer.pgconn.get_result, None)] == [b""]
    assert node.sql("SELECT id FROM t") == [(0,)]
