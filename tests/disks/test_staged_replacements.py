"""The room for a staged write's rollback counts the rows that it replaces."""

import time

import psycopg
import pyarrow as pa
from harness import Producer
from harness.memory import texts
from harness.network import in_namespace
from harness.small_disks import node_with_small_disks

ROWS, ROW_BYTES = 86, 1_000_000


@in_namespace
def test_writes_go_on_after_a_batch_that_empties_large_rows(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster)
    with Producer(node, "t") as producer:
        for row in range(ROWS):
            producer.write(row + 1, {"id": [row], "pad": texts(1, ROW_BYTES)})
    # A checkpoint frees the log.
    time.sleep(6)
    try:
        with Producer(node, "t") as producer:
            producer.write(1, {"id": list(range(ROWS)), "pad": [""] * ROWS})
    except pa.ArrowException as error:
        assert "RESOURCE_EXHAUSTED" in str(error) or "UNAVAILABLE" in str(error)
    # Until the rollback has been written, there is some room.
    time.sleep(3)
    end = time.monotonic() + 90
    for statement in [f"DELETE FROM t WHERE id = {ROWS - 1}", f"INSERT INTO t VALUES ({ROWS}, '')"]:
        while True:
            try:
                node.sql(statement)
                break
            except (psycopg.errors.DiskFull, psycopg.errors.CannotConnectNow, psycopg.errors.LockNotAvailable):
                if time.monotonic() > end:
                    raise
                time.sleep(1)
    ((rows, size),) = node.sql("SELECT count(*), sum(length(pad)) FROM t")
    assert rows == ROWS and size // ROW_BYTES in (ROWS - 1, 0)
