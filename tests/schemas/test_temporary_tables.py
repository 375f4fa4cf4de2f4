"""Temporary tables belong to one session, and go with it."""

import contextlib

import psycopg
import pytest
from harness import deltrie, eventually


def test_a_temporary_table_hides_a_lasting_one_from_its_own_session_alone(cluster, db):
    db.execute("CREATE TABLE t AS SELECT 'lasting' AS kind")
    with cluster[1].connect() as other:
        for connection, kind in ((db, "mine"), (other, "theirs")):
            connection.execute("CREATE TEMP TABLE t (id SERIAL PRIMARY KEY, kind TEXT); CREATE INDEX ON t (kind)")
            connection.execute("INSERT INTO t (kind) VALUES (%s)", [kind])
        db.execute("ALTER TABLE t ADD n INT DEFAULT 7")
        assert db.execute("SELECT * FROM pg_temp.t").fetchall() == [(1, "mine", 7)]
        assert other.execute("SELECT * FROM t").fetchall() == [(1, "theirs")]
        assert cluster[2].sql("SELECT * FROM t") == [("lasting",)]
        listed = "SELECT table_type, table_schema FROM information_schema.tables ORDER BY 1"
        [lasting, (kind, schema)] = db.execute(listed).fetchall()
        assert kind == "LOCAL TEMPORARY" and cluster[2].sql(listed) == [lasting]
        assert cluster[2].sql("SELECT name FROM pg_definitions") == [("t",)]
        with pytest.raises(psycopg.errors.UndefinedTable):
            other.execute(f"SELECT * FROM {schema}.t")
    db.execute("DISCARD TEMP")
    assert db.execute("SELECT * FROM t").fetchall() == [("lasting",)]


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_rollback_undoes_a_temporary_table(db, level):
    db.execute("CREATE TABLE lasting AS SELECT 1 AS n")
    db.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT * FROM lasting; CREATE TEMP TABLE t AS SELECT * FROM lasting")
    assert db.execute("SELECT * FROM t").fetchall() == [(1,)]
    db.execute("ROLLBACK; CREATE TEMP TABLE t AS SELECT 2")
    assert db.execute("SELECT * FROM t").fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("statement", "words"),
    [
        ("CREATE VIEW v AS SELECT * FROM t", "depends on a temporary"),
        ("CREATE TABLE u (n INT DEFAULT nextval('t_id_seq'))", "depends on a temporary"),
        ("CREATE TEMP TABLE public.u (n INT)", "non-temporary schema"),
        ("CREATE TEMP TABLE u (n INT) ON COMMIT DROP", "ON COMMIT"),
    ],
)
def test_what_would_outlast_its_session_is_refused(db, statement, words):
    db.execute("CREATE TEMP TABLE t (id SERIAL)")
    with pytest.raises(psycopg.Error, match=words):
        db.execute(statement)


@pytest.mark.parametrize("ends", ["session", "node"])
def test_what_is_temporary_is_dropped_when_its_session_ends(start_cluster, ends):
    cluster = start_cluster()
    connection = cluster[2].connect()
    connection.execute("CREATE TABLE t (n INT); CREATE TEMP VIEW v AS SELECT * FROM t")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        cluster[0].sql("DROP TABLE t")
    if ends == "node":
        cluster[2].kill()
    connection.close()

    def drop():
        with contextlib.suppress(psycopg.errors.DependentObjectsStillExist):
            return cluster[0].sql("DROP TABLE IF EXISTS t") is None

    eventually(drop, what="the temporary view to go")


@pytest.mark.parametrize(("save", "restore"), [("dump", "load"), ("backup", "restore")])
def test_dumps_and_backups_leave_out_what_is_temporary(start_cluster, tmp_path, save, restore):
    old, new = start_cluster("old"), start_cluster("new")
    with old[0].connect() as connection:
        connection.execute("CREATE TEMP TABLE t (n SERIAL); INSERT INTO t VALUES (1); CREATE TABLE u AS SELECT 2 AS n")
        for command, cluster in ((save, old), (restore, new)):
            done = deltrie(command, tmp_path / "saved", "--at", cluster[0].address)
            assert done.returncode == 0, done.stderr
    assert new[0].sql("SELECT * FROM u") == [(2,)]
