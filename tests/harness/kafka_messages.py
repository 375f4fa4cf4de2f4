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
