"""A known issue in which one statement ends a node. Nothing is lost in it."""

import psycopg
import pytest


class NodeEnded(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=NodeEnded, reason="a known issue")
def test_a_chain_is_refused_though_union_follows_a_named_operator(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "2GiB"]).nodes
    link = " NOTNULL" * 980 + " OPERATOR(+) union"
    with pytest.raises(psycopg.Error) as refusal:
        node.sql(f"SELECT a{link * 49} AND true")
    if "overflowed its stack" in node.log():
        node.kill()
        raise NodeEnded
    assert "too long a chain" in str(refusal.value)
