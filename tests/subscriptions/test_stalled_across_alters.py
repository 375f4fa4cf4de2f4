"""A subscriber that stalls while its view gets a successor goes on, or is told to start over."""

import time

import pytest
from harness import Subscriber, expect_status

pytestmark = pytest.mark.slow

ROWS, WRITES = 20_000, 4
# A reader's hold lapses after 20 s, and the old version is dropped some seconds later.
STALL_S = 40


def test_it_is_not_told_that_the_view_has_been_dropped(start_cluster):
    node = start_cluster(workers=1)[0]
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, s TEXT); CREATE MATERIALIZED VIEW v AS SELECT id, s || 'x' AS s FROM t")
    with Subscriber(node, "SELECT * FROM v") as subscriber:
        subscriber.next()
        for first in range(0, WRITES * ROWS, ROWS):
            node.sql(f"INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series({first + 1}, {first + ROWS}) g")
        node.sql("ALTER TABLE t ADD x INT DEFAULT 1")
        time.sleep(STALL_S)
        try:
            while len(subscriber.contents) < WRITES * ROWS:
                subscriber.next()
        except Exception:
            with expect_status("OUT_OF_RANGE"):
                raise
