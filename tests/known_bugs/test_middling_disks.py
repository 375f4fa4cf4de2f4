"""Disks that take 0.7 s for a sync stop writes for longer than those that take 1 s."""

import time

from harness.faults import with_slow_disk_switch
from harness.known import known_issue, known_outage


@known_issue
def test_writes_go_on_while_every_sync_takes_700_ms(start_cluster):
    cluster = start_cluster()
    switches = [with_slow_disk_switch(node, seconds=0.7) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql("CREATE TABLE t (s TEXT)")
    for switch in switches:
        switch.touch()
    # The outage begins with a checkpoint, which is due within 30 s.
    end = time.monotonic() + 50
    while time.monotonic() < end:
        with known_outage():
            cluster[0].sql("INSERT INTO t VALUES ('a')")
