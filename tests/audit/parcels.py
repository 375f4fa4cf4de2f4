"""More tables and views for a full audit: JSON, arrays, enums, window functions and the clock.

`parcels` is upserted, and `scans` is a bag of the same shape. Both are altered all the time, by `alters.py`.
Most windows are over `entries` instead, so that they are maintained and taken over, and not built again.
"""

import itertools
import json
import time

import pyarrow as pa

STAGES = ("packed", "sent", "delivered")
COLUMNS = "id, depot, weight, due, stage, tags, doc"
TYPED_COLUMNS = "depot INTEGER, weight INTEGER, due BIGINT, stage stage, tags INTEGER[], doc JSONB"
ARROW_TYPES = [*[pa.int32()] * 3, pa.int64(), pa.string(), pa.list_(pa.int32()), pa.string(), pa.int64()]
TABLES = ("parcels", "scans")
RANK = f"instr('{' '.join(STAGES)}', stage)"

SHARES = "SELECT account, amount, cume_dist() OVER (PARTITION BY account ORDER BY amount) AS share FROM entries"
# Rows that tie in this order are equal, so every engine gives the same bag.
BY_ACCOUNT = "PARTITION BY account ORDER BY seq, producer, amount"
WINDOWS = {
    "podiums": "SELECT * FROM (SELECT depot, id, row_number() OVER (PARTITION BY depot ORDER BY weight, id) AS place"
    " FROM parcels) ranked WHERE place <= 3",
    "neighbours": f"SELECT account, amount, lag(amount) OVER ({BY_ACCOUNT}) AS earlier,"
    f" lead(amount, 2) OVER ({BY_ACCOUNT}) AS later, first_value(amount) OVER ({BY_ACCOUNT}) AS oldest FROM entries",
    "sliding": f"SELECT account, max(amount) OVER ({BY_ACCOUNT} ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING) AS high FROM entries",
    "nearby": "SELECT id, count(*) OVER (ORDER BY weight RANGE BETWEEN 5 PRECEDING AND 3 FOLLOWING) AS n FROM parcels",
    "running": "SELECT account, seq, sum(amount) OVER (PARTITION BY account ORDER BY seq) AS total FROM entries",
}
# Name: the query, and its meaning to SQLite, which holds enums as text and arrays as JSON.
VIEWS = {name: (query, query) for name, query in WINDOWS.items()} | {
    "medians": (
        "SELECT account, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM entries GROUP BY account",
        f"SELECT account, min(amount) FROM ({SHARES}) WHERE share >= 0.5 GROUP BY account",
    ),
    "furthest": (
        "SELECT depot, max(stage)::text AS stage FROM parcels GROUP BY depot",
        f"SELECT depot, stage FROM (SELECT depot, stage, max({RANK}) FROM parcels GROUP BY depot)",
    ),
    "tagged": (
        "SELECT tag, count(*) AS n FROM scans, unnest(tags) AS tag GROUP BY tag",
        "SELECT tag.value, count(*) FROM scans, json_each(tags) AS tag GROUP BY 1",
    ),
    "alike": (
        "SELECT p.id, (s.doc -> 'size' ->> 0)::int AS size FROM parcels p JOIN scans s ON p.doc = s.doc",
        "SELECT p.id, json_extract(s.doc, '$.size[0]') FROM parcels p JOIN scans s ON p.doc = s.doc",
    ),
    "awaited": (
        "SELECT id, due FROM parcels WHERE due > current_tick()",
        "SELECT id, due FROM parcels WHERE due > {time}",
    ),
}
FOLLOWED = {f"SELECT * FROM {name}": meaning for name, (_, meaning) in VIEWS.items()} | {
    f"SELECT id, stage::text, tags::text, doc::text FROM {table}": (
        f"SELECT id, stage, char(123) || replace(trim(tags, '[]'), ' ', '') || char(125), doc FROM {table}"
    )
    for table in TABLES
}
QUESTIONS = FOLLOWED | dict(VIEWS.values())
QUESTIONS["SELECT * FROM negative_rows('notes')"] = "SELECT * FROM notes WHERE n < 0"

DEFINITIONS = [
    f"CREATE TYPE stage AS ENUM {STAGES}",
    f"CREATE TABLE parcels (id INTEGER PRIMARY KEY, {TYPED_COLUMNS})",
    f"CREATE TABLE scans (id INTEGER, {TYPED_COLUMNS}) WITH (key = 'doc')",
    *(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, (query, _) in VIEWS.items()),
]


def draw(random, id):
    tags = random.choices(range(5), k=random.randrange(4))
    # As PostgreSQL prints it: the shorter key first.
    doc = {"size": [random.randrange(8), None], "fragile": random.random() < 0.5}
    due = int(1000 * time.time()) + random.randrange(3000)
    return id, random.randrange(8), random.randrange(50), due, random.choice(STAGES), json.dumps(tags), json.dumps(doc)


def arrow(rows):
    columns = zip(*((*plain, json.loads(tags), doc, diff) for *plain, tags, doc, diff in rows))
    return pa.record_batch(list(map(pa.array, columns, ARROW_TYPES)), [*COLUMNS.split(", "), "_diff"])


def parcels(random):
    while True:
        rows = [(*draw(random, random.randrange(40)), random.choice([1, 1, 1, -1])) for _ in range(5)]
        yield rows, arrow(rows)


def scans(random):
    live = []
    for seq in itertools.count(1):
        rows = [(*live.pop(random.randrange(len(live))), -1) for _ in range(len(live) - 30)]
        live += [draw(random, seq) for _ in range(3)]
        rows += [(*row, 1) for row in live[-3:]]
        yield rows, arrow(rows)
