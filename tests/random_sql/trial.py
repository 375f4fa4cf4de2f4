"""Runs a scenario on a cluster, through all of its nodes, and says where it differs from PostgreSQL.

Rows, their counts, the columns' types and the class of an error must all agree. While a count is negative PostgreSQL
has no answer. Each view must then equal its own query, unless that is refused for the negative count.
"""

import collections
import contextlib
import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness import Cluster, eventually
from psycopg import OperationalError

from . import reference
from .engines import Answer, Lost, connect
from .routines import CREATE_FUNCTIONS
from .scenario import Watch
from .values import CREATE_MOOD, quoted

# What docs/sql.md says is refused, and the generator sometimes writes. Such a query is not counted.
REFUSALS = (
    "the statement is too complex",
    "a subquery that refers to both sides of a FULL join is not supported",
    "a RANGE that ends before it starts is not supported",
    "a whole row that an outer join may pad, if all its columns can be NULL, is not supported",
    "DISTINCT with a sum of intervals is not supported",
    "DISTINCT with a variance of floats is not supported",
    "this can't be maintained: WITH RECURSIVE compares its recursive rows with now(), or by more than equalities in a LEFT JOIN or a subquery",
)
CREATORS = 6


@dataclass
class Failure:
    watch: Watch | None  # `None` if no one query is to blame.
    kind: str  # Stays the same while the failure is shrunk.
    detail: str = ""


def _gist(answer):
    """An error without its names and numbers."""
    return f"{answer.code} " + re.sub("[0-9]+", "N", re.sub("[\"'].*", "", answer.message))[:70]


def difference(ours, theirs, ordered=False):
    """A failure's kind and detail, if the answers differ."""
    if ours.code and ours.code[:2] != (theirs.code or "")[:2]:
        return f"error {_gist(ours)}", ours.message
    if theirs.code and not ours.code:
        return f"no error {_gist(theirs)}", theirs.message
    if ours.types != theirs.types:
        return "wrong types", f"{ours.types} for {theirs.types}"
    got, wanted = collections.Counter(ours.rows), collections.Counter(theirs.rows)
    if got != wanted:
        return "wrong rows", f"extra {list((got - wanted).items())[:4]}, missing {list((wanted - got).items())[:4]}"
    return ("wrong order", "") if ordered and ours.rows != theirs.rows else None


def writing(scenario, step):
    """A step as one transaction."""
    statements = []
    for write in step:
        if write.statement:
            statements.append(write.statement.sql())
        elif write.updates:
            table = next(table for table in scenario.tables if table.name == write.table)
            rows = ", ".join(f"({', '.join(map(quoted, row))}, {count})" for row, count in write.updates)
            statements.append(
                f"INSERT INTO {table.name} ({', '.join(c.name for c in table.columns)}, _diff) VALUES {rows}"
            )
    return "; ".join(statements)


def creating(watch):
    """The statements that a watch needs, by the name of what each creates."""
    statements = {
        view.text: f"CREATE {'MATERIALIZED ' * view.text.startswith('kept')}VIEW {view.text} AS {view.parts[0].sql()}"
        for view in watch.query.views()
    }
    if watch.way not in ("select", "follow"):
        retain = " WITH (retain = '10 minutes')" * (watch.way == "as of")
        statements[watch.name] = f"CREATE MATERIALIZED VIEW {watch.name}{retain} AS {watch.query.sql()}"
    return statements


def reading(watch):
    return watch.query.sql() if watch.way in ("select", "follow") else f"SELECT * FROM {watch.name}"


class Rig:
    """A cluster, which is replaced if it breaks, and the address of PostgreSQL."""

    def __init__(self, folder, postgres, nodes=3, workers=2):
        self.folder, self.postgres, self.cluster, self.numbers = folder, postgres, None, itertools.count()
        self.nodes, self.workers, self.counts = nodes, workers, collections.Counter()

    def run(self, scenario):
        expected = reference.answers(self.postgres, scenario)
        if not self.cluster:
            folder, flags = self.folder / str(next(self.numbers)), ["--copies", min(self.nodes, 3)]
            self.cluster = Cluster(folder, self.nodes, self.workers, flags=flags).wait_ready()
        with contextlib.ExitStack() as connections:
            trial = _Trial(scenario, expected, self.cluster, connections, self.counts)
            try:
                trial.run()
            except (Lost, OperationalError, AssertionError) as error:
                panic = re.search(
                    r"panicked at (.*)\n(.*?) thread=", "".join(node.log() for node in self.cluster.nodes)
                )
                kind = f"panic at {panic[1]}" if panic else str(error).partition("\n")[0]
                trial.failures.append(Failure(None, kind, f"{panic[2] if panic else ''} after {trial.last[:300]}"))
                self.close()
        return trial.failures

    def close(self):
        if self.cluster:
            for node in self.cluster.nodes:
                node.kill()
            self.cluster.stop()
        self.cluster = None


class _Trial:
    def __init__(self, scenario, expected, cluster, connections, counts):
        self.scenario, self.expected, self.counts = scenario, expected, counts
        self.nodes, self.connections = itertools.cycle(cluster.nodes), connections
        self.cluster, self.dbs = cluster, itertools.cycle([self.connect() for _ in cluster.nodes])
        self.watches = [watch for watch in scenario.watches if watch.name in expected]
        self.failures, self.created, self.times, self.streams, self.last = [], set(), [], {}, ""

    def connect(self):
        return self.connections.enter_context(contextlib.closing(connect(next(self.nodes))))

    def ask(self, statement, parameters=(), db=None):
        self.last = statement
        return (db or next(self.dbs)).run(statement, parameters)

    def must(self, statement, db=None):
        if (answer := self.ask(statement, db=db)).code:
            raise Lost(f"refused {_gist(answer)}")
        return answer.rows

    def fail(self, watch, kind, detail):
        if detail in REFUSALS:
            self.counts.update({"queries": -1, f"refusals ({detail})": 1})
        else:
            self.failures.append(Failure(watch, kind, detail))
        self.watches = [other for other in self.watches if other is not watch]

    def compare(self, watch, ours, theirs):
        self.counts["answers"] += 1
        self.counts["answers with rows"] += bool(theirs.rows)
        self.counts["answers that are errors"] += bool(theirs.code)
        if found := difference(ours, theirs, watch.way == "select" and "ORDER BY {1}" in watch.query.text[:16]):
            self.fail(watch, *found)
        return not found

    def run(self):
        self.counts["queries"] += len(self.watches)
        # An earlier scenario may have left them.
        for statement in [CREATE_MOOD, *CREATE_FUNCTIONS]:
            self.ask(statement)
        for table in self.scenario.tables:
            for statement in table.definitions():
                self.must(statement)
        for number, step in enumerate([(), *self.scenario.steps]):
            self.write(step)
            self.create([watch for watch in self.watches if watch.start == number])
            if number == self.scenario.crash and len(self.cluster.nodes) >= 3:
                self.crash()
            if number == self.scenario.alter:
                self.alter()
            self.times.append(int(self.must("SELECT current_tick()")[0][0]))
            for watch in self.watches:
                if watch.start <= number and watch.way != "as of":
                    self.read(watch, self.expected[watch.name][number])
            for watch in self.watches:
                if watch.start <= number and watch.name in self.created and not self.expected[watch.name][number]:
                    self.read_while_negative(watch)
        for watch in self.watches:
            if watch.way == "as of":
                self.read_the_past(watch)
            elif watch.name in self.streams:
                self.follow(watch)
        if tables := [table.name for table in self.scenario.tables]:
            self.must(f"DROP TABLE {', '.join(tables)} CASCADE")
        # These may read no table.
        for noun in ("VIEW", "MATERIALIZED VIEW"):
            if names := [name for name in self.created if name.startswith("plain") == (noun == "VIEW")]:
                self.must(f"DROP {noun} IF EXISTS {', '.join(names)} CASCADE")

    def write(self, step):
        requests = [[it for it in step if not it.is_sent_alone], *([it] for it in step if it.is_sent_alone)]
        texts, db = ([text for writes in requests if (text := writing(self.scenario, writes))], next(self.dbs))
        for text in ["BEGIN", *texts, "COMMIT"] if len(texts) > 1 else texts:
            self.must(text, db)

    def alter(self):
        """Each table ends as it began. Its views are made again meanwhile, from other names and columns."""
        for number, table in enumerate(self.scenario.tables):
            name, column = table.name, table.columns[number % len(table.columns)].name
            changes = [
                f"ALTER TABLE {name} RENAME {column} TO renamed",
                f"ALTER TABLE {name} RENAME TO moved",
                f"ALTER TABLE moved ADD COLUMN {column} TEXT DEFAULT 'new'",
                f"ALTER TABLE moved DROP COLUMN {column}",
                f"ALTER TABLE moved RENAME TO {name}",
                f"ALTER TABLE {name} RENAME renamed TO {column}",
            ]
            for statement in ["; ".join(changes)] if (number + self.scenario.alter) % 2 else changes:
                self.must(statement)
        self.counts["altered tables"] += len(self.scenario.tables)

    def crash(self):
        """The other nodes rebuild what it had of every view, and their subscriptions go on."""
        victim = self.cluster[self.scenario.crash % len(self.cluster.nodes)]
        victim.kill()
        self.streams = {name: kept for name, kept in self.streams.items() if f"={victim.port} " not in kept[0].address}
        survivor = next(node for node in self.cluster.nodes if node is not victim)
        eventually(
            lambda: survivor.sql("SELECT current_tick()") and not all(n["up"] for n in survivor.status()["nodes"])
        )
        victim.start()
        self.cluster.wait_settled()
        self.dbs = itertools.cycle([self.connect() for _ in self.cluster.nodes])
        self.counts["crashes"] += 1

    def create(self, watches):
        """Several at once, since each mostly waits for a tick."""
        locks = {name: threading.Lock() for watch in watches for name in creating(watch)}

        def refusal(watch, node):
            with contextlib.closing(connect(node)) as db:
                for name, statement in creating(watch).items():
                    with locks[name]:
                        self.last = statement
                        if name not in self.created and (answer := db.run(statement)).code:
                            return answer
                        self.created.add(name)
            return None

        with ThreadPoolExecutor(CREATORS) as pool:
            refusals = list(pool.map(refusal, watches, self.nodes))
        for watch, answer in zip(watches, refusals):
            if answer:
                self.fail(watch, f"refused {_gist(answer)}", answer.message)
            elif watch.way in ("subscribe", "follow"):
                stream = self.connect()
                stream.send(f"SUBSCRIBE {watch.name if watch.way == 'subscribe' else f'({watch.query.sql()})'}")
                stream.wire.set_single_row_mode()
                self.streams[watch.name] = stream, stream.receive()

    def read(self, watch, theirs):
        ours = self.ask(*watch.query.with_parameters()) if watch.has_parameters else self.ask(reading(watch))
        if theirs:
            self.compare(watch, ours, theirs)
        elif ours.code and ours.code[:2] not in ("21", "22"):
            self.fail(watch, f"error {_gist(ours)}", ours.message)

    def read_while_negative(self, watch):
        """Only errors may differ: a row that another cancels can fail an expression in one and not in the other."""
        kept, once = self.ask(reading(watch)), self.ask(watch.query.sql())
        if once.code and once.code[:2] not in ("21", "22"):
            self.fail(watch, f"error {_gist(once)}", once.message)
        elif not kept.code and not once.code:
            self.counts["answers while a count is negative"] += 1
            if found := difference(once, kept):
                self.fail(watch, f"{found[0]} while a count is negative", found[1])

    def read_the_past(self, watch):
        for time, theirs in list(zip(self.times, self.expected[watch.name]))[watch.start :]:
            if theirs and not self.compare(watch, self.ask(f"{reading(watch)} AS OF {time}"), theirs):
                return

    def follow(self, watch):
        """At each complete time, the changes so far add up to the answer of the step before it or the one after."""
        (stream, answer), contents, expected = (
            self.streams[watch.name],
            collections.Counter(),
            self.expected[watch.name],
        )
        self.last = f"SUBSCRIBE {watch.name}"
        while not answer.code:
            ((time, is_complete, diff, *row),) = answer.rows
            if is_complete == "f":
                contents[tuple(row)] += int(diff)
            else:
                after = next((n for n, at in enumerate(self.times) if at >= int(time)), len(self.times) - 1)
                allowed = expected[after if int(time) >= self.times[after] else max(after - 1, 0) : after + 1]
                ours = Answer(list(contents.elements()), answer.types[3:])
                if all(allowed) and (-contents or all(difference(ours, theirs) for theirs in allowed)):
                    return self.fail(watch, "wrong changes", f"{dict(contents)} by step {after}")
                self.counts["times of subscriptions"] += 1
                if int(time) >= self.times[-1]:
                    return
            answer = stream.receive()
        if all(theirs and not theirs.code for theirs in expected):
            self.fail(watch, f"subscription ended {_gist(answer)}", answer.message)
