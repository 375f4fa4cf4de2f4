"""Everyday workloads, with text, decimals and many views: what an update costs, and how long a small insert takes."""

import statistics
import time
from dataclasses import dataclass

import pyarrow as pa

from .rig import Rig, parser, print_heading, print_row, started

SMALL_INSERTS = 20
SMALL_ROWS = 100


@dataclass
class Workload:
    schema: str
    # Each table's columns as expressions of a row's number `n`, and its rows for each million of the largest table's.
    tables: dict[str, tuple[str, int]]
    views: list[str]
    # The table that gets the small inserts.
    trickled: str


def pick(salt: int, count: int) -> str:
    return f"(hash(n, {salt}) % {count})::BIGINT"


def skewed(salt: int, count: int) -> str:
    return f"(pow({count}, {pick(salt, 10**6)} / 1e6) - 1)::BIGINT"


SHOP = Workload(
    """CREATE TABLE customers (id BIGINT PRIMARY KEY, name TEXT NOT NULL, country TEXT NOT NULL, tier BIGINT NOT NULL);
    CREATE TABLE products (id BIGINT PRIMARY KEY, title TEXT NOT NULL, category TEXT NOT NULL);
    CREATE TABLE orders (id BIGINT PRIMARY KEY, customer BIGINT NOT NULL, product BIGINT NOT NULL, status TEXT NOT NULL,
        amount DECIMAL(12, 2) NOT NULL, quantity BIGINT NOT NULL, day BIGINT NOT NULL, address TEXT NOT NULL, note TEXT)""",
    {
        "customers": (f"n AS id, 'customer ' || n AS name, 'country ' || {skewed(1, 40)} AS country, {pick(2, 4)} AS tier", 50_000),
        "products": (f"n AS id, 'product ' || md5(n::TEXT) AS title, 'category ' || {pick(3, 30)} AS category", 5_000),
        "orders": (
            f"""n AS id, {pick(4, 50_000)} AS customer, {skewed(5, 5_000)} AS product,
            ['paid', 'shipped', 'open', 'returned'][1 + {skewed(6, 4)}] AS status, ({pick(7, 50_000)} / 100)::DECIMAL(12, 2) AS amount,
            1 + {pick(8, 5)} AS quantity, n // 20000 AS day, md5(n::TEXT) || ' Street' AS address,
            if(n % 3 = 0, md5((-n)::TEXT), NULL) AS note""",
            1_000_000,
        ),
    },
    [
        "SELECT day, status, count(*), sum(amount) FROM orders GROUP BY day, status",
        "SELECT customer, count(*), sum(amount), min(day), max(day) FROM orders GROUP BY customer",
        "SELECT c.country, sum(o.amount) FROM orders o JOIN customers c ON o.customer = c.id GROUP BY c.country",
        "SELECT c.tier, o.day, sum(o.quantity) FROM orders o JOIN customers c ON o.customer = c.id GROUP BY c.tier, o.day",
        "SELECT o.id, c.name, o.amount FROM orders o JOIN customers c ON o.customer = c.id WHERE o.status = 'returned'",
        "SELECT p.category, sum(o.amount) FROM orders o JOIN products p ON o.product = p.id GROUP BY p.category",
        "SELECT p.title, sum(o.quantity) FROM orders o JOIN products p ON o.product = p.id WHERE o.status = 'open' GROUP BY p.title",
        """SELECT day, count(DISTINCT customer) AS buyers, count(DISTINCT customer) FILTER (WHERE amount > 400) AS large,
            count(DISTINCT customer) FILTER (WHERE status = 'returned') AS returning_ FROM orders GROUP BY day""",
        "SELECT id, amount FROM orders ORDER BY amount DESC, id LIMIT 100",
        "SELECT id, address FROM orders WHERE status = 'open' AND quantity > 4",
    ],
    "orders",
)  # fmt: skip

CLICKS = Workload(
    """CREATE TABLE pages (id BIGINT PRIMARY KEY, section TEXT NOT NULL);
    CREATE TABLE clicks (visit BIGINT NOT NULL, visitor BIGINT NOT NULL, page BIGINT NOT NULL, kind TEXT NOT NULL,
        second BIGINT NOT NULL, load_ms BIGINT NOT NULL, depth BIGINT NOT NULL, referrer TEXT NOT NULL)""",
    {
        "pages": (f"n AS id, 'section ' || {pick(1, 20)} AS section", 20_000),
        "clicks": (
            f"""n // 4 AS visit, hash(n // 4) % 100000 AS visitor, {skewed(2, 20_000)} AS page,
            ['view', 'scroll', 'cart', 'buy'][1 + {skewed(3, 4)}] AS kind, n // 100 AS second, {skewed(4, 5_000)} AS load_ms,
            {pick(5, 100)} AS depth, 'https://example.com/' || md5(({pick(6, 5_000)})::TEXT) AS referrer""",
            1_000_000,
        ),
    },
    [
        "SELECT visit, min(second) AS a, max(second) AS b, min(load_ms) AS c, max(load_ms) AS d, min(depth) AS e, max(depth) AS f FROM clicks GROUP BY visit",
        """SELECT second - second % 60 AS minute, count(DISTINCT visitor) AS visitors, count(DISTINCT visitor) FILTER (WHERE kind = 'cart') AS carts,
            count(DISTINCT visitor) FILTER (WHERE kind = 'buy') AS buyers FROM clicks GROUP BY 1""",
        "SELECT referrer, count(*) FROM clicks GROUP BY referrer",
        "SELECT p.section, count(*) FROM clicks c JOIN pages p ON c.page = p.id GROUP BY p.section",
        "SELECT p.section, sum(c.load_ms) FROM clicks c JOIN pages p ON c.page = p.id GROUP BY p.section",
        "SELECT p.section, c.depth, count(*) FROM clicks c JOIN pages p ON c.page = p.id WHERE c.kind = 'buy' GROUP BY p.section, c.depth",
        "SELECT visitor, count(*) FROM clicks WHERE kind = 'buy' GROUP BY visitor HAVING count(*) > 2",
        "SELECT page, max(load_ms) FROM clicks GROUP BY page",
    ],
    "clicks",
)  # fmt: skip


def selective_joins(condition: str, index: str = "") -> Workload:
    """Each of 31 views joins a few of a large table's rows, and a small insert meets thousands of them."""
    return Workload(
        """CREATE TABLE offers (id BIGINT NOT NULL, store BIGINT NOT NULL);
        CREATE TABLE sales (id BIGINT PRIMARY KEY, store BIGINT NOT NULL, product BIGINT NOT NULL, note TEXT NOT NULL);"""
        + index,
        {
            "offers": (f"n AS id, {pick(1, 500)} AS store", 500),
            "sales": (f"n AS id, {pick(2, 500)} AS store, {pick(3, 1_000)} AS product, md5(n::TEXT) AS note", 1_000_000),
        },
        [f"SELECT s.id, o.id AS offer FROM sales s JOIN offers o USING (store) WHERE {condition.format(n)}" for n in range(31)],
        "offers",
    )  # fmt: skip


WORKLOADS = {
    "shop": SHOP,
    "clicks": CLICKS,
    "joins-by-value": selective_joins("s.product = {}"),
    "joins-by-range": selective_joins("s.product >= {0} AND s.product < {0} + 1"),
    "joins-on-index": selective_joins("s.product = {}", "CREATE INDEX by_store ON sales (store)"),
}


def rows(rig: Rig, table: str, columns: str, first: int, end: int) -> pa.Table:
    """Also adds them to DuckDB's table."""
    rig.duck.execute(f"INSERT INTO {table} SELECT {columns} FROM range({first}, {end}) numbers (n)")
    return rig.duck.sql(f"FROM {table} WHERE rowid >= {first}").to_arrow_table()


def measure(rig: Rig, name: str, millions: float) -> None:
    workload = WORKLOADS[name]
    views = {f"v{number}": query for number, query in enumerate(workload.views)}
    rig.duck.execute(workload.schema)
    rig.sql(workload.schema)
    for view, query in views.items():
        rig.sql(f"CREATE MATERIALIZED VIEW {view} AS {query}")
    counts = {table: int(count * millions) for table, (_, count) in workload.tables.items()}
    loads = [(table, rows(rig, table, columns, 0, counts[table])) for table, (columns, _) in workload.tables.items()]
    rig.timed(loads[:-1], views)
    updates, seconds, cpu = rig.timed(loads[-1:], views)
    stored = rig.stored_bytes(without=workload.tables)

    table = workload.trickled
    firsts = range(counts[table], counts[table] + SMALL_INSERTS * SMALL_ROWS, SMALL_ROWS)
    inserts = [rows(rig, table, workload.tables[table][0], first, first + SMALL_ROWS) for first in firsts]
    waits = []
    cpu_before = rig.cpu_seconds()
    for insert in inserts:
        start = time.monotonic()
        rig.timed([(table, insert)], list(views)[-1:])
        waits.append(time.monotonic() - start)
    small_cpu = (rig.cpu_seconds() - cpu_before) / SMALL_INSERTS

    for view, query in views.items():
        rig.check(view, rig.answer(query))
    small = f"{statistics.median(waits) * 1e3:.0f}", f"{small_cpu * 1e3:.0f}"
    print_row(name, f"{updates / seconds:,.0f}", f"{cpu / updates * 1e6:.1f}", f"{stored / 1e6:.0f}", *small)
    for table in workload.tables:
        rig.duck.execute(f"DROP TABLE {table}")
        rig.sql(f"DROP TABLE {table} CASCADE")


def main() -> None:
    arguments = parser(__doc__)
    arguments.add_argument("--millions", type=float, default=1.0, help="of rows in the largest table")
    arguments.add_argument("--each", nargs="*", default=[*WORKLOADS], choices=[*WORKLOADS])
    flags = arguments.parse_args()
    with started(flags) as rig:
        print_heading("Workload", "Updates a second", "CPU µs an update", "Stored, MB", "Small insert, ms", "Its CPU, ms")
        for name in flags.each:
            measure(rig, name, flags.millions)


if __name__ == "__main__":
    main()
