"""Tables and views that are larger than memory: every answer is right, through failures, and no node passes its limit."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import Producer, Subscriber, eventually
from harness.faults import preload
from harness.observed import is_awaited
from harness.scales import MIB
from harness.spilling import (
    BATCH_ROWS,
    DIGEST,
    GROUPS,
    LIMIT_MIB,
    TABLE,
    batch,
    digest,
    node_with_slow_reads,
    write,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def start_small(start_cluster):
    clusters = []

    def start(nodes):
        flags = ["--copies", min(nodes, 2), "--memory", f"{LIMIT_MIB}MiB"]
        clusters.append(start_cluster(nodes=nodes, workers=1, flags=flags))
        clusters[-1][0].sql(TABLE)
        return clusters[-1]

    yield start
    print("peaks, MiB:", peaks := [node.peak_memory_bytes() // MIB for node in clusters[-1].running()])
    assert max(peaks) < LIMIT_MIB


def scratch_files(node):
    return list((node.dir / "scratch").glob("*"))


def cold_bytes(node):
    (own,) = [other for other in node.status()["nodes"] if other["address"] == node.address]
    return sum(worker["cold_bytes"] for worker in own["workers"])


# Each of its twelve upserts reads the whole table, which takes up to 45 s on a saturated disk.
@pytest.mark.timeout(900)
def test_a_table_larger_than_memory_is_looked_up_replaced_joined_and_dropped(start_small):
    (node,) = start_small(1).nodes
    write(node, map(batch, range(120)))
    assert node.sql(DIGEST.format("t")) == digest(map(batch, range(120)))
    assert cold_bytes(node) > 250 * MIB
    for number in range(0, 120, 7):
        assert node.sql(f"SELECT h FROM t WHERE id = {number * BATCH_ROWS + 5}") == [(batch(number)["h"][5],)]
        page = f"SELECT h FROM t WHERE id > {number * BATCH_ROWS + 5} ORDER BY id LIMIT 3"
        assert node.sql(page) == [(it,) for it in batch(number)["h"][6:9]]
    assert node.sql("SELECT min(id), max(id) FROM t") == [(0, 120 * BATCH_ROWS - 1)]
    assert node.status()["nodes"][0]["ranges"] > 0

    node.sql("CREATE TABLE watched (g BIGINT NOT NULL)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT g, count(*) AS n, max(a) AS top FROM t JOIN watched USING (g) GROUP BY g")
    write(node, (batch(number, 1) for number in range(0, 120, 10)))
    latest = [batch(number, int(number % 10 == 0)) for number in range(120)]
    with Subscriber(node, "SELECT * FROM v") as subscriber, Producer(node, "watched") as producer:
        top = max(rows["a"][rows["g"] == 7].max() for rows in latest)
        assert subscriber.through(producer.write(1, {"g": [7]})["time"]) == {(7, 120 * BATCH_ROWS // GROUPS, top): 1}
    assert node.sql(DIGEST.format("t")) == digest(latest)

    node.sql("DROP TABLE t CASCADE")
    eventually(lambda: not scratch_files(node))


@pytest.mark.parametrize("beside", ["nothing", "a transaction"])
def test_upserts_of_rows_on_a_slow_disk_do_not_stop_the_ticks(lone_node, beside):
    node, slow = node_with_slow_reads(lone_node)
    with ThreadPoolExecutor() as pool, node.connect() as holder:
        if beside == "a transaction":
            holder.execute("BEGIN; DELETE FROM t WHERE id = -1")
        upserts = pool.submit(write, node, [batch(0, 1)])
        # All its reads would take minutes. This is well over what a request waits for a tick.
        end = time.monotonic() + 20
        while not upserts.done() and time.monotonic() < end:
            node.sql("INSERT INTO other VALUES (1)")
        slow.unlink()
        upserts.result()
        holder.execute("ROLLBACK")
    assert node.sql(DIGEST.format("t")) == digest(batch(number, int(number == 0)) for number in range(50))


def test_upserts_of_rows_on_another_nodes_slow_disk_do_not_stop_the_ticks(start_small):
    cluster = start_small(2)
    node, slow = cluster[0], cluster[1].dir.with_suffix(".slow")
    preload(cluster[1], "slow_reads.c", f"SLOW_READS={slow}")
    cluster.restart_all().wait_settled()
    node.sql("CREATE TABLE other (n INT)")
    write(node, map(batch, range(100)))
    slow.touch()
    with ThreadPoolExecutor() as pool:
        upserts = pool.submit(write, node, [batch(0, 1)])
        end = time.monotonic() + 20
        while not upserts.done() and time.monotonic() < end:
            node.sql("INSERT INTO other VALUES (1)")
        slow.unlink()
        upserts.result()
    assert node.sql(DIGEST.format("t")) == digest(batch(number, int(number == 0)) for number in range(100))


def test_upserts_are_not_cut_into_hundreds_of_parts_because_the_disk_was_slow_for_a_moment(lone_node):
    node, slow = node_with_slow_reads(lone_node)

    def ticks():
        return node.status()["nodes"][0]["ticks"]

    with ThreadPoolExecutor() as pool:
        upserts = pool.submit(write, node, [batch(0, 1)])
        eventually(lambda: is_awaited(node, "t") or upserts.done(), 60)
        time.sleep(2)
        slow.unlink()
        before = ticks()
        upserts.result()
    assert ticks() - before < 300


def test_a_cluster_with_more_rows_than_memory_outlives_a_machine_and_a_cold_start(start_small):
    cluster = start_small(3)
    cluster[0].sql("CREATE MATERIALIZED VIEW v (n, a, h) AS " + DIGEST.format("t"))
    write(cluster[0], map(batch, range(200)))
    cluster[2].kill()
    eventually(lambda: cluster[0].sql("SELECT 1 FROM v"))
    write(cluster[0], [batch(200)])
    expected = digest(map(batch, range(201)))
    assert cluster[1].sql("SELECT * FROM v") == cluster[1].sql(DIGEST.format("t")) == expected
    assert max(node.peak_memory_bytes() for node in cluster.running()) < LIMIT_MIB * MIB
    cluster.restart_all()
    assert cluster[2].sql("SELECT * FROM v") == eventually(lambda: cluster[2].sql(DIGEST.format("t"))) == expected


@pytest.mark.parametrize("harm", ["changed", "deleted"])
def test_scratch_files_that_are_damaged_cost_no_row(start_small, harm):
    (node,) = start_small(1).nodes
    write(node, map(batch, range(50)))
    node.pause()
    assert scratch_files(node)
    for path in scratch_files(node):
        if harm == "deleted":
            path.unlink()
        else:
            with path.open("r+b") as file:
                file.seek(path.stat().st_size // 2)
                file.write(b"not what was written")
    node.resume()
    assert eventually(lambda: node.sql(DIGEST.format("t"))) == digest(map(batch, range(50)))
    assert "holds some of its rows is damaged" in node.log()


def test_rows_come_back_into_memory_once_there_is_room(start_small):
    (node,) = start_small(1).nodes
    write(node, map(batch, range(50)))
    assert cold_bytes(node) > 0
    write(node, (batch(number) | {"_diff": np.full(BATCH_ROWS, -1)} for number in range(5, 50)))
    eventually(lambda: cold_bytes(node) == 0 and not scratch_files(node), 120)
    assert node.sql(DIGEST.format("t")) == digest(map(batch, range(5)))


def test_a_window_whose_state_is_partly_on_disk_follows_changes(start_small):
    (node,) = start_small(1).nodes
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT *, id - lag(id) OVER w AS step, max(g) OVER w AS top FROM t WINDOW w AS (ORDER BY id)")
    for number in range(20):
        write(node, [batch(number)])
        node.sql("SELECT id FROM v LIMIT 1")
    eventually(lambda: cold_bytes(node) > 50 * MIB)
    node.sql(f"DELETE FROM t WHERE id IN {tuple(range(5000, 20 * BATCH_ROWS, 10_000))}")
    steps = node.sql(f"SELECT step, count(*) FROM v WHERE top = {GROUPS - 1} GROUP BY 1 ORDER BY 1")
    assert steps == [(1, 20 * BATCH_ROWS - (GROUPS - 1) - 200), (2, 100)]
