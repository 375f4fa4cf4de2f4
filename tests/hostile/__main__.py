"""Attacks three nodes of 512 MiB beside a live load. Fails if one dies or passes its limit, or the load waits over 2 s.

    cargo build --release
    DELTRIE_TEST_BINARY=target/release/deltrie PYTHONPATH=tests target/venv/bin/python -m hostile FOLDER --seconds 1800

FOLDER keeps the nodes' logs, and a record of each attack.
"""

import argparse
import sys
from pathlib import Path

from . import Trial

MAX_WAIT_S = 2

parser = argparse.ArgumentParser(prog="hostile", description=__doc__.splitlines()[0])
parser.add_argument("folder", type=Path)
parser.add_argument("--seconds", type=int, default=1800)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--views", action="store_true", help="an administrator also makes views of hostile queries")
arguments = parser.parse_args()

users = ["reader", "reader", "writer"] + ["deltrie"] * arguments.views
trial = Trial(arguments.folder.resolve(), arguments.seed, users).run(arguments.seconds)
if trial.longest_s["acknowledgement"] > MAX_WAIT_S:
    trial.failures.append(f"the load waited for over {MAX_WAIT_S} s")
print("\n".join(trial.report()))
sys.exit(bool(trial.failures))
