"""Writes go on beside a very slow disk that can't be left out, and a busy disk is not taken for a failing one."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import eventually
from harness.faults import with_slow_disk_switch

# A checkpoint is due after 30 s, and its files need dozens of syncs.
LASTS_S = 50
FAILING_SYNC_MS = 750


def test_writes_go_on_through_a_checkpoint_while_one_of_two_disks_takes_a_second_to_sync(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    switches = {node.address: with_slow_disk_switch(node) for node in cluster.nodes}
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (s TEXT)")
    # A follower's slow answers can cost the leader its term, which is a known issue.
    switch = switches[cluster[0].status()["coordinator"]]
    switch.touch()
    end = time.monotonic() + LASTS_S

    def write(node):
        acknowledged = 0
        while time.monotonic() < end:
            node.sql("INSERT INTO t VALUES ('a')")
            acknowledged += 1
        return acknowledged

    with ThreadPoolExecutor() as pool:
        acknowledged = sum(pool.map(write, cluster.nodes))
    switch.unlink()
    assert cluster[0].sql("SELECT count(*) FROM t") == [(acknowledged,)]


def test_the_copying_for_a_join_does_not_make_disks_seem_to_fail(start_cluster):
    cluster = start_cluster()
    switches = [with_slow_disk_switch(node, seconds=0.25) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t AS SELECT generate_series(1, 10000) AS n")
    for switch in switches:
        switch.touch()
    cluster.add_node()
    worst_ms = []
    for _ in range(120):
        time.sleep(0.25)
        worst_ms.append(max(node["measurements"]["sync_ms"] for node in cluster[0].status()["nodes"]))
    assert max(worst_ms) >= 200
    # The real disk underneath may stall now and then.
    assert sum(ms > FAILING_SYNC_MS for ms in worst_ms) < len(worst_ms) / 4, worst_ms


def test_writes_go_on_as_a_node_joins_while_every_sync_takes_a_second(start_cluster):
    cluster = start_cluster()
    switches = [with_slow_disk_switch(node) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (s TEXT)")
    for switch in switches:
        switch.touch()
    cluster.add_node()
    joined = served = time.monotonic()
    while served < joined + 60:
        with contextlib.suppress(psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown):
            cluster[0].sql("INSERT INTO t VALUES ('a')")
            served = time.monotonic()
        assert time.monotonic() < served + 30, "no write succeeded for 30 s"
    assert [node["up"] for node in cluster[0].status()["nodes"]] == [True] * 4


def longest_wait_for_a_write(node, seconds, limit_s):
    """Writes single rows for `seconds`, and gives up once none has succeeded for `limit_s`."""
    began = served = time.monotonic()
    longest_s = 0
    while served < began + seconds and longest_s < limit_s:
        since = served
        with contextlib.suppress(psycopg.errors.CannotConnectNow, psycopg.errors.StatementCompletionUnknown):
            node.sql("INSERT INTO t VALUES ('a')")
            served = time.monotonic()
        longest_s = max(longest_s, time.monotonic() - since)
    return longest_s


def test_writes_go_on_after_a_join_among_slow_disks_though_one_is_quick_for_a_moment(start_cluster):
    cluster = start_cluster()
    switches = {node: with_slow_disk_switch(node) for node in cluster.nodes}
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (s TEXT)")
    for switch in switches.values():
        switch.touch()
    follower = next(node for node in cluster.nodes if node.address != cluster[0].status()["coordinator"])

    def sync_ms():
        nodes = cluster[0].status()["nodes"]
        return next(node["measurements"]["sync_ms"] for node in nodes if node["address"] == follower.address)

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(longest_wait_for_a_write, cluster[0], 45, 25)
        cluster.add_node()
        eventually(lambda: len(cluster[0].status()["nodes"]) == 4)
        switches[follower].unlink()
        eventually(lambda: sync_ms() < 500)
        switches[follower].touch()
        assert writing.result() < 25
