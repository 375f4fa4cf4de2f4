"""Writes the dump of two tables with one row each, of which only `altered` has had another default.

`DELTRIE_TEST_BINARY` must be a4d8d79.
"""

import tarfile
import tempfile
from pathlib import Path

from harness import deltrie

from .first_version import running

ARCHIVE = Path(__file__).with_name("altered-default.tar.xz")
STATEMENTS = [
    "CREATE TABLE altered (a INT, c INT DEFAULT 5)",
    "INSERT INTO altered (a) VALUES (1)",
    "ALTER TABLE altered ALTER c SET DEFAULT 6",
    "CREATE TABLE unaltered (a INT, c INT DEFAULT 6)",
    "INSERT INTO unaltered VALUES (1, 5)",
]

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        with running(Path(scratch, "folder")) as old:
            for statement in STATEMENTS:
                old.sql(statement)
            deltrie("dump", Path(scratch, "dump"), "--at", old.address).check_returncode()
        with tarfile.open(ARCHIVE, "x:xz") as archive:
            archive.add(Path(scratch, "dump"), "dump")
