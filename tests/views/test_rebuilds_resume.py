"""A view that takes longer to compute than the time between failures is finished all the same."""

import contextlib
import threading

import psycopg
import pytest
from harness import eventually

pytestmark = pytest.mark.slow

ROWS = 6_000
# Each row has a pattern of its own, which takes milliseconds to compile.
MASKED = r"regexp_replace(body, '\w{0,20}' || name, '*')"
SLOW = f"CREATE MATERIALIZED VIEW slow AS SELECT {MASKED}, id % 10, count(*) FROM notes GROUP BY 1, 2"


def arrangements(node):
    own = next(each for each in node.status()["nodes"] if each["address"] == node.address)
    return [part for worker in own["workers"] for part in worker["arrangements"]]


def built_share(node):
    """That of the slow view, as the node's own worker knows it."""
    return min((part["built_share"] for part in arrangements(node)), default=0)


def count_fresh_starts(cluster):
    return sum(node.log().count("a view is computed from its tables") for node in cluster.nodes)


def create_slow_view(node):
    with contextlib.suppress(psycopg.Error):
        node.sql(SLOW)


def test_a_new_view_is_finished_though_every_node_dies_before_it_could_be(start_cluster):
    cluster = start_cluster(nodes=3, workers=1)
    cluster[0].sql("CREATE TABLE notes (id INT PRIMARY KEY, name TEXT, body TEXT)")
    cluster[0].sql(f"INSERT INTO notes SELECT g, 'bob' || g, 'call bob' || g FROM generate_series(1, {ROWS}) g")
    without_view = len(arrangements(cluster[1]))
    threading.Thread(target=create_slow_view, args=[cluster[0]], daemon=True).start()
    eventually(lambda: len(arrangements(cluster[1])) > without_view, what="the view")

    # The first failure takes the statement's own node, and the last takes all that any node has in memory.
    failures = {0.1: cluster[0].restart, 0.3: cluster[1].restart, 0.5: cluster[2].restart, 0.7: cluster.restart_all}
    for deleted, (share, fail) in enumerate(failures.items(), start=1):
        eventually(lambda: built_share(cluster[1]) >= share, 120, "progress")
        now = cluster[1].status()["time"]
        # Any change is saved within 30 s, even if the build should have ended by now.
        cluster[1].sql(f"DELETE FROM notes WHERE id = {deleted}")
        eventually(lambda: cluster[1].status()["checkpoint"] >= now, what="a checkpoint")
        fresh_starts = count_fresh_starts(cluster)
        fail()
        cluster.wait_whole()
        assert count_fresh_starts(cluster) == fresh_starts

    expected = [("call *", rest, ROWS // 10 - (1 <= rest <= deleted)) for rest in range(10)]
    assert sorted(eventually(lambda: cluster[2].sql("SELECT * FROM slow"), 120)) == expected
