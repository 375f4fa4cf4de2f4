"""A producer that streams shares the beat's ticks, and its connection is read in bursts. Nothing else about it changes."""

import collections
import itertools
import json
import threading
import time

import pytest
from harness import Producer, eventually, expect_status
from harness.users import as_user, secure  # noqa: F401
from pyarrow import flight

PERIOD_S = 0.02
# By then it has been tried, and found not to wait.
SETTLED_S = 5


class Stream:
    """Sends a row every `PERIOD_S` whatever the answers do, and gathers those on another thread."""

    def __init__(self, node, name, options=None):
        self.producer, self.sent, self.acks, self.error = Producer(node, "t", name, options), 0, [], None
        self.send()
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        try:
            while (answer := self.producer.acks.read()) is not None:
                self.acks.append(json.loads(answer.to_pybytes()))
        except flight.FlightError as error:
            self.error = error

    def send(self, rows=1):
        self.sent += 1
        self.producer.send(self.sent, {"a": [self.sent] * rows})

    def go_on(self, seconds):
        for _ in range(int(seconds / PERIOD_S)):
            self.send()
            time.sleep(PERIOD_S)

    def wait(self):
        eventually(lambda: len(self.acks) == self.sent)
        assert [ack["seq"] for ack in self.acks] == list(range(1, self.sent + 1))


@pytest.fixture
def stream(cluster, db, request):
    db.execute("CREATE TABLE t (a BIGINT)")
    stream = Stream(cluster[1], request.node.name)
    with stream.producer:
        stream.go_on(SETTLED_S)
        yield stream
        stream.producer.writer.done_writing()
        stream.reader.join()


def test_a_stream_comes_to_share_ticks_and_its_last_batches_are_answered(stream, db):
    def shares_six_ticks_in_a_row():
        stream.go_on(0.5)
        batches = collections.Counter(ack["time"] for ack in stream.acks).values()
        return any(is_shared and len(list(run)) >= 6 for is_shared, run in itertools.groupby(n >= 5 for n in batches))

    eventually(shares_six_ticks_in_a_row)
    stream.wait()
    assert db.execute("SELECT count(*), max(a) FROM t").fetchone() == (stream.sent, stream.sent)


def test_a_stream_may_send_a_batch_of_many_windows_and_may_begin_to_wait(stream, db):
    stream.send(rows=1_000_000)
    stream.go_on(3)
    for _ in range(10):
        stream.send()
        stream.wait()
    assert db.execute("SELECT count(*) FROM t").fetchone() == (stream.sent + 999_999,)


def test_a_streams_connection_also_serves_reads_that_see_what_was_acknowledged(stream):
    for _ in range(5):
        acknowledged = len(stream.acks)
        ticket = flight.Ticket(json.dumps({"sql": "SELECT count(*) AS n FROM t"}))
        assert acknowledged <= stream.producer.client.do_get(ticket).read_all()["n"][0].as_py() <= stream.sent
        stream.go_on(0.2)
    stream.wait()


def test_a_stream_over_tls_is_answered_in_full(secure):  # noqa: F811
    stream = Stream(secure[1], "encrypted", as_user("writer"))
    with stream.producer:
        stream.go_on(SETTLED_S + 1)
        stream.send(rows=20_000)
        stream.go_on(1)
        stream.wait()
        stream.producer.writer.done_writing()
        stream.reader.join()
    assert secure[0].sql("SELECT count(*) FROM t") == [(stream.sent + 19_999,)]


def test_a_gap_in_a_stream_is_refused_after_all_before_it_is_answered(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT)")
    with Producer(cluster[1], "t") as producer:
        for seq in range(1, 300):
            producer.send(seq, {"a": [seq]})
            time.sleep(PERIOD_S)
        producer.send(301, {"a": [0]})
        assert [producer.ack()["seq"] for _ in range(299)] == list(range(1, 300))
        with expect_status("FAILED_PRECONDITION", "expected number 300"):
            producer.ack()
