"""Rights that are easy to get wrong: what a write's error quotes, and what outlasts or arrives after a grant."""

import contextlib

import psycopg
import pytest


@pytest.fixture
def both(start_cluster):
    """Connections of the administrator, and of Ann, who may create."""
    node = start_cluster(nodes=2, workers=1)[0]
    node.sql("CREATE USER ann PASSWORD 'x'")
    node.sql("GRANT CREATE ON SCHEMA public TO ann")
    with contextlib.closing(node.connect()) as db, contextlib.closing(node.connect(user="ann", password="x")) as ann:
        yield db, ann


def test_a_write_quotes_no_stored_value_to_a_user_who_may_not_read_its_table(both):
    db, ann = both
    number = "n INT GENERATED ALWAYS AS (CASE WHEN a = 8 THEN secret::INT END) STORED"
    db.execute(f"CREATE TABLE t (a INT, secret TEXT, {number}, PRIMARY KEY (a, secret)); CREATE TABLE chosen (a INT)")
    db.execute("INSERT INTO t VALUES (1, 'hunter2'), (2, 'hunter2'); INSERT INTO chosen VALUES (1)")
    db.execute("CREATE VIEW shown AS SELECT a, secret::INT > 0 AS is_set FROM t WHERE a IN (SELECT a FROM chosen)")
    db.execute("GRANT SELECT ON shown TO ann; GRANT INSERT, UPDATE ON t TO ann")
    for statement, sqlstate in [
        ("UPDATE t SET a = 9", "23505"),
        ("UPDATE t SET a = 8", "22P02"),
        ("INSERT INTO t SELECT a, is_set::TEXT FROM shown", "22P02"),
    ]:
        for user, is_told in [(db, True), (ann, False)]:
            with pytest.raises(psycopg.errors.lookup(sqlstate)) as failure:
                user.execute(statement)
            assert ("hunter2" in str(failure.value)) == is_told, statement


def test_a_view_that_a_revoke_has_closed_is_not_opened_by_dropping_its_owner(both):
    db, ann = both
    db.execute("CREATE TABLE t (secret TEXT)")
    db.execute("GRANT SELECT ON t TO ann")
    ann.execute("CREATE VIEW v AS SELECT * FROM t")
    db.execute("REVOKE SELECT ON t FROM ann")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match='"v" reads "t"'):
        db.execute("DROP USER ann")
    db.execute("DROP VIEW v")
    db.execute("DROP USER ann")


def test_a_table_takes_its_owners_inserts_after_an_administrator_has_added_a_serial(both):
    db, ann = both
    ann.execute("CREATE TABLE t (x INT)")
    db.execute("ALTER TABLE t ADD id SERIAL")
    assert ann.execute("INSERT INTO t VALUES (7) RETURNING x").fetchall() == [(7,)]
