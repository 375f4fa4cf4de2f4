"""One node's narrow or silent link costs the others more than it should, or the node itself."""

import contextlib
import time

import psycopg
from harness import Subscriber, eventually
from harness.known import KnownIssue, comes, known_issue, until_stopped
from harness.network import Network, in_namespace

pytestmark = known_issue


@in_namespace
def test_a_scan_through_one_node_does_not_hold_up_the_subscribers_of_another(request, tmp_path, start_cluster):
    network = Network()
    cluster = start_cluster(workers=1, network=network, flags=["--insecure"])
    cluster[0].sql("CREATE TABLE big AS SELECT md5(g::text) || md5((-g)::text) FROM generate_series(1, 400000) g")
    cluster[0].sql("CREATE TABLE t (n INT)")
    with Subscriber(cluster[2], "SELECT * FROM t") as subscriber:
        subscriber.next()
        network.slow_down(1, "20mbit")
        with until_stopped(cluster, *[lambda: cluster[1].sql("SELECT * FROM big")] * 3) as scans:
            end = time.monotonic() + 30
            while (asked := time.monotonic()) < end and not all(scan.done() for scan in scans):
                subscriber.next()
                if (silence_s := time.monotonic() - asked) > 2.5:
                    raise KnownIssue(f"no complete time for {silence_s:.1f} s")


@in_namespace
def test_a_node_whose_link_keeps_falling_silent_is_left_out_for_up_to_16_seconds(request, tmp_path, start_cluster):
    network = Network()
    cluster = start_cluster(network=network, workers=1, flags=["--insecure"]).wait_settled()
    address = eventually(lambda: cluster[0].status()["coordinator"])
    coordinator, one, other = sorted(cluster.nodes, key=lambda node: node.address != address)
    coordinator.sql("CREATE TABLE t (n INT PRIMARY KEY, note TEXT) WITH (on_conflict = 'replace')")

    def write():
        while coordinator.process:
            with contextlib.suppress(psycopg.Error):
                coordinator.sql("INSERT INTO t SELECT n, md5(random()::text) FROM generate_series(1, 1000) n")
            time.sleep(0.05)

    def members():
        return sum(node["up"] for node in coordinator.status()["nodes"])

    with until_stopped(cluster, write):
        for cut in range(1, 6):
            network.cut([one], [other])
            if not comes(lambda: members() < 3, 20):
                return
            network.heal(cluster.nodes)
            if not comes(lambda: members() == 3, 16 + 6):
                raise KnownIssue(f"a node is still left out 22 s after cut {cut} was mended")
