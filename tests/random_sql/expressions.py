"""Random expressions of a wanted type, over the columns in scope.

SQL leaves open which rows an expression is tried on, so two right engines may differ on whether a query fails. An
expression therefore cannot fail, whatever the tables hold, unless it comes from `failing`.
"""

import math
from dataclasses import dataclass, replace
from typing import Any

from .operations import FEW, OPERATIONS, MayFail, checked, narrower, one_of
from .syntax import NOTHING, Node, clause, optional
from .values import BIG, BOOL, DECIMAL, DOUBLE, DURATION, INEXACT, INT, INTEGERS, NUMBERS, TEXT, TIMESTAMP, TYPES, family, literal
from .values import BYTES, EXACT, INTS, JSONB, TEXTS, UUID

MOST_ROWS = 10**6


@dataclass(frozen=True)
class Draw:
    chance: Any
    columns: list
    depth: int
    subquery: Any = None  # Makes an expression of a given type out of a subquery, if one is allowed here.
    may_fail: bool = False  # The operation being made, though not its arguments.

    def pick(self, choices):
        return self.chance.choice(choices)

    def some_type(self):
        return self.pick(self.columns).sort if self.columns and self.chance.random() < 0.85 else self.pick(TYPES)

    def any(self):
        return self.of(self.some_type())

    def comparable(self, type):
        return self.of(self.pick(family(type)) if self.chance.random() < 0.25 else type)

    def mixed(self, type):
        """Two values whose common type is `type`."""
        values = [self.of(type), self.of(self.pick(narrower(type)) if self.chance.random() < 0.4 else type)]
        self.chance.shuffle(values)
        return values

    def argument(self, kind):
        if isinstance(kind, list):
            return clause(self.pick(kind))
        if callable(kind):
            return clause(kind(self.chance))
        if kind == FEW:
            value = self.of(INT)
            return value if value.size <= 10 else Node(INT, "({0} % 10)", (value,), size=10)
        return self.of(kind)

    def of(self, type):
        columns = [column for column in self.columns if column.sort == type]
        eagerness = 0.85 if type == BOOL or not columns else 0.45
        if self.depth > 0 and self.chance.random() < eagerness:
            return self.operation(type)
        return self.pick(columns) if columns and self.chance.random() < 0.8 else literal(self.chance, type)

    def operation(self, type):
        inner = replace(self, depth=self.depth - 1, may_fail=False)
        while True:
            try:
                if self.subquery and self.chance.random() < (0.25 if type == BOOL else 0.1):
                    return self.subquery(inner, type)
                return self.pick(OPERATIONS[type])(inner, type)
            except MayFail:
                continue

    def failing(self):
        """An expression whose last step fails for some values, perhaps only where a condition holds."""
        while True:
            try:
                type = self.pick([*NUMBERS, *NUMBERS, BOOL])
                self.pick(OPERATIONS[type])(replace(self, depth=self.pick([0, 0, 1]), may_fail=True), type)
            except MayFail as raised:
                if node := raised.args[0]:
                    guarded = Node(type, "CASE WHEN {1} THEN {0} END", (node, self.of(BOOL)))
                    return guarded if self.chance.random() < 0.3 else node

    def aggregate(self, own, over=NOTHING):
        """A call of an aggregate function, perhaps `over` a window. Any argument reads one of the columns `own`."""
        while True:
            value = self.any()
            if any(node in own for node in value.walk()):
                try:
                    return self._aggregate(value, over)
                except MayFail:
                    continue

    def _ordered_set(self, value):
        fraction = self.pick(["0", "0.25", "0.5", "0.5", "0.9", "1", "1 / 3::float8"])
        only = optional(" FILTER (WHERE {0})", self.operation(BOOL)) if self.chance.random() < 0.2 else NOTHING
        within, parts = f" WITHIN GROUP (ORDER BY {{0}}{self.pick(['', '', ' DESC', ' NULLS FIRST'])}){{1}}", (value, only)
        if value.sort in (INT, TEXT) and self.chance.random() < 0.2:
            return Node(f"{value.sort}[]", f"percentile_disc(ARRAY[{fraction}, NULL, 0.7])" + within, parts)
        if value.sort in [*NUMBERS, DURATION] and value.size < math.inf and self.chance.random() < 0.5:
            facts = {} if value.sort == DURATION else {"size": value.size, "scale": INEXACT}
            return Node(DOUBLE if facts else DURATION, f"percentile_cont({fraction})" + within, parts, **facts)
        return one_of(value.sort, self.pick(["mode()", f"percentile_disc({fraction})"]) + within, parts, [value])

    def _aggregate(self, value, over):
        type = value.sort
        names = ["count", "count(*)"] + (["bool_and", "bool_or", "every"] if type == BOOL else ["min", "max"])
        # PostgreSQL 15 has no extremes of these.
        names = names[:2] if type in (UUID, BYTES, JSONB) else names
        names += ["sum"] * (type in (DURATION, EXACT))
        if type in NUMBERS:
            names += ["sum", "sum", "sum", "avg", self.pick(["var_pop", "var_samp", "variance"])]
            names += [self.pick(["stddev_pop", "stddev_samp", "stddev"])]
        if over is NOTHING and type in (TEXT, TIMESTAMP) and self.chance.random() < 0.2:
            forms = ["string_agg({0}, ',' ORDER BY {0})", "string_agg(DISTINCT {0}, '' ORDER BY {0} DESC)"]
            durations = [f"{name}({{0}} - TIMESTAMP '2024-01-01')::text" for name in ("min", "max", "sum")]
            return Node(TEXT, self.pick(forms if type == TEXT else durations), (value,))
        if over is NOTHING and type in (INT, TEXT, JSONB, BOOL, TIMESTAMP, INTS) and self.chance.random() < 0.2:
            name, result = self.pick([("jsonb_agg", JSONB)] + [("array_agg", f"{type}[]")] * 2 * (type in (INT, TEXT)))
            arguments = self.pick(["{0} ORDER BY {0}", "{0} ORDER BY {0} DESC NULLS LAST"] + ["DISTINCT {0}"] * (type != INTS))
            only = optional(" FILTER (WHERE {0})", self.operation(BOOL)) if self.chance.random() < 0.2 else NOTHING
            return Node(result, f"{name}({arguments}){{1}}", (value, only))
        if over is NOTHING and type in (INT, TEXT, JSONB, TIMESTAMP) and self.chance.random() < 0.1:
            forms = ["json_agg({0} ORDER BY {0})::text"]
            forms += [f"{json}_object_agg(concat({{0}}), {{0}} ORDER BY {{0}})::text" for json in ("json", "jsonb")]
            return Node(TEXT, self.pick(forms), (value,))
        if over is NOTHING and self.chance.random() < 0.02:
            return Node(BOOL, "(any_value({0}) IS NULL)", (value,), "(count({0}) = 0)")
        if over is NOTHING and self.chance.random() < 0.12:
            return self._ordered_set(value)
        name = self.pick(names)
        distinct = optional("DISTINCT ") if over is NOTHING and self.chance.random() < 0.2 else NOTHING
        only = optional(" FILTER (WHERE {0})", self.operation(BOOL)) if self.chance.random() < 0.2 else NOTHING
        if name == "count(*)":
            return Node(BIG, "count(*){0}{1}", (only, over), size=MOST_ROWS)
        text, parts = name + "({1}{0}){2}{3}", (value, distinct, only, over)
        if name == "count":
            return Node(BIG, text, parts, size=MOST_ROWS)
        if type in (DURATION, EXACT) or (name not in ("sum", "avg") and name[:3] not in ("var", "std")):
            return one_of(type, text, parts, [value])

        # PostgreSQL's sum of doubles depends on their order, unless it is exact.
        if type == DOUBLE and (value.scale > 20 or math.log2(value.size + 1) + value.scale > 30):
            raise MayFail(None)
        if name == "sum":
            result = type if type == DOUBLE else BIG if type in INTEGERS[:2] else DECIMAL
            return checked(one_of(result, text, parts, [value]).but(size=value.size * MOST_ROWS))
        if name == "avg" and type == DOUBLE:
            return Node(DOUBLE, text, parts, size=value.size, scale=INEXACT)
        precise = text if type == DOUBLE else text.replace("{0}", "{0}::numeric(200, 60)")
        if name == "avg":
            checked(Node(DECIMAL, "", size=value.size * MOST_ROWS, scale=value.scale))
            form, size, scale = f"round(@, {value.scale + 2})", value.size + 1, value.scale + 2
        else:
            if value.size > 10**4 or value.scale > 10:
                raise MayFail(None)
            # The last digits differ, so a tie must not be rounded.
            form, size, scale = "(@ + 0.0000137)::decimal(20, 3)", 4 * value.size**2 + 1, 3
        node = Node(DECIMAL, form.replace("@", text), parts, form.replace("@", precise), size=size, scale=scale)
        return checked(node)
