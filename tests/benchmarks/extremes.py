"""What it costs to retract the maximum, over and over, from a small group and from a huge one."""

import statistics
import time

import numpy as np
import pyarrow as pa

from harness import Producer

from .rig import parser, print_heading, print_row, started


def retract(rig, table, values):
    """Retracts one value a tick, and reads the view after each. Returns the median and the CPU of that, in ms."""
    seconds, cpu = [], rig.cpu_seconds()
    with Producer(rig.cluster[0], table) as producer, rig.cluster[0].connect() as connection:
        for seq, value in enumerate(values, 1):
            start = time.monotonic()
            producer.write(seq, {"g": [1], "v": [value], "_diff": [-1]})
            assert connection.execute(f"SELECT max FROM {table}_max").fetchall() == [(value - 1,)]
            seconds.append(time.monotonic() - start)
    return statistics.median(seconds) * 1e3, (rig.cpu_seconds() - cpu) / len(values) * 1e3


def main():
    flags = parser(__doc__)
    flags.add_argument("--sizes", type=int, nargs="+", default=[10_000, 10_000_000])
    flags.add_argument("--retractions", type=int, default=500, help="in each turn")
    flags.add_argument("--turns", type=int, default=3)
    flags = flags.parse_args()
    with started(flags) as rig:
        for size in flags.sizes:
            rig.sql(f"CREATE TABLE t{size} (g BIGINT NOT NULL, v BIGINT NOT NULL)")
            rig.send([(f"t{size}", pa.table({"g": np.ones(size, np.int64), "v": np.arange(size)}))])
            rig.sql(f"CREATE MATERIALIZED VIEW t{size}_max AS SELECT g, max(v) FROM t{size} GROUP BY g")
        print(f"Tables and views store {rig.stored_bytes() / 1e6:.0f} MB.\n")
        print_heading("Rows in the group", "Median ms, write to read", "CPU ms of all nodes")
        for turn in range(flags.turns):
            for size in flags.sizes:
                top = size - 1 - turn * flags.retractions
                median, cpu = retract(rig, f"t{size}", range(top, top - flags.retractions, -1))
                print_row(f"{size:,}", f"{median:.2f}", f"{cpu:.2f}")


if __name__ == "__main__":
    main()
