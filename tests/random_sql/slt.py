"""Writes and runs `sqllogictest` files. Each row is one line, with tabs between its values."""

import contextlib
from dataclasses import replace

from . import reference
from .trial import creating, reading, writing
from .routines import CREATE_FUNCTIONS
from .values import CREATE_MOOD


def write(postgres, scenario, failure, origin):
    """A scenario's statements, with PostgreSQL's answers."""
    expected = reference.answers(postgres, scenario)
    watches = [watch for watch in scenario.watches if watch.name in expected]
    records = [f"# {origin}: {failure.kind}\n# {failure.detail[:116]}".rstrip("# \n")]
    records += [f"statement ok\n{statement}" for statement in [CREATE_MOOD, *CREATE_FUNCTIONS]]
    records += [f"statement ok\n{statement}" for table in scenario.tables for statement in table.definitions()]
    for number, step in enumerate([(), *scenario.steps]):
        records += ["# A node was killed and started again after this step."] * (number == scenario.crash)
        needed = {k: v for watch in watches if watch.start == number for k, v in creating(watch).items()}
        statements = [statement for statement in (writing(scenario, step), *needed.values()) if statement]
        records += [f"statement ok\n{statement}" for statement in statements]
        for watch in watches:
            if watch.start <= number and statements or watch.start == number:
                records.append(_reading(watch, expected[watch.name][number]))
    return "\n\n".join(records) + "\n"


def _reading(watch, answer):
    if watch.has_parameters:
        return f"# With parameters: {watch.query.with_parameters()}\n" + _reading(replace(watch, has_parameters=False), answer)
    if not answer:
        return f"statement ok\n{reading(watch)}"
    if answer.code:
        return f"query error ({answer.code})\n{reading(watch)}"
    return "\n".join(
        [f"query {'T' * len(answer.types)} rowsort", reading(watch), "----", *map("\t".join, sorted(answer.rows))]
    )


def run(text, db):
    for record in text.split("\n\n"):
        lines = [line for line in record.strip("\n").split("\n") if not line.startswith("#")]
        if not lines:
            continue
        (kind, *words), end = lines[0].split(), len(lines)
        with contextlib.suppress(ValueError):
            end = lines.index("----")
        answer = db.run("\n".join(lines[1:end]))
        if words[0] == "error":
            assert answer.code == words[1].strip("()"), f"{record}\ngave {answer}"
            continue
        assert not answer.code, f"{record}\ngave {answer.message}"
        if kind == "query":
            rows = list(map("\t".join, sorted(answer.rows) if "rowsort" in words else answer.rows))
            assert rows == lines[end + 1 :], f"{record}\ngave {rows}"
