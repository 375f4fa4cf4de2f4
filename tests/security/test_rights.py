"""A user can do only what it has been granted, here on a cluster without TLS."""

import base64
import contextlib
import urllib.error
import urllib.request

import psycopg
import pytest
from harness import Producer, Subscriber, expect_status, read
from harness.users import as_user, connect
from psycopg import errors

PRIVILEGES = {"SELECT", "INSERT", "UPDATE", "DELETE"}


@pytest.fixture
def ann(cluster, db):
    """The connection of a new user, to another node than that of `db`."""
    db.execute("""
        CREATE TABLE t (a INT PRIMARY KEY, b INT); CREATE TABLE secrets (a INT);
        INSERT INTO t VALUES (1, 1); INSERT INTO secrets VALUES (7); CREATE USER ann PASSWORD 'ann secret'""")
    with contextlib.closing(connect(cluster[1], "ann")) as connection:
        yield connection
    db.execute("DROP USER ann")


def test_a_password_is_checked_without_tls(cluster, ann):
    assert ann.execute("SELECT current_user").fetchone() == ("ann",)
    for user in ("ann", "nobody"):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster[2].connect(user=user, password="wrong")
        with expect_status("UNAUTHENTICATED"):
            read(cluster[2], "SELECT 1", as_user(user, "wrong"))


def test_any_name_is_the_administrator_until_the_first_user_and_never_again(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster[1].connect(user="postgres") as db:
        db.execute("CREATE TABLE t (a INT)")
        read(cluster[2], "SELECT * FROM t", as_user("anybody", "anything"))
        db.execute("CREATE USER ann PASSWORD 'ann secret'")
        db.execute("DROP USER ann")
    cluster[2].kill()
    cluster[2].start()
    cluster.wait_ready()
    for node in (cluster[1], cluster[2]):
        for user in ("ann", "postgres"):
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                node.connect(user=user, password="ann secret")


def test_a_new_user_has_no_rights_on_any_port(cluster, ann):
    for statement in (
        *("TABLE t", "SUBSCRIBE t", "SELECT * FROM signed_rows('t')", "EXPLAIN SELECT * FROM t", "DELETE FROM t"),
        *("SELECT * FROM system.nodes", "GRANT SELECT ON t TO ann", "WITH w AS (SELECT * FROM t) SELECT * FROM w"),
        f"SELECT * FROM t AS OF {ann.execute('SELECT current_tick()').fetchone()[0]}",
    ):
        with pytest.raises(errors.InsufficientPrivilege):
            ann.execute(statement)
    with expect_status("PERMISSION_DENIED"):
        read(cluster[2], "SELECT * FROM t WHERE false", as_user("ann"))
    with expect_status("PERMISSION_DENIED"), Subscriber(cluster[2], "SELECT * FROM t", as_user("ann")) as subscriber:
        subscriber.through(2**62)
    headers = {"Authorization": "Basic " + base64.b64encode(b"ann:ann secret").decode()}
    request = urllib.request.Request(f"http://{cluster[2].host}:{cluster[2].port + 2}/status", headers=headers)
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    ann.execute("SET TIME ZONE 'Asia/Tokyo'; ALTER USER ann PASSWORD 'another'")


@pytest.mark.parametrize(
    ("statement", "needed"),
    [
        ("SELECT * FROM t", "SELECT"),
        ("SELECT * FROM t WHERE a = 1 FOR UPDATE", "SELECT UPDATE"),
        ("INSERT INTO t VALUES (2, 2)", "INSERT"),
        ("INSERT INTO t VALUES (2, 2) RETURNING *", "INSERT SELECT"),
        ("INSERT INTO t SELECT a + 1, b FROM t", "INSERT SELECT"),
        ("INSERT INTO t VALUES (1, 2) ON CONFLICT (a) DO UPDATE SET b = t.b + 1", "INSERT UPDATE SELECT"),
        ("INSERT INTO t (a, _diff) VALUES (1, -1)", "INSERT UPDATE DELETE"),
        ("UPDATE t SET b = 2", "UPDATE"),
        ("UPDATE t SET b = 2 WHERE a = 1", "UPDATE SELECT"),
        ("DELETE FROM t", "DELETE"),
        ("DELETE FROM t RETURNING *", "DELETE SELECT"),
        ("TRUNCATE t", "DELETE"),
    ],
)
def test_a_statement_needs_just_its_privileges(db, ann, statement, needed):
    for lacking in needed.split():
        db.execute(f"GRANT ALL ON t TO ann; REVOKE {lacking} ON TABLE public.t FROM ann")
        with pytest.raises(errors.InsufficientPrivilege, match=lacking):
            ann.execute(statement)
    assert db.execute("TABLE t").fetchall() == [(1, 1)]
    db.execute(f"REVOKE ALL PRIVILEGES ON t FROM ann; GRANT {', '.join(needed.split())} ON t TO ann")
    ann.execute(statement)
    held = {each for each in PRIVILEGES if ann.execute("SELECT has_table_privilege('t', %s)", [each]).fetchone()[0]}
    assert held == set(needed.split())


def test_a_grant_reaches_no_other_relation(db, ann):
    db.execute("GRANT ALL ON t TO ann")
    for statement in (
        "INSERT INTO secrets VALUES (1)",
        "COPY secrets FROM STDIN",
        "INSERT INTO t SELECT a, a FROM secrets",
        "UPDATE t SET b = (SELECT a FROM secrets) WHERE a = 1",
        "SELECT * FROM t WHERE EXISTS (SELECT FROM secrets)",
    ):
        with pytest.raises(errors.InsufficientPrivilege, match="secrets"):
            ann.execute(statement)
    db.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann; DROP TABLE t; CREATE TABLE t (a INT)")
    assert ann.execute("TABLE secrets").fetchall() == [(7,)]
    with pytest.raises(errors.InsufficientPrivilege):
        ann.execute("TABLE t")


def test_reading_a_view_needs_no_right_on_its_tables(cluster, db, ann):
    db.execute("""
        CREATE VIEW v AS SELECT a + 1 AS a FROM secrets; CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM secrets;
        GRANT SELECT ON v, m TO ann""")
    db.execute("CREATE OR REPLACE VIEW v AS SELECT a + 2 AS a FROM secrets")
    assert ann.execute("SELECT * FROM v, m").fetchall() == [(9, 1)]
    with Subscriber(cluster[2], "SELECT * FROM m", as_user("ann")) as subscriber:
        subscriber.through(db.execute("SELECT current_tick()").fetchone()[0])
        db.execute("REVOKE SELECT ON m FROM ann")
        with expect_status("PERMISSION_DENIED"):
            subscriber.through(2**62)


def test_a_producer_that_may_only_insert_cannot_retract(cluster, db, ann):
    db.execute("GRANT INSERT ON secrets TO ann")
    with Producer(cluster[2], "secrets", options=as_user("ann")) as producer:
        producer.send(1, {"a": [8]})
        producer.ack()
    with Producer(cluster[2], "secrets", options=as_user("ann")) as producer, expect_status("PERMISSION_DENIED"):
        producer.send(1, {"a": [7], "_diff": [-1]})
        producer.ack()
    assert db.execute("SELECT * FROM secrets ORDER BY a").fetchall() == [(7,), (8,)]


def test_a_revoke_reaches_an_open_transaction(db, ann):
    db.execute("GRANT INSERT ON t, secrets TO ann")
    ann.execute("BEGIN; INSERT INTO secrets VALUES (1)")
    db.execute("REVOKE INSERT ON secrets FROM ann")
    with pytest.raises(errors.InsufficientPrivilege):
        ann.execute("COMMIT")


def test_a_revoke_never_leaves_what_was_not_granted(db, ann):
    db.execute("GRANT WRITE TO ann")
    with pytest.raises(errors.InvalidGrantOperation):
        db.execute("REVOKE SELECT ON secrets FROM ann")
    for changes in ("REVOKE WRITE FROM ann", "GRANT READ TO ann; GRANT ADMINISTER TO ann; REVOKE READ FROM ann"):
        db.execute(changes)
        assert db.execute("SELECT rights FROM pg_user WHERE usename = 'ann'").fetchone() == ("NONE",)
