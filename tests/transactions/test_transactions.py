"""Statements and transactions take effect at one time, and read at one time."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Subscriber
from psycopg import errors


def rows(db, query):
    return sorted(db.execute(query).fetchall())


def test_writes_to_several_tables_appear_together_at_the_commit(cluster, db):
    db.execute("CREATE TABLE a (x INTEGER); CREATE TABLE b (x INTEGER)")
    db.execute("CREATE MATERIALIZED VIEW both_tables AS SELECT x FROM a UNION ALL SELECT x FROM b")
    with Subscriber(cluster[1], "SELECT * FROM both_tables") as subscriber:
        with db.transaction():
            db.execute("INSERT INTO a VALUES (1)")
            with db.cursor().copy("COPY b FROM STDIN") as copy:
                copy.write("2\n")
            assert cluster[2].sql("SELECT * FROM both_tables") == []
        assert next(filter(None, iter(subscriber.next, None))) == {(1,): 1, (2,): 1}


def test_a_rollback_an_error_and_a_lost_connection_each_leave_nothing(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER)")
    db.execute("BEGIN; INSERT INTO t VALUES (1); ROLLBACK")
    with pytest.raises(errors.DivisionByZero):
        db.execute("INSERT INTO t VALUES (2); SELECT 1 / 0")
    db.execute("BEGIN; INSERT INTO t VALUES (3)")
    with pytest.raises(errors.DivisionByZero):
        db.execute("SELECT 1 / 0")
    with pytest.raises(errors.InFailedSqlTransaction):
        db.execute("SELECT 1")
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    lost = cluster[1].connect()
    lost.execute("BEGIN; DELETE FROM t; INSERT INTO t VALUES (4)")
    lost.close()
    db.execute("INSERT INTO t VALUES (5)")
    assert rows(db, "SELECT * FROM t") == [(5,)]


def test_a_savepoint_undoes_only_what_came_after_it(db):
    db.execute("CREATE TABLE t (a INTEGER)")
    with db.transaction():
        db.execute("INSERT INTO t VALUES (1)")
        with pytest.raises(errors.DivisionByZero), db.transaction():
            db.execute("INSERT INTO t VALUES (2)")
            db.execute("SELECT 1 / 0")
        db.execute("INSERT INTO t VALUES (3)")
    assert rows(db, "SELECT * FROM t") == [(1,), (3,)]


@pytest.mark.parametrize("ending", ["ROLLBACK TO s", "RELEASE s"])
def test_read_only_that_is_set_after_a_savepoint_ends_with_it(db, ending):
    db.execute("CREATE TABLE t (a INTEGER)")
    db.execute(f"BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; {ending}; INSERT INTO t VALUES (1); COMMIT")
    assert rows(db, "SELECT * FROM t") == [(1,)]


def test_a_read_only_repeatable_read_reads_one_time_and_refuses_writes(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    before = rows(db, "SELECT current_tick(), count(*) FROM t")
    cluster[1].sql("INSERT INTO t VALUES (2)")
    assert rows(db, "SELECT current_tick(), count(*) FROM t") == before
    with pytest.raises(errors.ReadOnlySqlTransaction):
        db.execute("INSERT INTO t VALUES (3)")
    db.execute("ROLLBACK")
    assert rows(db, "SELECT count(*) FROM t") == [(2,)]


@pytest.mark.parametrize(
    "definition", ["(k INTEGER, n INTEGER) WITH (key = 'k')", "(k INTEGER PRIMARY KEY, n INTEGER)"]
)
def test_a_transaction_reads_its_own_writes(db, definition):
    db.execute(f"CREATE TABLE t {definition}; INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)")
    expected = [(1, 12), (4, 41)]
    with db.transaction():
        db.execute("INSERT INTO t (k, n, _diff) VALUES (4, 40, 1), (3, 30, -1)")
        assert db.execute("UPDATE t SET n = n + 1").rowcount == 3
        db.execute("UPDATE t SET n = n + 1 WHERE k = 1")
        assert db.execute("DELETE FROM t WHERE n = 21").rowcount == 1
        assert rows(db, "SELECT * FROM t") == expected
        assert rows(db, "SELECT k FROM t WHERE n = 10") == []
        assert rows(db, "SELECT count(*) FROM t") == [(2,)]
    assert rows(db, "SELECT * FROM t") == expected


def test_a_view_of_uncommitted_writes_is_refused_and_never_stale(db):
    db.execute("CREATE TABLE t (a INTEGER); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    with pytest.raises(errors.FeatureNotSupported, match='"v"'), db.transaction():
        db.execute("INSERT INTO t VALUES (1)")
        db.execute("SELECT * FROM v")
    cursor = db.execute("INSERT INTO t VALUES (1); SELECT * FROM v")
    assert cursor.nextset() and cursor.fetchall() == [(1,)]


def test_concurrent_increments_all_count(cluster, db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (1, 0)")
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda index: cluster[index % 3].sql("UPDATE t SET n = n + 1"), range(50)))
    assert rows(db, "SELECT n FROM t") == [(50,)]


def test_no_reader_sees_half_of_a_transfer_between_tables(cluster, db):
    db.execute(
        "CREATE TABLE a (n BIGINT); CREATE TABLE b (n BIGINT); INSERT INTO a VALUES (100); INSERT INTO b VALUES (0)"
    )

    def transfer(index):
        with cluster[index % 3].connect() as connection, connection.transaction():
            connection.execute("UPDATE a SET n = n - 1")
            connection.execute("UPDATE b SET n = n + 1")

    with ThreadPoolExecutor(4) as pool:
        transfers = [pool.submit(transfer, index) for index in range(30)]
        while not all(done.done() for done in transfers):
            assert rows(db, "SELECT a.n + b.n FROM a, b") == [(100,)]
    assert [done.result() for done in transfers] and rows(db, "SELECT a.n, b.n FROM a, b") == [(70, 30)]


def test_a_copy_of_256_mib_takes_effect_at_one_time(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER, b TEXT) WITH (key = 'a')")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    count, padding = 256 * 1024, "x" * 1024
    with Subscriber(cluster[1], "SELECT * FROM v") as subscriber:
        assert subscriber.next() == {(0,): 1}
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            for start in range(0, count, 1024):
                copy.write("".join(f"{a}\t{padding}\n" for a in range(start, start + 1024)))
        assert next(filter(None, iter(subscriber.next, None))) == {(0,): -1, (count,): 1}


def test_a_long_insert_and_a_long_copy_each_read_one_time(db):
    db.execute("CREATE TABLE t (a INTEGER, b TIMESTAMP, c TIMESTAMPTZ DEFAULT now())")
    db.execute("INSERT INTO t (a, b) VALUES " + ", ".join(f"({n}, localtimestamp)" for n in range(20_000)))
    with db.cursor().copy("COPY t (a) FROM STDIN") as copy:
        copy.write("-1\n" * 200_000)
    assert rows(db, "SELECT count(DISTINCT b), count(DISTINCT c) FROM t") == [(1, 2)]


@pytest.mark.parametrize("level", ["", "ISOLATION LEVEL REPEATABLE READ", "ISOLATION LEVEL SERIALIZABLE"])
def test_now_is_fixed_for_a_transaction_wherever_it_is_used(db, level):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, at TIMESTAMPTZ DEFAULT now()); INSERT INTO t (k) VALUES (1), (2)")
    db.execute(f"CREATE VIEW clock AS SELECT now() AS at FROM t WHERE k = 1; COMMIT; BEGIN {level}")
    now = rows(db, "SELECT now()")
    for statement in [
        "INSERT INTO t (k) VALUES (3)",
        "UPDATE t SET at = now() WHERE k = 1",
        "UPDATE t SET at = DEFAULT WHERE k + 0 = 2",
        "CREATE TABLE u (a INTEGER)",
        "INSERT INTO t SELECT 4, at FROM clock",
        "SAVEPOINT s; ROLLBACK TO s; INSERT INTO t VALUES (5, transaction_timestamp())",
    ]:
        time.sleep(0.15)
        db.execute(statement)
    with db.cursor().copy("COPY t (k) FROM STDIN") as copy:
        copy.write_row([6])
    assert rows(db, "SELECT at FROM t") == now * 6
    assert rows(db, "SELECT now() FROM pg_class WHERE relname = 't'") == now
    db.execute("COMMIT")
    assert rows(db, "SELECT now()") > now


def test_archiving_by_age_loses_no_row(db):
    db.execute("CREATE TABLE visits (id INTEGER PRIMARY KEY, at TIMESTAMPTZ); CREATE TABLE attic (id INTEGER)")
    db.execute("INSERT INTO visits SELECT g, now() + g * INTERVAL '1 millisecond' FROM generate_series(1, 30000) g")
    with db.transaction():
        db.execute("INSERT INTO attic SELECT id FROM visits WHERE at < now()")
        time.sleep(0.15)
        db.execute("DELETE FROM visits WHERE at < now()")
    assert rows(db, "SELECT id FROM visits UNION ALL SELECT id FROM attic") == [(n,) for n in range(1, 30001)]


def test_a_cursor_that_has_failed_stays_failed_after_a_rollback_to_a_savepoint(db):
    db.execute("BEGIN; DECLARE c CURSOR FOR SELECT 1 / (a - 777) FROM generate_series(1, 50000) a; SAVEPOINT s")
    for _ in range(2):
        with pytest.raises(errors.DivisionByZero):
            db.execute("FETCH ALL FROM c")
        db.execute("ROLLBACK TO s")
    with pytest.raises(errors.DuplicateCursor):
        db.execute("DECLARE c CURSOR FOR SELECT 1")
    db.execute("ROLLBACK")


def test_a_write_that_joins_draws_at_random_for_each_row(db):
    db.execute("CREATE TABLE t (k INTEGER, x DOUBLE PRECISION); CREATE TABLE other (k INTEGER)")
    db.execute("INSERT INTO t SELECT 1, 0 FROM generate_series(1, 200); INSERT INTO other VALUES (1)")
    assert 0 < db.execute("DELETE FROM t USING other WHERE other.k = t.k AND random() < 0.5").rowcount < 200
    ((left,),) = rows(db, "SELECT count(*) FROM t")
    db.execute("INSERT INTO other VALUES (1)")
    assert db.execute("UPDATE t SET x = 1 FROM other WHERE other.k = t.k AND random() < 2").rowcount == left
    db.execute("UPDATE t SET x = random() FROM other WHERE other.k = t.k")
    assert rows(db, "SELECT count(*), count(DISTINCT x) FROM t") == [(left, left)]
