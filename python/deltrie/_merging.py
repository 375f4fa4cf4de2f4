"""Adds up the times that a subscriber has yet to take.

A node merges only what it has not sent, and the buffers on the way hold thousands of small times. So a thread takes
each as it arrives.
"""

import contextlib
import dataclasses
import threading
from collections.abc import Generator

import pyarrow as pa
import pyarrow.compute as pc

from ._subscriber import Changes

# Fewer rows than this wait as they are.
_MIN_ROWS_TO_ADD_UP = 1_000


def merged(
    times: Generator[Changes, None, None], has_snapshot: bool, every_time: bool
) -> Generator[Changes, None, None]:
    """`times` must have those without changes too, so that the thread soon sees when it is to end."""
    backlog = _Backlog(times)
    try:
        while True:
            changes = backlog.take()
            if has_snapshot or every_time or changes.rows.num_rows:
                has_snapshot = False
                yield changes
    finally:
        backlog.is_wanted = False


class _Backlog:
    """It keeps at most about twice as many rows as its net changes have had."""

    def __init__(self, times: Generator[Changes, None, None]) -> None:
        self.is_wanted = True
        self._changed = threading.Condition()
        self._latest: Changes | None = None
        self._tables: list[pa.Table] = []
        self._rows = 0
        self._error: Exception | None = None
        threading.Thread(target=self._gather, args=[times], name="deltrie subscriber", daemon=True).start()

    def take(self) -> Changes:
        with self._changed:
            while self._latest is None:
                if self._error:
                    raise self._error
                self._changed.wait()
            changes = dataclasses.replace(self._latest, rows=net(self._tables or [self._latest.rows]))
            self._latest, self._tables, self._rows = None, [], 0
            return changes

    def _gather(self, times: Generator[Changes, None, None]) -> None:
        try:
            with contextlib.closing(times):
                while self.is_wanted:
                    self._add(next(times))
        except Exception as error:  # noqa: BLE001 - The caller's thread raises it.
            with self._changed:
                self._error = error
                self._changed.notify()

    def _add(self, changes: Changes) -> None:
        with self._changed:
            self._latest = changes
            if changes.rows.num_rows:
                self._tables.append(changes.rows)
                self._rows += changes.rows.num_rows
                if self._rows > max(_MIN_ROWS_TO_ADD_UP, 2 * self._tables[0].num_rows):
                    self._tables = [net(self._tables)]
                    self._rows = self._tables[0].num_rows
            self._changed.notify()


def net(tables: list[pa.Table]) -> pa.Table:
    """Each distinct row with the sum of its counts, unless that is zero."""
    if len(tables) == 1:
        return tables[0]
    rows = pa.concat_tables(tables)
    *columns, counts = rows.columns
    keys = {str(position): _key(column.combine_chunks()) for position, column in enumerate(columns)}
    groups = pa.table(keys | {"count": counts, "row": range(rows.num_rows)}).group_by(list(keys), use_threads=False)
    sums = groups.aggregate([("count", "sum"), ("row", "min")]).filter(pc.field("count_sum") != 0)
    return rows.take(sums["row_min"]).set_column(len(columns), rows.field(len(columns)), sums["count_sum"])


def _key(values: pa.Array) -> pa.Array:
    """Arrow groups neither by lists nor by extension types. It does tell floats apart by their bits, as a node does."""
    if isinstance(values, pa.ExtensionArray):
        return values.storage
    if not isinstance(values, pa.ListArray):
        return values
    numbers = _key(values.values).dictionary_encode(null_encoding="encode").indices.cast(pa.string())
    joined = pc.binary_join(pa.ListArray.from_arrays(values.offsets, numbers), ",")
    return pc.if_else(values.is_valid(), joined, None)
