"""Makes a failing scenario smaller, for as long as it fails in the same way."""

import itertools
from dataclasses import replace

from .syntax import Node
from .values import BOOL, TYPES

# So many smaller queries are tried in one run.
AT_ONCE = 24


def shrink(rig, scenario, failure):
    """The smallest scenario found, and its failure."""

    def fails(candidate):
        nonlocal scenario, failure
        if found := [other for other in rig.run(candidate) if other.kind == failure.kind]:
            failure = min(found, key=lambda other: _length(other.watch.query) if other.watch else 0)
            scenario = replace(candidate, watches=(failure.watch,)) if failure.watch else candidate
        return bool(found)

    if not (failure.watch and fails(replace(scenario, watches=(failure.watch,)))):
        _thin(scenario.watches, lambda watches: fails(replace(scenario, watches=watches)))
    if len(scenario.watches) == 1:
        fails(replace(scenario, watches=(replace(scenario.watches[0], start=0),)))
    fails(replace(scenario, crash=None))
    for _ in range(2):
        _thin(scenario.steps, lambda steps: fails(replace(scenario, steps=steps)))
        while len(scenario.watches) == 1:
            watch, at_once = scenario.watches[0], AT_ONCE if failure.watch else 1
            smaller = sorted(filter(_has_columns, dict.fromkeys(_smaller(watch.query))), key=_length)
            watches = [_watching(watch, query, number) for number, query in enumerate(smaller)]
            groups = (tuple(watches[at : at + at_once]) for at in range(0, len(watches), at_once))
            if not any(fails(replace(scenario, watches=group)) for group in groups):
                break
        text = " ".join(watch.query.sql(for_reference=True) for watch in scenario.watches)
        tables = tuple(table for table in scenario.tables if f"{table.name} " in text)
        steps = tuple(tuple(w for w in step if f"{w.table} " in text) for step in scenario.steps)
        fails(replace(scenario, tables=tables, steps=steps))
        whole = scenario
        _thin(_pieces(whole), lambda pieces: fails(_with_only(whole, pieces)))
    for number, table in enumerate(scenario.tables):
        for column in table.columns:
            if len(scenario.tables[number].columns) > 1 and f".{column.name} " not in text.replace(")", " "):
                fails(_without(scenario, scenario.tables[number], column.name))
    return scenario, failure


def _length(query):
    return len(query.sql(for_reference=True))


def _has_columns(query):
    return "SELECT  FROM" not in query.sql(for_reference=True)


def _without(scenario, table, name):
    """`table` with no key, index or column of this name."""
    kept = [index for index, column in enumerate(table.columns) if column.name != name]
    key, index = (tuple(other for other in names if other != name) for names in (table.key, table.index))
    columns = tuple(table.columns[at] for at in kept)
    narrow = replace(table, columns=columns, key=key, index=index, is_upsert=table.is_upsert and bool(key))

    def narrowed(write):
        updates = ((tuple(row[at] for at in kept), count) for row, count in write.updates)
        return replace(write, updates=tuple(updates)) if write.table == table.name else write

    tables = tuple(narrow if other is table else other for other in scenario.tables)
    return replace(scenario, tables=tables, steps=tuple(tuple(map(narrowed, step)) for step in scenario.steps))


def _thin(items, fails):
    """Drops ever shorter runs of `items`, while what is left `fails`."""
    items, run = tuple(items), len(items)
    while run:
        at = 0
        while at < len(items):
            if fails(rest := items[:at] + items[at + run :]):
                items = rest
            else:
                at += run
        run = min(run // 2, len(items))


def _pieces(scenario):
    writes = ((s, w, write) for s, step in enumerate(scenario.steps) for w, write in enumerate(step))
    return [(s, w, u) for s, w, write in writes for u in range(1 if write.statement else len(write.updates))]


def _with_only(scenario, pieces):
    def writes(s):
        for w, group in itertools.groupby((piece for piece in pieces if piece[0] == s), lambda piece: piece[1]):
            write = scenario.steps[s][w]
            yield write if write.statement else replace(write, updates=tuple(write.updates[u] for *_, u in group))

    return replace(scenario, steps=tuple(tuple(writes(s)) for s in range(len(scenario.steps))))


def _watching(watch, query, number):
    """Queries that are tried together must not share names of views."""

    def rename(node):
        if node.sort != "view":
            return node
        return node.but(text=f"{node.text.split('_')[0]}_{number}", parts=(node.parts[0].rewritten(rename),))

    return replace(watch, name=f"v{number}", query=query.rewritten(rename))


def _smaller(query):
    """Queries with one thing less. Many are not valid, which PostgreSQL will say."""
    for column in dict.fromkeys(node.column for node in query.walk() if node.column):
        yield query.rewritten(lambda node: None if node.column == column else node)
    for old in dict.fromkeys(query.walk()):
        inside = [node for node in old.walk() if node.sort == old.sort and node is not old]
        options = [None] * old.optional
        if old.sort in TYPES:
            options += [node for node in inside if node.size <= old.size and node.scale <= old.scale]
            plain = ["true", "false"] if old.sort == BOOL else [f"NULL::{old.sort}"]
            options += [Node(old.sort, text) for text in plain if old.parts]
        elif old.sort in ("query", "source"):
            options += inside
        for new in options:
            smaller = query.rewritten(lambda node: new if node == old else node)
            if _length(smaller) < _length(query):
                yield smaller
