"""What a cluster shows of its own state."""

import json
import time

import psycopg
from pyarrow import flight

from .scales import worst


def evicted(node):
    with node.flight() as client:
        (answer,) = client.do_action(flight.Action("evicted", b""))
    return json.loads(answer.body.to_pybytes())["evicted"]


def arrangements(cluster, relation):
    workers = [worker for node in cluster[0].status()["nodes"] for worker in node["workers"]]
    return [each for worker in workers for each in worker.get("arrangements", []) if each["relation"] == relation]


def hot_keys(cluster, relation):
    return max((each["hot_keys"] for each in arrangements(cluster, relation)), default=0)


def is_awaited(node, table):
    try:
        node.sql(f"BEGIN; LOCK TABLE {table} NOWAIT; ROLLBACK")
    except psycopg.errors.LockNotAvailable:
        return True
    return False


RECLAIM_S = 60


def assert_shrinks(scales, rows):
    """With no command to prompt it. The last write has just been acknowledged."""
    quiet, lives = time.monotonic(), scales.live(rows)
    while (waited := time.monotonic() - quiet) < RECLAIM_S:
        if max(max(live.ratios(weight)) for live, weight in zip(lives, scales.weigh())) <= 3:
            break
        time.sleep(0.5)
    assert worst(f"{waited:.0f} s after deleting 90%", scales.weigh(), lives) <= 3
