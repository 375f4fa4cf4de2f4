"""python tests/combined_audit.py FOLDER SEED... [--seconds N]

Runs `random_faults.py --combined --network` for each seed, as many at once as there are four cores for, and prints a table by promise.
An even seed has three nodes that outgrow their memory. An odd one has six, with two copies or three.
FOLDER keeps what each run printed, and the record and the logs of any that failed.
"""

import argparse
import collections
import concurrent.futures
import json
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from harness import BINARY

TESTS = Path(__file__).resolve().parent
CORES_PER_RUN = 4
# Five runs at once finish ten seeds in two turns. More would only take each other's cores.
MAX_RUNS = 5
# For all that a run does besides its faults. One that takes longer has hung, and prints where.
OVERHEAD_S = 600
TOTALS = ("updates", "answers", "subscribers' times", "sinks' times", "upstream migrations", "views replaced", "restores", "generations")
# The promises that only some runs put to the test, each with what shows that in a run's summary.
TRIED = {"2.8": lambda summary: "upgrade" in summary["faults"], "5.5": lambda summary: summary["seconds full"] > 0}


def run_seed(folder, seed, seconds, free_cores):
    """The run's verdict, or `None` if it gave none."""
    shape = ["--nodes", 3] if seed % 2 == 0 else ["--nodes", 6, "--copies", 2 + seed // 2 % 2]
    run = folder / f"seed-{seed}"
    command = [TESTS / "random_faults.py", run, "--combined", "--network", "--seed", seed, "--seconds", seconds, "--rows-per-s", 5_000, *shape]
    cores = free_cores.get()
    with open(run.with_suffix(".txt"), "w") as output:
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, *map(str, command)]
        process = subprocess.Popen(pinned, stdout=output, stderr=output, env=os.environ | {"PYTHONFAULTHANDLER": "1"})
        try:
            process.wait(seconds + OVERHEAD_S)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGABRT)
            process.wait()
    free_cores.put(cores)
    path = run / "verdict.json"
    verdict = json.loads(path.read_text()) if path.exists() else None
    if process.returncode == 0:
        shutil.rmtree(run)
    print(f"seed {seed}: {'kept' if process.returncode == 0 else f'FAILED, see {output.name}'}", file=sys.stderr, flush=True)
    return verdict if process.returncode == 0 or (verdict and verdict["broken"]) else None


def promises():
    """Each row of CHECKS.md: its number, its words, and the checks that it names, itself or by another row's number."""
    rows = re.findall(r"^\| (\d\.\d+) \| (.*?) \| .*? \| (.*?) \|$", (TESTS / "audit/CHECKS.md").read_text(), re.MULTILINE)
    named = {number: {*re.findall(r"`(\w+)`", checks)} for number, _, checks in rows}
    for number, words, checks in rows:
        yield number, words, named[number].union(*(named[other] for other in re.findall(r"\d\.\d+", checks)))


def print_table(verdicts):
    whole = {seed: verdict for seed, verdict in verdicts.items() if verdict}
    summaries = [verdict["summary"] for verdict in whole.values()]
    print(f"Seeds {list(verdicts)}, on {subprocess.check_output([BINARY, '--version'], text=True).strip()}\n")
    print("| | Promise | Result |\n| --- | --- | --- |")
    for number, words, checks in promises():
        broken = [seed for seed, verdict in whole.items() if checks & {*verdict["broken"]}]
        tried = sum(map(TRIED.get(number, bool), summaries))
        result = f"**BROKEN** in {broken}" if broken else f"kept in {tried}" if tried else "not tried"
        print(f"| {number} | {words} | {result} |")
    print("\nIn all:", ", ".join(f"{sum(each[name] for each in summaries):,} {name}" for name in TOTALS))
    faults = sum((collections.Counter(each["faults"]) for each in summaries), collections.Counter())
    print("Faults:", ", ".join(f"{count} {what}" for what, count in faults.most_common()))
    if unfinished := sorted(verdicts.keys() - whole.keys()):
        print(f"**FAILED** before a verdict: {unfinished}")


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--seconds", type=int, default=180, help="of faults in each run")
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True)

    cores, free_cores = sorted(os.sched_getaffinity(0)), queue.Queue()
    runs = max(1, min(len(cores) // CORES_PER_RUN, MAX_RUNS, len(arguments.seeds)))
    for index in range(runs):
        free_cores.put(cores[index::runs])
    with concurrent.futures.ThreadPoolExecutor(runs) as pool:
        results = pool.map(lambda seed: run_seed(arguments.folder, seed, arguments.seconds, free_cores), arguments.seeds)
        verdicts = dict(zip(arguments.seeds, results))
    print_table(verdicts)
    return 0 if all(verdict and not verdict["broken"] for verdict in verdicts.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
