"""A sink goes on past messages that its brokers have given up."""

import contextlib

import pytest
from confluent_kafka.admin import NewTopic
from harness import eventually
from harness.kafka import Topic
from harness.known import KnownIssue, known_issue


@known_issue
@pytest.mark.timeout(600)
def test_a_sink_notices_that_an_unclean_election_has_cut_its_topic(start_cluster, start_kafka):
    prompt = {"broker.session.timeout.ms": 4000, "broker.heartbeat.interval.ms": 700}
    kafka = start_kafka(3, prompt | {"unclean.leader.election.enable": "true", "transaction.state.log.min.isr": 1})
    topics = [NewTopic("t", 1, replica_assignment=[[0, 1]]), NewTopic("t-progress", 1, replica_assignment=[[2]])]
    for created in kafka.admin.create_topics(topics).values():
        created.result(30)
    topic, (leader, follower, _), node = Topic(kafka, "t"), kafka.brokers, start_cluster(workers=1)[0]

    def is_delivered(id):
        node.sql("INSERT INTO t VALUES (%s)", [id])
        [(now,)] = node.sql("SELECT current_tick()")
        with contextlib.suppress(AssertionError):
            return eventually(lambda: node.sql("SELECT name FROM system.sinks WHERE position >= %s", [str(now)]), 120)

    node.sql("CREATE TABLE t (id INT)")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({topic.options})")
    assert is_delivered(1)
    follower.stop()
    assert is_delivered(2)
    leader.stop()
    follower.start()
    if not is_delivered(3):
        assert node.sql("SELECT name FROM system.sinks WHERE state <> 'running'")
        return
    ids = eventually(lambda: (ids := [change["row"]["id"] for change in topic.values()])[-1:] == [3] and ids)
    if ids == [1, 3]:
        raise KnownIssue
    assert ids == [1, 2, 3]
