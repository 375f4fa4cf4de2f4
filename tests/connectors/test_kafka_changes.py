"""A Kafka source's table can be altered, it can start anywhere, and a sink can leave out its snapshot or its retractions."""

# ruff: noqa: F811
import contextlib
import datetime
import decimal
import json

import psycopg
import pytest
from harness import eventually
from harness.commands import run
from harness.kafka import Registry
from harness.kafka_messages import node, read, record  # noqa: F401
from harness.sinks import failure, wait_delivered


def rows_once(node, count, query="SELECT * FROM s ORDER BY 1"):
    return eventually(lambda: len(rows := node.sql(query)) >= count and rows)


def test_a_new_column_is_filled_from_then_on_and_rows_and_views_stay(node, broker):
    topic = broker.topic()
    topic.send({"id": 1, "late": 1})
    node.sql(f"CREATE SOURCE s (id INT) FROM KAFKA ({topic.options})")
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM s")
    rows_once(node, 1)
    node.sql("ALTER TABLE s ADD late INT DEFAULT 7")
    topic.send({"id": 2, "late": 2}, {"id": 3})
    assert rows_once(node, 3) == [(1, 7), (2, 2), (3, 7)]
    assert node.sql("SELECT * FROM total") == [(6,)]
    node.sql("DROP MATERIALIZED VIEW total")
    for refused in ["INSERT INTO s VALUES (4)", "TRUNCATE s", "ALTER TABLE rejected_records.s ADD x INT"]:
        with pytest.raises(psycopg.errors.WrongObjectType, match="only source"):
            node.sql(refused)


def test_a_renamed_column_keeps_its_options_and_its_old_key_through_a_restart_and_a_backup(
    start_cluster, broker, tmp_path
):
    cluster, topic = start_cluster(nodes=1, flags=["--copies", 1]), broker.topic()
    options = f"{topic.options}, offset_column = 'place', encodings = 'day days, gone days', time_column = 'sent'"
    cluster[0].sql(f"CREATE SOURCE s (place BIGINT, gone DATE, sent BIGINT, day DATE) FROM KAFKA ({options})")
    topic.send({"day": 0})
    rows_once(cluster[0], 1)
    for action in ["RENAME day TO \"Due, on\"", "RENAME place TO at", "DROP gone, DROP sent", "RENAME TO t"]:
        cluster[0].sql(f"ALTER TABLE s {action}")
    cluster.restart_all()
    topic.send({"day": 1}, {"Due, on": 2, "day": 9})
    expected = [(number, datetime.date(1970, 1, 1 + number)) for number in range(4)]
    assert rows_once(cluster[0], 3, "SELECT * FROM t ORDER BY 1") == expected[:3]
    for there, back in [("dump", "load"), ("backup", "restore")]:
        copy = start_cluster(there, nodes=1, flags=["--copies", 1])[0]
        run(there, tmp_path / f"{there}-files", cluster[0])
        run(back, tmp_path / f"{there}-files", copy)
        assert copy.sql("SELECT * FROM t ORDER BY 1") == expected[:3]
    topic.send({"day": 3})
    copy.sql("ALTER SOURCE s RESUME")
    assert rows_once(copy, 4, "SELECT * FROM t ORDER BY 1") == expected


def test_a_column_that_takes_a_former_name_takes_its_key(node, broker):
    topic = broker.topic()
    node.sql(f"CREATE SOURCE s (id INT, a INT) FROM KAFKA ({topic.options})")
    node.sql("ALTER TABLE s RENAME a TO b; ALTER TABLE s ADD a INT")
    topic.send({"id": 1, "a": 5})
    assert rows_once(node, 1) == [(1, None, 5)]


@pytest.mark.parametrize(
    ("action", "why"),
    [
        ("DROP CONSTRAINT s_pkey", "needs a primary key"),
        ("ALTER place TYPE TEXT", "offset_column must be a BIGINT"),
        ("ADD number SERIAL", "a sequence"),
        ("DROP note", "source in CSV"),
    ],
)
def test_a_change_that_the_source_could_not_follow_is_refused(node, broker, action, why):
    options = f"{broker.topic().options}, format = 'csv', envelope = 'upsert', offset_column = 'place'"
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, note TEXT, place BIGINT) FROM KAFKA ({options})")
    with pytest.raises(psycopg.Error, match=why):
        node.sql(f"ALTER TABLE s {action}")


def test_csv_may_lack_only_the_fields_that_were_added(node, broker):
    topic = broker.topic()
    node.sql(f"CREATE SOURCE s (id INT, a INT) FROM KAFKA ({topic.options}, format = 'csv', on_error = 'skip')")
    node.sql("ALTER TABLE s ADD b INT DEFAULT 7")
    topic.send("1", "2,2", "3,3,3")
    assert rows_once(node, 2) == [(2, 2, 7), (3, 3, 3)]


@pytest.mark.parametrize(
    ("start", "first"),
    [
        ("start_offset = 1", [1, 2, 11]),
        ("start_offset = '0:2 1:0'", [2, 10, 11]),
        ("start_offset = 'latest'", []),
        ("start_time = '1970-01-01 01:00:01.5+01'", [2]),
    ],
)
def test_it_starts_where_it_is_told_to_and_at_the_beginning_of_a_new_partition(node, broker, start, first):
    topic = broker.topic(2)
    for id in [0, 1, 2, 10, 11]:
        topic.send({"id": id}, partition=id // 10, timestamp=1 + 1000 * (id % 10))
    node.sql(f"CREATE SOURCE s (id INT) FROM KAFKA ({topic.options}, {start})")
    topic.grow(3)
    for partition in range(3):
        eventually(lambda p=partition: p in topic.producer().list_topics(topic.name).topics[topic.name].partitions)
        topic.send({"id": 100 + partition}, partition=partition)
    eventually(lambda: node.sql("SELECT count(*) FROM s WHERE id >= 100") == [(3,)])
    assert node.sql("SELECT id FROM s WHERE id < 100 ORDER BY 1") == [(id,) for id in first]
    assert node.sql("CHECK SOURCE s") == []
    with pytest.raises(psycopg.Error, match="start can't be changed"):
        node.sql("ALTER SOURCE s SET (start_offset = 'earliest')")


def test_a_start_that_can_not_be_kept_is_refused(node, broker):
    topic = broker.topic(2)
    for start, why in [
        ("start_offset = 1", "can be read from 0 to 0"),
        ("start_offset = '0:0'", "partitions from 0 to 1"),
        ("start_offset = 'soon'", "earliest, latest"),
        ("start_time = '2020-01-01'", "with its zone"),
        ("start_time = '2999-01-01 00:00Z'", "in the future"),
    ]:
        with pytest.raises(psycopg.errors.InvalidParameterValue, match=why):
            node.sql(f"CREATE SOURCE s (id INT) FROM KAFKA ({topic.options}, {start})")


def test_a_column_can_have_the_whole_message_or_its_headers(node, read, broker):
    assert read("raw BYTEA", [b"\0\xff", "null"], value_column="raw") is None
    assert sorted(node.sql("SELECT * FROM s")) == [(b"\0\xff",), (b"null",)]
    assert read("id INT, whole JSONB", [{"id": 1, "x": [2]}, {"x": 3}], value_column="whole") is None
    assert node.sql("SELECT * FROM s ORDER BY 1") == [(1, {"id": 1, "x": [2]}), (None, {"x": 3})]
    node.sql("DROP SOURCE s")
    topic = broker.topic()
    node.sql(f"CREATE SOURCE s (id INT) FROM KAFKA ({topic.options})")
    node.sql("ALTER TABLE s ADD headers JSONB")
    node.sql("ALTER SOURCE s SET (headers_column = 'headers')")
    topic.send({"id": 1}, headers=[("a", "old"), ("a", 'é"'), ("none", None), ("bytes", b"\xff\0")])
    topic.send({"id": 2})
    assert rows_once(node, 2) == [(1, {"a": 'é"', "none": None, "bytes": "\\xff00"}), (2, {})]


def test_it_takes_its_columns_and_its_key_from_the_registry(node, broker):
    price = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}
    day, tags = {"type": "int", "connect.name": "io.debezium.time.Date"}, {"type": "array", "items": "string"}
    row = record(id="long", Note=["null", "string"], price=price, day=day, tags=tags, at=record("point", x="int"))
    event, key = record("event", op="string", after=["null", row]), record("key", id="long")
    values = {"id": 1, "Note": "a", "price": decimal.Decimal("1.50"), "day": 1, "tags": ["x"], "at": {"x": 2}}
    with contextlib.closing(Registry()) as registry:
        topic = broker.topic()
        options = f"format = 'avro', registry = '{registry.url}', envelope = 'debezium', offset_column = 'place'"
        create = f"CREATE SOURCE s FROM KAFKA ({topic.options}, {options})"
        with pytest.raises(psycopg.errors.UndefinedObject, match=f"{topic.name}-value"):
            node.sql(create)
        registry.subjects = {f"{topic.name}-value": event, f"{topic.name}-key": key}
        node.sql(create)
        topic.send(*[(registry.encode(key, {"id": 1}), registry.encode(event, {"op": "c", "after": values}))] * 2)
        query = 'SELECT id, "Note", price, day, tags, at FROM s WHERE place = 1'
        assert rows_once(node, 1, query) == [(1, "a", values["price"], datetime.date(1970, 1, 2), ["x"], {"x": 2})]
        assert node.sql("SELECT count(*) FROM s") == [(1,)]


def wrapped(payload, *fields, name="row"):
    return {"schema": {"type": "struct", "name": name, "fields": list(fields)}, "payload": payload}


# Each column, its schema and a value as Debezium 3.7.1 gives them, the last two for `now()` and `gen_random_uuid()`.
DEFAULTED = [
    ("INT", {"type": "int32", "default": 7}, 8),
    ("TEXT", {"type": "string", "default": "new"}, "old"),
    (
        "TIMESTAMPTZ",
        {"type": "string", "name": "io.debezium.time.ZonedTimestamp", "default": "1970-01-01T00:00:00.000000Z"},
        "2027-01-10T12:16:50.040705Z",
    ),
    (
        "UUID",
        {"type": "string", "name": "io.debezium.data.Uuid", "default": "00000000-0000-0000-0000-000000000000"},
        "be8e058a-7a55-426e-a14b-201a4482e229",
    ),
]


@pytest.mark.parametrize(("kind", "schema", "other"), DEFAULTED)
@pytest.mark.parametrize("envelope", ["none", "debezium"])
def test_only_a_value_that_connect_may_have_sent_for_null_needs_a_declaration(node, read, kind, schema, other, envelope):
    def message(id, value, optional=True):
        row, fields = {"id": id, "v": value}, [{"type": "int32", "field": "id"}, schema | {"field": "v", "optional": optional}]
        after = {"type": "struct", "field": "after", "optional": True, "fields": fields}
        return wrapped(row, *fields) if envelope == "none" else wrapped({"op": "c", "after": row}, after)

    columns, default = f"id INT PRIMARY KEY, v {kind}", schema["default"]
    messages = [message(1, other), message(2, None), message(3, default, optional=False), message(4, default)]
    assert "SET (keeps_nulls = true)" in read(columns, messages, envelope=envelope, on_error="skip")
    assert node.sql("SELECT id FROM s ORDER BY id") == [(1,), (2,), (3,)]
    node.sql("ALTER SOURCE s SET (keeps_nulls = true)")
    node.sql("ALTER SOURCE s RESUME")
    assert rows_once(node, 4, "SELECT id FROM s ORDER BY id") == [(1,), (2,), (3,), (4,)]
    assert read(f"{columns} NOT NULL", messages[3:], envelope=envelope) is None


def test_a_default_in_avro_is_doubted_too(read):
    day = {"type": "int", "logicalType": "date", "connect.default": 0}
    schema = record(n=[{"type": "int", "connect.default": 7}, "null"], day=[day, "null"])
    with contextlib.closing(Registry()) as registry:
        options = {"format": "avro", "registry": registry.url}
        for n, day, is_doubted in [(8, None, False), (7, None, True), (None, datetime.date(1970, 1, 1), True)]:
            messages = [registry.encode(schema, {"n": n, "day": day})]
            assert ("keeps_nulls" in (read("n INT, day DATE", messages, **options) or "")) == is_doubted
            assert read("n INT, day DATE", messages, keeps_nulls="true", **options) is None


def test_an_event_without_a_schema_needs_a_declaration_for_a_default_and_none_for_a_document(node, read):
    event = {"op": "c", "after": {"id": 1, "n": 7, "doc": '{"a": 1}'}, "source": {"connector": "postgresql"}}
    assert read("id INT PRIMARY KEY, n INT NOT NULL", [event], envelope="debezium") is None
    error = read("id INT PRIMARY KEY, n INT, doc JSONB", [event], envelope="debezium", on_error="skip")
    assert "SET (keeps_nulls = true)" in error and node.sql("TABLE s") == []
    assert read("id INT PRIMARY KEY, n INT, doc JSONB", [event], envelope="debezium", keeps_nulls="true") is None
    assert node.sql("SELECT * FROM s") == [(1, 7, {"a": 1})]


def test_a_string_that_may_hold_a_document_needs_a_declaration(node, read):
    messages = [{"doc": "plain"}, {"doc": '{"a": 1}'}]
    assert "SET (encodings = 'doc text')" in read("doc JSONB", messages, on_error="skip")
    assert node.sql("SELECT * FROM s") == [("plain",)]
    for encoding, stored in [("text", {"a": 1}), ("json", '{"a": 1}')]:
        assert read("doc JSONB", messages[1:], encodings=f"doc {encoding}") is None
        assert node.sql("SELECT * FROM s") == [(stored,)]


def test_a_null_array_in_a_row_that_debezium_has_unwrapped_needs_a_declaration(node, read):
    field = {"type": "array", "items": {"type": "boolean"}, "optional": True, "field": "flags"}
    message = wrapped({"flags": None}, field, name="shop.public.t.Value")
    assert "replica_identity = 'full'" in read("flags BOOL[]", [message])
    assert read("flags BOOL[]", [message], replica_identity="full") is None


def test_a_sink_can_skip_its_snapshot(node, broker):
    topic = broker.topic()
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
    node.sql(f"CREATE SINK out FROM t INTO KAFKA ({topic.options}, envelope = 'debezium', snapshot = false)")
    node.sql("UPDATE t SET n = 3 WHERE id = 2")
    wait_delivered(node)
    assert [(it["op"], it["before"]["n"], it["after"]["n"]) for it in topic.values()] == [("u", 2, 3)]
    with pytest.raises(psycopg.Error, match="can't be changed"):
        node.sql("ALTER SINK out SET (snapshot = true)")


def test_a_sink_that_only_appends_stops_at_a_retraction_unless_it_is_told_to_skip_those(node, broker):
    topic = broker.topic()
    node.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (1)")
    node.sql(f"CREATE SINK out FROM t INTO KAFKA ({topic.options}, envelope = 'append')")
    wait_delivered(node)
    node.sql("UPDATE t SET n = 2")
    assert "a row was retracted" in failure(node, "out")
    eventually(lambda: node.sql("SELECT state FROM system.sinks") == [("stopped",)])
    assert topic.values() == [{"n": 1}] * 2
    node.sql("ALTER SINK out SET (on_retraction = 'skip'); ALTER SINK out RESUME")
    wait_delivered(node)
    assert [json.loads(it.value())["n"] for it in topic.messages()] == [1, 1, 2, 2]
