"""A sink into PostgreSQL gives up a connection on which no answer will come, and no other."""

import contextlib

from harness import eventually
from harness.kafka_link import Link
from harness.postgres_sink import WAITING, delivered, node, server, start  # noqa: F401


class ForgetfulProxy(Link):
    """It takes the requests of the `forgotten` connections, and passes none on."""

    forgotten = ()

    def _requests(self, client, upstream):
        while data := client.recv(1 << 16):
            if client not in self.forgotten:
                upstream.sendall(data)


def test_it_gives_up_a_connection_that_a_proxy_has_forgotten(node, server):  # noqa: F811
    with contextlib.closing(ForgetfulProxy(server.ports.first)) as proxy:
        start(node, server, proxy.address)
        # While it is blocked, it is known to be within no `COPY`, and to have connected.
        with contextlib.closing(server.connect(autocommit=False)) as holder:
            holder.execute("SELECT FROM deltrie_sinks FOR UPDATE")
            eventually(lambda: server.sql(f"{WAITING} INTERSECT SELECT pid FROM pg_stat_activity WHERE query ^@ 'BEGIN'"))
            proxy.forgotten = list(proxy.sockets)
        node.sql("INSERT INTO t VALUES (1)")
        assert delivered(node, server) == [(1,)]


def test_it_keeps_a_connection_that_waits_for_a_lock(node, server):  # noqa: F811
    start(node, server)
    with contextlib.closing(server.connect(autocommit=False)) as holder:
        holder.execute("INSERT INTO t VALUES (1)")
        node.sql("INSERT INTO t VALUES (1)")
        waiting = eventually(lambda: server.sql(WAITING))
        eventually(lambda: node.sql("SELECT state FROM system.sinks") == [("stalled",)])
        assert server.sql(WAITING) == waiting
    assert delivered(node, server) == [(1,)]
