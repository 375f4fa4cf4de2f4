"""Writing, reading and subscribing over Arrow Flight."""

import datetime as dt
import itertools
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.flight as flight
import pytest
from harness import Producer, Subscriber, expect_status, read, rows_of
from harness.noise import field


@pytest.fixture
def counters(db):
    """A table, and a function that gives each row's count."""
    db.execute("CREATE TABLE t (a INTEGER NOT NULL)")
    return lambda: dict(db.execute("SELECT a, count(*) FROM t GROUP BY a").fetchall())


def test_a_thousand_batches_sent_ahead_are_answered_in_order(cluster, counters):
    with Producer(cluster[0], "t") as producer:
        assert producer.last_saved() == {"seq": 0}
        for seq in range(1, 1025):
            producer.send(seq, {"a": [seq % 2]})
        acks = [producer.ack() for _ in range(1024)]
        assert [(ack["seq"], ack["duplicate"]) for ack in acks] == [(seq, False) for seq in range(1, 1025)]
        assert [ack["time"] for ack in acks] == sorted(ack["time"] for ack in acks)
        assert producer.last_saved() == {"seq": 1024, "time": acks[-1]["time"]}
    with Producer(cluster[1], "t", producer.name) as again:
        assert again.write(1, {"a": [1]}) == acks[0] | {"duplicate": True}
    assert counters() == {0: 512, 1: 512}


def test_batches_left_unanswered_when_a_producer_stops_writing_are_still_answered(cluster, counters):
    with Producer(cluster[0], "t") as producer:
        for seq in range(1, 51):
            producer.send(seq, {"a": [1]})
        producer.writer.done_writing()
        assert [producer.ack()["seq"] for _ in range(50)] == list(range(1, 51))
    assert counters() == {1: 50}


def test_a_batch_sent_again_in_any_encoding_has_no_effect_but_an_equal_new_one_has(cluster, counters):
    with Producer(cluster[0], "t") as producer:
        first = producer.write(1, {"a": pa.array([7], pa.int32())})
    with Producer(cluster[2], "t", producer.name) as again:
        batch = {"a": pa.array([7], pa.int8()), "_diff": [1]}
        assert again.write(1, batch) == first | {"duplicate": True}
        assert again.write(2, batch)["duplicate"] is False
        assert again.write(3, pa.record_batch(batch).slice(0, 0))["seq"] == 3
    assert counters() == {7: 2}


@pytest.mark.parametrize(("seq", "value"), [(4, 4), (2, 9), (2, 2**40), (0, 1)], ids=["gap", "other", "bad", "zero"])
def test_a_number_out_of_sequence_is_refused_with_the_next_one(cluster, counters, seq, value):
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"a": [1]}), producer.write(2, {"a": [2]})
        with expect_status("FAILED_PRECONDITION", "number 3"):
            producer.write(seq, {"a": [value]})
    assert counters() == {1: 1, 2: 1}


@pytest.mark.parametrize(
    ("batch", "words"),
    [
        ({"a": [1], "b": [1]}, ['"b"']),
        ({"_diff": [1]}, ['"a"']),
        ({"a": ["1"]}, ['"a"']),
        ({"a": [1.5]}, ['"a"']),
        ({"a": [1, 1, 3_000_000_000]}, ['"a"', "row"]),
        ({"a": [1, None]}, ['"a"', "row"]),
        ({"a": [1], "_diff": pa.array([None], pa.int64())}, ["_diff"]),
    ],
    ids=["unknown column", "missing column", "text", "fraction", "too wide", "null", "null count"],
)
def test_a_bad_batch_is_refused_whole_and_its_number_stays_free(cluster, counters, batch, words):
    with Producer(cluster[0], "t") as producer, expect_status("INVALID_ARGUMENT", *words):
        producer.write(1, batch)
    with Producer(cluster[0], "t", producer.name) as again:
        assert again.write(1, {"a": [5]})["duplicate"] is False
    assert counters() == {5: 1}


def test_batches_before_a_bad_one_are_saved_and_none_after_it(cluster, counters):
    with Producer(cluster[0], "t") as producer:
        with expect_status("INVALID_ARGUMENT", "number 3"):
            for seq, value in enumerate([1, 2, None, 4], start=1):
                producer.send(seq, {"a": pa.array([value], pa.int32())})
            for seq in itertools.count(1):
                assert producer.ack()["seq"] == seq
        assert producer.last_saved()["seq"] == 2
    assert counters() == {1: 1, 2: 1}


def test_a_batch_of_64_mib_is_taken_and_a_larger_one_is_refused(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT NOT NULL)")
    rows = (64 << 20) // 8
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"a": np.arange(rows) % 1000})
    for extra in (rows // 100, rows):
        with Producer(cluster[0], "t", producer.name) as again, expect_status("INVALID_ARGUMENT", "64 MiB"):
            again.write(2, {"a": np.zeros(rows + extra, np.int64)})
    assert db.execute("SELECT count(*) FROM t").fetchone() == (rows,)


def test_a_newer_stream_ends_an_older_one_on_another_node(cluster, counters):
    with Producer(cluster[0], "t") as older, Producer(cluster[1], "t", older.name) as newer:
        older.write(1, {"a": [1]})
        newer.write(2, {"a": [2]})
        with expect_status("ABORTED"):
            older.write(3, {"a": [3]})
    assert counters() == {1: 1, 2: 1}


def test_what_does_not_exist_or_makes_no_sense_is_named(cluster, counters):
    with Producer(cluster[0], "missing") as producer, expect_status("NOT_FOUND", "missing"):
        producer.write(1, {"a": [1]})
    with Producer(cluster[0], "t") as producer, expect_status("INVALID_ARGUMENT", "seq"):
        producer.write("one", {"a": [1]})
    with expect_status("NOT_FOUND", "missing"):
        read(cluster[0], "SELECT * FROM missing")
    with expect_status("INVALID_ARGUMENT", "SELECT"):
        read(cluster[0], "DROP TABLE t")
    with expect_status("INVALID_ARGUMENT", "asof"):
        read(cluster[0], "SELECT 1", asof=5)
    with expect_status("INVALID_ARGUMENT", "ticket"):
        cluster[0].flight().do_get(flight.Ticket(b"SELECT 1")).read_all()
    with expect_status("INVALID_ARGUMENT"), Subscriber(cluster[0], "SELECT count(*) FROM t") as subscriber:
        subscriber.next()
    with expect_status("INVALID_ARGUMENT", "AS OF"), Subscriber(cluster[0], "SELECT * FROM t AS OF 1") as subscriber:
        subscriber.next()


def test_arrow_types_that_convert_without_loss_come_back_as_natural_twins(cluster, db):
    db.execute("CREATE TABLE t (s TEXT, n DECIMAL(12, 2), ts TIMESTAMP, tz TIMESTAMPTZ, d DATE, f DOUBLE PRECISION)")
    moment = dt.datetime(2027, 1, 4, 9, 30)
    row = ("depot", Decimal("1.50"), moment, moment.replace(tzinfo=dt.UTC), moment.date(), 0.5)
    texts = [pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())]
    for text, unit, codec in zip(texts, ["s", "ms", "ns"], [None, "lz4", "zstd"]):
        types = [
            text,
            pa.decimal128(3, 2),
            pa.timestamp(unit),
            pa.timestamp(unit, "Asia/Tokyo"),
            pa.date64(),
            pa.float32(),
        ]
        columns = {
            name: pa.array([value], type) for name, value, type in zip(["s", "n", "ts", "tz", "d", "f"], row, types)
        }
        options = flight.FlightCallOptions(write_options=pa.ipc.IpcWriteOptions(compression=codec))
        with Producer(cluster[0], "t", options=options) as producer:
            producer.write(1, dict(reversed(columns.items())))
    table = read(cluster[1], "SELECT * FROM t")[1]
    assert rows_of(table) == [row] * 3
    assert table.schema.types == [
        pa.string(), pa.decimal128(12, 2), pa.timestamp("us"), pa.timestamp("us", "UTC"), pa.date32(), pa.float64(),
    ]  # fmt: skip
    with Producer(cluster[0], "t") as producer, expect_status("INVALID_ARGUMENT", '"ts"'):
        producer.write(1, columns | {"ts": pa.array([1], pa.timestamp("ns"))})


@pytest.mark.parametrize(
    ("column", "fits", "does_not"),
    [
        ("DECIMAL(5, 2)[]", "{1.23}", ["{1.239}"]),
        ("DECIMAL(5, 2)[]", "{1.23}", pa.array(["{1.239}"]).dictionary_encode()),
        ("DECIMAL(5, 2)[]", "{1.23}", pa.array(["{1.239}"], pa.large_string())),
        ("DECIMAL(5, 2)[]", "{1.23}", pa.array(["{1.239}"], pa.string_view())),
        ("DATE[]", "{2024-01-01}", ['{"2024-01-01 10:00"}']),
        ("DATE", dt.date(2024, 1, 1), pa.array([43_200_000]).view(pa.date64())),
        ("BIGINT", 648, pa.array([1], pa.int8()).cast(pa.bool8())),
    ],
)
def test_a_value_that_would_lose_a_part_or_its_meaning_is_refused(cluster, db, column, fits, does_not):
    db.execute(f"CREATE TABLE t (a {column})")
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"a": [fits]})
    with Producer(cluster[0], "t") as producer, expect_status("INVALID_ARGUMENT", '"a"'):
        producer.write(1, {"a": does_not})
    assert db.execute("SELECT a::text FROM t").fetchall() == [(str(fits),)]


def test_a_long_answer_is_all_of_one_time(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT NOT NULL)")
    with Producer(cluster[0], "t") as producer:
        written = producer.write(1, {"a": np.arange(2_000_000)})["time"]
        reader = cluster[1].flight().do_get(flight.Ticket(b'{"sql": "SELECT * FROM t"}'))
        first = reader.read_chunk().data
        later = producer.write(2, {"a": np.arange(2_000_000)})["time"]
    assert written <= int(reader.schema.metadata[b"time"]) < later
    assert first.num_rows + reader.read_all().num_rows == 2_000_000


def test_an_answer_that_fails_part_way_ends_in_an_error(cluster):
    with expect_status("INVALID_ARGUMENT", "division by zero"):
        read(cluster[0], "SELECT 1 / (a - 900000) FROM generate_series(1, 1000000) AS s (a)")


def test_a_subscription_gives_a_snapshot_then_changes_and_resumes_on_another_node(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER, b TEXT) WITH (retain = '1 minute')")
    db.execute("INSERT INTO t VALUES (1, 'x'), (1, 'y'), (9, 'x')")
    query = "SELECT a FROM t WHERE a < 5"
    with Producer(cluster[0], "t") as producer:
        with Subscriber(cluster[1], query) as first, Subscriber(cluster[1], query, snapshot=False) as changes_only:
            assert first.next() == {(1,): 2}
            time = producer.write(1, {"a": [1, 1, 2], "b": ["x", "z", "x"], "_diff": [-1, 1, 1]})["time"]
            assert first.through(time) == {(1,): 2, (2,): 1}
            assert changes_only.through(time) == {(2,): 1}
        time = producer.write(2, {"a": [3], "b": ["x"], "_diff": [1]})["time"]
    with Subscriber(cluster[2], query, after=first.time) as resumed:
        assert resumed.through(time) == {(3,): 1}


def test_a_subscriber_that_only_lost_its_connection_can_resume_seconds_later(cluster, db, counters):
    with Subscriber(cluster[0], "SELECT a FROM t") as first:
        first.next()
    db.execute("INSERT INTO t (a) VALUES (7)")
    with Subscriber(cluster[1], "SELECT a FROM t", snapshot=False) as clock:
        clock.through(first.time + 6_000)
    with Subscriber(cluster[2], "SELECT a FROM t", after=first.time) as resumed:
        assert resumed.through(clock.time) == {(7,): 1}


def test_an_idle_subscription_keeps_completing_times(cluster, counters):
    with Subscriber(cluster[0], "SELECT * FROM t") as subscriber:
        assert [subscriber.next() for _ in range(5)] == [{}] * 5


def test_dropping_a_view_spares_the_subscribers_of_another_with_the_same_definition(cluster, db):
    db.execute("CREATE TABLE t (a INTEGER)")
    for view in ("doomed", "twin"):
        db.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT a, count(*) AS n FROM t GROUP BY a")
    with Subscriber(cluster[1], "SELECT * FROM doomed") as doomed, Subscriber(cluster[1], "SELECT * FROM twin") as twin:
        doomed.next(), twin.next()
        db.execute("DROP MATERIALIZED VIEW doomed")
        with expect_status("NOT_FOUND"):
            doomed.through(2**62)
        with Producer(cluster[2], "t") as producer:
            twin.through(producer.write(1, {"a": [1]})["time"])


def test_dropping_a_table_ends_its_subscriptions_and_its_producers(cluster, db, counters):
    with Subscriber(cluster[1], "SELECT * FROM t") as subscriber, Producer(cluster[2], "t") as producer:
        producer.write(1, {"a": [1]})
        db.execute("DROP TABLE t")
        with expect_status("NOT_FOUND"):
            producer.write(2, {"a": [2]})
        with expect_status("NOT_FOUND"):
            subscriber.through(2**62)


def test_arrows_own_client_can_read_the_answers_of_flight_sql(cluster, counters):
    """Unlike ADBC's driver, it needs each answer to repeat the descriptor."""

    def ask(client, statement):
        kind = field(1, b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery")
        descriptor = flight.FlightDescriptor.for_command(kind + field(2, field(1, statement.encode())))
        info = client.get_flight_info(descriptor)
        assert info.descriptor == descriptor
        return [rows_of(client.do_get(endpoint.ticket).read_all()) for endpoint in info.endpoints]

    with cluster[0].flight() as client:
        assert ask(client, "INSERT INTO t VALUES (7)") == []
        assert ask(client, "SELECT a FROM t") == [[(7,)]]
