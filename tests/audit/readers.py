"""Clients that read. They record what is on the wire, and neither consolidate nor judge it."""

import contextlib
import json
import math
import select

import psycopg
import pyarrow as pa

from . import workload
from .client import HASTY_S, Client, deadline, hang_up, rows_of, ticket


class Reader(Client):
    """Asks a different node each time."""

    def __init__(self, name, record, nodes, seed, questions=workload.QUESTIONS):
        super().__init__(name, record, nodes, seed)
        self.questions = list(questions.items())

    def step(self):
        self.ask(*self.random.choice(self.questions), self.patience_s())


class Historian(Client):
    """Reads times of the last few seconds, most of which lie between two ticks."""

    pause_s = 0.2

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.first_time = self.record.time

    def step(self):
        as_of = max(self.first_time, self.record.time - self.random.choice([0, self.random.randrange(12_000)]))
        if self.random.random() < 0.3:
            self.ask_for_ratios(as_of)
        else:
            sql = f"SELECT * FROM {self.random.choice(workload.RETAINED)}"
            self.ask(sql, workload.QUESTIONS[sql], self.patience_s(), as_of=as_of)

    def ask_for_ratios(self, as_of):
        """An error does not say at which time it was read, so only a read of a given time can be checked."""
        sql, rows = "SELECT * FROM ratios", [(None, None)]
        with self.attempt("read", sql=sql, as_of=as_of), self.nodes.flight(self.node) as client:
            try:
                answer = client.do_get(ticket(sql=sql, as_of=as_of), self.nodes.call(self.patience_s()))
                rows = rows_of(answer.read_all())
            except pa.ArrowException as error:
                if workload.RATIOS_ERROR not in str(error):
                    raise
            self.note("answer", sql=sql, meaning=workload.RATIOS, time=as_of, as_of=as_of, rows=rows)


class Prophet(Historian):
    """Reads times that nothing keeps, which must be right or refused, and times to come, which must be refused."""

    def step(self):
        if self.random.random() < 0.1:
            self.ask_in_vain("SELECT * FROM balances", "OUT_OF_RANGE", as_of=self.record.time + 10**9)
        else:
            as_of = max(self.first_time, self.record.time - self.random.randrange(self.random.choice([4_000, 40_000])))
            sql = f"SELECT * FROM {self.random.choice(list(workload.VIEWS))}"
            action = "read" if sql.split()[-1] in workload.RETAINED else "read of the past"
            self.ask(sql, workload.QUESTIONS[sql], self.patience_s(), action, as_of=as_of)


class GreedyReader(Client):
    """Asks for what fits in no node's memory. That must be refused, and cost no other client anything."""

    pause_s = 2

    def patience_s(self):
        """A query may compute for longer than a request may wait for a failure, so this one is given up before."""
        return 10

    def step(self):
        # The second question shows that a refusal has left the node able to answer.
        self.ask_in_vain(self.random.choice(workload.GREEDY), "RESOURCE_EXHAUSTED")
        self.ask(*self.random.choice(list(workload.QUESTIONS.items())), HASTY_S)


class TransactionReader(Client):
    """Reads several things over Postgres in one transaction, which all share the time of the first."""

    pause_s = 0.3

    def step(self):
        with self.attempt("read"), contextlib.closing(self.nodes.postgres(self.node)) as connection:
            self.execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ")
            ((time,),) = self.execute(connection, "SELECT current_tick()")
            fixed = self.start_s
            for sql, meaning in self.random.sample(list(workload.QUESTIONS.items()), 3):
                self.stopping.wait(self.random.choice([0, 0, 0.2]))
                rows = self.execute(connection, sql)
                self.note("answer", sql=sql, meaning=meaning, time=time, rows=rows, fixed=fixed)


class Subscriber(Client):
    """Follows one table or view, and resumes on another node every few seconds and after every failure."""

    pause_s = 0.02

    def __init__(self, name, record, nodes, seed, subject, dawdle_s=0):
        super().__init__(name, record, nodes, seed)
        self.sql = workload.FILTERS.get(subject, f"SELECT * FROM {subject}")
        self.meaning = workload.RATIOS if subject == "ratios" else workload.QUESTIONS[self.sql]
        self.dawdle_s = dawdle_s
        self.time = self.token = None

    def step(self):
        after, token = ({"after": self.time}, self.token) if self.time else ({}, None)
        until = self.record.now() + self.random.uniform(2, 12)
        with self.attempt("subscribe", **after), contextlib.closing(self.times(token, self.patience_s())) as times:
            for time, self.token, rows, labels in times:
                self.note("changes", meaning=self.meaning, time=time, rows=rows, labels=labels, snapshot=not self.time)
                self.time = time
                if self.dawdle_s and self.random.random() < 0.02:
                    self.stopping.wait(self.dawdle_s)
                if self.record.now() > until or self.stopping.is_set():
                    return
                self.begin()
            raise EOFError("the subscription ended with no error")
        if self.failure in ("OUT_OF_RANGE", "72000"):
            self.time = None

    def times(self, token, patience_s):
        """Gives each complete time, its token, its rows, and the times with which its parts were labelled."""
        with self.nodes.flight(self.node) as client:
            # Until the schema has come there is nothing to cancel, so only the call's own deadline can end the wait.
            options = self.nodes.call(12 + patience_s)
            stream = client.do_get(ticket(subscribe=self.sql, after=token), options)
            try:
                while True:
                    rows, labels, label = [], set(), {"complete": False}
                    with deadline(patience_s, stream.cancel), contextlib.suppress(StopIteration):
                        while not label["complete"]:
                            batch, metadata = stream.read_chunk()
                            label = json.loads(metadata.to_pybytes())
                            rows += rows_of(batch)
                            labels.add(label["time"])
                    if not label["complete"]:
                        return
                    yield label["time"], label["token"], rows, sorted(labels)
            finally:
                stream.cancel()


class Follower(Subscriber):
    """A subscriber to any query."""

    def __init__(self, name, record, nodes, seed, sql, meaning):
        super().__init__(name, record, nodes, seed, "entries")
        self.sql = sql
        self.meaning = meaning


class PostgresSubscriber(Subscriber):
    def times(self, token, patience_s):
        sql = f"SUBSCRIBE ({self.sql}) WITH (token)" + (f" AFTER '{token}'" if token else "")
        with contextlib.closing(self.nodes.postgres(self.node)) as connection:
            # libpq is driven directly, since psycopg's streams wait for the server when they are closed.
            connection.pgconn.send_query(sql.encode())
            connection.pgconn.set_single_row_mode()
            while True:
                rows, labels, complete = [], set(), False
                with deadline(patience_s, lambda: hang_up(connection)):
                    while not complete:
                        time, complete, diff, token, *row = next_row(connection)
                        rows += [] if complete else [(*row, diff)]
                        labels.add(time)
                yield time, token, rows, sorted(labels)


def next_row(connection):
    """The next row of a streamed answer, whose columns are booleans, whole numbers and a token."""
    pgconn = connection.pgconn
    while pgconn.flush() or pgconn.is_busy():
        select.select([pgconn.socket], [], [], 1)
        pgconn.consume_input()
    result = pgconn.get_result()
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        raise psycopg.errors.error_from_result(result)
    if not result.ntuples:
        raise EOFError("the subscription ended with no error")
    words = {None: None, b"t": True, b"f": False}
    values = (result.get_value(0, column) for column in range(result.nfields))
    kinds = (bytes.decode if result.fname(column) == b"_token" else int for column in range(result.nfields))
    return [words[value] if value in words else kind(value) for value, kind in zip(values, kinds)]


def stored_share_of_memory(node):
    return sum(worker["stored_bytes"] for worker in node["workers"]) / (node.get("memory_limit_bytes") or math.inf)


class Watcher(Client):
    """Polls one node's HTTP port. `/health` needs no cluster, so it shows whether the node itself runs."""

    pause_s = 0.25

    def __init__(self, name, record, nodes, watched, path):
        super().__init__(name, record, nodes, 0)
        self.watched, self.path, self.status, self.foreign = watched, path, None, set()

    def choose_node(self):
        return self.watched

    def step(self):
        self.begin()
        body = self.nodes.get(self.node, self.path)
        if self.path == "/health":
            self.note("pulse", alive=body is not None)
        elif body:
            status = json.loads(body)
            up = [node for node in status["nodes"] if node["up"]]
            arrangements = [each for node in up for worker in node["workers"] for each in worker["arrangements"]]
            self.foreign |= {each["id"] for each in arrangements if workload.is_foreign(each["relation"])}
            self.status = {
                "ready": status["ready"],
                "generation": status["generation"],
                "short": status["shards_short_of_copies"],
                "stored_share_of_memory": max(map(stored_share_of_memory, up), default=0),
                "up": [node["address"] for node in up],
                "stored_updates": [worker["stored_updates"] for node in up for worker in node["workers"]],
                "foreign_updates": sum(each["stored_updates"] for each in arrangements if each["id"] in self.foreign),
                "cold_bytes": sum(each.get("cold_bytes", 0) for each in arrangements),
                "resident_bytes": max((node["resident_bytes"] for node in up), default=0),
                "disk_bytes": max((node["disk_bytes"] for node in up), default=0),
                "hot_keys": len(status["hot_keys"]),
                "moving": status["shards_moving"],
                **{name: status[name] for name in ("copies", "coordinator", "waiting")},
            }
            self.note("status", **self.status)
            if self.status["cold_bytes"]:
                self.record.meet("spilled rows")
            if any(node.get("tail_bytes") for node in up):
                self.record.meet("tails")
