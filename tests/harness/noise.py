"""Conversations on each port, and ways to damage them."""

import json
import struct

import pyarrow as pa


def postgres(tag, body=b""):
    return tag + struct.pack("!I", len(body) + 4) + body


def postgres_conversations():
    startup = postgres(b"", b"\0\3\0\0user\0deltrie\0\0")
    values = [b"\0\0\0\7", struct.pack("!6h", 2, 0, 0, 2, 1, 5000), b"depot", struct.pack("!q", 1 << 40)]
    row = b"\0\4" + b"".join(struct.pack("!I", len(value)) + value for value in values)
    run = postgres(b"B", b"\0\0\0\1\0\1" + row + b"\0\1\0\1") + postgres(b"D", b"P\0") + postgres(b"E", b"\0" * 5)
    types = struct.pack("!H4I", 4, 23, 1700, 25, 1184)
    yield startup + postgres(b"P", b"\0INSERT INTO noise VALUES ($1, $2, $3, $4)\0" + types) + run + postgres(b"S")
    yield startup + postgres(b"P", b"\0SELECT $1 + 1, $2 * $2, upper($3), $4\0" + types) + run + postgres(b"S")
    for format, data in [(b"binary", b"PGCOPY\n\xff\r\n" + b"\0" * 9 + row), (b"csv", b'1,1.5,"a""b",2027-01-04\n')]:
        copy = postgres(b"Q", b"COPY noise FROM STDIN (FORMAT %s)\0" % format)
        yield startup + copy + postgres(b"d", data) + postgres(b"c")
    for query in [
        b"SELECT substr(c, 1, 2), sum(b) / 3, max(d + INTERVAL '1 day') FROM noise WHERE a IN (1, 7) GROUP BY 1 LIMIT 9",
        b"SELECT c.oid::regclass, format_type(1700, 655366) FROM pg_class c WHERE relname ~ '^(n.*)$' ORDER BY 1",
        b"BEGIN; SET statement_timeout = '9s'; DECLARE c CURSOR FOR SELECT * FROM noise AS OF 17; FETCH 2 FROM c",
    ]:
        yield startup + postgres(b"Q", query + b"\0")
    first = b"n,,n=,r=nonce"
    yield (
        startup
        + postgres(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first)) + first)
        + postgres(b"p", b"c=biws,r=nonce,p=cHJvb2Y=")
    )


def field(number, data):
    def varint(value):
        return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + varint(value // 128)

    return varint(number << 3 | 2) + varint(len(data)) + data


def flight_call(method, messages):
    def frame(kind, flags, stream, body):
        return struct.pack("!I", len(body))[1:] + struct.pack("!BBI", kind, flags, stream) + body

    path = b"/arrow.flight.protocol.FlightService/" + method
    headers = {b":method": b"POST", b":scheme": b"http", b":path": path, b"content-type": b"application/grpc"}
    block = b"".join(b"\0" + bytes([len(name)]) + name + bytes([len(value)]) + value for name, value in headers.items())
    body = b"".join(struct.pack("!BI", 0, len(message)) + message for message in messages)
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(1, 4, 1, block) + frame(0, 1, 1, body)


def flight_conversations(producer):
    yield flight_call(b"DoGet", [field(1, b'{"sql": "SELECT count(*) FROM noise"}')])
    for text, codec in [(pa.string_view(), None), (pa.dictionary(pa.int8(), pa.string()), "lz4")]:
        columns = {"a": [1, None], "b": [1, 2], "c": pa.array(["x" * 20, None], text), "d": pa.nulls(2)}
        sink, batch = pa.BufferOutputStream(), pa.record_batch(columns)
        with pa.ipc.new_stream(sink, batch.schema, options=pa.ipc.IpcWriteOptions(compression=codec)) as writer:
            writer.write(batch)
        command = json.dumps({"table": "noise", "producer": producer}).encode()
        yield flight_call(
            b"DoPut",
            [field(1, b"\x08\x02" + field(2, command))]
            + [
                field(2, part.metadata.to_pybytes()) + field(3, b'{"seq": 1}') + field(1000, part.body.to_pybytes())
                for part in pa.ipc.MessageReader.open_stream(sink.getvalue())
            ],
        )


def damaged(conversation, chance):
    data = bytearray(conversation)
    for _ in range(chance.randint(1, 3)):
        # Damage near the start ends a conversation early, so most goes later.
        at = int(len(data) * chance.random() ** 0.5)
        patch = chance.choice([chance.randbytes(1), chance.randbytes(1), b"\0", b"9", b"\xff" * 4, b"\x7f\xff\xff\xff"])
        data[at : at + len(patch)] = patch
    return bytes(data) + chance.choice([b""] * 20 + [chance.randbytes(200_000)])
