"""Secrets that lay in the clear also leave the log of a node that no longer votes."""

from harness import eventually
from harness.users import make_credentials


def has_secret(node):
    def read(path):
        try:
            return path.read_bytes()
        except (FileNotFoundError, IsADirectoryError):
            return b""

    return any(b"sesame-in-a-secret" in read(path) for path in node.dir.rglob("*"))


def test_a_secret_is_erased_on_a_node_that_has_lost_its_vote(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, machines=3, workers=1).wait_settled()
    cluster[1].sql("CREATE SECRET spare AS 'sesame-in-a-secret'")
    former = next(node for node in (cluster[0], cluster[3]) if node.address in cluster[1].status()["voters"])
    eventually(lambda: has_secret(former))
    former.kill()
    eventually(lambda: former.address not in cluster[1].status()["voters"], seconds=120)

    cluster.credentials = make_credentials(tmp_path / "credentials")
    for node in cluster.nodes:
        node.kill()
        node.credentials = cluster.credentials
    cluster.restart_all().wait_settled()
    assert former.address not in cluster[1].status()["voters"]
    eventually(lambda: not any(map(has_secret, cluster.nodes)))
