"""Deletes by key that come through several nodes at once share the disks' last room, so no node runs out of it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from harness import Producer
from harness.memory import texts
from harness.network import in_namespace, shell

NODES, ROWS = 5, 4_500


def delete(node, first):
    """Says whether there was room for it."""
    try:
        with Producer(node, "t") as producer:
            producer.write(1, {"id": list(range(first, first + ROWS)), "pad": [""] * ROWS, "_diff": [-1] * ROWS})
    except pa.ArrowException as error:
        assert "RESOURCE_EXHAUSTED" in str(error)
        return False
    return True


@in_namespace
def test_no_node_runs_out_of_room(request, tmp_path, start_cluster):
    shell("ip", "link", "set", "lo", "up")
    for index in range(NODES):
        (disk := tmp_path / f"cluster/node-{index}").mkdir(parents=True)
        shell("mount", "-t", "tmpfs", "-o", "size=300m", "disk", disk)
    cluster = start_cluster(nodes=NODES, workers=1, flags=["--memory", "1GiB"]).wait_settled()
    cluster[0].sql("CREATE TABLE t (id INT PRIMARY KEY, pad TEXT)")
    with Producer(cluster[0], "t") as producer:
        for seq, first in enumerate(range(0, 32_000, 100), 1):
            loaded = producer.write(seq, {"id": list(range(first, first + 100)), "pad": texts(100, 10_000)})
    cluster.wait_checkpoint(loaded["time"])
    with ThreadPoolExecutor(NODES) as pool, cluster[0].connect() as locker:
        # This only makes them come at once.
        locker.execute("BEGIN; LOCK TABLE t")
        deletions = [pool.submit(delete, cluster[index], index * ROWS) for index in range(NODES)]
        time.sleep(2)
        locker.execute("COMMIT")
    deleted = sum(deletion.result() for deletion in deletions)
    assert not any("is evicted, because can't write" in node.log() for node in cluster.nodes)
    assert deleted > 0
    assert cluster[0].sql("SELECT count(*) FROM t") == [(32_000 - deleted * ROWS,)]
