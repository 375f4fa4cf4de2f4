"""Queries whose answer depends on the structure of a statement: what is shared, ordered, skipped or grouped by syntax.

Each function takes the `Queries` that is making the statement. Every query still has exactly one right answer.
"""

from dataclasses import replace

from .expressions import MOST_ROWS, Draw
from .operations import COMPARISONS, MayFail
from .syntax import NOTHING, Node, clause, listed, optional
from .values import BIG, BOOL, INT, INTEGERS, TEXT, TIMES, family, literal

# A view can't have these.
ONLY_ONCE = ("random()",)


def agreeing(queries, context):
    """A subquery that may choose among tied rows, and a question whose answer is the same for any one choice."""
    chance = queries.chance
    rows, columns = queries.query(context)
    names = chance.sample([column.text for column in columns], len(columns))
    first, last, every = names[0], names[-1], ", ".join(names)
    partly = chance.choice(["", f"ORDER BY {first} IS NULL", f"ORDER BY {first} DESC"])
    cut = f"SELECT * FROM s {partly} LIMIT {chance.randint(1, 3)}"
    ranked = f"SELECT *, row_number() OVER (PARTITION BY {first} IS NULL) AS place FROM s"
    chosen = chance.choice(
        [
            cut,
            f"SELECT * FROM s {partly} OFFSET 1",
            f"SELECT DISTINCT ON ({first} IS NULL) * FROM s",
            f"SELECT {every} FROM ({ranked}) r WHERE place = 1",
            "SELECT * FROM s WHERE random() < 0.5",
        ]
    )
    numbered = f"SELECT *, row_number() OVER ({partly}) AS n FROM s"
    by_columns = " AND ".join(f"{name} IS NOT DISTINCT FROM (SELECT {name} FROM w)" for name in names)
    signed = f"SELECT {first}, count(*) * (1 - 2 * grouping(z)) AS n FROM (SELECT *, {last} AS z FROM ({chosen}) c OFFSET 0) c"
    leading = ", ".join(f"first_value({name}) OVER ({partly}) AS {name}" for name in names)
    definition, question = chance.choice(
        [
            # Each use needs other columns, and together they must make rows that exist.
            (numbered, f"SELECT x.{first}, y.{last} AS z FROM w x JOIN w y USING (n)"),
            (f"SELECT * FROM s {partly} LIMIT 1", f"SELECT count(*) FROM (SELECT DISTINCT * FROM s) d WHERE {by_columns}"),
            (f"SELECT {leading} FROM s LIMIT 1", f"SELECT count(*) FROM (SELECT DISTINCT * FROM s) d WHERE {by_columns}"),
            (chosen, f"SELECT {last} FROM (SELECT DISTINCT * FROM w) d EXCEPT SELECT {last} FROM w"),
            (chosen, f"SELECT 1 AS z FROM w WHERE {last} NOT IN (SELECT {last} FROM w)"),
            # Here it is named once, and the planner copies it.
            ("SELECT 1", f"SELECT {first} FROM ({signed} GROUP BY {first}, ROLLUP (z)) g GROUP BY 1 HAVING sum(n) <> 0"),
        ]
    )
    text = f"WITH s AS MATERIALIZED ({{0}}), w AS MATERIALIZED ({definition}) {question}"
    return Node("query", text if queries.odds(0.2) else text.replace(" MATERIALIZED", ""), (rows,), text)


def in_given_order(queries, context, want):
    """A query that has no ORDER BY, and takes that of the only subquery, view or WITH query that it reads."""
    chance, alias = queries.chance, queries.name("a")
    rows, columns = queries.query(context, want)
    rows = queries.limited(rows, columns, [""])
    start, source = "", chance.choice(["({0})", "({0})", "WITH", "VIEW"])
    if source == "WITH":
        start, source = f"WITH {alias}_ AS ({{0}}) ", f"{alias}_"
    elif source == "VIEW" and not context.outer and not context.named:
        rows, source = Node("view", queries.name("plain"), (rows,)), "{0}"
    elif source == "VIEW":
        source = "({0})"
    inputs = [column.but(text=f"{alias}.{column.text}") for column in columns]
    where = optional(" WHERE {0}", Draw(chance, inputs, 1).of(BOOL)) if queries.odds(0.4) else NOTHING
    name, value = queries.name("c"), chance.choice(inputs)
    forms = [("*", chance.choice([" LIMIT 1", " LIMIT 2", " OFFSET 1", " LIMIT 2 OFFSET 1"]), columns)]
    if not want:
        forms.append((f"*, row_number() OVER () AS {name}", "", [*columns, Node(BIG, name, size=MOST_ROWS)]))
    if not want and value.sort in (TEXT, *INTEGERS):
        forms.append((f"string_agg({value.text}::text, ',') AS {name}", "", [Node(TEXT, name)]))
    items, cut, outputs = chance.choice(forms)
    text = f"SELECT * FROM ({start}SELECT {items} FROM {source} {alias}{{1}}{cut}) {alias}__"
    # PostgreSQL is kept from moving the filter into the subquery.
    fenced = text.replace("({0})", "{0}").replace("{0}", "(SELECT * FROM ({0}) fence OFFSET 0)")
    return Node("query", text, (rows, where), fenced), outputs


def skipped(queries, context, type):
    """A subquery that would fail for the rows that skip it, if there is a column to divide by."""
    divisors = [column for column in context.outer if column.sort == INT]
    if not divisors or type not in (BOOL, INT):
        return None
    source, own = queries.table()
    number = next(column for column in own if column.text.endswith(".i"))
    parts = queries.chance.choice(divisors), source, number
    if type == INT:
        subquery = ["(SELECT 6 / {0})", "(SELECT max(6 / {0} + {2} % 2) FROM {1})", "(SELECT min(6 / {0} + 0 * {2}) FROM {1} WHERE {2} < {0})"]
        around = ["CASE WHEN {0} <> 0 THEN @ END", "CASE {0} WHEN 0 THEN 0 ELSE @ END", "coalesce(CASE {0} WHEN 0 THEN 1 END, @)"]
    else:
        subquery = ["EXISTS (SELECT FROM {1} WHERE {2} = 6 / {0})", "6 / {0} NOT IN (SELECT {2} FROM {1})"]
        subquery += ["(SELECT 6 / {0}) > ALL (SELECT {2} FROM {1})"]
        around = ["CASE WHEN {0} <> 0 THEN @ ELSE false END", "CASE WHEN {0} = 0 THEN NULL ELSE @ END"]
    return Node(type, queries.chance.choice(around).replace("@", queries.chance.choice(subquery)), parts, size=7)


def of_constants(queries, context):
    """Aggregates whose arguments read no column."""
    chance = queries.chance
    source, columns = queries.source(context)
    constants = [literal(chance, chance.choice([*INTEGERS, chance.choice(columns).sort])) for _ in range(2)]
    constants += [Node(INT, "1", size=1), Node(BIG, "1::bigint", size=1)]
    items, _ = queries.items([Draw(chance, constants, 0).aggregate(constants) for _ in range(chance.randint(1, 4))])
    rest = chance.choice(["", "", " WHERE false", " WHERE {2} IS NULL", " GROUP BY {2}"])
    return Node("query", "SELECT {0} FROM {1}" + rest, (items, source, chance.choice(columns)))


def repeated(queries, context):
    """DISTINCT ON beside a series, which comes before it only if the sort needs it."""
    rows, columns = queries.query(context)
    first, *others = columns
    order = listed([clause(first.text), *queries.order(others).parts])
    by_series = queries.chance.choice(["", ", g DESC"])
    text = f"SELECT DISTINCT ON ({first.text}) *, generate_series(1, 2) AS g FROM ({{0}}) s ORDER BY {{1}}{by_series}"
    return Node("query", text, (rows, order))


def without_parentheses(queries, _context):
    """Chains of operators, which precedence alone groups. Their operands are too small to overflow."""
    chance = queries.chance
    table = chance.choice(queries.tables)

    def chain(operand, operators, most):
        text = operand()
        for _ in range(chance.randint(0, most)):
            operator, right = chance.choice(operators), operand()
            # PostgreSQL reads `<-` as two operators, but not `&-` or `<~`, and `--` starts a comment.
            may_touch = operator in ("+", "*", *COMPARISONS) and right[0] not in "~@"
            text += f"{operator}{right}" if may_touch and queries.odds(0.5) else f" {operator} {right}"
        return text

    def number():
        prefix = chance.choice(["", "", "", "-", "+", "~ ", "@ "])
        return prefix + chance.choice(["(i % 4)", "(i % 3)", "1", "2", "3"])

    def whole():
        return chain(number, ["+", "-", "*", "&", "|", "#"], 3)

    def test():
        tests = [f"{whole()} {end}" for end in ("ISNULL", "NOTNULL", "IS NULL", "IN (1, 2)", "NOT IN (0)")]
        tests += [f"{whole()}{chance.choice(COMPARISONS)}-{chance.randint(0, 2)}", f"{whole()} > {whole()}"]
        tests += [f"{whole()} BETWEEN {whole()} AND {whole()}", f"{whole()} IS DISTINCT FROM {whole()}"]
        tests += ["true = i::text ~ '1'", "i::text || 'a' LIKE '1%'", "'a' || i ~ 'a1' = false", "'2' ~~ 2::text"]
        return chance.choice(["", "", "NOT "]) + chance.choice(tests) + chance.choice(["", "", "", " IS TRUE", " ISNULL"])

    values = [clause(whole() if queries.odds(0.5) else chain(test, ["AND", "OR"], 2)) for _ in range(3)]
    return Node("query", f"SELECT {{0}} FROM {table.name} a", (queries.items(values)[0],))


def whole_row(queries, context):
    """Whether an item of FROM has a row, which an outer join may deny it, and whether that is a lone value."""
    source, columns = queries.source(replace(context, depth=context.depth + 2))
    alias = queries.chance.choice([column.text.partition(".")[0] for column in columns if "." in column.text])
    return Node("query", f"SELECT jsonb_typeof(to_jsonb({alias})) AS c FROM {{0}}", (source,))


def nearest(queries, context):
    """An as-of join in one of its spellings. PostgreSQL is told ASOF as LATERAL, and no tied row shows more than its value."""
    chance = queries.chance
    left, ours = queries.source(replace(context, depth=context.depth + chance.randint(0, 1)))
    right, theirs = queries.single(context)
    ours = [column for column in ours if "." in column.text]
    pairs = [(a, b) for a in ours for b in theirs if b.sort in family(a.sort)]
    if not pairs:
        raise MayFail
    *keys, (bound, value) = (chance.choice(pairs) for _ in range(chance.choice([1, 2, 2, 2, 3])))
    operator = chance.choice(["<", "<=", ">", ">="])
    tests = [Node(BOOL, f"{{0}} {chance.choice(['=', '=', 'IS NOT DISTINCT FROM'])} {{1}}", key) for key in keys]
    on = listed([*tests, Node(BOOL, f"{{0}} {operator} {{1}}", (value, bound))], " AND ")
    direction, kind = " DESC" * operator.startswith("<"), chance.choice(["JOIN", "LEFT JOIN"])
    items, _ = queries.items(chance.sample(ours, chance.randint(1, min(3, len(ours)))))
    other = chance.choice(theirs)
    parts = items, left, right, on, value, other, Draw(chance, chance.choice([ours, theirs]), 1).of(BOOL)
    first = f"SELECT {{4}} AS v, {{5}} AS w FROM {{2}} WHERE {{3}} @ ORDER BY {{4}}{direction}, {{5}} LIMIT 1"
    lateral = f"FROM {{1}} {kind} LATERAL ({first}) n ON true"
    spelling = chance.choice(["asof", "asof", "lateral", "scalar"])
    if spelling == "asof":
        reference = f"SELECT {{0}}, n.v AS v {lateral.replace('@', '')}"
        return Node("query", f"SELECT {{0}}, {{4}} AS v FROM {{1}} ASOF {kind} {{2}} ON {{3}}", parts, reference)
    extra = chance.choice(["", "AND {6}"])
    if spelling == "lateral" or value.sort not in [*INTEGERS, *TIMES, TEXT]:
        return Node("query", f"SELECT {{0}}, n.* {lateral.replace('@', extra)}", parts)
    extreme = chance.choice(["max" if direction else "min"] * 4 + ["min", "max"])
    return Node("query", f"SELECT {{0}}, (SELECT {extreme}({{4}}) FROM {{2}} WHERE {{3}} {extra}) AS v FROM {{1}}", parts)


WHOLE_QUERIES = [whole_row, agreeing, agreeing, agreeing, of_constants, without_parentheses, without_parentheses, repeated]
WHOLE_QUERIES += [nearest] * 3
