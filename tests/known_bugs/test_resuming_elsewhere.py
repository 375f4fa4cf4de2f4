"""A time does not say which cluster it is of."""

import concurrent.futures
import threading

import pyarrow as pa
from harness import Subscriber
from harness.known import KnownIssue, certain_known_issue


@certain_known_issue
def test_a_subscriber_cannot_resume_in_another_cluster_with_only_a_time(start_cluster):
    nodes = [start_cluster(name, nodes=1, workers=1, flags=["--copies", 1])[0] for name in ("one", "other")]
    for node in nodes:
        node.sql("CREATE TABLE t (id INT) WITH (retain = '1 hour')")
    ticks, shared, lock = [set(), set()], set(), threading.Lock()

    def tick_until_shared(own):
        with nodes[own].connect() as db:
            while not shared:
                db.execute(f"INSERT INTO t VALUES ({own})")
                (time,) = db.execute("SELECT current_tick()").fetchone()
                with lock:
                    ticks[own].add(time)
                    shared.update(ticks[0] & ticks[1])

    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(tick_until_shared, (0, 1)))
    try:
        with Subscriber(nodes[1], "SELECT id FROM t", after=min(shared)) as moved:
            moved.next()
    except pa.ArrowException as error:
        assert "OUT_OF_RANGE" in str(error)
    else:
        raise KnownIssue
