"""Most tests of a file share one cluster of three nodes, and find it empty. Those that break things start their own."""

import contextlib
import inspect
import itertools
import os
import random
import re
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster, require  # noqa: E402
from harness.apache_kafka import start_kafka  # noqa: E402, F401
from harness.faults import Audit  # noqa: E402
from harness.kafka import broker, own_broker  # noqa: E402, F401
from harness.memory import lone_node  # noqa: E402, F401
from harness.network import INSIDE  # noqa: E402
from random_sql import engines  # noqa: E402

TIMED = re.compile(r"time\.(sleep|monotonic|time|perf_counter)\(|slow_disk")
FOLDERS_ON_DISK = ["disks", "memory"]


def pytest_addoption(parser):
    parser.addoption(
        "--size", choices=["small", "wide", "deep"], default="small", help="of the clusters that are weighed"
    )
    parser.addoption("--nodes", type=int, help="how many nodes they have, instead of what --size says")
    parser.addoption("--seconds", type=int, help="how long their load lasts, instead of what --size says")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for function, same in itertools.groupby(items, lambda item: item.function):
        if TIMED.search(inspect.getsource(function)):
            for item in same:
                item.add_marker("timed")


@pytest.fixture(autouse=True)
def seeded(request):
    """What a test draws from the module `random` follows from its name."""
    random.seed(request.node.name)


@pytest.fixture
def tmp_path(tmp_path, request):
    """`./test` keeps tests' data in memory, so that none stalls another's syncs. Tests of disks and spilling get a real one."""
    disk = os.environ.get("DELTRIE_TEST_DISK")
    if not disk or request.path.parent.name not in FOLDERS_ON_DISK or INSIDE in os.environ:
        yield tmp_path
        return
    with tempfile.TemporaryDirectory(dir=disk) as folder:
        yield Path(folder)


@pytest.fixture
def start_cluster(tmp_path):
    """A function that takes `Cluster`'s options, and returns one that is ready unless `wait` is false."""
    with contextlib.ExitStack() as clusters:

        def start(name="cluster", wait=True, **options):
            cluster = Cluster(tmp_path / name, **options)
            clusters.callback(cluster.stop)
            clusters.callback(lambda: print(cluster.logs()))
            return cluster.wait_ready() if wait else cluster

        yield start


@pytest.fixture
def audited(start_cluster, request):
    """A function that takes `Cluster`'s options, and returns an `Audit` of a new cluster. The test's name is its seed."""
    return lambda **options: Audit(start_cluster(**options), request.node.name)


@pytest.fixture(scope="module")
def shared_clusters():
    """Users, producers and logs outlast a test, and files come to a process in any order. So none is kept across files."""
    clusters = []
    yield clusters
    for cluster in clusters:
        cluster.stop()


@pytest.fixture
def cluster(shared_clusters, tmp_path_factory):
    if not shared_clusters:
        shared_clusters.append(Cluster(tmp_path_factory.mktemp("shared")))
    cluster = shared_clusters.pop()
    # A cluster that can't be emptied is stopped, so that one failure does not become many.
    with contextlib.ExitStack() as on_failure:
        on_failure.callback(cluster.stop)
        on_failure.callback(lambda: print(cluster.logs()))
        yield cluster.wait_ready()
        cluster.check_alive()
        for (sink,) in cluster[0].sql("SELECT name FROM system.sinks"):
            cluster[0].sql(f'DROP SINK IF EXISTS "{sink}"')
        for (table,) in cluster[0].sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
            cluster[0].sql(f'DROP TABLE "{table}" CASCADE')
        for (schema,) in cluster[0].sql("SELECT name FROM pg_definitions WHERE kind = 'schema'"):
            cluster[0].sql(f'DROP SCHEMA "{schema}" CASCADE')
        for (function,) in cluster[0].sql("SELECT name FROM pg_definitions WHERE kind = 'f'"):
            cluster[0].sql(f"DROP FUNCTION IF EXISTS {function} CASCADE")
        for (sequence,) in cluster[0].sql("SELECT name FROM pg_definitions WHERE kind = 'sequence'"):
            cluster[0].sql(f'DROP SEQUENCE "{sequence}" CASCADE')
        for kind, name in cluster[0].sql("SELECT kind, name FROM pg_definitions WHERE kind IN ('type', 'domain')"):
            cluster[0].sql(f'DROP {kind} IF EXISTS "{name}" CASCADE')
        on_failure.pop_all()
    shared_clusters.append(cluster)


@pytest.fixture
def db(cluster):
    """A connection to the shared cluster's first node, in autocommit."""
    with contextlib.closing(cluster[0].connect()) as connection:
        yield connection


@pytest.fixture(scope="module")
def postgres():
    """The address of a PostgreSQL server to compare with."""
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    with engines.postgres() as address:
        yield address
