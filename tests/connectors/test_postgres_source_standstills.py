"""While a source's tables stand still for a snapshot, nothing shows them beside the clock, or beside a table that moves on."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from harness import Subscriber, eventually, expect_status, read
from harness.following import Following
from harness.postgres_source import VIA_ROOT
from harness.sinks import now, times_in, wait_delivered
from harness.upstream import Upstream

TRIPS = """CREATE TABLE t (id int PRIMARY KEY, due timestamptz, arrived bool) PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE other (n int);
    INSERT INTO t VALUES (1, '2100-01-01', false), (2, '2001-01-01', false)"""
# The copy of a table that has been published anew waits for all open transactions.
REPUBLISH = "ALTER PUBLICATION p DROP TABLE t; ALTER PUBLICATION p ADD TABLE t"
OVERDUE = "SELECT id FROM shop.t WHERE NOT arrived AND due < now()"
# A trip is billed only once it has arrived.
BILLED_EARLY = "SELECT id FROM shop.t JOIN billed USING (id) WHERE NOT arrived"
Refused = psycopg.errors.ObjectNotInPrerequisiteState


@pytest.fixture
def source(start_cluster):
    node = start_cluster(workers=1)[0]
    with Upstream() as upstream:
        following = Following(node, upstream).create(TRIPS, VIA_ROOT)
        node.sql("CREATE TABLE billed (id INT PRIMARY KEY); INSERT INTO billed VALUES (2)")
        node.sql(f"CREATE MATERIALIZED VIEW overdue WITH (retain = '10 minutes') AS {OVERDUE}")
        node.sql(f"CREATE MATERIALIZED VIEW early WITH (retain = '10 minutes') AS {BILLED_EARLY}")
        yield following


def rows_unless_refused(node, query):
    with contextlib.suppress(Refused):
        return node.sql(query)


def is_refused(node):
    return rows_unless_refused(node, "SELECT now() FROM shop.t") is None


@contextlib.contextmanager
def snapshot_held_up(source, change=REPUBLISH):
    """The snapshot that `change` costs, or else a RELOAD, waits for a transaction that has nothing to do with it."""
    with ThreadPoolExecutor() as pool, source.upstream.connect(autocommit=False) as batch_job:
        batch_job.execute("INSERT INTO other VALUES (1)")
        reload = "ALTER SOURCE shop RELOAD"
        begun = pool.submit(source.upstream.sql, change) if change else pool.submit(source.node.sql, reload)
        eventually(lambda: source.state()[0] == ("migrating" if change else "snapshotting") and is_refused(source.node))
        yield
    begun.result()
    eventually(lambda: rows_unless_refused(source.node, "SELECT now() FROM shop.t"))


def arrive_and_bill(source):
    """Trip 1 is then neither overdue nor billed early. Trip 2 is both, until it arrives too."""
    source.upstream.sql("UPDATE t SET arrived = true")
    source.node.sql("INSERT INTO billed VALUES (1)")


@pytest.mark.parametrize("change", [REPUBLISH, None], ids=["by itself", "by RELOAD"])
def test_what_reads_the_clock_or_another_table_too_fails_until_the_source_has_caught_up(source, change):
    node = source.node
    node.sql(f"CREATE VIEW plain AS {OVERDUE}; CREATE MATERIALIZED VIEW stacked AS SELECT DISTINCT id FROM overdue")
    node.sql("CREATE MATERIALIZED VIEW alone AS SELECT count(*) FROM shop.t" + " LEFT JOIN shop.marks USING (id)" * (not change))
    mixed = [OVERDUE, BILLED_EARLY, "SELECT id FROM shop.t WHERE id = 2 AND NOT arrived AND due < current_date"]
    mixed += ["SELECT id FROM shop.t LEFT JOIN shop.marks USING (id) WHERE id = 2 AND NOT arrived"] * bool(change)
    mixed += [f"SELECT id FROM {view}" for view in ["overdue", "early", "plain", "stacked", "overdue WHERE id = 2"]]
    with node.connect() as prepared:
        assert [prepared.execute(query, prepare=True).fetchall() for query in mixed] == [[(2,)]] * len(mixed)
        before = now(node)
        with snapshot_held_up(source, change):
            arrive_and_bill(source)
            during = now(node)
            for query in [*mixed, "DELETE FROM billed WHERE id IN (SELECT id FROM shop.t WHERE NOT arrived)"]:
                with pytest.raises(Refused, match=r'"shop.t" can\'t be read together with (now\(\)|table "(billed|shop.marks)")'):
                    prepared.execute(query, prepare=True)
            assert node.sql("SELECT * FROM alone") == node.sql("SELECT count(*) FROM shop.t WHERE NOT arrived") == [(2,)]
            assert node.sql("SELECT count(*) FROM billed WHERE now() > '2001-01-01'") == [(2,)]
        assert [prepared.execute(query, prepare=True).fetchall() for query in mixed] == [[]] * len(mixed)
    assert node.sql(f"SELECT * FROM early AS OF {before}") == [(2,)]
    with pytest.raises(Refused, match="from time"):
        node.sql(f"SELECT * FROM early AS OF {during}")


@pytest.mark.parametrize("change", [REPUBLISH, f"{REPUBLISH}; ALTER TABLE t ADD noise float8 DEFAULT random()"], ids=["same", "wider"])
def test_a_subscriber_fails_meanwhile_and_resumes_with_the_difference(source, change):
    node, began = source.node, read(source.node, "SELECT * FROM early")[0]
    for statement in ["DELETE FROM billed", "INSERT INTO billed VALUES (2)"]:
        node.sql(statement)
    with Subscriber(node, "SELECT * FROM early") as live, snapshot_held_up(source, change):
        arrive_and_bill(source)
        with expect_status("FAILED_PRECONDITION", "can't be read together"):
            while True:
                assert (1,) not in live.next()
        with pytest.raises(Refused), node.connect() as connection:
            next(connection.cursor().stream("SUBSCRIBE overdue"))
    node.sql("INSERT INTO billed VALUES (3)")
    source.upstream.sql("INSERT INTO t VALUES (3, NULL, false)")
    source.catch_up()
    heard, end = [], now(node)
    with Subscriber(node, "SELECT * FROM early", after=began) as resumed:
        while resumed.time < end:
            heard.append(resumed.next())
    assert [changes for changes in heard if changes] == [{(2,): -1}, {(2,): 1}, {(2,): -1}, {(3,): 1}]


def test_a_view_that_is_replaced_meanwhile_by_one_that_reads_more_gives_its_subscriber_no_such_time(source):
    node, view = source.node, "CREATE OR REPLACE MATERIALIZED VIEW v WITH (retain = '10 minutes') AS"
    node.sql(f"{view} SELECT id FROM billed WHERE id = 2")
    began, heard = read(node, "SELECT * FROM v")[0], []
    with Subscriber(node, "SELECT * FROM v", after=began) as live, snapshot_held_up(source):
        arrive_and_bill(source)
        node.sql(f"{view} {BILLED_EARLY}")
        with expect_status("FAILED_PRECONDITION", "can't be read together"):
            while True:
                assert not live.next()
    end = now(node)
    with Subscriber(node, "SELECT * FROM v", after=live.time) as resumed:
        while resumed.time < end:
            heard.append(resumed.next())
    assert [changes for changes in heard if changes] == [{(2,): -1}]


def test_sinks_wait_and_go_on_by_themselves(source, broker):
    node, upstream, topic = source.node, source.upstream, broker.topic()
    upstream.sql("CREATE TABLE alerts (id int PRIMARY KEY CHECK (id <> 1))")
    node.sql(f"CREATE SINK a FROM early INTO POSTGRES (connection = '{upstream.url}', table = 'alerts', key = 'id')")
    node.sql(f"CREATE SINK b FROM early INTO KAFKA ({topic.options})")
    wait_delivered(node, 2)
    with snapshot_held_up(source):
        arrive_and_bill(source)
        eventually(lambda: len(node.sql("SELECT name FROM system.sinks WHERE error LIKE '%read together%'")) == 2)
    wait_delivered(node, 2)
    assert upstream.sql("SELECT * FROM alerts") == [] and "violates check" not in upstream.log()
    assert list(times_in(topic).values()) == [[(2, 1)], [(2, -1)]]


def test_a_snapshot_that_is_old_once_it_is_copied_does_not_end_the_wait(source):
    node, upstream = source.node, source.upstream
    copiers = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'COPY%marks%' AND state = 'active'"
    upstream.sql("INSERT INTO marks (note) SELECT md5(i::text) FROM generate_series(1, 300000) i")
    source.catch_up()
    with ThreadPoolExecutor() as pool, upstream.connect() as writer:
        reloading = pool.submit(node.sql, "ALTER SOURCE shop RELOAD")
        while not (copying := writer.execute(copiers).fetchone()):
            assert not reloading.done()

        def write():
            writer.execute("INSERT INTO marks (note) SELECT 'backlog' FROM generate_series(1, 300000)")
            writer.execute("UPDATE t SET arrived = true")

        os.kill(copying[0], signal.SIGSTOP)
        try:
            writing = pool.submit(write)
            # The backend may have been stopped with a lock of PostgreSQL's own, for which the writer then waits.
            while wait([writing], timeout=10).not_done:
                os.kill(copying[0], signal.SIGCONT)
                time.sleep(0.001)
                os.kill(copying[0], signal.SIGSTOP)
            writing.result()
        finally:
            os.kill(copying[0], signal.SIGCONT)
        while not reloading.done():
            assert not rows_unless_refused(node, OVERDUE)
        reloading.result()
    assert node.sql(OVERDUE) == []


def test_a_source_that_has_stopped_stands_still_too_and_so_it_does_after_a_restart(source):
    node = source.node
    with source.paused():
        source.upstream.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        arrive_and_bill(source)
    eventually(lambda: source.state()[0] == "stopped")
    node.restart()
    eventually(lambda: node.sql("SELECT count(*) FROM shop.t"))
    with pytest.raises(Refused, match="now"):
        node.sql("SELECT * FROM overdue")
    node.sql("ALTER SOURCE shop RELOAD")
    assert node.sql("SELECT * FROM overdue") == []


def test_no_row_expires_while_its_table_stands_still(cluster):
    with Upstream() as upstream:
        source, node = Following(cluster[0], upstream), cluster[0]
        source.publish(TRIPS, VIA_ROOT)
        node.sql(source.statement(", expires_at = 'due'"))
        node.sql("CREATE TABLE clock (due TIMESTAMPTZ) WITH (expires_at = 'due')")
        upstream.sql("UPDATE t SET due = now() + interval '8 s' WHERE id = 1")
        [(due,)] = upstream.sql("SELECT due FROM t WHERE id = 1")
        source.catch_up()
        with snapshot_held_up(source):
            upstream.sql("UPDATE t SET due = '2100-01-01' WHERE id = 1")
            # Two sweeps of another table take as long as one of any.
            for _ in range(2):
                node.sql("INSERT INTO clock VALUES (%s)", [due])
                eventually(lambda: not node.sql("SELECT * FROM clock"))
            assert node.sql("SELECT id FROM shop.t WHERE id = 1") == [(1,)]
        node.sql("DROP SOURCE shop")
