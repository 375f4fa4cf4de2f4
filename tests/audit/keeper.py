"""python tests/audit/keeper.py LOG deltrie node --dir D --host H --port P --memory SIZE ...

Runs a node, weighs it from outside every second, and notes if it ends by itself. Give LOG to `python -m tests.audit check`.
A fault must kill the keeper with its node, as a loss of power does. It needs Linux, and no packages.
"""

import contextlib
import json
import re
import signal
import subprocess
import sys
import time
from pathlib import Path


def disk_bytes(folder, process):
    """Deleted files count while they are open."""
    files = {}
    for path in [*folder.rglob("*"), *process.glob("fd/*")]:
        with contextlib.suppress(OSError):
            if path.resolve().is_relative_to(folder):
                files[path.stat().st_ino] = path.stat().st_blocks * 512
    return sum(files.values())


def main(log, *command):
    flags = dict(zip(command, command[1:]))
    number, unit = re.fullmatch(r"(\d+)([MG])iB", flags["--memory"]).groups()
    limit_bytes, folder = int(number) << {"M": 20, "G": 30}[unit], Path(flags["--dir"]).resolve()
    keeper = {"client": "keeper", "node": f"{flags['--host']}:{flags['--port']}"}

    def add(kind, **fields):
        with open(log, "a") as file:
            file.write(json.dumps({"kind": kind, **keeper, "end": round(time.time(), 3), **fields}) + "\n")

    node = subprocess.Popen(command)
    signal.signal(signal.SIGTERM, lambda *_: (node.kill(), sys.exit()))
    process = Path(f"/proc/{node.pid}")
    while node.poll() is None:
        with contextlib.suppress(OSError, ValueError):
            peak, resident = (
                int(n) << 10 for n in re.findall(r"Vm(?:HWM|RSS):\s*(\d+)", (process / "status").read_text())
            )
            disk = disk_bytes(folder, process)
            add("weight", limit_bytes=limit_bytes, peak_bytes=peak, resident_bytes=resident, disk_bytes=disk)
        time.sleep(1)
    # A fault that ended the node has this long to reach the keeper too.
    time.sleep(0.5)
    add("death", code=node.returncode)


if __name__ == "__main__":
    main(*sys.argv[1:])
