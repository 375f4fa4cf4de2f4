"""What one seed makes: tables, a history of writes to them, and the queries to be watched through it."""

import random
import re
from dataclasses import dataclass, replace

from . import frames, joins
from .expressions import Draw
from .operations import narrower
from .queries import Queries
from .structure import ONLY_ONCE
from .syntax import Node, clause
from .values import (
    BIG,
    BOOL,
    BYTES,
    DATE,
    DECIMAL,
    DOUBLE,
    DURATION,
    ENDLESS,
    EXACT,
    INT,
    NUMBERS,
    REAL,
    SMALL,
    TEXT,
    TIME,
    TIMESTAMP,
    TIMESTAMPTZ,
    UUID,
    INTS,
    INET,
    MOOD,
    JSONB,
    TEXTS,
    Domain,
    domain,
    quoted,
)

# Tables share names of columns, for USING.
COLUMNS = {"i": INT, "j": INT, "s": SMALL, "b": BIG, "d": DECIMAL, "e": DECIMAL, "f": DOUBLE, "x": TEXT, "y": TEXT}
COLUMNS |= {"ok": BOOL, "dt": DATE, "ts": TIMESTAMP, "tz": TIMESTAMPTZ, "iv": DURATION}
COLUMNS |= {"m": EXACT, "r": REAL, "u": UUID, "bs": BYTES, "tm": TIME, "ts3": ENDLESS[0], "tz0": ENDLESS[1]}
COLUMNS |= {"doc": JSONB, "ns": INTS, "xs": TEXTS, "mo": MOOD, "ip": INET}
STEPS = 7
# Enough for several chunks.
LARGE_ROWS = 10_000
WITH_USED_TWICE = re.compile(r"\b(w\d+) a.*\b\1 a")


@dataclass(frozen=True)
class Column:
    name: str
    domain: Domain
    required: bool


@dataclass(frozen=True)
class Table:
    name: str
    columns: tuple
    key: tuple = ()
    is_upsert: bool = False
    index: tuple = ()
    is_append_only: bool = False

    def definitions(self, for_reference=False):
        parts = [f"{c.name} {c.domain.declared}{' NOT NULL' * c.required}" for c in self.columns]
        parts += [f"PRIMARY KEY ({', '.join(self.key)})"] * self.is_upsert
        create = f"TABLE {self.name} ({', '.join(parts)})"
        if for_reference:
            return [f"CREATE TEMPORARY {create}"]
        options = [f"key = '{', '.join(self.key)}'"] if self.key and not self.is_upsert else []
        options += ["append_only = true"] * self.is_append_only
        options = f" WITH ({', '.join(options)})" if options else ""
        index = [f"CREATE INDEX {self.name}_index ON {self.name} ({', '.join(self.index)})"] * bool(self.index)
        return [f"CREATE {create}{options}", *index]


@dataclass(frozen=True)
class Write:
    """Signed rows, each a tuple of texts and a count, or else a statement that both engines run."""

    table: str
    updates: tuple = ()
    statement: Node | None = None
    is_sent_alone: bool = False  # Only then do its rows go by columns.


@dataclass(frozen=True)
class Watch:
    name: str
    query: Node
    way: str  # "view", "select", "subscribe" to a view, "follow" the query itself, or read a view "as of" past times.
    start: int  # How many steps come before it is created.
    has_parameters: bool = False  # Whether a "select" sends its constants apart.


@dataclass(frozen=True)
class Scenario:
    tables: tuple
    steps: tuple  # Each is a transaction: a tuple of writes.
    watches: tuple
    crash: int | None = None  # How many steps come before a node is killed and started again.
    alter: int | None = None  # How many steps come before every table is rewritten.

    def with_alter(self, seed):
        """`AS OF` does not reach back past a rewrite."""
        watches = tuple(watch for watch in self.watches if watch.way != "as of")
        return replace(self, watches=watches, alter=1 + seed % (STEPS - 1))

    def with_append_only(self):
        """Every table without a primary key keeps only its insertions."""
        tables = tuple(replace(table, is_append_only=not table.is_upsert) for table in self.tables)
        growing = {table.name for table in tables if table.is_append_only}

        def kept(write):
            if write.table not in growing:
                return [write]
            added = tuple(update for update in write.updates if update[1] > 0)
            return [replace(write, updates=added)] if added else []

        steps = tuple(tuple(it for write in step for it in kept(write)) for step in self.steps)
        return replace(self, tables=tables, steps=steps)


def make(seed, queries):
    chance = random.Random(seed)
    tables = tuple(_table(chance, f"t{number}") for number in range(chance.randint(2, 4)))
    if is_large := chance.random() < 0.1:
        wide = Column("n", Domain(INT, INT, ("0", "1", "1500", str(LARGE_ROWS))), required=tables[0].is_upsert)
        key = (*tables[0].key, "n") if tables[0].is_upsert else tables[0].key
        tables = (replace(tables[0], columns=(*tables[0].columns, wide), key=key), *tables[1:])
    history = _History(chance, tables, is_large)
    steps = tuple(history.step(number) for number in range(STEPS))
    maker, ways, watches = Queries(chance, tables), ["view"] * 14 + ["select"] * 3 + ["subscribe"] * 2 + ["as of"], []
    while len(watches) < queries:
        if chance.random() < 0.06:
            query, way = maker.lookup(), chance.choice(["select", "follow"])
        elif chance.random() < 0.06:
            query, way = frames.query(chance, chance.choice(tables[is_large:])), chance.choice([*ways, *["select"] * 8])
        else:
            query, way = maker.any(), chance.choice(ways)
        way = "select" if any(call in query.sql() for call in ONLY_ONCE) else way
        # A large table that met itself would take too long.
        is_read_once = query.sql(for_reference=True).count("t0 ") == 1 and not WITH_USED_TWICE.search(query.sql())
        is_read_once &= not ("RECURSIVE" in query.sql() and "UNION ALL" in query.sql())
        if not is_large or (is_read_once and len(query.sql()) < 600):
            start, has_parameters = chance.choice([0, 0, 0, 1, 1, 3]), way == "select" and chance.random() < 0.6
            watches.append(Watch(f"v{len(watches)}", query, way, start, has_parameters))
    crash = chance.randint(1, STEPS) if chance.random() < 0.05 else None
    watches += [Watch(f"page{number}", maker.page(), "select", 0) for number in range(queries // 6)]
    apart = random.Random(f"joins {seed}")
    for number in range(queries // 6):
        way, start = apart.choice(["view"] * 4 + ["select"]), apart.choice([0, 0, 3])
        watches.append(Watch(f"joins{number}", joins.query(apart, tables[is_large:]), way, start))
    steps = tuple((*step, *history.upserts(number)) for number, step in enumerate(steps))
    return Scenario(tables, steps, tuple(watches), crash)


def _table(chance, name):
    names = ["i", *chance.sample(sorted(set(COLUMNS) - {"i"}), chance.randint(2, 6))]
    chance.shuffle(names)
    is_upsert = chance.random() < 0.25
    key = tuple(chance.sample(names, chance.randint(is_upsert, 2)))
    is_upsert = is_upsert and "iv" not in key
    columns = [
        Column(n, domain(chance, COLUMNS[n], chance.random() < 0.3), (is_upsert and n in key) or chance.random() < 0.15)
        for n in names
    ]
    return Table(name, tuple(columns), key, is_upsert, tuple(chance.sample(names, chance.choice([0, 0, 1, 2]))))


class _History:
    def __init__(self, chance, tables, is_large):
        self.chance, self.tables, self.is_large = chance, tables, is_large
        self.live = {table.name: [] for table in tables}  # Rows that are certainly there.
        self.owed = []  # Insertions whose retractions have already been written.
        self.steps_in_debt = set()

    def step(self, number):
        chance, writes, self.owed = self.chance, self.owed, []
        for table in self.tables:
            if number == 0 or chance.random() < 0.6:
                writes.append(self.statement(table) if number and chance.random() < 0.2 else self.rows(table, number))
        if self.is_large and number in (1, 2, 4):
            writes.append(self.bulk(self.tables[0], number))
        bags = [table for table in self.tables if not table.is_upsert]
        if bags and number < STEPS - 1 and chance.random() < 0.12:
            table = chance.choice(bags)
            early = [(self.row(table), chance.choice([1, 1, 2])) for _ in range(chance.randint(1, 3))]
            writes.append(Write(table.name, tuple((row, -count) for row, count in early)))
            self.steps_in_debt.add(number)
            self.owed.append(Write(table.name, tuple(early)))
        return tuple(writes)

    def upserts(self, number):
        """Writes that each have several rows and an `ON CONFLICT`, for the end of a step."""
        chance = self.chance
        # PostgreSQL can run no statement while a count is negative.
        if number in self.steps_in_debt:
            return
        for table in (table for table in self.tables if table.is_upsert and chance.random() < 0.5):
            key = [column for column in table.columns if column.name in table.key]
            rows = [self.row(table) for _ in range(chance.randint(2, 12))]
            name, action = chance.choice(table.columns).name, "NOTHING"
            # Values of other types may be equal though their texts differ, and no key may be updated twice.
            if name not in table.key and all(COLUMNS.get(column.name) in (INT, SMALL, BIG, TEXT) for column in key):
                rows = {tuple(row[table.columns.index(column)] for column in key): row for row in rows}.values()
                condition = chance.choice(["", f" WHERE {table.name}.i < excluded.i"])
                action = f"UPDATE SET {name} = coalesce(excluded.{name}, {table.name}.{name}){condition}"
            values = ", ".join(f"({', '.join(map(quoted, row))})" for row in rows)
            text = f"INSERT INTO {table.name} VALUES {values} ON CONFLICT ({', '.join(table.key)}) DO {action}"
            yield Write(table.name, statement=clause(text), is_sent_alone=True)

    def row(self, table):
        return tuple(
            None if not c.required and self.chance.random() < 0.2 else self.chance.choice(c.domain.values)
            for c in table.columns
        )

    def rows(self, table, number):
        chance, live = self.chance, self.live[table.name]
        chance.shuffle(live)
        gone = len(live) if chance.random() < 0.12 else chance.randint(len(live) // 4, (len(live) + 1) // 2)
        updates = [(live.pop(), -1) for _ in range(gone)]
        for _ in range(chance.randint(0, 4) if number else chance.randint(3, 8)):
            row, count = self.row(table), chance.choice([1, 1, 1, 1, 2, 3])
            if live and chance.random() < 0.3:
                row = tuple(chance.choice([old, old, new]) for old, new in zip(chance.choice(live), row))
            live += [row] * count
            updates.append((row, count))
        if table.is_upsert:
            chance.shuffle(updates)
        return Write(table.name, tuple(updates))

    def bulk(self, table, number):
        self.live[table.name] = []
        if number > 1:
            condition = self.chance.choice(["n % 3 = 0", "n > 1500", "n < 9000", "n <> 77"])
            return Write(table.name, statement=clause(f"DELETE FROM {table.name} WHERE {condition}"))
        cells = []
        for column, prime in zip(table.columns[:-1], [7, 11, 13, 17, 19, 23, 29]):
            values = [f"{quoted(value)}::{column.domain.declared}" for value in column.domain.values]
            arms = " ".join(f"WHEN {index + 1} THEN {value}" for index, value in enumerate(values))
            cells.append(
                f"CASE n % {prime} {arms} ELSE {values[0] if column.required or prime % 3 == 1 else 'NULL'} END"
            )
        rows = f"SELECT {', '.join(cells)}, n FROM generate_series(2, {LARGE_ROWS - 1}) n WHERE n <> 1500"
        return Write(table.name, statement=clause(f"INSERT INTO {table.name} {rows}"))

    def statement(self, table):
        chance = self.chance
        self.live[table.name] = []
        if table.is_upsert and chance.random() < 0.4:
            name = chance.choice([column.name for column in table.columns])
            update = f"UPDATE SET {name} = coalesce(excluded.{name}, {table.name}.{name})"
            action = "NOTHING" if name in table.key else update
            insert = f"INSERT INTO {table.name} VALUES ({', '.join(map(quoted, self.row(table)))})"
            return Write(table.name, statement=clause(f"{insert} ON CONFLICT ({', '.join(table.key)}) DO {action}"))
        columns = [c.domain.node(c.name) for c in table.columns]
        draw = Draw(chance, columns, 1)
        condition, other = draw.of(BOOL), chance.choice(self.tables)
        if chance.random() < 0.3:
            test = f"EXISTS (SELECT FROM {other.name} o WHERE o.i {chance.choice('=<>')} {table.name}.i)"
            condition = clause(f"{{0}} {chance.choice(['AND', 'OR NOT'])} {test}", condition)
        targets = [c for c in table.columns if not c.required]
        if chance.random() < 0.15:
            least = f"WITH least_two AS (SELECT * FROM (SELECT i AS o FROM {other.name} ORDER BY i) s LIMIT 2)"
            text = f"{least} DELETE FROM {table.name} USING least_two WHERE o = i AND ({{0}})"
            return Write(table.name, statement=clause(text, condition))
        if not targets or chance.random() < 0.4:
            return Write(table.name, statement=clause(f"DELETE FROM {table.name} WHERE {{0}}", condition))
        # The queries count on the sizes of a column's values.
        target = chance.choice(targets)
        limit = target.domain.node(target.name)
        values = (draw.of(chance.choice(narrower(limit.sort))) for _ in range(20))
        fitting = (v for v in values if v.sort in NUMBERS and v.size < limit.size and v.scale <= min(limit.scale, 1))
        value = next((v for v in fitting if limit.sort != DOUBLE or v.sort != DECIMAL), None)
        value = value or clause(chance.choice(["NULL", *(f"$${text}$$" for text in target.domain.values)]))
        statement = clause(f"UPDATE {table.name} SET {target.name} = {{0}} WHERE {{1}}", value, condition)
        return Write(table.name, statement=statement)
