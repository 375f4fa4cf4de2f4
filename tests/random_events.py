"""Draws writes, views, changes of schema, failures and restores over a table with a watermark, and checks them by a plain model.

    PYTHONPATH=tests python tests/random_events.py FIRST_SEED LAST_SEED

The model knows two bounds on the watermark that a write meets: the last that was seen, and the newest time so far less the delay.
A row before the first must be late, and one from the second on must not. Each view must then equal its query over the rest.
"""

import collections
import concurrent.futures
import contextlib
import datetime
import itertools
import random
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import psycopg
import pyarrow as pa
from harness import Cluster, Producer, Subscriber, deltrie, eventually

EPOCH = datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC)
# Seconds after the epoch, and far ahead of any clock.
WILD = 20_000_000_000
REGIONS = {0: "north", 1: "north", 2: "south"}


class Event(NamedTuple):
    id: int
    depot: int
    at: int
    grams: int | None


def stamp(seconds: int) -> datetime.datetime:
    return EPOCH + datetime.timedelta(seconds=seconds)


def seconds_of(instant: datetime.datetime) -> int:
    return int((instant - EPOCH).total_seconds())


def grouped(events: list[Event], key: Callable = lambda event: event.depot) -> list[tuple]:
    groups = collections.defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return list(groups.items())


def weights(events: list[Event]) -> list[int]:
    return [event.grams for event in events if event.grams is not None]


# Each query starts with the end of its window. Its model gives the rest of the rows of one window.
QUERIES = {
    "SELECT window_end, depot, count(*), sum(grams) FROM {rows} GROUP BY 1, 2": lambda events: [
        (depot, len(own), sum(weights(own)) if weights(own) else None) for depot, own in grouped(events)
    ],
    "SELECT window_end, min(grams), max(grams), count(DISTINCT depot) FROM {rows} GROUP BY 1": lambda events: [
        (min(weights(events), default=None), max(weights(events), default=None), len(grouped(events)))
    ],
    "SELECT window_end, depot FROM {rows} GROUP BY 1, 2 HAVING count(*) < 3": lambda events: [
        (depot,) for depot, own in grouped(events) if len(own) < 3
    ],
    "SELECT window_end, id FROM {rows} WHERE grams > 50": lambda events: [
        (event.id,) for event in events if (event.grams or 0) > 50
    ],
    """SELECT window_end, id, rank FROM (SELECT *, row_number() OVER (PARTITION BY window_start ORDER BY id DESC) AS rank
    FROM {rows}) AS ranked WHERE rank <= 2""": lambda events: [
        (event.id, rank) for rank, event in enumerate(sorted(events, reverse=True)[:2], 1)
    ],
    "SELECT window_end, region, count(*) FROM {rows} LEFT JOIN depots USING (depot) GROUP BY 1, 2": lambda events: [
        (region, len(own)) for region, own in grouped(events, lambda event: REGIONS.get(event.depot))
    ],
    """WITH counts AS (SELECT window_end, depot, count(*) AS n FROM {rows} GROUP BY 1, 2)
    SELECT c.window_end, depot FROM counts c JOIN (SELECT window_end, max(n) AS most FROM counts GROUP BY 1) m
    ON c.window_end = m.window_end AND n = most""": lambda events: [
        (depot,) for depot, own in grouped(events) if len(own) == max(len(it) for _, it in grouped(events))
    ],
}


@dataclass
class View:
    name: str
    query: str
    slide: int
    size: int
    offset: int
    # Events before this had expired when it was created.
    whole_from: int

    def last_end(self, time: int) -> int:
        return time - (time - self.offset) % self.slide

    def expected(self, events: list[Event], watermark: int) -> collections.Counter:
        windows = collections.defaultdict(list)
        for event, hop in itertools.product(events, range(1, self.size // self.slide + 1)):
            windows[self.last_end(event.at) + hop * self.slide].append(event)
        closed = [(end, own) for end, own in windows.items() if self.whole_from + self.size <= end <= watermark]
        return collections.Counter((stamp(end), *row) for end, own in closed for row in QUERIES[self.query](own))


class Trial:
    def __init__(self, seed: int, folder: Path, clusters: contextlib.ExitStack) -> None:
        self.random, self.folder, self.clusters = random.Random(seed), folder, clusters
        self.delay, self.clock, self.ids = self.random.choice([0, 20, 90]), 0, itertools.count()
        self.table, self.numbers, self.batches = "scans", itertools.count(), 0
        self.views: list[View] = []
        # For each event, whether it must be late, unless either may be.
        self.sent: dict[Event, bool | None] = {}
        self.seen = self.newest = -WILD
        self.cluster = self.start()
        self.sql(f"""CREATE TABLE scans (id BIGINT, depot INT, at TIMESTAMPTZ, grams INT,
            WATERMARK FOR at AS at - INTERVAL '{self.delay} seconds') WITH (append_only = true)""")
        self.sql("CREATE TABLE depots (depot INT PRIMARY KEY, region TEXT)")
        self.sql(f"INSERT INTO depots VALUES {', '.join(map(str, REGIONS.items()))}")
        self.sql("CREATE MATERIALIZED VIEW live AS SELECT count(*) FROM scans")

    def start(self) -> Cluster:
        cluster = Cluster(self.folder / f"cluster-{next(self.numbers)}", workers=1)
        self.clusters.callback(cluster.stop)
        return cluster.wait_ready()

    def sql(self, statement: str) -> list:
        node = self.random.choice(self.cluster.nodes)
        # A node that has come back takes its shards again, which ends all locks.
        for _ in range(5):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                return node.sql(statement)
        return node.sql(statement)

    def run(self, steps: int) -> None:
        self.add_view()
        writes = [self.insert, self.copy, self.put, self.transaction, self.insert, self.put]
        changes = [self.add_view, self.add_view, self.drop_view, self.add_column, self.rename, self.refused]
        faults = [self.kill_during_writes, self.kill_during_writes, self.restart_all, self.restore]
        for _ in range(steps):
            self.random.choice(self.random.choice([writes, writes, [self.check, self.follow], changes, faults]))()
        self.clock += 500
        self.insert()
        self.check()

    def draw(self) -> list[Event]:
        """The events of a write that is about to be made."""
        self.clock += self.random.choice([1, 10, 40, 40, 300])

        def event() -> Event:
            at = self.clock - self.random.choice([0, 0, self.delay, self.random.randrange(3 * self.delay + 60)])
            at = WILD if self.random.random() < 0.01 else at
            grams = self.random.choice([None, *range(0, 100, 9)])
            return Event(next(self.ids), min(self.random.randrange(4), self.random.randrange(4)), at, grams)

        events = [event() for _ in range(self.random.choice([1, 5, 60]))]
        highest = self.newest - self.delay
        self.sent |= {it: True if it.at < self.seen else None if it.at < highest else False for it in events}
        self.newest = max([self.newest, *(it.at for it in events if it.at != WILD)])
        return events

    def values(self, events: list[Event]) -> str:
        rows = (f"({it.id}, {it.depot}, '{stamp(it.at)}', {'NULL' if it.grams is None else it.grams})" for it in events)
        return f"INSERT INTO {self.table} (id, depot, at, grams) VALUES {', '.join(rows)}"

    def insert(self) -> None:
        self.sql(self.values(self.draw()))

    def copy(self) -> None:
        with self.cluster[1].connect() as db, db.cursor().copy(f"COPY {self.table} (id, depot, at, grams) FROM STDIN") as to:
            for event in self.draw():
                to.write_row(event._replace(at=stamp(event.at)))

    def transaction(self) -> None:
        events = self.draw()
        with self.cluster[2].connect() as db, db.transaction():
            db.execute(self.values(events[:1]))
            with db.transaction(force_rollback=True):
                db.execute(self.values([Event(-1, 0, self.clock + 9_000, 0), Event(-2, 0, -9_000, 0)]))
            for event in events[1:6]:
                db.execute(self.values([event]))
            if events[6:]:
                db.execute(self.values(events[6:]))

    def put(self) -> None:
        """Sends one batch until it is acknowledged."""
        events, self.batches = self.draw(), self.batches + 1
        ids, depots, times, grams = zip(*events, strict=True)
        batch = {"id": ids, "depot": pa.array(depots, "int32"), "at": pa.array(map(stamp, times))}
        batch["grams"], nodes = pa.array(grams, "int32"), itertools.cycle(self.cluster.nodes)

        def is_saved() -> bool:
            with contextlib.suppress(pa.ArrowException), Producer(next(nodes), self.table, "scanner") as producer:
                return bool(producer.write(self.batches, batch))
            return False

        eventually(is_saved)

    def refused(self) -> None:
        statements = ["DELETE FROM {}", "TRUNCATE {}", "UPDATE {} SET grams = 0", "DROP TABLE {}_late"]
        statements += ["INSERT INTO {} (at, _diff) VALUES ('2024-01-01', -1)", "ALTER TABLE {}_late DROP COLUMN id"]
        statement = self.random.choice(statements).format(self.table)
        with contextlib.suppress(psycopg.ProgrammingError, psycopg.errors.DependentObjectsStillExist):
            self.sql(statement)
            raise AssertionError(f"{statement} was accepted")

    def add_view(self) -> None:
        slide, hops = self.random.choice([15, 60]), self.random.choice([1, 1, 2, 4])
        view = View(f"v{next(self.numbers)}", self.random.choice(list(QUERIES)), slide, slide * hops, 0, 0)
        view.offset = self.random.choice([0, 7])
        events = self.random.choice([self.table, f"(SELECT id, depot, at, grams FROM {self.table} WHERE id >= 0)"])
        spans = [f"INTERVAL '{span} seconds'" for span in [slide] * (hops > 1) + [view.size, view.offset]]
        rows = f"{'HOP' if hops > 1 else 'TUMBLE'}({events}, at, {', '.join(spans)}) AS w"
        # Once nothing more can expire, the model knows what has.
        self.check()
        view.whole_from = self.gone_before()
        self.sql(f"CREATE MATERIALIZED VIEW {view.name} AS {view.query.format(rows=rows)} EMIT ON WINDOW CLOSE")
        self.views.append(view)

    def drop_view(self) -> None:
        if self.views:
            self.sql(f"DROP MATERIALIZED VIEW {self.views.pop(self.random.randrange(len(self.views))).name}")

    def add_column(self) -> None:
        self.sql(f"ALTER TABLE {self.table} ADD COLUMN c{next(self.numbers)} INT DEFAULT 1")

    def rename(self) -> None:
        view, name = self.random.choice([None, *self.views]), f"r{next(self.numbers)}"
        self.sql(f"ALTER TABLE {view.name if view else self.table} RENAME TO {name}")
        setattr(view or self, "name" if view else "table", name)

    def kill_during_writes(self) -> None:
        node, before = self.random.choice(self.cluster.nodes), self.random.randrange(4)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            for turn in range(6):
                if turn == before:
                    restarted = pool.submit(node.restart)
                self.put()
            restarted.result()
        self.cluster.wait_ready().wait_whole()

    def restart_all(self) -> None:
        self.put()
        self.cluster.restart_all()
        self.cluster.wait_ready().wait_whole()

    def restore(self) -> None:
        save, restore = self.random.choice([("backup", "restore"), ("dump", "load")])
        files = self.folder / f"saved-{next(self.numbers)}"
        self.put()
        saved = deltrie(save, files, "--at", self.cluster[0].address)
        assert saved.returncode == 0, saved.stderr
        self.cluster.check_alive()
        self.cluster.stop()
        self.cluster = self.start()
        restored = deltrie(restore, files, "--at", self.cluster[0].address)
        assert restored.returncode == 0, restored.stderr
        self.put()

    def follow(self) -> None:
        """A subscriber gets all of a window at one time, and never hears of it again."""
        if not self.views:
            return
        with Subscriber(self.cluster[0], f"SELECT * FROM {self.random.choice(self.views).name}") as subscriber:
            ends = {row[0] for row in subscriber.next()}
            self.insert()
            self.check()
            ((last,),) = self.sql("SELECT current_tick()")
            while subscriber.time < last:
                changes = subscriber.next()
                assert all(diff > 0 and row[0] not in ends for row, diff in changes.items()), changes
                ends |= {row[0] for row in changes}

    def rows(self, table: str) -> list[Event]:
        rows = self.sql(f"SELECT id, depot, at, grams, _diff FROM signed_rows('{table}')")
        assert all(diff == 1 for *_, diff in rows), rows
        return [Event(id, depot, seconds_of(at), grams) for id, depot, at, grams, _ in rows]

    def kept(self) -> list[Event]:
        return self.rows(self.table)

    def on_time(self) -> list[Event]:
        late = set(self.rows(f"{self.table}_late"))
        assert late <= self.sent.keys(), late - self.sent.keys()
        for event, must_be_late in self.sent.items():
            assert must_be_late in (None, event in late), f"{event} is {'' if event in late else 'not '}late"
            self.sent[event] = event in late
        return [event for event in self.sent if event not in late]

    def gone_before(self) -> int:
        return max((event.at + 1 for event in set(self.on_time()) - set(self.kept())), default=-WILD)

    def check(self) -> None:
        """Waits until event time has come as far as it can."""
        if self.newest == -WILD:
            return
        watermark = self.newest - self.delay
        wanted = {self.table: stamp(watermark)} | {it.name: stamp(it.last_end(watermark)) for it in self.views}
        eventually(lambda: dict(self.sql("SELECT name, watermark FROM system.watermarks")) == wanted, what=wanted)
        self.seen, events = watermark, self.on_time()
        for view in self.views:
            found, expected = collections.Counter(self.sql(f"SELECT * FROM {view.name}")), view.expected(events, watermark)
            assert found == expected, f"{view} has {found - expected} too many, and lacks {expected - found}"
        needed_from = min((it.last_end(watermark) + it.slide - it.size for it in self.views), default=-WILD)
        eventually(lambda: all(event.at >= needed_from for event in self.kept()), what="events have expired")
        kept = self.kept()
        assert set(kept) <= set(events) and self.gone_before() <= watermark
        assert self.sql("SELECT * FROM live") == [(len(kept),)]


def run(seed: int, folder: Path, steps: int = 25) -> None:
    with contextlib.ExitStack() as clusters:
        trial = Trial(seed, folder, clusters)
        try:
            trial.run(steps)
            trial.cluster.check_alive()
        except BaseException:
            print(f"seed {seed}\n{trial.cluster.logs()}")
            raise


if __name__ == "__main__":
    for each in range(int(sys.argv[1]), int(sys.argv[2])):
        with tempfile.TemporaryDirectory(prefix="random-events-") as temporary:
            run(each, Path(temporary))
        print(f"seed {each} passed", flush=True)
