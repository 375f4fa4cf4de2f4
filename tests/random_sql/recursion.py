"""`WITH RECURSIVE`. Each recursion ends: it only copies values from its tables, and under `UNION ALL` it counts its levels."""

from dataclasses import replace

from .expressions import Draw
from .operations import one_of
from .syntax import NOTHING, Node, clause, listed, optional
from .values import BIG, BOOL, DATE, DOUBLE, INT, INTS, JSONB, SMALL, TEXT, TIMESTAMP, UUID

CARRIED = (BOOL, SMALL, INT, BIG, DOUBLE, TEXT, DATE, TIMESTAMP, UUID, INTS, JSONB)


def rows(queries, context):
    """A recursive query, and its columns."""
    chance, name = queries.chance, queries.name("r")
    apart = replace(context.deeper(), outer=())
    joined = [queries.single(apart) if queries.odds(0.3) else queries.table() for _ in range(chance.choice([1, 1, 1, 2]))]
    theirs = [column for _, columns in joined for column in columns if column.sort in CARRIED]
    # Integers meet often, so they make long chains and cycles.
    types = [INT, *(chance.choice([INT, *(column.sort for column in theirs)]) for _ in range(chance.randint(0, 2)))]
    names = [queries.name("c") for _ in types]
    anchor, first = queries.query(context.deeper(), list(zip(names, types)))
    own = [one_of(c.sort, f"{name}.{c.text}", (), [c, *(it for it in theirs if it.sort == c.sort)]) for c in first]
    if queries.odds(0.7):
        # No value that is carried is larger than one of these.
        own = [one_of(c.sort, c.text, (), [it for it in own if it.sort == c.sort]) for c in own]
        sources = [*own, *theirs, *theirs]
    else:
        sources = theirs

    source, seen = clause(name), own
    for table, columns in joined:
        numbers = [[c for c in side if c.sort == INT] or side for side in (seen, columns)]
        link = queries.link(*numbers, ["="]) if queries.odds(0.8) else queries.link(seen, columns, ["="])
        text = chance.choice(["{0} JOIN {1} ON {2}"] * 3 + ["{1} JOIN {0} ON {2}", "{0} LEFT JOIN {1} ON {2}"])
        source, seen = clause(f"({text})", source, table, link), seen + columns
    conditions = []
    while queries.odds(0.3):
        conditions.append(optional(" AND {0}", Draw(chance, seen, 1).of(BOOL)))
    if queries.odds(0.15):
        table, columns = queries.table()
        test = chance.choice(["EXISTS", "NOT EXISTS"])
        conditions.append(optional(f" AND {test} (SELECT FROM {{0}} WHERE {{1}})", table, queries.link(columns, seen, ["="])))

    values = [chance.choice([it for it in sources if it.sort == column.sort] or [column]) for column in own]
    outputs = [column.but(text=it) for column, it in zip(own, names)]
    starts = [f"{it}::{type}" for it, type in zip(names, types)]
    steps = [f"{value.text}::{value.sort}" for value in values]
    union, goes_on = chance.choice(["UNION", "UNION", "UNION ALL"]), "true"
    if union == "UNION ALL" or queries.odds(0.2):
        level = queries.name("c")
        outputs.append(Node(INT, level, size=2))
        starts, steps, goes_on = [*starts, "0"], [*steps, f"{level} + 1"], f"{level} < {3 - len(joined)}"
    start = f"SELECT {', '.join(starts)} FROM ({{0}}) {name}_"
    step = f"SELECT {', '.join(steps)} FROM {{1}} WHERE {goes_on}{{2}}"
    text = f"WITH RECURSIVE {name} ({', '.join(c.text for c in outputs)}) AS ({start} {union} {step}) SELECT * FROM {name}"
    fenced = text.replace("({0})", "(SELECT * FROM ({0}) fence OFFSET 0)")
    return Node("query", text, (anchor, source, listed(conditions, "") if conditions else NOTHING), fenced), outputs
