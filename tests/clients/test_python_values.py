"""The Python client stores each value as it was sent, whatever else is in its batch, or refuses it."""

import datetime
import uuid
from decimal import Decimal

import deltrie
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

DAY, NOON = datetime.date(2024, 1, 1), datetime.datetime(2024, 1, 2, 12, 30)
TOKYO = NOON.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=9)))
EVENING = datetime.datetime.fromisoformat("2024-01-01 19:00-05:00")
SHAPES = {
    "rows": lambda columns: [dict(zip(columns, row)) for row in zip(*columns.values())],
    "columns": dict,
    "frame": lambda columns: pd.DataFrame({name: pd.Series(it, dtype=object) for name, it in columns.items()}),
}
# A column's type, and then values with the texts that PostgreSQL gives for them.
KEPT = [
    ("NUMERIC", (Decimal("1.5"), "1.5"), (Decimal("2.25"), "2.25"), (None, None)),
    ("NUMERIC", (Decimal("1.50"), "1.50"), (3, "3"), (0.1, "0.1"), (Decimal("1E+2"), "100")),
    ("NUMERIC", (10**40, str(10**40)), (0.5, "0.5")),
    ("NUMERIC", (Decimal("1.50"), "1.50"), (Decimal("2.25"), "2.25")),
    ("DECIMAL(5, 2)", (Decimal("1.5"), "1.50"), (Decimal("2.250"), "2.25")),
    ("BIGINT", (2**60 + 1, str(2**60 + 1)), (2.0, "2")),
    ("FLOAT8", (np.float32(0.5), "0.5"), (2**24 + 1, "16777217")),
    ("NUMERIC[]", ([Decimal("1.5"), None], "{1.5,NULL}"), (None, None), ([], "{}"), ([Decimal("2.25")], "{2.25}")),
    ("INT[]", ([Decimal("1.0")], "{1}"), ((2,), "{2}")),
    ("TIMESTAMP", (DAY, "2024-01-01 00:00:00"), (NOON, "2024-01-02 12:30:00"), (pd.NaT, None)),
    ("TIMESTAMP[]", ([DAY], '{"2024-01-01 00:00:00"}'), ([NOON], '{"2024-01-02 12:30:00"}')),
    ("TIMESTAMPTZ", (NOON, "2024-01-02 12:30:00+00"), (TOKYO, "2024-01-02 03:30:00+00")),
    ("TIMESTAMPTZ", (NOON, "2024-01-02 12:30:00+00"), (EVENING, "2024-01-02 00:00:00+00")),
    ("INTERVAL", (3 * pd.DateOffset(months=1), "3 mons"), (-pd.DateOffset(2), "-2 days")),
    ("NUMERIC", (1e23, str(10**23)), (2**53 + 1, str(2**53 + 1))),
    ("INT[]", (np.ma.array([1, 2], mask=[False, True]), "{1,NULL}"), (np.ma.array([3]), "{3}")),
    ("TEXT", ("a", "a"), (np.str_("b"), "b"), (pd.NA, None)),
]


def producer(cluster):
    return deltrie.connect(cluster[0].address).producer("t", name=uuid.uuid4().hex)


@pytest.mark.parametrize("shape", SHAPES)
def test_a_value_is_stored_the_same_alone_and_among_others(cluster, db, shape):
    for kind, *pairs in KEPT:
        db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT, v {kind})")
        values, texts = zip(*pairs)
        with producer(cluster) as writer:
            writer.send(SHAPES[shape]({"id": range(len(values)), "v": values}))
            writer.flush()
            assert tuple(text for (text,) in db.execute("SELECT v::TEXT FROM t ORDER BY id")) == texts
            for id, value in enumerate(values):
                writer.send(SHAPES[shape]({"id": [id], "v": [value], "_diff": [-1]}))
        assert db.execute("SELECT * FROM signed_rows('t')").fetchall() == []


@pytest.mark.parametrize(
    ("kind", "values", "words"),
    [
        ("DATE", [DAY, NOON], "12:30"),
        ("DATE", [EVENING], "19:00"),
        ("NUMERIC", [2.0**60, 2**53 + 1], "too large a float"),
        ("DATE", [DAY, 7], "mixes date and int"),
        ("DECIMAL(5, 2)", [Decimal("1.5"), Decimal("1.255")], "1.255"),
        ("TIMESTAMP", [pd.Timestamp("2024-01-01 00:00:00.000000001")], "microseconds"),
        ("INTERVAL", [pd.Timedelta(1)], "microseconds"),
        ("TIME", [TOKYO.timetz()], "time zone"),
    ],
)
def test_a_value_that_would_change_is_refused(cluster, db, kind, values, words):
    db.execute(f"CREATE TABLE t (v {kind})")
    with pytest.raises((deltrie.Error, TypeError, ValueError), match=words), producer(cluster) as writer:
        writer.send({"v": values})


@pytest.mark.parametrize("shape", [np.array, lambda it: list(np.array(it)), lambda it: pd.Series(np.array(it))])
def test_numpys_bytes_are_not_cut_at_a_zero(cluster, db, shape):
    digests = [b"\x07\x00\xaa\xbb", b"\x07\x00\xcc\xdd"]
    db.execute("CREATE TABLE t (v BYTEA PRIMARY KEY, name TEXT)")
    with producer(cluster) as writer:
        writer.send({"v": shape(digests), "name": np.ma.array(["a", "b"], mask=[False, True])})
    assert db.execute("SELECT * FROM t ORDER BY v").fetchall() == list(zip(digests, ["a", None]))


@pytest.mark.parametrize("shape", [np.array, list])
def test_numpys_times_keep_the_factor_of_their_unit(cluster, db, shape):
    db.execute("CREATE TABLE t (at TIMESTAMP, span INTERVAL)")
    with producer(cluster) as writer:
        writer.send({"at": shape(np.array([3], "datetime64[10s]")), "span": shape(np.array([3], "timedelta64[10s]"))})
    assert db.execute("SELECT at::TEXT, span::TEXT FROM t").fetchall() == [("1970-01-01 00:00:30", "00:00:30")]


MONTHS = pd.DataFrame({"v": pd.period_range("2024-01", periods=2, freq="M")})


@pytest.mark.parametrize(
    ("kind", "rows", "words"),
    [
        ("INT", pd.DataFrame({"v": [300, 400]}).to_dict(), "is a dict"),
        ("TEXT", {"v": "AMS"}, "is a str"),
        ("TEXT", {"v": np.array("AMS")}, "is a ndarray"),
        ("INT", {"v": b"AMS"}, "is a bytes"),
        ("INT", MONTHS, "periods"),
        ("INT", MONTHS.astype("category"), "periods"),
        ("INT", pa.table(MONTHS), "periods"),
    ],
)
def test_a_column_that_would_be_read_as_other_values_is_refused(cluster, db, kind, rows, words):
    db.execute(f"CREATE TABLE t (v {kind})")
    with pytest.raises(TypeError, match=words), producer(cluster) as writer:
        writer.send(rows)


def test_rows_that_are_changed_after_send_are_saved_as_they_were_sent(cluster, db):
    db.execute("CREATE TABLE t (id BIGINT)")
    frame, array = pd.DataFrame({"id": [0]}), np.array([0])
    with producer(cluster) as writer:
        for id in range(20):
            frame.loc[0, "id"] = array[0] = id
            for rows in frame, {"id": array}, pa.table({"id": array}):
                writer.send(rows)
    assert db.execute("SELECT id, count(*) FROM t GROUP BY id ORDER BY id").fetchall() == [(id, 3) for id in range(20)]


def test_a_data_frames_named_index_is_a_column(cluster, db):
    db.execute("CREATE TABLE t (id BIGINT DEFAULT 9, v FLOAT8)")
    with producer(cluster) as writer:
        writer.send(pd.DataFrame({"v": [0.5, None]}).rename_axis("id"))
    assert db.execute("SELECT * FROM t ORDER BY id").fetchall() == [(0, 0.5), (1, None)]
