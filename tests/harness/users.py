"""A cluster with credentials, and its users."""

import base64

import pytest
from pyarrow import flight

from . import Cluster, deltrie


def make_credentials(dir):
    assert deltrie("credentials", "--dir", dir).returncode == 0
    return dir


@pytest.fixture(scope="module")
def secure(tmp_path_factory):
    """Has a table `t`, and the users `reader` and `writer`."""
    dir = tmp_path_factory.mktemp("secure")
    cluster = Cluster(dir, workers=1, credentials=make_credentials(dir / "credentials"))
    try:
        cluster.wait_ready()[0].sql("""
            CREATE TABLE t (a INTEGER);
            CREATE USER reader PASSWORD 'reader secret'; CREATE USER writer PASSWORD 'writer secret';
            GRANT READ TO reader; GRANT WRITE TO writer""")
        yield cluster
    finally:
        cluster.stop()


def as_user(name, password=None, timeout=None):
    words = base64.b64encode(f"{name}:{password or name + ' secret'}".encode())
    return flight.FlightCallOptions(headers=[(b"authorization", b"Basic " + words)], timeout=timeout)


def connect(node, name):
    return node.connect(user=name, password=f"{name} secret")


def run(connection, script):
    """Each statement in a transaction of its own. Gives the last one's rows, if it has any."""
    for statement in script.split(";"):
        cursor = connection.execute(statement)
    return cursor.fetchall() if cursor.description else None
