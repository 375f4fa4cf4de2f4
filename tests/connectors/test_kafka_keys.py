"""A message's key decides its partition and what compaction keeps. Neither may cost a source or a sink a row."""

# ruff: noqa: F811
import collections
import json
import re

import psycopg
import pytest
from harness import eventually
from harness.kafka_messages import node, read  # noqa: F401

COMPACTED = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"}
UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
SPELLINGS = [
    ("CITEXT", "Ada", "ada"),
    ("NUMERIC", "1.50", "1.5"),
    ("UUID", UUID.upper(), UUID),
    ("TIMESTAMPTZ", "2024-01-01 01:00:00+01", "2024-01-01 00:00:00+00"),
]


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


@pytest.mark.parametrize(("kind", "old", "new"), SPELLINGS)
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
    has_read_all(node, topic)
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


def send_by_hash(topic, version):
    """Sends 40 keys, each to the partition that the producer chooses."""
    producer = topic.producer()
    eventually(lambda: len(producer.list_topics(topic.name, timeout=30).topics[topic.name].partitions) == topic.partitions)
    for id in range(40):
        producer.produce(topic.name, json.dumps({"id": id, "version": version}), str(id))
    assert producer.flush(60) == 0


VERSIONS = "id INT PRIMARY KEY, version INT"


def has_only(node, version):
    comes_to_have(node, [(40,)], f"count(*) FILTER (WHERE version = {version})")


def has_read_all(node, topic):
    def messages_read():
        position = node.sql("SELECT position FROM system.sources")[0][0] or ""
        return sum(int(offset) for offset in re.findall(r":(\d+)", position))

    sent = len(topic.messages())
    eventually(lambda: messages_read() == sent)


@pytest.mark.parametrize("partitions", [1, 2])
def test_a_new_source_is_refused_keys_that_have_moved(node, broker, partitions):
    topic, upsert = broker.topic(partitions), "envelope = 'upsert'"
    send_by_hash(topic, 1)
    topic.grow(3)
    ends = collections.Counter(message.partition() for message in topic.messages())
    send_by_hash(topic, 2)
    with pytest.raises(psycopg.errors.DataException, match="(?s)order is not known.*resend = true.*start_offset"):
        create(node, topic, VERSIONS, upsert)
    create(node, topic, VERSIONS, f"{upsert}, start_offset = '0:{ends[0]} 1:{ends[1]} 2:0'")
    has_only(node, 2)
    create(node, topic, VERSIONS, f"{upsert}, resend = true")
    has_read_all(node, topic)
    send_by_hash(topic, 3)
    has_only(node, 3)


def test_a_source_that_was_behind_when_keys_moved_does_not_take_the_new_number_on_trust(node, broker):
    topic = broker.topic(2)
    create(node, topic, VERSIONS, "envelope = 'upsert', resend = true")
    node.sql("ALTER SOURCE s PAUSE")
    send_by_hash(topic, 1)
    topic.grow(3)
    send_by_hash(topic, 2)
    with pytest.raises(psycopg.errors.DataException, match="order is not known"):
        node.sql("ALTER SOURCE s SET (partitions = 3)")
    node.sql("ALTER SOURCE s SET (partitions = 3, resend = true)")
    node.sql("ALTER SOURCE s RESUME")
    has_read_all(node, topic)
    send_by_hash(topic, 3)
    has_only(node, 3)

    topic.grow(5)
    send_by_hash(topic, 4)
    assert "from 3 to 5" in why_stopped(node)
    node.sql("ALTER SOURCE s SET (partitions = 5)")
    node.sql("ALTER SOURCE s RESUME")
    has_only(node, 4)
