"""A known issue of large deletions on nodes with little memory."""

import time

from harness.known import KnownIssue, known_issue
from psycopg import errors

pytestmark = known_issue


def test_a_staged_deletion_and_its_rollback_fit_in_a_small_node(start_cluster):
    cluster = start_cluster(nodes=2, workers=2, flags=["--memory", "256MiB"])
    with cluster[0].connect() as db:
        padding = ", ".join(f"c{n} BIGINT DEFAULT 7" for n in range(120))
        db.execute(f"CREATE TABLE t (k BIGINT, g BIGINT, {padding}) WITH (key = 'k'); CREATE INDEX ON t (g)")
        for first in range(0, 60_000, 5000):
            db.execute(f"INSERT INTO t (k, g) SELECT k, k % 1000 FROM generate_series({first}, {first + 4999}) AS k")
        try:
            with db.transaction(force_rollback=True):
                assert db.execute("DELETE FROM t WHERE k % 3 = 0").rowcount == 20_000
        except errors.OutOfMemory as error:
            assert cluster[1].sql("SELECT count(*) FROM t") == [(60_000,)]
            raise KnownIssue("the deletion lacked memory") from error
    deadline = time.monotonic() + 60
    while "rolled back a staged write" not in (log := cluster.logs()):
        if "a staged write is not rolled back yet" in log:
            raise KnownIssue("the rollback lacked memory, and writers of the table wait")
        assert time.monotonic() < deadline
        time.sleep(0.1)
    assert cluster[1].sql("SELECT count(*) FROM t") == [(60_000,)]
