"""A producer's values are stored through the usual migrations, as if each batch came before or after them."""

import time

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
