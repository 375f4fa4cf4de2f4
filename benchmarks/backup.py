"""Backs Larchmont's cluster up under load and again after it, and restores the second backup into a cluster of another size.

The benchmark checks the first cluster against its oracle, and every table and view of the second must equal the first's.
Flags that this doesn't know go to `deltrie bench larchmont`.
"""

import argparse
import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import duckdb
from harness import BINARY, Cluster, Node, eventually, read

PATIENCE_S = 900
RELATIONS = ["parcels", "routes", "depot_inventory", "late_parcels", "customer_totals"]
# In the `steady` mix, 100 updates are 14 inserts, 14 deletes and 36 corrections.
CHANGES_AN_UPDATE = 0.64
LOAD_BEFORE_BACKUP_S = 5


@contextlib.contextmanager
def started(nodes: int, workers: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="deltrie-backup-") as folder:
        cluster = Cluster(Path(folder), nodes, workers, flags=["--copies", 2])
        try:
            yield cluster.wait_ready()
        finally:
            cluster.stop()


def digests(node: Node) -> list[object]:
    answers = (read(node, f"SELECT * FROM {relation}")[1] for relation in RELATIONS)
    return [duckdb.from_arrow(rows).query("it", "SELECT count(*), sum(hash(it)) FROM it").fetchall() for rows in answers]


def timed(command: str, location: Path, node: Node) -> float:
    began = time.monotonic()
    done = subprocess.run([BINARY, command, location, "--at", node.address], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return time.monotonic() - began


def megabytes(location: Path) -> float:
    return sum(path.stat().st_size for path in location.rglob("*") if path.is_file()) / 1e6


def back_up_twice(cluster: Cluster, location: Path, options: argparse.Namespace, load_flags: list[str]) -> None:
    """The load goes on after the first backup begins for as long as it takes to change a hundredth of the parcels."""
    seconds = LOAD_BEFORE_BACKUP_S + round(options.parcels / 100 / CHANGES_AN_UPDATE / options.rate)
    command = [BINARY, "bench", "larchmont", "--at", cluster[0].address, "--mix", "steady", "--rate", options.rate]
    command += ["--parcels-per-worker", options.parcels // (options.nodes * options.workers), "--seconds", seconds]
    log = cluster.dir / "bench.log"
    with open(log, "w") as output, subprocess.Popen([*map(str, command), *load_flags], stdout=output, stderr=output) as bench:
        try:
            eventually(lambda: bench.poll() is not None or "updates/s:" in log.read_text(), PATIENCE_S, "the load")
            time.sleep(LOAD_BEFORE_BACKUP_S)
            first_s, first_mb = timed("backup", location, cluster[0]), megabytes(location)
            assert bench.wait(seconds + PATIENCE_S) == 0, log.read_text()
        finally:
            bench.kill()
    print(log.read_text().splitlines()[-1])
    print(f"the first backup sent {first_mb:.0f} MB in {first_s:.1f} s", flush=True)
    second_s, second_mb = timed("backup", location, cluster[0]), megabytes(location) - first_mb
    print(f"the second sent {second_mb:.0f} MB in {second_s:.1f} s: {second_mb / first_mb:.3f} of the first", flush=True)


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    flags.add_argument("--parcels", type=int, default=200_000_000)
    flags.add_argument("--rate", type=int, default=188_000)
    flags.add_argument("--nodes", type=int, default=4)
    flags.add_argument("--restored-nodes", type=int, default=3)
    flags.add_argument("--workers", type=int, default=2, help="of each node")
    options, load_flags = flags.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="deltrie-backups-") as folder:
        with started(options.nodes, options.workers) as cluster:
            back_up_twice(cluster, Path(folder), options, load_flags)
            expected = digests(cluster[0])
        with started(options.restored_nodes, options.workers) as cluster:
            print(f"restored in {timed('restore', Path(folder), cluster[0]):.0f} s", flush=True)
            assert digests(cluster[0]) == expected
    print("every table and view is equal")


if __name__ == "__main__":
    main()
