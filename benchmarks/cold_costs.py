"""CPU and bytes read for each row of a table of four times the node's memory, beside the same in ample memory.

It loads ascending keys, upserts random ones, and builds a view, whose sums are checked. A row takes 66 bytes.
"""

import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
from harness import Cluster

from .cold import PAYLOAD, rows_of
from .rig import Rig, parser, print_heading, print_row

LOADS = 6
PRODUCERS = 4
# History is kept for some seconds, and the last merges follow it.
QUIET_S = 12
IDLE_CORES = 0.15


def read_bytes(rig: Rig) -> int:
    counts = (Path(f"/proc/{node.process.pid}/io").read_text() for node in rig.cluster.nodes)
    return sum(int(text.split("rchar:")[1].split()[0]) for text in counts)


def write(rig: Rig, memory: str, what: str, batches: list[np.ndarray], version: int) -> None:
    changes = [
        ("t", [pa.record_batch(rows_of(ids, version)) for ids in batches[n::PRODUCERS]]) for n in range(PRODUCERS)
    ]
    before = read_bytes(rig)
    rows, seconds, cpu_seconds = rig.timed(changes, [])
    read = (read_bytes(rig) - before) / rows
    print_row(memory, what, f"{rows / seconds:,.0f}", f"{cpu_seconds / rows * 1e6:.2f}", f"{read:,.0f}")


def settle(rig: Rig) -> float:
    """Waits for the merges and checkpoints that a load has left, and gives the CPU seconds at their end."""
    cpu_seconds, quiet_s = rig.cpu_seconds(), 0
    while quiet_s < QUIET_S:
        before = rig.cpu_seconds()
        time.sleep(1)
        if rig.cpu_seconds() - before < IDLE_CORES:
            quiet_s += 1
        else:
            cpu_seconds, quiet_s = rig.cpu_seconds(), 0
    return cpu_seconds


def measure(rig: Rig, memory: str, rows: int) -> None:
    rig.sql(f"CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT, {', '.join(f'{it} BIGINT' for it in PAYLOAD)})")
    began, read = rig.cpu_seconds(), read_bytes(rig)
    for ids in np.array_split(np.arange(rows), LOADS):
        write(rig, memory, f"Loading, to {ids[-1] / 1e6:.0f} million", np.array_split(ids, len(ids) // 20_000), 0)
    cost = (settle(rig) - began) / rows * 1e6
    print_row(memory, "The whole load, until all is quiet", "", f"{cost:.2f}", f"{(read_bytes(rig) - read) / rows:,.0f}")
    chance, keys = np.random.default_rng(1), []
    for size in 1_000, 1_000, 25_000, 25_000:
        keys += (new := [chance.integers(rows, size=size) for _ in range(8)])
        write(rig, memory, f"{8 * size:,} random upserts at once", new, 1)
    before = rig.cpu_seconds()
    rig.sql("CREATE MATERIALIZED VIEW v AS SELECT id % 1000 AS g, count(*), sum(version) FROM t GROUP BY 1")
    print_row(memory, "A view's build", "", f"{(rig.cpu_seconds() - before) / rows * 1e6:.2f}", "")
    assert rig.sql("SELECT sum(count), sum(sum) FROM v") == [(rows, len(np.unique(np.concatenate(keys))))]


def main() -> None:
    options = parser(__doc__)
    options.set_defaults(nodes=1, workers=4)
    options.add_argument("--rows", type=int, default=24_000_000)
    options.add_argument("--memory", nargs="+", default=["384MiB", "8GiB"])
    flags = options.parse_args()
    print_heading("Memory", "What", "Rows a second", "CPU µs a row", "Bytes read for a row")
    for memory in flags.memory:
        with tempfile.TemporaryDirectory(prefix="deltrie-cold-") as folder:
            cluster = Cluster(
                Path(folder), flags.nodes, flags.workers, flags=["--memory", memory, "--copies", min(flags.nodes, 3)]
            )
            try:
                measure(Rig(cluster.wait_ready()), memory, flags.rows)
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()
