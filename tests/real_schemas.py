"""Loads applications' schemas, unchanged, into PostgreSQL and a node, counts what goes in, and compares the views.

PYTHONPATH=.:tests target/venv/bin/python -m real_schemas structure.sql ...

Only what PostgreSQL takes is counted. Each plain view is also materialized. Both forms are compared on random rows, and
twice more after deletions and further rows. Types are not compared, as clients are told that some are texts.
"""

import argparse
import collections
import random
import re
import subprocess
import tempfile
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from harness import Cluster
from random_sql import engines
from random_sql.engines import Answer, Connection
from random_sql.trial import difference
from random_sql.values import quoted

ROUNDS, ROWS = 3, 6
VERDICTS = ["equal", "equal but for the padding of CHAR(n)", "equal but for the order within a value", "different"]
RELATIONS = """SELECT format('%I.%I', nspname, relname), relkind FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm')
    AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = c.oid AND deptype = 'e') ORDER BY c.oid"""
COLUMNS = """SELECT quote_ident(attname), typcategory, format_type(coalesce(nullif(typbasetype, 0), t.oid), NULL), attnotnull,
    attgenerated, (SELECT string_agg(enumlabel, '|') FROM pg_enum WHERE enumtypid = t.oid) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE attrelid = {}::regclass AND attnum > 0 ORDER BY attnum"""
# By a type's name, or else by its category. They are few, so that joins find rows.
VALUES = {
    "uuid": [f"{number:032}" for number in range(1, 5)],
    "json": ["{}", '{"a": 1}'],
    "jsonb": ["{}", '{"a": 1}'],
    "B": ["t", "f"],
    "D": ["2021-03-01 10:00", "2024-02-29 23:00", "2099-01-01 00:00"],
    "T": ["1 day", "2 hours"],
    "A": ["{}", "{}", "{1,2}"],
    "I": ["10.0.0.1"],
}

Row = tuple[str | None, ...]


def load(db: Connection, script: Path) -> dict[str, str]:
    """The error of each relation that was refused, by its name without the schema."""
    command = [engines.postgres_programs() / "psql", "-Xqb", "-c", "SET unenforced_constraints = accept", "-f", script, db.address]
    errors = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    pattern = r"ERROR:  (.*)\n(?:(?!psql:).*\n)*.*STATEMENT:  CREATE [A-Z ]*(?:TABLE|VIEW) (\S+)"
    return {name.rpartition(".")[2]: error for error, name in re.findall(pattern, errors)}


def rows_of(db: Connection, query: str) -> collections.Counter[Row]:
    result = db.wire.exec_(query.encode())
    cells = ([result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))
    return collections.Counter(tuple(None if cell is None else cell.decode() for cell in row) for row in cells)


def computes(node: Connection, table: str, column: str) -> bool:
    """A generated column that the node can't compute takes values instead."""
    return "can only be DEFAULT" in node.run(f"UPDATE {table} SET {column} = NULL WHERE false").message


def change(chance: random.Random, ours: Connection, theirs: Connection, table: str) -> None:
    """Deletes and adds some rows in PostgreSQL, as far as its constraints let it, and sends the node the difference."""
    columns = theirs.must(COLUMNS.format(quoted(table)))
    computed = {name for name, *_, generated, _ in columns if generated == "s" and computes(ours, table, name)}
    columns = [column for column in columns if column[0] not in computed]
    names = ", ".join(name for name, *_ in columns)
    before = rows_of(theirs, f"SELECT {names} FROM ONLY {table}")
    theirs.must(f"DELETE FROM ONLY {table} WHERE random() < 0.3")
    for _ in range(ROWS):
        row = []
        for _, category, type, not_null, generated, labels in columns:
            pool = labels.split("|") if category == "E" else VALUES.get(type) or VALUES.get(category) or list("1234")
            value = None if not_null == "f" and chance.random() < 0.3 else chance.choice(pool)
            row.append("DEFAULT" if generated == "s" else quoted(value))
        theirs.run(f"INSERT INTO {table} ({names}) OVERRIDING SYSTEM VALUE VALUES ({', '.join(row)})")
    updates = rows_of(theirs, f"SELECT {names} FROM ONLY {table}")
    updates.subtract(before)
    values = [f"({', '.join(map(quoted, row))}, {count})" for row, count in updates.most_common()[::-1] if count]
    # A partition's rows go to its parent, as with pg_dump's --load-via-partition-root.
    [(root,)] = theirs.must(f"SELECT coalesce(pg_partition_root({quoted(table)})::text, {quoted(table)})")
    insert = f"INSERT INTO {root} ({names}, _diff) OVERRIDING SYSTEM VALUE VALUES {', '.join(values)}"
    if values and (answer := ours.run(insert)).code:
        print(f"  rows refused: {table}: {answer.message}")


def unpadded(answer: Answer) -> Answer:
    return replace(answer, rows=[tuple(cell.rstrip(" ") for cell in row) for row in answer.rows], types=())


def unordered(answer: Answer) -> Answer:
    """The same for any order in which an aggregate has collected its values."""
    return replace(answer, rows=[tuple("".join(sorted(cell)).strip() for cell in row) for row in answer.rows], types=())


def verdict(ours: Answer, theirs: Answer) -> tuple[int, str]:
    """The position of the first of `VERDICTS` that holds, and any difference."""
    for position, form in enumerate([lambda answer: replace(answer, types=()), unpadded, unordered]):
        if not difference(form(ours), form(theirs)):
            return position, ""
    return len(VERDICTS) - 1, ": ".join(difference(unpadded(ours), unpadded(theirs)))


def compare(ours: Connection, theirs: Connection, script: Path) -> None:
    theirs.must("SET statement_timeout = '10s'; SET session_replication_role = replica; SELECT setseed(0)")
    load(theirs, script)
    errors, kinds = load(ours, script), dict(theirs.must(RELATIONS))
    text = script.read_text()
    tables = [name for name, kind in kinds.items() if kind in "rp"]
    views = [name for name in kinds if name not in tables]
    present = {name for name in kinds if not ours.run(f"SELECT {quoted(name)}::regclass").code}
    # pg_dump first makes some views as a row of NULLs, which stays if their real query is refused.
    present -= {name for name in views if name.rpartition(".")[2] in errors and f"REPLACE VIEW {name} " in text}
    for name in sorted(kinds.keys() - present):
        print(f"  {'table' if name in tables else 'view'} refused: {name}: {errors.get(name.rpartition('.')[2])}")

    forms = {name: [name] for name in views if name in present}
    kept = {name for name in forms if kinds[name] == "m"}
    for number, name in enumerate(sorted(forms.keys() - kept)):
        if (answer := ours.run(f"CREATE MATERIALIZED VIEW kept_{number} AS SELECT * FROM {name}")).code:
            print(f"  not materialized: {name}: {answer.message}")
        else:
            forms[name].append(f"kept_{number}")
            kept.add(name)

    # Random rows would break these, and then the view could not be refreshed.
    for (index,) in theirs.must("SELECT indexrelid::regclass FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE relkind = 'm'"):
        theirs.must(f"DROP INDEX {index}")
    chance, verdicts, with_rows = random.Random(0), dict.fromkeys(forms, (0, "")), set()
    for _ in range(ROUNDS):
        for table in filter(present.__contains__, tables):
            # A parent gets its rows from its partitions.
            if kinds[table] == "r":
                change(chance, ours, theirs, table)
        for name in forms:
            if kinds[name] == "m":
                theirs.run(f"REFRESH MATERIALIZED VIEW {name}")
        for name, relations in forms.items():
            # A refresh can fail, and would leave the old rows.
            wanted = theirs.run(theirs.must(f"SELECT pg_get_viewdef({quoted(name)}::regclass)")[0][0])
            with_rows |= {name} if wanted.rows else set()
            for form in relations:
                verdicts[name] = max(verdicts[name], verdict(ours.run(f"SELECT * FROM {form}"), wanted))
    for name, (position, detail) in verdicts.items():
        if position:
            print(f"  {VERDICTS[position]}: {name} {detail}")
    counts = collections.Counter(position for position, _ in verdicts.values())
    print(
        f"{script.name}: {len(present.intersection(tables))} of {len(tables)} tables, {len(forms)} of {len(views)} views",
        f"{len(kept)} materialized, {len(with_rows)} with rows",
        *(f"{counts[position]} {VERDICTS[position]}" for position in sorted(counts)),
        sep=", ",
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="real_schemas", description=__doc__)
    parser.add_argument("scripts", nargs="+", type=Path)
    for script in parser.parse_args().scripts:
        with tempfile.TemporaryDirectory(prefix="real-schemas-") as folder, engines.postgres() as address:
            cluster = Cluster(Path(folder), nodes=1, flags=["--copies", 1]).wait_ready()
            try:
                with closing(engines.connect(cluster[0])) as ours, closing(Connection(address)) as theirs:
                    compare(ours, theirs, script)
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()
