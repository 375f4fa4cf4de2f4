"""A write that reads a table which its user may only read."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import deltrie
import pytest
from psycopg import errors

BOB = {"user": "bob", "password": "a long secret"}
REPORT = "UPDATE report SET v = (SELECT sum(t.v + busy.v) FROM t, busy)"


@pytest.fixture
def node(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    for table in ("t", "busy", "report"):
        node.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, v BIGINT); INSERT INTO {table} VALUES (1, 1)")
    node.sql("CREATE USER bob PASSWORD 'a long secret'; GRANT SELECT ON t, busy TO bob; GRANT ALL ON report TO bob")
    return node


def test_an_update_from_a_table_that_a_producer_feeds_gets_through(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE scans (depot INT); CREATE TABLE report (scans BIGINT); INSERT INTO report VALUES (-1)")
    node.sql("CREATE USER bob PASSWORD 'a long secret'; GRANT SELECT ON scans TO bob; GRANT ALL ON report TO bob")
    done = threading.Event()

    def feed():
        with deltrie.connect(node.address).producer("scans", name="p") as producer:
            while not done.wait(0.01):
                producer.send([{"depot": 1}])

    with ThreadPoolExecutor() as pool, node.connect(user="bob", password="a long secret") as bob:
        feeding = pool.submit(feed)
        try:
            time.sleep(1)
            for _ in range(20):
                assert bob.execute("UPDATE report SET scans = (SELECT count(*) FROM scans)").rowcount == 1
        finally:
            done.set()
            feeding.result()


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "SERIALIZABLE"])
def test_a_reader_that_waits_for_one_table_keeps_no_writer_out_of_another(node, isolation):
    with node.connect() as holder, node.connect(**BOB) as bob, ThreadPoolExecutor() as pool:
        holder.execute("BEGIN; UPDATE busy SET v = 2 WHERE id = 1")
        reporting = pool.submit(bob.execute, f"BEGIN ISOLATION LEVEL {isolation}; TABLE t; {REPORT}; COMMIT")
        time.sleep(1)
        try:
            node.sql("BEGIN; SET lock_timeout = '3s'; UPDATE t SET v = 2 WHERE id = 1; COMMIT")
            holder.execute("UPDATE t SET v = v + 1 WHERE id = 1")
        finally:
            holder.execute("COMMIT")
        if isolation == "SERIALIZABLE":
            assert isinstance(reporting.exception(), errors.SerializationFailure)
        else:
            reporting.result()
            assert node.sql("SELECT v FROM report") == [(5,)]


def test_such_a_reader_keeps_its_lock_timeout(node):
    with node.connect() as holder, node.connect(**BOB) as bob:
        holder.execute("BEGIN; UPDATE busy SET v = 2 WHERE id = 1")
        with pytest.raises(errors.LockNotAvailable):
            bob.execute(f"SET lock_timeout = '1s'; {REPORT}")


def test_such_a_reader_gets_through_though_neither_table_is_ever_free(node):
    done = threading.Event()

    def keep_busy(table):
        with node.connect() as connection:
            while not done.is_set():
                connection.execute(f"BEGIN; UPDATE {table} SET v = v + 1 WHERE id = 1")
                done.wait(0.6)
                connection.execute("COMMIT")

    with ThreadPoolExecutor() as pool, node.connect(**BOB) as bob:
        writers = pool.map(keep_busy, 2 * ["t", "busy"])
        try:
            time.sleep(0.5)
            assert bob.execute(REPORT).rowcount == 1
        finally:
            done.set()
            list(writers)
