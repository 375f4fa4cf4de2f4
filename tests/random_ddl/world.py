"""What a history has created so far, and the ways to write a name or an expression there.

It need not be exact. A statement that names what is gone is refused, and so left out of the history.
"""

import random
from dataclasses import dataclass, field

from .state import literal, quoted

# They are few, so that one name often stands for several things.
PLAIN = ["a", "b", "c", "d", "id", "t", "u"]
AWKWARD = [
    "top", "key", "index", "value", "window", "order", "select", "user", "text", "date", "name", "exclude", "view",
    "sample", "qualify", "sort", "format",
    "tumble", "session", "interval", "array", "time", "position", "offset", "period", "global", "prior",
    "returning", "settings", "serial",
    "money", "citext", "citext", "path", "point",
    "pg_own", "public", "Mixed", "a b", "a.b", 'q"t', 'q""t', "it's", "größe", "a,b", "1st", "a\\b", "a$b", "--a",
]
SORTS = {
    "number": ["INTEGER", "BIGINT", "SMALLINT", "NUMERIC(8, 2)", "NUMERIC"],
    "word": ["TEXT", "TEXT", "VARCHAR(5)", "citext"],
    "instant": ["TIMESTAMPTZ"],
    "day": ["DATE"],
}
RELATIONS = ("table", "view", "materialized view")
TYPES = ("type", "domain")


@dataclass(eq=False)
class Column:
    name: str
    sort: str


@dataclass(eq=False)
class Thing:
    noun: str
    schema: str
    name: str
    columns: list = field(default_factory=list)
    sort: str = "word"


class World:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.names = PLAIN + self.random.sample(AWKWARD, self.pick(0, 3, 6))
        self.schemas, self.path, self.things = ["public"], ["public"], []

    def pick(self, *choices):
        """A choice that is a function is called. One that finds nothing to name gives way to another."""
        for choice in self.random.sample(choices, len(choices)):
            try:
                return choice() if callable(choice) else choice
            except LookupError:
                continue
        raise LookupError

    def maybe(self, share, choice):
        try:
            return self.pick(choice) if self.random.random() < share else ""
        except LookupError:
            return ""

    def any(self, *nouns):
        return self.pick(*(thing for thing in self.things if thing.noun in nouns))

    def new(self, noun):
        schema = self.pick(self.path[0], self.path[0], *self.schemas)
        return Thing(noun, schema, self.free_name(self.rivals(noun, schema)))

    def free_name(self, others):
        return self.pick(*(name for name in self.names if all(other.name != name for other in others)))

    def rivals(self, noun, schema):
        return [it for it in self.things if it.schema == schema and (it.noun in TYPES) == (noun in TYPES)]

    def word(self, name):
        return self.pick(name, name, name.upper(), quoted(name)) if name in PLAIN else quoted(name)

    def name(self, thing):
        """With its schema, or without if the path leads to it."""
        found = [it for schema in self.path for it in self.rivals(thing.noun, schema) if it.name == thing.name]
        is_on_path = found[:1] == [thing] if thing in self.things else thing.schema == self.path[0]
        if is_on_path and self.random.random() < 0.8:
            return self.word(thing.name)
        return f"{self.word(thing.schema)}.{self.word(thing.name)}"

    def next_value(self):
        def of_column():
            table = self.any("table")
            return f"pg_get_serial_sequence({literal(self.name(table))}, {literal(table.columns[0].name)})"

        name = literal(self.name(self.any("sequence")))
        forms = [name, name, f"{name}::regclass", f"({name}::text)::regclass", f"CAST({name} AS regclass)", of_column]
        return f"{self.pick('nextval', 'pg_catalog.nextval')}({self.pick(*forms)})"

    def cast(self, value):
        own = self.name(self.pick(*(it for it in self.things if it.noun in TYPES and it.sort == "word")))
        return self.pick(f"{value}::{own}", f"CAST({value} AS {own})", f"(ARRAY[{value}]::{own}[])[1]")

    def value(self, sort, columns=()):
        """An expression of `columns`, which are pairs of SQL and a sort."""

        def column(wanted):
            return self.pick(*(sql for sql, own in columns if own == wanted))

        constants = {
            "number": ["2"],
            "word": ["'a'", lambda: self.cast("'b'") + "::text"],
            "instant": ["TIMESTAMPTZ '2024-01-01'", "'2024-03-02 01:00'::timestamptz"],
            "day": ["DATE '2024-01-01'", "('2024-03-01 20:00Z'::timestamptz)::date"],
        }
        computed = {
            "number": [lambda: f"({column('number')} + 1)", lambda: f"extract(hour FROM {column('instant')})::int"],
            "word": [lambda: self.cast(f"{column('word')}::text") + "::text"],
            "instant": [lambda: f"date_trunc('day', {column('instant')})", lambda: f"{column('day')}::timestamptz"],
            "day": [lambda: f"{column('instant')}::date"],
        }
        return self.maybe(0.9, lambda: self.pick(*computed[sort])) or self.pick(*constants[sort])

    def condition(self, columns):
        sql, sort = self.pick(*columns)
        if sort == "word":
            # Enums differ in the order of their labels.
            own = self.maybe(0.9, lambda: self.name(self.any("type"))) or "text"
            return f"{sql}::text::{own} >= 'b'::{own}"
        bound = self.value(sort) if sort == "number" else self.pick("'2024-01-01'", lambda: self.value(sort))
        return f"{sql} {self.pick('<', '>=', '>=')} {bound}"

    def own(self, thing, qualifier=""):
        return [(qualifier + self.word(column.name), column.sort) for column in thing.columns]
