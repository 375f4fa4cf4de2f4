"""A read that has stopped halfway."""

import json
from collections import Counter

from pyarrow import flight

ROWS = 150_000
# Each owner's part is then far larger than all the buffers between it and the client.
FILLER = "repeat('x', 600 + id % 2)"
TABLE = "CREATE TABLE t (id INTEGER, depot INTEGER, filler TEXT) WITH (key = 'depot', retain = '5 minutes')"


class HalfRead:
    """An answer, or a subscription's first time with changes, of which only the first rows have been read."""

    def __init__(self, node, **ticket):
        self.client = node.flight()
        self.reader = self.client.do_get(flight.Ticket(json.dumps(ticket)))
        self.ids = Counter()
        while not self.ids:
            assert self.read()

    def read(self):
        """Says whether there is more."""
        try:
            batch, metadata = self.reader.read_chunk()
        except StopIteration:
            return False
        self.ids.update(batch["id"].to_pylist())
        return not (self.ids and metadata and json.loads(metadata.to_pybytes()).get("complete"))

    def finish(self):
        while self.read():
            pass
        self.reader.cancel()
        return self.ids
