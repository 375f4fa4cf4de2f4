"""Nexmark's queries as views, one at a time: how fast each takes the events, and whether it then equals DuckDB."""

import re
import subprocess
import tempfile
from pathlib import Path

from .rig import parser, print_heading, print_row, started

TABLES = ["person", "auction", "bid"]
PRICES = ["true", "price < 10000", "price >= 10000 AND price < 1000000", "price >= 1000000"]
COUNTS = [f"count({of}) FILTER (WHERE {test})" for of in ["*", "DISTINCT bidder", "DISTINCT auction"] for test in PRICES]
STATISTICS = ", ".join(f"{count} AS n{number}" for number, count in enumerate(COUNTS))
SCHEMA, *PARAGRAPHS = Path(__file__).with_suffix(".sql").read_text().replace("{statistics}", STATISTICS).split("\n\n")
QUERIES = {re.search(r"q\d+", text)[0]: text for text in PARAGRAPHS}

IN_DUCKDB = {
    r"to_char\(date_time, 'YYYY-MM-DD'\)": "strftime(date_time, '%Y-%m-%d')",
    r"to_char\(date_time, 'HH24:MI'\)": "strftime(date_time, '%H:%M')",
    r"\(regexp_match\((.*?')\)\)\[2\]": r"if(regexp_matches(\1), regexp_extract(\1, 2), NULL)",
    r"TUMBLE\((\w+), date_time, (.*?)\)": r"(SELECT *, time_bucket(\2, date_time) AS window_start, window_start + \2 AS window_end FROM \1)",
    r"HOP\(bid, date_time, (.*?), .*?\)": r"(SELECT *, time_bucket(\1, date_time) - n * \1 AS window_start FROM bid, range(5) r (n))",
    r"SESSION\(bid, date_time, (.*?), bidder\)": r"""(
        SELECT bidder, min(date_time) OVER s AS window_start, max(date_time) OVER s + \1 AS window_end FROM (
            SELECT *, count(*) FILTER (date_time > previous + \1) OVER (PARTITION BY bidder ORDER BY date_time) AS gaps FROM (
                SELECT bidder, date_time, lag(date_time) OVER (PARTITION BY bidder ORDER BY date_time) AS previous FROM bid))
        WINDOW s AS (PARTITION BY bidder, gaps))""",
}  # fmt: skip


def generate(rig, generator, events):
    """Fills DuckDB's tables, in the generator's proportions."""
    for table, share in zip(TABLES, [1, 3, 46]):
        times = ", ".join(f"epoch_ms({time}) AS {time}" for time in ["date_time", "expires"][: 1 + (table == "auction")])
        with tempfile.NamedTemporaryFile(suffix=".json") as file:
            subprocess.run([generator, "--no-wait", "-t", table, "-n", str(events * share // 50)], stdout=file, check=True)
            rows = f"SELECT unnest({table}) FROM read_json('{file.name}')"
            rig.duck.execute(f"CREATE TABLE {table} AS SELECT * REPLACE ({times}) FROM ({rows})")
    # Each run of the generator starts at the time of its own start.
    for table in TABLES:
        (late,) = rig.duck.execute(f"SELECT min(date_time) - (SELECT min(date_time) FROM person) FROM {table}").fetchone()
        times = "date_time = date_time - $1" + (", expires = expires - $1" if table == "auction" else "")
        rig.duck.execute(f"UPDATE {table} SET {times}", [late])
    return [(table, rig.duck.sql(f"FROM {table}").to_arrow_table()) for table in TABLES]


def main():
    flags = parser(__doc__)
    flags.add_argument("--generator", default="target/tools/bin/nexmark", help="the program of the nexmark crate")
    flags.add_argument("--events", type=int, default=2_000_000)
    flags.add_argument("--each", nargs="*", default=[*QUERIES], help="the views to measure, such as q5")
    flags = flags.parse_args()
    with started(flags) as rig:
        changes = generate(rig, flags.generator, flags.events)
        print_heading("View", "Events a second", "CPU µs an event", "Stored, MB", "Rows")
        for view in flags.each:
            query = QUERIES[view]
            rig.sql(f"{SCHEMA}; CREATE MATERIALIZED VIEW {view} AS {query}")
            events, seconds, cpu = rig.timed(changes, [view])
            for ours, theirs in IN_DUCKDB.items():
                query = re.sub(ours, theirs, query)
            rig.check(view, expected := rig.answer(query))
            stored = rig.stored_bytes(without=TABLES)
            print_row(view, f"{events / seconds:,.0f}", f"{cpu / events * 1e6:.1f}", f"{stored / 1e6:.0f}", f"{len(expected):,}")  # fmt: skip
            rig.sql("DROP TABLE person, auction, bid CASCADE")


if __name__ == "__main__":
    main()
