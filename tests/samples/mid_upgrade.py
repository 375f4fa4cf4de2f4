"""Writes the folder of `first_version` as it is once raised to the second, with its view not yet rebuilt.

`DELTRIE_TEST_BINARY` must be 7f0a0307.
"""

import tarfile
import tempfile
from pathlib import Path

from . import first_version, unpack

ARCHIVE = Path(__file__).with_name("mid-upgrade.tar.xz")

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        folder, _ = unpack(first_version.ARCHIVE, Path(scratch))
        with first_version.running(folder) as node:
            while "raised the cluster's version" not in node.log():
                pass
        assert "rebuilt a view" not in node.log(), "it was killed too late; try again"
        with tarfile.open(ARCHIVE, "x:xz") as archive:
            archive.add(folder, "folder")
