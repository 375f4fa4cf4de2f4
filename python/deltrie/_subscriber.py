"""A subscription that outlives any node.

Only complete times count. When a stream fails, whatever came after the last one is dropped, and the subscription
resumes from that time on another node. Its origin tells that node what the query meant.
"""

import contextlib
import dataclasses
import json
from collections.abc import Generator

import pyarrow as pa
from pyarrow import flight

from ._errors import Unavailable, translated
from ._nodes import Nodes, encode


@dataclasses.dataclass(frozen=True)
class Changes:
    """All that changed at one `time`. Each of the `rows` has a signed count, `_diff`."""

    time: int
    rows: pa.Table


def follow(nodes: Nodes, sql: str, held: int | None, merge: bool, every_time: bool) -> Generator[Changes, None, None]:
    request: dict[str, object] = {"subscribe": sql, "merge": merge}
    is_first = True
    with contextlib.closing(nodes):
        while True:
            ticket = flight.Ticket(encode(request | {"after": held}))
            try:
                with contextlib.closing(_complete_times(nodes, ticket)) as times:
                    for changes in times:
                        nodes.note_progress()
                        if origin := (changes.rows.schema.metadata or {}).get(b"origin"):
                            request["origin"] = origin.decode()
                        elif is_first:
                            request["subscribe"] = _with_columns(sql, changes.rows.column_names[:-1])
                        is_first = False
                        is_snapshot, held = held is None, changes.time
                        if is_snapshot or every_time or changes.rows.num_rows:
                            yield Changes(changes.time, changes.rows.replace_schema_metadata())
            except Unavailable as failure:
                nodes.move_on(failure)


def _with_columns(sql: str, names: list[str]) -> str:
    """A query in which `*` takes in no new column. A cluster that is still at its first version gives no origin."""
    if "*" not in sql or not names or len(set(names)) < len(names):
        return sql
    columns = ", ".join('"' + name.replace('"', '""') + '"' for name in names)
    return f"SELECT {columns} FROM ({sql.rstrip().rstrip(';')}\n) AS followed"


def _complete_times(nodes: Nodes, ticket: flight.Ticket) -> Generator[Changes, None, None]:
    with translated():
        stream = nodes.client().do_get(ticket, nodes.options)
        try:
            batches = []
            for batch, metadata in stream:
                batches.append(batch)
                label = json.loads(metadata.to_pybytes())
                if label["complete"]:
                    yield Changes(label["time"], pa.Table.from_batches(batches))
                    batches = []
        finally:
            stream.cancel()
    raise Unavailable("UNAVAILABLE", "a node ended a subscription")
