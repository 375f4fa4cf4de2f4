"""A producer's values are stored through the usual migrations, as if each batch came before or after them."""

import time

import deltrie
import pyarrow as pa
import pytest
from harness import Producer

REPLACE = "ALTER TABLE t ADD wide BIGINT; UPDATE t SET wide = a; ALTER TABLE t DROP a; ALTER TABLE t RENAME wide TO a"


@pytest.mark.parametrize(
    "migration, given",
    [
        (REPLACE, {"a": [7]}),
        ("ALTER TABLE t ALTER a SET DEFAULT 7; UPDATE t SET a = 7", {}),
        ("ALTER TABLE t DROP a; ALTER TABLE t ADD a INT DEFAULT 7", {}),
    ],
)
def test_a_batch_that_waits_for_a_migration_is_stored_as_one_after_it(cluster, db, migration, given):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT DEFAULT 1)")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"id": [1]} | given)
        db.execute(f"BEGIN; {migration}")
        producer.send(2, {"id": [2]} | given)
        # Nothing shows that it waits. If it comes later, the rows are the same.
        time.sleep(1)
        db.execute("COMMIT")
        producer.ack()
        assert producer.write(2, {"id": [2]} | given)["duplicate"]
        producer.write(3, {"id": [3]} | given)
    assert db.execute("SELECT id, a FROM t ORDER BY id").fetchall() == [(1, 7), (2, 7), (3, 7)]


TOKEN = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"


@pytest.mark.parametrize(
    "old, new, value", [("NUMERIC", "BIGINT", 7), ("NUMERIC", "NUMERIC(12, 2)", 7), ("UUID", "TEXT", TOKEN)]
)
def test_so_is_one_whose_values_fit_both_types_of_a_column(cluster, db, old, new, value):
    db.execute(f"CREATE TABLE t (v {old})")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"v": [value]})
        db.execute(f"BEGIN; ALTER TABLE t ALTER v TYPE {new}")
        producer.send(2, {"v": [value, None]})
        time.sleep(1)
        db.execute("COMMIT")
        producer.ack()
    assert db.execute("SELECT v FROM t ORDER BY v").fetchall() == [(value,), (value,), (None,)]


@pytest.mark.parametrize("is_idle", [False, True])
def test_a_stream_follows_a_rename_of_the_column_that_has_replaced_its_own(cluster, db, is_idle):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT)")
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"id": [1], "a": [7]})
        for seq in (2, 3):
            db.execute(REPLACE)
            if not is_idle:
                producer.write(seq, {"id": [1], "a": [7]})
        db.execute("ALTER TABLE t RENAME a TO amount; ALTER TABLE t ADD a INT")
        producer.write(2 if is_idle else 4, {"id": [2], "a": [7]})
    assert db.execute("SELECT id, amount, a FROM t ORDER BY id").fetchall() == [(1, 7, None), (2, 7, None)]


@pytest.mark.parametrize("heir", ["narrow", "a"])
def test_a_renamed_column_is_replaced_under_its_last_name_or_the_producers(cluster, db, heir):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT)")
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"id": [1], "a": [7]})
        db.execute("ALTER TABLE t RENAME a TO narrow")
        db.execute("BEGIN; ALTER TABLE t ADD wide BIGINT; UPDATE t SET wide = narrow; ALTER TABLE t DROP narrow")
        producer.send(2, {"id": [2], "a": [7]})
        time.sleep(1)
        db.execute(f"ALTER TABLE t RENAME wide TO {heir}; COMMIT")
        producer.ack()
        producer.write(3, {"id": [3], "a": [7]})
    assert db.execute("SELECT * FROM t ORDER BY id").fetchall() == [(1, 7), (2, 7), (3, 7)]


def test_a_producer_that_writes_the_old_column_and_the_new_goes_on(cluster, db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, wide BIGINT)")
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"id": [1], "a": [7], "wide": [700]})
        db.execute("ALTER TABLE t DROP a; ALTER TABLE t RENAME wide TO a")
        producer.write(2, {"id": [2], "a": [7], "wide": [700]})
    assert db.execute("SELECT * FROM t ORDER BY id").fetchall() == [(1, 700), (2, 700)]


def test_a_name_stays_with_a_column_that_is_newer_than_its_stream(cluster, db):
    db.execute("CREATE TABLE t (id INT)")
    with deltrie.connect(cluster[0].address).producer("t", name="older") as producer:
        for change, row in [
            ("SELECT 1", {"id": 1}),
            ("ALTER TABLE t ADD price INT", {"id": 2, "price": 7}),
            ("ALTER TABLE t RENAME price TO dollars; ALTER TABLE t ADD price INT", {"id": 3, "price": 7}),
        ]:
            db.execute(change)
            producer.send([row])
            producer.flush()
    assert db.execute("SELECT dollars, price FROM t WHERE id > 1").fetchall() == [(7, None)] * 2


@pytest.mark.parametrize(
    "change",
    [
        "ADD id UUID PRIMARY KEY DEFAULT gen_random_uuid()",
        "ADD seen TIMESTAMPTZ DEFAULT now(), ADD PRIMARY KEY (parcel, seen)",
        "ADD lot FLOAT8 DEFAULT random(), ADD id TEXT GENERATED ALWAYS AS (lot::text) STORED PRIMARY KEY",
    ],
)
def test_no_part_of_a_new_primary_key_is_made_up_for_a_retraction(cluster, db, change):
    db.execute("CREATE TABLE t (parcel BIGINT)")
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"parcel": [1], "_diff": [1]})
        db.execute(f"ALTER TABLE t {change}")
        producer.write(2, {"parcel": [2], "_diff": [1]})
        with pytest.raises(pa.ArrowException, match="a retraction needs the new column"):
            producer.write(3, {"parcel": [1], "_diff": [-1]})


def test_a_retraction_by_key_needs_no_new_column_outside_the_key(cluster, db):
    db.execute("CREATE TABLE t (parcel BIGINT PRIMARY KEY)")
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"parcel": [1], "_diff": [1]})
        db.execute("ALTER TABLE t ADD id UUID DEFAULT gen_random_uuid()")
        producer.write(2, {"parcel": [1], "_diff": [-1]})
    assert db.execute("TABLE t").fetchall() == []
