"""A subscriber has each change once, though the owners that it comes from have not computed the view alike."""

import collections
import contextlib
import json
import os
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from harness import Producer, Subscriber, require
from harness.clients import rows_of
from harness.network import in_namespace, shell
from pyarrow import flight


@pytest.mark.slow
def test_a_change_of_the_clock_goes_on_from_an_owner_that_has_caught_up_with_it(start_cluster):
    """The first owner has each address's parcels fall due in one tick, and the next has one in each millisecond."""
    cluster = start_cluster(nodes=4, workers=1, flags=["--memory", "512MiB"]).wait_settled()
    node, groups = cluster[0], 20_000
    node.sql("CREATE TABLE parcel (address TEXT, due TIMESTAMPTZ)")
    node.sql("""CREATE MATERIALIZED VIEW overdue AS
        SELECT address, count(*) FROM parcel WHERE due < now() GROUP BY address""")
    addresses, due_ms = [os.urandom(500).hex() for _ in range(groups)], int(time.time() * 1000) + 8_000
    with Producer(node, "parcel") as producer:
        for seq in 1, 2, 3:
            due = pa.array([due_ms + seq] * groups, pa.timestamp("ms", "UTC"))
            producer.write(seq, {"address": addresses, "due": due})

    # Its window does not grow, so the owners can't send all at once.
    client = flight.connect(f"grpc://{node.host}:{node.port + 1}", generic_options=[("grpc.http2.bdp_probe", 0)])
    stream = client.do_get(flight.Ticket(json.dumps({"subscribe": "SELECT * FROM overdue"})))
    contents, seen = collections.Counter(), collections.Counter()
    for batch, metadata in stream:
        label = json.loads(metadata.to_pybytes())
        if batch.num_rows and not seen:
            cluster[2].kill()
        for address, count, diff in rows_of(batch):
            contents[address, count] += diff
            seen[label["time"], address, count] += 1
        if label["complete"] and label["time"] > due_ms + 3:
            break
    stream.cancel()
    assert collections.Counter((count, copies) for (_, count), copies in contents.items() if copies) == {(3, 1): groups}
    assert set(seen.values()) == {1}


def received_bytes(node):
    """For each of the node's connections, by its own port and its peer's."""
    text = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    lines = [line for line in text.splitlines() if f"pid={node.process.pid}," in line and "bytes_received" in line]
    return {
        tuple(re.findall(r"127\.0\.0\.1:(\d+)", line)): int(re.search(r"bytes_received:(\d+)", line)[1])
        for line in lines
    }


def link_of_scans(node):
    """The connection by which the node gets the rows of its scans, and the messages of its rounds."""
    node.sql("CREATE TABLE ballast AS SELECT md5(g::text) FROM generate_series(1, 30000) g")
    before = received_bytes(node)
    node.sql("SELECT * FROM ballast")
    return max(received_bytes(node).items(), key=lambda it: it[1] - before.get(it[0], 0))[0]


@contextlib.contextmanager
def losing_packets(link):
    chain = "add table ip cuts; add chain ip cuts in { type filter hook input priority 0; }"
    shell("nft", f"{chain}; add rule ip cuts in tcp dport {link[0]} tcp sport {link[1]} drop")
    try:
        yield
    finally:
        shell("nft", "delete table ip cuts")


@contextlib.contextmanager
def repeating(step):
    is_over = threading.Event()

    def repeat():
        number = 0
        while not is_over.wait(0.005):
            step(number := number + 1)

    with ThreadPoolExecutor() as pool:
        running = pool.submit(repeat)
        try:
            yield
        finally:
            is_over.set()
        running.result()


@pytest.mark.slow
@in_namespace
def test_a_push_has_each_row_once_though_its_view_is_built_again_between_its_owners_pictures(
    request, tmp_path, start_cluster
):
    """Lost packets hold one owner up. The other has read the view with its key at home, and this one finds it spread."""
    require("ss")
    shell("ip", "link", "set", "lo", "up")
    first, second = start_cluster(nodes=2, workers=1).nodes
    first.sql("CREATE TABLE parcels (id INT PRIMARY KEY, depot INT NOT NULL)")
    first.sql("CREATE MATERIALIZED VIEW v WITH (key = 'depot') AS SELECT depot, id FROM parcels WHERE id > 0")
    link = link_of_scans(second)
    with first.connect() as db, Subscriber(first, "SELECT * FROM v") as subscriber, contextlib.ExitStack() as writing:

        def insert(low, high):
            db.execute(f"INSERT INTO parcels SELECT g, 7 FROM generate_series({low}, {high}) g")

        writing.enter_context(repeating(lambda number: insert(10 * number, 10 * number + 9)))
        while len(subscriber.through(first.sql("SELECT current_tick()")[0][0])) < 100:
            pass
        with losing_packets(link):
            time.sleep(0.4)
            writing.close()
            db.execute("ALTER MATERIALIZED VIEW v PAUSE")
            insert(1_000_001, 1_100_000)
            db.execute("ALTER MATERIALIZED VIEW v RESUME")
            db.execute("SELECT count(*) FROM v")
        try:
            heard = subscriber.through(db.execute("SELECT current_tick()").fetchone()[0])
        except pa.ArrowException as error:
            # It may have seen the pause, or have been held up for longer than history is kept.
            assert re.search("is paused|OUT_OF_RANGE", str(error))
            return
        assert heard == dict.fromkeys(db.execute("SELECT * FROM v").fetchall(), 1)
