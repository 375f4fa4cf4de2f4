"""A backup gets no turn among staged writes that overlap, though they are in different tables."""

import contextlib
import itertools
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
    command, output = [BINARY, "backup", tmp_path / "backup", "--at", node.address], tmp_path / "output"
    with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.STDOUT) as backup:
        try:
            for number in itertools.count(1):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    backup.wait(3)
                # Before its verdict, it may say that it tries again.
                if backup.poll() is not None or "large writes keep overlapping" in output.read_text():
                    break
                assert time.monotonic() < end, f"the backup has neither ended nor said why: {output.read_text()}"
                earlier, deleter = deleter, stage(f"t{number}")
                earlier.execute("COMMIT")
        finally:
            backup.kill()
    said = output.read_text()
    if "large writes keep overlapping" in said:
        raise KnownIssue(said)
    assert backup.returncode == 0 and "Backed up" in said, said
