"""A write that names its primary key does what any other would, and holds up only those who want that key."""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
import pytest
from harness import Producer, eventually
from psycopg import errors

ACCOUNTS = "CREATE TABLE t (k INTEGER PRIMARY KEY, n BIGINT NOT NULL); INSERT INTO t SELECT generate_series(1, 9), 0"
INCREMENTS = [
    "UPDATE t SET n = n + 1 WHERE k = %s RETURNING n",
    "INSERT INTO t VALUES (%s, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + excluded.n RETURNING n",
]


@pytest.fixture
def other(cluster):
    with contextlib.closing(cluster[1].connect()) as connection:
        yield connection


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def assert_waits(connection, statement, parameters=None):
    connection.execute("SET statement_timeout = '300ms'")
    with pytest.raises(errors.QueryCanceled):
        connection.execute(statement, parameters)
    connection.execute("ROLLBACK; RESET statement_timeout")


# Each statement follows the last. It gives that many rows, those rows, or that SQLSTATE, as in PostgreSQL.
SCRIPT = [
    ("UPDATE w SET n = n + 1 WHERE a = 1 AND b = 'x' RETURNING *", [(11, "x", "old", 1)]),
    ("UPDATE w SET n = n + 1 WHERE a = 2 AND b = 'x'", 0),
    ("UPDATE w SET n = 0 WHERE a = 1 AND b = 'x' AND n > 11", 0),
    ("UPDATE w SET n = 0 WHERE a = 1 AND b = 'x' AND a = 2", 0),
    ("UPDATE w SET n = 0 WHERE a = 1.5 AND b = 'x'", 0),
    ("UPDATE w SET n = 0 WHERE a = NULL AND b = 'x'", 0),
    ("UPDATE w SET n = NULL WHERE a = 1 AND b = 'x'", "23502"),
    ("UPDATE w SET n = n * 2147483647 WHERE a = 1 AND b = 'x'", "22003"),
    ("UPDATE w SET note = note || 'est' WHERE a = 1 AND b = 'x'", "22001"),
    ("UPDATE w SET n = 0 WHERE a = 1 AND b = 'x' RETURNING 1 / n", "22012"),
    ("UPDATE w SET n = length(note), note = n, a = 1 WHERE 'x' = b AND a = 1 RETURNING n, note", [(3, "11")]),
    ("UPDATE w SET n = CASE WHEN n = 3 THEN 0 ELSE 1 / (n - 3) END WHERE a = 1 AND b = 'x' RETURNING n", [(0,)]),
    ("UPDATE w SET n = CASE WHEN n <> 0 THEN 1 / n ELSE coalesce(n, 1 / n) END WHERE a = 1 AND b = 'x'", 1),
    ("UPDATE w SET n = (SELECT count(*) FROM w) WHERE a = 1 AND b = 'x' RETURNING n", [(1,)]),
    ("INSERT INTO w VALUES (5, 'x', '', 1) ON CONFLICT DO NOTHING RETURNING n", []),
    ("INSERT INTO w (a, b, n) VALUES (2, 'x', 5) ON CONFLICT DO NOTHING RETURNING n, note", [(5, "none")]),
    ("INSERT INTO w (a, b) VALUES (3, 'x') ON CONFLICT DO NOTHING", "23502"),
    ("INSERT INTO w (b, n) VALUES ('x', 1) ON CONFLICT DO NOTHING", "23502"),
    ("INSERT INTO w VALUES (7, 'x', '', 2) ON CONFLICT (a, b) DO UPDATE SET n = w.n * excluded.n RETURNING n", [(35,)]),
    ("INSERT INTO w VALUES (7, 'x', '', 2) ON CONFLICT (a, b) DO UPDATE SET n = 0 WHERE w.n < excluded.n", 0),
    ("UPDATE w SET a = 2 WHERE a = 1 AND b = 'x'", "23505"),
    ("UPDATE w SET a = 3 WHERE a = 1 AND b = 'x'", 1),
    ("DELETE FROM w WHERE a = 2 AND b = 'x' AND note IS NULL", 0),
    ("DELETE FROM w AS gone WHERE a = 2 AND b = 'x' RETURNING gone.n, upper(b)", [(35, "X")]),
    ("DELETE FROM w WHERE a = 3 AND b = 'x' RETURNING *", [(1, "x", "11", 3)]),
    ("SELECT * FROM w", []),
]


@pytest.mark.parametrize("begin", ["", "BEGIN", "BEGIN ISOLATION LEVEL SERIALIZABLE"])
def test_a_write_by_key_means_what_it_does_in_postgresql(db, begin):
    db.execute("CREATE TABLE w (n INTEGER NOT NULL, b TEXT, note VARCHAR(5) DEFAULT 'none', a INT, PRIMARY KEY (a, b))")
    db.execute("INSERT INTO w VALUES (10, 'x', 'old', 1)")
    db.execute(begin)
    for statement, expected in SCRIPT:
        try:
            with db.transaction() if begin else contextlib.nullcontext():
                cursor = db.execute(statement)
                outcome = cursor.fetchall() if cursor.description else cursor.rowcount
        except psycopg.Error as error:
            outcome = error.sqlstate
        assert outcome == expected, statement


def test_a_row_can_grow_by_key_to_any_size(db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'x')")
    for power in range(1, 24):
        with db.transaction() if power % 2 else contextlib.nullcontext():
            assert rows(db, "UPDATE t SET note = note || note WHERE k = 1 RETURNING length(note)") == [(2**power,)]


def test_256_clients_on_one_key_lose_no_increment(cluster, db):
    db.execute(f"{ACCOUNTS}; CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t")
    all_connected = threading.Barrier(256, timeout=60)

    def add(client):
        with contextlib.closing(cluster[client % 3].connect()) as connection:
            all_connected.wait()
            with connection.transaction() if client < 16 else contextlib.nullcontext():
                return [connection.execute(INCREMENTS[client % 2], [1]).fetchone()[0] for _ in range(10)]

    with ThreadPoolExecutor(256) as pool:
        assert sorted(itertools.chain(*pool.map(add, range(256)))) == list(range(1, 2561))
    assert rows(db, "SELECT * FROM total") == [(2560,)]


@pytest.mark.parametrize(
    "lock",
    [
        "UPDATE t SET n = 0 WHERE k = 1",
        "UPDATE t SET n = floor(random()) WHERE k IN (1, 5)",
        "INSERT INTO t VALUES (1, 0), (5, 0) ON CONFLICT (k) DO UPDATE SET n = 0",
        "SELECT * FROM t WHERE k = 1 FOR UPDATE",
    ],
)
def test_a_transaction_holds_up_only_those_who_want_its_keys(cluster, db, other, lock):
    db.execute(ACCOUNTS)
    db.execute(f"BEGIN; {lock}")
    other.execute("UPDATE t SET n = 2 WHERE k = 2")
    other.execute("BEGIN; DELETE FROM t WHERE k = 3; INSERT INTO t VALUES (10, 10); COMMIT")
    other.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t; UPDATE t SET n = 6 WHERE k = 6; COMMIT")
    with Producer(cluster[2], "t") as producer:
        producer.write(1, {"k": [4], "n": [4]})
    for statement in [
        "UPDATE t SET n = 9 WHERE k = 1",
        "BEGIN; DELETE FROM t WHERE k = 1",
        "UPDATE t SET n = 9",
        "INSERT INTO t (k, n, _diff) VALUES (7, 9, 1), (1, 9, 1)",
        "SELECT * FROM t WHERE k = 1 FOR UPDATE",
    ]:
        assert_waits(other, statement)
    with pytest.raises(errors.LockNotAvailable):
        other.execute("SELECT * FROM t WHERE k = 1 FOR UPDATE NOWAIT")
    db.execute("UPDATE t SET n = n + 1 WHERE k = 1; COMMIT")
    assert rows(db, "SELECT * FROM t WHERE n > 0") == [(k, k) for k in (1, 2, 4, 6, 10)]


@pytest.mark.parametrize(
    ("kind", "locked", "same", "free"),
    [
        ("SMALLINT", 1, Decimal("1.0"), 2),
        ("VARCHAR(40)", "x" * 30, "x" * 30, "x" * 31),
        ("CHAR(3)", "a", "a", "b"),
        ("DOUBLE PRECISION", 0.0, -0.0, 1.5),
        ("DECIMAL(5, 2)", Decimal("1.5"), Decimal("1.500"), 2),
        ("NUMERIC", Decimal("1.5"), Decimal("1.500"), 2),
        ("TIMESTAMPTZ", "2020-01-01 01:00+01", "2020-01-01", "2020-01-02"),
    ],
)
def test_a_key_of_any_type_is_locked_by_its_value(db, other, kind, locked, same, free):
    db.execute(f"CREATE TABLE t (k {kind} PRIMARY KEY, n BIGINT)")
    db.execute("INSERT INTO t VALUES (%s, 0), (%s, 0)", [locked, free])
    with db.transaction():
        db.execute(INCREMENTS[0], [locked])
        for write in [*INCREMENTS, "INSERT INTO t (k, n, _diff) VALUES (%s, 7, 1)"]:
            assert other.execute(write, [free]).rowcount == 1
            assert_waits(other, write, [same])
        with pytest.raises(errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO t VALUES (%s)", [free])
    assert rows(db, "SELECT n FROM t") == [(1,), (7,)]


def test_a_producers_batches_stay_in_order_behind_a_locked_key(cluster, db):
    db.execute(ACCOUNTS)
    with Producer(cluster[1], "t") as producer:
        db.execute("BEGIN; UPDATE t SET n = 7 WHERE k = 1")
        producer.send(1, {"k": [1, 2], "n": [1, 1]})
        producer.send(2, {"k": [2], "n": [2]})
        time.sleep(1)
        assert cluster[2].sql("SELECT sum(n) FROM t") == [(0,)]
        db.execute("COMMIT")
        producer.ack()
        producer.ack()
    assert rows(db, "SELECT * FROM t WHERE n > 0") == [(1, 1), (2, 2)]


def test_a_batch_gets_its_turn_though_one_of_its_keys_is_always_locked(cluster, db):
    db.execute(ACCOUNTS)
    done = threading.Event()

    def keep_locking(key):
        with contextlib.closing(cluster[key % 3].connect()) as connection:
            while not done.is_set():
                with connection.transaction():
                    connection.execute(INCREMENTS[0], [key])
                    time.sleep(0.1 + key / 70)

    with ThreadPoolExecutor(9) as pool, Producer(cluster[0], "t") as producer:
        lockers = pool.map(keep_locking, range(1, 10))
        try:
            eventually(lambda: rows(db, "SELECT min(n) > 0 FROM t") == [(True,)])
            producer.write(1, {"k": range(1, 10), "n": [1000] * 9})
        finally:
            done.set()
        list(lockers)
    assert rows(db, "SELECT min(n) >= 1000 FROM t") == [(True,)]


def test_of_two_transactions_that_want_each_others_key_one_commits(db, other):
    db.execute(ACCOUNTS)
    db.execute("BEGIN; UPDATE t SET n = n + 1 WHERE k = 1")
    other.execute("BEGIN; UPDATE t SET n = n + 1 WHERE k = 2")
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(db.execute, "UPDATE t SET n = n + 1 WHERE k = 2; COMMIT")
        second = pool.submit(other.execute, "UPDATE t SET n = n + 1 WHERE k = 1; COMMIT")
    assert {type(first.exception()), type(second.exception())} == {type(None), errors.DeadlockDetected}
    db.execute("ROLLBACK")
    assert rows(db, "SELECT * FROM t WHERE n > 0") == [(1, 1), (2, 1)]


@pytest.mark.parametrize("condition", ["k = 1", "k < 2"])
def test_a_row_that_is_read_for_update_stays_as_it_was_read(cluster, db, condition):
    db.execute(ACCOUNTS)

    def add(client):
        with contextlib.closing(cluster[client % 3].connect()) as connection, connection.transaction():
            ((n,),) = connection.execute(f"SELECT n FROM t WHERE {condition} FOR UPDATE")
            connection.execute("UPDATE t SET n = %s WHERE k = 1", [n + 1])

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(add, range(60)))
    assert rows(db, "SELECT sum(n) FROM t") == [(60,)]


def test_for_update_is_refused_where_it_could_not_keep_its_promise(db, other):
    db.execute(ACCOUNTS)
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
    other.execute("UPDATE t SET n = 1 WHERE k = 1")
    db.execute("SELECT * FROM t WHERE k = 2 FOR UPDATE")
    for statement, error in [
        ("SELECT * FROM t WHERE k = 1 FOR UPDATE", errors.SerializationFailure),
        ("BEGIN READ ONLY; SELECT * FROM t FOR UPDATE", errors.ReadOnlySqlTransaction),
        ("CREATE MATERIALIZED VIEW v AS SELECT * FROM t FOR UPDATE", errors.FeatureNotSupported),
        ("SUBSCRIBE (SELECT * FROM t FOR UPDATE)", errors.FeatureNotSupported),
        ("SELECT * FROM t FOR UPDATE SKIP LOCKED", errors.FeatureNotSupported),
    ]:
        with pytest.raises(error):
            db.execute(statement)
        db.execute("ROLLBACK")


def test_each_write_of_a_long_pipeline_sees_those_before_it_and_a_savepoint_undoes_them(db, other):
    db.execute(ACCOUNTS)
    keys = random.Random(0).choices(range(1, 3000), k=10_000)
    counts, expected = dict.fromkeys(range(1, 10), 0), []
    for key in keys:
        counts[key] = counts.get(key, 0) + 1
        expected.append((counts[key],))
    with db.transaction(), db.cursor() as cursor:
        cursor.executemany(INCREMENTS[1], [[key] for key in keys], returning=True)
        assert [cursor.fetchone() for _ in cursor.results()] == expected
        with db.transaction(force_rollback=True):
            cursor.executemany("DELETE FROM t WHERE k = %s", [[key] for key in keys])
            assert cursor.rowcount == len(set(keys))
        other.execute("INSERT INTO t VALUES (0, 0)")
    assert dict(rows(db, "SELECT * FROM t")) == counts | {0: 0}


def test_a_wait_for_a_lock_that_follows_a_failure_is_refused_before_the_lock_ends(start_cluster):
    cluster = start_cluster()
    cluster[0].sql(ACCOUNTS)
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        first, *others = [stack.enter_context(contextlib.closing(cluster[0].connect())) for _ in range(3)]
        first.execute("BEGIN; DELETE FROM t")
        waits = [pool.submit(connection.execute, "BEGIN; DELETE FROM t") for connection in others]
        time.sleep(1)
        # That ends the first lock. One of the others gets the next, and keeps it for all of its lease.
        cluster[2].kill()
        assert {type(wait.exception()) for wait in waits} == {type(None), errors.CannotConnectNow}


def test_no_write_by_key_is_lost_or_applied_twice_while_nodes_fail(start_cluster):
    cluster = start_cluster()
    cluster[0].sql(f"{ACCOUNTS}; CREATE TABLE receipts (id TEXT PRIMARY KEY)")
    done, record = threading.Event(), []

    def write(client):
        connection = None
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            subject = f"{client}.{number}" if number % 3 == 2 else 1 + number % 4
            statement = [*INCREMENTS, "INSERT INTO receipts VALUES (%s) RETURNING 1"][number % 3]
            try:
                connection = connection or cluster[(client + number) % 3].connect()
                with connection.transaction() if client < 3 else contextlib.nullcontext():
                    ((outcome,),) = connection.execute(statement, [subject])
            except psycopg.Error as error:
                outcome = error.sqlstate or ("40003" if connection else "57P03")
                connection = connection and connection.close()
                time.sleep(0.05)
            record.append((subject, outcome))

    def await_progress():
        before = len(record)
        eventually(lambda: sum(isinstance(outcome, int) for _, outcome in record[before:]) >= 300)

    with ThreadPoolExecutor(12) as pool:
        writers = pool.map(write, range(12))
        try:
            for node in cluster.nodes:
                for fail, mend in [(node.kill, node.start), (node.pause, node.resume)]:
                    await_progress()
                    fail()
                    time.sleep(2)
                    mend()
                    cluster.wait_ready().wait_whole()
            await_progress()
        finally:
            done.set()
        list(writers)
    assert {outcome for _, outcome in record if isinstance(outcome, str)} <= {"40001", "40003", "57P03"}
    stored = dict(cluster[0].sql("SELECT * FROM t") + cluster[0].sql("SELECT id, 1 FROM receipts"))
    by_subject = {}
    for subject, outcome in record:
        by_subject.setdefault(subject, []).append(outcome)
    for subject, outcomes in by_subject.items():
        sums = [outcome for outcome in outcomes if isinstance(outcome, int)]
        assert len(set(sums)) == len(sums), subject
        assert max(sums, default=0) <= stored.get(subject, 0) <= len(sums) + outcomes.count("40003"), subject


def test_a_transaction_that_takes_many_keys_holds_up_only_those_who_want_them(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER)")
    db.execute("INSERT INTO t SELECT k, 0 FROM generate_series(0, 999) AS k")
    with cluster[1].connect() as holder:
        holder.execute("BEGIN")
        probes = ["UPDATE t SET n = n + 1 WHERE k = 999", "SELECT n FROM t WHERE k = 998 FOR UPDATE NOWAIT"]
        for part, probe in enumerate(probes):
            for k in range(100 * part, 100 * part + 100):
                holder.execute("UPDATE t SET n = n + 1 WHERE k = %s", [k])
            assert db.execute(probe).rowcount == 1
            with pytest.raises(errors.LockNotAvailable):
                db.execute("SELECT n FROM t WHERE k = %s FOR UPDATE NOWAIT", [k])
        holder.execute("COMMIT")
    assert db.execute("SELECT sum(n) FROM t").fetchone() == (201,)


def test_long_transactions_and_lone_writes_on_the_same_keys_lose_no_increment(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER)")
    db.execute("INSERT INTO t SELECT k, 0 FROM generate_series(0, 29) AS k")

    def increment(node, in_transactions):
        with node.connect() as connection:
            for _ in range(8):
                connection.execute("BEGIN" if in_transactions else "SELECT 1")
                for k in range(0, 30, 1 if in_transactions else 6):
                    connection.execute("UPDATE t SET n = n + %s WHERE k = %s", [1, k], prepare=True)
                    time.sleep(0 if in_transactions else 0.02)
                connection.execute("COMMIT" if in_transactions else "SELECT 1")

    with ThreadPoolExecutor() as pool:
        list(pool.map(increment, cluster.nodes, [True, True, False]))
    assert db.execute("SELECT n FROM t ORDER BY k").fetchall() == [(16 if k % 6 else 24,) for k in range(30)]


def test_a_prepared_write_does_what_one_with_its_values_written_out_does(db):
    columns = "k INTEGER PRIMARY KEY, s SMALLINT, d DECIMAL(6, 2), v VARCHAR(3), c CHAR(3), x DOUBLE PRECISION, at TIMESTAMP(0)"
    db.execute(f"CREATE TABLE bound ({columns}); CREATE TABLE written ({columns})")
    insert = "INSERT INTO {} VALUES (%s, %s, %s, %s, %s, %s, %s)"
    writes = [
        (insert, [(1, 1, 1, "a", "b", -0.0, "2027-01-01 00:00:00.7"), (2, None, 2, "abc  ", "b ", 1, None)]),
        (insert, [(3, 40000, 1, "", "", 1, None), (3, 1, 10000, "", "", 1, None), (3, 1, 1, "long", "", 1, None)]),
        (insert, [(None, 1, 1, "", "", 1, None), (1, 1, 1, "", "", 1, None), ("x", 1, 1, "", "", 1, None)]),
        (insert + " ON CONFLICT (k) DO UPDATE SET s = excluded.s + %s", [(k, 5, 1, "", "", 1, None, 2) for k in (1, 4)]),
        ("UPDATE {} SET s = s + %s, d = d - %s WHERE k = %s", [(1, 1, 1), (32767, 0, 1), (None, 3, 4), (1, 1, 2**40)]),
        ("UPDATE {} SET v = %s, c = %s WHERE k = %s AND c = %s", [("x", "y", 2, "b"), ("long", "", 2, "y"), ("z ", "", 2, "y")]),
        ("UPDATE {} SET k = %s WHERE k = %s", [(4, 4), (5, 4), (1, 2)]),
        ("DELETE FROM {} WHERE k = %s AND x < %s", [(5, 0), (None, 9), (5, 9)]),
    ]

    def outcome(cursor, table, statement, values):
        try:
            return cursor.execute(statement.format(table) + " RETURNING *", values).fetchall()
        except psycopg.Error as error:
            return error.sqlstate

    db.prepare_threshold = 0
    for statement, cases in writes:
        for values in cases:
            expected = outcome(psycopg.ClientCursor(db), "written", statement, values)
            assert outcome(db.cursor(), "bound", statement, values) == expected, (statement, values)
    assert db.execute("SELECT * FROM bound ORDER BY k").fetchall() == db.execute("SELECT * FROM written ORDER BY k").fetchall()
