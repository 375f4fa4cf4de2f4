"""A node that is cut off answers nothing by what it knew before, since the others may have changed that."""

import contextlib
import http.server
import json
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, deltrie, eventually, expect_status
from harness.network import Network, in_namespace
from harness.users import connect


def cut_off_first(cluster):
    """Returns once the others go on without it."""
    generation = cluster[1].status()["generation"]
    cluster.network.cut(cluster.nodes[:1], cluster.nodes[1:])
    eventually(
        lambda: (
            (status := cluster[1].status())["ready"]
            and status["generation"] > generation
        )
    )


def answers(questions):
    """Asks them all at once, since each may wait for many seconds. Gives each one's answer or error, as text."""

    def answer(question):
        try:
            return str(question())
        except (pa.ArrowException, psycopg.Error) as error:
            return str(error)

    with ThreadPoolExecutor(len(questions)) as threads:
        return dict(
            zip(questions, threads.map(answer, questions.values()), strict=True)
        )


def assert_all_unavailable(questions):
    assert {
        what: said
        for what, said in answers(questions).items()
        if "the cluster is unavailable" not in said
    } == {}


@in_namespace
def test_a_stream_that_was_superseded_unseen_names_no_number_and_no_duplicate(
    start_cluster, request, tmp_path
):
    network = Network()
    cluster = start_cluster(
        workers=1, network=network, flags=["--insecure"]
    ).wait_settled()
    cluster[1].sql("CREATE TABLE t (a BIGINT NOT NULL)")
    # Each old stream has saved batch 1. Then the producer is dropped, or dropped and begun again with two other batches.
    late_batches = {
        "gap": (3, [3]),
        "other rows": (1, [11]),
        "bad rows": (2, [None]),
        "duplicate": (1, [1]),
    }
    with contextlib.ExitStack() as streams:
        old = {
            name: streams.enter_context(Producer(cluster[0], "t", name))
            for name in late_batches
        }
        for stream in old.values():
            stream.write(1, {"a": [1]})
        cut_off_first(cluster)
        for name in old:
            cluster[1].sql(f'DROP PRODUCER "{name}"')
            if name != "duplicate":
                with Producer(cluster[1], "t", name) as new:
                    new.write(1, {"a": [11]})
                    new.write(2, {"a": [12]})

        def late(name):
            seq, values = late_batches[name]
            return lambda: old[name].write(seq, {"a": pa.array(values, pa.int64())})

        assert_all_unavailable({name: late(name) for name in old})


@in_namespace
def test_a_connection_is_not_answered_by_an_old_catalog(
    start_cluster, request, tmp_path
):
    network, credentials = Network(), tmp_path / "credentials"
    hosts = ",".join(network.host(index) for index in range(3))
    assert (
        deltrie("credentials", "--dir", credentials, "--hosts", hosts).returncode == 0
    )
    cluster = start_cluster(
        workers=1, network=network, credentials=credentials
    ).wait_settled()
    cluster[1].sql("CREATE TABLE old (a BIGINT); CREATE USER ada PASSWORD 'ada secret'; GRANT READ TO ada")
    statements = [
        "INSERT INTO old VALUES (1)",
        "CREATE TABLE other (a BIGINT)",
        "CREATE USER other PASSWORD 'other secret'",
        "DROP PRODUCER p",
        "SELECT * FROM new",
        "SELECT to_regclass('new')",
        "SELECT current_user, to_regclass('new')",
        "SELECT current_user, 'new'::regclass",
        "SELECT current_user, has_table_privilege('old', 'insert')",
    ]
    with contextlib.ExitStack() as connections:
        *sessions, waiting = [
            connections.enter_context(connect(cluster[0], "ada"))
            for _ in range(len(statements) + 1)
        ]
        cut_off_first(cluster)
        cluster[1].sql("CREATE TABLE new (a BIGINT); GRANT ADMINISTER TO ada")
        cluster[1].sql("CREATE TABLE pg_mine (a BIGINT)")

        def asking(session, statement):
            return lambda: session.execute(statement).fetchall()

        assert_all_unavailable(
            {
                it: asking(session, it)
                for session, it in zip(sessions, statements, strict=True)
            }
        )

        # By the old catalog this is one of PostgreSQL's own tables.
        waiting.pgconn.send_query(b"SELECT * FROM pg_mine")
        network.heal(cluster.nodes)
        error = waiting.pgconn.get_result().error_field(
            psycopg.pq.DiagnosticField.SQLSTATE
        )
        assert waiting.pgconn.get_result() is None and error in (None, b"57P03")


def test_an_open_stream_has_no_duplicates_in_a_table_that_was_dropped(cluster, db):
    db.execute("CREATE TABLE t (a BIGINT)")
    with Producer(cluster[1], "t") as producer:
        producer.write(1, {"a": [1]})
        assert producer.write(1, {"a": [1]})["duplicate"]
        db.execute("DROP TABLE t")
        with expect_status("NOT_FOUND"):
            producer.write(1, {"a": [1]})


@in_namespace
def test_a_drain_is_not_refused_by_an_old_list_of_nodes(start_cluster, request, tmp_path):
    cluster = start_cluster(workers=1, network=Network(), flags=["--insecure"]).wait_settled()
    cut_off_first(cluster)
    new = cluster.add_node()
    cluster.network.cut([cluster[0]], [new])
    cluster.wait_ready([new])
    with pytest.raises(urllib.error.HTTPError) as refusal:
        cluster[0].http("/drain", post={"node": new.address})
    with refusal.value as response:
        assert response.status == 503, response.read()


@pytest.mark.parametrize("first_is_behind", [False, True])
def test_a_drain_does_not_end_on_the_word_of_a_node_from_before_the_join(first_is_behind):
    """A real node is behind and yet ready only for a moment, so this one is played."""

    class Played(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.answer(statuses.pop(0))

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.answer({"draining": leaving, "generation": 3})

        def answer(self, body):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

    def status(generation, *addresses, draining=None):
        nodes = [{"address": it, "machine": it, "up": True, "draining": it == draining, "workers": []} for it in addresses]
        shards = {"shards": 8, "shards_moving": 0, "shards_short_of_copies": 0, "copies": 1}
        return {"ready": True, "time": 1, "generation": generation, "voters": [], "nodes": nodes} | shards

    with http.server.HTTPServer(("127.0.0.1", 0), Played) as server:
        asked, leaving = f"127.0.0.1:{server.server_port - 2}", "127.0.0.1:1"
        before_the_join = status(1, asked)
        statuses = [
            before_the_join if first_is_behind else status(2, asked, leaving),
            before_the_join,
            status(3, asked, leaving, draining=leaving),
            status(4, asked),
        ]
        threading.Thread(target=server.serve_forever).start()
        try:
            done = deltrie("drain", leaving, "--at", asked)
        finally:
            server.shutdown()
    assert "can be stopped" in done.stdout and statuses == [], done
