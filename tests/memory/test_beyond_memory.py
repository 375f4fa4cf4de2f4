"""Restarts, builds and queries on nodes whose rows exceed their memory: each succeeds, and within `--memory`."""

import contextlib
import subprocess
import time

import pyarrow as pa
import pytest
from harness import Producer
from harness.cluster import BINARY
from harness.memory import MIB, PARCELS, answer_within, killed_past, load_parcels, peak_mib, restart, texts

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]


def test_a_node_that_restarts_after_a_large_load_stays_within_its_memory_and_serves(lone_node):
    node = lone_node(384, workers=4)
    node.sql(f"{PARCELS}; CREATE INDEX ON t (customer)")
    rows = load_parcels(node, 800, until_log_mib=600)
    restart(node)
    answer_within(node, "INSERT INTO t VALUES (-1, 1, 'one more')", 60)
    assert answer_within(node, "SELECT count(*) FROM t WHERE id >= 0", 15) == [(rows,)]
    assert answer_within(node, "SELECT count(*) FROM t WHERE customer = 7", 15) == [(len(range(7, rows, 40_000)),)]
    assert peak_mib(node) <= 384


def test_a_view_of_one_row_can_be_read_after_a_restart_that_follows_a_large_load(lone_node):
    node = lone_node(320, workers=4)
    node.sql(f"{PARCELS}; CREATE INDEX ON t (customer); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")
    rows = load_parcels(node, 500, until_log_mib=220)
    restart(node)
    assert answer_within(node, "SELECT * FROM total", 60) == [(rows,)]
    assert peak_mib(node) <= 320


def test_an_index_can_be_built_on_wide_rows_that_exceed_memory(lone_node):
    node = lone_node(320, workers=2)
    node.sql(PARCELS)
    load_parcels(node, 300)
    node.sql("CREATE INDEX ON t (customer)")
    assert node.sql("SELECT count(*) FROM t WHERE customer = 7") == [(15,)]
    assert peak_mib(node) <= 320


def test_a_window_can_be_built_on_one_partition_that_exceeds_memory(lone_node):
    node = lone_node(320, workers=2)
    node.sql(PARCELS)
    rows = load_parcels(node, 170)
    node.sql("""CREATE MATERIALIZED VIEW v AS
        SELECT *, lag(id) OVER w AS last, sum(id) OVER w AS total FROM t WINDOW w AS (ORDER BY id)""")
    right = "SELECT count(*) FROM v WHERE coalesce(last, -1) = id - 1 AND total = id * (id + 1) / 2"
    assert node.sql(right) == node.sql("SELECT count(*) FROM v") == [(rows,)]
    assert peak_mib(node) <= 320


def test_a_window_view_that_grew_in_small_steps_can_be_read_after_a_restart(lone_node):
    node, rows = lone_node(320, workers=2), 0
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, grams INT)")
    node.sql("""CREATE MATERIALIZED VIEW smoothed AS
        SELECT id, sum(grams) OVER w AS total, min(grams) OVER w AS least, max(grams) OVER w AS most
        FROM t WINDOW w AS (ORDER BY id ROWS 2 PRECEDING)""")
    # How much is replayed depends on when the last checkpoint was.
    for _ in range(6):
        for _ in range(50):
            node.sql(f"INSERT INTO t SELECT i, i % 1000 FROM generate_series({rows}, {rows + 9_999}) i")
            node.sql("SELECT count(*) FROM smoothed WHERE id = 0")
            rows += 10_000
        restart(node)
        assert answer_within(node, "SELECT count(total) FROM smoothed", 20) == [(rows,)]


def test_groups_still_go_to_disk_once_a_nodes_tables_fill_its_memory(lone_node):
    node, rows = lone_node(320), 600_000
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, code TEXT, price NUMERIC); CREATE TABLE filler (note TEXT)")
    for first in range(0, rows, 20_000):
        node.sql(f"INSERT INTO t SELECT i, md5(i::TEXT), i * 0.01 FROM generate_series({first}, {first + 19_999}) i")
    for first in range(0, 240_000, 4000):
        node.sql(f"INSERT INTO filler SELECT repeat(md5(i::TEXT), 30) FROM generate_series({first}, {first + 3999}) i")
    time.sleep(5)
    for groups in ["DISTINCT price FROM t", "DISTINCT code, price FROM t", "code FROM t GROUP BY code"] * 8:
        assert node.sql(f"SELECT count(*) FROM (SELECT {groups}) AS groups") == [(rows,)]


def test_hot_keys_that_cool_together_are_gathered_within_memory(lone_node):
    node, rows, days = lone_node(320, workers=2), 25_000, 680
    node.sql("CREATE TABLE t (day BIGINT, id BIGINT, note TEXT) WITH (key = 'day')")
    ids = pa.array(range(rows))
    with Producer(node, "t") as producer:
        for day in range(days):
            producer.write(day + 1, {"day": pa.repeat(day, rows), "id": ids, "note": texts(rows, 64)})
            # Workers look for hot keys ten times a second.
            time.sleep(0.1 if day < 130 else 0)
    # The first keys are gathered 10 to 20 s after they cool.
    time.sleep(25)
    assert peak_mib(node) <= 320
    assert node.sql("SELECT count(*) FROM t") == [(days * rows,)]


@pytest.fixture
def start_strict(start_cluster):
    """A function that starts so many nodes of 320 MiB, which are killed if they take more."""
    with contextlib.ExitStack() as ending:

        def start(nodes):
            cluster = start_cluster(nodes=nodes, workers=2, flags=["--copies", min(nodes, 2), "--memory", "320MiB"])
            ending.callback(lambda: [node.wipe() for node in cluster.nodes])
            ending.callback(cluster.check_alive)
            ending.enter_context(killed_past(cluster, 320))
            return cluster

        yield start


def test_a_lost_nodes_rows_of_megabytes_need_not_fit_in_the_others_memory(start_strict):
    cluster = start_strict(3)
    node, rows, row_bytes = cluster[0], 240, 3_000_000
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    with Producer(node, "t") as producer:
        for id in range(rows):
            producer.write(id + 1, {"id": [id], "body": texts(1, row_bytes + id)})
    cluster[2].kill()
    answer_within(node, "INSERT INTO t VALUES (-1, '') ON CONFLICT DO NOTHING", 60)
    for id in range(0, rows, 7):
        assert node.sql(f"SELECT length(body) FROM t WHERE id = {id}") == [(row_bytes + id,)]
    cluster.wait_whole().restart_all()
    assert answer_within(node, "SELECT sum(length(body)) FROM t", 60) == [(rows * row_bytes + sum(range(rows)),)]


def load_and_build(node, batches):
    """A view that copies the table is built when most of that is there. Gives the number of rows."""
    node.sql(PARCELS)
    node.sql("CREATE MATERIALIZED VIEW customers AS SELECT customer, count(*) AS parcels FROM t GROUP BY 1")
    rows = load_parcels(node, batches - 40)
    node.sql("CREATE MATERIALIZED VIEW by_customer WITH (key = 'customer') AS SELECT * FROM t")
    return rows + load_parcels(node, 40)


def check(node, rows):
    assert answer_within(node, "SELECT sum(parcels) FROM customers", 60) == [(rows,)]
    assert answer_within(node, "SELECT count(*) FROM t", 60) == [(rows,)]
    assert answer_within(node, "SELECT count(*) FROM by_customer", 60) == [(rows,)]
    assert answer_within(node, "SELECT count(*) FROM by_customer WHERE customer = 7", 60) == [(rows // 40_000,)]


def test_a_node_loads_builds_restarts_and_takes_over_four_times_its_memory(start_strict):
    cluster = start_strict(1)
    rows = load_and_build(cluster[0], 340)
    assert sum(worker["live_bytes"] for worker in cluster[0].status()["nodes"][0]["workers"]) > 4 * 320 * MIB
    check(cluster.restart_all()[0], rows)
    heir = cluster.add_node()
    cluster.wait_whole(300)
    assert subprocess.call([BINARY, "drain", cluster[0].address, "--at", heir.address, "--force"], timeout=600) == 0
    cluster[0].kill()
    check(heir, rows)
    check(heir, rows + load_parcels(heir, 20))


def test_a_cluster_with_more_rows_than_memory_restarts_and_loses_a_node(start_strict, request):
    """With `--size deep` the rows take four times the cluster's memory."""
    cluster = start_strict(3)
    rows = load_and_build(cluster[0], 1000 if request.config.getoption("size") == "deep" else 260)
    check(cluster.restart_all()[0], rows)
    cluster.wait_whole(300)[2].kill()
    check(cluster[0], rows)
    check(cluster[0], rows + load_parcels(cluster[0], 20))
