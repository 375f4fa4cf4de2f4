"""A PostgreSQL source beside large values, errors that last, standbys, and servers or nodes that come back."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from harness.following import Following, reloads
from harness.upstream import Upstream

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, price int); INSERT INTO t VALUES (1, 1)"


@pytest.fixture
def upstream():
    with Upstream() as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def configure(upstream, name, value):
    upstream.sql(f"ALTER SYSTEM SET {name} = '{value}'")
    upstream.sql("SELECT pg_reload_conf()")
    eventually(lambda: upstream.sql(f"SHOW {name}") == [(value,)])


def test_an_update_of_many_rows_that_leaves_their_large_values_alone_arrives(start_cluster, upstream):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    rows = "SELECT i, 0, repeat(md5(i::text), 10000) FROM generate_series(1, 500) i"
    source = Following(node, upstream)
    source.create(f"CREATE TABLE t (id int PRIMARY KEY, n int, document text); INSERT INTO t {rows}")
    upstream.sql("UPDATE t SET n = 1, id = -id;" + "UPDATE t SET n = n + 1 WHERE id = -1;" * 50)
    source.catch_up(180)
    source.check_equal("SELECT id, n, md5(document) FROM {} ORDER BY id")


def test_the_smallest_node_takes_a_transaction_as_large_as_its_memory(start_cluster, upstream):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "320MiB"])[0]
    source = Following(node, upstream).create("CREATE TABLE t (id int PRIMARY KEY, x text)")
    upstream.sql("INSERT INTO t SELECT i, repeat(md5(i::text), 100) FROM generate_series(1, 100000) i")
    source.catch_up(180)
    assert node.sql("SELECT count(*) FROM shop.t") == [(100_000,)]


def test_a_backlog_of_large_rows_does_not_fill_the_node(start_cluster, upstream):
    node = start_cluster(nodes=1, flags=["--copies", 1, "--memory", "1GiB"])[0]
    source = Following(node, upstream).create(f"{PLAIN}; ALTER TABLE t ADD document text COMPRESSION lz4")
    with source.paused():
        for n in range(120):
            upstream.sql(f"UPDATE t SET price = {n}, document = repeat(md5('{n}'), 312500)")
    eventually(lambda: node.sql("SELECT 1 FROM shop.t WHERE price >= 30"), 180)
    assert node.peak_memory_bytes() < 1 << 30


def test_a_snapshot_that_keeps_failing_ends_its_statement_and_shows_why(source, upstream):
    source.create(PLAIN)
    upstream.sql("SELECT pg_create_physical_replication_slot('other_' || i) FROM generate_series(1, 9) i")
    with pytest.raises(psycopg.Error, match="all replication slots are in use"):
        source.node.sql("ALTER SOURCE shop RELOAD")
    assert "all replication slots are in use" in source.state()[1]
    upstream.sql("SELECT pg_drop_replication_slot('other_1')")
    source.check_equal()
    eventually(lambda: source.state() == ("running", None))


def test_a_reload_works_in_another_database_of_the_same_server(source, upstream):
    with source.create(PLAIN).paused(), upstream.connect(dbname="template1") as connection:
        connection.execute("CREATE DATABASE other TEMPLATE postgres")
        upstream.url = upstream.url_of("other")
        source.node.sql(f"ALTER SOURCE shop SET (connection = '{upstream.url}')")
        source.node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal()


def test_a_snapshot_starts_again_if_the_servers_processes_freeze(source, upstream):
    source.create(PLAIN)
    with upstream.connect(autocommit=False) as writer:
        writer.execute("INSERT INTO t VALUES (2)")
        reloading = ThreadPoolExecutor().submit(source.node.sql, "ALTER SOURCE shop RELOAD")
        eventually(lambda: upstream.sql("SELECT pid FROM pg_locks WHERE NOT granted"))
        ours = upstream.sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'deltrie'")
        try:
            for (pid,) in ours:
                os.kill(pid, signal.SIGSTOP)
            eventually(lambda: "has not answered" in (source.state()[1] or ""))
        finally:
            for (pid,) in ours:
                os.kill(pid, signal.SIGCONT)
    reloading.result()
    source.check_equal()


def test_a_node_that_was_frozen_makes_no_slot_for_a_dropped_source(start_cluster, upstream):
    cluster = start_cluster(workers=1)
    source = Following(cluster[0], upstream).create(PLAIN)
    eventually(lambda: source.state()[0] == "running")
    [(address,)] = cluster[0].sql("SELECT nodes FROM system.sources")
    reader, other, _ = sorted(cluster.nodes, key=lambda node: node.address != address)
    with upstream.connect() as watcher, ThreadPoolExecutor() as pool:
        # So the node is still connecting when it freezes.
        configure(upstream, "pre_auth_delay", "2s")
        pool.submit(other.sql, "ALTER SOURCE shop RELOAD")
        time.sleep(1)
        reader.pause()
        other.sql("DROP SOURCE shop")
        reader.resume()
        time.sleep(8)
        assert watcher.execute("SELECT slot_name FROM pg_replication_slots").fetchall() == []


def test_an_upstream_that_is_put_back_is_noticed_just_after_a_snapshot(source, upstream):
    source.create(PLAIN)
    upstream.crash()
    upstream.copy_disk()
    upstream.start()
    upstream.sql("INSERT INTO t VALUES (2)")
    source.node.sql("ALTER SOURCE shop RELOAD")
    with source.paused():
        upstream.crash()
        upstream.put_copy_back()
        upstream.start()
        upstream.sql("INSERT INTO t VALUES (3)")
        upstream.sql("CREATE TABLE filler AS SELECT generate_series(1, 100000)")
    source.catch_up()
    if source.state()[0] == "stopped":
        assert "restored" in source.state()[1]
    else:
        source.check_equal()


def test_a_crash_of_the_upstream_just_after_the_first_snapshot_costs_no_other(cluster, source, upstream):
    before = reloads(cluster)
    source.create(PLAIN)
    upstream.crash()
    upstream.start()
    source.check_equal()
    assert reloads(cluster) == before


def test_a_commit_that_waits_for_a_standby_shows_only_with_its_rewrite(source, upstream):
    source.create(PLAIN)
    configure(upstream, "synchronous_standby_names", "absent")
    # The process that makes checkpoints is the one that puts the setting into effect.
    upstream.sql("CHECKPOINT")
    migration = "ALTER TABLE t ALTER price TYPE int USING 100 * price; INSERT INTO marks (note) VALUES ('in cents')"
    both = "SELECT price, note FROM shop.t, shop.marks"
    migrating = ThreadPoolExecutor().submit(upstream.sql, migration)
    eventually(lambda: upstream.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
    time.sleep(3)
    assert source.node.sql(both) == []
    configure(upstream, "synchronous_standby_names", "")
    migrating.result()
    assert eventually(lambda: source.node.sql(both)) == [(100, "in cents")]


def test_a_source_never_serves_as_a_synchronous_standby(source, upstream):
    source.create(PLAIN)
    configure(upstream, "synchronous_standby_names", "ANY 1 (other, *)")
    eventually(lambda: "synchronous_standby_names" in (source.state()[1] or ""))
    eventually(lambda: upstream.sql("SELECT pid FROM pg_stat_replication") == [])
    configure(upstream, "synchronous_standby_names", "")
    source.check_equal()


def test_a_source_waits_at_a_document_that_would_fill_its_node(start_cluster, upstream):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    source = Following(node, upstream).create("CREATE TABLE t (id int PRIMARY KEY, body jsonb)")
    upstream.sql("INSERT INTO t VALUES (1, ('[' || repeat('[0],', 5000000) || '0]')::jsonb)")
    eventually(lambda: "more memory" in (source.state()[1] or "") or node.peak_memory_bytes() > 512 << 20)
    assert node.peak_memory_bytes() <= 512 << 20
    upstream.sql("UPDATE t SET body = '[]'")
    node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal()
