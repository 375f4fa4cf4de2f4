"""A known issue of nodes that start with another's shards."""

from harness import Producer, eventually
from harness.known import KnownIssue, known_issue
from test_faults_processes import CREATE_BALLAST, noise

LIMIT_MIB = 384

pytestmark = known_issue


def test_heirs_that_start_with_shards_which_only_just_fit_stay_within_their_memory_limit(audited):
    run = audited(workers=1)
    run.cluster[0].sql(CREATE_BALLAST)
    with Producer(run.cluster[0], "ballast", "ballast") as producer:
        for seq in range(1, 166):
            producer.write(seq, noise(100_000))
    # The audit is only the load here. Views may be emptied at the limit, which it would not allow.
    with run.recorder:
        run.serve(10)
        run.do("kill", run.follower())
        run.serve(2)
        for node in run.cluster.nodes:
            node.flags += ["--memory", f"{LIMIT_MIB}MiB"]
        run.do("kill", *run.cluster.running())
        run.do("start", *run.cluster.nodes)
        run.cluster.wait_ready().wait_whole()
    peak_mib = max(node.peak_memory_bytes() for node in run.cluster.nodes) >> 20
    assert peak_mib <= LIMIT_MIB * 1.15
    # A count could be refused at the limit.
    for node in run.cluster.nodes:
        node.flags[-1] = "2GiB"
    run.cluster.restart_all()
    assert eventually(lambda: run.cluster[0].sql("SELECT count(*) FROM ballast")) == [(165 * 100_000,)]
    if peak_mib > LIMIT_MIB:
        raise KnownIssue(f"a node reached {peak_mib} MiB")
