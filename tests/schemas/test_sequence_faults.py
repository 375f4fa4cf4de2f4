"""Sequences beside stalled disks and paused nodes."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import eventually
from harness.faults import with_slow_disk_switch


def test_a_sequence_is_not_set_by_a_statement_that_says_that_nothing_was_written(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    slow = with_slow_disk_switch(cluster[0], seconds=15)
    cluster.restart_all()[0].sql("CREATE SEQUENCE s")
    values = itertools.count(1_000_000, 1_000_000)

    def set_until_refused(node):
        with node.connect() as db:
            for value in values:
                try:
                    db.execute(f"SELECT setval('s', {value}, false)")
                except psycopg.Error as error:
                    return value, error.sqlstate

    with ThreadPoolExecutor() as pool:
        # The stall may also begin between two statements.
        for _ in range(4):
            setting = pool.submit(set_until_refused, cluster.wait_ready()[0])
            time.sleep(0.5)
            slow.touch()
            value, sqlstate = setting.result()
            slow.unlink()
            if sqlstate == "40003":
                return
            assert sqlstate == "57P03"
            assert eventually(lambda: cluster[0].sql("SELECT nextval('s')")) != [(value,)]


def test_a_pipelines_insert_follows_a_setval_that_was_answered_before_it_was_sent(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql("CREATE TABLE parcels (id BIGSERIAL); CREATE TABLE pings (n INTEGER)")
    insert = "INSERT INTO parcels DEFAULT VALUES RETURNING id"
    with cluster[1].connect() as db, db.pipeline():
        assert [db.execute(insert).fetchone()[0] for _ in range(20)] == [*range(1, 21)]
        cluster[1].pause()
        eventually(lambda: cluster[0].sql("INSERT INTO pings VALUES (1) RETURNING n"))
        cluster[0].sql("SELECT setval('parcels_id_seq', 1000)")
        threading.Timer(0.2, cluster[1].resume).start()
        assert db.execute(insert).fetchone() == (1001,)
