"""Clients that write. A producer sends each batch until it is acknowledged, so at the end none is in doubt."""

import collections
import contextlib
import json

import pyarrow.flight as flight

from . import workload
from .client import DISCONNECTED, FAILURES, PATIENT_S, Client, deadline, hang_up
from .liveness import SERVICE_S

STREAM_S = 2
WINDOW = 4
# Of the 1,024 batches that a cluster remembers, some may be saved and not yet acknowledged.
REMEMBERED = 1000


def write(writer, seq, batch):
    writer.write_with_metadata(batch, json.dumps({"seq": seq}).encode())


class Producer(Client):
    """Keeps a stream for a few seconds, then moves to another node, often with replies unread."""

    pause_s = 0.05

    def __init__(self, name, record, nodes, seed, table, batches, gap_s):
        super().__init__(name, record, nodes, seed)
        self.table, self.batches, self.gap_s, self.offered = table, batches, gap_s, 0
        self.name_on_wire = name
        self.seq, self.unanswered, self.answered = 0, collections.deque(), collections.deque(maxlen=WINDOW)
        self.remembered = collections.deque(maxlen=WINDOW if self.table in workload.LOT_TABLES else REMEMBERED)

    def has_work(self):
        return bool(self.unanswered)

    def step(self):
        if not self.unanswered:
            self.draw()
        if self.table == "entries" and self.random.random() < 0.3:
            self.send_bad_batch()
        if self.random.random() < 0.3:
            self.ask_what_is_saved()
        with self.attempt("write"), self.stream(STREAM_S + self.patience_s()) as (writer, acks):
            until = self.record.now() + STREAM_S
            # Batches that were acknowledged are sent again too, as if the replies had been lost.
            repeats = list(self.answered) if self.random.random() < 0.3 else []
            if self.remembered and self.random.random() < 0.2:
                repeats.insert(0, self.remembered[0])
            self.exchange(writer, acks, repeats + list(self.unanswered))
            while self.record.now() < until and not self.stopping.is_set():
                count = self.random.choice([1, 1, WINDOW])
                self.stopping.wait(count * self.gap_s * self.random.uniform(0.5, 1.5))
                self.exchange(writer, acks, [self.draw() for _ in range(count)])
            if not self.stopping.is_set() and self.random.random() < 0.5:
                self.put(writer, *self.draw())

    def ask_what_is_saved(self):
        question = flight.Action("producer", json.dumps({"producer": self.name_on_wire}).encode())
        with self.attempt("read"), self.nodes.flight(self.node) as client:
            (reply,) = client.do_action(question, self.nodes.call(self.patience_s()))
            self.note("saved", reply=json.loads(reply.body.to_pybytes()))

    def draw(self):
        rows, batch = next(self.batches)
        self.seq += 1
        self.record.add("sent", self.name, table=self.table, seq=self.seq, rows=rows, updates=len(batch))
        self.unanswered.append((self.seq, batch))
        return self.unanswered[-1]

    @contextlib.contextmanager
    def stream(self, seconds, producer=None):
        command = json.dumps({"table": self.table, "producer": producer or self.name_on_wire})
        with self.nodes.flight(self.node) as client:
            options = self.nodes.call(seconds)
            _, example = (self.unanswered or self.answered)[0]
            writer, acks = client.do_put(flight.FlightDescriptor.for_command(command), example.schema, options)
            try:
                yield writer, acks
            finally:
                with contextlib.suppress(*FAILURES):
                    writer.close()

    def put(self, writer, seq, batch):
        self.offered = max(self.offered, seq)
        write(writer, seq, batch)

    def take_ack(self, writer, acks):
        if (reply := acks.read()) is None:
            writer.close()
            raise EOFError("the stream ended with a batch unanswered, and no error")
        return json.loads(reply.to_pybytes())

    def exchange(self, writer, acks, batches):
        self.begin()
        sent_s = self.start_s
        offered = self.offered
        for seq, batch in batches:
            self.put(writer, seq, batch)
        for seq, _ in batches:
            self.note("ack", expected=seq, sent=sent_s, first=seq > offered, **self.take_ack(writer, acks))
            self.begin()
            if self.unanswered and self.unanswered[0][0] == seq:
                self.remembered.append(self.unanswered[0])
                self.answered.append(self.unanswered.popleft())

    def send_bad_batch(self):
        """A good row that would show, in a batch that must be refused: for its other row, or for its number."""
        good, bad = (99, 0, 1, 1, 1), (None, 0, 1, 1, 1)
        # The least gap is left by a producer that never sends number 1. Ours could fill it before the batch arrives.
        numbers = [(self.name, self.seq + 2000), (f"{self.name} without a first", 2)]
        if self.answered:
            numbers += [(self.name, self.answered[-1][0]), (self.name, 1)]
        cases = [("FAILED_PRECONDITION", *number, [good]) for number in numbers]
        # A number that is in doubt may have been used, and could be refused for that as well as for the row.
        due = self.unanswered[0][0]
        unused = (f"{self.name} without a first", 1) if due <= self.offered else (self.name, due)
        cases += [("INVALID_ARGUMENT", *unused, [good, bad])] * 2
        expected, producer, seq, rows = self.random.choice(cases)
        with self.attempt("bad write", expected=expected), self.stream(self.patience_s(), producer) as (writer, acks):
            write(writer, seq, workload.arrow(self.table, rows))
            self.note("accepted", expected=expected, reply=self.take_ack(writer, acks))


class Glutton(Producer):
    """Inserts as fast as it can, until it is refused for want of memory."""

    def __init__(self, name, record, nodes, seed):
        super().__init__(name, record, nodes, seed, "stuffing", workload.stuffing(1), 0)

    def note(self, kind, **fields):
        super().note(kind, **fields)
        if fields.get("status") == "RESOURCE_EXHAUSTED" and "memory" in fields["message"]:
            self.stopping.set()


class Dieter(Producer):
    """Deletes all that a glutton has inserted, which must go on while inserts are refused."""

    def __init__(self, name, record, nodes, seed, glutton):
        super().__init__(name, record, nodes, seed, "stuffing", workload.stuffing(-1), 0)
        self.glutton = glutton
        self.stopping.set()

    def has_work(self):
        return bool(self.unanswered) or self.seq < self.glutton.seq

    def step(self):
        while len(self.unanswered) < WINDOW and self.seq < self.glutton.seq - len(self.glutton.unanswered):
            self.draw()
        if self.unanswered:
            with self.attempt("delete"), self.stream(PATIENT_S) as (writer, acks):
                self.exchange(writer, acks, list(self.unanswered))


class Teller(Client):
    """Runs transactions over three tables. One that is in doubt is never run again."""

    pause_s = 0.4

    def __init__(self, name, record, nodes, seed, receipts):
        super().__init__(name, record, nodes, seed)
        self.receipts = receipts

    def step(self):
        receipt, start = next(self.receipts), self.record.now()
        statements, outcome = workload.transfer(self.random, receipt), "refused"
        last = "ROLLBACK" if self.random.random() < 0.1 else "COMMIT"
        with self.attempt("transaction"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            for statement in ["BEGIN", *statements[:-1]]:
                self.execute(connection, statement)
            if receipt % 3:
                self.execute(connection, statements[-1])
            else:
                self.copy(connection, receipt)
            outcome = "in doubt" if last == "COMMIT" else "refused"
            self.execute(connection, last)
            outcome = "committed" if last == "COMMIT" else "refused"
        if self.failure not in (None, DISCONNECTED, "40003"):
            outcome = "refused"
        self.record.add("transaction", self.name, start=start, receipt=receipt, statements=statements, outcome=outcome)

    def copy(self, connection, receipt):
        self.begin()
        with deadline(PATIENT_S, lambda: hang_up(connection)):
            with connection.cursor().copy("COPY receipts FROM STDIN") as rows:
                rows.write_row([receipt])


class Administrator(Client):
    """Sends each statement until it is confirmed. It does not hang up on a paused node, which might run it later."""

    def __init__(self, name, record, nodes, seed, tables):
        """`tables` is a lock that keeps changes of tables apart from dumps, which they would end."""
        super().__init__(name, record, nodes, seed)
        self.tables = tables

    def insist(self, sql):
        """Says whether it was confirmed before the client was stopped."""
        while not self.stopping.wait(0.2):
            self.node = self.choose_node()
            with self.attempt("transaction", sql=sql), contextlib.closing(self.nodes.postgres(self.node)) as connection:
                self.execute(connection, sql, SERVICE_S)
                return True
        return False

    def change_tables(self, sql):
        with self.tables:
            is_confirmed = self.insist(sql)
        # The lock is not fair, so this gives the others their turn.
        self.stopping.wait(0.05)
        return is_confirmed


class Builder(Client):
    """Creates an index and a view, reads the view from several nodes, drops both, and sees that the view is gone."""

    pause_s = 1.0

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.number, self.undropped, self.created = 0, [], None

    def has_work(self):
        return bool(self.undropped)

    def drop_all(self):
        """Says whether it could."""
        while self.undropped:
            if not self.alter("DROP {} IF EXISTS {}".format(*self.undropped[-1])):
                return False
            self.undropped.pop()
        return True

    def step(self):
        if not self.drop_all() or self.stopping.is_set():
            return
        if self.created:
            self.node = self.choose_node()
            self.ask_in_vain(f"SELECT * FROM {self.created}", "NOT_FOUND")
        self.number += 1
        name, query = f"new_{self.number}", workload.new_view(self.number)
        if self.number % 3 == 0:
            self.undropped.append(("INDEX", f"{name}_index"))
            self.alter(f"CREATE INDEX {name}_index ON {workload.new_index(self.number)}")
        self.undropped.append(("MATERIALIZED VIEW", name))
        if self.alter(f"CREATE MATERIALIZED VIEW {name} AS {query}"):
            self.created = name
            for _ in range(4):
                self.node = self.choose_node()
                self.ask(f"SELECT * FROM {name}", query, self.patience_s())
                self.stopping.wait(0.2)

    def alter(self, sql):
        with self.attempt("alter", sql=sql), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            self.execute(connection, sql)
        return not self.failure
