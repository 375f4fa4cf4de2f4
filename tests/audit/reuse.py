"""Clients that drop something and use its name again. Nothing of the old one may pass for the new one's.

A request that failed may still take effect, and would then hit the name's next use. So after one, they take a new name.
"""

import contextlib
import json

import pyarrow.flight as flight

from . import workload
from .client import PATIENT_S, ticket
from .writers import WINDOW, Administrator, Builder, Producer, write


class DroppedProducer(Producer):
    """Sends a few equal batches, drops itself, and starts again from number 1. Each life is a client in the record."""

    pause_s = 0.3

    def __init__(self, record, nodes, seed):
        super().__init__("dropped-producer-0", record, nodes, seed, "tally", workload.tally(None, None), 0)
        self.life = 0
        self.has_failed = False

    def step(self):
        if self.seq == 0:
            self.ask_what_is_saved()
            for _ in range(self.random.randint(1, WINDOW)):
                self.draw()
        elif self.unanswered:
            with self.attempt("write"), self.stream(PATIENT_S) as (writer, acks):
                self.exchange(writer, acks, list(self.unanswered))
            self.has_failed |= bool(self.failure)
        else:
            self.drop()

    def drop(self):
        with self.attempt("alter"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            self.execute(connection, f'DROP PRODUCER "{self.name_on_wire}"')
        self.life += 1
        self.name = f"dropped-producer-{self.life}"
        self.seq = self.offered = 0
        if self.failure or self.has_failed:
            self.name_on_wire = self.name
        self.has_failed = False


class Recreator(Builder):
    """Drops a view that retains its history, creates another of that name, and asks it for a time of the first."""

    view = "new_again_0"

    def step(self):
        before = self.record.time
        if not self.drop_all() or self.stopping.is_set():
            return
        self.number += 1
        query = workload.new_view(-self.number)
        self.undropped.append(("MATERIALIZED VIEW", self.view))
        if not self.alter(f"CREATE MATERIALIZED VIEW {self.view} WITH ({workload.RETAIN}) AS {query}"):
            return
        self.node = self.choose_node()
        self.ask_in_vain(f"SELECT * FROM {self.view}", "OUT_OF_RANGE", as_of=before)
        self.ask(f"SELECT * FROM {self.view}", query, self.patience_s())

    def alter(self, sql):
        if not (done := super().alter(sql)):
            self.view = f"new_again_{self.number + 1}"
        return done


class Remaker(Administrator):
    """Drops a table and creates it again, and then offers it the old one's batch and the old one's subscriber."""

    pause_s = 5
    number = 0

    def step(self):
        self.number += 1
        table = f"remade_{self.number}"
        create = f"CREATE TABLE IF NOT EXISTS {table} (mark INTEGER) WITH ({workload.RETAIN})"
        drop = f"DROP TABLE IF EXISTS {table}"
        if self.change_tables(create) and (ack := self.put(table)) and all(map(self.change_tables, [drop, create])):
            if self.put(table, expected="FAILED_PRECONDITION"):
                self.note("accepted", expected="a refusal of the old table's batch")
            self.resume_in_vain(f"SELECT * FROM {table}", ack["time"])
            self.ask(f"SELECT count(*) FROM {table}", "SELECT 0")
        self.change_tables(drop)

    def put(self, table, **expected):
        self.node = self.choose_node()
        command = flight.FlightDescriptor.for_command(json.dumps({"table": table, "producer": table}))
        _, batch = next(workload.tally(None, None))
        with self.attempt("write", **expected), self.nodes.flight(self.node) as client:
            writer, acks = client.do_put(command, batch.schema, self.nodes.call(PATIENT_S))
            with writer:
                write(writer, 1, batch)
                return (reply := acks.read()) and json.loads(reply.to_pybytes())

    def resume_in_vain(self, sql, after):
        with self.attempt("subscribe", after=after), self.nodes.flight(self.node) as client:
            stream = client.do_get(ticket(subscribe=sql, after=after, trust_time=True), self.nodes.call(PATIENT_S))
            stream.read_chunk()
            stream.cancel()
            self.note("accepted", expected="a refusal of the old table's subscriber")
