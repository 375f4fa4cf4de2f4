"""Clusters of real processes on loopback, whose nodes can be killed, paused, wiped and restarted.

Any number can run at once, from any number of test processes. No node outlives the process that started it.
"""

import base64
import contextlib
import fcntl
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

import psycopg
import pyarrow.flight
import pytest

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("DELTRIE_TEST_BINARY", ROOT / "target/debug/deltrie"))
HOST = "127.0.0.1"
PORTS_PER_NODE = 4


def deltrie(*arguments, **options):
    """Runs a command to its end."""
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False, **options)


def eventually(condition, seconds=60, what=None):
    """Returns the first true value of `condition`. A connection that fails counts as false."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            if value := condition():
                return value
        except (OSError, psycopg.OperationalError) as error:
            value = error
        assert time.monotonic() < deadline, f"{what or 'a condition'} did not come in {seconds} s: {value!r}"
        time.sleep(0.05)


def require(name, present=None):
    """Skips the test if a system program is missing, unless skips are forbidden."""
    if not (shutil.which(name) if present is None else present):
        (pytest.fail if os.environ.get("DELTRIE_TEST_NO_SKIPS") else pytest.skip)(f"{name} is not installed")


def first_outgoing_port():
    setting = Path("/proc/sys/net/ipv4/ip_local_port_range")
    return max(16_384, int(setting.read_text().split()[0])) if setting.exists() else 49_152


class Ports:
    """A run of free ports, below those of outgoing connections, that no other test takes until it is closed."""

    BLOCK = 64
    BLOCKS = 190

    def __init__(self, count=BLOCK):
        blocks = -(-count // self.BLOCK)
        lowest = min(20_000, first_outgoing_port() - self.BLOCKS * self.BLOCK)
        while True:
            self.first = lowest + self.BLOCK * random.SystemRandom().randrange(self.BLOCKS - blocks)
            self._locks = []
            try:
                self._claim(range(self.first, self.first + blocks * self.BLOCK))
                return
            except OSError:
                self.close()

    def _claim(self, ports):
        for port in ports[:: self.BLOCK]:
            self._locks.append(open(Path("/tmp") / f"deltrie-test-ports-{os.getuid()}-{port}", "w"))
            fcntl.flock(self._locks[-1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        for port in ports:
            socket.create_server((HOST, port)).close()

    def close(self):
        for lock in self._locks:
            lock.close()


class Node:
    """The node at `port`. It needs `dir` and `flags` only if it is to be started from here, after `prefix`.

    While `expect` is set, a start on a folder that has joined no cluster is followed by what
    `deltrie init --expect EXPECT` does. Nothing follows a restart.
    """

    def __init__(self, port, dir=None, flags=(), credentials=None, host=HOST, prefix=(), expect=None):
        self.expect = expect
        self.host, self.port, self.address, self.prefix = host, port, f"{host}:{port}", prefix
        self.dir, self.flags, self.credentials = dir, list(flags), credentials
        self.binary, self.process = BINARY, None

    def arguments(self):
        secure = ["--credentials", self.credentials] if self.credentials else []
        return [*map(str, ["node", "--dir", self.dir, "--host", self.host, "--port", self.port, *self.flags, *secure])]

    def start(self):
        """Does not wait until the node is ready."""
        has_joined = (self.dir / "coordinator/charter").exists()
        with open(self.dir.with_suffix(".log"), "a") as log:
            environment = os.environ | {"DELTRIE_SUPERVISED": "1"}
            command = [*self.prefix, self.binary, *self.arguments()]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)
        if self.expect and not has_joined:
            threading.Thread(target=self._init, args=(self.process, self.expect), daemon=True).start()

    def _init(self, process, expect):
        while self.process is process and process.poll() is None:
            with contextlib.suppress(OSError, http.client.HTTPException):
                if self.ask_init(expect)["ready"]:
                    return
            time.sleep(0.1)

    def ask_init(self, expect, accept_loss=False):
        return json.loads(self.http("/init", post={"expect": expect, "accept_loss": accept_loss}))

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process.stdin.close()
            self.process = None

    def restart(self):
        self.kill()
        self.start()

    def wipe(self):
        """Kills the node and takes its disk."""
        self.kill()
        shutil.rmtree(self.dir)

    def pause(self):
        """Returns once every thread has stopped, which on a busy machine is well after the signal."""
        self.process.send_signal(signal.SIGSTOP)
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def log(self):
        return self.dir.with_suffix(".log").read_text(errors="replace")

    def has_died(self):
        """Whether it ended without being killed from here."""
        return self.process is not None and self.process.poll() is not None

    def peak_memory_bytes(self):
        status = Path(f"/proc/{self.process.pid}/status")
        require("/proc", status.exists())
        return int(status.read_text().split("VmHWM:")[1].split()[0]) * 1024

    def password(self):
        return (self.credentials / "password").read_text()

    def connect(self, **options):
        """A psycopg connection: by default in autocommit, and as the administrator."""
        defaults = {"host": self.host, "port": self.port, "user": "deltrie", "dbname": "deltrie", "autocommit": True}
        if self.credentials:
            defaults |= {"password": self.password(), "sslmode": "verify-full"}
            defaults |= {"sslrootcert": str(self.credentials / "ca.pem")}
        return psycopg.connect(**defaults | options)

    def sql(self, statement, parameters=None):
        """Runs one statement on a connection of its own, and returns its rows if it has any."""
        with self.connect() as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description else None

    def psql_command(self, *arguments):
        require("psql")
        return ["psql", "-X", "-v", "ON_ERROR_STOP=1", f"postgresql://deltrie@{self.address}/deltrie", *arguments]

    def psql(self, *arguments, input=None):
        done = subprocess.run(self.psql_command(*arguments), input=input, capture_output=True, text=True, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def flight(self):
        """A client with a connection of its own, so that it is not held back by another's failures."""
        options = {"generic_options": [("grpc.use_local_subchannel_pool", 1)]}
        if self.credentials:
            options["tls_root_certs"] = (self.credentials / "ca.pem").read_bytes()
        scheme = "grpc+tls" if self.credentials else "grpc"
        return pyarrow.flight.connect(f"{scheme}://{self.host}:{self.port + 1}", **options)

    def http(self, path, login=None, post=None, headers=None):
        """The body at `path`. `login` is a user and a password, or `False` for none. `post` is sent as JSON."""
        url = f"http{'s' if self.credentials else ''}://{self.host}:{self.port + 2}{path}"
        headers = {"Content-Type": "application/json"} | (headers or {})
        request = urllib.request.Request(url, post and json.dumps(post).encode(), headers)
        handlers = [urllib.request.ProxyHandler({})]
        if self.credentials:
            context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
            handlers.append(urllib.request.HTTPSHandler(context=context))
            if login is not False:
                words = ":".join(login or ("deltrie", self.password()))
                request.add_header("Authorization", "Basic " + base64.b64encode(words.encode()).decode())
        with urllib.request.build_opener(*handlers).open(request, timeout=20) as response:
            return response.read().decode()

    def status(self):
        return json.loads(self.http("/status"))


class Cluster:
    """Starts `nodes` nodes, by default each its own machine. `flags` go to every node.

    With `zones`, node N is in the zone whose name is its Nth letter.
    With a `Network`, each node has an address of its own in it. Without `init`, founding it is left to the caller.
    """

    def __init__(
        self, dir, nodes=3, workers=2, machines=None, flags=(), credentials=None, network=None, init=True, zones=""
    ):
        self.expect, self.zones = nodes if init else None, zones
        self.dir, self.credentials, self.network, self.nodes = dir, credentials, network, []
        dir.mkdir(parents=True, exist_ok=True)
        self.ports = Ports(PORTS_PER_NODE * (nodes + 8))
        seeds = ",".join(f"{self._host(index)}:{self._port(index)}" for index in range(min(nodes, 5)))
        self.flags = ["--seeds", seeds, "--workers", workers, *flags]
        for index in range(nodes):
            self.add_node(machine=f"m{index % (machines or nodes)}")

    def __getitem__(self, index):
        return self.nodes[index]

    def _host(self, index):
        return self.network.host(index) if self.network else HOST

    def _port(self, index):
        return self.ports.first + PORTS_PER_NODE * index

    def add_node(self, machine=None, prefix=()):
        index = len(self.nodes)
        flags = [*self.flags, "--machine", machine or f"m{index}"]
        flags += ["--zone", self.zones[index]] if index < len(self.zones) else []
        prefix = self.network.plug_in(index) if self.network else prefix
        node = Node(self._port(index), self.dir / f"node-{index}", flags, self.credentials, self._host(index), prefix)
        node.expect = self.expect
        self.nodes.append(node)
        node.start()
        return node

    def running(self):
        return [node for node in self.nodes if node.process]

    def check_alive(self):
        dead = {node.address: node.process.returncode for node in self.nodes if node.has_died()}
        assert not dead, f"nodes died by themselves, with these codes: {dead}\n{self.logs()}"

    def wait_ready(self, nodes=None, seconds=60):
        """Waits until `nodes`, or all that run, say that they are ready."""
        for node in nodes or self.running():
            eventually(lambda: self.check_alive() or node.status()["ready"], seconds, f"{node.address}'s readiness")
        return self

    def accept_loss(self, seconds=60):
        """Does what `deltrie init --accept-loss` does. Only for a test that has taken the disks of most voters."""

        def is_ready():
            self.check_alive()
            return all([node.ask_init(len(self.nodes), accept_loss=True)["ready"] for node in self.running()])

        eventually(is_ready, seconds, "readiness without the lost disks")
        return self

    def wait_whole(self, seconds=120):
        """Waits until every node that runs is a member, and every shard has all its copies."""

        def whole():
            self.check_alive()
            status = self.running()[0].status()
            up = {node["address"] for node in status["nodes"] if node["up"]}
            return status["shards_short_of_copies"] == 0 and up == {node.address for node in self.running()}

        eventually(whole, seconds, "a whole cluster")
        return self.wait_ready()

    def wait_checkpoint(self, written, seconds=120):
        """Waits until the write that was acknowledged at the time `written` is in snapshots.

        A later time would not do: once all is saved, an idle cluster takes no further checkpoint.
        """
        for node in self.running():
            eventually(lambda: node.status()["checkpoint"] >= written, seconds, "a checkpoint")

    def wait_settled(self, seconds=120):
        """Waits until the cluster is whole, and no shard is on its way to another node."""

        def settled():
            status = self.wait_whole(seconds).running()[0].status()
            # Shards stop counting as moving when their generation is decided, and have arrived when it is ready.
            return status["ready"] and status["shards_moving"] == status["shards_short_of_copies"] == 0

        self.wait_ready(seconds=seconds)
        eventually(settled, seconds, "the end of all moves")
        return self

    def drain(self, node, at=None, stdout=subprocess.DEVNULL):
        """Starts `deltrie drain`, and returns its process."""
        command = [BINARY, "drain", node.address, "--at", (at or node).address]
        return subprocess.Popen(command, stdout=stdout)

    def restart_all(self):
        """Kills every node before starting any."""
        for node in self.nodes:
            node.kill()
        for node in self.nodes:
            node.start()
        return self.wait_ready()

    def logs(self, lines=25):
        return "\n".join(f"--- {node.address}\n" + "\n".join(node.log().splitlines()[-lines:]) for node in self.nodes)

    def stop(self):
        """Fails if a node had died by itself."""
        try:
            self.check_alive()
        finally:
            for node in self.nodes:
                node.kill()
            self.ports.close()
