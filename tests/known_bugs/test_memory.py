"""Known issues that very large writes and values show. Nothing is lost in any of them."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.scales import MIB

# On a busy machine the same bugs get requests refused.
SYMPTOMS = (AssertionError, psycopg.OperationalError, pa.ArrowException)
pytestmark = pytest.mark.xfail(strict=False, raises=SYMPTOMS, reason="a known issue")


def write_unless_refused(node, columns):
    try:
        with Producer(node, "t") as producer:
            producer.write(1, columns)
    except pa.ArrowException as error:
        if "RESOURCE_EXHAUSTED" not in str(error):
            raise


def has_caught_up(node):
    (worker,) = node.status()["nodes"][0]["workers"]
    return all(it["failure"] or not it["trailing"] for it in worker["arrangements"])


def test_a_huge_row_in_many_indexes_stays_within_the_memory_limit(start_cluster):
    """A write is admitted by its own size. Each index then takes a copy, and none is large enough to be failed for it."""
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"]).nodes
    keys = [f"k{n}" for n in range(200)]
    node.sql(f"CREATE TABLE t (s TEXT, {', '.join(f'{key} INT' for key in keys)})")
    node.sql(";".join(f"CREATE INDEX ON t ({key})" for key in keys))
    write_unless_refused(node, {"s": [os.urandom(1_900_000).hex()]} | {key: [1] for key in keys})
    eventually(lambda: node.peak_memory_bytes() > 512 * MIB or has_caught_up(node))
    assert node.peak_memory_bytes() // MIB <= 512


def test_a_view_that_makes_huge_texts_stays_within_the_memory_limit(start_cluster):
    """What one step of a view may make is fixed, and is not reserved before the step. Every worker takes that much at once."""
    (node,) = start_cluster(nodes=1, workers=8, flags=["--copies", 1, "--memory", "512MiB"]).nodes
    node.sql("CREATE TABLE t (a INT, s TEXT)")
    node.sql("INSERT INTO t SELECT g, repeat('ab ', 300000) || g FROM generate_series(1, 32) g")
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT {'concat(s, ' * 100}s{')' * 100} FROM t")
    assert node.peak_memory_bytes() // MIB <= 512


def test_millions_of_upserts_in_one_batch_hold_up_no_other_write_for_two_seconds(start_cluster):
    """They are sorted and resolved within their tick, which every other write waits for."""
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "4GiB"]).nodes
    node.sql("CREATE TABLE t (a INT PRIMARY KEY); CREATE TABLE other (x INT)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT a % 1000 AS lane, count(*) FROM t GROUP BY 1")
    keys = np.random.default_rng(0).permutation(15_000_000).astype("i4")
    longest_s = 0
    with ThreadPoolExecutor() as pool:
        large_writes = pool.submit(lambda: [write_unless_refused(node, {"a": keys}) for _ in range(2)])
        while not large_writes.done():
            began = time.monotonic()
            node.sql("INSERT INTO other VALUES (1)")
            longest_s = max(longest_s, time.monotonic() - began)
    large_writes.result()
    assert longest_s <= 2
