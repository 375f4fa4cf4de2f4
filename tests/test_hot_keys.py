"""A key with most of an index's rows is spread over the workers, and nobody can tell from the answers."""

from collections import Counter

from harness import Subscriber, eventually

HOT_ROWS = 60_000


def arrangements(cluster, relation):
    workers = [worker for node in cluster[0].status()["nodes"] for worker in node["workers"]]
    return [each for worker in workers for each in worker.get("arrangements", []) if each["relation"] == relation]


def hot_keys(cluster, relation):
    return max((each["hot_keys"] for each in arrangements(cluster, relation)), default=0)


def copy(db, ids, depot, diff=1):
    with db.cursor().copy("COPY parcels (id, depot, _diff) FROM STDIN") as rows:
        rows.write("".join(f"{id}\t{depot}\t{diff}\n" for id in ids))


def test_a_hot_key_is_spread_and_gathered_without_changing_any_answer(start_cluster):
    cluster = start_cluster()
    db = cluster[0].connect()
    db.execute("CREATE TABLE parcels (id INTEGER NOT NULL, depot INTEGER NOT NULL) WITH (key = 'id')")
    db.execute("CREATE TABLE depots (depot INTEGER NOT NULL, region TEXT NOT NULL) WITH (key = 'depot')")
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
        eventually(lambda: follow() or hot_keys(cluster, "by_depot") == 1)
        copy(db, range(HOT_ROWS, HOT_ROWS + 100), 7)
        db.execute("UPDATE depots SET region = 'south'")
        check(cluster[2], range(HOT_ROWS + 100), "south")
        follow()
        assert subscriber.contents == Counter((id, 7) for id in range(HOT_ROWS + 100))
        assert changes == HOT_ROWS + 100, "moving a row is not a change"

    cluster[2].kill()
    cluster.wait_ready(nodes=[cluster[0], cluster[1]])
    eventually(lambda: cluster[1].sql("SELECT 1 FROM regions"))
    check(cluster[1], range(HOT_ROWS + 100), "south")
    assert hot_keys(cluster, "by_depot") == 1

    copy(db, range(10, HOT_ROWS + 100), 7, diff=-1)
    eventually(lambda: hot_keys(cluster, "by_depot") == 0)
    check(cluster[1], range(10), "south")
