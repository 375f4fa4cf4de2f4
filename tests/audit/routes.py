"""Recursive views, as-of joins and users' functions, with a client that keeps replacing one of those functions.

`legs` is a small graph whose cycles come and go. `tariffs` is upserted, and has one row for each account and start.
"""

import itertools

import pyarrow as pa

from . import alters, workload
from .writers import Administrator

TABLES = {"legs": "src INTEGER, dst INTEGER", "tariffs": "id INTEGER PRIMARY KEY, account INTEGER, since INTEGER, cents INTEGER"}
STOPS, LEGS = 12, 15
# Half of the entries' amounts are under 20, so some meet a start exactly.
STARTS = (-5_000, -7, 0, 7, 5_000)

REACH = """SELECT * FROM (WITH RECURSIVE reach (src, dst) AS (SELECT {0}, {1} FROM {2}
    UNION SELECT reach.src, leg.{1} FROM reach JOIN {2} leg ON leg.{0} = reach.dst) SELECT * FROM reach) AS found"""
WALKS = """SELECT dst, count(*) AS n, min(hops) AS hops FROM (WITH RECURSIVE walk (dst, hops) AS (SELECT dst, 1 FROM legs
    UNION ALL SELECT legs.dst, hops + 1 FROM walk JOIN legs ON legs.src = walk.dst WHERE hops < 4) SELECT * FROM walk) AS found GROUP BY dst"""
RECURSIVE = {"reachable": REACH.format("src", "dst", "legs"), "nested": REACH.format("id", "weight", "parcels"), "walks": WALKS}
TARIFF = "SELECT cents FROM tariffs t WHERE t.account = {} AND t.since <= {} ORDER BY t.since DESC LIMIT 1"
IN_FORCE = f"({TARIFF.format('e.account', 'e.amount')})"
# Name: the query, and its meaning to SQLite.
VIEWS = {name: (query, query) for name, query in RECURSIVE.items()} | {
    "in_force": (
        "SELECT e.account, amount, cents FROM entries e ASOF LEFT JOIN tariffs t ON e.account = t.account AND amount >= since",
        f"SELECT account, amount, {IN_FORCE} FROM entries e",
    ),
    "charged": (
        "SELECT account, sum(tariff(account, amount)) AS cents FROM entries GROUP BY account",
        f"SELECT account, sum({IN_FORCE}) FROM entries e GROUP BY account",
    ),
}
SURCHARGE = "CREATE OR REPLACE FUNCTION surcharge(n INTEGER) RETURNS INTEGER RETURN n + {version}"
SURCHARGED = "SELECT {version} AS version, src, sum({dst}) AS total FROM reachable GROUP BY src"
# Each row says which version of the function it is from. The checker fills that in.
MEANING = SURCHARGED.format(version="{version}", dst="dst + {version}").replace("reachable", f"({RECURSIVE['reachable']})")
FOLLOWED = {f"SELECT * FROM {name}": meaning for name, (_, meaning) in VIEWS.items()} | {"SELECT * FROM surcharged": MEANING}
QUESTIONS = FOLLOWED | dict(VIEWS.values())

DEFINITIONS = [
    *(f"CREATE TABLE {name} ({columns})" for name, columns in TABLES.items()),
    f"CREATE FUNCTION tariff(INTEGER, INTEGER) RETURNS INTEGER LANGUAGE sql AS $$ {TARIFF.format('$1', '$2')} $$",
    SURCHARGE.format(version=0),
    *(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, (query, _) in VIEWS.items()),
    "CREATE MATERIALIZED VIEW surcharged AS " + SURCHARGED.format(version="surcharge(0)", dst="surcharge(dst)"),
]


def arrow(table, rows):
    names = [column.split()[0] for column in TABLES[table].split(",")]
    return pa.record_batch([pa.array(column, pa.int64()) for column in zip(*rows)], [*names, "_diff"])


def legs(random):
    live = []
    while True:
        rows = [(*live.pop(random.randrange(len(live))), -1) for _ in range(len(live) - LEGS)]
        live += [(random.randrange(STOPS), random.randrange(STOPS)) for _ in range(2)]
        rows += [(*leg, 1) for leg in live[-2:]]
        yield rows, arrow("legs", rows)


def tariffs(random):
    keys = list(enumerate(itertools.product(range(workload.ACCOUNTS // 3), STARTS)))
    while True:
        rows = [(id, *key, random.randrange(1000), random.choice([1, 1, -1])) for id, key in random.choices(keys, k=4)]
        yield rows, arrow("tariffs", rows)


class FunctionReplacer(Administrator):
    pause_s = 7
    version = 0

    def step(self):
        self.version += 1
        self.record.add("replacing", self.name, meaning=MEANING, version=self.version)
        if self.change_tables(SURCHARGE.format(version=self.version)):
            self.record.add("replaced", self.name, meaning=MEANING, version=self.version, outcome="committed")


def a_function_is_replaced_at_one_time(history):
    """Its views switch after that was asked for, and before it was confirmed."""
    return alters.replaced_at_one_time(history, MEANING)


CHECKS = [a_function_is_replaced_at_one_time]
