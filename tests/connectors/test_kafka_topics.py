"""Whatever happens to its topic or to Apache Kafka's brokers, a source skips nothing in silence."""

import contextlib
import json
import os
import threading
import time

import confluent_kafka
import psycopg
import pytest
from confluent_kafka import ElectionType, TopicPartition
from confluent_kafka.admin import AclBinding, AdminClient, NewTopic
from harness import ROOT, deltrie, eventually
from harness.apache_kafka import ApacheKafka
from harness.kafka import Topic
from harness.kafka_link import Link, UnevenLink

pytestmark = pytest.mark.slow


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


@pytest.fixture
def closing():
    with contextlib.ExitStack() as stack:
        yield lambda it: stack.enter_context(contextlib.closing(it))


def numbers(node, source="s"):
    return [n for (n,) in node.sql(f"SELECT n FROM {source} ORDER BY n")]


def send(topic, ns):
    topic.send(*({"n": n} for n in ns))


def follow(node, topic, ns, source="s"):
    send(topic, ns)
    node.sql(f"CREATE SOURCE {source} (n INT) FROM KAFKA ({topic.options})")
    eventually(lambda: numbers(node, source) == list(ns))


def error_before(node, last, source="s"):
    """Waits until the source has the number `last`, or has stopped. Gives its error, or an empty text."""

    def outcome():
        stops = node.sql("SELECT error FROM system.sources WHERE name = %s AND state = 'stopped'", [source])
        return stops or node.sql(f"SELECT '' FROM {source} WHERE n = {last}")

    return eventually(outcome)[0][0]


def pause(node, source="s"):
    node.sql(f"ALTER SOURCE {source} PAUSE")
    # Its task must have ended, with all that it has fetched.
    eventually(lambda: not node.sql("SELECT position FROM system.sources WHERE name = %s", [source])[0][0])


def placed(kafka, replicas, name="t"):
    """A topic of one partition on these brokers, which the first of them leads."""
    kafka.admin.create_topics([NewTopic(name, 1, replica_assignment=[replicas])])[name].result(30)
    eventually(lambda: name in kafka.admin.list_topics(timeout=30).topics)
    return Topic(kafka, name)


def wait_for_leader(address, id):
    admin = AdminClient({"bootstrap.servers": address, "log_level": 0})
    eventually(lambda: admin.list_topics(timeout=60).topics["t"].partitions[0].leader == id)


def behind(link, closing, folder, brokers=1):
    """Kafka, and a link of this class through which its first broker is reached."""
    kafka = closing(ApacheKafka(folder / "kafka", brokers, {"auto.leader.rebalance.enable": "false"}))
    link = closing(link(kafka.ports.first))
    kafka.brokers[0].settings["advertised.listeners"] = f"PLAINTEXT://{link.address}"
    kafka.start()
    return kafka, link


def test_a_source_stops_if_its_topic_is_created_again_whether_or_not_that_has_grown(node, start_kafka):
    kafka = start_kafka()
    topics = {source: placed(kafka, [0], source) for source in ["shorter", "longer", "paused"]}
    # The old topics' leaders get a later epoch than the new ones', whose news the client then ignores.
    kafka.brokers[0].stop()
    kafka.brokers[0].start()
    eventually(kafka.is_whole)
    for source, topic in topics.items():
        follow(node, topic, range(3), source)
    pause(node, "paused")
    for source in topics:
        kafka.admin.delete_topics([source])[source].result(30)
        eventually(lambda gone=source: gone not in kafka.admin.list_topics(timeout=30).topics)
        send(placed(kafka, [0], source), range(19 if source == "shorter" else 10, 20))
    node.sql("ALTER SOURCE paused RESUME")
    for source in reversed(topics):
        assert "created again" in error_before(node, 19, source)
        assert numbers(node, source) == [0, 1, 2]


def test_a_source_cannot_be_pointed_at_another_kafka_cluster(node, broker, start_kafka):
    topic, other = broker.topic(), start_kafka()
    follow(node, topic, range(3))
    send(placed(other, [0], topic.name), range(2, 9))
    with pytest.raises(psycopg.Error, match="another Kafka cluster"):
        node.sql(f"ALTER SOURCE s SET (brokers = '{other.address}')")
    node.sql(f"ALTER SOURCE s SET (brokers = '{broker.address},{broker.address}')")


def test_messages_that_are_deleted_before_a_sources_first_read_are_a_gap(node, broker):
    topic = broker.topic()
    with node.connect() as connection:
        connection.execute(f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options})")
        connection.execute("ALTER SOURCE s PAUSE")
    pause(node)
    send(topic, range(3))
    topic.delete_before(2)
    node.sql("ALTER SOURCE s RESUME")
    assert "offsets 0 to 1" in error_before(node, 2)


def test_a_source_stops_if_compaction_may_have_removed_a_deletion_that_it_needs(node, broker):
    config = {"cleanup.policy": "compact", "delete.retention.ms": "1000", "segment.ms": "100"}
    topic = broker.topic(config=config | {"min.cleanable.dirty.ratio": "0.01"})
    create = f"CREATE SOURCE {{}} (n INT PRIMARY KEY) FROM KAFKA ({topic.options}, envelope = 'upsert')".format
    topic.send(("1", {}), ("2", {}))
    node.sql(create("s"))
    eventually(lambda: numbers(node) == [1, 2])
    pause(node)
    topic.send(("2", None))

    def is_compacted():
        topic.send(("3", {}))
        return all(message.key() != b"2" for message in topic.messages())

    eventually(is_compacted, what="compaction")
    node.sql("ALTER SOURCE s RESUME")
    assert "delete.retention.ms" in error_before(node, 3)
    node.sql(create("fresh"))
    assert (error_before(node, 3, "fresh"), numbers(node, "fresh")) == ("", [1, 3])
    node.sql("ALTER SOURCE s SET (on_gap = 'skip')")
    node.sql("ALTER SOURCE s RESUME")
    assert error_before(node, 3) == ""
    assert ("0:2",) in node.sql("SELECT position FROM system.rejected_records")


def test_a_source_stops_after_an_unclean_election_has_replaced_what_it_read(node, start_kafka, start_cluster, tmp_path):
    kafka = start_kafka(2, {"unclean.leader.election.enable": "true"})
    topic, (first, second) = placed(kafka, [0, 1]), kafka.brokers

    def read_up_to(last, *sources):
        for source in sources:
            node.sql(f"CREATE SOURCE {source} (n INT) FROM KAFKA ({topic.options})")
            assert error_before(node, last, source) == ""
            if source != "running":
                pause(node, source)

    def check(node, early, late):
        for source in early, late:
            node.sql(f"ALTER SOURCE {source} RESUME")
        assert (error_before(node, 19, early), numbers(node, early)) == ("", [0, 1, 2, *range(10, 20)])
        assert "Drop the source" in error_before(node, 19, late)
        assert numbers(node, late) == list(range(6))

    send(topic, range(3))
    read_up_to(2, "early", "early_too")
    second.stop()
    send(topic, range(3, 6))
    read_up_to(5, "late", "running")
    assert deltrie("backup", tmp_path / "backup", "--at", node.address).returncode == 0
    first.stop()
    second.start()
    wait_for_leader(kafka.address, 1)
    send(topic, range(10, 20))
    check(node, "early", "late")
    assert "Drop the source" in error_before(node, 19, "running")
    restored = start_cluster("restored", nodes=1, workers=1, flags=["--copies", 1])[0]
    assert deltrie("restore", tmp_path / "backup", "--at", restored.address).returncode == 0
    check(restored, "early", "late")
    # The last message that it has read is then gone.
    topic.delete_before(3)
    check(node, "early_too", "running")


def test_a_change_of_leader_as_a_partition_is_opened_skips_none_of_it(node, closing, tmp_path):
    kafka, link = behind(UnevenLink, closing, tmp_path, brokers=2)
    topic = placed(kafka, [1, 0])
    send(topic, range(100))
    kafka.brokers[1].stop()
    kafka.brokers[1].start()
    eventually(kafka.is_whole)
    wait_for_leader(link.address, 0)

    def move_away():
        kafka.admin.elect_leaders(ElectionType.PREFERRED, [TopicPartition("t", 0)]).result(30)
        wait_for_leader(link.address, 1)
        time.sleep(0.5)

    def move_back():
        kafka.brokers[1].process.terminate()
        wait_for_leader(link.address, 0)
        time.sleep(0.5)

    # The library errs only if it takes both answers before its caller wakes. On one core, a batch thread waits its turn.
    for thread in map(int, os.listdir(f"/proc/{node.process.pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, {max(os.sched_getaffinity(0))})
            os.sched_setscheduler(thread, os.SCHED_BATCH, os.sched_param(0))
    # The first such request is that of CREATE's check.
    link.nth, link.before, link.after = 2, move_away, move_back
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA (brokers = '{link.address}', topic = 't')")
    eventually(lambda: link.has_delayed and node.sql("SELECT 1 FROM system.sources WHERE position = '0:100'"))
    assert numbers(node) == list(range(100))


def test_a_backlog_begins_to_arrive_over_a_slow_link(node, closing, tmp_path):
    kafka, link = behind(Link, closing, tmp_path)
    topic = kafka.topic(12)
    for partition in range(12):
        topic.send(*({"n": n, "pad": "x" * 1000} for n in range(1000)), partition=partition)
    link.rate = 400_000
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA (brokers = '{link.address}', topic = '{topic.name}')")
    eventually(lambda: len(numbers(node)) > 2000)


def test_a_source_that_an_open_transaction_holds_back_shows_its_lag(node, broker):
    topic = broker.topic()
    follow(node, topic, [0])
    producer = topic.producer(transactional=True)
    producer.begin_transaction()
    producer.produce(topic.name, json.dumps({"n": -1}))
    assert producer.flush(30) == 0
    send(topic, [1])
    eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE lag_ms > 3000"), 30)
    producer.abort_transaction(30)
    eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE lag_ms = 0"))
    assert numbers(node) == [0, 1]


def test_create_source_needs_the_right_to_read_the_topic_and_no_other(node, start_kafka):
    authorizer = "org.apache.kafka.metadata.authorizer.StandardAuthorizer"
    kafka = start_kafka(settings={"authorizer.class.name": authorizer, "allow.everyone.if.no.acl.found": "true"})
    for action in "write", "read":
        right = AclBinding("topic", action, "literal", "User:ANONYMOUS", "*", action, "allow")
        kafka.admin.create_acls([right])[right].result(30)
    create = "CREATE SOURCE s (n INT PRIMARY KEY) FROM KAFKA ({}, envelope = 'upsert')".format
    with pytest.raises(psycopg.Error, match="authorization failed"):
        node.sql(create(placed(kafka, [0], "write").options))
    node.sql(create(placed(kafka, [0], "read").options))
    eventually(lambda: node.sql("SELECT state, position FROM system.sources") == [("running", "0:0")])


def test_a_source_that_may_not_see_how_long_deletions_are_kept_is_told_or_stops_at_a_missing_offset(node, start_kafka):
    authorizer = "org.apache.kafka.metadata.authorizer.StandardAuthorizer"
    kafka = start_kafka(settings={"authorizer.class.name": authorizer, "allow.everyone.if.no.acl.found": "true"})
    topic = placed(kafka, [0], "hidden")
    for action in "write", "read":
        right = AclBinding("topic", "hidden", "literal", "User:ANONYMOUS", "*", action, "allow")
        kafka.admin.create_acls([right])[right].result(30)
    node.sql(f"CREATE SOURCE s (n INT PRIMARY KEY) FROM KAFKA ({topic.options}, envelope = 'upsert')")
    topic.send(("1", {}))
    eventually(lambda: numbers(node) == [1])
    # The mark that ends it takes an offset, as a deletion that was compacted away would.
    producer = topic.producer(transactional=True)
    producer.begin_transaction()
    producer.produce(topic.name, "{}", "2")
    producer.commit_transaction(30)
    topic.send(("3", {}))
    assert "delete_retention_ms" in error_before(node, 4)
    node.sql("ALTER SOURCE s SET (delete_retention_ms = 86400000); ALTER SOURCE s RESUME")
    eventually(lambda: numbers(node) == [1, 2, 3])


def test_create_sink_needs_the_right_to_read_its_topic(node, start_kafka):
    authorizer = "org.apache.kafka.metadata.authorizer.StandardAuthorizer"
    kafka = start_kafka(settings={"authorizer.class.name": authorizer, "allow.everyone.if.no.acl.found": "true"})
    topic = kafka.topic()

    def create_with(action):
        right = AclBinding("topic", topic.name, "literal", "User:ANONYMOUS", "*", action, "allow")
        kafka.admin.create_acls([right])[right].result(30)
        node.sql(f"CREATE SINK out FROM written INTO KAFKA ({topic.options})")

    node.sql("CREATE TABLE written (n INT)")
    with pytest.raises(psycopg.Error, match="right to read"):
        create_with("write")
    create_with("read")
    node.sql("DROP SINK out")
    node.sql("DROP TABLE written")


def test_a_backlog_that_compresses_well_is_read_within_a_small_nodes_memory(start_cluster, broker):
    topic, each = broker.topic(partitions=3), 55_000
    _, event = json.loads((ROOT / "tests/debezium/messages.jsonl").read_text().splitlines()[0])
    producer = confluent_kafka.Producer(broker.settings | {"compression.type": "zstd", "linger.ms": 100})
    for partition in range(3):
        for id in range(partition * each, (partition + 1) * each):
            value = event.replace('"after":{"id":1,', f'"after":{{"id":{id},')
            producer.produce(topic.name, value, str(id), partition=partition)
        assert producer.flush(60) == 0
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    node.sql(f"CREATE SOURCE s (id BIGINT PRIMARY KEY) FROM KAFKA ({topic.options}, envelope = 'debezium')")
    eventually(lambda: node.peak_memory_bytes() > 512 << 20 or node.sql("SELECT count(*) FROM s") == [(3 * each,)], 120)
    assert node.peak_memory_bytes() <= 512 << 20


@pytest.mark.parametrize("compression", ["gzip", "lz4", "zstd"])
def test_a_source_stops_at_a_batch_that_would_fill_its_node(start_cluster, broker, compression):
    topic, most_bytes = broker.topic(config={"max.message.bytes": "9000000"}), 500_000_000
    settings = {"linger.ms": 60_000, "batch.size": most_bytes, "message.max.bytes": most_bytes}
    producer = confluent_kafka.Producer(broker.settings | settings | {"compression.type": compression})
    message = json.dumps({"n": 1, "pad": "x" * 1_000_000})
    for count in 25, 350, 1:
        for _ in range(count):
            producer.produce(topic.name, message, partition=0)
        assert producer.flush(60) == 0
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "320MiB"])[0]
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options})")
    has_ended = "SELECT 1 FROM system.sources WHERE position = '0:376' OR state = 'stopped'"
    eventually(lambda: node.peak_memory_bytes() > 320 << 20 or node.sql(has_ended))
    assert node.peak_memory_bytes() <= 320 << 20
    assert "too large to unpack" in error_before(node, 0)
    assert node.sql("SELECT count(*) BETWEEN 1 AND 25 FROM s") == [(True,)]


def test_rows_that_are_far_larger_than_their_messages_are_converted_within_memory(start_cluster, broker):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    topic, line = broker.topic(), "line TEXT GENERATED ALWAYS AS (rpad(n::TEXT, 400000)) STORED"
    topic.send(*[{"id": 1, "n": n} for n in range(2000)])
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, n INT, {line}) FROM KAFKA ({topic.options})")
    eventually(lambda: node.peak_memory_bytes() > 512 << 20 or node.sql("SELECT 1 FROM s WHERE n = 1999"), 120)
    assert node.peak_memory_bytes() <= 512 << 20


def test_a_source_waits_at_a_document_that_would_fill_its_node(start_cluster, broker):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"])[0]
    topic, settings = broker.topic(), {"compression.type": "zstd", "message.max.bytes": 30_000_000}
    producer = confluent_kafka.Producer(broker.settings | settings)
    for count in 100_000, 5_000_000:
        producer.produce(topic.name, '{"body": [' + "[0]," * count + "[0]]}")
    assert producer.flush(60) == 0
    node.sql(f"CREATE SOURCE s (body JSONB) FROM KAFKA ({topic.options}, on_error = 'skip')")
    eventually(lambda: node.sql("SELECT 1 FROM system.sources WHERE error ~ 'more memory' OR position = '0:2'"))
    assert node.peak_memory_bytes() <= 512 << 20
    eventually(lambda: node.sql("SELECT count(*) FROM s") == [(1,)])
    assert node.sql("SELECT * FROM system.rejected_records") == []


def test_each_committed_message_is_read_once_while_brokers_are_killed_and_paused(node, start_kafka):
    kafka = start_kafka(3, {"broker.session.timeout.ms": 4000, "transaction.state.log.num.partitions": 1})
    topic = kafka.topic(3, config={"min.insync.replicas": "2"})
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options})")
    aborting, producer = topic.producer(transactional=True), topic.producer()
    done, sent = threading.Event(), []

    def produce():
        while not done.wait(0.005):
            producer.produce(topic.name, json.dumps({"n": len(sent)}), partition=len(sent) % 3)
            sent.append(len(sent))

    producing = threading.Thread(target=produce)
    producing.start()
    try:
        for fault, repair in ("kill", "start"), ("pause", "resume"):
            aborting.begin_transaction()
            aborting.produce(topic.name, json.dumps({"n": -1}), partition=0)
            assert aborting.flush(60) == 0
            aborting.abort_transaction(60)
            victim = kafka.leader(topic)
            getattr(victim, fault)()
            time.sleep(7)
            getattr(victim, repair)()
            eventually(kafka.is_whole, 120)
    finally:
        done.set()
        producing.join()
    assert producer.flush(120) == 0
    eventually(lambda: len(numbers(node)) >= len(sent))
    assert numbers(node) == sent
