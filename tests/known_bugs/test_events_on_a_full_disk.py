"""Events that have filled a disk can't be deleted, and can't expire, since their windows' rows are refused as any others are."""

import datetime
import itertools
import random

from harness import Producer, eventually, expect_status
from harness.known import KnownIssue, known_issue
from harness.network import in_namespace
from harness.small_disks import node_with_small_disks


@known_issue
@in_namespace
def test_windows_close_on_a_disk_that_their_events_have_filled(request, tmp_path, start_cluster):
    node = node_with_small_disks(tmp_path, start_cluster)
    node.sql("CREATE TABLE scans (at TIMESTAMP, pad TEXT, WATERMARK FOR at AS at)")
    with Producer(node, "scans") as producer, expect_status("RESOURCE_EXHAUSTED", "disk"):
        for seq in itertools.count(1):
            at = datetime.datetime(2024, 1, 1) + datetime.timedelta(minutes=seq)
            producer.write(seq, {"at": [at] * 100, "pad": [random.randbytes(5000).hex() for _ in range(100)]})
    query = "SELECT window_end, count(*) FROM TUMBLE(scans, at, INTERVAL '5 minutes') GROUP BY 1"
    node.sql(f"CREATE MATERIALIZED VIEW counts AS {query} EMIT ON WINDOW CLOSE")

    def is_refused():
        lines = [line for log in node.dir.parent.glob("*.log") for line in log.read_text().splitlines()]
        return any("windows are not closed yet" in line and "disk is full" in line for line in lines)

    eventually(lambda: node.sql("SELECT * FROM counts") or is_refused())
    if not node.sql("SELECT * FROM counts"):
        raise KnownIssue
