"""python -m audit record FILE H:P H:P ... [--seconds N]      python -m audit check FILE"""

import argparse
import json
import signal
import sys
import threading
import time
from pathlib import Path

from . import Recorder, check, load, summarize


def main():
    parser = argparse.ArgumentParser(prog="python -m audit")
    commands = parser.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record", help="load an empty cluster while you break it, then check the record")
    recording.add_argument("file")
    recording.add_argument("nodes", nargs="+", metavar="H:P", help="all must be running again at the end")
    recording.add_argument("--seconds", type=float, help="how long to keep up the load; by default, until SIGTERM")
    recording.add_argument("--seed", type=int, default=0)
    recording.add_argument("--credentials", type=Path, metavar="DIR", help="a secure cluster's ca.pem and password")
    commands.add_parser("check", help="check a record").add_argument("file")
    arguments = parser.parse_args()

    if arguments.command == "record":
        stop = threading.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: stop.set())
        with Recorder(arguments.file, arguments.nodes, arguments.seed, arguments.credentials) as recorder:
            print(f"The record's clock started at {time.time() - recorder.record.now():.3f}.", flush=True)
            stop.wait(arguments.seconds)
            recorder.finish(compaction=True)

    events = load(arguments.file)
    print(json.dumps(summarize(events)))
    violations = check(events)
    print(*violations or ["Every promise was kept."], sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
