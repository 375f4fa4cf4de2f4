"""Builds that share a version can be mixed. No view, and no subscriber's sum, has the results of two versions."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BINARY, Subscriber, builds, deltrie, eventually, expect_status
from harness.observed import hot_keys
from psycopg import errors
from pyarrow import flight

pytestmark = pytest.mark.slow

IDS = range(1, 701)
SCHEMA = """
    CREATE TABLE visits (id INT PRIMARY KEY, guest TEXT, at TIMESTAMPTZ) WITH (retain = '1 hour');
    CREATE MATERIALIZED VIEW guests WITH (retain = '1 hour') AS SELECT guest, count(*) FROM visits GROUP BY guest;
    CREATE MATERIALIZED VIEW hours WITH (retain = '1 hour') AS
        SELECT extract(hour FROM at AT TIME ZONE 'Asia/Tokyo')::int AS hour, id FROM visits;
    CREATE VIEW spelled AS SELECT initcap(guest) AS name, id FROM visits;
    CREATE MATERIALIZED VIEW names WITH (retain = '1 hour') AS SELECT * FROM spelled;
    CREATE INDEX by_name ON names (name);
    CREATE MATERIALIZED VIEW tallies AS SELECT name, count(*) FROM names GROUP BY name;
    CREATE MATERIALIZED VIEW greetings AS SELECT initcap('hello') AS word, id FROM visits"""
USE_INITCAP = {"names", "by_name", "tallies", "greetings"}


def build(tmp_path_factory, make):
    path = make(tmp_path_factory.mktemp("build") / "deltrie")
    yield path
    path.unlink()


@pytest.fixture(scope="module")
def like_build(tmp_path_factory):
    """Another build, which does everything alike."""
    yield from build(tmp_path_factory, builds.of_other_source)


@pytest.fixture(scope="module")
def next_build(tmp_path_factory):
    yield from build(tmp_path_factory, builds.with_next_version)


@pytest.fixture(scope="module")
def other_zones(tmp_path_factory):
    yield from build(tmp_path_factory, builds.with_other_zone_data)


@pytest.fixture
def other_library(tmp_path_factory):
    yield from build(tmp_path_factory, builds.with_other_library)


def visit(node, ids):
    node.sql(f"INSERT INTO visits SELECT g, 'ann lee', '2050-01-01 00:00Z' FROM generate_series({ids[0]}, {ids[-1]}) g")


@pytest.fixture
def visited(start_cluster):
    cluster = start_cluster(nodes=3, workers=1)
    cluster[0].sql(SCHEMA)
    visit(cluster[0], IDS)
    assert cluster[0].sql("SELECT * FROM hours ORDER BY id") == [(9, id) for id in IDS]
    assert cluster[0].sql("SELECT * FROM tallies") == [("Ann Lee", len(IDS))]
    return cluster


def save_views(cluster):
    """A node that joins needs a checkpoint."""
    written = cluster[0].status()["time"]
    cluster.add_node()
    cluster.wait_settled()
    eventually(lambda: cluster[0].status()["checkpoint"] >= written, what="a checkpoint")


def parts(node):
    workers = [worker for each in node.status()["nodes"] for worker in each["workers"]]
    return [part for worker in workers for part in worker["arrangements"]]


def built_since(node, time):
    return {part["relation"] for part in parts(node) if part["relation"] and part["built_at"] > time}


def wait_for_version(node, version):
    eventually(lambda: (said := node.status())["version"] == version and not said["pinned"], what="the new version")


def check_every_row_cancels(node):
    node.sql("DELETE FROM visits")
    for view in ("guests", "hours", "names", "tallies", "greetings"):
        assert node.sql(f"SELECT * FROM {view}") == node.sql(f"SELECT * FROM negative_rows('{view}')") == []


def all_at_once(cluster, binary):
    for node in cluster.nodes:
        builds.install(node, binary)
    cluster.restart_all()


def one_at_a_time(cluster, binary):
    for node in cluster.nodes:
        builds.install(node, binary)
        node.restart()
        cluster.wait_settled()


def one_at_a_time_without_waiting(cluster, binary):
    for node in cluster.nodes:
        builds.install(node, binary)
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


@pytest.mark.parametrize("upgrade", [all_at_once, one_at_a_time])
def test_a_build_that_does_everything_alike_computes_no_view_again(visited, like_build, upgrade):
    node, query = visited[0], "SELECT * FROM names"
    save_views(visited)
    before = snapshot(node, query)
    upgrade(visited, like_build)
    assert node.sql("SELECT * FROM tallies") == [("Ann Lee", len(IDS))]
    check_every_row_cancels(node)
    assert built_since(node, before.time - 1) == set()
    assert resumed(node, query, before) == {}


@pytest.mark.parametrize("upgrade", [all_at_once, one_at_a_time])
def test_a_new_version_rebuilds_just_what_is_made_from_a_changed_function(visited, next_build, upgrade):
    node = visited[0]
    save_views(visited)
    before = node.status()
    upgrade(visited, next_build)
    wait_for_version(node, before["version"] + 1)
    assert built_since(node, before["time"] - 1) == USE_INITCAP
    visited.restart_all()
    assert node.sql("SELECT * FROM tallies") == [("ANN LEE", len(IDS))]
    assert node.sql("SELECT count(*) FROM names WHERE name = 'ANN LEE'") == [(len(IDS),)]
    assert node.sql("SELECT DISTINCT word FROM greetings") == node.sql("SELECT initcap('hello')") == [("HELLO",)]
    check_every_row_cancels(node)


def test_the_flag_can_go_once_an_upgrade_is_over(visited, like_build):
    node, query = visited[0], "SELECT * FROM names"
    save_views(visited)
    before = snapshot(node, query)
    all_at_once(visited, like_build)
    visit(node, range(701, 801))
    # The new build adds to the snapshots of the old, which it will not trust without the flag.
    written = node.status()["time"]
    builds.install(added := visited.add_node(), like_build)
    added.restart()
    visited.wait_settled()
    eventually(lambda: node.status()["checkpoint"] >= written, what="a checkpoint")
    for each in visited.nodes:
        each.flags.pop()
    visited.restart_all()
    assert node.sql("SELECT * FROM tallies") == [("Ann Lee", 800)]
    check_every_row_cancels(node)
    assert built_since(node, before.time - 1) == set()
    assert resumed(node, query, before) == {}


def test_new_builds_act_as_the_old_while_one_old_node_is_left_and_can_be_rolled_back(visited, next_build):
    node, old = visited[0], visited[2]
    version = node.status()["version"]
    for each in visited.nodes[:2]:
        builds.install(each, next_build)
        each.restart()
        visited.wait_settled()
    assert [each["version"] for each in node.status()["nodes"]] == [version + 1, version + 1, version]
    assert "2 of 3 nodes a newer one" in deltrie("status", "--at", node.address).stdout
    node.sql("CREATE MATERIALIZED VIEW meanwhile AS SELECT DISTINCT initcap(guest) FROM visits")
    visit(node, range(701, 801))
    old.kill()
    eventually(lambda: node.sql("SELECT * FROM tallies") == [("Ann Lee", 800)])
    # Several times as long as the first member takes to look.
    time.sleep(3)
    assert node.status()["version"] == version
    assert node.sql("SELECT * FROM meanwhile") == node.sql("SELECT DISTINCT name FROM spelled") == [("Ann Lee",)]
    old.start()
    visited.wait_settled()
    one_at_a_time(visited, BINARY)
    check_every_row_cancels(node)
    assert node.sql("SELECT * FROM meanwhile") == []


def test_a_time_before_an_upgrade_reads_the_same_or_is_refused(visited, next_build):
    node = visited[0]
    version, [(tick,)] = node.status()["version"], node.sql("SELECT current_tick()")
    assert node.sql(f"SELECT DISTINCT name FROM spelled AS OF {tick}") == [("Ann Lee",)]
    one_at_a_time(visited, next_build)
    eventually(lambda: node.status()["version"] > version)
    assert node.sql(f"SELECT DISTINCT guest FROM visits AS OF {tick}") == [("ann lee",)]
    with pytest.raises(errors.SnapshotTooOld, match="an upgrade has changed"):
        node.sql(f"SELECT DISTINCT name FROM spelled AS OF {tick}")


def test_a_node_that_is_too_old_is_left_out_and_says_why(visited, next_build):
    node, old = visited[0], visited[2]
    version = node.status()["version"]
    all_at_once(visited, next_build)
    for each in visited.nodes:
        wait_for_version(each, version + 1)
    old.binary = BINARY
    old.restart()
    eventually(lambda: "this node's build is too old" in (old.status()["waiting"] or ""))
    eventually(lambda: node.sql("SELECT * FROM tallies") == [("ANN LEE", len(IDS))])
    assert not old.status()["ready"]

    # With no newer node to tell them, they learn it from the catalog.
    for each in visited.nodes:
        each.kill()
        each.binary = BINARY
    for each in visited.nodes:
        each.start()
    [refused, *_] = eventually(lambda: [each for each in visited.nodes if each.has_died()])
    assert f"the cluster has version {version + 1}, and this build has only up to {version}" in refused.log()
    all_at_once(visited, next_build)
    check_every_row_cancels(node)


def test_a_new_version_ends_only_the_subscriptions_that_call_a_changed_function_themselves(visited, next_build):
    node = visited[0]
    version = node.status()["version"]
    builds.install(node, next_build)
    node.restart()
    visited.wait_settled()
    untouched = "SELECT upper(guest), id FROM visits"
    touched = ["SELECT * FROM spelled", "SELECT id FROM visits WHERE initcap('ab') = 'Ab'"]
    before = {query: snapshot(node, query) for query in [untouched, *touched]}
    with Subscriber(node, "SELECT * FROM tallies") as of_view, Subscriber(node, touched[0]) as calling:
        with ThreadPoolExecutor() as pool:
            ended = pool.submit(calling.through, float("inf"))
            try:
                for each in visited.nodes[1:]:
                    builds.install(each, next_build)
                    each.restart()
                    visited.wait_settled()
                wait_for_version(node, version + 1)
                with expect_status("OUT_OF_RANGE", "an upgrade has changed"):
                    ended.result(60)
            finally:
                calling.reader.cancel()
        assert dict(calling.contents) == {("Ann Lee", id): 1 for id in IDS}
        assert of_view.through(node.status()["time"]) == {("ANN LEE", len(IDS)): 1}
    after = {query: snapshot(node, query) for query in touched}
    node.sql("DELETE FROM visits")
    for query in touched:
        with expect_status("OUT_OF_RANGE", "an upgrade has changed"):
            resumed(node, query, before[query])
        assert resumed(node, query, after[query]) == {}
    assert resumed(node, untouched, before[untouched]) == {}


def test_a_reader_keeps_a_rebuilt_views_former_rows_for_as_long_as_it_holds_their_time(visited, next_build):
    node = visited[0]
    version = node.status()["version"]
    for each in visited.nodes[:2]:
        builds.install(each, next_build)
        each.restart()
        visited.wait_settled()
    with node.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert reader.execute("SELECT name FROM tallies").fetchall() == [("Ann Lee",)]
        builds.install(visited[2], next_build)
        visited[2].restart()
        # Without a reader, the former rows are dropped after 20 s.
        end = float("inf")
        while time.monotonic() < end:
            assert reader.execute("SELECT name FROM tallies").fetchall() == [("Ann Lee",)]
            if (said := node.status())["version"] > version and not said["pinned"]:
                end = min(end, time.monotonic() + 24)
            time.sleep(0.5)
    assert node.sql("SELECT name FROM tallies") == [("ANN LEE",)]


def test_defaults_follow_a_new_version_and_generated_columns_keep_their_own(visited, next_build):
    node = visited[0]
    version = node.status()["version"]
    node.sql("""CREATE TABLE notes (id INT, word TEXT DEFAULT initcap('hello'));
        CREATE TABLE cards (guest TEXT, name TEXT GENERATED ALWAYS AS (initcap(guest)) STORED)""")
    all_at_once(visited, next_build)
    eventually(lambda: (said := node.status())["version"] == version + 1 and said["pinned"] == ["cards"])
    for each in visited.nodes:
        each.sql("INSERT INTO notes (id) VALUES (1); INSERT INTO cards (guest) VALUES ('ann')")
    assert node.sql("SELECT DISTINCT word, name FROM notes, cards") == [("HELLO", "Ann")]


def test_a_rolling_upgrade_under_larchmonts_load_touches_no_other_view(start_cluster, next_build, tmp_path):
    cluster = start_cluster(nodes=3, workers=1)
    node, report = cluster[0], tmp_path / "report.json"
    load = ["--parcels-per-worker", "20k", "--rate", "6k", "--seconds", "40", "--check-every-s", "5"]
    command = [BINARY, "bench", "larchmont", "--at", node.address, "--json", report, *load]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        try:
            eventually(lambda: any(each["subscribers"] for each in node.status()["nodes"]), what="the load")
            node.sql("""CREATE MATERIALIZED VIEW labels AS
                SELECT initcap('depot ' || depot_id) AS label, count(*) FROM parcels GROUP BY 1""")
            save_views(cluster)
            before = node.status()
            # A connection ends with its node, so these are made to the one that is restarted first.
            builds.install(node, next_build)
            node.restart()
            cluster.wait_settled()
            views = ["depot_inventory", "late_parcels", "customer_totals", "labels"]
            subscribers = [Subscriber(node, f"SELECT * FROM {view}") for view in views]
            end = [float("inf")]

            def follow(subscriber):
                with subscriber:
                    while subscriber.time < end[0]:
                        subscriber.next()

            with ThreadPoolExecutor() as pool:
                following = [pool.submit(follow, subscriber) for subscriber in subscribers]
                try:
                    for each in cluster.nodes[1:]:
                        builds.install(each, next_build)
                        each.restart()
                        cluster.wait_settled()
                    wait_for_version(node, before["version"] + 1)
                    output, _ = bench.communicate(timeout=300)
                finally:
                    end[0] = time.time() * 1000
            for each in following:
                each.result()
        finally:
            bench.kill()
    results = json.loads(report.read_text())
    assert results["answers"]["right"] and results["phases"][0]["restarted_subscribers"] == 0, output
    logs = "".join(each.log() for each in cluster.nodes)
    assert set(re.findall(r'for the cluster.s new version, or with barriers view="(.*)"', logs)) == {"labels"}
    assert built_since(node, before["time"] - 1) == {"labels"}
    for view, subscriber in zip(views, subscribers):
        assert subscriber.contents == snapshot(node, f"SELECT * FROM {view}").contents
    expected = node.sql("SELECT 'DEPOT ' || depot_id, count(*) FROM parcels GROUP BY 1")
    assert dict(subscribers[-1].contents) == dict.fromkeys(expected, 1)


@pytest.mark.parametrize("upgrade", [all_at_once, one_at_a_time_without_waiting])
def test_other_zone_data_rebuilds_just_the_views_that_use_it(visited, other_zones, upgrade):
    node = visited[0]
    save_views(visited)
    before = node.status()["time"]
    upgrade(visited, other_zones)
    assert node.sql("SELECT * FROM hours ORDER BY id") == [(8, id) for id in IDS]
    check_every_row_cancels(node)
    assert built_since(node, before - 1) == {"hours"}


@pytest.mark.parametrize("other", ["other_zones", "other_library"])
def test_a_node_that_evaluates_differently_is_left_out_and_says_why(visited, request, other):
    node, odd = visited[0], visited[2]
    odd.binary = request.getfixturevalue(other)
    odd.restart()
    eventually(lambda: (said := odd.status())["ready"] or "evaluate" in (said["waiting"] or ""))
    eventually(lambda: odd.status()["ready"] or node.sql("SELECT count(*) FROM hours"))
    if odd.status()["ready"]:
        visited.wait_settled()
    assert node.sql("SELECT * FROM hours ORDER BY id") == [(9, id) for id in IDS]
    assert node.sql("SELECT DISTINCT extract(hour FROM at AT TIME ZONE 'Asia/Tokyo') FROM visits") == [(9,)]
    check_every_row_cancels(node)
    assert not odd.status()["ready"]

    odd.binary = BINARY
    odd.restart()
    visited.wait_settled()


def test_a_subscriber_cannot_add_the_changes_of_one_build_to_the_rows_of_another(visited, other_zones):
    node, plain = visited[0], "SELECT * FROM visits"
    computed = ["SELECT * FROM hours", "SELECT id, at AT TIME ZONE 'Asia/Tokyo' FROM visits"]
    computed.append("SELECT id FROM visits WHERE extract(hour FROM at AT TIME ZONE 'Asia/Tokyo') = 9")
    before = {query: snapshot(node, query) for query in [plain, *computed]}
    all_at_once(visited, other_zones)
    node.sql("DELETE FROM visits WHERE id = 1")
    after = {query: snapshot(node, query) for query in computed}
    # What has changed is remembered through a restart, and told to a node that did not see it.
    visited.restart_all()
    visited.add_node().binary = other_zones
    visited[3].restart()
    visited.wait_settled()
    node.sql("DELETE FROM visits")
    for query in computed:
        for asked in (node, visited[3]):
            with expect_status("OUT_OF_RANGE", "evaluate"):
                assert resumed(asked, query, before[query]) == {}
        assert resumed(visited[3], query, after[query]) == {}
    assert resumed(node, plain, before[plain]) == {}


def test_empty_seeds_found_no_cluster_while_a_node_of_another_build_calls(start_cluster, other_zones):
    cluster = start_cluster(nodes=2, workers=1)
    seeds, old = list(cluster.nodes), cluster.add_node()
    cluster.wait_settled()
    for seed in seeds:
        seed.wipe()
        seed.binary = other_zones
    # The founder has heard the old node by the time that it has its other seed.
    seeds[0].start()
    eventually(lambda: "another build" in (seeds[0].status()["waiting"] or ""))
    seeds[1].start()
    eventually(lambda: "another build" in (seeds[1].status()["waiting"] or ""))
    assert not any(seed.status()["ready"] for seed in seeds)
    old.kill()
    cluster.wait_ready()


# One owner has its row at once. The others compile a pattern for each of their rows, and find none.
SLOW_READ = "SELECT id FROM depots WHERE depot = 1 OR depot::text ~ (id || '[a-z]{900}')"


def test_a_read_that_has_begun_to_answer_outlasts_the_drain_of_the_last_old_node(start_cluster, like_build):
    cluster = start_cluster(nodes=3, workers=1)
    node, old = cluster[0], cluster[2]
    builds.install(old, like_build)
    old.restart()
    cluster.wait_settled()
    node.sql("""CREATE TABLE parcels (id INT, depot INT) WITH (key = 'id');
        CREATE MATERIALIZED VIEW depots WITH (key = 'depot') AS SELECT depot, id FROM parcels""")
    node.sql("INSERT INTO parcels SELECT g, CASE g WHEN 0 THEN 1 ELSE 7 END FROM generate_series(0, 90000) g")
    eventually(lambda: hot_keys(cluster, "depots") == 1)

    with node.flight() as client:
        answer = client.do_get(flight.Ticket(json.dumps({"sql": SLOW_READ})))
        assert answer.read_chunk().data["id"].to_pylist() == [0]
        # Two workers cut the hot key into fewer pieces than three did.
        assert cluster.drain(old, at=node).wait() == 0
        assert answer.read_all().num_rows == 0
