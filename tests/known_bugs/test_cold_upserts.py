"""Upserts are not staged while a transaction has locked other keys of their table."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.known import known_issue, known_outage
from harness.spilling import batch, node_with_slow_reads, write


@known_issue
def test_upserts_of_rows_on_a_slow_disk_do_not_stop_the_ticks_beside_a_transaction(lone_node):
    node, slow = node_with_slow_reads(lone_node)
    with ThreadPoolExecutor() as pool, node.connect() as holder:
        holder.execute("BEGIN; DELETE FROM t WHERE id = -1")
        upserts = pool.submit(write, node, [batch(0, 1)])
        end = time.monotonic() + 20
        try:
            while not upserts.done() and time.monotonic() < end:
                with known_outage():
                    node.sql("INSERT INTO other VALUES (1)")
        finally:
            slow.unlink()
            holder.execute("ROLLBACK")
