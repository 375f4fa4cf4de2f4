"""Long work on the catalog holds up no write, and timers go on when the clocks step back."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness.faults import preload


@pytest.fixture
def alone(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "1GiB"])
    cluster[0].sql("CREATE TABLE other (a INT)")
    return cluster


def slowest_write_beside(node, statements):
    """The share of their whole time that one write to another table waits, while each statement runs by itself."""
    connections, slowest_s = [node.connect() for _ in statements], 0
    with ThreadPoolExecutor(len(statements)) as pool, contextlib.closing(node.connect()) as writer:
        start = time.monotonic()
        running = [pool.submit(db.execute, statement) for db, statement in zip(connections, statements, strict=True)]
        while not all(statement.done() for statement in running):
            began = time.monotonic()
            writer.execute("INSERT INTO other VALUES (1)")
            slowest_s = max(slowest_s, time.monotonic() - began)
    for statement in running:
        statement.result()
    return slowest_s / (time.monotonic() - start)


def test_adding_a_column_under_many_views_stops_no_other_writes(alone):
    node, views = alone[0], 40
    node.sql("CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE t (a INT, b INT, m mood); INSERT INTO t VALUES (2, 1)")
    node.sql("CREATE VIEW base AS SELECT a FROM t WHERE " + " OR ".join(f"a + {n} = b * 2" for n in range(4000)))
    for number in range(views):
        node.sql(f"CREATE VIEW v{number} AS SELECT a + {number} AS a FROM base")
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(a) FROM t")
    assert slowest_write_beside(node, ["ALTER TABLE t ADD c INT"]) < 0.15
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
    for group in range(20):
        node.sql(";".join(f"CREATE TABLE t{group}_{n} (id SERIAL PRIMARY KEY, {columns})" for n in range(50)))
    for table in ["pg_definitions", "pg_attribute"]:
        assert slowest_write_beside(node, [f"SELECT count(*) FROM {table}"] * 10 * len(cores)) < 0.3


def test_a_failed_view_returns_after_the_clocks_have_stepped_back(alone, tmp_path):
    switch = tmp_path / "clock-is-back"
    preload(alone[0], "clock_switch.c", f"CLOCK_IS_BACK={switch}")
    (node,) = alone.restart_all().nodes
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
