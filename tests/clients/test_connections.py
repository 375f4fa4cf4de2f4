"""What a connection asks for is honoured or refused."""

import contextlib
import select
import socket

import psycopg
import pytest
from harness import expect_status, read
from psycopg import errors
from pyarrow import flight


@pytest.mark.parametrize(
    ("asked", "complaint"),
    [
        ({"dbname": "rehearsal"}, 'database "rehearsal" does not exist'),
        ({"options": "--search-path=system,public"}, "search_path"),
        ({"options": "-c statement_timeout=soon"}, "statement_timeout"),
        ({"options": "-c statment_timeout=5"}, "statment_timeout"),
        ({"options": "-c IntervalStyle=iso_8601"}, "IntervalStyle"),
        ({"options": "-c extra_float_digits=-3"}, "extra_float_digits"),
        ({"options": "-e"}, "-c name=value"),
        ({"client_encoding": "LATIN1"}, "client_encoding"),
        ({"replication": "database"}, "replication"),
    ],
)
def test_a_connection_is_refused_what_it_cannot_have(cluster, asked, complaint):
    with pytest.raises(psycopg.OperationalError, match=complaint):
        cluster[0].connect(**asked)


def test_a_connection_gets_what_it_can_have(cluster):
    options = "-c search_path=missing,public -clock_timeout=2s --transaction-isolation=serializable"
    with cluster[0].connect(dbname="postgres", options=options) as db:
        shown = [db.execute(f"SHOW {name}").fetchone() for name in ("search_path", "lock_timeout")]
        assert shown == [("missing,public",), ("2s",)]
        assert db.execute("SHOW transaction_isolation").fetchone() == ("serializable",)


@pytest.mark.parametrize(
    ("header", "holds", "other"),
    [
        (b"database", b"deltrie", b"rehearsal"),
        (b"schema", b"public", b"rehearsal"),
        (b"timezone", b"Etc/UTC", b"Asia/Tokyo"),
        (b"default_transaction_read_only", b"false", b"on"),
    ],
)
def test_a_flight_call_may_ask_only_for_what_holds(cluster, header, holds, other):
    read(cluster[0], "SELECT 1", flight.FlightCallOptions(headers=[(header, holds)]))
    with expect_status("INVALID_ARGUMENT"):
        read(cluster[0], "SELECT 1", flight.FlightCallOptions(headers=[(header, other)]))


@pytest.mark.parametrize("write", ["UPDATE t SET a = 3", "INSERT INTO t VALUES (3)"])
def test_lock_timeout_ends_a_wait_for_a_lock_and_nothing_is_written(cluster, db, write):
    db.execute("CREATE TABLE t (a INT); INSERT INTO t VALUES (1)")
    db.execute("SET lock_timeout = 1; BEGIN; UPDATE t SET a = 2")
    with cluster[1].connect(options="-c lock_timeout=200ms") as waiter, pytest.raises(errors.LockNotAvailable):
        waiter.execute(write)
    db.execute("COMMIT")
    assert db.execute("SELECT * FROM t").fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("setting", "last", "error"),
    [
        ("idle_in_transaction_session_timeout", "BEGIN; UPDATE t SET a = 2", errors.IdleInTransactionSessionTimeout),
        ("idle_session_timeout", "SELECT 1", errors.IdleSessionTimeout),
    ],
)
def test_a_connection_that_idles_past_its_limit_is_closed(cluster, db, setting, last, error):
    db.execute("CREATE TABLE t (a INT); INSERT INTO t VALUES (1)")
    with contextlib.closing(cluster[1].connect()) as idler:
        idler.execute(f"SET {setting} = '300ms'; {last}")
        assert select.select([idler], [], [], 30)[0]
        with pytest.raises(error):
            idler.execute("COMMIT")
    assert db.execute("UPDATE t SET a = a + 10 RETURNING a").fetchall() == [(11,)]


def test_client_min_messages_holds_back_notices(db):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute("DROP TABLE IF EXISTS heard; SET client_min_messages = warning; DROP TABLE IF EXISTS unheard")
    assert notices == ['relation "heard" does not exist, skipping']


def test_bind_does_not_replace_a_portal_that_is_open(cluster):
    def message(tag, body):
        return tag + (len(body) + 4).to_bytes(4, "big") + body

    bind = message(b"P", b"\0SELECT 1\0\0\0") + message(b"B", b"p\0\0" + bytes(6))
    with socket.create_connection((cluster[0].host, cluster[0].port), timeout=30) as wire:
        wire.sendall(message(b"", b"\0\3\0\0user\0deltrie\0\0") + bind + bind + message(b"S", b""))
        heard = b""
        while heard.count(message(b"Z", b"I")) < 2:
            heard += wire.recv(4096) or pytest.fail("the node hung up")
    assert b"C42P03\0" in heard
