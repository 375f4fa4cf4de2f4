"""Known issues in which some work holds up other work for long."""

import contextlib
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from harness import require
from harness.known import KnownIssue, known_issue, known_outage

pytestmark = [known_issue, pytest.mark.timeout(900)]


@pytest.fixture
def alone(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "1GiB"])
    cluster[0].sql("CREATE TABLE other (a INT)")
    return cluster


def check_writes_beside(node, statements, seconds):
    """The symptom is that a write to another table takes so long, while each of the statements runs by itself."""
    connections = [node.connect() for _ in statements]
    with ThreadPoolExecutor(len(statements)) as pool, contextlib.closing(node.connect()) as writer:
        running = [pool.submit(db.execute, statement) for db, statement in zip(connections, statements, strict=True)]
        try:
            while not all(statement.done() for statement in running):
                began = time.monotonic()
                with known_outage():
                    writer.execute("INSERT INTO other VALUES (1)")
                if (waited := time.monotonic() - began) > seconds:
                    raise KnownIssue(f"a write took {waited:.0f} s")
        finally:
            node.kill()


def test_a_view_that_compares_two_long_json_arrays_stops_no_writes(alone):
    items = [{"id": number} for number in range(60_000)]
    alone[0].sql("CREATE TABLE t (a JSONB, b JSONB); CREATE MATERIALIZED VIEW v AS SELECT a @> b AS is_whole FROM t")
    check_writes_beside(alone[0], [f"INSERT INTO t VALUES ('{json.dumps(items)}', '{json.dumps(items[::-1])}')"], 8)


def test_adding_a_column_under_many_views_stops_no_other_writes(alone):
    node, deadline = alone[0], time.monotonic() + 50
    node.sql("CREATE TABLE t (a INT, b INT)")
    node.sql("CREATE VIEW base AS SELECT a FROM t WHERE " + " OR ".join(f"a + {n} = b * 2" for n in range(4000)))
    for number in range(250):
        if time.monotonic() < deadline:
            node.sql(f"CREATE VIEW v{number} AS SELECT a FROM base WHERE a = {number}")
    check_writes_beside(node, ["ALTER TABLE t ADD c INT"], 5)


def test_queries_about_a_large_catalog_hold_up_no_write(alone):
    # On two cores, so that other tests keep theirs.
    cores = sorted(os.sched_getaffinity(0))[:2]
    alone[0].prefix = ("taskset", "--cpu-list", ",".join(map(str, cores)))
    (node,) = alone.restart_all().nodes
    columns = ", ".join(f"c{number} INT DEFAULT 1" for number in range(30))
    for group in range(60):
        node.sql(";".join(f"CREATE TABLE t{group}_{n} (id SERIAL PRIMARY KEY, {columns})" for n in range(50)))
    check_writes_beside(node, ["SELECT count(*) FROM pg_definitions"] * 25 * len(cores), 4)


def test_a_failed_view_returns_after_the_clocks_have_stepped_back(start_cluster, tmp_path):
    require("cc")
    library, switch = tmp_path / "clock.so", tmp_path / "clock-is-back"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock.c"), "-ldl"], check=True)
    cluster = start_cluster(workers=1, flags=["--memory", "1GiB"])
    for node in cluster.nodes:
        node.prefix = ("env", f"LD_PRELOAD={library}", f"CLOCK_IS_BACK={switch}")
    node = cluster.wait_settled().restart_all().wait_settled()[0]
    node.sql("CREATE TABLE t (x INT); CREATE MATERIALIZED VIEW triples AS SELECT count(*) FROM t a, t b, t c")
    switch.touch()
    node.sql("INSERT INTO t (x, _diff) VALUES (1, 4000000000)")
    with pytest.raises(psycopg.Error, match="overflow") as overflow:
        node.sql("SELECT * FROM triples")
    node.sql("INSERT INTO t (x, _diff) VALUES (1, -4000000000)")
    deadline = time.monotonic() + 75
    while time.monotonic() < deadline:
        with contextlib.suppress(overflow.type):
            assert node.sql("SELECT * FROM triples") == [(0,)]
            return
        time.sleep(1)
    raise KnownIssue
