"""What a message can't say, a Kafka source is told. Until then it stops, and its error has the statement that tells it."""

# ruff: noqa: F811
import contextlib
import json
import re

import psycopg
import pytest
from harness import eventually
from harness.kafka import Registry
from harness.kafka_messages import node, read, record  # noqa: F401


@pytest.fixture
def registry():
    with contextlib.closing(Registry()) as started:
        yield started


def error_before(node, position):
    done = f"SELECT error FROM system.sources WHERE position = '{position}' OR state = 'stopped'"
    return eventually(lambda: node.sql(done))[0][0]


def follow(node, error, option):
    """Runs the statement for `option` that `error` has."""
    node.sql(re.search(rf"ALTER SOURCE \S+ SET \({option} = ('[^']*'|\w+)\)", error)[0])
    node.sql("ALTER SOURCE s RESUME")


def wrapped(payload, /, **fields):
    """As Kafka Connect writes JSON by default."""
    fields = [{"field": name} | ({"type": it} if isinstance(it, str) else it) for name, it in fields.items()]
    return {"schema": {"type": "struct", "fields": fields}, "payload": payload}


def marked(name, type="int64", **more):
    return {"type": type, "name": f"io.debezium.{name}", **more}


def event(op, before=None, after=None, **fields):
    payload = {"op": op, "before": before, "after": after}
    return wrapped(payload, after=wrapped(None, **fields)["schema"]) if fields else payload


# Units and scales


@pytest.mark.parametrize(
    ("kind", "sent", "word", "stored"),
    [
        ("TIME(3)", 45_000_000, "microseconds", "00:00:45"),
        ("TIME", 45_000, "milliseconds", "00:00:45"),
        ("TIME(3)[]", [45_000_000], "microseconds", "{00:00:45}"),
        ("TIMESTAMP", 1_700_000_000_123, "milliseconds", "2023-11-14 22:13:20.123"),
        ("TIMESTAMPTZ", 1_700_000_000, "seconds", "2023-11-14 22:13:20+00"),
        ("DATE", 86_400_000, "milliseconds", "1970-01-02"),
        ("DATE", 19782, "days", "2024-02-29"),
        ("INTERVAL", 3_600_000_000_000, "nanoseconds", "01:00:00"),
        ("DECIMAL(9, 3)", "BNI=", "scale(2)", "12.340"),
        ("NUMERIC", "BNI=", "scale(1)", "123.4"),
        ("BYTEA", "00ff", "hex", "\\x00ff"),
    ],
)
def test_without_a_schema_no_unit_or_scale_is_taken_from_a_columns_type(node, read, kind, sent, word, stored):
    events = [event("c", after={"id": 1, "v": None}), event("c", after={"id": 2, "v": sent})]
    error = read(f"id INT PRIMARY KEY, v {kind}", events, envelope="debezium", on_error="skip")
    assert "offset 1" in error and "SET (encodings = 'v " in error
    node.sql(f"ALTER SOURCE s SET (encodings = 'v {word}'); ALTER SOURCE s RESUME")
    assert error_before(node, "0:2") is None
    assert node.sql("SELECT v::TEXT FROM s ORDER BY id") == [(None,), (stored,)]


def test_one_error_names_all_that_is_to_be_declared_and_keeps_what_is(read):
    events = [event("c", after={"id": 1, "day": 1, "at": 1})]
    columns = "id INT PRIMARY KEY, day DATE, at TIMESTAMP, sent TIMESTAMPTZ, price DECIMAL(9, 2)"
    error = read(columns, events, envelope="debezium", encodings="day days")
    assert "'day days, at seconds|milliseconds|microseconds|nanoseconds, price scale(N)'" in error
    for wrong, words in ("days days", "no column"), ("at weeks", "milliseconds"), ("price base64", "scale"):
        with pytest.raises(psycopg.Error, match=words):
            read(columns, [], encodings=wrong)


@pytest.mark.parametrize(
    ("envelope", "kind", "sent", "word", "stored"),
    [
        ("upsert", "TIMESTAMP", 1_700_000_000_123, "milliseconds", "2023-11-14 22:13:20.123"),
        ("upsert", "DATE", 20240229, "text", "2024-02-29"),
        ("upsert", "DECIMAL(9, 2)", "BNI=", "scale(2)", "12.34"),
        ("upsert", "BYTEA", "AP8=", "base64", "\\x00ff"),
        ("upsert", "BYTEA", "abcd", "text", "\\x61626364"),
        ("debezium", "FLOAT8", "BNI=", "scale(2)", "12.34"),
        ("debezium", "BIGINT", "BNI=", "scale(0)", "1234"),
    ],
)
def test_no_message_is_skipped_or_misread_for_want_of_an_encoding(node, read, envelope, kind, sent, word, stored):
    message = {"id": 1, "v": sent} if envelope == "upsert" else event("c", after={"id": 1, "v": sent})
    assert "SET (encodings = 'v " in read(f"id INT PRIMARY KEY, v {kind}", [message], envelope=envelope, on_error="skip")
    node.sql(f"ALTER SOURCE s SET (encodings = 'v {word}'); ALTER SOURCE s RESUME")
    assert error_before(node, "0:1") is None
    assert node.sql("SELECT v::TEXT FROM s") == [(stored,)]


def test_a_count_in_a_column_of_text_is_skipped_and_what_says_enough_is_read(node, read):
    messages = [{"at": 1_700_000_000}, {"price": {"scale": 1, "value": "BNI="}, "doc": "[1]"}, {"price": "1234"}]
    columns = "at TIMESTAMP, price NUMERIC, doc JSONB"
    assert read(columns, messages, on_error="skip", encodings="at text, doc text") is None
    assert node.sql("SELECT price::TEXT, doc FROM s ORDER BY s.price") == [("123.4", [1]), ("1234", None)]


def test_any_column_can_be_named_in_the_statement_that_an_error_has(node, read):
    names = ["a,b", 'q"r', "it's", " x ", "Day", "order"]
    columns = ", ".join('"{}" DATE'.format(name.replace('"', '""')) for name in names)
    message = event("c", after={"id": 1} | dict.fromkeys(names, 1))
    error = read(f"id INT PRIMARY KEY, {columns}", [message], envelope="debezium")
    node.sql(re.search(r"ALTER SOURCE .*?'\)", error)[0].replace("|milliseconds", "") + "; ALTER SOURCE s RESUME")
    assert error_before(node, "0:1") is None
    assert [str(it) for it in node.sql("SELECT * FROM s")[0]] == ["1"] + ["1970-01-02"] * len(names)


@pytest.mark.parametrize("at", [1_700_000_000_123_456_789, "2023-11-14T22:13:20.123456789Z"])
def test_nanoseconds_are_rounded_only_if_that_is_asked_for(node, read, at):
    columns, messages = "at TIMESTAMPTZ, opens TIME", [{"at": at, "opens": 1_000_000_600}]
    encodings = "at nanoseconds, opens nanoseconds"
    assert "rounded to microseconds" in read(columns, messages, encodings=encodings)
    assert read(columns, messages, encodings=encodings, round="true") is None
    assert node.sql("SELECT at::TEXT, opens::TEXT FROM s") == [("2023-11-14 22:13:20.123457+00", "00:00:01.000001")]


@pytest.mark.parametrize("format", ["json", "avro"])
def test_a_count_needs_its_unit_without_the_envelope_too(node, read, registry, format):
    message, options = {"took": 123_456}, {}
    if format == "avro":
        message, options = registry.encode(record(took="long"), message), {"format": "avro", "registry": registry.url}
    assert "encodings" in read("took INTERVAL", [message], **options)
    assert read("took INTERVAL", [message], encodings="took milliseconds", **options) is None
    assert node.sql("SELECT took::TEXT FROM s") == [("00:02:03.456",)]


@pytest.mark.parametrize("envelope", ["upsert", "debezium"])
@pytest.mark.parametrize("format", ["json", "avro"])
def test_an_interval_does_not_lose_its_months_unless_that_is_asked_for(node, read, registry, format, envelope):
    def message(id, name, kind, value):
        row, options = {"id": id, "v": value}, {"id": "int32", "v": marked(f"time.{name}", kind)}
        if format == "json":
            return event("c", after=row, **options) if envelope == "debezium" else wrapped(row, **options)
        schema = record(id="int", v={"type": kind.replace("int64", "long"), "connect.name": f"io.debezium.time.{name}"})
        if envelope == "debezium":
            schema, row = record("event", op="string", after=schema), {"op": "c", "after": row}
        return registry.encode(schema, row)

    a_month = 2_629_800_000_000
    messages = [message(1, "Interval", "string", "P1Y-2M3DT0H0M-1.5S"), message(2, "MicroDuration", "int64", a_month)]
    options = {"format": "avro", "registry": registry.url} if format == "avro" else {}
    error = read("id INT PRIMARY KEY, v INTERVAL", messages, envelope=envelope, **options)
    assert "interval.handling.mode=string" in error
    follow(node, error, "encodings")
    assert error_before(node, "0:2") is None
    assert node.sql("SELECT v::TEXT FROM s ORDER BY id") == [("10 mons 3 days -00:00:01.5",), ("730:30:00",)]


# NULL arrays


@pytest.mark.parametrize(
    ("kind", "item", "is_doubted"),
    [
        ("FLOAT8[]", None, True),
        ("INT[]", None, True),
        ("TEXT[]", None, False),
        ("INT[]", {"type": "int32"}, False),
        ("INT[]", {"type": "int16"}, True),
        ("NUMERIC[]", {"type": "string"}, True),
        ("TIMESTAMP[]", marked("time.MicroTimestamp"), True),
        ("TEXT[]", {"type": "double"}, True),
        ("JSONB", {"type": "double"}, True),
    ],
)
def test_an_updates_null_is_stored_only_if_debezium_has_a_placeholder_for_that_array(node, read, kind, item, is_doubted):
    """The source need not have the row, nor the other columns."""
    fields = {"id": "int32", "v": {"type": "array", "items": item}} if item else {}
    events = [event(op, after={"id": id, "v": None}, **fields) for id, op in enumerate("rcu")]
    error = read(f"id INT PRIMARY KEY, v {kind}", events, envelope="debezium", on_error="skip")
    assert (error is not None, node.sql("SELECT count(*) FROM s")) == (is_doubted, [(3 - is_doubted,)])


@pytest.mark.parametrize(("item", "is_doubted"), [("int", False), ({"type": "int", "connect.type": "int16"}, True)])
def test_so_it_is_in_avro(read, registry, item, is_doubted):
    row = record(id="int", v=["null", {"type": "array", "items": ["null", item]}])
    schema = record("event", before=["null", row], after=["null", "row"], op="string")
    message = registry.encode(record(id="int"), {"id": 1}), registry.encode(schema, event("u", after={"id": 1, "v": None}))
    error = read("id INT PRIMARY KEY, v INT[]", [message], envelope="debezium", format="avro", registry=registry.url)
    assert "may stand for" in error if is_doubted else error is None


def test_a_null_array_is_believed_as_far_as_it_is_declared_and_the_events_agree(node, read):
    def update(old, new, is_whole=True):
        return event("u", {"id": 1, "v": old} if is_whole else None, {"id": 1, "v": new})

    events = [event("c", after={"id": 1, "v": [0.5]}), update([0.5], None), update(None, None), update(None, [0.7])]
    events += events[1:] + [update([0.7], None, is_whole=False)]
    error = read("id INT PRIMARY KEY, v FLOAT8[]", events, envelope="debezium")
    node.sql("CREATE MATERIALIZED VIEW known AS SELECT count(v) FROM s")
    assert "offset 2" in error
    follow(node, error, "replica_identity")
    error = error_before(node, "0:8")
    assert "offset 7" in error and node.sql("SELECT v FROM s") == [([0.7],)]
    follow(node, error, "short_arrays")
    assert (error_before(node, "0:8"), node.sql("SELECT * FROM known")) == (None, [(0,)])
    node.sql("DROP MATERIALIZED VIEW known")


@pytest.mark.parametrize("array", [[0.5], None])
def test_an_insertion_that_is_half_of_an_update_is_doubted_as_one(node, broker, array):
    topic = broker.topic()
    topic.send(event("c", after={"id": 1, "v": [0.5]}), event("d", before={"id": 1, "v": None}))
    topic.send(event("c", after={"id": 2, "v": array}), headers={"__debezium.oldkey": '{"id":1}'})
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, v FLOAT8[]) FROM KAFKA ({topic.options}, envelope = 'debezium')")
    assert (error_before(node, "0:3") is None) == bool(array)
    assert node.sql("SELECT * FROM s") == ([(2, array)] if array else [])


def test_a_placeholder_replaces_no_value_once_debeziums_rows_are_unwrapped(read):
    message = {"id": 1, "body": "__debezium_unavailable_value"}
    assert "REPLICA IDENTITY FULL" in read("id INT PRIMARY KEY, body TEXT", [message], envelope="upsert")


# Keys


@pytest.mark.parametrize("envelope", ["upsert", "debezium"])
@pytest.mark.parametrize(
    ("columns", "key"),
    [
        ("id TEXT PRIMARY KEY", "Struct{id=7}"),
        ("id INT PRIMARY KEY", "Struct{id=7}"),
        ("id INT PRIMARY KEY", "8"),
        ("id INT PRIMARY KEY", {"id": 8}),
        ("id INT PRIMARY KEY", {"id": None}),
        ("id INT PRIMARY KEY", {"customer": 7}),
        ("id INT PRIMARY KEY", {"id": 7, "n": 1}),
        ("id INT PRIMARY KEY", b"\xff"),
        ("id INT, n INT, PRIMARY KEY (id, n)", {"id": 7}),
        ("id INT, n INT, PRIMARY KEY (id, n)", "7"),
    ],
)
def test_a_message_whose_key_is_not_its_rows_stops_the_source(node, read, envelope, columns, key):
    row = {"id": 7, "n": 1}
    messages = [(key, event("c", after=row) if envelope == "debezium" else row), (key, None)]
    error = read(columns, messages, envelope=envelope, on_error="skip")
    assert "offset 0" in error and node.sql("SELECT * FROM s") == []
    node.sql("ALTER SOURCE s SET (on_error = 'stop')")
    follow(node, error, "message_key")
    error = error_before(node, "0:2")
    assert error is None if envelope == "debezium" else "deletes by its key" in error
    assert node.sql("SELECT id::INT FROM s") == [(7,)]


@pytest.mark.parametrize(
    ("kind", "key", "value"),
    [
        ("INT", "007", 7),
        ("NUMERIC", {"ID": 1.5}, "1.50"),
        ("UUID", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
        ("TIMESTAMPTZ", "2024-01-01T01:00:00+01:00", "2024-01-01T00:00:00Z"),
        ("DATE", {"schema": marked("time.Date", "int32"), "payload": 19782}, "2024-02-29"),
        ("TEXT", wrapped({"id": "a"}, id="string"), "a"),
    ],
)
def test_two_spellings_of_one_key_agree(node, read, kind, key, value):
    columns, messages = f"id {kind} PRIMARY KEY, n INT", [(key, {"id": value, "n": n}) for n in (1, "bad", 2)]
    assert read(columns, messages, envelope="upsert", on_error="skip") is None
    assert node.sql("SELECT n FROM s") == [(2,)]
    assert read(columns, [messages[0], (key, None)], envelope="upsert") is None
    assert node.sql("SELECT n FROM s") == []


def test_so_must_the_keys_of_csv_and_avro(read, registry):
    assert "offset 1" in read("id INT PRIMARY KEY", [("1", "1"), ("2", "3")], format="csv", envelope="upsert")
    one, two = (registry.encode(record(id="int"), {"id": id}) for id in (1, 2))
    for key in two, registry.encode("int", 2), (1).to_bytes(8):
        messages, options = [(one, one), (key, one)], {"format": "avro", "registry": registry.url, "envelope": "upsert"}
        assert "offset 1" in read("id INT PRIMARY KEY", messages, **options)


def test_a_deletion_cannot_name_a_row_by_its_own_offset(read):
    columns = "id INT, o BIGINT, PRIMARY KEY (id, o)"
    assert "offset 1" in read(columns, [("1", {}), ("1", None)], envelope="upsert", offset_column="o")


@pytest.mark.parametrize("envelope", ["none", "upsert"])
@pytest.mark.parametrize("is_paused", [False, True])
def test_a_source_that_replaces_rows_stops_when_its_topic_gains_a_partition(node, broker, envelope, is_paused):
    topic = broker.topic(partitions=2)
    topic.send(("1", {"id": 1, "n": 1}))
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, n INT) FROM KAFKA ({topic.options}, envelope = '{envelope}')")
    eventually(lambda: node.sql("SELECT * FROM s"))
    if is_paused:
        node.sql("ALTER SOURCE s PAUSE")
    topic.grow(3)
    topic.send(("1", {"id": 1, "n": 2}), partition=1)
    if is_paused:
        node.sql("ALTER SOURCE s RESUME")
    error = error_before(node, "never")
    assert "from 2 to 3 partitions" in error and node.sql("SELECT n FROM s") == [(1,)]
    follow(node, error, "partitions")
    eventually(lambda: node.sql("SELECT n FROM s") == [(2,)])


def test_messages_without_keys_have_no_order_among_several_partitions(node, broker):
    topic = broker.topic(partitions=2)
    topic.send({"id": 1})
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY) FROM KAFKA ({topic.options}, envelope = 'upsert')")
    follow(node, error_before(node, "never"), "message_key")
    eventually(lambda: node.sql("SELECT * FROM s") == [(1,)])


# Shapes and marks


@pytest.mark.parametrize("message", [{}, {"data": {"n": 1}}, wrapped({"m": 1}, m="int32")])
def test_a_message_that_gives_no_column_stops_the_source(node, read, message):
    assert "none of its keys" in read("n INT, o BIGINT", [message], offset_column="o")
    assert "none of its keys" in read("id INT PRIMARY KEY, n INT", [("1", message)], envelope="upsert")
    assert "none of its keys" in read("id INT PRIMARY KEY, n INT", [("1", event("c", after=message))], envelope="debezium")


@pytest.mark.parametrize("envelope", ["none", "upsert", "debezium"])
@pytest.mark.parametrize("format", ["json", "avro"])
def test_connects_marks_mean_the_same_in_every_format_and_envelope(node, read, registry, format, envelope):
    row = {"id": 1, "doc": '{"a": 1}', "docs": ["[1]"], "day": 19782, "at": 1_700_000_000_123, "raw": b"\0\xff"}
    marks = {"doc": ("string", "data.Json"), "day": ("long", "time.Date"), "at": ("long", "time.Timestamp")}
    if format == "avro":
        fields = {name: {"type": kind, "connect.name": f"io.debezium.{mark}"} for name, (kind, mark) in marks.items()}
        docs = {"type": "array", "items": fields["doc"]}
        schema = record(id="int", raw="bytes", docs=docs, **{name: ["null", it] for name, it in fields.items()})
        if envelope == "debezium":
            schema, row = record("event", op="string", after=schema), {"op": "c", "after": row}
        message, options = registry.encode(schema, row), {"format": "avro", "registry": registry.url}
    else:
        fields = {name: marked(mark, kind.replace("long", "int64")) for name, (kind, mark) in marks.items()}
        fields |= {"id": "int32", "raw": "bytes", "docs": {"type": "array", "items": fields["doc"]}}
        row["raw"], options = "AP8=", {}
        message = event("c", after=row, **fields) if envelope == "debezium" else wrapped(row, **fields)
    columns = "id INT PRIMARY KEY, doc JSONB, docs JSONB[], day DATE, at TIMESTAMP, raw BYTEA"
    assert read(columns, [message], envelope=envelope, **options) is None
    stored = node.sql("SELECT doc ->> 'a', docs::TEXT, day::TEXT, at::TEXT, raw FROM s")
    assert stored == [("1", "{[1]}", "2024-02-29", "2023-11-14 22:13:20.123", b"\0\xff")]


def test_connects_wrapper_may_hold_a_deletion_and_a_table_may_take_its_payload_whole(node, read):
    messages = [("1", wrapped({"n": 1}, n="int32")), ("2", wrapped({"n": 2}, n="int32")), ("1", wrapped(None, n="int32"))]
    assert read("id INT PRIMARY KEY, n INT", messages, envelope="upsert") is None
    assert node.sql("SELECT * FROM s") == [(2, 2)]
    assert read("payload JSONB", [wrapped({"n": 1}, n="int32"), wrapped({"payload": 2}, payload="int32")]) is None
    assert node.sql("SELECT payload::TEXT FROM s ORDER BY 1") == [("2",), ('{"n": 1}',)]


@pytest.mark.parametrize("deletion", ["null", wrapped(None, payload="string"), {"schema": None, "payload": None}])
def test_a_null_value_deletes_its_row_even_if_a_column_is_called_payload(node, read, deletion):
    """Debezium sends the first two, without and with schemas, once its envelope has been taken off."""
    messages = [("1", {"id": 1, "payload": "a"}), ("2", {"payload": None}), ("1", deletion)]
    assert read("id INT PRIMARY KEY, payload TEXT", messages, envelope="upsert") is None
    assert node.sql("SELECT * FROM s") == [(2, None)]


def test_json_is_read_in_a_registrys_framing_and_avro_is_named(node, read, registry):
    key, value = (b"\0\0\0\0\1" + json.dumps(it).encode() for it in ("a", {"n": 1}))
    messages = [(key, value), (key, registry.encode(record(n="int"), {"n": 2}))]
    assert "format = 'avro'" in read("id TEXT PRIMARY KEY, n INT", messages, envelope="upsert")
    assert node.sql("SELECT * FROM s") == [("a", 1)]
