"""Bank transfers in PostgreSQL, followed through failures on both sides, during the snapshot and after it.

A subscriber sees every time of one view over all the tables. At each, it must show the upstream at one of its commits.
"""

import contextlib
import functools
import random
import threading
import time

import psycopg
import pytest
from audit.sources import ACCOUNTS, BANK, BOOKS, MOVED, transfer
from harness import eventually
from harness.network import Network, in_namespace, shell
from harness.upstream import Upstream

pytestmark = pytest.mark.slow

GATE = """add table ip gate; add chain ip gate in { type filter hook input priority 0; };
    add rule ip gate in ip saddr 10.0.0.254 tcp sport %d quota over 8 mbytes drop"""


class Bank(contextlib.ExitStack):
    def __init__(self, cluster, upstream):
        super().__init__()
        self.cluster, self.upstream, self.done = cluster, upstream, threading.Event()
        self.books, self.failures = [], []
        upstream.sql(BANK)
        for seed in range(2):
            self.keep(self.transfer, random.Random(seed))
        self.keep(self.read_books)

    def keep(self, work, *arguments):
        def run():
            while not self.done.is_set():
                try:
                    work(*arguments)
                except psycopg.Error:
                    time.sleep(0.05)
                except Exception as error:  # noqa: BLE001
                    self.failures.append(error)
                    return

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        self.callback(thread.join, 30)
        self.callback(self.done.set)

    def transfer(self, dice):
        with self.upstream.connect() as connection:
            while not self.done.wait(0.002):
                connection.execute(transfer(dice))

    def any_node(self):
        return random.choice(self.cluster.nodes).connect(connect_timeout=2)

    def read_books(self):
        with self.any_node() as connection:
            self.books.append(connection.execute(BOOKS).fetchone())
        time.sleep(0.2)

    def watch_books(self, seen):
        """Resumes after the last complete time, so it misses none."""
        with self.any_node() as connection:
            after = f" AFTER {seen[-1][0]} WITH (trust_time)" if seen else ""
            rows = []
            for at, complete, diff, *row in connection.cursor().stream(f"SUBSCRIBE books{after}"):
                rows += [tuple(row)] if diff and diff > 0 else []
                if complete:
                    seen.append((at, rows))
                    rows = []
                if self.done.is_set():
                    return

    def sql(self, statement):
        def answer():
            with self.any_node() as connection:
                cursor = connection.execute(statement)
                return [cursor.fetchall() if cursor.description else None]

        return eventually(answer)[0]

    def holder(self, *states):
        """The node that runs the source, once that is in one of these states."""
        query = "SELECT nodes, state FROM system.sources"
        ((address, _),) = eventually(lambda: [it for it in self.sql(query) if it[1] in states and "," not in it[0]])
        return next(node for node in self.cluster.nodes if node.address == address)

    def follows(self, node):
        """Waits until `node` shows all that the upstream has now."""
        ((moved,),) = self.upstream.sql(MOVED)
        eventually(lambda: node.sql(BOOKS)[0][2] >= moved, 120, "the upstream's transfers")

    def check(self, seen):
        eventually(lambda: self.failures or sum(len(rows) for _, rows in seen) > 10, what="eleven changes of the books")
        self.close()
        assert not self.failures
        watched = [row for _, rows in seen for row in rows]
        assert len(watched) > 10 and self.books
        for checking, savings, moved in self.books + watched:
            assert (checking, savings) == (100 * ACCOUNTS - moved, 100 * ACCOUNTS + moved)
        assert [moved for *_, moved in watched] == sorted(moved for *_, moved in watched)
        self.cluster.restart_all()
        self.follows(self.cluster[0])
        for table in ["checking", "savings", "transfers"]:
            assert self.cluster[0].sql(f"SELECT * FROM bank.{table} ORDER BY 1") == self.upstream.sql(f"TABLE {table} ORDER BY 1")
        self.cluster.check_alive()


def kill(bank, node, meanwhile):
    node.kill()
    meanwhile()
    node.start()


def pause(bank, node, meanwhile):
    node.pause()
    meanwhile()
    node.resume()


def cut_off(bank, node, meanwhile):
    """It still reaches the upstream, and keeps the slot."""
    bank.cluster.network.cut([node], [other for other in bank.cluster.nodes if other is not node])
    meanwhile()
    bank.cluster.network.heal(bank.cluster.nodes)


def crash_upstream(bank, _node, meanwhile):
    bank.upstream.crash()
    bank.upstream.start()
    meanwhile()


@pytest.mark.parametrize("fault", [kill, pause, cut_off, crash_upstream], ids=lambda fault: fault.__name__)
@pytest.mark.parametrize("version", [15, 18])
@in_namespace
def test_balances_add_up_at_every_time(request, tmp_path, start_cluster, version, fault):
    cluster = start_cluster(network=Network(), flags=["--insecure"])
    with Upstream(version, host="10.0.0.254") as upstream, Bank(cluster, upstream) as bank:

        def create():
            options = f"connection = '{upstream.url}', publication = 'bank', snapshot_connections = 1"
            with contextlib.suppress(psycopg.Error):
                cluster[0].sql(f"CREATE SOURCE bank FROM POSTGRES ({options})")

        def go_on(past):
            for node in cluster.nodes:
                shell(*node.prefix, "nft", "flush table ip gate")
            bank.follows(next(node for node in cluster.nodes if node is not past))

        # The snapshot gets no further than the middle of the second table, until the first fault has begun.
        for node in cluster.nodes:
            shell(*node.prefix, "nft", GATE % upstream.ports.first)
        threading.Thread(target=create, daemon=True).start()
        eventually(lambda: bank.sql(f"SELECT 1 FROM system.sources WHERE records >= {ACCOUNTS}"), what="a part of the snapshot")
        seen = []
        for state in ["snapshotting", "running", "running"]:
            node = bank.holder(state)
            fault(bank, node, functools.partial(go_on, node))
            cluster.wait_whole()
            if state == "snapshotting":
                cluster[0].sql(f"CREATE MATERIALIZED VIEW books AS {BOOKS}")
                bank.keep(bank.watch_books, seen)
        bank.check(seen)
        assert len(upstream.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary")) == 1
