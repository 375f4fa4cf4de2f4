"""A statement that fails or is cancelled leaves its transaction as it found it, and a staged one is part of it."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness.faults import with_slow_disk_switch
from harness.interleaving import Sent, waiting
from psycopg import errors


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"])


@pytest.fixture
def node(cluster):
    return cluster[0]


@pytest.fixture
def db(node):
    """Beside a table whose deletion is staged, as it is over a sixteenth of the node's memory."""
    with contextlib.closing(node.connect()) as db:
        db.execute("CREATE TABLE big (id INT PRIMARY KEY, n INT, pad TEXT); CREATE TABLE log (id INT PRIMARY KEY)")
        for first in range(1, 2000, 200):
            ids = f"generate_series({first}, {first + 199})"
            db.execute(f"INSERT INTO big SELECT g, 5, repeat(md5(g::text), 640) FROM {ids} g")
        yield db


def test_an_insert_that_first_lacked_memory_is_kept_once(node):
    node.sql("CREATE TABLE t (id INT, body TEXT) WITH (key = 'id')")
    insert = "INSERT INTO t VALUES " + ", ".join(f"(${at}, ${at + 1})" for at in range(1, 2000, 2))
    values, end = [value for id in range(1000) for value in (id, "x" * 1000)], time.monotonic() + 10

    def load(_):
        counts = set()
        with contextlib.closing(node.connect()) as db:
            while time.monotonic() < end:
                with contextlib.suppress(errors.OutOfMemory), db.transaction(force_rollback=True):
                    for inserts in range(1, 31):
                        psycopg.RawCursor(db).execute(insert, values)
                        counts.add(db.execute("SELECT count(*) FROM t WHERE id = 0").fetchone()[0] - inserts)
        return counts

    with ThreadPoolExecutor(8) as pool:
        assert set().union(*pool.map(load, range(8))) == {0}


@pytest.mark.parametrize("clear", ["TRUNCATE big", "DELETE FROM big WHERE n >= 5"])
def test_writes_by_key_see_a_staged_deletion_until_it_is_rolled_back(db, clear):
    update = "UPDATE big SET n = n + 1 WHERE id = 3"
    db.execute(f"BEGIN; SAVEPOINT s; {clear}")
    assert db.execute(update).rowcount == 0
    db.execute("ROLLBACK TO s")
    assert db.execute(update).rowcount == 1
    db.execute(clear)
    db.execute("INSERT INTO big VALUES (1, 100, '') ON CONFLICT (id) DO NOTHING")
    db.execute("INSERT INTO big VALUES (2, 100, '') ON CONFLICT (id) DO UPDATE SET n = big.n + excluded.n")
    db.execute("COMMIT")
    assert db.execute("SELECT id, n FROM big ORDER BY id").fetchall() == [(1, 100), (2, 100)]


def test_a_deadlock_with_a_staged_deletion_is_found(node, db):
    with contextlib.closing(node.connect()) as other:
        db.execute("BEGIN; DELETE FROM big")
        other.execute("BEGIN; DELETE FROM log WHERE id = 1")
        both = [waiting(db, "DELETE FROM log WHERE id = 1"), Sent(other, "DELETE FROM big WHERE id = 0")]
        assert sorted(sent.outcome() for sent in both) == ["40P01", "DELETE 0"]


def times_out(db, statement, milliseconds):
    """Runs it under a savepoint, and rolls back to that."""
    db.execute("SAVEPOINT s")
    outcome = Sent(db, f"SET LOCAL statement_timeout = {milliseconds}; {statement}").outcome()
    db.execute("ROLLBACK TO s")
    assert outcome == "57014" or not outcome[0].isdigit(), (statement, outcome)
    return outcome == "57014"


@pytest.mark.usefixtures("db")
def test_a_commit_keeps_its_rows_after_a_deletion_timed_out_while_it_claimed_their_table(cluster, node):
    """A slow disk stretches the tick of the claim, so that one of the timeouts falls within it."""
    slow = with_slow_disk_switch(node)
    node.restart()
    with contextlib.closing(cluster.wait_ready()[0].connect()) as db:
        for milliseconds in (700, 1500, 2300, 3100):
            db.execute(f"BEGIN; LOCK TABLE big; INSERT INTO big VALUES (-{milliseconds})")
            slow.touch()
            times_out(db, "DELETE FROM big WHERE id > 0", milliseconds)
            slow.unlink()
            db.execute("COMMIT")
        assert db.execute("SELECT count(*) FROM big").fetchall() == [(2004,)]


def test_a_transaction_is_as_it_was_wherever_a_statement_times_out(db):
    statements = [
        "INSERT INTO log SELECT generate_series(1000, 3000)",
        "INSERT INTO log VALUES " + ", ".join(f"({id})" for id in range(1000, 5000)),
        "INSERT INTO log VALUES (0), (1) ON CONFLICT (id) DO UPDATE SET id = -1",
        "UPDATE log SET id = -id",
        "DELETE FROM log WHERE id = 1",
        "TRUNCATE log RESTART IDENTITY",
        "ALTER TABLE log ADD COLUMN number SERIAL",
        "ALTER TABLE log RENAME TO old_log",
        "CREATE TABLE old_log AS SELECT * FROM log",
        "DROP TABLE log",
    ]
    ids = itertools.count(1)
    for statement in statements:
        for attempt, id in enumerate(ids):
            db.execute(f"BEGIN; INSERT INTO log VALUES ({id})")
            has_timed_out = times_out(db, statement, attempt + int(1.3**attempt))
            db.execute("COMMIT")
            assert db.execute("SELECT * FROM log ORDER BY id").fetchall() == [(n + 1,) for n in range(id)], statement
            if not has_timed_out:
                break
    assert sorted(db.execute("SELECT tablename FROM pg_tables")) == [("big",), ("log",)]
