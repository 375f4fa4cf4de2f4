"""What sinks deliver, and when they have."""

import collections
import contextlib
import itertools

import pytest

from . import eventually
from .upstream import Upstream


@pytest.fixture
def postgres(tmp_path):
    with contextlib.closing(Upstream()) as started:
        yield started


def now(node):
    return node.sql("SELECT current_tick()")[0][0]


def wait_delivered(node, sinks=1):
    """Until every sink has committed all that has been written."""
    time, last = now(node), []

    def has_come():
        last[:] = node.sql("SELECT position, state, error FROM system.sinks")
        return sum(int(position or 0) >= time for position, *_ in last) == sinks

    try:
        eventually(has_come)
    except AssertionError:
        pytest.fail(f"the sinks have not reached {time}: {last}")


def failure(node, name="s"):
    return eventually(lambda: node.sql("SELECT error FROM system.sinks WHERE name = %s AND error IS NOT NULL", [name]))[
        0
    ][0]


def times_in(topic):
    """Each time with its changes, as far as the progress topic goes. It must list each once, in order, with its count."""
    progress = topic.progress().values()
    assert all(a["time"] < b["time"] for a, b in itertools.pairwise(progress))
    times = collections.defaultdict(list)
    for change in topic.values():
        if change["time"] <= progress[-1]["time"]:
            times[change["time"]].append((*change["row"].values(), change["diff"]))
    assert {it["time"]: it["messages"] for it in progress if it["messages"]} == {
        at: len(it) for at, it in times.items()
    }
    return {at: sorted(times[at]) for at in sorted(times)}
