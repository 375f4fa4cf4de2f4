"""Writes a backup with a Kafka sink that has noted no number of partitions.

`DELTRIE_TEST_BINARY` must be a4d8d79, and the one argument names the archive.
"""

import contextlib
import sys
import tarfile
import tempfile
from pathlib import Path

from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, deltrie
from harness.kafka import Broker

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, contextlib.closing(Broker(Path(scratch) / "broker")) as broker:
        admin = AdminClient(broker.settings)
        admin.create_topics([NewTopic("old", 3), NewTopic("old-progress", 1)])["old"].result(30)
        cluster = Cluster(Path(scratch) / "cluster", nodes=1, flags=["--copies", 1])
        try:
            node, options = cluster.wait_ready()[0], f"brokers = '{broker.address}', topic = 'old', envelope = 'upsert'"
            node.sql("CREATE TABLE t (id NUMERIC PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 40)")
            node.sql(f"CREATE SINK s FROM t INTO KAFKA ({options})")
            deltrie("backup", f"{scratch}/backup", "--at", node.address).check_returncode()
        finally:
            cluster.stop()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(f"{scratch}/backup", "backup")
