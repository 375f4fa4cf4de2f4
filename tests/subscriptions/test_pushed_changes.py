"""All subscribers' changes travel together, and yet none waits for another's view, filter or client."""

import contextlib
import hashlib
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Producer, Subscriber, expect_status
from harness.times import SLOW, heard


def test_a_view_that_trails_and_a_filter_that_fails_hold_up_no_other_subscriber(start_cluster):
    cluster = start_cluster(workers=1)
    node = cluster[0]
    node.sql(f"CREATE TABLE t (id INT); CREATE TABLE other (n BIGINT); CREATE MATERIALIZED VIEW v AS SELECT id, {SLOW} FROM t")
    with (
        Subscriber(cluster[1], "SELECT id FROM v") as of_view,
        Subscriber(cluster[1], "SELECT n FROM other WHERE 10 / (n - 2) > 0") as failing,
        Subscriber(cluster[1], "SELECT n FROM other") as of_other,
        Producer(node, "other") as producer,
    ):
        for subscriber in (of_view, failing, of_other):
            subscriber.next()
        node.sql("INSERT INTO t SELECT * FROM generate_series(1, 200000)")
        written = {producer.write(n, {"n": [n]})["time"]: {(n,): 1} for n in range(1, 6)}
        assert heard(of_other, max(written)) == written
        with expect_status("INVALID_ARGUMENT", "division by zero"):
            failing.through(max(written))
        with pytest.raises(psycopg.errors.QueryCanceled):
            node.sql("SET statement_timeout = '300ms'; SELECT count(*) FROM v")


def test_over_two_hops_each_subscriber_hears_its_rows_beside_one_that_stalls_and_through_a_lost_node(start_cluster):
    cluster = start_cluster(nodes=10, workers=1, flags=["--memory", "512MiB"]).wait_settled()
    node = cluster[0]
    node.sql("CREATE TABLE t (k BIGINT, g BIGINT, body TEXT) WITH (key = 'k', retain = '10 minutes')")
    filters = {
        "true": lambda k, g, body: True,
        "k IN (3, 1003, 9000)": lambda k, g, body: k in (3, 1003, 9000),
        "g = 7": lambda k, g, body: g == 7,
        "g = 7 AND k > 5000": lambda k, g, body: g == 7 and k > 5000,
        "body IS NULL": lambda k, g, body: body is None,
    }
    written = {}
    with contextlib.ExitStack() as stack, Producer(node, "t") as producer:
        subscribers = [
            (stack.enter_context(Subscriber(cluster[at], f"SELECT * FROM t WHERE {condition}")), keeps)
            for at in (0, 6)
            for condition, keeps in filters.items()
        ]
        for subscriber, _ in subscribers:
            subscriber.next()
        for seq in range(20):
            if seq == 12:
                cluster[4].kill()
            # Together they are more than a node queues, and one is more than a message has.
            keys = range(1000 * seq, 1000 * seq + (1000 if seq == 5 else 200))
            rows = [(k, k % 50, hashlib.md5(b"%d" % k).hexdigest() * 250 if k % 40 else None) for k in keys]
            written[producer.write(seq + 1, dict(zip(("k", "g", "body"), zip(*rows))))["time"]] = rows
        # Those of all rows are read last.
        for subscriber, keeps in sorted(subscribers, key=lambda it: it[1] is filters["true"]):
            expected = {time: {row: 1 for row in rows if keeps(*row)} for time, rows in written.items()}
            assert heard(subscriber, max(written)) == {time: rows for time, rows in expected.items() if rows}


@pytest.mark.slow
def test_a_crowd_with_long_lists_hears_its_rows_through_an_alter_and_its_node_stays_a_member(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "8GiB"]).wait_settled()
    # It then has two threads for the network, which a few long polls would fill.
    cluster[2].prefix = ("taskset", "--cpu-list", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:])))
    node = cluster.restart_all().wait_settled()[0]
    node.sql("CREATE TABLE t (id INT, g INT) WITH (retain = '10 minutes')")
    filters = {
        "id IN ({})": lambda is_listed, g: is_listed,
        "id IN ({}) AND g % 2 = 0": lambda is_listed, g: is_listed and g % 2 == 0,
        "id NOT IN ({})": lambda is_listed, g: not is_listed,
    }
    crowd = [(range(first, 150_000, 3), *each) for first in range(3) for each in filters.items()]

    def subscribe(each):
        subscriber = Subscriber(cluster[2], "SELECT id, g FROM t WHERE " + each[1].format(",".join(map(str, each[0]))))
        subscriber.next()
        return subscriber

    generation, written = node.status()["generation"], {}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(crowd)) as pool, Producer(node, "t") as producer:
        subscribers = [stack.enter_context(subscriber) for subscriber in pool.map(subscribe, crowd)]
        for seq in range(1, 7):
            if seq == 4:
                node.sql("ALTER TABLE t ADD note TEXT")
            rows = [(id, seq) for id in range(149_990 - seq, 150_010)]
            written[producer.write(seq, dict(zip(("id", "g"), zip(*rows))))["time"]] = rows
        for subscriber, (listed, _, keeps) in zip(subscribers, crowd):
            expected = {
                time: {row: 1 for row in rows if keeps(row[0] in listed, row[1])} for time, rows in written.items()
            }
            assert heard(subscriber, max(written)) == {time: rows for time, rows in expected.items() if rows}
    assert node.status()["generation"] == generation
