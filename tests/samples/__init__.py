"""A node's folder and its dump, for each format that a release has had.

`python -m samples` adds those of the current format. It replaces none: a change that can't read them needs a new number.
"""

import tarfile
from pathlib import Path

from harness import Node

ARCHIVES = sorted(Path(__file__).parent.glob("format-*.tar.xz"))
# A folder knows its node's address, so this can't be any free port.
PORT = 7390

SCHEMA = """
    CREATE TABLE kinds (b BOOLEAN, s SMALLINT, i INTEGER, n BIGINT, d DECIMAL(38, 9), f DOUBLE PRECISION, t TEXT,
        day DATE, at TIMESTAMP, atz TIMESTAMPTZ) WITH (key = 't');
    CREATE TABLE latest (id BIGINT PRIMARY KEY, note TEXT NOT NULL);
    CREATE INDEX by_note ON latest (note);
    CREATE MATERIALIZED VIEW notes AS SELECT note, count(*) AS count, max(id) AS last FROM latest GROUP BY note"""
# These reach a checkpoint, and the later ones only the log.
EARLY_ROWS = """
    INSERT INTO kinds VALUES
        (true, -32768, 2147483647, -9223372036854775808, 12345678901234567890123456789.123456789, 0.1, 'é',
            '0001-01-01', '2027-01-04 09:30:00.000001', '1969-12-31 23:59:59.999999+00'),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
    INSERT INTO latest SELECT id, 'note ' || id % 7 FROM generate_series(1, 2000) AS id"""
LATE_ROWS = """
    INSERT INTO kinds (t, i, _diff) VALUES ('twice', 5, 2);
    UPDATE latest SET note = 'changed' WHERE id = 1;
    DELETE FROM latest WHERE id > 1990"""


def lone_node(folder):
    return Node(PORT, folder, ["--seeds", f"127.0.0.1:{PORT}", "--copies", 1, "--workers", 2], expect=1)


def format_of(folder):
    return int((folder / "identity").read_text().split()[2])


def unpack(archive, into):
    with tarfile.open(archive) as files:
        files.extractall(into, filter="data")
    return into / "folder", into / "dump"
