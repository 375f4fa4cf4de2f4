"""dbt replaces a model by `DROP ... CASCADE`."""

import os
import shutil
import subprocess

from harness import ROOT, require
from harness.upstream import Upstream

SINKS = "SELECT name FROM system.sinks"


def test_dbt_keeps_the_sink_of_a_model_that_it_replaces(start_cluster, tmp_path):
    require("dbt", (dbt := ROOT / "target/dbt/bin/dbt").exists())
    node = start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]
    project = shutil.copytree(ROOT / "tests/drivers/dbt", tmp_path / "dbt")
    environment = os.environ | {"PGHOST": node.host, "PGPORT": str(node.port), "DO_NOT_TRACK": "1"}
    command = [dbt, "run", "--full-refresh", "--select", "live"]
    node.sql("CREATE TABLE orders (id INT PRIMARY KEY, customer INT, cents INT)")
    subprocess.run(command, cwd=project, env=environment, check=True)
    with Upstream() as server:
        server.sql("CREATE TABLE live (customer INT PRIMARY KEY, orders BIGINT)")
        node.sql(f"CREATE SINK s FROM marts.live INTO POSTGRES (connection = '{server.url}', table = 'live', key = 'customer')")
        assert node.sql(SINKS) == [("s",)]
        subprocess.run(command, cwd=project, env=environment, check=False)
        assert node.sql(SINKS) == [("s",)]
