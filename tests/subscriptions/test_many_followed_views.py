"""A thousand views that each have a subscriber cost a worker's step no more than one does."""

import contextlib
import os
import resource
import selectors
import threading

import pytest
from harness import eventually

pytestmark = [pytest.mark.slow, pytest.mark.alone]


@contextlib.contextmanager
def subscribers(nodes, names):
    """One connection for each name, which reads all that it is sent. Like any client, it subscribes again after an error."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    heard, stop = set(), threading.Event()

    def subscribe(connection, name):
        os.write(connection.fileno(), b"Q" + (len(name) + 15).to_bytes(4, "big") + f"SUBSCRIBE {name}\0".encode())

    def follow():
        while not stop.wait(0.1):
            for key, _ in selector.select(0):
                with contextlib.suppress(OSError):
                    if os.read(key.fd, 1 << 20).endswith(b"Z\0\0\0\5I"):
                        subscribe(*key.data)
                    heard.add(key.fd)

    with contextlib.ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        for index, name in enumerate(names):
            connection = stack.enter_context(contextlib.closing(nodes[index % len(nodes)].connect()))
            selector.register(connection.fileno(), selectors.EVENT_READ, (connection, name))
            subscribe(connection, name)
        (thread := threading.Thread(target=follow)).start()
        stack.callback(lambda: (stop.set(), thread.join()))
        eventually(lambda: len(heard) == len(names), what="a snapshot for each subscriber")
        yield


def many_small_views(node, count):
    """Each has five rows, of a table of 10,000. `other` is a table that no view reads."""
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, k INT, v BIGINT); CREATE TABLE other (n INT)")
    node.sql("INSERT INTO t SELECT g, g % 500, 0 FROM generate_series(0, 9999) g")
    query = "SELECT k, {}(v + {})::bigint FROM t WHERE k % 100 = {} GROUP BY k"
    views = [f"CREATE MATERIALIZED VIEW v{i} AS {query.format(['sum', 'max'][i % 2], i, i % 100)}" for i in range(count)]
    for first in range(0, count, 50):
        node.sql("; ".join(views[first : first + 50]))
    return [f"v{i}" for i in range(count)]


def test_views_recover_and_writes_go_on_without_one_node_beside_a_thousand_followed_views(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "1GiB"])
    views = many_small_views(cluster[0], 1000)
    with subscribers([cluster[0], cluster[2]], views):
        cluster[1].kill()
        for _ in range(30):
            cluster[0].sql("INSERT INTO other VALUES (1)")
        cluster[0].sql("INSERT INTO t VALUES (10000, 99, 7)")
        assert cluster[2].sql("SELECT * FROM v999 WHERE k = 99") == [(99, 999 + 7)]
