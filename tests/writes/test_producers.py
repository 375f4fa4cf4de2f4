"""A batch is a duplicate only if its rows are in its table, and a producer is forgotten only when it is dropped."""

import struct
import time

import pyarrow as pa
import pyarrow.parquet
import pytest
from harness import Producer, deltrie, expect_status
from psycopg import errors


def send(node, name, seq, batch):
    with Producer(node, "t", name) as producer:
        return producer.write(seq, batch)


def test_a_batch_of_a_dropped_table_is_no_duplicate_in_a_new_one_of_that_name(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT)")
    send(cluster[0], "rebuilt", 1, {"a": [1]})
    db.execute("DROP TABLE t; CREATE TABLE t (a BIGINT)")
    with expect_status("FAILED_PRECONDITION", "expected number 2"):
        send(cluster[1], "rebuilt", 1, {"a": [1]})
    assert not send(cluster[1], "rebuilt", 2, {"a": [1]})["duplicate"]
    assert db.execute("SELECT * FROM t").fetchall() == [(1,)]


def test_what_lies_under_a_null_is_no_part_of_a_batch(cluster, db):
    def delete(hidden):
        number = pa.Array.from_buffers(pa.int64(), 1, [pa.py_buffer(b"\0"), pa.py_buffer(struct.pack("<q", hidden))])
        buffers = [b"\0", struct.pack("<ii", 0, hidden), b"x" * hidden]
        text = pa.Array.from_buffers(pa.string(), 1, [pa.py_buffer(buffer) for buffer in buffers])
        return {"k": [1], "n": number, "s": text, "_diff": [-1]}

    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT NOT NULL, s VARCHAR(2) NOT NULL)")
    assert [send(cluster[0], "hidden", 1, delete(hidden))["duplicate"] for hidden in (1, 5)] == [False, True]


def test_a_batch_that_shares_32_bits_of_its_hash_with_the_first_is_no_duplicate(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT)")
    send(cluster[0], "collides", 1, {"a": [0]})
    # To add a CRC's polynomial to a value does not change that CRC. This is CRC-32C's.
    with expect_status("FAILED_PRECONDITION", "expected number 2"):
        send(cluster[0], "collides", 1, {"a": [0x105EC76F1]})


@pytest.mark.parametrize(
    ("column", "kind", "first", "other"),
    [
        ("TIMESTAMP", pa.timestamp("ns"), 1000, 1001),
        ("TIME", pa.time64("ns"), 1000, 1001),
        ("INTERVAL", pa.duration("ns"), 1000, 1001),
        ("DATE", pa.date64(), 0, 43_200_000),
    ],
    ids=str,
)
def test_every_part_of_a_value_tells_a_batch_from_the_first(cluster, db, column, kind, first, other):
    def batch(value):
        return {"a": pa.array([value]).view(kind)}

    db.execute(f"CREATE TABLE t (a {column})")
    assert [send(cluster[0], column, 1, batch(first))["duplicate"] for _ in range(2)] == [False, True]
    with expect_status("FAILED_PRECONDITION", "expected number 2"):
        send(cluster[0], column, 1, batch(other))


def test_a_dropped_producer_loses_its_stream_and_starts_again_from_one(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT)")
    with Producer(cluster[1], "t", "Depot-17") as producer:
        for seq in (1, 2, 3):
            producer.write(seq, {"a": [seq]})
        assert db.execute('DROP PRODUCER "Depot-17"').statusmessage == "DROP PRODUCER"
        assert producer.last_saved() == {"seq": 0}
        with expect_status("ABORTED"):
            producer.ack()
    with pytest.raises(errors.UndefinedObject):
        db.execute('DROP PRODUCER "Depot-17"')
    db.execute("DROP PRODUCER IF EXISTS 'Depot-17'")
    with expect_status("FAILED_PRECONDITION", "expected number 1"):
        send(cluster[2], "Depot-17", 3, {"a": [3]})
    assert not send(cluster[2], "Depot-17", 1, {"a": [1]})["duplicate"]
    assert db.execute("SELECT sum(a) FROM t").fetchone() == (7,)


def test_an_idle_producer_s_record_shrinks_to_its_last_batch_and_nothing_is_applied_twice(start_cluster):
    cluster = start_cluster(flags=["--producer-idle-seconds", 3])
    cluster[0].sql("CREATE TABLE t (a BIGINT)")
    with Producer(cluster[1], "t", "idle") as producer:
        last = [producer.write(seq, {"a": [seq]}) for seq in (1, 2, 3)][-1]
        with expect_status("UNAVAILABLE", "idle"):
            producer.ack()
    # A stream that started at once could take over from the trimming, which would then wait for its next turn.
    while is_remembered(cluster[2], seq=2):
        time.sleep(4)
    assert send(cluster[0], "idle", 3, {"a": [3]}) == last | {"duplicate": True}
    assert not send(cluster[0], "idle", 4, {"a": [4]})["duplicate"]
    assert cluster[0].sql("SELECT a FROM t ORDER BY a") == [(1,), (2,), (3,), (4,)]


def test_a_load_can_be_run_again_however_long_it_has_been_idle(start_cluster, tmp_path):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--producer-idle-seconds", 1])[0]
    node.sql("CREATE TABLE t (a BIGINT); CREATE TABLE loaded (a BIGINT)")
    path = tmp_path / "three batches.parquet"
    pyarrow.parquet.write_table(pa.table({"a": [1, 2, 3]}), path, row_group_size=1)

    def load():
        done = deltrie("load", path, "--table", "loaded", "--at", node.address)
        assert done.returncode == 0, done.stderr

    load()
    # This producer falls idle later than the load's, and comes after it in the order of trimming.
    with Producer(node, "t", "idle") as producer, expect_status("UNAVAILABLE", "idle"):
        for seq in (1, 2):
            producer.write(seq, {"a": [seq]})
        producer.ack()
    load()
    assert node.sql("SELECT count(*) FROM loaded") == [(3,)]


def is_remembered(node, seq):
    try:
        return send(node, "idle", seq, {"a": [seq]})["duplicate"]
    except pa.ArrowException as error:
        assert "too old to check" in str(error) or "UNAVAILABLE" in str(error)
        return "UNAVAILABLE" in str(error)
