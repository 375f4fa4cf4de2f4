"""An open stream is not told that a column of the same name has taken its column's place, with other values."""

import pyarrow as pa
from harness import Producer
from harness.known import KnownIssue, known_issue


@known_issue
def test_a_retraction_cancels_its_row_or_is_refused_after_its_column_was_replaced(start_cluster):
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    node.sql("CREATE TABLE t (id INT, weight INT)")
    with Producer(node, "t") as producer:
        producer.write(1, {"id": [1], "weight": [5], "_diff": [1]})
        node.sql("""ALTER TABLE t ADD grams INT; UPDATE t SET grams = weight * 1000;
            ALTER TABLE t DROP weight; ALTER TABLE t RENAME grams TO weight""")
        try:
            producer.write(2, {"id": [1], "weight": [5], "_diff": [-1]})
        except pa.ArrowException:
            return
    if rows := node.sql("TABLE t"):
        assert rows == [(1, 5000)]
        raise KnownIssue
