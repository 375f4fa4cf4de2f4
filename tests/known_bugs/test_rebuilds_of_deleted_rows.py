"""A costly view that has been emptied is built again from rows that have since been deleted."""

import contextlib
import itertools
import random
import time

import psycopg
import pytest
from harness import Producer, eventually
from harness.known import KnownIssue, known_issue
from harness.times import SLOW

ROWS = 20_000
# An emptied view is tried again after a second.
REBUILD_BEGINS_S = 6
WAIT_S = 20


@known_issue
def test_a_view_that_was_emptied_returns_soon_after_nearly_all_its_rows_are_deleted(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(f"CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT); CREATE MATERIALIZED VIEW slow AS SELECT note, {SLOW} FROM t")
    seqs = itertools.count(1)

    def rewrite():
        seq = next(seqs)
        producer.write(seq, {"id": range(ROWS), "note": [f"{seq:06}{random.randbytes(20).hex()}" for _ in range(ROWS)]})
        return node.sql("SELECT state FROM system.views WHERE name = 'slow'") == [("failed",)]

    with Producer(node, "t") as producer:
        eventually(rewrite, 120)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="can't keep up"):
        node.sql("SELECT count(*) FROM slow")
    time.sleep(REBUILD_BEGINS_S)
    node.sql("DELETE FROM t WHERE id >= 10")
    deadline = time.monotonic() + WAIT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            assert node.sql("SELECT count(*) FROM slow") == [(10,)]
            return
        time.sleep(0.2)
    raise KnownIssue("it is still being built from the deleted rows")
