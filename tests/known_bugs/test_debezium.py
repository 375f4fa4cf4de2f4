"""Events of Debezium's that can mean two things. They are written out here, after those of version 3.7.1."""

from harness import eventually
from harness.kafka_messages import logged_updates, node, read  # noqa: F401
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_short_array_beside_an_undeclared_value_of_storage_main_is_not_lost(node, read):  # noqa: F811
    made = {"id": 1, "body": "0123456789" * 320, "v": [0.5, 0.7]}
    events = [{"op": "c", "after": made}, {"op": "u", "before": None, "after": made | {"body": "x", "v": None}}]
    read("id INT PRIMARY KEY, v FLOAT8[]", events, envelope="debezium")
    if node.sql("SELECT v FROM s") == [(None,)]:
        raise KnownIssue
    assert node.sql("SELECT v FROM s") == [([0.5, 0.7],)]


@certain_known_issue
def test_the_long_array_of_a_row_whose_insertion_was_never_read_is_not_lost(node, read):  # noqa: F811
    """Upstream, the row has a long array, and the update has changed only `n`."""
    events = [{"op": "u", "before": None, "after": {"id": 1, "n": 2, "v": None}}]
    error = read("id INT PRIMARY KEY, n INT, v FLOAT8[]", events, envelope="debezium")
    if node.sql("SELECT v FROM s") == [(None,)]:
        raise KnownIssue
    assert "may stand for" in error


@certain_known_issue
def test_debezium_may_repeat_an_update_that_the_source_read_before_it_restarted(start_cluster, broker):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    topic, events = broker.topic(), logged_updates(is_full=True)

    def error_after(messages, offset):
        topic.send(*messages)
        done = f"SELECT error FROM system.sources WHERE position = '0:{offset}' OR state = 'stopped'"
        return eventually(lambda: cluster[0].sql(done))[0][0]

    columns = "id INT PRIMARY KEY, state TEXT, route INT[]"
    cluster[0].sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({topic.options}, envelope = 'debezium')")
    assert error_after(events, 3) is None
    cluster[0].kill()
    cluster[0].start()
    cluster.wait_ready()
    error = error_after(events[1:], 5)
    if "may stand for" in (error or ""):
        raise KnownIssue(error)
    assert error is None


@certain_known_issue
def test_debezium_may_repeat_the_update_of_a_row_that_has_since_been_deleted(start_cluster, broker):
    """Only another row has ever had a long array."""
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    topic, row = broker.topic(), {"id": 2, "v": None}
    events = [{"op": "c", "after": {"id": 1, "v": [0.5] * 999}}, {"op": "c", "after": row}]
    events += [{"op": "u", "after": row, "source": {"lsn": 1, "ts_ms": 1}}, {"op": "d", "before": row}]

    def error_after(messages, offset):
        topic.send(*messages)
        done = f"SELECT error FROM system.sources WHERE position = '0:{offset}' OR state = 'stopped'"
        return eventually(lambda: cluster[0].sql(done))[0][0]

    cluster[0].sql(f"CREATE SOURCE s (id INT PRIMARY KEY, v FLOAT8[]) FROM KAFKA ({topic.options}, envelope = 'debezium')")
    assert error_after(events, 4) is None
    cluster[0].kill()
    cluster[0].start()
    cluster.wait_ready()
    error = error_after(events[2:], 6)
    if "may stand for" in (error or ""):
        raise KnownIssue(error)
    assert error is None
