"""Adds a column, and replaces a view that has a dependent, under Larchmont's load.

    python -m benchmarks.alter PROGRAM --port 7400 [--kill] -- [the flags of `deltrie bench larchmont`]

The benchmark's own last line says whether its views stayed fresh and right.
"""

import argparse
import os
import re
import signal
import subprocess
import threading
import time

import psycopg

INVENTORY = """SELECT depot_id, status, count(*) AS parcels, sum(weight_g) AS weight_g
    FROM parcels WHERE status <> 4 AND status < 100 GROUP BY depot_id, status"""
# A statement that a failure has ended is run again.
RETRIED = ("57P03", "40001", "40003")


def timed(db: psycopg.Connection, statement: str) -> None:
    began, attempts = time.monotonic(), 1
    while True:
        try:
            db.execute(statement)
            break
        except psycopg.Error as error:
            if error.sqlstate not in RETRIED:
                raise
            attempts += 1
    print(f"{time.monotonic() - began:.1f} s, {attempts} attempt(s): {statement[:50]}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--after", type=float, default=15, help="seconds from the views' creation to the first change")
    parser.add_argument("--kill", action="store_true", help="kill the last node during the ALTER")
    parser.add_argument("flags", nargs="*")
    options = parser.parse_intermixed_args()
    command = [options.program, "bench", "larchmont", "--port", str(options.port), *options.flags]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    pids: list[int] = []

    def relay() -> None:
        for line in bench.stdout or []:
            pids.extend(map(int, re.findall(r"pid (\d+)", line)))
            print(line, end="", flush=True)

    threading.Thread(target=relay).start()
    while bench.poll() is None:
        try:
            db = psycopg.connect(f"postgresql://deltrie@127.0.0.1:{options.port}/deltrie", autocommit=True)
            db.execute("SELECT count(*) FROM customer_totals")
            break
        except psycopg.Error:
            time.sleep(1)
    db.execute("CREATE MATERIALIZED VIEW depots_total AS SELECT sum(parcels) AS parcels FROM depot_inventory")
    time.sleep(options.after)
    timed(db, f"CREATE OR REPLACE MATERIALIZED VIEW depot_inventory AS {INVENTORY}")
    if options.kill:
        threading.Timer(0.5, os.kill, [pids[-1], signal.SIGKILL]).start()
    timed(db, "ALTER TABLE parcels ADD COLUMN IF NOT EXISTS fragile BOOLEAN NOT NULL DEFAULT false")
    counts = db.execute("SELECT parcels, (SELECT count(*) FROM parcels WHERE status <> 4) FROM depots_total")
    [(kept, counted)] = counts.fetchall()
    print(f"The dependent view has {kept:,} parcels, and the table {counted:,}", flush=True)
    raise SystemExit(bench.wait() or kept != counted)


if __name__ == "__main__":
    main()
