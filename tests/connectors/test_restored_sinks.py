"""The sink of a trial restore leaves the original's table alone."""

# ruff: noqa: F811
import pytest
from harness import eventually
from harness.commands import run
from harness.postgres_sink import create, delivered, node, server  # noqa: F401
from harness.sinks import failure


@pytest.mark.parametrize("advice", ["drop the original", "replace"])
def test_a_restored_sink_takes_no_table_that_its_original_is_writing(start_cluster, node, server, tmp_path, advice):
    server.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    create(node, server)
    run("backup", tmp_path / "backup", node)
    node.sql("INSERT INTO t VALUES (2)")
    assert delivered(node, server) == [(1,), (2,)]

    trial = start_cluster("trial", nodes=1, workers=1, flags=["--copies", 1])[0]
    run("restore", tmp_path / "backup", trial)
    trial.sql(f"ALTER SINK s SET (connection = '{server.url}')")
    trial.sql("ALTER SINK s RESUME")
    assert "changes of the original" in failure(trial)
    node.sql("INSERT INTO t VALUES (3)")
    assert delivered(node, server) == [(1,), (2,), (3,)]

    if advice == "replace":
        trial.sql("ALTER SINK s SET (replace = true)")
    else:
        node.sql("DROP SINK s")
    trial.sql("ALTER SINK s RESUME")
    eventually(lambda: server.sql("TABLE t") == [(1,)])
