"""A Kafka source of 7f0a0307 keeps its rows, views and place, and skips nothing for want of a declaration."""

import shutil
import tarfile
from pathlib import Path

import pytest
from harness import deltrie, eventually
from harness.kafka import Topic

pytestmark = pytest.mark.slow

SAMPLE = Path(__file__).parents[1] / "samples" / "kafka-source.tar.xz"
# For each source, its next message, and what that needs.
NEXT = {
    "units": (('{"id":2}', {"op": "c", "after": {"id": 2, "day": 19783}}), "encodings", "'day days'"),
    "keys": (("Struct{id=2}", {"id": 2, "n": 2}), "message_key", "'other'"),
    "grown": (("2", {"id": 2, "n": 2}), "partitions", "2"),
    "counts": ({"id": 2, "took": 6}, "encodings", "'took seconds'"),
    "plain": (("2", {"id": 2, "n": 2}), None, None),
}


def test_a_saved_source_goes_on_once_it_is_told_what_its_messages_do_not_say(start_cluster, own_broker, tmp_path):
    with tarfile.open(SAMPLE) as archive:
        archive.extractall(tmp_path / "sample", filter="data")
    own_broker.server.kill()
    shutil.rmtree(own_broker.server.data)
    shutil.move(tmp_path / "sample/data", own_broker.server.data)
    own_broker.start()
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    deltrie("restore", tmp_path / "sample/backup", "--at", node.address).check_returncode()
    Topic(own_broker, "grown").grow(2)

    def go_on(name):
        Topic(own_broker, name).send(NEXT[name][0])
        node.sql(f"ALTER SOURCE {name} SET (brokers = '{own_broker.address}'); ALTER SOURCE {name} RESUME")
        if option := NEXT[name][1]:
            stopped = f"SELECT error FROM system.sources WHERE name = '{name}' AND state = 'stopped'"
            assert f"SET ({option} = " in eventually(lambda: node.sql(stopped))[0][0]
            assert node.sql(f"SELECT id FROM {name}") == [(1,)]
            node.sql(f"ALTER SOURCE {name} SET ({option} = {NEXT[name][2]}); ALTER SOURCE {name} RESUME")
        eventually(lambda: node.sql(f"SELECT * FROM {name}_count") == [(2,)])

    for name in NEXT:
        go_on(name)
    assert node.sql("SELECT day::TEXT FROM units ORDER BY id") == [("2024-02-29",), ("2024-03-01",)]
    assert node.sql("SELECT took::TEXT FROM counts ORDER BY id") == [("00:00:05",), ("00:00:06",)]
    assert node.sql("SELECT * FROM system.rejected_records") == []
