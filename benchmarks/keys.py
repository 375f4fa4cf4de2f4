"""What `UUID` keys cost beside `BIGINT` keys: upserts of a key and some small numbers, under a view of their sums."""

import string
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from .rig import parser, print_heading, print_row, started

SUMS = "SELECT a, count(*) AS n, sum(b) AS b, sum(c) AS c FROM t GROUP BY a"
# Each makes so many distinct keys.
KEYS: dict[str, Callable[[np.random.Generator, int], pa.Array]] = {
    "counted BIGINT": lambda _, count: pa.array(np.arange(count)),
    "random BIGINT": lambda chance, count: pa.array(chance.integers(0, 2**63, count)),
    "random UUID": lambda chance, count: pa.array(np.frombuffer(chance.bytes(16 * count), "S16"), pa.binary(16)),
}


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--keys", type=int, default=2_000_000)
    options.add_argument("--rounds", type=int, default=3, help="each writes every key, in a random order")
    options.add_argument("--numbers", type=int, default=3, help="columns beside the key, from 3 to 26")
    flags = options.parse_args()
    columns = string.ascii_lowercase[: flags.numbers]
    declared = ", ".join(f"{column} INT NOT NULL" for column in columns)
    print_heading(*(f"{name}, CPU µs an upsert" for name in KEYS))
    for _ in range(3):
        costs = []
        for name, make in KEYS.items():
            chance = np.random.default_rng(0)
            keys = make(chance, flags.keys)
            with started(flags) as rig:
                rig.sql(f"CREATE TABLE t (id {name.split()[1]} PRIMARY KEY, {declared})")
                rig.sql(f"CREATE MATERIALIZED VIEW sums AS {SUMS}")
                cpu_seconds = 0.0
                for _ in range(flags.rounds):
                    numbers = {column: chance.integers(0, 1000, flags.keys, dtype=np.int32) for column in columns}
                    rows = pa.table({"id": keys.take(chance.permutation(flags.keys)), **numbers})
                    cpu_seconds += rig.timed([("t", rows)], ["sums"])[2]
                rig.duck.register("t", rows)
                rig.check("sums", rig.answer(SUMS))
            costs.append(f"{cpu_seconds * 1e6 / (flags.rounds * flags.keys):.2f}")
        print_row(*costs)


if __name__ == "__main__":
    main()
