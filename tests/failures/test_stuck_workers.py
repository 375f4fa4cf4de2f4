"""A node goes on saying how it is while one of its workers does not answer, and the others go on without it."""

import contextlib
import ctypes
import os
import time
from pathlib import Path

from harness import eventually
from harness.observed import evicted


@contextlib.contextmanager
def stopped_worker(node):
    """Stops the thread of the node's first worker, and no other, as a long step would."""
    seize, interrupt, resume, detach, any_thread = 0x4206, 0x4207, 7, 17, 0x40000000
    tasks = Path(f"/proc/{node.process.pid}/task").iterdir()
    thread = next(
        int(task.name) for task in tasks if (task / "comm").read_text() == "worker 0\n"
    )
    ptrace = ctypes.CDLL(None).ptrace
    assert (
        ptrace(seize, thread, None, None) == ptrace(interrupt, thread, None, None) == 0
    ), "ptrace is not allowed"
    os.waitpid(thread, any_thread)
    # Unless it was in a system call, it may hold a lock that the other threads need.
    while Path(f"/proc/{thread}/syscall").read_text().startswith("-1"):
        assert ptrace(resume, thread, None, None) == 0
        time.sleep(0.01)
        assert ptrace(interrupt, thread, None, None) == 0
        os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        # If the node has ended, it can't be waited for until this thread has been.
        if ptrace(detach, thread, None, None) != 0:
            os.waitpid(thread, any_thread)


def test_a_node_whose_worker_is_busy_does_not_show_itself_as_down(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes
    with stopped_worker(node):
        first = node.status()
        assert first["nodes"][0]["up"] or not first["ready"]
        eventually(lambda: node.status()["nodes"][0]["up"])


def test_metrics_are_served_while_a_worker_is_stuck(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes
    with stopped_worker(node):
        assert "deltrie_ready" in node.http("/metrics")


def test_a_stuck_worker_is_shown_as_late_with_its_last_figures_until_it_answers(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1]).nodes

    def worker(late):
        return [it for it in node.status()["nodes"][0]["workers"] if it["late"] == late]

    eventually(lambda: worker(late=False))
    with stopped_worker(node):
        assert eventually(lambda: worker(late=True))[0]["arrangements"]
    eventually(lambda: worker(late=False))


def test_a_node_whose_idle_worker_never_wakes_is_evicted_until_it_does(start_cluster):
    cluster = start_cluster(workers=1).wait_settled()
    cluster[1].sql("CREATE TABLE t (a BIGINT); INSERT INTO t VALUES (1)")
    with stopped_worker(cluster[0]):
        eventually(lambda: evicted(cluster[1]) == [cluster[0].address], what="the eviction")
        cluster[1].sql("INSERT INTO t VALUES (2)")
    cluster.wait_whole()
    assert cluster[0].sql("SELECT a FROM t ORDER BY a") == [(1,), (2,)]
