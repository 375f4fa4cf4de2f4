"""The addresses that clients may use, and how to connect to each of a node's ports."""

import base64
import contextlib
import copy
import http.client
import ssl

import psycopg
import pyarrow.flight as flight

CONNECT_S = 3
# A machine that has lost power resets a connection only if something is sent to it. These never end one that is alive.
KEEPALIVES = {"keepalives_idle": 1, "keepalives_interval": 1, "keepalives_count": 60}
PINGS = [
    ("grpc.keepalive_time_ms", 1_000),
    ("grpc.keepalive_timeout_ms", 60_000),
    ("grpc.http2.ping_timeout_ms", 60_000),
    ("grpc.http2.max_pings_without_data", 0),
]


class Nodes(list):
    """A list of H:P. With `credentials`, a folder that holds `ca.pem` and `password`, every connection uses TLS."""

    def __init__(self, credentials):
        self.authority, self.user, self.password = None, "deltrie", None
        if credentials:
            self.authority, self.password = credentials / "ca.pem", (credentials / "password").read_text().strip()

    def signed_in_as(self, user, password):
        other = copy.copy(self)
        other.user, other.password = user, password
        return other

    @property
    def headers(self):
        login = base64.b64encode(f"{self.user}:{self.password}".encode()).decode()
        return {"authorization": f"Basic {login}"} if self.password else {}

    def postgres(self, node):
        host, port = node.rsplit(":", 1)
        secure = (
            {"sslmode": "verify-full", "sslrootcert": str(self.authority)} if self.authority else {"sslmode": "disable"}
        )
        login = {"user": self.user, "dbname": "deltrie", "password": self.password}
        probes = {"connect_timeout": CONNECT_S, **KEEPALIVES}
        return psycopg.connect(host=host, port=port, autocommit=True, **probes, **login, **secure)

    def flight(self, node):
        """A client with a connection of its own, so that it is not held back by another's failures."""
        host, port = node.rsplit(":", 1)
        return flight.connect(
            f"grpc{'+tls' if self.authority else ''}://{host}:{int(port) + 1}",
            tls_root_certs=self.authority and self.authority.read_bytes(),
            generic_options=[("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0), *PINGS],
        )

    def call(self, timeout_s):
        headers = [(name.encode(), value.encode()) for name, value in self.headers.items()]
        return flight.FlightCallOptions(timeout=timeout_s, headers=headers)

    def get(self, node, path):
        """The body of a page, or `None` if the node did not give it."""
        host, port = node.rsplit(":", 1)
        if self.authority:
            context = ssl.create_default_context(cafile=self.authority)
            connection = http.client.HTTPSConnection(host, int(port) + 2, timeout=CONNECT_S, context=context)
        else:
            connection = http.client.HTTPConnection(host, int(port) + 2, timeout=CONNECT_S)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request("GET", path, headers=self.headers)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
