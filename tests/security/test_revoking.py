"""Rights that are taken away end what their user has under way, on every port."""

import contextlib
import itertools
import json

import pyarrow.flight as flight
import pytest
from harness import Producer, expect_status
from harness.users import as_user, connect, secure  # noqa: F401
from psycopg import errors

USERS = itertools.count()
CHANGES = [
    "REVOKE WRITE FROM {0}",
    "DROP USER {0}",
    "DROP USER {0}; CREATE USER {0} PASSWORD 'other'; GRANT WRITE TO {0}",
]
ENDLESS = "SELECT * FROM generate_series(1, 1000000000000)"


@pytest.fixture
def nodes(secure):  # noqa: F811
    yield secure
    assert secure[0].sql("SELECT * FROM t") == []


@pytest.fixture
def user(nodes):
    name = f"user{next(USERS)}"
    nodes[0].sql(f"CREATE USER {name} PASSWORD '{name} secret'; GRANT WRITE TO {name}")
    return name


@pytest.mark.parametrize("change", CHANGES)
def test_a_copy_under_way_is_not_committed(nodes, user, change):
    with contextlib.closing(connect(nodes[1], user)) as db, pytest.raises(errors.InsufficientPrivilege):
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            nodes[0].sql(change.format(user))
            copy.write_row([1])


@pytest.mark.parametrize("change", CHANGES)
def test_an_open_transaction_is_not_committed(nodes, user, change):
    with contextlib.closing(connect(nodes[1], user)) as db:
        db.execute("BEGIN; INSERT INTO t VALUES (1)")
        nodes[0].sql(change.format(user))
        with pytest.raises(errors.InsufficientPrivilege):
            db.execute("COMMIT")


@pytest.mark.parametrize("change", CHANGES)
def test_an_open_transaction_that_also_drops_is_not_committed(nodes, user, change):
    nodes[0].sql(f"GRANT ADMINISTER TO {user}")
    nodes[0].sql("CREATE VIEW kept AS SELECT 1")
    with contextlib.closing(connect(nodes[1], user)) as db:
        db.execute("BEGIN; INSERT INTO t VALUES (1); DROP VIEW kept")
        nodes[0].sql(change.format(user))
        with pytest.raises(errors.InsufficientPrivilege):
            db.execute("COMMIT")
    nodes[0].sql("DROP VIEW kept")


def test_a_batch_that_waits_for_a_lock_is_not_applied(nodes, user):
    with contextlib.closing(nodes[0].connect()) as db, Producer(nodes[1], "t", options=as_user(user)) as producer:
        db.execute("BEGIN; DELETE FROM t")
        producer.send(1, {"a": [1]})
        nodes[0].sql(f"REVOKE WRITE FROM {user}")
        with expect_status("PERMISSION_DENIED"):
            producer.ack()


def test_an_answer_under_way_ends_on_the_postgres_port(nodes, user):
    with contextlib.closing(connect(nodes[0], user)) as db, pytest.raises(errors.InsufficientPrivilege):
        with db.cursor().copy(f"COPY (SELECT repeat('x', 200), * FROM ({ENDLESS})) TO STDOUT") as copy:
            copy.read()
            nodes[0].sql(f"DROP USER {user}")
            list(itertools.islice(copy, 5_000_000))


def test_an_answer_under_way_ends_on_the_flight_port(nodes, user):
    with nodes[0].flight() as client, expect_status("PERMISSION_DENIED"):
        answer = client.do_get(flight.Ticket(json.dumps({"sql": ENDLESS})), as_user(user))
        answer.read_chunk()
        nodes[0].sql(f"DROP USER {user}")
        for _ in range(10_000):
            answer.read_chunk()


def test_only_an_administrator_drops_the_producer_of_another_user(nodes, user):
    with Producer(nodes[1], "t", "p", as_user(user)) as producer:
        producer.write(1, {"a": [1], "_diff": [0]})
        with contextlib.closing(connect(nodes[0], "writer")) as db:
            db.execute("DROP PRODUCER IF EXISTS p")
            with pytest.raises(errors.InsufficientPrivilege):
                db.execute(f"DROP PRODUCER p FOR USER {user}")
        assert producer.last_saved()["seq"] == 1
        nodes[0].sql(f"DROP PRODUCER p FOR USER {user}")
        assert producer.last_saved() == {"seq": 0}


@pytest.mark.parametrize("prepare", [True, False])
def test_a_lookup_that_has_been_answered_before_is_refused(nodes, prepare):
    user = f"user{next(USERS)}"
    nodes[0].sql(f"CREATE TABLE of_{user} (k INTEGER PRIMARY KEY); INSERT INTO of_{user} VALUES (1)")
    nodes[0].sql(f"CREATE USER {user} PASSWORD '{user} secret'; GRANT SELECT ON of_{user} TO {user}")
    query = f"SELECT k FROM of_{user} WHERE k = 1"
    with contextlib.closing(connect(nodes[1], user)) as db:
        for _ in range(3):
            assert db.execute(query, prepare=prepare).fetchall() == [(1,)]
        nodes[0].sql(f"REVOKE SELECT ON of_{user} FROM {user}")
        with pytest.raises(errors.InsufficientPrivilege):
            db.execute(query, prepare=prepare)
    nodes[0].sql(f"DROP TABLE of_{user}")
