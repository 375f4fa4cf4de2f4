"""Puts a cluster through troubles that overlap, under Larchmont's steady mix, and says what each act cost.

No act waits for repair. At most two nodes are in trouble at once and two disks are lost in all, so with three copies the
day stays within the fault budget. Each node is pinned to a core, and the load takes the rest:

    taskset -c 0-7 python -m benchmarks.troubles --nodes 6 --parcels-per-worker 1M --rate 280k

Flags that it doesn't know go to `deltrie bench larchmont`. It fails unless every target is met.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import BINARY, Cluster, eventually
from harness.cluster import Node

from .resize import PATIENCE_S

ACT_S = 30
MAX_STALE_S = 3
MAX_P99_S = 2
MAX_SHORT_S = 20
SAMPLE_SPACING_S = 0.25


class Day:
    """Samples the cluster's status, always at a node that is not in trouble."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.victims: list[Node] = []
        self.turns = itertools.cycle(cluster.nodes)
        self.samples: list[tuple[float, dict[str, Any]]] = [(time.time(), cluster[0].status())]

    def sample(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            status = next(node for node in self.cluster.running() if node not in self.victims).status()
            if status["ready"]:
                self.samples.append((time.time(), status))
        time.sleep(SAMPLE_SPACING_S)

    def coordinator(self) -> Node:
        return next(node for node in self.cluster.nodes if node.address == self.samples[-1][1]["coordinator"])

    def pick(self, with_coordinator: bool = False) -> list[Node]:
        """The two victims of an act. The coordinator is the first of them, or neither."""
        leader = self.coordinator()
        others = (node for node in self.turns if node is not leader)
        self.victims = [leader if with_coordinator else next(others), next(others)]
        return self.victims

    def short_spells(self) -> list[tuple[float, float]]:
        """When some shard was first seen short of copies, and when none was again."""
        runs = itertools.groupby(self.samples, lambda sample: sample[1]["shards_short_of_copies"] > 0)
        starts = [(is_short, next(run)[0]) for is_short, run in runs] + [(False, self.samples[-1][0])]
        return [(start, end) for (is_short, start), (_, end) in itertools.pairwise(starts) if is_short]


@contextlib.contextmanager
def repeating(step: Callable[[], None]) -> Iterator[None]:
    done = threading.Event()

    def repeat() -> None:
        while not done.is_set():
            step()

    with ThreadPoolExecutor(1) as thread:
        repeats = thread.submit(repeat)
        try:
            yield
        finally:
            done.set()
        repeats.result()


def freeze(node: Node, frozen_s: float, then_s: float = 0) -> None:
    node.pause()
    time.sleep(frozen_s)
    node.resume()
    time.sleep(then_s)


def calm(day: Day) -> None:
    pass


def a_node_crashes_three_times(day: Day) -> None:
    node, _ = day.pick()
    for running_s in (2, 5, 0):
        node.restart()
        time.sleep(running_s)


def the_coordinator_freezes_in_a_takeover(day: Day) -> None:
    coordinator, other = day.pick(with_coordinator=True)
    other.kill()
    time.sleep(0.3)
    freeze(coordinator, 5)
    other.start()


def a_disk_is_lost_beside_a_stuttering_node(day: Day) -> None:
    stuttering, emptied = day.pick()
    with repeating(lambda: freeze(stuttering, 0.2, 0.3)):
        time.sleep(3)
        emptied.wipe()
        time.sleep(2)
        emptied.start()
        time.sleep(5)


def two_nodes_lose_power(day: Day) -> None:
    nodes = day.pick()
    for node in nodes:
        node.kill()
    for node in nodes:
        time.sleep(3)
        node.start()


def the_coordinator_restarts_in_a_repair(day: Day) -> None:
    coordinator, emptied = day.pick(with_coordinator=True)
    emptied.wipe()
    emptied.start()
    time.sleep(3)
    coordinator.restart()


ACTS = [
    calm,
    a_node_crashes_three_times,
    the_coordinator_freezes_in_a_takeover,
    a_disk_is_lost_beside_a_stuttering_node,
    two_nodes_lose_power,
    the_coordinator_restarts_in_a_repair,
]


def pin_nodes(cluster: Cluster) -> list[int]:
    """Restarts each node on a core of its own, and returns the cores for the load."""
    cores = sorted(os.sched_getaffinity(0))
    for node, core in zip(cluster.wait_ready().nodes, itertools.cycle(cores)):
        node.prefix = ["taskset", "-c", str(core)]
        # No operator helps a node back in.
        node.expect = None
    cluster.restart_all().wait_settled(PATIENCE_S)
    return cores[len(cluster.nodes) :] or cores


def play(day: Day, flags: list[str]) -> tuple[float, dict[str, Any]]:
    """Returns when the first act began, and the benchmark's report."""
    report, log = day.cluster.dir / "report.json", day.cluster.dir / "bench.log"
    command = [BINARY, "bench", "larchmont", "--at", day.cluster[0].address, "--json", report, "--mix", "steady"]
    command += ["--seconds", str(ACT_S * len(ACTS)), *flags]
    with open(log, "w") as output, subprocess.Popen(command, stdout=output, stderr=output) as bench:
        try:
            eventually(lambda: bench.poll() is not None or "updates/s:" in log.read_text(), PATIENCE_S, "the load")
            start = time.time()
            with repeating(day.sample):
                for number, act in enumerate(ACTS):
                    time.sleep(max(0, start + number * ACT_S - time.time()))
                    assert bench.poll() is None, log.read_text()
                    act(day)
                bench.wait(PATIENCE_S)
        finally:
            bench.kill()
    assert report.exists(), log.read_text()
    return start, json.loads(report.read_text())


def judge(day: Day, start: float, report: dict[str, Any]) -> bool:
    spells = day.short_spells()
    for number, act in enumerate(ACTS):
        begin, end = start + number * ACT_S, start + (number + 1) * ACT_S
        # A batch that was due just before a trouble is held up by it.
        stale_ms = [each["freshness_ms"]["max"] for each in report["timeline"] if begin <= each["at"] + 3 < end]
        short_s = max((last - first for first, last in spells if begin <= first < end), default=0)
        print(f"{act.__name__:40} worst freshness {max(stale_ms, default=0):6} ms   short of copies {short_s:5.1f} s")
    [phase] = report["phases"]
    worst_s = phase["freshness_ms"]["max"] / 1000
    p99s_s = [minute["p99"] / 1000 for minute in phase["freshness_ms_by_minute"]]
    short_s = max((last - first for first, last in spells), default=0)
    logs = "".join(node.log() for node in day.cluster.nodes)
    recomputed = len(set(re.findall(r"computed from its tables (generation=\d+ view=\S+)", logs)))
    lost_subscribers = phase["restarted_subscribers"] + len(report["answers"]["abandoned"])
    right = report["answers"]["right"]
    print(
        f"worst_s={worst_s:.1f} p99_s_by_minute={','.join(f'{p99:.1f}' for p99 in p99s_s)} short_of_copies_s={short_s:.0f}",
        f"computed_from_tables={recomputed} lost_subscribers={lost_subscribers} right={json.dumps(right)}",
    )
    is_fresh = phase["finished"] and worst_s <= MAX_STALE_S and max(p99s_s) <= MAX_P99_S
    return bool(right and is_fresh and short_s <= MAX_SHORT_S and not recomputed and not lost_subscribers)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=6, help="at least 5, so that a quorum outlasts two")
    parser.add_argument("--dir", type=Path, help="where to leave the nodes' data and logs")
    own, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="deltrie-troubles-") as scratch:
        cluster = Cluster(own.dir or Path(scratch), nodes=own.nodes, workers=1, flags=["--copies", 3])
        try:
            load_cores = pin_nodes(cluster)
            day = Day(cluster)
            start, report = play(day, [*flags, "--load-cores", ",".join(map(str, load_cores))])
        finally:
            cluster.stop()
        sys.exit(0 if judge(day, start, report) else 1)


if __name__ == "__main__":
    main()
