"""A source whose upstream is restored, slow to flush, short of senders, or out of reach."""

import contextlib
import os
import signal

import psycopg
import pytest
from harness import eventually
from harness.following import Following, reloads
from harness.upstream import Upstream

Refused = psycopg.errors.ObjectNotInPrerequisiteState


@pytest.fixture
def alone(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])


@pytest.fixture
def source(alone):
    with Upstream(18, max_replication_slots=20) as upstream:
        yield Following(alone[0], upstream)


@contextlib.contextmanager
def undone_by_a_restore(source):
    """The source is left paused."""
    source.catch_up()
    source.upstream.crash()
    source.upstream.copy_disk()
    source.upstream.start()
    yield
    source.node.sql("ALTER SOURCE shop PAUSE")
    source.upstream.crash()
    source.upstream.put_copy_back()
    source.upstream.start()


def freeze(upstream, process, idle_event):
    """It must not be stopped with a lock that others would wait for."""
    is_idle = f"SELECT 1 FROM pg_stat_activity WHERE pid = {process} AND wait_event ILIKE '{idle_event}'"
    while True:
        eventually(lambda: upstream.sql(is_idle))
        os.kill(process, signal.SIGSTOP)
        if upstream.sql(is_idle):
            return
        os.kill(process, signal.SIGCONT)


def is_refused(node, query):
    with contextlib.suppress(Refused):
        return node.sql(query) is None
    return True


def test_a_reload_after_a_restore_does_not_take_another_column_for_a_views_own(source):
    node, upstream = source.create("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").node, source.upstream
    view = "CREATE OR REPLACE MATERIALIZED VIEW fees AS SELECT sum(fee) FROM shop.t"
    with undone_by_a_restore(source):
        upstream.sql("ALTER TABLE t ADD fee int DEFAULT 10")
        source.catch_up()
        node.sql(view)
    upstream.sql("ALTER TABLE t ADD discount int DEFAULT 3, ADD fee int DEFAULT 10")
    node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal()
    with pytest.raises(Refused, match='(?s)needs column "fee".*CREATE OR REPLACE'):
        node.sql("TABLE fees")
    node.sql(view)
    assert node.sql("TABLE fees") == [(10,)]


def test_a_reload_follows_renames_by_ids_if_the_source_has_checked_the_log_since_the_last_restart(alone, source):
    node, upstream = source.create("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5)").node, source.upstream
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT n FROM shop.t")
    upstream.sql("ALTER TABLE t ADD m int")
    source.catch_up()
    source.catch_up()
    upstream.crash()
    upstream.start()
    source.catch_up()
    node.sql("ALTER SOURCE shop PAUSE")
    upstream.sql("ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME TO u")
    node.sql("ALTER SOURCE shop RELOAD")
    assert node.sql("SELECT n, x FROM v, shop.u") == [(5, 5)] and not reloads(alone)


@pytest.mark.parametrize("migration", ["ADD vat int DEFAULT {}", "ALTER id TYPE bigint USING {}"], ids=["rebuild", "copy"])
def test_a_migration_that_a_restore_has_undone_does_not_stay_here(source, migration):
    node, upstream = source.create("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").node, source.upstream
    with undone_by_a_restore(source):
        upstream.sql(f"ALTER TABLE t {migration.format(2)}")
        eventually(lambda: node.sql("TABLE shop.t")[0][-1] == 2)
    upstream.sql(f"ALTER TABLE t {migration.format(20)}")
    upstream.sql("CREATE TABLE unpublished AS SELECT generate_series(1, 100000)")
    node.sql("ALTER SOURCE shop RESUME")
    source.catch_up()
    assert node.sql("TABLE shop.t") == upstream.sql("TABLE t")


def test_a_copy_gets_no_row_twice_while_the_log_is_slow_to_be_flushed(alone):
    with Upstream(18, synchronous_commit="off", wal_writer_delay="10ms") as upstream:
        source = Following(alone[0], upstream).create("CREATE TABLE t (id int, n int)")
        [(wal_writer,)] = upstream.sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'")
        # It has asked for so long that the log would have been flushed by now.
        waits = """SELECT 1 FROM pg_stat_activity WHERE application_name = 'deltrie' AND query LIKE '%wal_insert_lsn%'
            AND query_start > backend_start + '1 s'"""
        with source.paused():
            upstream.sql("SET synchronous_commit = on; ALTER TABLE t ALTER n TYPE bigint")
            freeze(upstream, wal_writer, "WalWriterMain")
            upstream.sql("INSERT INTO t VALUES (1, 1)")
        try:
            eventually(lambda: upstream.sql(waits) or source.node.sql("TABLE shop.t"))
        finally:
            os.kill(wal_writer, signal.SIGCONT)
        source.check_equal()


def test_new_tables_beside_an_open_transaction_do_not_lock_the_source_out(alone):
    # The source's own, and two for each of two copies, with one to spare.
    with Upstream(18, max_replication_slots=20, max_wal_senders=6) as upstream:
        source = Following(alone[0], upstream).create("CREATE TABLE t (id int)", "FOR ALL TABLES")
        with upstream.connect(autocommit=False) as batch_job:
            batch_job.execute("INSERT INTO t VALUES (1)")
            for number in range(7):
                upstream.sql(f"CREATE TABLE new_{number} AS SELECT {number} AS id")
                [mark] = upstream.sql("INSERT INTO marks DEFAULT VALUES RETURNING id")
                eventually(lambda mark=mark: source.node.sql("SELECT max(id) FROM shop.marks") == [mark])
        source.catch_up()
        assert source.node.sql("SELECT * FROM shop.t, shop.new_0, shop.new_6") == [(1, 0, 6)]


@pytest.mark.slow
def test_a_source_that_cannot_connect_stands_still_until_it_has_caught_up(source):
    node, upstream = source.node, source.upstream
    source.publish("CREATE TABLE t (id int PRIMARY KEY, arrived bool); CREATE USER feed SUPERUSER PASSWORD 'x'")
    upstream.sql("INSERT INTO t VALUES (1, false)")
    url = psycopg.conninfo.make_conninfo(upstream.url, user="feed", password="x")
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
    overdue = "SELECT id FROM shop.t WHERE NOT arrived AND now() > '2001-01-01'"
    upstream.sql("ALTER USER feed NOLOGIN")
    upstream.sql("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'feed'")
    upstream.sql("UPDATE t SET arrived = true")
    eventually(lambda: is_refused(node, overdue))
    assert node.sql("TABLE shop.t") == [(1, False)]
    upstream.sql("ALTER USER feed LOGIN")
    assert eventually(lambda: [node.sql(overdue)]) == [[]]


@pytest.mark.slow
def test_so_does_one_whose_sender_is_frozen_while_the_server_answers(source):
    node, upstream = source.create("CREATE TABLE t AS SELECT 1 AS n").node, source.upstream
    [(sender,)] = upstream.sql("SELECT active_pid FROM pg_replication_slots")
    query = "SELECT count(*) FROM shop.t WHERE now() > '2001-01-01'"
    freeze(upstream, sender, "WalSenderWaitForWal")
    try:
        upstream.sql("INSERT INTO t VALUES (2)")
        eventually(lambda: is_refused(node, query))
    finally:
        os.kill(sender, signal.SIGCONT)
    assert eventually(lambda: node.sql(query)) == [(2,)]


def test_an_idle_log_that_is_flushed_up_to_the_middle_of_a_record_does_not_leave_the_source_behind(alone):
    with Upstream(18, autovacuum="off") as upstream, upstream.connect(autocommit=False) as batch_job:
        node = Following(alone[0], upstream).create("CREATE TABLE t (n int)").node
        # It would add a record to the log every 15 s.
        [(writer,)] = upstream.sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'")
        freeze(upstream, writer, "Bgwriter%")
        try:
            batch_job.execute("SELECT pg_logical_emit_message(true, 'long', repeat('x', 30000))")
            [(end,)] = upstream.sql("SELECT pg_current_wal_insert_lsn()::text")
            has_passed = f"SELECT 1 WHERE %s::pg_lsn >= '{end}'"
            eventually(lambda: upstream.sql(has_passed, node.sql("SELECT position FROM system.sources")[0]))
        finally:
            os.kill(writer, signal.SIGCONT)
