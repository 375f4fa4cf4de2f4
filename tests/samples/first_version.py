"""Writes the folder, the backup and the dump of a cluster whose tables mean something else in the second version.

`DELTRIE_TEST_BINARY` must be a4d8d79.
"""

import contextlib
import tarfile
import tempfile
from pathlib import Path

from harness import Node, deltrie, eventually

from . import own_port

ARCHIVE = Path(__file__).with_name("first-version.tar.xz")
# A folder knows its node's address, so this can't be any free port.
PORT = 7360
# The first version compares a CITEXT with a TEXT constant without regard to case.
STATEMENTS = [
    """CREATE TABLE held (state CITEXT, seen TIMESTAMPTZ)
        WITH (expires_at = 'CASE WHEN state = ''hold''::text THEN NULL ELSE seen END')""",
    "CREATE TABLE checked (state CITEXT CONSTRAINT known CHECK (state = ANY (ARRAY['hold'::text, 'done'::text])))",
    "CREATE TABLE computed (state CITEXT, is_held BOOLEAN GENERATED ALWAYS AS (state = 'hold'::text) STORED)",
    "CREATE DOMAIN state AS CITEXT CHECK (VALUE = 'hold'::text)",
    "CREATE TABLE typed (state state)",
    "CREATE TABLE plain (state CITEXT CHECK (state = 'hold'))",
    "CREATE MATERIALIZED VIEW matches AS SELECT state FROM plain WHERE state = 'hold'::text",
    "INSERT INTO held VALUES ('HOLD', '2020-01-01')",
    *(f"INSERT INTO {table} (state) VALUES ('HOLD')" for table in ("checked", "computed", "typed", "plain")),
]


@contextlib.contextmanager
def running(folder, port=PORT):
    node = Node(port, folder, ["--seeds", f"127.0.0.1:{port}", "--copies", 1, "--workers", 1, "--machine", "m0"])
    node.expect = 1
    with own_port(port):
        node.start()
        try:
            eventually(lambda: node.status()["ready"])
            yield node
        finally:
            node.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        with running(Path(scratch, "folder")) as old:
            for statement in STATEMENTS:
                old.sql(statement)
            for way in ("backup", "dump"):
                deltrie(way, Path(scratch, way), "--at", old.address).check_returncode()
        with tarfile.open(ARCHIVE, "x:xz") as archive:
            for name in ("folder", "backup", "dump"):
                archive.add(Path(scratch, name), name)
