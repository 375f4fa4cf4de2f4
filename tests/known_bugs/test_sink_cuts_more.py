"""A PostgreSQL sink cuts values of some more types in silence."""

import contextlib

import psycopg
import pytest
from harness import eventually
from harness.known import KnownIssue, certain_known_issue
from test_postgres_sink import create, server  # noqa: F401

RANGE = "[2027-01-01 09:00+05,2027-01-01 17:00+05)"


@pytest.mark.parametrize(
    ("ours", "theirs", "value"),
    [
        pytest.param("TSTZRANGE", "DATERANGE", RANGE, marks=certain_known_issue),
        pytest.param("TSTZRANGE", "TSRANGE", RANGE, marks=certain_known_issue),
        ("TSTZRANGE", "TSTZRANGE", RANGE),
    ],
)
def test_a_range_is_delivered_whole_or_not_at_all(start_cluster, server, ours, theirs, value):  # noqa: F811
    """Wrong answer. sinks.md: "A column that would round or cut values is refused". It becomes `empty`, or moves by 5 h.

    Cause: `Column::keeps` is true for every type that it does not list.
    """
    node = start_cluster(nodes=1, workers=2, flags=["--copies", 1])[0]
    node.sql(f"CREATE TABLE t (id INT PRIMARY KEY, v {ours}); INSERT INTO t VALUES (1, '{value}')")
    server.sql(f"CREATE TABLE t (id INT PRIMARY KEY, v {theirs})")
    with contextlib.suppress(psycopg.errors.DatatypeMismatch):
        create(node, server)
        eventually(lambda: server.sql("TABLE t") or node.sql("SELECT 1 FROM system.sinks WHERE error IS NOT NULL"))
    if cut := server.sql(f"SELECT v::text FROM t WHERE v::text::{ours} <> '{value}'"):
        raise KnownIssue(cut)
