"""An hour of scans, counted by depot and minute: what is stored with a watermark and without, and what each costs. DuckDB checks."""

import argparse
import statistics
import time

import numpy as np
import pyarrow as pa

from .rig import Rig, parser, print_heading, print_row, started

COLUMNS = 'parcel BIGINT, depot INT, grams INT, "at" TIMESTAMPTZ NOT NULL'
WATERMARK = ", WATERMARK FOR at AS at - INTERVAL '2 minutes'"
ITEMS = "depot, count(*) AS scans, sum(grams) AS grams, min(grams) AS least, max(grams) AS most"
VIEW = f"SELECT window_end, {ITEMS} FROM HOP(scans, at, INTERVAL '1 minute', INTERVAL '{{}} minutes') GROUP BY 1, 2"
EXPECTED = f"""SELECT date_trunc('minute', "at") + INTERVAL (hop) MINUTE, {ITEMS}
    FROM scans, generate_series(1, {{}}) AS hops (hop) GROUP BY 1, 2"""
EXTREMES = {
    "extremes": "SELECT depot, min(parcel) AS first, max(grams) AS most FROM scans GROUP BY 1",
    "heaviest": "SELECT parcel, grams FROM scans ORDER BY grams DESC, parcel LIMIT 10",
}
DEPOTS, MINUTES = 500, 60
MINUTE_US = 60_000_000
START_US = 1_704_067_200_000_000


def scans(minute: int, count: int) -> pa.Table:
    """Those that arrive in a minute, each up to a minute after its time, at depots that follow Zipf's law."""
    chance = np.random.default_rng(minute)
    times = START_US + minute * MINUTE_US + chance.integers(-MINUTE_US, MINUTE_US, count)
    return pa.table({
        "parcel": chance.integers(0, 3_000_000_000, count),
        "depot": (chance.zipf(1.3, count) % DEPOTS).astype("int32"),
        "grams": chance.integers(1, 30_000, count, dtype="int32"),
        "at": pa.array(times, pa.timestamp("us", "UTC")),
    })  # fmt: skip


def stored_mb(rig: Rig) -> float:
    workers = [worker for node in rig.cluster[0].status()["nodes"] for worker in node["workers"]]
    return float(sum(part["stored_bytes"] for worker in workers for part in worker["arrangements"]) / 1e6)


def wait_until_closed(rig: Rig, minute: int) -> None:
    """Through the window that ends then."""
    closed = "SELECT extract(epoch FROM watermark) FROM system.watermarks WHERE name = 'counts'"
    while (rig.sql(closed)[0][0] or 0) * 1_000_000 < START_US + minute * MINUTE_US:
        time.sleep(0.02)


def run(flags: argparse.Namespace, has_watermark: bool) -> None:
    with started(flags) as rig:
        rig.sql(f"CREATE TABLE scans ({COLUMNS}{WATERMARK * has_watermark})")
        rig.sql(f"CREATE MATERIALIZED VIEW counts AS {VIEW.format(flags.hops)}{' EMIT ON WINDOW CLOSE' * has_watermark}")
        rig.duck.execute(f"SET TimeZone = 'UTC'; CREATE TABLE scans ({COLUMNS})")
        sizes, delays, cpu, start = [], [], rig.cpu_seconds(), time.monotonic()
        for minute in range(MINUTES):
            rows = scans(minute, flags.scans)
            rig.duck.from_arrow(rows).insert_into("scans")
            time.sleep(max(0, start + minute * flags.pace - time.monotonic()))
            rig.send([("scans", rows)])
            sent = time.monotonic()
            sizes.append(stored_mb(rig))
            wait_until_closed(rig, minute - 2) if has_watermark else rig.sql("SELECT 1 FROM counts LIMIT 1")
            delays.append(time.monotonic() - sent)
        cpu, seconds = rig.cpu_seconds() - cpu, time.monotonic() - start
        time.sleep(2)
        last = stored_mb(rig)
        if has_watermark:
            assert rig.sql("SELECT count(*) FROM scans_late") == [(0,)]
            rig.send([("scans", scans(MINUTES + flags.hops + 4, 1))])
            wait_until_closed(rig, MINUTES + flags.hops - 1)
        rig.check("counts", rig.answer(EXPECTED.format(flags.hops)))
    megabytes = [f"{size:.0f}" for size in (max(sizes[:10]), max(sizes[-10:]), last)]
    costs = f"{cpu / MINUTES / flags.scans * 1e6:.2f}", f"{statistics.median(delays):.2f}, {max(delays):.2f}"
    print_row("yes" if has_watermark else "no", *megabytes, *costs, f"{seconds:.0f}")


def run_extremes(flags: argparse.Namespace, is_append_only: bool) -> None:
    with started(flags) as rig:
        rig.sql(f"CREATE TABLE scans ({COLUMNS}) WITH (append_only = {is_append_only})")
        rig.duck.execute(f"CREATE TABLE scans ({COLUMNS})")
        for name, query in EXTREMES.items():
            rig.sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        rows = pa.concat_tables(scans(minute, flags.scans) for minute in range(20))
        rig.duck.from_arrow(rows).insert_into("scans")
        count, _, cpu = rig.timed([("scans", rows)], list(EXTREMES))
        for name, query in EXTREMES.items():
            rig.check(name, rig.answer(query))
        stored = rig.stored_bytes(without=["scans"]) / 1e6
    print_row("yes" if is_append_only else "no", f"{stored:.2f}", f"{cpu / count * 1e6:.2f}")


def main() -> None:
    options = parser(__doc__)
    options.add_argument("--scans", type=int, default=200_000, help="in each minute")
    options.add_argument("--pace", type=float, default=1, help="the seconds in which a minute is replayed")
    options.add_argument("--hops", type=int, default=1, help="the minutes of a window, which slides by one")
    options.add_argument("--extremes", action="store_true", help="time min, max and a top ten, append-only or not")
    options.add_argument("--turns", type=int, default=3)
    flags = options.parse_args()
    if flags.extremes:
        print_heading("Append-only", "MB that the views store", "CPU µs a scan")
        for is_append_only in [True, False] * flags.turns:
            run_extremes(flags, is_append_only)
        return
    sizes = ["Most MB in the first 10 minutes", "In the last 10", "At the end"]
    print_heading("Watermark", *sizes, "CPU µs a scan", "Seconds to show: median, most", "Seconds in all")
    for _ in range(flags.turns):
        run(flags, has_watermark=True)
        run(flags, has_watermark=False)


if __name__ == "__main__":
    main()
