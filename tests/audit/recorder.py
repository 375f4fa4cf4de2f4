"""Keeps every kind of client busy on a cluster, which must be empty, while something else breaks it."""

import contextlib
import itertools
import random
import time

from . import intruder, isolation, keys, lingering, reuse, workload
from .client import Client
from .liveness import SERVICE_S
from .nodes import Nodes
from .readers import (
    Follower,
    GreedyReader,
    Historian,
    PostgresSubscriber,
    Prophet,
    Reader,
    Subscriber,
    TransactionReader,
    Watcher,
)
from .record import Record, load
from .reference import bytes_allowed, stored_updates_allowed
from .writers import Builder, Dieter, Glutton, Producer, Teller

# Compaction stands still for 15 s after a failure, and the workload retains 20 s of history.
COMPACTION_S = 90
CALM_S, FILLING_S, FULL_S = 10, 300, 15
# Short beside the life of a producer's stream, so that most streams carry several batches.
GROWTH_GAP_S = 0.4
# Above the lots by which the table grows.
FIRST_BALLAST_LOT = 1_000_000


class Recorder:
    def __init__(self, path, nodes, seed=0, credentials=None):
        self.path, self.record, self.nodes = path, Record(path), Nodes(credentials)
        self.watchers, self.writers, self.readers = [], [], []
        self.receipts = itertools.count(1)
        # What every node is asked in the end.
        self.questions = workload.QUESTIONS | {sql: sql for sql in workload.SCANS}
        self.seed, self.own = seed, Client("recorder", self.record, self.nodes, seed)
        for node in nodes:
            self.add_node(node)

    def __enter__(self):
        self.own.node = self.nodes[0]
        self.define([*workload.definitions(), *workload.OPENING, *intruder.OPENING * bool(self.nodes.password)])
        with contextlib.closing(self.nodes.postgres(self.own.node)) as connection:
            ((self.record.time,),) = self.own.execute(connection, "SELECT current_tick()")
        shared, receipts = (self.record, self.nodes, self.seed), self.receipts
        for index, (name, (table, generate, gap_s)) in enumerate(workload.PRODUCERS.items()):
            batches = generate(random.Random(f"{self.seed} {name} rows"), index)
            self.writers.append(Producer(name, *shared, table, batches, gap_s))
        self.writers += [Teller(f"teller-{index}", *shared, receipts) for index in range(2)]
        self.writers.append(Builder("builder", *shared))
        self.readers = [Reader(f"reader-{index}", *shared) for index in range(2)]
        self.readers += [Historian("historian", *shared), TransactionReader("transaction-reader", *shared)]
        self.readers += [Subscriber(f"subscriber-{name}", *shared, name) for name in workload.SUBSCRIBED]
        self.readers.append(Subscriber("slow-subscriber", *shared, "postings", dawdle_s=6))
        self.readers.append(PostgresSubscriber("postgres-subscriber", *shared, "branches"))
        self.readers.append(Prophet("prophet", *shared))
        if self.nodes.password:
            self.readers.append(intruder.Intruder("intruder", *shared))
        for client in self.writers + self.readers:
            client.start()
        return self

    def __exit__(self, *_):
        clients = self.writers + self.readers + self.watchers
        for client in clients:
            client.abandoned.set()
            client.stopping.set()
        for client in clients:
            client.join()
        self.record.close()

    def define(self, statements):
        with contextlib.closing(self.nodes.postgres(self.own.node)) as connection:
            for statement in statements:
                self.own.execute(connection, statement, SERVICE_S)

    def add_writers(self, *clients):
        self.writers += clients
        for client in clients:
            client.start()

    def add_readers(self, *clients):
        self.readers += clients
        for client in clients:
            client.start()

    def add_questions(self, name, questions, followed, reader=Reader, follower=Follower):
        """One client asks them, one subscribes to each that is `followed`, and every node is asked them in the end."""
        shared = self.record, self.nodes, self.seed
        self.questions |= questions
        self.add_readers(reader(f"{name}-reader", *shared, questions))
        for sql in followed:
            self.add_readers(follower(f"subscriber-{sql.split()[-1]}", *shared, sql, questions[sql]))

    def add_clients_for_long_runs(self, rows_per_s):
        """Clients that seldom get through between faults, and one that makes the state grow by `rows_per_s`."""
        shared = self.record, self.nodes, self.seed
        tickets = itertools.count(isolation.FIRST_TICKET)
        added = [
            Producer("grower", *shared, "stuffing", workload.stuffing(1, int(rows_per_s * GROWTH_GAP_S)), GROWTH_GAP_S),
            *(isolation.Transferrer(f"transferrer-{index}", *shared, self.receipts) for index in range(2)),
            *(isolation.TicketTaker(f"ticket-taker-{index}", *shared, tickets) for index in range(2)),
            reuse.DroppedProducer(*shared),
            reuse.Recreator("recreator", *shared),
        ]
        self.add_writers(*added)

    def add_lingering_clients(self):
        """Clients that take minutes to show anything. They are stopped with the writers."""
        shared = self.record, self.nodes, self.seed
        added = [
            lingering.PersistentBuilder("persistent-builder", *shared),
            lingering.RatiosSubscriber("subscriber-ratios", *shared),
            *(lingering.IdleProducer(f"idle-producer-{index}", *shared) for index in range(8)),
        ]
        self.add_writers(*added)

    def add_keyed_clients(self):
        """Clients that write, look up and follow single keys. They are stopped with the writers."""
        shared = self.record, self.nodes, self.seed
        added = [
            *(keys.Incrementer(f"incrementer-{index}", *shared) for index in range(3)),
            *(keys.Claimant(f"claimant-{index}", *shared) for index in range(3)),
            keys.KeySubscriber("key-subscriber", *shared),
            keys.PostgresKeySubscriber("postgres-key-subscriber", *shared),
        ]
        self.add_writers(*added)

    def add_greedy_reader(self):
        """Only for nodes whose `--memory` their machine can spare."""
        self.add_readers(GreedyReader("greedy-reader", self.record, self.nodes, self.seed))

    def add_node(self, node):
        self.nodes.append(node)
        for path in ("/health", "/status"):
            self.watchers.append(Watcher(f"watcher {node}{path}", self.record, self.nodes, node, path))
            self.watchers[-1].start()

    def remove_node(self, node):
        self.nodes.remove(node)
        for watcher in [watcher for watcher in self.watchers if watcher.watched == node]:
            watcher.stopping.set()
            watcher.join()
            self.watchers.remove(watcher)

    def fault(self, what):
        self.record.add("fault", "recorder", what=what)

    def expect_service(self):
        """Waits for a write, a read and a subscription's time that all began from now on. Says whether they came."""
        start = self.record.now()
        kinds = ("ack", "answer", "changes")
        return self.expect("service", lambda: all(self.record.started.get(kind, 0) > start for kind in kinds))

    def fill_memory(self):
        """Inserts until the cluster refuses or holds twice its memory, stays there a while, and deletes it all again."""
        shared = self.record, self.nodes, self.seed
        self.writers.append(glutton := Glutton("glutton", *shared))
        glutton.start()

        def is_full():
            statuses = [watcher.status for watcher in self.watchers if watcher.path == "/status" and watcher.status]
            return glutton.stopping.is_set() or any(status["stored_share_of_memory"] > 2 for status in statuses)

        self.expect("a full cluster", is_full, FILLING_S)
        glutton.stopping.set()
        time.sleep(FULL_S)
        self.writers.append(dieter := Dieter("dieter", *shared, glutton))
        dieter.start()
        self.expect("the last of the deletes", lambda: not dieter.is_alive(), FILLING_S)

    def fill_until_spilled(self):
        lots = workload.stuffing(1, first=FIRST_BALLAST_LOT)
        self.add_writers(ballast := Producer("ballast", self.record, self.nodes, self.seed, "stuffing", lots, 0))
        self.expect("spilled rows", lambda: "spilled rows" in self.record.met, FILLING_S)
        self._stop([ballast])

    def calm_down(self):
        """With all faults over, waits for a whole cluster, stops the writers, and lets the readers go on a while."""

        def whole():
            statuses = [watcher.status for watcher in self.watchers if watcher.path == "/status"]
            return all(
                s and s["ready"] and s["short"] == s["moving"] == 0 and {*self.nodes} <= {*s["up"]} for s in statuses
            )

        if self.expect_service() and self.expect("a whole cluster", whole) and self._stop_writers():
            start = self.record.now()
            time.sleep(CALM_S)
            subscribers = [each.name for each in self.readers if isinstance(each, Subscriber) and not each.dawdle_s]
            self.record.add("calm", "recorder", start=start, subscribers=subscribers)

    def stop_load(self):
        """With all faults over, settles every batch in doubt. Says whether it could."""
        if not self.writers[0].stopping.is_set() and not self.expect_service():
            return False
        return self._stop_writers() and self._stop(self.readers)

    def finish(self, compaction=False, weighed=False):
        """Stops the load, and reads everything from every node. If nodes are `weighed`, compaction is also of bytes."""
        served = self.stop_load() and all(map(self._read_everything, self.nodes))
        if served and compaction:
            self._await_compaction(weighed)
        self.record.add("end", "recorder", compacted=served and compaction)

    def _stop_writers(self):
        """A producer tries until it is served. The others' few tries may all have met faults, so they get more.

        So do the readers, before the writers stop: to be served only by an idle cluster is not enough.
        """
        others = {client.name for client in self.writers + self.readers if not isinstance(client, Producer)}
        served = self.expect("every client's first success", lambda: others <= self.record.served)
        return self._stop(self.writers) and served

    def _stop(self, clients):
        for client in clients:
            client.stopping.set()
        return self.expect("every client's last answer", lambda: not any(client.is_alive() for client in clients))

    def _read_everything(self, node):
        self.own.node, questions = node, self.questions.items()
        return self.expect(f"answers from {node}", lambda: all(self.own.ask(*each) for each in questions))

    def expect(self, what, condition, limit_s=SERVICE_S):
        start = self.record.now()
        while not (returned := condition()) and self.record.now() < start + limit_s:
            time.sleep(0.05)
        self.record.add("service", "recorder", start=start, what=what, returned=returned, limit_s=limit_s)
        return returned

    def _await_compaction(self, weighed):
        events, until = load(self.path), self.record.now() + COMPACTION_S
        events = [event for event in events if event["kind"] == "sent"]

        def small(status):
            if not (workers := status["stored_updates"]) or max(workers) > stored_updates_allowed(events, len(workers)):
                return False
            return not weighed or all(status[name] <= most for name, most in bytes_allowed(events, status).items())

        while self.record.now() < until:
            time.sleep(1)
            if all(small(watcher.status) for watcher in self.watchers if watcher.status):
                return
