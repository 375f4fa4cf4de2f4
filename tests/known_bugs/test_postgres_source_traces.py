"""Changes upstream that leave a PostgreSQL source nothing to tell them by."""

import psycopg
import pytest
from harness.following import Following
from harness.known import KnownIssue, certain_known_issue
from harness.upstream import Upstream


@pytest.fixture
def source(cluster):
    with Upstream() as upstream:
        yield Following(cluster[0], upstream)
        cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


def check_is_not_still(source, old_name):
    source.catch_up()
    if source.node.sql("SELECT v::text FROM shop.t") == [(old_name,)]:
        raise KnownIssue
    source.check_equal()


@certain_known_issue
def test_a_regclass_follows_the_renaming_of_its_table(source):
    source.create("CREATE SCHEMA s; CREATE TABLE s.old (); CREATE TABLE t AS SELECT 's.old'::regclass AS v")
    source.upstream.sql("ALTER TABLE s.old RENAME TO new")
    check_is_not_still(source, "s.old")


@certain_known_issue
def test_a_new_label_may_be_first_used_while_a_transaction_gives_its_name_to_another(source):
    source.create("CREATE TYPE tier AS ENUM ('free'); CREATE TABLE t (v tier)")
    with source.paused():
        source.upstream.sql("ALTER TYPE tier ADD VALUE 'pro'")
        with source.upstream.connect(autocommit=False) as migration:
            migration.execute("ALTER TYPE tier RENAME VALUE 'pro' TO 'plus'; ALTER TYPE tier ADD VALUE 'pro'")
            source.upstream.sql("INSERT INTO t VALUES ('pro')")
    check_is_not_still(source, "pro")


@certain_known_issue
def test_a_full_partition_that_is_attached_and_detached_unseen_is_missing_at_no_time(source):
    setup = "CREATE TABLE t (v int) PARTITION BY LIST (v); CREATE TABLE part AS SELECT 1 AS v"
    source.create(setup, "FOR TABLE marks, t WITH (publish_via_partition_root)")
    source.node.sql("CREATE MATERIALIZED VIEW seen AS SELECT note, v FROM shop.marks LEFT JOIN shop.t ON id = v")
    with source.node.connect(row_factory=psycopg.rows.dict_row) as connection:
        source.catch_up()
        changes = (row for row in connection.cursor().stream("SUBSCRIBE seen") if row["_diff"] == 1)
        next(changes)
        with source.paused():
            # A transaction with a TRUNCATE gets a time of its own.
            mark = "TRUNCATE marks; INSERT INTO marks VALUES (1, '{}')"
            source.upstream.sql("ALTER TABLE t ATTACH PARTITION part DEFAULT; " + mark.format("attached"))
            source.upstream.sql("ALTER TABLE t DETACH PARTITION part; " + mark.format("detached"))
        first = next(changes)
        changes.close()
    if (first["note"], first["v"]) == ("attached", None):
        raise KnownIssue
