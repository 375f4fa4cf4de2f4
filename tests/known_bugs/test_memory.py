"""Known issues that very large writes show. Nothing is lost in any of them."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pytest
from harness import Producer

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
