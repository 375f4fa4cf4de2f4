"""The queries of views. Each function gives SQL and its columns."""

from .state import literal
from .world import RELATIONS, Column, Thing


def copied(columns):
    return [Column(column.name, column.sort) for column in columns]


def rows(world, is_materialized):
    """An item of FROM, and how its columns can be named."""
    thing = world.any("table", *world.pick((), RELATIONS))
    name, alias = world.name(thing), world.maybe(0.3, lambda: world.word(world.pick(*world.names)))

    def windows():
        time = world.pick(*(sql for sql, sort in world.own(thing) if sort == "instant"))
        calls = ["TUMBLE({}, INTERVAL '1 day')", "HOP({}, INTERVAL '1 day', INTERVAL '2 days')"]
        return world.pick(*calls, "SESSION({}, INTERVAL '1 day')").format(f"{name}, {time}"), [world.word(thing.name)]

    def signed():
        own = thing.name if thing.schema == "public" else f"{thing.schema}.{thing.name}"
        function = world.pick("signed_rows", "signed_rows", "negative_rows")
        return f"{function}({literal(own)})", [function]

    plain = name, [name, world.word(thing.name)]
    sql, qualifiers = world.pick(plain, plain, windows, plain if is_materialized else signed)
    qualifier = world.maybe(0.5, lambda: (alias or world.pick(*qualifiers)) + ".")
    return sql + (alias and f" AS {alias}"), thing, qualifier


def selection(world, is_materialized):
    source, thing, qualifier = rows(world, is_materialized)
    seen = world.own(thing, qualifier)
    where = world.maybe(0.4, lambda: f" WHERE {world.condition(seen)}")
    if world.random.random() < 0.3 and "_rows(" not in source:
        return f"SELECT {qualifier}* FROM {source}{where}", copied(thing.columns)
    position = world.pick(*range(len(seen)))
    kept = thing.columns[position]
    added = Column(world.free_name([kept]), world.pick("number", "word", "word", "instant", "day"))
    items = f"{seen[position][0]}, {world.value(added.sort, seen)} AS {world.word(added.name)}"
    return f"SELECT {items} FROM {source}{where}", copied([kept, added])


def query(world, is_materialized):
    inner, columns = selection(world, is_materialized)
    other, own = world.any(*RELATIONS), world.word(world.pick(*world.names))
    name, first = world.name(other), world.word(other.columns[0].name)
    counted = [Column("n", "number")]
    everything = ", ".join(sql for sql, _ in world.own(other))

    def lateral():
        value = world.value("word", world.own(other))
        return f"SELECT x.{own} AS n FROM {name}, LATERAL (SELECT {value} AS {own}) AS x", [Column("n", "word")]

    def correlated():
        test = world.condition(world.own(Thing("view", "", "", columns)))
        return f"SELECT * FROM ({inner}) AS x WHERE EXISTS (SELECT 1 FROM {name} WHERE {test})", columns

    def recursive():
        # Its own name may hide a relation, or be one that a relation takes later.
        step = f"SELECT y.n + 1 FROM {own} AS y JOIN (SELECT count({first}) AS m FROM {name}) AS z ON y.n < least(z.m, 4)"
        return f"WITH RECURSIVE {own} (n) AS (SELECT 0 {world.pick('UNION', 'UNION ALL')} {step}) SELECT n FROM {own}", counted

    def calling():
        function = world.any("function")
        call = f"{world.name(function)}('b')"
        return world.pick(f"SELECT {call} AS n FROM {name}", f"SELECT n FROM {call} AS n"), [Column("n", function.sort)]

    return world.pick(
        *[calling] * 3,
        *[(inner, columns)] * 5,
        (f"WITH {own} AS ({inner}) SELECT (SELECT count(*) FROM {own}) * 10 + count(*) AS n FROM {name}", counted),
        (f"SELECT count(*) AS n FROM {name} NATURAL JOIN {world.name(world.any(*RELATIONS))} AS x", counted),
        (f"SELECT count(*) AS n FROM {name} JOIN {name} AS x USING ({first})", counted),
        (f"SELECT count(x.{first}) AS n FROM {name} ASOF LEFT JOIN {name} AS x USING ({first})", counted),
        (f"SELECT count(*) AS n FROM {name} AS y ASOF JOIN {name} AS x ON y.{first} > x.{first}", counted),
        (f"SELECT {everything} FROM {name} GROUP BY {first}", copied(other.columns)),
        (f"SELECT * FROM {name} ORDER BY {everything} LIMIT 2", copied(other.columns)),
        (f"SELECT count(*) AS n FROM (SELECT DISTINCT * FROM {name}) AS x", counted),
        (f"SELECT to_jsonb({world.word(other.name)})::text IS NULL AS n, count(*) AS m FROM {name} GROUP BY 1", []),
        (f"SELECT length(to_jsonb(x)::text) AS n FROM {name} AS x", counted),
        (f"SELECT n FROM {name} AS x (n)", [Column("n", other.columns[0].sort)]),
        (f"TABLE {name}", copied(other.columns)),
        (f"{inner} UNION ALL {inner}", columns),
        lambda: ("SELECT " + world.cast("'a'"), []),
        lateral,
        correlated,
        recursive,
    )
