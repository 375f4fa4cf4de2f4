"""A Kafka broker for tests, and a stand-in for a schema registry.

Tests start Apache Kafka, unless DELTRIE_TEST_KAFKA has the address of a broker to use. Those that stop theirs always do.
"""

import contextlib
import http.server
import io
import json
import os
import threading
import uuid

import confluent_kafka
import fastavro
import pytest
from confluent_kafka import KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic

from .cluster import HOST, Ports, eventually
from .kafka_server import PROMPT, Server

GIVEN = os.environ.get("DELTRIE_TEST_KAFKA")


class Broker:
    """One that is its own controller, unless it is at a given `address`. The last of its three ports is spare."""

    def __init__(self, dir, address=None, host=HOST):
        self.server = None
        if not address:
            self.ports = Ports(3)
            address, controller = (f"{host}:{self.ports.first + n}" for n in range(2))
            settings = {
                "node.id": 0,
                "process.roles": "broker,controller",
                "listeners": f"PLAINTEXT://{address},CONTROLLER://{controller}",
                "controller.quorum.voters": f"0@{controller}",
                "controller.listener.names": "CONTROLLER",
                "transaction.state.log.min.isr": 1,
            }
            for internal in "offsets.topic", "transaction.state.log":
                settings |= {f"{internal}.replication.factor": 1, f"{internal}.num.partitions": 1}
            self.server = Server(dir, uuid.uuid4().hex[:21] + "A", PROMPT | settings)
        self.address, self.settings = address, {"bootstrap.servers": address, "log_level": 0}
        if self.server:
            with contextlib.ExitStack() as on_failure:
                on_failure.callback(self.close)
                self.start()
                on_failure.pop_all()

    def start(self):
        self.server.start()
        eventually(self._answers, 120, "the broker")

    def _answers(self):
        with contextlib.suppress(confluent_kafka.KafkaException):
            return AdminClient(self.settings).list_topics(timeout=1).brokers

    def pause(self):
        self.server.pause()

    def resume(self):
        self.server.resume()

    def stop(self):
        self.server.stop()

    def close(self):
        if self.server:
            self.server.kill()
            self.ports.close()

    def topic(self, partitions=1, config=None):
        """Creates a topic with a new name. It keeps its messages, however old their times are."""
        name = f"test-{uuid.uuid4().hex[:12]}"
        admin = AdminClient(self.settings)
        config = {"retention.ms": "-1"} | (config or {})
        admin.create_topics([NewTopic(name, partitions, config=config)])[name].result(30)
        eventually(lambda: name in admin.list_topics(timeout=30).topics, what="the topic")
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
        """Every committed message so far."""
        settings = {"group.id": "test", "enable.auto.commit": False, "enable.partition.eof": True}
        settings |= {"fetch.wait.max.ms": 10}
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
    """Answers the requests that a reader of Avro makes, unless it `is_down`. `subjects` has each one's latest schema."""

    def __init__(self):
        super().__init__((HOST, 0), RegistryHandler)
        self.schemas, self.subjects, self.is_down = [], {}, False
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
        *_, subject, _, last = self.path.split("/")
        number = 0 if last == "latest" else int(last)
        if self.server.is_down:
            status, answer = 500, {"error_code": 50001}
        elif self.path.startswith("/subjects/"):
            schema = self.server.subjects.get(subject)
            status, answer = (200, {"schema": json.dumps(schema)}) if schema else (404, {"error_code": 40401})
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


@pytest.fixture(scope="module")
def broker(tmp_path_factory):
    with contextlib.closing(Broker(tmp_path_factory.mktemp("kafka") / "broker", GIVEN)) as started:
        yield started


@pytest.fixture
def own_broker(tmp_path):
    """One that the test may stop."""
    with contextlib.closing(Broker(tmp_path / "broker")) as started:
        yield started
