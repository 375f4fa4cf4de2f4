"""Runs of the command line that must succeed."""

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
