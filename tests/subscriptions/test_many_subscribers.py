"""Subscribers share rounds and passes, and yet each gets exactly its own rows."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Producer, Subscriber
from harness.times import heard, latest


def test_each_of_hundreds_of_streams_hears_its_own_keys_through_a_new_catalog_and_a_lost_owner(start_cluster):
    cluster = start_cluster(workers=1)
    node = cluster[0]
    node.sql("CREATE TABLE t (k BIGINT, v BIGINT) WITH (key = 'k', retain = '10 minutes')")
    began, written = latest(node), {}
    # Lists overlap, some are equal, and some have one key.
    lists = [range(7 * (n // 2), 7 * (n // 2) + [1, 3, 40][n // 4 % 3]) for n in range(400)]
    with contextlib.ExitStack() as stack, Producer(node, "t") as producer:
        queries = (f"SELECT * FROM t WHERE k IN ({', '.join(map(str, keys))})" for keys in lists)
        streams = [stack.enter_context(Subscriber(node, query, after=began)) for query in queries]
        for seq in range(1, 61):
            if seq == 20:
                node.sql("CREATE TABLE other (x INT)")
            if seq == 40:
                cluster[2].kill()
            # Now and then there are so many changes that keys are looked up instead.
            keys = range(200_000) if seq % 25 == 0 else range(seq, 1500, 97)
            end = producer.write(seq, {"k": keys, "v": [seq] * len(keys)})["time"]
            written[end] = seq, keys
        for keys, stream in zip(lists, streams):
            expected = {at: {(k, seq): 1 for k in keys if k in changed} for at, (seq, changed) in written.items()}
            assert heard(stream, end) == {at: rows for at, rows in expected.items() if rows}


def test_snapshots_that_start_together_under_writes_are_each_of_their_own_time(cluster):
    cluster[0].sql("CREATE TABLE t (id BIGINT PRIMARY KEY, grp BIGINT) WITH (retain = '10 minutes')")
    cluster[0].sql("INSERT INTO t SELECT g, g % 1000 FROM generate_series(1, 1000000) g")
    stop = threading.Event()

    def shuffle():
        with Producer(cluster[0], "t") as producer:
            seq = 0
            while not stop.is_set():
                seq += 1
                producer.write(seq, {"id": range(1000), "grp": [(row + seq) % 1000 for row in range(1000)]})

    def snapshot(group):
        query = f"SELECT * FROM t WHERE grp IN ({group}, {group + 1})"
        with Subscriber(cluster[group % 3], query) as subscriber:
            return query, subscriber.next(), subscriber.time

    with ThreadPoolExecutor(61) as pool:
        shuffling = pool.submit(shuffle)
        try:
            snapshots = list(pool.map(snapshot, range(120)))
        finally:
            stop.set()
    shuffling.result()
    assert len({at for _, _, at in snapshots}) > 1
    for query, rows, at in snapshots:
        assert rows == dict.fromkeys(cluster[0].sql(f"{query} AS OF {at}"), 1)


@pytest.mark.parametrize("key", ["id", "n", "f", "s, i"])
def test_a_subscriber_to_some_values_of_any_type_gets_the_rows_that_equal_them(cluster, key):
    node = cluster[0]
    node.sql(f"""CREATE TABLE t (id INT, i SMALLINT, f FLOAT8, d DECIMAL(9, 2), n NUMERIC, s TEXT, b BOOL,
        at TIMESTAMPTZ) WITH (key = '{key}')""")
    insert = """INSERT INTO t VALUES (1, 1, '-0', 1.5, 1.50, 'a', true, '2020-01-01 01:00+01'),
        (2, 2, 'NaN', 2, 2, '', false, '2020-01-02'), (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""
    ids_by_filter = {
        "i IN (1, 70000)": [1],
        "i = 2 OR i = 1": [1, 2],
        "f IN (0, 7)": [1],
        "f = 'NaN'": [2],
        "d IN (1.500, 2)": [1, 2],
        "n IN (1.5, 2.00)": [1, 2],
        "s IN ('', NULL)": [2],
        "b = true AND s IN ('a', '') AND i = 1": [1],
        "at = '2020-01-01 00:00+00'": [1],
        "id IN (1, 2, 3) AND s = 'a'": [1],
    }
    node.sql(insert)
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(Subscriber(node, f"SELECT id FROM t WHERE {test}")) for test in ids_by_filter]
        node.sql(insert)
        end = latest(node)
        for stream, (test, ids) in zip(streams, ids_by_filter.items()):
            assert list(heard(stream, end).values()) == [{(row,): 1 for row in ids}] * 2, test
