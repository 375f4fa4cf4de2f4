"""A sink into PostgreSQL waits for a backend that has frozen within a statement, and keeps its locks."""

import contextlib
import os
import signal

from harness import eventually
from harness.known import KnownIssue, certain_known_issue
from harness.postgres_sink import WAITING, node, server, start  # noqa: F401


@certain_known_issue
def test_a_sink_gives_up_a_backend_that_has_frozen_within_a_statement(node, server):  # noqa: F811
    start(node, server)
    with contextlib.closing(server.connect(autocommit=False)) as holder:
        holder.execute("INSERT INTO t VALUES (1)")
        node.sql("INSERT INTO t VALUES (1)")
        [(pid,)] = eventually(lambda: server.sql(WAITING))
        os.kill(pid, signal.SIGSTOP)
    try:
        unwell = "SELECT state FROM system.sinks WHERE state IN ('stalled', 'retrying')"
        if eventually(lambda: server.sql("TABLE t") or node.sql(unwell)) == [("stalled",)]:
            raise KnownIssue
    finally:
        os.kill(pid, signal.SIGCONT)
