"""Known issues in which a cluster stops serving though it need not. Nothing is lost in any of them.

Each test in this folder is expected to fail, and the README describes it. Many fill memory or hold cores, so `./test` runs them after
all the others. Some depend on timing, so one that passes fails nothing.
"""

import threading
import time

import psycopg
from harness import eventually
from harness.known import KnownIssue, known_issue
from test_limits import BATCH_ROWS, LIMIT_MIB, TABLE, fill

pytestmark = known_issue


def succeeds(nodes, statement, seconds):
    """Whether `statement` succeeds on one of `nodes` in that time. It may fail only for an outage, or for want of memory."""
    done, deadline, errors = threading.Event(), time.monotonic() + seconds, []

    def keep_trying(node):
        while time.monotonic() < deadline and not done.wait(0.1):
            try:
                node.sql(statement)
                done.set()
            except psycopg.Error as error:
                errors.append(error)

    for node in nodes:
        threading.Thread(target=keep_trying, args=[node], daemon=True).start()
    has_succeeded = done.wait(seconds)
    assert not [error for error in errors if error.sqlstate not in ("57P03", "53200")]
    return has_succeeded


def test_reads_go_on_after_one_failure_of_a_full_cluster(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    cluster[0].sql(f"{TABLE}; CREATE TABLE other (x INT)")
    batches = fill(cluster[0], "memory")
    cluster[2].kill()
    if not succeeds(cluster.running(), "SELECT * FROM other", 35):
        assert any("recovery doesn't fit" in node.log() for node in cluster.running()), cluster[0].status()["waiting"]
        for node in cluster.nodes:
            node.flags[node.flags.index("--memory") + 1] = "2GiB"
        cluster.restart_all()
        assert eventually(lambda: cluster[0].sql("SELECT count(*) FROM t")) == [(batches * BATCH_ROWS,)]
        raise KnownIssue("the survivors wait for memory")
