"""CHECK compares a source or a sink with its other end while both go on, says which rows differ, and can repair them."""

# ruff: noqa: F811
import contextlib
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from harness.checks import check, differences
from harness.following import LARGE, Following
from harness.postgres_sink import create, server  # noqa: F401
from harness.sinks import wait_delivered

NONE = ([], [])


@pytest.fixture
def node(cluster):
    yield cluster[0]
    for connector in ["SINK IF EXISTS s", "SOURCE IF EXISTS s", "SOURCE IF EXISTS shop"]:
        cluster[0].sql(f"DROP {connector} CASCADE")


@contextlib.contextmanager
def writing(write):
    """Calls `write` with one number after another."""
    is_over = threading.Event()
    numbers = itertools.takewhile(lambda _: not is_over.wait(0.002), itertools.count())
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(lambda: [write(number) for number in numbers])
        try:
            yield
        finally:
            is_over.set()
        writer.result()


def rot(upstream, table, old, new):
    """Changes a table's file, of which the log then knows nothing."""
    [(path,)] = upstream.sql(f"SELECT pg_relation_filepath('{table}')")
    upstream.sql("CHECKPOINT")
    upstream.crash()
    file = upstream.folder / "data" / path
    file.write_bytes(file.read_bytes().replace(old, new))
    upstream.start()


def test_a_postgres_source_differs_only_in_the_rows_that_have_rotted_though_all_others_change(node, server):
    tables = f"""CREATE TABLE t (id int PRIMARY KEY, n int, note text, large text); CREATE TABLE log (n int, note text);
        ALTER TABLE log REPLICA IDENTITY FULL; INSERT INTO log VALUES (-1, 'sound'), (-1, 'sound');
        INSERT INTO t SELECT i, 0, CASE i WHEN 9 THEN 'sound' END, CASE WHEN i < 3 THEN {LARGE} END
        FROM generate_series(0, 9) i"""
    source = Following(node, server).create(tables, "FOR TABLE marks, t, log")
    source.catch_up()
    for table in ["t", "log"]:
        rot(server, table, b"sound", b"rusty")
    source.catch_up()
    change = "UPDATE t SET n = {0} WHERE id = {0} % 9; INSERT INTO log VALUES ({0}); DELETE FROM log WHERE n = {0} - 5 AND n > 0"
    rows = [{"n": -1, "note": "sound"}] * 2 + [{"id": 9, "n": 0, "note": "sound", "large": None}]
    with server.connect() as theirs, writing(lambda number: theirs.execute(change.format(number))):
        for statement in ["SOURCE shop", "SOURCE shop", "SOURCE shop REPAIR"]:
            here, there = (sorted(found, key=len) for found in differences(node, statement))
            assert (here, there) == (rows, [row | {"note": "rusty"} for row in rows])
        assert differences(node, "SOURCE shop") == NONE
    source.check_equal()


def test_a_paused_postgres_source_is_compared_with_the_log_that_it_has_yet_to_read(node, server):
    table = "CREATE TABLE t (id int PRIMARY KEY, until timestamptz); INSERT INTO t VALUES (1), (2), (3)"
    source = Following(node, server)
    source.publish(table + "; INSERT INTO t VALUES (4, '2001-01-01')")
    node.sql(source.statement(", expires_at = 'until'"))
    with source.paused():
        server.sql("DELETE FROM t WHERE id = 1; UPDATE t SET id = 5 WHERE id = 2")
        assert differences(node, "SOURCE shop") == NONE
        server.sql("TRUNCATE t; INSERT INTO t VALUES (6)")
        assert differences(node, "SOURCE shop") == NONE
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="together with now"):
            node.sql("SELECT now() FROM shop.t")
    eventually(lambda: node.sql("SELECT id FROM shop.t WHERE now() IS NOT NULL") == [(6,)])


def test_a_postgres_sink_has_just_the_rows_repaired_that_someone_has_changed(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t SELECT i, 0 FROM generate_series(1, 9) i")
    server.sql("CREATE TABLE t (id bigint PRIMARY KEY, n numeric(9, 2), own serial)")
    create(node, server)
    wait_delivered(node)
    own = server.sql("SELECT id, own FROM t WHERE id <> 2 ORDER BY 1")
    server.sql("UPDATE t SET n = 5 WHERE id = 1; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (10, 0)")
    here = [{"id": "1", "n": "0.00"}, {"id": "2", "n": "0.00"}]
    there = [{"id": "1", "n": "5.00"}, {"id": "10", "n": "0.00"}]
    with node.connect() as ours, writing(lambda number: ours.execute(f"UPDATE t SET n = {number} WHERE id > 2")):
        assert differences(node, "SINK s") == differences(node, "SINK s REPAIR") == (here, there)
        assert differences(node, "SINK s") == NONE
    wait_delivered(node)
    assert server.sql("SELECT id, n FROM t ORDER BY 1") == node.sql("SELECT * FROM t ORDER BY 1")
    assert server.sql("SELECT id, own FROM t WHERE id <> 2 ORDER BY 1") == own


def test_only_the_first_rows_that_differ_are_shown_and_all_are_repaired(node, server):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 3000)")
    server.sql("CREATE TABLE t (id int)")
    create(node, server)
    wait_delivered(node)
    server.sql("DELETE FROM t WHERE id > 500")
    here, _, notices = check(node, "SINK s REPAIR")
    assert len(here) == 1000 and "2500 only here, 0 only there; 1000 are shown" in notices
    assert server.sql("SELECT count(DISTINCT id), count(*) FROM t") == [(3000, 3000)]


@pytest.mark.parametrize("envelope", ["none", "upsert", "debezium"])
def test_a_kafka_sink_takes_back_what_another_producer_has_sent(node, broker, envelope):
    topic = broker.topic()
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({topic.options}, envelope = '{envelope}', key = 'id')")
    wait_delivered(node)
    right, wrong = {"id": 1, "n": 0}, {"id": 3, "n": 5}
    values = {
        "none": [{"diff": -1, "row": right}, {"diff": 1, "row": wrong}],
        "upsert": [None, wrong],
        "debezium": [{"op": "d"}, {"op": "c", "after": wrong}],
    }[envelope]
    topic.send(*zip(['{"id":1}', '{"id":3}'], (it and json.dumps(it).replace(" ", "") for it in values), strict=True))
    with node.connect() as ours, writing(lambda number: ours.execute(f"UPDATE t SET n = {number} WHERE id = 2")):
        assert differences(node, "SINK s REPAIR") == ([right], [wrong])
        assert differences(node, "SINK s") == NONE
    wait_delivered(node)
    last = [it.value() and json.loads(it.value()) for it in topic.messages() if it.key() == b'{"id":1}'][-1]
    assert right in (last, last.get("row"), last.get("after"))


def caught_up(node, position):
    eventually(lambda: node.sql("SELECT position FROM system.sources") == [(position,)])


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_a_check_shows_what_a_kafka_sources_old_messages_had_for_a_new_column_and_no_repair_is_made(node, broker, key):
    topic = broker.topic()
    topic.send({"id": 1, "late": 1}, "junk", {"id": 2})
    node.sql(f"CREATE SOURCE s (id INT {key}) FROM KAFKA ({topic.options}, on_error = 'skip')")
    caught_up(node, "0:3")
    node.sql("ALTER TABLE s ADD late INT")
    producer = topic.producer()
    with writing(lambda number: producer.produce(topic.name, json.dumps({"id": 3 + number % 5, "late": number}))):
        found = ([{"id": 1, "late": None}], [{"id": 1, "late": 1}])
        assert differences(node, "SOURCE s") == found
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="REPAIR of a Kafka source"):
            node.sql("CHECK SOURCE s REPAIR")
    assert node.sql("SELECT * FROM s WHERE id < 3 ORDER BY 1") == [(1, None), (2, None)]


def test_rows_whose_messages_are_gone_are_counted_apart(node, broker):
    topic = broker.topic()
    topic.send({"id": 1, "late": 1}, {"id": 2, "late": 2})
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY) FROM KAFKA ({topic.options})")
    caught_up(node, "0:2")
    topic.delete_before(1)
    node.sql("ALTER TABLE s ADD late INT")
    assert "1 only here, 1 only there, 1 that can't be verified" in check(node, "SOURCE s")[2]


def test_a_check_says_where_messages_would_not_give_the_same_rows_again(node, broker):
    topic = broker.topic()
    topic.send({"id": "one", "late": 1}, {"id": "2", "late": 2})
    node.sql(f"CREATE SOURCE s (id TEXT, seen TIMESTAMPTZ DEFAULT now()) FROM KAFKA ({topic.options})")
    caught_up(node, "0:2")
    here, there, notices = check(node, "SOURCE s")
    assert (here, there) == NONE and '"seen" is not always the same' in notices
    node.sql("ALTER TABLE s ADD late INT")
    node.sql("ALTER TABLE s DROP seen, ALTER id TYPE INT USING length(id)")
    assert "0:0 can't be read now" in check(node, "SOURCE s")[2]
