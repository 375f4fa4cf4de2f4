"""Disks stay within three times their live size, however fast rows are replaced."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from harness import Producer, Subscriber, eventually
from harness.faults import preload
from harness.observed import assert_shrinks
from harness.scales import DISK_SLACK, Scales, disk_bytes

LOT_ROWS, LOTS = 1000, 16
ROWS = LOTS * LOT_ROWS
BODIES = pa.array([random.Random(row).randbytes(2000).hex() for row in range(LOT_ROWS)])
TABLES = {
    "signed": "CREATE TABLE notes (id BIGINT NOT NULL, body TEXT) WITH (key = 'id')",
    "upserts": "CREATE TABLE notes (place BIGINT PRIMARY KEY, id BIGINT NOT NULL, body TEXT)",
}


def lot(number, diff=1):
    return pa.record_batch({"id": np.arange(LOT_ROWS) + number * LOT_ROWS, "body": BODIES, "_diff": [diff] * LOT_ROWS})


def replacement(kind, number):
    """Adds a lot in place of the oldest."""
    if kind == "upserts":
        places = pa.array(np.arange(LOT_ROWS) + number % LOTS * LOT_ROWS)
        return lot(number).drop_columns("_diff").append_column("place", places)
    return pa.concat_batches([lot(number), *([lot(number - LOTS, -1)] if number >= LOTS else [])])


def peak_disk_bytes(cluster, done):
    peak = 0
    while not done.wait(0.05):
        peak = max(peak, *map(disk_bytes, cluster.nodes))
    return peak


@pytest.mark.parametrize("kind", TABLES)
def test_a_disk_stays_within_3x_while_a_small_table_is_rewritten_as_fast_as_it_can_be(start_cluster, kind):
    cluster = start_cluster(nodes=2, workers=1, flags=["--copies", 2, "--memory", "2GiB"])
    scales, done, started = Scales(cluster), threading.Event(), time.monotonic()
    cluster[0].sql(TABLES[kind])
    with ThreadPoolExecutor(1) as pool, Producer(cluster[0], "notes") as producer:
        peak = pool.submit(peak_disk_bytes, cluster, done)
        try:
            for number in range(5 * LOTS):
                producer.write(number + 1, replacement(kind, number))
        finally:
            done.set()
    taken_s = time.monotonic() - started
    assert_shrinks(scales, {"notes": ROWS})
    assert cluster[0].sql("SELECT count(*), min(id) FROM notes") == [(ROWS, 4 * ROWS)]
    disk_over_live = (peak.result() - DISK_SLACK) / scales.live({"notes": ROWS})[0].copies
    print(f"the load took {taken_s:.1f} s, and a disk held {disk_over_live:.2f} times its live size")
    assert disk_over_live <= 3


def test_snapshots_under_such_churn_keep_what_a_subscriber_needs_to_resume(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "2GiB"])
    cluster[0].sql(TABLES["signed"])
    query, steps = "SELECT id FROM notes WHERE id % 100 = 0", 6
    with Producer(cluster[0], "notes") as producer:
        producer.write(1, lot(0))
        with Subscriber(cluster[2], query) as subscriber:
            subscriber.next()
        for number in range(1, steps + 1):
            last = producer.write(number + 1, pa.concat_batches([lot(number), lot(number - 1, -1)]))
    eventually(lambda: all(any(node.dir.glob("tables/*.snapshot")) for node in cluster.nodes))
    cluster[2].kill()
    with Subscriber(cluster[0], query, after=subscriber.time) as resumed:
        heard = []
        while resumed.time < last["time"]:
            heard += resumed.next().items()
    added = [((id,), 1) for id in range(LOT_ROWS, (steps + 1) * LOT_ROWS, 100)]
    assert sorted(heard) == sorted(added + [((id - LOT_ROWS,), -1) for (id,), _ in added])


def test_new_keys_pass_another_tables_churn_that_waits_for_a_checkpoint(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "2GiB"])
    (stuck := cluster[0].dir.with_suffix(".stuck")).touch()
    preload(cluster[0], "stuck_snapshots.c", f"STUCK_SNAPSHOTS={stuck}")
    node = cluster.restart_all()[0]
    node.sql(f"{TABLES['upserts']}; CREATE TABLE t (k BIGINT PRIMARY KEY, body TEXT)")
    with Producer(node, "notes") as churning, Producer(node, "t") as inserting:
        for number in range(4):
            churning.write(number + 1, replacement("upserts", number * LOTS))
        churning.send(5, replacement("upserts", 4 * LOTS))
        for number in range(3):
            last = inserting.write(number + 1, {"k": np.arange(25) + 25 * number, "body": BODIES[:25]})
        assert last["time"] < churning.ack()["time"]
    stuck.unlink()


@pytest.mark.parametrize("writer", [0, 1])
def test_churn_waits_for_a_checkpoint_though_it_all_falls_on_another_node(start_cluster, writer):
    cluster = start_cluster(nodes=2, workers=1, flags=["--copies", 2, "--memory", "2GiB"])
    stuck = cluster.dir / "stuck"
    for node in cluster.nodes:
        preload(node, "stuck_snapshots.c", f"STUCK_SNAPSHOTS={stuck}")
    node = cluster.restart_all().wait_settled()[writer]
    node.sql(f"{TABLES['upserts']}; CREATE TABLE t (n INT)")
    stuck.touch()

    def replace_the_only_row():
        return {"place": [1], "id": [1], "body": [random.randbytes(1 << 20).hex()]}

    with Producer(node, "notes") as churning, Producer(node, "t") as inserting:
        for number in range(1, 9):
            churning.send(number, replace_the_only_row())
            time.sleep(1)
            inserted = inserting.write(number, {"n": [number]})
            if has_waited := inserted["time"] < churning.ack()["time"]:
                break
    stuck.unlink()
    assert has_waited
