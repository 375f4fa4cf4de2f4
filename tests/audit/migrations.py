"""A client that migrates a PostgreSQL table as it writes to it, and the check that views and a sink only ever show its commits."""

import bisect
import collections
import contextlib
import threading

import psycopg

from .client import Client
from .readers import Follower, Reader

SHOP = """
CREATE TABLE orders (id int PRIMARY KEY, amount int, note varchar(40));
CREATE TABLE steps (step bigint);
INSERT INTO orders SELECT i, i % 1000, md5(i::text) FROM generate_series(1, {rows}) i;
CREATE PUBLICATION shop FOR TABLE orders, steps"""
DESTINATION = "CREATE TABLE stocked (bucket INTEGER PRIMARY KEY, n BIGINT, total BIGINT)"
# PostgreSQL answers the same queries within each transaction. The second reads two tables, which must be of one commit.
VIEWS = {
    "stocked": "SELECT (id % 4)::int AS bucket, count(*) AS n, sum({amount})::bigint AS total FROM {schema}.orders GROUP BY 1",
    "stepped": "SELECT (SELECT count(*) FROM {schema}.steps) AS n, (SELECT sum({amount})::bigint FROM {schema}.orders) AS total",
}
QUESTIONS = {f"SELECT * FROM {name}": name for name in VIEWS}
WHOLE_TABLE = "SELECT * FROM {}.orders ORDER BY id"
COLUMNS = """SELECT attname, atttypid = 'int'::regtype FROM pg_attribute
    WHERE attrelid = 'orders'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""
WRITES = """
UPDATE orders SET {amount} = {amount} + {by} WHERE id BETWEEN {low} AND {low} + 20;
DELETE FROM orders WHERE id = {low};
INSERT INTO orders (id, {amount}) VALUES ({rows} + {step}, {by});
INSERT INTO steps VALUES ({step})"""
MIGRATIONS = {
    "add": "ALTER TABLE orders ADD COLUMN extra_{step} int DEFAULT {step}",
    "add volatile": "ALTER TABLE orders ADD COLUMN extra_{step} int DEFAULT (random() * 100)::int",
    "drop": "ALTER TABLE orders DROP COLUMN IF EXISTS {extra}",
    "rename": "ALTER TABLE orders RENAME COLUMN {amount} TO amount_{step}",
    "lengthen": "ALTER TABLE orders ALTER COLUMN note TYPE varchar({length})",
    # Every value changes, and the log shows none of that.
    "retype": "ALTER TABLE orders ALTER COLUMN {amount} TYPE {other_type} USING {amount} + 1",
    "retype the key": "ALTER TABLE orders ALTER COLUMN id TYPE {other_key_type}",
    "refill": "TRUNCATE orders; INSERT INTO orders (id, {amount}) SELECT i, {step} FROM generate_series(1, {rows}) i",
}


def definitions(source_url, sink_url):
    yield f"CREATE SOURCE shop FROM POSTGRES (connection = '{source_url}', publication = 'shop')"
    for name, query in VIEWS.items():
        yield f"CREATE MATERIALIZED VIEW {name} AS {query.format(schema='shop', amount='amount')}"
    yield f"CREATE SINK stocked_out FROM stocked INTO POSTGRES (connection = '{sink_url}', table = 'stocked', key = 'bucket')"


class Migrator(Client):
    """The upstream's only writer. It records what each transaction would leave before it commits, and rolls some back."""

    pause_s = 0.3

    def __init__(self, name, record, nodes, seed, url, rows, steps_between):
        super().__init__(name, record, nodes, seed)
        self.url, self.rows, self.steps_between = url, rows, steps_between
        self.number, self.due, self.held_back = 0, [], threading.Event()
        with psycopg.connect(url) as connection:
            self.note_state(connection, "amount")

    def note_state(self, connection, amount, **fields):
        states = {name: connection.execute(query.format(schema="public", amount=amount)).fetchall() for name, query in VIEWS.items()}
        self.record.add("upstream", self.name, states=states, **fields)

    def step(self):
        self.number += 1
        migration = None
        if self.number % self.steps_between == 0 and not self.held_back.is_set():
            self.due = self.due or self.random.sample(list(MIGRATIONS), len(MIGRATIONS))
            migration = self.due.pop()
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(self.url) as connection:
            connection.execute(WRITES.format(**self.blanks(connection)))
            if migration:
                connection.execute(MIGRATIONS[migration].format(**self.blanks(connection)))
            if self.random.random() < 0.1:
                connection.rollback()
            else:
                self.note_state(connection, self.blanks(connection)["amount"], migration=migration)

    def blanks(self, connection):
        """A crash leaves a commit in doubt, so the columns are looked up."""
        (_, is_key_narrow), (amount, is_narrow), _, *extras = connection.execute(COLUMNS).fetchall()
        return {
            "amount": amount,
            "other_type": "bigint" if is_narrow else "int",
            "other_key_type": "bigint" if is_key_narrow else "int",
            "extra": extras[0][0] if extras else "none",
            "length": 40 + self.number,
            "step": self.number,
            "rows": self.rows,
            "low": self.random.randint(1, self.rows),
            "by": self.random.randint(1, 999),
        }


def is_behind(sql, message):
    """A view of two tables can't be read while one of them is behind. A view of that one alone can."""
    return "stepped" in sql and "can't be read together with" in message


class Patient:
    def note(self, kind, **fields):
        if kind == "error" and is_behind(fields.get("sql") or self.sql, fields["message"]):
            fields["expected"] = fields["status"]
        super().note(kind, **fields)


class PatientReader(Patient, Reader):
    pass


class PatientFollower(Patient, Follower):
    pass


def a_migrated_source_shows_one_commit(history):
    """At every time each view, and the sink's table, is of one commit upstream, and no earlier one than at the time before."""
    for name in VIEWS:
        commits = collections.defaultdict(list)
        for number, event in enumerate(each for each in history.of("upstream") if "states" in each):
            commits[tuple(sorted(map(tuple, event["states"][name])))].append(number)
        last_time = last_state = None
        reached = 0
        for event, rows in history.readings(name):
            state = tuple(sorted(rows))
            if state not in commits:
                yield event, f"no commit left {rows}"
            elif event["time"] == last_time and state != last_state:
                yield event, f"another client saw {last_state} at that time"
            elif commits[state][-1] < reached:
                yield event, f"it is of commit {commits[state][-1]}, and an earlier time had {reached}"
            else:
                reached = commits[state][bisect.bisect_left(commits[state], reached)]
                last_time, last_state = event["time"], state


CHECKS = [a_migrated_source_shows_one_commit]
