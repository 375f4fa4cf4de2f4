"""Clients that race for single primary keys, and the checks that each such write takes effect once.

SQL names no time for a write or a lookup, so these checks go by what had ended before each request began.
"""

import bisect
import collections
import contextlib
import itertools
from collections.abc import Iterator
from typing import Any

from . import workload
from .client import DISCONNECTED, Client
from .history import History
from .readers import Follower, PostgresSubscriber

Event = dict[str, Any]
Violations = Iterator[tuple[Event, str]]

COUNTERS = 2
# All claimants want the same key for this long.
CLAIM_S = 0.3
OUTCOMES = {None: "committed", DISCONNECTED: "in doubt", "40003": "in doubt", "23505": "taken"}
MAY_HAVE_COUNTED = ("committed", "in doubt")


class KeyWriter(Client):
    """Writes a key on one node, and looks it up on another. A write that is in doubt is never sent again."""

    pause_s = 0.02

    def write(self, kind: str, sql: str, **fields: int) -> None:
        start = self.record.now()
        statements = self.random.choice([[sql], [sql], ["BEGIN", sql, "COMMIT"]])
        rows: list[tuple[int]] = []
        with self.attempt(kind), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            while statements:
                rows += self.execute(connection, statements.pop(0)) or []
        outcome = OUTCOMES.get(self.failure, "refused")
        if outcome == "in doubt" and statements:
            outcome = "refused"
        self.note(kind, start=start, sql=sql, outcome=outcome, value=rows[0][0] if rows else None, **fields)

    def look_up(self, table: str, key: int) -> bool:
        """Says whether it found the key."""
        self.node = self.choose_node()
        with self.attempt("read"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            rows = self.execute(connection, f"SELECT * FROM {table} WHERE id = {key}")
            assert len(rows) <= 1, f"{table} has {rows} under one primary key"
            self.note("lookup", table=table, key=key, value=rows[0][1] if rows else None)
            return bool(rows)
        return False


class Incrementer(KeyWriter):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.found: set[int] = set()

    def step(self) -> None:
        key = self.random.randrange(COUNTERS)
        sql = f"INSERT INTO counters VALUES ({key}, 1) ON CONFLICT (id) DO UPDATE SET n = counters.n + 1"
        if key in self.found and self.random.random() < 0.6:
            sql = f"UPDATE counters SET n = n + 1 WHERE id = {key}"
        self.write("increment", f"{sql} RETURNING n", key=key)
        if self.look_up("counters", key):
            self.found.add(key)


class Claimant(KeyWriter):
    def step(self) -> None:
        self.stopping.wait(-self.record.now() % CLAIM_S)
        key = round(self.record.now() / CLAIM_S)
        token = self.random.getrandbits(62)
        self.write("claim", f"INSERT INTO claims VALUES ({key}, {token})", key=key, token=token)
        self.look_up("claims", self.random.choice([key, self.random.randint(0, key)]))


class KeySubscriber(Follower):
    """Follows a few keys, one of which has only short-lived rows."""

    def __init__(self, name: str, record: Any, nodes: Any, seed: Any) -> None:
        super().__init__(name, record, nodes, seed, workload.SOME_KEYS, workload.SOME_KEYS)


class PostgresKeySubscriber(KeySubscriber, PostgresSubscriber):
    pass


def by_key(history: History, kind: str, table: str) -> Iterator[tuple[list[Event], list[Event]]]:
    """Each key's writes and lookups."""
    writes, lookups = collections.defaultdict(list), collections.defaultdict(list)
    for event in history.of(kind):
        writes[event["key"]].append(event)
    for event in history.of("lookup"):
        if event["table"] == table:
            lookups[event["key"]].append(event)
    return ((writes[key], lookups[key]) for key in sorted({*writes, *lookups}))


def increments_count_once(history: History) -> Violations:
    """No two increments return one value, and a counter neither goes back nor passes the number that were sent."""
    for increments, lookups in by_key(history, "increment", "counters"):
        starts = sorted(each["start"] for each in increments if each["outcome"] in MAY_HAVE_COUNTED)
        committed = [each for each in increments if each["outcome"] == "committed"]
        returned = collections.Counter(each["value"] for each in committed)
        seen = sorted(committed + lookups, key=lambda event: event["end"])
        ends = [event["end"] for event in seen]
        highest = [0, *itertools.accumulate((event["value"] or 0 for event in seen), max)]
        for event in seen:
            is_increment = event["kind"] == "increment"
            least = highest[bisect.bisect_left(ends, event["start"])] + is_increment
            most = bisect.bisect_left(starts, event["end"])
            if not least <= (event["value"] or 0) <= most:
                yield event, f"the counter must be from {least} to {most}"
            if is_increment and returned[event["value"]] > 1:
                yield event, "another increment returned the same value"


def a_key_is_inserted_once(history: History) -> Violations:
    """At most one INSERT of a key takes effect. It is in every later lookup, and only others get a unique violation."""
    for claims, lookups in by_key(history, "claim", "claims"):
        won = [(each, each["token"]) for each in claims if each["outcome"] == "committed"]
        won += [(each, each["value"]) for each in lookups if each["value"] is not None]
        lost = [each for each in claims if each["outcome"] == "taken"]
        possible = {each["token"]: each["start"] for each in claims if each["outcome"] in MAY_HAVE_COUNTED}
        for event, token in won:
            if token not in possible:
                yield event, "that INSERT was refused"
            if token != won[0][1]:
                yield event, f"the key also went to {won[0][1]}"
        for claim in lost:
            if not any(start < claim["end"] for start in possible.values()):
                yield claim, "no other INSERT can have taken the key"
        proofs = lost + [event for event, _ in won]
        for lookup in lookups:
            if lookup["value"] is None and any(proof["end"] < lookup["start"] for proof in proofs):
                yield lookup, "the key was known to exist"


CHECKS = [increments_count_once, a_key_is_inserted_once]
