"""After an `ALTER`, a batch is known again only by the form in which it was sent."""

import pyarrow as pa
from harness import Producer
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_batch_that_is_sent_again_as_text_after_an_alter_is_a_duplicate(cluster, db):
    db.execute("CREATE TABLE t (id INT, tariff TEXT DEFAULT 'old')")
    with Producer(cluster[0], "t") as first:
        ack = first.write(1, {"id": [1]})
    db.execute("ALTER TABLE t ALTER tariff SET DEFAULT 'new'")
    with Producer(cluster[0], "t", first.name) as again:
        try:
            assert again.write(1, {"id": ["1"]}) == ack | {"duplicate": True}
        except pa.ArrowException as error:
            assert "has taken effect" in str(error)
            raise KnownIssue from error
