"""Kills, silences and restarts nodes under Larchmont's load, and says for how long acknowledgements stopped.

    python -m benchmarks.failover --faults kill,silence,restart,cold --parcels-per-worker 23.4M

The benchmark checks the answers and times every batch. Flags that this doesn't know go to `deltrie bench larchmont`.
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import psycopg
from harness import BINARY, Cluster, eventually

PATIENCE_S = 900
PROBE_SPACING_S = 0.02
STORM_SPACING_S = 4
CHECKPOINT_POLL_S = 0.1
# Checkpoints are not quite evenly spaced, and a failure that comes just after one would be the easiest.
LATE_SHARE = 0.93


class Probe:
    """Writes a row to each node every few milliseconds, and notes when any write is acknowledged."""

    def __init__(self, cluster):
        self.acknowledged = []
        cluster[0].sql("CREATE TABLE probe (n INTEGER)")
        for node in cluster.nodes:
            threading.Thread(target=self.write, args=[node], daemon=True).start()

    def write(self, node):
        while True:
            with contextlib.suppress(psycopg.Error), node.connect() as connection:
                while True:
                    connection.execute("INSERT INTO probe VALUES (1)")
                    self.acknowledged.append(time.time())
                    time.sleep(PROBE_SPACING_S)
            time.sleep(PROBE_SPACING_S)

    def longest_pause_s(self, began, ended):
        times = sorted([began, ended, *(at for at in self.acknowledged if began < at < ended)])
        return max(later - earlier for earlier, later in itertools.pairwise(times))


def member(cluster):
    coordinator = cluster.running()[0].status()["coordinator"]
    return next(node for node in reversed(cluster.running()) if node.address != coordinator)


def coordinator(cluster):
    return next(node for node in cluster.nodes if node.address == cluster.running()[0].status()["coordinator"])


def kill(cluster, _):
    member(cluster).kill()


def silence(cluster, _, choose=member):
    """As when its machine is destroyed: no connection is closed until it has been evicted."""
    victim = choose(cluster)
    victim.pause()
    time.sleep(8)
    victim.kill()


def silence_coordinator(cluster, flags):
    silence(cluster, flags, coordinator)


def restart(cluster, _):
    member(cluster).restart()


def rolling(cluster, _):
    for node in cluster.nodes:
        node.restart()
        cluster.wait_whole(PATIENCE_S)


def storm(cluster, flags):
    for node in itertools.islice(itertools.cycle(cluster.nodes), flags.storm_s // STORM_SPACING_S):
        node.restart()
        time.sleep(STORM_SPACING_S)


def cold(cluster, _):
    cluster.restart_all()


def bring_back(cluster, _):
    for node in cluster.nodes:
        if not node.process:
            node.start()


FAULTS = {fault.__name__: fault for fault in (kill, silence, silence_coordinator, restart, rolling, storm, cold)}


def wait_until_late(node):
    """Times the interval between two checkpoints, and returns when the next is about to take the last one's place."""
    ends, last = [], node.status()["checkpoint"]
    while len(ends) < 2 or time.time() < ends[-1] + LATE_SHARE * (ends[-1] - ends[-2]):
        time.sleep(CHECKPOINT_POLL_S)
        if (checkpoint := node.status()["checkpoint"]) != last:
            ends.append(time.time())
            last = checkpoint


def count_recomputations(cluster):
    return sum(node.log().count("a view is computed from its tables") for node in cluster.nodes)


def inflict(cluster, flags):
    """Gives each fault's name, when it began and was made good, how old the checkpoint was, and whether views were recomputed."""
    for name in flags.faults.split(","):
        time.sleep(flags.rest_s)
        if flags.late:
            wait_until_late(cluster[0])
        for fault in (FAULTS[name], bring_back):
            if fault is not bring_back or len(cluster.running()) < len(cluster.nodes):
                status = cluster.running()[0].status()
                unsaved_s = (status["time"] - status["checkpoint"]) / 1000
                recomputations = count_recomputations(cluster)
                began = time.time()
                fault(cluster, flags)
                time.sleep(3)
                cluster.wait_settled(PATIENCE_S)
                time.sleep(3)
                yield fault.__name__, began, time.time(), unsaved_s, count_recomputations(cluster) > recomputations


def measure(cluster, flags, load_flags):
    report, log = cluster.dir / "report.json", cluster.dir / "bench.log"
    command = [BINARY, "bench", "larchmont", "--at", cluster[0].address, "--json", report, "--seconds", flags.seconds]
    with open(log, "w") as output, subprocess.Popen([*map(str, command), *load_flags], stdout=output, stderr=output) as bench:
        try:
            eventually(lambda: bench.poll() is not None or "updates/s:" in log.read_text(), PATIENCE_S, "the load")
            probe = Probe(cluster)
            faults = list(inflict(cluster, flags))
            assert bench.wait(flags.seconds + PATIENCE_S) == 0, log.read_text()
        finally:
            bench.kill()
    print(log.read_text().split("\n\n", 1)[-1])
    timeline = json.loads(report.read_text())["timeline"]
    for name, began, ended, unsaved_s, has_recomputed in faults:
        during = [each["freshness_ms"]["max"] for each in timeline if began - 1 <= each["at"] <= ended]
        note = "" if ended <= timeline[-1]["at"] + 1 else "  (the load ended first: raise --seconds)"
        note = f"   {unsaved_s:4.1f} s unsaved" + ("   RECOMPUTED (the logs say why)" if has_recomputed else "") + note
        pause = f"no acknowledgement for {probe.longest_pause_s(began, ended):5.2f} s"
        print(f"{name:20} {pause}   worst freshness {max(during, default=0):6} ms   settled in {ended - began - 3:5.1f} s{note}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", default="kill,silence,restart,cold", help=f"some of: {', '.join(FAULTS)}")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=240, help="how long the load lasts")
    parser.add_argument("--rest-s", type=float, default=20, help="before each fault; checkpoints are 30 s apart at most")
    parser.add_argument("--late", action="store_true", help="time each fault for just before the next checkpoint is saved")
    parser.add_argument("--storm-s", type=int, default=300)
    parser.add_argument("--mix", default="steady")
    parser.add_argument("--dir", type=Path, help="where to leave the nodes' data and logs")
    flags, load_flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="deltrie-failover-", dir=".") as scratch:
        cluster = Cluster(flags.dir or Path(scratch), nodes=flags.nodes, workers=1)
        try:
            measure(cluster.wait_ready(), flags, [*load_flags, "--mix", flags.mix])
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
