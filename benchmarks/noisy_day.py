"""A noisy day: each node shares its core with a thief, as a virtual machine does with its host's other guests.

The day is a load at full speed, calm, a slow disk while a node joins, a silent node, a silent coordinator, and overload.
It takes 18 cores, 10 GB of disk and four minutes:

    taskset -c 0-17 python -m benchmarks.noisy_day --seed 1

It fails unless every answer was right, the p99 and each trouble were within 2 s, and every generation had a trouble.
"""

import os
import re
import sys
import time

from harness.cluster import Node
from harness.faults import with_slow_disk_switch

from . import thief
from .day import MAX_P99_S, Act, Day, Outcome, parser, pinned_cluster, play

STEADY_S = 170
OVERLOAD_S = 20
SLOW_DISK_S = 30
JOIN_AFTER_S = 2
# What a tick's sync took, at best, on a disk of 20 operations a second.
SLOW_SYNC_S = 0.8
LOAD_CORES = 3


class NoisyDay:
    def __init__(self, seed: int, noise: float) -> None:
        self.seed, self.noise = seed, noise
        self.cores = sorted(os.sched_getaffinity(0))
        self.acts = [
            Act(0, "calm", lambda day: None),
            Act(65, "a disk is slow, and a node joins", self.slow_disk),
            Act(115, "a node falls silent", lambda day: self.victim(day).pause()),
            Act(145, "the coordinator falls silent", lambda day: self.victim(day, is_coordinator=True).pause()),
        ]

    def rob(self, node: Node, machine: int) -> None:
        if self.noise:
            thief.start(node.process.pid, self.cores[machine], machine, self.seed, self.noise)

    def victim(self, day: Day, is_coordinator: bool = False) -> Node:
        """If not the coordinator, the member on the quietest machine."""
        coordinator = day.coordinator()
        by_crowding = sorted(enumerate(day.cluster.nodes), key=lambda it: (thief.crowding(it[0]), -it[0]))
        others = (node for _, node in by_crowding if node is not coordinator and node not in day.victims)
        day.victims.append(coordinator if is_coordinator else next(others))
        return day.victims[-1]

    def slow_disk(self, day: Day) -> None:
        switch = self.victim(day).dir.with_suffix(".slow")
        switch.touch()
        time.sleep(JOIN_AFTER_S)
        machine = len(day.cluster.nodes)
        day.victims.append(joining := day.cluster.add_node(prefix=["taskset", "-c", str(self.cores[machine])]))
        self.rob(joining, machine)
        time.sleep(SLOW_DISK_S - JOIN_AFTER_S)
        switch.unlink()


def uncalled_generations(outcome: Outcome, founded: float) -> int:
    """All are until the first trouble. After it, those that name a node which no trouble has touched."""
    first_trouble = outcome.start + outcome.acts[1].second
    troubled = {node.address for node in outcome.day.victims}
    later = [(at, set(re.findall(r"[\d.]+:\d+", why))) for at, why in outcome.generations() if at > founded]
    return sum(at < first_trouble or bool(named - troubled) for at, named in later)


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--seed", type=int, default=1, help="for the thieves")
    flags.add_argument("--noise", type=float, default=1, help="scales what they take; 0 gives quiet machines")
    flags.add_argument("--workers", type=int, default=3, help="for each node")
    flags.add_argument("--parcels", type=int, default=2_200_000, help="for each node")
    flags.add_argument("--rate", type=int, default=60_000, help="updates a second, for each node")
    given = flags.parse_args()
    day = NoisyDay(given.seed, given.noise)
    # One core is left for the node that joins.
    nodes = len(day.cores) - LOAD_CORES - 1
    if nodes < 6:
        flags.error("this needs at least 10 cores")
    load = ["--phases", f"steady:{STEADY_S},steady:{OVERLOAD_S}@max", "--check-every-s", 0]
    load += ["--parcels-per-worker", given.parcels // given.workers, "--rate", given.rate * nodes]
    load += ["--producers", 3 * nodes, "--subscribers", 8 * nodes]
    memory = ["--memory", "3GiB"]
    with pinned_cluster(
        given.dir, nodes, given.workers, memory, lambda node: with_slow_disk_switch(node, SLOW_SYNC_S)
    ) as cluster:
        for machine, node in enumerate(cluster.nodes):
            day.rob(node, machine)
        founded = time.time()
        outcome = play(cluster, day.acts, load, spare_cores=1)
        outcome.judge()
        uncalled = uncalled_generations(outcome, founded)
    print(f"uncalled_generations={uncalled} overload_per_s={outcome.report['phases'][1]['acknowledged_per_s']}")
    worst_s = max(*outcome.p99s_s(), *(outcome.worst_s(begin, end) for _, begin, end in outcome.spans()))
    sys.exit(0 if outcome.report["answers"]["right"] and worst_s <= MAX_P99_S and not uncalled else 1)


if __name__ == "__main__":
    main()
