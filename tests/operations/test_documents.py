"""Runs what the documents tell people to run: the tutorial, the README's SQL, the examples and the files in deploy/."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
import yaml
from harness import BINARY, ROOT, Node, Ports, deltrie, eventually, require
from harness.upstream import Upstream

EXAMPLES = {
    "python": [sys.executable, ROOT / "examples/producer.py"],
    "rust": [BINARY.parent / "examples/producer"],
}


def blocks(page):
    """The label and the text of each block of code."""
    return re.findall(r"^```([^\n]*)\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


def is_shown(expected, output):
    """Whether every expected line is there, however it is spaced. Three dots stand for anything."""
    lines = {" ".join(line.split()) for line in output.splitlines()}
    patterns = [re.escape(" ".join(line.split())).replace(r"\.\.\.", ".*") for line in expected.splitlines()]
    return all(any(re.fullmatch(pattern, line) for line in lines) for pattern in patterns)


@contextlib.contextmanager
def running(command, **options):
    """A process that is killed with all that it has started."""
    with subprocess.Popen(command, start_new_session=True, **options) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


@pytest.fixture
def ports():
    with contextlib.closing(Ports()) as ports:
        yield ports


def test_the_tutorial_prints_what_it_says(tmp_path, ports):
    require("stdbuf")
    psql, screen = Node(ports.first).psql_command(), tmp_path / "screen"
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "deltrie").symlink_to(BINARY)
    environment = os.environ | {"DELTRIE_PORT": str(ports.first), "DELTRIE_AT": f"127.0.0.1:{ports.first}"}
    environment["PATH"] = os.pathsep.join([str(tmp_path), str(Path(sys.executable).parent), os.environ["PATH"]])

    with contextlib.ExitStack() as terminals, open(screen, "a") as output:
        options, seen = {"cwd": tmp_path, "env": environment, "stdout": output, "stderr": output, "text": True}, 0
        for label, text in blocks("docs/tutorial.md"):
            text = re.sub(r"(?<=[: ])74[01]\d\b", lambda port: str(ports.first + int(port[0]) - 7400), text)
            if label == "text":
                eventually(lambda: is_shown(text, screen.read_text()[seen:]), what=f"{text!r} in {screen}")
                environment["PID"] = re.findall(r"pid (\d+)", screen.read_text())[2]
                continue
            seen = len(screen.read_text())
            if label == "sh keep-running":
                terminals.enter_context(running(["bash", "-c", text], **options))
            elif label != "sh setup":
                command = {"sh": ["bash", "-e"], "sql": psql}[label]
                assert subprocess.run(command, input=text, check=False, **options).returncode == 0, screen.read_text()
    assert sorted(path.name for path in tmp_path.iterdir()) == ["deltrie", "deltrie-tutorial", "examples", "screen"]


def test_the_tutorial_for_postgresql_prints_what_it_says(start_cluster):
    node = start_cluster()[0]
    with Upstream() as upstream:
        servers = {"sql postgres": upstream.url, "sql deltrie": f"postgresql://deltrie@{node.address}/deltrie"}

        def run(label, text):
            text = text.replace("postgresql://postgres:password@localhost:5432/postgres", upstream.url)
            command = ["psql", "-X", "-v", "ON_ERROR_STOP=1", servers[label]]
            return subprocess.run(command, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout

        steps = blocks("docs/postgres-tutorial.md")
        for step, (label, text) in enumerate(steps):
            if label == "text":
                eventually(lambda: is_shown(text, run(*steps[step - 1])), what=text)
            else:
                run(label, text)
        assert upstream.sql("SELECT * FROM pg_replication_slots") == []


def test_the_guide_to_late_events_prints_what_it_says(start_cluster):
    node = start_cluster()[0]
    definitions, scans, query, window, late_scan, late_row = (text for _, text in blocks("docs/event-time.md"))
    node.psql(input=definitions + scans)
    eventually(lambda: is_shown(window, node.psql(input=query)), what=window)
    assert is_shown(late_row, node.psql(input=late_scan))


def test_the_readmes_sql_runs(cluster):
    (sql,) = [text for label, text in blocks("README.md") if label == "sql"]
    assert "ada|2|2000" in cluster[0].psql("-At", input=re.sub("^COPY .SUBSCRIBE.*", "", sql, flags=re.M))


def test_cargo_knows_which_program_the_readmes_demo_means():
    """`cargo run` refuses to choose among a workspace's programs, unless exactly one is a default."""
    assert ("sh", "cargo run --release -- demo\n") in blocks("README.md")
    packages = [tomllib.loads(path.read_text())["package"] for path in ROOT.glob("crates/*/Cargo.toml")]
    assert [package["default-run"] for package in packages if "default-run" in package] == ["deltrie"]


def pages():
    """Each document's path, and its text without the blocks of code."""
    paths = [*ROOT.glob("*.md"), *ROOT.glob("*/*.md"), *ROOT.glob("tests/*/*.md"), *ROOT.glob("journal/*/*.md")]
    paths += ROOT.glob("benchmarks/*/*.md")
    return {path: re.sub(r"```.*?```", "", path.read_text(), flags=re.S) for path in paths if path.parent.name != "target"}


def test_links_between_the_documents_lead_somewhere():
    texts = pages()
    for page, text in texts.items():
        for file, heading in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", re.sub(r"`[^`\n]*`", "", text)):
            target = (page.parent / file).resolve() if file else page
            assert target.exists(), f"{page.name} links to {file}"
            if heading:
                titles = re.findall(r"^#+ (.*)", texts[target].lower(), re.M)
                assert heading in [re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles], (page, heading)


def test_the_architecture_lists_each_crate_above_those_that_it_uses_and_names_modules_that_exist():
    text = (ROOT / "ARCHITECTURE.md").read_text()
    crates = re.findall(r"^\| `(\w+)` \|", text, re.M)
    assert sorted(crates) == sorted(path.parent.name for path in ROOT.glob("crates/*/Cargo.toml"))
    for position, crate in enumerate(crates):
        used = tomllib.loads((ROOT / "crates" / crate / "Cargo.toml").read_text())["dependencies"]
        assert not set(used) & set(crates[:position]), crate
    for crate, module in re.findall(r"`([a-z]+)::([a-z_:]+)`", text):
        path = ROOT / "crates" / crate / "src" / module.replace("::", "/")
        assert path.is_dir() or path.with_suffix(".rs").exists(), f"{crate}::{module}"


def test_the_journals_index_names_every_entry():
    listed = re.findall(r"\]\(((?:\d|bugs/).*?\.md)\)", (ROOT / "journal/README.md").read_text())
    assert set(listed) == {str(entry.relative_to(ROOT / "journal")) for entry in ROOT.glob("journal/**/*.md")} - {"README.md"}


@pytest.mark.parametrize("language", EXAMPLES)
def test_the_example_producer_writes_once_though_it_and_its_nodes_fail(start_cluster, language):
    cluster, batches = start_cluster(nodes=5, workers=1), {"python": 300, "rust": 6_000}[language]
    observer = cluster[4]
    observer.sql("""CREATE TABLE orders (id BIGINT, customer_id BIGINT, cents BIGINT);
        CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, sum(id) AS ids FROM orders""")
    command = [*EXAMPLES[language], str(batches), *(node.address for node in cluster.nodes)]

    def until_progress(producer):
        before = observer.sql("SELECT n FROM total")
        eventually(lambda: producer.poll() is not None or observer.sql("SELECT n FROM total") != before)

    with running(command) as producer:
        until_progress(producer)
    with running(command) as producer:
        until_progress(producer)
        cluster[0].kill()
        until_progress(producer)
        cluster[1].pause()
        assert producer.wait(120) == 0
    ids = range(1_000, (batches + 1) * 1_000)
    assert observer.sql("SELECT * FROM total") == [(len(ids), sum(ids))]


def test_the_systemd_unit_starts_a_node_from_its_file_which_flags_and_the_environment_override(tmp_path, ports):
    node, config = Node(ports.first, credentials=tmp_path / "credentials"), tmp_path / "deltrie.env"
    assert deltrie("credentials", "--dir", node.credentials).returncode == 0
    text = (ROOT / "deploy/deltrie.env").read_text().replace("/etc/deltrie", str(tmp_path)).replace("/var/lib", str(tmp_path))
    config.write_text(re.sub(r"db\d.example.com", node.host, text).replace("7400", str(node.port)))
    command = re.search("^ExecStart=(.*)", (ROOT / "deploy/deltrie.service").read_text(), re.M)[1]
    _, *arguments = command.replace("/etc/deltrie", str(tmp_path)).split()
    with running([BINARY, *arguments, "--memory", "1GiB"]):
        assert deltrie("init", "--at", node.address, "--expect", 1, "--credentials", node.credentials).returncode == 0
        assert node.status()["nodes"][0]["memory_limit_bytes"] == 1 << 30

    config.write_text("DELTRIE_MEMROY=1GiB\n")
    assert "no flag is called DELTRIE_MEMROY" in deltrie(*arguments).stderr


def test_the_stateful_set_gives_its_pods_what_they_need_to_form_a_cluster(tmp_path, ports):
    text = (ROOT / "deploy/kubernetes.yaml").read_text()
    (stateful_set,) = [each["spec"] for each in yaml.safe_load_all(text) if each["kind"] == "StatefulSet"]
    (container,) = stateful_set["template"]["spec"]["containers"]
    hosts = re.search("--hosts '(.*)'", text)[1]
    assert deltrie("credentials", "--dir", tmp_path / "secrets", "--hosts", hosts + ",127.0.0.1").returncode == 0
    (tmp_path / "credentials").mkdir()
    for name in re.findall(r"--from-file=secrets/(\S+)", text):
        shutil.copy(tmp_path / "secrets" / name, tmp_path / "credentials")
    nodes = [Node(ports.first + 4 * index, credentials=tmp_path / "secrets") for index in range(stateful_set["replicas"])]

    def local(value, index):
        value = value.replace("$(POD)", f"deltrie-{index}").replace("/data", f"/data-{index}")
        value = re.sub(r"deltrie-(\d)\.deltrie\.deltrie\.svc:7400", lambda pod: nodes[int(pod[1])].address, value)
        return re.sub(r"deltrie-\d\.deltrie\.deltrie\.svc", "127.0.0.1", re.sub("^/", f"{tmp_path}/", value))

    with contextlib.ExitStack() as pods:
        for index, node in enumerate(nodes):
            environment = {each["name"]: local(each.get("value", f"given-{index}"), index) for each in container["env"]}
            pods.enter_context(running([BINARY, *container["args"], "--port", str(node.port)], env=environment))
        founding = re.search("^#   deltrie (init .*)", text, re.M)[1].replace("127.0.0.1:7400", nodes[0].address)
        assert deltrie(*founding.split(), cwd=tmp_path).returncode == 0
        for node in nodes:
            for probe in ("livenessProbe", "readinessProbe"):
                eventually(lambda: node.http(container[probe]["httpGet"]["path"], login=False) is not None)
        nodes[0].sql("CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)")


def test_the_page_on_flight_has_a_working_example_of_adbc(cluster, capsys):
    cluster[0].sql("CREATE TABLE totals (name TEXT); INSERT INTO totals VALUES ('ada'), ('bo')")
    (program,) = [text for label, text in blocks("docs/flight.md") if label == "python" and "adbc" in text]
    exec(program.replace("7401", str(cluster[0].port + 1)))
    assert 'name: [["ada"]]' in capsys.readouterr().out


def test_the_page_on_clients_has_a_working_example_of_the_python_client(cluster, capsys):
    (sql,) = [text for label, text in blocks("README.md") if label == "sql"]
    cluster[0].sql(re.sub("^COPY .SUBSCRIBE.*", "", sql, flags=re.M))
    (program,) = [text for label, text in blocks("docs/clients.md") if label == "python" and "import deltrie" in text]
    program = program.replace("7400", str(cluster[0].port)).replace("7404", str(cluster[1].port))
    exec(program + "    break\n")
    assert "{'customer': 'ada', 'count': 3, 'sum': Decimal('2300'), '_diff': 1}" in capsys.readouterr().out
