"""Writes a folder with two tables whose domains have the names of enums. Only the first one's rows are stored as the enum.

`DELTRIE_TEST_BINARY` must be a4d8d79.
"""

import tarfile
import tempfile
from pathlib import Path

from .first_version import running

ARCHIVE = Path(__file__).with_name("namesakes.tar.xz")
PORT = 7180
STATEMENTS = [
    "CREATE TYPE public.earlier AS ENUM ('7')",
    "CREATE SCHEMA shop",
    *(f"CREATE DOMAIN {name} AS INT" for name in ("earlier", "later")),
    "CREATE TABLE a (value earlier)",
    "CREATE TABLE b (value later)",
    *(f"INSERT INTO {table} VALUES ('7')" for table in "ab"),
    "CREATE TYPE public.later AS ENUM ('7')",
]

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        with running(Path(scratch, "folder"), PORT) as old, old.connect(options="-c search_path=shop") as db:
            for statement in STATEMENTS:
                db.execute(statement)
            print(db.execute("SELECT * FROM a, b").fetchall())
        with tarfile.open(ARCHIVE, "x:xz") as archive:
            archive.add(Path(scratch, "folder"), "folder")
