"""A backup gets no turn among staged writes that overlap, though they are in different tables."""

import itertools
import select
import subprocess
import time

from harness.cluster import BINARY
from harness.known import KnownIssue, known_issue


@known_issue
def test_a_backup_ends_beside_large_deletions_that_overlap(lone_node, tmp_path):
    node = lone_node(384)

    def stage(table):
        node.sql(f"CREATE TABLE {table} AS SELECT n, repeat('x', 5000) AS pad FROM generate_series(1, 5500) AS n")
        return node.connect().execute(f"BEGIN; DELETE FROM {table}").connection

    deleter, end = stage("t0"), time.monotonic() + 90
    command = [BINARY, "backup", tmp_path / "backup", "--at", node.address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as backup:
        try:
            for number in itertools.count(1):
                if select.select([backup.stdout], [], [], 3)[0]:
                    break
                assert time.monotonic() < end, "the backup has neither ended nor said why"
                earlier, deleter = deleter, stage(f"t{number}")
                earlier.execute("COMMIT")
            said = backup.stdout.readline()
        finally:
            backup.kill()
    if "large writes keep overlapping" in said:
        raise KnownIssue(said)
    assert said.startswith("Backed up")
