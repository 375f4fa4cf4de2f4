"""Window functions, their frames, and sessions."""

from .expressions import MOST_ROWS, Draw
from .operations import one_of
from .syntax import Node, clause
from .values import BIG, BYTES, DECIMAL, DOUBLE, DURATION, EXACT, INEXACT, INT, INTEGERS, JSONB, REAL, TIME, TIMES, UUID

COUNTS = ["0", "1", "2", "3", "1 + 1", "32767", "2147483647", "4611686018427387904"]
DISTANCES = {
    **dict.fromkeys(INTEGERS, [*COUNTS[:-1], "9223372036854775807"]),
    DECIMAL: [*COUNTS, "0.5", "0.001", "1.05", "9" * 38],
    DOUBLE: ["0", "1", "0.5", "2.5", "1e308"],
    REAL: ["0", "1", "0.5", "0.1", "1e38"],
    # Days do not count for a time, so a day less a second would be a negative offset.
    TIME: ["'0'", "INTERVAL '12 hours'", "'1 day'", "'30 hours'", "'1 day 1 second'"],
    **dict.fromkeys(
        [*TIMES, DURATION],
        ["'0'", "INTERVAL '12 hours'", "'1 day'", "'30 hours'", "'1 day -1 second'", "'60 days'"],
    ),
}
DIRECTIONS = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
OF_OTHER_ROWS = ["lag({1})", "lead({1})", "lag({1}, 2)", "lead({1}, -1)", "lag({1}, 0)", "lag({1}, 1, {2})", "lead({1}, 3, {2})"]
OF_OTHER_ROWS += ["first_value({1})", "last_value({1})", "nth_value({1}, 3)"]
RANKS = [("row_number()", BIG), ("rank()", BIG), ("dense_rank()", BIG), ("ntile(2)", INT), ("ntile(5)", INT)]
RANKS += [("percent_rank()", DOUBLE), ("cume_dist()", DOUBLE)]


def frame(chance, type):
    """A frame for an order by one key of this type, or else by any keys."""
    units = chance.choice(["RANGE", "RANGE", "ROWS", "ROWS", "GROUPS"])
    offsets = DISTANCES.get(type, []) if units == "RANGE" else COUNTS
    if type in TIMES and units == "RANGE" and chance.random() < 0.3:
        offsets = ["'0'", "'1 month'", "'1 month 1 day'", "'1 year 1 day 1 hour'"]
    bounds = ["UNBOUNDED PRECEDING", "@ PRECEDING", "@ PRECEDING", "CURRENT ROW", "@ FOLLOWING", "@ FOLLOWING"]
    bounds = [bound for bound in [*bounds, "UNBOUNDED FOLLOWING"] if offsets or "@" not in bound]
    start, end = (
        bounds[at].replace("@", chance.choice(offsets or [""])) for at in sorted(chance.sample(range(len(bounds)), 2))
    )
    return f"{units} BETWEEN {start} AND {end}"


def query(chance, table):
    """Only the key is aggregated, so it does not matter in which order equal keys come."""
    key = chance.choice(table.columns)
    type = key.domain.type
    calls = ["count(*)", "count(@)", "first_value(@)", "last_value(@)", "nth_value(@, 2)"]
    calls += ["min(@)", "max(@)"] * (type not in ("boolean", UUID, BYTES, JSONB)) + ["sum(@)"] * (type in [*INTEGERS, DURATION, EXACT])
    partition = chance.choice(["", "", "PARTITION BY i "])
    window = f"{partition}ORDER BY @{chance.choice(DIRECTIONS)} {frame(chance, type)}"
    text = f"SELECT @, {chance.choice(calls)} OVER ({window}) AS c FROM {{0}} ".replace("@", key.name)
    return Node("query", text, (clause(table.name),))


def calls(chance, columns, partition, total_order, partial_order):
    """Some window functions. Those that go by the order of peers get the order in which only equal rows are peers."""
    draw = Draw(chance, columns, 0)
    made = []
    for _ in range(chance.choice([1, 1, 2, 4])):
        framing = chance.choice(["", frame(chance, None), frame(chance, None)])
        over, over_peers = (
            clause(f" OVER ({{0}}ORDER BY {{1}} {framing})", partition, order) for order in (total_order, partial_order)
        )
        value = chance.choice(columns)
        if chance.random() < 0.4:
            made.append(draw.aggregate(columns, over if "ROWS" in framing else chance.choice([over, over_peers])))
        elif chance.random() < 0.6:
            call = chance.choice(OF_OTHER_ROWS)
            values = [value, *[draw.of(value.sort)] * ("{2}" in call)]
            made.append(one_of(value.sort, call + "{0}", [over, *values], values))
        else:
            call, type = chance.choice(RANKS)
            over = over if call[:3] in ("row", "nti") else chance.choice([over, over_peers])
            made.append(Node(type, call + "{0}", (over,), size=MOST_ROWS, scale=INEXACT * (type == DOUBLE)))
    return made


def sessions(chance, table):
    """The rows of `SESSION`, which PostgreSQL is told by what a session is and not by how to find one."""
    gap, is_keyed = f"INTERVAL '{chance.choice(['12 hours 30 minutes', '1 day', '30 days'])}'", chance.random() < 0.5
    rows = "@ {0} WHERE " + "{0}.i IS NOT DISTINCT FROM own.i AND " * is_keyed
    edges = f"FROM {rows.format('edge')} NOT EXISTS (SELECT FROM {rows.format('near')}"
    start = f"SELECT max(edge.ts) {edges} near.ts < edge.ts AND edge.ts <= near.ts + {gap}) AND edge.ts <= own.ts"
    last = f"SELECT min(edge.ts) {edges} edge.ts < near.ts AND near.ts <= edge.ts + {gap}) AND edge.ts >= own.ts"
    theirs = f"(SELECT *, ({start}) AS window_start, ({last}) + {gap} AS window_end FROM @ own WHERE ts IS NOT NULL)"
    ours = f"SESSION(@, ts, {gap}{', i' * is_keyed})"
    return clause(ours.replace("@", table.name), reference=theirs.replace("@", table.name))
