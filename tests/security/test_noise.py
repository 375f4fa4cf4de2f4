"""Damaged and oversized messages, on all four ports, end no process and change no answer.

Each conversation is a real one with a few bytes changed. DELTRIE_NOISE_ROUNDS makes the test as long as one likes.
"""

import contextlib
import itertools
import os
import random
import socket
import ssl
import struct

import pytest
from harness import deltrie
from harness.noise import damaged, flight_conversations, postgres, postgres_conversations

ROUNDS = int(os.environ.get("DELTRIE_NOISE_ROUNDS", "500"))


def converse(node, offset, data):
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        client = stack.enter_context(socket.create_connection(("127.0.0.1", node.port + offset), timeout=5))
        if node.credentials:
            if offset == 0:
                client.sendall(postgres(b"", struct.pack("!I", 80877103)))
                client.recv(1)
            context = ssl.create_default_context(cafile=node.credentials / "ca.pem")
            client = stack.enter_context(context.wrap_socket(client, server_hostname="localhost"))
        client.sendall(data)
        client.settimeout(0.015)
        while client.recv(1 << 16):
            pass


@pytest.mark.timeout(300 + ROUNDS)
@pytest.mark.parametrize("secure", [False, True], ids=["plain", "secure"])
def test_damaged_conversations_harm_nothing(start_cluster, tmp_path, secure):
    credentials = tmp_path / "credentials" if secure else None
    if secure:
        deltrie("credentials", "--dir", credentials)
    cluster = start_cluster(workers=1, credentials=credentials)
    cluster[0].sql("CREATE TABLE noise (a INTEGER, b DECIMAL(10, 2), c TEXT, d TIMESTAMPTZ)")
    cluster[0].sql("CREATE TABLE quiet (a INTEGER); INSERT INTO quiet VALUES (1)")
    generation, chance = cluster[0].status()["generation"], random.Random(1)
    request = b"GET /status HTTP/1.1\r\nHost: a\r\nAuthorization: Basic ZGVsdHJpZTp4\r\nContent-Length: 0\r\n\r\n"

    for round, offset in zip(range(ROUNDS), itertools.cycle([0, 1, 0, 1, 0, 1, 2, 3])):
        conversations = [postgres_conversations(), flight_conversations(str(round)), [request], [chance.randbytes(40)]]
        converse(cluster[0], offset, damaged(chance.choice(list(conversations[offset])), chance))
        cluster.check_alive()

    assert cluster[0].sql("SELECT * FROM quiet") == [(1,)] and cluster[0].status()["generation"] == generation
    # Arrow's reader asserts on some nonsense. That is caught, and the client is refused.
    assert [line for line in cluster[0].log().splitlines() if "panicked" in line and "/arrow-" not in line] == []
    assert secure or cluster[0].sql("SELECT count(*) > 0 FROM noise") == [(True,)]
