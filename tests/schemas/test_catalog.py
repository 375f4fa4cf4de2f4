"""A change of the catalog costs its own size, and no view can keep the cluster from coming up to drop it."""

import ctypes
import json
import platform
import signal
import threading
from pathlib import Path

import psycopg
import pytest
from harness import deltrie, eventually, require
from harness.workers import READING_ITS_CLOCK, stopped_worker, worker_thread

COLUMNS = ", ".join(f"column_number_{number} BIGINT" for number in range(30))
TGKILL = {"x86_64": 234, "aarch64": 131}.get(platform.machine())


def coordinator_bytes(node):
    return sum(path.stat().st_size for path in (node.dir / "coordinator").rglob("*"))


def test_a_change_logs_its_own_size_however_large_the_catalog_is(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "512MiB"])
    with cluster[0].connect() as db:
        for number in range(300):
            db.execute(f"CREATE TABLE t{number} ({COLUMNS})")
        db.execute("CREATE USER reader PASSWORD 'first'")
        for number in range(100):
            db.execute(f"ALTER USER reader PASSWORD 'number {number}'")
            db.execute(f"DROP TABLE t{number}")
        db.execute("INSERT INTO t299 VALUES (1)")
    assert max(map(coordinator_bytes, cluster.nodes)) < 10 * 300 * len(COLUMNS)
    cluster.restart_all()
    assert cluster[1].sql("SELECT count(*) FROM pg_tables") == [(200,)]
    assert cluster[2].sql("SELECT column_number_0 FROM t299") == [(1,)]


def test_large_changes_do_not_pile_up_in_the_log_and_a_node_that_missed_them_catches_up(start_cluster):
    changes = 100
    text = "x" * 500_000
    cluster = start_cluster(workers=1)
    cluster[2].kill()
    with cluster.wait_ready()[0].connect() as db:
        for number in range(changes):
            db.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number} AS number, '{text}' AS body")
    cluster[2].start()
    assert cluster.wait_whole()[2].sql("SELECT number FROM v") == [(changes - 1,)]
    assert max(map(coordinator_bytes, cluster.nodes)) < changes * len(text) / 2
    assert cluster.restart_all()[2].sql("SELECT number FROM v") == [(changes - 1,)]


def is_busy(node):
    (own,) = (each for each in node.status()["nodes"] if each["address"] == node.address)
    return any(worker["busy_share"] > 0.8 for worker in own["workers"])


def cpu_seconds(node):
    return sum(each["cpu_seconds"] for worker in node.status()["nodes"][0]["workers"] for each in worker["arrangements"])


def abort_worker(node):
    """Aborts the node on its worker's thread, as a panic or a stack overflow there would."""
    assert ctypes.CDLL(None).syscall(TGKILL, node.process.pid, worker_thread(node), signal.SIGABRT) == 0
    assert node.process.wait() == -signal.SIGABRT


def test_a_view_in_which_a_worker_is_twice_kept_from_running_is_not_set_aside(start_cluster):
    require("Linux", Path("/proc").exists())
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    node.sql("CREATE TABLE t (n BIGINT)")
    node.sql("CREATE MATERIALIZED VIEW long AS SELECT count(*) FROM t a JOIN t b ON a.n * b.n % 1000 = 1")
    node.sql("INSERT INTO t SELECT * FROM generate_series(1, 200000)")
    for _ in range(2):
        before = cpu_seconds(node)
        eventually(lambda: cpu_seconds(node) > before + 0.5, what="work on the view")
        with stopped_worker(node, READING_ITS_CLOCK):
            said = node.log().count("a worker is stuck")
            eventually(lambda: node.log().count("a worker is stuck") > said, what="a stuck worker")
    # A new coordinator hears what a node blames before it lets that node in.
    assert not cluster.restart_all()[0].status()["set_aside"]


def test_a_view_that_nodes_keep_dying_in_is_set_aside_and_can_be_dropped(start_cluster, tmp_path):
    require("Linux", TGKILL and Path("/proc").exists())
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE t (n BIGINT); INSERT INTO t SELECT * FROM generate_series(1, 200000)")
    cluster[0].sql("CREATE MATERIALIZED VIEW innocent AS SELECT count(*) FROM t")

    def create():
        with pytest.raises(psycopg.Error):
            cluster[0].sql("CREATE MATERIALIZED VIEW endless AS SELECT count(*) FROM t a JOIN t b ON a.n * b.n % 1000 = 1")

    creating = threading.Thread(target=create)
    creating.start()
    # A signal may fall between two of the view's steps, and then it blames nothing.
    for _ in range(10):
        eventually(lambda: any(map(is_busy, cluster.nodes)), what="the view's build")
        victim = next(filter(is_busy, cluster.nodes), cluster[0])
        abort_worker(victim)
        victim.restart()
        if cluster.wait_whole()[0].status()["set_aside"]:
            break
    creating.join()
    assert list(cluster.restart_all()[1].status()["set_aside"]) == ["endless"]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="set aside"):
        cluster[2].sql("SELECT * FROM endless")

    dump = tmp_path / "dump"
    saved = deltrie("dump", dump, "--at", cluster[2].address)
    assert saved.returncode == 1 and "set aside, with its grants and sinks: endless" in saved.stderr, saved.stderr
    assert "JOIN t b" in json.loads((dump / "dump.json").read_text())["relations"][-1]["sql"]

    cluster[2].sql("INSERT INTO t VALUES (0); DROP MATERIALIZED VIEW endless")
    assert cluster[1].sql("SELECT * FROM innocent") == [(200_001,)]
    assert not cluster[1].status()["set_aside"]

    cluster[2].sql("DROP TABLE t CASCADE")
    restored = deltrie("load", dump, "--at", cluster[2].address)
    assert restored.returncode == 1 and "endless was set aside" in restored.stderr, restored.stderr
    assert cluster[2].sql("SELECT name FROM pg_definitions ORDER BY oid") == [("t",), ("innocent",)]


def test_a_node_that_returns_plans_the_catalog_before_it_enters_a_generation(start_cluster):
    cluster = start_cluster(workers=1)
    joins = " ".join(f"LEFT JOIN t t{n + 1} ON t{n + 1}.a = t{n}.b" for n in range(20))
    with cluster[0].connect() as db:
        db.execute("CREATE TABLE t (a INT, b INT)")
        for number in range(10):
            db.execute(f"CREATE MATERIALIZED VIEW v{number} AS SELECT t0.a + {number} AS a FROM t t0 {joins}")
    cluster[2].kill()
    cluster.wait_ready()[0].sql("INSERT INTO t VALUES (1, 1); DROP MATERIALIZED VIEW v0")
    before = len(cluster[2].log())
    cluster[2].start()
    assert cluster.wait_whole()[2].sql("SELECT a FROM v9") == [(10,)]
    log = cluster[2].log()[before:]
    assert log.index("planned the catalog") < log.index("entering")
