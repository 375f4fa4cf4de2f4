"""Writes the folders of a cluster of format 1 that was killed under load, and what it answered once restarted.

`DELTRIE_TEST_BINARY` must be the first release, and the one argument names the archive. The folders hold snapshots, a
hot key, a dropped table, and a snapshot of the consensus log. The last is of a node that had been evicted.
"""

import base64
import contextlib
import itertools
import json
import shutil
import sys
import tarfile
import tempfile
import threading
from pathlib import Path

import pyarrow as pa
from harness import Node, Ports, Producer, deltrie, eventually
from pyarrow.flight import FlightCallOptions

from . import DEFAULTS, EARLY_ROWS, LATE_ROWS, SCHEMA, answers

NODES = 4
QUERIES = [
    "SELECT * FROM kinds",
    "SELECT * FROM latest",
    "SELECT * FROM latest WHERE note = 'changed'",
    "SELECT * FROM notes",
    "SELECT * FROM prices",
    "SELECT * FROM dear",
    "SELECT * FROM days",
    'SELECT * FROM "Odd.name"',
    "SELECT depot, count(*), sum(id) FROM parcels GROUP BY depot",
    "SELECT count(*), count(DISTINCT seq), max(seq) FROM events",
]
FILE = "id,depot\n-1,1\n-2,2\n"


def clerks_producer(node):
    login = b"Basic " + base64.b64encode(b"clerk:her words")
    return Producer(node, "events", "till", FlightCallOptions(headers=[(b"authorization", login)]))


def events(seq):
    return {"seq": [seq] * 8, "part": list(range(8))}


@contextlib.contextmanager
def running(folders, ports, credentials):
    flags = ["--seeds", f"127.0.0.1:{ports[0]}", "--expect", NODES, "--copies", 3, "--workers", 1]
    nodes = [Node(port, it, [*flags, "--machine", it.name], credentials) for it, port in zip(folders, ports)]
    try:
        for node in nodes:
            node.start()
        eventually(lambda: all(node.status()["ready"] for node in nodes))
        yield nodes
    finally:
        for node in nodes:
            if node.process:
                node.pause()
        for node in nodes:
            node.kill()


def fill(nodes, scratch):
    node = nodes[0]
    for statements in (SCHEMA, EARLY_ROWS, DEFAULTS):
        node.sql(statements)
    node.sql("CREATE USER clerk PASSWORD 'her words'; GRANT WRITE TO clerk; CREATE USER guest PASSWORD 'his words'")
    node.sql("CREATE TABLE events (seq BIGINT, part BIGINT); CREATE INDEX ON events (part)")
    node.sql('CREATE TABLE "Odd.name" (wait INTERVAL, long TEXT)')
    node.sql("""INSERT INTO "Odd.name" VALUES ('1 month -3 days 0.5 s', repeat('long ', 99))""")
    node.sql("CREATE TABLE codes (id BIGINT, code TEXT)")
    login = b"Basic " + base64.b64encode(f"deltrie:{node.password()}".encode())
    with Producer(node, "codes", "coder", FlightCallOptions(headers=[(b"authorization", login)])) as producer:
        producer.write(1, {"id": [1, 2, 3], "code": ["fine", "n\0l", "owed"], "_diff": [1, 1, -1]})
    node.sql("CREATE TABLE parcels (id INTEGER NOT NULL, depot INTEGER NOT NULL) WITH (key = 'depot')")
    node.sql("INSERT INTO parcels SELECT id, 7 FROM generate_series(1, 40000) AS id")
    eventually(lambda: '"hot_keys": 1' in json.dumps(node.status()))
    (scratch / "parcels.csv").write_text(FILE)
    reach = ["--at", node.address, "--credentials", node.credentials]
    deltrie("load", scratch / "parcels.csv", "--table", "parcels", *reach).check_returncode()
    with node.connect() as db:
        db.execute("CREATE TABLE gone (id INTEGER PRIMARY KEY, filler TEXT)")
        for _ in range(2100):
            db.execute("INSERT INTO gone VALUES (1, '')")
        for _ in range(20):
            db.execute("INSERT INTO gone SELECT id, repeat(random()::text, 600) FROM generate_series(1, 99) AS id")
        db.execute("DROP TABLE gone")
    eventually(lambda: sum(path.stat().st_size for it in nodes for path in it.dir.glob("tables/*")) < 48 << 20, 120)
    assert all(any(it.dir.glob("tables/*.snapshot")) for it in nodes)
    for statement in ("CREATE TABLE gone (id INTEGER)", "INSERT INTO gone VALUES (1)", "DROP TABLE gone"):
        node.sql(statement)
    node.sql(LATE_ROWS)


def produce(node, acknowledged):
    with contextlib.suppress(pa.ArrowException, OSError, EOFError), clerks_producer(node) as producer:
        for seq in itertools.count(1):
            producer.send(seq, events(seq))
            if seq > 2:
                acknowledged.append(producer.ack()["seq"])


def write(scratch):
    ports = Ports()
    numbers = range(ports.first, ports.first + 4 * NODES, 4)
    credentials = scratch / "credentials"
    deltrie("credentials", "--dir", credentials).check_returncode()
    folders = [scratch / f"node-{index}" for index in range(NODES)]
    acknowledged = []
    with running(folders, numbers, credentials) as nodes:
        fill(nodes, scratch)
        producer = threading.Thread(target=produce, args=(nodes[0], acknowledged))
        producer.start()
        eventually(lambda: len(acknowledged) > 20)
        nodes[-1].kill()
        before = len(acknowledged)
        eventually(lambda: len(acknowledged) > before + 20)
    producer.join()
    copies = [shutil.copytree(folder, scratch / "copies" / folder.name) for folder in folders]
    with running(copies, numbers, credentials) as nodes, clerks_producer(nodes[0]) as till:
        record = {"answers": answers(nodes[0], QUERIES), "number": till.last_saved()["seq"]}
    assert record["number"] >= acknowledged[-1]
    (scratch / "record.json").write_text(json.dumps(record))
    return [*folders, scratch / "record.json"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        parts = write(Path(name))
        with tarfile.open(sys.argv[1], "x:xz") as archive:
            for part in parts:
                archive.add(part, part.name)
