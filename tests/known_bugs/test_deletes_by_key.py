"""A batch is let onto a full disk by its own size, though the log must take the rows that it retracts."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow as pa
import pytest
from harness import Producer
from harness.known import known_issue, known_outage
from harness.memory import texts
from harness.network import in_namespace
from test_full_staging import node_with_small_disks


def delete(node, rows):
    """It may be refused."""
    with contextlib.suppress(pa.ArrowException), Producer(node, "t") as producer:
        producer.write(1, {"id": list(range(rows)), "pad": [""] * rows, "_diff": [-1] * rows})


@pytest.mark.parametrize("rows", [pytest.param(6_000, marks=known_issue), 100])
@in_namespace
def test_reads_go_on_while_rows_are_deleted_by_key_from_a_full_disk(request, tmp_path, start_cluster, rows):
    node = node_with_small_disks(tmp_path, start_cluster)
    node.sql("CREATE TABLE other (n INT); INSERT INTO other VALUES (1)")
    with pytest.raises(pa.ArrowException, match="disk|no room"), Producer(node, "t") as producer:
        for seq, first in enumerate(itertools.count(step=100), 1):
            producer.write(seq, {"id": list(range(first, first + 100)), "pad": texts(100, 10_000)})
    with ThreadPoolExecutor() as pool:
        deletion = pool.submit(delete, node, rows)
        while wait([deletion], 0.1).not_done:
            with known_outage():
                assert node.sql("SELECT * FROM other") == [(1,)]
