"""Nodes with little memory, and loads that exceed it."""

import contextlib
import os
import time

import psycopg
import pyarrow as pa
import pytest

from harness import Producer, eventually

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
    return pa.StringArray.from_buffers(count, offsets, pa.py_buffer(os.urandom(count * width // 2).hex().encode()))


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
