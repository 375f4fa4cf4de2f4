"""Among many nodes, a subscriber that is far behind catches up through the relays."""

import os
import random
from pathlib import Path

from harness import Producer, Subscriber

NODES, TICKS, ROWS = 40, 40, 200
QUERY = "SELECT id, body FROM t"


def sockets(node):
    links = (os.path.realpath(path) for path in Path(f"/proc/{node.process.pid}/fd").iterdir())
    return {link for link in links if "socket:" in link}


def test_a_backlog_of_many_megabytes_comes_whole_without_a_link_to_every_owner(start_cluster):
    cluster = start_cluster(nodes=NODES, workers=1, flags=["--memory", "1GiB"])
    writer, reader = cluster[0], cluster[NODES // 2]
    writer.sql("CREATE TABLE t (id BIGINT, body TEXT) WITH (retain = '10 minutes')")
    with Subscriber(writer, QUERY) as first:
        first.next()
    sent, generation = {}, reader.status()["generation"]
    with Producer(writer, "t") as producer:
        for tick in range(TICKS):
            ids, bodies = range(tick * ROWS, (tick + 1) * ROWS), [random.randbytes(2000).hex() for _ in range(ROWS)]
            time = producer.write(tick + 1, {"id": list(ids), "body": bodies})["time"]
            sent[time] = dict.fromkeys(zip(ids, bodies), 1)
    before, heard = sockets(reader), {}
    with Subscriber(reader, QUERY, after=first.time, merge=True) as merging:
        merged = {}
        while merging.time < time:
            merged |= merging.next()
    assert merged == {row: 1 for rows in sent.values() for row in rows}
    with Subscriber(reader, QUERY, after=first.time) as resumed:
        while resumed.time < time:
            if changes := resumed.next():
                heard[resumed.time] = changes
        new_links = len(sockets(reader) - before)
    assert heard == sent
    print(f"{new_links} new links")
    # A new generation, as after a stall of a real disk, dials links of its own.
    assert new_links < NODES // 4 or reader.status()["generation"] != generation
