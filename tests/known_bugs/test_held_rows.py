"""Work that still holds many rows of megabytes at once."""

import psycopg
from harness import Producer
from harness.documents import documents
from harness.known import KnownIssue, known_issue
from harness.memory import peak_mib


@known_issue
def test_a_window_can_be_built_just_after_large_rows_were_appended_one_at_a_time(lone_node):
    node, rows = lone_node(320, workers=2), 80
    documents(node, rows, 2 << 20)
    try:
        node.sql("CREATE MATERIALIZED VIEW v AS SELECT id, body, lag(id) OVER (ORDER BY id) AS last FROM t")
    except psycopg.errors.OutOfMemory as error:
        assert "has outgrown a node's memory" in str(error)
        raise KnownIssue(str(error)) from error
    assert node.sql("SELECT count(*) FROM v WHERE last = id - 1") == [(rows - 1,)]


@known_issue
def test_a_small_batch_replaces_large_rows_within_memory_beside_a_transaction(lone_node):
    node, rows = lone_node(320, workers=2), 110
    documents(node, rows + 1, 3 << 20)
    with node.connect() as holder, Producer(node, "t") as producer:
        holder.execute(f"BEGIN; UPDATE t SET body = '' WHERE id = {rows}")
        producer.write(1, {"id": list(range(rows)), "body": [""] * rows})
        holder.execute("ROLLBACK")
    if peak_mib(node) > 320:
        raise KnownIssue(f"the node took {peak_mib(node)} MiB")
