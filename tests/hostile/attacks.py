"""The ways in which a hostile user sends its work. Each ends in an answer or a refusal, or by the user's leaving."""

import base64
import contextlib
import json
import select
import time

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.flight as flight
from harness import Producer

from .statements import listed, size

TABLES = "CREATE TABLE scratch (a BIGINT, s TEXT); CREATE TABLE keyed (a BIGINT PRIMARY KEY, s TEXT)"
PASSWORD = "hostile"
# How long a user lets one statement run.
PATIENCE_S = 2
# An answer is read only so far. The client's memory is not what is being tried.
MAX_ANSWER_BYTES = 64 << 20


class User:
    def __init__(self, name, node, draw):
        self.name, self.node, self.draw = name, node, draw

    def connect(self):
        password = self.node.password() if self.name == "deltrie" else PASSWORD
        options = f"-c statement_timeout={1000 * PATIENCE_S}"
        return contextlib.closing(self.node.connect(user=self.name, password=password, options=options))

    def flight_options(self, **more):
        login = base64.b64encode(f"{self.name}:{PASSWORD}".encode())
        return flight.FlightCallOptions(headers=[(b"authorization", b"Basic " + login)], **more)


def drain(connection, text):
    """Runs `text`, and keeps none of its rows."""
    wire = connection.pgconn
    wire.send_query(text.encode())
    wire.set_single_row_mode()
    wire.nonblocking = 0
    wire.flush()
    read_bytes = 0
    while read_bytes < MAX_ANSWER_BYTES:
        while wire.is_busy():
            select.select([wire.socket], [], [])
            wire.consume_input()
        if (result := wire.get_result()) is None:
            return
        if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
            raise psycopg.errors.error_from_result(result)
        if result.ntuples:
            read_bytes += 1000 + sum(len(result.get_value(0, column) or b"") for column in range(result.nfields))


def send(connection, text):
    connection.pgconn.send_query(text.encode())
    connection.pgconn.nonblocking = 0
    connection.pgconn.flush()


def run(user, query):
    with user.connect() as connection:
        drain(connection, query)


def explain(user, query):
    run(user, user.draw.choice(["EXPLAIN ", "EXPLAIN CREATE MATERIALIZED VIEW v AS "]) + query)


def cancel(user, query):
    with user.connect() as connection:
        connection.execute("SET statement_timeout = 0")
        send(connection, query)
        time.sleep(user.draw.uniform(0, 0.5))
        connection.cancel_safe()


def leave(user, query):
    with user.connect() as connection:
        connection.execute("SET statement_timeout = 0")
        send(connection, user.draw.choice(["{0}", "SUBSCRIBE ({0})", "COPY ({0}) TO STDOUT"]).format(query))
        time.sleep(user.draw.uniform(0, PATIENCE_S))


def crowd(user, query):
    """Many connections send it at once, and none reads."""
    with contextlib.ExitStack() as stack:
        count = min(size(user.draw, 200), MAX_ANSWER_BYTES // len(query))
        for connection in [stack.enter_context(user.connect()) for _ in range(count)]:
            send(connection, query)
        time.sleep(PATIENCE_S)


def hoard(user, query):
    """Keeps it prepared, or open as cursors, many times over."""
    with user.connect() as connection:
        connection.execute("BEGIN")
        end = time.monotonic() + PATIENCE_S
        as_cursors = user.draw.random() < 0.5
        for number in range(10_000):
            if as_cursors:
                drain(connection, f"DECLARE c{number} CURSOR FOR {query}; FETCH 1 FROM c{number}")
            elif (result := connection.pgconn.prepare(b"p%d" % number, query.encode())).error_message:
                raise psycopg.errors.error_from_result(result)
            if time.monotonic() > end:
                break


def fetch(user, query):
    ticket = flight.Ticket(json.dumps({user.draw.choice(["sql", "sql", "subscribe"]): query}))
    with user.node.flight() as client:
        read_bytes = 0
        for chunk in client.do_get(ticket, user.flight_options(timeout=PATIENCE_S)):
            if (read_bytes := read_bytes + chunk.data.nbytes) > MAX_ANSWER_BYTES:
                break


def write(user, query):
    """What it writes is rolled back. A node that is full of stored rows slows all writes, as it should."""
    statement = user.draw.choice(
        [
            "INSERT INTO scratch SELECT 1, repeat('x', 100) FROM ({0}) q",
            "INSERT INTO keyed SELECT row_number() OVER (), 'x' FROM ({0}) q ON CONFLICT (a) DO UPDATE SET s = 'y'",
            "UPDATE scratch SET s = repeat(s, 99999) WHERE EXISTS ({0})",
            "DELETE FROM keyed WHERE a < (SELECT count(*) FROM ({0}) q)",
        ]
    )
    run(user, f"BEGIN; {statement.format(query)}; ROLLBACK")


def write_huge(user, _):
    draw = user.draw
    rows = listed(size(draw, 300_000), draw.choice(["(#, 'x')", "(# + 1, upper('x'))"]))
    with user.connect() as connection:
        connection.execute("BEGIN")
        match draw.randrange(4):
            case 0:
                drain(connection, f"INSERT INTO scratch VALUES {rows}")
            case 1:
                series = f"generate_series(1, {size(draw, 10**9)})"
                drain(connection, f"INSERT INTO scratch SELECT g, repeat('x', {size(draw, 10**7)}) FROM {series} g")
            case 2:
                uses = listed(size(draw, 3000), "(#, %(text)s)")
                connection.execute(f"INSERT INTO scratch VALUES {uses}", {"text": "x" * size(draw, 50_000_000)})
            case 3:
                line = b"1\t" + b"x" * size(draw, 30_000_000) + draw.choice([b"\n", b""])
                with connection.cursor().copy("COPY scratch FROM STDIN") as copy:
                    for _ in range(min(20_000, 300_000_000 // len(line))):
                        copy.write(line)


def put_batch(user, _):
    """Each row comes with its retraction, so nothing stays stored."""
    draw = user.draw
    rows = 2 * size(draw, 2_000_000)
    spelled = pa.DictionaryArray.from_arrays(np.zeros(rows, "i4"), ["x" * size(draw, 1_000_000)])
    texts = draw.choice([spelled, pa.nulls(rows), pa.repeat("x" * size(draw, 60_000_000 // rows + 1), rows)])
    columns = {"a": np.arange(rows) // 2, "s": texts, "_diff": np.resize([1, -1], rows) * size(draw, 2**62)}
    if draw.random() < 0.2:
        columns = {name: pa.nulls(30_000_000) for name in ["a", "s", "_diff"]}
    if draw.random() < 0.1:
        columns = {f"c{n}": [1] for n in range(size(draw, 50_000))}
    compression = pa.ipc.IpcWriteOptions(compression=draw.choice([None, "zstd", "lz4"]))
    with Producer(user.node, "scratch", "hostile", user.flight_options(write_options=compression)) as producer:
        producer.write(producer.last_saved()["seq"] + 1, columns)


def maintain(user, query):
    """For an administrator. The view is dropped again, or else by the next."""
    name = f"hostile_{user.draw.randrange(2)}"
    try:
        run(user, f"CREATE MATERIALIZED VIEW {name} AS {query}")
    finally:
        user.node.sql(f"DROP MATERIALIZED VIEW IF EXISTS {name}")


BY_USER = {
    "reader": [run, run, run, run, explain, cancel, leave, crowd, hoard, fetch],
    "writer": [run, write, write, write_huge, put_batch],
    "deltrie": [maintain],
}
