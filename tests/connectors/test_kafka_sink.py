"""What consumers make of a sink's topic on Apache Kafka is right, or the sink says that it is not."""

import contextlib
import json
import socket
import tarfile
import threading

import psycopg
import pytest
from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from harness import ROOT, deltrie, eventually
from harness.apache_kafka import ApacheKafka
from harness.cluster import HOST
from harness.following import Following
from harness.kafka import Topic
from harness.sinks import failure, wait_delivered
from harness.upstream import Upstream

pytestmark = pytest.mark.slow

UPSERT = ", envelope = 'upsert'"


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    settings = {"transaction.state.log.num.partitions": 1, "auto.create.topics.enable": "false"}
    with contextlib.closing(ApacheKafka(tmp_path_factory.mktemp("kafka"), settings=settings)) as started:
        started.start()
        yield started


@pytest.fixture
def node(start_cluster):
    return start_cluster(workers=1)[0]


def create(node, topic, options="", name="s"):
    node.sql(f"CREATE SINK {name} FROM t INTO KAFKA ({topic.options}{options})")


def upserted(node, topic):
    wait_delivered(node)
    latest = {message.key().lower(): message.value() for message in topic.messages()}
    return sorted(tuple(json.loads(row).values()) for row in latest.values() if row)


@contextlib.contextmanager
def paused(node, names=("s",)):
    for name in names:
        node.sql(f"ALTER SINK {name} PAUSE")
    eventually(lambda: not node.sql("SELECT name FROM system.sinks WHERE nodes <> ''"))
    yield
    for name in names:
        node.sql(f"ALTER SINK {name} RESUME")


@pytest.mark.parametrize(
    ("changes", "complaint", "depot"),
    [(["'York', 1", "'Leeds', -1"], "not unique", "York"), (["'York', -1", "'York', 1"], "negative count", "Leeds")],
)
def test_it_stops_at_a_time_that_its_key_cannot_express_and_can_pass_over_that(node, kafka, changes, complaint, depot):
    topic = kafka.topic()
    node.sql("CREATE TABLE t (id INT, depot TEXT); INSERT INTO t VALUES (1, 'Hull')")
    create(node, topic, f"{UPSERT}, key = 'id'")
    wait_delivered(node)
    with paused(node):
        node.sql("UPDATE t SET depot = 'Leeds'")
    assert upserted(node, topic) == [(1, "Leeds")]
    for change in changes:
        node.sql(f"INSERT INTO t (id, depot, _diff) VALUES (1, {change})")
    eventually(lambda: complaint in failure(node))
    assert len(topic.messages()) == 2
    node.sql("ALTER SINK s SET (merge = true)")
    node.sql("ALTER SINK s RESUME")
    assert upserted(node, topic) == [(1, depot)]


def test_a_key_that_is_only_spelled_anew_keeps_its_row(node, kafka):
    topic = kafka.topic(partitions=3)
    node.sql("CREATE TABLE t (email CITEXT PRIMARY KEY); INSERT INTO t SELECT 'Bob' || generate_series(1, 40)")
    create(node, topic, UPSERT)
    node.sql("UPDATE t SET email = lower(email::TEXT)")
    assert upserted(node, topic) == sorted(node.sql("SELECT email::TEXT FROM t"))


def test_jsons_null_and_sqls_are_one_key(node, kafka):
    topic = kafka.topic()
    node.sql("CREATE TABLE docs (k JSONB); CREATE MATERIALIZED VIEW t AS SELECT k, count(*) FROM docs GROUP BY k")
    node.sql("INSERT INTO docs VALUES (NULL), (NULL)")
    create(node, topic, f"{UPSERT}, key = 'k'")
    node.sql("INSERT INTO docs VALUES ('null')")
    eventually(lambda: "not unique" in failure(node))
    assert eventually(topic.values) == [{"k": None, "count": 2}]


@pytest.mark.parametrize("key", ["id", "v"])
def test_one_that_merges_gets_the_difference_when_a_reload_brings_a_stopped_table_back(node, kafka, key):
    topic = kafka.topic()
    with Upstream() as upstream:
        source = Following(node, upstream)
        source.create("CREATE TABLE t (id int PRIMARY KEY, v numeric); INSERT INTO t VALUES (1, 1)")
        node.sql(f"CREATE SINK s FROM shop.t INTO KAFKA ({topic.options}{UPSERT}, key = '{key}')")
        wait_delivered(node)
        upstream.sql("UPDATE t SET v = 'NaN'")
        eventually(lambda: "no longer follows" in failure(node))
        upstream.sql("UPDATE t SET v = 3")
        node.sql("ALTER SOURCE shop RELOAD")
        eventually(lambda: "merge = true" in failure(node))
        node.sql("ALTER SINK s SET (merge = true)")
        assert upserted(node, topic) == [(1, 3)]
        upstream.sql("UPDATE t SET v = 'NaN'")
        eventually(lambda: "no longer follows" in failure(node))


def test_a_key_has_javas_partition_and_keeps_it_when_the_topic_grows(node, kafka):
    topic, alike = kafka.topic(partitions=3), kafka.topic(partitions=3)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 40)")
    create(node, topic, UPSERT)
    wait_delivered(node)
    with paused(node):
        topic.grow(5)
    node.sql("DELETE FROM t")
    wait_delivered(node)
    places = {(message.key(), message.partition()) for message in topic.messages()}
    producer = Producer(kafka.settings | {"partitioner": "murmur2"})
    for key, _ in places:
        producer.produce(alike.name, key=key)
    assert producer.flush(60) == 0
    assert len(places) == 40 and places == {(message.key(), message.partition()) for message in alike.messages()}


def test_a_sink_of_the_last_release_leaves_its_keys_where_they_are(node, kafka, tmp_path):
    with tarfile.open(ROOT / "tests/samples/kafka-sink.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    deltrie("restore", tmp_path / "backup", "--at", node.address).check_returncode()
    kafka.admin.create_topics([NewTopic("old", 3)])["old"].result(30)
    topic, producer = Topic(kafka, "old", 3), Producer(kafka.settings | {"partitioner": "murmur2"})
    for id in range(1, 41):
        producer.produce(topic.name, key=f'{{"id":{id}}}')
    assert producer.flush(60) == 0
    topic.grow(5)
    node.sql(f"ALTER SINK s SET (brokers = '{kafka.address}')")
    node.sql("ALTER SINK s RESUME")
    assert len(upserted(node, topic)) == 40
    assert len({(message.key(), message.partition()) for message in topic.messages()}) == 40


def test_its_key_never_changes(node, kafka):
    topic = kafka.topic()
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, depot TEXT NOT NULL); INSERT INTO t VALUES (1, 'Leeds')")
    create(node, topic, UPSERT)
    wait_delivered(node)
    for option in ("key = 'id, depot'", "envelope = 'debezium'"):
        with pytest.raises(psycopg.Error, match="can't be changed"):
            node.sql(f"ALTER SINK s SET ({option})")
    node.sql("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, depot)")
    with paused(node):
        node.sql("DELETE FROM t")
    assert upserted(node, topic) == []


def test_it_begins_to_check_its_key_once_that_is_no_primary_key(node, kafka):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, depot TEXT NOT NULL); INSERT INTO t VALUES (1, 'Leeds')")
    create(node, kafka.topic(), UPSERT)
    wait_delivered(node)
    node.sql("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, depot)")
    node.sql("INSERT INTO t VALUES (1, 'York')")
    eventually(lambda: "not unique" in failure(node))


def create_again(kafka, topic, *others):
    def is_created():
        with contextlib.suppress(KafkaException):
            return kafka.admin.create_topics([NewTopic(topic.name, 1)])[topic.name].result(30) is None

    for deletion in kafka.admin.delete_topics([it.name for it in (topic, *others)]).values():
        deletion.result(30)
    eventually(is_created)


@pytest.mark.parametrize("is_restored", [False, True])
def test_it_does_not_go_on_into_a_topic_that_was_created_again(start_cluster, node, kafka, tmp_path, is_restored):
    topic = kafka.topic(partitions=3)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9)")
    create(node, topic, UPSERT)
    wait_delivered(node)
    if is_restored:
        original, node = node, start_cluster("restored", workers=1)[0]
        for command, at in [("backup", original), ("restore", node)]:
            deltrie(command, tmp_path / "backup", "--at", at.address).check_returncode()
        original.sql("DROP SINK s")
        create_again(kafka, topic, topic.progress())
        node.sql("ALTER SINK s RESUME")
        wait_delivered(node)
    with paused(node):
        create_again(kafka, topic)
    eventually(lambda: "created again" in failure(node))


def test_it_takes_anothers_topic_only_if_it_is_told_to_and_never_out_of_a_backup(start_cluster, node, kafka, tmp_path):
    topic = kafka.topic()
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'old')")
    create(node, topic, f"{UPSERT}, replace = true")
    with pytest.raises(psycopg.errors.ObjectInUse):
        create(node, topic, name="second")
    wait_delivered(node)
    assert deltrie("backup", tmp_path / "backup", "--at", node.address).returncode == 0
    node.sql("DROP SINK s")
    with pytest.raises(psycopg.errors.ObjectInUse):
        create(node, topic, UPSERT)
    create(node, topic, f"{UPSERT}, replace = true")
    node.sql("UPDATE t SET v = 'new'")
    wait_delivered(node)
    restored = start_cluster("restored", workers=1)[0]
    assert deltrie("restore", tmp_path / "backup", "--at", restored.address).returncode == 0
    restored.sql("ALTER SINK s RESUME")
    eventually(lambda: "another sink" in failure(restored))
    assert upserted(node, topic) == [(1, "new")]


def test_a_message_of_any_size_is_delivered_if_the_topic_takes_it(start_cluster, kafka):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "2GiB"])[0]
    topic = kafka.topic(config={"max.message.bytes": "100000000"})
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)")
    create(node, topic, ", envelope = 'debezium'")
    node.sql("INSERT INTO t VALUES (1, 0, %s)", ["x" * 17_000_000])
    node.sql("UPDATE t SET n = 1")
    node.sql("INSERT INTO t VALUES (2, 0, '')")
    wait_delivered(node)
    assert [(it["op"], len(it["after"]["body"])) for it in topic.values()] == [("c", 17e6), ("u", 17e6), ("c", 0)]


def test_what_its_backlog_rests_on_is_dropped_only_once_it_has_caught_up(node, kafka):
    topic = kafka.topic()
    node.sql("CREATE TABLE old (id INT); CREATE TABLE new (id INT); CREATE MATERIALIZED VIEW t AS SELECT * FROM old")
    create(node, topic)
    wait_delivered(node)
    replace = "CREATE OR REPLACE MATERIALIZED VIEW t AS SELECT * FROM new"
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="sink s"):
        node.sql(f"{replace}; DROP TABLE old")
    with paused(node):
        node.sql("INSERT INTO old VALUES (1)")
        node.sql(replace)
        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="sink s"):
            node.sql("DROP TABLE old")
    wait_delivered(node)
    node.sql("DROP TABLE old")
    node.sql("INSERT INTO new VALUES (2)")
    wait_delivered(node)
    assert [(change["row"]["id"], change["diff"]) for change in topic.values()] == [(1, 1), (1, -1), (2, 1)]


def test_what_the_brokers_would_never_take_is_refused(node, kafka):
    node.sql("CREATE TABLE t (id INT)")
    with pytest.raises(psycopg.Error, match="needs the option key"):
        create(node, kafka.topic(config={"cleanup.policy": "compact"}), ", envelope = 'append'")
    with pytest.raises(psycopg.Error, match="timeout is larger"):
        create(node, kafka.topic(), ", transaction_seconds = 3600")


def test_its_batches_fit_the_topic(node, kafka):
    topic = kafka.topic(config={"max.message.bytes": "10000"})
    node.sql("CREATE TABLE t AS SELECT md5(n::TEXT) FROM generate_series(1, 20000) n")
    create(node, topic)
    wait_delivered(node)
    assert len(topic.messages()) == 20_000


class Link:
    """Passes connections on to a port, until it is closed."""

    def __init__(self, port):
        self.sockets = [socket.create_server((HOST, 0))]
        self.port = self.sockets[0].getsockname()[1]
        threading.Thread(target=self.accept, args=[port], daemon=True).start()

    def accept(self, port):
        with contextlib.suppress(OSError):
            while True:
                ends = [self.sockets[0].accept()[0], socket.create_connection((HOST, port))]
                self.sockets += ends
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=self.copy, args=pair, daemon=True).start()

    def copy(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)

    def close(self):
        for end in self.sockets:
            with contextlib.suppress(OSError), end:
                end.shutdown(socket.SHUT_RDWR)


def test_it_repeats_nothing_by_the_word_of_a_deposed_leader_and_its_progress_has_the_datas_copies(node, start_kafka):
    prompt = {"broker.session.timeout.ms": 3000, "broker.heartbeat.interval.ms": 500}
    kafka = start_kafka(3, prompt | {"transaction.state.log.num.partitions": 1})
    deposed = kafka.brokers[0]
    voter, _, port = deposed.settings["controller.quorum.voters"].rpartition(":")
    node.sql("CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t VALUES (0)")
    with contextlib.closing(Link(int(port))) as link:
        deposed.stop()
        deposed.settings["controller.quorum.voters"] = f"{voter}:{link.port}"
        deposed.start()
        # The test asks only the other two. Which one a sink asks is chance, so there are many.
        kafka.settings["bootstrap.servers"] = kafka.address.partition(",")[2]
        kafka.admin = AdminClient(kafka.settings)
        eventually(kafka.is_whole, 120)
        topics = {f"s{number}": kafka.topic(config={"min.insync.replicas": "2"}) for number in range(9)}
        layout = {"replica_assignment": [[0, 1, 2]], "config": {"cleanup.policy": "compact"}}
        led = [NewTopic(topic.progress().name, 1, **layout) for name, topic in topics.items() if name != "s0"]
        for created in kafka.admin.create_topics(led).values():
            created.result(30)
        for name, topic in topics.items():
            create(node, topic, name=name)
        wait_delivered(node, len(topics))
        assert len(kafka.admin.list_topics(timeout=30).topics[topics["s0"].progress().name].partitions[0].replicas) == 3
    eventually(lambda: len(AdminClient(kafka.settings).list_topics(timeout=30).brokers) == 2)
    for n in range(1, 6):
        node.sql("INSERT INTO t VALUES (%s)", [n])
        [(now,)] = node.sql("SELECT current_tick()")
        # One that asks the deposed broker may deliver nothing.
        with contextlib.suppress(AssertionError):
            eventually(lambda now=now: not node.sql("SELECT name FROM system.sinks WHERE position < %s", [str(now)]), 3)
        with paused(node, topics):
            pass
    sent = [[change["row"]["n"] for change in topic.values()] for topic in topics.values()]
    assert sent == [list(range(len(rows))) for rows in sent] and all(sent)
