"""The statements and functions that tools send about their own session."""

import psycopg
import pytest


def test_set_config_takes_any_arguments_and_acts_only_for_rows_that_exist(db):
    both = "SELECT current_setting('TimeZone'), set_config(%s, %s, false)"
    assert db.execute(both, ["timezone", "europe/oslo"]).fetchall() == [("UTC", "Europe/Oslo")]
    db.execute("SELECT set_config('TimeZone', 'UTC', false) FROM pg_settings WHERE name = 'nothing'")
    with db.transaction():
        db.execute("SELECT set_config('TimeZone', 'Asia/Tokyo', true)")
        assert db.execute("SHOW TimeZone").fetchall() == [("Asia/Tokyo",)]
    with pytest.raises(psycopg.Error):
        db.execute("SELECT set_config('TimeZone', 'UTC', false), set_config('nothing', '', false)")
    assert db.execute("SHOW TimeZone").fetchall() == [("Europe/Oslo",)]


def test_prepared_statements_are_executed_with_converted_arguments(db):
    db.execute("CREATE TABLE t (n INT, s TEXT, a INT[])")
    db.execute("PREPARE put (INT) AS INSERT INTO t VALUES ($1, $2, $3); PREPARE got AS SELECT * FROM t WHERE n < $1")
    assert db.execute("EXECUTE put (1.4 + 1, 'it''''s', ARRAY[1, NULL])").statusmessage == "INSERT 0 1"
    db.execute("EXECUTE put ('9', NULL, NULL)")
    assert db.execute("EXECUTE got (5)", binary=True).fetchall() == [(2, "it''s", [1, None])]
    for wrong in ("EXECUTE got", "PREPARE got AS SELECT 1", "PREPARE other AS COMMIT", "DEALLOCATE got; EXECUTE got (1)"):
        with pytest.raises(psycopg.Error, match="(?i)prepare"):
            db.execute(wrong)


def test_a_cursor_with_hold_outlasts_a_commit_but_not_its_own_rollback(db):
    db.execute("CREATE TABLE t AS SELECT generate_series(1, 3) AS n")
    db.execute("BEGIN; DECLARE kept CURSOR WITH HOLD FOR SELECT n FROM t ORDER BY n; FETCH kept; COMMIT")
    db.execute("BEGIN; DECLARE lost CURSOR WITH HOLD FOR SELECT 1; ROLLBACK; DROP TABLE t")
    with pytest.raises(psycopg.errors.InvalidCursorName):
        db.execute("FETCH lost")
    assert db.execute("FETCH ALL FROM kept").fetchall() == [(2,), (3,)]


def test_a_recursion_over_the_catalog_is_whole(db):
    counting = """WITH RECURSIVE up (n) AS (SELECT 0 FROM pg_database UNION ALL SELECT n + 1 FROM up WHERE n < %s)
                  SELECT max(n), count(*) FROM up WHERE n > 0"""
    for last in (1, 3, 16, 17, 1000):
        assert db.execute(counting, [last]).fetchall() == [(last, last)]


def test_statements_that_end_in_a_refused_copy_over_http_have_no_effect(cluster, db):
    db.execute("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    answer = cluster[0].http("/sql", post={"sql": "DELETE FROM t; COPY (SELECT 1) TO STDOUT"})
    assert "COPY over HTTP" in answer.splitlines()[-1]
    # This waits for the lock of that DELETE.
    assert db.execute("SELECT n FROM t FOR UPDATE").fetchall() == [(1,)]


def test_psycopg_prepares_its_statements_again_after_deallocate_all(db):
    db.execute("SELECT %s::int", [1], prepare=True)
    assert db.execute("DEALLOCATE ALL").statusmessage == "DEALLOCATE ALL"
    assert db.execute("SELECT %s::int", [1], prepare=True).fetchall() == [(1,)]
