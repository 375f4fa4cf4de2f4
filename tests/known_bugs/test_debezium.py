"""Events of Debezium's that can mean two things. They are made by hand, after those of version 3.7.1."""

from harness.known import KnownIssue, certain_known_issue
from test_kafka_decoding import node, read  # noqa: F401


@certain_known_issue
def test_a_short_array_beside_a_long_value_of_storage_main_is_not_lost(node, read):  # noqa: F811
    made = {"id": 1, "body": "0123456789" * 320, "v": [0.5, 0.7]}
    events = [{"op": "c", "after": made}, {"op": "u", "before": None, "after": made | {"body": "x", "v": None}}]
    read("id INT PRIMARY KEY, body TEXT, v FLOAT8[]", events, envelope="debezium")
    if node.sql("SELECT v FROM s") == [(None,)]:
        raise KnownIssue
    assert node.sql("SELECT v FROM s") == [([0.5, 0.7],)]


@certain_known_issue
def test_debezium_may_repeat_a_whole_update_that_has_since_been_undone(read):  # noqa: F811
    made = {"id": 1, "state": "new", "route": None}
    packed, routed = made | {"state": "packed"}, made | {"route": list(range(16))}
    updates = [{"op": "u", "before": made, "after": packed}, {"op": "u", "before": packed, "after": routed}]
    events = [{"op": "c", "after": made}, *updates, *updates]
    error = read("id INT PRIMARY KEY, state TEXT, route INT[]", events, envelope="debezium")
    if "may stand for" in (error or ""):
        raise KnownIssue(error)
    assert error is None
