"""The lock on tables that a write's user may only read."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.known import KnownIssue, certain_known_issue
from psycopg import errors


@pytest.mark.parametrize("read", [pytest.param("t, busy", marks=certain_known_issue), "busy"])
def test_a_reader_that_waits_for_one_table_keeps_no_writer_out_of_another(start_cluster, read):
    """Outage (security.md, "for a few ticks"): transactions on `t` wait for as long as another has a row of `busy`.

    Cause: `lock_briefly` queues one request for both tables. Control: `t` is unread.
    """
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    for table in ("t", "busy", "report"):
        node.sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, v BIGINT); INSERT INTO {table} VALUES (1, 1)")
    node.sql("CREATE USER bob PASSWORD 'a long secret'; GRANT SELECT ON t, busy TO bob; GRANT ALL ON report TO bob")
    with node.connect() as holder, node.connect(user="bob", password="a long secret") as bob:
        holder.execute("BEGIN; UPDATE busy SET v = 2 WHERE id = 1")
        with ThreadPoolExecutor() as pool:
            reporting = pool.submit(bob.execute, f"UPDATE report SET v = (SELECT count(*) FROM {read})")
            time.sleep(1)
            try:
                node.sql("BEGIN; SET lock_timeout = '3s'; UPDATE t SET v = 2 WHERE id = 1; COMMIT")
            except errors.LockNotAvailable as error:
                raise KnownIssue from error
            finally:
                holder.execute("COMMIT")
                reporting.result()
