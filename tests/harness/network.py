"""A private network whose packets can be dropped: a namespace for each node, joined by a bridge. It needs no root."""

import collections
import contextlib
import functools
import os
import select
import socket
import subprocess
import sys
import threading
import time

import pytest

from .cluster import ROOT, require

INSIDE = "DELTRIE_TEST_IN_NAMESPACE"
CLIENTS_HOST = "10.0.0.254"
UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]


def shell(*command, input=None):
    subprocess.run([*map(str, command)], input=input, text=True, check=True)


def in_namespace(test):
    """Runs the test, which must take `request` and `tmp_path`, in a process with its own network and mounts.

    An expected failure in there is one out here too.
    """

    @functools.wraps(test)
    def run_inside(**fixtures):
        if INSIDE in os.environ:
            return test(**fixtures)
        for program in ("unshare", "nsenter", "ip", "nft"):
            require(program)
        probe = subprocess.run([*UNSHARE, "nft", "add table inet probe"], capture_output=True, check=False)
        require("support for namespaces and nftables", probe.returncode == 0)
        report = fixtures["tmp_path"] / "inside.xml"
        options = [f"--basetemp={fixtures['tmp_path']}/inside", f"--junitxml={report}", "--tb=short"]
        command = [*UNSHARE, sys.executable, "-m", "pytest", *options, fixtures["request"].node.nodeid]
        assert subprocess.run(command, cwd=ROOT, env=os.environ | {INSIDE: "1"}, check=False).returncode == 0
        if 'type="pytest.xfail"' in report.read_text():
            pytest.xfail("a known issue")

    return run_inside


def tap(interface):
    """A socket for whole frames. Each has a header that keeps its checksum and segments offloaded."""
    all_protocols, packet_level, offload_header, ignore_outgoing = 3, 263, 15, 23
    frames = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(all_protocols))
    frames.setsockopt(packet_level, offload_header, 1)
    frames.setsockopt(packet_level, ignore_outgoing, 1)
    frames.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
    frames.bind((interface, 0))
    return frames


def relay(host_side, hub_side, seconds, done):
    held = collections.deque()
    with host_side, hub_side:
        while not done.is_set():
            for side in select.select([host_side, hub_side], [], [], 0.002)[0]:
                frame = side.recv(1 << 17)
                if side is host_side:
                    held.append((time.monotonic() + seconds, frame))
                else:
                    send_or_lose(host_side, frame)
            while held and held[0][0] <= time.monotonic():
                send_or_lose(hub_side, held.popleft()[1])


def send_or_lose(side, frame):
    with contextlib.suppress(OSError):
        side.send(frame)


class Network:
    """Clients, which stay in the test's own namespace, always reach every node."""

    def __init__(self):
        self.holders = {}
        commands = [
            "link set lo up",
            "link add hub type bridge",
            f"address add {CLIENTS_HOST}/24 dev hub",
            "link set hub up",
        ]
        shell("ip", "-batch", "-", input="\n".join(commands))

    def ip(self, index):
        return f"10.0.0.{index + 1}"

    def host(self, index):
        return self.ip(index)

    def _prefix(self, index):
        return ["nsenter", f"--target={self.holders[index].pid}", "--net"]

    def plug_in(self, index):
        """Returns the prefix that runs a command at that host."""
        if index in self.holders:
            return self._prefix(index)
        # It keeps the namespace while the node is down, and ends with the test's process, as its input closes.
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = self.holders[index] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        prefix = self._prefix(index)
        shell(
            "ip",
            "link",
            "add",
            f"port{index}",
            "master",
            "hub",
            "up",
            "type",
            "veth",
            "peer",
            "eth0",
            "netns",
            holder.pid,
        )
        commands = ["link set lo up", f"address add {self.ip(index)}/24 dev eth0", "link set eth0 up"]
        shell(*prefix, "ip", "-batch", "-", input="\n".join(commands))
        shell(*prefix, "nft", "add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }")
        return prefix

    def drop(self, senders, receivers):
        """Silently loses what `senders` send to `receivers`."""
        for receiver in receivers:
            shell(
                *receiver.prefix, "nft", f"add rule ip cuts in ip saddr {{ {','.join(n.host for n in senders)} }} drop"
            )

    def cut(self, side, other_side):
        self.drop(side, other_side)
        self.drop(other_side, side)

    def slow_down(self, index, rate):
        """Limits what reaches that host, as to `"20mbit"`."""
        require("tc")
        shell("tc", "-batch", "-", input=f"qdisc add dev port{index} root tbf rate {rate} burst 64k latency 50ms")

    @contextlib.contextmanager
    def delayed(self, index, seconds):
        """Holds back all that the host sends. It relays the frames itself, since not every kernel has `netem`."""
        near, far = f"port{index}", f"relay{index}"
        shell("ip", "link", "add", far, "up", "type", "veth", "peer", f"{far}hub")
        shell("ip", "link", "set", f"{far}hub", "master", "hub", "up")
        host_side, hub_side = tap(near), tap(far)
        shell("ip", "link", "set", near, "nomaster")
        done = threading.Event()
        thread = threading.Thread(target=relay, args=(host_side, hub_side, seconds, done))
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()
            shell("ip", "link", "delete", far)
            shell("ip", "link", "set", near, "master", "hub")

    def heal(self, nodes):
        for node in nodes:
            shell(*node.prefix, "nft", "flush chain ip cuts in")


def use_hosts_file(tmp_path, text):
    """Only for a test that is `in_namespace`."""
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n" + text)
    shell("mount", "--bind", tmp_path / "hosts", "/etc/hosts")
