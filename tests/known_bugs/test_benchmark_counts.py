"""The benchmark's phases leave out what happens after their planned end, however late they are."""

import json
import signal
import subprocess
import time

from harness import BINARY
from harness.known import KnownIssue, comes, known_issue


@known_issue
def test_the_benchmark_counts_every_subscriber_that_could_not_resume(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, workers=1)
    output, report_path = tmp_path / "bench.log", tmp_path / "report.json"
    load = ["--parcels-per-worker", "50k", "--rate", "5k", "--seconds", "8", "--check-every-s", "0"]
    command = [BINARY, "bench", "larchmont", "--at", cluster[0].address, *load, "--json", report_path]
    with output.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as bench:
        try:
            if not comes(lambda: "freshness" in output.read_text(), 60):
                return
            # Its subscribers are away for longer than they may be.
            bench.send_signal(signal.SIGSTOP)
            cluster.restart_all()
            time.sleep(22)
            bench.send_signal(signal.SIGCONT)
            if not comes(lambda: bench.poll() is not None, 60):
                return
        finally:
            bench.kill()
    report = json.loads(report_path.read_text())
    refused = sum(count for error, count in report["interruptions"].items() if error.startswith("OUT_OF_RANGE"))
    if (counted := sum(phase["restarted_subscribers"] for phase in report["phases"])) < refused:
        raise KnownIssue(f"{counted} of {refused}")
