"""Work whose memory nobody has reserved. A container would kill a node that passes `--memory`."""

import contextlib
import functools
import json

import numpy as np
import psycopg
import pyarrow as pa
from harness import Producer, deltrie
from harness.known import KnownIssue, comes, known_error, known_issue, until_stopped
from harness.memory import MIB, REFUSALS, peak_mib, texts
from pyarrow import flight

pytestmark = known_issue


def expect_within(limit_mib, nodes):
    if (most_mib := max(map(peak_mib, nodes))) > limit_mib:
        raise KnownIssue(f"{most_mib} MiB of {limit_mib}")


def watch(limit_mib, nodes, clients, seconds):
    """Until the clients are done. They may be refused."""
    comes(lambda: all(it.done() for it in clients) or max(map(peak_mib, nodes)) > limit_mib, seconds)
    expect_within(limit_mib, nodes)


@contextlib.contextmanager
def refusable():
    """A node that is short of memory may refuse a write."""
    try:
        yield
    except pa.ArrowException as error:
        if "RESOURCE_EXHAUSTED: " not in str(error) and "UNAVAILABLE: " not in str(error):
            raise


def load_pages(node, key_bytes, mib):
    """Says whether the node has taken them all, within its memory."""
    node.sql("CREATE TABLE page (url TEXT PRIMARY KEY); CREATE TABLE other (a INT)")
    with refusable(), Producer(node, "page") as producer:
        for seq in range(1, mib // 2 + 1):
            producer.send(seq, {"url": texts(2 * MIB // key_bytes, key_bytes)})
        for _ in range(mib // 2):
            producer.ack()
        return peak_mib(node) <= 320
    return False


def read_first_pages(node):
    """The second such query puts the keys in order."""
    for _ in range(3):
        with contextlib.suppress(*REFUSALS):
            assert len(node.sql("SELECT url FROM page ORDER BY url LIMIT 3")) == 3


def test_a_page_of_a_table_with_long_keys_keeps_the_node_within_its_memory(lone_node):
    node = lone_node(320)
    if load_pages(node, key_bytes=400, mib=360):
        read_first_pages(node)
        expect_within(320, [node])


def test_writes_go_on_after_a_page_of_a_table_with_very_long_keys(lone_node):
    node = lone_node(320)
    if load_pages(node, key_bytes=2500, mib=500):
        read_first_pages(node)
        with contextlib.suppress(psycopg.errors.CannotConnectNow), known_error(psycopg.errors.OutOfMemory):
            node.sql("INSERT INTO other VALUES (1)")


def test_a_crowd_of_subscribers_that_start_together_keeps_their_node_within_its_memory(start_cluster):
    cluster = start_cluster(workers=1, flags=["--memory", "384MiB"]).wait_settled()
    node = cluster[0]
    node.sql("CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT)")
    with Producer(node, "t") as producer:
        for seq in range(1, 11):
            producer.write(seq, {"id": np.arange(10_000) + seq * 10_000, "note": texts(10_000, 200)})

    def subscribe():
        ticket = flight.Ticket(json.dumps({"subscribe": "SELECT * FROM t"}))
        with node.flight() as client:
            for _, label in client.do_get(ticket, flight.FlightCallOptions(timeout=30)):
                if json.loads(label.to_pybytes())["complete"]:
                    break

    with until_stopped(cluster, *[subscribe] * 300) as subscribers:
        watch(384, [node], subscribers, 20)


def test_no_node_passes_its_memory_when_many_producers_send_one_key_at_once(start_cluster):
    cluster = start_cluster(nodes=12, workers=1, flags=["--memory", "320MiB"]).wait_settled()
    cluster[0].sql("CREATE TABLE t (depot INT, id INT, note TEXT) WITH (key = 'depot')")
    notes = texts(24_000, 1000)

    def send(index):
        ids = np.arange(len(notes), dtype=np.int32) + len(notes) * index
        batch = pa.record_batch({"depot": np.full_like(ids, 7), "id": ids, "note": notes})
        with Producer(cluster[index], "t") as producer:
            producer.write(1, batch[:1])
            producer.send(2, batch)
            producer.send(3, batch)
            producer.ack(), producer.ack()

    with until_stopped(cluster, *(functools.partial(send, index) for index in range(12))) as producers:
        watch(320, cluster.nodes, producers, 30)


def test_a_row_that_was_acknowledged_can_be_dumped(start_cluster, tmp_path):
    node = start_cluster(nodes=2, workers=1, flags=["--memory", "320MiB"])[0]
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, document TEXT)")
    with refusable(), Producer(node, "t") as producer:
        producer.write(1, {"id": [1], "document": texts(1, 24 * MIB)})
    dump = deltrie("dump", tmp_path / "dump", "--at", node.address)
    if "RESOURCE_EXHAUSTED" in dump.stderr:
        raise KnownIssue(dump.stderr)
    assert dump.returncode == 0, dump.stderr
