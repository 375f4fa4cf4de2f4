"""Work that still holds many rows of megabytes at once."""

import psycopg
from harness.documents import documents
from harness.known import KnownIssue, known_issue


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
