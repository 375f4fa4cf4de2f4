"""Shows each open bug of the README's known issues on real processes. Every one is expected to fail.

A case is a function `bug_NUMBER_what_goes_wrong` in one of the files beside this one. It fails an assertion while its bug is
there. Many fill memory or hold cores, so `./test` runs them after all else, each in a process of its own. Some depend on
timing, so a pass does not prove a fix and fails nothing. To run one: `./test tests/known_bugs -k bug_113`.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY, ROOT

CASES = {
    name: file
    for file in sorted(Path(__file__).parent.glob("*.py"))
    for name in re.findall(r"^def (bug_\w+)", file.read_text(), re.M)
}
# Below the ports of all other tests.
FIRST_PORT = 14_000
PORTS_PER_PROCESS = 400
LIMIT_S = 280


@pytest.mark.xfail(reason="a known issue")
@pytest.mark.parametrize("case", CASES)
def test_the_bug_is_gone(case, tmp_path):
    process_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    ports = FIRST_PORT + PORTS_PER_PROCESS * process_index
    environment = os.environ | {"DELTRIE": str(BINARY), "DELTRIE_PORTS": str(ports), "TMPDIR": str(tmp_path)}
    with open(tmp_path / "output", "w") as output:
        command = [sys.executable, CASES[case], case]
        process = subprocess.Popen(command, stdout=output, stderr=output, env=environment, start_new_session=True)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(LIMIT_S)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    assert process.wait() == 0, (tmp_path / "output").read_text()


def test_the_readme_names_every_case():
    known_issues = (ROOT / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    numbers = {case.split("_")[1] for case in CASES}
    assert numbers <= set(re.findall(r"\w+", known_issues))
