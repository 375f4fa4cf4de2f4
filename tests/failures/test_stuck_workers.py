"""A node goes on saying how it is while one of its workers does not answer, and the others go on without it."""

from harness import eventually
from harness.faults import preload
from harness.observed import evicted
from harness.workers import IDLE, stopped_worker


def test_a_node_whose_worker_is_busy_does_not_show_itself_as_down(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes
    with stopped_worker(node, IDLE):
        first = node.status()
        assert first["nodes"][0]["up"] or not first["ready"]
        eventually(lambda: node.status()["nodes"][0]["up"])


def test_metrics_are_served_while_a_worker_is_stuck(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes
    with stopped_worker(node, IDLE):
        assert "deltrie_ready" in node.http("/metrics")


def test_a_stuck_worker_is_shown_as_late_with_its_last_figures_until_it_answers(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes

    def worker(late):
        return [it for it in node.status()["nodes"][0]["workers"] if it["late"] == late]

    eventually(lambda: worker(late=False))
    with stopped_worker(node, IDLE):
        assert eventually(lambda: worker(late=True))[0]["arrangements"]
    eventually(lambda: worker(late=False))


def test_a_node_whose_idle_worker_never_wakes_is_evicted_until_it_does(start_cluster):
    cluster = start_cluster(workers=1).wait_settled()
    cluster[1].sql("CREATE TABLE t (a BIGINT); INSERT INTO t VALUES (1)")
    with stopped_worker(cluster[0], IDLE):
        eventually(lambda: evicted(cluster[1]) == [cluster[0].address], what="the eviction")
        cluster[1].sql("INSERT INTO t VALUES (2)")
    cluster.wait_whole()
    assert cluster[0].sql("SELECT a FROM t ORDER BY a") == [(1,), (2,)]


def test_a_node_answers_and_reports_a_worker_that_is_kept_from_running_as_it_weighs_memory(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    preload(node, "held_worker.c", f"HELD_WORKER={(switch := tmp_path / 'held')}")
    cluster.restart_all()[0].sql("CREATE TABLE t (n BIGINT)")
    switch.touch()
    eventually(switch.read_text, what="the worker's reading")
    eventually(lambda: "a worker is stuck" in node.log(), what="a stuck worker")
    assert node.status()["nodes"][0]["workers"][0]["late"]
    switch.unlink()
    cluster.wait_ready()[0].sql("INSERT INTO t VALUES (1)")
