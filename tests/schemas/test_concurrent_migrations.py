"""A change of schema loses no write of another session, and misleads no transaction. Expectations are PostgreSQL's.

Where that makes a change wait for a transaction that has taken no lock here, the transaction gets 40001 instead.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor, wait

import adbc_driver_flightsql.dbapi as adbc
import pyarrow as pa
import pytest
from harness import Cluster, Producer, eventually
from harness.interleaving import Sent, waiting
from psycopg import errors

COPY = "CREATE TABLE new_t (id BIGINT PRIMARY KEY, n INT); INSERT INTO new_t SELECT * FROM"
MIGRATIONS = {
    "lock, copy and swap": f"LOCK TABLE t; {COPY} t; ALTER TABLE t RENAME TO old_t; ALTER TABLE new_t RENAME TO t",
    "rename and copy": f"ALTER TABLE t RENAME TO old_t; {COPY} old_t; ALTER TABLE new_t RENAME TO t",
    "copy and drop": f"{COPY} t; DROP TABLE t; ALTER TABLE new_t RENAME TO t",
    "rewrite": "ALTER TABLE t ADD COLUMN note TEXT",
    "swap columns": "ALTER TABLE t ADD m INT; UPDATE t SET m = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n",
}
EACH_MIGRATION = pytest.mark.parametrize("migration", MIGRATIONS.values(), ids=MIGRATIONS)


@pytest.fixture(scope="module")
def shared_clusters(tmp_path_factory):
    """One node, since an eviction on a busy machine would end the locks."""
    clusters = [Cluster(tmp_path_factory.mktemp("shared"), nodes=1, flags=["--copies", 1])]
    yield clusters
    for cluster in clusters:
        cluster.stop()


@pytest.fixture
def other(cluster):
    with contextlib.closing(cluster[0].connect()) as connection:
        connection.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)")
        yield connection


def rows(db, query):
    return sorted(db.execute(query).fetchall())


@EACH_MIGRATION
@pytest.mark.parametrize(
    "write, tag",
    [
        ("INSERT INTO t VALUES (2, 10)", "INSERT 0 1"),
        ("UPDATE t SET n = n + 10 WHERE id = 1", "UPDATE 1"),
        ("BEGIN; UPDATE t SET n = n + 10 WHERE id = 1; COMMIT", "COMMIT"),
        ("BEGIN; UPDATE t SET n = n + 10; COMMIT", "COMMIT"),
    ],
)
def test_a_write_waits_for_a_migration_and_goes_to_the_table_that_has_the_name_then(db, other, migration, write, tag):
    db.execute(f"BEGIN; {migration}")
    writing = waiting(other, write)
    db.execute("COMMIT")
    assert (writing.outcome(), rows(db, "SELECT sum(n) FROM t")) == (tag, [(10,)])


def test_a_producers_batch_is_not_acknowledged_in_a_table_that_was_swapped_away(cluster, db, other):
    def produce():
        with Producer(cluster[0], "t") as producer:
            producer.write(1, {"id": [2], "n": [10]})

    with ThreadPoolExecutor() as pool:
        db.execute(f"BEGIN; {MIGRATIONS['lock, copy and swap']}")
        producing = pool.submit(produce)
        assert not wait([producing], timeout=1).done
        db.execute("COMMIT")
    if isinstance(producing.exception(), pa.ArrowException):
        produce()
    assert rows(db, "SELECT sum(n) FROM t") == [(10,)]


@EACH_MIGRATION
@pytest.mark.parametrize("lock", ["LOCK TABLE t", "SELECT n FROM t FOR UPDATE", "UPDATE log SET n = t.n FROM t"])
def test_a_lock_that_waited_for_a_migration_keeps_writers_out(db, other, migration, lock):
    db.execute("CREATE TABLE log (n INT)")
    db.execute(f"BEGIN; {migration}")
    locking = waiting(other, f"BEGIN; {lock}")
    db.execute("COMMIT")
    assert locking.answer().error_message == b""
    writing = waiting(db, "UPDATE t SET n = n + 10 WHERE id = 1")
    other.execute("UPDATE t SET n = 1; COMMIT")
    assert (writing.outcome(), rows(db, "SELECT n FROM t")) == ("UPDATE 1", [(11,)])


def test_an_insert_that_waited_goes_by_the_tables_new_definition(db, other):
    db.execute("ALTER TABLE t SET (on_conflict = 'replace')")
    db.execute("BEGIN; LOCK TABLE t; ALTER TABLE t SET (on_conflict = 'error'); INSERT INTO t VALUES (2, 1)")
    inserting = waiting(other, "INSERT INTO t VALUES (2, 2)")
    db.execute("COMMIT")
    assert (inserting.outcome(), rows(db, "SELECT n FROM t")) == ("23505", [(0,), (1,)])


@pytest.mark.parametrize("rest", ["", "CREATE TABLE log (n INT)"])
def test_a_commit_fails_if_the_table_that_it_writes_was_swapped_away(db, other, rest):
    other.execute(f"BEGIN; INSERT INTO t VALUES (2, 10); {rest}")
    db.execute(f"BEGIN; {MIGRATIONS['lock, copy and swap']}; COMMIT")
    assert Sent(other, "COMMIT").outcome() == "40001"


@pytest.mark.parametrize("migration", ["rewrite", "copy and drop"])
@pytest.mark.parametrize(
    "level, write, state",
    [("READ COMMITTED", "INSERT INTO t VALUES (2, {})", "23505"), ("REPEATABLE READ", "UPDATE t SET n = {}", "40001")],
)
def test_a_migration_does_not_carry_its_own_write_over_anothers(db, other, migration, level, write, state):
    db.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT * FROM t; {write.format(1)}")
    other.execute(write.format(10))
    assert Sent(db, f"{MIGRATIONS[migration]}; COMMIT").outcome() == state
    assert rows(other, "SELECT sum(n) FROM t") == [(10,)]


def test_serializable_allows_no_write_skew_across_a_rewrite(db, other):
    db.execute("CREATE TABLE u (n INT); INSERT INTO u VALUES (100)")
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT t.n + u.n FROM t, u")
    other.execute("ALTER TABLE t ADD COLUMN note TEXT")
    other.execute("UPDATE t SET n = t.n - 100 FROM u WHERE t.n + u.n >= 100")
    assert Sent(db, "UPDATE u SET n = n - 100; COMMIT").outcome() == "40001"


def test_a_snapshot_does_not_move_past_a_rewrite_of_what_it_has_read(db, other):
    db.execute("CREATE TABLE u (n INT); INSERT INTO u VALUES (100)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM t; CREATE TABLE report (n INT)")
    other.execute("ALTER TABLE t ADD COLUMN note TEXT")
    other.execute("UPDATE t SET n = n + 7; UPDATE u SET n = n - 7")
    assert rows(db, "SELECT n FROM u") == [(100,)]


def test_a_rewrite_shows_its_transaction_no_row_that_is_later_than_its_snapshot(db, other):
    db.execute("CREATE TABLE u (n INT); INSERT INTO u VALUES (100)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM u")
    other.execute("UPDATE t SET n = n + 7; UPDATE u SET n = n - 7")
    assert Sent(db, "ALTER TABLE t ADD COLUMN note TEXT").outcome() == "40001"
    db.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM u")
    other.execute("UPDATE t SET n = 8")
    db.execute("ALTER TABLE t ADD COLUMN note TEXT; COMMIT")
    assert rows(db, "SELECT * FROM t") == [(1, 8, None)]


@pytest.mark.parametrize("meanwhile", ["DROP VIEW report", "CREATE INDEX ON t (n)"])
def test_each_table_of_a_migration_keeps_its_rows_while_others_add_and_drop_views(db, other, meanwhile):
    db.execute("CREATE VIEW report AS SELECT id FROM t")
    db.execute("CREATE TABLE parcels (id INT PRIMARY KEY, depot INT); INSERT INTO parcels VALUES (2, 7), (3, 7)")
    db.execute("BEGIN; ALTER TABLE t ADD COLUMN vans INT; ALTER TABLE parcels ADD COLUMN van INT")
    db.execute("CREATE TABLE vans (depot INT, id INT PRIMARY KEY, seats INT)")
    other.execute(meanwhile)
    assert rows(db, "SELECT id, depot FROM parcels") == [(2, 7), (3, 7)]
    db.execute("COMMIT")
    assert rows(db, "SELECT id, depot FROM parcels") == [(2, 7), (3, 7)]


def test_a_table_that_is_rewritten_twice_keeps_its_rows_while_another_drops_its_index(db, other):
    db.execute("CREATE INDEX i ON t (n); CREATE INDEX j ON t (n); CREATE MATERIALIZED VIEW m AS SELECT id, -n FROM t")
    db.execute("BEGIN; ALTER TABLE t ADD x INT; ALTER TABLE t DROP x")
    other.execute("DROP INDEX i")
    db.execute("COMMIT")
    assert rows(db, "SELECT * FROM t") == [(1, 0)]


def test_two_rewrites_of_one_table_both_take_effect(cluster, db, other):
    with contextlib.closing(cluster[0].connect()) as third:
        db.execute("BEGIN; LOCK TABLE t")
        both = [waiting(other, "ALTER TABLE t ADD x INT"), waiting(third, "ALTER TABLE t ADD y TEXT DEFAULT 'y'")]
        db.execute("COMMIT")
        assert [altering.outcome() for altering in both] == ["ALTER TABLE"] * 2
    assert rows(db, "SELECT id, x, y FROM t") == [(1, None, "y")]


def test_a_truncation_leaves_no_row_that_is_later_than_its_snapshot(db, other):
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")
    other.execute("INSERT INTO t VALUES (2, 0)")
    assert Sent(db, "TRUNCATE t; COMMIT").outcome() == "40001"


def test_a_rename_waits_for_a_rewrite(db, other):
    db.execute("ALTER TABLE t ADD COLUMN m INT DEFAULT 20")
    db.execute("BEGIN; ALTER TABLE t DROP COLUMN n")
    renaming = waiting(other, "ALTER TABLE t RENAME n TO old_n; ALTER TABLE t RENAME m TO n")
    db.execute("COMMIT")
    assert (renaming.outcome(), rows(db, "SELECT id, m FROM t")) == ("42703", [(1, 20)])


def test_a_commit_never_renames_a_table_that_another_has_made_since(db, other):
    db.execute("BEGIN; ALTER TABLE t RENAME TO old_t")
    other.execute("DROP TABLE t")
    other.execute("CREATE TABLE t (note TEXT)")
    assert Sent(db, "COMMIT").outcome() == "40001"


@pytest.mark.parametrize("kind, body", [("SEQUENCE", ""), ("VIEW", "AS SELECT id FROM t")])
def test_a_commit_never_drops_a_namesake_of_what_its_drop_named(db, other, kind, body):
    other.execute(f"CREATE {kind} x {body}")
    db.execute(f"BEGIN; DROP {kind} x")
    other.execute(f"ALTER {kind} x RENAME TO old_x; CREATE {kind} x {body}")
    assert Sent(db, "COMMIT").outcome() == "40001"


def test_a_new_tables_rows_are_not_committed_under_another_type_of_the_same_name(db, other):
    other.execute("CREATE TYPE stage AS ENUM ('new', 'lost')")
    db.execute("BEGIN; CREATE TABLE u (s stage); INSERT INTO u VALUES ('lost')")
    other.execute("DROP TYPE stage; CREATE TYPE stage AS ENUM ('new')")
    assert Sent(db, "COMMIT").outcome() == "40001"


def test_a_snapshot_outlasts_a_new_default_in_a_table_that_it_has_only_read(db, other):
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t; CREATE TABLE report (n INT)")
    other.execute("ALTER TABLE t ALTER n SET DEFAULT 3")
    assert Sent(db, "CREATE TABLE copied AS SELECT * FROM t; COMMIT").outcome() == "COMMIT"


def test_a_cancelled_build_leaves_no_view_though_its_table_was_rewritten_meanwhile(cluster, db, other):
    db.execute("INSERT INTO t SELECT generate_series(2, 30000)")
    costly = "SELECT count(*) FROM t a, t b WHERE md5(a.id || ',' || b.id) = ''"
    creating = Sent(db, f"CREATE MATERIALIZED VIEW v AS {costly}")
    eventually(lambda: cluster[0].sql("SELECT 1 FROM pg_matviews"))
    altering = Sent(other, "BEGIN; ALTER TABLE t ADD COLUMN note TEXT; COMMIT")
    eventually(lambda: cluster[0].sql("SELECT 1 FROM information_schema.columns WHERE column_name = 'note'"))
    db.cancel()
    assert (creating.outcome(), rows(db, "SELECT 1 FROM pg_matviews")) == ("57014", [])
    assert altering.outcome() == "COMMIT"


def test_a_lost_lock_fails_just_the_transactions_that_relied_on_it(start_cluster):
    cluster = start_cluster()
    expected = {
        "LOCK TABLE a": "40001",
        "ALTER TABLE b RENAME TO old_b; CREATE TABLE b AS SELECT * FROM old_b": "40001",
        "ALTER TABLE c RENAME TO old_c; CREATE TABLE c AS SELECT 1 AS n": "COMMIT",
        "DROP TABLE d; CREATE TABLE d AS SELECT 1 AS n": "COMMIT",
    }
    cluster[0].sql(";".join(f"CREATE TABLE {name} (n INT)" for name in "abcd"))
    with contextlib.ExitStack() as stack:
        connections = {script: stack.enter_context(contextlib.closing(cluster[0].connect())) for script in expected}
        for script, db in connections.items():
            db.execute(f"BEGIN; {script}")
        cluster[2].kill()
        eventually(lambda: cluster[1].sql("INSERT INTO a VALUES (1) RETURNING n"))
        assert {script: Sent(db, "COMMIT").outcome() for script, db in connections.items()} == expected


def test_flight_sql_alters_as_the_postgres_port_does_or_refuses_by_name(cluster, db, other):
    address = f"grpc://{cluster[0].host}:{cluster[0].port + 1}"
    with adbc.connect(address, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("ALTER TABLE t ADD number SERIAL")
        assert rows(db, "SELECT * FROM t") == [(1, 0, 1)]
        for statement in ["CREATE TEMP TABLE IF NOT EXISTS t (id INT)", "CREATE TEMP TABLE scratch (id INT)"]:
            with pytest.raises(adbc.Error, match="temporary"):
                cursor.execute(statement)
    with pytest.raises(errors.UndefinedTable):
        db.execute("SELECT * FROM scratch")


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
@pytest.mark.parametrize("order", [1, -1], ids=["first ends first", "first ends last"])
def test_a_view_of_a_join_follows_both_tables_after_they_were_altered_at_once(cluster, db, kind, order):
    (node,) = cluster.nodes
    db.execute("CREATE TABLE a (id INT); CREATE TABLE b (id INT, grams INT)")
    db.execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1, 1)")
    db.execute(f"CREATE {kind} joined AS SELECT id, grams FROM a JOIN b USING (id)")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(grams) FROM joined")
    db.execute("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * sum AS twice FROM total")
    with ThreadPoolExecutor() as pool, node.connect() as first, node.connect() as second:
        alters = []
        for holder, table in [(first, "b"), (second, "a")]:
            holder.execute(f"BEGIN; LOCK TABLE {table}")
            alters.append((holder, pool.submit(node.sql, f"ALTER TABLE {table} ADD note TEXT")))
            # Nothing shows that it has staged its successors.
            time.sleep(1)
        for holder, alter in alters[::order]:
            holder.execute("ROLLBACK")
            alter.result()
    db.execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1, 100)")
    assert db.execute("SELECT * FROM total, doubled").fetchall() == [(202, 404)]
