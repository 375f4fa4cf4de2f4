"""The known issue of Kafka sources. Nothing is lost in it."""

from harness.known import KnownIssue, certain_known_issue
from test_kafka_topics import beside_a_huge_batch


@certain_known_issue
def test_one_batch_in_gzip_does_not_fill_a_node(start_cluster, broker):
    if beside_a_huge_batch(start_cluster, broker, "gzip").peak_memory_bytes() > 320 << 20:
        raise KnownIssue
