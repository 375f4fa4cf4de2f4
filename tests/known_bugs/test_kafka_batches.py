"""The known issue of Kafka sources. Nothing is lost in it."""

import json

import confluent_kafka
from harness import eventually
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_one_batch_that_compresses_well_is_read_within_a_nodes_memory(start_cluster, broker):
    topic, most_bytes = broker.topic(), 500_000_000
    settings = {
        "compression.type": "zstd",
        "linger.ms": 60_000,
        "batch.size": most_bytes,
        "message.max.bytes": most_bytes,
    }
    producer, message = confluent_kafka.Producer(broker.settings | settings), json.dumps({"pad": "x" * 1_000_000})
    for _ in range(350):
        producer.produce(topic.name, message, partition=0)
    assert producer.flush(60) == 0
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "320MiB"])[0]
    node.sql(f"CREATE SOURCE s (n INT) FROM KAFKA ({topic.options})")
    eventually(
        lambda: node.peak_memory_bytes() > 320 << 20 or node.sql("SELECT position FROM system.sources") == [("0:350",)]
    )
    if node.peak_memory_bytes() > 320 << 20:
        raise KnownIssue
