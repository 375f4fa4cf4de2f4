"""Kubernetes takes the next pod away once the last passes its readiness probe, so that probe guards the copies."""

import urllib.error

import pytest
import yaml
from harness import ROOT, eventually
from harness.network import Network, in_namespace

pytestmark = pytest.mark.slow

ROWS = 150_000


def passes_its_probe(node):
    documents = yaml.safe_load_all((ROOT / "deploy/kubernetes.yaml").read_text())
    [stateful_set] = [each["spec"] for each in documents if each["kind"] == "StatefulSet"]
    [container] = stateful_set["template"]["spec"]["containers"]
    try:
        return bool(node.http(container["readinessProbe"]["httpGet"]["path"]))
    except urllib.error.HTTPError:
        return False


def cluster_that_copies_slowly(start_cluster, nodes, only_to=None):
    network = Network()
    cluster = start_cluster(nodes=nodes, workers=1, network=network, flags=["--insecure", "--memory", "1GiB"])
    cluster[0].sql("CREATE TABLE t (id int, note text)")
    cluster[0].sql(f"INSERT INTO t SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, {ROWS}) i")
    cluster.wait_settled()
    for index, node in enumerate(cluster.nodes):
        node.expect = None
        eventually(lambda node=node: passes_its_probe(node))
        if only_to in (None, index):
            network.slow_down(index, "10mbit")
    return cluster


@pytest.mark.parametrize("nodes", [3, 5])
@in_namespace
def test_volumes_that_are_replaced_as_fast_as_the_probe_allows_lose_no_rows(request, tmp_path, start_cluster, nodes):
    cluster = cluster_that_copies_slowly(start_cluster, nodes)
    for node in cluster.nodes[:3]:
        node.wipe()
        node.start()
        eventually(lambda node=node: passes_its_probe(node), seconds=90)
        assert node.status()["shards_short_of_copies"] == 0
    assert cluster[0].sql("SELECT count(*) FROM t") == [(ROWS,)]


@in_namespace
def test_pods_that_kept_their_volumes_take_clients_while_another_is_refilled(request, tmp_path, start_cluster):
    cluster = cluster_that_copies_slowly(start_cluster, 3)
    for node in cluster.nodes:
        node.kill()
    cluster[2].wipe()
    for node in cluster.nodes:
        node.start()
    eventually(lambda: passes_its_probe(cluster[0]) and passes_its_probe(cluster[1]))
    assert not passes_its_probe(cluster[2])
    eventually(lambda: passes_its_probe(cluster[2]), seconds=90)


@in_namespace
def test_a_pod_that_was_paused_passes_its_probe_only_once_it_has_caught_up(request, tmp_path, start_cluster):
    # Between the other two, so slow a link would bring the write below near to a request's deadline.
    cluster = cluster_that_copies_slowly(start_cluster, 3, only_to=2)
    cluster[2].pause()
    eventually(lambda: cluster[0].status()["shards_short_of_copies"])
    cluster.wait_ready(cluster.nodes[:2])
    cluster[0].sql(f"INSERT INTO t SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(-{ROWS}, -1) i")
    cluster[2].resume()
    eventually(lambda: all(node["up"] for node in cluster[0].status()["nodes"]))
    eventually(lambda: passes_its_probe(cluster[2]), seconds=90)
    assert cluster[2].status()["shards_short_of_copies"] == 0
