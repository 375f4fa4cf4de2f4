"""The wheel that `./test` has pip build from a git URL, and the container image of its program."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import pytest
from harness.cluster import HOST, ROOT, Node, Ports, eventually, require

pytestmark = pytest.mark.slow

USE = """
import sys, deltrie, importlib.resources
assert deltrie.__file__.startswith(sys.prefix) and importlib.resources.files(deltrie).joinpath("py.typed").is_file()
cluster = deltrie.connect(sys.argv[1])
with cluster.producer("t", name="p") as producer:
    producer.send({"n": [20, 22]})
print(cluster.query("SELECT * FROM total").to_pylist())
"""


def run(*command, **options):
    return subprocess.run([*map(str, command)], check=True, text=True, stdout=subprocess.PIPE, **options).stdout


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    """The `bin` of a new environment outside the checkout."""
    wheels = list((ROOT / "target/package/wheel").glob("deltrie-*.whl"))
    require("the wheel of `./test package`", len(wheels) == 1)
    environment = tmp_path_factory.mktemp("installed")
    run(sys.executable, "-m", "venv", environment)
    run(environment / "bin/pip", "install", "--quiet", "--disable-pip-version-check", *wheels)
    return environment / "bin"


@contextlib.contextmanager
def running(*command, cwd):
    process = subprocess.Popen([*map(str, command)], cwd=cwd, start_new_session=True)
    try:
        yield process
    finally:
        os.killpg(process.pid, signal.SIGINT)
        process.wait()


def use(node, installed):
    eventually(lambda: node.status()["ready"], 120)
    node.sql("CREATE TABLE t (n INTEGER); CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t")
    assert run(installed / "python", "-I", "-c", USE, node.address) == "[{'sum': 42}]\n"


def test_the_wheel_has_a_program_and_a_client_that_work_together(installed, tmp_path):
    up = [installed / "deltrie", "up", "--workers", 1]
    with contextlib.closing(Ports()) as ports, running(*up, "--port", ports.first, cwd=tmp_path):
        use(Node(ports.first), installed)


def test_a_node_runs_in_the_image(installed, tmp_path):
    require("buildah")
    require("root, for Buildah,", os.geteuid() == 0)
    buildah = ["buildah", "--root", tmp_path / "store", "--runroot", tmp_path / "run", "--storage-driver", "vfs"]
    builder = " ".join(map(str, [*buildah, "build", "--isolation", "chroot"]))
    run(ROOT / "deploy/image", installed / "deltrie", env=os.environ | {"BUILDER": builder})
    image = json.loads(run(*buildah, "inspect", "deltrie"))["OCIv1"]["config"]
    container = run(*buildah, "from", "--pull-never", "deltrie").strip()
    with contextlib.closing(Ports()) as ports:
        node = Node(ports.first)
        flags = ["--host", HOST, "--port", node.port, "--seeds", node.address, "--copies", 1, "--workers", 1]
        start = [*buildah, "run", "--isolation", "chroot", "--env", "DELTRIE_LISTEN_EVERYWHERE=false", container]
        with running(*start, *image["Entrypoint"], *image["Cmd"], *flags, cwd=tmp_path):
            run(installed / "deltrie", "init", "--at", node.address, "--expect", 1, timeout=120)
            use(node, installed)
