"""A view that can't keep up falls behind alone, or on request slows its tables' producers, and monitoring shows it."""

import contextlib
import itertools
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Producer, eventually
from harness.times import SLOW

pytestmark = pytest.mark.slow

BATCH_ROWS = 20
TABLES = "CREATE TABLE t (id BIGINT); CREATE TABLE other (id BIGINT)"


def batch(seq):
    return {"id": range(seq * BATCH_ROWS, (seq + 1) * BATCH_ROWS)}


def view_row(node, columns, name="slow"):
    rows = node.sql(f"SELECT {columns} FROM system.views WHERE name = '{name}'")
    return rows[0] if rows else None


def frontier(node):
    parts = [part for each in node.status()["nodes"] for worker in each["workers"] for part in worker["arrangements"]]
    return min(part["frontier"] for part in parts if part["relation"] == "slow")


def test_producers_at_full_speed_get_no_further_than_a_slow_view_and_others_go_on(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    cluster[0].sql(f"{TABLES}; CREATE MATERIALIZED VIEW slow WITH (backpressure = true) AS SELECT id, {SLOW} FROM t")
    done = threading.Event()

    def produce(node, table):
        """The times of its batches, of which two are in flight."""
        times = []
        with Producer(node, table) as producer:
            producer.send(1, batch(1))
            while not done.is_set():
                producer.send(len(times) + 2, batch(len(times) + 2))
                times.append(producer.ack()["time"])
            times.append(producer.ack()["time"])
        assert times == sorted(times)
        return times

    with ThreadPoolExecutor() as pool:
        producing = pool.map(produce, [cluster[0], cluster[1], cluster[0]], ["t", "t", "other"])
        try:
            time.sleep(20)
            # The rule learns the view's speed from its rounds, so some must end, however slow the machine is.
            for _ in range(3):
                before = frontier(cluster[0])
                eventually(lambda before=before: frontier(cluster[0]) > before, 120)
        finally:
            done.set()
        first, second, other = producing
    reached = frontier(cluster[0])
    behind = sum(at > reached for at in first + second)
    print(f"batches: {len(first)}, {len(second)} and {len(other)}, of which the view lacks {behind}")
    assert behind < len(first + second) / 2
    assert cluster[1].sql("SELECT count(*) FROM slow") == [(BATCH_ROWS * len(first + second),)]


def test_no_write_waits_for_a_view_that_is_being_built(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(f"{TABLES}; INSERT INTO t SELECT * FROM generate_series(1, 1000000)")

    def create():
        with contextlib.suppress(psycopg.Error):
            node.sql(f"CREATE MATERIALIZED VIEW slow WITH (backpressure = true) AS SELECT id, {SLOW} FROM t")

    threading.Thread(target=create, daemon=True).start()
    eventually(lambda: view_row(node, "state, cpu_seconds > 3") == ("building", True))
    with node.connect() as connection:
        # Behind a view that stood still, each would wait for 10 s.
        connection.execute("SET statement_timeout = '9s'")
        for _ in range(10):
            connection.execute("INSERT INTO t SELECT * FROM generate_series(1, 10000)")
    assert view_row(node, "state, lag_ms") == ("building", None)
    assert node.sql("SELECT max(lagging_ms) FROM system.history") == [(0,)]


def test_every_node_shows_a_lagging_view_and_counts_it_in_freshness(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    cluster[0].sql(f"""{TABLES}; CREATE MATERIALIZED VIEW slow AS SELECT id, {SLOW} FROM t;
        CREATE MATERIALIZED VIEW quick AS SELECT id % 10, count(*) FROM other GROUP BY 1""")
    cluster[0].sql("INSERT INTO other VALUES (1)")
    cluster[0].sql("INSERT INTO t SELECT * FROM generate_series(1, 200000)")
    for node in cluster.nodes:
        lags = "state, lag_ms > 5000, cpu_seconds > 1, cpu_share > 0"
        eventually(lambda node=node, lags=lags: view_row(node, lags) == ("lagging", True, True, True))
        assert view_row(node, "state, lag_ms, cpu_seconds < 1, stored_bytes > 0", "quick") == ("current", 0, True, True)
        ((what, detail),) = node.sql("SELECT what, detail FROM system.findings WHERE what LIKE 'Behind%'")
        assert what == "Behind: a view lags" and detail.startswith("slow.")
        metrics = node.http("/metrics")
        for name in ["deltrie_freshness_seconds", 'deltrie_view_lag_seconds{view="slow"}']:
            assert float(re.search(rf"^{re.escape(name)} (\S+)", metrics, re.MULTILINE)[1]) > 2
    cluster[0].sql("DROP MATERIALIZED VIEW slow")
    eventually(lambda: cluster[1].sql("SELECT lagging_ms FROM system.history ORDER BY time DESC LIMIT 1") == [(0,)])


def test_a_quick_view_is_read_while_another_of_the_same_table_lags(start_cluster):
    cluster = start_cluster(nodes=2, workers=1)
    cluster[0].sql(f"""{TABLES}; CREATE MATERIALIZED VIEW slow AS SELECT id, {SLOW} FROM t;
        CREATE MATERIALIZED VIEW quick AS SELECT id % 10, count(*) AS n FROM t GROUP BY 1""")
    with Producer(cluster[0], "t") as producer:
        producer.send(1, {"id": list(range(200_000))})
        written = producer.ack()["time"]
    for node in cluster.nodes:
        assert node.sql("SELECT sum(n) FROM quick") == [(200_000,)]
        eventually(lambda node=node: view_row(node, "state, lag_ms > 5000") == ("lagging", True))
        eventually(lambda node=node: view_row(node, "state, lag_ms", "quick") == ("current", 0))
    assert frontier(cluster[0]) < written


def test_a_view_that_pins_too_much_history_is_emptied_alone_and_returns_once_it_can(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(f"""CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT);
        CREATE MATERIALIZED VIEW slow AS SELECT note, {SLOW} FROM t;
        CREATE MATERIALIZED VIEW quick AS SELECT max(left(note, 6)) FROM t""")
    # Its rebuild may begin before the DELETE, and must then get through all these rows. So they are few and wide.
    rows, seqs = 1_000, itertools.count(1)

    def rewrite():
        seq = next(seqs)
        producer.write(seq, {"id": range(rows), "note": [f"{seq:06}{random.randbytes(460).hex()}" for _ in range(rows)]})
        assert node.sql("TABLE quick") == [(f"{seq:06}",)]
        return view_row(node, "state") == ("failed",)

    with Producer(node, "t") as producer:
        eventually(rewrite, 120)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="can't keep up"):
        node.sql("SELECT count(*) FROM slow")
    node.sql("DELETE FROM t WHERE id >= 10")

    def has_returned():
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            return sorted(node.sql("SELECT note FROM slow")) == sorted(node.sql("SELECT note FROM t"))

    eventually(has_returned, 120)
