"""Where a Kafka source leads to a wrong row, and does not stop."""

# ruff: noqa: F811
import contextlib
from decimal import Decimal

import pytest
from harness import eventually
from harness.commands import run
from harness.kafka import Registry, broker  # noqa: F401
from harness.kafka_messages import node, read, record  # noqa: F401
from harness.known import KnownIssue, certain_known_issue, comes

pytestmark = certain_known_issue


@pytest.mark.parametrize("older_key", ["7", "07"], ids=["moved", "spelled otherwise"])
def test_a_keys_older_value_in_another_partition_does_not_replace_its_newer(node, broker, older_key):
    topic = broker.topic(2)
    node.sql(f"CREATE SOURCE s (id INT PRIMARY KEY, version INT) FROM KAFKA ({topic.options}, envelope = 'upsert')")
    # Its open transaction keeps the older message unread.
    producer = topic.producer(transactional=True)
    producer.begin_transaction()
    producer.produce(topic.name, '{"id": 7, "version": 1}', older_key, partition=0)
    assert producer.flush(60) == 0
    topic.send(("7", {"id": 7, "version": 2}), partition=1)
    eventually(lambda: node.sql("TABLE s") == [(7, 2)])
    producer.commit_transaction(60)
    topic.send(("8", {"id": 8, "version": 1}), partition=0)
    stopped = "SELECT 1 FROM system.sources WHERE state = 'stopped'"
    eventually(lambda: node.sql("SELECT 1 FROM s WHERE id = 8") or node.sql(stopped))
    if node.sql("SELECT version FROM s WHERE id = 7") == [(1,)]:
        raise KnownIssue("the older value has stayed")


def test_a_decimal_in_base64_that_has_only_digits_is_not_read_as_those(node, read):
    """As base64 with two places, it is -26,588.24."""
    read("price NUMERIC(10, 2)", [{"price": "1234"}])
    if node.sql("TABLE s") == [(Decimal(1234),)]:
        raise KnownIssue("it was taken for text")


def test_connects_wrapper_is_not_taken_for_a_row_that_has_its_columns(node, read):
    schema = {"type": "struct", "fields": [{"field": "id", "type": "int32"}]}
    read("id INT, schema JSONB, payload JSONB", [{"schema": schema, "payload": {"id": 1}}])
    if node.sql("SELECT id, payload FROM s") == [(None, {"id": 1})]:
        raise KnownIssue("the wrapper was stored")


def test_a_binary_key_that_fits_an_avro_schema_keeps_its_bytes(node, read):
    with contextlib.closing(Registry()) as registry:
        key = registry.encode("bytes", b"ab")
        message = (key, registry.encode(record(id="int"), {"id": 1}))
        read("k BYTEA, id INT", [message], format="avro", registry=registry.url, key_column="k")
    if node.sql("SELECT k FROM s") == [(b"ab",)]:
        raise KnownIssue("the key was decoded")


def test_no_window_closes_on_a_restored_sources_rows_while_it_is_paused(start_cluster, broker, tmp_path):
    one_node, prices = {"nodes": 1, "workers": 1, "flags": ["--copies", 1]}, broker.topic()
    original = start_cluster("original", **one_node)[0]
    original.sql(f"CREATE SOURCE prices (id INT PRIMARY KEY, price INT) FROM KAFKA ({prices.options})")
    original.sql("CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at)")
    original.sql("""CREATE MATERIALIZED VIEW totals AS SELECT window_start, sum(price) AS total
        FROM TUMBLE(scans, at, INTERVAL '5 minutes') s JOIN prices USING (id) GROUP BY 1 EMIT ON WINDOW CLOSE""")
    original.sql("""CREATE MATERIALIZED VIEW counts AS SELECT window_start, count(*)
        FROM TUMBLE(scans, at, INTERVAL '5 minutes') GROUP BY 1 EMIT ON WINDOW CLOSE""")
    prices.send({"id": 1, "price": 10})
    eventually(lambda: original.sql("TABLE prices"))
    run("backup", tmp_path / "backup", original)
    prices.send({"id": 2, "price": 20})
    eventually(lambda: len(original.sql("TABLE prices")) == 2)
    original.kill()

    restored = start_cluster("restored", **one_node)[0]
    run("restore", tmp_path / "backup", restored)
    restored.sql("INSERT INTO scans VALUES (1, '2024-05-01 09:01Z'), (2, '2024-05-01 09:02Z'), (3, '2024-05-01 10:00Z')")
    eventually(lambda: restored.sql("TABLE counts"))
    comes(lambda: restored.sql("TABLE totals_closed"), 30)
    restored.sql("ALTER SOURCE prices RESUME")
    eventually(lambda: len(restored.sql("TABLE prices")) == 2)
    if eventually(lambda: restored.sql("SELECT total FROM totals")) == [(10,)]:
        raise KnownIssue("the window closed without the row that came after the backup")
