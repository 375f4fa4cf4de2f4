"""python -m tests.audit record FILE H:P H:P ... [--seconds N]      python -m tests.audit check FILE [KEEPER'S LOG ...]

While it records, SIGUSR1 makes it fill the cluster's memory, and then make room again.
"""

import argparse
import json
import math
import signal
import sys
import threading
import time
from pathlib import Path

from . import Recorder, check, load, summarize


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.audit")
    commands = parser.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record", help="load an empty cluster while you break it, then check the record")
    recording.add_argument("file")
    recording.add_argument("nodes", nargs="+", metavar="H:P", help="all must be running again at the end")
    recording.add_argument(
        "--seconds", type=float, default=math.inf, help="how long to keep up the load; else to SIGTERM"
    )
    recording.add_argument("--seed", type=int, default=0)
    recording.add_argument("--credentials", type=Path, metavar="DIR", help="a secure cluster's ca.pem and password")
    checking = commands.add_parser("check", help="check a record")
    checking.add_argument("file")
    checking.add_argument("logs", nargs="*", metavar="LOG", help="what keeper.py wrote for the cluster's nodes")
    recording.set_defaults(logs=[])
    arguments = parser.parse_args()

    if arguments.command == "record":
        stop = threading.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: stop.set())
        with Recorder(arguments.file, arguments.nodes, arguments.seed, arguments.credentials) as recorder:
            print(f"The record's clock started at {time.time() - recorder.record.now():.3f}.", flush=True)
            filler = threading.Thread(target=recorder.fill_memory)
            signal.signal(signal.SIGUSR1, lambda *_: filler.ident or filler.start())
            # A signal that reaches another thread is handled only when this one wakes.
            until = recorder.record.now() + arguments.seconds
            while not stop.is_set() and recorder.record.now() < until:
                time.sleep(0.1)
            if filler.ident:
                filler.join()
            recorder.calm_down()
            recorder.finish(compaction=True, weighed=True)

    events = [event for path in [*arguments.logs, arguments.file] for event in load(path)]
    print(json.dumps(summarize(events)))
    violations = check(events)
    print(*violations or ["Every promise was kept."], sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
