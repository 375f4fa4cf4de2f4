"""Files as people and programs save them. A value arrives exactly or is refused, by whichever way it comes."""

import datetime
import json
import os
import subprocess
import uuid
from decimal import Decimal

import adbc_driver_flightsql.dbapi as adbc
import pandas
import psycopg
import pyarrow as pa
import pytest
from harness import BINARY, deltrie
from pyarrow import parquet

MARCH_1 = datetime.date(2024, 3, 1)


class Table:
    """The table `t`, and files that are loaded into it."""

    def __init__(self, node, folder):
        self.node = node
        self.folder = folder

    def create(self, columns):
        self.node.sql(f"DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")

    def file(self, name, content):
        path = self.folder / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return path

    def load(self, *arguments, status=0):
        done = deltrie("load", *arguments, "--table", "t", "--at", self.node.address)
        assert done.returncode == status, (done.stdout, done.stderr)
        return done.stderr

    def refusal(self, *arguments):
        return self.load(*arguments, status=1)

    def ingest(self, rows, mode="append"):
        address = f"grpc://{self.node.host}:{self.node.port + 1}"
        with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
            cursor.adbc_ingest("t", rows, mode=mode)

    def rows(self):
        return self.node.sql("SELECT * FROM t ORDER BY 1")


@pytest.fixture
def t(cluster, tmp_path):
    return Table(cluster[0], tmp_path)


def stamp(text, zone=None):
    return pa.array(pandas.to_datetime([text]).tz_localize(zone))


def as_files(t, values):
    parquet.write_table(pa.table({"x": values}), t.folder / "x.parquet")
    return [t.file("x.csv", f"x\n{values[0].as_py()}\n"), t.folder / "x.parquet"]


@pytest.mark.parametrize(
    ("column", "values", "expected"),
    [
        ("DECIMAL(20, 0)", pa.array([1234567890123457.0]), 1234567890123457),
        ("DECIMAL(20, 6)", pa.array([1712345678.123456]), Decimal("1712345678.123456")),
        ("DECIMAL(20, 0)", pa.array([2**64 - 1], pa.uint64()), 2**64 - 1),
        ("DECIMAL(9, 8)", pa.array([1.5e-7]), Decimal("0.00000015")),
        ("DECIMAL(4, 1)", pa.array([Decimal("1.500")], pa.decimal256(50, 3)), Decimal("1.5")),
        ("NUMERIC", pa.array([1712345678.123456]), Decimal("1712345678.123456")),
        ("INT", pa.array([12.0]), 12),
        ("BOOLEAN", pa.array([1]), True),
        ("FLOAT8", pa.array([0.1 + 0.2]), 0.1 + 0.2),
        ("FLOAT8", pa.array([2**60]), 2.0**60),
        ("DATE", stamp("2024-03-01"), MARCH_1),
        *(("DATE", stamp("2024-03-01", zone), MARCH_1) for zone in ["Europe/Berlin", "America/Lima", "+14:00"]),
        ("TIMESTAMP", stamp("2024-03-01 10:00", "UTC"), pandas.Timestamp("2024-03-01 10:00")),
        ("TIMESTAMPTZ", stamp("2024-03-01 10:00", "Asia/Tokyo"), datetime.datetime(2024, 3, 1, 1, tzinfo=datetime.UTC)),
        ("TEXT", pa.array([uuid.UUID(int=2**100).bytes], pa.uuid()), str(uuid.UUID(int=2**100))),
    ],
)
def test_a_value_that_fits_arrives_the_same_from_csv_parquet_and_adbc(t, column, values, expected):
    t.create(f"x {column}")
    t.load(*as_files(t, values))
    t.ingest(pa.table({"x": values}))
    assert t.rows() == [(expected,)] * 3


@pytest.mark.parametrize(
    ("column", "values", "why"),
    [
        ("INT", pa.array([0.4]), "rounded"),
        ("INT", pa.array([Decimal("2.5")]), "rounded"),
        ("DECIMAL(8, 2)", pa.array([1.005]).dictionary_encode(), "rounded"),
        ("DECIMAL(8, 2)", pa.array([1e-30]), "rounded"),
        ("DECIMAL(8, 2)", pa.array([Decimal("1.001")]), "rounded"),
        ("DECIMAL(8, 2)", pa.array([1_000_000]), "1000000"),
        ("FLOAT8", pa.array([2**53 + 1]), "rounded"),
        ("FLOAT8", pa.array([Decimal("0.12345678901234567891")]), "rounded"),
        ("BIGINT", pa.array([2**63], pa.uint64()), str(2**63)),
        ("DATE", stamp("2024-03-01 10:00"), "time of day"),
        ("DATE", stamp("2024-03-01 01:00", "Europe/Berlin"), "time of day"),
        ("TIMESTAMP", stamp("2024-03-01 10:00", "Europe/Berlin"), "time zone"),
        ("TIMESTAMP", stamp("2024-03-01 10:00:00.000000001"), "microseconds"),
        ("INTERVAL", pa.array(["1.5 microseconds"]), "microseconds"),
        ("INTERVAL", pa.array(["1 day -0.0005 ms ago"]), "microseconds"),
        ("INTERVAL", pa.array(["00:00:01.0000001"]), "microseconds"),
        ("INTERVAL", pa.array(["PT0.0000015S"]), "microseconds"),
        ("INTERVAL", pa.array(["1.05 years"]), "months"),
    ],
)
def test_a_value_that_would_change_is_refused_with_its_file_row_and_column(t, column, values, why):
    t.create(f"x {column}")
    for path in as_files(t, values):
        message = t.refusal(path)
        assert all(part in message for part in [path.name, "row 1", 'column "x"', why]), message
    with pytest.raises(adbc.Error, match=f'column "x".*row 0.*{why}'):
        t.ingest(pa.table({"x": values}))
    assert t.rows() == []


def test_an_interval_may_have_any_fraction_that_needs_no_rounding(t):
    t.create("x INTERVAL")
    t.ingest(pa.table({"x": ["1.5 ms", "0.0000001 days", "0.5 months", "1.25 years", "2.000 us"]}))
    expected = ["00:00:00.000002", "00:00:00.0015", "00:00:00.00864", "15 days", "1 year 3 mons"]
    assert [text for (text,) in t.node.sql("SELECT x::text FROM t ORDER BY t.x")] == expected


def test_numbers_are_rounded_only_on_request(t):
    t.create("x DECIMAL(8, 2)")
    t.load(*as_files(t, pa.array([0.1 + 0.2])), "--round")
    assert t.rows() == [(Decimal("0.30"),)] * 2


def test_a_type_that_no_table_has_is_not_stored_as_another(t):
    months = pa.table(pandas.DataFrame({"x": pandas.period_range("2024-01", periods=2, freq="M")}))
    lists = pa.table({"x": pa.array([[[1]]], pa.large_list(pa.list_(pa.int64())))})
    raw = pa.table({"x": [b"bytes"]})
    for rows, column in [(months, "BIGINT"), (lists, "TEXT"), (raw, "TEXT")]:
        t.node.sql("DROP TABLE IF EXISTS t")
        if rows is not raw:
            with pytest.raises(adbc.Error, match='column "x"'):
                t.ingest(rows, "create")
        t.create(f"x {column}")
        with pytest.raises(adbc.Error, match='column "x"'):
            t.ingest(rows)
        parquet.write_table(rows, t.folder / "x.parquet")
        assert 'column "x"' in t.refusal(t.folder / "x.parquet")


SPELLINGS = {
    "marked.csv": '\ufeff"n",s\r\n1,2" bore\r\n2,"a,;b"\r\n3,3" bore',
    "blank.csv": '\nn,s\n1,2" bore\n\n  \r\n2,"a,;b"\r3,3" bore\n\n',
    "semicolons.csv": 'N ;S ;\n1;"2"" bore";\n2;"a,;b";\n3;3" bore;\n',
    "spaced.csv": 's, n\n2" bore, 1\n"a,;b", "2"\n3" bore, 3\n',
    "tabs.tsv": 'n\ts\n1\t2" bore\n2\ta,;b\n3\t3" bore\n',
    "marked.jsonl": '\ufeff{"n": 1, "s": "2\\" bore"}\n\n{"S": "a,;b", "n": 2.0}\r\n{"n": 3, "s": "3\\" bore"}\n\n',
}


@pytest.mark.parametrize("name", SPELLINGS)
def test_the_same_rows_load_however_they_were_saved(t, name):
    t.create("n INT, s TEXT")
    t.load(t.file(name, SPELLINGS[name]))
    assert t.rows() == [(1, '2" bore'), (2, "a,;b"), (3, '3" bore')]


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("t.csv", 'n,s\n1,"open\n2,b\n', 'row 1, column "s": its opening quote'),
        ("t.csv", 'n,s\n1,"open\n2,b\n3,"c\n', 'row 1, column "s": text follows'),
        ("t.csv", "n,s\n1,a\n2\n", 'row 2, column "s"'),
        ("t.csv", "n,s\n1,a,b\n", "row 1: the row has 3 fields"),
        ("t.csv", "n,s,\n1,a,b\n", "column 3 has no name, but row 1"),
        ("t.csv", "n,N\n1,2\n", '"n" twice'),
        ("t.csv", "n,s\n1,é\n".encode("latin-1"), 'row 1, column "s": its encoding'),
        ("t.csv", "n,s\n1,a\n".encode("utf-16"), "not UTF-8"),
        ("t.csv", "", "it is empty"),
        ("t.jsonl", '{"n": 1}\n{"n": 1, "n": 2}\n', 'row 2: it has column "n" twice'),
        ("t.jsonl", '{"s": [1]}\n', 'row 1: column "s"'),
    ],
)
def test_a_malformed_file_is_refused_with_its_cause(t, name, content, cause):
    t.create("n INT, s TEXT")
    assert cause in t.refusal(t.file(name, content))
    assert t.rows() == []


@pytest.mark.parametrize(
    ("content", "cause", "option", "expected"),
    [
        ("Sales, 2024\n\nx,day\n1,2024-03-01\n", "title", ["--skip-lines", 2], [(1, MARCH_1)]),
        ("x,day\n1,01/03/2024\n", "01/03/2024, which is ambiguous", ["--date-order", "dmy"], [(1, MARCH_1)]),
        ("x,day\n1,3.1.2024\n", "3.1.2024, which is ambiguous", ["--date-order", "mdy"], [(1, MARCH_1)]),
        ("x;day\n1.250;\n", "1.250", ["--decimal-mark", "point"], [(1.25, None)]),
        ("x;day\n1,25;\n", "1,25", ["--decimal-mark", "comma"], [(1.25, None)]),
        ("x,day\n1,\n,\n", "empty rows", ["--empty-rows", "skip"], [(1, None)]),
        ("x,day\n1,\n,\n", "empty rows", ["--empty-rows", "null"], [(1, None), (None, None)]),
        ("x,note\n1,a\n", '"note"', ["--ignore", "note"], [(1, None)]),
    ],
)
def test_what_could_be_read_in_two_ways_is_refused_until_an_option_says_which(t, content, cause, option, expected):
    t.create("x DECIMAL(8, 3), day DATE")
    path = t.file("t.csv", content)
    assert cause in t.refusal(path)
    t.load(path, *option)
    assert t.rows() == expected


def test_nothing_is_made_null_in_silence(t):
    t.create("n INT, s TEXT")
    assert 'no column "s"' in t.load(t.file("a.csv", "n\n1\n"))
    assert 'the key "s"' in t.load(t.file("b.jsonl", '{"n": 2}'))
    assert "row 1 is empty" in t.load(t.file("c.csv", "n,s\n,\n3,c\n"))
    assert t.rows() == [(1, None), (2, None), (3, "c"), (None, None)]


def test_a_blank_line_of_a_lone_column_is_named_or_skipped(t):
    t.create("s TEXT")
    path = t.file("t.csv", "s\na\n  \n\nb\n")
    t.load(path, "--empty-rows", "skip")
    assert t.rows() == [("a",), ("b",)]
    t.create("s TEXT")
    remarks = t.load(path)
    assert "row 2 has only spaces" in remarks and "row 3 is empty" in remarks
    assert t.rows() == [("  ",), ("a",), ("b",), (None,)]


def test_long_files_keep_every_value_wherever_they_are_cut_for_reading(t):
    rows = [(n, -n / 7e9, 'é"\r\n,' * (n % 9) + "x") for n in range(70_000)]
    pandas.DataFrame(rows, columns=list("nfs")).to_csv(t.folder / "t.csv", index=False, lineterminator="\r\n")
    t.file("t.jsonl", "\n".join(json.dumps({"n": n, "f": f, "s": s}, ensure_ascii=n % 2) for n, f, s in rows))
    for name in ["t.csv", "t.jsonl"]:
        t.create("n INT, f FLOAT8, s TEXT")
        t.load(t.folder / name)
        assert t.rows() == rows


@pytest.mark.parametrize("format", ["csv", "parquet"])
def test_a_data_frame_loads_as_pandas_saves_it(t, format):
    frame = pandas.DataFrame({"id": [5, 7, 9], "n": [1, None, 3], "kind": pandas.Categorical(["a", "b", "a"])})
    by_range = frame.drop(columns="id").set_axis(pandas.RangeIndex(5, 10, 2, name="id"))
    for saved in [frame, frame.iloc[[1, 0, 2]], frame.set_index("kind"), by_range]:
        t.create("id INT, n INT, kind TEXT")
        getattr(saved, f"to_{format}")(t.folder / f"t.{format}")
        t.load(t.folder / f"t.{format}")
        assert t.rows() == [(5, 1, "a"), (7, None, "b"), (9, 3, "a")]


def test_each_partition_of_a_folder_is_loaded_once_with_its_values(t):
    rows = [("a/b é", 2024, 5), ("east", 2025, 5), (None, 2024, 5)]
    stock = t.folder / "stock"
    columns = pa.table(list(map(list, zip(*rows, strict=True))), names=["shop", "year", "n"])
    parquet.write_to_dataset(columns, stock, partition_cols=["shop", "year"])
    t.file("stock/_SUCCESS", "")
    t.create("shop TEXT, n INT")
    assert 'no column "year"' in t.refusal(stock)
    t.create("shop TEXT, year INT, n INT")
    assert "_SUCCESS" in t.load(stock)
    t.load(*stock.glob("*/*/*.parquet"))
    t.load(t.file("shop=a/year=1/t.jsonl", '{"n": 1}'))
    assert t.rows() == [("a", 1, 1), *rows]
    t.file("stock/_delta_log/0.json", "{}")
    assert "_delta_log" in t.refusal(stock)


def test_two_files_that_are_alike_are_both_loaded_under_a_label_and_one_that_is_named_twice_is_not(t):
    t.create("n INT")
    east, west = (t.file(f"{shop}/t.csv", "n\n1\n") for shop in ["east", "west"])
    t.load(east, west, east, "--label", "shops")
    t.load(west, east)
    assert t.rows() == [(1,), (1,)]


def test_a_file_that_another_program_has_corrected_doubles_nothing(t):
    t.create("id INT, price DECIMAL(8, 2), note TEXT")
    lines = "".join(f"{n},1.50,{'x' * 150}\n" for n in range(40_000))
    path = t.file("t.csv", f"id,price,note\n{lines}40000,n/a,x\n")
    assert "row 40001" in t.refusal(path)
    frame = pandas.read_csv(path)
    frame[::-1].to_csv(path)
    t.load(path)
    frame[["note", "price", "id"]].to_csv(path, sep=";")
    assert "--label" in t.refusal(path)
    assert t.node.sql("SELECT count(*), count(DISTINCT id) FROM t") == [(40_001, 40_001)]


def test_a_parquet_page_with_a_wrong_checksum_is_refused(t):
    t.create("s TEXT")
    path = t.folder / "t.parquet"
    parquet.write_table(pa.table({"s": ["a", "paid", "z"]}), path, compression="none", write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(b"paid", b"void"))
    assert "checksum" in t.refusal(path)
    assert t.rows() == []


def test_a_parquet_file_whose_counts_disagree_is_refused(t):
    t.create("n BIGINT")
    path = t.folder / "t.parquet"
    parquet.write_table(pa.table({"n": range(37)}), path, store_schema=False)
    # In Thrift, the next field as a 64-bit integer, and 37. The file, its group and its column each say so.
    count = b"\x16\x4a"
    *before, last = path.read_bytes().rsplit(count, 3)
    assert len(before) == 3
    for counts in [(0, 37, 37), (37, 36, 37), (37, 37, 38), (36, 36, 36), (38, 38, 38)]:
        path.write_bytes(b"".join(part + bytes([0x16, 2 * n]) for part, n in zip(before, counts, strict=True)) + last)
        assert "damaged" in t.refusal(path)
    assert t.rows() == []


@pytest.mark.parametrize(
    ("arguments", "environment"),
    [
        (["dump", "s3://bucket/monday"], {}),
        (["dump", "gs:/bucket/t.csv", "--table", "t"], {}),
        (["load", "file:///t.csv", "--table", "t"], {}),
        (["status", "--config", "s3://bucket/node.env"], {}),
        (["status"], {"DELTRIE_CREDENTIALS": "s3://bucket/keys"}),
        (["credentials", "--dir", "s3://bucket/keys"], {}),
    ],
)
def test_a_url_is_not_taken_for_a_path(cluster, tmp_path, arguments, environment):
    at = [] if arguments[0] == "credentials" else ["--at", cluster[0].address]
    command = [BINARY, *arguments, *at]
    environment = os.environ | environment
    done = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True, check=False)
    assert done.returncode != 0 and "it is a URL" in done.stderr, done.stderr
    assert list(tmp_path.iterdir()) == []


def test_a_dump_of_the_first_edition_keeps_its_meaning_through_a_restore_and_another_dump(t):
    table = {"name": "t", "is_table": True, "sql": "CREATE TABLE t (id INT PRIMARY KEY, x NUMERIC)", "files": ["t.csv"]}
    view = {"name": "v", "is_table": False, "sql": "CREATE MATERIALIZED VIEW v AS SELECT x::TEXT FROM t"}
    t.file("old/t.csv", "id,x,_diff\n1,1.5000000000000000,1\n")
    t.file("old/dump.json", json.dumps({"format": 1, "time": 1, "relations": [table, view]}))
    t.node.sql("CREATE TABLE recent (x NUMERIC)")
    for source, target in [("old", "new"), ("new", "newer")]:
        for arguments in [("load", t.folder / source), ("dump", t.folder / target)]:
            done = deltrie(*arguments, "--at", t.node.address)
            assert done.returncode == 0, done.stderr
        assert t.node.sql("SELECT name, edition FROM pg_definitions ORDER BY 1") == [("recent", 2), ("t", 1), ("v", 1)]
        assert t.node.sql("SELECT * FROM v") == [("1.5000000000000000",)]
        t.node.sql("INSERT INTO t VALUES (1, 0.00000000000000019)")
        assert t.rows() == [(1, Decimal("2e-16"))]
        t.node.sql("DROP TABLE t, recent CASCADE")


@pytest.mark.parametrize("type", ["NUMERIC", "NUMERIC(40, 0)"])
def test_a_number_that_is_held_as_text_is_read_as_other_numbers_are(t, type):
    t.create(f"id INT, euros {type}")
    file = t.file("prices.csv", 'id;euros\n1;""\n2;12.000\n')
    assert "--decimal-mark" in t.refusal(file)
    t.load(file, "--decimal-mark", "point")
    assert t.rows() == [(1, None), (2, 12)]


def test_a_table_can_be_loaded_though_a_schema_has_its_name(t):
    t.node.sql("CREATE SCHEMA t")
    t.create("id INT")
    t.load(t.file("a.csv", "id\n1\n"))
    assert t.rows() == [(1,)]


@pytest.mark.parametrize("row", [2, 200_000])
def test_copy_names_the_row_of_a_bad_value_as_a_load_does(db, row):
    db.execute("CREATE TABLE t (n INT)")
    with pytest.raises(psycopg.DataError, match=f"row {row} holds oops"), db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\n" * (row - 1) + "oops\n")


@pytest.mark.parametrize(
    ("name", "content", "options", "cause"),
    [
        ("t.csv", "x,day\n1,3/9/2031\n", [], "give --date-order"),
        ("t.csv", "x,day\n1,3/9/31\n", ["--date-order", "mdy"], "a year of four"),
        ("t.csv", "x,day\n1,09-Mar-2031\n", [], "a month in digits"),
        ("t.csv", "x;day\n1;\n12,5;\n", [], "row 2 holds 12,5; if its comma is decimal, give --decimal-mark comma"),
        ("t.csv", "x;day\n1.234,5;\n", ["--decimal-mark", "comma"], "holds 1.234,5; --decimal-mark says comma"),
        ("t.jsonl", '{"x": "12,5"}', [], "--decimal-mark comma"),
        ("t.jsonl", '{"x": 1}\n{"x": NaN}\n', [], 'row 2 is not valid JSON: NaN and Infinity need quotes, near {"x": NaN}'),
        ("t.jsonl", '{"x": -Infinity}\n', [], "need quotes"),
        ("t.jsonl", '{"x": 1,}\n', [], "trailing comma"),
        ("t.jsonl", b'{"x": "\xe9"}\n', [], "not in UTF-8"),
    ],
)
def test_a_refusal_names_the_cause_and_only_an_option_that_would_help(t, name, content, options, cause):
    t.create("x DECIMAL(8, 3), day DATE")
    assert cause in t.refusal(t.file(name, content), *options)
