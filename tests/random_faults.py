"""python tests/random_faults.py FOLDER [--seed S] [--seconds N] [--nodes N] [--copies C] [--workers W] [--rows-per-s R]
                                     [--network] [--memory-mib M] [--everything | --combined]

Breaks a local cluster in ways drawn from a seed while its state grows, and checks the record against every promise.
Each scenario stays within the documented budget, and ends with all nodes started. FOLDER keeps the record and the logs.
With --network each node has a network namespace of its own, and links are cut and delayed too.
With --memory-mib one client keeps asking for more than that, and no node may pass it.
With --everything the state outgrows that memory instead, beside sources, sinks, changing tables, backups and upgrades.
With --combined there are also recursion, closed windows and upstream migrations, in three zones. It begins with a join, a drain
and the loss of a zone. Only a cluster of three outgrows its memory, since six would take minutes to fill.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from audit.lingering import PRODUCER_IDLE_S
from harness import Cluster, builds
from harness.combined import CombinedAudit
from harness.everything import FullAudit
from harness.faults import Audit, damage, files, pausing, saved, tear, with_slow_disk_switch
from harness.network import INSIDE, UNSHARE, Network

# A disk counts as bad until its node has been ready for 2 s.
READY_S = 2.5
# Any change is saved within half a minute.
CHECKPOINT_S = 35
DRAIN_S = 120
# A straggler is shed in a few seconds, and later on a busy machine.
SHEDDING_S = 20
# Longer than any request may wait.
MAX_CUT_S = 20
SPILLING_MIB = 512
STOP_AND_GO = [("kill", "start"), ("kill", "start"), ("pause", "resume")]


class Schedule:
    def __init__(self, run, copies, memory_mib):
        self.run = run
        self.random = run.random
        self.nodes = run.cluster.nodes
        self.copies = copies
        self.memory_mib = memory_mib
        self.network = run.cluster.network
        self.counts = collections.Counter()
        self.slow_disk_switches = {}
        self.once_shed = set()

    def play(self, seconds):
        """Every scenario comes once before any comes again."""
        scenarios = [
            self.one_fails,
            self.all_fail,
            self.failure_in_a_checkpoint,
            self.all_fail_in_a_checkpoint,
            self.failures_in_a_takeover,
            self.failures_in_a_cold_start,
            self.empty_disks,
            self.old_disks,
            self.damaged_disks,
            self.failure_in_a_drain_and_a_join,
            self.all_fail_as_a_new_node_comes_and_goes,
            self.overlapping_failures,
            self.failures_around_a_pausing_node,
            self.failures_around_a_slow_disk,
            self.failures_in_a_build,
        ]
        if self.network:
            scenarios += [self.partition, self.partitions_in_a_checkpoint, self.failures_around_a_distant_node]
        if isinstance(self.run, FullAudit):
            scenarios += [self.failures_in_an_upgrade, self.failures_on_both_sides, self.failure_in_a_reload]
        until = time.monotonic() + seconds
        if isinstance(self.run, CombinedAudit):
            for scenario in self.random.sample([self.a_new_node_comes_and_goes, self.a_zone_is_lost], 2):
                self.play_one(scenario)
        while True:
            for scenario in self.random.sample(scenarios, len(scenarios)):
                if time.monotonic() > until:
                    return
                self.play_one(scenario)

    def play_one(self, scenario):
        print(f"{self.run.recorder.record.now():.1f} {scenario.__name__}", flush=True)
        scenario()
        self.counts[scenario.__name__] += 1
        self.run.serve(self.random.uniform(0, 2))
        if self.memory_mib:
            assert all(node.peak_memory_bytes() <= self.memory_mib << 20 for node in self.nodes)

    def wait_up_to(self, seconds):
        time.sleep(self.random.uniform(0, seconds))

    def any_node(self):
        return self.random.choice([self.run.leader(), self.random.choice(self.nodes)])

    def start_all(self):
        stopped = [node for node in self.nodes if not node.process]
        for node in self.random.sample(stopped, len(stopped)):
            self.run.do("start", node)
            time.sleep(self.random.choice([0, 0, 0.3, 1.5]))

    def interrupt(self, *victims):
        stop, go = self.random.choice(STOP_AND_GO)
        self.run.do(stop, *victims)
        self.wait_up_to(3)
        self.run.do(go, *victims)

    def until_a_checkpoint(self):
        """Returns soon after some node begins a snapshot's file."""

        def pending():
            return {path for node in self.nodes for path in node.dir.glob("tables/*.pending")}

        old = pending()
        until = time.monotonic() + CHECKPOINT_S
        while time.monotonic() < until:
            if pending() - old:
                self.counts["checkpoints met"] += 1
                time.sleep(self.random.choice([0, 0, 0.02, 0.1, 0.3]))
                return
            time.sleep(0.005)

    def until_repaired(self):
        self.run.repaired()
        time.sleep(READY_S)
        self.run.cluster.wait_whole()

    def spoil(self, victims, action):
        """Does `action` to their disks at once, perhaps in a checkpoint, and perhaps while all others stop too."""
        if self.random.random() < 0.4:
            self.until_a_checkpoint()
        # They go first. Otherwise they could commit while another is down, which makes one bad disk too many.
        self.run.do("kill", *self.random.choice([victims, [*victims, *self.run.others(*victims)]]))
        self.run.do(action, *victims)
        self.start_with_bad_disks(victims)

    def start_with_bad_disks(self, victims):
        self.start_all()
        # Every node is a voter. If most have lost their disks, only an operator can know that no write went with them.
        if 2 * len(victims) > len(self.nodes):
            self.run.cluster.accept_loss()
        self.until_repaired()

    def as_many_as_may_go_bad(self):
        self.until_repaired()
        first = self.any_node()
        return [first, *self.random.sample(self.run.others(first), self.copies - 2)]

    def one_fails(self):
        self.until_repaired()
        for stop, go in (("kill", "start"), ("pause", "resume")):
            self.run.do(stop, victim := self.any_node())
            self.run.serve(2)
            self.run.do(go, victim)
            self.until_repaired()

    def all_fail(self):
        self.interrupt(*self.nodes)

    def failure_in_a_checkpoint(self):
        victim = self.any_node()
        self.until_a_checkpoint()
        self.interrupt(victim)

    def all_fail_in_a_checkpoint(self):
        self.until_a_checkpoint()
        self.run.do("kill", *self.nodes)
        self.start_all()

    def failures_in_a_takeover(self):
        self.run.do("kill", first := self.any_node())
        for _ in range(2):
            self.wait_up_to(1)
            self.interrupt(self.random.choice(self.run.others(first)))
        self.start_all()

    def failures_in_a_cold_start(self):
        self.run.do("kill", *self.nodes)
        for _ in range(3):
            self.start_all()
            self.wait_up_to(1.5)
            self.run.do("kill", *self.random.sample(self.nodes, self.random.randint(1, len(self.nodes))))
        self.start_all()

    def empty_disks(self):
        self.spoil(self.as_many_as_may_go_bad(), "wipe")

    def old_disks(self):
        victims = self.as_many_as_may_go_bad()
        folder = self.random.choice(["", "", "tables", "coordinator"])
        self.run.do("pause", *victims)
        # A thread may finish a call after the signal, and change the folder while it is copied.
        time.sleep(0.3)
        roll_backs = {node: saved(node, folder) for node in victims}
        self.run.do("resume", *victims)
        self.run.serve()
        self.random.choice([self.all_fail, self.until_a_checkpoint, self.failures_in_a_takeover])()
        self.until_repaired()

        def roll_back(node):
            roll_backs[node](node)

        self.spoil(victims, roll_back)

    def damaged_disks(self):
        """Damage that nobody has read would add to the next fault's, so in the end the disks are replaced."""

        def damage_files(node):
            for path in files(node, self.random.choice(["tables/*.log", "tables/*.snapshot", "coordinator/*", "**/*"])):
                with contextlib.suppress(FileNotFoundError):
                    if self.random.random() < 0.8:
                        damage(path, self.random.random())
                    else:
                        tear(path, self.random.choice([3, 5_000, 300_000]))

        victims = self.as_many_as_may_go_bad()
        self.spoil(victims, damage_files)
        self.interrupt(self.random.choice(self.run.others(*victims)))
        self.until_repaired()
        self.run.do("wipe", *victims)
        self.start_with_bad_disks(victims)

    def begin_drain(self, leaving, asked):
        """Returns the command once it has been answered. Until then it rightly fails if `asked` does."""
        self.run.recorder.fault(f"drain {leaving.address}")
        drain = self.run.cluster.drain(leaving, asked, stdout=subprocess.PIPE)
        assert drain.stdout.readline().startswith(b"Draining")
        return drain

    def failure_in_a_drain_and_a_join(self):
        self.until_repaired()
        leaving = self.any_node()
        asked, victim = self.random.sample(self.run.others(leaving), 2)
        drain = self.begin_drain(leaving, asked)
        self.wait_up_to(1.5)
        self.interrupt(victim)
        assert drain.wait(DRAIN_S) == 0
        self.run.do("wipe", leaving)
        self.run.do("start", leaving)
        self.wait_up_to(2)
        self.interrupt(self.random.choice(self.nodes))
        self.until_repaired()

    def add_node(self):
        self.run.recorder.fault("add a node")
        new = self.run.cluster.add_node()
        if new.binary != self.nodes[0].binary:
            new.binary = self.nodes[0].binary
            new.restart()
        self.run.recorder.add_node(new.address)
        return new

    def a_new_node_comes_and_goes(self):
        """Nothing fails, so shards move as planned."""
        new = self.add_node()
        self.run.cluster.wait_settled()
        self.run.serve(2)
        self.remove_node(new, self.begin_drain(new, self.nodes[0]))

    def a_zone_is_lost(self):
        """It falls silent or is cut off, and comes back without its disks."""
        self.until_repaired()
        self.run.cluster.wait_settled()
        assert self.nodes[0].status()["shards_in_one_zone"] == 0
        zones = dict(zip(self.nodes, self.run.cluster.zones))
        lost = zones[self.any_node()]
        victims = [node for node in self.nodes if zones[node] == lost]
        if self.network and self.random.random() < 0.5:
            self.run.recorder.fault(f"cut zone {lost}")
            self.network.cut(victims, self.run.others(*victims))
        else:
            self.run.do("pause", *victims)
        self.run.serve(2)
        self.run.do("wipe", *victims)
        if self.network:
            self.heal()
        self.run.serve(2)
        self.start_with_bad_disks(victims)

    def all_fail_as_a_new_node_comes_and_goes(self):
        new = self.add_node()
        self.wait_up_to(3)
        self.all_fail()
        self.until_repaired()
        drain = self.begin_drain(new, self.nodes[0])
        self.wait_up_to(1.5)
        self.all_fail()
        self.remove_node(new, drain)

    def remove_node(self, new, drain):
        assert drain.wait(DRAIN_S) == 0
        self.run.do("wipe", new)
        self.run.recorder.remove_node(new.address)
        self.nodes.remove(new)

    def overlapping_failures(self):
        paused = []
        for _ in range(16):
            node = self.random.choice(self.nodes)
            if node in paused:
                paused.remove(node)
                self.run.do(self.random.choice(["resume", "resume", "restart"]), node)
            elif not node.process:
                self.run.do("start", node)
            elif self.random.random() < 0.4:
                paused.append(node)
                self.run.do("pause", node)
            else:
                self.run.do(self.random.choice(["kill", "restart"]), node)
            self.wait_up_to(1.5)
        self.run.do("resume", *paused)
        self.start_all()

    def until_shed(self, victim):
        """Gives up in the end, since a cluster that needs the node keeps it."""
        witness = self.run.others(victim)[0]
        until = time.monotonic() + SHEDDING_S
        while time.monotonic() < until:
            with contextlib.suppress(OSError):
                if any(each["shed"] and each["address"] == victim.address for each in witness.status()["stragglers"]):
                    self.counts["nodes shed"] += 1
                    return
            time.sleep(0.05)

    def straggle(self, victim, slowness):
        """Another node fails as the victim is shed, and perhaps all do before it has returned."""
        self.run.recorder.fault(f"slow down {victim.address}")
        with slowness:
            self.until_shed(victim)
            self.wait_up_to(2)
            self.interrupt(self.random.choice(self.run.others(victim)))
            self.wait_up_to(3)
        self.run.recorder.fault(f"mend {victim.address}")
        if self.random.random() < 0.3:
            self.all_fail()
        # Its time out would double, and soon outlast the run.
        if victim in self.once_shed:
            self.run.do("restart", victim)
        self.once_shed.add(victim)
        self.until_repaired()

    def failures_around_a_pausing_node(self):
        self.until_repaired()
        victim = self.any_node()
        self.straggle(victim, pausing(victim))

    def failures_around_a_slow_disk(self):
        victim = self.any_node()
        if victim not in self.slow_disk_switches:
            self.slow_disk_switches[victim] = with_slow_disk_switch(victim)
            self.run.do("restart", victim)
        self.until_repaired()
        self.straggle(victim, existing(self.slow_disk_switches[victim]))

    def failures_around_a_distant_node(self):
        self.until_repaired()
        victim = self.any_node()
        self.straggle(victim, self.network.delayed(self.nodes.index(victim), 0.15))

    def until_a_build(self):
        """Returns once some index or view is being built."""
        until = time.monotonic() + CHECKPOINT_S
        while time.monotonic() < until:
            workers = [worker for node in self.nodes[0].status()["nodes"] for worker in node["workers"]]
            if any(each["built_share"] < 1 for worker in workers for each in worker["arrangements"]):
                self.counts["builds met"] += 1
                return
            time.sleep(0.02)

    def failures_in_a_build(self):
        self.until_repaired()
        self.until_a_build()
        for _ in range(3):
            self.interrupt(*self.random.choice([[self.random.choice(self.nodes)], self.nodes]))
            self.wait_up_to(1.5)

    def failures_in_an_upgrade(self):
        """One while the builds are mixed, and one about when the version is raised. Later turns only restart each node.

        A release build has no next version, so only the build's name changes.
        """
        binary = self.run.cluster.dir.resolve() / "other-build"
        rehearses = builds.can_rehearse()
        if not binary.exists():
            (builds.with_next_version if rehearses else builds.of_other_source)(binary)
        for index, node in enumerate(self.random.sample(self.nodes, len(self.nodes))):
            self.run.repaired()
            self.run.recorder.fault(f"upgrade {node.address}")
            builds.install(node, binary)
            node.restart()
            if index in (0, len(self.nodes) - 1):
                self.run.cluster.wait_ready()
                self.wait_up_to(3)
                self.interrupt(self.any_node())
        self.run.repaired()
        if rehearses:
            self.run.await_upgraded_views()

    def failures_on_both_sides(self):
        """Of the sources and the sinks."""
        self.run.recorder.fault("crash PostgreSQL, and pause the broker")
        self.run.upstream.crash()
        self.run.broker.pause()
        self.interrupt(self.any_node())
        self.run.upstream.start()
        self.run.broker.resume()

    def failure_in_a_reload(self):
        self.until_repaired()
        self.run.recorder.fault("reload the source")
        self.nodes[0].sql("ALTER SOURCE bank RELOAD")
        self.wait_up_to(2)
        self.interrupt(self.any_node())

    def cut_some_links(self):
        """Around a minority that can't have all of a shard's copies, or on one link, and in one direction or in both."""
        first = self.any_node()
        others = self.run.others(first)
        minority = [first, *self.random.sample(others, min((len(self.nodes) - 1) // 2, self.copies - 1) - 1)]
        sides = self.random.choice([(minority, self.run.others(*minority)), ([first], [self.random.choice(others)])])
        sides = self.random.sample(sides, 2)
        cut = self.random.choice([self.network.cut, self.network.drop])
        self.run.recorder.fault(f"{cut.__name__} {[[node.address for node in side] for side in sides]}")
        cut(*sides)

    def heal(self):
        self.run.recorder.fault("heal")
        self.network.heal(self.nodes)

    def partition(self):
        self.until_repaired()
        self.cut_some_links()
        self.run.serve(self.random.uniform(0, MAX_CUT_S))
        self.heal()

    def partitions_in_a_checkpoint(self):
        self.until_a_checkpoint()
        for _ in range(3):
            self.cut_some_links()
            self.wait_up_to(3)
            self.heal()
            self.wait_up_to(1)


@contextlib.contextmanager
def existing(path):
    path.touch()
    try:
        yield
    finally:
        path.unlink()


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    defaults = {"seed": 0, "seconds": 300, "nodes": 3, "copies": 3, "workers": 1, "rows-per-s": 20_000}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--network", action="store_true")
    parser.add_argument("--everything", action="store_true")
    parser.add_argument("--combined", action="store_true")
    parser.add_argument("--memory-mib", type=int)
    arguments = parser.parse_args()
    if arguments.network and INSIDE not in os.environ:
        os.execvpe(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv], os.environ | {INSIDE: "1"})

    network = Network() if arguments.network else None
    flags = ["--copies", arguments.copies, "--producer-idle-seconds", PRODUCER_IDLE_S, "--insecure"]
    arguments.everything |= arguments.combined
    if arguments.everything:
        arguments.memory_mib = arguments.memory_mib or SPILLING_MIB
    if arguments.memory_mib:
        flags += ["--memory", f"{arguments.memory_mib}MiB"]
    zones = "abc" * arguments.nodes if arguments.combined else ""
    cluster = Cluster(arguments.folder, arguments.nodes, arguments.workers, flags=flags, network=network, zones=zones)
    try:
        setting = cluster.wait_ready(), arguments.seed
        if arguments.combined:
            run = CombinedAudit(*setting, arguments.rows_per_s, spills=arguments.nodes == 3)
        else:
            run = FullAudit(*setting, arguments.rows_per_s) if arguments.everything else Audit(*setting)
        with run:
            run.recorder.add_lingering_clients()
            if not arguments.everything:
                run.recorder.add_clients_for_long_runs(arguments.rows_per_s)
                run.recorder.add_keyed_clients()
                if arguments.memory_mib:
                    run.recorder.add_greedy_reader()
            schedule = Schedule(run, arguments.copies, arguments.memory_mib)
            schedule.play(arguments.seconds)
            print(json.dumps(schedule.counts), flush=True)
            run.recorder.calm_down()
            run.compaction = True
    finally:
        cluster.stop()
    print("Every promise was kept.")


if __name__ == "__main__":
    main()
