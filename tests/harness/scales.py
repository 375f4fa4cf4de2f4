"""Weighs a local cluster from outside its processes, and says whether its state is within 3x of its live size."""

import contextlib
import threading
import time
from dataclasses import astuple, dataclass
from pathlib import Path

from .cluster import eventually, require

MIB = 1 << 20
RESIDENT_SLACK, DISK_SLACK = 128 * MIB, 32 * MIB


@dataclass
class Weight:
    """Of one node with one worker, in bytes. `resident` is what it has gained since it was empty."""

    stored: int = 0
    resident: int = 0
    disk: int = 0

    def __or__(self, other):
        return Weight(*map(max, astuple(self), astuple(other)))


@dataclass
class Live:
    """What one node's arrangements, and the copies on its disk, take once they are consolidated."""

    stored: int
    copies: int

    def ratios(self, weight):
        """None may be over 3."""
        resident, disk = weight.resident - RESIDENT_SLACK, weight.disk - DISK_SLACK
        return weight.stored / self.stored, resident / self.stored, disk / self.copies


def resident_bytes(node):
    status = Path(f"/proc/{node.process.pid}/status")
    require("/proc", status.exists())
    return int(status.read_text().split("VmRSS:")[1].split()[0]) * 1024


def disk_bytes(node):
    total = 0
    for path in node.dir.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


class Scales:
    """Made while the cluster is still empty."""

    def __init__(self, cluster):
        self.cluster, self.empty = cluster, [resident_bytes(node) for node in cluster.nodes]

    def workers(self):
        """Each node's worker, as `/status` has it, or `None` if it did not answer."""
        nodes = {node["address"]: node["workers"] for node in self.cluster[0].status()["nodes"]}
        return [(nodes[node.address] or [None])[0] for node in self.cluster.nodes]

    def weigh(self):
        return [
            Weight(worker["stored_bytes"] if worker else 0, resident_bytes(node) - empty, disk_bytes(node))
            for node, worker, empty in zip(self.cluster.nodes, self.workers(), self.empty)
        ]

    @contextlib.contextmanager
    def heaviest(self):
        """Gives a list that holds the most that each node has weighed, twice a second, while the block lasts."""
        most, done = [Weight() for _ in self.empty], threading.Event()

        def watch():
            while not done.wait(0.5):
                most[:] = map(Weight.__or__, most, self.weigh())

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield most
            assert watcher.is_alive()
        finally:
            done.set()
            watcher.join()

    def live(self, rows):
        """Waits until each table in `rows` stores one update for each of its rows, and nothing is left to cancel."""

        def consolidated():
            workers = self.workers()
            parts = [part for worker in workers if worker for part in worker["arrangements"]]
            stored = {
                table: sum(part["stored_updates"] for part in parts if part["relation"] == table) for table in rows
            }
            have_answered = all(worker and not worker.get("late") for worker in workers)
            return have_answered and stored == rows and not any(part["negative_updates"] for part in parts) and workers

        workers = eventually(lambda: time.sleep(0.5) or consolidated(), what="consolidation")
        copies = min(worker["stored_bytes"] for worker in workers) * self.cluster[0].status()["copies"]
        return [Live(worker["stored_bytes"], copies) for worker in workers]


def worst(when, weights, lives):
    """The worst node's ratio of any kind. Prints the worst of each kind."""
    stored, resident, disk = map(max, zip(*map(Live.ratios, lives, weights)))
    live, copies = (max(sizes) / MIB for sizes in zip(*map(astuple, lives)))
    most = [max(sizes) / MIB for sizes in zip(*map(astuple, weights))]
    print(
        f"{when}: live {live:.1f} MiB, stored {most[0]:.1f} ({stored:.2f}x), resident +{most[1]:.0f} ({resident:.2f}x);"
        f" copies {copies:.1f} MiB, disk {most[2]:.0f} ({disk:.2f}x)"
    )
    return max(stored, resident, disk)
