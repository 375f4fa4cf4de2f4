"""A PostgreSQL source whose small changes replace large rows, and so are staged."""

import pytest
from harness import eventually
from harness.following import Following
from harness.memory import peak_mib, restart
from harness.upstream import Upstream


@pytest.mark.slow
def test_small_changes_replace_large_rows_within_memory_and_at_one_time(start_cluster):
    node, rows = (
        start_cluster(nodes=1, flags=["--copies", 1, "--memory", "320MiB"])[0],
        200,
    )
    with Upstream() as upstream:
        source = Following(node, upstream).create(
            "CREATE TABLE t (id int PRIMARY KEY, body text COMPRESSION lz4); CREATE TABLE log (n int PRIMARY KEY)",
            "FOR TABLE marks, t, log",
        )
        for first in range(0, rows, 4):
            upstream.sql(
                f"INSERT INTO t SELECT i, repeat(md5(i::text), 32768) FROM generate_series({first}, {first + 3}) i"
            )
        source.catch_up(180)
        upstream.sql(
            "UPDATE t SET body = '' WHERE id % 2 = 0; DELETE FROM t WHERE id % 2 = 1; INSERT INTO log VALUES (1)"
        )

        def has_arrived():
            (seen,) = node.sql(
                "SELECT (SELECT count(*) FROM shop.log), count(*) FROM shop.t WHERE id < 20"
            )
            assert seen in [(0, 20), (1, 10)]
            return seen[0]

        eventually(has_arrived, 180)
        assert peak_mib(node) <= 320
        restart(node)
        upstream.sql("INSERT INTO log VALUES (2)")
        source.catch_up(180)
        source.check_equal("SELECT id, md5(body) FROM {} ORDER BY id")
