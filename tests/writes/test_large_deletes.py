"""A DELETE or a TRUNCATE of any size takes effect at one time or not at all, in little memory, and through failures."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Subscriber, eventually
from psycopg import errors

pytestmark = pytest.mark.slow

ROWS = 100_000
MEMORY_MIB = 512
KEYS = pytest.mark.parametrize("key", ["", "PRIMARY KEY"])


def totals(ids):
    return [(len(ids), sum(ids) if ids else None)]


def load(node, key, rows=ROWS):
    """Each row takes a kilobyte on its way, so a third of them are too many for one tick."""
    with node.connect() as db:
        db.execute(f"CREATE TABLE t (id BIGINT {key}, {', '.join(f'c{n} BIGINT DEFAULT 7' for n in range(120))})")
        db.execute("CREATE TABLE wanted (id BIGINT)")
        db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(id)::BIGINT AS sum FROM t")
        db.execute("CREATE MATERIALIZED VIEW found AS SELECT id FROM t JOIN wanted USING (id)")
        for first in range(0, rows, 20_000):
            db.execute(f"INSERT INTO t (id) SELECT * FROM generate_series({first}, {first + 19_999})")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, workers=1, flags=["--memory", f"{MEMORY_MIB}MiB"])


def table_and_view(node):
    [both] = node.sql("SELECT count(*), sum(id), (SELECT count FROM total), (SELECT sum FROM total) FROM t")
    assert both[:2] == both[2:]
    return [both[:2]]


@KEYS
def test_a_deletion_larger_than_memory_shows_at_one_time(cluster, key):
    rows = 600_000
    load(cluster[0], key, rows)
    states = [totals(range(rows)), totals(range(1000)), totals([])]
    seen = []
    done = threading.Event()

    def watch():
        while not done.wait(0.2):
            seen.append(states.index(table_and_view(cluster[1])))

    with Subscriber(cluster[2], "SELECT id FROM t WHERE id % 1000 = 0") as subscriber, ThreadPoolExecutor() as pool:
        subscriber.next()
        watching = pool.submit(watch)
        with cluster[0].connect() as db:
            try:
                assert db.execute("DELETE FROM t WHERE id >= %s", [1000]).rowcount == rows - 1000
            finally:
                done.set()
            watching.result()
            assert table_and_view(cluster[1]) == states[1]
        assert next(filter(None, iter(subscriber.next, None))) == {(id,): -1 for id in range(1000, rows, 1000)}
    assert seen == sorted(seen)
    assert max(node.peak_memory_bytes() for node in cluster.nodes) < MEMORY_MIB << 20


@KEYS
def test_a_transaction_reads_what_it_has_staged_and_others_do_not(cluster, key):
    load(cluster[0], key)
    with cluster[0].connect() as db, cluster[1].connect() as other, ThreadPoolExecutor() as pool:
        db.execute("CREATE INDEX ON t (c0)")
        with db.transaction():
            db.execute("INSERT INTO t (id) VALUES (-1)")
            db.execute("TRUNCATE t")
            db.execute("INSERT INTO t (id) VALUES (5), (6)")
            db.execute("UPDATE t SET id = 7 WHERE id = 6")
            db.execute("CREATE TABLE made (id BIGINT); INSERT INTO made VALUES (1)")
            assert db.execute("SELECT id FROM t WHERE c0 = 7 ORDER BY 1").fetchall() == [(5,), (7,)]
            # A view that joins the table to another goes on following that one.
            other.execute("INSERT INTO wanted VALUES (5), (9)")
            assert other.execute("SELECT id FROM found ORDER BY 1").fetchall() == [(5,), (9,)]
            assert table_and_view(cluster[1]) == totals(range(ROWS))
            writing = pool.submit(cluster[2].sql, "UPDATE t SET id = id + 100 WHERE id < 20 RETURNING id")
            time.sleep(0.5)
            assert not writing.done()
        assert sorted(writing.result()) == [(105,), (107,)]
        assert table_and_view(cluster[1]) == totals([105, 107])
        assert other.execute("SELECT count(*) FROM found, made").fetchall() == [(0,)]


@KEYS
def test_a_rollback_or_an_error_leaves_every_row(cluster, key):
    load(cluster[0], key)
    with cluster[0].connect() as db, Subscriber(cluster[1], "SELECT id FROM t WHERE id < 100") as subscriber:
        subscriber.next()
        with db.transaction(force_rollback=True):
            db.execute("TRUNCATE t")
        with pytest.raises(errors.DivisionByZero):
            db.execute(f"DELETE FROM t WHERE 1 / (id - {ROWS // 2}) IS NOT NULL")
        with db.transaction():
            db.execute("UPDATE t SET c1 = 8 WHERE id IN (1000, 1001)")
            db.execute("INSERT INTO wanted SELECT * FROM generate_series(0, 199)")
            subquery = "id % 2 = 0 AND id NOT IN (SELECT id FROM wanted)"
            assert db.execute(f"DELETE FROM t WHERE {subquery}").rowcount == ROWS // 2 - 100
            with db.transaction(force_rollback=True):
                assert db.execute("DELETE FROM t").rowcount == ROWS // 2 + 100
        assert table_and_view(cluster[2]) == totals([id for id in range(ROWS) if id < 200 or id % 2])
        assert db.execute("SELECT id FROM t WHERE c1 = 8").fetchall() == [(1001,)]
        [(now,)] = db.execute("SELECT current_tick()").fetchall()
        while subscriber.time < now:
            assert subscriber.next() == {}


def test_a_truncation_takes_rows_of_either_sign_and_a_snapshot_conflicts(cluster):
    load(cluster[0], "")
    with cluster[0].connect() as db:
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM wanted")
        cluster[1].sql("INSERT INTO t (id, _diff) VALUES (-1, -3), (-2, 4)")
        pytest.raises(errors.SerializationFailure, db.execute, "TRUNCATE t")
        db.execute("ROLLBACK")
        db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM t; TRUNCATE t")
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(0,)]
        db.execute("COMMIT")
        assert db.execute("SELECT count(*) FROM signed_rows('t')").fetchall() == [(0,)]


@KEYS
def test_what_is_staged_outlasts_another_node_and_goes_with_its_own(cluster, key):
    load(cluster[0], key)
    with cluster[0].connect() as db, db.transaction():
        db.execute("DELETE FROM t WHERE id % 2 = 0")
        cluster[1].kill()
        eventually(lambda: table_and_view(cluster[2]) == totals(range(ROWS)))
    left = range(1, ROWS, 2)
    assert table_and_view(cluster[2]) == totals(left)

    cluster[1].start()
    cluster.wait_settled()
    db = cluster[0].connect()
    db.execute("BEGIN; TRUNCATE t")
    cluster.restart_all()
    pytest.raises(psycopg.OperationalError, db.execute, "COMMIT")
    assert table_and_view(cluster[2]) == totals(left)
    cluster[2].sql("INSERT INTO t (id) VALUES (0)")
    assert table_and_view(cluster[1]) == totals([0, *left])
