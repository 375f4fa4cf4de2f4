"""A lone node of format 1 whose consensus log has lost its last commit. Run this module with f0d07c3 to make it."""

import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

from harness import Node, Ports, eventually

ARCHIVE = Path(__file__).with_name("lost-commit.tar.xz")


def make(folder, port):
    node = Node(port, folder, ["--seeds", f"127.0.0.1:{port}", "--workers", 1, "--copies", 1, "--expect", 1])
    log = folder / "coordinator/log"
    node.start()
    try:
        eventually(lambda: node.status()["ready"])
        with node.connect() as connection:
            connection.execute("CREATE TABLE scans (id INTEGER)")
            before = log.read_bytes()
            connection.execute("INSERT INTO scans VALUES (7)")
            node.kill()
    finally:
        node.kill()
    log.write_bytes(before)
    with tarfile.open(ARCHIVE, "x:xz") as archive:
        archive.add(folder, "folder")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, closing(Ports()) as ports:
        make(Path(name) / "folder", ports.first)
