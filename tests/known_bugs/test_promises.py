"""Known issues in which a promise is kept only in part. Each test is expected to fail, and the README describes it."""

import contextlib
import ctypes
import os
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.faults import with_slow_disk_switch
from harness.network import Network, in_namespace
from harness.scales import Scales

# Inside a namespace the failure must count, or the process outside would see a pass.
pytestmark = pytest.mark.xfail(
    "DELTRIE_TEST_IN_NAMESPACE" not in os.environ, reason="a known issue"
)

TABLE = "CREATE TABLE t (s TEXT)"


def write_within(seconds, node):
    eventually(
        lambda: node.sql("INSERT INTO t VALUES ('a')") is None,
        seconds,
        "an acknowledgement",
    )


@contextlib.contextmanager
def stopped_worker(node):
    """Stops the thread of the node's first worker, and no other, as a long step would."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    thread = next(
        int(task.name) for task in tasks if (task / "comm").read_text() == "worker 0\n"
    )
    ptrace = ctypes.CDLL(None).ptrace
    assert (
        ptrace(seize, thread, None, None) == ptrace(interrupt, thread, None, None) == 0
    ), "ptrace is not allowed"
    os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        # If the node has ended, it can't be waited for until this thread has been.
        if ptrace(detach, thread, None, None) != 0:
            os.waitpid(thread, any_thread)


def test_empty_seeds_that_still_have_expect_do_not_serve_in_place_of_the_old_cluster(
    start_cluster,
):
    cluster = start_cluster(nodes=2, workers=1)
    seeds, old = list(cluster.nodes), cluster.add_node()
    cluster.wait_settled()[0].sql(f"{TABLE}; INSERT INTO t VALUES ('a')")
    old.kill()
    for seed in seeds:
        seed.wipe()
    for seed in seeds:
        seed.start()
    try:
        cluster.wait_ready(seconds=30)
    except AssertionError:
        return  # To wait for the node that has the data would be right.
    assert seeds[0].sql("SELECT tablename FROM pg_tables") == [("t",)]


@in_namespace
def test_a_cut_between_two_machines_of_many_nodes_stops_writes_for_at_most_15_s(
    start_cluster, request, tmp_path
):
    network = Network()
    cluster = start_cluster(
        nodes=20,
        machines=5,
        workers=1,
        network=network,
        flags=["--insecure", "--memory", "320MiB"],
    )
    cluster[0].sql(TABLE)
    address = cluster.wait_settled()[0].status()["coordinator"]
    (coordinator,) = (node for node in cluster.nodes if node.address == address)
    machines = [cluster.nodes[first::5] for first in range(5)]
    network.cut(*[nodes for nodes in machines if coordinator not in nodes][:2])
    began = time.monotonic()
    write_within(60, coordinator)
    waited_s = time.monotonic() - began
    assert waited_s <= 15


def test_writes_go_on_while_every_sync_takes_three_seconds(start_cluster):
    cluster = start_cluster(workers=1)
    switches = [with_slow_disk_switch(node, seconds=3) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql(TABLE)
    for switch in switches:
        switch.touch()
    write_within(40, cluster[0])


@in_namespace
def test_a_cluster_with_a_large_catalog_starts_again_over_slow_links(
    start_cluster, request, tmp_path
):
    """The catalog's 3 MB take 12 s to reach a node."""
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql(TABLE)
    for number in range(30):
        cluster[0].sql(
            f"CREATE VIEW v{number} AS SELECT s FROM t WHERE s <> '{os.urandom(50_000).hex()}'"
        )
    for index, node in enumerate(cluster.nodes):
        node.kill()
        network.slow_down(index, "2mbit")
    for node in cluster.nodes:
        node.start()
    write_within(50, cluster[0])


def test_a_node_whose_worker_is_busy_does_not_show_itself_as_down(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes
    with stopped_worker(node):
        status = node.status()
    assert status["nodes"][0]["up"] or not status["ready"]


def test_metrics_are_served_while_a_worker_is_stuck(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes
    with stopped_worker(node):
        assert "deltrie_ready" in node.http("/metrics")


def test_a_disk_stays_within_3x_while_a_small_table_is_rewritten_as_fast_as_it_can_be(
    start_cluster,
):
    cluster = start_cluster(
        nodes=2, workers=1, flags=["--copies", 2, "--memory", "2GiB"]
    )
    scales, lot_rows, lots = Scales(cluster), 1000, 16
    cluster[0].sql(
        "CREATE TABLE notes (id BIGINT NOT NULL, body TEXT) WITH (key = 'id')"
    )
    bodies = pa.array([os.urandom(2000).hex() for _ in range(lot_rows)])

    def lot(number, diff):
        ids = np.arange(lot_rows) + number * lot_rows
        return pa.record_batch({"id": ids, "body": bodies, "_diff": [diff] * lot_rows})

    with scales.heaviest() as heaviest, Producer(cluster[0], "notes") as producer:
        for number in range(5 * lots):
            old = [lot(number - lots, -1)] if number >= lots else []
            producer.write(number + 1, pa.concat_batches([lot(number, 1), *old]))
    lives = scales.live({"notes": lots * lot_rows})
    disk_over_live = max(
        live.ratios(weight)[2] for live, weight in zip(lives, heaviest)
    )
    assert disk_over_live <= 3
