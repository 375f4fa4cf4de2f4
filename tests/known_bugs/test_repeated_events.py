"""A Kafka source that stops after an ordinary fault."""

import pytest
from harness import eventually
from harness.known import KnownIssue, certain_known_issue

with_control = pytest.mark.parametrize("is_control", [pytest.param(False, marks=certain_known_issue), True])


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


@with_control
def test_debezium_may_send_whole_rows_twice(node, broker, is_control):
    """Outage. kafka.md says that events which are sent twice do no harm, and the error asks for what is already set.

    Cause: `doubt_nulls` doubts an array that is NULL before and after, though the old row is whole. In the repeat our
    table has the later, long value. The messages are made by hand. The control sends each once.
    """
    made = {"id": 1, "state": "new", "route": None}
    packed = made | {"state": "packed"}
    routed = packed | {"route": list(range(16))}
    updates = [{"op": "u", "before": made, "after": packed}, {"op": "u", "before": packed, "after": routed}]
    topic = broker.topic()
    topic.send({"op": "c", "after": made}, *updates * (1 if is_control else 2), {"op": "c", "after": made | {"id": 2}})
    columns = "id INT PRIMARY KEY, state TEXT, route INT[]"
    node.sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({topic.options}, envelope = 'debezium')")
    stopped = "SELECT error FROM system.sources WHERE state = 'stopped' AND error ~ 'may stand for'"
    eventually(lambda: node.sql(stopped) or node.sql("SELECT 1 FROM s WHERE id = 2"))
    if error := node.sql(stopped):
        raise KnownIssue(error)
