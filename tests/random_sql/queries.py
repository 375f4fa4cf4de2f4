"""Random queries, each of which has exactly one right answer: whatever cuts rows off orders them by every column."""

import contextlib
import itertools
from dataclasses import dataclass, replace

from . import frames, recursion, structure
from .expressions import MOST_ROWS, Draw
from .library import ARRAY, FUNCTIONS_OF_ROWS, OBJECT
from .operations import COMPARISONS, MayFail, narrower, one_of
from .syntax import NOTHING, Node, clause, listed, optional
from .values import BIG, BOOL, DECIMAL, INT, INTEGERS, JSONB, TEXT, TEXTS, TIMES, TIMESTAMP, family, quoted

DIRECTIONS = ["", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
# No value is near the present, so it does not matter that the engines ask at different times.
CLOCKED = ["({0} < now())", "({0} >= now() - INTERVAL '1 hour')", "(now() <= {0} + INTERVAL '2 days')"]
CLOCKED += ["({0} > current_date OR {0} IS NULL)", "({0} BETWEEN now() - INTERVAL '30000 days' AND now())"]
NEAR = ["({0} BETWEEN {1} - 1 AND {1} + 2)", "({0} > {1} AND {0} <= {1} + 3)", "({1} - 2 < {0} AND {1} >= {0})"]


@dataclass(frozen=True)
class Context:
    depth: int
    outer: tuple = ()  # The columns of enclosing queries.
    named: tuple = ()  # What WITH has defined: a name, and its columns.

    def deeper(self, **changes):
        return replace(self, depth=self.depth - 1, **changes)


def column_like(value, text):
    return Node(value.sort, text, size=value.size, scale=value.scale, padded=value.padded)


class Queries:
    """Each method gives a node and its columns. Where `want` is given, it is the names and types of those."""

    def __init__(self, chance, tables):
        self.chance, self.tables, self.numbers, self.views = chance, tables, itertools.count(), []

    def odds(self, probability):
        return self.chance.random() < probability

    def name(self, prefix):
        return f"{prefix}{next(self.numbers)}"

    def any(self):
        while True:
            with contextlib.suppress(MayFail):
                return self._any()

    def _any(self):
        if self.odds(0.1):
            return self.failing()
        if self.odds(0.14):
            return self.chance.choice(structure.WHOLE_QUERIES)(self, Context(self.chance.choice([0, 0, 1])))
        if self.odds(0.05):
            return recursion.rows(self, Context(self.chance.choice([0, 1, 2])))[0]
        if self.odds(0.08):
            return self.windowed(Context(self.chance.choice([0, 0, 1])))[0]
        if self.odds(0.15):
            source, columns = self.table()
            draw = Draw(self.chance, columns, self.chance.randint(1, 3))
            items, _ = self.items([draw.operation(draw.some_type()) for _ in range(4)])
            return Node("query", "SELECT {0} FROM {1}", (items, source))
        node, columns = self.query(Context(self.chance.choice([1, 1, 2, 2, 3])))
        return self.limited(node, columns, [""]) if self.odds(0.05) else node

    def lookup(self):
        """A filter and a projection of one relation, which can be subscribed to as it is, and may use a key."""
        table = self.chance.choice(self.tables)
        source, columns = self.table(table)
        conditions, names = [], self.chance.choice([table.key, table.index, ["i"]])
        for column in (column for column in table.columns if column.name in names):
            first, second = (quoted(self.chance.choice([None, *column.domain.values * 3])) for _ in range(2))
            forms = [f"= {first}", f"= {first}", f"IN ({first}, {second})", f"IS NOT DISTINCT FROM {first}", "IS NULL"]
            conditions.append(optional(f"{column.name} {self.chance.choice(forms)}"))
        if self.odds(0.3):
            with contextlib.suppress(MayFail):
                (source, columns), conditions = self.aliased("{0}", *self.view(Context(2), "kept")), []
        draw = Draw(self.chance, columns, 1)
        while not conditions or self.odds(0.3):
            conditions.append(optional("{0}", draw.of(BOOL)))
        items, _ = self.items([draw.any() for _ in range(self.chance.randint(1, 3))])
        query = Node("query", "SELECT {0} FROM {1} WHERE {2}", (items, source, listed(conditions, " AND ")))
        return self.lookup() if "now()" in query.sql() else query

    def page(self):
        while True:
            with contextlib.suppress(MayFail):
                return self._page()

    def _page(self):
        """A range or a page by the leading columns of a key or an index, or the extremes of one."""
        chance, table = self.chance, self.chance.choice(self.tables)
        by_name = {column.name: column for column in table.columns}
        names = list(chance.choice([key for key in (table.key, table.index) if key] or [("i",)]))
        value = {name: quoted(chance.choice(by_name[name].domain.values)) for name in names}
        fixed = names[: chance.randrange(len(names))]
        free, way = names[len(fixed) :], chance.choice(["", " DESC"])
        forms = [
            f"({', '.join(names)}) {chance.choice(['<', '<=', '>', '>='])} ({', '.join(value.values())})",
            f"{free[0]} {chance.choice(['<', '<=', '>', '>='])} {value[free[0]]}",
            f"{free[0]} BETWEEN {value[free[0]]} AND {quoted(chance.choice(by_name[free[0]].domain.values))}",
        ]
        tests = [f"{name} = {value[name]}" for name in fixed] + chance.sample(forms, chance.choice([0, 1, 1, 2]))
        source, columns = self.table(table)
        conditions = [clause("true"), *map(optional, tests)]
        if self.odds(0.3):
            conditions.append(optional("{0}", Draw(chance, columns, 1).of(BOOL)))
        rows = source, listed(conditions, " AND ")
        if by_name[free[0]].domain.node(free[0]).sort in (*INTEGERS, TEXT, *TIMES) and self.odds(0.3):
            extremes = ", ".join(
                f"{it}({free[0]}) AS {it}" for it in chance.sample(["min", "max"], chance.randint(1, 2))
            )
            return Node("query", f"SELECT {extremes} FROM {{0}} WHERE {{1}}", rows)
        # Rows that tie look alike.
        shown = free + [name for name in by_name if name not in free and self.odds(0.3)]
        order = ", ".join(name + (way if self.odds(0.8) else chance.choice(DIRECTIONS)) for name in shown)
        cut = chance.choice(["", "LIMIT 1", "LIMIT 2", "LIMIT 3 OFFSET 1", "LIMIT 50"])
        return Node("query", f"SELECT {', '.join(shown)} FROM {{0}} WHERE {{1}} ORDER BY {order} {cut}", rows)

    def failing(self):
        """The expression that may fail is where SQL says which rows it meets: in the outermost SELECT list."""
        source, columns = self.source(Context(self.chance.choice([0, 0, 1, 2])))
        draw = Draw(self.chance, columns, 1)
        value, where = draw.failing(), optional(" WHERE {0}", draw.of(BOOL)) if self.odds(0.6) else NOTHING
        if self.odds(0.15):
            inner, own = self.table()
            parts = draw.pick(own), inner, self.link(own, columns)
            value = Node(parts[0].sort, "(SELECT {0} FROM {1} WHERE {2})", parts)
        elif (decimals := [column for column in columns if column.sort == DECIMAL]) and self.odds(0.3):
            summed = draw.pick(decimals)
            value = Node(DECIMAL, f"sum({{0}})::decimal(38, {summed.scale})", (summed,))
        elif self.odds(0.2):
            value = Node(BIG, "count({0})", (value,))
        return Node("query", "SELECT {0} AS c FROM {1}{2}", (value, source, where))

    def query(self, context, want=None):
        if context.depth > 0 and self.odds(0.1):
            name, (definition, columns) = self.name("w"), self.query(context.deeper())
            body, columns = self.query(replace(context.deeper(), named=(*context.named, (name, columns))), want)
            text = f"WITH {name} AS ({{0}}) SELECT * FROM ({{1}}) {name}_"
            return Node("query", text, (definition, body), text.replace(" AS ", " AS MATERIALIZED ")), columns
        if context.depth > 0 and self.odds(0.06):
            return structure.in_given_order(self, context.deeper(), want)
        combines = context.depth > 0 and self.odds(0.17)
        node, columns = self.set_operation(context, want) if combines else self.select(context, want)
        return (self.limited(node, columns) if self.odds(0.13) else node), columns

    def order(self, columns, prefix=""):
        shuffled = self.chance.sample(columns, len(columns))
        keys = {c.text: self.chance.choice(["{}", "{}", "{}", "({})"]).format(prefix + c.text) for c in shuffled}
        return listed(clause(key + self.chance.choice(DIRECTIONS), column=name) for name, key in keys.items())

    def limited(self, node, columns, cuts=None):
        cuts = cuts or ["LIMIT 1", "LIMIT 2", "LIMIT 3", "LIMIT 5", "LIMIT 0", "LIMIT 2 OFFSET 1", "OFFSET 2"]
        cuts = cuts + ["FETCH FIRST 2 ROWS WITH TIES"] * (len(cuts) > 3)
        cut = self.chance.choice(cuts)
        if "ORDER BY" in node.text:
            node = Node("query", f"SELECT * FROM ({{0}}) {self.name('a')}", (node,))
        return Node("query", f"{{0}} ORDER BY {{1}} {cut}", (node, self.order(columns)))

    def set_operation(self, context, want):
        left, columns = self.query(context.deeper(), want)
        types = [self.chance.choice(narrower(c.sort)) if self.odds(0.15) else c.sort for c in columns]
        right, others = self.query(context.deeper(), [(c.text, type) for c, type in zip(columns, types)])
        try:
            merged = [one_of(c.sort, c.text, (), (c, other)) for c, other in zip(columns, others)]
        except MayFail:
            return left, columns
        operator = self.chance.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.chance.choice(["", " ALL"])
        return Node("query", f"({{0}}) {operator} ({{1}})", (left, right)), merged

    def items(self, values, names=None):
        names = names or [self.name("c") for _ in values]
        items = listed(clause(f"{{0}} AS {name}", value, column=name) for value, name in zip(values, names))
        return items, [column_like(value, name) for value, name in zip(values, names)]

    def draw(self, context, columns, depth, visible=None):
        """Expressions over `columns`, with subqueries that can see those that are `visible`."""
        visible = [c for c in (columns if visible is None else visible) if "." in c.text and not c.parts]
        inner = context.deeper(outer=(*context.outer, *visible))
        subquery = (lambda draw, type: self.subquery(inner, draw, type)) if context.depth > 0 else None
        outer = self.chance.sample(context.outer, min(len(context.outer), 2)) if self.odds(0.3) else []
        return Draw(self.chance, [*columns, *outer], depth, subquery)

    def select(self, context, want, aggregated=False):
        source, columns, conditions = self.sources(context)
        if context.outer and self.odds(0.7):
            conditions.append(self.link(columns, context.outer))
        while self.odds(0.35):
            conditions.append(self.draw(context, columns, 2).of(BOOL))
        if (times := [column for column in columns if column.sort in TIMES]) and self.odds(0.06):
            conditions.append(Node(BOOL, self.chance.choice(CLOCKED), (self.chance.choice(times),)))
        if context.depth > 0 and self.odds(0.06):
            value = self.chance.choice(columns)
            parts = value, self.scalar(context.deeper(outer=()), self.chance.choice(narrower(value.sort)))
            conditions.append(Node(BOOL, f"({{0}} {self.chance.choice(['<', '<=', '>', '>='])} {{1}})", parts))
        if context.depth > 0 and self.odds(0.2):
            draw = self.draw(context, columns, 0)
            conditions.append(draw.subquery(replace(draw, subquery=None), BOOL))
        where = listed((optional("{0}", condition) for condition in conditions), " AND ")
        rest = [optional(" WHERE {0}", where) if conditions else NOTHING]

        draw, favoured = self.draw(context, columns, 2), []
        if aggregated or self.odds(0.35):
            keys = [] if aggregated else self.keys(columns, self.chance.choice([0, 1, 1, 1, 2, 3]))
            grouping = self.chance.choice(["{0}"] * 12 + ["ROLLUP ({0})", "CUBE ({0})", "GROUPING SETS ({0}, ())"])
            if grouping != "{0}":
                # PostgreSQL 15 takes an equality in WHERE to hold even of keys that are rolled up, and so leaves them
                # out of a later DISTINCT or sort. It does not look into this form.
                rest[0] = rest[0].but(reference=" WHERE ({0}) IS TRUE") if conditions else NOTHING
                # PostgreSQL 15 gives wrong answers for a key of a grouping set that it finds to be constant.
                plain = self.chance.sample(columns, min(len(keys), len(columns)))
                keys = [Node(BOOL, "({0} IS NULL)::integer::boolean", (c,)) if self.odds(0.15) else c for c in plain]
            inputs = replace(self.draw(context, columns, 1), subquery=None)
            favoured = [inputs.aggregate(columns) for _ in range(self.chance.randint(0 if keys else 1, 3))] + keys
            # An aggregate belongs to the query whose columns it uses, wherever it is written.
            for at, value in enumerate(favoured[: len(favoured) - len(keys)]):
                if "count(*)" not in value.text and self.odds(0.08):
                    favoured[at] = one_of(value.sort, "(SELECT {0})", [value], [value])
            draw = self.draw(context, favoured, 1, visible=keys)
            rest.append(clause(f" GROUP BY {grouping}", listed(optional("{0}", k) for k in keys)) if keys else NOTHING)
            if keys and grouping != "{0}" and self.odds(0.5):
                favoured.append(Node(INT, "grouping({0})", (keys[0],), size=1))
            # Without keys, the query must mention an aggregate to be one.
            if self.odds(0.25) or (want and not keys and all(type != favoured[0].sort for _, type in want)):
                rest.append(
                    optional(" HAVING {0} OR count(*) {1}", draw.of(BOOL), draw.argument([">= 0", "> 1", "= 0"]))
                )

        if not aggregated and self.odds(0.08):
            favoured = [self.window(favoured or columns), *favoured]
        if want:
            values = [next((v for v in favoured if v.sort == type), None) or draw.of(type) for _, type in want]
        else:
            values = [value for value in favoured if self.odds(0.85)]
            values += [draw.any() for _ in range(self.chance.randint(0 if values else 1, 1 if favoured else 4))]
        items, columns = self.items(values, want and [name for name, _ in want])
        rest = listed(rest, "")
        if self.odds(0.03):
            first, *others = columns
            order = listed([clause(first.text), *self.order(others).parts])
            text = f"SELECT DISTINCT ON ({first.text}) {{0}} FROM {{1}}{{2}} ORDER BY {{3}}"
            return Node("query", text, (items, source, rest, order)), columns
        distinct = optional("DISTINCT ") if self.odds(0.12) else NOTHING
        return Node("query", "SELECT {3}{0} FROM {1}{2}", (items, source, rest, distinct)), columns

    def window(self, columns):
        """A rank, or an aggregate of a whole partition."""
        keys = self.chance.sample(columns, min(len(columns), self.chance.randint(0, 2)))
        partition = optional("PARTITION BY {0} ", listed(optional("{0}", key) for key in keys)) if keys else NOTHING
        if self.odds(0.6):
            return Draw(self.chance, columns, 0).aggregate(columns, clause(" OVER ({0})", partition))
        text = (
            f"{self.chance.choice(['rank', 'dense_rank'])}() OVER ({{0}}ORDER BY {{1}}{self.chance.choice(DIRECTIONS)})"
        )
        return Node(BIG, text, (partition, self.chance.choice(columns)), size=MOST_ROWS)

    def keys(self, columns, count):
        keys = [Draw(self.chance, columns, int(self.odds(0.4))).any() for _ in range(count)]
        return [key if any(node in columns for node in key.walk()) else self.chance.choice(columns) for key in keys]

    def link(self, left, right, operators=("=",) * 10 + tuple(COMPARISONS)):
        """A comparison of a column of each side, most often of one type."""
        pairs = [(a, b) for a in left for b in right if b.sort in family(a.sort)]
        if alike := [(a, b) for a, b in pairs if a.sort == b.sort and self.odds(0.7)]:
            pairs = alike if self.odds(0.8) else pairs
        if not pairs:
            return Node(BOOL, "(({0} IS NULL) = ({1} IS NULL))", (self.chance.choice(left), self.chance.choice(right)))
        a, b = self.chance.choice(pairs)
        if len(operators) > 1 and self.odds(0.08):
            if a.sort in TIMES and b.sort in TIMES:
                return Node(BOOL, "({0} BETWEEN {1} - INTERVAL '1 day' AND {1} + INTERVAL '30 days')", (a, b))
            if a.sort in INTEGERS and b.sort in INTEGERS and b.size < 100:
                return Node(BOOL, self.chance.choice(NEAR), (a, b))
        if self.odds(0.15):
            a = Draw(self.chance, [a], 1).operation(a.sort)
        return Node(BOOL, f"({{0}} {self.chance.choice(operators)} {{1}})", tuple(self.chance.sample([a, b], 2)))

    def subquery(self, context, draw, type):
        if self.odds(0.15) and (node := structure.skipped(self, context, type)):
            return node
        if type in (TEXT, TEXTS) and self.odds(0.2):
            call = draw.pick([f"json_array_elements({ARRAY}::json)", f"json_each({OBJECT}::json)"])
            return Node(type, f"ARRAY(SELECT value::text FROM {call} ORDER BY 1)::{type}", (draw.of(JSONB),))
        if self.odds(0.25):
            context = replace(context, outer=())
        if type == BOOL and self.odds(0.35):
            return Node(BOOL, draw.pick(["(EXISTS ({0}))", "(NOT EXISTS ({0}))"]), (self.query(context)[0],))
        if type == BOOL and self.odds(0.7):
            values = [draw.any() for _ in range(2 if self.odds(0.15) else 1)]
            inner, _ = self.query(context, [(self.name("c"), value.sort) for value in values])
            tests = ["IN", "NOT IN"] * 3 + ["> ALL", "<= ANY", "= ALL", "<> ANY", "< SOME"] * (len(values) == 1)
            return Node(BOOL, f"(({{0}}) {draw.pick(tests)} ({{1}}))", (listed(values), inner))
        if type == BOOL:
            value = draw.any()
            return Node(BOOL, f"({{0}} {draw.pick(COMPARISONS)} {{1}})", (value, self.scalar(context, value.sort)))
        return self.scalar(context, type)

    def scalar(self, context, type):
        want = [(self.name("c"), type)]
        if self.odds(0.65):
            inner, columns = self.select(context, want, aggregated=True)
        else:
            inner, columns = self.query(context, want)
            inner = self.limited(inner, columns, ["LIMIT 1", "LIMIT 1", "LIMIT 1 OFFSET 1"])
        return one_of(type, "({0})", [inner], columns)

    def sources(self, context):
        """What follows FROM, and the conditions that join its parts if commas separate them."""
        if self.odds(0.85):
            return *self.source(context), []
        parts, columns, conditions = [], [], []
        for _ in range(self.chance.randint(2, 3)):
            part, more = self.single(context.deeper())
            conditions += [self.link(columns, more)] if columns and self.odds(0.9) else []
            parts.append(optional("{0}", part))
            columns = columns + more
        return listed(parts), columns, conditions

    def source(self, context):
        return self.join(context) if self.odds(0.4 if context.depth > 0 else 0.1) else self.single(context)

    def join(self, context):
        kind = self.chance.choice(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        left, ours = self.source(context.deeper())
        ours = [column for column in ours if "." in column.text]
        if kind in ("JOIN", "LEFT JOIN") and self.odds(0.12):
            right, theirs = self.rows_of_function(ours)
            on = Draw(self.chance, ours + theirs, 1).of(BOOL) if self.odds(0.3) else Node(BOOL, "true")
            return Node("source", f"({{0}} {kind} {{1}} ON {{2}})", (left, right, on)), ours + theirs
        if kind in ("JOIN", "LEFT JOIN") and context.depth > 0 and self.odds(0.12):
            inner, columns = self.query(context.deeper(outer=(*context.outer, *ours)))
            right, theirs = self.aliased("LATERAL ({0})", inner, columns)
            on = Draw(self.chance, ours + theirs, 1).of(BOOL) if self.odds(0.3) else Node(BOOL, "true")
            return Node("source", f"({{0}} {kind} {{1}} ON {{2}})", (left, right, on)), ours + theirs
        right, theirs = self.source(context.deeper()) if self.odds(0.3) else self.single(context.deeper())
        theirs = [column for column in theirs if "." in column.text]
        columns = ours + theirs
        if self.odds(0.06):
            return Node("source", "({0} CROSS JOIN {1})", (left, right)), columns
        names = [column.text.split(".")[1] for column in columns]
        shared = [name for name in names[: len(ours)] if names.count(name) == 2 and name in names[len(ours) :]]
        if shared and self.odds(0.15):
            name = self.chance.choice(shared)
            pair = [column for column in columns if column.text.endswith("." + name)]
            try:
                merged = [one_of(pair[0].sort, name, (), pair)]
                return Node("source", f"({{0}} {kind} {{1}} USING ({name}))", (left, right)), columns + merged
            except MayFail:
                pass
        # PostgreSQL can't run a full join that has no equality.
        conditions = [self.link(ours, theirs, ["="]) if kind == "FULL JOIN" else self.link(ours, theirs)]
        while self.odds(0.3):
            draw = self.draw(context if self.odds(0.3) else replace(context, depth=0), columns, 2)
            conditions.append(self.link(ours, theirs) if self.odds(0.4) else draw.of(BOOL))
        on = listed((optional("{0}", condition) for condition in conditions), " AND ")
        return Node("source", f"({{0}} {kind} {{1}} ON {{2}})", (left, right, on)), columns

    def single(self, context):
        if context.named and self.odds(0.6):
            name, columns = self.chance.choice(context.named)
            return self.aliased("{0}", clause(name), columns)
        if self.odds(0.02):
            return self.constant_rows()
        if self.odds(0.04):
            return self.guarded()
        if self.odds(0.04) and (timed := [t for t in self.tables if any(c.name == "ts" for c in t.columns)]):
            return self.chance.choice([self.hopping, self.in_sessions])(self.chance.choice(timed))
        if self.odds(0.06):
            return self.aliased("({0})", *self.windowed(context))
        if context.depth > 0 and self.odds(0.04):
            return self.aliased("({0})", *recursion.rows(self, context))
        if context.depth <= 0 or self.odds(0.5):
            return self.table()
        if self.odds(0.2):
            return self.ranked(context)
        if self.odds(0.25):
            return self.aliased("{0}", *self.view(context))
        return self.aliased("({0})", *self.query(context.deeper()))

    def aliased(self, text, node, columns):
        alias = self.name("a")
        # PostgreSQL is kept from merging a subquery with what is around it. It would then evaluate expressions in
        # front of their filters, and confuse equal columns in grouping sets.
        fenced = text.replace("({0})", "{0}").replace("{0}", "(SELECT * FROM ({0}) fence OFFSET 0)")
        reference = f"{fenced} {alias}" if node.sort in ("query", "view") else None
        return Node("source", f"{text} {alias}", (node,), reference), [c.but(text=f"{alias}.{c.text}") for c in columns]

    def table(self, table=None):
        table = table or self.chance.choice(self.tables)
        return self.aliased("{0}", clause(table.name), [c.domain.node(c.name) for c in table.columns])

    def view(self, context, kind=None):
        """A materialized view or a plain one, which other queries may read too."""
        if kind or not self.views or self.odds(0.6):
            query, columns = self.query(Context(min(context.depth - 1, 1)))
            self.views.append(
                (Node("view", self.name(kind or self.chance.choice(["kept", "kept", "plain"])), (query,)), columns)
            )
            return self.views[-1]
        return self.chance.choice(self.views)

    def guarded(self):
        """A table with a quotient, which fails if anything that uses it is moved in front of its filter."""
        table, name = self.chance.choice(self.tables), self.name("c")
        guard = self.chance.choice(["i <> 0", "i > 0", "i % 2 <> 0", "i IN (1, 2, 3)"])
        query = f"SELECT *, 6 / i AS {name} FROM {table.name} WHERE {guard}"
        return self.aliased(
            "({0})", Node("query", query), [*(c.domain.node(c.name) for c in table.columns), Node(INT, name, size=6)]
        )

    def hopping(self, table):
        """Each row once for each window of time that it is in, which PostgreSQL must be told the long way."""
        hours = self.chance.choice([1, 3])
        call = "TUMBLE(@, ts, INTERVAL '1 hour')" if hours == 1 else "HOP(@, ts, INTERVAL '1 hour', INTERVAL '3 hours')"
        start = f"generate_series(date_trunc('hour', ts) - INTERVAL '{hours - 1} hours', ts, '1 hour') window_start"
        ours = f"(SELECT * FROM {call.replace('@', table.name)} WHERE ts IS NOT NULL)"
        rows = clause(ours, reference=f"(SELECT * FROM {table.name} , {start})")
        columns = [c.domain.node(c.name) for c in table.columns]
        return self.aliased("{0}", rows, [*columns, Node(TIMESTAMP, "window_start")])

    def in_sessions(self, table):
        columns = [c.domain.node(c.name) for c in table.columns]
        ends = [Node(TIMESTAMP, "window_start"), Node(TIMESTAMP, "window_end")]
        return self.aliased("{0}", frames.sessions(self.chance, table), columns + ends)

    def windowed(self, context):
        """The rows of a table or a query, with some window functions."""
        if context.depth > 0 and self.odds(0.5):
            inner, columns = self.query(context.deeper())
        else:
            table = self.chance.choice(self.tables)
            some = self.chance.sample(table.columns, self.chance.randint(1, min(len(table.columns), 4)))
            inner = Node("query", f"SELECT {', '.join(c.name for c in some)} FROM {table.name} ")
            columns = [c.domain.node(c.name) for c in some]
        source, _ = self.aliased("({0})", inner, columns)
        keys = self.chance.sample(columns, min(len(columns), self.chance.choice([0, 0, 1])))
        partition = clause("PARTITION BY {0} ", listed(optional(key.text) for key in keys)) if keys else NOTHING
        orders = self.order(columns), self.order([self.chance.choice(columns)])
        items, made = self.items(frames.calls(self.chance, columns, partition, *orders))
        return Node("query", "SELECT *, {0} FROM {1}", (items, source)), columns + made

    def constant_rows(self):
        alias, name = self.name("a"), self.name("c")
        rows = self.chance.choice(
            ["(VALUES (1), (2), (2), (NULL))", "(VALUES (0))", "generate_series(-1, 3)", "unnest(ARRAY[1, 1, 3])"]
        )
        return Node("source", f"{rows} {alias}({name})"), [Node(INT, f"{alias}.{name}", size=3)]

    def rows_of_function(self, columns):
        call, argument, types = self.chance.choice(FUNCTIONS_OF_ROWS)
        is_numbered, alias = self.odds(0.4), self.name("a")
        names = {self.name("c"): type for type in [*types, *[BIG] * is_numbered]}
        text = f"{call}{' WITH ORDINALITY' * is_numbered} {alias}({', '.join(names)})"
        made = [Node(type, f"{alias}.{name}", size=2**31 if type == INT else 10**4) for name, type in names.items()]
        return Node("source", text, (Draw(self.chance, columns, 1).of(argument),)), made

    def ranked(self, context):
        """The first rows of each group."""
        inner, columns = self.query(context.deeper())
        alias, rank = self.name("a"), self.name("c")
        function = self.chance.choice(["row_number", "rank", "dense_rank"])
        some = self.chance.sample(columns, self.chance.randint(1, len(columns)))
        order = self.order(columns if function == "row_number" else some, f"{alias}.")
        keys = self.chance.sample(columns, min(len(columns), self.chance.choice([0, 1, 1, 2])))
        partition = optional("PARTITION BY {0} ", listed(optional(key.text) for key in keys)) if keys else NOTHING
        cut = self.chance.choice(["@ = 1", "@ <= 1", "@ <= 2", "@ < 4", "@ = 2", "3 >= @", "@ BETWEEN 2 AND 3"])
        numbered = f"SELECT *, {function}() OVER ({{1}}ORDER BY {{2}}) AS {rank} FROM ({{0}}) {alias}"
        where = optional(" WHERE " + cut.replace("@", rank)) if self.odds(0.9) else NOTHING
        node = Node("query", f"SELECT * FROM ({numbered}) {alias}_{{3}}", (inner, partition, order, where))
        return self.aliased("({0})", node, [*columns, Node(BIG, rank, size=MOST_ROWS)])
