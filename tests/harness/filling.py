"""Rows that fill a node's memory or its disk."""

import itertools
import random

import numpy as np

from . import Producer, expect_status
from .scales import MIB

BATCH_ROWS = 100_000
TABLE = "CREATE TABLE t (a BIGINT NOT NULL, b BIGINT NOT NULL)"


def batch(number, diff=1):
    a, b = np.random.default_rng(number).integers(0, 2**62, (2, BATCH_ROWS))
    return {"a": a, "b": b, "_diff": np.full(BATCH_ROWS, diff)}


def write(node, numbers, diff=1):
    """Returns each batch's time."""
    with Producer(node, "t") as producer:
        return [producer.write(seq, batch(number, diff))["time"] for seq, number in enumerate(numbers, 1)]


def write_huge(node, mib):
    """Creates the table `huge`, with about so much in it. Returns their number."""
    node.sql("CREATE TABLE huge (a TEXT)")
    with Producer(node, "huge") as producer:
        for seq in range(1, mib // 3 + 1):
            producer.write(seq, {"a": [random.randbytes(3 * MIB // 2).hex()]})
    return seq


def fill(node, resource):
    """Returns how many batches were taken."""
    with Producer(node, "t") as producer, expect_status("RESOURCE_EXHAUSTED", resource):
        for seq in itertools.count(1):
            producer.write(seq, batch(seq))
    return seq - 1
