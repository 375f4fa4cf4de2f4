"""Builds that evaluate alike can be mixed. No answer, and no subscriber's sum, is made by two that don't."""

import pytest
from harness import BINARY, Subscriber, eventually, expect_status

ROWS = 700
# It is a Monday, so every seventh row from the second is a Wednesday.
FIRST_DAY = "2024-01-01"
WEDNESDAYS = range(2, ROWS + 1, 7)
NAMED_W = "SELECT name, id FROM days WHERE name LIKE 'W%' ORDER BY id"


def build(tmp_path_factory, program):
    path = tmp_path_factory.mktemp("build") / "deltrie"
    path.write_bytes(program)
    path.chmod(0o755)
    yield path
    path.unlink()


@pytest.fixture(scope="module")
def changed_build(tmp_path_factory):
    """The same program, but for what `to_char` calls one day of the week."""
    yield from build(tmp_path_factory, BINARY.read_bytes().replace(b"Wednesday", b"Wodensday"))


@pytest.fixture(scope="module")
def like_build(tmp_path_factory):
    """Another file, which evaluates everything alike."""
    yield from build(tmp_path_factory, BINARY.read_bytes() + b"\0")


@pytest.fixture
def visited(start_cluster):
    cluster = start_cluster(nodes=3, workers=1)
    cluster[0].sql("""CREATE TABLE visits (id INT PRIMARY KEY, day DATE) WITH (retain = '1 hour');
        CREATE MATERIALIZED VIEW days WITH (retain = '1 hour') AS SELECT to_char(day, 'Day') AS name, id FROM visits""")
    cluster[0].sql(f"INSERT INTO visits SELECT g, DATE '{FIRST_DAY}' + g FROM generate_series(1, {ROWS}) g")
    assert cluster[0].sql(NAMED_W) == [("Wednesday", id) for id in WEDNESDAYS]
    return cluster


def all_at_once(cluster, binary):
    for node in cluster.nodes:
        node.binary = binary
    cluster.restart_all()


def one_at_a_time(cluster, binary):
    for node in cluster.nodes:
        node.binary = binary
        node.restart()
        cluster.wait_settled()


def one_at_a_time_without_waiting(cluster, binary):
    for node in cluster.nodes:
        node.binary = binary
        node.restart()
        eventually(node.status)
    cluster.wait_settled()


def snapshot(node, query):
    with Subscriber(node, query) as subscriber:
        subscriber.next()
    return subscriber


def resumed(node, query, earlier):
    """The sum of what an `earlier` subscriber was sent, and of all changes since."""
    [(now,)] = node.sql("SELECT current_tick()")
    with Subscriber(node, query, after=earlier.time) as subscriber:
        subscriber.contents = earlier.contents
        return subscriber.through(now)


@pytest.mark.parametrize(
    ("upgrade", "new_build", "name"),
    [
        (all_at_once, "changed_build", "Wodensday"),
        (one_at_a_time_without_waiting, "changed_build", "Wodensday"),
        (one_at_a_time, "like_build", "Wednesday"),
    ],
)
def test_views_keep_no_row_of_the_build_before_an_upgrade(visited, request, upgrade, new_build, name):
    node = visited[0]
    # A node that joins needs a checkpoint, which then has the view.
    written = node.status()["time"]
    visited.add_node()
    visited.wait_settled()
    eventually(lambda: node.status()["checkpoint"] >= written, what="a checkpoint")

    assert not any("another build" in each.log() for each in visited.nodes)
    upgrade(visited, request.getfixturevalue(new_build))
    assert node.sql(NAMED_W) == [(name, id) for id in WEDNESDAYS]
    assert any("another build" in each.log() for each in visited.nodes)
    if upgrade is one_at_a_time:
        # The rows can't show that the view was computed again once the last old node had gone.
        assert any("another build of the program had a part" in each.log() for each in visited.nodes)
    node.sql("DELETE FROM visits")
    assert node.sql("SELECT * FROM days") == []


def test_a_node_that_evaluates_differently_is_left_out_and_says_why(visited, changed_build):
    node, odd = visited[0], visited[2]
    odd.binary = changed_build
    odd.restart()
    eventually(lambda: (said := odd.status())["ready"] or "evaluate" in (said["waiting"] or ""))
    eventually(lambda: odd.status()["ready"] or node.sql("SELECT count(*) FROM days"))
    if odd.status()["ready"]:
        visited.wait_settled()
    assert node.sql(NAMED_W) == [("Wednesday", id) for id in WEDNESDAYS]
    assert node.sql("SELECT count(*) FROM visits WHERE to_char(day, 'Day') LIKE 'We%'") == [(len(WEDNESDAYS),)]
    node.sql("DELETE FROM visits")
    assert node.sql("SELECT * FROM days") == []
    assert not odd.status()["ready"]

    odd.binary = BINARY
    odd.restart()
    visited.wait_settled()


def test_a_subscriber_cannot_add_the_changes_of_one_build_to_the_rows_of_another(visited, changed_build):
    node, plain = visited[0], "SELECT * FROM visits"
    computed = ["SELECT * FROM days", "SELECT id, to_char(day, 'Day') FROM visits"]
    computed.append("SELECT id FROM visits WHERE to_char(day, 'Day') LIKE 'We%'")
    before = {query: snapshot(node, query) for query in [plain, *computed]}
    all_at_once(visited, changed_build)
    node.sql("DELETE FROM visits WHERE id = 1")
    after = {query: snapshot(node, query) for query in computed}
    # What has changed is remembered through a restart, and told to a node that did not see it.
    visited.restart_all()
    visited.add_node().binary = changed_build
    visited[3].restart()
    visited.wait_settled()
    node.sql("DELETE FROM visits")
    for query in computed:
        for asked in (node, visited[3]):
            with expect_status("OUT_OF_RANGE", "evaluate"):
                assert resumed(asked, query, before[query]) == {}
        assert resumed(visited[3], query, after[query]) == {}
    assert resumed(node, plain, before[plain]) == {}


def test_a_subscriber_resumes_after_an_upgrade_to_a_build_that_evaluates_alike(visited, like_build):
    node, query = visited[0], "SELECT * FROM days"
    before = snapshot(node, query)
    one_at_a_time(visited, like_build)
    node.sql("DELETE FROM visits")
    assert resumed(node, query, before) == {}


def test_empty_seeds_found_no_cluster_while_a_node_of_another_build_calls(start_cluster, changed_build):
    cluster = start_cluster(nodes=2, workers=1)
    seeds, old = list(cluster.nodes), cluster.add_node()
    cluster.wait_settled()
    for seed in seeds:
        seed.wipe()
        seed.binary = changed_build
    # The founder has heard the old node by the time that it has its other seed.
    seeds[0].start()
    eventually(lambda: "another build" in (seeds[0].status()["waiting"] or ""))
    seeds[1].start()
    eventually(lambda: "another build" in (seeds[1].status()["waiting"] or ""))
    assert not any(seed.status()["ready"] for seed in seeds)
    old.kill()
    cluster.wait_ready()
