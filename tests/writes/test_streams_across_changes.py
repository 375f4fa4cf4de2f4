"""A stream that stays open while its table changes gains no right, and loses no retraction."""

from datetime import datetime

import pyarrow as pa
import pytest
from harness import Producer
from harness.users import as_user
from pyarrow import flight

GRAMS = "ALTER TABLE t ALTER weight TYPE BIGINT USING weight * 1000"


def row(weight, diff):
    return {"id": [1], "weight": [weight], "_diff": [diff]}


def test_a_producer_that_may_only_insert_replaces_no_row_once_its_table_has_a_primary_key(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE USER depot PASSWORD 'depot secret'; CREATE TABLE notes (id INT NOT NULL, note TEXT)")
    node.sql("INSERT INTO notes VALUES (1, 'kept'); GRANT INSERT ON notes TO depot")
    with Producer(node, "notes", options=as_user("depot")) as producer:
        producer.write(1, {"id": [2], "note": ["new"]})
        node.sql("ALTER TABLE notes ADD PRIMARY KEY (id)")
        with pytest.raises(flight.FlightUnauthorizedError, match="UPDATE"):
            producer.write(2, {"id": [1], "note": ["replaced"]})
    assert node.sql("SELECT note FROM notes WHERE id = 1") == [("kept",)]


@pytest.mark.parametrize("columns", ["id INT, weight INT", "id INT, weight INT PRIMARY KEY"])
def test_a_retraction_is_refused_after_a_change_of_units_until_the_producer_is_opened_anew(cluster, db, columns):
    db.execute(f"CREATE TABLE t ({columns})")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, row(5, 1))
        db.execute(GRAMS)
        with pytest.raises(pa.ArrowException, match="has got other values since this producer began"):
            producer.write(2, row(5, -1))
    assert db.execute("TABLE t").fetchall() == [(1, 5000)]
    with Producer(cluster[1], "t", producer.name) as producer:
        producer.write(2, row(5000, -1))
    assert db.execute("SELECT count(*) FROM t").fetchall() == [(0,)]


@pytest.mark.parametrize(
    ("columns", "change"),
    [
        ("id INT, weight INT", "ALTER TABLE t ALTER weight TYPE BIGINT"),
        ("id INT, weight INT", 'ALTER TABLE t ALTER weight TYPE BIGINT USING "weight"::bigint'),
        ("id INT PRIMARY KEY, weight INT", GRAMS),
    ],
)
def test_a_retraction_that_still_finds_its_row_is_taken(cluster, db, columns, change):
    db.execute(f"CREATE TABLE t ({columns})")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, row(5, 1))
        db.execute(change)
        producer.write(2, row(5, -1))
    assert db.execute("TABLE t").fetchall() == []


@pytest.mark.parametrize(
    ("type", "value", "change"),
    [
        ("TIMESTAMP", datetime(2020, 1, 1, 5), "TIMESTAMPTZ"),
        ("TIMESTAMP", datetime(2020, 1, 1, 5), "TIMESTAMP USING weight::date"),
        ("JSONB", '{"b":1,"a":2}', "TEXT"),
        ("TEXT", "abcdef", "TEXT USING weight::varchar(3)"),
    ],
)
def test_a_retraction_is_refused_after_a_cast_that_changes_values(cluster, db, type, value, change):
    db.execute(f"CREATE TABLE t (id INT, weight {type}); SET timezone = 'Asia/Tokyo'")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, row(value, 1))
        db.execute(f"ALTER TABLE t ALTER weight TYPE {change}")
        with pytest.raises(pa.ArrowException, match="has got other values"):
            producer.write(2, row(value, -1))
