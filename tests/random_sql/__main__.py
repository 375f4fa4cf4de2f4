"""Runs many seeds, on several clusters at once, and writes each failure, shrunk, to a folder.

PYTHONPATH=.:tests target/venv/bin/python -m random_sql 0..2000 --jobs 8
"""

import argparse
import collections
import contextlib
import multiprocessing
import queue
import re
import sys
import tempfile
import time
from pathlib import Path

from . import engines, scenario, slt
from .shrink import shrink
from .trial import Rig

# Failures of one kind that each job prints and shrinks. The rest are only counted.
MOST_OF_A_KIND = 2


def job(options, postgres, seeds, results):
    kinds = collections.Counter()
    with tempfile.TemporaryDirectory(prefix="random-sql-") as folder:
        with contextlib.closing(Rig(Path(folder), postgres, options.nodes, options.workers)) as rig:
            for seed in iter(seeds.get, None):
                whole, rig.counts = scenario.make(seed, options.queries), collections.Counter()
                whole = whole.with_alter(seed) if options.alter else whole
                whole = whole.with_append_only() if options.append_only else whole
                failures = rig.run(whole)
                counts = rig.counts + collections.Counter(seeds=1, failures=len(failures))
                for failure in failures:
                    name = f"{seed}-{failure.watch.name if failure.watch else 'all'}"
                    kinds[failure.kind] += 1
                    if failure.kind != "wrong rows" and kinds[failure.kind] > MOST_OF_A_KIND:
                        continue
                    print(f"{name}: {failure.kind}: {failure.detail[:200]}", flush=True)
                    if re.search(options.shrink, failure.kind):
                        text = slt.write(postgres, *shrink(rig, whole, failure), f"Seed {seed}")
                        (options.out / f"{name}.slt").write_text(text)
                results.put(counts)


def main():
    parser = argparse.ArgumentParser(prog="random_sql", description=__doc__)
    parser.add_argument("seeds", type=lambda text: range(*map(int, text.split(".."))), help="such as 0..2000")
    parser.add_argument("--queries", type=int, default=50, help="for each seed")
    parser.add_argument("--jobs", type=int, default=1, help="clusters at once")
    parser.add_argument("--out", type=Path, default=Path("target/random-sql"))
    parser.add_argument("--shrink", default="", metavar="PATTERN", help="only failures of such a kind")
    parser.add_argument("--nodes", type=int, default=3, help="in each cluster; with fewer than three, none is killed")
    parser.add_argument("--workers", type=int, default=2, help="on each node")
    parser.add_argument("--append-only", action="store_true", help="make the tables so, and leave out retractions")
    parser.add_argument("--alter", action="store_true", help="rename and rewrite every table, between two steps")
    options, began = parser.parse_args(), time.monotonic()
    options.out.mkdir(parents=True, exist_ok=True)
    seeds, results, counts = multiprocessing.Queue(), multiprocessing.Queue(), collections.Counter()
    for seed in [*options.seeds, *[None] * options.jobs]:
        seeds.put(seed)
    with engines.postgres() as postgres:
        jobs = [
            multiprocessing.Process(target=job, args=(options, postgres, seeds, results)) for _ in range(options.jobs)
        ]
        for process in jobs:
            process.start()
        while any(process.is_alive() for process in jobs) or not results.empty():
            with contextlib.suppress(queue.Empty):
                counts += results.get(timeout=1)
                if counts["seeds"] % 20 == 0 or counts["seeds"] == len(options.seeds):
                    totals = (f"{count:,} {name}" for name, count in counts.items())
                    print(f"{time.monotonic() - began:.0f} s", *totals, sep=", ", flush=True)
    sys.exit(counts["failures"] > 0 or counts["seeds"] < len(options.seeds))


if __name__ == "__main__":
    main()
