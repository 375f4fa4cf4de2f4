"""The combined audit: a full audit that also has recursion, as-of joins, functions, closed windows and upstream migrations."""

import contextlib
import random
import re

import psycopg
from audit import commands, event_time, migrations, routes, sinks
from audit.client import FAILURES
from audit.writers import Producer

from .everything import FullAudit

# A copy of so many rows outlasts the moment for which a source waits, so the table is behind for a while.
ORDERS = 150_000


class Combination:
    """Adds those clients to a recorder that has the table `parcels`. `tables` keeps changes of tables apart from dumps."""

    def __init__(self, recorder, upstream, tables, orders=ORDERS, steps_between_migrations=8):
        self.recorder, self.upstream = recorder, upstream
        self.shared = recorder.record, recorder.nodes, recorder.seed
        self.add_routes(tables)
        self.add_events()
        self.add_migrations(orders, steps_between_migrations)

    def add_producer(self, name, table, generate, *more):
        batches = generate(random.Random(f"{self.recorder.seed} {name} rows"), *more)
        self.recorder.add_writers(Producer(name, *self.shared, table, batches, 0.25))

    def add_routes(self, tables):
        self.recorder.define(routes.DEFINITIONS)
        for table in routes.TABLES:
            self.add_producer(table, table, getattr(routes, table))
        self.recorder.add_writers(routes.FunctionReplacer("function-replacer", *self.shared, tables))
        self.recorder.add_questions("routes", routes.QUESTIONS, routes.FOLLOWED)

    def add_events(self):
        self.recorder.define(event_time.DEFINITIONS)
        for index in range(2):
            self.add_producer(f"events-{index}", "events", event_time.events, index)
        self.recorder.add_questions("events", event_time.QUESTIONS, event_time.FOLLOWED)

    def add_migrations(self, orders, steps_between):
        urls = {"shop": migrations.SHOP.format(rows=orders), "warehouse": migrations.DESTINATION}
        for database, tables in urls.items():
            self.upstream.sql(f"CREATE DATABASE {database}")
            with psycopg.connect(self.upstream.url_of(database)) as connection:
                connection.execute(tables)
        self.shop, warehouse = map(self.upstream.url_of, urls)
        self.recorder.define(migrations.definitions(self.shop, warehouse))
        self.migrator = migrations.Migrator("migrator", *self.shared, self.shop, orders, steps_between)
        self.recorder.add_writers(self.migrator)
        self.destination = sinks.DestinationReader("warehouse-reader", *self.shared, warehouse, "stocked", "stocked")
        self.recorder.add_readers(self.destination)
        self.recorder.add_questions("shop", migrations.QUESTIONS, migrations.QUESTIONS, migrations.PatientReader, migrations.PatientFollower)

    def sql(self, statement):
        """Its rows, or `None` if it is refused."""
        with contextlib.suppress(*FAILURES), contextlib.closing(self.recorder.nodes.postgres(self.recorder.nodes[0])) as connection:
            return self.recorder.own.execute(connection, statement)

    def settle(self):
        """Once the load has stopped, windows must close, their events expire, and the source and its sink catch up."""
        expect, record = self.recorder.expect, self.recorder.record
        reach = f"INTERVAL '{event_time.DELAY_MS + max(event_time.SIZES_MS.values())} ms'"
        expect("the expiry of closed windows' events", lambda: self.sql(f"SELECT max(at) - min(at) < {reach} FROM events") == [(True,)])
        with psycopg.connect(self.shop) as connection:
            due = connection.execute(migrations.WHOLE_TABLE.format("public")).fetchall()
        expect("every column of the migrated table", lambda: self.sql(migrations.WHOLE_TABLE.format("shop")) == due)
        time = record.time
        expect("the migrated sink's last time", lambda: self.destination.step() or self.destination.time >= time)


class CombinedAudit(FullAudit):
    """Also requires signs that two ticks were open at once, and that shards moved to a node that had read them beforehand."""

    def add_administrators(self):
        self.combination = Combination(self.recorder, self.upstream, self.tables)
        super().add_administrators()

    def make_dumper(self, *arguments):
        return commands.DumperBesideMigrations(*arguments, overtaken=self.combination.migrator.held_back)

    def repaired(self):
        super().repaired()
        if self.combination.sql("SELECT 1 FROM system.waits WHERE cause = 'earlier_tick' LIMIT 1"):
            self.recorder.record.meet("overlapping ticks")

    def settle_connectors(self):
        if any(re.search(r"took shards over.*preloaded_bytes=[1-9]", log.read_text(errors="replace")) for log in self.cluster.dir.glob("node-*.log")):
            self.recorder.record.meet("a warm move")
        self.expect_signs("overlapping ticks", "a warm move")
        self.combination.settle()
        super().settle_connectors()
