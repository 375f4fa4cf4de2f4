"""A producer or a subscriber that connects again means by its names what it did before."""

import contextlib
import json

import deltrie
import pyarrow as pa
import pytest
from harness.users import run
from pyarrow import flight

SWAP = "ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t"
BATCH = pa.record_batch({"price": [1]})
with_and_without_restart = pytest.mark.parametrize("restarts", [True, False])


@pytest.fixture
def alone(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])


def save(producer, **row):
    producer.send([row])
    producer.flush()


@with_and_without_restart
def test_a_producer_does_not_go_back_to_a_table_that_it_has_left(alone, restarts):
    node = alone[0]
    node.sql("CREATE TABLE t (id INT); CREATE TABLE new (id INT)")
    with deltrie.connect(node.address).producer("t", name="p") as producer:
        save(producer, id=1)
        node.sql(SWAP)
        save(producer, id=2)
        node.sql("ALTER TABLE t RENAME TO live")
        save(producer, id=3)
        if restarts:
            alone.restart_all()
        save(producer, id=4)
    assert node.sql("TABLE old") == [(1,)]
    assert node.sql("SELECT id FROM live ORDER BY 1") == [(2,), (3,), (4,)]


def test_a_producer_that_was_idle_through_a_swap_does_not_stay_with_the_retired_table(cluster, db):
    run(db, "CREATE TABLE t (id INT); CREATE TABLE new (id INT)")
    producer = deltrie.connect(cluster[0].address).producer("t", name="idle")
    save(producer, id=1)
    run(db, f"{SWAP}; ALTER TABLE t RENAME TO live")
    save(producer, id=2)
    assert db.execute("TABLE live").fetchall() == [(2,)]
    run(db, "DROP TABLE live")
    with pytest.raises(deltrie.Error, match="^NOT_FOUND"), producer:
        # Another type takes another stream.
        save(producer, id=3.0)
    assert db.execute("TABLE old").fetchall() == [(1,)]


@with_and_without_restart
def test_a_producers_names_stay_with_the_columns_of_the_table_that_it_has_moved_to(alone, restarts):
    node = alone[0]
    node.sql("CREATE TABLE t (price INT); CREATE TABLE new (price INT DEFAULT 0, cents INT DEFAULT 0)")
    with deltrie.connect(node.address).producer("t", name="p") as producer:
        save(producer, price=1)
        node.sql(SWAP)
        save(producer, price=2)
        node.sql("ALTER TABLE t RENAME price TO dollars; ALTER TABLE t RENAME cents TO price")
        save(producer, price=3)
        if restarts:
            alone.restart_all()
        save(producer, price=4)
    assert node.sql("SELECT dollars, price FROM t ORDER BY dollars + price") == [(2, 0), (3, 0), (4, 0)]


@pytest.mark.parametrize("is_used, rows", [(True, [(7, None)] * 3), (False, [(None, 7)] * 2)])
def test_a_name_that_is_newer_than_a_producer_stays_with_the_column_that_it_first_wrote(alone, is_used, rows):
    node = alone[0]
    node.sql("CREATE TABLE t (id INT)")
    with deltrie.connect(node.address).producer("t", name="p") as producer:
        save(producer, id=1)
        node.sql("ALTER TABLE t RENAME TO live; ALTER TABLE live ADD price INT")
        if is_used:
            save(producer, id=2, price=7)
        node.sql("ALTER TABLE live RENAME price TO dollars; ALTER TABLE live ADD price INT")
        # Another type takes another stream.
        save(producer, id=3, price=7.0)
        alone.restart_all()
        save(producer, id=4, price=7.0)
    assert node.sql("SELECT dollars, price FROM live WHERE id > 1") == rows


def stream(client, producer, **more):
    command = json.dumps({"table": "t", "producer": producer} | more)
    return client.do_put(flight.FlightDescriptor.for_command(command), BATCH.schema)


def write(seq, writer, answers):
    with writer:
        writer.write_with_metadata(BATCH, json.dumps({"seq": seq}).encode())
        return json.loads(answers.read().to_pybytes())


def test_the_first_acknowledgement_gives_the_time_of_names_that_have_changed_since_the_stream_opened(cluster, db):
    run(db, "CREATE TABLE t (price INT, cents INT DEFAULT 0)")
    with cluster[0].flight() as client:
        # That an older stream is ended shows that the next has opened.
        older, ending = stream(client, "early")
        older.write_with_metadata(BATCH, b'{"seq": 1}')
        assert ending.read()
        early = stream(client, "early")
        with contextlib.suppress(pa.ArrowException, OSError), older:
            ending.read()
        run(db, "ALTER TABLE t RENAME price TO dollars; ALTER TABLE t RENAME cents TO price")
        write(3, *stream(client, "early", names_at=write(2, *early)["names_at"]))
    assert db.execute("SELECT dollars, price FROM t").fetchall() == [(1, 0)] * 3


def test_a_newer_name_keeps_its_column_though_its_first_acknowledgement_was_lost(cluster, db):
    run(db, "CREATE TABLE t (id INT DEFAULT 0)")
    [(names_at,)] = db.execute("SELECT current_tick()")
    run(db, "ALTER TABLE t ADD price INT")
    with cluster[0].flight() as client:
        write(1, *stream(client, "unheard", names_at=names_at))
        run(db, "ALTER TABLE t RENAME price TO dollars; ALTER TABLE t ADD price INT")
        writer, answers = stream(client, "unheard", names_at=names_at)
        writer.write_with_metadata(BATCH, b'{"seq": 1}')
        duplicate = json.loads(answers.read().to_pybytes())
        write(2, writer, answers)
        write(3, *stream(client, "unheard", names_at=names_at, later_names=duplicate.get("later_names", {})))
    assert db.execute("SELECT dollars, price FROM t").fetchall() == [(1, None)] * 3


def test_a_producer_outlasts_more_swaps_than_are_remembered_but_not_as_many_renames_of_columns(cluster, db):
    run(db, "CREATE TABLE t (price INT); CREATE TABLE new (price INT)")
    with cluster[0].flight() as client:
        names_at = write(1, *stream(client, "lasting"))["time"]
        for _ in range(106):
            db.execute(f"{SWAP}; ALTER TABLE old RENAME TO new")
        write(2, *stream(client, "lasting", names_at=names_at))
        assert db.execute("TABLE t").fetchall() == [(1,), (1,)]
        for _ in range(51):
            run(db, "ALTER TABLE t RENAME price TO cost; ALTER TABLE t RENAME cost TO price")
        with pytest.raises(pa.ArrowException, match="changed over 100 times"):
            write(3, *stream(client, "lasting", names_at=names_at))


@pytest.mark.parametrize("swap", [SWAP, f"{SWAP}; DROP TABLE old", f"BEGIN; {SWAP}; DROP TABLE old; COMMIT"])
def test_a_batch_that_is_sent_again_after_a_swap_is_a_duplicate(cluster, db, swap):
    run(db, "CREATE TABLE t (price INT); CREATE TABLE new (price INT)")
    with cluster[0].flight() as client:
        first = write(1, *stream(client, swap))
        run(db, swap)
        assert write(1, *stream(client, swap, names_at=first["time"])) == first | {"duplicate": True}
        # One that has never known the old table means to fill the new.
        with pytest.raises(pa.ArrowException, match="another table"):
            write(1, *stream(client, swap))
    assert db.execute("TABLE t").fetchall() == []


@pytest.mark.parametrize("column", ["public.t.id", "t.id"])
def test_a_subscriber_resumes_after_its_table_has_moved_to_another_schema(alone, column):
    node = alone[0]
    node.sql("CREATE SCHEMA s; CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    with contextlib.closing(deltrie.connect(node.address).subscribe(f"SELECT {column} FROM public.t")) as changes:
        next(changes)
        node.sql("ALTER TABLE t SET SCHEMA s")
        alone.restart_all()
        node.sql("INSERT INTO s.t VALUES (1)")
        assert next(changes).rows.to_pylist() == [{"id": 1, "_diff": 1}]
