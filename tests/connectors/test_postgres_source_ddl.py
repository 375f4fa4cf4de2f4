"""Changes to a source's upstream that its log does not show. Each is followed, or reloads or stops the table."""

import contextlib
import tarfile
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import deltrie, eventually
from harness.cluster import ROOT
from harness.following import LARGE, Following, reloads
from harness.postgres_source import VIA_ROOT, use_new_database, while_paused
from harness.upstream import Upstream

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'old')"
PARTITIONED = """CREATE TABLE t (id int PRIMARY KEY, v int NOT NULL) PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1, 1)"""
FULL = "ALTER TABLE t REPLICA IDENTITY FULL"


@pytest.fixture(scope="module")
def upstream():
    with Upstream(18) as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    use_new_database(upstream)
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


@pytest.mark.parametrize("published", ["FOR TABLE marks, t", "FOR ALL TABLES"])
def test_everyday_changes_cost_no_snapshot(cluster, source, published):
    source.create("CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id serial PRIMARY KEY, k e)", published)
    before = reloads(cluster)
    for change in [
        "ALTER TABLE t ADD note text DEFAULT 'x'",
        "VACUUM FULL t",
        "VACUUM (FREEZE, ANALYZE)",
        "CREATE INDEX CONCURRENTLY ON t (note)",
        "REINDEX TABLE CONCURRENTLY t",
        "GRANT SELECT, UPDATE (note) ON t TO PUBLIC",
        "ALTER TABLE t OWNER TO pg_monitor",
        "ALTER TYPE e ADD VALUE 'b'; ALTER TYPE e ADD VALUE 'c' BEFORE 'a'",
        "ALTER TABLE t ALTER k SET DEFAULT 'c', ALTER note SET NOT NULL, ADD CHECK (id > 0); TRUNCATE t",
        "CLUSTER t USING t_pkey",
    ]:
        source.upstream.sql(change)
        source.upstream.sql("INSERT INTO t DEFAULT VALUES")
        source.check_equal()
        assert reloads(cluster) == before, change


def test_a_column_that_is_added_outside_the_published_list_costs_no_snapshot(cluster, source):
    before = reloads(cluster)
    source.create(PLAIN, "FOR TABLE marks, t (id, v)").upstream.sql("ALTER TABLE t ADD other int; UPDATE t SET v = ''")
    source.check_equal("SELECT id, v FROM {}")
    assert reloads(cluster) == before


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE t ADD n numeric(4, 1) DEFAULT 'NaN'",
        "ALTER TABLE t ADD n int[] DEFAULT '{{1},{2}}'",
        "ALTER TABLE t ADD _diff int",
        "UPDATE t SET v = repeat('x', 70000000)",
    ],
)
def test_a_default_a_name_or_a_row_that_has_no_place_here_stops_only_its_table(source, change):
    source.create(PLAIN).upstream.sql(change)
    assert "no longer follows" in source.why_stopped()
    source.node.sql("ALTER SOURCE shop RELOAD")
    assert "no longer follows" in source.why_stopped()


def test_a_column_that_was_added_twice_has_only_its_own_values(source):
    redo = "ALTER TABLE t DROP discount; ALTER TABLE t ADD discount int DEFAULT 0"
    while_paused(source.create(PLAIN), "ALTER TABLE t ADD discount int; UPDATE t SET discount = 50", redo)
    source.check_equal()


def test_a_column_that_stops_being_generated_arrives_with_its_values(source):
    source.create(f"{PLAIN}; ALTER TABLE t ADD twice int GENERATED ALWAYS AS (2 * id) STORED")
    source.upstream.sql("ALTER TABLE t ALTER twice DROP EXPRESSION")
    source.check_equal()


def test_a_table_that_briefly_leaves_its_published_schema_misses_no_change(source):
    source.create(f"CREATE SCHEMA aside; {PLAIN}", "FOR TABLES IN SCHEMA public")
    source.upstream.sql("ALTER TABLE t SET SCHEMA aside; DELETE FROM aside.t; ALTER TABLE aside.t SET SCHEMA public")
    source.check_equal()


def test_a_table_that_is_briefly_a_partition_misses_no_change(source):
    root = "CREATE TABLE root (LIKE t INCLUDING ALL) PARTITION BY LIST (id)"
    source.create(f"{PLAIN}; {root}", "FOR ALL TABLES WITH (publish_via_partition_root)")
    attach, detach = "ALTER TABLE root ATTACH PARTITION t DEFAULT", "ALTER TABLE root DETACH PARTITION t"
    source.upstream.sql(f"{attach}; UPDATE t SET v = 'new'; {detach}")
    source.check_equal()


def test_rows_may_share_a_key_while_the_index_of_the_identity_is_briefly_dropped(source):
    identity = "CREATE UNIQUE INDEX own ON t (id); ALTER TABLE t REPLICA IDENTITY USING INDEX own"
    source.create(f"CREATE TABLE t (id int NOT NULL, v int); {identity}; INSERT INTO t VALUES (1, 1)")
    source.upstream.sql(f"DROP INDEX own; {FULL}; INSERT INTO t VALUES (1, 2); DELETE FROM t WHERE v = 1; {identity}")
    source.check_equal()


def test_a_partition_that_came_and_went_leaves_no_rows(source):
    create = "CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (10) TO (20)"
    while_paused(source.create(PARTITIONED, VIA_ROOT), create, "INSERT INTO t VALUES (11, 11)", "DROP TABLE t2")
    source.check_equal()


def test_an_unlogged_partition_stops_its_published_root(source):
    source.create(PARTITIONED, VIA_ROOT).upstream.sql("ALTER TABLE t1 SET UNLOGGED")
    assert "unlogged" in source.why_stopped()
    source.node.sql("ALTER SOURCE shop RELOAD")
    assert "unlogged" in source.why_stopped()


def test_a_reload_does_not_bring_back_an_unlogged_partition_that_is_a_table_of_its_own(source):
    setup = "CREATE TABLE root (id int) PARTITION BY LIST (id); CREATE TABLE t PARTITION OF root DEFAULT"
    source.create(setup, "FOR TABLE marks, root").upstream.sql("ALTER TABLE t SET UNLOGGED")
    source.node.sql("ALTER SOURCE shop RELOAD")
    assert "unlogged" in source.why_stopped()


def test_a_partition_with_its_own_replica_identity_stops_its_published_root(source):
    identity = "CREATE UNIQUE INDEX own ON t1 (v); ALTER TABLE t1 REPLICA IDENTITY USING INDEX own"
    source.create(f"{PARTITIONED}; {identity}", VIA_ROOT).upstream.sql("UPDATE t SET id = 2")
    assert "replica identity of a partition" in source.why_stopped()


def test_a_snapshot_has_no_rows_of_a_partition_that_is_attached_during_it(source, upstream):
    setup = f"{PARTITIONED}; CREATE TABLE t2 (LIKE t INCLUDING ALL); INSERT INTO t2 VALUES (11, 11)"
    earlier = "CREATE TABLE earlier AS SELECT generate_series(1, 1000000) AS n"
    source.publish(f"{setup}; {earlier}", VIA_ROOT.replace("marks", "earlier, marks"))
    with ThreadPoolExecutor() as pool:
        creating = pool.submit(source.node.sql, source.statement(", snapshot_connections = 1"))
        eventually(lambda: creating.done() or upstream.sql("SELECT 1 FROM pg_stat_activity WHERE query ^@ 'COPY'"))
        upstream.sql("ALTER TABLE t ATTACH PARTITION t2 FOR VALUES FROM (10) TO (20); INSERT INTO marks DEFAULT VALUES")
        creating.result()
    # They are refused together while the root is copied again.
    counts = eventually(lambda: source.node.sql("SELECT (SELECT count(*) FROM shop.t), (SELECT count(*) FROM shop.marks)"))
    assert counts in ([(1, 0)], [(2, 1)])


def test_a_publication_may_be_made_again(source):
    again = "CREATE PUBLICATION p FOR TABLE marks, t"
    with source.create(PLAIN).paused():
        for statement in ["DROP PUBLICATION p", "UPDATE t SET v = 'new'", again]:
            source.upstream.sql(statement)
        source.node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal()


@pytest.mark.parametrize(
    "types, value, change",
    [
        ("CREATE TYPE kind AS (a int)", "ROW(1)", "ALTER TYPE kind ADD ATTRIBUTE b int"),
        ("CREATE TYPE e AS ENUM ('a'); CREATE DOMAIN kind AS e[]", "'{a}'", "ALTER TYPE e RENAME VALUE 'a' TO 'z'"),
        ("CREATE TYPE e AS ENUM ('a'); CREATE TYPE kind AS (x e)", "'(a)'", "ALTER TYPE e RENAME VALUE 'a' TO 'z'"),
    ],
    ids=["composite", "enum in a domain", "enum in a composite"],
)
def test_a_type_within_a_type_may_be_altered(source, types, value, change):
    source.create(f"{types}; CREATE TABLE t (id int, v kind); {FULL}; INSERT INTO t VALUES (1, {value}), (2, {value})")
    source.upstream.sql(change)
    source.upstream.sql("DELETE FROM t WHERE id = 1")
    source.check_equal("SELECT id, v::text FROM {}")


def test_a_new_columns_composite_type_may_be_altered_before_the_source_looks(source):
    add, alter = "ALTER TABLE t ADD k kind; UPDATE t SET k = ROW(1)", "ALTER TYPE kind ADD ATTRIBUTE b int"
    while_paused(source.create(f"CREATE TYPE kind AS (a int); {PLAIN}"), add, alter)
    source.check_equal("SELECT id, k::text FROM {}")


def test_a_new_label_may_be_renamed_and_its_name_used_again(source):
    source.create("CREATE TYPE tier AS ENUM ('free'); CREATE TABLE t (id int PRIMARY KEY, tier tier)")
    add = "ALTER TYPE tier ADD VALUE 'pro'"
    while_paused(source, add, "INSERT INTO t VALUES (1, 'pro')", "ALTER TYPE tier RENAME VALUE 'pro' TO 'plus'", add)
    source.check_equal()


@pytest.mark.parametrize(
    "change",
    [
        """ALTER TYPE level RENAME TO old; CREATE TYPE level AS ENUM ('low', 'mid', 'high');
           ALTER TABLE t ALTER v TYPE level USING v::text::level; DROP TYPE old""",
        "ALTER TYPE level RENAME VALUE 'low' TO 'least'; ALTER TYPE level RENAME VALUE 'mid' TO 'low'",
    ],
    ids=["replaced", "renamed"],
)
def test_an_enum_in_another_order_stops_its_table_until_that_is_made_again(source, change):
    setup = "CREATE TYPE level AS ENUM ('low', 'high', 'mid'); CREATE TABLE t (id int PRIMARY KEY, v level)"
    source.create(f"{setup}; INSERT INTO t VALUES (1, 'low'), (2, 'mid'), (3, 'high')").upstream.sql(change)
    source.node.sql("ALTER SOURCE shop RELOAD")
    assert "another order" in source.why_stopped()
    source.node.sql("DROP TABLE shop.t")
    source.node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal("SELECT id FROM {} ORDER BY v")


def test_enums_that_would_get_one_name_stay_apart(source):
    types = "CREATE SCHEMA a; CREATE TYPE a.s AS ENUM ('x', 'y'); CREATE TYPE a_s AS ENUM ('y', 'x')"
    source.create(f"{types}; CREATE TABLE t (one a.s, other a_s); INSERT INTO t VALUES ('x', 'x'), ('y', 'y')")
    source.check_equal("SELECT max(one), max(other) FROM {}")


@pytest.mark.parametrize(
    "domain, values",
    [
        ("CREATE EXTENSION citext; CREATE DOMAIN d AS citext", "('Ann@example.com'), ('ann@example.com'), ('b')"),
        ("CREATE DOMAIN amount AS int; CREATE DOMAIN d AS amount", "(9), (10)"),
    ],
    ids=["over citext", "over a domain"],
)
def test_a_domain_becomes_its_base_type(source, domain, values):
    source.create(f"{domain}; CREATE TABLE t (v d); INSERT INTO t VALUES {values}")
    source.check_equal("SELECT count(DISTINCT v), max(v)::text FROM {}")


def test_a_bpchar_without_a_length_ignores_its_trailing_blanks(source):
    source.create(f"CREATE TABLE t AS SELECT max('ab'::char(4)) AS code; {FULL}")
    source.check_equal("SELECT count(*) FROM {} WHERE code = 'ab'")
    source.upstream.sql("ALTER TABLE t ADD other bpchar DEFAULT 'a '; DELETE FROM t")
    source.check_equal()


@pytest.mark.parametrize("is_in_snapshot", [True, False])
def test_citext_keys_that_differ_only_upstream_stop_their_table(source, is_in_snapshot):
    setup = "CREATE EXTENSION citext; CREATE TABLE t (k citext PRIMARY KEY); INSERT INTO t VALUES ('Émile'), ('a')"
    twin = "INSERT INTO t VALUES ('émile')"
    if is_in_snapshot:
        source.create(f"{setup}; {twin}")
    else:
        source.create(setup).upstream.sql("UPDATE t SET k = 'A' WHERE k = 'a'; INSERT INTO t VALUES ('b')")
        source.check_equal("SELECT k::text FROM {} ORDER BY k")
        source.node.sql("ALTER SOURCE shop RELOAD")
        source.check_equal("SELECT count(*) FROM {}")
        source.upstream.sql(twin)
    assert "same lower case" in source.why_stopped()


def test_a_row_that_enters_a_filter_does_not_get_a_deleted_rows_large_value(source):
    setup = f"""CREATE TABLE t (id int, live boolean, body text, PRIMARY KEY (id, live));
        INSERT INTO t VALUES (1, true, {LARGE.format("old")}), (1, false, {LARGE.format("new")})"""
    source.create(setup, "FOR TABLE marks, t WHERE (live)")
    source.upstream.sql("DELETE FROM t WHERE live; UPDATE t SET live = true")
    source.check_equal("SELECT id, md5(body) FROM {}")


@pytest.mark.parametrize("encoding", ["SQL_ASCII", "WIN1252"])
def test_text_that_is_not_utf_8_stops_only_its_own_table(source, encoding):
    use_new_database(source.upstream, f"ENCODING '{encoding}'")
    source.create(PLAIN).upstream.sql(r"INSERT INTO t VALUES (2, E'caf\201')")
    assert "UTF" in source.why_stopped()
    source.upstream.sql("DELETE FROM t WHERE id = 2")
    source.node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal("SELECT id FROM {}")


def test_columns_that_are_added_and_filled_in_one_transaction_are_never_seen_unfilled(source):
    source.create(
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000);"
        "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)",
        "FOR ALL TABLES",
    )
    source.node.sql("CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM shop.t JOIN shop.u USING (id)")
    migration = "ALTER TABLE {0} ADD paid boolean DEFAULT false; INSERT INTO {0} VALUES (0); UPDATE {0} SET paid = true;"
    source.upstream.sql(migration.format("t") + migration.format("u"))

    def first_answer():
        unpaid = "(SELECT count(*) FROM shop.{} WHERE paid IS NOT TRUE)"
        with contextlib.suppress(psycopg.errors.UndefinedColumn, psycopg.errors.SerializationFailure):
            return source.node.sql(f"SELECT {unpaid.format('t')}, {unpaid.format('u')}, * FROM pairs")

    assert eventually(first_answer) == [(0, 0, 2)]


@pytest.mark.parametrize("default", ["gen_random_uuid()", "NULL"])
def test_a_subscriber_sees_only_the_difference_when_a_column_is_added(source, default):
    source.create("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)")
    source.node.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM shop.t")
    seen = []
    with source.node.connect(row_factory=psycopg.rows.dict_row) as connection:
        for row in connection.cursor().stream("SUBSCRIBE total"):
            if row["n"] is not None:
                seen.append((row["n"], row["_diff"]))
                if len(seen) == 1:
                    source.upstream.sql(f"ALTER TABLE t ADD token uuid DEFAULT {default}; INSERT INTO t VALUES (0)")
                elif len(seen) == 3:
                    break
    assert sorted(seen) == [(1000, -1), (1000, 1), (1001, 1)]


def test_a_view_of_a_stopped_table_is_called_failed(source):
    source.create(PLAIN).node.sql("CREATE MATERIALIZED VIEW tally AS SELECT count(*) FROM shop.t")
    source.upstream.sql("DROP TABLE t")
    eventually(lambda: source.node.sql("SELECT state FROM system.views") == [("failed",)])


def test_rows_expire_in_the_zone_of_the_sources_creator(source):
    zone = "SET TIME ZONE 'Pacific/Honolulu'"
    rows = "(1, localtimestamp + interval '5 hours'), (2, '2001-01-01')"
    source.publish(f"{zone}; CREATE TABLE t (id int PRIMARY KEY, ends timestamp); INSERT INTO t VALUES {rows}")
    with source.node.connect() as connection:
        connection.execute(zone)
        connection.execute(source.statement(", expires_at = 'ends'"))
    eventually(lambda: not source.node.sql("SELECT id FROM shop.t WHERE id = 2"), what="a sweep")
    assert source.node.sql("SELECT id FROM shop.t") == [(1,)]


def test_two_tables_that_would_get_one_name_are_refused(source):
    tables = "CREATE SCHEMA audit; CREATE TABLE log (n int); CREATE TABLE audit.log (n int); CREATE TABLE audit_log (n int)"
    source.publish(tables, "FOR ALL TABLES")
    with pytest.raises(psycopg.Error, match="cannot make a table"):
        source.node.sql(source.statement())


def test_a_lifted_filter_shows_without_statistics_and_one_that_holds_costs_no_snapshot(cluster, source):
    columns = 'r text, code char(4), name text COLLATE "POSIX", at timestamptz, x float4'
    condition = "code = 'ab' AND name < 'b' AND at > '2020-01-01Z' AND x = 0.1::float4 OR r IS NULL"
    source.create(f"CREATE TABLE t ({columns}); {FULL}", f"FOR TABLE marks, t WHERE ({condition})")
    before = reloads(cluster)
    source.upstream.sql("INSERT INTO t VALUES ('\"', 'ab', 'a', now(), 0.1), ('', '', '', now(), 0)")
    source.upstream.sql("UPDATE t SET r = nullif(r, ''); UPDATE t SET r = 'x'")
    source.check_equal("SELECT r, x FROM {} WHERE x > 0")
    assert reloads(cluster) == before
    change = "ALTER PUBLICATION p {} TABLES IN SCHEMA public".format
    source.upstream.sql(f"SET track_counts = off; {change('ADD')}; UPDATE t SET name = 'c'; {change('DROP')}")
    source.catch_up()
    assert source.node.sql("SELECT * FROM shop.t") == []


def test_a_table_that_names_objects_is_stopped_and_the_sinks_own_is_left_out(source):
    source.create("CREATE TABLE t (v regclass[]); CREATE TABLE deltrie_sinks (destination regclass)", "FOR ALL TABLES")
    assert 'column "v" names objects' in source.why_stopped()
    assert source.node.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'shop' ORDER BY 1") == [("marks",), ("t",)]


@pytest.mark.parametrize("is_used", [False, True])
def test_the_last_releases_copy_of_the_sinks_table_goes_unless_it_is_used(start_cluster, upstream, tmp_path, is_used):
    use_new_database(upstream)
    source = Following(start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0], upstream)
    source.publish(f"{PLAIN}; CREATE TABLE deltrie_sinks (destination regclass PRIMARY KEY)", "FOR ALL TABLES")
    with tarfile.open(ROOT / "tests/samples/postgres-source.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    deltrie("restore", tmp_path / "backup", "--at", source.node.address).check_returncode()
    source.node.sql(f"CREATE VIEW mine AS SELECT count(*) FROM shop.{'deltrie_sinks' if is_used else 't'}")
    source.node.sql(f"ALTER SOURCE shop SET (connection = '{upstream.url}')")
    source.node.sql("ALTER SOURCE shop RELOAD")
    source.check_equal()
    eventually(lambda: source.state()[0] == ("degraded" if is_used else "running"), 15)
    assert bool(source.node.sql("SELECT 1 FROM pg_tables WHERE tablename = 'deltrie_sinks'")) == is_used


def test_a_regconfig_follows_a_renaming(source):
    source.create("CREATE TABLE t AS SELECT 'dutch'::regconfig AS v")
    source.upstream.sql("ALTER TEXT SEARCH CONFIGURATION dutch RENAME TO flemish")
    source.check_equal("SELECT v::text FROM {}")


@pytest.mark.parametrize(("key", "full"), [("PRIMARY KEY", "t"), ("PRIMARY KEY", "part"), ("", "part")])
def test_only_the_partitions_replica_identities_count(source, key, full):
    source.create(
        f"""CREATE TABLE t (id int {key}, v int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF t DEFAULT;
        ALTER TABLE {full} REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)""",
        VIA_ROOT,
    )
    source.upstream.sql("UPDATE t SET v = v + 1; UPDATE t SET id = 9 WHERE id = 2; DELETE FROM t WHERE id = 3")
    source.check_equal()


def test_a_default_that_is_no_jsonb_does_not_hold_the_source_up(source):
    source.create(PLAIN).upstream.sql(r"""ALTER TABLE t ADD doc json DEFAULT '"\u0000"'""")
    source.catch_up(20)
    source.check_equal("SELECT doc::text FROM {}")
