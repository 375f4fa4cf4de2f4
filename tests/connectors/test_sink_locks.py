"""A PostgreSQL sink's two connections don't wait for each other by way of someone else's DDL."""

import concurrent.futures

from harness import eventually
from harness.postgres_sink import create, delivered, server  # noqa: F401

ROWS = 2_000_000
PATIENCE_S = 150


def test_a_column_may_be_added_during_a_snapshot(start_cluster, server):  # noqa: F811
    """A name that ends in a blank is checked on the second."""
    node = start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0]
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20))")
    named = f"CASE n WHEN {ROWS - 1} THEN 'Ann ' ELSE 'Bob' END"
    node.sql(f"INSERT INTO t SELECT n, {named} FROM generate_series(1, {ROWS}) n")
    create(node, server)
    eventually(lambda: server.sql("SELECT 1 FROM pg_stat_progress_copy WHERE tuples_processed > 0"))
    with server.connect() as migration, concurrent.futures.ThreadPoolExecutor() as pool:
        altered = pool.submit(migration.execute, "ALTER TABLE t ADD remark TEXT")
        try:
            altered.result(PATIENCE_S)
        finally:
            migration.cancel()
    assert delivered(node, server, "count(*)") == [(ROWS,)]
