"""The soak tells files that leak from clients that move."""

import socket

from harness import eventually
from soak import growth, weigh


def grown(*late):
    """Two nodes, each with 40 files and 20 clients until the last quarter."""

    def sample(nodes):
        steady = {"memory_mib": 200, "disk_mib": 100, "threads": 16}
        return [steady | {"open_files": files, "clients": clients} for files, clients in nodes]

    return list(growth([sample([(40, 20)] * 2)] * 3 + [sample(late)]))


def test_nine_more_files_are_growth_wherever_they_are_and_clients_that_move_are_not():
    assert grown((40, 40), (40, 0)) == []
    assert grown((40, 29), (40, 20)) == ["the cluster's open_files"]
    assert grown((45, 20), (44, 20)) == ["the cluster's open_files"]
    assert grown((49, 0), (40, 20)) == ["node 0's open_files"]


def test_only_connections_to_the_ports_for_clients_count_as_clients(start_cluster):
    node = start_cluster(nodes=1)[0]
    sockets = [socket.create_connection((node.host, node.port + offset)) for offset in range(4)]
    eventually(lambda: weigh(node)["clients"] == 3)
    for each in sockets:
        each.close()
    eventually(lambda: weigh(node)["clients"] == 0)
