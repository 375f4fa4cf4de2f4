"""With credentials, no node's folder or log, and no dump or backup, has a connector's secret in the clear."""

import contextlib
import shutil

import pytest
from harness import deltrie, eventually
from harness.sinks import failure, wait_delivered
from harness.upstream import Upstream
from harness.users import make_credentials

PASSWORD, SPARE = "sesame-in-a-url", "sesame-in-a-secret"


@pytest.fixture
def server():
    with contextlib.closing(Upstream()) as started:
        started.sql(f"CREATE USER courier SUPERUSER PASSWORD '{PASSWORD}'")
        started.sql("CREATE TABLE named (id INT PRIMARY KEY); CREATE TABLE inline (id INT PRIMARY KEY)")
        yield started


def url_of(server):
    return server.url.replace("//postgres:password@", f"//courier:{PASSWORD}@")


def create_sinks(node, server):
    """One has its password in a secret, and the other in an option."""
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    node.sql(f"CREATE SECRET url AS '{url_of(server)}'")
    node.sql(f"CREATE SECRET spare AS '{SPARE}'")
    node.sql("CREATE SINK named FROM t INTO POSTGRES (connection = SECRET url, table = 'named')")
    node.sql(f"CREATE SINK inline FROM t INTO POSTGRES (connection = '{url_of(server)}', table = 'inline')")


def check_delivery(node, server, id):
    node.sql("INSERT INTO t VALUES (%s)", [id])
    wait_delivered(node, sinks=2)
    for table in ("named", "inline"):
        assert server.sql(f"SELECT id FROM {table} ORDER BY id") == node.sql("SELECT id FROM t ORDER BY id")


def files_with_secrets(*folders):
    found = []
    for path in (path for folder in folders for path in folder.rglob("*")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            found += [path] if b"sesame-in" in path.read_bytes() else []
    return found


def restart_with(cluster, credentials):
    for node in cluster.nodes:
        node.kill()
        node.credentials = credentials
    cluster.credentials = credentials
    return cluster.restart_all()[0]


def test_secrets_are_sealed_from_the_start_and_outlast_new_certificates(start_cluster, server, tmp_path):
    credentials = make_credentials(tmp_path / "credentials")
    cluster = start_cluster(workers=1, credentials=credentials)
    create_sinks(cluster[0], server)
    check_delivery(cluster[1], server, 1)
    for command in ("dump", "backup"):
        deltrie(command, tmp_path / command, "--at", cluster[0].address, "--credentials", credentials).check_returncode()
    assert files_with_secrets(cluster.dir, tmp_path / "dump", tmp_path / "backup") == []

    (credentials / "node.key").unlink()
    check_delivery(restart_with(cluster, make_credentials(credentials)), server, 2)


def test_secrets_that_were_kept_in_the_clear_are_sealed_and_erased_on_every_node(start_cluster, server, tmp_path):
    cluster = start_cluster(workers=1)
    create_sinks(cluster[0], server)
    check_delivery(cluster[0], server, 1)
    assert all(files_with_secrets(node.dir) for node in cluster.nodes)

    node = restart_with(cluster, make_credentials(tmp_path / "credentials"))
    eventually(lambda: not files_with_secrets(cluster.dir), seconds=20)
    check_delivery(cluster.restart_all()[0], server, 2)
    assert files_with_secrets(cluster.dir) == []
    check_delivery(node, server, 3)


@pytest.mark.parametrize("remedy", ["former.scram", "give again"])
def test_a_missing_or_wrong_key_stops_only_the_connectors_and_says_what_to_do(start_cluster, server, tmp_path, remedy):
    first, second = (make_credentials(tmp_path / name) for name in ("first", "second"))
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1], credentials=first)
    create_sinks(cluster[0], server)
    check_delivery(cluster[0], server, 1)
    for id, credentials, advice in [(2, None, "--credentials"), (3, second, "former.scram")]:
        node = restart_with(cluster, credentials)
        node.sql("INSERT INTO t VALUES (%s)", [id])
        assert advice in failure(node, "named") and 'ALTER SECRET "url"' in failure(node, "named")
        assert advice in failure(node, "inline") and "SET (connection" in failure(node, "inline")

    if remedy == "former.scram":
        shutil.copy(first / "password.scram", second / "former.scram")
        node = restart_with(cluster, second)
        eventually(lambda: "sealed the secrets" in node.log())
        (second / "former.scram").unlink()
        restart_with(cluster, second)
    else:
        node.sql(f"ALTER SECRET url AS '{url_of(server)}'")
        node.sql(f"ALTER SINK inline SET (connection = '{url_of(server)}')")
    check_delivery(node, server, 4)
    assert files_with_secrets(cluster.dir) == []
