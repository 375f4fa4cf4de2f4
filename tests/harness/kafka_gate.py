"""TLS and SASL/PLAIN in front of a broker that has neither. The broker's own address is replaced in what it answers."""

import contextlib
import socket
import ssl
import struct
import subprocess
import threading

from .cluster import HOST, require

SASL_HANDSHAKE, API_VERSIONS, SASL_AUTHENTICATE = 17, 18, 36
AUTHENTICATION_FAILED = 58


class Gate:
    def __init__(self, dir, broker, user, password):
        require("openssl")
        certificate, key = dir / "gate.pem", dir / "gate.key"
        request = f"req -x509 -newkey rsa:2048 -nodes -subj /CN=gate -addext subjectAltName=IP:{HOST}".split()
        subprocess.run(["openssl", *request, "-out", certificate, "-keyout", key], check=True, capture_output=True)
        self.certificate = certificate.read_text()
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(certificate, key)
        self.login = f"\0{user}\0{password}".encode()
        self.broker_port = broker.ports.first
        self.listener = socket.create_server((HOST, 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self.listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self.listener.accept()[0],), daemon=True).start()

    def _serve(self, plain):
        with (
            contextlib.suppress(OSError, struct.error),
            self.tls.wrap_socket(plain, server_side=True) as client,
            socket.create_connection((HOST, self.broker_port)) as broker,
        ):
            from_client, from_broker, is_known = client.makefile("rb"), broker.makefile("rb"), False
            while True:
                request = receive(from_client)
                kind, version, number = struct.unpack_from(">hh4s", request)
                if kind == SASL_HANDSHAKE:
                    answer = number + struct.pack(">hih5s", 0, 1, 5, b"PLAIN")
                elif kind == SASL_AUTHENTICATE:
                    is_known = request.endswith(self.login)
                    why = b"" if is_known else b"Invalid username or password"
                    answer = (
                        number + struct.pack(">hh", 0 if is_known else AUTHENTICATION_FAILED, len(why)) + why + bytes(4)
                    )
                elif kind == API_VERSIONS or is_known:
                    send(broker, request)
                    answer = self._readdressed(receive(from_broker))
                    answer = (
                        with_sasl(answer) if (kind, version, answer[4:6]) == (API_VERSIONS, 3, bytes(2)) else answer
                    )
                else:
                    return
                send(client, answer)

    def _readdressed(self, answer):
        old, new = (HOST.encode() + struct.pack(">i", port) for port in (self.broker_port, self.port))
        return answer.replace(old, new)


def with_sasl(versions):
    """Version 3 of the answer has a count plus one, and then seven bytes for each kind of request."""
    end = 7 + 7 * (versions[6] - 1)
    kinds = {versions[at : at + 2]: versions[at : at + 7] for at in range(7, end, 7)}
    for kind, latest in ((SASL_HANDSHAKE, 1), (SASL_AUTHENTICATE, 0)):
        kinds[struct.pack(">h", kind)] = struct.pack(">hhhx", kind, 0, latest)
    return versions[:6] + bytes([len(kinds) + 1]) + b"".join(kinds.values()) + versions[end:]


def receive(stream):
    return stream.read(struct.unpack(">i", stream.read(4))[0])


def send(connection, frame):
    connection.sendall(struct.pack(">i", len(frame)) + frame)
