"""Takes a node's core from it as a virtual machine's host and network tunnel do.

The figures are fitted to traces of 32 virtual machines. What is taken follows the CPU time that the node uses, so an idle
node looks well. It needs the right to real-time priority.
"""

import math
import multiprocessing
import os
import random
import time

# For each second of CPU that a node uses.
TUNNEL_S = 0.8
# The medians and sigmas of log-normal distributions.
STEAL_S = (0.24, 0.7)
CROWDED_STEAL_S = (1.4, 0.45)
BURST_S = (0.0025, 0.9)
MAX_BURST_S = 0.15
MEAN_SPELL_S = 20
# Each of eight machines is on a crowded host in this share of its spells.
CROWDING = [0, 0.03, 0.25, 0, 0.8, 0.06, 0.2, 0.4]


def crowding(machine: int) -> float:
    return CROWDING[machine % len(CROWDING)]


def start(pid: int, core: int, machine: int, seed: int, noise: float) -> None:
    """The thief ends with the process `pid`, or with this one."""
    arguments = (pid, core, machine, seed, noise)
    thief = multiprocessing.get_context("spawn").Process(target=steal, args=arguments, daemon=True)
    thief.start()
    assert thief.pid
    os.sched_setscheduler(thief.pid, os.SCHED_FIFO, os.sched_param(1))


def steal(pid: int, core: int, machine: int, seed: int, noise: float) -> None:
    os.sched_setaffinity(0, [core])
    spells, bursts = (random.Random(f"{seed} {machine} {kind}") for kind in ("spells", "bursts"))

    def draw(source: random.Random, median: float, sigma: float) -> float:
        return source.lognormvariate(math.log(median), sigma)

    # As `clock_getcpuclockid` makes it.
    cpu_clock = ~pid << 3 | 2
    parent, used_s, owed_s, spell_end = os.getppid(), time.clock_gettime(cpu_clock), 0.0, time.monotonic()
    while True:
        if time.monotonic() >= spell_end:
            is_crowded = spells.random() < crowding(machine)
            share = noise * (TUNNEL_S + draw(spells, *(CROWDED_STEAL_S if is_crowded else STEAL_S)))
            spell_end += spells.expovariate(1 / MEAN_SPELL_S)
        burst_s = min(MAX_BURST_S, draw(bursts, *BURST_S))
        while owed_s < burst_s / 2:
            time.sleep(0.002)
            if os.getppid() != parent or not os.path.exists(f"/proc/{pid}"):
                return
            before_s, used_s = used_s, time.clock_gettime(cpu_clock)
            owed_s += share * (used_s - before_s)
        owed_s -= burst_s
        end = time.monotonic() + burst_s
        while time.monotonic() < end:
            pass
