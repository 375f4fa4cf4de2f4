"""Each isolation level forbids what PostgreSQL's does. The anomalies are those of its manual, chapter 13."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Producer, eventually
from psycopg import errors

LEVELS = ["REPEATABLE READ", "SERIALIZABLE"]
TABLES = ["(k INTEGER PRIMARY KEY, n INTEGER)", "(k INTEGER, n INTEGER) WITH (key = 'k')", "(k INTEGER, n INTEGER)"]
REPLACING = f"{TABLES[0]} WITH (on_conflict = 'replace')"


@pytest.fixture
def other(cluster):
    with contextlib.closing(cluster[1].connect()) as connection:
        yield connection


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def create(db, definition=TABLES[0]):
    db.execute(f"CREATE TABLE t {definition}; INSERT INTO t VALUES (1, 10), (2, 20)")


@pytest.mark.parametrize("level", ["", "read committed", "read uncommitted"])
def test_each_statement_sees_what_was_committed_before_it_unless_more_is_asked_for(db, other, level):
    create(db)
    db.execute(f"CREATE TABLE filed {TABLES[0]}; COMMIT; BEGIN {level and 'ISOLATION LEVEL'} {level}; SELECT * FROM t")
    assert rows(db, "SHOW transaction_isolation") == [(level or "read committed",)]
    other.execute("INSERT INTO t VALUES (3, 30)")
    assert rows(db, "SELECT statement_timestamp() > now()") == [(True,)]
    db.execute("INSERT INTO filed SELECT * FROM t; DELETE FROM t; COMMIT")
    assert rows(db, "SELECT * FROM filed") == [(1, 10), (2, 20), (3, 30)]


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize(
    ("definition", "write"),
    [
        *((definition, "UPDATE t SET n = n + 1 WHERE k = 1") for definition in TABLES),
        *((definition, "DELETE FROM t WHERE k = 1") for definition in TABLES),
        (REPLACING, "INSERT INTO t VALUES (1, 11)"),
        (REPLACING, "INSERT INTO t SELECT k, n + 1 FROM t"),
        (TABLES[0], "INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET n = t.n + 1"),
        (TABLES[0], "UPDATE t SET k = 3 WHERE k = 2"),
    ],
)
def test_of_two_writes_to_a_row_the_first_to_commit_wins(db, other, level, definition, write):
    create(db, definition)
    db.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT * FROM t")
    other.execute("UPDATE t SET n = 15 WHERE k = 1; INSERT INTO t VALUES (3, 30)")
    with pytest.raises(errors.SerializationFailure):
        db.execute(f"{write}; COMMIT")
    assert rows(other, "SELECT * FROM t") == [(1, 15), (2, 20), (3, 30)]


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("definition", TABLES)
def test_transactions_on_different_rows_both_commit(db, other, level, definition):
    create(db, definition)
    for k, connection in enumerate([db, other], 1):
        connection.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT n FROM t WHERE k = {k}")
        connection.execute(f"UPDATE t SET n = n + 1 WHERE k = {k}")
    db.execute("COMMIT")
    other.execute("COMMIT")
    assert rows(db, "SELECT * FROM t") == [(1, 11), (2, 21)]


@pytest.mark.parametrize(
    "begin",
    [
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "BEGIN; SET transaction_isolation = 'serializable'",
        "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; BEGIN",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE\nBEGIN",
        "SET default_transaction_isolation = serializable\nBEGIN",
        "SET default_transaction_isolation = serializable; COMMIT; BEGIN",
    ],
)
@pytest.mark.parametrize("read", ["SELECT sum(n) FROM t", "SELECT * FROM t WHERE n > 20", "SELECT * FROM total"])
def test_serializable_allows_no_write_skew_however_it_is_set(db, other, begin, read):
    """Each line is a message. A new default holds from the next transaction on."""
    create(db)
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t")
    for k, connection in enumerate([db, other], 3):
        for message in f"{begin}; {read}; INSERT INTO t VALUES ({k}, 50)".split("\n"):
            connection.execute(message)
    db.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        other.execute("COMMIT")
    assert rows(db, "SELECT k FROM t") == [(1,), (2,), (3,)]


@pytest.mark.parametrize(
    "touch",
    [
        "UPDATE t SET n = n WHERE k = 1",
        "INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET n = t.n",
        "INSERT INTO t VALUES (1, 10), (2, 20) ON CONFLICT (k) DO UPDATE SET n = excluded.n",
        "INSERT INTO t SELECT k, n FROM t WHERE k < 3 ON CONFLICT (k) DO UPDATE SET k = t.k + 0",
    ],
)
def test_an_update_that_changes_nothing_still_makes_transactions_conflict(db, other, touch):
    create(db)
    for k, connection in enumerate([db, other], 3):
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM t")
        connection.execute(f"{touch}; INSERT INTO t VALUES ({k}, 50)")
    db.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        other.execute("COMMIT")


def test_upserts_that_change_other_rows_do_not_conflict(db, other):
    create(db)
    for k, connection in enumerate([db, other], 1):
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM t")
        connection.execute(f"INSERT INTO t VALUES ({k}, 1), ({k + 2}, 1) ON CONFLICT (k) DO UPDATE SET n = t.n + 1")
    db.execute("COMMIT")
    other.execute("COMMIT")
    assert rows(db, "SELECT * FROM t") == [(1, 11), (2, 21), (3, 1), (4, 1)]


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize(
    "between",
    ["DELETE FROM t WHERE k = 9", "CREATE TABLE u (a INTEGER)", "SAVEPOINT s; TRUNCATE t; ROLLBACK TO s", "RESET ALL"],
)
def test_reads_repeat_whatever_comes_between_them(db, other, level, between):
    create(db)
    db.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT * FROM t")
    other.execute("UPDATE t SET n = 0")
    db.execute(between)
    assert rows(db, "SELECT * FROM t") == [(1, 10), (2, 20)]
    db.execute("COMMIT")


def test_a_serializable_transaction_can_use_a_table_that_it_creates(db):
    create(db)
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t; CREATE TABLE u (a INTEGER)")
    db.execute("INSERT INTO u SELECT n FROM t; DELETE FROM u WHERE a = 10; COMMIT")
    assert rows(db, "SELECT * FROM u") == [(20,)]
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM t; CREATE TABLE w (a INTEGER PRIMARY KEY)")
    db.execute("INSERT INTO w VALUES (1); COMMIT")
    assert rows(db, "SELECT * FROM w") == [(1,)]


def test_a_level_is_set_on_connecting_and_never_misspelt_or_changed_after_a_read(cluster, db):
    create(db)
    with contextlib.closing(cluster[0].connect(options=r"-c default_transaction_isolation=repeatable\ read")) as new:
        assert rows(new, "SHOW transaction_isolation") == [("repeatable read",)]
    with pytest.raises(errors.InvalidParameterValue):
        db.execute("SET default_transaction_isolation = 'serialisable'")
    with pytest.raises(errors.ActiveSqlTransaction):
        db.execute("BEGIN; SELECT * FROM t; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
    db.execute("ROLLBACK")


@pytest.mark.parametrize("level", LEVELS)
def test_concurrent_transfers_that_the_clients_work_out_keep_every_balance(cluster, db, level):
    db.execute(f"CREATE TABLE t {TABLES[0]}; INSERT INTO t SELECT k, 0 FROM generate_series(0, 3) k")
    transfers = [random.Random(seed).sample(range(4), 2) for seed in range(40)]

    def transfer(index):
        with contextlib.closing(cluster[index % 3].connect()) as connection:
            while True:
                with contextlib.suppress(errors.SerializationFailure):
                    connection.execute(f"BEGIN ISOLATION LEVEL {level}")
                    for k, change in zip(transfers[index], [-1, 1]):
                        ((n,),) = rows(connection, f"SELECT n FROM t WHERE k = {k}")
                        connection.execute("UPDATE t SET n = %s WHERE k = %s", [n + change, k])
                    return connection.execute("COMMIT")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(transfer, range(len(transfers))))
    expected = [(k, sum((to == k) - (source == k) for source, to in transfers)) for k in range(4)]
    assert rows(db, "SELECT * FROM t") == expected


@pytest.mark.parametrize("definition", TABLES)
@pytest.mark.parametrize("write", ["DELETE FROM t WHERE n = 0", "UPDATE t SET n = 99 WHERE n = 0"])
def test_no_expression_fails_on_a_row_that_the_transaction_has_removed(db, definition, write):
    db.execute(f"CREATE TABLE t {definition}; INSERT INTO t VALUES (1, 0), (2, 5)")
    db.execute(f"BEGIN; {write}")
    assert rows(db, "SELECT k FROM t WHERE 10 / n > 0") == [(2,)]
    assert rows(db, "SELECT 10 / n FROM t WHERE k = 2 AND 10 / n > 0") == [(2,)]
    db.execute("ROLLBACK")


def test_on_conflict_moves_a_row_only_to_a_free_key(db):
    create(db)
    for insert in [
        "INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET k = 2",
        "INSERT INTO t VALUES (1, 0), (2, 0) ON CONFLICT (k) DO UPDATE SET k = 7",
        "INSERT INTO t VALUES (1, 0), (7, 0) ON CONFLICT (k) DO UPDATE SET k = 7",
        "INSERT INTO t VALUES (1, 0), (2, 0) ON CONFLICT (k) DO UPDATE SET k = 2 WHERE t.k = 1",
    ]:
        with pytest.raises(errors.UniqueViolation, match="t_pkey"):
            db.execute(insert)
    moved = "INSERT INTO t VALUES (1, 0), (3, 30) ON CONFLICT (k) DO UPDATE SET k = t.k + 100 RETURNING *"
    assert rows(db, moved) == [(3, 30), (101, 10)]
    assert rows(db, "SELECT * FROM t") == [(2, 20), (3, 30), (101, 10)]


def test_an_update_never_moves_a_row_onto_another(db):
    create(db)
    for update in [
        "UPDATE t SET k = 2 WHERE k = 1",
        "UPDATE t SET k = 7",
        "INSERT INTO t VALUES (5, 50); UPDATE t SET k = 5 WHERE k = 1",
    ]:
        with pytest.raises(errors.UniqueViolation, match="t_pkey"):
            db.execute(update)
    db.execute("UPDATE t SET k = 3 - k")
    assert rows(db, "SELECT * FROM t") == [(1, 20), (2, 10)]
    db.execute("DELETE FROM t WHERE k = 2; UPDATE t SET k = 2")
    assert rows(db, "SELECT * FROM t") == [(2, 20)]


@pytest.mark.parametrize("write", ["DELETE FROM {}", "INSERT INTO {} VALUES (1)"])
def test_of_two_transactions_that_wait_for_each_other_one_commits(db, other, write):
    db.execute("CREATE TABLE a (n INTEGER); CREATE TABLE b (n INTEGER)")
    db.execute("INSERT INTO a VALUES (0); INSERT INTO b VALUES (0)")
    db.execute("BEGIN; UPDATE a SET n = 2")
    other.execute("BEGIN; UPDATE b SET n = 2")
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(db.execute, f"{write.format('b')}; COMMIT")
        second = pool.submit(other.execute, f"{write.format('a')}; COMMIT")
    assert {type(first.exception()), type(second.exception())} == {type(None), errors.DeadlockDetected}


def test_a_lock_holds_back_neither_its_own_commit_nor_the_producers_of_other_tables(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    node.sql("CREATE TABLE t (k BIGINT PRIMARY KEY, note TEXT); CREATE TABLE u (a BIGINT); INSERT INTO t VALUES (0, '')")
    with node.connect() as db, Producer(node, "t") as blocked, Producer(node, "u") as free:
        db.execute("BEGIN; UPDATE t SET note = 'new'")
        # More than may be unanswered on so small a node.
        blocked.send(1, {"k": range(1, 41), "note": ["x" * (1 << 20)] * 40})
        for seq in range(1, 21):
            free.write(seq, {"a": [seq]})
        # Had either waited for the lock's lease to end, this would fail.
        db.execute("COMMIT")
        blocked.ack()
    assert node.sql("SELECT note FROM t WHERE k = 0") == [("new",)]


def test_large_batches_that_wait_for_a_lock_hold_back_no_large_batch_of_another_table(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "1GiB"])[0]
    node.sql("CREATE TABLE t (k BIGINT, note TEXT); CREATE TABLE u (k BIGINT, note TEXT); INSERT INTO t VALUES (0, '')")

    def write(table):
        with Producer(node, table) as producer:
            producer.write(1, {"k": range(1, 9), "note": ["x" * (1 << 20)] * 8})

    with ThreadPoolExecutor(20) as pool, node.connect() as db:
        db.execute("BEGIN; UPDATE t SET note = 'new'")
        # More than may be unanswered and on its way in together.
        blocked = [pool.submit(write, "t") for _ in range(20)]
        time.sleep(2)
        write("u")
        # Had that waited for the lock's lease to end, this would fail.
        db.execute("COMMIT")
        for batch in blocked:
            batch.result()
    assert node.sql("SELECT count(*) FROM t") == [(161,)]


@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
def test_a_create_leaves_the_time_that_the_client_was_told(cluster, db, level):
    db.execute("CREATE TABLE scans (a INT)")
    db.execute(f"BEGIN ISOLATION LEVEL {level}")
    db.execute("SELECT current_tick()")
    cluster[1].sql("INSERT INTO scans VALUES (1)")
    db.execute("CREATE TABLE copied AS SELECT * FROM scans; COMMIT")
    assert db.execute("SELECT * FROM copied").fetchall() == []


@pytest.mark.parametrize("kind", ["TABLE", "TEMP TABLE"])
def test_a_create_does_not_move_the_snapshot(cluster, db, kind):
    db.execute("CREATE TABLE seen (a INT); CREATE TABLE scans (a INT)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("SELECT * FROM seen")
    cluster[1].sql("INSERT INTO scans VALUES (1)")
    db.execute(f"CREATE {kind} own (a INT)")
    db.execute("INSERT INTO own VALUES (2)")
    assert db.execute("SELECT * FROM scans UNION ALL SELECT * FROM own").fetchall() == [(2,)]
    db.execute("COMMIT")
    assert db.execute("SELECT * FROM own").fetchall() == [(2,)]


@pytest.mark.parametrize("create", ["TABLE IF NOT EXISTS later (a INT)", "VIEW v AS SELECT * FROM later", "TABLE c AS SELECT * FROM later"])
def test_a_create_may_build_on_what_is_later_than_the_snapshot(cluster, db, create):
    db.execute("CREATE TABLE seen (a INT)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM seen")
    cluster[1].sql("CREATE TABLE later (a INT)")
    db.execute(f"CREATE {create}")
    assert db.execute("SELECT * FROM later").fetchall() == []
    db.execute("COMMIT")


@pytest.mark.parametrize("can_move", [True, False])
@pytest.mark.parametrize(
    ("change", "expected"),
    [("ADD c INT DEFAULT 3", {"a": 1, "b": 2, "c": 3}), ("DROP a, ADD c INT DEFAULT 3", {"b": 2, "c": 3})],
)
def test_a_copy_of_a_table_that_was_altered_since_the_snapshot_has_its_columns(cluster, db, change, expected, can_move):
    db.execute("CREATE TABLE seen (n INT); CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 2)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM seen")
    cluster[1].sql(f"ALTER TABLE t {change}")
    if can_move:
        db.execute("CREATE TABLE copied AS SELECT * FROM t; COMMIT")
        assert db.execute("SELECT to_json(copied) FROM copied").fetchall() == [(expected,)]
    else:
        cluster[1].sql("INSERT INTO seen VALUES (1)")
        with pytest.raises(errors.SerializationFailure):
            db.execute("CREATE TABLE copied AS SELECT * FROM t")
        db.execute("ROLLBACK")


def test_a_migration_that_has_read_before_its_lock_copies_all_rows(cluster, db):
    db.execute("CREATE TABLE seen (a INT); CREATE TABLE scans (a INT)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM seen")
    cluster[1].sql("INSERT INTO scans VALUES (1)")
    db.execute("LOCK TABLE scans; CREATE TABLE copied AS SELECT * FROM scans; DROP TABLE scans; COMMIT")
    assert db.execute("SELECT * FROM copied").fetchall() == [(1,)]


@pytest.mark.parametrize("rows", ["(1, 5)", "(1, 5), (2, 5)"])
@pytest.mark.parametrize(
    "other, action", [("DELETE FROM top", "NOTHING"), ("UPDATE top SET n = 1", "UPDATE SET n = 5 WHERE top.n < 5")]
)
def test_on_conflict_does_not_yield_to_a_row_that_is_gone(cluster, db, rows, other, action):
    db.execute("CREATE TABLE top (id INT PRIMARY KEY, n INT); INSERT INTO top VALUES (1, 9), (3, 9)")
    upsert = f"INSERT INTO top VALUES {rows} ON CONFLICT (id) DO {action}"
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM top")
    cluster[1].sql(f"{other} WHERE id = 3")
    db.execute(upsert)
    cluster[1].sql(other)
    with pytest.raises(errors.SerializationFailure):
        db.execute(upsert)
    db.execute("ROLLBACK")


def test_do_nothing_does_not_conflict_with_new_rows_under_other_keys(cluster, db):
    db.execute("CREATE TABLE scans (id SERIAL PRIMARY KEY, v INT)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM scans")
    cluster[1].sql("INSERT INTO scans VALUES (100, 0)")
    db.execute("INSERT INTO scans (v) VALUES (7) ON CONFLICT DO NOTHING; COMMIT")
    assert db.execute("SELECT id FROM scans ORDER BY id").fetchall() == [(1,), (100,)]


def test_a_first_temporary_table_can_be_created_after_a_use_of_now(cluster, db):
    with cluster[0].connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT now()")
        session.execute("CREATE TEMPORARY TABLE scratch AS SELECT now() IS NOT NULL AS is_known")
        assert session.execute("SELECT * FROM scratch").fetchall() == [(True,)]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""], ids=["a primary key", "none"])
def test_a_transaction_that_has_lost_its_lock_does_not_read_its_writes_over_later_ones(start_cluster, key):
    cluster = start_cluster()
    cluster[0].sql(f"CREATE TABLE t (id INT {key}, n INT); CREATE TABLE other (n INT); INSERT INTO t VALUES (1, 0)")
    with contextlib.closing(cluster[0].connect()) as db:
        db.execute("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1")
        cluster[2].kill()
        eventually(lambda: cluster[1].sql("UPDATE t SET n = 10 WHERE id = 1 RETURNING n"))
        assert db.execute("SELECT * FROM other").fetchall() == []
        with pytest.raises(errors.SerializationFailure, match="lock was lost"):
            db.execute("SELECT n FROM t")
