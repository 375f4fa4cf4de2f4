"""How long CHECK SOURCE and CHECK SINK take, and how much memory.

    python -m benchmarks.checks --rows 1000000

A table of PostgreSQL goes through a source, a sink into PostgreSQL, a sink into Kafka, and a source of that topic.
It is updated all the time, a few keys most often. Then a thousandth of each sink's rows is spoiled, and repaired.
"""

import argparse
import contextlib
import json
import random
import tempfile
import threading
import time
from pathlib import Path

from harness import Cluster, Node, eventually
from harness.checks import check
from harness.following import Following
from harness.kafka import Broker
from harness.sinks import wait_delivered
from harness.upstream import Upstream

COLUMNS = "(id bigint PRIMARY KEY, shop int, n int, code text, placed timestamptz)"
ROWS = "SELECT i, (1000 * random() ^ 4)::int, 1, md5(i::text), now() FROM generate_series(1, {}) i"
CONNECTORS = ["SOURCE shop", "SINK to_postgres", "SINK to_kafka", "SOURCE back"]


def resident_mib(node: Node) -> int:
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) >> 10


def timed(node: Node, what: str, expected: int) -> None:
    before, is_over = resident_mib(node), threading.Event()
    sizes = [before]

    def watch() -> None:
        while not is_over.wait(0.02):
            sizes.append(resident_mib(node))

    threading.Thread(target=watch).start()
    began = time.monotonic()
    try:
        notices = check(node, what)[2]
    finally:
        is_over.set()
    print(f"CHECK {what:24} {time.monotonic() - began:5.1f} s, {max(sizes) - before:4} MiB more", flush=True)
    assert f": {expected} only here, 0 only there" in notices, notices


def update(upstream: Upstream, rows: int, is_over: threading.Event) -> None:
    with upstream.connect() as connection:
        while not is_over.wait(0.002):
            connection.execute("UPDATE t SET n = n + 1 WHERE id = %s", [1 + int(rows / 2 * random.random() ** 4)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    rows, spoiled = options.rows, options.rows // 1000
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        upstream = stack.enter_context(Upstream())
        topic = stack.enter_context(contextlib.closing(Broker(folder / "kafka"))).topic()
        cluster = Cluster(folder / "cluster", nodes=1, flags=["--copies", 1])
        stack.callback(cluster.stop)
        node = cluster.wait_ready()[0]
        tables = f"CREATE TABLE t {COLUMNS}; CREATE TABLE out {COLUMNS}; INSERT INTO t {ROWS.format(rows)}"
        Following(node, upstream).create(tables)
        node.sql(f"CREATE SINK to_postgres FROM shop.t INTO POSTGRES (connection = '{upstream.url}', table = 'out')")
        node.sql(f"CREATE SINK to_kafka FROM shop.t INTO KAFKA ({topic.options}, envelope = 'upsert')")
        node.sql(f"CREATE SOURCE back {COLUMNS} FROM KAFKA ({topic.options}, envelope = 'upsert')")
        eventually(lambda: node.sql("SELECT count(*) FROM back") == [(rows,)], 600)
        wait_delivered(node, 2)
        is_over = threading.Event()
        writer = threading.Thread(target=update, args=(upstream, rows, is_over))
        writer.start()
        stack.callback(writer.join)
        stack.callback(is_over.set)
        for what in CONNECTORS * options.repeats:
            timed(node, what, 0)
        upstream.sql(f"DELETE FROM out WHERE id > {rows - spoiled}")
        topic.send(*((json.dumps({"id": rows - it}, separators=(",", ":")), None) for it in range(spoiled)))
        for what in CONNECTORS[1:3]:
            timed(node, f"{what} REPAIR", spoiled)
            timed(node, what, 0)


if __name__ == "__main__":
    main()
