"""Random DDL under a PostgreSQL source.

`UPSTREAM_SEEDS=0..2000`, with `--timeout=0 -s`, runs more histories, and `7..8` replays one.
"""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.upstream import Upstream
from random_upstream import History

SEEDS = range(*map(int, os.environ.get("UPSTREAM_SEEDS", "0..32").split("..")))
AT_ONCE = 8
# Every so many histories are run with failovers too.
FAILING_OVER = int(os.environ.get("UPSTREAM_FAILING_OVER", "11"))


@pytest.fixture(params=[15, 18])
def upstream(request):
    with Upstream(request.param, max_replication_slots=40, max_wal_senders=40) as started:
        # Proving a password would take much of each history's time.
        (started.folder / "data/pg_hba.conf").write_text("host all all samehost trust\n")
        started.sql("SELECT pg_reload_conf()")
        yield started


def outcome_of(history):
    try:
        equal, stopped = history.run()
    except AssertionError as failure:
        print(failure, flush=True)
        return None
    print(f"{history.name} has ended with {equal} equal tables and {stopped} stopped ones", flush=True)
    return equal, stopped


def run_all(histories, at_once):
    with ThreadPoolExecutor(at_once) as pool:
        outcomes = list(pool.map(outcome_of, histories))
    assert [history.name for history, outcome in zip(histories, outcomes, strict=True) if not outcome] == []
    equal, stopped = map(sum, zip(*outcomes, strict=True))
    assert equal > stopped or len(histories) < 10


def test_each_table_equals_the_upstream_at_one_commit_or_has_stopped(start_cluster, upstream):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    run_all([History(cluster, upstream, seed) for seed in SEEDS], AT_ONCE)


def test_that_holds_while_the_sources_node_fails(start_cluster, upstream):
    cluster = start_cluster(workers=1)

    def fail_over(source):
        [(address,)] = cluster[0].sql(f"SELECT nodes FROM system.sources WHERE name = '{source}'")
        for node in [node for node in cluster.nodes if node.address == address]:
            node.kill()
            node.start()
        cluster.wait_ready()

    routine = [seed for seed in SEEDS if seed % 4 == 1][:1]
    run_all([History(cluster, upstream, seed, fail_over) for seed in sorted({*SEEDS[::FAILING_OVER], *routine})], 1)
