"""A known issue of a node that starts with every shard. It shows only now and then."""

import time

from harness import Producer
from harness.known import KnownIssue, known_issue
from test_faults_processes import CREATE_BALLAST, noise

LIMIT_MIB = 384

pytestmark = known_issue


def test_a_node_that_starts_with_every_shard_stays_within_its_memory_limit(audited):
    run = audited(workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    run.cluster[0].sql(CREATE_BALLAST)
    with Producer(run.cluster[0], "ballast", "ballast") as producer:
        for seq in range(1, 66):
            producer.write(seq, noise(100_000))
    # The audit is only the load here. Views may be emptied at the limit, which it would not allow.
    with run.recorder:
        run.serve(10)
        away = run.follower()
        run.do("kill", away)
        time.sleep(8)
        run.do("start", away)
        run.cluster.wait_ready()
        # The node that has just returned has no whole copies, so the third inherits everything.
        run.do("kill", run.others(away)[-1])
        time.sleep(0.4)
        run.do("kill", *run.cluster.running())
        run.do("start", *run.cluster.nodes)
        run.cluster.wait_ready().wait_whole()
    peak_mib = max(node.peak_memory_bytes() for node in run.cluster.nodes) >> 20
    assert peak_mib <= LIMIT_MIB * 1.15
    if peak_mib > LIMIT_MIB:
        raise KnownIssue(f"a node reached {peak_mib} MiB")
