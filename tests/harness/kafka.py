"""A Kafka broker for tests, and a stand-in for a schema registry.

Tests start `noida-db`, unless DELTRIE_TEST_KAFKA has the address of a broker to use. Those that stop theirs always do.
"""

import contextlib
import http.server
import io
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import uuid
from pathlib import Path

import confluent_kafka
import fastavro
import pytest
from confluent_kafka import KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic

from .cluster import HOST, Ports, eventually

GIVEN = os.environ.get("DELTRIE_TEST_KAFKA")


class Broker:
    def __init__(self, dir, address=None, host=HOST):
        self.dir, self.address, self.host, self.process = dir, address, host, None
        if not address:
            self.ports = Ports(1)
            self.address = f"{host}:{self.ports.first}"
            self.start()
        self.settings = {"bootstrap.servers": self.address, "log_level": 0}

    def start(self):
        program = Path(sys.executable).with_name("noida-db")
        flags = ["--only", "kafka", "--host", self.host, "--kafka-port", self.ports.first, "--data-dir", self.dir]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.process = subprocess.Popen([program, "start", *map(str, flags)], start_new_session=True, **quiet)
        eventually(self._answers, what="the broker")

    def _answers(self):
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.ports.first)) == 0

    def _signal(self, number):
        # The program is a wrapper around the broker.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)

    def pause(self):
        self._signal(signal.SIGSTOP)

    def resume(self):
        self._signal(signal.SIGCONT)

    def stop(self):
        """It saves its messages, which it would lose if it were killed."""
        self._signal(signal.SIGINT)
        self.process.wait()
        eventually(self._has_ended, what="the broker's end")

    def _has_ended(self):
        states = subprocess.run(["ps", "-o", "state=", "-g", str(self.process.pid)], capture_output=True, check=False)
        return not states.stdout.replace(b"Z", b"").strip()

    def close(self):
        if self.process:
            self._signal(signal.SIGKILL)
            self.process.wait()
            self.ports.close()

    def topic(self, partitions=1):
        """Creates a topic with a new name. It keeps its messages, however old their times are."""
        name = f"test-{uuid.uuid4().hex[:12]}"
        admin = AdminClient(self.settings)
        admin.create_topics([NewTopic(name, partitions, config={"retention.ms": "-1"})])[name].result(30)
        return Topic(self, name, partitions)


class MockCluster:
    """The three brokers that librdkafka has for its own tests. They create topics on demand, and keep few messages."""

    def __init__(self):
        self.client = confluent_kafka.Producer({"test.mock.num.brokers": 3, "log_level": 0})
        self.address = ",".join(f"{it.host}:{it.port}" for it in self.client.list_topics(timeout=30).brokers.values())
        self.settings = {"bootstrap.servers": self.address, "log_level": 0}

    def topic(self, name):
        topic = Topic(self, name, len(self.client.list_topics(name, timeout=30).topics[name].partitions))
        # They give the marks that end transactions no checksum.
        topic.options += ", check_crcs = 'false'"
        return topic


class Topic:
    def __init__(self, broker, name, partitions=1):
        self.broker, self.name, self.partitions = broker, name, partitions
        self.options = f"brokers = '{broker.address}', topic = '{name}'"

    def progress(self):
        return Topic(self.broker, f"{self.name}-progress")

    def grow(self, partitions):
        admin = AdminClient(self.broker.settings)
        admin.create_partitions([NewPartitions(self.name, partitions)])[self.name].result(30)
        self.partitions = partitions

    def delete_before(self, offset, partition=0):
        admin = AdminClient(self.broker.settings)
        for deletion in admin.delete_records([TopicPartition(self.name, partition, offset)]).values():
            deletion.result(30)

    def producer(self, transactional=False):
        settings = {"transactional.id": uuid.uuid4().hex} if transactional else {"enable.idempotence": True}
        producer = confluent_kafka.Producer(self.broker.settings | settings)
        if transactional:
            producer.init_transactions(30)
        return producer

    def send(self, *messages, partition=0, **more):
        """Each is a value, or a key and a value. What is not bytes, text or None is sent as JSON."""
        producer = self.producer()
        for message in messages:
            parts = message if isinstance(message, tuple) else (None, message)
            key, value = (it if isinstance(it, bytes | str | None) else json.dumps(it) for it in parts)
            producer.produce(self.name, value, key, partition=partition, **more)
        assert producer.flush(60) == 0

    def messages(self):
        """Every committed message so far. Each partition is read in one fetch, which `noida-db` needs after an abort."""
        settings = {"group.id": "test", "enable.auto.commit": False, "enable.partition.eof": True}
        settings |= {"fetch.message.max.bytes": 90_000_000, "fetch.max.bytes": 90_000_000, "fetch.wait.max.ms": 10}
        with contextlib.closing(confluent_kafka.Consumer(self.broker.settings | settings)) as consumer:
            start = confluent_kafka.OFFSET_BEGINNING
            consumer.assign([TopicPartition(self.name, partition, start) for partition in range(self.partitions)])
            messages, ended = [], set()
            while len(ended) < self.partitions:
                message = consumer.poll(30)
                assert message is not None, "the broker does not answer"
                if message.error():
                    assert message.error().code() == KafkaError._PARTITION_EOF, message.error()
                    ended.add(message.partition())
                elif message.partition() not in ended:
                    messages.append(message)
            return messages

    def values(self):
        return [message.value() and json.loads(message.value()) for message in self.messages()]


class Registry(http.server.ThreadingHTTPServer):
    """Answers the one request that a reader of Avro makes, unless it `is_down`."""

    def __init__(self):
        super().__init__((HOST, 0), RegistryHandler)
        self.schemas, self.is_down = [], False
        self.url = f"http://{HOST}:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def encode(self, schema, value):
        if schema not in self.schemas:
            self.schemas.append(schema)
        body = io.BytesIO()
        fastavro.schemaless_writer(body, schema, value)
        return b"\0" + (self.schemas.index(schema) + 1).to_bytes(4, "big") + body.getvalue()

    def close(self):
        self.shutdown()
        self.server_close()


class RegistryHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        number = int(self.path.rpartition("/")[2])
        if self.server.is_down:
            status, answer = 500, {"error_code": 50001}
        elif not self.path.startswith("/schemas/ids/"):
            status, answer = 404, {"error_code": 404, "message": "HTTP 404 Not Found"}
        elif 1 <= number <= len(self.server.schemas):
            status, answer = 200, {"schema": json.dumps(self.server.schemas[number - 1])}
        else:
            status, answer = 404, {"error_code": 40403, "message": "Schema not found"}
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def broker(tmp_path):
    with contextlib.closing(Broker(tmp_path / "broker", GIVEN)) as started:
        yield started


@pytest.fixture
def own_broker(tmp_path):
    """One that the test may stop."""
    with contextlib.closing(Broker(tmp_path / "broker")) as started:
        yield started
