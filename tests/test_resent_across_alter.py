"""A batch that is sent again is a duplicate, whatever has been altered meanwhile."""

import pyarrow as pa
import pytest
from harness import Producer

ALTERATIONS = {
    "drop": ["DROP COLUMN left_out"],
    "default": ["ALTER COLUMN left_out SET DEFAULT 8"],
    "type": ["ALTER COLUMN n TYPE BIGINT"],
    "drop a sent column": ["DROP COLUMN n"],
    "rename": ["RENAME COLUMN n TO m"],
    "add": [f"ADD COLUMN c{number} INTEGER" for number in range(17)],
}


@pytest.mark.parametrize("alteration", ALTERATIONS)
def test_a_batch_that_is_sent_again_after_an_alter_is_a_duplicate(cluster, alteration):
    node = cluster[0]
    node.sql("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, left_out INTEGER DEFAULT 7)")
    batch = dict.fromkeys(["id", "n"], pa.array([1], pa.int32()))
    with Producer(node, "t") as producer:
        first = producer.write(1, batch)
    for action in ALTERATIONS[alteration]:
        node.sql(f"ALTER TABLE t {action}")
    with Producer(node, "t", producer.name) as again:
        assert again.write(1, batch) == first | {"duplicate": True}
        with pytest.raises(pa.ArrowException, match="other content"):
            again.write(1, dict.fromkeys(["id", "n"], pa.array([2], pa.int32())))
