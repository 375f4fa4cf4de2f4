"""A table with a primary key that may be larger than memory: lookups, upserts of random keys, a view's build and a node's loss.

Run it with a small `--memory` and a large one. A row takes 66 bytes, and every answer is checked.
"""

import collections
import itertools
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from harness import Cluster, Node, Producer
from harness.scales import MIB, disk_bytes

from .rig import parser

PAYLOAD = "abcdefgh"
LOADED_ROWS_A_BATCH = 25_000
UPSERTS_A_BATCH = 1_000
BATCHES_IN_FLIGHT = 4


def rows_of(ids: np.ndarray, version: int) -> dict[str, np.ndarray]:
    """Values that don't pack, and that follow from their key."""
    mixed = (ids.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15 + 2 * n) for n in range(len(PAYLOAD)))
    payload = {name: (it >> np.uint64(2)).astype(np.int64) for name, it in zip(PAYLOAD, mixed)}
    return {"id": ids, "version": np.full(len(ids), version), **payload}


def load(node: Node, ids: range) -> None:
    with Producer(node, "t") as producer:
        for seq, first in enumerate(ids[::LOADED_ROWS_A_BATCH], 1):
            producer.write(seq, rows_of(np.arange(first, min(first + LOADED_ROWS_A_BATCH, ids.stop)), 0))


def upsert(node: Node, rows: int, seconds: float, seed: int) -> tuple[list[float], np.ndarray]:
    """As fast as they are taken. Gives each batch's wait, and the keys."""
    random = np.random.default_rng(seed)
    waits, keys = [], []
    sent = collections.deque[float]()
    with Producer(node, "t") as producer:
        end = time.monotonic() + seconds
        for seq in itertools.count(1):
            if time.monotonic() < end:
                keys.append(random.integers(0, rows, UPSERTS_A_BATCH))
                sent.append(time.monotonic())
                producer.send(seq, rows_of(keys[-1], 1))
            elif not sent:
                break
            if seq >= BATCHES_IN_FLIGHT:
                producer.ack()
                waits.append(time.monotonic() - sent.popleft())
    return waits, np.concatenate(keys)


def look_up(node: Node, rows: int, seconds: float) -> str:
    random = np.random.default_rng()
    took, end = [], time.monotonic() + seconds
    with node.connect() as db:
        while time.monotonic() < end:
            key = random.integers(0, rows, 1)
            began = time.monotonic()
            answer = db.execute("SELECT h FROM t WHERE id = %s", [int(key[0])], prepare=True).fetchall()
            took.append(1000 * (time.monotonic() - began))
            assert answer == [(rows_of(key, 0)["h"][0],)]
    return f"{len(took)}, median {np.median(took):.2f} ms, p99 {np.percentile(took, 99):.2f} ms"


def timed(node: Node, statement: str) -> float:
    began = time.monotonic()
    node.sql(statement)
    return time.monotonic() - began


def measure(cluster: Cluster, rows: int, seconds: float) -> None:
    nodes, first = cluster.nodes, cluster[0]
    first.sql(f"CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT, {', '.join(f'{it} BIGINT' for it in PAYLOAD)})")
    share = rows // len(nodes)
    rows = share * len(nodes)
    with ThreadPoolExecutor(len(nodes)) as threads:
        began = time.monotonic()
        list(threads.map(load, nodes, (range(start, start + share) for start in range(0, rows, share))))
        print(f"loaded {rows} rows in {time.monotonic() - began:.0f} s", flush=True)
        print("lookups alone:", look_up(first, rows, seconds / 2), flush=True)
        upserting = [threads.submit(upsert, node, rows, seconds, seed) for seed, node in enumerate(nodes)]
        print("lookups beside upserts:", look_up(first, rows, seconds), flush=True)
        waits, keys = (np.concatenate(parts) for parts in zip(*(it.result() for it in upserting)))
    print(f"upserts: {len(keys) / seconds:.0f} a second, p99 wait {np.percentile(waits, 99):.2f} s", flush=True)
    workers = [worker for node in first.status()["nodes"] for worker in node["workers"]]
    print("MiB cold:", [worker["cold_bytes"] // MIB for worker in workers], flush=True)
    print("MiB on disk:", [disk_bytes(node) // MIB for node in nodes], flush=True)

    build = "CREATE MATERIALIZED VIEW v AS SELECT id % 1000 AS g, count(*), sum(version) FROM t GROUP BY 1"
    print(f"a view is built in {timed(first, build):.1f} s", flush=True)
    expected = [(rows, len(np.unique(keys)))]
    assert first.sql("SELECT sum(count), sum(sum) FROM v") == expected
    print("MiB of memory at most:", [node.peak_memory_bytes() // MIB for node in nodes], flush=True)
    if len(nodes) > 2:
        nodes[-1].kill()
        print(f"after a node's loss, a write waits {timed(first, 'INSERT INTO t (id) VALUES (-1)'):.2f} s", flush=True)
        assert first.sql("SELECT sum(count) - 1, sum(sum) FROM v") == expected


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--memory", default="320MiB")
    flags.add_argument("--rows", type=int, default=20_000_000, help="for each node")
    flags.add_argument("--seconds", type=float, default=30)
    options = flags.parse_args()
    with tempfile.TemporaryDirectory(prefix="deltrie-cold-") as folder:
        arguments = ["--memory", options.memory, "--copies", min(options.nodes, 2)]
        cluster = Cluster(Path(folder), options.nodes, options.workers, flags=arguments)
        try:
            measure(cluster.wait_ready(), options.rows * options.nodes, options.seconds)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
