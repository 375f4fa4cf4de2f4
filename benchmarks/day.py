"""Plays a day of troubles under Larchmont's steady mix, and says what each cost. The days themselves are beside this file."""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from harness import BINARY, Cluster, eventually
from harness.cluster import Node

from .resize import PATIENCE_S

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


@dataclass
class Act:
    """`second` counts from the start of the steady load."""

    second: int
    name: str
    do: Callable[[Day], None]


@dataclass
class Outcome:
    day: Day
    acts: Sequence[Act]
    start: float
    report: dict[str, Any]

    def spans(self) -> list[tuple[Act, float, float]]:
        """Each act lasts until the next, and the last until the steady load ends."""
        seconds = [act.second for act in self.acts] + [self.report["phases"][0]["seconds"]]
        bounds = itertools.pairwise(self.start + second for second in seconds)
        return [(act, begin, end) for act, (begin, end) in zip(self.acts, bounds, strict=True)]

    def worst_s(self, begin: float, end: float) -> float:
        """A batch that was due up to 3 s before a trouble is held up by it."""
        seconds = [each for each in self.report["timeline"] if begin <= each["at"] + 3 < end]
        return max((each["freshness_ms"]["max"] for each in seconds), default=0) / 1000

    def p99s_s(self) -> list[float]:
        return [minute["p99"] / 1000 for minute in self.report["phases"][0]["freshness_ms_by_minute"]]

    def logs(self) -> str:
        return "".join(node.log() for node in self.day.cluster.nodes)

    def generations(self) -> list[tuple[float, str]]:
        """When each began, and why."""
        found = re.findall(
            r'^(\S+) .* starting a generation generation=(\d+) .* cause="(.*)"', self.logs(), re.MULTILINE
        )
        return sorted({number: (datetime.fromisoformat(at).timestamp(), why) for at, number, why in found}.values())

    def judge(self) -> bool:
        """Prints the figures, and says whether every target is met."""
        spells, generations = self.day.short_spells(), self.generations()
        for act, begin, end in self.spans():
            short_s = max((last - first for first, last in spells if begin <= first < end), default=0)
            print(
                f"{act.name:40} worst freshness {self.worst_s(begin, end):5.1f} s   short of copies {short_s:5.1f} s  ",
                f"generations {sum(begin <= at < end for at, _ in generations)}",
            )
        phase, answers = self.report["phases"][0], self.report["answers"]
        worst_s = phase["freshness_ms"]["max"] / 1000
        short_s = max((last - first for first, last in spells), default=0)
        recomputed = len(set(re.findall(r"computed from its tables (generation=\d+ view=\S+)", self.logs())))
        lost_subscribers = phase["restarted_subscribers"] + len(answers["abandoned"])
        print(
            f"worst_s={worst_s:.1f} p99_s_by_minute={','.join(f'{p99:.1f}' for p99 in self.p99s_s())}",
            f"short_of_copies_s={short_s:.0f} computed_from_tables={recomputed} lost_subscribers={lost_subscribers}",
            f"right={json.dumps(answers['right'])}",
        )
        is_fresh = phase["finished"] and worst_s <= MAX_STALE_S and max(self.p99s_s()) <= MAX_P99_S
        return bool(
            answers["right"] and is_fresh and short_s <= MAX_SHORT_S and not recomputed and not lost_subscribers
        )


def parser(description: str | None) -> argparse.ArgumentParser:
    flags = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    flags.add_argument("--dir", type=Path, help="where to leave the nodes' data and logs")
    return flags


@contextlib.contextmanager
def pinned_cluster(
    dir: Path | None,
    nodes: int,
    workers: int,
    flags: Sequence[str] = (),
    prepare: Callable[[Node], None] = lambda _: None,
) -> Iterator[Cluster]:
    """Each node runs on a core of its own, from the first on, and has been through `prepare` before it started."""
    with tempfile.TemporaryDirectory(prefix="deltrie-day-") as scratch:
        cluster = Cluster(dir or Path(scratch), nodes=nodes, workers=workers, flags=["--copies", 3, *flags])
        try:
            for node, core in zip(cluster.wait_ready().nodes, itertools.cycle(sorted(os.sched_getaffinity(0)))):
                node.prefix = ["taskset", "-c", str(core)]
                # No operator helps a node back in.
                node.expect = cluster.expect = None
                prepare(node)
            yield cluster.restart_all().wait_settled(PATIENCE_S)
        finally:
            cluster.stop()


def play(cluster: Cluster, acts: Sequence[Act], flags: Sequence[object], spare_cores: int = 0) -> Outcome:
    """The load takes the cores that are left by the nodes and `spare_cores`. `flags` are for `deltrie bench larchmont`."""
    day, cores = Day(cluster), sorted(os.sched_getaffinity(0))
    report, log = cluster.dir / "report.json", cluster.dir / "bench.log"
    load_cores = ",".join(map(str, cores[len(cluster.nodes) + spare_cores :] or cores))
    command = [BINARY, "bench", "larchmont", "--at", cluster[0].address, "--json", report, "--load-cores", load_cores]
    with (
        open(log, "w") as output,
        subprocess.Popen([*command, *map(str, flags)], stdout=output, stderr=output) as bench,
    ):
        try:
            eventually(lambda: bench.poll() is not None or "updates/s:" in log.read_text(), PATIENCE_S, "the load")
            # The benchmark first says so some seconds into the load.
            start = time.time() - int((re.findall(r"updates/s: (\d+) s", log.read_text()) or [0])[0])
            with repeating(day.sample):
                for act in acts:
                    time.sleep(max(0, start + act.second - time.time()))
                    assert bench.poll() is None, log.read_text()
                    act.do(day)
                bench.wait(PATIENCE_S)
        finally:
            bench.kill()
    assert report.exists(), log.read_text()
    return Outcome(day, acts, start, json.loads(report.read_text()))
