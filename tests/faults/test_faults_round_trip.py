"""Transfers go from PostgreSQL through a view and back, while the table, the view and the source change, and nodes fail."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from harness.upstream import Upstream

pytestmark = pytest.mark.slow

ACCOUNTS, BRANCHES = 5000, 20
# `moves` has no key, so a transaction that is lost or applied twice shows.
BANK = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
CREATE TABLE moves (id int, amount bigint);
CREATE TABLE branches (branch int PRIMARY KEY, balance bigint, moved bigint);
INSERT INTO accounts SELECT generate_series(1, {ACCOUNTS}), 0;
CREATE PUBLICATION bank FOR TABLE accounts, moves"""
TRANSFER = """
UPDATE accounts SET balance = balance - {0} WHERE id = {1}; UPDATE accounts SET balance = balance + {0} WHERE id = {2};
INSERT INTO moves VALUES ({1}, -{0}), ({2}, {0})"""
BY_BRANCH = """SELECT id % {count} AS branch, sum(balance)::bigint AS balance, sum(moved)::bigint AS moved FROM (
    SELECT id, balance, 0 AS moved FROM {schema}.accounts UNION ALL SELECT id, 0, amount FROM {schema}.moves) AS entries GROUP BY 1"""


def test_a_sinks_table_always_shows_its_sources_upstream_at_one_commit(start_cluster):
    cluster = start_cluster(nodes=3, workers=1)
    done = threading.Event()

    def view(count):
        return "CREATE OR REPLACE MATERIALIZED VIEW branches AS " + BY_BRANCH.format(count=count, schema="bank")

    def insist(statement):
        def attempt():
            with contextlib.suppress(psycopg.errors.StatementCompletionUnknown):
                return random.choice(cluster.nodes).sql(statement) is None

        eventually(attempt, 120, statement)

    def transfer():
        with upstream.connect() as db:
            while not done.wait(0.005):
                db.execute(TRANSFER.format(random.randint(1, 9), *random.sample(range(1, ACCOUNTS), 2)))

    def watch():
        with upstream.connect() as db:
            while not done.wait(0.02):
                rows = db.execute("SELECT balance, moved FROM branches").fetchall()
                assert len(rows) in range(BRANCHES, BRANCHES + 4) and sum(balance for balance, _ in rows) == 0, rows
                assert all(balance == moved for balance, moved in rows), rows

    with Upstream() as upstream, ThreadPoolExecutor() as pool:
        upstream.sql(BANK)
        cluster[0].sql(f"CREATE SOURCE bank FROM POSTGRES (connection = '{upstream.url}', publication = 'bank')")
        cluster[0].sql(view(BRANCHES))
        options = f"connection = '{upstream.url}', table = 'branches', key = 'branch'"
        cluster[0].sql(f"CREATE SINK back FROM branches INTO POSTGRES ({options})")
        eventually(lambda: upstream.sql("SELECT * FROM branches"))
        running = [pool.submit(transfer), pool.submit(watch)]
        try:
            for number, node in enumerate(cluster.nodes, 1):
                fail, mend = (node.pause, node.resume) if number == 2 else (node.kill, node.start)
                upstream.sql(f"ALTER TABLE accounts ADD COLUMN c{number} int DEFAULT {number}")
                statements = [view(BRANCHES + number), *["ALTER SOURCE bank RELOAD"] * (number > 1)]
                changing = [pool.submit(insist, statement) for statement in statements]
                time.sleep(random.uniform(0, 1.5))
                fail()
                time.sleep(4)
                mend()
                for change in changing:
                    change.result()
                cluster.wait_ready().wait_whole()
                time.sleep(2)
        finally:
            done.set()
        for work in running:
            work.result()
        expected = sorted(upstream.sql(BY_BRANCH.format(count=BRANCHES + 3, schema="public")))
        eventually(lambda: sorted(upstream.sql("SELECT * FROM branches")) == expected, 120, "the last transfer")
        everything = "SELECT * FROM {}.accounts ORDER BY id"
        eventually(lambda: cluster[0].sql(everything.format("bank")) == upstream.sql(everything.format("public")))
