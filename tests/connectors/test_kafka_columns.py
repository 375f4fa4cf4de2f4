"""A Kafka source's columns mean what those of a table from the same session do."""

import contextlib
import datetime
import zoneinfo

import psycopg
import pytest
from harness import deltrie, eventually
from harness.kafka import Registry
from harness.kafka_messages import record

ZONES = ["America/Los_Angeles", "UTC"]
GENERATED = "is_new BOOL GENERATED ALWAYS AS (at >= '2027-01-01') STORED"
TWO_STAGES = "CREATE SCHEMA shop; CREATE TYPE stage AS ENUM ('a', 'b'); CREATE TYPE shop.stage AS ENUM ('b', 'a')"


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0]


@pytest.fixture
def session(node):
    with node.connect() as connection:
        yield connection


def wait_for_rows(node, count):
    eventually(lambda: node.sql("SELECT count(*) FROM s") == [(count,)])


@pytest.mark.parametrize("zone", ZONES)
def test_its_rows_do_not_expire_early(session, broker, zone):
    topic, expiry = broker.topic(), "expires_at = 'seen + INTERVAL ''1 hour'''"
    session.execute(f"SET TimeZone = '{zone}'")
    session.execute(f"CREATE TABLE t (id INT, seen TIMESTAMP) WITH ({expiry})")
    session.execute(f"CREATE SOURCE s (id INT, seen TIMESTAMP) FROM KAFKA ({topic.options}, {expiry})")
    now = datetime.datetime.now(zoneinfo.ZoneInfo(zone)).replace(tzinfo=None)
    rows = [(1, str(now)), (2, "2000-01-01"), (3, None)]
    session.cursor().executemany("INSERT INTO t VALUES (%s, %s)", rows)
    topic.send(*({"id": id, "seen": seen} for id, seen in rows))

    def after_a_sweep(table):
        ids = [id for (id,) in session.execute(f"SELECT id FROM {table} ORDER BY 1")]
        return 3 in ids and 2 not in ids and ids

    assert eventually(lambda: after_a_sweep("t")) == [1, 3]
    assert eventually(lambda: after_a_sweep("s")) == [1, 3]


@pytest.mark.parametrize("zone", ZONES)
def test_its_generated_columns_are_those_of_a_table(session, broker, zone):
    topic, columns = broker.topic(), f"(at TIMESTAMPTZ, {GENERATED})"
    session.execute(f"SET TimeZone = '{zone}'")
    session.execute(f"CREATE TABLE t {columns}; INSERT INTO t (at) VALUES ('2027-01-01T03:00:00Z')")
    session.execute(f"CREATE SOURCE s {columns} FROM KAFKA ({topic.options})")
    topic.send({"at": "2027-01-01T03:00:00Z"})
    rows = eventually(lambda: session.execute("SELECT is_new FROM s").fetchall())
    assert rows == session.execute("SELECT is_new FROM t").fetchall() == [(zone == "UTC",)]


def test_the_times_that_it_fills_in_are_in_the_zone_that_its_table_reads_them_in(node, session, broker):
    topic = broker.topic()
    topic.send({}, timestamp=1_700_000_000_000)
    session.execute("SET TimeZone = 'Asia/Tokyo'")
    columns = "sent TIMESTAMP, seen TIMESTAMP DEFAULT now()"
    options = f"{topic.options}, time_column = 'sent'"
    session.execute(f"CREATE SOURCE s ({columns}) FROM KAFKA ({options}, expires_at = 'seen + INTERVAL ''1 hour''')")
    session.execute(f"CREATE SOURCE without_zone (sent TIMESTAMP) FROM KAFKA ({options})")
    wait_for_rows(node, 1)
    query = "SELECT sent::text, seen > now() - INTERVAL '1 hour' FROM s"
    assert session.execute(query).fetchall() == [("2023-11-15 07:13:20", True)]
    assert eventually(lambda: node.sql("SELECT sent::text FROM without_zone")) == [("2023-11-14 22:13:20",)]


def test_so_are_the_instants_of_its_messages(node, session, broker):
    topic, columns = broker.topic(), "at TIMESTAMP PRIMARY KEY, instant TIMESTAMPTZ GENERATED ALWAYS AS (at) STORED"
    stamps = ["01-01T12:00:00", "01-02T12:00:00.25Z", "01-03T12:00:00.1234567+09:00", "11-07T06:30:00Z", "01-04T12:00Z"]
    topic.send(*({"at": f"2027-{stamp}"} for stamp in stamps))
    topic.send(("2027-01-04T12:00Z", None), {"at": "2027-11-07T05:30:00Z"})
    session.execute("SET TimeZone = 'America/New_York'")
    session.execute(f"CREATE SOURCE s ({columns}) FROM KAFKA ({topic.options}, envelope = 'upsert', on_error = 'skip')")
    eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE position = '0:7'"))
    assert node.sql("SELECT at::text, instant::text FROM s ORDER BY 1") == [
        ("2027-01-01 12:00:00", "2027-01-01 17:00:00+00"),
        ("2027-01-02 07:00:00.25", "2027-01-02 12:00:00.25+00"),
        ("2027-11-07 01:30:00", "2027-11-07 06:30:00+00"),
    ]
    [(too_fine,), (twice,)] = node.sql("SELECT reason FROM system.rejected_records ORDER BY position")
    assert "round" in too_fine and "comes twice" in twice


@pytest.mark.parametrize("name", ["stage", "shop.stage"])
def test_its_types_are_found_on_the_search_path(node, session, broker, name):
    topic = broker.topic()
    topic.send({"stage": "a"}, {"stage": "b"})
    session.execute(TWO_STAGES)
    session.execute("SET search_path = shop, public")
    session.execute(f"CREATE SOURCE s (stage {name}) FROM KAFKA ({topic.options})")
    wait_for_rows(node, 2)
    assert node.sql("SELECT stage FROM public.s ORDER BY 1") == [("b",), ("a",)]


@pytest.mark.parametrize("command", ["backup", "dump"])
def test_a_copy_has_its_zone_and_its_types(start_cluster, node, session, broker, tmp_path, command):
    topic, at = broker.topic(), "2027-01-01T03:00:00Z"
    topic.send({"stage": "a", "at": at})
    session.execute(TWO_STAGES)
    session.execute("SET search_path = shop, public; SET TimeZone = 'America/Los_Angeles'")
    session.execute(f"CREATE SOURCE s (stage stage, at TIMESTAMPTZ, {GENERATED}) FROM KAFKA ({topic.options})")
    wait_for_rows(node, 1)
    copy = start_cluster("copy", nodes=1, workers=1, flags=["--copies", 1])[0]
    for step, where in [(command, node), ("restore" if command == "backup" else "load", copy)]:
        done = deltrie(step, tmp_path / "saved", "--at", where.address)
        assert done.returncode == 0, done.stderr
    if command == "backup":
        copy.sql("ALTER SOURCE s RESUME")
        topic.send({"stage": "b", "at": at})
    else:
        copy.sql(f"INSERT INTO s (stage, at) VALUES ('b', '{at}')")
    wait_for_rows(copy, 2)
    assert copy.sql("SELECT stage, is_new FROM s ORDER BY 1") == [("b", False), ("a", False)]


def test_it_passes_on_the_warnings_of_its_table(session, broker):
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute("SET unenforced_constraints = accept")
    session.execute(f"CREATE SOURCE s (n INT CHECK (is_prime(n))) FROM KAFKA ({broker.topic().options})")
    assert ["is not enforced" in notice for notice in notices] == [True]


def test_a_sequence_is_refused_where_a_message_could_need_it(node, broker):
    for columns, options in [
        ("id SERIAL, n INT", ""),
        ("id INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n INT", ""),
        ("id SERIAL, n INT PRIMARY KEY", ", envelope = 'upsert'"),
    ]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match='a sequence for column "id"'):
            node.sql(f"CREATE SOURCE s ({columns}) FROM KAFKA ({broker.topic().options}{options})")
    for options, message in [
        ("envelope = 'debezium'", {"op": "c", "after": {"id": 0, "n": 7}}),
        ("envelope = 'upsert'", ("0", {"n": 7})),
        ("format = 'csv'", "0,7"),
        ("offset_column = 'id'", {"n": 7}),
    ]:
        topic = broker.topic()
        topic.send(message)
        node.sql(f"CREATE SOURCE s (id BIGSERIAL PRIMARY KEY, n INT) FROM KAFKA ({topic.options}, {options})")
        assert eventually(lambda: node.sql("SELECT * FROM s")) == [(0, 7)]
        node.sql("DROP SOURCE s")


@pytest.mark.parametrize("mode", ["connect", "isostring", "isostring with no schema"])
def test_a_timestamp_that_debezium_writes_as_an_instant_keeps_its_reading(node, broker, mode):
    """`mode` is Debezium's `time.precision.mode`."""
    topic = broker.topic()
    options = f"{topic.options}, envelope = 'debezium', expires_at = 'at + INTERVAL ''100 years'''"
    with contextlib.closing(Registry()) as registry, node.connect() as session:
        if mode == "connect":
            at = {"type": "long", "logicalType": "timestamp-millis"}
            at["connect.name"] = "org.apache.kafka.connect.data.Timestamp"
            schema = record("event", op="string", after=record(id="int", at=at))
            topic.send(registry.encode(schema, {"op": "c", "after": {"id": 1, "at": 1_700_000_000_000}}))
            options += f", format = 'avro', registry = '{registry.url}'"
        else:
            at = {"field": "at", "type": "string", "name": "io.debezium.time.IsoTimestamp"}
            after = {"field": "after", "type": "struct", "fields": [{"field": "id", "type": "int32"}, at]}
            event = {"op": "c", "after": {"id": 1, "at": "2023-11-14T22:13:20Z"}}
            topic.send({"schema": {"type": "struct", "fields": [after]}, "payload": event} if mode == "isostring" else event)
        session.execute("SET TimeZone = 'America/New_York'")
        session.execute(f"CREATE SOURCE s (id INT PRIMARY KEY, at TIMESTAMP) FROM KAFKA ({options})")
        assert eventually(lambda: node.sql("SELECT at::text FROM s")) == [("2023-11-14 22:13:20",)]
