"""See journal/bugs/bug-new-a-resent-batch-was-refused-after-an-alter.md."""

import pyarrow as pa
from harness import Producer
from harness.known import KnownIssue, known_issue

pytestmark = known_issue


def test_a_batch_that_is_sent_again_in_another_encoding_after_an_alter_is_a_duplicate(cluster):
    node = cluster[0]
    node.sql("CREATE TABLE t (name TEXT, left_out INTEGER DEFAULT 7) WITH (key = 'name')")
    with Producer(node, "t") as producer:
        first = producer.write(1, {"name": pa.array(["a"], pa.string())})
    node.sql("ALTER TABLE t ALTER COLUMN left_out SET DEFAULT 8")
    try:
        with Producer(node, "t", producer.name) as again:
            assert again.write(1, {"name": pa.array(["a"], pa.large_string())}) == first | {"duplicate": True}
    except pa.ArrowException as error:
        if "other content" in str(error):
            raise KnownIssue from error
        raise
