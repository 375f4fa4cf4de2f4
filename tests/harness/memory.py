"""Nodes with little memory, and loads that exceed it."""

import contextlib
import random
import threading
import time
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest

from harness import Producer, eventually, require

MIB = 1 << 20
PARCELS = "CREATE TABLE t (id BIGINT, customer BIGINT, note TEXT)"
REFUSALS = (psycopg.errors.OutOfMemory, psycopg.errors.CannotConnectNow)


@pytest.fixture
def lone_node(start_cluster):
    """A function that starts a cluster of one node with so much memory, and returns the node."""
    nodes = []

    def start(memory_mib, workers=1):
        (node,) = start_cluster(nodes=1, workers=workers, flags=["--copies", 1, "--memory", f"{memory_mib}MiB"]).nodes
        node.expect = None
        nodes.append(node)
        return node

    yield start
    # A test that fails would keep its gigabytes.
    for node in nodes:
        node.wipe()


def peak_mib(node):
    return node.peak_memory_bytes() // MIB


@contextlib.contextmanager
def killed_past(cluster, limit_mib):
    """Kills any node that has passed the limit, however briefly, as a container would. Fails if it had to."""
    is_over, killed = threading.Event(), []

    def look():
        for node in cluster.running():
            # The test may stop the node meanwhile.
            with contextlib.suppress(OSError, AttributeError, IndexError):
                process = node.process
                peak_kib = int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
                if peak_kib > limit_mib * 1024:
                    killed.append(f"{node.address} at {peak_kib // 1024} MiB")
                    process.kill()

    def watch():
        while not is_over.wait(0.01):
            look()
        look()

    require("/proc", Path("/proc/self/status").exists())
    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        is_over.set()
        watcher.join()
        assert not killed


def restart(node):
    """Kills the node, starts it, and waits until it takes connections."""
    node.restart()

    def is_listening():
        with contextlib.suppress(psycopg.OperationalError), node.connect():
            return True

    eventually(is_listening, 300)


def answer_within(node, statement, seconds):
    """Tries again for so long while the node lacks the memory, or is not ready."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return node.sql(statement)
        except REFUSALS:
            if time.monotonic() >= deadline:
                raise
            time.sleep(1)


def texts(count, width):
    """Random text, which can't be packed."""
    offsets = pa.array(range(0, (count + 1) * width, width), pa.int32()).buffers()[1]
    return pa.StringArray.from_buffers(count, offsets, pa.py_buffer(random.randbytes((count * width + 1) // 2).hex().encode()))


def log_mib(node):
    total = 0
    for path in node.dir.glob("tables/*.log"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total // MIB


def load_parcels(node, batches, until_log_mib=float("inf")):
    """Streams batches of 2 MB into `PARCELS` ahead of their acknowledgements, and gives the number of rows."""
    rows, sent = 2_000, 0
    with Producer(node, "t") as producer:
        while sent < batches and log_mib(node) <= until_log_mib:
            ids = range(sent * rows, (sent + 1) * rows)
            sent += 1
            producer.send(sent, {"id": list(ids), "customer": [id % 40_000 for id in ids], "note": texts(rows, 1024)})
        for _ in range(sent):
            producer.ack()
    return sent * rows
