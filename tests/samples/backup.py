"""Adds a backup, named by the current format of folders. Its cluster has no credentials, so it holds no password."""

import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, Producer, deltrie

from . import EARLY_ROWS, LATE_ROWS, SCHEMA, events, format_of

with tempfile.TemporaryDirectory() as name:
    backup = Path(name) / "backup"
    cluster = Cluster(Path(name), nodes=1, flags=["--copies", 1])
    try:
        node = cluster.wait_ready()[0]
        for statements in (SCHEMA, EARLY_ROWS, LATE_ROWS):
            node.sql(statements)
        events.write(node)
        with Producer(node, "latest", "loader") as producer:
            producer.write(1, {"id": [0], "note": ["produced"]})
        node.sql("CREATE USER ann PASSWORD 'her words'; GRANT SELECT ON notes TO ann")
        deltrie("backup", backup, "--at", node.address).check_returncode()
    finally:
        cluster.stop()
    with tarfile.open(Path(__file__).with_name(f"backup-of-format-{format_of(node.dir)}.tar.xz"), "x:xz") as archive:
        archive.add(backup, "backup")
