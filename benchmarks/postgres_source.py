"""A PostgreSQL source on pgbench's tables: its snapshot, its lag under load, and how fast it drains a backlog.

    python -m benchmarks.postgres_source --scale 30 --version 18

The snapshot is timed beside `COPY` out of the same tables. Each backlog is timed beside PostgreSQL's own subscriber, beside `pg_recvlogical`,
and beside a client that takes the bytes at the least cost to the sender. After each step the tables' sums must equal the upstream's.
"""

import argparse
import contextlib
import os
import re
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
from harness import Cluster, Node, eventually
from harness.upstream import Upstream

from .writes import cpu_seconds

TABLES = ["pgbench_accounts", "pgbench_branches", "pgbench_tellers", "pgbench_history"]
SUMS = """SELECT (SELECT count(*) FROM {0}pgbench_accounts), (SELECT sum(abalance) FROM {0}pgbench_accounts),
    (SELECT sum(tbalance) FROM {0}pgbench_tellers), (SELECT count(*) FROM {0}pgbench_history)"""
PROBE_SECONDS = 0.02
NAP_SECONDS = 0.001
READ_BYTES = 1 << 17


class Bench:
    def __init__(self, cluster: Cluster, upstream: Upstream, subscriber: Upstream) -> None:
        self.cluster, self.upstream, self.subscriber = cluster, upstream, subscriber
        self.node: Node = cluster[0]

    def run(self, program: str, *arguments: object) -> str:
        command = [str(self.upstream.programs / program), *map(str, arguments)]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def pgbench(self, *arguments: object) -> str:
        return self.run("pgbench", "-n", "-M", "prepared", "-c", 8, "-j", 2, *arguments, self.upstream.url)

    def timed(self, work: Callable[[], object]) -> tuple[float, float]:
        """Seconds, and the nodes' CPU seconds."""
        began, cpu = time.monotonic(), self.cpu_seconds()
        work()
        return time.monotonic() - began, self.cpu_seconds() - cpu

    def cpu_seconds(self) -> float:
        return sum(cpu_seconds(node.process.pid) for node in self.cluster.nodes)

    def check(self) -> None:
        eventually(lambda: self.node.sql(SUMS.format("s.")) == self.upstream.sql(SUMS.format("")), what="equal sums")

    def snapshot(self) -> None:
        copies = [word for table in TABLES for word in ("-c", f"COPY {table} TO STDOUT")]
        copy, _ = self.timed(lambda: self.run("psql", "-o", "/dev/null", *copies, self.upstream.url))
        self.node.sql("DROP SOURCE IF EXISTS s CASCADE")
        create = f"CREATE SOURCE s FROM POSTGRES (connection = '{self.upstream.url}', publication = 'p')"
        ours, cpu = self.timed(lambda: self.node.sql(create))
        self.check()
        print(f"snapshot: {ours:.2f} s ({cpu:.2f} s of CPU), COPY {copy:.2f} s, ratio {ours / copy:.2f}", flush=True)

    def lag(self, seconds: int) -> None:
        """Of a row that is committed every 20 ms beside pgbench, until a subscriber of a view over all the tables has it."""
        self.node.sql(
            """CREATE MATERIALIZED VIEW v AS SELECT n, (SELECT sum(abalance) FROM s.pgbench_accounts) AS accounts,
            (SELECT coalesce(sum(delta), 0) FROM s.pgbench_history) AS history FROM (SELECT max(n) AS n FROM s.marks) m"""
        )
        committed: dict[int, float] = {}
        lags: list[float] = []
        done = threading.Event()

        def probe() -> None:
            with self.upstream.connect() as connection:
                while not done.wait(PROBE_SECONDS):
                    committed[len(committed) + 1] = time.monotonic()
                    connection.execute("INSERT INTO marks VALUES (%s)", [len(committed)])

        def watch() -> None:
            with self.node.connect() as connection:
                for _, _, diff, mark, accounts, history in connection.cursor().stream("SUBSCRIBE v"):
                    assert accounts == history
                    if diff == 1 and mark:
                        lags.extend(time.monotonic() - committed[n] for n in range(len(lags) + 1, mark + 1))
                    if done.is_set() and len(lags) == len(committed):
                        return

        threads = [threading.Thread(target=work) for work in (watch, probe)]
        for thread in threads:
            thread.start()
        cpu = self.cpu_seconds()
        (rate,) = re.findall(r"tps = (\d+)", self.pgbench("-T", seconds))
        cores = (self.cpu_seconds() - cpu) / seconds
        done.set()
        for thread in threads:
            thread.join()
        assert len(lags) == len(committed)
        self.check()
        self.node.sql("DROP MATERIALIZED VIEW v")
        self.upstream.sql("DELETE FROM marks")
        eventually(lambda: not self.node.sql("SELECT 1 FROM s.marks"))
        median, p99, worst = (sorted(lags)[int(share * (len(lags) - 1))] * 1e3 for share in (0.5, 0.99, 1))
        print(f"lag at {rate} tps: median {median:.0f} ms, p99 {p99:.0f} ms, worst {worst:.0f} ms ({cores:.2f} cores)", flush=True)

    def subscribe(self) -> None:
        self.subscriber.sql(re.sub(r"(?m)^\\.*", "", self.run("pg_dump", "--schema-only", "--no-publications", self.upstream.url)))
        self.subscriber.sql(f"CREATE SUBSCRIPTION s CONNECTION '{self.upstream.url}' PUBLICATION p")
        eventually(lambda: not self.subscriber.sql("SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"), 200)
        self.subscriber.sql("ALTER SUBSCRIPTION s DISABLE")

    def take_bytes(self, mark: int) -> None:
        """Those of the slot `plain`, until the insertion of `mark`. It naps when it has all that has come, and confirms nothing."""
        ((table,),) = self.upstream.sql("SELECT 'marks'::regclass::oid")
        text = str(mark).encode()
        last = b"I" + table.to_bytes(4, "big") + b"N\0\1t" + len(text).to_bytes(4, "big") + text
        with (
            contextlib.closing(psycopg.connect(self.upstream.url, replication="database")) as connection,
            socket.socket(fileno=os.dup(connection.fileno())) as link,
        ):
            link.setblocking(True)
            connection.pgconn.send_query(b"START_REPLICATION SLOT plain LOGICAL 0/0 (proto_version '1', publication_names 'p')")
            received = b""
            while last not in received:
                more = link.recv(READ_BYTES)
                assert more, "PostgreSQL has ended the replication"
                received = received[-len(last) :] + more
                time.sleep(NAP_SECONDS if len(more) < READ_BYTES else 0)

    def forget_log(self) -> None:
        """Otherwise the older slots would begin by decoding the last backlog again."""
        ((end,),) = self.upstream.sql("SELECT pg_current_wal_lsn()::text")

        def have_moved() -> bool:
            self.upstream.sql("CHECKPOINT")
            idle = "FROM pg_replication_slots WHERE slot_name = 's' AND NOT active"
            self.upstream.sql(f"SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) {idle}")
            return not self.upstream.sql("SELECT 1 FROM pg_replication_slots WHERE restart_lsn < %s", [end])

        eventually(have_moved)

    def backlog(self, name: str, make: Callable[[], object]) -> None:
        self.forget_log()
        self.node.sql("ALTER SOURCE s PAUSE")
        self.upstream.sql("SELECT pg_create_logical_replication_slot('plain', 'pgoutput')")
        make()
        mark = self.upstream.sql("INSERT INTO marks SELECT coalesce(max(n), 0) + 1 FROM marks RETURNING n")
        ((end,),) = self.upstream.sql("SELECT pg_current_wal_flush_lsn()::text")

        def drain(server: Node | Upstream, resume: str, marks: str) -> None:
            with server.connect() as connection:
                connection.execute(resume)
                eventually(lambda: connection.execute(f"SELECT max(n) FROM {marks}").fetchall() == mark, 200)

        options = ["-o", "proto_version=1", "-o", "publication_names=p", "-F", 0, "-f", "/dev/null", "-E", end]
        sending, _ = self.timed(lambda: self.take_bytes(mark[0][0]))
        eventually(lambda: not self.upstream.sql("SELECT 1 FROM pg_replication_slots WHERE active"))
        received, _ = self.timed(lambda: self.run("pg_recvlogical", "-d", self.upstream.url, "-S", "plain", "--start", *options))
        ours, cpu = self.timed(lambda: drain(self.node, "ALTER SOURCE s RESUME", "s.marks"))
        theirs, _ = self.timed(lambda: drain(self.subscriber, "ALTER SUBSCRIPTION s ENABLE", "marks"))
        self.subscriber.sql("ALTER SUBSCRIPTION s DISABLE")
        self.upstream.sql("SELECT pg_drop_replication_slot('plain')")
        self.check()
        others = f"subscriber {theirs:.2f} s, pg_recvlogical {received:.2f} s, sending alone {sending:.2f} s"
        print(f"{name}: {ours:.2f} s ({cpu:.2f} s of CPU), {others}", flush=True)


@contextlib.contextmanager
def started(options: argparse.Namespace) -> Iterator[Bench]:
    settings = {"shared_buffers": "1GB", "max_wal_size": "2GB", "wal_retrieve_retry_interval": "10ms", "autovacuum": "off"}
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="deltrie-source-")))
        cluster = Cluster(folder, options.nodes, options.workers, flags=["--copies", 1] if options.nodes == 1 else [])
        stack.callback(cluster.stop)
        upstream, subscriber = (stack.enter_context(Upstream(options.version, **settings)) for _ in range(2))
        bench = Bench(cluster.wait_ready(), upstream, subscriber)
        bench.run("pgbench", "-i", "-q", "-s", options.scale, upstream.url)
        upstream.sql("CREATE TABLE marks (n int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
        yield bench


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--version", type=int, default=18, help="of PostgreSQL")
    parser.add_argument("--scale", type=int, default=30, help="100,000 accounts each")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=1, help="of each node")
    parser.add_argument("--seconds", type=int, default=20, help="of the load under which lag is measured")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--only", choices=["snapshot", "lag", "backlog"])
    options = parser.parse_args()
    with started(options) as bench:
        for _ in range(options.repeats if options.only in (None, "snapshot") else 1):
            bench.snapshot()
        for _ in range(options.repeats if options.only in (None, "lag") else 0):
            bench.lag(options.seconds)
        if options.only in (None, "backlog"):
            bench.subscribe()
            update = "UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid <= 500000"
            for _ in range(options.repeats):
                bench.backlog("100,000 pgbench transactions", lambda: bench.pgbench("-t", 12_500))
                bench.backlog("one update of 500,000 rows", lambda: bench.upstream.sql(update))


if __name__ == "__main__":
    main()
