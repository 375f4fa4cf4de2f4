"""A node that returns holds nobody up, and gets its producers back. Generations keep what the last one had."""

import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import deltrie
import numpy as np
import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.faults import preload
from harness.shop import ROWS, Shop

pytestmark = pytest.mark.slow

LOT_ROWS = 1000
BODIES = pa.array([random.Random(row).randbytes(2000).hex() for row in range(LOT_ROWS)])


def lot(number, diff=1):
    """About 4 MB."""
    return pa.record_batch({"id": np.arange(LOT_ROWS) + number * LOT_ROWS, "body": BODIES, "_diff": [diff] * LOT_ROWS})


def with_stuck_snapshots_switch(cluster):
    """While the returned file exists, no snapshot is finished, and so no checkpoint is."""
    switch = cluster.dir / "stuck"
    for node in cluster.nodes:
        preload(node, "stuck_snapshots.c", f"STUCK_SNAPSHOTS={switch}")
    cluster.restart_all().wait_settled()
    return switch


def own_status(node):
    return next(it for it in node.status()["nodes"] if it["address"] == node.address)


def wait_ready_after(node, generation):
    eventually(lambda: (it := node.status())["ready"] and it["generation"] > generation, what="a later generation")


def wait_evicted(cluster, node):
    def is_evicted():
        status = cluster[0].status()
        return status["ready"] and not any(it["up"] for it in status["nodes"] if it["address"] == node.address)

    eventually(is_evicted, what="an eviction")


def test_a_node_that_returns_and_owns_nothing_holds_no_retraction_back(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "2GiB"])
    stuck = with_stuck_snapshots_switch(cluster)
    cluster[0].sql("CREATE TABLE notes (id BIGINT NOT NULL, body TEXT) WITH (key = 'id'); CREATE TABLE t (n INT)")
    with Producer(cluster[0], "notes") as retracting, Producer(cluster[0], "t") as inserting:
        for number in range(40):
            loaded = retracting.write(number + 1, lot(number))
        eventually(lambda: cluster[0].status()["checkpoint"] >= loaded["time"], what="a checkpoint")
        stuck.touch()
        # That is far less than a third of what is live, and more than a node with nothing live allows.
        retracting.write(41, pa.concat_batches([lot(0, -1), lot(1, -1), lot(2, -1)]))
        cluster[2].pause()
        wait_evicted(cluster, cluster[2])
        generation = cluster[0].status()["generation"]
        cluster[2].resume()
        wait_ready_after(cluster[2], generation)
        # It weighs what it owns within this time.
        time.sleep(3)
        retracting.send(42, lot(3, -1))
        time.sleep(2)
        inserted = inserting.write(1, {"n": [1]})
        assert retracting.ack()["time"] <= inserted["time"]
    stuck.unlink()


def test_a_snapshot_that_was_begun_in_one_generation_is_finished_in_the_next(start_cluster):
    cluster = start_cluster(nodes=4, workers=1)
    stuck = with_stuck_snapshots_switch(cluster)
    cluster[0].sql("CREATE TABLE notes (id BIGINT NOT NULL, body TEXT)")
    stuck.touch()
    with Producer(cluster[0], "notes") as producer:
        for number in range(4):
            producer.write(number + 1, lot(number))
    (draft,) = eventually(lambda: list(cluster[0].dir.glob("tables/*.partial")), what="a snapshot")
    for _ in range(2):
        generation = cluster[0].status()["generation"]
        cluster[3].restart()
        wait_ready_after(cluster[0], generation)
    time.sleep(2)
    # The first node has the first shard, so it would begin no other before that.
    # Ticks that it fetches for a repair have drafts too, but those end, and no snapshot's can.
    eventually(lambda: list(cluster[0].dir.glob("tables/*.partial")) == [draft], what="the first draft alone")
    stuck.unlink()
    cluster.wait_settled()
    assert cluster[3].sql("SELECT count(*) FROM notes") == [(4 * LOT_ROWS,)]


def test_a_node_that_returns_has_read_its_shards_before_it_gets_them_all_at_once(start_cluster):
    shop = Shop(cluster := start_cluster(nodes=4, workers=1))
    before = shop.status()["generation"]
    cluster[3].kill()
    wait_evicted(cluster, cluster[3])
    shop.change()
    earlier_log = cluster[3].log()
    cluster[3].start()
    cluster.wait_settled()
    shop.check()
    (takeover,) = re.findall(r"took shards over.*", cluster[3].log().removeprefix(earlier_log))
    assert int(re.search(r"preloaded_bytes=(\d+)", takeover)[1]) > 2 * ROWS
    assert shop.status()["generation"] <= before + 4 and not shop.was_recomputed()


def test_a_node_that_is_given_shards_under_load_has_no_views_to_catch_up(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE t (n BIGINT); CREATE MATERIALIZED VIEW v AS SELECT n % 100, count(*) FROM t GROUP BY 1")
    is_over = threading.Event()

    def write():
        with deltrie.connect(cluster[0].address).producer("t", name="p") as producer:
            batches = 0
            while not is_over.is_set():
                producer.send({"n": list(range(100))})
                producer.flush()
                batches += 1
            return batches

    def has_current_views_after_joining():
        node = cluster.add_node()
        eventually(lambda: "took shards over" in node.log(), what="a move")
        return "views_behind_ms=0 " in node.log()

    with ThreadPoolExecutor() as pool:
        batches = pool.submit(write)
        try:
            # An owner that is slow to answer is not waited for. Without its answer, a tail always lacks the last tick.
            assert any(has_current_views_after_joining() for _ in range(4))
        finally:
            is_over.set()
    assert sorted(cluster[0].sql("SELECT * FROM v")) == [(n, batches.result()) for n in range(100)]


def test_a_python_producer_goes_back_to_its_first_node(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE t (n BIGINT)")
    with deltrie.connect(*(node.address for node in cluster.nodes)).producer("t", name="p") as producer:

        def writes_through(node):
            producer.send({"n": [producer.saved]})
            producer.flush()
            return node.process and own_status(node)["producers"] == 1

        (home,) = filter(writes_through, cluster.nodes)
        home.kill()
        assert any(map(writes_through, cluster.nodes))
        home.start()
        cluster.wait_ready()
        eventually(lambda: writes_through(home), what="the producer's return")
        eventually(lambda: sum(own_status(node)["producers"] for node in cluster.nodes) == 1)
    assert home.sql("SELECT count(*), count(DISTINCT n) FROM t") == [(producer.saved, producer.saved)]
