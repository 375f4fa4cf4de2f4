"""Runs of the command line that must succeed."""

import json

from pyarrow import flight

from . import deltrie


def dump_and_restore(cluster, path, empty):
    done = deltrie("dump", path, "--at", cluster[0].address)
    assert done.returncode == 0, done.stderr
    cluster[0].sql(empty)
    done = deltrie("load", path, "--at", cluster[0].address)
    assert done.returncode == 0, done.stderr


def run(command, place, node):
    done = deltrie(command, place, "--at", node.address)
    assert done.returncode == 0, done.stderr
    return done.stderr


def drop_producers(node):
    """Those that earlier tests have left in the shared cluster would be ahead of an old dump or backup."""
    body = {"as_of": node.sql("SELECT current_tick()")[0][0], "after": 0, "version": node.status()["version"]}
    with node.flight() as client:
        found = list(client.do_action(flight.Action("dump producers", json.dumps(body).encode())))
    for name, _ in (json.loads(producer.body.to_pybytes()) for producer in found):
        node.sql('DROP PRODUCER "{}"'.format(name.replace("\t", '" FOR USER "')))
