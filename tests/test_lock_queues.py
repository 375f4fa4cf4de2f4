"""Slow ticks make a queue for a lock slow, but no statement waits for longer than is promised."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from audit.liveness import WAIT_S
from harness.network import Network, in_namespace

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
