"""`ALTER`, `CREATE OR REPLACE` and `CREATE TABLE AS`, with views, producers and subscribers going on."""

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Producer, Subscriber, eventually
from harness.commands import dump_and_restore
from psycopg import errors

SHOP = """
    CREATE TABLE orders (id BIGINT PRIMARY KEY, shop BIGINT, cents BIGINT, note TEXT);
    INSERT INTO orders SELECT g, g % 3, g, 'n' FROM generate_series(1, 9) g;
    CREATE INDEX by_shop ON orders (shop);
    CREATE VIEW everything AS SELECT * FROM orders;
    CREATE MATERIALIZED VIEW totals AS SELECT shop, sum(orders.cents)::BIGINT AS cents FROM orders GROUP BY shop;
    CREATE MATERIALIZED VIEW best AS SELECT max(cents) AS cents FROM totals"""


def rows(db, query):
    return sorted(db.execute(query).fetchall(), key=repr)


def catch_up(subscriber, db):
    (now,) = db.execute("SELECT current_tick()").fetchone()
    while subscriber.time < now:
        subscriber.next()
    return dict(subscriber.contents)


def test_views_keep_their_meaning_through_renames_new_columns_a_restart_and_a_dump(start_cluster, tmp_path):
    cluster = start_cluster()
    with cluster[0].connect() as db:
        db.execute(SHOP)
        for change in [
            "ALTER TABLE orders RENAME COLUMN cents TO price",
            "ALTER TABLE orders ADD COLUMN cents BIGINT NOT NULL DEFAULT -1",
            "ALTER TABLE orders RENAME shop TO store",
            "ALTER TABLE orders RENAME TO sales",
            "CREATE TABLE orders (id INT)",
            "CREATE SCHEMA s",
            "ALTER MATERIALIZED VIEW totals SET SCHEMA s",
            "ALTER VIEW everything RENAME TO old_shape",
            "INSERT INTO sales VALUES (10, 1, 100, 'm', 5)",
        ]:
            db.execute(change)

    def check():
        assert cluster[1].sql("SELECT * FROM best") == [(112,)]
        assert cluster[1].sql("SELECT cents FROM s.totals WHERE shop = 0") == [(18,)]
        assert cluster[2].sql("SELECT * FROM old_shape WHERE cents = 100") == [(10, 1, 100, "m")]
        assert cluster[2].sql("SELECT * FROM sales WHERE store = 0 AND id = 3") == [(3, 0, 3, "n", -1)]

    check()
    cluster.restart_all()
    check()
    dump_and_restore(cluster, tmp_path / "dump", "DROP TABLE sales, orders CASCADE; DROP SCHEMA s")
    check()


@pytest.mark.parametrize("block", ["{}", "BEGIN; {}; COMMIT"])
def test_subscribers_and_producers_go_on_through_new_and_dropped_columns(cluster, db, block):
    db.execute("CREATE TABLE t (k BIGINT, spare BIGINT, n BIGINT)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT k, sum(n)::BIGINT AS n FROM t GROUP BY k")
    of_table, of_view = Subscriber(cluster[1], "SELECT k, n FROM t"), Subscriber(cluster[2], "SELECT * FROM v")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"k": [1, 2], "spare": [0, 0], "n": [10, 20]})
        db.execute(block.format("ALTER TABLE t ADD COLUMN label TEXT, ADD COLUMN m BIGINT DEFAULT 7"))
        producer.write(2, {"k": [1], "spare": [0], "n": [1]})
    with Producer(cluster[2], "t", producer.name) as producer:
        assert producer.write(1, {"k": [1, 2], "spare": [0, 0], "n": [10, 20]})["duplicate"]
        db.execute(block.format("ALTER TABLE t DROP COLUMN spare"))
        producer.write(3, {"k": [3], "spare": [0], "n": [3]})
    db.execute("INSERT INTO t (k, n, label, m, _diff) VALUES (2, 20, NULL, 7, -1)")
    assert rows(db, "SELECT * FROM t") == [(1, 1, None, 7), (1, 10, None, 7), (3, 3, None, 7)]
    assert catch_up(of_table, db) == {(1, 1): 1, (1, 10): 1, (3, 3): 1}
    assert catch_up(of_view, db) == {(1, 11): 1, (3, 3): 1}


def test_a_producer_may_leave_out_a_new_column_whose_default_varies(cluster, db):
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY)")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"k": [1]})
        db.execute("ALTER TABLE t ADD at TIMESTAMPTZ NOT NULL DEFAULT now(), ADD token UUID DEFAULT gen_random_uuid()")
        producer.write(2, {"k": [2]})
    for expected in [[True, True, False], [True, True, True]]:
        with Producer(cluster[2], "t", producer.name) as again:
            assert [again.write(k, {"k": [k]})["duplicate"] for k in (1, 2, 3)] == expected
    assert rows(db, "SELECT count(DISTINCT token) FROM t WHERE at > now() - INTERVAL '1 hour'") == [(3,)]


def test_a_replaced_view_gives_its_readers_the_difference_at_one_time(cluster, db):
    db.execute(SHOP)
    of_totals, of_best = Subscriber(cluster[1], "SELECT * FROM totals"), Subscriber(cluster[2], "SELECT * FROM best")
    catch_up(of_totals, db), catch_up(of_best, db)
    before = of_totals.time
    query = "SELECT shop, sum(cents * greatest(shop, 1))::BIGINT AS cents FROM orders GROUP BY shop"
    db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW totals AS {query}")
    db.execute("REFRESH MATERIALIZED VIEW totals")
    resumed = Subscriber(cluster[0], "SELECT * FROM totals", after=before)
    times = set()
    for subscriber, expected in [
        (of_totals, {(2, 15): -1, (2, 30): 1}),
        (resumed, {(2, 15): -1, (2, 30): 1}),
        (of_best, {(18,): -1, (30,): 1}),
    ]:
        assert next(filter(None, iter(subscriber.next, None))) == expected
        times.add(subscriber.time)
    assert len(times) == 1
    db.execute("INSERT INTO orders VALUES (10, 2, 5, '')")
    assert catch_up(of_best, db) == {(40,): 1}
    with pytest.raises(errors.InvalidTableDefinition):
        db.execute("CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT id FROM orders")
    with pytest.raises(errors.UndefinedTable):
        db.execute("CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT 1::BIGINT AS shop, cents FROM best")


@pytest.mark.parametrize("block", ["{}", "BEGIN; {}; COMMIT"])
def test_a_constraint_is_added_only_if_the_rows_keep_it(db, block):
    db.execute("CREATE TABLE t (k INT, n INT); INSERT INTO t VALUES (1, 1), (1, 2), (2, NULL), (3, 3), (3, 3)")
    for change, error, mend in [
        ("ADD PRIMARY KEY (k)", errors.UniqueViolation, "DELETE FROM t WHERE n = 2"),
        ("ADD CONSTRAINT t_key PRIMARY KEY (k)", errors.UniqueViolation, "DELETE FROM t WHERE n = 3"),
        ("ALTER n SET NOT NULL", errors.NotNullViolation, "UPDATE t SET n = 9 WHERE k = 2"),
        ("ADD CHECK (n < 9)", errors.CheckViolation, "UPDATE t SET n = 8 WHERE k = 2"),
    ]:
        with pytest.raises(error):
            db.execute(block.format(f"ALTER TABLE t {change}"))
        db.execute("ROLLBACK")
        db.execute(mend)
    db.execute(block.format("ALTER TABLE ONLY t ADD PRIMARY KEY (k), ALTER n SET NOT NULL, ADD CHECK (n < 9)"))
    db.execute(block.format("ALTER TABLE t ALTER n SET DEFAULT 5, ALTER k TYPE TEXT USING 'k' || k"))
    db.execute("INSERT INTO t VALUES ('new')")
    assert rows(db, "SELECT * FROM t") == [("k1", 1), ("k2", 8), ("new", 5)]
    for values, error in [("'k1', 1", errors.UniqueViolation), ("'x', 9", errors.CheckViolation)]:
        with pytest.raises(error):
            db.execute(f"INSERT INTO t VALUES ({values})")


def test_a_column_is_dropped_only_without_its_views(db):
    db.execute(SHOP)
    with pytest.raises(errors.DependentObjectsStillExist, match="everything"):
        db.execute("ALTER TABLE orders DROP COLUMN note")
    with pytest.raises(errors.FeatureNotSupported, match="key"):
        db.execute("ALTER TABLE orders DROP COLUMN id CASCADE")
    db.execute("ALTER TABLE orders DROP COLUMN note CASCADE")
    assert rows(db, "SELECT name FROM pg_definitions") == [("best",), ("by_shop",), ("orders",), ("totals",)]
    db.execute("ALTER TABLE orders DROP COLUMN shop CASCADE")
    assert rows(db, "SELECT name FROM pg_definitions") == [("orders",)]


def test_a_migration_in_a_transaction_is_seen_whole_or_not_at_all(cluster, db):
    db.execute(SHOP)
    migration = """BEGIN; DELETE FROM orders WHERE id > 2; ALTER TABLE orders ADD COLUMN paid BOOLEAN;
        UPDATE orders SET paid = id = 1; ALTER TABLE orders ALTER paid SET NOT NULL;
        CREATE TABLE copy AS SELECT id, paid FROM orders; ALTER TABLE copy ADD COLUMN n SERIAL;
        ALTER TABLE orders RENAME TO former; ALTER TABLE copy RENAME TO orders"""
    db.execute(migration)
    assert cluster[1].sql("SELECT count(*) FROM orders") == [(9,)]
    db.execute("ROLLBACK")
    db.execute(migration)
    assert rows(db, "SELECT id, paid FROM orders") == [(1, True), (2, False)]
    db.execute("COMMIT")
    assert cluster[1].sql("INSERT INTO orders VALUES (3, true) RETURNING n") == [(3,)]
    assert cluster[1].sql("SELECT * FROM best") == [(2,)]
    assert cluster[2].sql("SELECT id, paid FROM former ORDER BY id") == [(1, True), (2, False)]


def test_a_locked_table_keeps_writers_out(cluster, db):
    db.execute("CREATE TABLE t (n INT)")
    db.execute("BEGIN; LOCK TABLE t")
    with pytest.raises(errors.LockNotAvailable):
        cluster[1].sql("SET lock_timeout = 200; INSERT INTO t VALUES (1)")
    assert cluster[1].sql("SELECT * FROM t") == []
    db.execute("COMMIT")
    cluster[1].sql("INSERT INTO t VALUES (1)")


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_no_write_is_lost_to_changes_under_load_and_through_a_failure(start_cluster, key):
    cluster = start_cluster()
    cluster[0].sql(f"CREATE TABLE t (k BIGINT {key}, n BIGINT)")
    cluster[0].sql("CREATE MATERIALIZED VIEW v AS SELECT k % 10 AS g, sum(n)::BIGINT AS n FROM t GROUP BY 1")
    cluster[0].sql("CREATE MATERIALIZED VIEW total AS SELECT sum(n)::BIGINT AS n FROM v")
    subscriber = Subscriber(cluster[0], "SELECT * FROM total")
    done, expected = threading.Event(), collections.Counter()

    def produce():
        with Producer(cluster[1], "t") as producer:
            seq = 0
            while not done.is_set():
                seq += 1
                keys = [(seq * 70 + at) % 5000 for at in range(100)]
                producer.write(seq, {"k": keys, "n": [seq] * 100})
                for k in keys:
                    expected[k] = seq if key else expected[k] + seq

    def follow():
        while not done.is_set():
            subscriber.next()

    def change(statement):
        def attempt():
            try:
                return cluster[0].sql(statement) or True
            except psycopg.Error as error:
                assert error.sqlstate in ("57P03", "40001", "40003"), error

        eventually(attempt)

    pool = ThreadPoolExecutor()
    clients = [pool.submit(produce), pool.submit(follow)]
    try:
        for number in range(1, 7):
            if number == 4:
                threading.Timer(0.05, cluster[2].kill).start()
            change(f"ALTER TABLE t ADD COLUMN IF NOT EXISTS c{number} BIGINT DEFAULT {number}")
            change(
                f"CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k % 10 AS g, sum(n * c{number})::BIGINT AS n FROM t GROUP BY 1"
            )
    finally:
        done.set()
    for client in clients:
        client.result()
    with cluster[0].connect() as db:
        assert dict(db.execute("SELECT k, sum(n) FROM t WHERE c1 = 1 GROUP BY k").fetchall()) == expected
        assert catch_up(subscriber, db) == {(6 * expected.total(),): 1}
