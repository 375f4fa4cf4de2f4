"""A retraction that lacks a column whose default has been altered is refused, as it could miss its row."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, deltrie
from random_ddl.trial import copy


@pytest.mark.parametrize(
    ("added", "change"),
    [
        ("INT DEFAULT 5", "DROP DEFAULT"),
        ("INT", "SET DEFAULT 5"),
        ("REAL DEFAULT 0.1", "TYPE DOUBLE PRECISION"),
        ("INT DEFAULT 1", "TYPE BIGINT USING c * 100"),
        ("INT", "TYPE five"),
    ],
)
def test_a_producer_needs_a_column_to_retract_once_its_default_has_changed(cluster, db, added, change):
    db.execute("CREATE DOMAIN five AS INT DEFAULT 5; CREATE TABLE t (a BIGINT)")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"a": [1, 2], "_diff": [1, 1]})
        db.execute(f"ALTER TABLE t ADD c {added}")
        producer.write(2, {"a": [1], "_diff": [-1]})
        db.execute(f"ALTER TABLE t ALTER c {change}")
        producer.write(3, {"a": [3], "_diff": [1]})
        with pytest.raises(pa.ArrowException, match="a retraction needs"):
            producer.write(4, {"a": [2], "_diff": [-1]})
    assert db.execute("SELECT a, _diff FROM signed_rows('t') ORDER BY a").fetchall() == [(2, 1), (3, 1)]


@pytest.mark.parametrize(("key", "default"), [("PRIMARY KEY", 6), ("", 5)])
def test_a_default_that_is_the_same_or_outside_the_key_hinders_no_retraction(cluster, db, key, default):
    db.execute(f"CREATE TABLE t (a BIGINT {key}, c INT DEFAULT 5)")
    db.execute("INSERT INTO t VALUES (1)")
    db.execute(f"ALTER TABLE t ALTER c SET DEFAULT {default}")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"a": [1], "_diff": [-1]})
    assert db.execute("SELECT * FROM signed_rows('t')").fetchall() == []


def write(db, way, *rows):
    if way == "insert":
        db.execute(f"INSERT INTO t (a, _diff) VALUES {', '.join(map(str, rows))}")
        return
    with db.cursor().copy("COPY t (a, _diff) FROM STDIN") as sent:
        for row in rows:
            sent.write_row(row)


@pytest.mark.parametrize("way", ["insert", "copy"])
@pytest.mark.parametrize(
    ("column", "change"),
    [
        ("INT DEFAULT 5", "SET DEFAULT 6"),
        ("INT", "SET DEFAULT 6"),
        ("INT", "TYPE BIGINT USING coalesce(c, 0)"),
        ("INT", "TYPE BIGINT USING a"),
        ("INT GENERATED ALWAYS AS IDENTITY", "DROP IDENTITY, ALTER c DROP NOT NULL"),
        ("NUMERIC(5, 1) DEFAULT 1.26", "TYPE NUMERIC(6, 2)"),
        ("TIMESTAMPTZ DEFAULT now()", "SET NOT NULL"),
    ],
)
def test_a_statement_that_leaves_out_such_a_column_retracts_only_its_own_rows(db, way, column, change):
    db.execute(f"CREATE TABLE t (a BIGINT, c {column})")
    write(db, way, (1, 1))
    db.execute(f"ALTER TABLE t ALTER c {change}")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="a retraction needs"):
        write(db, way, (4, 1), (1, -1))
    write(db, way, (2, 1), (3, 1), (2, -1))
    assert db.execute("SELECT a, _diff FROM signed_rows('t') ORDER BY a").fetchall() == [(1, 1), (3, 1)]
    db.execute("INSERT INTO t (a, c, _diff) SELECT a, c, -1 FROM t")
    assert db.execute("SELECT * FROM signed_rows('t')").fetchall() == []


@pytest.mark.parametrize("script", ["{}", "SELECT 1; {}; SELECT 1"], ids=["alone", "in a transaction"])
@pytest.mark.parametrize("column", ["TIMESTAMPTZ DEFAULT now()", "UUID DEFAULT gen_random_uuid()"])
def test_no_value_is_made_up_for_a_retraction_that_waits_for_its_row(db, column, script):
    db.execute("CREATE TABLE t (a BIGINT)")
    write(db, "insert", (1, -1), (2, 1))
    db.execute("ALTER TABLE t ADD constant INT DEFAULT 1")
    with pytest.raises(psycopg.DataError, match="negative counts"):
        db.execute(script.format(f"ALTER TABLE t ADD c {column}"))
    write(db, "insert", (1, 1))
    db.execute(script.format(f"ALTER TABLE t ADD c {column}"))
    assert db.execute("SELECT a, _diff FROM signed_rows('t')").fetchall() == [(2, 1)]


@pytest.mark.parametrize("script", ["{}", "SELECT 1; {}; SELECT 1"], ids=["alone", "in a transaction"])
@pytest.mark.parametrize(
    "change",
    [
        "ALTER c SET DEFAULT 6",
        "ALTER c DROP DEFAULT",
        "ALTER c SET DEFAULT extract(epoch FROM now())",
        "ALTER c TYPE BIGINT USING c * 100",
        "ADD d INT DEFAULT 1, ALTER d SET DEFAULT 2",
    ],
)
def test_no_default_is_altered_while_a_retraction_waits_for_its_row(db, change, script):
    db.execute("CREATE TABLE t (a BIGINT, c BIGINT DEFAULT 5)")
    write(db, "insert", (1, -1), (2, 1))
    with pytest.raises(psycopg.DataError, match="negative counts"):
        db.execute(script.format(f"ALTER TABLE t {change}"))
    write(db, "insert", (1, 1))
    db.execute(script.format(f"ALTER TABLE t {change}"))
    assert db.execute("SELECT a, _diff FROM signed_rows('t')").fetchall() == [(2, 1)]


@pytest.mark.parametrize("is_new", [False, True])
def test_a_transactions_own_rows_count_when_it_alters_a_default(db, is_new):
    create, alter = "CREATE TABLE t (a BIGINT, c BIGINT DEFAULT 5);", "ALTER TABLE t ALTER c SET DEFAULT 6"
    if not is_new:
        db.execute(create)
    with pytest.raises(psycopg.DataError, match="negative counts"):
        db.execute(f"{create * is_new} INSERT INTO t (a, _diff) VALUES (1, -1); {alter}")
    db.execute(f"{create * is_new} INSERT INTO t (a, _diff) VALUES (1, -1)")
    db.execute(f"INSERT INTO t VALUES (1); {alter}")
    assert db.execute("SELECT * FROM signed_rows('t')").fetchall() == []


@pytest.mark.parametrize("change", ["ADD d TIMESTAMPTZ DEFAULT now()", "ALTER c SET DEFAULT 6"])
def test_no_retraction_is_stranded_by_coming_during_the_change(cluster, db, change):
    db.execute("CREATE TABLE t (a BIGINT, c BIGINT DEFAULT 5); INSERT INTO t SELECT generate_series(1, 500000)")
    with ThreadPoolExecutor() as pool:
        altered, waiting = pool.submit(cluster[1].sql, f"ALTER TABLE t {change}"), []
        db.execute("SELECT count(*) FROM t")
        with contextlib.suppress(psycopg.errors.UndefinedColumn, psycopg.errors.SerializationFailure):
            while not altered.done():
                write(db, "insert", (-len(waiting), -1))
                waiting.append((-len(waiting), 1))
    assert altered.exception() is None or "negative counts" in str(altered.exception())
    write(db, "copy", *waiting)
    assert db.execute("SELECT * FROM negative_rows('t')").fetchall() == []


@pytest.mark.parametrize(
    ("zone", "default", "change"),
    [
        ("UTC", "'2020-01-01'", "ALTER TABLE t SET (timezone = 'Asia/Tokyo')"),
        ("Asia/Tokyo", "'2020-01-01'", "ALTER TABLE t RESET (timezone)"),
        ("Asia/Tokyo", "'2020-01-01'", "ALTER TABLE t ALTER c SET DEFAULT '2020-01-01 00:00Z'"),
        ("UTC", "'2020-01-01 00:00Z'", "SET TIME ZONE 'Asia/Tokyo'; ALTER TABLE t ALTER c SET DEFAULT '2020-01-01'"),
    ],
)
def test_a_default_that_its_zone_has_changed_counts_as_altered(db, zone, default, change):
    db.execute(f"SET TIME ZONE '{zone}'; CREATE TABLE t (a BIGINT, c TIMESTAMPTZ DEFAULT {default})")
    write(db, "insert", (1, 1))
    db.execute(change)
    with pytest.raises(psycopg.errors.UndefinedColumn, match="a retraction needs"):
        write(db, "insert", (1, -1))


def test_an_insert_may_ask_for_the_present_default(db):
    db.execute("CREATE TABLE t (a INT, c INT DEFAULT 5); ALTER TABLE t ALTER c SET DEFAULT 6")
    db.execute("INSERT INTO t VALUES (1)")
    db.execute("INSERT INTO t (a, c, _diff) VALUES (1, DEFAULT, -1)")
    assert db.execute("SELECT * FROM signed_rows('t')").fetchall() == []


@pytest.mark.parametrize(
    ("column", "change"),
    [
        ("INT DEFAULT 1", "TYPE BIGINT"),
        ("INT DEFAULT 1", "TYPE BIGINT USING c::BIGINT"),
        ("INT DEFAULT 1", "TYPE NUMERIC(9, 2)"),
        ("INT DEFAULT 1", "SET DEFAULT '1'"),
        ("INT", "TYPE BIGINT USING c * 100"),
        ("INT", "SET DEFAULT NULL"),
        ("TIMESTAMP", "TYPE TIMESTAMPTZ"),
        ("VARCHAR(3) DEFAULT 'new'", "TYPE TEXT"),
        ("stage DEFAULT 'new'", "TYPE TEXT"),
        ("positive", "TYPE BIGINT"),
    ],
)
def test_a_change_that_keeps_rows_and_default_together_hinders_no_retraction(db, column, change):
    db.execute("CREATE TYPE stage AS ENUM ('new'); CREATE DOMAIN positive AS INT CHECK (VALUE > 0)")
    db.execute(f"CREATE TABLE t (a BIGINT, c {column})")
    write(db, "insert", (1, 1))
    db.execute(f"ALTER TABLE t ALTER c {change}")
    write(db, "insert", (1, -1))
    assert db.execute("SELECT * FROM signed_rows('t')").fetchall() == []


@pytest.mark.parametrize("way", ["backup", "dump"])
def test_a_copy_of_a_cluster_knows_that_a_default_has_changed(start_cluster, tmp_path, way):
    old, new = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("old", "new"))
    old.sql("CREATE TABLE t (a INT, c INT DEFAULT 5); INSERT INTO t VALUES (1)")
    old.sql("ALTER TABLE t ALTER c SET DEFAULT 6")
    copy(way, old, new, tmp_path).check_returncode()
    for first, is_refused in [(2, True), (1, False)]:
        (tmp_path / "a.csv").write_text(f"a,_diff\n{first},1\n1,-1\n")
        done = deltrie("load", tmp_path / "a.csv", "--table", "t", "--at", new.address)
        assert done.returncode == ("a retraction needs" in done.stderr) == is_refused
    assert new.sql("SELECT * FROM signed_rows('t')") == [(1, 5, 1)]
