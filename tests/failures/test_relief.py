"""A machine whose cores are full, while the others' are not, sends its clients elsewhere. The simulations move its shards."""

import json
import subprocess

import deltrie
import pytest
from harness import BINARY, eventually
from harness.faults import preload

pytestmark = pytest.mark.slow


def with_busy_switches(cluster):
    """A node's cores seem to be taken while its file exists, and idle otherwise."""
    switches = {node: node.dir.with_suffix(".busy") for node in cluster.nodes}
    for node, switch in switches.items():
        preload(node, "busy_cores.c", f"BUSY_CORES={switch}")
    cluster.restart_all().wait_settled()
    return switches


def own_status(node):
    return next(it for it in node.status()["nodes"] if it["address"] == node.address)


def test_the_python_clients_leave_a_crowded_node_and_miss_nothing(start_cluster):
    cluster = start_cluster(nodes=5, workers=1)
    switches = with_busy_switches(cluster)
    cluster[0].sql("CREATE TABLE t (n BIGINT)")
    client = deltrie.connect(*(node.address for node in cluster.nodes))
    changes = client.subscribe("SELECT n FROM t")
    assert next(changes).rows.num_rows == 0
    with client.producer("t", name="p") as producer:

        def nodes_in_use():
            number = producer.send({"n": [producer.saved]})
            producer.flush()
            assert next(changes).rows.to_pylist() == [{"n": number - 1, "_diff": 1}]
            return {node for node in cluster.nodes if (it := own_status(node))["producers"] or it["subscribers"]}

        crowded = eventually(lambda: it if len(it := nodes_in_use()) <= 2 else None, what="both clients' nodes")
        for node in crowded:
            switches[node].touch()
        eventually(lambda: not nodes_in_use() & crowded, what="both clients' leaving")
    assert cluster[0].sql("SELECT count(*), count(DISTINCT n) FROM t") == [(producer.saved, producer.saved)]


def test_the_benchmarks_clients_leave_a_crowded_node_and_every_answer_is_right(start_cluster):
    cluster = start_cluster(nodes=4, workers=1)
    with_busy_switches(cluster)[cluster[3]].touch()
    eventually(lambda: any("asked to leave" in node.log() for node in cluster.nodes), what="a verdict")
    report = cluster.dir / "report.json"
    load = ["--parcels-per-worker", "20k", "--rate", "4k", "--seconds", "12", "--json", report]
    bench = subprocess.Popen([BINARY, "bench", "larchmont", "--at", cluster[0].address, *load])
    try:

        def has_all_elsewhere():
            *others, crowded = ([it["producers"], it["subscribers"]] for it in map(own_status, cluster.nodes))
            return crowded == [0, 0] and all(map(all, others))

        eventually(has_all_elsewhere, what="the clients' leaving")
        bench.wait(timeout=120)
    finally:
        bench.kill()
    answers = json.loads(report.read_text())["answers"]
    assert answers["right"], answers
