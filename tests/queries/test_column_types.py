"""Each type's values go in and out unchanged by every way, and can be keys."""

import datetime
from contextlib import closing
from decimal import Decimal
from uuid import UUID

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, deltrie, expect_status, read
from random_sql import engines
from random_sql.trial import difference

ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
# Values as PostgreSQL prints them, in its order.
VALUES = {
    "numeric": [f"-{'9' * 80}.{'1' * 80}", "0.00", "0.000000000000000000001", "1.50", "42", "100000"],
    "numeric(50, 3)": ["-1.000", f"{'7' * 47}.125"],
    "real": ["-Infinity", "0", "1e-45", "0.1", "1.6777216e+07", "3.4028235e+38", "NaN"],
    "bytea": ["\\x", "\\x00", "\\x5c0a222c", "\\x" + "ff" * 40],
    "uuid": [str(UUID(int=0)), ID, str(UUID(int=2**128 - 1))],
    "time": ["00:00:00", "09:30:00.000001", "24:00:00"],
    "timestamp(3)": ["-infinity", "2024-02-29 12:00:00.125", "infinity"],
    "timestamptz": ["-infinity", "2024-02-29 12:00:00+00", "infinity"],
    "date": ["-infinity", "2024-02-29", "infinity"],
    "jsonb": ["[]", "null", '"a\\n\\"é"', '"json:1"', "1.50", "true", "[2]", "[1, [{}]]", '{"b": null, "aa": [1]}'],
    "integer[]": ["{}", "{-1,NULL}", "{2}", "{10}", "{NULL}"],
    "text[]": ['{""}', '{"\\"\\\\"}', '{"NULL",NULL}', '{"a b",é}'],
    "numeric(5, 2)[]": ["{2.50}", "{10.00,NULL}"],
    "numeric[]": ["{1.0,2}", "{1.5}"],
    "timestamptz(0)[]": ["{-infinity}", '{"2024-02-29 12:00:00+00",infinity}'],
    "jsonb[]": ['{"null",NULL}', '{"{\\"a\\": 1}"}'],
    "bytea[]": ['{"\\\\x"}', '{"\\\\x00ff"}'],
    "interval[]": ['{"1 day"}', '{"1 mon"}'],
    "uuid[]": ["{}", f"{{{ID}}}"],
    "inet": ["9.0.0.1/31", "10.0.0.5/8", "10.0.0.0/24", "2001:db8::1/64"],
    "inet[]": ["{10.0.0.1}", "{::1,::1.2.3.4}"],
    "cidr[]": ["{0.0.0.0/0,10.0.0.1/32}", "{2001:db8::/32}"],
    "boolean[]": ["{f,t}", "{t}"],
}


def create(db, table, type, filled=True):
    """Each value is a key, and all but the first are beside it too."""
    db.execute(f"CREATE TABLE {table} (k {type} PRIMARY KEY, v {type})")
    if filled:
        first, *rest = VALUES[type]
        db.execute(f"INSERT INTO {table} VALUES ('{first}', NULL)" + "".join(f", ('{it}', '{it}')" for it in rest))


def holds_its_values(db, table, type):
    first, *rest = VALUES[type]
    rows = db.execute(f"SELECT k::text, v::text FROM {table} ORDER BY {table}.k").fetchall()
    return rows == [(first, None), *zip(rest, rest)]


def copied(db, table, format):
    with db.cursor().copy(f"COPY (SELECT * FROM {table} ORDER BY k) TO STDOUT (FORMAT {format})") as rows:
        return b"".join(rows)


@pytest.mark.parametrize("type", VALUES)
def test_values_have_the_bytes_of_postgresql_in_results_copies_and_parameters(db, postgres, type):
    create(db, "t", type)
    with psycopg.connect(postgres, options="-c search_path=pg_temp") as reference:
        create(reference, "t", type)
        for format in ["text", "csv", "binary"]:
            assert copied(db, "t", format) == copied(reference, "t", format)
            create(db, f"from_{format}", type, filled=False)
            with db.cursor().copy(f"COPY from_{format} FROM STDIN (FORMAT {format})") as rows:
                rows.write(copied(reference, "t", format))
            assert holds_its_values(db, f"from_{format}", type)
        declared = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'k'"
        assert db.execute(declared).fetchone() == reference.execute(declared).fetchone()
        for format in (0, 1):
            keys = reference.pgconn.exec_params(b"SELECT k FROM t", [], result_format=format)
            for key in (keys.get_value(row, 0) for row in range(keys.ntuples)):
                for oid in (keys.ftype(0), 0):
                    found = db.pgconn.exec_params(b"SELECT k FROM t WHERE k = $1", [key], [oid], [format], format)
                    assert (found.ntuples, found.ftype(0), found.get_value(0, 0)) == (1, keys.ftype(0), key)


@pytest.mark.parametrize("type", VALUES)
def test_what_flight_gives_it_takes_back_and_views_join_and_group_by(cluster, db, type):
    create(db, "t", type)
    create(db, "again", type, filled=False)
    db.execute("CREATE MATERIALIZED VIEW met AS SELECT k, max(t.v) AS v FROM t JOIN again USING (k) GROUP BY k")
    (batch,) = read(cluster[0], "SELECT * FROM t")[1].combine_chunks().to_batches()
    with Producer(cluster[0], "again") as producer:
        producer.write(1, batch.slice(1))
        producer.write(2, batch)
    assert holds_its_values(db, "again", type) and holds_its_values(db, "met", type)
    lookup = f"EXPLAIN SELECT * FROM t WHERE k = '{VALUES[type][1]}'"
    assert ("Lookup of 1 key(s) in t",) in db.execute(lookup).fetchall()
    db.execute(f"UPDATE again SET v = NULL WHERE k = '{VALUES[type][1]}'; DELETE FROM again WHERE v IS NOT NULL")
    assert db.execute("SELECT count(*) FROM met").fetchone() == (2,)


@pytest.mark.parametrize("format", ["csv", "jsonl", "parquet"])
def test_a_dump_and_each_of_its_files_load_with_every_value(cluster, db, tmp_path, format):
    def run(*arguments):
        done = deltrie(*arguments, "--at", cluster[0].address)
        assert done.returncode == 0, done.stderr

    tables = {f"t{index}": type for index, type in enumerate(VALUES)}
    for table, type in tables.items():
        create(db, table, type)
    run("dump", tmp_path / "dump", "--format", format)
    db.execute(f"DROP TABLE {', '.join(tables)}")
    run("load", tmp_path / "dump")
    for table, type in tables.items():
        assert holds_its_values(db, table, type), type
        create(db, f"copy_of_{table}", type, filled=False)
        run("dump", tmp_path / f"{table}.{format}", "--table", table)
        run("load", tmp_path / f"{table}.{format}", "--table", f"copy_of_{table}")
        assert holds_its_values(db, f"copy_of_{table}", type), type


def test_flight_takes_other_forms_of_a_value_and_refuses_what_it_would_have_to_change(cluster, db):
    cases = [
        ("numeric", pa.array(["+1.50e1"]), "15.0", pa.array(["one"])),
        ("numeric", pa.array([Decimal("1.50")], pa.decimal256(60, 2)), "1.50", pa.array([0.1 + 0.2])),
        ("numeric(50, 1)", pa.array([7]), "7.0", pa.array(["0.25"])),
        ("real", pa.array([0.5]), "0.5", pa.array([2**24 + 1])),
        ("uuid", pa.array([ID.upper()]), ID, pa.array([ID[1:]])),
        ("bytea", pa.array([b"a" * 16], pa.binary(16)), "\\x" + "61" * 16, pa.array(["a"])),
        ("time", pa.array([1000], pa.time64("ns")), "00:00:00.000001", pa.array([1], pa.time64("ns"))),
        ("time", pa.array([1], pa.time32("s")), "00:00:01", pa.array([-1], pa.time64("us"))),
        ("timestamp(0)", pa.array([0], pa.timestamp("ms")), "1970-01-01 00:00:00", pa.array([1], pa.timestamp("ms"))),
    ]
    for index, (type, taken, text, refused) in enumerate(cases):
        db.execute(f"CREATE TABLE t{index} (x {type})")
        with Producer(cluster[0], f"t{index}") as producer:
            producer.write(1, pa.record_batch({"x": taken}))
            with expect_status("INVALID_ARGUMENT"), Producer(cluster[0], f"t{index}") as other:
                other.write(1, pa.record_batch({"x": refused}))
        assert db.execute(f"SELECT x::text FROM t{index}").fetchall() == [(text,)]


def test_casts_and_operations_give_or_refuse_what_postgresql_does(cluster, postgres):
    values = [f"'{text}'::uuid" for text in ["", ID + "0", ID + "-", "{" + ID, ID.replace("-", "--"), "é" * 16]]
    values += [f"'{text}'::bytea" for text in ["\\x0", "\\xzz", "\\", "\\400", "a\\\\b", "\\x 61 62"]]
    values += [f"'{text}'::time" for text in ["", "25:00", "24:00:01", "2024-01-01", "2024-01-01 4:05+02", "12:00 AM"]]
    values += [f"{text}::real" for text in ["1e39", "1e-46", "'1e-46'", "1e39::float8", "16777217", "'x'", "1e20"]]
    values += ["0.1::real = 0.1", "0.1::real IN (0.1, 0.2)", "0.1::real * 3", "0.1::real * 3::real", "2.5::real::int"]
    values += ["3e38::real + 3e38::real", "1234567::real::numeric", "coalesce(0.1::real, 1.5)", "round(2.5::real)"]
    values += ["sum(0.1::real)", "avg(0.1::real)", "max('NaN'::real)", "(SELECT 'Infinity'::real)", "nullif(1, 2::real)"]
    values += ["convert_from('\\xff', 'UTF8')", "convert_from('\\xc3a9', 'UTF8')", "md5('\\x00'::bytea)"]
    values += ["make_time(24, 0, 0)", "make_time(1, 60, 0)", "INTERVAL '-1 day -1 hour'::time", "TIME '1:00'::interval"]
    values += ["extract(epoch FROM TIME '1:00:00.5')", "TIME '23:00' + '2 hours'", "'23:59:59.5'::time(0)"]
    values += ["localtime(0) = localtimestamp::time(0)", "current_timestamp(3) = now()::timestamptz(3)"]
    for end in ["'infinity'", "'-infinity'"]:
        values += [f"DATE {end} - 1", f"DATE {end} + NULL::int", f"DATE {end} - DATE '2024-01-01'", f"DATE {end} > now()"]
        values += [f"TIMESTAMP {end} - TIMESTAMP '2024-01-01'", f"date_part('epoch', TIMESTAMP {end})"]
        values += [f"date_bin('1 hour', TIMESTAMP {end}, '2024-01-01')", f"(TIMESTAMPTZ {end} + INTERVAL '1 mon')::date"]
        values += [f"date_trunc('{unit}', TIMESTAMPTZ {end}{zone})" for unit in ["day", "hour"] for zone in ["", ", 'CET'"]]
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        for db in (ours, theirs):
            db.must("SET TIME ZONE 'America/New_York'")
        found = {value: difference(ours.run(f"SELECT {value}"), theirs.run(f"SELECT {value}")) for value in values}
    assert [f"{value}: {how}" for value, how in found.items() if how] == []


def test_a_range_join_and_a_view_of_the_time_know_the_infinities(db):
    db.execute("SET TIME ZONE 'Europe/Paris'; CREATE TABLE t (day DATE, at TIMESTAMPTZ)")
    counts = {
        "t a JOIN t b ON a.day BETWEEN b.day + 30 AND b.day + 32": 2,
        "t a JOIN t b ON a.at BETWEEN b.at - INTERVAL '9 hours' AND b.at - INTERVAL '8 hours'": 2,
        "t WHERE at > now() - INTERVAL '1 month'": 1,
        "t WHERE day <= current_date + 1": 2,
        "t WHERE at < date_trunc('month', now())": 2,
    }
    for index, rows in enumerate(counts):
        db.execute(f"CREATE MATERIALIZED VIEW v{index} AS SELECT count(*) FROM {rows}")
    db.execute("INSERT INTO t VALUES ('infinity', 'infinity'), ('-infinity', '-infinity'), ('2020-01-01', '2020-01-01')")
    assert [db.execute(f"SELECT * FROM v{index}").fetchone()[0] for index in range(len(counts))] == [*counts.values()]


def test_each_row_gets_a_random_uuid_of_its_own_and_a_rounded_time(db):
    random = "DEFAULT gen_random_uuid()"
    db.execute(f"CREATE TABLE t (n INT, a UUID PRIMARY KEY {random}, b TEXT {random}, at TIMESTAMP(0) DEFAULT now())")
    (returned,) = db.execute("INSERT INTO t VALUES (0) RETURNING a").fetchone()
    db.execute("INSERT INTO t VALUES (1, DEFAULT), (2, DEFAULT); INSERT INTO t SELECT generate_series(1, 1000)")
    db.execute("INSERT INTO t VALUES (3), (3) ON CONFLICT DO NOTHING")
    with db.cursor().copy("COPY t (n) FROM STDIN") as copy:
        copy.write("4\n4\n")
    rows = db.execute("SELECT a, b::uuid, at FROM t ORDER BY n").fetchall()
    ids = {each for a, b, _ in rows for each in (a, b)}
    assert (len(ids), {each.version for each in ids}, rows[0][0]) == (2 * 1007, {4}, returned)
    assert all(isinstance(at, datetime.datetime) and at.microsecond == 0 for _, _, at in rows)


def test_a_uuid_parameter_finds_its_text(db):
    db.execute("CREATE TABLE t (id TEXT PRIMARY KEY)")
    db.execute("INSERT INTO t VALUES (%s)", [UUID(ID)])
    assert db.execute("SELECT id FROM t WHERE id = %t AND id = ANY(%b)", [UUID(ID), [UUID(ID)]]).fetchall() == [(ID,)]
