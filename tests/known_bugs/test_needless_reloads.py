"""A PostgreSQL source that is running copies all its tables again for a harmless migration.

Other promise: connectors.md has these reloads only "while the source is paused or down", and none for an index.
Causes: `widen` passes `was_away` for every new column, and pg_inherits also counts partitions of indexes.
`take_harmless_changes` heeds a rename in any enum, though the source was not away.
The controls leave the first step out.
"""

import pytest
from harness.following import Following, reloads
from harness.known import KnownIssue, known_issue
from harness.upstream import Upstream

SETUP = """CREATE TYPE mood AS ENUM ('a'); CREATE TYPE unused AS ENUM ('x');
    CREATE TABLE t (id int PRIMARY KEY, v mood) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT;
    CREATE INDEX by_v ON t (v); INSERT INTO t VALUES (1, 'a')"""


@pytest.mark.parametrize("is_control", [pytest.param(False, marks=known_issue), True])
@pytest.mark.parametrize(
    "steps",
    [
        ["DROP INDEX by_v", "ALTER TABLE t ADD more int"],
        ["ALTER TYPE unused RENAME VALUE 'x' TO 'y'", "ALTER TYPE mood ADD VALUE 'b'"],
    ],
)
def test_a_harmless_migration_costs_a_running_source_no_snapshot(start_cluster, steps, is_control):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    with Upstream() as upstream:
        source = Following(cluster[0], upstream).create(SETUP, "FOR TABLE marks, t WITH (publish_via_partition_root)")
        source.catch_up()
        upstream.sql("; ".join([*steps[is_control:], "SELECT pg_stat_force_next_flush()"]))
        source.check_equal()
        if reloads(cluster):
            raise KnownIssue(reloads(cluster))
