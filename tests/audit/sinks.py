"""Reads what sinks deliver. A table is recorded as a read of the past and a topic as a subscriber, and checked as those are."""

import collections
import contextlib

import psycopg

from . import alters, workload
from .client import Client

# From each relation that goes to Kafka to its meaning.
INTO_KAFKA = {"entries": "SELECT * FROM entries", "replaced": alters.MEANING}
DESTINATION = "CREATE TABLE balances (account INTEGER UNIQUE, n BIGINT, total BIGINT)"


def definitions(url, topics):
    yield f"CREATE SINK balances_out FROM balances INTO POSTGRES (connection = '{url}', table = 'balances', key = 'account')"
    for relation, topic in topics.items():
        yield f"CREATE SINK {relation}_out FROM {relation} INTO KAFKA ({topic.options}, format = 'json')"


class DestinationReader(Client):
    def __init__(self, name, record, nodes, seed, url, table="balances", meaning=workload.VIEWS["balances"]):
        super().__init__(name, record, nodes, seed)
        self.url, self.table, self.meaning = url, table, meaning
        self.time = 0

    def step(self):
        with (
            contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable),
            psycopg.connect(self.url, autocommit=True) as connection,
        ):
            self.look(connection)
            while not self.stopping.wait(0.2):
                self.look(connection)

    def look(self, connection):
        rows = connection.execute(f"SELECT time, b.* FROM deltrie_sinks LEFT JOIN {self.table} b ON true").fetchall()
        if rows and rows[0][0]:
            self.time = rows[0][0]
            rows = [(key, n, total) for _, key, n, total in rows if n is not None]
            read = {"sql": "the sink's table", "meaning": self.meaning, "start": self.record.now()}
            self.record.add("answer", self.name, **read, time=self.time, as_of=self.time, rows=rows, sink=True)


def record_topic(record, relation, topic, created_s):
    """Each time up to the last in the progress topic. One that is not in it, or is there twice, is recorded so."""
    progress = [(each["time"], each["messages"]) for each in topic.progress().values()]
    rows = collections.defaultdict(list)
    for change in topic.values():
        if change["time"] <= progress[-1][0]:
            rows[change["time"]].append((*change["row"].values(), change["diff"]))
    progress += [(time, None) for time in sorted(rows.keys() - dict(progress).keys())]
    for index, (time, announced) in enumerate(progress):
        fields = {"time": time, "labels": [time], "rows": rows[time], "snapshot": index == 0, "announced": announced}
        record.add("changes", f"topic-of-{relation}", start=created_s, meaning=INTO_KAFKA[relation], **fields)


def sinks_say_how_far_they_are(history):
    """A table never goes back, and a progress topic has the number of each time's messages."""
    latest = collections.Counter()
    for event in history.of("answer", "changes"):
        if "sink" in event:
            if event["time"] < latest[event["client"]]:
                yield event, f"the table had been at {latest[event['client']]}"
            latest[event["client"]] = event["time"]
        if event.get("announced", len(event["rows"])) != len(event["rows"]):
            yield event, f"the topic has {len(event['rows'])} messages of that time"


CHECKS = [sinks_say_how_far_they_are]
