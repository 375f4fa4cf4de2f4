"""Makes messages.jsonl: what Debezium, with its default settings, says of before.sql and changes.sql.

Also makes edges.jsonl, with an event for each type and value in edges.tsv. A value that is an aggregate is long, and its event is
of an update that leaves it alone.

It needs Java, `pip install pydbzengine`, and the port of an empty PostgreSQL on loopback with `wal_level=logical`.
"""

import json
import os
import sys
from pathlib import Path

import psycopg
from pydbzengine import BasePythonChangeHandler, DebeziumJsonEngine

HERE = Path(__file__).parent
PORT = sys.argv[1]
upstream = psycopg.connect(host="127.0.0.1", port=PORT, user="postgres", autocommit=True)
messages = []
edges = [[*line.split("\t"), None] for line in (HERE / "edges.tsv").read_text().splitlines()]


class Handler(BasePythonChangeHandler):
    def handleJsonBatch(self, records):
        if not messages:
            for index, (kind, value, _) in enumerate(edges):
                rows = "FROM generate_series(1, 5000) i" if "_agg" in value else ""
                upstream.execute(f"CREATE TABLE edge_{index} (id int PRIMARY KEY, v {kind}, n int)")
                upstream.execute(f"INSERT INTO edge_{index} SELECT 1, {value} {rows}; UPDATE edge_{index} SET n = 1")
            for statement in (HERE / "changes.sql").read_text().split(";\n"):
                upstream.execute(statement)
        for record in records:
            if index := str(record.destination()).partition(".edge_")[2]:
                event = json.loads(str(record.value()))
                schema = {"fields": [it for it in event["schema"]["fields"] if it["field"] == "after"]}
                edges[int(index)][2] = {"schema": schema, "payload": {it: event["payload"][it] for it in ("op", "after")}}
                continue
            messages.append([None if part is None else str(part) for part in (record.key(), record.value())])
        if "the end" in (messages[-1][1] or ""):
            for name, lines in (("messages", messages), ("edges", edges)):
                (HERE / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
            os._exit(0)


upstream.execute((HERE / "table.sql").read_text() + (HERE / "before.sql").read_text())
settings = {
    "name": "capture",
    "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
    "offset.storage": "org.apache.kafka.connect.storage.MemoryOffsetBackingStore",
    "topic.prefix": "shop",
    "plugin.name": "pgoutput",
    "database.hostname": "127.0.0.1",
    "database.port": PORT,
    "database.user": "postgres",
    "database.password": "unused",
    "database.dbname": "postgres",
}
DebeziumJsonEngine(properties=settings, handler=Handler()).run()
