"""A cluster and the copy that is restored from its backup share no time."""

import concurrent.futures
import time

import pyarrow as pa
import pytest
from harness import Subscriber, eventually
from harness.commands import run


def ticks(node):
    """The times of some writes, none of which may run ahead of the clock."""
    times = set()
    with node.connect() as db:
        for _ in range(200):
            db.execute("INSERT INTO t VALUES (1)")
            times.update(db.execute("SELECT current_tick()").fetchone())
            assert max(times) < time.time() * 1000 + 20
    return times


def test_a_subscriber_cannot_move_between_a_cluster_and_its_copy_with_only_a_time(start_cluster, tmp_path):
    first, second, third = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in "abc")
    first.sql("CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    run("backup", tmp_path / "of an empty cluster", second)
    for original, copy in [(first, second), (second, third)]:
        run("backup", tmp_path / "backup", original)
        run("restore", tmp_path / "backup", copy)
        copy.restart()
        eventually(lambda node=copy: node.status()["ready"])
        with concurrent.futures.ThreadPoolExecutor() as pool:
            of_original, of_copy = pool.map(ticks, (original, copy))
        assert not of_original & of_copy
        for node, own, foreign in [(original, of_original, of_copy), (copy, of_copy, of_original)]:
            node.sql("INSERT INTO t VALUES (2)")
            with Subscriber(node, "SELECT id FROM t", after=min(own)) as resumed:
                resumed.next()
            with (
                pytest.raises(pa.ArrowException, match="OUT_OF_RANGE"),
                Subscriber(node, "SELECT id FROM t", after=min(foreign)) as moved,
            ):
                moved.next()
