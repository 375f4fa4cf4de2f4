"""Migrations that meet each other, a slow upstream, or tables that the source may not read."""

import contextlib

import psycopg
import pytest
from harness import eventually
from harness.following import Following
from harness.postgres_source import use_new_database
from harness.upstream import Upstream


@pytest.fixture(scope="module")
def upstream():
    with Upstream(18) as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    use_new_database(upstream)
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def tables(source):
    return [name for (name,) in source.node.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'shop' ORDER BY 1")]


@contextlib.contextmanager
def slow_to_flush(upstream):
    """A migration then waits up to a second for the end of the log, which may be longer than the stream waits for it."""
    upstream.sql("ALTER SYSTEM SET wal_writer_delay = '500ms'")
    upstream.sql("SELECT pg_reload_conf()")
    try:
        with upstream.connect(autocommit=False) as unflushed:
            yield lambda: unflushed.execute("INSERT INTO unpublished VALUES (1)")
    finally:
        upstream.sql("ALTER SYSTEM RESET wal_writer_delay")
        upstream.sql("SELECT pg_reload_conf()")


@pytest.mark.parametrize(
    "change",
    ["TABLE t RENAME n TO m", "TYPE e ADD VALUE 'b'", "TABLE t ALTER code TYPE varchar(9)", "TABLE t ADD c int DEFAULT 1"],
)
@pytest.mark.parametrize("beside", ["SELECT", "ALTER TABLE marks ADD c int"], ids=["alone", "beside a rebuild"])
def test_a_table_that_goes_on_during_its_migration_gets_no_row_twice(source, change, beside):
    source.create("CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (n int, k e, code varchar(4)); CREATE TABLE unpublished (n int)")
    with slow_to_flush(source.upstream) as write_more:
        with source.paused():
            for statement in ["INSERT INTO t VALUES (1)", f"ALTER {change}", beside, "INSERT INTO t VALUES (2)"]:
                source.upstream.sql(statement)
            write_more()
        eventually(lambda: (2,) in [row[:1] for row in source.node.sql("SELECT * FROM shop.t")])
    source.check_equal()


def test_a_rewrite_during_a_rebuild_does_not_take_the_default_from_older_rows(source):
    source.create("CREATE TABLE t (id int PRIMARY KEY, body text); CREATE TABLE unpublished (n int)")
    waits = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'deltrie' AND query LIKE '%pg_current_wal_insert_lsn%'"
    with slow_to_flush(source.upstream) as write_more:
        with source.paused():
            source.upstream.sql("INSERT INTO t VALUES (1); ALTER TABLE t ADD c int DEFAULT 7")
            write_more()
        eventually(lambda: source.upstream.sql(waits) or source.node.sql("SELECT 1 FROM shop.t"))
        source.upstream.sql("VACUUM FULL t")
    source.check_equal()


@pytest.mark.parametrize("is_paused", [False, True])
def test_views_follow_a_new_table_of_a_dropped_ones_name(source, is_paused):
    node = source.create("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)", "FOR ALL TABLES").node
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM shop.t")
    with source.paused() if is_paused else contextlib.nullcontext():
        source.upstream.sql("DROP TABLE t; CREATE TABLE t (x int, id int PRIMARY KEY, n int); ALTER TABLE t DROP x; INSERT INTO t VALUES (2, 5)")
    source.catch_up()
    assert (tables(source), source.state()) == (["marks", "t"], ("running", None))
    source.check_equal()
    assert node.sql("SELECT * FROM v") == [(5,)]


@pytest.mark.parametrize(
    "secret",
    [
        "CREATE TABLE s (id int, pin int)",
        "CREATE TABLE s (id int, pin int); GRANT SELECT (id) ON s TO {}",
        "CREATE TABLE s (id int, pin int); GRANT SELECT ON s TO {}; ALTER TABLE s ENABLE ROW LEVEL SECURITY",
        "CREATE SCHEMA closed; CREATE TABLE closed.s (id int, pin int); GRANT SELECT ON closed.s TO {}",
    ],
    ids=["no right", "one column", "row security", "closed schema"],
)
def test_a_table_that_the_user_may_not_read_whole_stays_away_and_holds_up_no_other(source, secret):
    upstream = source.upstream
    [(user,)] = upstream.sql("SELECT 'reader_' || md5(current_database())")
    source.publish(f"CREATE ROLE {user} LOGIN REPLICATION PASSWORD 'x'; GRANT SELECT ON marks TO {user}", "FOR ALL TABLES")
    url = psycopg.conninfo.make_conninfo(upstream.url, user=user, password="x")
    source.node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
    upstream.sql(f"{secret.format(user)}; CREATE TABLE t AS SELECT 1 AS id; GRANT SELECT ON t TO {user}")
    source.check_equal()
    assert tables(source) == ["marks", "t"]


def test_an_enum_gets_new_labels_after_it_was_renamed(source):
    source.create("CREATE TYPE e AS ENUM ('a', 'c'); CREATE TABLE t (k e, more e[]); INSERT INTO t VALUES ('c', '{a}')")
    source.node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t WHERE k = 'c'")
    for change in ["ALTER TYPE e RENAME TO f", "ALTER TYPE f ADD VALUE 'b' BEFORE 'c'", "INSERT INTO t VALUES ('b', '{b}')"]:
        source.upstream.sql(change)
        source.check_equal("SELECT k::text, more::text FROM {} ORDER BY t.k")
    assert source.node.sql("SELECT * FROM v") == [(1,)]


def test_a_table_that_may_no_longer_be_read_holds_up_the_copy_of_no_other(source):
    upstream = source.upstream
    [(user,)] = upstream.sql("SELECT 'reader_' || md5(current_database())")
    reader = f"CREATE ROLE {user} LOGIN REPLICATION PASSWORD 'x'; GRANT SELECT ON marks, t, u TO {user}"
    source.publish(f"CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE u AS TABLE t; {reader}", "FOR ALL TABLES")
    url = psycopg.conninfo.make_conninfo(upstream.url, user=user, password="x")
    source.node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
    rewrites = "ALTER TABLE u ALTER n TYPE bigint USING 3; ALTER TABLE t ALTER n TYPE int USING 2"
    upstream.sql(f"REVOKE SELECT ON u FROM {user}; {rewrites}")
    eventually(lambda: source.node.sql("SELECT n FROM shop.t") == [(2,)])
    upstream.sql(f"GRANT SELECT ON u TO {user}")
    eventually(lambda: source.node.sql("SELECT n FROM shop.u") == [(3,)])
