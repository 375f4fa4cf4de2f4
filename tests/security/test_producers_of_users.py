"""Without credentials, a client that names a user is at first the administrator. Its producer must not forget its number."""

import base64

import pyarrow as pa
import pytest
from harness import Producer
from pyarrow import flight

DEPOT = flight.FlightCallOptions(headers=[(b"authorization", b"Basic " + base64.b64encode(b"depot:word"))])


def test_a_batch_is_not_applied_again_once_its_producers_user_exists(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]

    def send(name, id):
        with Producer(node, "scans", name, DEPOT) as producer:
            producer.write(1, {"id": [id]})

    node.sql("CREATE TABLE scans (id BIGINT)")
    send("depot-17", 7)
    node.sql("CREATE USER depot PASSWORD 'word'; GRANT WRITE TO depot")
    with pytest.raises(pa.ArrowException, match="has saved its batches as"):
        send("depot-17", 7)
    with pytest.raises(pa.ArrowException, match="has saved its batches as"):
        list(node.flight().do_action(("producer", b'{"producer": "depot-17"}'), DEPOT))
    send("depot-18", 8)
    assert node.sql("SELECT * FROM scans ORDER BY id") == [(7,), (8,)]
