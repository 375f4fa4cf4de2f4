"""Large deletions on nodes with little memory."""

import contextlib
import time

import pytest
from harness.known import KnownIssue, known_issue
from psycopg import errors

# See journal/bugs/bug-new-a-staged-deletion-lacks-memory-on-a-small-node.md.
TOO_LITTLE = pytest.param("256MiB", 60_000, marks=known_issue)


def fill(db, rows):
    padding = ", ".join(f"c{n} BIGINT DEFAULT 7" for n in range(120))
    db.execute(f"CREATE TABLE t (k BIGINT, g BIGINT, {padding}) WITH (key = 'k'); CREATE INDEX ON t (g)")
    for first in range(0, rows, 5000):
        db.execute(f"INSERT INTO t (k, g) SELECT k, k % 1000 FROM generate_series({first}, {first + 4999}) AS k")


def wait_until_rolled_back_in_one_try(cluster):
    deadline = time.monotonic() + 60
    while True:
        log = cluster[0].log()
        assert "a staged write is not rolled back yet" not in log
        if "rolled back a staged write" in log:
            return
        assert time.monotonic() < deadline
        time.sleep(0.1)


# A deletion is staged only above a share of the memory.
@pytest.mark.parametrize(("memory", "rows"), [("320MiB", 75_000), TOO_LITTLE])
def test_a_staged_deletion_and_its_rollback_fit_in_a_small_node(start_cluster, memory, rows):
    cluster = start_cluster(nodes=2, workers=2, flags=["--memory", memory])
    with cluster[0].connect() as db:
        fill(db, rows)
        with db.transaction(force_rollback=True):
            try:
                assert db.execute("DELETE FROM t WHERE k % 3 = 0").rowcount == rows // 3
            except errors.OutOfMemory as error:
                raise KnownIssue from error
    wait_until_rolled_back_in_one_try(cluster)
    assert cluster[1].sql("SELECT count(*) FROM t") == [(rows,)]


@contextlib.contextmanager
def memory_of_statements_taken(node):
    """Opens transactions that each hold a few megabytes, until the node refuses one."""
    with contextlib.ExitStack() as hoarders:
        with pytest.raises(errors.OutOfMemory):
            for _ in range(200):
                hoarder = hoarders.enter_context(contextlib.closing(node.connect()))
                hoarder.execute("BEGIN")
                for _ in range(8):
                    hoarder.execute("INSERT INTO notes SELECT repeat(md5(random()::TEXT), 32) FROM generate_series(1, 500)")
        yield


def test_a_rollback_needs_none_of_the_memory_for_statements(start_cluster):
    cluster, rows = start_cluster(nodes=2, workers=2, flags=["--memory", "320MiB"]), 75_000
    with cluster[0].connect() as db:
        fill(db, rows)
        db.execute("CREATE TABLE notes (note TEXT)")
        db.execute("BEGIN; DELETE FROM t WHERE k % 3 = 0")
        with memory_of_statements_taken(cluster[0]):
            db.execute("ROLLBACK")
            wait_until_rolled_back_in_one_try(cluster)
    assert cluster[1].sql("SELECT count(*) FROM t") == [(rows,)]
