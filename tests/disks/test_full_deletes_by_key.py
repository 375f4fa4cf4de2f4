"""A batch is let onto a full disk only if the log can take the rows that it retracts."""

import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow as pa
import pytest
from harness import Producer, eventually
from harness.memory import texts
from harness.network import in_namespace
from harness.small_disks import node_with_small_disks

ROWS = 6_000


def delete(node, first, rows):
    """Says whether there was room for it."""
    try:
        with Producer(node, "t") as producer:
            producer.write(1, {"id": list(range(first, first + rows)), "pad": [""] * rows, "_diff": [-1] * rows})
    except pa.ArrowException as error:
        assert "RESOURCE_EXHAUSTED" in str(error)
        return False
    return True


@pytest.mark.parametrize("batch_rows", [ROWS, 300])
@in_namespace
def test_reads_go_on_while_rows_are_deleted_by_key_from_a_full_disk(request, tmp_path, start_cluster, batch_rows):
    node = node_with_small_disks(tmp_path, start_cluster)
    node.sql("CREATE TABLE other (n INT); INSERT INTO other VALUES (1)")
    with pytest.raises(pa.ArrowException, match="disk|no room"), Producer(node, "t") as producer:
        for seq, first in enumerate(itertools.count(step=100), 1):
            producer.write(seq, {"id": list(range(first, first + 100)), "pad": texts(100, 10_000)})
    with ThreadPoolExecutor(ROWS // batch_rows) as pool:
        deletions = [pool.submit(delete, node, first, batch_rows) for first in range(0, ROWS, batch_rows)]
        while wait(deletions, 0.1).not_done:
            assert node.sql("SELECT * FROM other") == [(1,)]
    for deletion in deletions:
        deletion.result()
    for first in range(0, ROWS, 300):
        eventually(lambda first=first: delete(node, first, 300), 90, "room to delete")
    assert node.sql("SELECT min(id) FROM t") == [(ROWS,)]
