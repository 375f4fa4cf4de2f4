"""Readers that are slow, large, stalled or refused, and what they may cost themselves and others."""

import contextlib
import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from harness import Subscriber, eventually, expect_status
from pyarrow import flight

pytestmark = pytest.mark.slow


def latest(node):
    return node.sql("SELECT current_tick()")[0][0]


def parts_of(node, relation):
    workers = [worker for each in node.status()["nodes"] for worker in each["workers"]]
    return [
        part
        for worker in workers
        for part in worker["arrangements"]
        if part["relation"] == relation
    ]


def test_a_lookup_does_not_wait_for_an_index_that_is_not_built(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(
        "CREATE TABLE parcels (id INT PRIMARY KEY, depot INT); CREATE TABLE n (n INT)"
    )
    node.sql("INSERT INTO n SELECT * FROM generate_series(1, 100000)")
    node.sql("INSERT INTO parcels SELECT g, g / 10 FROM generate_series(0, 599999) g")

    def create(kind, name, definition):
        def run():
            with contextlib.suppress(psycopg.Error):
                node.sql(f"CREATE {kind} {name} {definition}")

        threading.Thread(target=run, daemon=True).start()
        eventually(lambda: any(part["trailing"] for part in parts_of(node, name)))

    # Only four builds compute at a time, and each of these has ten billion pairs to go through.
    for n in range(4):
        create(
            "MATERIALIZED VIEW",
            f"slow{n}",
            f"AS SELECT count(*) FROM n a JOIN n b ON a.n % 1000 + b.n = {n}",
        )
    create("INDEX", "by_depot", "ON parcels (depot)")
    with node.connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        assert sorted(connection.execute("SELECT id FROM parcels WHERE depot = 5")) == [
            (n,) for n in range(50, 60)
        ]


def test_a_subscriber_s_waits_for_its_first_time_share_one_limit(start_cluster):
    node, *others = start_cluster(workers=1).nodes
    node.sql("CREATE TABLE n (n INT); INSERT INTO n SELECT * FROM generate_series(1, 100000)")

    def create():
        with contextlib.suppress(psycopg.Error):
            node.sql("CREATE MATERIALIZED VIEW slow AS SELECT count(*) FROM n a JOIN n b ON a.n % 1000 + b.n = 0")

    def first_time():
        with Subscriber(node, "SELECT * FROM slow", snapshot=False) as subscriber:
            for other in others:
                other.pause()
            subscriber.next()

    # The view is never built, so no time can slip through between the two outages.
    threading.Thread(target=create, daemon=True).start()
    eventually(lambda: any(part["trailing"] for part in parts_of(node, "slow")))
    for other in others:
        other.pause()
    eventually(lambda: not node.status()["ready"])
    with ThreadPoolExecutor() as pool:
        began = time.monotonic()
        waiting = pool.submit(first_time)
        time.sleep(10)
        for other in others:
            other.resume()
        with expect_status("UNAVAILABLE"):
            waiting.result()
    # It is refused after 13 s. With a limit for each outage, it would take 13 s more than the first.
    assert time.monotonic() - began < 10 + 13


def test_a_subscriber_can_follow_a_view_of_sums_that_is_too_large_to_add_up_at_once(
    start_cluster,
):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "1GiB"])[
        0
    ]
    node.sql("CREATE TABLE orders (id INT)")
    text = " || ".join(f"md5(id || ':{n}')" for n in range(8))
    node.sql(
        "CREATE MATERIALIZED VIEW totals AS SELECT id, sum(id) FROM orders GROUP BY id"
    )
    node.sql("INSERT INTO orders SELECT * FROM generate_series(1, 20000)")
    with Subscriber(
        node, f"SELECT id, repeat({text}, 32), sum FROM totals"
    ) as subscriber:
        rows = sorted(
            (row[0], row[2], count) for row, count in subscriber.next().items()
        )
    assert rows == [(n, n, 1) for n in range(1, 20001)]


def test_cursors_that_rest_for_longer_than_an_owner_may_be_silent_go_on(cluster):
    cluster[0].sql("CREATE TABLE t (n INT) WITH (retain = '5 minutes')")
    cluster[0].sql("INSERT INTO t SELECT * FROM generate_series(1, 300)")
    with contextlib.ExitStack() as stack:
        readers = [
            stack.enter_context(contextlib.closing(cluster[n % 3].connect()))
            for n in range(24)
        ]
        for reader in readers:
            reader.execute(
                "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH 1 FROM c"
            )
        time.sleep(15)
        assert all(
            len(reader.execute("FETCH ALL FROM c").fetchall()) == 299
            for reader in readers
        )


def test_monitoring_names_a_view_for_as_long_as_a_row_makes_it_fail(cluster):
    node = cluster[0]
    node.sql(
        "CREATE TABLE t (a INT); CREATE MATERIALIZED VIEW inverses AS SELECT 1 / a AS inverse FROM t"
    )
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(inverse) FROM inverses")
    node.sql(
        "CREATE MATERIALIZED VIEW sound AS SELECT a + 1 FROM t; INSERT INTO t VALUES (0), (1)"
    )

    def failing():
        return {
            view
            for view in ["inverses", "total", "sound"]
            if any(it["failure"] for it in parts_of(node, view))
        }

    def is_a_finding():
        return any(
            "inverses" in what and "can't be read" in what
            for (what,) in node.sql(findings)
        )

    findings = "SELECT what FROM system.findings"
    eventually(lambda: failing() == {"inverses", "total"} and is_a_finding())
    node.sql("DELETE FROM t WHERE a = 0")
    eventually(lambda: not failing() and not is_a_finding())


def test_readers_that_keep_asking_for_a_time_that_is_gone_hold_no_history(cluster):
    node = cluster[0]
    node.sql("CREATE TABLE t (n INT)")
    gone, stop = latest(node), threading.Event()

    def oldest(client):
        with pytest.raises(pa.ArrowInvalid, match="no longer readable") as refusal:
            client.do_get(
                flight.Ticket(
                    json.dumps({"subscribe": "SELECT * FROM t", "after": gone, "trust_time": True})
                )
            ).read_chunk()
        return int(re.search(r"the oldest that is, is (\d+)", str(refusal.value))[1])

    def keep_asking(each):
        with each.flight() as client:
            while not stop.is_set():
                oldest(client)

    def is_gone():
        with contextlib.suppress(psycopg.errors.SnapshotTooOld):
            return node.sql(f"SELECT * FROM t AS OF {gone}") is None
        return True

    eventually(lambda: time.sleep(2) or is_gone())
    with ThreadPoolExecutor(12) as pool, node.flight() as client:
        askers = [pool.submit(keep_asking, cluster[n % 3]) for n in range(12)]
        try:
            began = latest(node)
            eventually(lambda: oldest(client) > began + 1000)
        finally:
            stop.set()
        assert all(asker.result() is None for asker in askers)


@pytest.mark.parametrize("victims", [[0], [0, 1, 2]], ids=["its node", "all nodes"])
def test_a_subscriber_that_has_left_can_resume_though_the_node_that_held_its_time_is_killed(
    start_cluster, victims
):
    cluster = start_cluster(workers=1)
    cluster[0].sql(
        "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t HAVING count(*) > 0"
    )
    with Subscriber(cluster[0], "SELECT * FROM v") as subscriber:
        subscriber.through(latest(cluster[0]) + 1000)
    cluster[1].sql("INSERT INTO t VALUES (1), (2)")
    # By then nothing but its hold keeps that time.
    eventually(lambda: latest(cluster[1]) > subscriber.time + 5000)
    for victim in victims:
        cluster[victim].kill()
    if len(victims) == 3:
        cluster.restart_all()
    cluster.wait_ready(cluster.running())
    with Subscriber(cluster[1], "SELECT * FROM v", after=subscriber.time) as resumed:
        assert resumed.through(latest(cluster[1])) == {(2,): 1}


def test_subscriptions_with_long_filters_leave_no_lasting_memory_behind(start_cluster):
    node = start_cluster(
        nodes=1, workers=1, flags=["--copies", 1, "--memory", "384MiB"]
    )[0]
    node.sql("CREATE TABLE notes (note TEXT)")

    def follows(n):
        with Subscriber(
            node, f"SELECT * FROM notes WHERE note <> '{n:<500000}'"
        ) as subscriber:
            subscriber.next()
            node.sql("INSERT INTO notes VALUES ('')")
            return subscriber.through(latest(node))

    def is_served(n):
        with contextlib.suppress(psycopg.errors.OutOfMemory, pa.ArrowInvalid):
            return follows(n)

    for n in range(170):
        eventually(lambda n=n: is_served(n))


def test_a_scan_that_rests_while_its_transaction_works_goes_on(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (n INT, body TEXT); CREATE TABLE other (n INT)")
    # Far more than an owner sends ahead.
    node.sql("INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 20000) g")
    with contextlib.closing(node.connect()) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT * FROM t; FETCH 1 FROM c")
        # An owner gives up on a reader that holds nothing after 40 s.
        end = time.monotonic() + 44
        while time.monotonic() < end:
            reader.execute("SELECT * FROM other")
            time.sleep(0.5)
        assert len(reader.execute("FETCH ALL FROM c").fetchall()) == 19999


def test_an_outage_does_not_count_against_an_idle_cursor(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW v AS SELECT id + 1 AS id FROM t")
    node.sql("INSERT INTO t SELECT * FROM generate_series(1, 300000)")
    [(first,)] = node.sql("SELECT id FROM v LIMIT 1")
    # The scan finds its first row, then compiles a pattern for each of the others and finds no more.
    slow_read = f"SELECT id FROM v WHERE id = {first} OR id::text ~ (id || '[a-z]{{90}}')"
    with contextlib.closing(node.connect()) as reader:
        reader.execute(f"BEGIN; DECLARE c CURSOR FOR {slow_read}")
        assert reader.execute("FETCH 1 FROM c").fetchall() == [(first,)]
        node.pause()
        # Longer than a request waits for ticks.
        time.sleep(14)
        node.resume()
        eventually(lambda: node.sql("INSERT INTO t VALUES (0)") is None)
        # Too short for this request to be refused for a wait of its own.
        reader.execute("SET statement_timeout = '2s'")
        with contextlib.suppress(psycopg.errors.QueryCanceled):
            assert reader.execute("FETCH ALL FROM c").fetchall() == []


def test_readers_of_a_retained_time_hold_no_history_of_other_tables(cluster):
    node = cluster[0]
    node.sql("CREATE TABLE plain (n INT); CREATE TABLE retained (n INT) WITH (retain = '1 hour')")
    node.sql("INSERT INTO retained SELECT * FROM generate_series(1, 300)")
    past, stop = latest(node), threading.Event()

    def oldest():
        try:
            node.sql(f"SELECT * FROM plain AS OF {past}")
        except psycopg.errors.SnapshotTooOld as refusal:
            return int(re.search(r"the oldest that is, is (\d+)", str(refusal))[1])

    def keep_reading(each):
        with each.connect() as connection:
            while not stop.is_set():
                assert connection.execute(f"SELECT sum(n) FROM retained AS OF {past}").fetchall() == [(45150,)]

    eventually(lambda: time.sleep(2) or oldest())
    with ThreadPoolExecutor(12) as pool:
        readers = [pool.submit(keep_reading, cluster[n % 3]) for n in range(12)]
        try:
            began = latest(node)
            eventually(lambda: oldest() > began + 1000)
        finally:
            stop.set()
        assert all(reader.result() is None for reader in readers)
