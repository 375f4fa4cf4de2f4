"""A known issue in which a statement waits for too long. No answer is wrong."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from audit.liveness import WAIT_S
from harness.known import KnownIssue, known_issue
from harness.network import Network, in_namespace

pytestmark = known_issue

TELLERS = 48


@in_namespace
def test_no_statement_waits_long_for_a_lock_beside_a_distant_node(request, tmp_path, start_cluster):
    cluster = start_cluster(workers=1, network=Network(), flags=["--insecure"])
    cluster[0].sql("CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (0)")

    def seconds_to_lock(_):
        with contextlib.closing(cluster[0].connect()) as connection:
            start = time.monotonic()
            with contextlib.suppress(psycopg.OperationalError):
                connection.execute("UPDATE t SET n = n + 1")
            return time.monotonic() - start

    with cluster.network.delayed(1, 0.15), ThreadPoolExecutor(TELLERS) as pool:
        longest_s = max(pool.map(seconds_to_lock, range(TELLERS)))
    if longest_s > WAIT_S:
        raise KnownIssue(f"a statement waited {longest_s:.0f} s")
