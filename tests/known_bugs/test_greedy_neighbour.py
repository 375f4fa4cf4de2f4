"""A known issue of statements that share a node's memory for queries."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness.known import KnownIssue, known_issue

pytestmark = known_issue

GREEDY = "SELECT array_agg(g::text) FROM generate_series(1, 2000000000) g"
MODEST = "SELECT count(DISTINCT g) FROM generate_series(1, 200000) g"


def test_a_modest_query_is_answered_while_a_greedy_one_reaches_the_limit(start_cluster):
    (node,) = start_cluster(nodes=1, workers=2, flags=["--copies", 1, "--memory", "384MiB"]).nodes
    assert node.sql(MODEST) == [(200_000,)]

    def be_greedy():
        for _ in range(10):
            with pytest.raises(psycopg.errors.OutOfMemory):
                node.sql(GREEDY)

    refusals = 0
    with ThreadPoolExecutor() as pool:
        greedy = pool.submit(be_greedy)
        while not greedy.done():
            try:
                assert node.sql(MODEST) == [(200_000,)]
            except psycopg.errors.OutOfMemory:
                refusals += 1
        greedy.result()
    if refusals:
        raise KnownIssue(f"the modest query was refused {refusals} times")
