"""Enums, domains, and the types that real schemas have beside the common ones."""

from contextlib import closing

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, deltrie, expect_status, require
from random_sql import engines
from random_sql.trial import difference

MOOD = "CREATE TYPE mood AS ENUM ('sad', 'ok', 'it''s \"fine\"', '')"


@pytest.fixture
def postgres():
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    with engines.postgres() as address:
        yield address


def assert_alike(cluster, postgres, statements):
    """Clients are told that an enum or a CITEXT is a text, so types are not compared."""
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        theirs.must("CREATE EXTENSION citext")
        for statement in statements:
            got, wanted = ours.run(statement), theirs.run(statement.replace("MATERIALIZED ", ""))
            got.types = wanted.types
            assert not difference(got, wanted, ordered="ORDER BY" in statement), statement


def test_enums_sort_in_their_own_order_also_after_a_label_is_added(cluster, postgres):
    queries = ["SELECT m FROM t ORDER BY m DESC", "SELECT min(m), max(m), array_agg(DISTINCT m) FROM t"]
    queries += ["SELECT id FROM t WHERE m > 'ok' OR m < ANY (past)", "SELECT * FROM counts", "SELECT * FROM seen"]
    queries += ["SELECT past FROM t ORDER BY past", "SELECT greatest(m, 'ok')::text || '!', to_json(past) FROM t"]
    queries += ["SELECT 'new'::mood", "SELECT id FROM t WHERE m = 'new'", "SELECT m = 'ok'::text FROM t"]
    assert_alike(cluster, postgres, [
        MOOD, MOOD, "CREATE TYPE twice AS ENUM ('a', 'a')", "CREATE TABLE missing (m nothing)",
        "CREATE TABLE t (id INT PRIMARY KEY, m mood NOT NULL DEFAULT 'ok'::public.mood, past mood[]); CREATE INDEX ON t (m)",
        "CREATE MATERIALIZED VIEW counts AS SELECT m, count(*), 'sad' = ANY (past) AS was FROM t WHERE m <> '' GROUP BY 1, 3",
        "CREATE MATERIALIZED VIEW seen AS SELECT p, array_agg(m ORDER BY id) FROM t, unnest(past) p GROUP BY p",
        "INSERT INTO t VALUES (1, 'sad', '{ok}'), (2, '', '{sad,\"\"}'), (3, DEFAULT, NULL), (4, 'it''s \"fine\"', '{}')",
        "INSERT INTO t VALUES (5, 'new')", "INSERT INTO t VALUES (5, 'ok', '{new}')", *queries,
        "ALTER TYPE mood ADD VALUE 'new' BEFORE 'ok'", "ALTER TYPE mood ADD VALUE 'new'",
        "ALTER TYPE mood ADD VALUE IF NOT EXISTS 'new'", "ALTER TYPE mood ADD VALUE 'x' AFTER 'y'",
        "INSERT INTO t VALUES (5, 'new', '{new,ok}')", *queries,
        "CREATE MATERIALIZED VIEW best AS SELECT max(m), count(*) FILTER (WHERE m >= 'new') FROM t",
        "DELETE FROM t WHERE m = ''", "SELECT * FROM best", "DROP TYPE mood", "DROP TABLE t CASCADE", "DROP TYPE mood",
        "DROP TYPE IF EXISTS mood", "SELECT 'ok'::mood",
    ])  # fmt: skip


def test_a_new_label_reaches_open_producers_and_outlasts_restarts_and_dumps(cluster, db, tmp_path):
    db.execute(f"CREATE SCHEMA s; SET search_path = s; {MOOD}; CREATE TABLE t (m mood); INSERT INTO t VALUES ('ok')")
    with Producer(cluster[0], "s.t") as producer:
        producer.write(1, pa.record_batch({"m": ["sad"]}))
        db.execute("ALTER TYPE mood ADD VALUE 'first' BEFORE 'sad'")
        producer.write(2, pa.record_batch({"m": ["first"]}))
        with expect_status("INVALID_ARGUMENT"):
            producer.write(3, pa.record_batch({"m": ["other"]}))
    for step in [("dump", tmp_path / "dump"), "DROP SCHEMA s CASCADE", ("load", tmp_path / "dump")]:
        if isinstance(step, str):
            db.execute(step)
        else:
            done = deltrie(*step, "--at", cluster[0].address)
            assert done.returncode == 0, done.stderr
    cluster[1].kill()
    cluster[1].start()
    cluster.wait_ready()
    assert cluster[1].sql("SELECT m FROM s.t ORDER BY m") == [("first",), ("sad",), ("ok",)]


def test_a_change_to_a_type_never_costs_a_table_or_a_views_order(db):
    db.execute(f"{MOOD}; CREATE TABLE t (m mood); CREATE MATERIALIZED VIEW best AS SELECT max(m) FROM t")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        db.execute("DROP TYPE mood CASCADE")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='"best" sorts by the enum'):
        db.execute("ALTER TYPE mood ADD VALUE 'first' BEFORE 'sad'")


def test_a_domain_gives_its_columns_a_type_a_default_and_constraints(cluster, postgres):
    assert_alike(cluster, postgres, [
        MOOD, "CREATE DOMAIN price AS numeric(5, 2) DEFAULT 1 NOT NULL CONSTRAINT positive CHECK (VALUE > 0)",
        "CREATE DOMAIN cheap price CHECK (VALUE < 10)", "CREATE DOMAIN feeling AS mood", "CREATE DOMAIN mood AS int",
        "CREATE DOMAIN bad AS int CHECK (other > 0)", "CREATE TABLE t (a price, b cheap DEFAULT 2, c feeling)",
        "INSERT INTO t DEFAULT VALUES", "INSERT INTO t VALUES (20.005, 3, 'ok'::feeling)", "INSERT INTO t VALUES (0)",
        "INSERT INTO t VALUES (NULL)", "INSERT INTO t VALUES (1, 10)", "INSERT INTO t VALUES (1, -1)", "UPDATE t SET b = a",
        "INSERT INTO t VALUES (1, 1, 'no')", "SELECT a::text, b + 1, c FROM t", "DROP DOMAIN cheap",
    ])  # fmt: skip


def test_citext_networks_and_other_spellings_mean_what_they_do_in_postgresql(cluster, postgres):
    values = ["'10.1.2.3/8'::inet::cidr", "'10.1.2.3/8'::cidr", "'10.1/16'::cidr::inet", "'::1'::inet::text", "'x'::inet"]
    values += ["concat('1.1.1.1'::inet)", "'1.1.1.1'::inet || ''", "'1.1.1.1'::cidr = '1.1.1.1'::inet", "'1'::pg_catalog.int4"]
    values += ["'a '::bpchar = 'a'", "'abc'::\"char\"", "'abc'::name", "7::oid", "'abc'::pg_catalog.varchar(2)"]
    values += ["'1.25 s'::interval(1)", "'-1.25 s'::interval second(1)", "'1 day'::interval(6)"]
    assert_alike(cluster, postgres, [
        *(f"SELECT {value}" for value in values),
        "CREATE TABLE t (email public.citext PRIMARY KEY, plain text)",
        "CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT plain::citext), min(email), count(*) FROM t WHERE email LIKE '%@x'",
        "INSERT INTO t VALUES ('Bo@X', 'bo@x'), ('al@x', 'BO@X'), ('Éa@y', 'Éa@y')", "INSERT INTO t VALUES ('bO@x')",
        "SELECT * FROM v", "SELECT email FROM t WHERE email IN ('BO@x', 'éA@Y') ORDER BY email",
        "SELECT email = plain, email ~ '^b', upper(email), email || email FROM t",
        "SELECT regexp_matches(email, '(b)(o)') FROM t", "SELECT part FROM t, regexp_split_to_table(email, 'O') part",
        *(f"SELECT regexp_matches(email, {rest}) FROM t" for rest in ["'[bx]', 'g'", "'b', 'c'", "'b'::text"]),
    ])  # fmt: skip


def test_a_type_that_is_only_stored_says_so_and_is_never_compared(db):
    warnings = []
    db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    types = ["tsvector", "xml", "money", "bit(3)", "time with time zone", "daterange[]", "point", "public.hstore", "vector(3)"]
    db.execute(f"CREATE TABLE t ({', '.join(f'c{index} {type}' for index, type in enumerate(types))})")
    assert len(warnings) == len(types) and "tsvector" in warnings[0] and "nothing checks" in warnings[0]
    db.execute("INSERT INTO t (c0, c5) VALUES ('b  a', '{empty}')")
    assert db.execute("SELECT c0, c5 FROM t").fetchall() == [("b  a", ["empty"])]
    for use in ["c0 = 'a b'", "c2 + c2", "length(c0)"]:
        with pytest.raises(psycopg.errors.UndefinedFunction):
            db.execute(f"SELECT {use} FROM t")


def test_a_table_that_is_made_from_a_query_keeps_its_columns_declared_types(db):
    db.execute("CREATE SCHEMA far; CREATE DOMAIN far.positive AS INT CHECK (VALUE > 0)")
    db.execute("CREATE TABLE t (id SERIAL, n far.positive, code VARCHAR(3) NOT NULL, at TIMESTAMP(0), cost DECIMAL(4, 1))")
    db.execute("CREATE TABLE copied AS SELECT *, n + 1 AS next FROM t")
    with pytest.raises(psycopg.errors.CheckViolation):
        db.execute("INSERT INTO copied (n) VALUES (0)")
    with pytest.raises(psycopg.errors.StringDataRightTruncation):
        db.execute("INSERT INTO copied (code) VALUES ('four')")
    db.execute("INSERT INTO copied (at, cost, next) VALUES ('2020-01-01 00:00:00.7', 1.26, 0)")
    row = db.execute("SELECT id, at::text, cost::text, next FROM copied").fetchall()
    assert row == [(None, "2020-01-01 00:00:01", "1.3", 0)]


@pytest.mark.parametrize("query", ["SELECT at::timestamp(6) FROM t", "SELECT * FROM (SELECT at::timestamp FROM t) x"])
def test_a_cast_gives_a_new_tables_column_its_type(db, query):
    db.execute("CREATE TABLE t (at TIMESTAMP(0))")
    db.execute(f"CREATE TABLE wider AS {query}")
    stored = db.execute("INSERT INTO wider VALUES ('2020-01-01 00:00:00.7') RETURNING at::text").fetchall()
    assert stored == [("2020-01-01 00:00:00.7",)]


def test_an_outer_join_of_a_domain_is_copied_with_its_nulls(db):
    db.execute("CREATE DOMAIN grams AS INT NOT NULL; CREATE TABLE weights (id INT, weight grams)")
    db.execute("CREATE TABLE report AS SELECT * FROM (SELECT 1 AS id) parcels LEFT JOIN weights USING (id)")
    assert db.execute("TABLE report").fetchall() == [(1, None)]


def test_a_bit_string_is_named_so_that_postgresql_takes_any_length(db, postgres):
    db.execute("CREATE TABLE t (flags BIT(3))")
    named = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 1"
    [(name,)] = db.execute(named)
    with psycopg.connect(postgres) as other:
        for target in (other, db):
            target.execute(f"CREATE TEMPORARY TABLE copied (flags {name}, many {name}[])")
            assert target.execute("INSERT INTO copied VALUES ('010') RETURNING flags").fetchall() == [("010",)]
