"""No `DROP` of a relation takes a sink along. One that dbt replaces keeps its sink, which goes on by the difference."""

# ruff: noqa: F811
import os
import shutil
import subprocess

import psycopg
import pytest
from harness import ROOT, deltrie, eventually, require
from harness.postgres_sink import create, delivered, node, server  # noqa: F401
from harness.sinks import failure, times_in, wait_delivered


def test_a_sink_stands_in_the_way_of_cascade(node, server):
    node.sql("CREATE SCHEMA raw; CREATE TABLE raw.t (id INT, n INT); CREATE MATERIALIZED VIEW t AS SELECT id, n FROM raw.t")
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    create(node, server, ", key = 'id'")
    for statement in ["DROP MATERIALIZED VIEW t", "DROP TABLE raw.t", "DROP SCHEMA raw", "ALTER TABLE raw.t DROP n"]:
        with pytest.raises(psycopg.errors.DependentObjectsStillExist, match='DROP SINK "s" first'):
            node.sql(f"{statement} CASCADE")
    node.sql("INSERT INTO raw.t VALUES (1, 1)")
    assert delivered(node, server) == [(1, 1)]
    node.sql('DROP SINK "s"')
    node.sql("DROP SCHEMA raw CASCADE")


def test_it_waits_for_a_relation_that_fits_and_is_no_strangers(node, server):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
    node.sql("INSERT INTO t VALUES (1, 1)")
    create(node, server)
    wait_delivered(node)
    node.sql("ALTER TABLE t RENAME TO t__dbt_backup; DROP TABLE t__dbt_backup CASCADE")
    eventually(lambda: "has that name yet" in failure(node))
    node.sql("CREATE TABLE t (id INT)")
    eventually(lambda: 'no column "n"' in failure(node))
    node.sql("DROP TABLE t; CREATE USER stranger PASSWORD 'stranger secret'; GRANT CREATE ON SCHEMA public TO stranger")
    with node.connect(user="stranger", password="stranger secret") as stranger:
        stranger.execute("CREATE TABLE t AS SELECT 6 AS id, 6 AS n")
    eventually(lambda: "another user's" in failure(node))
    assert server.sql("TABLE t") == [(1, 1)]
    node.sql("DROP TABLE t; CREATE TABLE t AS SELECT 'new' AS note, 3 AS n, 2 AS id")
    assert delivered(node, server) == [(2, 3)]


@pytest.mark.parametrize("on_retraction", ["stop", "skip"])
def test_one_that_only_appends_says_so_if_its_topic_cannot_tell_what_is_new(node, broker, on_retraction):
    topic = broker.topic()
    options = f"{topic.options}, envelope = 'append', on_retraction = '{on_retraction}'"
    node.sql("CREATE TABLE t AS SELECT 1 AS id")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({options})")
    wait_delivered(node)
    node.sql("ALTER TABLE t RENAME TO t__dbt_backup; CREATE TABLE t AS SELECT 2 AS id")
    node.sql("DROP TABLE t__dbt_backup CASCADE")
    eventually(lambda: "replace = true" in failure(node))
    node.sql("DROP SINK s")
    node.sql(f"CREATE SINK s FROM t INTO KAFKA ({options}, replace = true)")
    wait_delivered(node)
    assert topic.values() == [{"id": 1}, {"id": 2}]


def test_one_that_waits_is_restored_and_goes_on(start_cluster, node, server, tmp_path):
    for side in (node, server):
        side.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    create(node, server)
    wait_delivered(node)
    node.sql("ALTER TABLE t RENAME TO t__dbt_backup; DROP TABLE t__dbt_backup CASCADE")
    restored = start_cluster("restored", workers=1)[0]
    for command, at in [("backup", node), ("restore", restored)]:
        done = deltrie(command, tmp_path / "backup", "--at", at.address)
        assert done.returncode == 0, done.stderr
    node.sql("DROP SINK s")
    restored.sql("CREATE TABLE t AS SELECT 1 AS id")
    restored.sql(f"ALTER SINK s SET (connection = '{server.url}', replace = true)")
    restored.sql("ALTER SINK s RESUME")
    assert delivered(restored, server) == [(1,)]


def test_sinks_follow_dbts_models_from_run_to_run(node, server, broker, tmp_path):
    require("dbt", (dbt := ROOT / "target/dbt/bin/dbt").exists())
    project, topic = shutil.copytree(ROOT / "tests/drivers/dbt", tmp_path / "dbt"), broker.topic()
    (project / "models/owed.sql").write_text("{{ config(materialized='materialized_view') }} select id, cents from {{ ref('paid') }}")
    environment = os.environ | {"PGHOST": node.host, "PGPORT": str(node.port), "DO_NOT_TRACK": "1"}

    def run(command):
        subprocess.run([dbt, command, "--select", "+totals", "+owed"], cwd=project, env=environment, check=True)

    node.sql("CREATE TABLE orders (id INT PRIMARY KEY, customer INT, cents INT)")
    node.sql("INSERT INTO orders VALUES (1, 1, 100), (2, 2, 50)")
    run("build")
    server.sql("CREATE TABLE t (id INT PRIMARY KEY, cents INT)")
    create(node, server, ", key = 'id'", relation="marts.owed")
    node.sql(f"CREATE SINK feed FROM marts.totals INTO KAFKA ({topic.options})")
    wait_delivered(node, 2)
    node.sql("UPDATE orders SET cents = 101 WHERE id = 1")
    run("run")
    node.sql("INSERT INTO orders VALUES (3, 2, 7)")
    wait_delivered(node, 2)
    assert server.sql("TABLE t ORDER BY id") == [(1, 101), (2, 50), (3, 7)]
    assert [*times_in(topic).values()] == [[("ada", 100, 1), ("bo", 50, 1)], [("ada", 100, -1), ("ada", 101, 1)]]
