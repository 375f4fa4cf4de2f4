"""Transactions at every level that append their number to two lists, and their checks.

A list shows the order of all the commits that made it, so each reading says exactly which transactions it saw.
"""

import collections
import contextlib
import itertools

from .client import DISCONNECTED, Client
from .history import began

DEFINITIONS = ["CREATE TABLE lists (id INTEGER PRIMARY KEY, items TEXT)"]
MEANING = "lists"
QUESTIONS = {"SELECT * FROM lists": MEANING}
ONE_TIME = ("BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL SERIALIZABLE")
# With none, the statements are sent together.
BEGINNINGS = (None, "BEGIN", "BEGIN ISOLATION LEVEL READ COMMITTED", *ONE_TIME)
# So many transactions share so many lists. The next take new ones, which keeps them short.
SHARING, SHARED = 100, 4


def append(key, number):
    return f"INSERT INTO lists VALUES ({key}, ' {number}') ON CONFLICT (id) DO UPDATE SET items = lists.items || excluded.items"


def numbers(items):
    return [int(item) for item in items.split()]


class Appender(Client):
    pause_s = 0.3

    def __init__(self, name, record, nodes, seed, numbers):
        super().__init__(name, record, nodes, seed)
        self.numbers = numbers

    def step(self):
        number = next(self.numbers)
        keys = sorted(number // SHARING * SHARED + key for key in self.random.sample(range(SHARED), 2))
        begin = BEGINNINGS[number % len(BEGINNINGS)]
        start = self.record.now()
        looks = []
        outcome = "refused"
        with self.attempt("transaction"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            last = "; ".join(append(key, number) for key in keys)
            if begin:
                self.execute(connection, begin)
                looks += [self.look(connection, keys[0], own=0) for _ in range(2)]
                self.execute(connection, append(keys[0], number))
                self.execute(connection, f"SAVEPOINT s; {append(keys[0], -number)}; ROLLBACK TO s")
                self.execute(connection, append(keys[1], number))
                looks.append(self.look(connection, keys[0], own=1))
                last = "ROLLBACK" if self.random.random() < 0.1 else "COMMIT"
            outcome = "refused" if last == "ROLLBACK" else "in doubt"
            self.execute(connection, last)
            outcome = "refused" if last == "ROLLBACK" else "committed"
        if self.failure not in (None, DISCONNECTED, "40003"):
            outcome = "refused"
        self.record.add("append", self.name, start=start, number=number, keys=keys, begin=begin, looks=looks, outcome=outcome)

    def look(self, connection, key, own):
        self.stopping.wait(self.random.choice([0, 0.2]) * (not own))
        rows = self.execute(connection, f"SELECT items FROM lists WHERE id = {key}")
        return {"start": self.start_s, "key": key, "own": own, "items": numbers("".join(items for (items,) in rows))}


def whole_readings(history):
    """Each answer, in order of time, with its lists."""
    for event, rows in history.readings(MEANING):
        yield event, collections.defaultdict(list, {key: numbers(items) for key, items in rows})


def of_others(look, transaction):
    return [item for item in look["items"] if item != transaction["number"]]


def appends_take_effect_wholly_as_told(history):
    """A transaction is in both its lists or in neither: in both once it has committed, and never if it did not."""
    appends = history.of("append")
    possible = {(key, it["number"]) for it in appends if it["outcome"] != "refused" for key in it["keys"]}
    earlier = set()
    for event, lists in whole_readings(history):
        found = collections.Counter((key, item) for key, items in lists.items() for item in items)
        if wrong := [each for each, count in found.items() if count > 1 or each not in possible]:
            yield event, f"as (list, number), {wrong[:6]} were doubled, refused or rolled back"
        if lost := earlier - found.keys():
            yield event, f"an earlier time had {sorted(lost)[:6]}"
        earlier = set(found)
        for it in appends:
            is_due = it["outcome"] == "committed" and history.is_of_the_present(event) and it["end"] < began(event)
            present = [(key, it["number"]) in found for key in it["keys"]]
            if (is_due or any(present)) and not all(present):
                yield event, f"it lacks some or all of transaction {it['number']}"


def appends_are_in_one_order(history):
    """Every reading of a list is the start of the longest."""
    seen = [(event, key, items) for event, lists in whole_readings(history) for key, items in lists.items()]
    seen += [(it, look["key"], of_others(look, it)) for it in history.of("append") for look in it["looks"]]
    longest = {key: items for _, key, items in sorted(seen, key=lambda each: len(each[2]))}
    for event, key, items in seen:
        if items != longest[key][: len(items)]:
            yield event, f"list {key} is {items} here, and {longest[key]} elsewhere"


def transactions_read_as_their_level_says(history):
    """Each sees its own writes, and all that had committed before its statement, or before the one that fixed its time."""
    committed = collections.defaultdict(list)
    for it in history.of("append"):
        for key in it["keys"] * (it["outcome"] == "committed"):
            committed[key].append(it)
    for it in history.of("append"):
        has_one_time = it["begin"] in ONE_TIME
        for look in it["looks"]:
            start = (it["looks"][0] if has_one_time else look)["start"]
            if missed := {each["number"] for each in committed[look["key"]] if each["end"] < start} - {*look["items"]}:
                yield it, f"it missed the committed transactions {sorted(missed)[:6]}"
            if look["items"].count(it["number"]) != look["own"]:
                yield it, "it did not see its own write once"
        if has_one_time and any(of_others(a, it) != of_others(b, it) for a, b in itertools.pairwise(it["looks"])):
            yield it, "a read did not repeat"


CHECKS = [appends_take_effect_wholly_as_told, appends_are_in_one_order, transactions_read_as_their_level_says]
