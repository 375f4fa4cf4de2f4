"""A node's folder, its dump and its backup, for each format that a release has had.

`python -m samples` adds those of the current format. It replaces none: a change that can't read them needs a new number.
Its arguments go to the node. Format 1 was written by f0d07c3, and format 2 by c356bd0. A later build added editions to that. Format 3 is that of a4d8d79 and 7f0a0307.
Format 4 is that of 8e0aceb0, whose released program wrote `format-4-released` and `backup-of-format-4`. `python -m samples.backup` adds a backup.
"""

import base64
import contextlib
import fcntl
import json
import os
import tarfile
from pathlib import Path

import psycopg
from harness import Node, Producer, deltrie
from pyarrow.flight import FlightCallOptions

ARCHIVES = sorted(Path(__file__).parent.glob("format-*.tar.xz"))
# Of format 2, by an unreleased build.
UNSTAMPED = Path(__file__).with_name("unstamped.tar.xz")
# The first is of a build before a4d8d79. The others are named by the format of their clusters' folders.
BACKUPS = sorted(Path(__file__).parent.glob("backup-*.tar.xz"))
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

# Definitions that lean on their release's defaults. The samples have them from format 2 on.
DEFAULTS = """
    CREATE TABLE prices (item TEXT PRIMARY KEY, price NUMERIC, rate DECIMAL(12, 4), at TIMESTAMPTZ);
    CREATE VIEW dear AS SELECT item, price * 2 AS doubled, price / 3 AS third FROM prices WHERE price > 1;
    CREATE MATERIALIZED VIEW days AS SELECT at::date AS day, sum(price) AS total, avg(rate) AS mean,
        max(rate::numeric) AS highest FROM prices GROUP BY 1;
    CREATE INDEX by_price ON prices (price);
    INSERT INTO prices VALUES ('pin', 0.1234567890123456789, 1.5, '2027-01-04 23:30+00'),
        ('pen', 12.5, 0.3333, '2027-01-04 01:00+00'), ('ink', 1000000, NULL, NULL)"""
# What format 3 has added. Earlier samples lack it.
OBJECTS = """
    CREATE SCHEMA shop;
    CREATE TYPE shop.stage AS ENUM ('new', 'sent', 'done');
    CREATE DOMAIN grams AS INTEGER CHECK (VALUE > 0);
    CREATE TABLE shop.orders (id SERIAL, stage shop.stage, weight grams, token UUID, price NUMERIC, ratio REAL, raw BYTEA,
        opens TIME, tags TEXT[], facts JSONB, host INET, mail CITEXT, spare INT, UNIQUE (token) NOT ENFORCED, CHECK (price >= 0));
    INSERT INTO shop.orders VALUES (DEFAULT, 'sent', 5, '123e4567-e89b-12d3-a456-426614174000', 1.50, 0.25, '\\x00ff',
        '09:30', '{a,NULL}', '{"k": [1]}', '10.0.0.1/8', 'Ann@Shop', 0);
    CREATE MATERIALIZED VIEW shop.stages AS SELECT stage, sum(price) AS price FROM shop.orders GROUP BY stage;
    CREATE VIEW shop.tags AS SELECT id, tags FROM shop.orders;
    CREATE INDEX ON shop.orders (lower(stage::text))"""
CHANGES = [
    "ALTER TABLE shop.orders ADD PRIMARY KEY (id), DROP COLUMN spare",
    "ALTER TABLE shop.orders RENAME price TO cost",
    "ALTER TABLE shop.orders ADD COLUMN twice NUMERIC GENERATED ALWAYS AS (2 * cost) STORED",
]
OBJECT_PROBES = [
    "SELECT * FROM shop.orders",
    "INSERT INTO shop.orders (stage, cost) VALUES ('sent', 2) RETURNING id, twice",
    "INSERT INTO shop.orders (cost) VALUES (-1)",
    "INSERT INTO shop.orders (weight) VALUES (0)",
    "SELECT * FROM shop.stages",
    "SELECT id FROM shop.orders WHERE stage < 'done' AND mail = 'ann@shop'",
    "SELECT * FROM shop.tags",
]
USER = "CREATE USER clerk PASSWORD 'never granted anything'"
# What the release that wrote a sample answered to these is kept with it.
PROBES = [
    "SELECT * FROM prices",
    "SELECT * FROM days",
    "INSERT INTO prices VALUES ('pen', 2.0000000000000000005, 7, '2027-01-05 00:00+00')",
    "INSERT INTO prices (item, price) VALUES ('moon', 1e35)",
    "INSERT INTO latest VALUES (2, 'again')",
    "SELECT * FROM prices",
    "SELECT item FROM prices WHERE price = 1000000",
    "SELECT * FROM dear",
    "SELECT * FROM days",
    "SELECT * FROM latest WHERE note = 'again'",
    "SELECT * FROM notes",
]
USERS_PROBES = ["SELECT count(*) FROM latest", "SELECT * FROM notes", "DELETE FROM latest", "CREATE TABLE mine (a INT)"]


def answers(node, statements, **login):
    """For each statement, its rows as text, its tag, or the code of its error."""

    def answer(statement):
        try:
            cursor = connection.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
        return sorted([*map(str, row)] for row in cursor) if cursor.description else cursor.statusmessage

    with node.connect(**login) as connection:
        return [[statement, answer(statement)] for statement in statements]


def behaviour(node):
    clerks = answers(node, USERS_PROBES, user="clerk", password="never granted anything")
    return {"clerk": clerks, "administrator": answers(node, PROBES)}


def objects_behave(node, folder):
    """Whether they do as in the release that wrote the sample, if that had any."""
    recorded = folder.with_name("objects.json")
    return not recorded.exists() or answers(node, OBJECT_PROBES) == json.loads(recorded.read_text())


@contextlib.contextmanager
def own_port(port):
    """Waits until no other test uses the sample that must run at `port`."""
    with open(f"/tmp/deltrie-test-ports-{os.getuid()}-{port}", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def lone_node(folder):
    credentials = folder.with_suffix(".credentials")
    deltrie("credentials", "--dir", credentials).check_returncode()
    return Node(PORT, folder, ["--seeds", f"127.0.0.1:{PORT}", "--copies", 1, "--workers", 2], credentials, expect=1)


def loader(node):
    login = b"Basic " + base64.b64encode(f"deltrie:{node.password()}".encode())
    return Producer(node, "latest", "loader", FlightCallOptions(headers=[(b"authorization", login)]))


def format_of(folder):
    return int((folder / "identity").read_text().split()[2])


def unpack(archive, into):
    with tarfile.open(archive) as files:
        files.extractall(into, filter="data")
    return into / "folder", into / "dump"
