"""Upgrades four nodes one at a time under Larchmont's load, and gives the worst freshness at each step.

The new build differs in `initcap`, which one extra view of all parcels calls. That takes a build with debug assertions, as
by CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS=true, unless it is `--alike`:

    python -m benchmarks.upgrade --parcels-per-worker 5M --rate 200k

Flags that it doesn't know go to `deltrie bench larchmont`.
"""

import argparse
import tempfile
from pathlib import Path

from harness import Cluster, builds, eventually

from .resize import PATIENCE_S, measure

NODES = 4


def create_view(cluster: Cluster) -> None:
    label = "initcap('depot ' || depot_id)"
    cluster[0].sql(f"CREATE MATERIALIZED VIEW labels AS SELECT {label} AS label, count(*) FROM parcels GROUP BY 1")


def finish_rebuild(cluster: Cluster) -> None:
    eventually(lambda: cluster[0].sql("SELECT 1 FROM labels WHERE label LIKE 'DEPOT%'"), PATIENCE_S, "the new view")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=int, default=90, help="how long the load lasts")
    parser.add_argument("--alike", action="store_true", help="upgrade to another build that does everything alike")
    own, flags = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="deltrie-upgrade-", dir=".") as name:
        scratch = Path(name).resolve()
        new_build = (builds.of_other_source if own.alike else builds.with_next_version)(scratch / "deltrie")

        def upgrade_a_node(cluster: Cluster) -> None:
            node = next(node for node in cluster.nodes if node.binary != new_build)
            builds.install(node, new_build)
            node.restart()

        changes = [create_view, *[upgrade_a_node] * NODES, *([] if own.alike else [finish_rebuild])]
        cluster = Cluster(scratch, nodes=NODES, workers=1)
        try:
            outcomes, _ = measure(cluster.wait_ready(), changes, own.seconds, flags)
        finally:
            cluster.stop()
        print((scratch / "bench.log").read_text().split("\n\n", 1)[-1])
    for outcome in outcomes:
        line = "{change:16} took {took_s:5.1f} s   worst freshness {worst_freshness_ms} ms".format(**outcome)
        print(line, "" if outcome["under_load"] else "  (the load ended first: raise --seconds)")


if __name__ == "__main__":
    main()
