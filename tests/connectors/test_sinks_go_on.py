"""A sink goes on by itself once its relation can be read again, and until then shows how far behind it is."""

# ruff: noqa: F811
import pytest
from harness.postgres_sink import create, node, server  # noqa: F401
from harness.sinks import failure, now, wait_delivered


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_its_lag_grows_and_its_error_stays_while_a_row_is_refused(node, server, has_snapshot):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)" + ("" if has_snapshot else "; INSERT INTO t VALUES (30)"))
    server.sql("CREATE TABLE t (id INT PRIMARY KEY CHECK (id < 30))")
    create(node, server)
    if has_snapshot:
        wait_delivered(node)
        node.sql("INSERT INTO t VALUES (30)")
    written = now(node)
    assert "violates check" in failure(node)
    while server.log().count("violates check") < 5:
        age_ms = now(node) - written
        [(lag_ms, error)] = node.sql("SELECT lag_ms, error FROM system.sinks")
        assert error and lag_ms >= age_ms // 2
