"""Recursive views on real nodes: deep ones, ones that don't end, and ones that go through failures and copies."""

import random

import psycopg
import pytest
from harness import Subscriber, deltrie, eventually
from harness.scales import MIB

LANES = "CREATE TABLE lanes (src INT NOT NULL, dst INT NOT NULL) WITH (key = 'src')"
REACHED = "WITH RECURSIVE r (depot) AS (SELECT 0 UNION SELECT dst FROM r JOIN lanes ON src = depot) SELECT * FROM r"


def reached(lanes):
    found = {0}
    while more := {dst for src, dst in lanes if src in found} - found:
        found |= more
    return sorted((depot,) for depot in found)


def change(node, lanes, diff):
    node.sql("INSERT INTO lanes (src, dst, _diff) VALUES " + ", ".join(f"({src}, {dst}, {diff})" for src, dst in lanes))


def outcome(node, query):
    """A view's rows, or how it fails. A read gives up on one that is long behind, and is then made again."""

    def read():
        try:
            return [node.sql(query)]
        except (psycopg.errors.StatementTooComplex, psycopg.errors.OutOfMemory) as error:
            return [f"{error.sqlstate} {error}"]

    return eventually(read, 240)[0]


@pytest.mark.slow
def test_a_ring_of_a_thousand_levels_is_cut_and_mended(cluster, db):
    db.execute(f"{LANES}; CREATE MATERIALIZED VIEW v AS {REACHED}")
    db.execute("INSERT INTO lanes SELECT n, n % 1200 + 1 FROM generate_series(0, 1200) n")
    for statement, count in [
        ("SELECT 1", 1201),
        ("DELETE FROM lanes WHERE src = 1100", 1101),
        ("INSERT INTO lanes VALUES (1100, 1101); DELETE FROM lanes WHERE src = 0", 1),
        ("INSERT INTO lanes VALUES (0, 600)", 1201),
    ]:
        db.execute(statement)
        assert outcome(cluster[0], "SELECT count(*) FROM v") == [(count,)], statement
    assert db.execute(f"SELECT count(*) FROM ({REACHED}) r").fetchall() == [(1201,)]


@pytest.mark.slow
@pytest.mark.parametrize(("cycle", "words"), [("(2, 1)", "after 4000 levels"), ("(2, 2), (2, 2)", "copies of a row")])
def test_a_recursion_that_does_not_end_fails_its_view_alone_until_the_cycle_is_retracted(cluster, db, cycle, words):
    db.execute(f"""{LANES}; INSERT INTO lanes VALUES (0, 1), (1, 2);
        CREATE MATERIALIZED VIEW paths AS {REACHED.replace("UNION", "UNION ALL")}; CREATE MATERIALIZED VIEW v AS {REACHED}""")
    db.execute(f"INSERT INTO lanes VALUES {cycle}, (0, 3)")
    assert db.execute("SELECT * FROM v ORDER BY 1").fetchall() == [(0,), (1,), (2,), (3,)]
    failure = outcome(cluster[0], "SELECT * FROM paths")
    assert failure.startswith("54001") and words in failure
    db.execute("DELETE FROM lanes WHERE src = 2")
    assert outcome(cluster[0], "SELECT * FROM paths ORDER BY 1") == [(0,), (1,), (2,), (3,)]


@pytest.mark.slow
def test_paths_that_explode_empty_their_view_and_no_node_passes_its_limit(start_cluster):
    cluster = start_cluster(nodes=2, workers=1, flags=["--memory", "512MiB"])
    node = cluster[0]
    node.sql(f"""{LANES}; INSERT INTO lanes VALUES (0, 1); CREATE MATERIALIZED VIEW v AS {REACHED};
        CREATE MATERIALIZED VIEW paths AS WITH RECURSIVE r (depot, path) AS (
            SELECT 0, '' UNION ALL SELECT dst, md5(path || dst) || left(path, 200) FROM r JOIN lanes ON src = depot)
        SELECT depot FROM r""")
    generation = node.status()["generation"]
    node.sql("INSERT INTO lanes VALUES (1, 1), (1, 0), (0, 0)")
    assert outcome(node, "SELECT count(*) FROM paths").startswith('53200 "paths"')
    assert node.sql("SELECT count(*) FROM v") == [(2,)]
    node.sql("DELETE FROM lanes WHERE (src, dst) <> (0, 1)")
    eventually(lambda: node.sql("SELECT count(*) FROM paths") == [(2,)], 120)
    assert max(node.peak_memory_bytes() for node in cluster.nodes) < 512 * MIB
    assert node.status()["generation"] == generation


@pytest.mark.slow
def test_a_level_that_does_not_fit_in_memory_passes_through_the_disk(start_cluster):
    cluster, leaves = start_cluster(nodes=2, workers=1, flags=["--memory", "512MiB"]), 600_000
    node = cluster[0]
    node.sql("CREATE TABLE boxes (id INT PRIMARY KEY, parent INT, label TEXT)")
    node.sql(f"INSERT INTO boxes SELECT n, n / 1000, md5(n::text) || md5(n || 'b') FROM generate_series(1, {leaves}) n")
    path = " || ".join(f"md5(label || {n})" for n in range(16))
    node.sql(f"""CREATE MATERIALIZED VIEW v AS WITH RECURSIVE r (box, path) AS (
        SELECT 0, '' UNION SELECT id, {path} FROM r JOIN boxes ON parent = box) SELECT * FROM r""")
    assert outcome(node, "SELECT count(*), sum(length(path)) FROM v") == [(leaves + 1, leaves * 512)]
    node.sql("DELETE FROM boxes WHERE id = 5")
    assert outcome(node, "SELECT count(*) FROM v") == [(leaves + 1 - 1001,)]
    assert max(node.peak_memory_bytes() for node in cluster.nodes) < 512 * MIB


@pytest.mark.slow
def test_a_recursion_beside_a_hot_key_outlasts_failures_a_join_a_rewrite_and_a_backup(start_cluster, tmp_path):
    cluster, chance = start_cluster("old"), random.Random(0)
    node, lanes = cluster[0], [(7, 3000 + n % 50) for n in range(50)]
    node.sql(f"{LANES}; CREATE MATERIALIZED VIEW v WITH (retain = '10 minutes') AS {REACHED}")
    change(node, lanes, 1)
    node.sql("INSERT INTO lanes SELECT -1, -n FROM generate_series(1, 60000) n")
    eventually(lambda: node.status()["hot_keys"])

    def churn():
        old = [lanes.pop(chance.randrange(len(lanes))) for _ in range(len(lanes) // 4)]
        new = [(0, chance.randrange(2000)), *((chance.randrange(2000), chance.randrange(2000)) for _ in range(1200))]
        change(node, old, -1)
        change(node, new, 1)
        lanes.extend(new)
        assert outcome(node, "SELECT * FROM v ORDER BY 1") == reached(lanes)
        return node.sql("SELECT current_tick()")[0][0]

    with Subscriber(node, "SELECT * FROM v") as subscriber:
        for trouble in (
            lambda: None,
            cluster[2].kill,
            lambda: (cluster[2].start(), cluster.wait_whole()),
            lambda: (cluster.add_node(), cluster.wait_settled()),
            lambda: node.sql("ALTER TABLE lanes ADD COLUMN km INT DEFAULT 1"),
        ):
            trouble()
            assert subscriber.through(churn()) == dict.fromkeys(reached(lanes), 1)
    assert len(reached(lanes)) > 500
    cluster.restart_all()
    eventually(lambda: node.sql("SELECT 1 FROM v LIMIT 1"))
    churn()

    copy = start_cluster("new", nodes=2, workers=1)[0]
    for command, at in (("backup", node), ("restore", copy)):
        done = deltrie(command, tmp_path / "backup", "--at", at.address)
        assert done.returncode == 0, done.stderr
    assert outcome(copy, "SELECT * FROM v ORDER BY 1") == reached(lanes)
