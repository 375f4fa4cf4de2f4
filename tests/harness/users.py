"""A cluster with credentials, and its users."""

import base64
import contextlib
import hashlib
import re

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


def has_salted_password(folder, password):
    """Whether any file has the hash from which a SCRAM client makes its proofs."""
    files = b""
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            files += path.read_bytes()
    salts = set(re.findall(rb"SCRAM-SHA-256\$([^$]{24})\$", files))
    assert salts
    hashes = (hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), 4096) for salt in salts)
    return any(base64.b64encode(hash) in files for hash in hashes)


def connect(node, name):
    return node.connect(user=name, password=f"{name} secret")


def run(connection, script):
    """Each statement in a transaction of its own. Gives the last one's rows, if it has any."""
    for statement in script.split(";"):
        cursor = connection.execute(statement)
    return cursor.fetchall() if cursor.description else None
