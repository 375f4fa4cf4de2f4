"""Flight SQL's ingest puts exactly its rows in exactly the table that it names, or changes nothing."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import pyarrow as pa
import pyarrow.compute
import pytest
from harness import eventually
from harness.known import KnownIssue, known_issue


@pytest.fixture
def ingest(cluster):
    with adbc.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", autocommit=True) as connection:

        def ingest(*arguments, **options):
            with connection.cursor() as cursor:
                return cursor.adbc_ingest(*arguments, **options)

        yield ingest


@pytest.mark.parametrize("tiny", [Decimal("1e-18"), Decimal("1e-30"), Decimal("0.5")], ids=str)
def test_an_answer_keeps_all_the_places_of_a_decimal_parameter(cluster, tiny):
    address = f"grpc://{cluster[0].host}:{cluster[0].port + 1}"
    with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT $1, 3 * $1, coalesce($1, 1.25) WHERE now() > '2000-01-01'", [tiny])
        assert cursor.fetchall() == [(tiny, 3 * tiny, tiny)]


@pytest.mark.parametrize("huge", [Decimal("1e30"), Decimal(10**30), Decimal(1 - 10**36)], ids=str)
def test_an_answer_has_room_for_a_large_decimal_parameter(cluster, huge):
    with adbc.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", autocommit=True) as connection:
        with connection.cursor() as cursor:
            cursor.execute("SELECT $1, 3 * $1, coalesce($1, 1.25)", [huge])
            assert cursor.fetchall() == [(huge, 3 * int(huge), huge)]


def test_nanoseconds_in_an_array_parameter_delete_no_row_of_another_time(cluster, db):
    db.execute("CREATE TABLE t (at TIMESTAMP); INSERT INTO t VALUES ('1970-01-01 00:00:00.000001')")
    with adbc.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", autocommit=True) as connection:

        def delete(nanoseconds):
            times = pa.array([[nanoseconds]], pa.list_(pa.timestamp("ns")))
            with connection.cursor() as cursor:
                cursor.execute("DELETE FROM t WHERE at = ANY($1)", pa.record_batch([times], names=["times"]))

        with pytest.raises(adbc.Error, match="fraction of a microsecond"):
            delete(1001)
        assert db.execute("SELECT count(*) FROM t").fetchone() == (1,)
        delete(1000)
        assert db.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize("kind", [pa.duration("ns"), pa.month_day_nano_interval()], ids=str)
def test_nanoseconds_in_an_interval_parameter_delete_no_row_of_another_time(cluster, db, kind):
    db.execute("CREATE TABLE t (at TIMESTAMP); INSERT INTO t VALUES ('1970-01-01 00:00:00.000001')")
    with adbc.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", autocommit=True) as connection:

        def delete(nanoseconds):
            spans = pa.array([nanoseconds if pa.types.is_duration(kind) else (0, 0, nanoseconds)], kind)
            with connection.cursor() as cursor:
                statement = "DELETE FROM t WHERE at = TIMESTAMP '1970-01-01' + $1"
                cursor.execute(statement, pa.record_batch([spans], names=["span"]))

        with pytest.raises(adbc.Error, match="fraction of a microsecond"):
            delete(1001)
        assert db.execute("SELECT count(*) FROM t").fetchone() == (1,)
        delete(1000)
        assert db.execute("SELECT count(*) FROM t").fetchone() == (0,)


@pytest.mark.parametrize("kind", [pa.decimal64(18, 18), pa.decimal256(38, 18), pa.decimal256(76, 38)], ids=str)
def test_a_new_column_keeps_every_place_of_its_decimals(db, ingest, kind):
    amounts = [Decimal("0.000000000000000001"), Decimal("0.123456789012345678")]
    plain = pa.array(amounts, kind)
    ingest("t", pa.table({"plain": plain, "coded": pa.DictionaryArray.from_arrays([0, 1], plain)}))
    assert db.execute("SELECT * FROM t ORDER BY 1").fetchall() == [(amount, amount) for amount in amounts]


@pytest.mark.parametrize("kind", [pa.float16(), pa.float32()], ids=str)
def test_narrow_floats_make_a_column_of_doubles(db, ingest, kind):
    ingest("t", pa.table({"x": pa.array([1.5, None, -0.25]).cast(kind)}))
    rows = db.execute("SELECT x FROM t ORDER BY x")
    assert (rows.description[0].type_display, rows.fetchall()) == ("float8", [(-0.25,), (1.5,), (None,)])


@pytest.mark.parametrize("encode", [lambda days: days, pa.compute.dictionary_encode], ids=["plain", "dictionary"])
def test_a_date64_with_a_time_of_day_is_refused(db, ingest, encode):
    def days(*millis):
        return pa.table({"day": encode(pa.array(millis, pa.int64()).view(pa.date64()))})

    ingest("t", days(-86_400_000, 0, None))
    for millis in (-86_400_001, -1, 1, 43_200_000):
        with pytest.raises(adbc.Error, match='column "day".*row 1.*time of day'):
            ingest("t", days(86_400_000, millis), mode="append")
    expected = ["1969-12-31", "1970-01-01", None]
    assert [day for (day,) in db.execute("SELECT day::text FROM t ORDER BY t.day")] == expected
    with pytest.raises(adbc.Error, match='column "day"'):
        ingest("t", days(2**32 * 86_400_000), mode="append")


@pytest.mark.parametrize("nest", [None, pa.list_(pa.date64())])
def test_a_date64_parameter_with_a_time_of_day_is_refused(cluster, db, nest):
    def delete(millis):
        day = pa.array([millis], pa.int64()).view(pa.date64())
        value = pa.ListArray.from_arrays([0, 1], day).cast(nest) if nest else day
        cursor.executemany(f"DELETE FROM t WHERE day = {'ANY($1)' if nest else '$1'}", pa.table({"$1": value}))

    db.execute("CREATE TABLE t (day DATE); INSERT INTO t VALUES ('1969-12-30'), ('1969-12-31'), ('1970-01-01')")
    address = f"grpc://{cluster[0].host}:{cluster[0].port + 1}"
    with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc.Error, match="time of day"):
            delete(43_200_000)
        delete(-86_400_000)
    assert db.execute("SELECT day::text FROM t ORDER BY 1").fetchall() == [("1969-12-30",), ("1970-01-01",)]


def test_runs_of_integers_make_a_column_of_integers(db, ingest):
    ingest("t", pa.table({"n": pyarrow.compute.run_end_encode(pa.array([7, 7, 10]))}))
    assert db.execute("SELECT n FROM t ORDER BY n").fetchall() == [(7,), (7,), (10,)]


def test_an_ingest_without_batches_is_told_to_send_an_empty_one(db, ingest):
    batch = pa.record_batch({"n": pa.array([], pa.int64())})
    with pytest.raises(adbc.Error, match="one empty RecordBatch"):
        ingest("t", pa.Table.from_batches([], batch.schema))
    assert [ingest("t", batch, mode) for mode in ("create", "append", "create_append")] == [0, 0, 0]
    assert db.execute("SELECT n FROM t").fetchall() == []


@known_issue
def test_an_empty_table_can_be_ingested(db, ingest):
    try:
        assert ingest("t", pa.table({"n": pa.array([], pa.int64())})) == 0
    except adbc.ProgrammingError as error:
        if "the stream has no descriptor" in str(error):
            raise KnownIssue("the driver sends not even the table's name") from error
        raise
    assert db.execute("SELECT n FROM t").fetchall() == []


def test_an_ingest_that_is_refused_leaves_no_table(db, ingest):
    batches = [pa.record_batch({"n": pa.array([n], pa.uint64())}) for n in (1, 2**63)]
    with pytest.raises(adbc.Error, match="BIGINT"):
        ingest("t", pa.Table.from_batches(batches))
    assert db.execute("SELECT * FROM pg_tables").fetchall() == []


def test_ingests_that_create_one_table_at_once_all_add_their_rows(cluster, db):
    def ingest(number):
        node = cluster[number % 3]
        with adbc.connect(f"grpc://{node.host}:{node.port + 1}", autocommit=True) as connection:
            with connection.cursor() as cursor:
                cursor.adbc_ingest("t", pa.table({"n": [number]}), "create_append")

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(ingest, range(6)))
    assert db.execute("SELECT n FROM t ORDER BY n").fetchall() == [(number,) for number in range(6)]
    assert db.execute("SELECT tablename FROM pg_tables").fetchall() == [("t",)]


def test_an_ingest_whose_client_leaves_makes_its_whole_table_or_none(start_cluster):
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    with adbc.connect(f"grpc://{node.host}:{node.port + 1}", autocommit=True) as connection:
        for number in range(24):
            with connection.cursor() as cursor, contextlib.suppress(adbc.Error):
                timeout = {"adbc.flight.sql.rpc.timeout_seconds.update": f"{0.001 * 1.3**number:.4f}"}
                cursor.adbc_statement.set_options(**timeout)
                cursor.adbc_ingest(f"t{number}", pa.table({"n": [number]}))
    eventually(lambda: not node.sql("SELECT * FROM pg_tables WHERE tablename LIKE 'uncommitted%'"))
    for (name,) in node.sql("SELECT tablename FROM pg_tables WHERE tablename LIKE 't%'"):
        assert node.sql(f"SELECT 't' || n FROM {name}") == [(name,)]


@pytest.mark.parametrize("elsewhere", [{"db_schema_name": "staging"}, {"catalog_name": "staging"}])
def test_rows_for_another_schema_or_catalog_are_refused(db, ingest, elsewhere):
    ingest("t", pa.table({"n": [1]}), "create_append", db_schema_name="public", catalog_name="deltrie")
    with pytest.raises(adbc.Error, match="staging"):
        ingest("t", pa.table({"n": [2]}), "create_append", **elsewhere)
    assert db.execute("SELECT * FROM t").fetchall() == [(1,)]


def test_nanoseconds_are_taken_only_if_they_are_whole_microseconds(cluster, db, ingest):
    fine, whole = (pa.array([1000, last], pa.timestamp("ns")) for last in (1001, 2000))
    for column in (fine, fine.dictionary_encode()):
        with pytest.raises(adbc.Error, match="row 1 .* rounded to microseconds"):
            ingest("t", pa.table({"at": column}))
    ingest("t", pa.table({"at": whole}))
    address = f"grpc://{cluster[0].host}:{cluster[0].port + 1}"
    with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc.Error, match="fraction of a microsecond"):
            cursor.executemany("INSERT INTO t VALUES ($1)", pa.record_batch({"at": fine}))
        cursor.executemany("INSERT INTO t VALUES ($1)", pa.record_batch({"at": whole}))
    assert sorted(at.microsecond for (at,) in db.execute("SELECT at FROM t")) == [1, 1, 2, 2]
