"""Known issues in which a cluster stops serving though it need not. Nothing is lost in any of them.

Each test in this folder is expected to fail, and the README describes it. Many fill memory or hold cores, so `./test` runs them after
all the others. Some depend on timing, so one that passes fails nothing.
"""

import contextlib
import os
import threading
import time

import psycopg
import pytest
from test_limits import LIMIT_MIB, TABLE, fill

# Inside a namespace the failure must count, or the process outside would see a pass.
pytestmark = pytest.mark.xfail("DELTRIE_TEST_IN_NAMESPACE" not in os.environ, reason="a known issue")


def succeeds(nodes, statement, seconds):
    """Whether `statement` succeeds on one of `nodes` in that time."""
    done, deadline = threading.Event(), time.monotonic() + seconds

    def keep_trying(node):
        while time.monotonic() < deadline and not done.wait(0.1):
            with contextlib.suppress(psycopg.Error):
                node.sql(statement)
                done.set()

    for node in nodes:
        threading.Thread(target=keep_trying, args=[node], daemon=True).start()
    return done.wait(seconds)


def test_reads_go_on_after_one_failure_of_a_full_cluster(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    cluster[0].sql(f"{TABLE}; CREATE TABLE other (x INT)")
    fill(cluster[0], "memory")
    cluster[2].kill()
    assert succeeds(cluster.running(), "SELECT * FROM other", 35), cluster[0].status()["waiting"]
