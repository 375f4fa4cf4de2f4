"""Rows that expire: each row goes once, none too early, and views follow."""

import time

import psycopg
import pytest
from harness import Producer, Subscriber, deltrie, eventually, expect_status
from psycopg import errors


def signed(node, table, columns="id"):
    return node.sql(f"SELECT {columns}, _diff FROM signed_rows('{table}') ORDER BY 1")


def test_a_row_of_either_sign_goes_after_its_time_and_null_stays(cluster, db):
    db.execute("CREATE TABLE t (id INT, seen TIMESTAMPTZ) WITH (expires_at = 'seen + INTERVAL ''7 seconds''')")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t")
    with Subscriber(cluster[1], "SELECT * FROM t") as subscriber:
        subscriber.next()
        db.execute("""INSERT INTO t (id, seen, _diff) VALUES
            (1, now(), 3), (2, '2001-01-01', -2), (4, NULL, 1), (8, '2999-01-01', 1), (16, '2001-01-01', 1)""")
        eventually(lambda: signed(cluster[2], "t") == [(4, 1), (8, 1)])
        retracted = []
        while not retracted:
            retracted = [(seen, diff) for (id, seen), diff in subscriber.next().items() if id == 1 and diff < 0]
        ((seen, diff),) = retracted
        assert diff == -3 and subscriber.time > 1000 * (seen.timestamp() + 7)
    assert db.execute("SELECT * FROM total").fetchall() == [(12,)]


def test_a_timestamp_with_no_zone_expires_in_its_creators_zone(cluster, db):
    db.execute("SET TIME ZONE 'Pacific/Honolulu'")
    db.execute("CREATE TABLE t (id INT, until TIMESTAMP) WITH (expires_at = 'until')")
    db.execute("INSERT INTO t VALUES (1, localtimestamp - INTERVAL '1 hour'), (2, localtimestamp + INTERVAL '1 hour')")
    eventually(lambda: len(signed(cluster[0], "t")) < 2)
    assert signed(cluster[0], "t") == [(2, 1)]


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_row_that_is_renewed_or_deleted_during_a_sweep_is_left_alone(cluster, db, key):
    db.execute(f"CREATE TABLE t (id INT {key}, until TIMESTAMPTZ) WITH (expires_at = 'until')")
    db.execute("INSERT INTO t SELECT id, now() + INTERVAL '5 seconds' FROM generate_series(1, 3) AS id")
    with db.transaction():
        assert db.execute("UPDATE t SET until = '2999-01-01' WHERE id + 0 = 1").rowcount == 1
        db.execute("DELETE FROM t WHERE id = 2")
        # A sweep finds all three rows meanwhile, and waits for the lock.
        time.sleep(12)
    eventually(lambda: (3, 1) not in signed(cluster[1], "t"))
    assert signed(cluster[1], "t") == [(1, 1)]


def test_many_rows_expire_once_each_while_nodes_fail(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "512MiB"])
    cluster[0].sql("CREATE TABLE t (id BIGINT, until TIMESTAMPTZ) WITH (expires_at = 'until')")
    cluster[0].sql("CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(id) FROM t")
    cluster[0].sql("INSERT INTO t SELECT id, CASE WHEN id > 100 THEN now() END FROM generate_series(1, 1000000) AS id")
    eventually(lambda: cluster[0].sql("SELECT count < 1000000 FROM total")[0][0])
    for node in cluster.nodes:
        node.restart()
        cluster.wait_whole()
        assert node.sql("SELECT * FROM negative_rows('t')") == []
    eventually(lambda: cluster[0].sql("SELECT * FROM total") == [(100, 5050)])
    assert signed(cluster[0], "t") == [(id, 1) for id in range(1, 101)]


@pytest.mark.parametrize(("save", "restore"), [("backup", "restore"), ("dump", "load")])
def test_rows_go_on_expiring_after_a_restore(cluster, db, tmp_path, save, restore):
    db.execute("CREATE TABLE t (id INT, day DATE) WITH (expires_at = 'day + 30')")
    db.execute("INSERT INTO t VALUES (1, '2001-01-01'), (2, current_date)")
    deltrie(save, tmp_path / "saved", "--at", cluster[0].address).check_returncode()
    db.execute("DROP TABLE t")
    deltrie(restore, tmp_path / "saved", "--at", cluster[0].address).check_returncode()
    db.execute("INSERT INTO t VALUES (3, current_date - 31)")
    eventually(lambda: signed(cluster[0], "t") == [(2, 1)])


@pytest.mark.parametrize(
    "expression",
    ["", "id", "missing", "at +", "at, at", "now()", "least(at, now())", "max(at)", "max(at) OVER ()", "(SELECT at)",
     "at + random() * INTERVAL ''1 day''", "at + $1", "DATE ''2001-01-01''", "generate_series(at, at, ''1 day'')"],
)  # fmt: skip
def test_an_expiry_that_is_no_instant_of_the_row_alone_is_refused(db, expression):
    with pytest.raises(psycopg.Error, match="in expires_at") as raised:
        db.execute(f"CREATE TABLE t (id INT, at TIMESTAMPTZ) WITH (expires_at = '{expression}')")
    assert raised.value.sqlstate != "XX000"


def test_only_a_table_can_expire(db):
    with pytest.raises(errors.InvalidTableDefinition, match="only for a table"):
        db.execute("CREATE MATERIALIZED VIEW v WITH (expires_at = 'day') AS SELECT DATE '2001-01-01' AS day")


def test_a_row_whose_expiry_cannot_be_computed_is_refused(cluster, db):
    db.execute("CREATE TABLE t (id BIGINT PRIMARY KEY, day TEXT NOT NULL) WITH (expires_at = 'day::date')")
    db.execute("INSERT INTO t VALUES (1, '2999-01-01'), (2, '2999-01-01')")
    for statement in [
        "INSERT INTO t VALUES (3, 'soon')",
        "UPDATE t SET day = 'soon' WHERE id = 1",
        "UPDATE t SET day = ''",
    ]:
        with pytest.raises(psycopg.DataError, match="expires_at"):
            db.execute(statement)
    with Producer(cluster[0], "t") as producer:
        producer.write(1, {"id": [2, 4], "day": [None, "2999-01-02"], "_diff": [-1, 1]})
        with expect_status("INVALID_ARGUMENT", "expires_at"):
            producer.write(2, {"id": [3], "day": ["soon"], "_diff": [1]})
    assert signed(cluster[0], "t", "id, day") == [(1, "2999-01-01", 1), (4, "2999-01-02", 1)]


def test_rows_go_on_expiring_after_an_enum_gets_a_new_label(cluster, db):
    db.execute("CREATE TYPE stage AS ENUM ('new', 'sent')")
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, stage stage, until TIMESTAMPTZ) WITH (expires_at = 'until')")
    for change in ("SELECT 1", "ALTER TYPE stage ADD VALUE 'lost'"):
        db.execute(change)
        db.execute("INSERT INTO t VALUES (1, 'new', '2001-01-01')")
        eventually(lambda: signed(cluster[0], "t") == [])
