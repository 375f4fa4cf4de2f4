"""A subscription that outlives any node.

Only complete times count. When a stream fails, whatever came after the last one is dropped, and the subscription
resumes by that time's token on another node. That tells the node which cluster it is of, and what the query meant.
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
    """All that changed at one `time`. Each of the `rows` has a signed count, `_diff`.

    To go on from here later, give the `token` as `after`.
    """

    time: int
    rows: pa.Table
    token: str


def follow(
    nodes: Nodes, request: dict[str, object], held: str | int | None, every_time: bool
) -> Generator[Changes, None, None]:
    with contextlib.closing(nodes):
        while True:
            ticket = flight.Ticket(encode(request | {"after": held}))
            try:
                with contextlib.closing(_complete_times(nodes, ticket)) as times:
                    for changes in times:
                        nodes.note_progress()
                        is_snapshot, held = held is None, changes.token
                        if is_snapshot or every_time or changes.rows.num_rows:
                            yield changes
            except Unavailable as failure:
                nodes.move_on(failure)
            else:
                nodes.leave_if_crowded()


def _complete_times(nodes: Nodes, ticket: flight.Ticket) -> Generator[Changes, None, None]:
    """Ends without an error only if another node is better."""
    with translated():
        stream = nodes.client().do_get(ticket, nodes.options)
        try:
            batches = []
            for batch, metadata in stream:
                batches.append(batch)
                label = json.loads(metadata.to_pybytes())
                if label["complete"]:
                    rows = pa.Table.from_batches(batches).replace_schema_metadata()
                    yield Changes(label["time"], rows, label["token"])
                    batches = []
                    if label.get("crowded"):
                        nodes.note_crowded()
                        if nodes.less_crowded():
                            return
        finally:
            stream.cancel()
    raise Unavailable("UNAVAILABLE", "a node ended a subscription")
