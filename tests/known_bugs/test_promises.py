"""Known issues in which a promise is kept only in part. Each test is expected to fail, and the README describes it."""

import os
import time

import numpy as np
import pyarrow as pa
from harness import Producer, eventually
from harness.faults import with_failing_snapshots_switch, with_slow_disk_switch
from harness.known import KnownIssue, known_issue, known_outage
from harness.scales import Scales
from test_state import assert_shrinks

pytestmark = known_issue

TABLE = "CREATE TABLE t (s TEXT)"


def test_writes_go_on_while_every_sync_takes_three_seconds(start_cluster):
    cluster = start_cluster(workers=1)
    switches = [with_slow_disk_switch(node, seconds=3) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql(TABLE)
    for switch in switches:
        switch.touch()
    # One may be lucky, and meet no other sync on its way.
    acknowledged = 0
    try:
        for _ in range(5):
            with known_outage():
                cluster[0].sql("INSERT INTO t VALUES ('a')")
            acknowledged += 1
    finally:
        for switch in switches:
            switch.unlink()
        ((rows,),) = eventually(lambda: cluster[0].sql("SELECT count(*) FROM t"))
        assert acknowledged <= rows <= min(acknowledged + 1, 5)


def test_a_restarted_nodes_copies_become_whole_while_no_snapshot_can_be_finished(start_cluster):
    cluster = start_cluster(workers=1)
    switches = [with_failing_snapshots_switch(node) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql(TABLE)
    for switch in switches:
        switch.touch()
    cluster[2].kill()
    cluster[0].sql("INSERT INTO t VALUES ('a')")
    cluster[2].start()
    cluster.wait_ready()
    time.sleep(10)
    short = cluster[0].status()["shards_short_of_copies"]
    for switch in switches:
        switch.unlink()
    assert cluster.wait_whole()[2].sql("SELECT * FROM t") == [("a",)]
    if short:
        raise KnownIssue(f"{short} shards were short of copies, for want of a few ticks")


def test_a_disk_stays_within_3x_while_a_small_table_is_rewritten_as_fast_as_it_can_be(
    start_cluster,
):
    cluster = start_cluster(nodes=2, workers=1, flags=["--copies", 2, "--memory", "2GiB"])
    scales, lot_rows, lots = Scales(cluster), 1000, 16
    cluster[0].sql("CREATE TABLE notes (id BIGINT NOT NULL, body TEXT) WITH (key = 'id')")
    bodies = pa.array([os.urandom(2000).hex() for _ in range(lot_rows)])

    def lot(number, diff):
        ids = np.arange(lot_rows) + number * lot_rows
        return pa.record_batch({"id": ids, "body": bodies, "_diff": [diff] * lot_rows})

    with scales.heaviest() as heaviest, Producer(cluster[0], "notes") as producer:
        for number in range(5 * lots):
            old = [lot(number - lots, -1)] if number >= lots else []
            producer.write(number + 1, pa.concat_batches([lot(number, 1), *old]))
    assert_shrinks(scales, {"notes": lots * lot_rows})
    lives = scales.live({"notes": lots * lot_rows})
    disk_over_live = max(live.ratios(weight)[2] for live, weight in zip(lives, heaviest))
    assert cluster[0].sql("SELECT count(*), min(id) FROM notes") == [(lots * lot_rows, 4 * lots * lot_rows)]
    # Nine times the live size is sent, and each update may be both in the log and in a snapshot.
    assert disk_over_live <= 2 * 9
    if disk_over_live > 3:
        raise KnownIssue(f"a disk held {disk_over_live:.1f} times its live size")
