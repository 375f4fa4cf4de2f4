"""Input that is small on the wire and huge in memory is taken or refused, and never takes a node past its limit."""

import contextlib
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.flight as flight
import pytest
from harness import Producer

LIMIT_MIB = 512
LONG = "x" * (1 << 20)
WIDE = f"({', '.join(f'c{n} DECIMAL(38, 0)' for n in range(1500))})"
# Ten bytes, for 990 digits before the point and 1,000 after it.
LONG_NUMERIC = struct.pack("!ihhhhh", 10, 1, 247, 0, 1000, 1)


@pytest.fixture
def node(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", f"{LIMIT_MIB}MiB"])[0]
    yield node
    assert node.sql("SELECT 1") == [(1,)]
    print("peak, MiB:", peak_mib := node.peak_memory_bytes() >> 20)
    assert peak_mib < LIMIT_MIB


def refusable():
    return contextlib.suppress(psycopg.errors.OutOfMemory, psycopg.errors.DataError, pa.ArrowException)


def one_run(rows, value):
    return pa.RunEndEncodedArray.from_arrays([rows], [value])


def one_view(rows):
    view = struct.pack("<i4sii", len(LONG), b"xxxx", 0, 0)
    return pa.Array.from_buffers(pa.string_view(), rows, [None, pa.py_buffer(view * rows), pa.py_buffer(LONG.encode())])


BATCHES = {
    "nulls": ("(a BIGINT, b BIGINT)", lambda: {"a": pa.nulls(33_000_000), "b": pa.nulls(33_000_000)}),
    "fewer nulls": ("(a BIGINT, b BIGINT)", lambda: {"a": pa.nulls(3_000_000), "b": pa.nulls(3_000_000)}),
    "a run of numbers": ("(a DECIMAL(38, 0))", lambda: {"a": one_run(60_000_000, 7)}),
    "a run of text": ("(a TEXT)", lambda: {"a": one_run(250, LONG)}),
    "a dictionary": ("(a TEXT)", lambda: {"a": pa.DictionaryArray.from_arrays([0] * 250, [LONG])}),
    "views": ("(a TEXT)", lambda: {"a": one_view(250)}),
    "a dictionary of views": ("(a TEXT)", lambda: {"a": pa.DictionaryArray.from_arrays([0], one_view(1000))}),
    "a dictionary of nulls": ("(a TEXT)", lambda: {"a": pa.DictionaryArray.from_arrays([0], pa.nulls(2**31))}),
    "bits": ("(a BOOLEAN)", lambda: {"a": np.ones(20_000_000, bool)}),
    "a long default": (f"(a BIGINT, b TEXT DEFAULT '{'x' * 10_000}')", lambda: {"a": range(100_000)}),
}


@pytest.mark.parametrize("kind", BATCHES)
def test_flight_batches_from_many_producers_at_once(node, kind):
    definition, columns = BATCHES[kind]
    node.sql(f"CREATE TABLE t {definition}")
    batch = pa.record_batch(columns())

    def send(_):
        with refusable(), Producer(node, "t") as producer:
            producer.write(1, batch)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(send, range(2)))


def test_a_batch_that_grows_and_fits_is_taken(node):
    node.sql("CREATE TABLE t (a BIGINT, b TEXT)")
    with Producer(node, "t") as producer:
        producer.write(1, {"a": pa.nulls(1_000_000), "b": one_run(1_000_000, "depot")})
    assert node.sql("SELECT count(*), count(a), min(b) FROM t") == [(1_000_000, 0, "depot")]


@pytest.mark.parametrize("codec", ["lz4", "zstd"])
def test_a_compressed_batch_is_taken(node, codec):
    node.sql("CREATE TABLE t (a TEXT)")
    options = flight.FlightCallOptions(write_options=pa.ipc.IpcWriteOptions(compression=codec))
    with Producer(node, "t", options=options) as producer:
        producer.write(1, {"a": [LONG] * 8})
    assert node.sql("SELECT sum(length(a)) FROM t") == [(8 * len(LONG),)]


@pytest.mark.parametrize(
    ("definition", "statement", "data"),
    [
        (WIDE, "COPY t (c0) FROM STDIN", b"1\n" * 100_000),
        (f"(a BIGINT, b TEXT DEFAULT '{'x' * 50_000}')", "COPY t (a) FROM STDIN", b"1\n" * 100_000),
        (
            WIDE,
            "COPY t FROM STDIN (FORMAT binary)",
            b"PGCOPY\n\xff\r\n\0" + bytes(8) + (struct.pack("!h", 1500) + LONG_NUMERIC * 1500) * 200,
        ),
    ],
    ids=["absent columns", "a long default", "long numerics"],
)
def test_copy(node, definition, statement, data):
    node.sql(f"CREATE TABLE t {definition}")
    with contextlib.closing(node.connect()) as db, refusable(), db.cursor().copy(statement) as copy:
        copy.write(data)


@pytest.mark.parametrize(
    ("statement", "value"),
    [
        ("SELECT 1 = ANY($1::bigint[])", "{" + "1," * 10_000_000 + "1}"),
        (f"SELECT greatest({', '.join(['$1::text'] * 200)})", LONG * 5),
    ],
    ids=["many items", "many uses"],
)
def test_parameters(node, statement, value):
    with contextlib.closing(node.connect()) as db, refusable():
        psycopg.RawCursor(db).execute(statement, [value])
