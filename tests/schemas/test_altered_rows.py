"""What a change of a table or a type leaves in rows, and shows to readers."""

import contextlib
from decimal import Decimal

import psycopg
import pytest
from harness import Subscriber
from psycopg import errors
from random_sql import engines
from random_sql.trial import difference

BLOCKS = ["{}", "BEGIN; {}; COMMIT"]
ONE_ROW = "CREATE TABLE t (a INT, b INT); INSERT INTO t VALUES (1, 100)"
ANOTHER = "INSERT INTO t (a) VALUES (2)"
MIGRATIONS = {
    "another default": [ONE_ROW, "ALTER TABLE t ADD s TEXT DEFAULT 'old', ALTER s SET DEFAULT 'new'", ANOTHER],
    "a first default": [ONE_ROW, "ALTER TABLE t ADD s TEXT, ALTER s SET DEFAULT 'new'", ANOTHER],
    "serial": [ONE_ROW, "ALTER TABLE t ADD s SERIAL, ALTER s SET DEFAULT 0", ANOTHER],
    "rounded": [ONE_ROW, "ALTER TABLE t ADD s NUMERIC(4, 1) DEFAULT 1.26, ALTER s SET DEFAULT 2", ANOTHER],
    "a name used again": [ONE_ROW, "ALTER TABLE t DROP b, ADD b INT DEFAULT 9, ALTER a TYPE BIGINT", ANOTHER],
    "domain": [
        "CREATE DOMAIN grams AS INT DEFAULT 1; CREATE TABLE t (a INT, g grams DEFAULT 5); INSERT INTO t VALUES (1)",
        "ALTER TABLE t ALTER g DROP DEFAULT, ADD h grams, ALTER h SET DEFAULT 7",
        ANOTHER,
    ],
    "identity": [
        "CREATE TABLE t (a INT, id SMALLINT GENERATED ALWAYS AS IDENTITY (START 32767)); INSERT INTO t VALUES (1)",
        "ALTER TABLE t ALTER id TYPE BIGINT",
        ANOTHER,
    ],
    "key": ["CREATE TABLE t (a INT, id INT PRIMARY KEY)", "ALTER TABLE t DROP CONSTRAINT t_pkey", ANOTHER],
}


@pytest.mark.parametrize("block", BLOCKS)
@pytest.mark.parametrize("name", MIGRATIONS)
def test_a_migration_leaves_the_rows_that_it_does_in_postgresql(cluster, postgres, name, block):
    setup, change, write = MIGRATIONS[name]
    with (
        contextlib.closing(engines.connect(cluster[0])) as ours,
        contextlib.closing(engines.Connection(postgres)) as theirs,
    ):
        theirs.must("DROP TABLE IF EXISTS t; DROP DOMAIN IF EXISTS grams")
        for statement in [*setup.split(";"), block.format(change)]:
            ours.must(statement)
            theirs.must(statement)
        for statement in [write, "SELECT * FROM t ORDER BY a"]:
            assert not difference(ours.run(statement), theirs.run(statement), ordered=True), statement


@pytest.mark.parametrize("block", BLOCKS)
@pytest.mark.parametrize(
    ("columns", "values", "action"),
    [
        ("a INT, k INT GENERATED ALWAYS AS (a) STORED", "(11), (12)", "ALTER a TYPE INT USING a / 10"),
        (
            "a TIMESTAMPTZ, k DATE GENERATED ALWAYS AS (a::date) STORED",
            "('2024-01-01 20:00Z'), ('2024-01-02 01:00Z')",
            "SET (timezone = 'Asia/Tokyo')",
        ),
    ],
    ids=["type", "zone"],
)
def test_a_rewrite_that_makes_generated_keys_equal_is_refused(db, columns, values, action, block):
    db.execute(f"CREATE TABLE t ({columns} PRIMARY KEY); INSERT INTO t VALUES {values}")
    with pytest.raises(errors.UniqueViolation):
        db.execute(block.format(f"ALTER TABLE t {action}"))
    db.execute("ROLLBACK")
    db.execute(block.format("ALTER TABLE t ADD b INT"))
    assert db.execute("SELECT count(*) FROM t").fetchall() == [(2,)]


def test_old_rows_keep_a_default_that_is_dropped_in_the_statement_that_adds_it(db):
    db.execute(ONE_ROW)
    db.execute("ALTER TABLE t ADD s TEXT NOT NULL DEFAULT 'old', ALTER s DROP DEFAULT")
    assert db.execute("SELECT s FROM t").fetchall() == [("old",)]


def test_a_new_column_does_not_get_the_values_of_a_dropped_one(db):
    db.execute(ONE_ROW)
    with pytest.raises(psycopg.NotSupportedError, match="a type twice"):
        db.execute("ALTER TABLE t DROP b, ADD b INT DEFAULT 9, ALTER b TYPE BIGINT")
    db.execute("ALTER TABLE t ALTER b TYPE BIGINT, DROP b, ADD b INT DEFAULT 9")
    assert db.execute("SELECT b FROM t").fetchall() == [(9,)]


@pytest.mark.parametrize("expression", ["price * 0.2", "sum(price) OVER ()", "sum(id::bigint) OVER ()", "0.0"])
def test_a_table_made_of_a_query_does_not_round_what_is_written_later(db, expression):
    db.execute("CREATE TABLE sales (id INT, price NUMERIC(8, 2)); INSERT INTO sales VALUES (1, 10)")
    db.execute(f"CREATE TABLE taxes AS SELECT id, {expression} AS tax FROM sales")
    db.execute("INSERT INTO taxes VALUES (2, 70.12345)")
    assert db.execute("SELECT tax FROM taxes WHERE id = 2").fetchall() == [(Decimal("70.12345"),)]


def test_a_new_label_is_taken_while_views_share_a_join_that_filters_by_the_enum(cluster, db):
    sent = "FROM parcels JOIN depots USING (depot) WHERE stage <> 'packed'"
    db.execute("CREATE TYPE stage AS ENUM ('packed', 'sent')")
    db.execute("CREATE TABLE parcels (id INT PRIMARY KEY, depot INT, stage stage, note TEXT)")
    db.execute("CREATE TABLE depots (depot INT PRIMARY KEY, city TEXT)")
    db.execute(f"CREATE MATERIALIZED VIEW wide AS SELECT id, note, city {sent}")
    db.execute(f"CREATE MATERIALIZED VIEW narrow AS SELECT id, city {sent}")
    db.execute("ALTER TYPE stage ADD VALUE 'lost'")
    db.execute("ALTER TYPE stage ADD VALUE 'found'")
    db.execute("INSERT INTO depots VALUES (1, 'Oslo'); INSERT INTO parcels VALUES (1, 1, 'found'), (2, 1, 'packed')")
    assert cluster[1].sql("SELECT * FROM narrow") == [(1, "Oslo")]


def test_a_new_label_ends_no_subscription_and_fails_no_reader(cluster, db):
    db.execute("CREATE TYPE stage AS ENUM ('packed', 'sent')")
    db.execute("CREATE TABLE parcels (id INT PRIMARY KEY, stage stage); INSERT INTO parcels VALUES (1, 'packed')")
    with (
        Subscriber(cluster[1], "SELECT id, stage FROM parcels WHERE stage <> 'sent'") as subscriber,
        contextlib.closing(cluster[2].connect()) as reader,
    ):
        assert subscriber.next() == {(1, "packed"): 1}
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT stage FROM parcels")
        db.execute("ALTER TYPE stage ADD VALUE 'lost'")
        db.execute("INSERT INTO parcels VALUES (2, 'lost')")
        (written,) = db.execute("SELECT current_tick()").fetchone()
        assert subscriber.through(written) == {(1, "packed"): 1, (2, "lost"): 1}
        assert reader.execute("FETCH ALL FROM c").fetchall() == [("packed",)]
        assert reader.execute("SELECT max(stage) FROM parcels").fetchall() == [("packed",)]


def test_a_prepared_statement_and_an_open_transaction_outlast_a_new_label(cluster, db):
    db.execute("CREATE TYPE stage AS ENUM ('packed', 'sent')")
    db.execute("CREATE TABLE parcels (id INT PRIMARY KEY, stage stage); INSERT INTO parcels VALUES (1, 'packed')")
    db.pgconn.prepare(b"staged", b"SELECT id FROM parcels WHERE stage = $1")
    db.execute("BEGIN; INSERT INTO parcels VALUES (2, 'packed'); UPDATE parcels SET stage = 'sent' WHERE id = 1")
    cluster[1].sql("ALTER TYPE stage ADD VALUE 'lost'")
    db.execute("INSERT INTO parcels VALUES (3, 'lost'); COMMIT")
    for label, id in [(b"sent", b"1"), (b"packed", b"2"), (b"lost", b"3")]:
        found = db.pgconn.exec_prepared(b"staged", [label])
        assert (found.error_message, found.get_value(0, 0)) == (b"", id)


def test_an_old_table_gets_no_new_numeric_that_rounds(db):
    db.execute("EDITION 1 CREATE TABLE t (a INT)")
    for action in ["ADD b NUMERIC", "ALTER a TYPE NUMERIC"]:
        with pytest.raises(psycopg.NotSupportedError, match="no precision"):
            db.execute(f"ALTER TABLE t {action}")
        db.execute(f"ALTER TABLE t {action}(30, 18)")


@pytest.mark.parametrize(
    "old, default, new",
    [("TIMESTAMPTZ", "'2020-01-01 10:00+05'", "TIMESTAMP"), ("BOOLEAN", "'f'", "TEXT"), ("INT", "('007')", "TEXT")],
)
def test_a_default_keeps_its_value_when_its_column_gets_another_type(db, old, default, new):
    db.execute(f"CREATE TABLE t (id INT, c {old} DEFAULT {default}); INSERT INTO t VALUES (1)")
    db.execute(f"ALTER TABLE t ALTER c TYPE {new}")
    db.execute("INSERT INTO t VALUES (2)")
    before, after = db.execute("SELECT c::text FROM t ORDER BY id").fetchall()
    assert before == after


@pytest.mark.parametrize("later", ["DROP DEFAULT", "TYPE TEXT"])
def test_a_new_default_comes_after_the_other_actions_of_its_statement(db, later):
    db.execute("CREATE TABLE t (a INT DEFAULT 1)")
    db.execute(f"ALTER TABLE t ALTER a SET DEFAULT '05', ALTER a {later}")
    assert db.execute("INSERT INTO t DEFAULT VALUES RETURNING a").fetchall() == [("05" if "TEXT" in later else 5,)]


def test_a_wider_column_gets_all_the_digits_of_its_default(db):
    db.execute("CREATE TABLE t (rate NUMERIC(5, 2) DEFAULT '0.125')")
    db.execute("ALTER TABLE t ALTER rate TYPE NUMERIC(8, 3)")
    assert db.execute("INSERT INTO t DEFAULT VALUES RETURNING rate::text").fetchall() == [("0.125",)]
