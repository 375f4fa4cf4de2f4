"""What many small views cost, and what one heavy view costs the others. Answers are checked against DuckDB.

`many`: four tables of 100,000 rows, and views of five shapes with other constants each. None reads `unread`.
`heavy`: a steady stream of upserts under a small view of alerts, and a view that is several times too slow for it.
"""

import argparse
import os
import statistics
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pyarrow as pa
from harness import Producer

from .rig import Rig, parser, print_heading, print_row, started

SHAPES = [
    "SELECT region, count(*) AS n, sum(amount) AS total FROM orders WHERE shop = {n} GROUP BY region",
    "SELECT id, amount FROM orders WHERE shop = {n} AND amount > 900",
    (
        "SELECT c.tier, count(*) AS n, sum(o.amount) AS total FROM orders o JOIN customers c ON o.customer = c.id"
        " WHERE o.shop = {n} GROUP BY c.tier"
    ),
    "SELECT id, amount FROM orders WHERE shop = {n} ORDER BY amount DESC, id LIMIT 10",
    "SELECT kind, count(*) AS n, max(at_ms) AS latest FROM events WHERE shop = {n} GROUP BY kind",
]
SHOP = "floor(500 * pow(hash(n, 2) % 1000000 / 1e6, {skew}))::BIGINT AS shop"
ROWS = {
    "orders": f"n AS id, (hash(n, 1) % 100000)::BIGINT AS customer, {SHOP}, 'region ' || hash(n, 3) % 20 AS region,"
    " (hash(n, 4) % 1000)::BIGINT AS amount",
    "customers": "n AS id, (hash(n, 5) % 4)::BIGINT AS tier",
    "events": f"n AS id, {SHOP}, 'kind ' || hash(n, 7) % 5 AS kind, n AS at_ms",
    "unread": "n AS id, n AS x",
}
PRODUCERS = 16
BATCHES_A_SECOND = 20


@contextmanager
def profiled(rig: Rig, flags: argparse.Namespace, name: str) -> Iterator[None]:
    pids = ",".join(str(node.process.pid) for node in rig.cluster.nodes)
    command = f"perf record -q -e cpu-clock -F 1999 {os.environ.get('PERF', '')} -p {pids} -o {flags.profile}/{name}.perf".split()
    perf = subprocess.Popen(command) if flags.profile else None
    yield
    if perf:
        perf.terminate()
        perf.wait()


def ticks(rig: Rig) -> int:
    return rig.cluster[0].status()["nodes"][0]["ticks"]


def many(rig: Rig, flags: argparse.Namespace, count: int) -> None:
    ids = dict.fromkeys(ROWS, 0)

    def more(table: str, rows: int) -> pa.Table:
        columns = ROWS[table].format(skew=flags.skew)
        new = rig.duck.sql(f"SELECT {columns} FROM range({ids[table]}, {ids[table] + rows}) t (n)").to_arrow_table()
        rig.duck.execute(f"INSERT INTO {table} FROM new" if ids[table] else f"CREATE TABLE {table} AS FROM new")
        ids[table] += rows
        return new

    with rig.cluster[0].connect() as db:

        def timed(statement: str) -> float:
            began = time.monotonic()
            db.execute(statement, prepare=False)
            return 1e3 * (time.monotonic() - began)

        for table in ROWS:
            rows = more(table, 100_000)
            columns = ", ".join(f"{it.name} {'TEXT' if it.type == pa.string() else 'BIGINT'}" for it in rows.schema)
            db.execute(f"CREATE TABLE {table} ({columns}, PRIMARY KEY (id))")
            rig.send([(table, rows)])
        views = {f"v{n}": SHAPES[n % 5].format(n=n) for n in range(count)}
        with profiled(rig, flags, f"{count}-create"):
            took = [timed(f"CREATE MATERIALIZED VIEW {name} AS {query}") for name, query in views.items()]
        cells: list[object] = [count, ", ".join(f"{statistics.mean(it):.1f}" for it in (took[:25], took[-25:]) if it)]
        time.sleep(3)
        before = rig.cpu_seconds()
        time.sleep(2)
        cells.append(f"{(rig.cpu_seconds() - before) * 50:.0f}")
        for table in "unread", "orders":
            inserts = [
                f"INSERT INTO {table} VALUES {tuple(it.values())}" for it in more(table, flags.inserts).to_pylist()
            ]
            with profiled(rig, flags, f"{count}-{table}"):
                before = rig.cpu_seconds()
                median = statistics.median(map(timed, inserts))
                cells.append(f"{median:.2f}, {1e3 * (rig.cpu_seconds() - before) / len(inserts):.2f}")
        lanes = [("orders", more("orders", flags.streamed // PRODUCERS)) for _ in range(PRODUCERS)]
        with profiled(rig, flags, f"{count}-stream"):
            before = ticks(rig)
            updates, seconds, cpu = rig.timed(lanes, list(views)[-5:])
        cells.append(f"{updates / seconds / 1e6:.2f}, {cpu / updates * 1e6:.2f}, {ticks(rig) - before}")
    for name, query in views.items():
        rig.check(name, rig.answer(query))
    print_row(*cells)


def heavy(rig: Rig, flags: argparse.Namespace, hashes: int) -> None:
    """A batch's delay is from when it was due until the alerts show it. Each has one alert."""
    rig.sql("CREATE TABLE readings (id BIGINT PRIMARY KEY, batch BIGINT, is_alert BOOLEAN)")
    rig.sql("CREATE MATERIALIZED VIEW alerts AS SELECT max(batch) AS batch FROM readings WHERE is_alert")
    if hashes:
        digest = "md5(" * hashes + "(id + batch)::text" + ")" * hashes
        rig.sql(f"CREATE MATERIALIZED VIEW study AS SELECT left({digest}, 2), count(*) FROM readings GROUP BY 1")
    rows = flags.rate // BATCHES_A_SECOND
    delays: list[float] = []
    batches = [
        rig.duck.sql(
            f"SELECT (n + {batch * rows}) % 1000000 AS id, {batch}::BIGINT AS batch, n = 0 AS is_alert FROM range({rows}) t (n)"
        ).to_arrow_table()
        for batch in range(flags.seconds * BATCHES_A_SECOND)
    ]
    with Producer(rig.cluster[0], "readings") as producer, rig.cluster[0].connect() as db:
        began, sent = time.monotonic(), 0
        while len(delays) < len(batches) and time.monotonic() < began + 2 * flags.seconds:
            due = min(len(batches), 1 + int((time.monotonic() - began) * BATCHES_A_SECOND), len(delays) + 64)
            for batch in batches[sent:due]:
                sent += 1
                producer.send(sent, batch.combine_chunks().to_batches()[0])
            (shown,) = db.execute("SELECT coalesce(batch, -1) FROM alerts").fetchone()
            assert shown < sent
            for number in range(len(delays), shown + 1):
                delays.append(time.monotonic() - began - number / BATCHES_A_SECOND)
                producer.ack()
            time.sleep(0.01)
        late = [time.monotonic() - began - batch / BATCHES_A_SECOND for batch in range(len(delays), len(batches))]
        state = rig.sql("SELECT state, lag_ms FROM system.views WHERE name = 'study'")
        print_row(hashes, f"{statistics.median(delays + late):.2f}", f"{max(delays + late):.2f}", len(late), state)
        rig.sql("DROP MATERIALIZED VIEW IF EXISTS study")


def main() -> None:
    options = parser(__doc__)
    options.add_argument("job", choices=["many", "heavy"])
    options.add_argument(
        "sizes", type=int, nargs="+", help="numbers of views, or of hashes for each row of the heavy one"
    )
    options.add_argument("--inserts", type=int, default=1000)
    options.add_argument("--streamed", type=int, default=8_000_000)
    options.add_argument("--skew", type=float, default=1, help="at 3, one of 500 shops has an eighth of the rows")
    options.add_argument("--rate", type=int, default=200_000, help="upserts a second, for heavy")
    options.add_argument("--seconds", type=int, default=15)
    options.add_argument("--profile", help="a folder for perf's samples")
    options.set_defaults(nodes=1, workers=4)
    flags = options.parse_args()
    if flags.job == "many":
        inserts = [f"INSERT into {table}: ms, CPU ms" for table in ("unread", "orders")]
        print_heading(
            "Views", "First, last CREATE: ms", "Idle: % of a core", *inserts, "Stream: million a second, CPU µs, ticks"
        )
    else:
        print_heading("Hashes a row", "Median delay: s", "Longest: s", "Batches never shown", "The heavy view")
    for size in flags.sizes:
        with started(flags) as rig:
            (many if flags.job == "many" else heavy)(rig, flags, size)


if __name__ == "__main__":
    main()
