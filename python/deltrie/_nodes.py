"""A connection to one node at a time, which moves to the next when that one fails or is crowded, and can go back to the first."""

import contextlib
import dataclasses
import json
import random
import re
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from pyarrow import flight

from ._errors import Error, Unavailable, translated

T = TypeVar("T")

# A node that leaves a ping or a new connection unanswered for a second is given up on, which is about when the cluster
# evicts it. Leaving a node that was only busy costs no more than sending a batch again.
_GRPC_OPTIONS = [
    ("grpc.keepalive_time_ms", 250),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.min_reconnect_backoff_ms", 1_000),
    # Otherwise a new connection would inherit the back-off of one that has failed.
    ("grpc.use_local_subchannel_pool", 1),
]
# Over a slow link a ping waits behind the rows. So each connection that is lost that way in a row is more patient.
_PING_TIMEOUTS_S = [1, 1, 8, 64]
_UNANSWERED_PING = re.compile("ping timeout|keepalive", re.IGNORECASE)
_RETRY_PAUSE_S = 0.1
# The first node is asked this often whether it is back, and has this long to answer.
_ASK_HOME_S = 1
# Changing nodes delays a producer's batches by a tick or two, so it is not done often for a node that fails it again.
_RETURN_SPACING_S = 10
# A node stays crowded for at least this long, so one that has been left for that is not tried sooner.
_CROWDED_FOR_S = 60


@dataclasses.dataclass(frozen=True)
class Settings:
    locations: list[str]
    authority: bytes | None
    headers: list[tuple[bytes, bytes]] = dataclasses.field(repr=False)
    timeout_s: float


def encode(value: dict[str, Any]) -> bytes:
    return json.dumps({name: item for name, item in value.items() if item is not None}).encode()


class Nodes:
    """For one thread at a time."""

    def __init__(self, settings: Settings, first: int) -> None:
        self._settings = settings
        self._client: flight.FlightClient | None = None
        self._failing_since: float | None = None
        self._unanswered_pings = 0
        self._home = first
        self._has_seen_home = threading.Event()
        self._next_question = 0.0
        self._crowded_until: dict[int, float] = {}
        self.position = first
        self.options = flight.FlightCallOptions(headers=settings.headers)

    def client(self) -> flight.FlightClient:
        if self._client is None:
            location = self._settings.locations[self.position % len(self._settings.locations)]
            authority = self._settings.authority
            ping_timeout_s = _PING_TIMEOUTS_S[min(self._unanswered_pings, len(_PING_TIMEOUTS_S) - 1)]
            options = [*_GRPC_OPTIONS, ("grpc.http2.ping_timeout_ms", 1_000 * ping_timeout_s)]
            self._client = flight.FlightClient(location, tls_root_certs=authority, generic_options=options)
        return self._client

    def note_progress(self) -> None:
        self._failing_since, self._unanswered_pings = None, 0

    def move_on(self, failure: Error) -> None:
        """Raises `failure` instead if there has been no progress for too long."""
        self.close()
        self.position += 1
        self._has_seen_home.clear()
        self._unanswered_pings += bool(_UNANSWERED_PING.search(failure.message))
        if self._failing_since is None:
            self._failing_since = time.monotonic()
        elif time.monotonic() - self._failing_since < self._settings.timeout_s:
            time.sleep(_RETRY_PAUSE_S)
        else:
            self._failing_since = None
            raise failure

    def note_crowded(self) -> None:
        self._crowded_until[self.position % len(self._settings.locations)] = time.monotonic() + _CROWDED_FOR_S

    def less_crowded(self) -> list[int]:
        """The nodes that would be better than this one, if it has lately said that it is crowded."""
        count, now = len(self._settings.locations), time.monotonic()
        if self._crowded_until.get(self.position % count, now) <= now:
            return []
        return [node for node in range(count) if self._crowded_until.get(node, now) <= now]

    def leave_if_crowded(self) -> None:
        if choices := self.less_crowded():
            self.close()
            self.position = random.SystemRandom().choice(choices)
            self._has_seen_home = threading.Event()

    def sees_home(self, producer: str) -> bool:
        """Whether the first node, having been left, has since given a producer's last number, and is not crowded.

        It never waits: the question is asked on another thread, if one is due.
        """
        is_away = (self.position - self._home) % len(self._settings.locations) != 0
        if is_away and time.monotonic() >= self._next_question:
            self._next_question = time.monotonic() + _ASK_HOME_S
            # Python starts no threads in an `atexit` handler.
            with contextlib.suppress(RuntimeError):
                threading.Thread(target=self._ask_home, args=[producer], daemon=False).start()
        return is_away and self._has_seen_home.is_set()

    def _ask_home(self, producer: str) -> None:
        has_seen_home = self._has_seen_home
        with contextlib.closing(Nodes(self._settings, self._home)) as home, contextlib.suppress(Error), translated():
            home.options = flight.FlightCallOptions(headers=self._settings.headers, timeout=_ASK_HOME_S)
            if home.act(home.client(), "producer", {"producer": producer}).get("crowded"):
                self._next_question = time.monotonic() + _RETURN_SPACING_S
            else:
                has_seen_home.set()

    def go_home_if_seen(self) -> None:
        if self._has_seen_home.is_set():
            self.close()
            self.position, self._has_seen_home = self._home, threading.Event()
            self._crowded_until.pop(self._home, None)
            self._next_question = time.monotonic() + _RETURN_SPACING_S

    def anywhere(self, request: Callable[[flight.FlightClient], T]) -> T:
        """Tries one node after another, so the `request` must be one that can be made twice."""
        while True:
            try:
                with translated():
                    answer = request(self.client())
            except Unavailable as failure:
                self.move_on(failure)
            else:
                self.note_progress()
                return answer

    def act(self, client: flight.FlightClient, action: str, body: dict[str, Any]) -> dict[str, Any]:
        (answer,) = client.do_action(flight.Action(action, encode(body)), self.options)
        return json.loads(answer.body.to_pybytes())

    def close(self) -> None:
        if self._client is not None:
            self._client.close()
            self._client = None
