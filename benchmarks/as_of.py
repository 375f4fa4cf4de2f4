"""Each sale with the price of its item at its time: what that stores, and what it costs beside DuckDB, which checks it."""

import time

import numpy as np
import pyarrow as pa

from .rig import Rig, parser, print_heading, print_row, started

TABLES = """CREATE TABLE sales (id BIGINT NOT NULL, item INT, at BIGINT, units INT) WITH (key = 'id');
    CREATE TABLE prices (item INT, at BIGINT, cents INT)"""
QUERY = "SELECT id, units * cents AS paid FROM sales s ASOF LEFT JOIN prices p ON s.item = p.item AND s.at >= p.at"
DIGEST = "SELECT count(*), count(paid), sum(paid % 1009 * (id % 1013))::bigint FROM {} AS rows"
ITEMS = 1_000
SALES_A_PRICE = 100
TURNS = 3


def events(first: int, count: int) -> list[tuple[str, pa.Table]]:
    """Sales in the order of their times, of items that follow Zipf's law, and the prices that were set meanwhile."""
    chance, ids = np.random.default_rng(first), np.arange(first, first + count)
    items = (chance.zipf(1.3, count) % ITEMS).astype("int32")
    sales = {"id": ids, "item": items, "at": 10 * ids, "units": chance.integers(1, 9, count, dtype="int32")}
    setting = slice(None, None, SALES_A_PRICE)
    cents = chance.integers(1, 9_999, len(ids[setting]), dtype="int32")
    prices = {"item": items[setting].copy(), "at": 10 * ids[setting] - 5, "cents": cents}
    return [("sales", pa.table(sales)), ("prices", pa.table(prices))]


def feed(rig: Rig, first: int, count: int) -> float:
    """The CPU for each sale, in µs."""
    changes = events(first, count)
    for name, rows in changes:
        rig.duck.from_arrow(rows).insert_into(name)
    return rig.timed(changes, ["paid"])[2] / count * 1e6


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--rows", type=int, nargs="*", default=[100_000, 10_000_000])
    flags = options.parse_args()
    print_heading(
        "Sales", "CPU µs a sale, to load", "And for 1% more", "Stored, over the tables", "One-off, s", "DuckDB, s"
    )
    for rows in flags.rows:
        with started(flags) as rig:
            rig.duck.execute(TABLES.replace("WITH (key = 'id')", "").replace(" at ", ' "at" '))
            rig.sql(f"{TABLES}; CREATE MATERIALIZED VIEW paid AS {QUERY}")
            loading, more = feed(rig, 0, rows), rows // 100
            turns = ", ".join(f"{feed(rig, rows + turn * more, more):.1f}" for turn in range(TURNS))
            stored = rig.stored_bytes(without=["sales", "prices"])
            ratio = stored / (rig.stored_bytes() - stored)
            start = time.monotonic()
            expected = rig.duck.execute(DIGEST.format(f"({QUERY})")).fetchall()
            middle = time.monotonic()
            assert rig.sql(DIGEST.format(f"({QUERY})")) == expected
            end = time.monotonic()
            assert rig.sql(DIGEST.format("paid")) == expected
        print_row(f"{rows:,}", f"{loading:.1f}", turns, f"{ratio:.1f}", f"{end - middle:.2f}", f"{middle - start:.2f}")


if __name__ == "__main__":
    main()
