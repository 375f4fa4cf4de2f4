"""A subscriber to whole rows that has gone on through a rename and a new column."""

import pyarrow as pa
import pytest
from harness import Subscriber

ADD = "ALTER TABLE u ADD c INT DEFAULT 7"
AWAY, BACK = "ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t"


@pytest.mark.parametrize(
    ("changes", "name"),
    [
        (["ALTER TABLE t ADD c INT DEFAULT 7", AWAY], "u"),
        ([AWAY, ADD], "u"),
        ([AWAY, ADD, BACK], "t"),
    ],
)
def test_a_resumed_subscriber_retracts_only_rows_that_it_has(cluster, db, changes, name):
    db.execute("CREATE TABLE t (a INT) WITH (retain = '1 minute'); INSERT INTO t VALUES (1)")

    def now():
        return db.execute("SELECT current_tick()").fetchone()[0]

    with Subscriber(cluster[0], "SELECT * FROM t") as first:
        first.next()
        for change in changes:
            db.execute(change)
        assert first.through(now()) == {(1,): 1}
    db.execute(f"DELETE FROM {name}")
    try:
        with Subscriber(cluster[1], f"SELECT * FROM {name}", after=first.time) as resumed:
            resumed.contents = first.contents
            assert not resumed.through(now())
    except pa.ArrowException as error:
        assert "OUT_OF_RANGE" in str(error)


@pytest.mark.parametrize("name", ["t", "u"])
def test_a_subscriber_whose_rows_hold_a_name_retracts_only_rows_that_it_has(cluster, db, name):
    db.execute("CREATE TABLE t (a INT) WITH (retain = '1 minute'); INSERT INTO t VALUES (1)")
    query = "SELECT to_jsonb(x)::text FROM {} x".format

    def now():
        return db.execute("SELECT current_tick()").fetchone()[0]

    try:
        with Subscriber(cluster[0], query("t")) as first:
            first.next()
            if name != "t":
                db.execute(f"ALTER TABLE t RENAME TO {name}")
            db.execute(f"ALTER TABLE {name} RENAME a TO b")
            first.through(now())
        db.execute(f"DELETE FROM {name}")
        with Subscriber(cluster[1], query(name), after=first.time) as resumed:
            resumed.contents = first.contents
            assert not resumed.through(now())
    except pa.ArrowException as error:
        assert "OUT_OF_RANGE" in str(error)
