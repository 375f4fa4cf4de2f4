"""Sinks and subscribers cross a change of type by the difference, or are told. None is left with a row that has gone."""

import collections
import contextlib
import json

import pyarrow as pa
import pytest
from harness import Subscriber, eventually
from harness.following import Following
from harness.postgres_source import use_new_database
from harness.sinks import failure, now, wait_delivered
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


def change(source, statements):
    source.upstream.sql(statements)
    source.catch_up()


def spelled(text):
    return json.loads(text, parse_float=str, parse_int=str)


def kept(topic):
    """What compaction would leave of it."""
    latest = {(message.partition(), message.key()): message.value() for message in topic.messages()}
    return sorted(tuple(spelled(row).values()) for row in latest.values() if row)


def added_up(topic):
    counts = collections.Counter()
    for change in (spelled(message.value()) for message in topic.messages()):
        counts[tuple(change["row"].values())] += int(change["diff"])
    assert min(counts.values()) >= 0
    return sorted(counts.elements())


def test_sinks_deliver_a_key_that_has_outgrown_int_and_nothing_else(source, broker):
    node, upstream = source.create("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").node, source.upstream
    topics = {envelope: broker.topic(2) for envelope in ["none", "upsert", "append"]}
    upstream.sql("CREATE TABLE copy (id bigint PRIMARY KEY)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT * FROM shop.t WHERE id > 0")
    node.sql(f"CREATE SINK s FROM v INTO POSTGRES (connection = '{upstream.url}', table = 'copy', key = 'id')")
    for envelope, topic in topics.items():
        node.sql(f"CREATE SINK of_{envelope} FROM v INTO KAFKA ({topic.options}, envelope = '{envelope}', key = 'id')")
    wait_delivered(node, 4)
    untouched = upstream.sql("SELECT xmin::text FROM copy")
    change(source, "ALTER TABLE t ALTER id TYPE bigint; INSERT INTO t VALUES (3000000000)")
    wait_delivered(node, 4)
    assert upstream.sql("TABLE copy ORDER BY id") == [(1,), (3_000_000_000,)]
    assert upstream.sql("SELECT xmin::text FROM copy WHERE id = 1") == untouched
    for topic in topics.values():
        assert sorted(it.get("row", it)["id"] for it in topic.values()) == [1, 3_000_000_000]


@pytest.mark.parametrize(
    ("old", "new"),
    [("numeric", "bigint"), ("numeric(12, 2)", "bigint"), ("numeric(12, 2)", "numeric(14, 4)"), ("int", "text")],
)
def test_a_kafka_sink_takes_back_what_it_has_written_in_another_type(source, broker, old, new):
    node = source.create(f"CREATE TABLE t (id {old} PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20)").node
    upserts, changes = broker.topic(4), broker.topic()
    node.sql(f"CREATE SINK a FROM shop.t INTO KAFKA ({upserts.options}, envelope = 'upsert')")
    node.sql(f"CREATE SINK b FROM shop.t INTO KAFKA ({changes.options})")
    wait_delivered(node, 2)
    for gib, statement in enumerate([f"ALTER TABLE t ALTER id TYPE {new}", "DELETE FROM t WHERE id::int > 2"], 1):
        change(source, statement)
        wait_delivered(node, 2)
        assert kept(upserts) == added_up(changes) == sorted(source.upstream.sql("SELECT id::text FROM t"))
        # Any new option has a sink connect again.
        for name in "ab":
            node.sql(f"ALTER SINK {name} SET (quota = '{gib}GiB')")
        wait_delivered(node, 2)


def test_a_postgres_sink_waits_with_a_value_that_its_column_would_round(source):
    node, upstream = source.create("CREATE TABLE t (id int PRIMARY KEY, n numeric(6, 1))").node, source.upstream
    upstream.sql("CREATE TABLE copy (LIKE t); INSERT INTO t VALUES (1, 1)")
    node.sql(f"CREATE SINK s FROM shop.t INTO POSTGRES (connection = '{upstream.url}', table = 'copy')")
    wait_delivered(node)
    change(source, "ALTER TABLE t ALTER n TYPE numeric(8, 3); INSERT INTO t VALUES (2, 2.125)")
    eventually(lambda: "would round" in failure(node))
    upstream.sql("ALTER TABLE copy ALTER n TYPE numeric(8, 3)")
    wait_delivered(node)
    assert upstream.sql("TABLE copy ORDER BY id") == upstream.sql("TABLE t ORDER BY id")


@pytest.mark.parametrize(
    ("old", "new", "query", "goes_on"),
    [
        ("int", "bigint", "id, cents, cents / 100 FROM shop.t WHERE cents > 0.5 AND cents IN (250, 900)", True),
        ("numeric(8, 2)", "numeric(12, 2)", "id, cents FROM shop.t WHERE cents > 1", True),
        ("int", "bigint", "to_hex(-cents) FROM shop.t", False),
        ("numeric", "bigint", "id, cents FROM shop.t", False),
        ("int", "numeric(20, 0)", "(cents / 100)::float8 FROM shop.t", False),
    ],
)
def test_a_subscriber_goes_on_only_where_it_could_resume(source, old, new, query, goes_on):
    node = source.create(f"CREATE TABLE t (id int PRIMARY KEY, cents {old}); INSERT INTO t VALUES (1, 250)").node
    query = f"SELECT {query}"
    with Subscriber(node, query) as first:
        first.next()
        change(source, f"ALTER TABLE t ALTER cents TYPE {new}")
        with contextlib.nullcontext() if goes_on else pytest.raises(pa.ArrowException, match="changed"):
            first.through(now(node))
    if goes_on:
        with Subscriber(node, query, after=first.token) as resumed:
            resumed.contents = first.contents
            change(source, "UPDATE t SET cents = 900")
            assert resumed.through(now(node)) == dict.fromkeys(node.sql(query), 1)
