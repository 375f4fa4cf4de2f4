"""What a root reaches in a random graph with cycles and a hub, while its oldest edges give way to new ones.

Breadth-first search checks the answers. `peers/dd/src/bin/reach.rs` has the same graph on differential dataflow.
"""

import argparse
import time

import numpy as np
import pyarrow as pa
from harness import Producer
from numpy.typing import NDArray

from .rig import Rig, parser, print_heading, print_row, started

EDGES_A_NODE = 4
HUB = 0
# One edge in so many starts at the hub, and as many end there.
HUB_SHARE = 100
ROOTS = range(1, 11)
VIEWS = f"""
    CREATE MATERIALIZED VIEW reached AS WITH RECURSIVE r (node) AS (
        SELECT generate_series({ROOTS[0]}, {ROOTS[-1]}) UNION SELECT dst FROM r JOIN edges ON src = node) SELECT * FROM r;
    CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(node) FROM reached"""
CHECKS = 5
SEND_EVERY_SECONDS = 0.1


def edges(numbers: range, nodes: int) -> list[NDArray[np.int32]]:
    """The two ends of each edge, which follow from its number by SplitMix64."""
    ends = []
    for end in (0, 1):
        mixed = (np.arange(numbers.start, numbers.stop, dtype=np.uint64) * 2 + end + 1) * 0x9E3779B97F4A7C15
        mixed = (mixed ^ (mixed >> 30)) * 0xBF58476D1CE4E5B9
        mixed = (mixed ^ (mixed >> 27)) * 0x94D049BB133111EB
        mixed ^= mixed >> 31
        ends.append(np.where(mixed % HUB_SHARE == 0, HUB, mixed // HUB_SHARE % nodes).astype(np.int32))
    return ends


def updates(numbers: range, nodes: int, diff: int) -> pa.Table:
    src, dst = edges(numbers, nodes)
    return pa.table({"src": src, "dst": dst, "_diff": np.full(len(src), diff)})


def searched(numbers: range, nodes: int) -> list[tuple[int, int]]:
    (src, dst), reached, count = edges(numbers, nodes), np.zeros(nodes, bool), 0
    reached[ROOTS] = True
    while count < (count := int(reached.sum())):
        reached[dst[reached[src]]] = True
    return [(count, int(np.flatnonzero(reached).sum()))]


def run(rig: Rig, size: int, flags: argparse.Namespace) -> None:
    nodes = size // EDGES_A_NODE
    rig.sql("CREATE TABLE edges (src INT NOT NULL, dst INT NOT NULL) WITH (key = 'src')")
    rig.send([("edges", updates(range(size), nodes, 1))])
    with rig.cluster[0].connect() as db, Producer(rig.cluster[0], "edges") as producer:
        began = time.monotonic()
        db.execute(VIEWS)
        answers = [(0, db.execute("SELECT * FROM total").fetchall())]
        build_seconds = time.monotonic() - began

        began, cpu, replaced, waits = time.monotonic(), rig.cpu_seconds(), 0, []
        a_second = flags.rate / 2
        while (now := time.monotonic()) < began + flags.seconds:
            oldest_due = began + replaced / a_second
            time.sleep(max(0, oldest_due + SEND_EVERY_SECONDS - now))
            due = int((time.monotonic() - began) * a_second)
            old, new = range(replaced, due), range(size + replaced, size + due)
            changes = pa.concat_tables([updates(old, nodes, -1), updates(new, nodes, 1)])
            producer.write(len(answers), changes.combine_chunks().to_batches()[0])
            replaced = due
            answers.append((replaced, db.execute("SELECT * FROM total").fetchall()))
            waits.append(time.monotonic() - oldest_due)
        cpu = rig.cpu_seconds() - cpu
    for position in np.linspace(0, len(answers) - 1, CHECKS, dtype=int):
        first, answer = answers[position]
        assert answer == searched(range(first, size + first), nodes), f"wrong after {2 * first} changes"
    freshness = " / ".join(f"{ms:.0f}" for ms in np.percentile(waits, [50, 99, 100]) * 1e3)
    stored = rig.stored_bytes()
    print_row(f"{size:,}", f"{build_seconds:.1f}", freshness, f"{cpu / (2 * replaced) * 1e6:.0f}", f"{stored / 1e6:.0f}")


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--edges", type=int, nargs="*", default=[10_000_000])
    options.add_argument("--rate", type=int, default=10_000, help="changes a second")
    options.add_argument("--seconds", type=float, default=20)
    flags = options.parse_args()
    print_heading("Edges", "Build, s", "Oldest change to answer, ms: median / p99 / worst", "CPU µs a change", "MB")
    for size in flags.edges:
        with started(flags) as rig:
            run(rig, size, flags)


if __name__ == "__main__":
    main()
