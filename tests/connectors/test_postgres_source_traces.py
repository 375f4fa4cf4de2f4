"""Changes upstream that are undone before a source looks, and leave only dead rows in the catalog."""

import contextlib
import time

import psycopg
import pytest
from harness import eventually
from harness.following import Following, reloads
from harness.postgres_source import VIA_ROOT, use_new_database, while_paused
from harness.upstream import Upstream

UNDER_ROOT = "CREATE TABLE r (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t PARTITION OF r DEFAULT"
BESIDE_ROOT = "CREATE TABLE t (v int) PARTITION BY LIST (v); CREATE TABLE part AS SELECT 1 AS v"
ATTACH, DETACH = "ALTER TABLE t ATTACH PARTITION part DEFAULT", "ALTER TABLE t DETACH PARTITION part"


@pytest.fixture(scope="module", params=[15, 18])
def upstream(request):
    with Upstream(request.param, track_counts="off") as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    use_new_database(upstream)
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def first_row_after_a_brief_attachment(source, unseen):
    """The partition is attached and detached in the context `unseen`. Gives the first mark with its row of `t`."""
    source.node.sql("CREATE MATERIALIZED VIEW seen AS SELECT note, v FROM shop.marks LEFT JOIN shop.t ON id = v")
    with source.node.connect(row_factory=psycopg.rows.dict_row) as connection:
        source.catch_up()
        changes = (row for row in connection.cursor().stream("SUBSCRIBE seen") if (row["_diff"] or 0) > 0)
        next(changes)
        # A transaction with a TRUNCATE gets a time of its own.
        mark = "; TRUNCATE marks; INSERT INTO marks VALUES (1, '{}')".format
        with unseen:
            source.upstream.sql(ATTACH + mark("attached"))
            source.upstream.sql(DETACH + mark("detached"))
        first = next(row for row in changes if row["note"])
        changes.close()
    return first["note"], first["v"]


@contextlib.contextmanager
def between_two_looks(source):
    """The source stays connected, but waits for a part of the catalog that only it reads."""
    with source.upstream.connect(autocommit=False) as holder:
        holder.execute("LOCK pg_enum")
        eventually(lambda: source.upstream.sql("SELECT 1 FROM pg_locks WHERE NOT granted"))
        yield


@pytest.mark.parametrize(
    ("published", "entry", "write"),
    [
        (VIA_ROOT, "TABLE r", "TRUNCATE r"),
        (VIA_ROOT, "TABLE r WHERE (id > 5)", "DELETE FROM t"),
        (VIA_ROOT, "TABLES IN SCHEMA public", "TRUNCATE r"),
        ("FOR TABLE marks, r", "TABLE t WHERE (id > 5)", "DELETE FROM t"),
        ("FOR TABLE marks, t WHERE (id > 0)", "TABLES IN SCHEMA public", "UPDATE t SET id = -1"),
    ],
)
def test_an_entry_of_the_publication_may_come_and_go_unseen(source, published, entry, write):
    source.create(f"{UNDER_ROOT}; INSERT INTO t VALUES (1)", published)
    drop = f"ALTER PUBLICATION p DROP {entry.partition(' WHERE')[0]}"
    while_paused(source, f"ALTER PUBLICATION p ADD {entry}", write, drop, "VACUUM")
    source.catch_up()
    assert source.node.sql("SELECT * FROM shop.t") == []


def test_that_shows_after_a_crash_and_on_a_standby(start_cluster):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    with Upstream(18) as upstream:
        source = Following(cluster[0], upstream)
        source.create(f"{UNDER_ROOT}; INSERT INTO t VALUES (1)", VIA_ROOT).catch_up()
        with source.paused():
            for statement in "ALTER PUBLICATION p ADD TABLE r", "TRUNCATE r", "ALTER PUBLICATION p DROP TABLE r":
                upstream.sql(statement)
            upstream.crash()
            (upstream.folder / "data/standby.signal").touch()
            upstream.start()
        eventually(lambda: "published otherwise" in str(reloads(cluster)), 20)
        # A standby's snapshot waits to hear from a primary, and this one has none.
        upstream.sql("SELECT pg_promote()")
        upstream.sql("CHECKPOINT")
        source.check_equal()


def test_a_new_label_may_be_first_used_while_a_transaction_gives_its_name_to_another(source):
    source.create("CREATE TYPE tier AS ENUM ('free'); CREATE TABLE t (v tier)")
    with source.paused():
        source.upstream.sql("ALTER TYPE tier ADD VALUE 'pro'")
        with source.upstream.connect(autocommit=False) as migration:
            migration.execute("ALTER TYPE tier RENAME VALUE 'pro' TO 'plus'; ALTER TYPE tier ADD VALUE 'pro'")
            source.upstream.sql("INSERT INTO t VALUES ('pro')")
        source.upstream.sql("VACUUM FULL pg_enum")
    source.check_equal()


@pytest.mark.parametrize("unseen", [Following.paused, between_two_looks])
def test_a_full_partition_that_is_attached_and_detached_unseen_is_missing_at_no_time(source, unseen):
    source.create(BESIDE_ROOT, VIA_ROOT)
    assert first_row_after_a_brief_attachment(source, unseen(source)) in [("attached", 1), ("detached", None)]


def create_beside_an_older_dead_row(source, unseen, setup=BESIDE_ROOT, older=f"{ATTACH}; {DETACH}"):
    """Gives the context `unseen`, at whose start that row is removed."""
    source.publish(setup, VIA_ROOT)
    source.upstream.sql("SELECT pg_create_logical_replication_slot('other', 'pgoutput')")
    source.upstream.sql(older)
    source.node.sql(source.statement())
    [(now,)] = source.upstream.sql("SELECT pg_current_xact_id()::text::int8")

    def is_kept_only_for_the_other_slot():
        source.upstream.sql("CHECKPOINT")
        source.catch_up()
        query = f"SELECT slot_name::text FROM pg_replication_slots WHERE catalog_xmin::text::int8 < {now}"
        return source.upstream.sql(query) == [("other",)]

    try:
        eventually(is_kept_only_for_the_other_slot, what="the slot's advance")
    except AssertionError as error:
        source.upstream.sql("SELECT pg_drop_replication_slot('other')")
        if "the slot's advance did not come" not in str(error):
            raise
        pytest.xfail("a known issue: the source's slot keeps old rows of the catalog")

    @contextlib.contextmanager
    def without_it():
        with unseen(source):
            source.upstream.sql("SELECT pg_drop_replication_slot('other')")
            source.upstream.sql("VACUUM pg_inherits")
            yield

    return without_it()


@pytest.mark.parametrize("unseen", [Following.paused, between_two_looks])
@pytest.mark.parametrize(
    "older", [f"{ATTACH}; {DETACH}", "CREATE TABLE old PARTITION OF t DEFAULT; DROP TABLE old"], ids=["same", "another"]
)
def test_an_older_dead_row_that_goes_unseen_hides_no_new_one(source, unseen, older):
    unseen = create_beside_an_older_dead_row(source, unseen, older=older)
    assert first_row_after_a_brief_attachment(source, unseen) in [("attached", 1), ("detached", None)]


@pytest.mark.parametrize("unseen", [Following.paused, between_two_looks])
@pytest.mark.parametrize("entry", ["TABLE r", "TABLES IN SCHEMA public"])
def test_nor_does_it_hide_an_entry(source, unseen, entry):
    briefly = f"ALTER PUBLICATION p ADD {entry}; {{}}; ALTER PUBLICATION p DROP {entry}".format
    setup = f"{UNDER_ROOT}; INSERT INTO t VALUES (1)"
    with create_beside_an_older_dead_row(source, unseen, setup, briefly("SELECT")):
        source.upstream.sql(briefly("TRUNCATE r"))
    source.check_equal()


def test_nor_one_that_comes_and_goes_during_the_snapshot_which_it_has_caused(source):
    earlier = "CREATE TABLE earlier AS SELECT generate_series(1, 1000000) AS n"
    source.create(f"{UNDER_ROOT}; INSERT INTO t VALUES (1); {earlier}", VIA_ROOT.replace("marks", "earlier, marks"))
    briefly = "ALTER PUBLICATION p ADD TABLE r WHERE (id > 5); {}; ALTER PUBLICATION p DROP TABLE r".format
    with source.upstream.connect() as theirs:
        while_paused(source, briefly("SELECT"), "CHECKPOINT")
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline and not theirs.execute("SELECT FROM pg_stat_progress_copy").rowcount:
            time.sleep(0.005)
        theirs.execute(briefly("DELETE FROM t"))
    source.check_equal()


def test_a_source_goes_on_while_a_partition_is_being_attached(source):
    source.create(BESIDE_ROOT, VIA_ROOT).catch_up()
    with source.upstream.connect(autocommit=False) as migration:
        migration.execute(ATTACH)
        source.check_equal()
    source.check_equal()


def test_an_open_attachment_hides_no_brief_one(source):
    other = "CREATE TABLE u (v int) PARTITION BY LIST (v); CREATE INDEX ON u (v); CREATE TABLE slow (v int)"
    source.create(f"{BESIDE_ROOT}; {other}", VIA_ROOT.replace("marks", "u, marks"))
    with source.upstream.connect(autocommit=False) as migration:

        @contextlib.contextmanager
        def unseen():
            migration.execute("ALTER TABLE u ATTACH PARTITION slow DEFAULT")
            source.catch_up()
            with between_two_looks(source):
                yield
            has_passed = "SELECT 1 FROM shop.marks WHERE note = 'detached'"
            eventually(lambda: source.state()[0] in ("snapshotting", "migrating") or source.node.sql(has_passed))
            migration.rollback()

        assert first_row_after_a_brief_attachment(source, unseen()) in [("attached", 1), ("detached", None)]


def test_everyday_changes_beside_a_partitions_dead_row_cost_no_snapshot(cluster, source):
    parts = (f"CREATE TABLE {root}{n} PARTITION OF {root} FOR VALUES IN ({n})" for root in "tu" for n in range(3))
    source.publish(f"{BESIDE_ROOT}; CREATE TABLE u (v int) PARTITION BY LIST (v); {'; '.join(parts)}", VIA_ROOT)
    with source.upstream.connect() as holder, source.upstream.connect(autocommit=False) as migration:
        holder.execute("SELECT pg_create_logical_replication_slot('holder', 'pgoutput', temporary => true)")
        source.upstream.sql("ALTER TABLE t DETACH PARTITION t0")
        source.node.sql(source.statement())
        source.catch_up()
        before = reloads(cluster)
        for change in [
            "DROP TABLE t0",
            "INSERT INTO t VALUES (1)",
            "ANALYZE t",
            "CREATE INDEX one ON t (v)",
            "CREATE INDEX two ON t (v)",
            "DROP INDEX one",
            "CREATE TABLE u3 PARTITION OF u DEFAULT",
            "DROP TABLE u0; GRANT SELECT ON t TO PUBLIC",
            "ALTER TABLE t ADD more int",
            "CREATE TABLE new (LIKE t); ALTER TABLE t ATTACH PARTITION new DEFAULT",
        ]:
            with between_two_looks(source):
                migration.commit()
                migration.execute(change)
            source.catch_up()
            assert reloads(cluster) == before, change


def test_nor_do_those_to_the_table_that_was_detached(cluster, source):
    source.publish(BESIDE_ROOT, VIA_ROOT)
    with source.upstream.connect() as holder:
        holder.execute("SELECT pg_create_logical_replication_slot('holder', 'pgoutput', temporary => true)")
        source.upstream.sql(f"{ATTACH}; {DETACH}")
        source.node.sql(source.statement())
        source.catch_up()
        before = reloads(cluster)
        grant = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC"
        while_paused(source, grant, "TRUNCATE part", "ALTER TABLE part RENAME TO archive")
        source.catch_up()
        assert reloads(cluster) == before


def test_changes_to_other_things_cost_no_snapshot(cluster, source):
    [(database,)] = source.upstream.sql("SELECT current_database()")
    source.upstream.sql(f"ALTER DATABASE {database} SET track_counts = on")
    setup = """CREATE TYPE mood AS ENUM ('a'); CREATE TYPE unused AS ENUM ('x');
        CREATE TABLE t (id int PRIMARY KEY, v mood) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT;
        CREATE TABLE old PARTITION OF t FOR VALUES IN (0); CREATE INDEX by_v ON t (v); INSERT INTO t VALUES (1, 'a');
        CREATE TABLE u (id int) PARTITION BY LIST (id); CREATE TABLE u0 PARTITION OF u DEFAULT;
        CREATE TABLE u1 PARTITION OF u FOR VALUES IN (1); CREATE PUBLICATION q FOR TABLE u, TABLES IN SCHEMA public"""
    counted = "{}; SELECT pg_stat_force_next_flush()".format
    source.create(setup, VIA_ROOT.replace("marks", "u0, marks"))
    while_paused(source, counted("DROP TABLE old"))
    source.catch_up()
    before = reloads(cluster)
    for is_paused, change in [
        (True, "UPDATE t SET id = 2"),
        (True, "DROP PUBLICATION q"),
        (True, "ALTER TYPE unused RENAME VALUE 'x' TO 'y'; ALTER TYPE mood ADD VALUE 'b'"),
        (False, "ALTER TYPE unused RENAME VALUE 'y' TO 'z'; ALTER TYPE mood ADD VALUE 'c'"),
        (False, "DROP INDEX by_v; ALTER TABLE t ADD more int"),
        (False, "DROP TABLE u1; ALTER TABLE t ADD most int"),
    ]:
        with source.paused() if is_paused else contextlib.nullcontext():
            source.upstream.sql(counted(change))
        source.check_equal()
        assert reloads(cluster) == before, change


NEW = "CREATE TABLE new PARTITION OF t FOR VALUES IN (2)"
FILL = "INSERT INTO new VALUES (2)"
ATTACH_NEW = "ALTER TABLE t ATTACH PARTITION new FOR VALUES IN (2)"
NESTED = "CREATE TABLE mid PARTITION OF t FOR VALUES IN (2) PARTITION BY LIST (id)"
REJOIN = ["ALTER TABLE t DETACH PARTITION mid", "ALTER TABLE t ATTACH PARTITION mid FOR VALUES IN (2)"]


@pytest.mark.parametrize(
    ("setup", "transactions", "is_harmless"),
    [
        ("", [NEW, FILL], True),
        ("CREATE TABLE old PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)", [NEW, FILL, "UPDATE t SET id = id + 5"], True),
        ("", [f"{NEW}; {FILL}; TRUNCATE new"], False),
        ("", [f"BEGIN; SAVEPOINT s; {NEW}; {FILL}; TRUNCATE new; COMMIT"], False),
        ("", [NEW, FILL, "TRUNCATE new"], False),
        ("", [f"CREATE TABLE new (LIKE t); {FILL}; {ATTACH_NEW}"], False),
        ("", [f"{NEW}; ALTER TABLE t DETACH PARTITION new; {FILL}; {ATTACH_NEW}"], False),
        (NESTED, [REJOIN[0], "CREATE TABLE new PARTITION OF mid DEFAULT", FILL, REJOIN[1]], False),
    ],
)
def test_a_new_partition_costs_no_snapshot_if_the_log_has_all_its_rows(cluster, source, setup, transactions, is_harmless):
    source.create(f"CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); {setup}", VIA_ROOT)
    before = reloads(cluster)
    while_paused(source, *transactions)
    source.check_equal()
    assert (reloads(cluster) == before) == is_harmless


@pytest.mark.parametrize("version", [15, 18])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_a_partition_that_was_filled_and_attached_does_not_pass_for_new_after_a_crash(start_cluster, version, is_prepared):
    """Replaying the log gives all rows of the catalog the same number of a command."""
    node, attach = start_cluster(nodes=1, flags=["--copies", 1])[0], f"CREATE TABLE new (LIKE t); {FILL}; {ATTACH_NEW}"
    with Upstream(version, max_prepared_transactions=1) as upstream:
        source = Following(node, upstream).create("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)", VIA_ROOT)
        source.catch_up()
        with source.paused():
            upstream.sql(f"BEGIN; {attach}; PREPARE TRANSACTION 'p'" if is_prepared else attach)
            upstream.crash()
            upstream.start()
        if is_prepared:
            source.catch_up()
            upstream.sql("COMMIT PREPARED 'p'")
        source.check_equal()
        assert node.sql("SELECT * FROM shop.t") == [(2,)]
