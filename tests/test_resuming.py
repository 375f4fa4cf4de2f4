"""What a past time and a subscription mean while relations and indexes come and go, or the network fails in silence."""

import contextlib
import socket
import threading
import time

import psycopg
import pytest
from harness import Node, Subscriber, eventually, expect_status, read

KEPT = "WITH (retain = '1 minute')"
# How the relation r is made of the rows of t, and how it is replaced by one with other rows.
REPLACEMENTS = {
    "table": (
        f"CREATE TABLE r (n INT) {KEPT}; INSERT INTO r VALUES (1)",
        f"DROP TABLE r; CREATE TABLE r (n INT) {KEPT}; INSERT INTO r VALUES (2)",
    ),
    "materialized view": (
        f"CREATE MATERIALIZED VIEW r {KEPT} AS SELECT n FROM t WHERE n = 1",
        f"DROP MATERIALIZED VIEW r; CREATE MATERIALIZED VIEW r {KEPT} AS SELECT n FROM t WHERE n = 2",
    ),
    "plain view": (
        "CREATE VIEW r AS SELECT n FROM t WHERE n = 1",
        "CREATE OR REPLACE VIEW r AS SELECT n FROM t WHERE n = 2",
    ),
}


def latest(node):
    return node.sql("SELECT current_tick()")[0][0]


class Proxy:
    """The way from one client to a port. Once `cut` is set nothing passes, and neither end is told."""

    def __init__(self, port):
        self.cut, self.sockets = threading.Event(), [socket.create_server(("127.0.0.1", 0))]
        self.port = self.sockets[0].getsockname()[1]
        threading.Thread(target=self._serve, args=[port], daemon=True).start()

    def _serve(self, port):
        client, server = self.sockets[0].accept()[0], socket.create_connection(("127.0.0.1", port))
        self.sockets += [client, server]
        threading.Thread(target=self._pump, args=[client, server], daemon=True).start()
        self._pump(server, client)

    def _pump(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.cut.is_set():
                sink.sendall(data)

    def close(self):
        for each in self.sockets:
            with each, contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("kind", REPLACEMENTS)
def test_no_time_or_subscription_of_a_replaced_relation_passes_for_the_new_ones(cluster, kind):
    create, replace = REPLACEMENTS[kind]
    cluster[0].sql(f"CREATE TABLE t (n INT) {KEPT}; INSERT INTO t VALUES (1), (2); {create}")
    with Subscriber(cluster[1], "SELECT n FROM r") as old:
        assert old.next() == {(1,): 1}
        cluster[0].sql(replace)
        replaced = latest(cluster[0])
        with expect_status("NOT_FOUND", "dropped"):
            old.through(replaced)
    with pytest.raises(psycopg.errors.SnapshotTooOld, match="was created at"):
        cluster[2].sql(f"SELECT n FROM r AS OF {old.time}")
    with expect_status("OUT_OF_RANGE", "was created at"):
        Subscriber(cluster[2], "SELECT n FROM r", after=old.time).next()
    assert cluster[2].sql(f"SELECT n FROM r AS OF {replaced}") == [(2,)]


def test_a_restart_forgets_neither_when_the_last_relation_was_created_nor_when_earlier_ones_were(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    node, times = cluster[0], {}
    node.sql(f"CREATE TABLE t (n INT) {KEPT}; INSERT INTO t VALUES (1)")
    for name in ["earlier", "last"]:
        before = latest(node)
        node.sql(f"CREATE VIEW {name} AS SELECT n FROM t")
        times[name] = before, latest(node)
    node.restart()
    cluster.wait_ready()
    for name, (before, after) in times.items():
        assert node.sql(f"SELECT n FROM {name} AS OF {after}") == [(1,)]
        with expect_status("OUT_OF_RANGE", "was created at"):
            read(node, f"SELECT n FROM {name}", as_of=before)


def test_readers_and_subscribers_notice_no_index_coming_or_going(cluster):
    node, query = cluster[0], "SELECT id FROM t WHERE k = 5"
    node.sql(f"CREATE TABLE t (id INT PRIMARY KEY, k INT) {KEPT}; INSERT INTO t VALUES (1, 5), (2, 6)")
    before_the_index = latest(node)
    node.sql("INSERT INTO t VALUES (3, 5); CREATE INDEX i ON t (k)")
    assert node.sql(f"{query} AS OF {before_the_index}") == [(1,)]
    with (
        Subscriber(cluster[1], query, after=before_the_index) as resumed,
        Subscriber(cluster[2], query) as fresh,
        node.connect() as transaction,
    ):
        assert resumed.through(latest(node)) == {(3,): 1}
        assert fresh.next() == {(1,): 1, (3,): 1}
        assert transaction.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        node.sql("DROP INDEX i; INSERT INTO t (id, k, _diff) VALUES (2, 5, 1), (3, 6, 1)")
        assert sorted(transaction.execute(query)) == [(1,), (3,)]
        assert resumed.through(latest(node)) == {(2,): 1}
        assert fresh.through(latest(node)) == {(1,): 1, (2,): 1}


def test_a_subscriber_on_either_port_can_resume_after_a_silent_cut_and_a_healthy_one_holds_little(cluster):
    node = cluster[0]
    node.sql("; ".join(f"CREATE TABLE {table} (n INT)" for table in ["by_flight", "by_postgres", "healthy"]))
    with (
        contextlib.closing(Proxy(node.port + 1)) as flight_way,
        contextlib.closing(Proxy(node.port)) as postgres_way,
        Subscriber(Node(flight_way.port - 1), "SELECT * FROM by_flight") as by_flight,
        Subscriber(node, "SELECT * FROM healthy") as healthy,
    ):
        connection = Node(postgres_way.port).connect()
        by_postgres = connection.pgconn
        by_postgres.send_query(b"SUBSCRIBE by_postgres")
        by_postgres.set_single_row_mode()
        by_flight.through(latest(node) + 1000)
        held = {"by_flight": by_flight.time, "by_postgres": 0}
        while held["by_postgres"] < by_flight.time:
            # Waiting inside the driver would keep the proxy's threads from running.
            eventually(lambda: by_postgres.consume_input() or not by_postgres.is_busy())
            held["by_postgres"] = int(by_postgres.get_result().get_value(0, 0))
        flight_way.cut.set()
        postgres_way.cut.set()
        cut = time.monotonic()
        node.sql("INSERT INTO by_flight VALUES (1); INSERT INTO by_postgres VALUES (1)")
        written = latest(node)

        def has_lost_that_time():
            healthy.through(latest(node))
            try:
                return node.sql(f"SELECT * FROM healthy AS OF {written}") is None
            except psycopg.errors.SnapshotTooOld:
                return True

        # Reading a time holds it for a moment, so it is left alone at first.
        while time.monotonic() < cut + 6:
            healthy.next()
        eventually(has_lost_that_time)
        for table, after in held.items():
            with Subscriber(cluster[1], f"SELECT * FROM {table}", after=after) as resumed:
                assert resumed.through(written) == {(1,): 1}
        connection.close()


# In the second case the outage's start is no longer retained at the restart, and there is no checkpoint yet.
@pytest.mark.parametrize(("retain_s", "restart_s"), [(20, 0), (28, 21)])
def test_a_view_of_the_clock_retains_a_time_in_an_outage_through_a_later_restart(start_cluster, retain_s, restart_s):
    cluster = start_cluster(nodes=1, workers=1, flags=["--copies", 1])
    (node,) = cluster.nodes
    node.sql(f"""CREATE TABLE jobs (due TIMESTAMPTZ); INSERT INTO jobs VALUES ('2000-01-01');
        CREATE MATERIALIZED VIEW late WITH (retain = '{retain_s} seconds') AS SELECT 1 FROM jobs WHERE due < now()""")
    node.kill()
    time.sleep(10)
    in_outage = int(time.time() * 1000)
    node.start()
    cluster.wait_ready()
    eventually(lambda: latest(node) >= in_outage + restart_s * 1000)
    cluster.restart_all()
    while True:
        try:
            assert node.sql(f"SELECT * FROM late AS OF {in_outage}") == [(1,)]
        except psycopg.DatabaseError:
            assert latest(node) > in_outage + retain_s * 1000
            break
        time.sleep(0.2)
