"""What a producer or a load takes for done, though an `ALTER` has come between."""

import contextlib

import pyarrow as pa
from harness import Producer, deltrie
from harness.known import KnownIssue, certain_known_issue
from loading.test_retracted_loads import ROWS, interrupt

pytestmark = certain_known_issue


def test_a_batch_for_a_new_column_is_no_duplicate_of_one_for_a_dropped_column(cluster, db):
    db.execute("CREATE TABLE t (id INT, weight INT)")
    with Producer(cluster[0], "t") as first:
        first.write(1, {"id": [1], "weight": [5]})
    for change in "DROP weight", "ADD price INT":
        db.execute(f"ALTER TABLE t {change}")
    with Producer(cluster[0], "t", first.name) as again, contextlib.suppress(pa.ArrowException):
        if again.write(1, {"id": [1], "price": [5]})["duplicate"]:
            raise KnownIssue("it passed for a duplicate")


def test_an_interrupted_load_does_not_go_on_after_its_rows_were_rewritten(cluster, tmp_path):
    node = cluster[0]
    words = interrupt(node, tmp_path)
    node.sql("ALTER TABLE t ALTER n TYPE BIGINT USING n * 1000")
    if deltrie(*words).returncode == 0 and node.sql(f"SELECT 1 FROM t WHERE n IN (1000000, {ROWS - 1})") == [(1,)] * 2:
        raise KnownIssue("one file's rows are in two units")
