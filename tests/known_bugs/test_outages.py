"""Known issues in which a cluster stops serving though it need not. Nothing is lost in any of them.

Each test in this folder is expected to fail, and the README describes it. Many fill memory or hold cores, so `./test` runs them after
all the others. Some depend on timing, so one that passes fails nothing.
"""

import contextlib
import os
import threading
import time

import psycopg
import pytest
from harness import eventually
from harness.network import Network, in_namespace, shell
from harness.scales import MIB
from test_limits import LIMIT_MIB, TABLE, fill

# Inside a namespace the failure must count, or the process outside would see a pass.
pytestmark = pytest.mark.xfail("DELTRIE_TEST_IN_NAMESPACE" not in os.environ, reason="a known issue")

WRITE = "INSERT INTO t VALUES (0) ON CONFLICT DO NOTHING"


def succeeds(nodes, statement, seconds):
    """Whether `statement` succeeds on one of `nodes` in that time."""
    done, deadline = threading.Event(), time.monotonic() + seconds

    def keep_trying(node):
        while time.monotonic() < deadline and not done.wait(0.1):
            with contextlib.suppress(psycopg.Error):
                node.sql(statement)
                done.set()

    for node in nodes:
        threading.Thread(target=keep_trying, args=[node], daemon=True).start()
    return done.wait(seconds)


def with_rows(cluster):
    """Returns the coordinator, and the other nodes."""
    cluster[0].sql("CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 10000)")
    address = cluster.wait_settled()[0].status()["coordinator"]
    (coordinator,) = (node for node in cluster.nodes if node.address == address)
    return coordinator, [node for node in cluster.nodes if node is not coordinator]


def test_a_table_can_be_dropped_after_one_failure_of_a_full_cluster(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    cluster[0].sql(f"{TABLE}; CREATE TABLE other (x INT)")
    fill(cluster[0], "memory")
    cluster[2].kill()
    assert succeeds(cluster.running(), "DROP TABLE IF EXISTS t", 35), cluster[0].status()["waiting"]
    assert succeeds(cluster.running(), "INSERT INTO other VALUES (1)", 45), cluster[0].status()["waiting"]


@in_namespace
def test_a_coordinator_that_cannot_reach_two_nodes_gives_way(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(nodes=5, workers=1, network=network, flags=["--insecure", "--copies", 2])
    coordinator, others = with_rows(cluster)
    network.cut([coordinator], others[2:])
    assert succeeds(cluster.nodes, WRITE, 60), others[0].status()["waiting"]


@in_namespace
def test_one_of_two_sides_that_only_the_coordinator_hears_goes_on(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(nodes=5, workers=1, network=network, flags=["--insecure"])
    _, (first, second, third, fourth) = with_rows(cluster)
    network.cut([first, fourth], [second, third])
    assert succeeds(cluster.nodes, WRITE, 60)


@in_namespace
def test_the_end_of_a_broken_link_that_holds_nothing_is_left_out(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure", "--copies", 2])
    coordinator, (unreached, dying) = with_rows(cluster)
    generation = coordinator.status()["generation"]
    # Its name sorts first, so that the other end of the link is blamed.
    newcomer = cluster.add_node(machine="a")
    network.cut([newcomer], [unreached])
    # To keep it out would be right too.
    with contextlib.suppress(AssertionError):
        eventually(lambda: coordinator.status()["generation"] > generation, 10)
    dying.kill()
    assert succeeds(cluster.running(), WRITE, 60)


@in_namespace
def test_a_broken_link_that_only_reads_cross_is_handled(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(nodes=20, network=network, flags=["--insecure", "--memory", "320MiB"])
    with_rows(cluster)
    # Ticks are routed by the order of the machines' names, and never pass between these two.
    near, far = (cluster[index] for index in sorted(range(20), key=str)[5::10])
    network.cut([near], [far])
    assert succeeds([near], "SELECT count(*) FROM t", 50) or not near.status()["ready"]


@in_namespace
def test_rows_can_be_deleted_after_another_program_has_filled_the_disk(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    (disk := tmp_path / "cluster" / "node-0").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=160m", "disk", disk)
    (node,) = start_cluster(nodes=1, flags=["--copies", 1]).nodes
    node.sql(f"{TABLE}; INSERT INTO t VALUES (1, 1)")
    with contextlib.suppress(OSError):
        (disk / "of another program").write_bytes(bytes(160 * MIB))
    eventually(lambda: "disk" in (node.status()["waiting"] or ""))
    node.sql("DELETE FROM t")
