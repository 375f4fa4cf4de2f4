"""Slow ticks make a queue for a lock slow, but no statement waits for longer than is promised."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from audit.liveness import WAIT_S
from harness import eventually
from harness.network import Network, in_namespace
from harness.observed import is_awaited

TELLERS = 48


@in_namespace
def test_no_statement_waits_long_for_a_lock_beside_a_distant_node(request, tmp_path, start_cluster):
    cluster = start_cluster(workers=1, network=Network(), flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (0)")

    def increment(_):
        with contextlib.closing(cluster[0].connect()) as connection:
            start, outcome = time.monotonic(), "done"
            try:
                connection.execute("UPDATE t SET n = n + 1")
            except psycopg.OperationalError as error:
                outcome = error.sqlstate
            return time.monotonic() - start, outcome

    with cluster.network.delayed(1, 0.15), ThreadPoolExecutor(TELLERS) as pool:
        waits_s, outcomes = zip(*pool.map(increment, range(TELLERS)), strict=True)
    assert max(waits_s) <= WAIT_S
    assert set(outcomes) <= {"done", "57P03", "40001", "40003"}
    ((total,),) = cluster[0].sql("SELECT n FROM t")
    assert 0 <= total - outcomes.count("done") <= outcomes.count("40003")


def test_a_commit_that_writes_two_tables_keeps_its_place_in_the_queue(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(";".join(f"CREATE TABLE {name} AS SELECT 0 AS n" for name in "abc"))
    with ThreadPoolExecutor() as pool, node.connect() as writer, node.connect() as later, node.connect() as first:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM a; UPDATE a SET n = 1; UPDATE b SET n = 1")
        first.execute("BEGIN; LOCK TABLE a")
        commit = pool.submit(writer.execute, "COMMIT")
        eventually(lambda: is_awaited(node, "b"))
        locking = pool.submit(later.execute, "BEGIN; SELECT * FROM a, c FOR UPDATE")
        eventually(lambda: is_awaited(node, "c"))
        # A request for tables that it may only read would have left by then.
        time.sleep(1)
        first.execute("ROLLBACK")
        locking.result()
        assert later.execute("SELECT n FROM a").fetchall() == [(1,)]
        commit.result()
