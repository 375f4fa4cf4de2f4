"""After an unclean election, a sink stops if its topic has lost something, and otherwise goes on."""

import pytest
from confluent_kafka.admin import NewTopic
from harness import eventually
from harness.kafka import Topic

pytestmark = pytest.mark.slow

COMPACTED = {
    "cleanup.policy": "compact",
    "delete.retention.ms": "100",
    "segment.ms": "100",
    "min.cleanable.dirty.ratio": "0.01",
}


@pytest.mark.timeout(600)
def test_a_sink_stops_if_and_only_if_an_unclean_election_has_cut_its_topic(start_cluster, start_kafka):
    kafka = start_kafka(3, {"unclean.leader.election.enable": "true", "transaction.state.log.min.isr": 1})
    (leader, follower, _), node = kafka.brokers, start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    cut, whole = ["busy", "idle", "refilled", "marked"], ["spared", "compacted"]
    topics = {name: Topic(kafka, name) for name in cut + whole}

    def error_of(name):
        """Waits until the sink has delivered all, or has stopped."""
        [(now,)] = node.sql("SELECT current_tick()")
        query = "SELECT error FROM system.sinks WHERE name = %s AND (state = 'stopped' OR state = 'running' AND position >= %s)"
        return eventually(lambda: node.sql(query, [name, str(now)]), 120)[0][0]

    def write(names, statement):
        for name in names:
            node.sql(statement.format(name))
        assert not any(map(error_of, names))

    def is_compacted():
        topics["compacted"].send(("another's", {}))
        return all(message.key() == b"another's" for message in topics["compacted"].messages())

    for name, topic in topics.items():
        data = NewTopic(name, 1, replica_assignment=[[0, 1]], config=COMPACTED if name == "compacted" else {})
        for created in kafka.admin.create_topics([data, NewTopic(f"{name}-progress", 1, replica_assignment=[[2]])]).values():
            created.result(30)
        node.sql(f"CREATE TABLE t_{name} (id INT PRIMARY KEY)")
        node.sql(f"CREATE SINK {name} FROM t_{name} INTO KAFKA ({topic.options}, envelope = 'upsert')")
    write(topics, "INSERT INTO t_{} VALUES (1)")
    write(["compacted"], "DELETE FROM t_{}")
    eventually(is_compacted, what="compaction")
    follower.stop()
    write(cut, "INSERT INTO t_{} VALUES (2), (3)")
    for name in "refilled", "marked", "compacted":
        node.sql(f"ALTER SINK {name} PAUSE")
    leader.stop()
    follower.start()

    # Where the last row stood, there comes another's message, or the mark of another's commit.
    topics["refilled"].send(*[{}] * 9)
    producer = topics["marked"].producer(transactional=True)
    for _ in range(3):
        producer.begin_transaction()
        producer.produce("marked", "{}")
        producer.commit_transaction(120)
    eventually(is_compacted, what="compaction")
    for name in "refilled", "marked", "compacted":
        node.sql(f"ALTER SINK {name} RESUME")
    node.sql("INSERT INTO t_busy SELECT generate_series(4, 9)")
    assert [name for name in cut if "has lost messages" not in (error_of(name) or "")] == []
    assert topics["busy"].values() == [{"id": 1}]
    write(whole, "INSERT INTO t_{} VALUES (4)")
    assert topics["spared"].values() == [{"id": 1}, {"id": 4}]
