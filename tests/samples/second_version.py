"""Writes what a secure cluster of three nodes leaves at the second version: folders, a backup and a dump.

`DELTRIE_TEST_BINARY` must be 7f0a0307. The nodes are killed, so some rows are in snapshots and some only in the log.
The credentials are kept too, since they seal a backup's users and secrets.
"""

import base64
import contextlib
import json
import shutil
import tarfile
import tempfile
from pathlib import Path

from harness import Node, Producer, deltrie, eventually
from pyarrow.flight import FlightCallOptions

from . import CHANGES, DEFAULTS, EARLY_ROWS, LATE_ROWS, OBJECT_PROBES, OBJECTS, PROBES, SCHEMA, answers, own_port

ARCHIVE = Path(__file__).with_name("second-version.tar.xz")
# A folder knows its node's address, so these can't be any free ports.
PORTS = [7320, 7324, 7328]
UPSTREAM_PORT = 7332
CLERK = {"user": "clerk", "password": "her words"}
FILE = "depot,weight\n" + "".join(f"{row % 3},{row}\n" for row in range(500))
BATCHES = 3
STATEMENTS = [
    "CREATE TABLE events (seq BIGINT, part BIGINT)",
    "CREATE TABLE parcels (depot INT, weight INT) WITH (key = 'depot', retain = '1 hour')",
    "CREATE MATERIALIZED VIEW loads AS SELECT depot, sum(weight), count(*) FROM parcels GROUP BY depot",
    "CREATE VIEW heavy AS SELECT * FROM loads WHERE sum > 41500",
    "CREATE TABLE altered (a INT, c INT DEFAULT 5); INSERT INTO altered (a) VALUES (1)",
    "ALTER TABLE altered ALTER c SET DEFAULT 6",
    "CREATE TABLE unaltered (a INT, c INT DEFAULT 6); INSERT INTO unaltered (a) VALUES (1), (2)",
    "CREATE TABLE owed (a INT); INSERT INTO owed (a, _diff) VALUES (1, -2), (2, 3)",
    "CREATE SEQUENCE tickets START 100 INCREMENT 5; CREATE SEQUENCE unused START 7",
    "CREATE TABLE queue (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, ticket BIGINT DEFAULT nextval('tickets'))",
    "INSERT INTO queue DEFAULT VALUES; INSERT INTO queue DEFAULT VALUES",
    "CREATE TABLE sessions (id INT, until TIMESTAMPTZ) WITH (expires_at = 'until')",
    "INSERT INTO sessions VALUES (1, '2200-01-01'), (2, NULL)",
    "CREATE MATERIALIZED VIEW open AS SELECT id FROM sessions WHERE now() < until",
    "CREATE TABLE tags (tag CITEXT CHECK (tag <> 'x'::text)); INSERT INTO tags VALUES ('X')",
    "CREATE TABLE pinned (tag CITEXT CHECK (tag <> 'x'::text)) WITH (version = '1')",
    "CREATE USER clerk PASSWORD 'her words'; GRANT SELECT ON loads TO clerk; GRANT SELECT, INSERT ON events TO clerk",
    f"CREATE SECRET upstream AS 'postgresql://hidden_name@127.0.0.1:{UPSTREAM_PORT}/shop?sslmode=disable'",
]
TABLES = "kinds latest notes events parcels loads heavy altered unaltered queue sessions open tags pinned"
QUERIES = [
    *(f"SELECT * FROM {table}" for table in TABLES.split()),
    "SELECT * FROM signed_rows('owed')",
    "SELECT * FROM latest WHERE note = 'changed'",
    "INSERT INTO queue DEFAULT VALUES RETURNING id > 2, ticket > 105, ticket % 5",
    "SELECT nextval('unused')",
    "INSERT INTO altered (a) VALUES (2) RETURNING c",
    "INSERT INTO unaltered (a, _diff) VALUES (1, -1)",
    "SELECT * FROM unaltered",
    "INSERT INTO tags VALUES ('X')",
    "INSERT INTO pinned VALUES ('X')",
    *PROBES,
    *OBJECT_PROBES,
]
CLERKS_QUERIES = ["SELECT * FROM loads", "SELECT * FROM parcels", "DELETE FROM latest", "CREATE TABLE mine (a INT)"]


def events(seq):
    return {"seq": [seq] * 8, "part": list(range(8))}


def producer(node, name, user="deltrie", password=None):
    login = b"Basic " + base64.b64encode(f"{user}:{password or node.password()}".encode())
    return Producer(node, "events", name, FlightCallOptions(headers=[(b"authorization", login)]))


def command(node, *arguments):
    return deltrie(*arguments, "--at", node.address, "--credentials", node.credentials)


@contextlib.contextmanager
def running(folder, credentials):
    flags = ["--seeds", ",".join(f"127.0.0.1:{port}" for port in PORTS), "--workers", 1]
    nodes = [
        Node(port, folder / f"node-{index}", [*flags, "--machine", f"m{index}"], credentials, expect=len(PORTS))
        for index, port in enumerate(PORTS)
    ]
    with own_port(PORTS[0]):
        try:
            for node in nodes:
                node.start()
            eventually(lambda: all(node.status()["ready"] for node in nodes))
            yield nodes
        finally:
            for node in nodes:
                node.kill()


def write(scratch):
    credentials = scratch / "credentials"
    deltrie("credentials", "--dir", credentials).check_returncode()
    (scratch / "folders").mkdir()
    (scratch / "parcels.csv").write_text(FILE)
    with running(scratch / "folders", credentials) as (node, *_):
        for statements in (SCHEMA, DEFAULTS, EARLY_ROWS, OBJECTS, *CHANGES, *STATEMENTS):
            node.sql(statements)
        command(node, "load", scratch / "parcels.csv", "--table", "parcels").check_returncode()
        with producer(node, "loader") as loader, producer(node, "till", **CLERK) as till:
            for seq in range(1, BATCHES + 1):
                written = loader.write(seq, events(seq))["time"]
            eventually(lambda: node.status()["checkpoint"] >= written, 600)
            for seq in range(1, BATCHES + 1):
                till.write(seq, events(seq))
        node.sql(LATE_ROWS)
        for way in ("backup", "dump"):
            command(node, way, scratch / way).check_returncode()
    for log in scratch.glob("folders/*.log"):
        log.unlink()
    with running(shutil.copytree(scratch / "folders", scratch / "copies"), credentials) as (node, *_):
        record = {"clerk": answers(node, CLERKS_QUERIES, **CLERK), "administrator": answers(node, QUERIES)}
    (scratch / "record.json").write_text(json.dumps(record))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        write(Path(name))
        with tarfile.open(ARCHIVE, "x:xz") as archive:
            for part in ("folders", "backup", "dump", "credentials", "parcels.csv", "record.json"):
                archive.add(Path(name, part), part)
