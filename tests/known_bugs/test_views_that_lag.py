"""A view that is behind costs its subscribers their place, hides its hot keys, and is set back again by a failure."""

import contextlib
import re
import time

import numpy as np
import pyarrow as pa
from harness import Producer, Subscriber
from harness.known import KnownIssue, comes, known_error, known_issue
from harness.times import SLOW
from pyarrow import flight

pytestmark = known_issue

LONE = {"nodes": 1, "flags": ["--copies", 1]}


def insert(node, rows):
    node.sql(f"INSERT INTO t SELECT * FROM generate_series(1, {int(rows)})")


def create_slow_view(node, options=""):
    """Returns how many rows it computes in a second."""
    node.sql(f"CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW v {options} AS SELECT id, {SLOW} FROM t")
    began = time.monotonic()
    node.sql("INSERT INTO t SELECT -g FROM generate_series(1, 300) g")
    node.sql("SELECT count(*) FROM v")
    return 300 / (time.monotonic() - began)


def is_current(node, view="v"):
    return node.sql(f"SELECT lag_ms < 1000 FROM system.views WHERE name = '{view}'") == [(True,)]


def first_token(node):
    with Subscriber(node, "SELECT id FROM v") as subscriber:
        subscriber.next()
    return subscriber.token


def listen(node, token, seconds):
    """Resumes, and takes all that comes in that time. Returns the last token, and the rows."""
    limit, rows = flight.FlightCallOptions(timeout=seconds), []
    with contextlib.suppress(flight.FlightTimedOutError), Subscriber(node, "SELECT id FROM v", limit, after=token) as it:
        while True:
            rows += it.next()
            token = it.token
    return token, rows


def test_a_subscriber_that_is_level_with_its_lagging_view_can_resume_more_than_once(start_cluster):
    node = start_cluster(workers=1, **LONE)[0]
    rows_a_second = create_slow_view(node)
    token, end = first_token(node), time.monotonic() + 60
    insert(node, 28 * rows_a_second)
    with known_error(pa.ArrowInvalid, "is no longer readable"):
        token, _ = listen(node, token, 3)
        has_caught_up = False
        while not has_caught_up and time.monotonic() < end:
            has_caught_up = comes(lambda: is_current(node), 8)
            time.sleep(1)
            token, _ = listen(node, token, 0.5)


def test_a_subscriber_that_has_resumed_is_given_what_its_lagging_view_has_reached(start_cluster):
    node = start_cluster(workers=1, **LONE)[0]
    create_slow_view(node, "WITH (retain = '1 hour')")
    token = first_token(node)
    node.sql("INSERT INTO t VALUES (0)")
    assert node.sql("SELECT id FROM v WHERE id = 0") == [(0,)]
    insert(node, 50_000)
    # A subscriber that is under 2 s behind the cluster is served in another way.
    time.sleep(3)
    if (0,) not in listen(node, token, 3)[1]:
        raise KnownIssue("it waits until the view is current")


def test_a_failure_does_not_set_back_a_view_that_has_caught_up(start_cluster):
    cluster = start_cluster(workers=1)
    node = cluster[0]
    node.sql("CREATE TABLE other (body TEXT)")
    insert(node, 10 * create_slow_view(node))
    time.sleep(3)
    # This calls for a checkpoint, which has the view as it was before the lag.
    before = node.status()["time"]
    node.sql("INSERT INTO other SELECT md5(g::text) FROM generate_series(1, 100000) g")
    if not comes(lambda: node.status()["checkpoint"] > before and is_current(node), 60):
        return
    time.sleep(2)
    cluster[2].kill()

    def setbacks_ms():
        return [int(ms) for ms in re.findall(r"took shards over.*views_behind_ms=(\d+)", node.log() + cluster[1].log())]

    if comes(setbacks_ms, 30) and max(setbacks_ms()) >= 3000:
        raise KnownIssue(f"set back by {max(setbacks_ms())} ms")


def test_a_key_that_becomes_hot_while_its_view_lags_is_spread(start_cluster):
    node = start_cluster(workers=4, **LONE)[0]
    node.sql(f"""CREATE TABLE parcels (id BIGINT, depot INT); CREATE TABLE depots (depot INT PRIMARY KEY, region INT);
        INSERT INTO depots SELECT g, g % 7 FROM generate_series(0, 399) g;
        CREATE MATERIALIZED VIEW worklist AS SELECT region, count(*), sum(id) FROM parcels JOIN depots USING (depot)
        WHERE CASE WHEN id < 0 THEN {SLOW} <> '' ELSE true END GROUP BY region""")
    slow_rows, began = "INSERT INTO parcels SELECT -g, g % 400 FROM generate_series(1, {}) g", time.monotonic()
    node.sql(slow_rows.format(400))
    node.sql("TABLE worklist")
    node.sql(slow_rows.format(int(7 * 400 / (time.monotonic() - began))))
    with Producer(node, "parcels") as producer:
        for seq in range(1, 31):
            ids = np.arange(50_000) + 50_000 * seq
            producer.write(seq, {"id": ids, "depot": np.where(ids % 10 < 7, 7, ids // 10 % 400).astype(np.int32)})
            time.sleep(0.1)
    if not comes(lambda: is_current(node, "worklist"), 60):
        return
    time.sleep(2)
    workers = [worker.get("arrangements", []) for worker in node.status()["nodes"][0]["workers"]]
    work = [sum(it["work_updates"] for it in each if it["relation"] == "worklist") for each in workers]
    if max(work) > 2 * np.mean(work):
        raise KnownIssue(f"the workers' updates: {work}")
