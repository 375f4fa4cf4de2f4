"""What a query costs, who is running what on any node, and how to stop it."""

import re
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from psycopg import errors

ENDLESS = "SELECT count(*) FROM generate_series(1, 100000000000) AS n WHERE n % 7 = 9"


def row_of(db, pid, columns="state, query"):
    return db.execute(f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s", [pid]).fetchone()


def test_a_statement_on_another_node_is_listed_and_cancelled(cluster, db):
    with cluster[1].connect(application_name="report") as other, ThreadPoolExecutor() as pool:
        pid = other.execute("SELECT pg_backend_pid()").fetchone()[0]
        assert pid == other.info.backend_pid
        running = pool.submit(other.execute, ENDLESS)
        eventually(lambda: row_of(db, pid) == ("active", ENDLESS))
        assert row_of(db, pid, "application_name, usename, backend_start < query_start") == ("report", "deltrie", True)

        # Neither to prepare a call nor to pass over it has any effect.
        db.pgconn.prepare(b"never_run", f"SELECT pg_terminate_backend({pid})".encode())
        db.execute(f"SELECT pg_terminate_backend({pid}) FROM pg_stat_activity WHERE pid = 0")
        db.execute(f"SELECT CASE WHEN pid = 0 THEN pg_terminate_backend({pid}) END FROM pg_stat_activity")
        assert db.execute("SELECT pg_cancel_backend(%s), pg_cancel_backend(0)", [pid]).fetchone() == (True, False)
        with pytest.raises(errors.QueryCanceled):
            running.result()
        other.execute("BEGIN")
        assert row_of(db, pid, "state, xact_start IS NOT NULL") == ("idle in transaction", True)


@pytest.mark.parametrize("is_idle", [True, False])
def test_a_terminated_connection_loses_its_writes_and_its_locks(cluster, db, is_idle):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 0)")
    other = cluster[2].connect(application_name="stuck")
    pid = other.info.backend_pid
    other.execute("BEGIN; UPDATE t SET n = 5 WHERE k = 1")
    with ThreadPoolExecutor() as pool:
        running = None if is_idle else pool.submit(other.execute, ENDLESS)
        eventually(lambda: (row_of(db, pid, "state") == ("active",)) != is_idle)
        stop = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'stuck'"
        assert db.execute(stop).fetchall() == [(True,)]
        eventually(lambda: row_of(db, pid) is None)
        with pytest.raises(psycopg.OperationalError):
            running.result() if running else other.execute("COMMIT")
    db.execute("SET lock_timeout = '10s'")
    assert db.execute("UPDATE t SET n = n + 1 WHERE k = 1 RETURNING n").fetchone() == (1,)


def test_users_see_and_stop_only_their_own_connections(start_cluster):
    cluster = start_cluster(nodes=2)
    administrator = cluster[0].connect()
    administrator.execute("CREATE USER ann PASSWORD 'of ann'")
    first, second = (node.connect(user="ann", password="of ann") for node in cluster.nodes)
    own = administrator.info.backend_pid
    assert row_of(first, own, "usename, state, query") == ("deltrie", None, "<insufficient privilege>")
    assert row_of(cluster[1].connect(), own) == ("idle", "CREATE USER ann PASSWORD ...")
    for function in "pg_cancel_backend", "pg_terminate_backend":
        with pytest.raises(errors.InsufficientPrivilege):
            first.execute(f"SELECT {function}({own})")
    assert first.execute("SELECT pg_terminate_backend(%s)", [second.info.backend_pid]).fetchone() == (True,)
    eventually(lambda: row_of(administrator, second.info.backend_pid) is None)


def test_explain_analyze_says_what_each_scan_gave_and_how_long_it_took(db):
    db.execute("CREATE TABLE t (k INTEGER PRIMARY KEY, g INTEGER)")
    db.execute("INSERT INTO t SELECT k, k % 3 FROM generate_series(1, 1000) AS k")

    def analyzed(query, *values):
        lines = [line for line, in db.execute(query, values or None)]
        return re.sub(r"\d+\.\d+ ms", "T", "\n".join(lines))

    grouped = analyzed("EXPLAIN ANALYZE SELECT g, count(*) FROM t GROUP BY g")
    assert re.search(r"Scan of t, aggregated by its owners: \d\d? row\(s\) in T", grouped)
    assert grouped.endswith("Computing on this node: 3 row(s) in T\nPlanning Time: T\nExecution Time: T")
    assert "Scan of t, filtered by its owners: 333 row(s)" in analyzed("EXPLAIN (ANALYZE) SELECT k FROM t WHERE g = %s", 2)
    assert "Scan of t, ranked by its owners" in analyzed("EXPLAIN ANALYZE VERBOSE SELECT k FROM t ORDER BY g LIMIT 2")
    assert "by key in t, ranked by its owners" in analyzed("EXPLAIN ANALYZE SELECT k FROM t ORDER BY k LIMIT 2")
    with pytest.raises(errors.FeatureNotSupported):
        db.execute("EXPLAIN ANALYZE DELETE FROM t")
    with pytest.raises(errors.DivisionByZero):
        db.execute("EXPLAIN ANALYZE SELECT 1 / g FROM t")


def test_a_request_to_cancel_works_through_any_node_and_only_with_its_secret(cluster, db):
    def cancel_through(node, key):
        with socket.create_connection((node.host, node.port)) as connection:
            connection.sendall(struct.pack("!ii", 16, 80877102) + key)
            assert connection.recv(1) == b""

    def until(wanted):
        while True:
            tag, length = struct.unpack("!ci", answers.read(5))
            body = answers.read(length - 4)
            if tag == wanted:
                return body

    with socket.create_connection((cluster[0].host, cluster[0].port), 60) as client, client.makefile("rb") as answers:
        startup = struct.pack("!i", 3 << 16) + b"user\0deltrie\0\0"
        client.sendall(struct.pack("!i", 4 + len(startup)) + startup)
        key = until(b"K")
        pid, secret = struct.unpack("!ii", key)
        for node in cluster.nodes:
            client.sendall(b"Q" + struct.pack("!i", 5 + len(ENDLESS)) + ENDLESS.encode() + b"\0")
            eventually(lambda: row_of(db, pid) == ("active", ENDLESS))
            cancel_through(node, struct.pack("!ii", pid, secret ^ 1))
            assert row_of(db, pid) == ("active", ENDLESS)
            cancel_through(node, key)
            assert b"C57014" in until(b"E")
            until(b"Z")
