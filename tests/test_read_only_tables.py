"""A write that reads a table which its user may only read."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import deltrie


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
