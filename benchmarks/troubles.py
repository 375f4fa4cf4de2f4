"""Puts a cluster through troubles that overlap, under Larchmont's steady mix, and says what each act cost.

No act waits for repair. At most two nodes are in trouble at once and two disks are lost in all, so with three copies the
day stays within the fault budget. Each node is pinned to a core, and the load takes the rest:

    taskset -c 0-7 python -m benchmarks.troubles --nodes 6 --parcels-per-worker 1M --rate 280k

Flags that it doesn't know go to `deltrie bench larchmont`. It fails unless every target is met.
"""

import sys
import time

from .day import Act, Day, freeze, parser, pinned_cluster, play, repeating

ACT_S = 30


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


def main() -> None:
    own_flags = parser(__doc__)
    own_flags.add_argument("--nodes", type=int, default=6, help="at least 5, so that a quorum outlasts two")
    own, flags = own_flags.parse_known_args()
    acts = [Act(number * ACT_S, act.__name__, act) for number, act in enumerate(ACTS)]
    with pinned_cluster(own.dir, own.nodes, workers=1) as cluster:
        is_met = play(cluster, acts, ["--mix", "steady", "--seconds", ACT_S * len(ACTS), *flags]).judge()
    sys.exit(0 if is_met else 1)


if __name__ == "__main__":
    main()
