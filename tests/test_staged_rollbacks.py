"""Large deletions on nodes with little memory."""

import re
import time

import pytest
from harness.known import KnownIssue, known_issue
from psycopg import errors

# See journal/bugs/bug-new-a-staged-deletion-lacks-memory-on-a-small-node.md.
TOO_LITTLE = pytest.param("256MiB", 60_000, marks=known_issue)


# A deletion is staged only above a share of the memory.
@pytest.mark.parametrize(("memory", "rows"), [("320MiB", 75_000), TOO_LITTLE])
def test_a_staged_deletion_and_its_rollback_fit_in_a_small_node(start_cluster, memory, rows):
    cluster = start_cluster(nodes=2, workers=2, flags=["--memory", memory])
    with cluster[0].connect() as db:
        padding = ", ".join(f"c{n} BIGINT DEFAULT 7" for n in range(120))
        db.execute(f"CREATE TABLE t (k BIGINT, g BIGINT, {padding}) WITH (key = 'k'); CREATE INDEX ON t (g)")
        for first in range(0, rows, 5000):
            db.execute(f"INSERT INTO t (k, g) SELECT k, k % 1000 FROM generate_series({first}, {first + 4999}) AS k")
        with db.transaction(force_rollback=True):
            try:
                assert db.execute("DELETE FROM t WHERE k % 3 = 0").rowcount == rows // 3
            except errors.OutOfMemory as error:
                raise KnownIssue from error
    deadline = time.monotonic() + 60
    while "rolled back a staged write" not in (log := cluster.logs()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert cluster[1].sql("SELECT count(*) FROM t") == [(rows,)]
    if retries := re.findall("a staged write is not rolled back yet.*", log):
        assert all("needs more memory than this node can spare" in retry for retry in retries), retries
        raise KnownIssue(retries)
