"""A build in which a function has changed keeps no row that the old one made, which no retraction would ever cancel."""

import pytest
from harness import BINARY, eventually

ROWS = 700
# It is a Monday, so every seventh row from the second is a Wednesday.
FIRST_DAY = "2024-01-01"


@pytest.fixture(scope="module")
def changed_build(tmp_path_factory):
    """The same program, but for what `to_char` calls one day of the week."""
    path = tmp_path_factory.mktemp("changed") / "deltrie"
    path.write_bytes(BINARY.read_bytes().replace(b"Wednesday", b"Wodensday"))
    path.chmod(0o755)
    yield path
    path.unlink()


def all_at_once(cluster):
    cluster.restart_all()


def one_at_a_time(cluster):
    for node in cluster.nodes:
        node.restart()
        cluster.wait_settled()


@pytest.mark.parametrize("upgrade", [all_at_once, one_at_a_time])
def test_views_follow_a_function_that_an_upgrade_has_changed(start_cluster, changed_build, upgrade):
    cluster = start_cluster(nodes=3, workers=1)
    node = cluster[0]
    node.sql("CREATE TABLE visits (id INT PRIMARY KEY, day DATE)")
    node.sql("CREATE MATERIALIZED VIEW days AS SELECT to_char(day, 'Day') AS name, id FROM visits")
    node.sql(f"INSERT INTO visits SELECT g, DATE '{FIRST_DAY}' + g FROM generate_series(1, {ROWS}) g")
    wednesdays = range(2, ROWS + 1, 7)
    named_w = "SELECT name, id FROM days WHERE name LIKE 'W%' ORDER BY id"
    assert node.sql(named_w) == [("Wednesday", id) for id in wednesdays]
    # A node that joins needs a checkpoint, which then has the view.
    written = node.status()["time"]
    cluster.add_node()
    cluster.wait_settled()
    eventually(lambda: node.status()["checkpoint"] >= written, what="a checkpoint")

    for each in cluster.nodes:
        each.binary = changed_build
    upgrade(cluster)
    assert node.sql(named_w) == [("Wodensday", id) for id in wednesdays]
    assert "another build" in cluster.logs()
    node.sql("DELETE FROM visits")
    assert node.sql("SELECT * FROM days") == []
