"""Where a program starts."""

import base64
import contextlib
import os
import random
from collections.abc import Generator
from pathlib import Path

import pyarrow as pa
from pyarrow import flight

from ._errors import Error, Unavailable, translated
from ._merging import merged
from ._nodes import Nodes, Settings, encode
from ._producer import Producer
from ._subscriber import Changes, follow


class Cluster:
    """Made by `connect`. Any number of threads may use it."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._idle: list[Nodes] = []

    def _nodes(self) -> Nodes:
        return Nodes(self._settings, random.SystemRandom().randrange(len(self._settings.locations)))

    def query(self, sql: str, *, as_of: int | None = None) -> pa.Table:
        """The rows of a `SELECT`, at the time `as_of` or else the latest.

        The schema's metadata has that `time`, and a `token` to `subscribe` after.
        """
        ticket = flight.Ticket(encode({"sql": sql, "as_of": as_of}))
        try:
            nodes = self._idle.pop()
        except IndexError:
            nodes = self._nodes()
        rows = nodes.anywhere(lambda client: client.do_get(ticket, nodes.options).read_all())
        self._idle.append(nodes)
        return rows

    def producer(self, table: str, *, name: str) -> Producer:
        """Writes to `table`. A producer's numbers go on from the last batch that was saved under its `name`."""
        return Producer(self._nodes(), table, name)

    def subscribe(
        self,
        sql: str,
        *,
        after: str | int | None = None,
        trust_time: bool = False,
        merge: bool = False,
        every_time: bool = False,
    ) -> Generator[Changes, None, None]:
        """A snapshot of a `SELECT` from one table or view, and then its changes, one complete time after another.

        With `after`, which is the `token` of earlier `Changes`, there is no snapshot. A bare time does not say which
        cluster it is of, so it needs `trust_time`. With `merge`, a subscriber that is behind gets the net changes of
        several times at once. Times without changes are left out, unless `every_time`.
        """
        request: dict[str, object] = {"subscribe": sql, "merge": merge, "trust_time": trust_time}
        times = follow(self._nodes(), request, after, every_time or merge)
        return merged(times, after is None, every_time) if merge else times


def connect(
    *nodes: str,
    user: str = "deltrie",
    password: str | None = None,
    authority: str | os.PathLike[str] | None = None,
    timeout_s: float = 60,
) -> Cluster:
    """Checks that one of `nodes` answers. Each is `HOST:PORT`, as `deltrie status` shows it.

    A cluster with credentials needs a `password`, and its `ca.pem` as the `authority`. A request fails with
    `Unavailable` once nodes have failed it for `timeout_s`.
    """
    if (password is None) != (authority is None):
        raise ValueError("give both password and authority, or neither: a password is only sent over TLS")
    if password is None and user != "deltrie":
        raise Error("UNAUTHENTICATED", f'user "{user}" needs a password')
    login = base64.b64encode(f"{user}:{password}".encode())
    settings = Settings(
        locations=[_location(node, is_secure=authority is not None) for node in nodes or ["127.0.0.1:7400"]],
        authority=None if authority is None else Path(authority).read_bytes(),
        headers=[] if password is None else [(b"authorization", b"Basic " + login)],
        timeout_s=timeout_s,
    )
    failures = []
    for position in range(len(settings.locations)):
        with contextlib.closing(Nodes(settings, position)) as node:
            try:
                with translated():
                    node.act(node.client(), "evicted", {})
                return Cluster(settings)
            except Unavailable as failure:
                failures.append(failure.message)
    raise Unavailable("UNAVAILABLE", "no node answers: " + "; ".join(failures))


def _location(node: str, is_secure: bool) -> str:
    host, _, port = node.rpartition(":")
    if not (host and "/" not in host and port.isdecimal() and int(port) < 65_535):
        raise ValueError(f"{node!r} is not HOST:PORT")
    return f"{'grpc+tls' if is_secure else 'grpc'}://{host}:{int(port) + 1}"
