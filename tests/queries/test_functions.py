"""The functions of numbers, texts and times have the signatures that the documents list, and PostgreSQL's results."""

import random
import re
from contextlib import closing
from pathlib import Path

from harness import require
from random_sql import engines
from random_sql.trial import difference
from random_sql.values import quoted

PAGE = (Path(__file__).parents[2] / "docs/functions.md").read_text()
ROWS = re.findall(r"^\| `(\w+)\((.*?)\)` \| `(.*?)`", PAGE[: PAGE.index("## Reading JSON")], re.MULTILINE)
# PostgreSQL lacks these, or their results differ from call to call.
INCOMPARABLE = r"mz_now|time_bucket|now|random|.*uuid.*|current_.*|local.*|(transaction|statement)_timestamp|overlay|position"
VALUES = {
    "integer": ["1", "2", "12", "0", "-1"],
    "bigint": ["1", "2", "12", "0", "-1"],
    "numeric": ["1", "2.50", "-0.5", "10"],
    "double precision": ["0.5", "2.5", "-1", "12"],
    "real": ["0.5", "2.5", "-1", "12"],
    "text": ["", "a", "It's \\ é", "select", "a b", "day", "UTC", "hex", "UTF8", "YYYY", "2024"],
    "bytea": ["", "abc"],
    "timestamp": ["2024-03-10 07:00:00.5", "1999-12-31"],
    "timestamptz": ["2024-03-10 07:00:00.5+00", "1999-12-31 00:00+02"],
    "interval": ["1 day", "15 min"],
    "item": ["1", "2"],
    "any": ["1", "2"],
}
TYPES = {"bigint": "integer", "item": "integer", "any": "integer"}
FLOAT8 = 701
TEMPLATES = ["%s %I %L", "%2$s %s %1$L", "%5s|%-5s|%3$-4I", "%%", "%", "%z", "%4$s", "%0$s", "%s %s %s %s", "é%2$3s"]


def random_call(chance, name, parameters, result):
    types = [type.strip(" []") for type in parameters.replace("[", "").split(",") if type]
    types = types[:-1] + types[-2:-1] if types[-1:] == ["..."] else types
    types = types[: len(types) - chance.randint(0, parameters.count("["))]
    # PostgreSQL takes positions as integers only.
    types = [(type, type if result == "bigint" or name == "to_hex" else TYPES.get(type, type)) for type in types]
    pools = VALUES | {"text": ["2024", "YYYY"]} if name.startswith("to_") else VALUES
    pools = VALUES | {"text": [*VALUES["text"], *["2024", "hex"] * 9]} if name == "decode" else pools
    values = [f"{quoted(chance.choice(pools[type] * 4 + [None]))}::{cast}" for type, cast in types]
    return f"{name}({', '.join(values)})"


def rounded(answer):
    """The last digit of a float's function depends on the library that computes it."""
    if answer.types == (FLOAT8,) and answer.rows != [("NULL",)]:
        answer.rows = [(f"{float(answer.rows[0][0]):.13g}",)]
    return answer


def test_each_listed_function_agrees_with_postgresql(cluster):
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    chance, differences, answered = random.Random(0), {}, set()
    rows = [row for row in ROWS if not re.fullmatch(INCOMPARABLE, row[0])]
    calls = {random_call(chance, *row): row for row in rows for _ in range(30)}
    for template in TEMPLATES:
        for values in ["'a b', 'It''s', true", "NULL, 'x', NULL", "1, NULL, 2"]:
            calls[f"format({quoted(template)}, {values})"] = None
    with (
        engines.postgres() as address,
        closing(engines.connect(cluster[0])) as ours,
        closing(engines.Connection(address)) as theirs,
    ):
        for call, row in calls.items():
            # We refuse some odd arguments that PostgreSQL takes, and it has no log() of two floats.
            if (got := ours.run(f"SELECT {call}")).code:
                continue
            answered.add(row)
            wanted = theirs.run(f"SELECT {call}")
            if not (call.startswith("log(") and wanted.code == "42883"):
                differences[call] = difference(rounded(got), rounded(wanted))
    assert {call: how for call, how in differences.items() if how} == {}
    assert len(rows) > 100 and set(rows) - answered == set()
