"""Messages for a Kafka source, and a source that reads them."""

import pytest

from . import eventually


@pytest.fixture
def node(cluster):
    yield cluster[0]
    cluster[0].sql("DROP SOURCE IF EXISTS s")


@pytest.fixture
def read(node, broker):
    """A function that has a new source `s` read some messages, and gives the error at which it stops, if it does."""

    def read(columns, messages, **options):
        topic = broker.topic()
        topic.send(*messages)
        node.sql("DROP SOURCE IF EXISTS s")
        more = "".join(f", {name} = '{value}'" for name, value in options.items())
        node.sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({topic.options}{more})")
        done = f"SELECT error FROM system.sources WHERE position = '0:{len(messages)}' OR state = 'stopped'"
        return eventually(lambda: node.sql(done))[0][0]

    return read


def record(name="row", **fields):
    return {"type": "record", "name": name, "fields": [{"name": key, "type": it} for key, it in fields.items()]}


def logged_updates(is_full, ts_ms=1_799_411_467_730):
    """A row's creation and two updates. The second undoes the first, and gives the row a long array."""
    made = {"id": 1, "state": "new", "route": None}
    packed, routed = made | {"state": "packed"}, made | {"route": list(range(16))}
    return [{"op": "c", "after": made}] + [
        {"op": "u", "before": old if is_full else None, "after": new, "source": {"lsn": lsn, "ts_ms": ts_ms}}
        for lsn, (old, new) in enumerate([(made, packed), (packed, routed)])
    ]
