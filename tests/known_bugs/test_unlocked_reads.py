"""A write that reads a table which its user may only read."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import deltrie
import pytest
from harness.known import KnownIssue, known_issue
from psycopg import errors


@pytest.mark.parametrize("right", [pytest.param("SELECT", marks=known_issue), "ALL"])
def test_an_update_from_a_table_that_a_producer_feeds_gets_through(start_cluster, right):
    """Outage: under READ COMMITTED, and alone in its transaction, it gets 40001 however often it is run again.

    Cause: `check_unlocked` locks what was read only at the commit, a tick later, when the producer has changed it.
    """
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE scans (depot INT); CREATE TABLE report (scans BIGINT); INSERT INTO report VALUES (-1)")
    node.sql(f"CREATE USER bob PASSWORD 'a long secret'; GRANT {right} ON scans TO bob; GRANT ALL ON report TO bob")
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
                try:
                    bob.execute("UPDATE report SET scans = (SELECT count(*) FROM scans)")
                    return
                except errors.SerializationFailure:
                    continue
            raise KnownIssue("twenty attempts in a row have failed")
        finally:
            done.set()
            feeding.result()
