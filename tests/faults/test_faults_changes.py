"""Columns are added, a view is replaced and many rows are deleted, all at once, as a node fails and clients go on."""

import collections
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import deltrie
import psycopg
import pytest
from harness import eventually

pytestmark = pytest.mark.slow

FAULTS = [("kill", "start"), ("pause", "resume"), ("kill", "start")]
# A row of `bulk` takes a kilobyte on its way, so the deletion of one slice is staged.
SLICE = 40_000
RETRIED = {None, "57P03", "40001", "40003", "40P01"}
TOTAL = """MATERIALIZED VIEW total WITH (retain = '10 minutes') AS
    SELECT {0} AS version, count(*) AS count, coalesce(sum(id + {1}), 0)::BIGINT AS sum FROM events"""


def batch(number):
    """Adds ten rows, and retracts one of the batch before."""
    retracted = [10 * number - 10] * (number > 1)
    return {"id": [*range(10 * number, 10 * number + 10), *retracted], "_diff": [1] * 10 + [-1] * len(retracted)}


def events_after(batches):
    return [id for id in range(10, 10 * batches + 10) if id % 10 or id == 10 * batches]


def progress_of(total):
    """The version of the view and the number of batches that a row of `total` shows, if it is right for those."""
    version, count, sum_shown = total
    ids = events_after(count // 9)
    assert (count, sum_shown) == (len(ids), sum(ids) + version * len(ids)), total
    return version, count // 9


def is_in_order(pairs):
    return all(a[0] <= b[0] and a[1] <= b[1] for a, b in itertools.pairwise(pairs))


class Clients:
    """What has been confirmed or shown to any client is a lower bound for each later read, on any node."""

    def __init__(self, cluster, producer):
        self.cluster, self.producer, self.done = cluster, producer, threading.Event()
        self.sent = self.version = self.deleted = 0
        self.tickets, self.answers = [], collections.Counter()

    def repeat(self, step, node):
        while not self.done.wait(0.1):
            with retried(), node.connect(connect_timeout=5) as db:
                while not self.done.wait(0.02):
                    step(db)
                    self.answers[step.__name__] += 1

    def insist(self, statement):
        def attempt():
            with retried(), random.choice(self.cluster.nodes).connect(connect_timeout=5) as db:
                return db.execute(statement)

        eventually(attempt, 180, statement)

    def produce(self):
        while not self.done.wait(0.05):
            self.sent = self.producer.send(batch(self.sent + 1))

    def look_up(self, db):
        if saved := self.producer.saved:
            ids = [10 * saved - 10, 10 * saved + 1]
            assert db.execute("SELECT id FROM events WHERE id IN (%s, %s)", ids).fetchall() == [(ids[1],)]

    def take_ticket(self, db):
        for id, token in self.tickets[-1:]:
            assert db.execute("SELECT token FROM tickets WHERE id = %s", [id]).fetchall() == [(token,)]
        token = random.getrandbits(60)
        [(id,)] = db.execute("INSERT INTO tickets (token) VALUES (%s) RETURNING id", [token])
        self.tickets.append((id, token))

    def read_total(self, db):
        before = self.version, self.producer.saved
        [(*total, count)] = db.execute("SELECT *, (SELECT count(*) FROM events) FROM total")
        assert is_in_order([before, progress_of(total)]) and count == total[1], (before, total, count)

    def read_bulk(self, db):
        before = self.deleted
        [(count, first, in_view)] = db.execute("SELECT count(*), min(id), (SELECT count FROM bulk_size) FROM bulk")
        assert first % SLICE == 0 and first // SLICE >= before
        assert count == in_view == SLICE * len(FAULTS) + 1 - first
        self.deleted = max(self.deleted, first // SLICE)
        assert db.execute("SELECT id FROM bulk WHERE id = %s", [first - 1]).fetchall() == []
        time.sleep(0.3)

    def replace_view(self, version):
        self.insist(f"ALTER TABLE events ADD COLUMN IF NOT EXISTS v{version} BIGINT NOT NULL DEFAULT {version}")
        self.insist("CREATE OR REPLACE " + TOTAL.format(version, f"v{version}"))
        self.version = version

    def alter_tickets(self, version):
        self.insist(f"ALTER TABLE tickets ADD COLUMN IF NOT EXISTS v{version} TEXT DEFAULT 'new'")

    def delete_slice(self, version):
        self.insist(f"DELETE FROM bulk WHERE id < {SLICE * version}")
        self.deleted = max(self.deleted, version)


@contextlib.contextmanager
def retried():
    try:
        yield
    except psycopg.Error as error:
        if error.sqlstate not in RETRIED:
            raise


def follow(subscription, columns, is_last):
    """The sum of a subscription's changes, after each time."""
    contents = collections.Counter()
    with contextlib.closing(subscription):
        for changes in subscription:
            assert changes.rows.column_names == [*columns, "_diff"]
            for row in changes.rows.to_pylist():
                contents[tuple(row[column] for column in columns)] += row["_diff"]
            assert set(contents.values()) <= {0, 1}
            contents = +contents
            yield sorted(contents)
            if is_last(changes.time):
                return


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_every_answer_is_right_while_definitions_change_and_nodes_fail(start_cluster, key):
    cluster = start_cluster(nodes=3, workers=1, flags=["--memory", "512MiB"])
    with cluster[0].connect() as db:
        keyed = "" if key else "key = 'id', "
        db.execute(f"CREATE TABLE events (id BIGINT {key}) WITH ({keyed}retain = '10 minutes')")
        db.execute("CREATE " + TOTAL.format(0, 0))
        db.execute("CREATE TABLE tickets (id BIGSERIAL, token BIGINT) WITH (key = 'id')")
        padding = ", ".join(f"c{n} BIGINT DEFAULT 7" for n in range(120))
        db.execute(f"CREATE TABLE bulk (id BIGINT {key}, {padding}) WITH ({keyed}retain = '1 second')")
        db.execute("CREATE MATERIALIZED VIEW bulk_size AS SELECT count(*) FROM bulk")
        db.execute("INSERT INTO bulk (id) VALUES (0)")
        for first in range(1, SLICE * len(FAULTS), 20_000):
            db.execute(f"INSERT INTO bulk (id) SELECT * FROM generate_series({first}, {first + 19_999})")

    client = deltrie.connect(*(node.address for node in cluster.nodes), timeout_s=180)
    end = []

    def listen(relation, columns):
        subscription = client.subscribe(f"SELECT * FROM {relation}", every_time=True)
        states = follow(subscription, columns, lambda time: end and time >= end[0])
        return itertools.chain([next(states)], states)

    def check_totals(states):
        seen = [progress_of(total) for (total,) in states]
        assert is_in_order(seen)
        return seen[-1]

    def check_events(states):
        for rows in states:
            assert [id for (id,) in rows] == events_after(len(rows) // 9)
        return len(rows) // 9

    with ThreadPoolExecutor(32) as pool, client.producer("events", name="steady") as producer:
        clients = Clients(cluster, producer)
        totals = pool.submit(check_totals, listen("total", ["version", "count", "sum"]))
        events = pool.submit(check_events, listen("events", ["id"]))
        steps = [clients.look_up, clients.take_ticket, clients.read_total, clients.read_bulk]
        running = [pool.submit(clients.repeat, step, node) for step in steps for node in cluster.nodes]
        running.append(pool.submit(clients.produce))
        try:
            for version, (node, (fail, mend)) in enumerate(zip(random.sample(cluster.nodes, 3), FAULTS), 1):
                changes = [clients.replace_view, clients.alter_tickets, clients.delete_slice]
                changing = [pool.submit(change, version) for change in changes]
                time.sleep(random.uniform(0, 1.5))
                getattr(node, fail)()
                time.sleep(4)
                getattr(node, mend)()
                for change in changing:
                    change.result()
                cluster.wait_ready().wait_whole()
            clients.done.set()
            for work in running:
                work.result()
            end.append(producer.flush())
        finally:
            clients.done.set()
            end.append(0)
        assert totals.result() == (len(FAULTS), clients.sent)
        assert events.result() == clients.sent

    print(clients.answers, clients.sent, "batches")
    assert len(clients.answers) == len(steps)
    with cluster.restart_all()[0].connect() as db:
        rows = db.execute("SELECT * FROM signed_rows('events') ORDER BY id").fetchall()
        assert rows == [(id, 1, 2, 3, 1) for id in events_after(clients.sent)]
        assert db.execute("SELECT id, _diff FROM signed_rows('bulk')").fetchall() == [(SLICE * len(FAULTS), 1)]
        db.execute("INSERT INTO tickets (token) VALUES (-1)")
        tickets = db.execute("SELECT id, token FROM tickets").fetchall()
        assert set(clients.tickets) <= set(tickets)
        assert len(tickets) == len({id for id, _ in tickets}) == len({token for _, token in tickets})
