"""A cluster and DuckDB side by side: feeds both the same rows, compares their answers, and weighs the cluster."""

import argparse
import contextlib
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa

from harness import Cluster, Producer, read

BATCH_ROWS = 20_000
BATCHES_IN_FLIGHT = 8


def parser(description):
    flags = argparse.ArgumentParser(description=description)
    flags.add_argument("--nodes", type=int, default=3)
    flags.add_argument("--workers", type=int, default=1, help="of each node")
    return flags


@contextlib.contextmanager
def started(flags):
    with tempfile.TemporaryDirectory(prefix="deltrie-sql-") as dir:
        cluster = Cluster(Path(dir), flags.nodes, flags.workers, flags=["--copies", min(flags.nodes, 3)])
        try:
            yield Rig(cluster.wait_ready())
        finally:
            cluster.stop()


class Rig:
    def __init__(self, cluster):
        self.cluster, self.duck = cluster, duckdb.connect(config={"threads": 4})
        self.duck.execute("SET enable_progress_bar = false")

    def sql(self, statement):
        return self.cluster[0].sql(statement)

    def send(self, changes):
        """Sends each of `changes`, a table's name and its rows, by a producer of its own. Returns the number of rows."""

        def produce(number, change):
            table, rows = change
            batches = rows.to_batches(BATCH_ROWS) if isinstance(rows, pa.Table) else rows
            with Producer(self.cluster[number % len(self.cluster.nodes)], table) as producer:
                sent = count = 0
                for sent, batch in enumerate(batches, 1):
                    producer.send(sent, batch)
                    count += batch.num_rows
                    if sent > BATCHES_IN_FLIGHT:
                        producer.ack()
                for _ in range(min(sent, BATCHES_IN_FLIGHT)):
                    producer.ack()
                return count

        with ThreadPoolExecutor(len(changes)) as threads:
            return sum(threads.map(produce, range(len(changes)), changes))

    def timed(self, changes, views):
        """The updates sent, and the seconds and CPU seconds until all of `views` show the last of them."""
        start, cpu = time.monotonic(), self.cpu_seconds()
        updates = self.send(changes)
        for view in views:
            self.sql(f"SELECT 1 FROM {view} LIMIT 1")
        return updates, time.monotonic() - start, self.cpu_seconds() - cpu

    def answer(self, query):
        return self.duck.sql(f"FROM ({query}) ORDER BY ALL").to_arrow_table()

    def check(self, view, expected):
        """Values must be equal. Where DuckDB gives a float, they must be so to nine digits."""
        _, rows = read(self.cluster[-1], f"SELECT * FROM {view}")
        rows = self.duck.from_arrow(rows).order("ALL").to_arrow_table()
        assert rows.shape == expected.shape, f"{view} has the shape {rows.shape}, and DuckDB {expected.shape}"
        for name, ours, theirs in zip(rows.column_names, rows.columns, expected.columns):
            ours = ours.cast(theirs.type)
            if pa.types.is_floating(theirs.type):
                np.testing.assert_allclose(ours, theirs, rtol=1e-9, err_msg=f"{view}.{name}")
            else:
                assert ours.equals(theirs), f"{view}.{name} is {ours}, and in DuckDB {theirs}"

    def stored_bytes(self, without=()):
        """What all workers hold in memory, `without` some tables."""
        time.sleep(2)
        workers = [worker for node in self.cluster[0].status()["nodes"] for worker in node["workers"]]
        held = [arrangement for worker in workers for arrangement in worker["arrangements"]]
        return sum(arrangement["stored_bytes"] for arrangement in held if arrangement["relation"] not in without)

    def cpu_seconds(self):
        stats = (Path(f"/proc/{node.process.pid}/stat").read_text().split() for node in self.cluster.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def print_row(*cells):
    print("|", " | ".join(map(str, cells)), "|", flush=True)


def print_heading(*cells):
    print_row(*cells)
    print_row(*["---"] * len(cells))
