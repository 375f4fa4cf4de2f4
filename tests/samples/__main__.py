import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa
from harness import Producer, deltrie, eventually

from . import EARLY_ROWS, LATE_ROWS, SCHEMA, format_of, lone_node


def write(scratch):
    node = lone_node(scratch / "folder")
    node.start()
    try:
        eventually(lambda: node.status()["ready"])
        node.sql(SCHEMA)
        node.sql(EARLY_ROWS)
        with Producer(node, "latest", "loader") as producer:
            written = producer.write(1, pa.record_batch({"id": [0], "note": ["produced"]}))["time"]
        # The first format had no checkpoints.
        eventually(lambda: node.status().get("checkpoint", written) >= written)
        node.sql(LATE_ROWS)
        deltrie("dump", scratch / "dump", "--at", node.address).check_returncode()
    finally:
        node.kill()


with tempfile.TemporaryDirectory() as name:
    scratch = Path(name)
    write(scratch)
    with tarfile.open(Path(__file__).with_name(f"format-{format_of(scratch / 'folder')}.tar.xz"), "x:xz") as archive:
        for part in ("folder", "dump"):
            archive.add(scratch / part, part)
