"""A lone node with loads that have no labels, and batches with narrow hashes. Run this module with 7f0a0307 to make it."""

import contextlib
import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa
from harness import Node, Producer, deltrie, eventually

from samples import own_port, second_version

ARCHIVE = Path(__file__).with_name("unlabelled.tar.xz")
PORT = 7324
FILES = {
    "whole.csv": [1, 2],
    "labelled.csv": [3],
    "shop=1/part.csv": [4],
    "interrupted.csv": [*[5] * 40_000, -5],
    "malformed.csv": [*[6] * 40_000, "oops"],
}
BATCHES = [{"n": pa.array([seq], pa.int32()), "note": ["a"]} for seq in (1, 2)]


def load(node, folder, name, lines, *options):
    (folder / name).parent.mkdir(exist_ok=True)
    (folder / name).write_text("".join(f"{line}\n" for line in ["n", *lines]))
    return deltrie("load", folder / name, "--table", "t", *options, "--at", node.address)


@contextlib.contextmanager
def running(folder):
    node = Node(PORT, folder, ["--seeds", f"127.0.0.1:{PORT}", "--copies", 1, "--workers", 1], expect=1)
    # That sample's second node has the same port.
    with own_port(second_version.PORTS[0]):
        node.start()
        try:
            eventually(lambda: node.status()["ready"])
            yield node
        finally:
            node.kill()


def make(scratch):
    with running(scratch / "folder") as node:
        node.sql("CREATE TABLE t (n INT CONSTRAINT positive CHECK (n > 0), shop INT)")
        node.sql("CREATE TABLE latest (n BIGINT, note TEXT)")
        for name, lines in FILES.items():
            load(node, scratch, name, lines, *["--label", "old"] * (name == "labelled.csv"))
        node.sql("ALTER TABLE t DROP CONSTRAINT positive")
        with Producer(node, "latest", "loader") as producer:
            for seq, batch in enumerate(BATCHES, 1):
                producer.write(seq, batch)
    with tarfile.open(ARCHIVE, "x:xz") as archive:
        archive.add(scratch / "folder", "folder")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        make(Path(name))
