"""Schemas, the search path, and the constraints and options that real definitions carry."""

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, deltrie
from psycopg import errors


def warnings_of(db, statement):
    heard = []

    def hear(notice):
        heard.extend([notice.message_primary] * (notice.severity == "WARNING"))

    db.add_notice_handler(hear)
    db.execute(statement)
    db.remove_notice_handler(hear)
    return heard


def test_a_name_is_looked_for_along_the_path_and_a_view_keeps_what_it_found(cluster, db):
    db.execute("CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE b.t (n INT); INSERT INTO b.t VALUES (2)")
    db.execute("SET search_path = a, b")
    db.execute("CREATE VIEW v AS SELECT t.n FROM t")
    assert db.execute("SELECT n FROM t", prepare=True).fetchall() == [(2,)]
    db.execute("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    assert db.execute("SELECT n, current_schema FROM (SELECT 1 AS n) s").fetchall() == [(1, "a")]
    assert db.execute("SELECT n FROM t", prepare=True).fetchall() == [(1,)]
    assert cluster[1].sql("SELECT v.n, a.t.n FROM a.v, a.t") == [(2, 1)]
    db.execute("SET search_path = b")
    assert db.execute("SELECT n FROM t", prepare=True).fetchall() == [(2,)]
    assert db.execute("SELECT schemaname FROM pg_tables ORDER BY 1").fetchall() == [("a",), ("b",)]
    db.execute("SET search_path = ''")
    with pytest.raises(errors.InvalidSchemaName):
        db.execute("CREATE TABLE t (n INT)")
    with pytest.raises(errors.DependentObjectsStillExist):
        db.execute("DROP SCHEMA b")
    db.execute("DROP SCHEMA b CASCADE")
    assert db.execute("SELECT name FROM pg_definitions ORDER BY 1").fetchall() == [("a",), ("a.t",)]


@pytest.mark.parametrize("save, restore", [("dump", "load"), ("backup", "restore")])
def test_schemas_come_back_from_a_dump_or_a_backup(cluster, db, tmp_path, save, restore):
    db.execute('CREATE SCHEMA "Shop"; SET search_path = "Shop"')
    db.execute("CREATE TABLE orders (id BIGINT PRIMARY KEY, n BIGINT CHECK (n > 0)); CREATE INDEX ON orders (n)")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(orders.n) AS n FROM orders")
    with Producer(cluster[1], "Shop.orders") as producer:
        producer.write(1, {"id": [1, 2], "n": [3, 4]})
    for words in [(save, tmp_path / "saved"), None, (restore, tmp_path / "saved")]:
        if words is None:
            db.execute('DROP SCHEMA "Shop" CASCADE')
            continue
        done = deltrie(*words, "--at", cluster[0].address)
        assert done.returncode == 0, done.stderr
    assert cluster[2].sql('SELECT n FROM "Shop".total') == [(7,)]
    assert cluster[2].sql("SELECT schemaname, indexname FROM pg_indexes ORDER BY 2") == [
        ("Shop", "orders_n_idx"),
        ("Shop", "orders_pkey"),
    ]
    with pytest.raises(errors.CheckViolation):
        db.execute("INSERT INTO orders VALUES (3, 0)")


def test_a_check_holds_for_every_way_of_writing(cluster, db):
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT, CONSTRAINT small CHECK (n < 10))")
    db.execute("INSERT INTO t VALUES (1, 1), (2, NULL)")
    for statement in [
        "INSERT INTO t VALUES (3, 10)",
        "UPDATE t SET n = 10 WHERE k = 1",
        "UPDATE t SET n = n + 10",
        "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = 10",
    ]:
        with pytest.raises(errors.CheckViolation, match="small"):
            db.execute(statement)
    with pytest.raises(errors.CheckViolation), db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row((3, 10))
    with pytest.raises(pa.ArrowException, match="small"), Producer(cluster[1], "t") as producer:
        producer.write(1, {"k": [3], "n": [10]})
    assert db.execute("SELECT * FROM t ORDER BY k").fetchall() == [(1, 1), (2, None)]


def test_what_is_not_enforced_is_said(db):
    heard = warnings_of(
        db,
        """CREATE TABLE t (id INT PRIMARY KEY, mail TEXT COLLATE "en_US" UNIQUE,
           boss INT REFERENCES t (id) ON DELETE CASCADE DEFERRABLE) WITH (fillfactor = 90)""",
    )
    for word in ["en_US", "t_mail_key", "nothing cascades", "fillfactor"]:
        assert any(word in warning for warning in heard), heard
    assert "UNIQUE" in warnings_of(db, "CREATE UNIQUE INDEX ON t USING btree (mail DESC) WHERE boss IS NULL")[0]
    assert "stores nothing" in warnings_of(db, "CREATE INDEX ON t (lower(mail) text_pattern_ops)")[0]
    db.execute("INSERT INTO t VALUES (1, 'a', 9), (2, 'a', 9)")
    assert db.execute("SELECT count(*) FROM t WHERE mail = 'a'").fetchall() == [(2,)]
    with pytest.raises(psycopg.Error, match="PRIMARY KEY"):
        db.execute("INSERT INTO t VALUES (3, 'a') ON CONFLICT (mail) DO NOTHING")
