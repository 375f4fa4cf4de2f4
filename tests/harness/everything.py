"""The full audit: every kind of client at once, with sources, sinks and backups, on nodes that hold more than their memory."""

import contextlib
import itertools
import random
import subprocess
import threading

import psycopg
from audit import alters, commands, intruder, lists, lookups, parcels, reuse, sinks, sources
from audit.writers import Producer

from .cluster import BINARY, HOST, Cluster, eventually
from .faults import Audit
from .kafka import Broker
from .network import CLIENTS_HOST
from .upstream import Upstream


class FullAudit(Audit):
    """If it `spills`, a table is filled until the nodes do, so they need a small `--memory`. It then grows by `rows_per_s`."""

    def __init__(self, cluster, seed, rows_per_s, spills=True):
        super().__init__(cluster, seed)
        self.rows_per_s, self.spills = rows_per_s, spills
        self.tables = threading.Lock()
        self.shared = self.recorder.record, self.recorder.nodes, seed

    def start(self):
        host = CLIENTS_HOST if self.cluster.network else HOST
        self.upstream = self.enter_context(Upstream(host=host))
        self.broker = self.enter_context(contextlib.closing(Broker(self.cluster.dir / "broker", host=host)))
        super().start()
        if self.spills:
            self.recorder.fill_until_spilled()
        self.add_sources()
        self.add_sql_clients()
        self.add_sinks()
        self.add_administrators()
        self.recorder.add_clients_for_long_runs(self.rows_per_s)
        self.recorder.add_keyed_clients()

    def add_sql_clients(self):
        self.recorder.define([*parcels.DEFINITIONS, *alters.definitions(), *lists.DEFINITIONS])
        for table in parcels.TABLES:
            batches = getattr(parcels, table)(random.Random(f"{self.recorder.seed} {table} rows"))
            self.recorder.add_writers(Producer(table, *self.shared, table, batches, 0.2))
        numbers = itertools.count(1)
        self.recorder.add_writers(*(lists.Appender(f"appender-{index}", *self.shared, numbers) for index in range(3)))
        self.recorder.add_readers(*(lookups.Prober(f"prober-{index}", *self.shared) for index in range(3)))
        self.recorder.add_questions("parcels", parcels.QUESTIONS, parcels.FOLLOWED)
        self.recorder.add_questions("changes", alters.QUESTIONS | lists.QUESTIONS, alters.QUESTIONS)

    def add_sources(self):
        topic = self.broker.topic(partitions=2)
        self.upstream.sql(sources.BANK)
        self.recorder.define(sources.definitions(self.upstream, topic))
        self.upstream_writers = {
            "SELECT * FROM books": sources.UpstreamTeller("upstream-teller", *self.shared, self.upstream),
            "SELECT * FROM fed": sources.Feeder("feeder", *self.shared, topic),
        }
        self.recorder.add_writers(*self.upstream_writers.values())
        self.recorder.add_questions("sources", sources.QUESTIONS, sources.QUESTIONS)

    def add_sinks(self):
        self.upstream.sql("CREATE DATABASE destination")
        url = self.upstream.url_of("destination")
        with psycopg.connect(url) as connection:
            connection.execute(sinks.DESTINATION)
        self.topics = {relation: self.broker.topic(partitions=3) for relation in sinks.INTO_KAFKA}
        self.sinks_created_s = self.recorder.record.now()
        self.recorder.define(sinks.definitions(url, self.topics))
        self.destination = sinks.DestinationReader("destination-reader", *self.shared, url)
        self.recorder.add_readers(self.destination)

    def add_administrators(self):
        self.recorder.define([*commands.DEFINITIONS, *intruder.Revoker.definitions])
        administrator = *self.shared, self.tables
        operator = *administrator, BINARY, self.cluster.dir.resolve()
        self.archivist = commands.Archivist("archivist", *operator)
        self.dumper = self.make_dumper("dumper", *operator)
        self.recorder.add_writers(self.archivist, self.dumper, commands.Loader("loader", *operator))
        self.recorder.add_writers(alters.Alterer("alterer", *administrator), reuse.Remaker("remaker", *administrator))
        self.recorder.add_writers(intruder.Revoker("revoker", *administrator))

    def make_dumper(self, *arguments):
        return commands.Dumper(*arguments)

    def await_upgraded_views(self):
        def are_upgraded():
            return all(row[0] for sql in alters.UPGRADED for row in self.cluster[0].sql(sql))

        eventually(are_upgraded, what="the next version's rows")

    def expect_signs(self, *mechanisms):
        for what in mechanisms:
            self.recorder.expect(f"a sign of {what}", lambda what=what: what in self.recorder.record.met)

    def finish(self):
        if self.recorder.stop_load():
            self.expect_signs("tails", "the short path", *["spilled rows"] * self.spills)
            self.settle_connectors()
            backups = sorted(self.archivist.saved)
            for time in {backups[-1], self.random.choice(backups)}:
                self.restore(time, self.archivist.saved[time])
            self.restore(*self.dumper.saved.popitem())
        super().finish()

    def settle_connectors(self):
        """Sources and sinks must deliver all that was written. The topics are read only then."""
        record = self.recorder.record
        for sql, writer in self.upstream_writers.items():
            due = writer.final_rows()
            self.recorder.expect(f"all that {writer.name} wrote", lambda sql=sql, due=due: {*self.cluster[0].sql(sql)} == due)
        time = record.time

        def is_delivered():
            self.destination.step()
            times = [max((it["time"] for it in topic.progress().values()), default=0) for topic in self.topics.values()]
            return min(self.destination.time, *times) >= time

        self.recorder.expect("the sinks' last time", is_delivered)
        for relation, topic in self.topics.items():
            sinks.record_topic(record, relation, topic, self.sinks_created_s)

    def restore(self, time, arguments):
        cluster = Cluster(self.cluster.dir / f"{arguments[0]}-{time}", nodes=1, flags=["--copies", 1])
        try:
            cluster[0].binary = self.cluster[0].binary
            cluster[0].restart()
            address = cluster.wait_ready()[0].address
            command = [cluster[0].binary, *map(str, arguments), "--at", address]
            subprocess.run(command, stdout=subprocess.DEVNULL, timeout=commands.COMMAND_S, check=True)
            commands.record_restored(self.recorder.record, self.recorder.nodes, address, time, self.recorder.questions)
        finally:
            cluster.stop()
        cluster[0].wipe()
