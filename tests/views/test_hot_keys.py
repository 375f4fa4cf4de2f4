"""A key with most of a table's or an index's rows is spread over the workers, and nobody can tell from the answers."""

import os
import subprocess
import sys
from collections import Counter

import pytest
from harness import BINARY, ROOT, Subscriber, eventually
from harness.observed import arrangements, hot_keys
from psycopg import errors

pytestmark = pytest.mark.slow

HOT_ROWS = 60_000


def copy(db, ids, depot, diff=1):
    with db.cursor().copy("COPY parcels (id, depot, _diff) FROM STDIN") as rows:
        rows.write("".join(f"{id}\t{depot}\t{diff}\n" for id in ids))


def explain(node, statement):
    return "\n".join(line for (line,) in node.sql(f"EXPLAIN {statement}"))


@pytest.mark.parametrize(("key", "spread"), [("id", "by_depot"), ("depot", "parcels")], ids=["index", "table"])
def test_a_hot_key_is_spread_and_gathered_without_changing_any_answer(start_cluster, key, spread):
    cluster = start_cluster()
    db = cluster[0].connect()
    db.execute(f"CREATE TABLE parcels (id INTEGER NOT NULL, depot INTEGER NOT NULL) WITH (key = '{key}')")
    db.execute("CREATE TABLE depots (depot INTEGER NOT NULL, region TEXT NOT NULL) WITH (key = 'depot')")
    if key == "id":
        db.execute("CREATE INDEX by_depot ON parcels (depot)")
    db.execute(
        "CREATE MATERIALIZED VIEW regions AS"
        " SELECT region, count(*) AS n, sum(id) AS ids FROM parcels JOIN depots USING (depot) GROUP BY region"
    )
    db.execute("INSERT INTO depots VALUES (7, 'north')")

    def check(node, ids, region):
        assert sorted(node.sql("SELECT id FROM parcels WHERE depot = 7")) == [(id,) for id in ids]
        assert node.sql("SELECT * FROM regions") == [(region, len(ids), sum(ids))]

    with Subscriber(cluster[1], "SELECT * FROM parcels WHERE depot = 7") as subscriber:
        changes = 0

        def follow():
            nonlocal changes
            (now,) = cluster[0].sql("SELECT current_tick()")[0]
            while subscriber.time < now:
                changes += len(subscriber.next())

        copy(db, range(HOT_ROWS), 7)
        eventually(lambda: follow() or hot_keys(cluster, spread) == 1)
        copy(db, range(HOT_ROWS, HOT_ROWS + 100), 7)
        db.execute("UPDATE depots SET region = 'south'")
        check(cluster[2], range(HOT_ROWS + 100), "south")
        follow()
        assert subscriber.contents == Counter((id, 7) for id in range(HOT_ROWS + 100))
        assert changes == HOT_ROWS + 100, "moving a row is not a change"

    assert all(part["stored_updates"] > HOT_ROWS / 12 for part in arrangements(cluster, spread))
    (hot,) = cluster[2].status()["hot_keys"]
    assert (hot["relation"], hot["count"], hot["largest"][0]["key"]) == (spread, 1, "7")
    for statement in ["SELECT * FROM regions", "SELECT * FROM parcels WHERE depot = 7"]:
        assert "1 hot key spread over all workers: (7)" in explain(cluster[1], statement)

    cluster[2].kill()
    cluster.wait_ready(nodes=[cluster[0], cluster[1]])
    eventually(lambda: cluster[1].sql("SELECT 1 FROM regions"))
    check(cluster[1], range(HOT_ROWS + 100), "south")
    assert hot_keys(cluster, spread) == 1

    copy(db, range(10, HOT_ROWS + 100), 7, diff=-1)
    eventually(lambda: hot_keys(cluster, spread) == 0)
    check(cluster[1], range(10), "south")


def test_a_tables_hot_key_is_read_back_from_disk_with_its_history(start_cluster):
    cluster = start_cluster()
    db = cluster[0].connect()
    db.execute("CREATE TABLE parcels (id INTEGER, depot INTEGER) WITH (key = 'depot', retain = '10 minutes')")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM parcels")
    copy(db, range(100), 7)
    (before,) = cluster[0].sql("SELECT current_tick()")[0]
    copy(db, range(100, HOT_ROWS), 7)
    eventually(lambda: hot_keys(cluster, "parcels") == 1)
    db.execute("DELETE FROM parcels WHERE depot = 7 AND id < 10")

    def check():
        count = "SELECT count(*) FROM parcels WHERE depot = 7"
        assert cluster[1].sql(count) == cluster[1].sql("SELECT n FROM total") == [(HOT_ROWS - 10,)]
        assert cluster[1].sql(f"{count} AS OF {before}") == [(100,)]
        assert hot_keys(cluster, "parcels") == 1

    cluster.restart_all()
    check()
    # A copy that is filled from snapshots must be enough.
    for node in cluster.nodes:
        node.wipe()
        node.start()
        cluster.wait_ready().wait_whole()
    cluster.restart_all()
    check()


def stored(cluster):
    """The updates stored in each arrangement."""
    workers = [worker for node in cluster[0].status()["nodes"] for worker in node["workers"]]
    totals = Counter()
    for part in (part for worker in workers for part in worker["arrangements"]):
        totals[part["id"]] += part["stored_updates"]
    return totals


def test_an_index_serves_lookups_subscriptions_and_joins_and_goes_with_its_last_user(cluster, db):
    db.execute("CREATE TABLE parcels (id INTEGER NOT NULL, depot INTEGER NOT NULL) WITH (key = 'id')")
    db.execute("CREATE TABLE depots (depot INTEGER NOT NULL, region TEXT NOT NULL) WITH (key = 'depot')")
    db.execute("INSERT INTO depots VALUES (7, 'north')")
    copy(db, range(1000), 7)
    tables = set(stored(cluster))
    db.execute("CREATE INDEX by_depot ON parcels (depot)")
    (index,) = set(stored(cluster)) - tables
    for statement in ["SELECT id FROM parcels WHERE depot = 7", "SUBSCRIBE (SELECT * FROM parcels WHERE depot IN (7))"]:
        assert "Lookup of 1 key(s) in by_depot" in explain(cluster[0], statement)

    for view in range(10):
        db.execute(
            f"CREATE MATERIALIZED VIEW v{view} AS SELECT region, count(*) AS n"
            f" FROM parcels JOIN depots USING (depot) WHERE id % 10 = {view} GROUP BY region"
        )
    assert sum(updates for id, updates in stored(cluster).items() if id not in tables | {index}) <= 20
    db.execute("DROP INDEX by_depot")
    for view in range(10):
        assert stored(cluster)[index] == 1000 and cluster[1].sql(f"SELECT * FROM v{view}") == [("north", 100)]
        db.execute(f"DROP MATERIALIZED VIEW v{view}")
    eventually(lambda: set(stored(cluster)) == tables)


def test_a_long_build_reports_progress_lets_other_views_go_on_and_can_be_cancelled(cluster, db):
    db.execute("CREATE TABLE parcels (id INTEGER NOT NULL, depot INTEGER NOT NULL) WITH (key = 'id')")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM parcels")
    copy(db, range(200_000), 7)
    before, notices = set(stored(cluster)), []

    def meanwhile(notice):
        cluster[1].sql("INSERT INTO parcels VALUES (-1, 8)")
        notices.append((notice.message_primary, cluster[2].sql("SELECT n FROM total")))
        cancelled.cancel_safe()

    with cluster[0].connect() as cancelled, pytest.raises(errors.QueryCanceled):
        cancelled.add_notice_handler(meanwhile)
        cancelled.execute(
            "CREATE MATERIALIZED VIEW pairs AS SELECT sum(a.id - b.id) FROM parcels a JOIN parcels b USING (depot)"
        )
    assert notices[0][0].startswith('"pairs" is about ') and notices[0][1] == [(200_001,)]
    eventually(lambda: set(stored(cluster)) == before)
    db.execute("CREATE MATERIALIZED VIEW pairs AS SELECT max(id) FROM parcels")


def test_the_tenfold_mix_is_right_in_a_table_whose_own_key_is_hot(tmp_path):
    load = "--nodes 3 --parcels-per-worker 100k --mix tenfold --keyed-by-depot --rate 50k --seconds 12"
    command = [sys.executable, "-m", "benchmarks.hot_keys", "--", *load.split(), "--dir", tmp_path]
    environment = os.environ | {"DELTRIE_TEST_BINARY": str(BINARY.resolve()), "PYTHONPATH": "tests"}
    output = subprocess.run(command, cwd=ROOT, env=environment, stdout=subprocess.PIPE, text=True, check=True)
    assert "right=true" in output.stdout
