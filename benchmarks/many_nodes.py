"""What does an update cost in a large cluster? Runs Larchmont's full-size shape on one machine, and checks every answer.

    python -m benchmarks.many_nodes
    taskset -c 0-7 python -m benchmarks.many_nodes --nodes 24 --programs OLD NEW

The shape is 64 nodes of two workers, three copies, and 47,000 updates a second a worker, with producers and subscribers
in proportion, but few parcels. It takes 32 cores. With fewer, a preloaded library slows the clocks of the nodes and the
load alike, so ticks, batches and heartbeats keep their proportions. Seconds and freshness are by those clocks. CPU time is
real, and is the nodes' alone. The second command takes about a minute for each program.

It needs Linux, `cc` and `ss`, and prints one line for each run. It fails if an answer was wrong or stale.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from . import thief

WORKERS_A_CORE = 4
PORTS_A_NODE, HTTP, PEERS = 4, 2, 3
# Below those that the kernel hands out by itself.
PORTS = range(10_000, 32_000)
WARM_UP_S = 5

Counts = collections.defaultdict[tuple[str, Any], float]


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    default = os.environ.get("DELTRIE_TEST_BINARY", "target/release/deltrie")
    parser.add_argument("--programs", nargs="+", default=[default], help="run in turn; each may follow NAME=VALUE words")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--workers", type=int, default=2, help="on each node")
    parser.add_argument("--parcels-per-worker", default="100k")
    parser.add_argument("--seconds", type=int, default=16, help="that are measured")
    parser.add_argument("--slow", type=int, help="how many times slower the clocks run [default: what the cores need]")
    parser.add_argument("--stops-ms", type=int, default=0, help="stop a node at random for this long, over and over")
    parser.add_argument("--calm-ms", type=int, default=0, help="the mean time between two such stops")
    parser.add_argument("--stoppers", type=int, default=1, help="how many nodes are stopped so at once")
    parser.add_argument("--noise", type=float, default=0, help="give each node a thief, which takes this much")
    parser.add_argument("--beside", help="a shell command to run during the measurement; $PIDS are the nodes")
    parser.add_argument("more", nargs="*", help="after --: more flags for `deltrie bench larchmont`")
    return parser.parse_args()


def free_ports(count: int) -> range:
    while True:
        first = random.randrange(PORTS.start, PORTS.stop - count)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return range(first, first + count)


class Cluster:
    """The nodes and the load. All are killed when `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack, args: argparse.Namespace, program: str) -> None:
        *settings, self.program = program.split()
        self.stack, self.args = stack, args
        self.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="many-nodes-")))
        self.ports = free_ports(PORTS_A_NODE * args.nodes)[::PORTS_A_NODE]
        self.cores = sorted(os.sched_getaffinity(0))
        self.slow = args.slow or math.ceil(args.nodes * args.workers / WORKERS_A_CORE / len(self.cores))
        self.env = os.environ | dict(setting.split("=", 1) for setting in settings)
        if self.slow > 1:
            self.env["LD_PRELOAD"] = str(self.dir / "slow.so")
            source = str(Path(__file__).with_name("slow_clocks.c"))
            flags = f"-O2 -w -std=gnu17 -shared -fPIC -DSLOW={self.slow}".split()
            subprocess.run(["cc", *flags, source, "-o", self.env["LD_PRELOAD"]], check=True)
        self.nodes = [self.start_node(index) for index in range(args.nodes)]
        self.at = f"127.0.0.1:{self.ports[0]}"
        init = ["init", "--at", self.at, "--expect", str(args.nodes)]
        while self.start("init", self.cores, init).wait() or not self.is_whole():
            if any(node.poll() is not None for node in self.nodes):
                sys.exit("a node has stopped:\n" + "".join(log.read_text()[-300:] for log in self.dir.glob("*.log")))
            time.sleep(1)

    def cores_of(self, index: int) -> list[int]:
        """A node sizes its pools of threads by the cores that it may use."""
        workers = self.args.workers
        return [self.cores[(index * workers + worker) % len(self.cores)] for worker in range(workers)]

    def start_node(self, index: int) -> subprocess.Popen[bytes]:
        name, workers = f"node-{index}", self.args.workers
        seeds = ",".join(f"127.0.0.1:{port}" for port in self.ports[:3])
        flags = f"--port {self.ports[index]} --seeds {seeds} --machine m{index:04} --workers {workers} --copies 3"
        flags += f" --memory {4 * workers}GiB"
        return self.start(name, self.cores_of(index), ["node", "--dir", str(self.dir / name), *flags.split()])

    def start(self, name: str, cores: Iterable[int], command: list[str]) -> subprocess.Popen[bytes]:
        pinned = ["taskset", "-c", ",".join(map(str, cores)), self.program]
        with open(self.dir / f"{name}.log", "w") as log:
            process = subprocess.Popen(pinned + command, env=self.env, stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def status(self) -> dict[str, Any]:
        with urllib.request.urlopen(f"http://127.0.0.1:{self.ports[0] + HTTP}/status") as answer:
            return json.load(answer)

    def is_whole(self) -> bool:
        status = self.status()
        up = sum(node["up"] for node in status["nodes"])
        return status["ready"] and up == self.args.nodes and not status["shards_moving"]

    def begin_load(self) -> None:
        """Returns once the load has run for `WARM_UP_S`."""
        flags = f"--at {self.at} --parcels-per-worker {self.args.parcels_per_worker} --mix steady --check-every-s 0"
        flags += f" --seconds {WARM_UP_S + self.args.seconds + 2} --json {self.dir}/report.json"
        self.load = self.start("load", self.cores, ["bench", "larchmont", *flags.split(), *self.args.more])
        while not (begun := re.search(r"updates/s: (\d+) s", (self.dir / "load.log").read_text())):
            if self.load.poll() is not None:
                sys.exit((self.dir / "load.log").read_text())
            time.sleep(0.05)
        time.sleep(max(0, WARM_UP_S - 1 - int(begun[1])) * self.slow)

    def end_load(self) -> tuple[dict[str, str], int]:
        """The figures of the benchmark's last line, and the rate that it was offered."""
        self.load.wait()
        log = (self.dir / "load.log").read_text()
        print(log[max(0, log.find(" parcels loaded in") - 12) :], file=sys.stderr)
        offered = re.findall(r"at ([\d,]+) updates/s", log)[0].replace(",", "")
        median_ms = json.loads((self.dir / "report.json").read_text())["phases"][0]["freshness_ms"]["p50"]
        return dict(re.findall(r"(\w+)=(\S+)", log.splitlines()[-1]), p50_ms=median_ms), int(offered)

    def disturb(self, until: float) -> None:
        def stop_in_turn(seed: int) -> None:
            nodes, draws = self.nodes[seed :: self.args.stoppers], random.Random(seed)
            while time.monotonic() < until:
                (node := draws.choice(nodes)).send_signal(signal.SIGSTOP)
                time.sleep(self.args.stops_ms / 1000 * self.slow)
                node.send_signal(signal.SIGCONT)
                time.sleep(draws.expovariate(1) * self.args.calm_ms / 1000 * self.slow)

        for seed in range(self.args.stoppers if self.args.stops_ms else 0):
            threading.Thread(target=stop_in_turn, args=[seed], daemon=True).start()
        for index, node in enumerate(self.nodes if self.args.noise else []):
            thief.start(node.pid, self.cores_of(index)[index % self.args.workers], index, 1, self.args.noise)
        if self.args.beside:
            pids = ",".join(str(node.pid) for node in self.nodes)
            subprocess.run(self.args.beside, shell=True, env=os.environ | {"PIDS": pids, "AT": self.at}, check=False)

    def counters(self) -> Counts:
        """Totals so far. Those of threads and sockets are by each one's name, since some come and go."""
        counts: Counts = collections.defaultdict(float)
        counts["seconds", ""] = time.monotonic() / self.slow
        counts["ticks", ""] = self.status()["nodes"][0]["ticks"]
        for node in self.nodes:
            # As `clock_getcpuclockid` makes it.
            counts["cpu_ns", node.pid] = time.clock_gettime_ns(~node.pid << 3 | 2)
        for thread in (thread for node in self.nodes for thread in Path(f"/proc/{node.pid}/task").iterdir()):
            with contextlib.suppress(OSError):
                cpu_ns, _, switches = map(int, (thread / "schedstat").read_text().split())
                counts["switches", thread] = switches
                counts["worker_ns", thread] = cpu_ns * (thread / "comm").read_text().startswith("worker")
        first, stop = self.ports.start, self.ports.stop
        span = " or ".join(f"( {end} >= :{first} and {end} < :{stop} )" for end in ("sport", "dport"))
        for line in subprocess.check_output(["ss", "-HOtin", "state", "established", span], text=True).splitlines():
            ends = tuple(int(end.rpartition(":")[2]) for end in line.split()[2:4])
            port = next(end for end in ends if first <= end < stop)
            side = "peer" if (port - first) % PORTS_A_NODE == PEERS else "client"
            for field, name in ("bytes_sent", "bytes"), ("data_segs_out", "packets"):
                counts[f"{side}_{name}", ends] = sum(map(int, re.findall(rf"\b{field}:(\d+)", line)))
        return counts


def growth(before: Counts, after: Counts) -> dict[str, float]:
    totals: dict[str, float] = collections.defaultdict(float)
    for (name, part), count in after.items():
        totals[name] += max(0, count - before[name, part])
    return totals


def measure(args: argparse.Namespace, program: str) -> bool:
    with contextlib.ExitStack() as stack:
        cluster = Cluster(stack, args, program)
        generation = cluster.status()["generation"]
        cluster.begin_load()
        before = cluster.counters()
        until = (before["seconds", ""] + args.seconds) * cluster.slow
        cluster.disturb(until)
        time.sleep(max(0, until - time.monotonic()))
        used = growth(before, cluster.counters())
        report, rate = cluster.end_load()
        generations = cluster.status()["generation"] - generation
    updates = rate * used["seconds"]
    figures: dict[str, Any] = {name: f"{used[name] / updates:.0f}" for name in ("cpu_ns", "worker_ns")}
    figures |= {name: f"{used[name] / updates:.1f}" for name in ("peer_bytes", "client_bytes")}
    for name in "peer_packets", "client_packets", "switches":
        figures[f"{name}_per_1000"] = f"{1000 * used[name] / updates:.2f}"
    figures["ticks_per_s"] = f"{used['ticks'] / used['seconds']:.1f}"
    figures |= {name: report.get(name) for name in ("p50_ms", "p99_ms", "fresh", "right")}
    figures |= {"new_generations": generations, "nodes": args.nodes, "slow": cluster.slow, "program": repr(program)}
    print("many_nodes", *(f"{name}={value}" for name, value in figures.items()), flush=True)
    return report.get("fresh") == "true" and report.get("right") == "true"


def main() -> None:
    args = arguments()
    # So that the nodes are killed too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    runs = itertools.chain.from_iterable([args.programs] * args.repeats)
    failures = sum(not measure(args, program) for program in runs)
    sys.exit(failures > 0)


if __name__ == "__main__":
    main()
