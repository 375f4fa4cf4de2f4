"""What one changed row costs under a window function, as its partition grows. DuckDB checks each view afterwards."""

import random

import numpy as np
import pyarrow as pa

from .rig import Rig, parser, print_heading, print_row, started

# Each function, and whether a change far from the end leaves most of its answers alone.
FUNCTIONS = {
    "none": ("v", True),
    "lag": ("lag(v) OVER (ORDER BY n)", True),
    "sliding": ("sum(v) OVER (ORDER BY n ROWS 10 PRECEDING)", True),
    "range": ("max(v) OVER (ORDER BY n RANGE 20 PRECEDING)", True),
    "running": ("sum(v) OVER (ORDER BY n)", False),
}
DIGEST = "SELECT count(*), sum(w % 1009 * (n % 1013))::bigint FROM {}"
TURNS = 3


def change_ms(rig: Rig, places: list[int]) -> float:
    """The CPU for each insertion of one row and a read of the view, which waits until the view has it."""
    with rig.cluster[0].connect() as db:
        before = rig.cpu_seconds()
        for place in places:
            db.execute("INSERT INTO t VALUES (%s, 5)", [place])
            assert db.execute("SELECT n FROM w WHERE n = %s", [place]).fetchall() == [(place,)]
        seconds = rig.cpu_seconds() - before
    rig.duck.execute("INSERT INTO t SELECT unnest(?), 5", [places])
    return seconds / len(places) * 1e3


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--rows", type=int, nargs="*", default=[10_000, 10_000_000])
    options.add_argument("--changes", type=int, default=500, help="in each turn")
    options.add_argument("--each", nargs="*", default=[*FUNCTIONS])
    flags = options.parse_args()
    print_heading("Function", "Rows", "CPU µs a row, to load", "Stored, MB", "CPU ms a change, in each turn")
    for name in flags.each:
        for rows in flags.rows:
            function, is_local = FUNCTIONS[name]
            query = f"SELECT n, {function} AS w FROM t"
            table = pa.table({"n": 2 * np.arange(rows), "v": np.random.default_rng(0).integers(0, 1000, rows)})
            count = TURNS * flags.changes
            places = random.Random(0).sample(range(rows), count) if is_local else range(rows, rows + count)
            with started(flags) as rig:
                rig.duck.from_arrow(table).create("t")
                rig.sql(f"CREATE TABLE t (n BIGINT, v BIGINT); CREATE MATERIALIZED VIEW w WITH (key = 'n') AS {query}")
                _, _, cpu = rig.timed([("t", table)], ["w"])
                stored = rig.stored_bytes(without=["t"])
                turns = [change_ms(rig, (2 * part + 1).tolist()) for part in np.split(np.array(places), TURNS)]
                assert rig.sql(DIGEST.format("w")) == rig.duck.execute(DIGEST.format(f"({query})")).fetchall()
            each = ", ".join(f"{turn:.2f}" for turn in turns)
            print_row(name, f"{rows:,}", f"{cpu / rows * 1e6:.2f}", f"{stored / 1e6:.0f}", each)


if __name__ == "__main__":
    main()
