"""Queries with the frames of windows, which only a one-off query may have."""

from .syntax import Node, clause
from .values import BYTES, DECIMAL, DOUBLE, DURATION, EXACT, INTEGERS, JSONB, REAL, TIME, TIMES, UUID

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


def query(chance, table):
    """Only the key is aggregated, so it does not matter in which order equal keys come."""
    key = chance.choice(table.columns)
    type, units = key.domain.type, chance.choice(["RANGE", "RANGE", "RANGE", "ROWS", "GROUPS"])
    offsets = DISTANCES.get(type, []) if units == "RANGE" else COUNTS
    if type in TIMES and units == "RANGE" and chance.random() < 0.3:
        offsets = ["'0'", "'1 month'", "'1 month 1 day'", "'1 year 1 day 1 hour'"]
    bounds = ["UNBOUNDED PRECEDING", "@ PRECEDING", "@ PRECEDING", "CURRENT ROW", "@ FOLLOWING", "@ FOLLOWING"]
    bounds = [bound for bound in [*bounds, "UNBOUNDED FOLLOWING"] if offsets or "@" not in bound]
    start, end = (
        bounds[at].replace("@", chance.choice(offsets or [""])) for at in sorted(chance.sample(range(len(bounds)), 2))
    )
    calls = ["count(*)", "count(@)", "first_value(@)", "last_value(@)", "nth_value(@, 2)"]
    calls += ["min(@)", "max(@)"] * (type not in ("boolean", UUID, BYTES, JSONB)) + ["sum(@)"] * (type in [*INTEGERS, DURATION, EXACT])
    partition = chance.choice(["", "", "PARTITION BY i "])
    window = f"{partition}ORDER BY @{chance.choice(DIRECTIONS)} {units} BETWEEN {start} AND {end}"
    text = f"SELECT @, {chance.choice(calls)} OVER ({window}) AS c FROM {{0}} ".replace("@", key.name)
    return Node("query", text, (clause(table.name),))
