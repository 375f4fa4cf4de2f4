"""A sink into a real PostgreSQL server."""

import contextlib

import pytest

from .sinks import wait_delivered
from .upstream import Upstream


@pytest.fixture
def server():
    with contextlib.closing(Upstream()) as started:
        yield started


@pytest.fixture
def node(start_cluster):
    return start_cluster(workers=1)[0]


def create(node, server, options="", name="s", relation="t", user="postgres"):
    url = server.url.replace("//postgres:", f"//{user}:")
    node.sql(f"CREATE SINK {name} FROM {relation} INTO POSTGRES (connection = '{url}', table = 't'{options})")


def delivered(node, server, columns="*"):
    wait_delivered(node)
    return server.sql(f"SELECT {columns} FROM t ORDER BY 1")


WAITING = "SELECT pid FROM pg_locks WHERE NOT granted"


def start(node, server, address=None):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    direct = f"{server.host}:{server.ports.first}"
    url = server.url.replace(direct, address or direct)
    node.sql(f"CREATE SINK s FROM t INTO POSTGRES (connection = '{url}?tcp_user_timeout=2000', table = 't')")
    assert delivered(node, server) == []
