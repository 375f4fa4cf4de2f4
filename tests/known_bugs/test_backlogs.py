"""A node queues its producers' batches by bytes, and not by time. So too much input does more than slow them."""

import concurrent.futures
import functools
import itertools

import numpy as np
import pyarrow as pa
from harness import Producer
from harness.faults import preload
from harness.known import known_error, known_issue, until_stopped
from harness.memory import texts
from pyarrow import flight

pytestmark = known_issue

BATCHES_AHEAD = 400


def flood(node, batches):
    """Sends as fast as it is let, until its stream fails."""
    with Producer(node, "t") as producer:
        for seq in itertools.count(1):
            producer.send(seq, batches[seq % len(batches)])
            if seq > BATCHES_AHEAD:
                producer.ack()


def floods(nodes, batches):
    return [functools.partial(flood, node, batches) for node in nodes]


def create_costly_table(node):
    """Returns batches of narrow rows with several indexes, so that a worker's queue holds many seconds of them."""
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, a SMALLINT, b SMALLINT)")
    node.sql(";".join(f"CREATE INDEX ON t ({key})" for key in ("a", "b", "a, b", "b, a", "a, id", "b, id")))
    draw = functools.partial(np.random.default_rng(1).integers, size=40_000)
    kinds = {"id": (500_000, np.int32), "a": (30_000, np.int16), "b": (30_000, np.int16)}
    return [pa.record_batch({name: draw(end, dtype=kind) for name, (end, kind) in kinds.items()}) for _ in range(50)]


def expect_no_stream_to_end(producers, seconds):
    ended, _ = concurrent.futures.wait(producers, seconds, concurrent.futures.FIRST_COMPLETED)
    with known_error(flight.FlightUnavailableError):
        for producer in ended:
            producer.result()


def test_a_short_transaction_on_another_table_commits_beside_a_producer_at_full_speed(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    node.sql("CREATE TABLE account (id INT PRIMARY KEY, n INT); INSERT INTO account VALUES (1, 0), (2, 0)")

    def transfer():
        with node.connect() as db, db.transaction():
            db.execute("UPDATE account SET n = n + 1 WHERE id = 1")
            db.execute("UPDATE account SET n = n - 1 WHERE id = 2")

    with until_stopped(cluster, *floods([node], create_costly_table(node))) as producers:
        expect_no_stream_to_end(producers, 5)
        with until_stopped(cluster, transfer) as (transaction,), known_error(TimeoutError):
            transaction.result(5)


def test_producers_on_surviving_nodes_see_only_a_pause_when_they_have_a_backlog(start_cluster):
    cluster = start_cluster(workers=1)
    with until_stopped(cluster, *floods(cluster.nodes[:2], create_costly_table(cluster[0]))) as producers:
        expect_no_stream_to_end(producers, 14)
        cluster[2].pause()
        expect_no_stream_to_end(producers, 6)


def test_input_beyond_what_the_disks_can_write_only_slows_the_producers(start_cluster):
    cluster = start_cluster(workers=1)
    for node in cluster.nodes:
        preload(node, "capped_disk.c")
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (note TEXT)")
    batches = [pa.record_batch({"note": texts(2000, 200)}) for _ in range(200)]
    with until_stopped(cluster, *floods(cluster.nodes, batches)) as producers:
        expect_no_stream_to_end(producers, 40)
