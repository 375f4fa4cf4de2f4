"""Keeps every kind of client busy on a cluster, which must be empty, while something else breaks it."""

import contextlib
import itertools
import time

from . import workload
from .client import Client
from .nodes import Nodes
from .readers import Historian, PostgresSubscriber, Reader, Subscriber, TransactionReader, Watcher
from .record import Record, load
from .reference import stored_updates_allowed
from .writers import Builder, Producer, Teller

# A cold start is the slowest recovery, and is promised within a minute.
SERVICE_S = 60
# Compaction stands still for 15 s after a failure, and the workload retains 20 s of history.
COMPACTION_S = 90


class Recorder:
    def __init__(self, path, nodes, seed=0, credentials=None):
        self.path, self.record, self.nodes = path, Record(path), Nodes(credentials)
        self.watchers, self.writers, self.readers = [], [], []
        self.seed, self.own = seed, Client("recorder", self.record, self.nodes, seed)
        for node in nodes:
            self.add_node(node)

    def __enter__(self):
        self.own.node = self.nodes[0]
        with contextlib.closing(self.nodes.postgres(self.own.node)) as connection:
            for statement in [*workload.definitions(), *workload.OPENING]:
                self.own.execute(connection, statement, SERVICE_S)
            ((self.record.time,),) = self.own.execute(connection, "SELECT current_tick()")
        shared, receipts = (self.record, self.nodes, self.seed), itertools.count(1)
        self.writers = [Producer(name, *shared) for name in workload.PRODUCERS]
        self.writers += [Teller(f"teller-{index}", *shared, receipts) for index in range(2)]
        self.writers.append(Builder("builder", *shared))
        self.readers = [Reader(f"reader-{index}", *shared) for index in range(2)]
        self.readers += [Historian("historian", *shared), TransactionReader("transaction-reader", *shared)]
        self.readers += [Subscriber(f"subscriber-{name}", *shared, name) for name in workload.SUBSCRIBED]
        self.readers.append(Subscriber("slow-subscriber", *shared, "postings", dawdle_s=6))
        self.readers.append(PostgresSubscriber("postgres-subscriber", *shared, "branches"))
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
        return self._expect("service", lambda: all(self.record.started.get(kind, 0) > start for kind in kinds))

    def stop_load(self):
        """With all faults over, settles every batch in doubt. Says whether it could."""
        if not self.writers[0].stopping.is_set() and not self.expect_service():
            return False
        return self._stop(self.writers) and self._stop(self.readers)

    def finish(self, compaction=False):
        """Stops the load, and reads everything from every node."""
        served = self.stop_load() and all(map(self._read_everything, self.nodes))
        if served and compaction:
            self._await_compaction()
        self.record.add("end", "recorder", compacted=served and compaction)

    def _stop(self, clients):
        for client in clients:
            client.stopping.set()
        return self._expect("every client's last answer", lambda: not any(client.is_alive() for client in clients))

    def _read_everything(self, node):
        self.own.node, questions = node, [*workload.QUESTIONS.items(), *((sql, sql) for sql in workload.SCANS)]
        return self._expect(f"answers from {node}", lambda: all(self.own.ask(*each) for each in questions))

    def _expect(self, what, condition):
        start = self.record.now()
        while not (returned := condition()) and self.record.now() < start + SERVICE_S:
            time.sleep(0.05)
        self.record.add("service", "recorder", start=start, what=what, returned=returned, limit_s=SERVICE_S)
        return returned

    def _await_compaction(self):
        events, until = load(self.path), self.record.now() + COMPACTION_S
        while self.record.now() < until:
            time.sleep(1)
            stored = [watcher.status["stored_updates"] for watcher in self.watchers if watcher.status]
            if all(workers and max(workers) <= stored_updates_allowed(events, len(workers)) for workers in stored):
                return
