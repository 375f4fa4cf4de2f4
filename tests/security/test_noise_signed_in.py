"""Nonsense from clients that have signed in, and from a peer with the cluster's certificate, ends no process.

Damage to bytes, as in `test_noise`, mostly stops at a password or a checksum. Here TLS, SCRAM, lengths and checksums
are right, and what they carry is not. DELTRIE_NOISE_SECONDS makes the test as long as one likes; `-s` prints its counts.
"""

import base64
import collections
import concurrent.futures
import contextlib
import functools
import hashlib
import hmac
import json
import os
import random
import re
import socket
import ssl
import struct
import time

import pytest
from harness import deltrie
from harness.noise import damaged, field, flight_conversations, postgres, postgres_conversations

SECONDS = int(os.environ.get("DELTRIE_NOISE_SECONDS", "6"))
CLIENTS = 6
USER, PASSWORD = b"noisy", b"noisy secret"
AUTHORIZATION = b"Basic " + base64.b64encode(USER + b":" + PASSWORD)
STATEMENTS = [
    "SELECT a, sum(b), max(c), count(DISTINCT d) FROM noise WHERE c LIKE 'd%' OR a IN (1, 7) GROUP BY 1 ORDER BY 2 LIMIT 9",
    "SELECT lpad(c, 9, 'x'), repeat(c, 2), substr(c, 2, 1), b / 3, d + INTERVAL '1 day', CAST(a AS TEXT) FROM noise LIMIT 5",
    "WITH x AS (SELECT a, rank() OVER (PARTITION BY c ORDER BY b) r FROM noise) SELECT * FROM x LEFT JOIN quiet USING (a)",
    "SELECT CASE WHEN a > 1 THEN round(b, 1) ELSE -b END FROM noise n WHERE EXISTS (SELECT 1 FROM quiet WHERE a = n.a)",
    "INSERT INTO noise VALUES (1, 2.5, 'depot', '2027-01-04 10:00:00+01'), (NULL, -1, '', now())",
    "BEGIN; UPDATE noise SET b = b + 1 WHERE a = 1; DELETE FROM noise WHERE a <> 2; COMMIT",
    "SUBSCRIBE (SELECT a + 1, upper(c) FROM noise WHERE b < 7) AFTER 17 WITH (trust_time)",
    "EXPLAIN SELECT * FROM totals UNION ALL SELECT a, 1 FROM quiet",
    "SELECT node, max(cpu_share), relname::regclass FROM system.workers, pg_class WHERE relname ~ '^n' GROUP BY 1, 3",
]
ODD_WORDS = (
    "NULL '' 0 -1 1e308 2147483647 9223372036854775807 'NaN' 'infinity' '9999999-01-01' $1 $65535 * ( ) , é".split()
)
WORDS = re.compile(r"'[^']*'|[\w.]+|<>|::|\S")


def odd_statement(chance):
    words = WORDS.findall(chance.choice(STATEMENTS))
    for _ in range(chance.randint(0, 3)):
        at, other = chance.randrange(len(words)), WORDS.findall(chance.choice(STATEMENTS))
        start = chance.randrange(len(other))
        literal = chance.choice([index for index, word in enumerate(words) if word[0] in "'0123456789"] or [at])
        match chance.randrange(8):
            case 0:
                words[at : at + 1] = other[start : start + chance.randint(1, 6)]
            case 1:
                words[at:at] = words[at : at + chance.randint(1, 4)] * chance.choice([1, 30, 3000])
            case _:
                words[literal] = chance.choice(ODD_WORDS)
    return " ".join(words).encode()


def oversized(chance):
    return chance.choice([b"\0", b"9", b"(", b"a,", b"'"]) * chance.choice([70_000, 70_000, 1 << 20, 5 << 20])


@functools.cache
def tls(credentials, as_peer):
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    if as_peer:
        context.load_cert_chain(credentials / "node.pem", credentials / "node.key")
    return context


def read_postgres(stream):
    tag, length = struct.unpack("!cI", stream.read(5))
    return tag, stream.read(length - 4)


def sign_in_with_scram(client):
    client.sendall(postgres(b"", b"\0\3\0\0user\0" + USER + b"\0\0"))
    client.sendall(postgres(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", 13) + b"n,,n=,r=nonce"))
    with client.makefile("rb") as stream:
        challenge = [read_postgres(stream) for _ in range(2)][1][1][4:]
        nonce, salt, rounds = (part[2:] for part in challenge.split(b","))
        key = hmac.digest(salted(salt, rounds), b"Client Key", "sha256")
        final = b"c=biws,r=" + nonce
        signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([b"n=,r=nonce", challenge, final]), "sha256")
        client.sendall(postgres(b"p", final + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))))
        while read_postgres(stream)[0] != b"Z":
            pass


@functools.cache
def salted(salt, rounds):
    return hashlib.pbkdf2_hmac("sha256", PASSWORD, base64.b64decode(salt), int(rounds))


def to_postgres(client, chance):
    sign_in_with_scram(client)
    if chance.random() < 0.02:
        body = oversized(chance)
        return (
            chance.choice([b"Q", b"P", b"B"])
            + struct.pack("!I", chance.choice([len(body) + 5, 1 << 26, 1 << 31]))
            + body
            + b"\0"
        )
    if chance.random() < 0.5:
        return postgres(b"Q", odd_statement(chance) + b"\0")
    real, messages = chance.choice(list(postgres_conversations())), []
    real = real[struct.unpack("!I", real[:4])[0] :]
    while real:
        end = 1 + struct.unpack("!I", real[1:5])[0]
        messages.append((real[:1], real[5:end]))
        real = real[end:]
    messages.insert(chance.randint(0, len(messages)), chance.choice(messages))
    return b"".join(postgres(tag, damaged(body, chance) if chance.random() < 0.3 else body) for tag, body in messages)


def to_flight(_, chance):
    def frame(kind, flags, body, stream=1):
        return struct.pack("!I", len(body))[1:] + struct.pack("!BBI", kind, flags, stream) + body

    method = chance.choice(
        [b"DoPut"] * 6 + [b"DoGet"] * 3 + [b"DoAction", b"Handshake", b"GetFlightInfo", b"ListFlights"]
    )
    if method == b"DoPut":
        real = chance.choice(list(flight_conversations(str(chance.random())))[1:])
        real, messages = real[real.index(b"application/grpc") + len(b"application/grpc") + 9 :], []
        while real:
            end = 5 + struct.unpack("!I", real[1:5])[0]
            messages.append(real[5:end])
            real = real[end:]
    else:
        times = {
            chance.choice(["as_of", "after", "other"]): chance.choice([0, 2**64 - 1, -1, int(time.time() * 1000) - 500])
        }
        ticket = json.dumps(
            {chance.choice(["sql", "sql", "subscribe"]): odd_statement(chance).decode(), **times}
        ).encode()
        query = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery") + field(
            2, field(1, odd_statement(chance))
        )
        other = {
            b"DoAction": field(1, b"producer") + field(2, b'{"producer": "a"}'),
            b"GetFlightInfo": b"\x08\x02" + field(2, query),
        }
        messages = [other.get(method, field(1, ticket))]
    messages = [damaged(message, chance) if chance.random() < 0.35 else message for message in messages]
    body = b"".join(struct.pack("!BI", 0, len(message)) + message for message in messages)
    if chance.random() < 0.02:
        body = struct.pack("!BI", 0, chance.choice([1 << 20, 60 << 20, 70 << 20, 2**32 - 1])) + oversized(chance)
    headers = {b":method": b"POST", b":scheme": b"https", b":path": b"/arrow.flight.protocol.FlightService/" + method}
    headers |= {b"content-type": b"application/grpc", b"authorization": AUTHORIZATION}
    block = b"".join(b"\0" + bytes([len(name)]) + name + bytes([len(value)]) + value for name, value in headers.items())
    frames = [
        frame(4, 0, b"", 0),
        frame(1, 4, block),
        *(frame(0, 0, body[at : at + 16384]) for at in range(0, len(body), 16384)),
    ]
    if chance.random() < 0.1:
        odd = frame(
            chance.randrange(11),
            chance.randrange(64),
            chance.randbytes(chance.choice([0, 4, 5, 6, 8])),
            chance.randrange(4),
        )
        frames.insert(chance.randint(1, len(frames)), odd * chance.choice([1, 5000]))
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"".join(frames) + frame(0, 1, b"")


def to_http(_, chance):
    line, body = chance.choice(
        [(b"POST /sql", json.dumps({"sql": odd_statement(chance).decode()}).encode())] * 4
        + [(b"POST /drain", b'{"node": "127.0.0.1:1"}'), (b"GET /console/facts?sample=17&survey=0", b"")]
        + [(b"GET " + chance.choice([b"/", b"/status", b"/metrics", b"/ready", b"/console/../../etc/passwd"]), b"")]
    )
    parts = [line, b"localhost", AUTHORIZATION, body]
    at = chance.randrange(len(parts))
    parts[at] = chance.choices([parts[at], damaged(parts[at], chance), parts[at] + oversized(chance)], [50, 48, 2])[0]
    length = chance.choice([len(parts[3])] * 20 + [0, 2**63])
    framing = chance.choice(
        [b"Content-Length: %d\r\n\r\n%s", b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n"]
    )
    head = b"%s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nContent-Type: application/json\r\n" % tuple(parts[:3])
    return head + framing % (length, parts[3])


def crc32c_table():
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ 0x82F63B78 * (value & 1)
        yield value


def crc32c(data, table=tuple(crc32c_table())):
    value = 0xFFFFFFFF
    for byte in data:
        value = value >> 8 ^ table[(value ^ byte) & 0xFF]
    return value ^ 0xFFFFFFFF


def postcard(*values):
    """Numbers, bytes after their length, and tuples of those."""

    def one(value):
        if isinstance(value, int):
            return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + one(value // 128)
        return one(len(value)) + value if isinstance(value, bytes) else postcard(*value)

    return b"".join(map(one, values))


def peer_message(head, *parts, claimed_bytes=None):
    head = postcard(head, len(parts), [(claimed_bytes or len(part), crc32c(part)) for part in parts])
    return struct.pack("<II", len(head), crc32c(head)) + head + b"".join(parts)


def to_peer(client, chance):
    with client.makefile("rb") as stream:
        version, hello = (stream.read(struct.unpack("<II", stream.read(8))[0]) for _ in range(2))
    # The last two numbers of the node's own greeting, before its lack of an upgrade and its count of parts.
    numbers = re.search(2 * rb"([\x80-\xff]*[\0-\x7f])" + rb"\0\0\Z", hello).groups()
    evaluator, build = (sum(digit % 128 << 7 * place for place, digit in enumerate(digits)) for digits in numbers)
    stranger, now = (b"127.0.0.1", 1), int(time.time() * 1000)

    def odd():
        return chance.choice(
            [0, 0, 0, 1, 1, 1, 2, 3, 4, 16, now - 500, 2**32 - 1, 2**63, 2**64 - 1, stranger, b"noise"]
        )

    def mostly(value):
        if isinstance(value, tuple):
            return tuple(map(mostly, value))
        return value if chance.random() < 0.9 else odd()

    def soup():
        return tuple(odd() for _ in range(chance.randrange(40)))

    notice, call, streaming, places = 0, 1, 2, (0, 2**64 - 1)
    subject, shard = (1, 0, 16, b"noise"), (chance.randrange(64) << 58,) * 2
    want = chance.choice([0, 1, 2, (3, postcard(soup()), 0), (4, b"a")])
    requests = [
        (streaming, b"node.fetch", (subject, 1, shard, 0, now - 500, want)),
        (streaming, b"node.relay", (subject, 1, places, 1, now - 900, now - 500, 0, want)),
        (streaming, b"node.push", (1, 0, 0, 1)),
        (call, b"node.status", ()),
        (call, b"node.holdings", (1,)),
        (streaming, b"node.snapshot", (1, shard, 0, 0)),
        (streaming, b"node.snapshot", (1, shard, 1, now - 500, 0)),
        (streaming, b"node.read-disk", (1, shard, 0, now - 500)),
        (call, b"control.probe", (1, 0)),
        (notice, b"control", (chance.randrange(2), chance.randrange(6), soup())),
        (call, b"consensus.greet", soup()),
        (call, b"consensus.raft", soup()),
    ]
    purpose = chance.choice([0] * 10 + [(1, odd()), (2, odd())])
    every_version = (1, 2**32 - 1)
    hello = peer_message((stranger, 0, purpose, every_version, evaluator, build, 0))
    messages = [struct.pack("<II", len(version), crc32c(version)) + version, hello]
    for number, (kind, name, body) in enumerate(chance.choices(requests, k=8)):
        head = (kind, name) if kind == notice else (kind, number, name)
        claimed_bytes = chance.choice([None] * 100 + [1 << 29, 1 << 31, 2**64 - 1])
        messages.append(peer_message(head, postcard(mostly(body), soup()), claimed_bytes=claimed_bytes))
        messages.append(peer_message(chance.choice([(3, number, 2**32 - 1), (3, number, 0), (4, number + 1)])))
    return b"".join(messages) + (oversized(chance) if chance.random() < 0.02 else b"")


def converse(node, offset, chance):
    """Whether the node answered what came after the handshake. One conversation in ten is damaged before it."""
    with contextlib.suppress(OSError, struct.error, ValueError), contextlib.ExitStack() as stack:
        client = stack.enter_context(socket.create_connection(("127.0.0.1", node.port + offset), timeout=20))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if offset == 0:
            client.sendall(postgres(b"", struct.pack("!I", 80877103)))
            client.recv(1)
        if chance.random() < 0.03:
            return client.sendall(b"\x16\3\1" + chance.choice([chance.randbytes(300), oversized(chance)]))
        client = stack.enter_context(
            tls(node.credentials, offset == 3).wrap_socket(client, server_hostname="localhost")
        )
        if chance.random() < 0.07:
            return client.sendall(
                damaged(chance.choice([*postgres_conversations(), *flight_conversations("a")]), chance)
            )
        client.sendall([to_postgres, to_flight, to_http, to_peer][offset](client, chance))
        client.settimeout(0.1)
        answer, deadline = b"", time.monotonic() + 0.3
        with contextlib.suppress(OSError):
            while time.monotonic() < deadline and (more := client.recv(1 << 16)):
                answer += more[:100]
                client.settimeout(0.04)
        return len(answer) > (80 if offset == 1 else 0)


@pytest.mark.timeout(300 + SECONDS)
def test_nonsense_behind_the_handshakes_harms_nothing(start_cluster, tmp_path):
    deltrie("credentials", "--dir", tmp_path / "credentials")
    cluster = start_cluster(
        workers=1, credentials=tmp_path / "credentials", flags=["--max-query-seconds", 20, "--memory", "1GiB"]
    )
    cluster[0].sql(f"""
        CREATE TABLE noise (a INTEGER, b DECIMAL(10, 2), c TEXT, d TIMESTAMPTZ); CREATE TABLE quiet (a INTEGER);
        CREATE MATERIALIZED VIEW totals AS SELECT a, sum(b) FROM noise GROUP BY a;
        CREATE TABLE unnamed (a INTEGER); INSERT INTO unnamed VALUES (1);
        CREATE USER {USER.decode()} PASSWORD '{PASSWORD.decode()}'; GRANT WRITE TO {USER.decode()}""")
    deadline = time.monotonic() + SECONDS

    def make_noise(seed):
        chance, counts = random.Random(seed), collections.Counter()
        while time.monotonic() < deadline or counts.total() < 60:
            offset = chance.randrange(4)
            counts[offset, bool(converse(chance.choice(cluster.nodes), offset, chance))] += 1
            cluster.check_alive()
        return counts

    with concurrent.futures.ThreadPoolExecutor(CLIENTS) as clients:
        counts = sum(clients.map(make_noise, range(CLIENTS)), collections.Counter())
    for offset, port in enumerate(["Postgres", "Flight", "HTTP", "peers"]):
        print(f"{port}: {counts[offset, False] + counts[offset, True]} conversations, {counts[offset, True]} answered")
    print("peak memory, MiB:", [node.peak_memory_bytes() >> 20 for node in cluster.nodes])

    assert all(counts[offset, True] for offset in range(4))
    assert cluster.wait_whole()[0].sql("SELECT * FROM unnamed") == [(1,)]
    panics = [line for node in cluster.nodes for line in node.log().splitlines() if "panicked" in line]
    # Arrow's reader asserts on some nonsense. That is caught, and the client is refused.
    assert [line for line in panics if "/arrow-" not in line] == []
