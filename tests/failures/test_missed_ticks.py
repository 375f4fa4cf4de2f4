"""A node that returns gets whole copies from the others' logs, though no checkpoint can make up for what it missed."""

from harness.faults import with_failing_snapshots_switch


def test_a_wave_of_restarts_leaves_every_copy_whole_while_no_snapshot_can_be_finished(start_cluster):
    cluster = start_cluster(workers=1)
    switches = [with_failing_snapshots_switch(node, spares_log=True) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (wave INT, n INT)")
    for switch in switches:
        switch.touch()
    for wave, node in enumerate(cluster.nodes):
        node.kill()
        cluster.wait_ready()[wave - 1].sql(f"INSERT INTO t SELECT {wave}, g FROM generate_series(1, 1000) g")
        node.start()
        cluster.wait_ready().wait_whole(seconds=30)

    # Each disk has missed one wave, and now has to answer for all three.
    for node in cluster.nodes:
        node.kill()
    for switch in switches:
        switch.unlink()
    for node in cluster.nodes[1:]:
        for path in node.dir.glob("tables/*"):
            path.unlink()
    rows = cluster.restart_all()[0].sql("SELECT wave, count(*), sum(n) FROM t GROUP BY 1 ORDER BY 1")
    assert rows == [(wave, 1000, 500500) for wave in range(3)]
