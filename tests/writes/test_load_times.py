"""Retractions that lack a column with `DEFAULT now()`: they find the rows of their own write, or are refused."""

import concurrent.futures
import subprocess

import adbc_driver_flightsql.dbapi
import psycopg
import pyarrow as pa
import pytest
from harness import BINARY, deltrie

ROWS = 500_000


@pytest.mark.parametrize("at_once", [2, 1])
def test_two_runs_of_one_load_give_its_rows_one_time(cluster, db, tmp_path, at_once):
    path = tmp_path / "changes.csv"
    path.write_text("parcel,_diff\n" + "".join(f"{parcel},{diff}\n" for diff in (1, -1) for parcel in range(ROWS)))
    for table in [f"t{n}" for n in range(3)]:
        db.execute(f"CREATE TABLE {table} (parcel INT, loaded TIMESTAMPTZ DEFAULT now())")
        load = ["load", path, "--table", table, "--at", cluster[0].address]
        with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
            runs = [pool.submit(deltrie, *load) for _ in range(2)]
        codes = [run.result().returncode for run in runs]
        assert 0 in codes
        left = db.execute(f"SELECT _diff, count(*) FROM signed_rows('{table}') GROUP BY 1 ORDER BY 1").fetchall()
        assert left == []
        db.execute(f"DROP TABLE {table}")


@pytest.mark.parametrize("is_added", [True, False])
def test_a_file_may_retract_its_own_row_though_the_column_was_added(cluster, db, tmp_path, is_added):
    column = "loaded TIMESTAMPTZ DEFAULT now()"
    db.execute("CREATE TABLE t (parcel INT" + (f"); ALTER TABLE t ADD {column}" if is_added else f", {column})"))
    path = tmp_path / "changes.csv"
    path.write_text("parcel,_diff\n7,1\n8,1\n7,-1\n")
    done = deltrie("load", path, "--table", "t", "--at", cluster[0].address)
    assert done.returncode == 0, done.stderr
    assert db.execute("SELECT parcel, _diff FROM signed_rows('t')").fetchall() == [(8, 1)]


@pytest.fixture(params=["load", "copy", "ingest"])
def refusal_of(request, cluster, db, tmp_path):
    """A function that writes parcels and their counts to the table `t`, and gives the error, if any."""

    def refusal_of(rows):
        path = tmp_path / "changes.csv"
        path.write_text("parcel,_diff\n" + "".join(f"{parcel},{diff}\n" for parcel, diff in rows))
        if request.param == "load":
            done = deltrie("load", path, "--table", "t", "--at", cluster[0].address)
            return done.stderr if done.returncode else ""
        try:
            if request.param == "copy":
                with db.cursor().copy("COPY t (parcel, _diff) FROM STDIN (FORMAT csv, HEADER)") as copy:
                    copy.write(path.read_text())
            else:
                uri = f"grpc://{cluster[0].host}:{cluster[0].port + 1}"
                with adbc_driver_flightsql.dbapi.connect(uri, autocommit=True) as adbc, adbc.cursor() as cursor:
                    table = pa.table(list(zip(*rows, strict=True)), names=["parcel", "_diff"])
                    cursor.adbc_ingest("t", table.to_reader(10_000), mode="append")
        except (psycopg.Error, adbc_driver_flightsql.dbapi.Error) as error:
            return str(error)
        return ""

    return refusal_of


KEYS = ["", ", PRIMARY KEY (parcel, seen)"]


@pytest.mark.parametrize("key", KEYS)
def test_no_time_is_made_up_for_the_retraction_of_an_earlier_row(db, refusal_of, key):
    db.execute(f"CREATE TABLE t (parcel INT, seen TIMESTAMPTZ DEFAULT now(){key})")
    db.execute("INSERT INTO t (parcel) VALUES (7)")
    for rows in ([(7, -1)], [(8, 1), (7, -1)], [(7, -1), (7, 1), (7, -1)], [(7, -2), (7, 1)]):
        assert "a retraction needs" in refusal_of(rows)
    assert db.execute("SELECT parcel, _diff FROM signed_rows('t')").fetchall() == [(7, 1)]


def test_a_retraction_needs_no_time_outside_its_key(db, refusal_of):
    db.execute("CREATE TABLE t (parcel INT PRIMARY KEY, seen TIMESTAMPTZ DEFAULT now())")
    db.execute("INSERT INTO t (parcel) VALUES (7), (8)")
    assert not refusal_of([(7, -1)])
    assert db.execute("SELECT parcel, _diff FROM signed_rows('t')").fetchall() == [(8, 1)]


@pytest.mark.parametrize("key", KEYS)
def test_a_write_may_retract_the_rows_of_its_earlier_batches(db, refusal_of, key):
    db.execute(f"CREATE TABLE t (parcel INT, seen TIMESTAMPTZ DEFAULT now() CHECK (seen > '2020-01-01'){key})")
    assert not refusal_of([*((parcel, 1) for parcel in range(70_000)), (0, -1)])
    assert db.execute("SELECT min(parcel), count(*) FROM signed_rows('t')").fetchall() == [(1, 69_999)]


def test_a_copy_may_retract_a_row_of_its_transaction(db):
    db.execute("CREATE TABLE t (parcel INT, seen TIMESTAMPTZ DEFAULT now())")
    db.execute("INSERT INTO t VALUES (6)")
    db.execute("BEGIN; DELETE FROM t; INSERT INTO t VALUES (7), (8)")
    with db.cursor().copy("COPY t (parcel, _diff) FROM STDIN") as copy:
        copy.write("7\t-1\n")
    db.execute("COMMIT")
    assert db.execute("SELECT parcel, _diff FROM signed_rows('t')").fetchall() == [(8, 1)]


def test_no_serial_number_is_made_up_for_a_retraction(db, refusal_of):
    db.execute("CREATE TABLE t (parcel INT, id SERIAL)")
    db.execute("INSERT INTO t VALUES (7)")
    assert "a retraction needs" in refusal_of([(7, -1)])


def test_a_file_that_lacks_a_serial_column_is_told_what_to_do(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (id SERIAL PRIMARY KEY, cents INT)")
    (tmp_path / "a.csv").write_text("cents\n5\n7\n")
    done = deltrie("load", tmp_path / "a.csv", "--table", "t", "--at", cluster[0].address)
    assert done.returncode == 1 and "Give the column" in done.stderr and "gets its default" not in done.stderr
    assert db.execute("SELECT * FROM t").fetchall() == []


@pytest.mark.parametrize("good", [2, 70_000])
@pytest.mark.parametrize("refusal_of", ["load", "copy"], indirect=True)
def test_a_check_counts_a_files_rows_from_one(db, refusal_of, good):
    db.execute("CREATE TABLE t (parcel INT CHECK (parcel > 0))")
    assert f"It is row {good + 1}." in refusal_of([(1, 1)] * good + [(0, 1)])


@pytest.mark.parametrize(("added", "is_refused"), [("TIMESTAMPTZ DEFAULT now()", True), ("INT DEFAULT 5", False)])
def test_a_file_cannot_retract_a_row_that_has_got_a_time_since_its_load_stopped(cluster, db, tmp_path, added, is_refused):
    db.execute("CREATE TABLE t (parcel INT, loaded TIMESTAMPTZ DEFAULT now())")
    path = tmp_path / "changes.csv"
    path.write_text("parcel,_diff\n0,1\n" + "1,1\n" * 5_000_000 + "0,-1\n")
    words = ["load", path, "--table", "t", "--at", cluster[0].address]
    with subprocess.Popen([BINARY, *words]) as run:
        while run.poll() is None and not db.execute("SELECT 1 FROM signed_rows('t')").fetchall():
            pass
        run.kill()
    db.execute(f"ALTER TABLE t ADD later {added}")
    assert ("a retraction needs" in deltrie(*words).stderr) == is_refused
    assert db.execute("SELECT _diff FROM signed_rows('t') WHERE parcel = 0").fetchall() == [(1,)] * is_refused
