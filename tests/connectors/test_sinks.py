"""Sinks deliver every change once, in whole times, through failures on either side."""

# ruff: noqa: F811
import contextlib
import itertools
import json
import random
import threading
import time

import psycopg
import pytest
from harness import Subscriber, deltrie, eventually
from harness.kafka import Broker, MockCluster
from harness.network import Network, in_namespace
from harness.sinks import failure, now, postgres, times_in, wait_delivered  # noqa: F401
from harness.upstream import Upstream

pytestmark = pytest.mark.slow

ACCOUNTS = 20


def test_kafka_gets_a_snapshot_and_then_every_time_however_soon_it_comes(start_cluster, broker):
    node, topic = start_cluster()[0], broker.topic(partitions=3)
    node.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (1)")
    node.sql(
        "CREATE TABLE kinds (x FLOAT8, d DECIMAL(30, 2), b BOOL, t TEXT, day DATE, raw BYTEA, tags INT[], doc JSONB)"
    )
    node.sql(
        """INSERT INTO kinds VALUES ('NaN', 1234567890123456789012.30, true, 'é"', '2024-02-29', '\\x00ff', '{1,NULL}', '{"a": 1}')"""
    )
    with node.connect() as connection:
        connection.execute(f"CREATE SINK s FROM t INTO KAFKA ({topic.options}, format = 'json')")
        connection.execute("INSERT INTO t VALUES (2)")
        connection.execute("DELETE FROM t WHERE n = 2")
    other = broker.topic()
    node.sql(f"CREATE SINK other FROM kinds INTO KAFKA ({other.options}, format = 'json')")
    wait_delivered(node, sinks=2)
    assert list(times_in(topic).values()) == [[(1, 2)], [(2, 1)], [(2, -1)]]
    row = json.loads(other.messages()[0].value(), parse_float=str)["row"]
    assert list(row.values()) == [
        "NaN",
        "1234567890123456789012.30",
        True,
        'é"',
        "2024-02-29",
        "\\x00ff",
        [1, None],
        {"a": 1},
    ]


def test_an_envelope_has_one_message_for_each_key_that_changed_and_a_source_reads_it_back(start_cluster, broker):
    node = start_cluster()[0]
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b')")
    topics = {envelope: broker.topic() for envelope in ("upsert", "debezium")}
    for envelope, topic in topics.items():
        options = f"{topic.options}, format = 'json', envelope = '{envelope}'"
        node.sql(f"CREATE SINK to_{envelope} FROM t INTO KAFKA ({options}, key = 'k')")
        node.sql(f"CREATE SOURCE {envelope} (k INT PRIMARY KEY, v TEXT) FROM KAFKA ({options})")
    for statement in (
        "UPDATE t SET v = 'c' WHERE k = 1",
        "DELETE FROM t WHERE k = 2",
        "INSERT INTO t VALUES (3, NULL)",
    ):
        node.sql(statement)
    wait_delivered(node, sinks=2)
    a, b, c, d = ({"k": k, "v": v} for k, v in [(1, "a"), (2, "b"), (1, "c"), (3, None)])
    assert [json.loads(message.key()) for message in topics["upsert"].messages()[2:]] == [{"k": 1}, {"k": 2}, {"k": 3}]
    assert topics["upsert"].values()[2:] == [c, None, d]
    events = [(it["op"], it["before"], it["after"]) for it in topics["debezium"].values()]
    assert events[:2] in ([("r", None, a), ("r", None, b)], [("r", None, b), ("r", None, a)])
    assert events[2:] == [("u", a, c), ("d", b, None), ("c", None, d)]
    for source in topics:
        eventually(lambda source=source: node.sql(f"SELECT * FROM {source} ORDER BY k") == [(1, "c"), (3, None)])


def test_a_source_and_a_sink_work_with_another_kind_of_broker_too(start_cluster):
    cluster, brokers = start_cluster(), MockCluster()
    events, out, _ = (brokers.topic(name) for name in ("events", "out", "out-progress"))
    cluster[0].sql(f"CREATE SOURCE events (n INT) FROM KAFKA ({events.options}, format = 'json')")
    cluster[0].sql(f"CREATE SINK s FROM events INTO KAFKA ({out.options}, format = 'json')")
    for start in (0, 100):
        for partition in range(events.partitions):
            events.send(
                *({"n": n} for n in range(start + partition, start + 100, events.partitions)), partition=partition
            )
        eventually(lambda start=start: cluster[0].sql("SELECT count(*) FROM events") == [(start + 100,)])
        wait_delivered(cluster[0])
        cluster.restart_all()
    assert sorted(change["row"]["n"] for change in out.values()) == list(range(200))


def test_a_table_follows_its_view_with_null_keys_and_odd_text_and_is_mended_if_another_changes_it(
    start_cluster, postgres
):
    node = start_cluster()[0]
    node.sql("CREATE TABLE t (a INT, b TEXT, x FLOAT8, at TIMESTAMPTZ)")
    node.sql(
        'CREATE MATERIALIZED VIEW v AS SELECT a, b AS "B b", count(*) AS n, max(x) AS x, max(at) AS at FROM t GROUP BY a, b'
    )
    postgres.sql(
        'CREATE SCHEMA out; CREATE TABLE out."T" (id SERIAL, n BIGINT NOT NULL, "B b" TEXT, a INT, x FLOAT8, at TIMESTAMPTZ)'
    )
    postgres.sql('INSERT INTO out."T" (n) VALUES (99)')
    node.sql(
        f"""CREATE SINK s FROM v INTO POSTGRES (connection = '{postgres.url}', table = 'out."T"', key = 'a, B b', replace = true)"""
    )

    def check():
        wait_delivered(node)
        columns = 'a, "B b", n, x, at'
        assert set(postgres.sql(f'SELECT {columns} FROM out."T"')) == set(node.sql(f"SELECT {columns} FROM v"))
        assert postgres.sql('SELECT count(*) FROM out."T"') == node.sql("SELECT count(*) FROM v")

    check()
    for x in (0.1, 1e300):
        for a, b in itertools.product([1, None], ["", "\\N", "tab\t'\r\n\\.\n", None]):
            node.sql("INSERT INTO t VALUES (%s, %s, %s, now())", [a, b, x])
        check()
    node.sql("DELETE FROM t WHERE b IS NULL")
    check()
    assert postgres.sql('SELECT max(id) FROM out."T"') <= [(9,)], "rows are updated in place"
    postgres.sql('DELETE FROM out."T" WHERE a = 1')
    node.sql("UPDATE t SET x = 2")
    check()


def test_mistakes_fail_at_create_and_a_key_that_is_not_unique_is_an_error_until_it_is(start_cluster, postgres, broker):
    node, topic = start_cluster()[0], broker.topic()
    node.sql("CREATE TABLE t (k INT, v INT); INSERT INTO t VALUES (1, 1)")
    postgres.sql("CREATE TABLE t (k INT, v INT); CREATE TABLE narrow (k INT)")
    into = f"POSTGRES (connection = '{postgres.url}', table"
    for destination, words in [
        (f"{into} = 'absent', key = 'k')", "has no table"),
        (f"{into} = 'narrow', key = 'k')", '"v" does not exist'),
        (f"{into} = 't', key = 'x')", 'no column "x"'),
        (f"{into} = 't')", "needs the option key"),
        (f"{into} = 't', key = 'k', quota = 'much')", "not a size"),
        (f"KAFKA ({topic.options}, format = 'json', envelope = 'upsert')", "needs the option key"),
    ]:
        with pytest.raises(psycopg.Error, match=words):
            node.sql(f"CREATE SINK s FROM t INTO {destination}")
    node.sql(f"CREATE SINK s FROM t INTO {into} = 't', key = 'k')")
    wait_delivered(node)
    node.sql("INSERT INTO t VALUES (1, 2)")
    assert "not unique" in failure(node)
    assert postgres.sql("SELECT * FROM t") == [(1, 1)]
    node.sql("DELETE FROM t WHERE v = 1")
    wait_delivered(node)
    assert postgres.sql("SELECT * FROM t") == [(1, 2)]


def test_a_backlog_outlasts_a_machines_loss_and_a_restart_of_all_and_then_is_let_go(start_cluster, own_broker):
    cluster, topic = start_cluster(), own_broker.topic()
    node = cluster[0]
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT sum(v) AS total FROM t")
    node.sql(f"CREATE SINK s FROM v INTO KAFKA ({topic.options}, format = 'json')")
    wait_delivered(node)
    first, count = now(node), 0
    own_broker.stop()

    def write_for(seconds):
        nonlocal count
        for _ in range(10 * seconds):
            count += 1
            node.sql("UPDATE t SET v = %s WHERE k = 1", [count])
            time.sleep(0.1)

    # Longer than any subscriber's history lasts, and than a checkpoint takes to fall due.
    write_for(35)
    cluster[1].wipe()
    cluster[1].start()
    cluster.wait_whole()
    write_for(2)
    cluster.restart_all()
    write_for(22)
    assert failure(node)
    own_broker.start()
    wait_delivered(node)
    assert list(times_in(topic).values()) == [[(0, 1)]] + [[(n, -1), (n + 1, 1)] for n in range(count)]

    def is_gone():
        with contextlib.suppress(psycopg.errors.SnapshotTooOld):
            return node.sql(f"SELECT * FROM t AS OF {first}") is None
        return True

    eventually(is_gone)


def test_a_sink_that_is_behind_follows_a_view_that_was_replaced_and_a_table_that_was_altered(start_cluster, broker):
    node, of_table, of_view = start_cluster()[0], broker.topic(), broker.topic()
    node.sql("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT n * 10 AS m FROM t")
    for relation, topic in (("t", of_table), ("v", of_view)):
        node.sql(f"CREATE SINK from_{relation} FROM {relation} INTO KAFKA ({topic.options}, format = 'json')")
        node.sql(f"ALTER SINK from_{relation} PAUSE")
    node.sql("INSERT INTO t VALUES (2)")
    node.sql("ALTER TABLE t RENAME COLUMN n TO k")
    node.sql("ALTER TABLE t ADD COLUMN n TEXT DEFAULT 'new'")
    node.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k * 20 AS m FROM t")
    node.sql("DELETE FROM t WHERE k = 1")
    # Old versions are otherwise dropped after 20 s.
    time.sleep(25)
    for relation in "tv":
        node.sql(f"ALTER SINK from_{relation} RESUME")
    wait_delivered(node, sinks=2)
    assert list(times_in(of_table).values()) == [[(1, 1)], [(2, 1)], [(1, -1)]]
    assert of_table.values()[-1]["row"] == {"n": 1}
    assert list(times_in(of_view).values()) == [[(10, 1)], [(20, 1)], [(10, -1), (40, 1)], [(20, -1)]]


def test_a_newer_sink_takes_over_a_destination_and_the_older_stops(start_cluster, broker, postgres):
    node, topic = start_cluster()[0], broker.topic()
    node.sql("CREATE TABLE old (n INT PRIMARY KEY); CREATE TABLE new (n INT PRIMARY KEY)")
    node.sql("INSERT INTO old VALUES (1); INSERT INTO new VALUES (2)")
    postgres.sql("CREATE TABLE t (n INT)")
    for table in ("old", "new"):
        node.sql(f"CREATE SINK {table}_k FROM {table} INTO KAFKA ({topic.options}, format = 'json', replace = true)")
        node.sql(f"CREATE SINK {table}_p FROM {table} INTO POSTGRES (connection = '{postgres.url}', table = 't', replace = true)")
        wait_delivered(node, sinks=2)
    stopped = "SELECT name FROM system.sinks WHERE state = 'stopped' AND error LIKE '%newer sink%' ORDER BY name"
    eventually(lambda: node.sql(stopped) == [("old_k",), ("old_p",)])
    node.sql("INSERT INTO old VALUES (3); INSERT INTO new VALUES (4)")
    wait_delivered(node, sinks=2)
    assert postgres.sql("SELECT * FROM t ORDER BY n") == [(2,), (4,)]
    assert [change["row"]["n"] for change in topic.values()] == [1, 2, 4]


def test_out_of_a_backup_they_wait_and_then_repeat_nothing(start_cluster, broker, postgres, tmp_path):
    original, events, out = start_cluster(), broker.topic(), broker.topic()
    node = original[0]
    events.send({"n": 1})
    postgres.sql("CREATE TABLE t (n INT)")
    node.sql(f"CREATE SOURCE t (n INT) FROM KAFKA ({events.options}, format = 'json')")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({out.options}, format = 'json')")
    node.sql(f"CREATE SINK p FROM t INTO POSTGRES (connection = '{postgres.url}', table = 't', key = 'n')")
    eventually(lambda: node.sql("SELECT * FROM t"))
    backup = deltrie("backup", tmp_path / "backup", "--at", node.address)
    assert backup.returncode == 0, backup.stderr
    events.send({"n": 2})
    eventually(lambda: len(out.values()) == 2)
    for lost in original.nodes:
        lost.kill()
    events.send({"n": 3})
    node = start_cluster("restored")[0]
    restore = deltrie("restore", tmp_path / "backup", "--at", node.address)
    assert restore.returncode == 0, restore.stderr
    eventually(lambda: node.sql("SELECT state FROM system.sinks") == [("paused",)] * 2)
    assert node.sql("SELECT * FROM t") == [(1,)]
    # A backup of a cluster without credentials has no passwords.
    node.sql(f"ALTER SINK p SET (connection = '{postgres.url}')")
    for what in ("SOURCE t", "SINK s", "SINK p"):
        node.sql(f"ALTER {what} RESUME")
    eventually(lambda: postgres.sql("SELECT * FROM t ORDER BY n") == [(1,), (2,), (3,)])
    assert node.sql("SELECT count(*) FROM t") == [(3,)]
    assert "backup" in failure(node) and len(out.values()) == 2


def test_past_its_quota_a_kafka_sink_stops_and_a_postgres_sink_starts_over(start_cluster, broker, postgres):
    node, topic = start_cluster()[0], broker.topic()
    node.sql("CREATE TABLE t (k INT PRIMARY KEY, v TEXT); INSERT INTO t SELECT n, '' FROM generate_series(1, 1000) n")
    postgres.sql("CREATE TABLE t (k INT PRIMARY KEY, v TEXT)")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({topic.options}, format = 'json', quota = '100KiB')")
    node.sql(f"CREATE SINK p FROM t INTO POSTGRES (connection = '{postgres.url}', table = 't', quota = '100KiB')")
    wait_delivered(node, sinks=2)
    first = now(node)
    for name in "sp":
        node.sql(f"ALTER SINK {name} PAUSE")
    time.sleep(2)

    def is_gone():
        node.sql("UPDATE t SET v = md5(v || k)")
        with contextlib.suppress(psycopg.errors.SnapshotTooOld):
            return node.sql(f"SELECT count(*) FROM t AS OF {paused}") is None
        return True

    paused = now(node)
    eventually(lambda: time.sleep(1) or is_gone())
    for name in "sp":
        node.sql(f"ALTER SINK {name} RESUME")
    assert "quota" in failure(node)
    assert max(times_in(topic)) <= first
    wait_delivered(node)
    assert postgres.sql("SELECT * FROM t ORDER BY k") == node.sql("SELECT * FROM t ORDER BY k")


@in_namespace
def test_both_sinks_deliver_whole_times_once_while_nodes_and_destinations_fail(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    with (
        contextlib.closing(Broker(tmp_path / "broker", host="10.0.0.254")) as broker,
        contextlib.closing(Upstream(host="10.0.0.254")) as postgres,
    ):
        node, topic = cluster[0], broker.topic(partitions=3)
        node.sql("CREATE TABLE moves (account INT, amount INT)")
        node.sql(
            "CREATE MATERIALIZED VIEW v WITH (retain = '1 hour') AS SELECT account, sum(amount) AS balance, count(*) AS moves FROM moves GROUP BY account"
        )
        postgres.sql("CREATE TABLE v (account INT PRIMARY KEY, balance BIGINT, moves BIGINT)")
        start = now(node)
        node.sql(f"CREATE SINK k FROM v INTO KAFKA ({topic.options}, format = 'json')")
        node.sql(f"CREATE SINK p FROM v INTO POSTGRES (connection = '{postgres.url}', table = 'v', key = 'account')")
        done, seen = threading.Event(), {}

        def transfer():
            while not done.wait(0.01):
                payer, payee = random.sample(range(ACCOUNTS), 2)
                with contextlib.suppress(psycopg.Error):
                    random.choice(healthy).sql(f"INSERT INTO moves VALUES ({payer}, -7), ({payee}, 7)")

        def look():
            while not done.wait(0.05):
                with contextlib.suppress(psycopg.OperationalError):
                    if rows := postgres.sql("SELECT time, v.* FROM deltrie_sinks, v ORDER BY account"):
                        seen[rows[0][0]] = [row[1:] for row in rows]

        healthy = list(cluster.nodes)
        threads = [threading.Thread(target=work) for work in (transfer, look)]
        for thread in threads:
            thread.start()
        try:
            for victim, kind in itertools.product(cluster.nodes, ["pause", "cut", "kill"]):
                healthy[:] = [other for other in cluster.nodes if other is not victim]
                network.cut([victim], healthy) if kind == "cut" else getattr(victim, kind)()
                eventually(lambda: sum(it["up"] for it in healthy[0].status()["nodes"]) == 2)
                wait_delivered(healthy[0], sinks=2)
                {"pause": victim.resume, "cut": lambda: network.heal(cluster.nodes), "kill": victim.start}[kind]()
                cluster.wait_whole()
                wait_delivered(victim, sinks=2)
            postgres.crash()
            broker.pause()
            time.sleep(3)
            cluster.restart_all()
            postgres.start()
            broker.resume()
            wait_delivered(node, sinks=2)
        finally:
            done.set()
            for thread in threads:
                thread.join()
        wait_delivered(node, sinks=2)
        assert len(seen) > 10
        for at, rows in seen.items():
            assert rows == node.sql(f"SELECT * FROM v ORDER BY account AS OF {at}")
        assert postgres.sql("SELECT * FROM v ORDER BY account") == node.sql("SELECT * FROM v ORDER BY account")
        expected, end = {}, now(node)
        with Subscriber(node, "SELECT * FROM v", after=start) as subscriber:
            while subscriber.time < end:
                if changes := subscriber.next():
                    expected[subscriber.time] = sorted((*row, diff) for row, diff in changes.items())
        wait_delivered(node, sinks=2)
        assert times_in(topic) == expected
