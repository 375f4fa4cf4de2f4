import contextlib
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa
from harness import deltrie, eventually

from . import CHANGES, DEFAULTS, EARLY_ROWS, LATE_ROWS, OBJECT_PROBES, OBJECTS, SCHEMA, USER
from . import answers, behaviour, events, format_of, loader, lone_node


@contextlib.contextmanager
def running(folder):
    node = lone_node(folder)
    node.flags += sys.argv[1:]
    node.start()
    try:
        eventually(lambda: node.status()["ready"])
        yield node
    finally:
        node.kill()


def write(scratch):
    with running(scratch / "folder") as node:
        for statements in (SCHEMA, DEFAULTS, USER, EARLY_ROWS, OBJECTS, *CHANGES):
            node.sql(statements)
        events.write(node)
        with loader(node) as producer:
            written = producer.write(1, pa.record_batch({"id": [0], "note": ["produced"]}))["time"]
        eventually(lambda: node.status()["checkpoint"] >= written)
        node.sql(LATE_ROWS)
        deltrie("dump", scratch / "dump", "--at", node.address, "--credentials", node.credentials).check_returncode()
    with running(shutil.copytree(scratch / "folder", scratch / "copy")) as node:
        (scratch / "behaviour.json").write_text(json.dumps(behaviour(node)))
        (scratch / "objects.json").write_text(json.dumps(answers(node, OBJECT_PROBES)))


with tempfile.TemporaryDirectory() as name:
    scratch = Path(name)
    write(scratch)
    with tarfile.open(Path(__file__).with_name(f"format-{format_of(scratch / 'folder')}.tar.xz"), "x:xz") as archive:
        for part in ("folder", "dump", "behaviour.json", "objects.json"):
            archive.add(scratch / part, part)
