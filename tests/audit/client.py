"""What all clients share: they know nodes only by address, pick them at random, and record every error."""

import contextlib
import json
import random
import re
import socket
import threading

import psycopg
import pyarrow as pa
import pyarrow.flight as flight

# Longer than any request may wait, so that a request which hangs is seen to.
PATIENT_S = 20
# Short enough to go to another node while the first attempt may still take effect.
HASTY_S = 3
FAILURES = (pa.ArrowException, psycopg.Error, OSError, EOFError)
STATUSES = "INVALID_ARGUMENT|NOT_FOUND|FAILED_PRECONDITION|RESOURCE_EXHAUSTED|ABORTED|UNAVAILABLE|OUT_OF_RANGE"
DISCONNECTED = "disconnected"


def status_of(error):
    """The node's own word for an error, or DISCONNECTED if the connection broke or the client gave up."""
    if isinstance(error, psycopg.Error):
        return error.sqlstate or (DISCONNECTED if isinstance(error, psycopg.OperationalError) else "unnamed")
    if named := re.search(rf"(?:^|message: )({STATUSES}): ", str(error)):
        return named[1]
    broken = (flight.FlightUnavailableError, flight.FlightTimedOutError, flight.FlightCancelledError, OSError)
    return DISCONNECTED if isinstance(error, broken) else "unnamed"


def rows_of(table):
    return list(zip(*(column.to_pylist() for column in table.columns)))


def ticket(**fields):
    return flight.Ticket(json.dumps(fields))


def hang_up(connection):
    """Ends a Postgres connection that another thread is waiting on."""
    with contextlib.suppress(*FAILURES), socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as twin:
        twin.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def deadline(seconds, give_up):
    timer = threading.Timer(seconds, give_up)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()


class Client(threading.Thread):
    """Calls `step` until `stopping` is set and nothing is left to do."""

    pause_s = 0.1

    def __init__(self, name, record, nodes, seed):
        super().__init__(name=name, daemon=True)
        self.record, self.nodes, self.random = record, nodes, random.Random(f"{seed} {name}")
        self.stopping, self.abandoned = threading.Event(), threading.Event()
        self.node = self.start_s = self.statement = None

    def run(self):
        try:
            while not self.abandoned.is_set() and (not self.stopping.is_set() or self.has_work()):
                self.node = self.choose_node()
                self.step()
                self.abandoned.wait(self.pause_s)
        except Exception as error:
            if not self.abandoned.is_set():
                self.record.add("error", self.name, action="run", status="client crashed", message=repr(error))
                raise

    def choose_node(self):
        return self.random.choice(self.nodes)

    def has_work(self):
        return False

    def patience_s(self):
        return self.random.choice([PATIENT_S, HASTY_S, HASTY_S])

    def begin(self):
        """Starts a wait, which the next event ends."""
        self.start_s = self.record.now()

    def note(self, kind, **fields):
        self.record.add(kind, self.name, **{"node": self.node, "start": self.start_s} | fields)

    @contextlib.contextmanager
    def attempt(self, action, **fields):
        """Records a failure instead of raising it. Its status is then in `self.failure`."""
        self.failure = self.statement = None
        self.begin()
        try:
            yield
        except FAILURES as error:
            self.failure = status_of(error)
            fields |= {"sql": self.statement} if self.statement else {}
            self.note("error", action=action, status=self.failure, message=str(error)[:400], **fields)

    def execute(self, connection, sql, patience_s=PATIENT_S):
        self.statement = sql
        self.begin()
        with deadline(patience_s, lambda: hang_up(connection)):
            cursor = connection.execute(sql)
        if self.record.now() - self.start_s > HASTY_S:
            self.note("waited", sql=sql)
        return cursor.fetchall() if cursor.description else None

    def ask_in_vain(self, sql, expected, **as_of):
        """A query that must not be answered."""
        with self.attempt("read", sql=sql, expected=expected), self.nodes.flight(self.node) as client:
            client.do_get(ticket(sql=sql, **as_of), self.nodes.call(self.patience_s())).read_all()
            self.note("accepted", expected=expected, sql=sql, **as_of)

    def ask(self, sql, meaning, patience_s=PATIENT_S, action="read", **as_of):
        """One query over Flight. Returns whether it was answered."""
        with self.attempt(action, sql=sql, **as_of), self.nodes.flight(self.node) as client:
            table = client.do_get(ticket(sql=sql, **as_of), self.nodes.call(patience_s)).read_all()
            time = int(table.schema.metadata[b"time"])
            self.note("answer", sql=sql, meaning=meaning, time=time, rows=rows_of(table), **as_of)
        return not self.failure
