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
    with pytest.raises(errors.FeatureNotSupported, match="hide"):
        db.execute("CREATE TABLE t AS SELECT * FROM t")
    db.execute("CREATE TABLE t AS SELECT n - 1 AS n FROM b.t")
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
    db.execute("SET unenforced_constraints = accept")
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


def test_a_dumps_preamble_and_functions_of_its_own_keep_no_table_out(db):
    db.execute("SET unenforced_constraints = accept")
    db.execute("SELECT pg_catalog.set_config('search_path', '', false); SET default_tablespace = ''")
    heard = warnings_of(
        db,
        """CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA public;
           CREATE SCHEMA s CREATE TABLE t (id TEXT DEFAULT new_id(), n INT CHECK (s.is_fine(n))) CREATE VIEW v AS SELECT n FROM t;
           ALTER TABLE s.t OWNER TO app; COMMENT ON TABLE s.t IS 'x'; REVOKE ALL ON SCHEMA s FROM PUBLIC""",
    )
    for word, warning in zip(["pgcrypto", "new_id", "s.is_fine", "OWNER", "COMMENT"], heard, strict=True):
        assert word in warning
    with pytest.raises(psycopg.Error, match="DEFAULT"):
        db.execute("INSERT INTO s.t (n) VALUES (1)")
    db.execute("INSERT INTO s.t VALUES ('given', 1)")
    assert db.execute("SELECT * FROM s.v").fetchall() == [(1,)]


def test_a_user_creates_only_in_its_schemas_and_changes_only_what_it_owns(start_cluster):
    cluster = start_cluster()
    cluster[0].sql("""CREATE SCHEMA work; CREATE USER ann PASSWORD 'a'; CREATE USER bob PASSWORD 'b';
        CREATE TABLE open (n INT); CREATE TABLE closed (n INT); CREATE TABLE work.theirs (n INT); INSERT INTO open VALUES (1);
        GRANT SELECT ON open TO ann; GRANT USAGE, CREATE ON SCHEMA work TO ann;
        ALTER DEFAULT PRIVILEGES IN SCHEMA work GRANT SELECT ON TABLES TO bob""")
    with cluster[1].connect(user="ann", password="a") as ann, cluster[2].connect(user="bob", password="b") as bob:
        ann.execute("BEGIN; CREATE TABLE work.t (id SERIAL, n INT); INSERT INTO work.t (n) VALUES (5); COMMIT")
        ann.execute("ALTER TABLE work.t ADD PRIMARY KEY (id)")
        ann.execute("CREATE TABLE work.copy AS SELECT * FROM open")
        ann.execute("CREATE MATERIALIZED VIEW work.v AS SELECT n FROM work.t UNION SELECT n FROM open")
        for statement in [
            "CREATE TABLE mine (n INT)",
            "CREATE SCHEMA mine",
            "CREATE VIEW work.peek AS SELECT * FROM closed",
            "CREATE TABLE work.peek AS SELECT * FROM closed",
            "CREATE OR REPLACE MATERIALIZED VIEW work.v AS SELECT n FROM closed",
            "CREATE INDEX ON open (n)",
            "ALTER TABLE work.theirs ADD COLUMN m INT",
            "ALTER TABLE work.t SET SCHEMA public",
            "DROP TABLE work.theirs",
            "DROP SCHEMA work CASCADE",
            "SELECT * FROM work.theirs",
        ]:
            with pytest.raises(errors.InsufficientPrivilege):
                ann.execute(statement)
        assert bob.execute("SELECT n FROM work.v ORDER BY n").fetchall() == [(1,), (5,)]
        for statement in ["DROP TABLE work.t", "DELETE FROM work.t", "SELECT * FROM work.theirs"]:
            with pytest.raises(errors.InsufficientPrivilege):
                bob.execute(statement)
        ann.execute("DROP TABLE work.t CASCADE")
        cluster[0].sql("REVOKE CREATE ON SCHEMA work FROM ann")
        with pytest.raises(errors.InsufficientPrivilege):
            ann.execute("CREATE TABLE work.t (n INT)")


@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_a_placeholder_of_pg_dump_gives_no_row_until_it_is_replaced(db, newline):
    placeholder = "-- Name: v\nCREATE VIEW public.v AS\nSELECT\n    NULL::integer AS a,\n    NULL::text AS b;\n"
    db.execute(placeholder.replace("\n", newline))
    try:
        db.execute("CREATE VIEW counted AS SELECT count(*) FROM v")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match='"v" is still'):
            db.execute("SELECT * FROM counted")
        db.execute("CREATE OR REPLACE VIEW v AS SELECT NULL::integer AS a, NULL::text AS b")
        assert db.execute("SELECT * FROM counted").fetchall() == [(1,)]
    finally:
        db.execute("DROP VIEW v CASCADE")
