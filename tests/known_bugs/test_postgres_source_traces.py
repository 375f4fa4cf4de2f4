"""Changes upstream whose only trace is in the statistics, which a crash resets and a standby lacks."""

import psycopg
import pytest
from harness.following import Following
from harness.known import KnownIssue, certain_known_issue
from harness.upstream import Upstream


@pytest.fixture
def source(cluster):
    with Upstream(track_counts="off") as upstream:
        yield Following(cluster[0], upstream)
        cluster[0].sql("DROP SOURCE IF EXISTS shop CASCADE")


@certain_known_issue
def test_a_root_may_take_its_partitions_changes_for_a_while(source):
    setup = "CREATE TABLE r (id int) PARTITION BY LIST (id); CREATE TABLE t PARTITION OF r DEFAULT; INSERT INTO t VALUES (-1)"
    source.create(setup, "FOR TABLE marks, t WITH (publish_via_partition_root)")
    with source.paused():
        for statement in "ALTER PUBLICATION p ADD TABLE r", "TRUNCATE r", "ALTER PUBLICATION p DROP TABLE r":
            source.upstream.sql(statement)
    source.catch_up()
    if source.node.sql("SELECT * FROM shop.t") == [(-1,)]:
        raise KnownIssue
    assert source.node.sql("SELECT * FROM shop.t") == []


@certain_known_issue
def test_a_new_label_may_be_first_used_while_a_transaction_gives_its_name_to_another(source):
    source.create("CREATE TYPE tier AS ENUM ('free'); CREATE TABLE t (v tier)")
    with source.paused():
        source.upstream.sql("ALTER TYPE tier ADD VALUE 'pro'")
        with source.upstream.connect(autocommit=False) as migration:
            migration.execute("ALTER TYPE tier RENAME VALUE 'pro' TO 'plus'; ALTER TYPE tier ADD VALUE 'pro'")
            source.upstream.sql("INSERT INTO t VALUES ('pro')")
    source.catch_up()
    if source.node.sql("SELECT v::text FROM shop.t") == [("pro",)]:
        raise KnownIssue
    source.check_equal()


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
