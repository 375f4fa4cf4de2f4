"""Small writes, COPY and lookups, in a table with a primary key, on each of some builds in turn. Needs psql and pgbench.

    python3 -m benchmarks.writes ../old/deltrie target/release/deltrie --cores 0-3 --nodes 1

Each line has rows a second and the nodes' CPU time for a row, and last the ratio of the last build's rate to the first's.
"""

import argparse
import contextlib
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

TABLE = "DROP TABLE IF EXISTS t; CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT NOT NULL, note TEXT)"
STORED_ROWS = 200_000
COPIED_ROWS = 2_000_000
INSERT = "\\set k random(1000000, 4000000000000000000)\nINSERT INTO t VALUES (:k, 1, 'a short note');\n"
UPDATE = f"\\set k random(1, {STORED_ROWS})\nUPDATE t SET n = n + 1 WHERE id = :k;\n"
LOOKUP = (
    f"\\set k random(1, {STORED_ROWS})\nSELECT id AS found, note FROM t WHERE id = :k \\gset\n"
    "\\if :found != :k\n\\set wrong 1 / 0\n\\endif\n"
)


class Cluster:
    def __init__(self, process: subprocess.Popen[bytes], folder: Path, options: argparse.Namespace) -> None:
        self.process, self.folder, self.options = process, folder, options
        self.url = f"postgresql://deltrie@127.0.0.1:{options.port}/deltrie"

    def psql(self, *commands: str) -> str:
        arguments = [word for command in commands for word in ("-c", command)]
        command = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *arguments, self.url]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def cpu_seconds(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
    children = [int(child) for it in Path(f"/proc/{pid}/task").glob("*/children") for child in read_if_there(it).split()]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children))


def read_if_there(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text()
    return ""


@contextlib.contextmanager
def started(program: str, options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        flags = f"--dir {folder}/data --port {options.port} --nodes {options.nodes} --workers {options.workers}"
        command = ["taskset", "-c", options.cores, program, "up", *flags.split(), f"--copies={min(options.nodes, 2)}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            cluster = Cluster(process, Path(folder), options)
            try:
                while process.poll() is None:
                    with contextlib.suppress(subprocess.CalledProcessError):
                        cluster.psql(TABLE)
                        break
                    time.sleep(0.1)
                yield cluster
            finally:
                process.send_signal(signal.SIGINT)


def pgbench(script: str, clients: int, cluster: Cluster) -> tuple[int, float]:
    """The rows that were written or read, and how many a second."""
    path = cluster.folder / "script"
    path.write_text(script)
    flags = f"-n -M prepared -f {path} -c {clients} -j {min(clients, 4)} -T {cluster.options.seconds}"
    report = subprocess.check_output(["pgbench", *flags.split(), cluster.url], text=True)
    (count,), (rate,) = re.findall(r"processed: (\d+)", report), re.findall(r"tps = ([\d.]+)", report)
    rows = script.count("INSERT") + script.count("UPDATE") + script.count("SELECT")
    return int(count) * rows, float(rate) * rows


def copy(is_in_transaction: bool, cluster: Cluster) -> tuple[int, float]:
    path = cluster.folder / "rows"
    path.write_text("".join(f"{-key}\t1\t{key * 7919:032x}\n" for key in range(COPIED_ROWS)))
    commands = [f"\\copy t FROM {path}"]
    began = time.monotonic()
    cluster.psql(*(["BEGIN", *commands, "COMMIT"] if is_in_transaction else commands))
    return COPIED_ROWS, COPIED_ROWS / (time.monotonic() - began)


LOADS: dict[str, Callable[[Cluster], tuple[int, float]]] = {
    **{f"insert_{clients}": partial(pgbench, INSERT, clients) for clients in (1, 64, 256)},
    "insert_transaction": partial(pgbench, f"BEGIN;\n{INSERT * 100}COMMIT;", 1),
    "insert_pipeline": partial(pgbench, f"\\startpipeline\n{INSERT * 100}\\endpipeline", 1),
    "copy": partial(copy, False),
    "copy_transaction": partial(copy, True),
    **{f"update_{clients}": partial(pgbench, UPDATE, clients) for clients in (1, 64, 256)},
    "update_one_key_256": partial(pgbench, "UPDATE t SET n = n + 1 WHERE id = 1;", 256),
    "update_transaction": partial(pgbench, f"BEGIN;\n{UPDATE * 100}COMMIT;", 1),
    "update_transactions_64": partial(pgbench, f"BEGIN;\n{UPDATE}COMMIT;", 64),
    "update_pipeline": partial(pgbench, f"\\startpipeline\n{UPDATE * 100}\\endpipeline", 1),
    **{f"lookup_{clients}": partial(pgbench, LOOKUP, clients) for clients in (1, 32)},
}


def measure(cluster: Cluster, load: str) -> tuple[float, float]:
    cluster.psql(TABLE, f"INSERT INTO t SELECT g, 0, 'a short note' FROM generate_series(1, {STORED_ROWS}) g")
    before = cpu_seconds(cluster.process.pid)
    rows, rate = LOADS[load](cluster)
    used = cpu_seconds(cluster.process.pid) - before
    assert int(cluster.psql("SELECT sum(n) FROM t")) == (0 if load.startswith("lookup") else rows), f"{load} is wrong"
    return rate, used / rows * 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--loads", default="", help="a pattern that their names must match")
    parser.add_argument("--cores", default="0-3")
    for name, default in {"nodes": 1, "workers": 4, "runs": 3, "seconds": 3, "port": 7400}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    loads = [load for load in LOADS if re.search(options.loads, load)]
    results: dict[tuple[str, str], list[tuple[float, float]]] = {}
    for program in options.programs * options.runs:
        with started(program, options) as cluster:
            for load in loads:
                results.setdefault((load, program), []).append(measure(cluster, load))
    for load in loads:
        medians = [[*map(statistics.median, zip(*results[load, program], strict=True))] for program in options.programs]
        cells = [f"{rate:10,.0f} {cpu_micros:8.1f} µs" for rate, cpu_micros in medians]
        print(f"{load:23}", *cells, f"{medians[-1][0] / medians[0][0]:.2f}", sep=" | ")


if __name__ == "__main__":
    main()
