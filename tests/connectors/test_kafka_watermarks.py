"""A Kafka source's watermark passes no message that is yet to be read."""

import contextlib
import threading

from harness import eventually
from harness.kafka import Registry, RegistryHandler
from harness.kafka_messages import record
from harness.sinks import now

COLUMNS = "id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes'"
COUNTS = "SELECT count(*) FROM TUMBLE(scans, at, INTERVAL '5 minutes') GROUP BY window_start EMIT ON WINDOW CLOSE"
# A watermark that did not wait would have risen by then.
HELD_UP_MS = 5000


def test_a_watermark_waits_for_a_partition_whose_registry_is_slow(start_cluster, broker, monkeypatch):
    node, topic = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0], broker.topic(2)
    old, new = record(id="int", at="string"), record(id="int", at="string", more="int")
    with contextlib.closing(Registry()) as registry:
        node.sql(f"CREATE SOURCE scans ({COLUMNS}) FROM KAFKA ({topic.options}, format = 'avro', registry = '{registry.url}')")
        node.sql(f"CREATE MATERIALIZED VIEW counts AS {COUNTS}")
        for partition in 0, 1:
            topic.send(registry.encode(old, {"id": 0, "at": "2024-05-01 00:00Z"}), partition=partition)
        eventually(lambda: node.sql("SELECT count(*) FROM scans") == [(2,)])
        eventually(lambda: node.sql("SELECT name FROM system.watermarks WHERE watermark IS NOT NULL"))
        may_answer, answer = threading.Event(), RegistryHandler.do_GET
        monkeypatch.setattr(RegistryHandler, "do_GET", lambda request: may_answer.wait(60) and answer(request))
        topic.send(registry.encode(new, {"id": 1, "at": "2024-05-01 00:01Z", "more": 1}), partition=1)
        topic.send(registry.encode(old, {"id": 2, "at": "2024-05-01 01:00Z"}), partition=0)
        sent = now(node)
        eventually(lambda: node.sql("TABLE counts") or now(node) > sent + HELD_UP_MS)
        may_answer.set()
        assert eventually(lambda: node.sql("TABLE counts")) == [(3,)]
