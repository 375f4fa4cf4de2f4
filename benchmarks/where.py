"""Where the time of a run on separate machines goes: what the machines did, who was last, and what ticks waited for.

It needs only Linux, Python and psql. On each machine, beside its node, from before the load until it is sent SIGTERM:

    python3 benchmarks/where.py sample --pid PID --at HOST:7400 machine-1.json

A node remembers 15 minutes, so end it by then. With the report of `deltrie bench report --json`:

    python3 benchmarks/where.py table report.json machine-*.json
"""

import argparse
import csv
import json
import os
import signal
import subprocess
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import mean
from typing import Any

Sample = dict[str, float]
Machine = dict[str, Any]

PERIOD_S = 2
JIFFY_S = 1 / os.sysconf("SC_CLK_TCK")
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRICS = {
    "deltrie_acknowledged_updates_total": "updates",
    "deltrie_sent_bytes_total": "sent",
    "deltrie_ticks_total": "ticks",
    "deltrie_generation": "generation",
    "deltrie_last_sync_seconds": "sync",
}


def measure(pid: int, metrics_url: str) -> Sample:
    """Counters of the machine and of its node. Times are in seconds."""
    jiffies = Path("/proc/stat").read_text().split()[1:]
    sample: Sample = defaultdict(float, {state: int(count) * JIFFY_S for state, count in zip(STATES, jiffies)})
    sample["at"] = time.time()
    sample["node"] = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13])) * JIFFY_S
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            name, times = (thread / "comm").read_text(), (thread / "schedstat").read_text().split()
        except OSError:
            continue
        if name.startswith("worker"):
            sample["workers"] += int(times[0]) / 1e9
            sample["workers_runnable"] += int(times[1]) / 1e9
    with urllib.request.urlopen(metrics_url, timeout=5) as page:
        for name, _, value in (line.partition(" ") for line in page.read().decode().splitlines()):
            if name in METRICS:
                sample[METRICS[name]] = float(value)
    return sample


def record(pid: int, address: str, path: Path) -> None:
    host, port = address.rsplit(":", 1)
    stopped, samples = threading.Event(), []
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    while not stopped.wait(PERIOD_S - time.time() % PERIOD_S):
        try:
            samples.append(measure(pid, f"http://{host}:{int(port) + 2}/metrics"))
        except OSError as error:
            print(f"no sample: {error}", flush=True)

    def rows(query: str) -> list[dict[str, str]]:
        command = ["psql", "--csv", f"postgresql://{address}/deltrie", "-c", query]
        return list(csv.DictReader(subprocess.check_output(command, text=True).splitlines()))

    second = "time / 1000.0::float8 AS at"
    history = rows(f"SELECT {second}, queued_ms, computing_ms, saving_ms, committing_ms FROM system.history")
    waits = rows(f"SELECT {second}, cause, node, ms FROM system.waits")
    path.write_text(json.dumps({"address": address, "samples": samples, "history": history, "waits": waits}))


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def spread(values: list[float]) -> str:
    return ", ".join(f"{quantile(values, share):.0f}" for share in (0.5, 0.9, 1))


def within(rows: list[Any], start: float, end: float) -> list[Any]:
    return [row for row in rows if start <= float(row["at"]) <= end]


def used(machine: Machine, start: float, end: float) -> Sample:
    samples = within(machine["samples"], start, end)
    change = {name: value - samples[0].get(name, 0) for name, value in samples[-1].items()}
    return change | {"all": sum(change[state] for state in STATES), "sync": mean(each["sync"] for each in samples)}


def describe_cores(uses: list[Sample], updates_per_s: float) -> dict[str, str]:
    total = {name: sum(use[name] for use in uses) for name in uses[0]}
    updates = updates_per_s * mean(use["at"] for use in uses)
    busy = total["all"] - total["idle"] - total["iowait"] - total["steal"]
    shares = {
        "Cores: workers": total["workers"],
        "Cores: the node's other threads": total["node"] - total["workers"],
        "Cores: the network and all else": busy - total["node"],
        "Cores: taken by the host": total["steal"],
        "Cores: idle, with the disk busy": total["iowait"],
        "Cores: idle": total["idle"],
        "Workers that waited for a core": total["workers_runnable"],
    }
    return {name: f"{seconds / total['all']:.0%}" for name, seconds in shares.items()} | {
        "The nodes' CPU, ns an update": f"{total['node'] / updates * 1e9:,.0f}",
        "Of that, the workers'": f"{total['workers'] / updates * 1e9:,.0f}",
        "Bytes to peers, an update": f"{total['sent'] / updates:.0f}",
        "Ticks a second": f"{total['ticks'] / total['at']:.1f}",
        "A tick's sync, ms": f"{total['sync'] / len(uses) * 1e3:.0f}",
        "Generations": f"{max(use['generation'] for use in uses):.0f}",
    }


def describe_ticks(machines: list[Machine], start: float, end: float) -> dict[str, str]:
    """Of each second's slowest tick, in ms from its opening. Each cell is the median of the seconds, and then the p99."""
    seconds = defaultdict(list)
    for machine in machines:
        for row in within(machine["history"], start, end):
            computed, saving, committing = (float(row[f"{part}_ms"]) for part in ("computing", "saving", "committing"))
            seconds[int(float(row["at"]))].append((computed, computed + saving, computed + saving + committing))
    rows = {}
    for stage, name in enumerate(["computed", "voted", "knew of the commit"]):
        for share, who in [(0.5, "half"), (0.9, "90%"), (1, "the last")]:
            times = [quantile((node[stage] for node in nodes), share) for nodes in seconds.values()]
            rows[f"Slowest tick: {who} {name}, ms"] = f"{quantile(times, 0.5):.0f}; {quantile(times, 0.99):.0f}"
    return rows


def describe_waits(machines: list[Machine], uses: list[Sample], start: float, end: float) -> dict[str, str]:
    """The critical paths as the first machine has them, and the tenth of the machines that are most often on them."""
    causes: Counter[str] = Counter()
    blamed: Counter[str] = Counter()
    for wait in within(machines[0]["waits"], start, end):
        causes[wait["cause"]] += round(float(wait["ms"]))
        if wait["node"] and wait["cause"] != "commit":
            blamed[wait["node"]] += round(float(wait["ms"]))
    last = dict(blamed.most_common(max(1, len(machines) // 10)))
    theirs = [use for machine, use in zip(machines, uses) if machine["address"] in last] or uses

    def beside_all(name: str) -> str:
        return " against ".join(f"{mean(use[name] / use['all'] for use in some):.0%}" for some in (theirs, uses))

    return {
        "Critical path": ", ".join(f"{cause} {ms / causes.total():.0%}" for cause, ms in causes.most_common(6)),
        "The last tenth: their part of the machines' waits": f"{sum(last.values()) / max(1, blamed.total()):.0%}",
        "The last tenth: taken by the host": beside_all("steal"),
        "The last tenth: their nodes' CPU": beside_all("node"),
    }


def describe(machines: list[Machine], start: float, end: float, updates_per_s: float) -> dict[str, str]:
    uses = [used(machine, start, end) for machine in machines]
    rows = {"Million updates a second": f"{updates_per_s / 1e6:.1f}"} | describe_cores(uses, updates_per_s)
    return rows | describe_ticks(machines, start, end) | describe_waits(machines, uses, start, end)


def describe_loading(machines: list[Machine], end: float) -> dict[str, str]:
    """A machine has finished once all that it is sent before `end` is acknowledged. The cores count until 90% have."""
    loads = [within(machine["samples"], 0, end) for machine in machines]
    start = min(each["at"] for samples in loads for each in samples if each["updates"] > 0) - PERIOD_S
    finished = [next(each["at"] for each in it if each["updates"] >= 0.995 * it[-1]["updates"]) for it in loads]
    most = quantile(finished, 0.9)
    rate = sum(within(samples, 0, most)[-1]["updates"] for samples in loads) / (most - start)
    ends = {"Half, 90% and the last had finished, s": spread([at - start for at in finished])}
    return ends | describe(machines, start, most, rate)


def table(report: Any, machines: list[Machine]) -> str:
    timeline, columns = report["timeline"], {}
    columns["Loading"] = describe_loading(machines, timeline[0]["at"])
    for number, phase in enumerate(report["phases"], 1):
        moments, timeline = timeline[: phase["seconds"]], timeline[phase["seconds"] :]
        freshness = ", ".join(str(phase["freshness_ms"][part]) for part in ("p50", "p99", "max"))
        lookups = ", ".join(f"{phase['lookup_us'][part] / 1e3:.0f}" for part in ("p50", "p99"))
        rows = describe(machines, moments[0]["at"], moments[-1]["at"], phase["acknowledged_per_s"])
        columns[f"Phase {number}"] = {
            "Freshness: p50, p99, worst, ms": freshness,
            "Lookup: p50, p99, ms": lookups,
        } | rows
    names = dict.fromkeys(name for column in reversed(columns.values()) for name in column)
    lines = [["", *columns], ["---"] * (1 + len(columns))]
    lines += [[name, *(column.get(name, "") for column in columns.values())] for name in names]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    sampling, tabling = commands.add_parser("sample"), commands.add_parser("table")
    sampling.add_argument("--pid", type=int, required=True)
    sampling.add_argument("--at", required=True)
    sampling.add_argument("file", type=Path)
    tabling.add_argument("report", type=Path)
    tabling.add_argument("machines", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "sample":
        record(arguments.pid, arguments.at, arguments.file)
    else:
        machines = [json.loads(path.read_text()) for path in arguments.machines]
        print(table(json.loads(arguments.report.read_text()), machines))


if __name__ == "__main__":
    main()
