"""A source follows routine migrations by itself, and copies one table at a time while the others go on."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import Subscriber, deltrie, eventually
from harness.following import LARGE, Following, reloads
from harness.postgres_source import VIA_ROOT, use_new_database, while_paused
from harness.sinks import now, wait_delivered
from harness.upstream import Upstream

ORDERS = """CREATE TABLE t (id int PRIMARY KEY, code varchar(4), cents numeric(6, 2), n int);
    INSERT INTO t VALUES (1, 'a', 1.5, 1), (2, 'b', 2.25, 2)"""
Refused = psycopg.errors.ObjectNotInPrerequisiteState


@pytest.fixture(scope="module")
def upstream():
    with Upstream(18) as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    use_new_database(upstream)
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SINK IF EXISTS out")
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def described(server, query):
    with server.connect() as connection:
        cursor = connection.execute(query)
        # Our answers call a VARCHAR text.
        return [(it.name, re.sub("varchar.*", "text", it.type_display)) for it in cursor.description], cursor.fetchall()


def check_same(source, table="t"):
    source.catch_up()
    query = "SELECT * FROM {} ORDER BY 1"
    assert described(source.node, query.format(f"shop.{table}")) == described(source.upstream, query.format(table))


def sink(source, relation, columns):
    source.upstream.sql(f"CREATE TABLE out ({columns})")
    into = f"connection = '{source.upstream.url}', table = 'out', key = 'id'"
    source.node.sql(f"CREATE SINK out FROM {relation} INTO POSTGRES ({into})")
    wait_delivered(source.node)


@pytest.mark.parametrize(("has_key", "sink_waits"), [(True, False), (False, False), (True, True), (False, True)])
def test_wider_types_new_names_and_dropped_columns_cost_no_copy(cluster, source, has_key, sink_waits):
    source.create(ORDERS if has_key else ORDERS.replace(" PRIMARY KEY", "") + "; ALTER TABLE t REPLICA IDENTITY FULL")
    source.node.sql("CREATE INDEX ON shop.t (code); CREATE INDEX ON shop.t (n)")
    source.node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, code, cents FROM shop.t")
    sink(source, "v", "id int PRIMARY KEY, code text, cents numeric")
    if sink_waits:
        source.node.sql("ALTER SINK out PAUSE")
    before = reloads(cluster)
    for change in [
        "ALTER TABLE t ALTER code TYPE varchar(9); UPDATE t SET code = 'ninechars' WHERE id = 1",
        "ALTER TABLE t ALTER code TYPE text, ALTER cents TYPE numeric(12, 2); UPDATE t SET cents = 1e8 WHERE id = 1",
        "ALTER TABLE t ALTER cents TYPE numeric; UPDATE t SET cents = cents + 0.001",
        "ALTER TABLE t RENAME code TO x; ALTER TABLE t RENAME cents TO code; ALTER TABLE t RENAME x TO cents",
        "ALTER TABLE t DROP n; ALTER TABLE t RENAME code TO n",
    ]:
        # The log then has rows of both shapes.
        while_paused(source, "UPDATE t SET id = id + 10", change, "UPDATE t SET id = id - 10")
        check_same(source)
    assert reloads(cluster) == before
    if sink_waits:
        source.node.sql("ALTER SINK out RESUME")
    wait_delivered(source.node)
    expected = source.upstream.sql("SELECT * FROM t ORDER BY 1")
    assert source.node.sql("SELECT id, code, cents FROM v ORDER BY 1") == expected
    assert source.upstream.sql("SELECT * FROM out ORDER BY 1") == expected


def test_int_becomes_bigint_beneath_a_join_a_subscriber_and_a_sink_while_a_transaction_is_open(cluster, source):
    node, upstream = source.create(ORDERS).node, source.upstream
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, n FROM shop.t LEFT JOIN shop.marks USING (id)")
    sink(source, "v", "id bigint PRIMARY KEY, n bigint")
    with upstream.connect(autocommit=False) as batch_job, Subscriber(node, "SELECT id, n FROM shop.t") as live:
        batch_job.execute("INSERT INTO marks DEFAULT VALUES")
        upstream.sql("ALTER TABLE t ALTER id TYPE bigint, ALTER n TYPE bigint USING n * 7")
        check_same(source)
        assert live.through(now(node)) == {(1, 7): 1, (2, 14): 1}
    upstream.sql("INSERT INTO t (id, n) VALUES (5000000000, 6000000000)")
    check_same(source)
    wait_delivered(node)
    expected = described(upstream, "SELECT id, n FROM t ORDER BY 1")
    assert described(node, "SELECT * FROM v ORDER BY 1") == described(upstream, "SELECT * FROM out ORDER BY 1") == expected
    assert not any("the source takes" in line for line in reloads(cluster))


@pytest.mark.parametrize(
    "change, why",
    [("DROP n", 'needs column "n" of "shop.t"'), ("ALTER n TYPE text", "does not fit the columns")],
    ids=["dropped", "retyped"],
)
def test_only_a_view_that_needs_what_has_gone_fails_until_it_is_replaced(source, change, why):
    node = source.create(ORDERS).node
    node.sql("CREATE MATERIALIZED VIEW needs AS SELECT n + 1 AS more, id, code FROM shop.t")
    node.sql("CREATE MATERIALIZED VIEW above AS SELECT id, code FROM needs; CREATE INDEX ON above (code)")
    node.sql("CREATE MATERIALIZED VIEW fine AS SELECT id FROM shop.t")
    sink(source, "above", "id int PRIMARY KEY, code text")
    for migration in [change, "ADD later int"]:
        source.upstream.sql(f"ALTER TABLE t {migration}; INSERT INTO t (id) SELECT max(id) + 1 FROM t")
        check_same(source)
        for view in ["needs", "above"]:
            with pytest.raises(Refused, match=f"(?s){why}.*Give .*needs.* CREATE OR REPLACE MATERIALIZED VIEW"):
                node.sql(f"SELECT * FROM {view}")
    assert node.sql("SELECT count(*) FROM fine") == [(4,)]
    eventually(lambda: why in str(node.sql("SELECT error FROM system.sinks")))
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW needs AS SELECT code, id FROM shop.t")
    wait_delivered(node)
    expected = source.upstream.sql("SELECT id, code FROM t ORDER BY 1")
    assert node.sql("SELECT * FROM above ORDER BY 1") == source.upstream.sql("SELECT * FROM out ORDER BY 1") == expected


def test_tables_come_go_and_swap_their_names(source):
    node = source.create(f"{ORDERS}; CREATE TABLE u (id int PRIMARY KEY)", "FOR ALL TABLES").node
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
    for change, tables in [
        ("ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u", ["t", "u"]),
        ("ALTER TABLE u RENAME TO w; CREATE TABLE u AS SELECT 1 AS one; DROP TABLE t", ["u", "w"]),
    ]:
        source.upstream.sql(change)
        for table in tables:
            check_same(source, table)
        assert node.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'shop' ORDER BY 1")[1:] == [*zip(tables)]
    source.upstream.sql("INSERT INTO w (id) VALUES (3)")
    source.catch_up()
    assert node.sql("SELECT * FROM v") == [(3,)] and source.state() == ("running", None)


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t DROP n, ADD n int; INSERT INTO t (id, n) VALUES (3, 3)",
        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (n), ALTER id DROP NOT NULL; UPDATE t SET id = NULL WHERE n = 2",
        "ALTER TABLE t DROP id, REPLICA IDENTITY FULL; DELETE FROM t WHERE n = 1",
        "ALTER TABLE t ALTER cents TYPE numeric(8, 4), ALTER code TYPE int USING length(code)",
        "ALTER PUBLICATION p DROP TABLE t; DELETE FROM t WHERE id = 1; ALTER PUBLICATION p ADD TABLE t",
    ],
)
def test_what_is_not_proved_harmless_copies_only_that_table(cluster, source, change):
    source.create(ORDERS).node.sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.t")
    before = reloads(cluster)
    source.upstream.sql(change)
    check_same(source)
    assert source.node.sql("SELECT * FROM v") == source.upstream.sql("SELECT count(*) FROM t")
    copies = [line for line in reloads(cluster) if line not in before]
    assert copies and all('"t"' in line and "its table takes" in line for line in copies)


def test_add_table_copies_one_table_and_misses_nothing_of_a_transaction_that_was_open(source):
    node, upstream = source.create(ORDERS, "FOR TABLE marks").node, source.upstream
    with pytest.raises(psycopg.errors.UndefinedTable, match="ALTER PUBLICATION"):
        node.sql("ALTER SOURCE shop ADD TABLE t")
    with ThreadPoolExecutor() as pool, upstream.connect(autocommit=False) as early:
        early.execute("DELETE FROM t WHERE id = 1")
        upstream.sql("ALTER PUBLICATION p ADD TABLE t")
        adding = pool.submit(node.sql, "ALTER SOURCE shop ADD TABLE public.t")
        eventually(lambda: source.state()[0] == "migrating")
        upstream.sql("INSERT INTO marks (note) VALUES ('meanwhile')")
        eventually(lambda: node.sql("SELECT 1 FROM shop.marks WHERE note = 'meanwhile'"))
    adding.result()
    assert node.sql("SELECT id FROM shop.t") == [(2,)]


def test_add_table_brings_back_a_table_that_has_stopped(source):
    source.create(ORDERS).upstream.sql("UPDATE t SET cents = 'NaN'")
    assert 'ADD TABLE' in source.why_stopped()
    with pytest.raises(Refused, match="NaN"):
        source.node.sql("ALTER SOURCE shop ADD TABLE t")
    source.upstream.sql("UPDATE t SET cents = 1")
    source.node.sql("ALTER SOURCE shop ADD TABLE t")
    check_same(source)


def test_names_that_are_taken_back_before_their_migration_has_ended_are_taken_back_here_too(source):
    source.create(ORDERS)
    for wait in [0, 0.01, 0.02, 0.05, 0.1, 0.2]:
        there, back = "ALTER TABLE t RENAME n TO m; ALTER TABLE t RENAME TO u", "ALTER TABLE u RENAME TO t; ALTER TABLE t RENAME m TO n"
        with source.upstream.connect() as connection:
            for statement in [f"{there}; UPDATE u SET m = m + 1", f"SELECT pg_sleep({wait})", back]:
                connection.execute(statement)
        check_same(source)


@contextlib.contextmanager
def copy_held_up(source):
    """The copy of `t` has its snapshot, and waits for a lock on its second partition."""
    upstream = source.upstream
    waiting = "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 't2'::regclass"
    with upstream.connect(autocommit=False) as blocker:
        with source.paused():
            upstream.sql("ALTER TABLE t ALTER n TYPE bigint")
            blocker.execute("LOCK t2")
        eventually(lambda: upstream.sql(waiting))
        yield


@pytest.mark.parametrize("trouble", [None, "no slot", "crash"])
@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_a_long_copy_gets_each_change_of_the_meantime_once(start_cluster, key, trouble):
    setup = f"""CREATE TABLE t (id int {key}, n int, body text) PARTITION BY LIST (id);
        CREATE TABLE t1 PARTITION OF t DEFAULT; CREATE TABLE t2 PARTITION OF t FOR VALUES IN (0);
        ALTER TABLE t1 REPLICA IDENTITY {"DEFAULT" if key else "FULL"}; INSERT INTO t VALUES (1, 0, {LARGE.format("")})"""
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    with Upstream(max_replication_slots=2) as upstream:
        source = Following(node, upstream).create(setup, VIA_ROOT)
        node.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(n), (SELECT count(*) FROM shop.marks WHERE note = '') FROM shop.t")
        if trouble == "no slot":
            upstream.sql("SELECT pg_create_physical_replication_slot('taken')")
        with copy_held_up(source):
            for _ in range(5):
                upstream.sql("UPDATE t1 SET n = n + 1; INSERT INTO marks (note) VALUES ('')")
            eventually(lambda: node.sql("SELECT count(*) FROM shop.marks WHERE note = ''") == [(5,)])
            eventually(lambda: len(upstream.sql("SELECT 1 FROM pg_replication_slots")) == 2)
            if trouble == "crash":
                node.kill()
                node.start()
            assert eventually(lambda: node.sql("SELECT n FROM shop.t")) == [(0,)]
            with pytest.raises(Refused, match="can't be read together"):
                node.sql("SELECT * FROM v")
        upstream.sql("UPDATE t1 SET n = n + 1; INSERT INTO marks (note) VALUES ('')")
        check_same(source)
        assert node.sql("SELECT * FROM v") == [(6, 6)]


def test_no_dump_or_transaction_has_a_table_that_is_behind_beside_the_others(start_cluster, upstream, tmp_path):
    use_new_database(upstream)
    node, other = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("first", "second"))
    setup = """CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t DEFAULT;
        CREATE TABLE t2 PARTITION OF t FOR VALUES IN (0); INSERT INTO t VALUES (1, 0)"""
    source = Following(node, upstream).create(setup, VIA_ROOT)
    with copy_held_up(source):
        upstream.sql("UPDATE t1 SET n = 1; INSERT INTO marks (note) VALUES ('beside 1')")
        eventually(lambda: node.sql("SELECT 1 FROM shop.marks WHERE note = 'beside 1'"))
        refused = deltrie("dump", tmp_path / "torn", "--at", node.address)
        assert refused.returncode and '"shop.t" can\'t be read together' in refused.stderr
        # As pg_dump reads them.
        for first, second in [("t", "marks"), ("marks", "t")]:
            with node.connect() as reader:
                reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE shop.{first}; TABLE shop.{first}")
                with pytest.raises(Refused, match="can't be read together"):
                    reader.execute(f"TABLE shop.{second}")
                reader.execute(f"ROLLBACK; BEGIN; TABLE shop.{first}; TABLE shop.{second}")
    check_same(source)
    # A source that stands still as a whole is at one commit.
    with source.paused():
        deltrie("dump", tmp_path / "whole", "--at", node.address).check_returncode()
    deltrie("load", tmp_path / "whole", "--at", other.address).check_returncode()
    assert other.sql("SELECT n FROM shop.t, shop.marks WHERE note = 'beside 1'") == [(1,)]


def test_a_view_that_is_left_behind_outlasts_new_labels_a_restart_and_a_backup(start_cluster, upstream, tmp_path):
    use_new_database(upstream)
    node, other = (start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("first", "second"))
    source = Following(node, upstream).create(f"CREATE TYPE e AS ENUM ('a'); {ORDERS}; ALTER TABLE t ADD k e")
    node.sql("CREATE VIEW plain AS SELECT n, k FROM shop.t; CREATE MATERIALIZED VIEW v AS SELECT k FROM plain WHERE k = 'a'")
    for change in ["ALTER TABLE t DROP n", "ALTER TYPE e ADD VALUE 'b'", "ALTER TABLE t RENAME k TO kind"]:
        upstream.sql(change)
        source.check_equal()
    node.restart()
    source.check_equal()
    with pytest.raises(Refused, match='needs column "n"'):
        node.sql("SELECT * FROM v")
    for command, at in [("backup", node), ("restore", other)]:
        done = deltrie(command, tmp_path / "backup", "--at", at.address)
        assert done.returncode == 1 and "set aside" in done.stderr and "plain" in done.stderr, done.stderr
    assert other.sql("SELECT count(*) FROM shop.t") == [(2,)]
    node.sql("CREATE OR REPLACE VIEW plain AS SELECT kind AS k FROM shop.t")
    upstream.sql("UPDATE t SET kind = 'a' WHERE id = 1")
    source.catch_up()
    assert node.sql("SELECT * FROM v") == [("a",)]
