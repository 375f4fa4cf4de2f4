"""A bad day for a large cluster: a stutter, a pause, a wave of restarts that outruns repair, and two lost machines.

With three copies, all is within the fault budget. The defaults are for 28 cores, of which the load takes eight:

    taskset -c 0-27 python -m benchmarks.bad_day

It fails unless every answer was right, no view was over 3 s stale or computed from its tables, and no shard was short of
copies for over 20 s.
"""

import sys
import time
from functools import partial

from .day import Act, Day, freeze, parser, pinned_cluster, play

WORKERS = 4
LOAD_S = 165


def stutter(index: int, day: Day) -> None:
    day.victims = [day.cluster[index]]
    for _ in range(6):
        freeze(day.cluster[index], 0.4, 0.6)


def pause(index: int, day: Day) -> None:
    day.victims = [day.cluster[index]]
    freeze(day.cluster[index], 4)


def restart(index: int, day: Day) -> None:
    day.victims = [day.cluster[index]]
    day.cluster[index].kill()
    time.sleep(3)
    day.cluster[index].start()


def acts() -> list[Act]:
    """Neighbours copy each other's shards, so they restart in turn."""
    return [
        Act(0, "calm", lambda day: None),
        Act(10, "a node stutters", partial(stutter, -13)),
        Act(32, "a node stands still for 4 s", partial(pause, -12)),
        *[Act(41 + 9 * turn, f"restart {turn + 1} of 10", partial(restart, turn - 11)) for turn in range(10)],
        Act(131, "a machine is lost", lambda day: day.cluster[-1].wipe()),
        Act(149, "the coordinator is lost", lambda day: day.coordinator().wipe()),
    ]


def main() -> None:
    flags = parser(__doc__)
    flags.add_argument("--nodes", type=int, default=20, help="at least 14")
    flags.add_argument("--parcels", type=int, default=3_000_000, help="for each node")
    flags.add_argument("--rate", type=int, default=85_000, help="updates a second, for each node")
    given = flags.parse_args()
    load = ["--mix", "steady", "--seconds", LOAD_S, "--check-every-s", 0]
    load += ["--parcels-per-worker", given.parcels // WORKERS, "--rate", given.rate * given.nodes]
    with pinned_cluster(given.dir, given.nodes, WORKERS, ["--memory", "2500MiB"]) as cluster:
        is_met = play(cluster, acts(), load).judge()
    sys.exit(0 if is_met else 1)


if __name__ == "__main__":
    main()
