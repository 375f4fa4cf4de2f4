"""Writes the folder, the backup and the dump of a cluster that has gone from the first version to the second.

`DELTRIE_TEST_BINARY` must be 7f0a0307. It acts as the first version for a moment after it has started on that one's folder.
"""

import tarfile
import tempfile
from pathlib import Path

from harness import deltrie, eventually

from . import first_version, unpack

ARCHIVE = Path(__file__).with_name("two-versions.tar.xz")
IN_FIRST = """
    CREATE TABLE altered (a INT, c INT DEFAULT 5); INSERT INTO altered (a) VALUES (1);
    ALTER TABLE altered ALTER c SET DEFAULT 6;
    CREATE TABLE unaltered (a INT, c INT DEFAULT 6); INSERT INTO unaltered (a) VALUES (1)"""
# The second version puts a date of the summer in the bucket of the day before.
IN_SECOND = """
    CREATE TABLE recorded (a INT, c INT DEFAULT 6); INSERT INTO recorded VALUES (1, 6), (2, 7);
    SET TIME ZONE 'America/Chicago';
    CREATE TABLE runs (day DATE, bucket TIMESTAMPTZ GENERATED ALWAYS AS (time_bucket('1 day', day)) STORED);
    CREATE TABLE late (day DATE CHECK (time_bucket('1 day', day) < day));
    CREATE TABLE days (day DATE);
    CREATE MATERIALIZED VIEW weeks AS SELECT time_bucket('7 days', day)::date::text AS week FROM days;
    INSERT INTO runs VALUES ('2031-07-07'), ('2031-07-08'); INSERT INTO late VALUES ('2031-07-07');
    INSERT INTO days VALUES ('2031-07-07')"""


def write(scratch):
    """Says whether it came in time."""
    with first_version.running(unpack(first_version.ARCHIVE, scratch / "first")[0]) as old:
        old.sql(IN_FIRST)
        if old.status()["version"] != 1:
            return False
        eventually(lambda: old.status()["version"] == 2)
        old.sql(IN_SECOND)
        for way in ("backup", "dump"):
            deltrie(way, scratch / way, "--at", old.address).check_returncode()
    with tarfile.open(ARCHIVE, "x:xz") as archive:
        for name in ("first/folder", "backup", "dump"):
            archive.add(scratch / name, Path(name).name)
    return True


if __name__ == "__main__":
    while True:
        with tempfile.TemporaryDirectory() as scratch:
            if write(Path(scratch)):
                break
