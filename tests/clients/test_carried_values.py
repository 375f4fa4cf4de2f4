"""What a file, a driver or pg_dump carries arrives with its meaning, or is refused."""

import struct
import subprocess

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness import deltrie, require
from harness.upstream import programs


def through_pg_dump(node):
    """Dumps the schema `s`, drops it, and restores it."""
    require("PostgreSQL 15", programs(15) is not None)
    command = [programs(15) / "pg_dump", "--no-owner", "--schema=s", f"postgresql://deltrie@{node.address}/deltrie"]
    script = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    node.sql("DROP SCHEMA s CASCADE")
    subprocess.run([*node.psql_command(), "-v", "ON_ERROR_STOP=1"], input=script, text=True, check=True)


def copy_binary(db, value):
    with db.cursor().copy("COPY t FROM STDIN (FORMAT binary)") as copy:
        copy.write(b"PGCOPY\n\xff\r\n\0" + struct.pack(">iihi", 0, 0, 1, len(value)) + value + b"\xff\xff")


def test_a_quoted_empty_field_is_an_empty_citext(cluster, db, tmp_path):
    db.execute("CREATE TABLE t (id INT, email CITEXT)")
    (tmp_path / "t.csv").write_text('id,email\n1,""\n2,\n')
    deltrie("load", tmp_path / "t.csv", "--table", "t", "--at", cluster[0].address).check_returncode()
    assert db.execute("SELECT email FROM t ORDER BY id").fetchall() == [("",), (None,)]


@pytest.mark.parametrize(
    "column, stored", [("s.seven DEFAULT NULL", None), ("s.seven", "7"), ("INTERVAL(0) DEFAULT '1.6 s'", "00:00:02")]
)
def test_pg_dump_keeps_a_columns_default_and_precision(cluster, db, column, stored):
    db.execute(f"CREATE SCHEMA s; CREATE DOMAIN s.seven AS INT DEFAULT 7; CREATE TABLE s.t (v {column})")
    through_pg_dump(cluster[0])
    assert db.execute("INSERT INTO s.t DEFAULT VALUES RETURNING v::text").fetchall() == [(stored,)]


def test_pg_dump_keeps_the_values_of_a_generated_column_that_is_never_computed(cluster, db):
    db.execute("CREATE SCHEMA s")
    db.execute("CREATE TABLE s.t (body TEXT, words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED)")
    db.execute("INSERT INTO s.t VALUES ('parcels', 'parcel:1')")
    through_pg_dump(cluster[0])
    assert db.execute("SELECT * FROM s.t").fetchall() == [("parcels", "parcel:1")]


def test_binary_copy_refuses_a_type_whose_binary_form_is_not_known(db):
    db.execute("CREATE TABLE t (v ltree)")
    with pytest.raises(psycopg.NotSupportedError, match="binary value of type ltree"):
        copy_binary(db, b"\1uk.leeds")


def test_a_binary_real_is_not_rounded_twice(db):
    db.execute("CREATE TABLE t (v REAL)")
    copy_binary(db, bytes.fromhex("15ae43fd"))
    assert db.execute("SELECT v FROM t", binary=True).fetchall() == [struct.unpack(">f", bytes.fromhex("15ae43fd"))]


def test_a_parameter_with_a_fraction_of_a_microsecond_is_refused_in_a_large_list(cluster, db):
    kind = pa.large_list(pa.timestamp("ns"))
    db.execute("CREATE TABLE t (v TIMESTAMP[])")
    with (
        dbapi.connect(f"grpc://{cluster[0].host}:{cluster[0].port + 1}", autocommit=True) as connection,
        connection.cursor() as cursor,
        pytest.raises(dbapi.Error, match="fraction of a microsecond"),
    ):
        cursor.executemany("INSERT INTO t VALUES ($1)", pa.record_batch([pa.array([[1001]], kind)], ["v"]))
