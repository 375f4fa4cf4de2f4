"""Strangers, readers and users who are gone can take nothing that the others need, and learn no user's name."""

import base64
import contextlib
import hashlib
import hmac
import re
import socket
import ssl
import struct
import urllib.error

import psycopg
import pyarrow.flight as flight
import pytest
from harness import Producer, eventually, read
from harness.users import as_user, connect, make_credentials, secure  # noqa: F401

# RFC 9113 and RFC 7541.
DATA, HEADERS, SETTINGS = 0, 1, 4
END_HEADERS, END_CALL = 4, 5
POST_OVER_TLS, ROOT = b"\x83\x87", b"\x84"


@pytest.fixture
def start_alone(start_cluster, tmp_path):
    def start(*flags):
        credentials = make_credentials(tmp_path / "credentials")
        return start_cluster(nodes=1, workers=1, credentials=credentials, flags=["--copies", 1, *flags])[0]

    return start


def encrypted(node, plain, protocol):
    context = ssl.create_default_context(cafile=node.credentials / "ca.pem")
    context.set_alpn_protocols([protocol])
    return context.wrap_socket(plain, server_hostname="localhost")


def frame(kind, flags, stream, payload):
    return len(payload).to_bytes(3) + struct.pack(">BBI", kind, flags, stream) + payload


def http2(node, frames):
    connection = encrypted(node, socket.create_connection((node.host, node.port + 1), 60), "h2")
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, b"") + frames)
    return connection


def answers(connection):
    """The number of each call that is answered, until the connection ends."""
    with connection.makefile("rb") as received, contextlib.suppress(ConnectionError, ssl.SSLError):
        while len(head := received.read(9)) == 9:
            received.read(int.from_bytes(head[:3]))
            if head[3] == HEADERS:
                yield int.from_bytes(head[5:])


def put_call(user, stream):
    headers = {
        b":path": b"/arrow.flight.protocol.FlightService/DoPut",
        b"content-type": b"application/grpc",
        b"authorization": b"Basic " + base64.b64encode(f"{user}:{user} secret".encode()),
    }
    spelled = b"".join(bytes([0, len(name), *name, len(value), *value]) for name, value in headers.items())
    return frame(HEADERS, END_HEADERS, stream, POST_OVER_TLS + spelled)


def test_a_stranger_cannot_start_a_crowd_of_calls_but_a_user_can(secure):  # noqa: F811
    streams = range(1, 1000, 2)
    with http2(secure[0], b"".join(frame(HEADERS, END_CALL, n, POST_OVER_TLS + ROOT) for n in streams)) as stranger:
        assert all(stream < 100 for stream in answers(stranger))
    with http2(secure[0], b"".join(put_call("reader", n) for n in streams)) as user:
        assert streams[-1] in answers(user)


@pytest.mark.parametrize("rights", ["READ", "WRITE"])
def test_large_messages_that_are_only_announced_hold_up_no_write(start_alone, rights):
    """Each is waited for, for ten seconds. A writer's count no longer once it is dropped."""
    node, streams = start_alone("--memory", "1GiB"), range(1, 200, 2)
    node.sql(f"CREATE TABLE t (a BIGINT); CREATE USER u PASSWORD 'u secret'; GRANT {rights} TO u")
    calls = b"".join(put_call("u", n) + frame(DATA, 0, n, struct.pack(">BI", 0, 64 << 20)) for n in streams)
    with http2(node, calls) as announcer:
        answered, unanswered = answers(announcer), set(streams)
        while unanswered:
            unanswered.discard(next(answered))
        if rights == "WRITE":
            node.sql("DROP USER u")
        with Producer(node, "t", options=as_user("deltrie", node.password(), timeout=120)) as producer:
            assert producer.write(1, {"a": range(300_000)})["seq"] == 1


def until_ready(connection):
    received = b""
    while not received.endswith(b"Z\0\0\0\5I"):
        received += (more := connection.recv(4096))
        assert more, received


def raw_session(node, user):
    """Logs in by RFC 5802, so that a test can send parts of messages."""
    plain = socket.create_connection((node.host, node.port), 100)
    plain.sendall(struct.pack(">IHH", 8, 1234, 5679))
    assert plain.recv(1) == b"S"
    connection, first = encrypted(node, plain, "postgresql"), b"n=,r=nonce"

    def send(tag, body):
        connection.sendall(tag + struct.pack(">I", len(body) + 4) + body)

    send(b"", b"\0\3\0\0user\0" + user + b"\0\0")
    connection.recv(4096)
    send(b"p", b"SCRAM-SHA-256\0" + struct.pack(">I", len(first) + 3) + b"n,," + first)
    challenge = connection.recv(4096)[9:]
    nonce, salt, rounds = (part[2:] for part in challenge.split(b","))
    salted = hashlib.pbkdf2_hmac("sha256", user + b" secret", base64.b64decode(salt), int(rounds))
    key, last = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
    signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([first, challenge, last]), "sha256")
    send(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True))))
    until_ready(connection)
    return connection


def test_another_user_s_long_statement_waits_behind_only_one_of_many_that_are_announced(start_alone):
    """Each is as long as all may be together, and is waited for, for twenty seconds, unless its connection ends."""
    node, sync = start_alone("--memory", "1GiB"), b"S\0\0\0\4"
    node.sql("CREATE USER silent PASSWORD 'silent secret'; CREATE USER other PASSWORD 'other secret'")
    with contextlib.ExitStack() as held:
        *silent, other = (held.enter_context(raw_session(node, user)) for user in [b"silent"] * 12 + [b"other"])
        for connection in silent:
            connection.sendall(sync + b"Q" + struct.pack(">I", 128 << 20))
            until_ready(connection)
        statement = b"SELECT 1" + b" " * 300_000 + b"\0"
        other.sendall(sync + b"Q" + struct.pack(">I", len(statement) + 4))
        until_ready(other)
        for connection in silent[:2]:
            connection.close()
        other.sendall(statement)
        until_ready(other)


def test_a_long_subscription_holds_up_no_long_statement(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"]).nodes
    node.sql("CREATE TABLE t (a INT); INSERT INTO t VALUES (1)")
    with contextlib.closing(node.connect()) as follower, contextlib.closing(node.connect()) as other:
        follower.pgconn.send_query(f"COPY (SUBSCRIBE t) TO STDOUT /* {'x' * 300_000} */".encode())
        eventually(lambda: follower.pgconn.flush() == 0)
        assert follower.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT
        # A Sync after data for no COPY, which is as long as all long messages may be together.
        with socket.socket(fileno=socket.dup(other.fileno())) as raw:
            raw.settimeout(60)
            raw.sendall(b"d" + struct.pack(">I", 64 << 20) + bytes((64 << 20) - 4) + b"S\0\0\0\4")
            assert raw.recv(1) == b"Z"


def test_a_full_port_closes_the_connections_of_a_dropped_user_and_no_others(start_alone):
    node = start_alone("--max-connections", 3)

    def flight_answers():
        with contextlib.suppress(flight.FlightUnavailableError):
            return read(node, "SELECT 1", as_user("deltrie", node.password()))

    with contextlib.ExitStack() as held:
        administrator = held.enter_context(node.connect())
        administrator.execute("CREATE USER gone PASSWORD 'gone secret'; CREATE USER stays PASSWORD 'stays secret'")
        _, stays = (held.enter_context(contextlib.closing(connect(node, name))) for name in ("gone", "stays"))
        stays.execute("ALTER USER stays PASSWORD 'another'")
        for _ in range(3):
            next(answers(held.enter_context(http2(node, put_call("gone", 1)))))
        administrator.execute("DROP USER gone")
        assert eventually(lambda: node.sql("SELECT 1"))
        assert eventually(flight_answers)
        assert stays.execute("SELECT 1").fetchone() == administrator.execute("SELECT 1").fetchone()


def test_idle_strangers_cannot_use_up_a_nodes_files(start_alone):
    node = start_alone()
    node.prefix = ["sh", "-c", 'ulimit -n 400 && exec "$@"', "sh"]
    node.restart()
    eventually(lambda: node.status()["ready"])
    with contextlib.ExitStack() as held:
        for n in range(600):
            held.enter_context(socket.create_connection((node.host, node.port + n % 3), 60))
        assert node.status()["ready"]
        assert node.sql("CREATE TABLE t (a INT); INSERT INTO t VALUES (1)") is None
    assert "Too many open files" not in node.log()


def test_a_node_that_knows_no_users_yet_calls_no_password_wrong(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, credentials=make_credentials(tmp_path / "credentials"))
    cluster[0].sql("CREATE USER monitor PASSWORD 'secret'; GRANT READ TO monitor")
    for node in cluster.nodes:
        node.kill()
    cluster[0].start()
    eventually(lambda: cluster[0].http("/metrics"))
    with pytest.raises(urllib.error.HTTPError, match="503"):
        cluster[0].http("/metrics", ("monitor", "secret"))


def test_every_node_gives_an_unknown_user_the_same_salt_as_it_would_a_real_one(secure):  # noqa: F811
    def salt(node, user):
        plain = socket.create_connection((node.host, node.port), 60)
        plain.sendall(struct.pack(">IHH", 8, 1234, 5679))
        assert plain.recv(1) == b"S"
        with encrypted(node, plain, "postgresql") as connection:
            startup, first = b"\0\3\0\0user\0" + user + b"\0\0", b"n,,n=,r=nonce"
            first = b"SCRAM-SHA-256\0" + struct.pack(">I", len(first)) + first
            for tag, body in [(b"", startup), (b"p", first)]:
                connection.sendall(tag + struct.pack(">I", len(body) + 4) + body)
                answer = connection.recv(4096)
        return base64.b64decode(re.search(b",s=(.*),i=", answer)[1])

    salts = [{salt(node, user) for node in secure.nodes} for user in (b"reader", b"nobody", b"another")]
    assert [[len(each) for each in of_user] for of_user in salts] == [[16]] * 3
    assert len(set.union(*salts)) == 3
