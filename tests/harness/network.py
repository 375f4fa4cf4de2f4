"""A private network whose packets can be dropped: a namespace for each node, joined by a bridge. It needs no root."""

import functools
import os
import subprocess
import sys

from .cluster import ROOT, require

INSIDE = "DELTRIE_TEST_IN_NAMESPACE"
UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]


def shell(*command, input=None):
    subprocess.run([*map(str, command)], input=input, text=True, check=True)


def in_namespace(test):
    """Runs the test, which must take `request` and `tmp_path`, in a process with its own network and mounts."""

    @functools.wraps(test)
    def run_inside(**fixtures):
        if INSIDE in os.environ:
            return test(**fixtures)
        for program in ("unshare", "nsenter", "ip", "nft"):
            require(program)
        probe = subprocess.run([*UNSHARE, "nft", "add table inet probe"], capture_output=True, check=False)
        require("support for namespaces and nftables", probe.returncode == 0)
        pytest = [sys.executable, "-m", "pytest", f"--basetemp={fixtures['tmp_path']}/inside", "--tb=short"]
        command = [*UNSHARE, *pytest, fixtures["request"].node.nodeid]
        assert subprocess.run(command, cwd=ROOT, env=os.environ | {INSIDE: "1"}, check=False).returncode == 0

    return run_inside


class Network:
    """Clients, which stay in the test's own namespace, always reach every node."""

    def __init__(self):
        self.holders = {}
        commands = [
            "link set lo up",
            "link add hub type bridge",
            "address add 10.0.0.254/24 dev hub",
            "link set hub up",
        ]
        shell("ip", "-batch", "-", input="\n".join(commands))

    def host(self, index):
        return f"10.0.0.{index + 1}"

    def plug_in(self, index):
        """Returns the prefix that runs a command at that host."""
        # It keeps the namespace while the node is down, and ends with the test's process, as its input closes.
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = self.holders[index] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        prefix = ["nsenter", f"--target={holder.pid}", "--net"]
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
        commands = ["link set lo up", f"address add {self.host(index)}/24 dev eth0", "link set eth0 up"]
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

    def heal(self, nodes):
        for node in nodes:
            shell(*node.prefix, "nft", "flush chain ip cuts in")
