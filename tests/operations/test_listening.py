"""Where a node listens: on both families of addresses, and not only on loopback when its peers are elsewhere."""

import socket
import subprocess

import psycopg
from harness import eventually
from harness.cluster import BINARY, Node
from harness.network import in_namespace, shell, use_hosts_file

# The ports are those of each test's own network.
PORT = 19000
FLAGS = ["--workers", 1, "--insecure"]


def connect(host):
    return eventually(lambda: psycopg.connect(host=host, port=PORT, user="deltrie", autocommit=True))


@in_namespace
def test_nodes_that_listen_everywhere_are_reached_by_ipv6_and_ipv4(request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    use_hosts_file(tmp_path, "::1 a.test b.test\n")
    flags = [*FLAGS, "--seeds", f"a.test:{PORT}", "--listen-everywhere"]
    nodes = [
        Node(port, tmp_path / name, [*flags, "--machine", name], host=f"{name}.test", expect=2)
        for name, port in [("a", PORT), ("b", PORT + 10)]
    ]
    try:
        for node in nodes:
            node.start()
        for host in ["::1", "127.0.0.1"]:
            with connect(host) as db:
                eventually(lambda: db.execute("SELECT count(*) FROM system.nodes").fetchone() == (2,))
                own = "SELECT client_addr FROM pg_stat_activity WHERE pid = pg_backend_pid()"
                assert db.execute(own).fetchone() == (host,)
            for offset in range(4):
                socket.create_connection((host, PORT + offset)).close()
    finally:
        for node in nodes:
            node.kill()


@in_namespace
def test_a_node_whose_name_is_loopback_refuses_seeds_elsewhere_until_it_listens_everywhere(request, tmp_path):
    shell("ip", "link", "set", "lo", "up")
    shell("ip", "address", "add", "10.0.0.1", "dev", "lo")
    use_hosts_file(tmp_path, "127.0.1.1 a.test\n10.0.0.2 b.test\n")
    node = Node(PORT, tmp_path / "a", [*FLAGS, "--seeds", f"a.test:{PORT},b.test:{PORT}"], host="a.test")
    done = subprocess.run([BINARY, *node.arguments()], capture_output=True, text=True, timeout=60, check=False)
    assert done.returncode == 1 and "loopback" in done.stderr and "--listen-everywhere" in done.stderr
    node.flags.append("--listen-everywhere")
    node.start()
    try:
        eventually(lambda: socket.create_connection(("10.0.0.1", PORT + 3))).close()
    finally:
        node.kill()
