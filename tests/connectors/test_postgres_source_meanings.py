"""A view of a source's table means what it meant before a migration, or fails. So does the source's `expires_at`."""

import psycopg
import pytest
from harness import Subscriber, eventually
from harness.following import Following
from harness.postgres_source import use_new_database
from harness.sinks import now
from harness.upstream import Upstream

Refused = psycopg.errors.ObjectNotInPrerequisiteState
PARCELS = """CREATE TABLE t (id int PRIMARY KEY, depot int, kg int, cents int);
    INSERT INTO t VALUES (1, 7, 10, 500), (2, 8, 20, 900);
    CREATE TABLE u (id int PRIMARY KEY, depot int); INSERT INTO u VALUES (1, 8), (2, 8)"""
ORDERS = """CREATE TYPE status AS ENUM ('open', 'done'); CREATE TABLE t (id int PRIMARY KEY, status status);
    INSERT INTO t VALUES (1, 'open'), (2, 'done')"""
RENAME_LABEL = "ALTER TYPE status RENAME VALUE 'open' TO 'pending'"
USE_LABEL_AGAIN = "; ALTER TYPE status ADD VALUE 'open' BEFORE 'done'"
NEEDS_DEPOT = {
    "listed": "WITH p (id, code, kg) AS (SELECT * FROM {0}) SELECT sum(kg) FROM p",
    "joined": "SELECT count(*) FROM {0} NATURAL JOIN shop.u",
    "nested": "SELECT count(*) FROM shop.u WHERE EXISTS (SELECT 1 FROM {0} WHERE depot = 7)",
    "whole": "SELECT * FROM {0}",
}


@pytest.fixture(scope="module")
def upstream():
    with Upstream(18) as started:
        yield started


@pytest.fixture
def source(cluster, upstream):
    use_new_database(upstream)
    yield Following(cluster[0], upstream)
    cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def migrate(source, *transactions):
    for transaction in transactions:
        source.upstream.sql(transaction)
        source.catch_up()


def test_a_view_keeps_its_meaning_when_the_one_beneath_is_mended(source):
    node = source.create(PARCELS, "FOR TABLE marks, t, u").node
    node.sql("CREATE VIEW staged AS SELECT * FROM shop.t; CREATE MATERIALIZED VIEW fine AS SELECT sum(kg) FROM staged")
    for name, query in NEEDS_DEPOT.items():
        node.sql(f"CREATE MATERIALIZED VIEW {name} AS {query.format('staged')}")
    before = {name: sorted(node.sql(f"TABLE {name}")) for name in NEEDS_DEPOT}
    migrate(source, "ALTER TABLE t DROP depot")
    node.sql("CREATE OR REPLACE VIEW staged AS SELECT * FROM shop.t")
    assert node.sql("TABLE fine") == [(30,)]
    for name in NEEDS_DEPOT:
        with pytest.raises(Refused, match=f'(?s)without column "depot".*Give .*{name} a query'):
            node.sql(f"TABLE {name}")
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW listed AS SELECT sum(kg) FROM staged")
    assert node.sql("TABLE listed") == before["listed"]


def test_a_view_that_is_set_aside_for_one_input_does_not_forget_what_it_needs_of_another(source):
    node = source.create(PARCELS + "; CREATE TABLE w (id int, fax int)", "FOR TABLE marks, t, u, w").node
    node.sql("CREATE VIEW staged AS SELECT * FROM shop.w")
    node.sql(f"CREATE MATERIALIZED VIEW v AS {NEEDS_DEPOT['nested'].format('shop.t')} AND id NOT IN (SELECT id FROM staged)")
    migrate(source, "ALTER TABLE w DROP fax", "ALTER TABLE t DROP depot")
    node.sql("CREATE OR REPLACE VIEW staged AS SELECT * FROM shop.w")
    with pytest.raises(Refused, match='without column "depot"'):
        node.sql("TABLE v")


@pytest.mark.parametrize("is_at_once", [True, False])
def test_a_join_outlasts_a_migration_that_gives_both_its_sides_a_new_type(source, is_at_once):
    node = source.create(PARCELS, "FOR TABLE marks, t, u").node
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT kg FROM shop.t JOIN shop.u ON t.id = u.id")
    node.sql("CREATE MATERIALIZED VIEW above AS SELECT sum(kg) FROM v")
    steps = [f"ALTER TABLE {table} ALTER id TYPE uuid USING md5(id::text)::uuid" for table in "tu"]
    migrate(source, *(["; ".join(steps)] if is_at_once else steps), "UPDATE t SET kg = kg + 1")
    assert node.sql("TABLE above") == [(32,)]


@pytest.mark.parametrize(
    "helper, condition",
    [
        ("FUNCTION wanted(s shop.status) RETURNS bool LANGUAGE sql IMMUTABLE RETURN s = '{}'", "WHERE wanted(status)"),
        ("VIEW wanted AS SELECT '{}'::shop.status AS status", "JOIN wanted USING (status)"),
    ],
    ids=["function", "view"],
)
def test_a_view_fails_until_what_names_a_renamed_label_for_it_is_replaced(source, helper, condition):
    node = source.create(ORDERS).node
    node.sql(f"CREATE {helper.format('open')}")
    node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t {condition}")
    for migration in [RENAME_LABEL, "ALTER TABLE t ADD later int"]:
        migrate(source, migration)
        with pytest.raises(Refused, match="(?s)needs label 'open'.*Give .*wanted.* a query"):
            node.sql("TABLE v")
    node.sql(f"CREATE OR REPLACE {helper.format('pending')}")
    assert node.sql("TABLE v") == [(1,)]


@pytest.mark.parametrize(
    "then",
    ["", USE_LABEL_AGAIN, f"{USE_LABEL_AGAIN}; ALTER TYPE status RENAME TO state"],
    ids=["gone", "used again", "with its type"],
)
def test_only_the_views_that_name_a_renamed_label_fail_until_they_are_replaced(source, then):
    node = source.create(ORDERS).node
    view = "CREATE OR REPLACE MATERIALIZED VIEW {} AS SELECT id FROM shop.t WHERE status = '{}'"
    node.sql(f"{view.format('to_do', 'open')}; {view.format('done', 'done')}; CREATE VIEW above AS SELECT * FROM to_do")
    migrate(source, RENAME_LABEL + then, "ALTER TABLE t ADD later int")
    source.check_equal()
    assert node.sql("TABLE done") == [(2,)]
    with pytest.raises(Refused, match="(?s)needs label 'open'.*Give .*to_do a query"):
        node.sql("TABLE above")
    node.sql(view.format("to_do", "pending"))
    assert node.sql("TABLE above") == [(1,)]


def test_texts_that_the_upstream_compares_without_their_case_are_not_compared_with_it_here(source):
    node = source.create("""CREATE COLLATION ci (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE t (email text COLLATE ci PRIMARY KEY, other varchar(40) COLLATE ci, plain text COLLATE "und-x-icu");
        INSERT INTO t VALUES ('Ann@example.com', 'ann@example.com', 'a')""").node
    for condition in ["a.email = b.other", "a.other = 'ANN@example.com'"]:
        with pytest.raises(psycopg.Error, match="only stored|opaque"):
            node.sql(f"SELECT 1 FROM shop.t a, shop.t b WHERE {condition}")
    source.upstream.sql("UPDATE t SET email = 'ANN@example.com'")
    source.check_equal("SELECT email::text, plain FROM {} WHERE lower(email::text) = lower(other::text) AND plain = 'a'")


def expiring(source, rows):
    source.publish(f"CREATE TABLE t (id int PRIMARY KEY, until timestamptz); INSERT INTO t {rows}")
    source.node.sql(source.statement(", expires_at = 'until'"))


def test_rows_expire_by_the_column_that_has_the_name_in_expires_at(source):
    expiring(source, "VALUES (1, '2001-01-01'), (2, '2999-01-01')")
    for migration, left in [
        ("ADD later timestamptz; UPDATE t SET later = CASE id WHEN 1 THEN '2999-01-01'::date ELSE '2001-01-01' END", [2]),
        ("RENAME until TO sooner; ALTER TABLE t RENAME later TO until", [1]),
        ("DROP until", [1, 2]),
        ("RENAME sooner TO until", [2]),
    ]:
        migrate(source, f"ALTER TABLE t {migration}")
        eventually(lambda left=left: source.node.sql("SELECT id FROM shop.t ORDER BY 1") == [*zip(left)])


def test_rows_that_have_expired_do_not_come_back_with_a_copy(source):
    node = source.node
    expiring(source, "SELECT i, CASE i WHEN 0 THEN '2999-01-01'::date ELSE '2001-01-01' END FROM generate_series(0, 1000) i")
    node.sql("CREATE MATERIALIZED VIEW valid AS SELECT count(*) FROM shop.t")
    eventually(lambda: node.sql("TABLE valid") == [(1,)])
    with Subscriber(node, "SELECT * FROM valid") as subscriber:
        seen = set(subscriber.next())
        migrate(source, "ALTER TABLE t ALTER id TYPE bigint")
        last = now(node)
        while subscriber.time < last:
            seen |= set(subscriber.next())
    assert seen == {(1,)}


def test_a_stopped_table_quotes_no_value_to_a_user_who_may_not_read_it(start_cluster, upstream):
    use_new_database(upstream)
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    source = Following(node, upstream).create("CREATE TABLE t (id int PRIMARY KEY, cards text[])")
    node.sql("CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM shop.t")
    node.sql("CREATE USER analyst PASSWORD 'only-counts'; GRANT SELECT ON counts TO analyst")
    migrate(source, "INSERT INTO t VALUES (1, '{{4111-1111},{5500-0000}}')")
    with node.connect(user="analyst", password="only-counts") as analyst:
        for statement in ["TABLE counts", "SUBSCRIBE counts"]:
            with pytest.raises(Refused, match="no longer follows") as refusal:
                next(analyst.cursor().stream(statement))
            assert "4111" not in str(refusal.value)
        node.sql("GRANT SELECT ON shop.t TO analyst")
        with pytest.raises(Refused, match="4111"):
            analyst.execute("TABLE counts")
