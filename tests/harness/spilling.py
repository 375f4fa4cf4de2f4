"""A table that is larger than memory, and its digest."""

import numpy as np

from . import Producer
from .faults import preload
from .memory import answer_within, restart

LIMIT_MIB = 320
BATCH_ROWS = 50_000
PAYLOAD = "abcdefhi"
GROUPS = 1000
# A batch takes about 3.3 MiB.
COLUMNS = ", ".join(f"{name} BIGINT NOT NULL" for name in PAYLOAD)
TABLE = f"CREATE TABLE t (id BIGINT PRIMARY KEY, g BIGINT NOT NULL, {COLUMNS})"
DIGEST = "SELECT count(*), sum(a % 1000), sum(h % 1000) FROM {}"


def batch(number, version=0):
    ids = np.arange(BATCH_ROWS) + number * BATCH_ROWS
    payload = np.random.default_rng([number, version]).integers(0, 2**62, (len(PAYLOAD), BATCH_ROWS))
    return {"id": ids, "g": ids % GROUPS, **dict(zip(PAYLOAD, payload))}


def write(node, batches):
    with Producer(node, "t") as producer:
        for seq, rows in enumerate(batches, 1):
            ack = producer.write(seq, rows)
    return ack["time"]


def digest(batches):
    parts = [(BATCH_ROWS, int((rows["a"] % 1000).sum()), int((rows["h"] % 1000).sum())) for rows in batches]
    return [tuple(map(sum, zip(*parts)))]


def node_with_slow_reads(lone_node):
    """Its table is partly on disk, which is slow until the returned file is removed."""
    node = lone_node(LIMIT_MIB)
    slow = node.dir.with_suffix(".slow")
    preload(node, "slow_reads.c", f"SLOW_READS={slow}")
    restart(node)
    answer_within(node, f"{TABLE}; CREATE TABLE other (n INT)", 60)
    write(node, map(batch, range(50)))
    slow.touch()
    return node, slow
