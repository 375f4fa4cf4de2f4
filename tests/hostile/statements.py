"""Queries that are deep, wide, slow or huge. Each maker takes a `random.Random`, and most draw their size by magnitude."""

import math

TABLES = """
    CREATE TABLE small (a INT, b INT, s TEXT);
    INSERT INTO small SELECT g, g % 3, 'row ' || g FROM generate_series(1, 20) g;
    CREATE TABLE notes (a INT PRIMARY KEY, b INT, s TEXT);
    INSERT INTO notes SELECT g, g % 100, 'call bob' || g || ' today' FROM generate_series(1, 50000) g;
    CREATE TABLE long (a INT, b INT, s TEXT);
    INSERT INTO long SELECT g, 1, repeat('ab ', 300000) || g FROM generate_series(1, 4) g;
    CREATE VIEW plain AS SELECT * FROM notes WHERE a <> 0"""

# Each has the columns a, b and s.
SOURCES = [
    "small", "small", "notes", "notes", "long", "plain",
    "(SELECT g AS a, g % 7 AS b, g::text AS s FROM generate_series(1, 2000000000) g)",
    "(SELECT g AS a, 1 AS b, repeat('x', 100000) || g AS s FROM generate_series(1, 100000) g)",
    "(SELECT n.a, n.b, l.s FROM notes n, long l)",
]  # fmt: skip
CATALOG = "(SELECT oid::int AS a, typlen::int AS b, typname::text AS s FROM pg_type)"

NUMBERS = ["{0} + 1", "abs({0})", "-({0})", "coalesce({0}, b)", "nullif({0}, 3)", "{0} % 7", "greatest({0}, b)"]
NUMBERS += ["CASE WHEN b > 0 THEN {0} END", "CASE {0} WHEN 1 THEN 2 WHEN 2 THEN 3 END", "CAST({0} AS BIGINT)"]
NUMBERS += ["(SELECT {0})", "round({0} * 1.5)", "sign({0})", "(({0}) BETWEEN 1 AND 9)::int", "length(({0})::text)"]
TEXTS = ["{0} || s", "upper({0})", "repeat({0}, 9)", "replace({0}, 'a', 'aaaaaaaa')", "coalesce({0}, s)"]
TEXTS += ["CASE WHEN a % 9 > 0 THEN {0} END", "concat(s, {0}, s)", "lpad({0}, 9000000, s)", "btrim({0}, s)"]
TEXTS += ["regexp_replace({0}, '.', '\\&\\&', 'g')", "translate({0}, s, 'x')", "replace({0}, 'a', s)", "md5({0})"]
CONDITIONS = ["a = 1 OR (b = 1 AND ({0}))", "NOT ({0})", "a / b = 1 OR (s ~ 'x' AND ({0}))", "({0}) IS NOT FALSE"]
CONDITIONS += ["EXISTS (SELECT FROM small WHERE {0})", "a IN (SELECT b FROM small WHERE {0})", "({0}) = (b > 1)"]
CONDITIONS += ["a > ALL (SELECT b FROM small WHERE {0})", "({0}) IN (true, b > 0, a > 0)"]
LEVELS = [
    "SELECT a + a AS a, b, s || s AS s FROM {0} x",
    "SELECT a + a AS a, b, s FROM {0} x GROUP BY a + a, b, s",
    "SELECT a, b, replace(s, 'a', s) AS s FROM {0} x WHERE a <> b",
    "SELECT DISTINCT a, b, s FROM {0} x ORDER BY s LIMIT 1000000",
    "SELECT x.a, y.b, x.s FROM {0} x LEFT JOIN small y ON x.b = y.b",
    "SELECT a, (sum(b) OVER (ORDER BY s))::int AS b, max(s) OVER () AS s FROM {0} x",
    "SELECT max(a) AS a, b, string_agg(s, ',,') AS s FROM {0} x GROUP BY b",
    "SELECT a, b, s FROM {0} x INTERSECT ALL SELECT a, b, s FROM small",
    "SELECT a, b, s FROM {0} x UNION ALL SELECT a, b, s FROM small",
    "SELECT a, b, s FROM {0} x GROUP BY CUBE (a, b, s)",
    "SELECT x.a, y.b, x.s FROM {0} x, LATERAL (SELECT max(b) AS b FROM small WHERE a < x.a) y",
    "SELECT (SELECT max(a) FROM small WHERE b = x.b) AS a, b, s FROM {0} x",
]
PATTERNS = ["\\p{L}", "\\w{0,20}", "(a|b| )*a", "[\\S]", "(.)", "[ab ]*a.{20}", ".*x|a", "\\b\\w+", "(a{30}){30}", "%a_"]


def size(draw, limit):
    """From 1 to `limit`, with the upper magnitudes likelier."""
    return round(math.exp(math.log(limit) * draw.random() ** 0.5))


def listed(count, template, between=", "):
    return between.join(template.replace("#", str(n)) for n in range(count))


def nested(draw, templates, innermost, limit):
    templates = draw.choices(templates, k=draw.choice([1, 1, 2, 5]))
    for _ in range(size(draw, limit)):
        innermost = draw.choice(templates).replace("{0}", innermost)
    return innermost


def deep_expression(draw, source):
    templates, innermost = draw.choice([(NUMBERS, "a"), (TEXTS, "s"), (CONDITIONS, "a > 0")])
    expression = nested(draw, templates, innermost, 400)
    shape = draw.choice(["SELECT {0} FROM {1} t", "SELECT count(*) FROM {1} t WHERE ({0}) IS NULL"])
    return shape.format(expression, source)


def deep_query(draw, source):
    levels = nested(draw, [f"({level})" for level in LEVELS], source, 150)
    return f"SELECT * FROM {levels} t WHERE a > 0 AND s <> ''"


def chained_with(draw, source):
    level = draw.choice([*LEVELS, "SELECT x.a, y.b, x.s || y.s AS s FROM {0} x, {0} y"])
    count = size(draw, 300)
    chain = "".join(f", w{n + 1} AS ({level.format(f'w{n}')})" for n in range(count))
    return f"WITH w0 AS (SELECT * FROM {source} t){chain} SELECT * FROM w{count}"


def bad_syntax(draw, _):
    opening = draw.choice(["(", "((SELECT * FROM ", "NOT (", "CASE WHEN ", "a IN ((", "ARRAY[", "CAST(", "1a", "\"'\"+"])
    return f"SELECT {draw.choice(['', '* FROM '])}{opening * size(draw, 300_000)}"


def many_conditions(draw, source):
    count = size(draw, 100_000)
    condition = draw.choice(
        [
            lambda: listed(count, draw.choice(["a <> #", "a / 2 = #", "s ~ 'b#'", "s LIKE '%#_'"]), " AND "),
            lambda: listed(count, draw.choice(["a = #", "(a = # AND b = #)", "a BETWEEN # AND #"]), " OR "),
            lambda: f"a {draw.choice(['> ALL', '= ANY', '<> ANY'])} (ARRAY[{listed(count, '#')}])",
            lambda: f"a {draw.choice(['> ALL', '= ANY', '< ANY'])} ('{{{listed(count, '#')}}}')",
            lambda: f"(a, b) IN ({listed(count, '(#, #)')})",
            lambda: f"s IN ({listed(count, repr('#'))})",
            lambda: listed(count // 50 + 1, "a IN (SELECT b + # FROM small)", draw.choice([" AND ", " OR "])),
        ]
    )()
    return f"SELECT a FROM {source} t WHERE {condition}"


def wide_query(draw, source):
    constant = "'" + "x" * size(draw, 5000) + "#'"
    item = draw.choice(
        [
            "s", "a + #", "s || #", "CASE WHEN a > # THEN s END", constant, "sum(a + #)", "max(s || #)",
            "count(DISTINCT a + #)", "string_agg(s, '#')", "array_agg(s ORDER BY a + #)", "sum(a + #) OVER ()",
            "lag(s, #) OVER (ORDER BY a)", "(SELECT max(a) + # FROM small)", "repeat(s, #)", "stddev(a + #)",
        ]
    )  # fmt: skip
    items = listed(size(draw, 1660), item)
    positions = ", ".join(str(n + 1) for n in range(items.count(", ") // (item.count(", ") + 1) + 1))
    ending = draw.choice(["", "", f"ORDER BY {positions}", "GROUP BY a, b, s", f"GROUP BY {positions}"])
    return f"SELECT {draw.choice(['', '', 'DISTINCT '])}{items} FROM {source} t {ending}"


def many_arguments(draw, source):
    function = draw.choice(["greatest", "concat", "coalesce", "num_nulls"])
    return f"SELECT {function}({listed(size(draw, 50_000), draw.choice(['a + #', 's', 's || #']))}) FROM {source} t"


def many_tables(draw, source):
    joins = listed(size(draw, 70), draw.choice(["JOIN small t# ON t#.b = t.b", "FULL JOIN small t# ON t#.a = t.a"]), " ")
    unions = listed(size(draw, 120), "SELECT a + #, s FROM {0} t", draw.choice([" UNION ALL ", " UNION ", " EXCEPT "]))
    values = listed(size(draw, 30_000), draw.choice(["(#, 'x')", "(#, repeat('x', 99999))", "(random(), 'x')"]))
    return draw.choice([f"SELECT * FROM {source} t {joins}", unions.format(source), f"VALUES {values}"])


def slow_pattern(draw, source):
    pattern = f"repeat('{draw.choice(PATTERNS)}', {size(draw, draw.choice([3, 100, 50_000]))})"
    pattern += draw.choice(["", " || a", " || left(s, 20)"])
    test = draw.choice(["s ~ ({0})", "s ~* ({0})", "s LIKE ({0})", "s ILIKE ({0})", "regexp_count(s, {0}) > 0"])
    test = draw.choice([test, "regexp_replace(s, {0}, '\\1', 'g') = ''", "substring(s, {0}) = ''"]).format(pattern)
    return draw.choice([f"SELECT a FROM {source} t WHERE {test}", f"SELECT {test} FROM {source} t"])


def huge_join(draw, source):
    other = draw.choice([source, *SOURCES])
    on = draw.choice(["x.b = y.b", "x.s = y.s", "x.s < y.s", "true", "x.b = y.b AND x.s || y.s = ''", "x.b * 0 = y.b * 0"])
    return draw.choice(
        [
            f"SELECT x.s, y.s FROM {source} x {draw.choice(['', 'LEFT', 'FULL'])} JOIN {other} y ON {on}",
            f"SELECT max(length(x.s || y.s)) FROM {source} x JOIN {other} y ON {on}",
            f"SELECT s FROM {source} x WHERE {draw.choice(['', 'NOT'])} EXISTS (SELECT FROM {other} y WHERE {on})",
            f"SELECT a, (SELECT array_agg(s) FROM {other} y) FROM {source} x",
        ]
    )


def huge_state(draw, source):
    constant = f"repeat('y', {size(draw, 15_000_000)})"
    literal = "'" + "z" * size(draw, 1_000_000) + "'"
    frame = draw.choice(["", "ORDER BY a", "PARTITION BY b", "ORDER BY s ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING"])
    window = draw.choice(["max(s)", "first_value(s)", f"lag(s, 99999, {literal})", "count(*)", "ntile(9)", "rank()"])
    return draw.choice(
        [
            f"SELECT s, {window} OVER ({frame}) FROM {source} t",
            f"SELECT * FROM {source} t ORDER BY s DESC {draw.choice(['', 'LIMIT 5000'])}",
            f"SELECT s || a, count(*) FROM {source} t GROUP BY 1",
            f"SELECT string_agg(s, {draw.choice([constant, literal])} {draw.choice(['', 'ORDER BY a'])}) FROM {source} t",
            f"SELECT b, array_agg(s), count(DISTINCT s) FROM {source} t GROUP BY b",
            f"SELECT {constant}, s FROM {source} t",
            f"SELECT s FROM (SELECT * FROM {source} t LIMIT 1000000000) u WHERE a % 2 = 0",
        ]
    )


def growing_catalog_query(draw, _):
    count = size(draw, 40)
    doubled = nested(draw, ["(SELECT s || s AS s FROM {0} x)", "(SELECT concat(s, s, s) AS s FROM {0} x)"], CATALOG, 60)
    hundredfold = nested(draw, ["replace({0}, 'a', '" + "a" * 100 + "')"], "'a'", 9)
    return draw.choice(
        [
            f"SELECT s FROM {doubled} t",
            f"SELECT {hundredfold}, current_user",
            f"SELECT * FROM pg_type t, {listed(count, 'information_schema.columns c#')}",
            f"SELECT string_agg(t.typname, ',') FROM pg_type t, {listed(count, 'pg_catalog.pg_type t#')}",
            f"SELECT x.s, unnest(string_to_array(x.s, NULL)) FROM (SELECT string_agg(s, '') AS s FROM {doubled} t) x",
            f"SELECT 1 FROM pg_type GROUP BY CUBE ({listed(count, 'oid + #')})",
            "WITH RECURSIVE r (s) AS (SELECT 'x' UNION ALL SELECT s || s FROM r) SELECT * FROM r, pg_type",
            f"SELECT CAST(NULL AS INT[{size(draw, 2_000_000_000)}]) FROM system.nodes",
            f"SELECT {listed(count, 'pg_get_viewdef(oid), to_regtype(typname || #)')} FROM pg_type",
        ]
    )


MAKERS = [deep_expression, deep_query, chained_with, bad_syntax, many_conditions, wide_query, many_arguments]
MAKERS += [many_tables, slow_pattern, huge_join, huge_state, growing_catalog_query]


def query(draw):
    """A maker's name, and a query. One in six reads `pg_catalog`, which is planned apart."""
    maker = draw.choice(MAKERS)
    if draw.random() < 1 / 6:
        return f"{maker.__name__} of the catalog", maker(draw, CATALOG).replace("small", CATALOG)
    return maker.__name__, maker(draw, draw.choice(SOURCES))
