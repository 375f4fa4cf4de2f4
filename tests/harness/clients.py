"""Producers, readers and subscribers over plain `pyarrow.flight`. They hide nothing of what is on the wire."""

import collections
import contextlib
import json
import re
import uuid

import pyarrow as pa
import pyarrow.flight as flight
import pytest


def rows_of(table):
    """A table or a batch as a list of tuples."""
    return list(zip(*(column.to_pylist() for column in table.columns)))


def read(node, sql, options=None, **ticket):
    """The time of a query's answer, and the answer."""
    with node.flight() as client:
        table = client.do_get(flight.Ticket(json.dumps({"sql": sql, **ticket})), options).read_all()
    return int(table.schema.metadata[b"time"]), table


@contextlib.contextmanager
def expect_status(name, *words):
    """Expects a Flight error whose message starts with the status `name` and holds all of `words`."""
    with pytest.raises(pa.ArrowException) as raised:
        yield
    message = str(raised.value)
    assert re.search(rf"(^|message: ){name}: ", message), message
    for word in words:
        assert word in message, message


class Producer:
    """One stream of a producer. It opens with the first batch, whose schema it keeps."""

    def __init__(self, node, table, name=None, options=None):
        self.client, self.table, self.name, self.options = node.flight(), table, name or uuid.uuid4().hex, options
        self.writer = self.acks = None

    def send(self, seq, batch):
        """`batch` is a record batch, or a dictionary of columns."""
        batch = batch if isinstance(batch, pa.RecordBatch) else pa.record_batch(batch)
        if not self.writer:
            command = flight.FlightDescriptor.for_command(json.dumps({"table": self.table, "producer": self.name}))
            self.writer, self.acks = self.client.do_put(command, batch.schema, self.options)
        self.writer.write_with_metadata(batch, json.dumps({"seq": seq}).encode())

    def ack(self):
        """The next acknowledgement. Raises the error if the stream has ended with one."""
        if (answer := self.acks.read()) is None:
            self.writer.close()
            raise EOFError("the stream ended with a batch unanswered, and no error")
        return json.loads(answer.to_pybytes())

    def write(self, seq, batch):
        self.send(seq, batch)
        return self.ack()

    def last_saved(self):
        action = flight.Action("producer", json.dumps({"producer": self.name}).encode())
        (answer,) = self.client.do_action(action, self.options)
        return json.loads(answer.body.to_pybytes())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with contextlib.suppress(pa.ArrowException, OSError):
            if self.writer:
                self.writer.close()
        self.client.close()


class Subscriber:
    """Follows a query, checks what is promised of each time, and keeps the sum of the changes in `contents`.

    `after` is a token, or a time that it vouches for.
    """

    def __init__(self, node, query, options=None, **ticket):
        self.token, after = None, ticket.get("after", 0)
        if isinstance(ticket.get("after"), int):
            ticket.setdefault("trust_time", True)
        self.client = node.flight()
        self.reader = self.client.do_get(flight.Ticket(json.dumps({"subscribe": query, **ticket})), options)
        self.time, self.contents = int(str(after).rpartition("-")[2]), collections.Counter()

    def next(self):
        """The changes of the next complete time, from row to count."""
        changes, time, complete = {}, None, False
        while not complete:
            batch, metadata = self.reader.read_chunk()
            metadata = json.loads(metadata.to_pybytes())
            assert time in (None, metadata["time"]), "a time began before the last was complete"
            time, complete = metadata["time"], metadata["complete"]
            assert batch.schema.field(-1).name == "_diff" and batch.schema.field(-1).type == pa.int64()
            for *row, diff in rows_of(batch):
                assert diff != 0 and tuple(row) not in changes, f"{row} at {time}"
                changes[tuple(row)] = diff
        assert time > self.time
        self.time, self.token = time, metadata.get("token")
        for row, diff in changes.items():
            self.contents[row] += diff
            if not self.contents[row]:
                del self.contents[row]
        return changes

    def through(self, time):
        while self.time < time:
            self.next()
        return dict(self.contents)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.reader.cancel()
        self.client.close()
