"""A Kafka source stores what each message means, or stops before it."""

# ruff: noqa: F811
import contextlib
import uuid

import psycopg
import pytest
from harness import eventually
from harness.kafka import Registry
from harness.kafka_messages import node, read, record  # noqa: F401


@pytest.fixture
def registry():
    with contextlib.closing(Registry()) as started:
        yield started


def test_a_source_stops_at_a_message_that_it_cannot_read_unless_it_is_told_to_skip(node, read):
    assert "offset 1 of partition 0" in read("n INT", [{"n": 1}, {"n": "two"}, {"n": 3}])
    assert node.sql("SELECT * FROM s") == [(1,)]


def test_a_script_that_fails_has_dropped_no_source(node, broker, read):
    read("n INT", [{"n": 1}])
    with pytest.raises(psycopg.errors.ActiveSqlTransaction, match="DROP SOURCE"):
        node.sql(f"DROP SOURCE s CASCADE; CREATE SOURCE s (n BIGINNT) FROM KAFKA ({broker.topic().options})")
    assert node.sql("SELECT * FROM s") == [(1,)]
    node.sql("SET search_path = public; DROP SOURCE s;")
    assert node.sql("SELECT name FROM system.sources") == []


def test_a_running_source_takes_a_label_that_was_added_to_its_enum(node, broker):
    topic = broker.topic()
    node.sql("CREATE TYPE status AS ENUM ('new')")
    node.sql(f"CREATE SOURCE s (status status) FROM KAFKA ({topic.options}, on_error = 'skip')")
    topic.send({"status": "new"})
    eventually(lambda: node.sql("SELECT * FROM s"))
    node.sql("ALTER TYPE status ADD VALUE 'lost'")
    topic.send({"status": "lost"})
    eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE position = '0:2'"))
    assert node.sql("SELECT * FROM s ORDER BY 1") == [("new",), ("lost",)]


def test_a_column_takes_the_key_of_just_its_name_before_any_in_another_case(node, read):
    messages = [{"id": 1, "ID": "x"}, {"ID": "x", "Id": "y", "id": 2}, {"ID": 3}, {"ID": 4, "Id": 5}]
    assert 'both "ID" and "Id"' in read("id INT", messages)
    assert node.sql("SELECT * FROM s ORDER BY id") == [(1,), (2,), (3,)]


def test_a_missing_key_takes_its_columns_default_and_messages_keep_their_order(node, read):
    columns = "id INT PRIMARY KEY, n INT DEFAULT 7, seen TIMESTAMPTZ NOT NULL DEFAULT now()"
    messages = [{"id": 1, "n": 1}, {"id": 1}, {"id": 2}, {"id": "bad"}, {"id": 2, "n": None}]
    read(columns, messages, on_error="skip")
    rows = node.sql("SELECT id, n, now() - seen < '1 hour' FROM s ORDER BY id")
    assert rows == [(1, 7, True), (2, None, True)]
    assert "lacks" in read("id INT PRIMARY KEY DEFAULT 1", [({"other": 1}, {"n": 1})], envelope="upsert", message_key="other")


def test_a_key_of_one_column_may_be_in_the_format_or_plain_text(node, read):
    guid = "{3F2504E0-4F89-11D3-9A0C-0305E82C3301}"
    messages = [(guid, {"n": 1}), ("a", {"n": 2}), (' { "k": "a"}', None)]
    assert read("k TEXT PRIMARY KEY, n INT", messages, envelope="upsert") is None
    assert node.sql("SELECT * FROM s") == [(guid, 1)]


def test_a_csv_key_deletes_its_row_with_or_without_quotes(node, read):
    rows = ['"Oak, north",1', '"Elm, south",2', "Ash,3", "Fir,4"]
    deletions = [('"Oak, north"', None), ("Elm, south", None), ("Ash\r\n", None)]
    assert read("k TEXT PRIMARY KEY, n INT", rows + deletions, format="csv", envelope="upsert") is None
    assert node.sql("SELECT * FROM s") == [("Fir", 4)]


def test_an_envelope_with_deletions_refuses_a_generated_primary_key(read):
    with pytest.raises(psycopg.Error, match="generated primary key"):
        read("n INT, id TEXT GENERATED ALWAYS AS (concat('#', n)) STORED PRIMARY KEY", [], envelope="upsert")


def test_a_debezium_update_that_changes_the_primary_key_moves_its_row_or_does_nothing(node, read):
    def event(op, before, after, n=0):
        return {"customer": 7}, {
            "op": op,
            "before": before and {"id": before},
            "after": after and {"id": after, "n": n},
        }

    moves = [event("c", None, 1), event("u", 1, 2), event("u", 2, 3, "bad")]
    others = [event("c", None, 4), event("u", None, 4), event("d", 4, None), ({"customer": 7}, None)]
    read("id INT PRIMARY KEY, n INT", moves + others, envelope="debezium", message_key="other", on_error="skip")
    assert node.sql("SELECT id FROM s") == [(2,)]
    assert node.sql("SELECT position FROM system.rejected_records") == [("0:2",)]


def test_debeziums_money_is_decoded_and_its_bits_are_refused(node, read):
    event = {"op": "c", "after": {"id": 1, "price": "BNI=", "flags": "BQ=="}}
    assert read("id INT PRIMARY KEY, price MONEY", [event], envelope="debezium", encodings="price scale(2)") is None
    assert node.sql("SELECT price::TEXT FROM s") == [("12.34",)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="flags"):
        read("id INT PRIMARY KEY, flags BIT(8)", [event], envelope="debezium")


def test_debeziums_counts_are_never_read_in_another_unit(node, read):
    def event(id, name, count):
        fields = [{"field": "v", "name": f"io.debezium.time.{name}"}]
        schema = {"fields": [{"field": "after", "type": "struct", "fields": fields}]}
        return {"schema": schema, "payload": {"op": "c", "after": {"id": id, "v": count}}}

    events = [event(1, "MicroTime", -3_600_000_000), event(2, "MicroDuration", 3.6e9), event(3, "MicroDuration", 1.5)]
    assert "offset 2" in read("id INT PRIMARY KEY, v INTERVAL", events, envelope="debezium", encodings="v microseconds")
    assert node.sql("SELECT v::TEXT FROM s ORDER BY id") == [("-01:00:00",), ("01:00:00",)]


def test_a_json_string_stays_one_from_a_debezium_sink_to_a_source(node, broker):
    topic, columns = broker.topic(), "(id INT PRIMARY KEY, doc JSONB, raw BYTEA, price NUMERIC, at TIMESTAMP(3))"
    node.sql(f"""CREATE TABLE t {columns}; INSERT INTO t VALUES (1, '"12"', 'ab', 1.50, '2024-02-29 01:02:03.4')""")
    node.sql(f"CREATE SINK out FROM t INTO KAFKA ({topic.options}, envelope = 'debezium')")
    node.sql(f"CREATE SOURCE s {columns} FROM KAFKA ({topic.options}, envelope = 'debezium')")
    assert eventually(lambda: node.sql("SELECT * FROM s")) == node.sql("SELECT * FROM t")


def test_avros_numbers_and_uuids_keep_their_values(node, read, registry):
    token = str(uuid.UUID(int=5))
    tokens = {"type": "array", "items": {"type": "string", "logicalType": "uuid"}}
    cases = {
        "cut": ("NUMERIC", {"type": "bytes"}, (1234567).to_bytes(3), "12345.67"),
        "whole": ("BIGINT", "float", 2.0**31, str(2**31)),
        "wholes": ("NUMERIC[]", {"type": "array", "items": "double"}, [2.0**70, 0.1], f"{{{2**70},0.1}}"),
        "wide": ("FLOAT8", "float", 0.1, "0.10000000149011612"),
        "large": ("REAL", "float", 1e30, "1e+30"),
        "tokens": ("UUID[]", tokens, [token], f"{{{token}}}"),
        "doc": ("JSONB", {"type": "map", "values": tokens}, {'"': [token]}, f'{{"\\"": ["{token}"]}}'),
    }
    schema = record(**{name: it[1] for name, it in cases.items()})
    message = registry.encode(schema, {name: it[2] for name, it in cases.items()})
    # Nothing in Avro's encoding keeps a decimal to its precision.
    cases["cut"][1].update(logicalType="decimal", precision=5, scale=2)
    columns = ", ".join(f"{name} {it[0]}" for name, it in cases.items())
    assert read(columns, [message], format="avro", registry=registry.url) is None
    assert node.sql(f"SELECT {'::TEXT, '.join(cases)}::TEXT FROM s") == [tuple(it[3] for it in cases.values())]


def test_a_binary_key_arrives_as_its_bytes_with_or_without_avros_framing(node, read, registry):
    keys = {
        registry.encode(["null", "bytes"], b"\1\2"): b"\1\2",
        registry.encode("string", r"\x01"): rb"\x01",
        (7).to_bytes(8): (7).to_bytes(8),
    }
    messages = [(key, registry.encode(record(n="int"), {"n": n})) for n, key in enumerate(keys)]
    assert read("k BYTEA, n INT", messages, format="avro", registry=registry.url, key_column="k") is None
    assert [k for (k,) in node.sql("SELECT k FROM s ORDER BY n")] == list(keys.values())
    messages.append(((7).to_bytes(8), None))
    options = {"format": "avro", "registry": registry.url, "envelope": "upsert", "message_key": "other"}
    assert "offset 3" in read("n INT PRIMARY KEY", messages, **options)


def test_debeziums_avro_schema_gives_the_unit_of_a_time(node, read, registry):
    cases = {
        "at": ("TIMESTAMP", "Timestamp", 1_700_000_000_123, "2023-11-14 22:13:20.123"),
        "never": ("TIMESTAMP", "MicroTimestamp", 2**63 - 1, "infinity"),
        "midnight": ("TIMESTAMP", "Date", 19782, "2024-02-29 00:00:00"),
        "day": ("DATE", "Date", 19782, "2024-02-29"),
        "no_day": ("DATE", "Date", 2_146_033_979, "infinity"),
        "second_day": ("DATE", "Timestamp", 86_400_000, "1970-01-02"),
        "since_midnight": ("INTERVAL", "Time", 1000, "00:00:01"),
        "owed": ("INTERVAL", "MicroTime", -5400 * 10**6, "-01:30:00"),
        "noon": ("TIME", "NanoTime", 12 * 3600 * 10**9, "12:00:00"),
        "id": ("BIGINT PRIMARY KEY", "Timestamp", 5, "5"),
    }
    row = record(**{name: {"type": "long", "connect.name": f"io.debezium.time.{it[1]}"} for name, it in cases.items()})
    event = {"op": "c", "after": {name: it[2] for name, it in cases.items()}}
    messages = [registry.encode(record("event", op="string", after=row), event)]
    columns = ", ".join(f"{name} {it[0]}" for name, it in cases.items())
    assert read(columns, messages, format="avro", registry=registry.url, envelope="debezium") is None
    assert node.sql(f"SELECT {'::TEXT, '.join(cases)}::TEXT FROM s") == [tuple(it[3] for it in cases.values())]


@pytest.mark.parametrize("kind", ["timestamp-millis", "local-timestamp-millis"])
def test_an_avro_timestamp_fits_a_date_only_at_midnight(node, read, registry, kind):
    schema = record(day={"type": "long", "logicalType": kind})
    messages = [registry.encode(schema, {"day": ms}) for ms in (86_400_000, 86_400_001)]
    assert "time of day would be lost" in read("day DATE", messages, format="avro", registry=registry.url)
    assert node.sql("SELECT day::TEXT FROM s") == [("1970-01-02",)]


def test_an_avro_field_that_no_column_takes_does_not_reject_its_message(node, read, registry):
    spares = [
        ("null", None),
        (record("mark"), {}),
        (["null", "row"], {"id": 9, "spare": None}),
        (record("far.pair", a=record("half", n="int"), b="far.half", c="half"), {it: {"n": -1} for it in "abc"}),
        ({"type": "long", "logicalType": "timestamp-nanos"}, 1),
        ({"type": "long", "logicalType": "timestamp-millis"}, -(2**63)),
    ]
    messages = [registry.encode(record(id="int", spare=kind), {"id": 1, "spare": value}) for kind, value in spares]
    assert read("id INT", messages, format="avro", registry=registry.url) is None
    assert node.sql("SELECT * FROM s") == [(1,)] * len(spares)


def test_a_short_avro_message_cannot_stand_for_endless_values(node, read, registry):
    nulls = registry.encode(record(spare={"type": "array", "items": "null"}), {"spare": []})
    chain = registry.encode(record(spare=["null", "row"]), {"spare": None})
    messages = [nulls[:5] + b"\xfe" * 8 + b"\x7f\0", chain[:5] + b"\2" * 500_000 + b"\0", nulls[:5] + b"\3\0\0"]
    read("spare JSONB", messages, format="avro", registry=registry.url, on_error="skip")
    assert node.sql("SELECT position FROM system.rejected_records ORDER BY 1") == [("0:0",), ("0:1",)]
