"""A message's key decides its partition and what compaction keeps. Neither may cost a source or a sink a row."""

# ruff: noqa: F811
import psycopg
import pytest
from harness import eventually
from harness.kafka_messages import node, read  # noqa: F401

COMPACTED = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"}


def create(node, topic, columns, options):
    node.sql("DROP SOURCE IF EXISTS s")
    node.sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({topic.options}, {options})")


def why_stopped(node):
    return eventually(lambda: node.sql("SELECT error FROM system.sources WHERE state = 'stopped'"))[0][0]


def comes_to_have(node, rows, columns="*"):
    eventually(lambda: node.sql(f"SELECT {columns} FROM s ORDER BY 1") == rows, what=f"the rows {rows}")


@pytest.mark.parametrize("key", ["7", {"id": 7}])
@pytest.mark.parametrize("value", [{"id": None, "customer": 7}, {"customer": 7}])
def test_a_key_that_is_declared_as_something_else_never_names_a_row(node, read, key, value):
    messages = [("3", {"id": 7, "customer": 3}), (key, value)]
    error = read("id INT PRIMARY KEY, customer INT", messages, envelope="upsert", message_key="other")
    assert "lacks the primary key" in error
    assert node.sql("TABLE s") == [(7, 3)]


def test_a_source_with_other_keys_stops_where_compaction_has_left_only_a_tombstone(node, broker):
    topic, shard = broker.topic(1, COMPACTED), "__dbz__physicalTableIdentifier"
    one, two = ({"id": id, shard: "east"} for id in (1, 2))
    create(node, topic, "id INT PRIMARY KEY", "envelope = 'debezium', message_key = 'other'")
    topic.send((one, {"op": "c", "after": {"id": 1}}), (two, {"op": "c", "after": {"id": 2}}))
    comes_to_have(node, [(1,), (2,)])
    node.sql("ALTER SOURCE s PAUSE")
    topic.send((one, {"op": "d", "before": {"id": 1}}), (one, None))

    def is_compacted():
        topic.send((two, {"op": "u", "after": {"id": 2}}))
        return all(event["op"] != "d" for event in topic.values() if event)

    eventually(is_compacted, what="compaction")
    node.sql("ALTER SOURCE s RESUME")
    assert "columns of the messages' keys as its primary key" in why_stopped(node)
    create(node, topic, f'id INT, "{shard}" TEXT, PRIMARY KEY (id, "{shard}")', "envelope = 'debezium'")
    comes_to_have(node, [(2, "east")])


@pytest.mark.parametrize(("kind", "old", "new"), [("CITEXT", "Ada", "ada"), ("NUMERIC", "1.50", "1.5")])
def test_a_key_that_two_partitions_may_spell_apart_stops_the_source(node, broker, kind, old, new):
    topic, upsert = broker.topic(2), "envelope = 'upsert'"
    create(node, topic, f"id {kind} PRIMARY KEY", upsert)
    topic.send(({"id": new}, {"id": new}), partition=1)
    comes_to_have(node, [(new,)], "id::text")
    topic.send(({"id": old}, None), partition=0)
    error = why_stopped(node)
    assert '"id" as TEXT' in error and "SET (one_spelling = true)" in error
    comes_to_have(node, [(new,)], "id::text")

    node.sql("ALTER SOURCE s SET (one_spelling = true)")
    node.sql("ALTER SOURCE s RESUME")
    comes_to_have(node, [])
    create(node, topic, "id TEXT PRIMARY KEY", upsert)
    eventually(lambda: sorted((node.sql("SELECT position FROM system.sources")[0][0] or "").replace(",", "").split()) == ["0:1", "1:1"])
    comes_to_have(node, [(new,)])


def test_one_partition_orders_all_spellings(node, read):
    messages = [("Ada", {"id": "Ada"}), ("Ada", None), ("ADA", {"id": "ADA"})]
    assert read("id CITEXT PRIMARY KEY", messages, envelope="upsert") is None
    assert node.sql("SELECT id::text FROM s") == [("ADA",)]


def test_a_sink_of_signed_changes_is_refused_a_compacted_topic(node, broker):
    node.sql("CREATE TABLE stock (depot INT PRIMARY KEY, grams INT)")
    create = f"CREATE SINK feed FROM stock INTO KAFKA ({broker.topic(1, COMPACTED).options}, key = 'depot'{{}})"
    with pytest.raises(psycopg.Error, match="compacted, so the sink needs envelope = 'upsert'"):
        node.sql(create.format(""))
    node.sql(create.format(", envelope = 'upsert'"))
    node.sql("DROP SINK feed")
    node.sql("DROP TABLE stock")
