"""Runs many seeds, on several clusters at once, and writes each failure, shrunk, to a folder.

PYTHONPATH=.:tests target/venv/bin/python -m random_sql 0..2000 --jobs 8
"""

import argparse
import collections
import multiprocessing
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


def job(options, postgres, seeds):
    counts, kinds = collections.Counter(), collections.Counter()
    with tempfile.TemporaryDirectory(prefix="random-sql-") as folder:
        rig = Rig(Path(folder), postgres)
        try:
            for seed in seeds:
                whole, rig.counts = scenario.make(seed, options.queries), counts
                failures, rig.counts = rig.run(whole), collections.Counter()
                for failure in failures:
                    name = f"{seed}-{failure.watch.name if failure.watch else 'all'}"
                    kinds[failure.kind] += 1
                    if failure.kind != "wrong rows" and kinds[failure.kind] > MOST_OF_A_KIND:
                        continue
                    print(f"{name}: {failure.kind}: {failure.detail[:200]}", flush=True)
                    if re.search(options.shrink, failure.kind):
                        text = slt.write(postgres, *shrink(rig, whole, failure), f"Seed {seed}")
                        (options.out / f"{name}.slt").write_text(text)
        finally:
            rig.close()
    return counts + collections.Counter(failures=kinds.total())


def main():
    parser = argparse.ArgumentParser(prog="random_sql", description=__doc__)
    parser.add_argument("seeds", type=lambda text: range(*map(int, text.split(".."))), help="such as 0..2000")
    parser.add_argument("--queries", type=int, default=50, help="for each seed")
    parser.add_argument("--jobs", type=int, default=1, help="clusters at once")
    parser.add_argument("--out", type=Path, default=Path("target/random-sql"))
    parser.add_argument("--shrink", default="", metavar="PATTERN", help="only failures of such a kind")
    options, began = parser.parse_args(), time.monotonic()
    options.out.mkdir(parents=True, exist_ok=True)
    with engines.postgres() as postgres, multiprocessing.Pool(options.jobs) as pool:
        shares = [(options, postgres, options.seeds[first :: options.jobs]) for first in range(options.jobs)]
        counts = sum(pool.starmap(job, shares), collections.Counter())
    print(*(f"{count:,} {name}" for name, count in counts.items()), f"{time.monotonic() - began:.0f} s", sep=", ")
    sys.exit(bool(counts["failures"]))


if __name__ == "__main__":
    main()
