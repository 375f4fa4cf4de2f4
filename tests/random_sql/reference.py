"""PostgreSQL's answers to a scenario's queries, from scratch, before its first step and after each."""

import collections
import contextlib

from .engines import Connection
from .routines import CREATE_FUNCTIONS
from .values import CREATE_MOOD, DURATION, EXACT, quoted

MOST_ROWS = 12_000


def answers(address, scenario):
    """For each watch that PostgreSQL accepts, an answer for each time: `None` while some count is negative."""
    with contextlib.closing(Connection(address)) as db:
        for statement in [CREATE_MOOD, *CREATE_FUNCTIONS]:
            db.run(statement)
        tables = {table.name: table for table in scenario.tables}
        for table in scenario.tables:
            db.must(*table.definitions(for_reference=True))
        # This also leaves out a query whose constants fail, which PostgreSQL reports even if there are no rows.
        queries = {watch.name: watch.query.sql(for_reference=True) for watch in scenario.watches}
        found = {name: [] for name, query in queries.items() if not _try(db, f"EXPLAIN {query}").code}
        owed = collections.Counter()
        for step in [(), *scenario.steps]:
            for write in step:
                if not write.statement:
                    for row, count in write.updates:
                        _apply(db, tables[write.table], row, count, owed)
                elif +owed or _try(db, write.statement.sql(True)).code:
                    return {}
            for name in list(found):
                answer = None if +owed else _try(db, queries[name])
                found[name].append(answer)
                if answer and (len(answer.rows) > MOST_ROWS or (answer.code or "22")[:2] not in ("21", "22")):
                    del found[name]
        return found


def _try(db, statement):
    """A random statement may take PostgreSQL hours, and is then left out."""
    return db.run(f"SET LOCAL statement_timeout = '1s'; {statement}")


def _apply(db, table, row, count, owed):
    values = {c.name: f"{quoted(value)}::{c.domain.declared}" for c, value in zip(table.columns, row)}
    insert = f"INSERT INTO {table.name} VALUES ({', '.join(values.values())})"
    # A retraction names an interval or a numeric exactly, and not just one that is equal.
    exactly = {c.name: "::text" * (c.domain.type in (DURATION, EXACT) and not table.is_upsert) for c in table.columns}
    same = " AND ".join(
        f"{name}{exactly[name]} IS NOT DISTINCT FROM {values[name]}{exactly[name]}"
        for name in (table.key if table.is_upsert else values)
    )
    delete = f"DELETE FROM {table.name} WHERE ctid = (SELECT min(ctid) FROM {table.name} WHERE {same}) RETURNING 1"
    if table.is_upsert:
        db.must(f"{delete}; {insert}" if count > 0 else delete)
        return
    for _ in range(abs(count)):
        if count < 0:
            owed[table.name, row] += not db.must(delete)
        elif owed[table.name, row]:
            owed[table.name, row] -= 1
        else:
            db.must(insert)
