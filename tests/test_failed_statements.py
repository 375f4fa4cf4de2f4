"""A statement that fails or is cancelled leaves its transaction as it found it, and a staged one is part of it."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness.interleaving import Sent, waiting
from psycopg import errors


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"])[0]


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
