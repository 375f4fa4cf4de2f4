"""Runs many seeds, prints each failure, and writes its statements to a folder.

PYTHONPATH=.:tests target/venv/bin/python -m random_ddl 0..5000 --jobs 8
"""

import argparse
import collections
import functools
import multiprocessing
import sys
import time
from pathlib import Path

from .history import History
from .trial import Trial, shrink


def job(options, seed):
    trial = Trial().run(History(seed, options.steps))
    report = [f"seed {seed}: {way}: {kind}: {detail[:600]}" for way, kind, detail in trial.failures]
    if trial.failures:
        statements = shrink(trial.statements, trial.failures[0]) if options.shrink else trial.statements
        (options.out / f"{seed}.sql").write_text("".join(f"{statement};\n" for statement in statements))
    counts = {"failed": bool(trial.failures), "statements": len(trial.statements), "refused": len(trial.refused)}
    return report, {"histories": 1} | counts


def main():
    parser = argparse.ArgumentParser(prog="random_ddl", description=__doc__)
    parser.add_argument("seeds", nargs="+", help="such as 7, or 0..5000")
    parser.add_argument("--steps", type=int, default=60, help="in each history")
    parser.add_argument("--jobs", type=int, default=1, help="histories at once")
    parser.add_argument("--shrink", action="store_true", help="write only the statements that a failure needs")
    parser.add_argument("--out", type=Path, default=Path("target/random-ddl"))
    options, began, counts = parser.parse_args(), time.monotonic(), collections.Counter()
    options.out.mkdir(parents=True, exist_ok=True)
    ranges = (list(map(int, text.split(".."))) for text in options.seeds)
    seeds = [seed for ends in ranges for seed in (range(*ends) if ends[1:] else ends)]
    with multiprocessing.Pool(options.jobs) as pool:
        for report, more in pool.imap_unordered(functools.partial(job, options), seeds):
            counts.update(more)
            if counts["histories"] % 50 == 0 or counts["histories"] == len(seeds):
                totals = (f"{count:,} {name}" for name, count in counts.items())
                report.append(", ".join([f"{time.monotonic() - began:.0f} s", *totals]))
            print(*report, sep="\n", end="\n" * bool(report), flush=True)
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
