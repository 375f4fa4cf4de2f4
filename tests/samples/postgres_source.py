"""Writes a backup with a PostgreSQL source that follows the table in which sinks keep their times.

`DELTRIE_TEST_BINARY` must be a4d8d79, and the one argument names the archive.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, deltrie
from harness.following import Following
from harness.upstream import Upstream

SETUP = "CREATE TABLE t (id int PRIMARY KEY, v text); CREATE TABLE deltrie_sinks (destination regclass PRIMARY KEY)"

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, Upstream(18) as upstream:
        cluster = Cluster(Path(scratch) / "cluster", nodes=1, flags=["--copies", 1])
        try:
            node = Following(cluster.wait_ready()[0], upstream).create(SETUP, "FOR ALL TABLES").node
            deltrie("backup", f"{scratch}/backup", "--at", node.address).check_returncode()
        finally:
            cluster.stop()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(f"{scratch}/backup", "backup")
