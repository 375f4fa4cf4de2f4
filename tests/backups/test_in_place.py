"""A restore into a cluster that has gone on brings just the producers and the grants that were saved."""

import psycopg
import pytest
from harness import Producer, deltrie
from harness.commands import run

LONE = {"nodes": 1, "workers": 1, "flags": ["--copies", 1]}


@pytest.mark.parametrize(("save", "restore"), [("dump", "load"), ("backup", "restore")])
@pytest.mark.parametrize("clear", ["TRUNCATE t", "DROP TABLE t"])
def test_a_producer_that_began_after_the_saved_time_skips_no_batch(start_cluster, tmp_path, save, restore, clear):
    node = start_cluster(**LONE)[0]
    node.sql("CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (0)")
    run(save, tmp_path / "saved", node)
    with Producer(node, "t", "new") as producer:
        producer.write(1, {"n": [1]})
    node.sql(clear)
    refused = deltrie(restore, tmp_path / "saved", "--at", node.address)
    assert refused.returncode == 1
    node.sql(refused.stderr.split("First run ")[1])
    run(restore, tmp_path / "saved", node)
    with Producer(node, "t", "new") as producer:
        assert not producer.write(1, {"n": [1]})["duplicate"]
    assert node.sql("SELECT n FROM t ORDER BY 1") == [(0,), (1,)]


def test_a_new_producer_of_another_table_can_be_kept(start_cluster, tmp_path):
    node = start_cluster(**LONE)[0]
    node.sql("CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (0)")
    run("dump", tmp_path / "dump", node)
    node.sql("DROP TABLE t; CREATE TABLE other (n BIGINT)")
    words = ["load", tmp_path / "dump", "--at", node.address]
    with Producer(node, "other", "new") as producer:
        producer.write(1, {"n": [1]})
        assert "--keep-producers" in deltrie(*words).stderr
        deltrie(*words, "--keep-producers").check_returncode()
        assert not producer.write(2, {"n": [2]})["duplicate"]
    assert node.sql("TABLE t") == [(0,)]


SALARIES = "CREATE TABLE salaries (pay INT); CREATE MATERIALIZED VIEW pays AS SELECT pay FROM salaries"


@pytest.mark.parametrize(
    "clear",
    [
        "DROP TABLE salaries, open CASCADE",
        f"DROP TABLE salaries, open CASCADE; {SALARIES}",
        "TRUNCATE salaries, open; GRANT SELECT ON salaries, pays TO dashboard",
    ],
    ids=["dropped", "created again", "granted since"],
)
def test_no_user_gets_a_relation_that_the_backup_denies(start_cluster, tmp_path, clear):
    node = start_cluster(**LONE)[0]
    node.sql("CREATE USER dashboard PASSWORD 'secret'")
    node.sql("ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO dashboard")
    node.sql(f"{SALARIES}; CREATE TABLE open (n INT)")
    node.sql("INSERT INTO salaries VALUES (1); INSERT INTO open VALUES (2)")
    node.sql("REVOKE SELECT ON salaries, pays FROM dashboard")
    run("backup", tmp_path / "backup", node)
    node.sql(clear)
    run("restore", tmp_path / "backup", node)
    node.sql("CREATE TABLE later AS SELECT 3")
    with node.connect(user="dashboard", password="secret") as dashboard:
        for name in ("salaries", "pays"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                dashboard.execute(f"TABLE {name}")
        assert dashboard.execute("SELECT * FROM open, later").fetchall() == [(2, 3)]
