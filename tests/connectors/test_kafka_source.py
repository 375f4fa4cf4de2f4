"""A Kafka source reads each committed message once, in every format, and says what it can't read."""

import contextlib
import datetime
import json
import random
import subprocess
import threading
import time
import uuid
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest
from confluent_kafka.admin import AdminClient, ScramCredentialInfo, ScramMechanism, UserScramCredentialUpsertion
from harness import Ports, eventually, require
from harness.kafka import Broker, Registry
from harness.network import Network, in_namespace

DEBEZIUM = Path(__file__).parents[1] / "debezium"
UTC = datetime.UTC
# What the captured messages don't say without their schemas.
DECLARED = """, short_arrays = true, keeps_nulls = true,
    encodings = 'price scale(2), day days, placed microseconds, seen milliseconds, opens microseconds, photo base64'"""


@pytest.fixture
def node(start_cluster):
    return start_cluster()[0]


def expect_rows(node, query, rows):
    with contextlib.suppress(AssertionError):
        eventually(lambda: node.sql(query) == rows, 30)
    assert node.sql(query) == rows, node.sql("SELECT * FROM system.sources")


def stopped(node):
    return eventually(lambda: node.sql("SELECT error FROM system.sources WHERE state = 'stopped'"))[0][0]


def test_json_is_matched_by_name_and_what_cannot_be_read_is_kept_with_its_reason(node, broker):
    topic = broker.topic()
    bad = [
        b"{",
        b"[1]",
        b"\xff",
        None,
        b'{"n": "x"}',
        b'{"n": 3000000000}',
        b'{"n": null}',
        b'{"n": 1, "price": 0.125}',
    ]
    topic.send(
        ("k", '{"price": 12345678901234567890.12, "n": 1, "userId": "é\\n", "other": {"deep": [1]}}'),
        *bad,
        {"n": "2", "at": "2024-02-29T10:30:00+01:00", "tags": ["a,b", None], "doc": {"a": "b"}},
        timestamp=1_700_000_000_123,
    )
    columns = "n INT NOT NULL, price DECIMAL(30, 2), userid TEXT, at TIMESTAMPTZ, tags TEXT[], doc JSONB"
    node.sql(f"""
        CREATE SOURCE s ({columns}, k TEXT, p INT, o BIGINT, t TIMESTAMPTZ) FROM KAFKA ({topic.options}, format = 'json',
            key_column = 'k', partition_column = 'p', offset_column = 'o', time_column = 't', on_error = 'skip')""")
    sent = datetime.datetime.fromtimestamp(1_700_000_000.123, UTC)
    at = datetime.datetime(2024, 2, 29, 9, 30, tzinfo=UTC)
    first = (1, Decimal("12345678901234567890.12"), "é\n", None, None, None, "k", 0, 0, sent)
    expect_rows(
        node, "SELECT * FROM s ORDER BY n", [first, (2, None, None, at, ["a,b", None], {"a": "b"}, None, 0, 9, sent)]
    )
    rejected = node.sql("SELECT position, bytes, reason FROM system.rejected_records ORDER BY position")
    assert [row[:2] for row in rejected] == [(f"0:{offset}", it or b"") for offset, it in enumerate(bad, 1)]
    for (*_, reason), word in zip(rejected, ["JSON", "JSON", "UTF-8", "empty", "x", "3000000000", "NULL", "rounded"]):
        assert word in reason
    expect_rows(node, "SELECT state, position, lag_ms, error FROM system.sources", [("running", "0:10", 0, None)])


def test_csv_tells_null_from_empty_text(node, broker):
    topic = broker.topic()
    topic.send('1;"a;""b""\nc"\r\n', '2;""', "3;", "4", "5;a\n6;b", '7;"open')
    options = f"{topic.options}, format = 'csv', delimiter = ';', on_error = 'skip'"
    node.sql(f"CREATE SOURCE s (n INT, t TEXT) FROM KAFKA ({options})")
    expect_rows(node, "SELECT * FROM s ORDER BY n", [(1, 'a;"b"\nc'), (2, ""), (3, None)])
    assert node.sql("SELECT count(*) FROM system.rejected_records") == [(3,)]


def test_an_upsert_replaces_and_deletes_by_key_and_stops_at_a_message_that_it_cannot_read(node, broker):
    topic = broker.topic()
    topic.send(("a", {"n": 1}), ('"b"', {"n": 2}), ({"k": "c"}, {"n": 3}), {"k": "d", "n": 4}, ("a", {"n": 5}))
    topic.send(("b", None), ({"k": "d"}, b""), ("e", {"n": "six"}), ("f", {"n": 7}))
    node.sql(
        f"CREATE SOURCE s (k TEXT PRIMARY KEY, n INT NOT NULL) FROM KAFKA ({topic.options}, format = 'json', envelope = 'upsert')"
    )
    assert "offset 7 of partition 0" in stopped(node)
    assert node.sql("SELECT * FROM s ORDER BY k") == [("a", 5), ("c", 3)]
    node.sql("ALTER SOURCE s SET (on_error = 'skip')")
    node.sql("ALTER SOURCE s RESUME")
    expect_rows(node, "SELECT * FROM s ORDER BY k", [("a", 5), ("c", 3), ("f", 7)])


@pytest.mark.parametrize("has_schemas", [True, False])
def test_real_messages_of_debezium_give_the_rows_that_their_statements_did(node, broker, has_schemas):
    topic = broker.topic()
    messages = [json.loads(line) for line in (DEBEZIUM / "messages.jsonl").read_text().splitlines()]
    if not has_schemas:
        messages = [[part and json.loads(part)["payload"] for part in message] for message in messages]
    # Debezium may send any stretch twice.
    topic.send(*map(tuple, messages[:6] + messages[3:]))
    table = (DEBEZIUM / "table.sql").read_text().strip("; \n")
    for statement in [
        table,
        *((DEBEZIUM / "before.sql").read_text() + (DEBEZIUM / "changes.sql").read_text()).split(";\n")[:-1],
    ]:
        node.sql(statement)
    columns = table.removeprefix("CREATE TABLE orders")
    options = f"{topic.options}, envelope = 'debezium'{'' if has_schemas else DECLARED}"
    node.sql(f"CREATE SOURCE s {columns} FROM KAFKA ({options})")
    expect_rows(node, "SELECT * FROM s ORDER BY id", node.sql("SELECT * FROM orders ORDER BY id"))
    topic.send({"op": "u", "after": {"id": 2, "note": "__debezium_unavailable_value"}})
    assert "REPLICA IDENTITY FULL" in stopped(node)


@pytest.mark.parametrize("has_schemas", [True, False])
def test_debeziums_odd_values_arrive_exactly_and_its_placeholders_never_do(node, broker, has_schemas):
    topic, events, encodings = broker.topic(), [], []
    words = {"Date": "days", "Time": "milliseconds", "Timestamp": "milliseconds"}
    words |= dict.fromkeys(["MicroTime", "MicroTimestamp", "MicroDuration"], "microseconds")
    edges = [json.loads(line) for line in (DEBEZIUM / "edges.jsonl").read_text().splitlines()]
    columns = f"(id INT PRIMARY KEY, {', '.join(f'v{n} {kind}' for n, (kind, *_) in enumerate(edges))})"
    node.sql(f"CREATE TABLE expected {columns}")
    for n, (_, value, event) in enumerate(edges):
        field = event["schema"]["fields"][0]["fields"][1]
        field["field"], item = f"v{n}", field.get("items", field)
        mark = item.get("name", "").rpartition(".")[2]
        word = f"scale({item['parameters']['scale']})" if mark == "Decimal" else "base64" * (item["type"] == "bytes")
        if (word := words.get(mark, word)) and (not has_schemas or mark == "MicroDuration"):
            encodings.append(f"v{n} {word}")
        event["payload"]["after"] = {"id": n, f"v{n}": event["payload"]["after"]["v"]}
        events.append(event if has_schemas else event["payload"])
        if "_agg" not in value:
            node.sql(f"INSERT INTO expected (id, v{n}) VALUES ({n}, {value})")
    topic.send(*events)
    options = f"{topic.options}, envelope = 'debezium', on_error = 'skip', encodings = '{', '.join(encodings)}'"
    options += "" if has_schemas else ", keeps_nulls = true"
    node.sql(f"CREATE SOURCE s {columns} FROM KAFKA ({options})")
    expect_rows(node, f"SELECT position LIKE '0:{len(edges)}' FROM system.sources", [(True,)])
    reasons = [reason for (reason,) in node.sql("SELECT reason FROM system.rejected_records")]
    assert all("REPLICA IDENTITY FULL" in reason for reason in reasons), reasons
    texts = f"SELECT id, concat({', '.join(f'v{n}::TEXT' for n in range(len(edges)))})"
    assert node.sql(f"{texts} FROM s ORDER BY id") == node.sql(f"{texts} FROM expected ORDER BY id")


def test_only_a_schema_that_the_registry_lacks_for_now_rejects_a_message(node, broker):
    topic, schema = broker.topic(), {"type": "record", "name": "r", "fields": [{"name": "n", "type": "int"}]}
    create = (
        f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options}, format = 'avro', registry = '{{}}', on_error = 'skip')"
    )
    with contextlib.closing(Registry()) as registry:
        with pytest.raises(psycopg.Error, match="not a schema registry"):
            node.sql(create.format(f"{registry.url}/wrong"))
        node.sql(create.format(registry.url))
        topic.send(b"\0\0\0\0\1 by chance")
        expect_rows(node, "SELECT count(*) FROM system.rejected_records", [(1,)])
        topic.send(registry.encode(schema, {"n": 7}))
        expect_rows(node, "SELECT * FROM s", [(7,)])


def test_avros_logical_types_arrive_exactly_or_not_at_all(node, broker):
    def logical(kind, of="long", **more):
        return {"type": of, "logicalType": kind, **more}

    cases = [
        ("DATE", logical("date", "int"), -1, "1969-12-31"),
        ("TIME", logical("time-millis", "int"), 1001, "00:00:01.001"),
        ("TIME", logical("time-micros"), 1001, "00:00:00.001001"),
        ("TIMESTAMPTZ", logical("timestamp-millis"), -1, "1969-12-31 23:59:59.999+00"),
        ("TIMESTAMPTZ", logical("timestamp-nanos"), 1000, "1970-01-01 00:00:00.000001+00"),
        ("TIMESTAMPTZ", logical("timestamp-nanos"), 1001, None),
        ("TIMESTAMP", logical("local-timestamp-millis"), 1, "1970-01-01 00:00:00.001"),
        ("TIMESTAMP", logical("local-timestamp-micros"), 1, "1970-01-01 00:00:00.000001"),
        ("INTERVAL", logical("duration", "fixed", name="f", size=12), b"\2\0\0\0" * 3, "2 mons 2 days 00:00:00.002"),
        ("NUMERIC", logical("decimal", "fixed", name="f", size=30, precision=60, scale=1), Decimal("-1.5"), "-1.5"),
        ("UUID", logical("uuid", "fixed", name="f", size=16), bytes(16), str(uuid.UUID(int=0))),
        ("BYTEA", {"type": "fixed", "name": "f", "size": 16}, bytes(16), "\\x" + "00" * 16),
        ("BIGINT", logical("unheard-of"), 2**63 - 1, str(2**63 - 1)),
        ("REAL", "float", 0.1, "0.1"),
        ("INT", ["int", "null"], 1, "1"),
        ("TEXT", ["int", "null", "string"], None, ""),
    ]
    topic, columns = broker.topic(), ", ".join(f"v{n} {kind}" for n, (kind, *_) in enumerate(cases))
    with contextlib.closing(Registry()) as registry:
        for n, (_, schema, value, _) in enumerate(cases):
            fields = [{"name": "id", "type": "int"}, {"name": f"v{n}", "type": schema}]
            cases[n] += (registry.encode({"type": "record", "name": "r", "fields": fields}, {"id": n, f"v{n}": value}),)
        topic.send(*(message for *_, message in cases))
        options = f"{topic.options}, format = 'avro', registry = '{registry.url}', on_error = 'skip'"
        node.sql(f"CREATE SOURCE s (id INT, {columns}) FROM KAFKA ({options})")
        expect_rows(node, f"SELECT position LIKE '0:{len(cases)}' FROM system.sources", [(True,)])
    rows = node.sql(f"SELECT id, concat({', '.join(f'v{n}::TEXT' for n in range(len(cases)))}) FROM s ORDER BY id")
    expected = [(n, text) for n, (*_, text, _) in enumerate(cases) if text is not None]
    assert rows == expected, node.sql("SELECT position, reason FROM system.rejected_records")


def test_avro_is_read_by_each_writers_schema_and_waits_for_a_registry_that_is_down(node, broker):
    def record(**fields):
        return {"type": "record", "name": "r", "fields": [{"name": name, "type": it} for name, it in fields.items()]}

    old = record(
        x=["null", "double"],
        price={"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 2},
        at={"type": "long", "logicalType": "timestamp-micros"},
        raw="bytes",
        token={"type": "string", "logicalType": "uuid"},
        mood={"type": "enum", "name": "mood", "symbols": ["calm", "cross"]},
        other=["null", "int", "string", {"type": "map", "values": "long"}],
    )
    new = record(x="int", tags={"type": "array", "items": "string"})
    at, token = datetime.datetime(2024, 1, 2, 3, 4, 5, 6, UTC), uuid.uuid4()
    values = {
        "x": float("inf"),
        "price": Decimal("-123456789012345678.90"),
        "at": at,
        "raw": b"\0\xff",
        "token": token,
        "mood": "cross",
    }
    topic = broker.topic()
    with contextlib.closing(Registry()) as registry:
        key = {name: registry.encode("string", name) for name in "abc"}
        whole = registry.encode(old, values | {"other": {"a": 1}})
        bad = [whole[:-3], whole + b"\1", b"\0\0\0\0\x63", b"plain"]
        topic.send((key["a"], whole), *((key["c"], value) for value in bad), (key["b"], whole), (key["b"], None))
        node.sql(f"""
            CREATE SOURCE s (k TEXT PRIMARY KEY, x FLOAT8, price DECIMAL(20, 2), at TIMESTAMPTZ, raw BYTEA, token UUID, mood TEXT, tags TEXT[])
            FROM KAFKA ({topic.options}, format = 'avro', registry = '{registry.url}', envelope = 'upsert', on_error = 'skip')""")
        first = ("a", *values.values(), None)
        expect_rows(node, "SELECT * FROM s", [first])
        registry.is_down = True
        topic.send((key["c"], registry.encode(new, {"x": 1, "tags": ["t"]})))
        eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE error LIKE '%registry%'"))
        registry.is_down = False
        expect_rows(node, "SELECT * FROM s ORDER BY k", [first, ("c", 1, None, None, None, None, None, ["t"])])
    assert node.sql("SELECT bytes FROM system.rejected_records ORDER BY position") == [(value,) for value in bad]


@pytest.mark.parametrize("format", ["json", "csv", "avro", "debezium"])
def test_every_damaged_message_gives_a_row_or_is_rejected(node, broker, format):
    with contextlib.closing(Registry()) as registry:
        fields = {
            "id": "long",
            "note": "string",
            "tags": {"type": "array", "items": "string"},
            "extra": {"type": "map", "values": ["null", "double", "bytes"]},
        }
        fields |= {
            "day": {"type": "int", "logicalType": "date"},
            "placed": {"type": "long", "logicalType": "timestamp-millis"},
        }
        fields |= {"price": {"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 2}}
        schema = {"type": "record", "name": "r", "fields": [{"name": name, "type": it} for name, it in fields.items()]}
        row = {
            "id": 1,
            "note": "é",
            "tags": ["a", "b"],
            "extra": {"a": 1.5, "b": None},
            "day": 19782,
            "placed": 1709202600123,
        }
        event = json.loads(json.loads((DEBEZIUM / "messages.jsonl").read_text().splitlines()[0])[1])["payload"]
        whole, options = {
            "json": (
                json.dumps(row | {"day": "2024-02-29", "placed": "2024-02-29T10:30:00", "price": 1.5}).encode(),
                "",
            ),
            "csv": (
                b'1,"a""b",t,1.5,2,3,2024-02-29,2024-02-29 10:30,,,08:15,\\x00,,{},"{a,b}",{1}',
                ", format = 'csv'",
            ),
            "avro": (
                registry.encode(schema, row | {"price": Decimal("1.50")}),
                f", format = 'avro', registry = '{registry.url}'",
            ),
            "debezium": (
                json.dumps({"op": "c", "after": event["after"]}).encode(),
                f", envelope = 'debezium'{DECLARED}",
            ),
        }[format]
        draw, messages = random.Random(format), [whole]
        for _ in range(900):
            at, noise = (
                draw.randrange(len(whole)),
                draw.choice([draw.randbytes(1), b"", b"9" * 15, b"\xfe" * 8 + b"\x7f"]),
            )
            messages.append(whole[:at] + noise + whole[at + draw.randrange(3) :])
        topic = broker.topic()
        topic.send(*messages)
        columns = (
            (DEBEZIUM / "table.sql")
            .read_text()
            .strip("; \n)")
            .removeprefix("CREATE TABLE orders")
            .replace(" PRIMARY KEY", "")
        )
        options = f"{topic.options}, offset_column = 'o', on_error = 'skip' {options}"
        node.sql(f"CREATE SOURCE s {columns}, o BIGINT PRIMARY KEY) FROM KAFKA ({options})")
        expect_rows(node, "SELECT position FROM system.sources", [("0:901",)])
    kept = [offset for (offset,) in node.sql("SELECT o FROM s")]
    rejected = [int(position[2:]) for (position,) in node.sql("SELECT position FROM system.rejected_records")]
    assert 0 in kept and sorted(kept + rejected) == list(range(901))


def test_new_partitions_are_noticed_and_messages_that_were_deleted_unread_are_an_error(node, broker):
    topic = broker.topic()
    topic.send({"n": 0}, {"n": 1})
    topic.delete_before(1)
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options}, format = 'json')")
    expect_rows(node, "SELECT * FROM s", [(1,)])
    topic.grow(5)
    for partition in range(1, 5):
        topic.send({"n": 1 + partition}, partition=partition)
    expect_rows(node, "SELECT sum(n) FROM s", [(15,)])
    node.sql("ALTER SOURCE s PAUSE")
    expect_rows(node, "SELECT state FROM system.sources", [("paused",)])
    time.sleep(2)
    topic.send({"n": 100}, {"n": 200}, {"n": 400})
    topic.delete_before(4)
    node.sql("ALTER SOURCE s RESUME")
    assert "offsets 2 to 3 of partition 0" in stopped(node)
    node.sql("ALTER SOURCE s SET (on_gap = 'skip')")
    node.sql("ALTER SOURCE s RESUME")
    expect_rows(node, "SELECT sum(n) FROM s", [(415,)])
    assert node.sql("SELECT position FROM system.rejected_records") == [("0:2",)]


def test_mistakes_fail_at_create_and_say_what_to_do(node, broker, request):
    topic, unused = broker.topic(), Ports(1)
    request.addfinalizer(unused.close)
    for columns, options, words in [
        ("n INT", f"brokers = '{broker.address}', topic = 'absent', format = 'json'", "does not exist"),
        ("n INT", f"brokers = '127.0.0.1:{unused.first}', topic = 'a', format = 'json'", "refused"),
        ("n INT", f"{topic.options}, format = 'xml'", "json"),
        ("n INT", f"{topic.options}, format = 'avro'", "registry"),
        ("n INT", f"{topic.options}, format = 'json', envelope = 'upsert'", "primary key"),
        ("n INT", f"{topic.options}, format = 'json', offset_column = 'n'", "BIGINT"),
        ("n INT", f"{topic.options}, format = 'json', topics = 'x'", "topics"),
    ]:
        with pytest.raises(psycopg.Error, match=words):
            node.sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({options})")
    assert node.sql("SELECT * FROM system.sources") == []


def test_tls_and_sasl_are_used_and_a_wrong_password_or_certificate_is_named(node, own_broker, tmp_path):
    topic, admin, port = own_broker.topic(), AdminClient(own_broker.settings), own_broker.ports.first + 2
    topic.send({"n": 1})
    scram = UserScramCredentialUpsertion(
        "reader", ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), b"open sesame"
    )
    admin.alter_user_scram_credentials([scram])["reader"].result(30)
    require("openssl")
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=kafka -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*request.split(), "-out", "ca.pem", "-keyout", "key"], cwd=tmp_path, check=True, capture_output=True
    )
    certificate, key = ((tmp_path / name).read_text() for name in ["ca.pem", "key"])
    (tmp_path / "both.pem").write_text(key + certificate)
    own_broker.stop()
    own_broker.server.settings["listeners"] += f",SASL_SSL://127.0.0.1:{port}"
    own_broker.server.settings |= {
        "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL",
        "ssl.keystore.type": "PEM",
        "ssl.keystore.location": tmp_path / "both.pem",
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": tmp_path / "ca.pem",
        "sasl.enabled.mechanisms": "PLAIN,SCRAM-SHA-512",
        "listener.name.sasl_ssl.ssl.client.auth": "required",
        "listener.name.sasl_ssl.plain.sasl.jaas.config": (
            'org.apache.kafka.common.security.plain.PlainLoginModule required user_reader="open sesame";'
        ),
        "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config": (
            "org.apache.kafka.common.security.scram.ScramLoginModule required;"
        ),
    }
    own_broker.start()
    start = f"CREATE SOURCE s (n INT) FROM KAFKA (brokers = '127.0.0.1:{port}', topic = '{topic.name}', user = 'reader'"
    start += f", tls_certificate = '{certificate}', tls_secret_key = '{key}'"
    with pytest.raises(psycopg.Error, match="Invalid username or password") as refusal:
        node.sql(f"{start}, password = 'barley', tls_ca = '{certificate}')")
    assert "barley" not in str(refusal.value)
    with pytest.raises(psycopg.Error, match="certificate"):
        node.sql(f"{start}, password = 'open sesame')")
    node.sql("CREATE SECRET word AS 'open sesame'")
    for mechanism in "", ", sasl = 'scram-sha-512'":
        node.sql(f"{start}, password = SECRET word, tls_ca = '{certificate}'{mechanism})")
        expect_rows(node, "SELECT * FROM s", [(1,)])
        node.sql("DROP SOURCE s")
    without_certificate = start.partition(", tls_certificate")[0] + f", password = SECRET word, tls_ca = '{certificate}')"
    with pytest.raises(psycopg.Error, match="Kafka failed"):
        node.sql(without_certificate)
    own_broker.stop()
    own_broker.server.settings["listener.name.sasl_ssl.ssl.client.auth"] = "none"
    own_broker.start()
    node.sql(without_certificate)
    expect_rows(node, "SELECT * FROM s", [(1,)])
    assert "sesame" not in node.log()


def test_a_broker_that_is_down_shows_as_an_error_and_is_read_again_later(node, own_broker):
    topic = own_broker.topic()
    topic.send({"n": 1})
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options}, format = 'json')")
    expect_rows(node, "SELECT * FROM s", [(1,)])
    own_broker.stop()
    eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE error IS NOT NULL AND lag_ms > 0"))
    own_broker.start()
    topic.send({"n": 2})
    expect_rows(node, "SELECT * FROM s ORDER BY n", [(1,), (2,)])


@pytest.mark.parametrize("envelope", ["none", "debezium"])
@in_namespace
def test_each_partition_shows_a_growing_prefix_of_what_was_committed_while_nodes_fail(
    start_cluster, request, tmp_path, envelope
):
    insertion = json.loads(json.loads((DEBEZIUM / "messages.jsonl").read_text().splitlines()[-1])[1])["payload"]
    size = 50

    def message(n):
        return json.dumps({"id": n} if envelope == "none" else insertion | {"after": insertion["after"] | {"id": n}})

    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    with contextlib.closing(Broker(tmp_path / "broker", host="10.0.0.254")) as broker:
        topic = broker.topic(partitions=6)
        columns = "id BIGINT, p INT" if envelope == "none" else "id BIGINT, p INT, PRIMARY KEY (id, p)"
        options = f"{topic.options}, format = 'json', envelope = '{envelope}', partition_column = 'p'"
        cluster[0].sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({options})")
        cluster[0].sql(
            "CREATE MATERIALIZED VIEW v AS SELECT p, count(*) AS rows, sum(id) AS total, max(id) AS last FROM s GROUP BY p"
        )
        done, committed, seen = threading.Event(), [0], dict.fromkeys(range(6), 0)

        def produce():
            while not done.is_set():
                producer = topic.producer(transactional=True)
                for is_kept in [True] * 5 + [False]:
                    producer.begin_transaction()
                    for n in range(committed[0] + 1, committed[0] + size + 1):
                        for partition in seen:
                            producer.produce(topic.name, message(n if is_kept else -n), partition=partition)
                    producer.flush(30)
                    (producer.commit_transaction if is_kept else producer.abort_transaction)(30)
                    committed[0] += size * is_kept
                    time.sleep(0.02)

        def watch(node, until):
            def has_come():
                for partition, rows, total, last in node.sql("SELECT * FROM v"):
                    assert seen[partition] <= rows == last and total == rows * (rows + 1) // 2
                    seen[partition] = rows
                return min(seen.values()) >= until

            eventually(has_come, what=f"message {until} of every partition")

        producing = threading.Thread(target=produce)
        producing.start()
        try:
            watch(cluster[0], 2 * size)
            for victim, fault, repair in [
                (cluster[0], cluster[0].kill, cluster[0].start),
                (cluster[1], cluster[1].pause, cluster[1].resume),
                (
                    cluster[2],
                    lambda: network.cut(cluster.nodes[2:], cluster.nodes[:2]),
                    lambda: network.heal(cluster.nodes),
                ),
            ]:
                survivor = next(node for node in cluster.nodes if node is not victim)
                fault()
                watch(survivor, committed[0] + 10 * size)
                repair()
                cluster.wait_whole()
                watch(victim, committed[0] + 2 * size)
            cluster.restart_all()
        finally:
            done.set()
            producing.join()
        watch(cluster[0], committed[0])
        assert set(seen.values()) == {committed[0]}
