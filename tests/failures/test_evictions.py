"""Clients learn from the other nodes that theirs has been evicted."""

import subprocess

from harness import BINARY, eventually
from harness.network import Network, in_namespace
from harness.observed import evicted


def test_a_silent_node_is_listed_as_evicted_until_it_returns(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].pause()
    eventually(lambda: evicted(cluster[1]) == [cluster[0].address])
    cluster[0].resume()
    eventually(lambda: evicted(cluster[1]) == [])


@in_namespace
def test_the_rust_producer_leaves_an_evicted_node_that_still_answers_its_pings(start_cluster, request, tmp_path):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[1].sql("CREATE TABLE orders (id BIGINT, customer_id BIGINT, cents BIGINT)")
    command = [BINARY.parent / "examples/producer", "1000000", *(node.address for node in cluster.nodes)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as producer:
        try:
            eventually(lambda: cluster[1].sql("SELECT id FROM orders LIMIT 1"))
            network.cut(cluster.nodes[:1], cluster.nodes[1:])
            assert f"has evicted {cluster[0].address}" in producer.stderr.readline()
        finally:
            producer.kill()
