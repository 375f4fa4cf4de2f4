"""Copies and voters are spread over zones, and the cluster outlives one of three."""

from collections import Counter

import pytest
from harness import eventually

CONFINED = "SELECT shards_in_one_zone FROM system.cluster"


def zones_of_voters(node):
    status = node.status()
    return Counter(each["zone"] for each in status["nodes"] if each["address"] in status["voters"])


@pytest.mark.slow
def test_nothing_is_lost_and_service_goes_on_when_the_coordinators_zone_is_destroyed(audited):
    """Without zones, two machines of six would have both copies of some shards."""
    with audited(nodes=6, workers=1, zones="aabbcc", flags=["--copies", 2]) as run:
        run.cluster.wait_settled()
        first = run.cluster.nodes.index(run.leader()) // 2 * 2
        zone = run.cluster.nodes[first : first + 2]
        run.do("pause", *zone)
        run.serve()
        run.do("wipe", *zone)
        run.repaired()
        survivor = run.others()[0]
        eventually(lambda: survivor.sql(CONFINED) == [(0,)], what="copies in both other zones")
        run.do("start", *zone)
        run.repaired()
        eventually(lambda: zones_of_voters(survivor) == {"a": 2, "b": 2, "c": 2}, what="voters in all zones")


def test_a_running_cluster_takes_up_zones_and_says_while_it_would_not_outlive_one(start_cluster):
    cluster = start_cluster(nodes=5, workers=1, flags=["--copies", 2]).wait_settled()
    cluster[0].sql("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) AS n")
    assert cluster[0].sql("SELECT DISTINCT zone FROM system.nodes") == [(None,)]
    assert cluster[0].sql(CONFINED) == [(0,)]
    flags = [node.flags for node in cluster.nodes]

    def name(zones):
        for node, own, zone in zip(cluster.nodes, flags, zones, strict=True):
            if node.flags != [*own, "--zone", zone]:
                node.flags = [*own, "--zone", zone]
                node.restart()
                cluster.wait_whole()
        return cluster.wait_settled()

    def findings():
        return [what for (what,) in cluster[0].sql("SELECT what FROM system.findings")]

    name("aaaab")
    eventually(lambda: "Would not outlive a zone" in findings(), what="a warning")
    assert cluster[0].sql(CONFINED) > [(0,)]

    name("aaacb")
    eventually(lambda: cluster[0].sql("SELECT zone FROM system.nodes ORDER BY machine") == [*zip("aaacb")])
    eventually(lambda: zones_of_voters(cluster[0]) == {"a": 1, "b": 1, "c": 1}, what="one voter in each zone")
    cluster.wait_settled()
    assert cluster[0].sql(CONFINED) == [(0,)] and "Would not outlive a zone" not in findings()
    for node in cluster.nodes[:3]:
        node.wipe()
    assert eventually(lambda: cluster[4].sql("SELECT count(*), sum(n) FROM t")) == [(1000, 500_500)]
