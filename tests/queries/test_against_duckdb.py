"""Views equal DuckDB's answer from scratch, at many times, while producers write to every node at once.

DuckDB is given only what the producers recorded: each batch, and the time in its acknowledgement.
"""

import collections
import random
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pytest
from harness import Producer, Subscriber, read, rows_of

pytestmark = pytest.mark.slow

SCHEMAS = {
    "parcels": pa.schema({"id": pa.int64(), "route": pa.int32(), "depot": pa.string(), "cents": pa.int32()}),
    "routes": pa.schema({"route": pa.int32(), "eta": pa.int32()}),
}
TABLES = """
    CREATE TABLE parcels (id BIGINT NOT NULL, route INTEGER, depot TEXT, cents INTEGER) WITH (key = 'id');
    CREATE TABLE routes (route INTEGER, eta INTEGER) WITH (key = 'route')"""
VIEWS = {
    "inventory": "SELECT depot, count(*) AS n, count(cents) AS priced, sum(cents) AS total FROM parcels GROUP BY depot",
    "late": "SELECT p.depot, r.eta - p.cents AS late_by FROM parcels p JOIN routes r ON p.route = r.route AND r.eta > p.cents",
    "busy": "SELECT depot, count(*) AS n FROM late GROUP BY depot HAVING count(*) > 20",
    "extremes": "SELECT route, min(cents) AS least, max(depot) AS last FROM parcels GROUP BY route",
    "unrouted": "SELECT p.id, r.eta FROM parcels p LEFT JOIN routes r ON p.route = r.route WHERE p.id % 7 = 0",
}
LATE_VIEW = (
    "by_route",
    "SELECT r.eta, sum(p.cents) AS total FROM parcels p JOIN routes r ON p.route = r.route GROUP BY 1",
)
BATCHES = 120


def random_row(table, chance):
    def or_null(value):
        return None if chance.random() < 0.1 else value

    route = or_null(chance.randrange(30))
    if table == "routes":
        return (route, or_null(chance.randrange(-20, 60)))
    depot = "hot" if chance.random() < 0.3 else or_null(chance.choice(["", "north", "south", "é"]))
    return (chance.randrange(500), route, depot, or_null(chance.randrange(-50, 50)))


def produce(node, table, seed):
    """Writes inserts and retractions of its own rows, and returns each update with its batch's time."""
    chance, live, record = random.Random(seed), [], []
    most_live, most_updates = (400, 60) if table == "parcels" else (12, 3)
    with Producer(node, table) as producer:
        for seq in range(1, BATCHES + 1):
            updates = []
            for _ in range(chance.randint(1, most_updates)):
                if chance.random() < len(live) / most_live / 2:
                    updates.append((*live.pop(chance.randrange(len(live))), -1))
                else:
                    live.append(random_row(table, chance))
                    updates.append((*live[-1], 1))
            schema = SCHEMAS[table].append(pa.field("_diff", pa.int64()))
            time = producer.write(seq, pa.record_batch(list(map(list, zip(*updates))), schema))["time"]
            record += [(table, time, tuple(row), diff) for *row, diff in updates]
    return record


def expected(record, view, time):
    """The view's rows, with their counts, over exactly the updates at or before `time`."""
    with duckdb.connect(config={"threads": 1}) as engine:
        for name, schema in SCHEMAS.items():
            counts = collections.Counter()
            for table, at, row, diff in record:
                if table == name and at <= time:
                    counts[row] += diff
            engine.register(
                name, pa.Table.from_pylist([dict(zip(schema.names, row)) for row in counts.elements()], schema)
            )
        for name, query in [*VIEWS.items(), LATE_VIEW]:
            engine.execute(f"CREATE VIEW {name} AS {query}")
        return dict(collections.Counter(engine.execute(f"SELECT * FROM {view}").fetchall()))


def test_reads_and_subscriptions_equal_duckdb_at_every_time_that_they_saw(cluster, db):
    db.execute(TABLES)
    for name, query in VIEWS.items():
        db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")

    with ThreadPoolExecutor(20) as pool:
        tables = ["parcels"] * 4 + ["routes"] * 2
        writers = [pool.submit(produce, cluster[seed % 3], table, seed) for seed, table in enumerate(tables)]

        def until_written(observe):
            seen = []
            while True:
                is_last = all(writer.done() for writer in writers)
                seen.append(observe())
                if is_last:
                    return seen

        def query(node, view):
            time, table = read(node, f"SELECT * FROM {view}")
            return view, time, dict(collections.Counter(rows_of(table)))

        def follow(node, view):
            with Subscriber(node, f"SELECT * FROM {view}") as subscriber:
                return until_written(
                    lambda: (view, *(subscriber.next(), subscriber.time)[1:], dict(subscriber.contents))
                )

        def watch(index, view):
            readers.append(pool.submit(until_written, lambda: query(cluster[index % 3], view)))
            readers.append(pool.submit(follow, cluster[(index + 1) % 3], view))

        readers = []
        for index, view in enumerate(VIEWS):
            watch(index, view)
        db.execute("CREATE MATERIALIZED VIEW {} AS {}".format(*LATE_VIEW))
        watch(0, LATE_VIEW[0])
        record = [update for writer in writers for update in writer.result()]
        observations = [reader.result() for reader in readers]

    checked = [seen for all_seen in observations for seen in [*all_seen[:: len(all_seen) // 15 + 1], all_seen[-1]]]
    assert len({time for _, time, _ in checked}) >= 15
    for view, time, contents in checked:
        assert contents == expected(record, view, time), f"{view} at {time}"
