"""A paused view costs nothing and can't be read. Once it resumes it is right, whatever has happened meanwhile."""

import threading

import pyarrow as pa
import pytest
from harness import Subscriber, deltrie, eventually
from harness.clients import expect_status
from harness.postgres_sink import create, delivered, server  # noqa: F401
from harness.times import SLOW
from psycopg import errors

SETUP = """CREATE TABLE t (id INT PRIMARY KEY, g INT);
    INSERT INTO t SELECT n, n % 3 FROM generate_series(1, 9) n;
    CREATE MATERIALIZED VIEW v WITH (key = 'g') AS WITH each_row AS (SELECT * FROM t) SELECT g, count(*) AS n FROM each_row GROUP BY g"""
PAUSE, RESUME = "ALTER MATERIALIZED VIEW v PAUSE", "ALTER MATERIALIZED VIEW v RESUME"


def assert_paused(node, query="TABLE v"):
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="is paused"):
        node.sql(query)


def assert_right(node, view="v"):
    assert sorted(node.sql(f"SELECT g, n FROM {view}")) == sorted(node.sql("SELECT g, count(*) FROM t GROUP BY g"))


def states(node):
    return dict(node.sql("SELECT name, state FROM system.views"))


def test_what_reads_a_paused_view_is_paused_too_and_a_twin_that_shares_its_rows_is_not(cluster, db):
    db.execute(SETUP)
    db.execute("""CREATE VIEW plain AS SELECT * FROM v; CREATE MATERIALIZED VIEW above AS SELECT g, n FROM plain WHERE n > 0;
        CREATE INDEX by_n ON v (n); CREATE MATERIALIZED VIEW twin WITH (key = 'g') AS SELECT g, count(*) AS n FROM t GROUP BY g""")
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    db.execute(PAUSE)
    assert sorted(notices) == ["index by_n is paused too", "materialized view above is paused too"]
    db.execute(f"{PAUSE}; CREATE MATERIALIZED VIEW later AS SELECT g, n FROM v WHERE g >= 0")
    db.execute("INSERT INTO t VALUES (10, 7)")
    for node in cluster.nodes:
        for query in [
            "TABLE v",
            "SELECT n FROM v WHERE g = 1",
            "SELECT g FROM v WHERE n = 3",
            "TABLE plain",
            "TABLE above",
        ]:
            assert_paused(node, query)
    assert_right(cluster[1], "twin")
    assert states(cluster[2]) == dict.fromkeys(["v", "above", "by_n", "later"], "paused") | {"twin": "current"}
    db.execute(RESUME)
    for view in ["v", "plain", "above", "later"]:
        assert_right(cluster[1], view)
    assert cluster[2].sql("SELECT g FROM v WHERE n = 1") == [(7,)]


def test_a_pause_ends_the_reads_and_subscriptions_that_wait_for_a_lagging_view_and_frees_its_memory(cluster, db):
    db.execute(f"CREATE TABLE t (id BIGINT); CREATE MATERIALIZED VIEW v AS SELECT id, {SLOW} FROM t")
    db.execute("INSERT INTO t VALUES (0)")
    with Subscriber(cluster[1], "TABLE v") as subscriber:
        assert len(subscriber.next()) == 1
        db.execute("INSERT INTO t SELECT * FROM generate_series(1, 1000000)")
        eventually(lambda: states(cluster[0])["v"] == "lagging")
        (pausing := threading.Timer(1, cluster[0].sql, [PAUSE])).start()
        assert_paused(cluster[2])
        pausing.join()
        with pytest.raises(pa.ArrowException, match="is paused"):
            while True:
                assert not subscriber.next()
    eventually(lambda: cluster[0].sql("SELECT state, stored_bytes, lag_ms FROM system.views") == [("paused", 0, None)])
    db.execute("TRUNCATE t")


def test_a_subscriber_is_told_to_start_over_once_a_replacement_has_resumed_its_view(cluster, db):
    view = "MATERIALIZED VIEW v WITH (retain = '1 hour') AS SELECT {} AS n FROM t"
    db.execute(f"CREATE TABLE t (a INT); CREATE {view.format('count(*)')}")
    with Subscriber(cluster[0], "TABLE v") as subscriber:
        subscriber.next()
    db.execute(PAUSE)
    db.execute(f"CREATE OR REPLACE {view.format('count(*) + 1')}")
    with expect_status("OUT_OF_RANGE", "snapshot"):
        Subscriber(cluster[0], "TABLE v", after=subscriber.token).next()
    with Subscriber(cluster[0], "TABLE v") as subscriber:
        assert subscriber.next() == {(1,): 1}


def test_a_pause_is_part_of_its_transaction_and_only_for_the_owner_of_a_materialized_view(start_cluster):
    node = start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0]
    node.sql(SETUP)
    node.sql(f"BEGIN; {PAUSE}; ROLLBACK")
    assert_right(node)
    node.sql("CREATE USER ann PASSWORD 'x'; GRANT SELECT ON t, v TO ann; GRANT CREATE ON SCHEMA public TO ann")
    with node.connect(user="ann", password="x") as ann:
        for statement in [PAUSE, RESUME, "ALTER MATERIALIZED VIEW v SET (backpressure = true)"]:
            with pytest.raises(errors.InsufficientPrivilege):
                ann.execute(statement)
        ann.execute("CREATE MATERIALIZED VIEW own AS SELECT * FROM t")
        ann.execute("ALTER MATERIALIZED VIEW own PAUSE")
    assert states(node) == {"v": "current", "own": "paused"}
    for statement in [
        "ALTER MATERIALIZED VIEW v SET (backpressure = 'maybe')",
        "ALTER MATERIALIZED VIEW v SET (key = 'n')",
        "ALTER TABLE t SET (paused = true)",
        "CREATE VIEW plain WITH (paused = true) AS SELECT * FROM t",
    ]:
        with pytest.raises(errors.InvalidParameterValue):
            node.sql(statement)
    with pytest.raises(errors.WrongObjectType):
        node.sql("ALTER MATERIALIZED VIEW t PAUSE")
    node.sql("ALTER MATERIALIZED VIEW v SET (backpressure = true)")
    assert node.sql("SELECT reloptions FROM pg_class WHERE relname = 'v'") == [(["key=g", "backpressure=true"],)]


@pytest.mark.slow
def test_a_view_stays_paused_through_failures_restarts_changes_dumps_and_backups(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster[0].sql(SETUP)
    cluster[0].sql(PAUSE)
    cluster[1].kill()
    cluster[0].sql("INSERT INTO t VALUES (10, 7)")
    assert_paused(cluster[2])
    cluster.restart_all()
    cluster[0].sql("ALTER TABLE t ADD COLUMN more INT")
    assert_paused(cluster[1])
    copies = []
    for out, back in [("dump", "load"), ("backup", "restore")]:
        copies.append(start_cluster(out, nodes=1, workers=1, flags=["--copies", 1])[0])
        for command, node in [(out, cluster[0]), (back, copies[-1])]:
            done = deltrie(command, tmp_path / f"{out}-files", "--at", node.address)
            assert done.returncode == 0, done.stderr
    for node in [cluster[2], *copies]:
        assert_paused(node)
        node.sql(RESUME)
        assert_right(node)


def test_a_view_that_a_sink_reads_cannot_be_paused(start_cluster, server):  # noqa: F811
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql(SETUP)
    node.sql("CREATE MATERIALIZED VIEW above AS SELECT g, max(n) AS n FROM v GROUP BY g")
    server.sql("CREATE TABLE t (g INT PRIMARY KEY, n BIGINT)")
    node.sql(PAUSE)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="paused"):
        create(node, server, ", key = 'g'", relation="above")
    node.sql(RESUME)
    create(node, server, ", key = 'g'", relation="above")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='sink "s"'):
        node.sql(PAUSE)
    assert delivered(node, server) == [(0, 3), (1, 3), (2, 3)]
