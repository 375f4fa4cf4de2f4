"""Known issues in which a promise is kept only in part. Each test is expected to fail, and the README describes it."""

from harness import eventually
from harness.faults import with_slow_disk_switch
from harness.known import known_issue, known_outage

pytestmark = known_issue

TABLE = "CREATE TABLE t (s TEXT)"


def test_writes_go_on_while_every_sync_takes_three_seconds(start_cluster):
    cluster = start_cluster(workers=1)
    switches = [with_slow_disk_switch(node, seconds=3) for node in cluster.nodes]
    cluster.restart_all().wait_settled()[0].sql(TABLE)
    for switch in switches:
        switch.touch()
    # One may be lucky, and meet no other sync on its way.
    acknowledged = 0
    try:
        for _ in range(5):
            with known_outage():
                cluster[0].sql("INSERT INTO t VALUES ('a')")
            acknowledged += 1
    finally:
        for switch in switches:
            switch.unlink()
        ((rows,),) = eventually(lambda: cluster[0].sql("SELECT count(*) FROM t"))
        assert acknowledged <= rows <= min(acknowledged + 1, 5)
