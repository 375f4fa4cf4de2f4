"""A name shows what it stood for upstream at one commit, whichever tables, schemas or columns have passed it on."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from harness.following import Following
from harness.postgres_source import use_new_database, while_paused
from harness.upstream import Upstream

Refused = psycopg.errors.ObjectNotInPrerequisiteState
SCHEMAS = """CREATE SCHEMA live; CREATE SCHEMA next;
    CREATE TABLE live.t (id int PRIMARY KEY, load text); CREATE TABLE next.t (LIKE live.t INCLUDING ALL);
    INSERT INTO live.t VALUES (1, 'monday'); INSERT INTO next.t VALUES (1, 'tuesday')"""
SWAP_SCHEMAS = "ALTER SCHEMA live RENAME TO x; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA x RENAME TO next"
SWAP_TABLES = """INSERT INTO staging SELECT id, 2 FROM t;
    ALTER TABLE t RENAME TO x; ALTER TABLE staging RENAME TO t; ALTER TABLE x RENAME TO staging"""
SHADOW = """CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1);
    CREATE TABLE shadow (LIKE t INCLUDING ALL); INSERT INTO shadow VALUES (1, 2)"""
TAKE_ITS_PLACE = "DROP TABLE t; ALTER TABLE shadow RENAME TO t"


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


@pytest.mark.parametrize(
    "swap",
    [
        SWAP_TABLES,
        "UPDATE t SET m = 2; ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME m TO n; ALTER TABLE t RENAME x TO m",
        "UPDATE t SET m = 2; ALTER TABLE t DROP n; ALTER TABLE t RENAME m TO n",
        f"{SWAP_TABLES}; ALTER TABLE t ALTER n TYPE bigint; ALTER TABLE staging ADD later int",
        f"{SWAP_TABLES}; ALTER TABLE staging ALTER n TYPE bigint",
    ],
    ids=["tables", "columns", "a column for a dropped one", "beside a rebuild and a copy", "for one that is copied"],
)
def test_what_is_swapped_in_by_renames_does_not_show_before_its_rows(source, swap):
    setup = """CREATE TABLE t (id int PRIMARY KEY, n int, m int); CREATE TABLE staging (LIKE t INCLUDING ALL);
        INSERT INTO t SELECT i, 1 FROM generate_series(1, 30000) i"""
    source.create(setup, "FOR TABLE marks, t, staging")
    query, seen = "SELECT count(*), sum(n) FROM shop.t", set()
    with ThreadPoolExecutor() as pool, source.node.connect(prepare_threshold=None) as reader:
        done = pool.submit(lambda: (source.upstream.sql(swap), source.catch_up()))
        while not done.done():
            # A name is missing while the table that has given it up is published, and the one that takes it is not.
            with contextlib.suppress(psycopg.OperationalError, psycopg.errors.UndefinedTable):
                seen.add(reader.execute(query).fetchone())
        done.result()
    assert seen <= {(30_000, 30_000), (30_000, 60_000)} and source.node.sql(query) == [(30_000, 60_000)]
    assert tables(source) == ["marks", "staging", "t"]


@pytest.mark.parametrize("more", ["", ", y int"], ids=["same columns", "other columns"])
def test_tables_that_have_swapped_their_names_keep_their_own_shapes_and_errors(source, more):
    setup = f"CREATE TABLE a (id int PRIMARY KEY, x numeric{more}); CREATE TABLE b (id int PRIMARY KEY, x numeric)"
    node = source.create(f"{setup}; INSERT INTO a VALUES (1); INSERT INTO b VALUES (2)", "FOR TABLE marks, a, b").node
    swap = "ALTER TABLE a RENAME TO q; ALTER TABLE b RENAME TO a; ALTER TABLE q RENAME TO b"
    for transaction in swap, "ALTER TABLE b ALTER x SET DEFAULT 1":
        source.upstream.sql(transaction)
        source.catch_up()
    while_paused(source, "INSERT INTO a VALUES (3); INSERT INTO b VALUES (4)")
    source.catch_up()
    assert tables(source) == ["a", "b", "marks"]
    for name in "ab":
        assert node.sql(f"SELECT * FROM shop.{name} ORDER BY 1") == source.upstream.sql(f"SELECT * FROM {name} ORDER BY 1")
    for transaction in swap, "ALTER PUBLICATION p DROP TABLE a":
        source.upstream.sql(transaction)
        source.catch_up()
    with pytest.raises(Refused, match='(?s)"shop.a" no longer follows public.a.*DROP TABLE shop.a'):
        node.sql("TABLE shop.a")


def test_names_follow_two_schemas_that_swap_theirs(source):
    source.create(SCHEMAS, "FOR ALL TABLES").upstream.sql(SWAP_SCHEMAS)
    source.catch_up()
    assert tables(source) == ["marks", "next_t", "t"]
    assert source.node.sql("SELECT t.load, next_t.load FROM shop.t, shop.next_t") == [("tuesday", "monday")]


def test_a_snapshot_does_not_mix_two_tables_whose_schemas_swap_their_names(source):
    node, upstream = source.node, source.upstream
    # The tables in `public` are copied first, and this one takes a while.
    source.publish(f"""{SCHEMAS}; CREATE TABLE gate (n int); INSERT INTO gate VALUES (1)""", "FOR ALL TABLES")
    upstream.sql("""ALTER TABLE gate SET (fillfactor = 10); ALTER TABLE gate ADD pad text;
        INSERT INTO gate SELECT i, repeat('x', 500) FROM generate_series(1, 20000) i""")
    with ThreadPoolExecutor() as pool, upstream.connect() as dba:
        created = pool.submit(node.sql, source.statement(", snapshot_connections = 1"))
        while not dba.execute("SELECT FROM pg_stat_activity WHERE query LIKE 'COPY%gate%'").rowcount and not created.done():
            pass
        dba.execute(SWAP_SCHEMAS)
        created.result()
    source.catch_up()
    upstream.sql("INSERT INTO live.t VALUES (2, 'tuesday'); INSERT INTO next.t VALUES (2, 'monday')")
    source.catch_up()
    assert node.sql("SELECT load FROM shop.t") == [("tuesday",)] * 2
    assert node.sql("SELECT load FROM shop.next_t") == [("monday",)] * 2


@pytest.mark.parametrize("is_at_once", [True, False])
def test_the_plain_name_goes_to_the_table_in_public(source, is_at_once):
    setup = "CREATE SCHEMA archive; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (2026)"
    source.create(setup, "FOR ALL TABLES").node.sql("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t")
    steps = ["ALTER TABLE t SET SCHEMA archive", "CREATE TABLE t AS SELECT 2027 AS id"]
    for transaction in ["; ".join(steps)] if is_at_once else steps:
        source.upstream.sql(transaction)
        source.catch_up()
    assert tables(source) == ["archive_t", "marks", "t"]
    assert source.node.sql("SELECT * FROM shop.t, shop.archive_t, v") == [(2027, 2026, 2026)]


@pytest.mark.parametrize("how", ["at once", "in two steps", "before a reload"])
def test_a_view_follows_a_table_that_is_renamed_into_a_dropped_ones_place(source, how):
    node = source.create(SHADOW, "FOR ALL TABLES").node
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, n FROM shop.t")
    if how == "before a reload":
        node.sql("ALTER SOURCE shop PAUSE")
    for transaction in TAKE_ITS_PLACE.split(";") if how == "in two steps" else [TAKE_ITS_PLACE]:
        source.upstream.sql(transaction)
        node.sql("ALTER SOURCE shop RELOAD") if how == "before a reload" else source.catch_up()
    source.catch_up()
    assert (tables(source), source.state()) == (["marks", "t"], ("running", None))
    assert node.sql("TABLE v") == node.sql("TABLE shop.t") == [(1, 2)]


def test_the_advice_works_if_the_table_that_takes_a_dropped_ones_place_has_views_too(source):
    node = source.create(SHADOW, "FOR ALL TABLES").node
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, n FROM shop.t; CREATE VIEW w AS SELECT n FROM shop.shadow")
    source.upstream.sql(TAKE_ITS_PLACE)
    source.catch_up()
    with pytest.raises(Refused, match="read shop.t, by CREATE OR REPLACE, and then DROP TABLE shop.t_former_1"):
        node.sql("TABLE v")
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n FROM shop.t")
    node.sql("DROP TABLE shop.t_former_1")
    assert node.sql("SELECT * FROM v, w") == [(1, 2, 2)] and source.state() == ("running", None)


def test_a_new_table_of_a_dropped_ones_name_may_have_its_columns_in_another_order(source):
    node = source.create("CREATE TABLE t (id int PRIMARY KEY, a int, b int)", "FOR ALL TABLES").node
    node.sql("CREATE MATERIALIZED VIEW ids AS SELECT id FROM shop.t; CREATE MATERIALIZED VIEW v AS SELECT a FROM shop.t")
    while_paused(source, "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, b int, a int); INSERT INTO t VALUES (1, 2, 3)")
    source.check_equal()
    with pytest.raises(Refused, match="CREATE OR REPLACE"):
        node.sql("TABLE v")
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT a FROM shop.t")
    assert node.sql("SELECT * FROM ids, v") == [(1, 3)]


def test_a_table_that_is_created_with_no_column_arrives_once_it_has_one(source):
    source.create("", "FOR ALL TABLES").upstream.sql("CREATE TABLE t ()")
    source.catch_up()
    source.upstream.sql("ALTER TABLE t ADD name text; INSERT INTO t (name) VALUES ('first')")
    eventually(lambda: tables(source) == ["marks", "t"])
    source.check_equal()
