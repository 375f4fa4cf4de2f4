"""Breaks a local cluster while the audit's recorder keeps it busy, then checks the record against every promise."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import audit

from .cluster import eventually, require

WARM_UP_S = 3
# Many times what an election takes, so that a cluster that would go on has done so.
WAIT_FOR_VOTERS_S = 15


class Audit(contextlib.ExitStack):
    """Leaving the `with` block ends the load and checks the record, which stays beside the nodes' logs if it fails."""

    def __init__(self, cluster, seed):
        super().__init__()
        self.cluster, self.random, self.path = cluster, random.Random(seed), cluster.dir / "record.jsonl"
        self.recorder = audit.Recorder(self.path, [node.address for node in cluster.nodes], seed, cluster.credentials)
        self.compaction = False

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.close_clients()
            raise
        return self

    def __exit__(self, failure, *_):
        try:
            if not failure:
                self.finish()
        finally:
            self.close_clients()
        events = audit.load(self.path)
        print(self.path, summary := audit.summarize(events))
        violations = audit.check(events)
        verdict = {"summary": summary, "broken": sorted({each.check for each in violations})}
        self.path.with_name("verdict.json").write_text(json.dumps(verdict))
        assert not violations, "\n".join(map(str, violations))

    def start(self):
        self.enter_context(self.recorder)
        self.serve(WARM_UP_S)

    def finish(self):
        self.recorder.finish(self.compaction)

    def close_clients(self):
        super().__exit__(None, None, None)

    def serve(self, seconds=1):
        """Service is due now. Waits for it, then lets the load run."""
        assert self.recorder.expect_service(), "service did not return"
        self.cluster.check_alive()
        time.sleep(seconds)

    def repaired(self):
        """Waits until every node that runs is a member, and all copies are whole."""
        self.serve()
        self.cluster.wait_ready().wait_whole()

    def do(self, action, *nodes):
        """`action` is the name of one of `Node`'s methods, or a function of a node."""
        for node in nodes:
            self.recorder.fault(f"{getattr(action, '__name__', action)} {node.address}")
            getattr(node, action)() if isinstance(action, str) else action(node)

    def waits_for(self, *absent):
        """Service is not due. Every node that runs must refuse it, and say whom to start and how."""
        time.sleep(WAIT_FOR_VOTERS_S)
        for node in self.others(*absent):
            status = node.status()
            assert not status["ready"]
            for said in (status["waiting"], node.log()):
                assert "with its own disk, and on an empty folder only if that disk is gone for good" in said
                assert all(voter.address in said for voter in absent)

    def leader(self):
        address = eventually(lambda: self.cluster.running()[0].status()["coordinator"], what="a coordinator")
        return next(node for node in self.cluster.nodes if node.address == address)

    def follower(self):
        return self.random.choice(self.others(self.leader()))

    def others(self, *nodes):
        return [node for node in self.cluster.running() if node not in nodes]

    def until_snapshots(self, node):
        """Lets the load run until some of the node's data is in snapshots, and its first log segment is gone."""
        first = files(node, "tables/*.log")[0]
        eventually(lambda: files(node, "tables/*.snapshot") and not first.exists(), 120, "a trimmed log")


def files(node, pattern):
    return sorted(path for path in node.dir.glob(pattern) if path.is_file())


def saved(node, folder=""):
    """Returns a function that puts a folder of a stopped or paused node back as it is now.

    The very files get their old bytes back, as from a snapshot of the whole disk, so nothing shows them to be old.
    """
    copy, links = (node.dir.with_suffix(f".{name}-{folder}") for name in ("saved", "linked"))
    shutil.copytree(node.dir / folder, copy)
    shutil.copytree(node.dir / folder, links, copy_function=os.link)

    def roll_back(_node):
        shutil.rmtree(node.dir / folder, ignore_errors=True)
        shutil.copytree(copy, links, dirs_exist_ok=True)
        shutil.rmtree(copy)
        links.rename(node.dir / folder)

    return roll_back


def preload(node, source, *settings):
    require("cc")
    require("LD_PRELOAD", sys.platform == "linux")
    library = node.dir.with_suffix(".so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(source)], check=True)
    node.prefix = (*node.prefix, "env", f"LD_PRELOAD={library}", *settings)


def with_slow_disk_switch(node, seconds=1):
    """From the node's next start, its syncs take that long whenever the returned file exists."""
    switch = node.dir.with_suffix(".slow")
    preload(node, "slow_disk.c", f"SLOW_DISK={switch}", f"SLOW_DISK_S={seconds}")
    return switch


def with_quota(node):
    """From the node's next start, the size of its file system acts as a user's quota, which free space does not show."""
    preload(node, "quota.c")


def with_failing_snapshots_switch(node, spares_log=False):
    """From the node's next start, the rename that ends each snapshot fails whenever the returned file exists."""
    switch = node.dir.with_suffix(".failing")
    preload(node, "failing_snapshots.c", f"FAILING_SNAPSHOTS={switch}", *["SPARES_LOG=1"] * spares_log)
    return switch


def without_scratch(*nodes):
    """The nodes can then move no rows to disk, as if it had no room for them, so their memory fills."""
    for node in nodes:
        (node.dir / "scratch").touch()


def fill_disk(*nodes):
    """As another program would. The nodes stand still meanwhile, or the room that they give up could be taken too."""
    for node in nodes:
        node.pause()
    for node in nodes:
        with contextlib.suppress(OSError), open(node.dir / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
    for node in nodes:
        node.resume()


@contextlib.contextmanager
def pausing(node):
    """The node stands still for four fifths of the time, but never for long enough to be taken for dead."""
    done = threading.Event()

    def pulse():
        while not done.wait(0.1):
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.4)
            node.resume()

    thread = threading.Thread(target=pulse)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def written_bytes(path):
    """A file's length, less any space that it has only reserved."""
    return len(path.read_bytes().rstrip(b"\0"))


def damage(path, share=0.5):
    """Inverts a few bytes, `share` of the way through the file."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        offset = int(written_bytes(path) * share)
        os.pwrite(file.fileno(), bytes(byte ^ 0xFF for byte in os.pread(file.fileno(), 8, offset)), offset)


def tear(path, lost_bytes):
    os.truncate(path, max(0, written_bytes(path) - lost_bytes))
