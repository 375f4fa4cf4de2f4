"""Long work holds up no write, and timers go on when the clocks step back."""

import contextlib
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness.faults import preload

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]


@pytest.fixture
def alone(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "1GiB"])
    cluster[0].sql("CREATE TABLE other (a INT)")
    return cluster


def slowest_write_beside(node, statements):
    """The seconds that one write to another table waits at worst, while each statement runs by itself."""
    connections, slowest_s = [node.connect() for _ in statements], 0
    with ThreadPoolExecutor(len(statements)) as pool, contextlib.closing(node.connect()) as writer:
        running = [pool.submit(db.execute, statement) for db, statement in zip(connections, statements, strict=True)]
        while not all(statement.done() for statement in running):
            began = time.monotonic()
            writer.execute("INSERT INTO other VALUES (1)")
            slowest_s = max(slowest_s, time.monotonic() - began)
    for statement in running:
        statement.result()
    return slowest_s


@pytest.mark.parametrize("more", [{}, {"more": 1}], ids=["equal items", "larger items"])
def test_a_view_that_compares_two_long_json_arrays_stops_no_writes(alone, more):
    part = [{"id": number} for number in range(60_000)]
    row = f"'{json.dumps([item | more for item in part])}', '{json.dumps(part[::-1])}'"
    alone[0].sql("CREATE TABLE t (a JSONB, b JSONB); CREATE MATERIALIZED VIEW v AS SELECT a @> b AS is_whole FROM t")
    assert slowest_write_beside(alone[0], [f"INSERT INTO t VALUES ({row})"]) <= 8


def test_adding_a_column_under_many_views_stops_no_other_writes(alone):
    node, views, deadline = alone[0], 0, time.monotonic() + 50
    node.sql("CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE t (a INT, b INT, m mood); INSERT INTO t VALUES (2, 1)")
    node.sql("CREATE VIEW base AS SELECT a FROM t WHERE " + " OR ".join(f"a + {n} = b * 2" for n in range(4000)))
    while views < (250 if time.monotonic() < deadline else 40):
        node.sql(f"CREATE VIEW v{views} AS SELECT a + {views} AS a FROM base WHERE a <> -{views}")
        views += 1
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(a) FROM t")
    assert slowest_write_beside(node, ["ALTER TABLE t ADD c INT"]) <= 5
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="too many large views"):
        node.sql("ALTER TYPE mood ADD VALUE 'sad'")
    node.sql("INSERT INTO t (a, b, c) VALUES (4, 2, 0)")
    assert node.sql(f"SELECT a, sum FROM v{views - 1}, total ORDER BY a") == [(views + 1, 6), (views + 3, 6)]


def test_queries_about_a_large_catalog_hold_up_no_write(alone):
    # On two cores, so that other tests keep theirs.
    cores = sorted(os.sched_getaffinity(0))[:2]
    alone[0].prefix = ("taskset", "--cpu-list", ",".join(map(str, cores)))
    (node,) = alone.restart_all().nodes
    columns = ", ".join(f"c{number} INT DEFAULT 1" for number in range(30))
    for group in range(60):
        node.sql(";".join(f"CREATE TABLE t{group}_{n} (id SERIAL PRIMARY KEY, {columns})" for n in range(50)))
    assert slowest_write_beside(node, ["SELECT count(*) FROM pg_definitions"] * 25 * len(cores)) <= 4


def test_a_failed_view_returns_after_the_clocks_have_stepped_back(start_cluster, tmp_path):
    cluster, switch = start_cluster(workers=1, flags=["--memory", "1GiB"]), tmp_path / "clock-is-back"
    for node in cluster.nodes:
        preload(node, "clock_switch.c", f"CLOCK_IS_BACK={switch}")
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
            node.sql("SELECT * FROM triples")
            break
        time.sleep(1)
    assert node.sql("SELECT * FROM triples") == [(0,)]
