"""A `DROP` waits for its commit, and an error says what took effect. Expectations are PostgreSQL's, but for refusals."""

import contextlib
import itertools
import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import adbc_driver_flightsql.dbapi as adbc
import pyarrow
import pytest
from harness import eventually
from harness.network import in_namespace, shell
from psycopg import errors
from psycopg.pq import DiagnosticField
from pyarrow import flight

REPLACE = "DROP TABLE t; CREATE TABLE t (b TEXT); INSERT INTO t VALUES ('new')"
COUNT = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t"


@pytest.fixture
def other(cluster):
    """A connection to another node, which has made a table."""
    with contextlib.closing(cluster[1].connect()) as connection:
        connection.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
        yield connection


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def one_by_one(execute, script):
    """A `DROP` waits for others' locks, unless it is sent alone."""
    for statement in script.split(";"):
        execute(statement)


def tables(db):
    return [name for (name,) in rows(db, "SELECT tablename FROM pg_tables")]


@pytest.mark.parametrize(
    "changes", ["DROP TABLE t", REPLACE, f"{REPLACE}; CREATE INDEX ON t (b)", f"{REPLACE}; {COUNT}"]
)
@pytest.mark.parametrize(
    "script", ["BEGIN; {}; ROLLBACK", "BEGIN; SAVEPOINT s; {}; ROLLBACK TO s; COMMIT", "{}; SELECT 1 / 0"]
)
def test_a_dropped_table_is_back_after_a_rollback(db, other, script, changes):
    with contextlib.suppress(errors.DivisionByZero):
        db.execute(script.format(changes))
    assert rows(other, "SELECT * FROM t") == [(1,)]


def test_a_replaced_view_is_back_after_a_rollback(db, other):
    db.execute("CREATE VIEW v AS SELECT a FROM t")
    db.execute("BEGIN; CREATE OR REPLACE VIEW v AS SELECT a + 1 AS a FROM t")
    assert rows(db, "SELECT * FROM v") == [(2,)]
    db.execute("ROLLBACK")
    assert rows(db, "SELECT * FROM v") == [(1,)]


def test_only_its_own_transaction_misses_a_table_before_the_commit(db, other):
    db.execute("BEGIN; INSERT INTO t VALUES (2); DROP TABLE t; SAVEPOINT s")
    assert (tables(db), tables(other)) == ([], ["t"])
    for statement in ["SELECT * FROM t", "INSERT INTO t VALUES (3)", "DROP TABLE t", "EXPLAIN SELECT * FROM t"]:
        with pytest.raises(errors.UndefinedTable):
            db.execute(statement)
        db.execute("ROLLBACK TO s")
    db.execute("COMMIT")
    assert tables(other) == []


@pytest.mark.parametrize("level", ["", "ISOLATION LEVEL READ COMMITTED", "ISOLATION LEVEL SERIALIZABLE"])
def test_a_table_that_is_made_again_can_be_used_before_the_commit(db, other, level):
    db.execute(f"CREATE TABLE archive (a INTEGER); BEGIN {level}; INSERT INTO archive SELECT * FROM t; DROP TABLE t")
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, b TEXT); CREATE INDEX ON t (b); CREATE INDEX ON archive (a)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    assert rows(db, "SELECT * FROM t") == []
    db.execute("INSERT INTO t VALUES (%s, 'x'), (2, 'y')", [1])
    with db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row([3, "z"])
    other.execute("CREATE TABLE unrelated (a INTEGER)")
    db.execute("UPDATE t SET b = 'w' WHERE b = 'y'; DELETE FROM t WHERE k = 1")
    assert rows(db, "SELECT * FROM t") == [(2, "w"), (3, "z")]
    assert rows(db, "SELECT * FROM archive WHERE a = 1") == [(1,)]
    assert rows(other, "SELECT * FROM t") == [(1,)]
    assert rows(db, "SELECT * FROM v") == [(2,)]
    db.execute("COMMIT")
    assert rows(other, "SELECT * FROM t, v, archive") == [(2, "w", 2, 1), (3, "z", 2, 1)]


def test_statements_sent_together_can_read_a_view_that_they_create_after_a_drop(db, other):
    assert db.pgconn.exec_(f"{REPLACE}; {COUNT}; SELECT * FROM v".encode()).get_value(0, 0) == b"1"


def test_a_table_that_is_made_again_has_its_rows_from_its_first_time_and_after_a_restart(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    node = cluster[0]
    node.sql("CREATE TABLE t (a INTEGER) WITH (retain = '1 hour')")
    ((before,),) = node.sql("SELECT current_tick()")
    node.sql("DROP TABLE t; CREATE TABLE t (b TEXT DEFAULT 'new') WITH (retain = '1 hour'); INSERT INTO t VALUES ('x')")
    with pytest.raises(errors.SnapshotTooOld) as refusal:
        node.sql(f"SELECT * FROM t AS OF {before}")
    created = re.search(r"created at time (\d+)", str(refusal.value))[1]
    assert node.sql(f"SELECT * FROM t AS OF {created}") == [("x",)]
    node.sql("INSERT INTO t VALUES (DEFAULT)")
    node.restart()
    cluster.wait_ready()
    assert node.sql("SELECT * FROM t ORDER BY b") == [("new",), ("x",)]
    assert node.sql("SELECT tablename FROM pg_tables") == [("t",)]


@in_namespace
def test_a_commit_whose_rows_do_not_fit_drops_nothing_and_creates_nothing(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=40m", "disk", disk)
    (node,) = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "2GiB"]).nodes
    with node.connect() as db:
        db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
        db.execute(f"BEGIN; {REPLACE}; INSERT INTO t SELECT repeat('x', 10000) || g FROM generate_series(1, 5000) g")
        with pytest.raises(errors.DiskFull):
            db.execute("COMMIT")
        with adbc.connect(f"grpc://{node.host}:{node.port + 1}", autocommit=True) as connection:
            with connection.cursor() as cursor, pytest.raises(adbc.Error, match="disk has no room"):
                cursor.adbc_ingest("u", pyarrow.Table.from_batches(50 * [pyarrow.record_batch({"b": ["x" * 10**6]})]))
        assert (tables(db), rows(db, "SELECT * FROM t")) == (["t"], [(1,)])


def test_tables_that_wait_to_be_created_have_oids_of_their_own(start_cluster):
    with start_cluster(nodes=1, flags=["--copies", 1])[0].connect() as db:
        db.execute("CREATE TABLE kept (a INTEGER); CREATE TABLE t (a INTEGER)")
        db.execute("BEGIN; DROP TABLE t;" + "".join(f"CREATE TABLE t{number} (a INTEGER);" for number in range(20)))
        assert rows(db, "SELECT oid FROM pg_class GROUP BY oid HAVING count(*) > 1") == []


def test_a_commit_never_drops_a_table_that_another_has_made_since(db, other):
    db.execute("CREATE TABLE log (a INTEGER)")
    db.execute("BEGIN; INSERT INTO log VALUES (1); DROP TABLE t")
    one_by_one(other.execute, REPLACE)
    with pytest.raises(errors.SerializationFailure):
        db.execute("COMMIT")
    assert (rows(db, "SELECT * FROM t"), rows(db, "SELECT * FROM log")) == ([("new",)], [])


def test_a_commit_whose_lock_was_lost_does_not_drop_the_rows_that_came_since(start_cluster):
    cluster = start_cluster()
    with contextlib.closing(cluster[0].connect()) as db:
        db.execute("CREATE TABLE t (a INTEGER)")
        db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t; DROP TABLE t")
        cluster[2].kill()
        eventually(lambda: cluster[1].sql("INSERT INTO t VALUES (1) RETURNING a"))
        with pytest.raises(errors.SerializationFailure, match="lock was lost"):
            db.execute("COMMIT")
        assert rows(db, "SELECT DISTINCT a FROM t") == [(1,)]


def count_stored_tables(node):
    """Those that no statement can see count too, and so do the system's own."""
    return len({part["id"] for worker in node.status()["nodes"][0]["workers"] for part in worker["arrangements"]})


def begin_moving_rows(node, db, other):
    """Sends a commit that stages a table, and then waits for a lock that `other` holds."""
    other.execute("CREATE TABLE log (a INTEGER); CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    db.execute(f"BEGIN; INSERT INTO log VALUES (1); {REPLACE}")
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED; DELETE FROM log")
    before = eventually(lambda: count_stored_tables(node))
    db.pgconn.send_query(b"COMMIT")
    eventually(lambda: count_stored_tables(node) == before + 1)
    return before


def commit_states(db):
    return [answer.error_field(DiagnosticField.SQLSTATE) for answer in iter(db.pgconn.get_result, None)]


def test_a_table_that_a_crash_left_staged_is_dropped_and_a_users_own_of_such_a_name_is_not(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    node = cluster[0]
    with contextlib.closing(node.connect()) as db, contextlib.closing(node.connect()) as other:
        before = begin_moving_rows(node, db, other)
        node.restart()
    with cluster.wait_ready()[0].connect() as db:
        eventually(lambda: count_stored_tables(node) == before)
        assert (tables(db), rows(db, "SELECT * FROM t UNION ALL SELECT * FROM log")) == (["log", "t"], [(1,)])
        # The next staged table is labelled with its id, which is one of these numbers.
        own = sorted(f"uncommitted_{number}" for number in range(30, 50))
        for name in own:
            db.execute(f"CREATE TABLE {name} (a INTEGER)")
        db.execute(REPLACE)
        assert (tables(db), rows(db, "SELECT * FROM t")) == (["log", "t", *own], [("new",)])
        assert not rows(db, " UNION ALL ".join(f"SELECT * FROM {name}" for name in own))


def test_a_commit_that_cannot_drop_writes_nothing(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    with node.connect() as db, node.connect() as other:
        before = begin_moving_rows(node, db, other)
        node.sql("CREATE VIEW v AS SELECT * FROM t")
        other.execute("ROLLBACK")
        assert commit_states(db) == [b"40001"]
        assert (tables(db), rows(db, "SELECT * FROM log"), rows(db, "SELECT * FROM t")) == (["log", "t"], [], [(1,)])
        eventually(lambda: count_stored_tables(node) == before)


@pytest.mark.parametrize("state", [b"57014", b"40001"], ids=["cancelled", "its table is replaced"])
def test_a_commit_that_cannot_write_drops_nothing(start_cluster, state):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    with node.connect() as db, node.connect() as other:
        before = begin_moving_rows(node, db, other)
        if state == b"57014":
            db.cancel()
        else:
            one_by_one(node.sql, "DROP TABLE log; CREATE TABLE log (a INTEGER)")
            other.execute("ROLLBACK")
        assert commit_states(db) == [state]
        assert (tables(db), rows(db, "SELECT * FROM log"), rows(db, "SELECT * FROM t")) == (["log", "t"], [], [(1,)])
        eventually(lambda: count_stored_tables(node) == before)


def test_a_commit_that_waits_for_a_lock_shows_nothing_and_then_everything(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    with node.connect() as db, node.connect() as other:
        begin_moving_rows(node, db, other)
        assert (tables(other), rows(other, "SELECT * FROM t")) == (["log", "t"], [(1,)])
        node.sql("CREATE TABLE unrelated (a INTEGER)")
        other.execute("ROLLBACK")
        assert commit_states(db) == [None]
        assert rows(other, "SELECT * FROM t, log") == [("new", 1)]


@pytest.mark.parametrize("script", ["BEGIN; {}; COMMIT", "{}"])
def test_a_commits_writes_and_its_changes_to_the_catalog_have_one_time(db, other, script):
    db.execute("CREATE TABLE log (a INTEGER) WITH (retain = '1 hour')")
    ((before,),) = rows(db, "SELECT current_tick()")
    db.execute(script.format(f"INSERT INTO log VALUES (1); {REPLACE}; {COUNT}"))
    with pytest.raises(errors.SnapshotTooOld) as refusal:
        other.execute(f"SELECT * FROM t AS OF {before}")
    created = int(re.search(r"created at time (\d+)", str(refusal.value))[1])
    assert [rows(other, f"SELECT * FROM log AS OF {time}") for time in (created - 1, created)] == [[], [(1,)]]
    assert rows(other, "SELECT * FROM t, v") == [("new", 1)]


def test_a_commit_that_replaces_a_table_and_writes_another_is_whole_whichever_node_is_killed(start_cluster):
    """Each node is killed in turn, and one of them is the coordinator. The first runs the commits."""
    cluster = start_cluster()
    cluster[0].sql("CREATE TABLE log (n INTEGER); CREATE TABLE t (n INTEGER)")
    numbers, outcomes = itertools.count(1), {}

    def commit_until_refused():
        with contextlib.suppress(errors.Error), contextlib.closing(cluster[0].connect()) as db:
            while not was_killed.is_set():
                n = next(numbers)
                try:
                    db.execute(f"BEGIN; INSERT INTO log VALUES ({n}); DROP TABLE t; CREATE TABLE t (n INTEGER)")
                    db.execute(f"INSERT INTO t VALUES ({n}); COMMIT")
                    outcomes[n] = True
                except errors.Error as error:
                    outcomes[n] = None if error.sqlstate in (None, "40003") else False
                    raise

    for victim in reversed(cluster.nodes):
        was_killed, done = threading.Event(), len(outcomes)
        with ThreadPoolExecutor() as pool:
            committing = pool.submit(commit_until_refused)
            eventually(lambda: len(outcomes) >= done + 3 or committing.done())
            victim.kill()
            was_killed.set()
            committing.result()
        victim.start()
        with cluster.wait_whole()[1].connect() as db:
            logged = [n for (n,) in rows(db, "SELECT n FROM log")]
            assert (tables(db), rows(db, "SELECT n FROM t")) == (["log", "t"], [(n,) for n in logged[-1:]])
        assert all(logged.count(n) in ((0, 1) if ok is None else (ok,)) for n, ok in outcomes.items()), outcomes


@pytest.mark.parametrize(
    "change, error", [("DROP TABLE t", errors.UndefinedTable), (REPLACE, errors.SerializationFailure)]
)
def test_a_commit_fails_whole_if_another_has_dropped_a_table_that_it_writes(db, other, change, error):
    db.execute("CREATE TABLE debits (a INTEGER)")
    db.execute("BEGIN; INSERT INTO debits VALUES (5); INSERT INTO t VALUES (5)")
    db.execute("CREATE TABLE scratch (a INTEGER)")
    other.execute(change)
    with pytest.raises(error):
        db.execute("COMMIT")
    assert rows(db, "SELECT * FROM debits") == []


def test_an_error_among_statements_sent_together_undoes_their_writes(db, other):
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    with pytest.raises(errors.DuplicateTable):
        db.execute("INSERT INTO t VALUES (2); CREATE TABLE t (a INTEGER)")
    with pytest.raises(errors.DivisionByZero):
        db.execute("INSERT INTO t VALUES (3); SELECT n / (n - n) FROM v")
    assert rows(db, "SELECT * FROM t") == [(1,)]


def test_a_create_table_that_times_out_was_never_seen(cluster, db):
    """Each change is logged, so the log shows a table that came and went."""
    db.execute("SET statement_timeout = 1")
    for number in range(10):
        with contextlib.suppress(errors.QueryCanceled):
            db.execute(f"CREATE TABLE hurried{number} (a INTEGER)")
    log = cluster[0].log()
    with cluster[1].connect() as reader:
        assert tables(reader) == [f"hurried{number}" for number in range(10) if f"hurried{number}" in log]


def test_a_view_whose_replacement_is_cancelled_during_its_commit_is_the_old_or_the_new(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("CREATE VIEW v AS SELECT 'old' AS age")
    with contextlib.closing(cluster[0].connect()) as db:
        cluster[2].pause()
        db.pgconn.send_query(b"CREATE OR REPLACE VIEW v AS SELECT 'new' AS age")
        time.sleep(0.3)
        db.cancel()
        cluster[2].resume()
        state = db.pgconn.get_result().error_field(DiagnosticField.SQLSTATE)
    ((age,),) = eventually(lambda: cluster[0].sql("SELECT * FROM v"))
    assert state == b"40003" or age == ("old" if state else "new")


def test_a_view_that_outgrows_memory_is_dropped_again_over_flight_sql(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "384MiB"])[0]
    node.sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 20000)")
    with adbc.connect(f"grpc://{node.host}:{node.port + 1}", autocommit=True) as connection:
        with connection.cursor() as cursor, pytest.raises(adbc.Error, match="RESOURCE_EXHAUSTED"):
            cursor.execute("CREATE MATERIALIZED VIEW v AS SELECT x.a, md5(x.a::text || y.a::text) FROM t x, t y")
    assert eventually(lambda: node.sql("SELECT count(*) FROM pg_matviews")) == [(0,)]


def test_a_drop_is_logged_though_its_client_leaves_before_the_commit(start_cluster):
    cluster = start_cluster()
    names = [f"victim{number:02}" for number in range(24)]
    client = cluster[0].flight()
    for number, name in enumerate(names):
        cluster[0].sql(f"CREATE TABLE {name} (a INTEGER)")
        query = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery")
        command = flight.FlightDescriptor.for_command(query + field(2, field(1, f"DROP TABLE {name}".encode())))
        with contextlib.suppress(flight.FlightError, pyarrow.ArrowInvalid):
            client.get_flight_info(command, flight.FlightCallOptions(timeout=0.001 * 1.3**number))
    dropped = set(names) - {name for (name,) in cluster[0].sql("SELECT tablename FROM pg_tables")}
    eventually(lambda: all(f"DROP TABLE {name}" in cluster[0].log() for name in dropped))


def field(number, content):
    """A short field of a protocol buffer."""
    return bytes([number << 3 | 2, len(content)]) + content


@pytest.mark.parametrize("read", ["SELECT * FROM t", "SELECT * FROM v", "INSERT INTO log SELECT a FROM t"])
def test_a_transaction_that_has_lost_its_table_to_a_replacement_is_told_to_run_again(db, other, read):
    db.execute("CREATE TABLE log (a INTEGER); CREATE VIEW v AS SELECT a FROM t")
    replacement = "CREATE TABLE t (a INTEGER); CREATE VIEW v AS SELECT a FROM t"
    for successor, error in [(replacement, errors.SerializationFailure), ("", errors.UndefinedTable)]:
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM log")
        other.execute(f"DROP TABLE t CASCADE; {successor}")
        db.execute("SELECT * FROM pg_class")
        with pytest.raises(error):
            db.execute(read)
        db.execute("ROLLBACK")


VIEWS = "CREATE VIEW v AS SELECT a FROM t; CREATE MATERIALIZED VIEW m AS SELECT a FROM t"
REBUILD = f"DROP TABLE t CASCADE; CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (7); {VIEWS}"


@pytest.mark.parametrize("level", ["", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
def test_a_transaction_never_goes_on_with_the_successor_of_a_table_that_it_has_used(db, other, level):
    """PostgreSQL would make the replacement wait. Under `READ COMMITTED`, to read the successor after a read is right."""
    db.execute(f"CREATE TABLE log (a INTEGER); {VIEWS}")
    firsts = ["INSERT INTO t VALUES (2)", "DELETE FROM t WHERE a = 0"]
    firsts += [] if level in ("", "READ COMMITTED") else ["INSERT INTO log SELECT a FROM v"]
    seconds = ["SELECT * FROM t", "SELECT * FROM v", "SELECT * FROM m", "INSERT INTO t VALUES (3)"]
    seconds += ["UPDATE t SET a = 4", "DELETE FROM log; SELECT * FROM t", "DROP TABLE t CASCADE"]
    outcomes = {}
    for first in firsts:
        db.execute(f"BEGIN {level and 'ISOLATION LEVEL'} {level}; {first}; SAVEPOINT s")
        one_by_one(other.execute, REBUILD)
        db.execute("SELECT * FROM pg_class")
        for second in seconds:
            outcomes[first, second] = db.pgconn.exec_(second.encode()).error_field(DiagnosticField.SQLSTATE)
            db.execute("ROLLBACK TO s")
        db.execute("ROLLBACK")
    # The old view is refused after a write to its table, as always.
    assert {case: state for case, state in outcomes.items() if state not in (b"40001", b"0A000")} == {}


def test_a_repeated_read_never_sees_the_successor_of_a_view(cluster, db, other):
    db.execute("CREATE VIEW v AS SELECT a FROM t")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM v; CREATE TABLE scratch (a INTEGER)")
    other.execute("CREATE OR REPLACE VIEW v AS SELECT a + 1 AS a FROM t")
    # Until its node has heard of that, the transaction rightly reads the view of its own time.
    assert cluster[0].sql("SELECT * FROM v") == [(2,)]
    with pytest.raises(errors.SerializationFailure):
        db.execute("SELECT * FROM v")


def test_a_successor_can_be_used_after_an_undone_write_or_a_read_of_the_latest_time(db, other):
    db.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT * FROM t; SAVEPOINT s; INSERT INTO t VALUES (2)")
    other.execute(REPLACE)
    db.execute("ROLLBACK TO s")
    assert rows(db, "SELECT * FROM t") == [("new",)]
    db.execute("INSERT INTO t VALUES ('more'); COMMIT")
    assert rows(other, "SELECT * FROM t") == [("more",), ("new",)]


def test_a_query_that_loses_its_view_to_a_replacement_reads_the_new_one(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (a BIGINT); INSERT INTO t SELECT generate_series(1, 100000)")
    slow = "SELECT count(*) FROM t x, t y WHERE md5(x.a::text || y.a::text) = ''"

    def through_flight(query):
        table = node.flight().do_get(flight.Ticket(json.dumps({"sql": query}))).read_all()
        return [tuple(row.values()) for row in table.to_pylist()]

    with ThreadPoolExecutor() as pool:
        pool.submit(node.sql, f"CREATE MATERIALIZED VIEW v AS {slow}")
        eventually(lambda: node.sql("SELECT * FROM pg_matviews"))
        # They wait for the build. One that began only after the replacement would pass too.
        reads = [pool.submit(read, "SELECT * FROM v") for read in [node.sql, through_flight]]
        wait(reads, timeout=1)
        node.sql("DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
        assert [read.result() for read in reads] == [[(100000,)]] * 2
