"""Writes a backup with Kafka sources that declare nothing, and the folder of their broker, which has their topics' ids.

`DELTRIE_TEST_BINARY` must be 7f0a0307, and the one argument names the archive.
"""

import contextlib
import sys
import tarfile
import tempfile
from pathlib import Path

from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, deltrie, eventually
from harness.kafka import Broker, Topic

# Each source reads the topic of its name. With its columns, its envelope, and a message.
SOURCES = {
    "units": ("id INT PRIMARY KEY, day DATE", "debezium", ('{"id":1}', {"op": "c", "after": {"id": 1, "day": 19782}})),
    "keys": ("id INT PRIMARY KEY, n INT", "upsert", ("Struct{id=1}", {"id": 1, "n": 1})),
    "grown": ("id INT PRIMARY KEY, n INT", "upsert", ("1", {"id": 1, "n": 1})),
    "counts": ("id INT, took INTERVAL", "none", {"id": 1, "took": 5}),
    "plain": ("id INT PRIMARY KEY, n INT", "upsert", ("1", {"id": 1, "n": 1})),
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, contextlib.closing(Broker(Path(scratch) / "broker")) as broker:
        admin = AdminClient(broker.settings)
        cluster = Cluster(Path(scratch) / "cluster", nodes=1, flags=["--copies", 1])
        try:
            node = cluster.wait_ready()[0]
            for name, (columns, envelope, message) in SOURCES.items():
                admin.create_topics([NewTopic(name, 1, config={"retention.ms": "-1"})])[name].result(30)
                topic = Topic(broker, name)
                topic.send(message)
                options = f"{topic.options}, envelope = '{envelope}', on_error = 'skip'"
                node.sql(f"CREATE SOURCE {name} ({columns}) FROM KAFKA ({options})")
                node.sql(f"CREATE MATERIALIZED VIEW {name}_count AS SELECT count(*) FROM {name}")
                eventually(lambda name=name: node.sql(f"SELECT * FROM {name}"))
            deltrie("backup", f"{scratch}/backup", "--at", node.address).check_returncode()
        finally:
            cluster.stop()
        broker.stop()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(f"{scratch}/backup", "backup")
            archive.add(broker.server.data, "data", filter=lambda it: None if it.name.endswith("index") else it)
