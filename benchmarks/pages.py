"""What a page or a range of a table costs as the table grows, at rest and beside writes. Every answer is checked."""

import threading
import time
from collections.abc import Callable

import numpy as np
import pyarrow as pa

from .rig import Rig, parser, print_heading, print_row, started

PAGE = 50
# Each has the `id`s that it must give, for a parameter and the table's size.
QUERIES: dict[str, Callable[[int, int], range]] = {
    f"SELECT id, n FROM t WHERE id > %(at)s ORDER BY id LIMIT {PAGE}": lambda at, _: range(at + 1, at + PAGE + 1),
    f"SELECT id, n FROM t WHERE id <= %(at)s ORDER BY id DESC LIMIT {PAGE}": lambda at, _: range(at, at - PAGE, -1),
    f"SELECT id, n FROM t WHERE id BETWEEN %(at)s AND %(at)s + {PAGE} ORDER BY 1": lambda at, _: range(
        at, at + PAGE + 1
    ),
    "SELECT max(id) FROM t": lambda _, rows: range(rows - 1, rows),
}


def rows_of(ids: np.ndarray, version: int) -> pa.Table:
    return pa.table({"id": ids, "n": ids * 7919 % 1_000_003 + version, "m": ids % 1000})


def timed(rig: Rig, query: str, rows: int, times: int) -> list[float]:
    """Milliseconds."""
    chance, took = np.random.default_rng(), []
    with rig.cluster[0].connect() as db:
        for at in chance.integers(PAGE, rows - PAGE - 1, times).tolist():
            began = time.monotonic()
            answer = db.execute(query, {"at": at}, prepare=True).fetchall()
            took.append(1000 * (time.monotonic() - began))
            assert [row[0] for row in answer] == list(QUERIES[query](at, rows)), query
    return took


def keep_writing(rig: Rig, rows: int, stop: threading.Event) -> None:
    """About 100,000 upserts a second, of random keys."""
    chance, version = np.random.default_rng(), 0
    while not stop.wait(0.1):
        version += 1
        rig.send([("t", rows_of(chance.integers(0, rows, 20_000), version))])


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--rows", type=int, nargs="+", default=[500_000, 8_000_000])
    options.add_argument("--times", type=int, default=200)
    flags = options.parse_args()
    page = next(iter(QUERIES))
    print_heading("Rows", "Query", "First three, ms", "Median", "p99", "Worst")
    for rows in flags.rows:
        with started(flags) as rig:
            rig.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT, m BIGINT)")
            rig.send([("t", rows_of(np.arange(rows), 0))])
            stop = threading.Event()
            writer = threading.Thread(target=keep_writing, args=(rig, rows, stop), daemon=True)
            results = {query: timed(rig, query, rows, flags.times) for query in QUERIES}
            writer.start()
            results["The first, beside writes"] = timed(rig, page, rows, 10 * flags.times)
            stop.set()
            writer.join()
            for name, took in results.items():
                first = "/".join(f"{it:.1f}" for it in took[:3])
                print_row(rows, name, first, *(f"{it:.2f}" for it in np.percentile(took[3:], [50, 99, 100])))


if __name__ == "__main__":
    main()
