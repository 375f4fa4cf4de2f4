"""Inserts stop while the disks still have room for a lost node's share of the views."""

import contextlib
import itertools
import time

import psycopg
from harness import Producer, expect_status
from harness.network import in_namespace, shell
from harness.spilling import DIGEST, TABLE, batch, digest


def answer(node, relation, passing_error):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(passing_error):
            return node.sql(DIGEST.format(relation))
        time.sleep(1)
    return node.sql(DIGEST.format(relation))


@in_namespace
def test_a_view_outlasts_a_takeover_on_full_disks(start_cluster, request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    for index in range(3):
        (disk := tmp_path / "cluster" / f"node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk)
    cluster = start_cluster(workers=1, flags=["--memory", "320MiB"])
    node = cluster[0]
    node.sql(TABLE)
    views = [f"v{number}" for number in range(3)]
    for number, view in enumerate(views):
        node.sql(f"CREATE MATERIALIZED VIEW {view} AS SELECT *, id + {number} AS later FROM t")
    with Producer(node, "t") as producer, expect_status("RESOURCE_EXHAUSTED", "disk"):
        for batches in itertools.count():
            producer.write(batches + 1, batch(batches))
    expected = digest(map(batch, range(batches)))
    for view in views:
        assert node.sql(DIGEST.format(view)) == expected
    cluster[2].kill()
    for view in views:
        assert answer(node, view, psycopg.errors.CannotConnectNow) == expected

    cluster[2].start()
    for relation in ["t", *views]:
        assert answer(node, relation, psycopg.OperationalError) == expected
