"""A subscriber hears each change at its own time, unless it asks to merge, and resumes only where it can."""

import contextlib
import itertools
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Producer, Subscriber, eventually, expect_status
from harness.observed import hot_keys
from harness.times import SLOW, heard, latest
from pyarrow import flight

pytestmark = pytest.mark.slow

KEPT = "WITH (retain = '10 minutes')"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM alerts",
        f"SELECT id FROM alerts WHERE id IN ({', '.join(map(str, range(100)))})",
        "SELECT id FROM alerts WHERE site = 7",
        "SELECT id FROM alerts WHERE level = 1",
        "SELECT id FROM counted",
    ],
    ids=["table", "keys", "index", "filter", "view"],
)
def test_each_short_lived_row_is_heard_at_its_own_times_live_and_after_resuming(cluster, query):
    cluster[0].sql(f"""CREATE TABLE alerts (id BIGINT, site BIGINT, level BIGINT) WITH (key = 'id');
        CREATE INDEX ON alerts (site);
        CREATE MATERIALIZED VIEW counted {KEPT} AS SELECT id, sum(level) FROM alerts GROUP BY id""")
    began, expected = latest(cluster[0]), {}
    with Subscriber(cluster[1], query, after=began) as live, Producer(cluster[0], "alerts") as producer:
        for seq in range(200):
            row, diff = seq // 2, -1 if seq % 2 else 1
            end = producer.write(seq + 1, {"id": [row], "site": [7], "level": [1], "_diff": [diff]})["time"]
            expected[end] = {(row,): diff}
        assert heard(live, end) == expected
    with Subscriber(cluster[2], query, after=began) as resumed:
        assert heard(resumed, end) == expected
    with Subscriber(cluster[2], query, after=began, merge=True) as merged:
        assert heard(merged, end) == {}


def test_in_sql_times_are_merged_only_on_request(db):
    db.execute(f"CREATE TABLE alerts (id INT) {KEPT}")
    ((began,),) = db.execute("SELECT current_tick()")
    for statement in ["INSERT INTO alerts VALUES (1)", "DELETE FROM alerts", "INSERT INTO alerts VALUES (2)"]:
        db.execute(statement)
    ((end,),) = db.execute("SELECT current_tick()")

    def changes(statement):
        with contextlib.closing(db.cursor().stream(statement)) as rows:
            for at, complete, *change in rows:
                if not complete:
                    yield tuple(change)
                elif at >= end:
                    return

    for options in ["WITH (trust_time)", "WITH (merge = false, trust_time = on)"]:
        assert list(changes(f"SUBSCRIBE alerts AFTER {began} {options}")) == [(1, 1), (-1, 1), (1, 2)]
    assert list(changes(f"SUBSCRIBE alerts AFTER {began} WITH (merge = true, trust_time = true)")) == [(1, 2)]
    assert list(changes(f"SUBSCRIBE (SELECT id FROM alerts) WITH (TRUST_TIME, MERGE) AFTER {began}")) == [(1, 2)]
    for options in ["merge = 7", "marge = true", "merge = true, merge = false", ""]:
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="merge"):
            db.execute(f"SUBSCRIBE alerts WITH ({options})")


def test_more_history_than_a_node_can_sort_at_once_comes_time_by_time(start_cluster):
    node = start_cluster(nodes=1, workers=2, flags=["--copies", 1, "--memory", "512MiB"])[0]
    node.sql(f"CREATE TABLE t (id BIGINT) {KEPT}")
    began, expected = latest(node), {}
    with Producer(node, "t") as producer:
        for seq, count in enumerate([1000] * 20 + [25_000] + [1000] * 20, 1):
            ids = range(seq * 100_000, seq * 100_000 + count)
            end = producer.write(seq, {"id": ids})["time"]
            expected[end] = set(ids)
    with Subscriber(node, "SELECT id, repeat('x', 1000) FROM t", after=began) as resumed:
        assert {at: {row[0] for row in rows} for at, rows in heard(resumed, end).items()} == expected


def test_rows_that_move_with_a_hot_key_are_not_heard_of(cluster):
    cluster[0].sql("CREATE TABLE t (k BIGINT, id BIGINT) WITH (key = 'k', retain = '10 minutes')")
    began, expected = latest(cluster[0]), {}
    with Producer(cluster[0], "t") as producer:
        for seq, ids in enumerate([range(10), range(10, 90_000), range(90_000, 90_010)], 1):
            if seq == 3:
                eventually(lambda: hot_keys(cluster, "t") == 1)
            end = producer.write(seq, {"k": [7] * len(ids), "id": ids})["time"]
            expected[end] = {(7, row): 1 for row in ids}
    with Subscriber(cluster[1], "SELECT * FROM t WHERE k = 7", after=began) as resumed:
        assert heard(resumed, end) == expected


def test_a_time_at_which_a_view_failed_is_skipped_only_on_request(cluster):
    node = cluster[0]
    node.sql("CREATE TABLE t (k INT, n INT) WITH (key = 'k')")
    node.sql("CREATE MATERIALIZED VIEW v WITH (key = 'k', retain = '1 minute') AS SELECT k, 6 / n AS n FROM t")
    began = latest(node)
    node.sql("INSERT INTO t VALUES (1, 0)")
    node.sql("UPDATE t SET n = 2")
    # Most of the keys have another owner than the errors.
    for query in ["SELECT * FROM v"] + [f"SELECT * FROM v WHERE k = {key}" for key in range(12)]:
        with expect_status("OUT_OF_RANGE", "division by zero"), Subscriber(node, query, after=began) as resumed:
            resumed.next()
    with Subscriber(node, "SELECT * FROM v", after=began, merge=True) as merged:
        assert merged.next() == {(1, 3): 1}


def test_a_rebuilt_view_of_the_clock_changes_at_the_ticks_at_which_it_first_did(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    node = cluster[0]
    node.sql("CREATE TABLE jobs (id INT, due TIMESTAMPTZ)")
    node.sql(f"""CREATE MATERIALIZED VIEW running {KEPT} AS
        SELECT id FROM jobs WHERE due <= now() AND now() < due + INTERVAL '0.15 seconds'""")
    began = latest(node)
    with Subscriber(node, "SELECT * FROM running", after=began) as live:
        node.sql("INSERT INTO jobs SELECT g, now() + g * INTERVAL '0.02 seconds' FROM generate_series(1, 100) g")
        end = latest(node) + 2500
        expected = heard(live, end)
    assert len(expected) > 2
    cluster.restart_all()
    with Subscriber(node, "SELECT * FROM running", after=began) as resumed:
        assert heard(resumed, end) == expected


def test_a_subscriber_that_left_while_its_view_lagged_resumes_and_hears_each_time(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(f"CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW v AS SELECT id, {SLOW} FROM t")
    node.sql("INSERT INTO t SELECT * FROM generate_series(1, 500)")
    node.sql("SELECT count(*) FROM v")
    [worker] = eventually(lambda: [it for it in node.status()["nodes"][0]["workers"] if not it["late"]])
    # Work for longer than any history is kept without a hold.
    count = int(500 * 9 / sum(part["cpu_seconds"] for part in worker["arrangements"]))
    with Subscriber(node, "SELECT id FROM v") as subscriber:
        subscriber.next()
        node.sql("INSERT INTO t VALUES (0)")
        node.sql(f"INSERT INTO t SELECT * FROM generate_series(1001, {1000 + count})")
        time.sleep(5)
    # It has 15 s to resume, even if a busy machine makes the view take longer.
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        node.sql("SET statement_timeout = '9s'; SELECT count(*) FROM v")
    end = latest(node)
    eventually(lambda: latest(node) > end + 1000)
    with Subscriber(node, "SELECT id FROM v", after=subscriber.time) as resumed:
        assert [len(rows) for rows in heard(resumed, end).values()] == [1, count]


def test_no_subscriber_resumes_from_a_time_that_a_rolled_back_disk_never_saw(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    node = cluster[0]
    node.sql(f"CREATE TABLE t (id INT) {KEPT}")
    kept = latest(node)
    node.kill()
    shutil.copytree(node.dir, tmp_path / "old")
    node.start()
    cluster.wait_ready()
    node.sql("INSERT INTO t VALUES (1)")
    with Subscriber(node, "SELECT * FROM t") as misled:
        assert misled.next() == {(1,): 1}
    node.wipe()
    shutil.copytree(tmp_path / "old", node.dir, dirs_exist_ok=True)
    node.start()
    cluster.wait_ready()
    for merge in [False, True]:
        with expect_status("OUT_OF_RANGE", "never committed"):
            Subscriber(node, "SELECT * FROM t", after=misled.time, merge=merge).next()
    with Subscriber(node, "SELECT * FROM t", after=kept) as resumed:
        assert resumed.next() == {}


def test_a_rolling_restart_under_load_ends_no_subscription_for_good_and_loses_no_time(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql("""CREATE TABLE t (id BIGINT, lane BIGINT) WITH (key = 'id');
        CREATE MATERIALIZED VIEW sums AS SELECT lane, sum(id)::bigint AS id FROM t GROUP BY lane""")
    began, stop, times = latest(cluster[0]), threading.Event(), {}
    lanes = range(100)

    def changes(seq):
        """Each batch replaces the one row of each lane."""
        return {(100 * n + lane, lane): diff for n, diff in [(seq, 1), (seq - 1, -1)] if n for lane in lanes}

    def on_any_node(first, attempt):
        """Goes from node to node until `attempt` returns. Only an outage may interrupt it."""
        deadline = time.monotonic() + 240
        for node in itertools.islice(itertools.cycle(cluster.nodes), first, None):
            with contextlib.suppress(flight.FlightUnavailableError):
                return attempt(node)
            assert time.monotonic() < deadline
            time.sleep(0.05)

    def produce(node):
        with Producer(node, "t", "rolling") as producer:
            while True:
                seq = len(times) + 1
                ids, of_lanes = zip(*changes(seq))
                rows = {"id": ids, "lane": of_lanes, "_diff": list(changes(seq).values())}
                times[seq] = producer.write(seq, rows)["time"]
                if stop.is_set():
                    return times[seq]

    def follow(first, relation):
        found, position = {}, [began]

        def attempt(node):
            with Subscriber(node, f"SELECT id, lane FROM {relation}", after=position[0]) as subscriber:
                while not last_time.done() or subscriber.time < last_time.result():
                    if rows := subscriber.next():
                        found[subscriber.time] = rows
                    position[0] = subscriber.time

        on_any_node(first, attempt)
        return found

    with ThreadPoolExecutor(7) as pool:
        last_time = pool.submit(on_any_node, 0, produce)
        followers = [pool.submit(follow, first, relation) for first in range(3) for relation in ["t", "sums"]]
        try:
            for node in cluster.nodes:
                node.restart()
                cluster.wait_ready().wait_whole()
                enough = len(times) + 20
                eventually(lambda enough=enough: len(times) > enough)
        finally:
            stop.set()
    expected = {at: changes(seq) for seq, at in times.items()}
    assert all(follower.result() == expected for follower in followers)


def test_a_cursor_fetches_a_subscription_without_waiting_for_more_than_a_complete_time(cluster, db):
    db.execute(f"CREATE TABLE t (id INT) {KEPT}; INSERT INTO t VALUES (1), (2), (3)")
    began = latest(cluster[0])
    with db.transaction(), db.cursor("changes") as cursor:
        cursor.execute("SUBSCRIBE (SELECT id FROM t WHERE id > %s)", [1])
        rows = cursor.fetchmany(1)
        assert len(rows) == 1
        cluster[1].sql("INSERT INTO t VALUES (4)")
        cluster[1].sql("DELETE FROM t WHERE id > 2")
        end = latest(cluster[1])
        while not (rows[-1][1] and rows[-1][0] >= end):
            rows += cursor.fetchmany(1000)
            assert rows[-1][1]
        assert all(complete for _, complete, *_ in cursor.fetchall())
        db.execute(f"DECLARE past CURSOR FOR SELECT count(*) FROM t AS OF {began}")
        assert db.execute("FETCH past").fetchall() == [(3,)]
    by_time = itertools.groupby((row for row in rows if not row[1]), key=lambda row: row[0])
    assert [{row[2:] for row in rows} for _, rows in by_time] == [{(1, 2), (1, 3)}, {(1, 4)}, {(-1, 3), (-1, 4)}]
    for wrong in ["DELETE FROM t", "DECLARE d CURSOR FOR SELECT 1", ""]:
        with pytest.raises(psycopg.errors.SyntaxError), db.transaction():
            db.execute(f"DECLARE c CURSOR FOR {wrong}")


def test_a_cursor_keeps_a_past_time_readable_for_others(cluster, db):
    db.execute("CREATE TABLE t (id INT); INSERT INTO t VALUES (1)")
    past = latest(cluster[0])
    db.execute("DELETE FROM t")
    with db.transaction():
        # For longer than any history is kept without a hold, and than one cursor's lease.
        for cursor in itertools.takewhile(lambda _: latest(cluster[1]) < past + 25_000, itertools.count()):
            db.execute(f"DECLARE c{cursor} CURSOR FOR SELECT 1 FROM t AS OF {past}")
            time.sleep(1)
        assert cluster[1].sql(f"SELECT * FROM t AS OF {past}") == [(1,)]
