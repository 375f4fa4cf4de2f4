"""Interleaves the transactions of a few connections, step by step, and checks what they did against PostgreSQL.

The two engines wait in different places, so they can't run in step. Instead PostgreSQL runs the committed transactions
one after another, in each order that the times of their commits allow. In one such order it must give the same answers
and leave the same relations. What an isolation level lets a transaction see of others is checked apart: see `replayed`
and `reads_fit`. To refuse a transaction is always allowed, and is counted.

    PYTHONPATH=tests target/venv/bin/python tests/random_schedules.py FIRST_SEED END_SEED

A seed fixes the statements and the turns. Whether a statement has ended by the next turn also depends on the machine.
"""

import collections
import contextlib
import dataclasses
import itertools
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from harness import Cluster
from harness.interleaving import Sent
from random_sql import engines

NODE = {"nodes": 1, "workers": 1, "flags": ["--copies", 1, "--memory", "1GiB"]}
COMMITTED, REPEATABLE, SERIALIZABLE = LEVELS = "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"
REFUSALS = {"40001", "40P01", "0A000", "53200", "55P03", "57014", "57P03", "72000"}
# The statements are drawn blindly, so their keys and names may be taken or missing.
MISTAKES = {"23505", "22012", "42P01", "42703", "42704"}
SETUP = """
    CREATE TABLE a (id INT PRIMARY KEY, n INT, m INT DEFAULT 7, pad TEXT);
    CREATE TABLE b (id INT PRIMARY KEY, n INT, m INT DEFAULT 8, pad TEXT);
    CREATE TABLE log (number SERIAL, n INT);
    CREATE VIEW of_a AS SELECT id FROM a; CREATE INDEX on_a ON a (n);
    CREATE {materialized} VIEW of_b AS SELECT count(*) FROM b; CREATE INDEX on_b ON b (n);
    INSERT INTO a VALUES (1, 10), (2, 20); INSERT INTO b VALUES (1, 30), (2, 40); INSERT INTO log (n) VALUES (0)
"""
# To delete these rows is staged, as they take over a sixteenth of the node's memory.
PADDING = "INSERT INTO a SELECT g, 0, 0, repeat('x', {bytes}) FROM generate_series({first}, {first} + 99) g"
SEEDS_A_PADDED_ONE = 40


@dataclasses.dataclass
class Step:
    text: str
    # A "read" takes no lock. A "write" may change rows, and so may a "move", which reports no count of them.
    kind: str = "other"
    sent: Sent = None
    began: int = None
    ended: int = None


@dataclasses.dataclass
class Transaction:
    level: str
    steps: list
    # Those that succeeded, and were not rolled back to a savepoint.
    kept: list = dataclasses.field(default_factory=list)
    is_committed: bool = False


class Draws:
    def __init__(self, seed):
        self.random, self.numbers = random.Random(seed), itertools.count(100)

    def write(self, level):
        (t, u), id, n = self.random.sample("ab", 2), self.random.randint(1, 4), next(self.numbers)
        upsert = f"INSERT INTO {t} (id, n) VALUES ({id}, {n}) ON CONFLICT (id) DO"
        several = f"INSERT INTO {t} (id, n) VALUES ({id}, {n}), ({id + 1}, 1), (6, 2) ON CONFLICT (id) DO"
        texts = [
            f"INSERT INTO {t} (id, n) VALUES ({id + 2}, {n})",
            f"INSERT INTO {t} (id) VALUES ({id + 2})",
            f"{upsert} NOTHING",
            f"{several} UPDATE SET n = {t}.n + excluded.n RETURNING id, n",
            f"{upsert} UPDATE SET n = {t}.n + excluded.n",
            f"UPDATE {t} SET n = n + {n} WHERE id = {id}",
            f"UPDATE {t} SET n = n + {n} WHERE id < 9 RETURNING id, n",
            f"UPDATE {t} SET n = {n} / (id - {id}) WHERE id < 9 RETURNING id, n",
            f"DELETE FROM {t} WHERE id = {id}",
            f"DELETE FROM {t} WHERE id >= 100",
            f"UPDATE {t} SET n = {n} WHERE id = 100",
            f"INSERT INTO log (n) VALUES ({n}), ({n})",
            f"TRUNCATE {t}",
            "TRUNCATE log RESTART IDENTITY",
        ]
        # Under REPEATABLE READ these could give write skew, which no order explains.
        if level != REPEATABLE:
            texts += 2 * [f"UPDATE {t} SET n = (SELECT sum(n) % 1000 FROM {u}) WHERE id = {id}"]
            texts += [f"{several} NOTHING RETURNING id", f"{several} UPDATE SET n = excluded.n WHERE {t}.n < 30"]
        return [Step(self.random.choice(texts), "write")]

    def read(self, _):
        rows = ["id <= 100", "id <= 100", "id > 1 ORDER BY id LIMIT 2", "id < 100 ORDER BY id DESC LIMIT 1"]
        return [Step(f"SELECT id, n FROM {self.random.choice('ab')} WHERE {self.random.choice(rows)}", "read")]

    def lock(self, _):
        t = self.random.choice("ab")
        return [Step(self.random.choice([f"LOCK TABLE {t}", f"SELECT n FROM {t} WHERE id = 1 FOR UPDATE"]))]

    def restart(self, _):
        """The table is emptied, so a number that it gets twice was given twice since the restart."""
        restart = f"ALTER SEQUENCE log_number_seq RESTART WITH {self.random.randint(2, 6)}"
        return [Step("LOCK TABLE log"), Step("TRUNCATE log", "write"), Step(restart)]

    def definition(self, _):
        t, n = self.random.choice("ab"), next(self.numbers)
        texts = [
            *3 * [f"ALTER TABLE {t} ADD c{n} INT DEFAULT {n}"],
            f"ALTER TABLE {t} DROP m",
            f"ALTER TABLE {t} ALTER n TYPE BIGINT",
            f"ALTER TABLE {t} ALTER n SET DEFAULT {n}",
            f"ALTER TABLE log ALTER n SET DEFAULT {n}",
            f"CREATE TABLE t{n} AS SELECT {n} AS n",
            f"CREATE INDEX i{n} ON {t} (n)",
            f"CREATE VIEW v{n} AS SELECT id FROM {t}",
            f"DROP INDEX on_{t}",
            "DROP VIEW of_a",
            f"ALTER SEQUENCE log_number_seq INCREMENT BY {n}",
        ]
        return [Step(self.random.choice(texts))]

    def swap(self, _):
        t = self.random.choice("ab")
        tables = [f"ALTER TABLE {old} RENAME TO {new}" for old, new in ("ax", "ba", "xb")]
        columns = [f"ALTER TABLE {t} RENAME {old} TO {new}" for old, new in ("nx", "mn", "xm")]
        return [Step("; ".join(self.random.choice([tables, columns])), "move")]

    def copy(self):
        t, n = self.random.choice("ab"), next(self.numbers)
        create = f"CREATE TABLE new{n} (id INT PRIMARY KEY, n INT, m INT); INSERT INTO new{n} SELECT id, n FROM"
        away, back = f"ALTER TABLE {t} RENAME TO old{n}", f"ALTER TABLE new{n} RENAME TO {t}"
        scripts = [
            [f"LOCK TABLE {t}", f"{create} {t}", away, back],
            [f"LOCK TABLE {t}", f"{create} {t}", f"DROP TABLE {t} CASCADE", back],
            [away, f"{create} old{n}", back, f"DROP TABLE old{n} CASCADE"],
        ]
        return [Step(text) for text in self.random.choice(scripts)]

    def transaction(self):
        kinds = [self.write, self.read, self.definition, self.swap, self.lock, self.restart]
        if self.random.random() < 0.4:
            return Transaction(COMMITTED, self.random.choices(kinds, [6, 1, 4, 1, 0, 0])[0](COMMITTED))
        level = self.random.choice(LEVELS)
        # After a snapshot, a copy lacks the later rows in PostgreSQL too. So it comes first.
        steps = self.copy() if self.random.random() < 0.2 else []
        for draw in self.random.choices(kinds, [6, 4, 3, 1, 1, 1], k=self.random.randint(1, 4)):
            if self.random.random() < 0.25:
                steps += [Step("SAVEPOINT s"), *draw(level), Step(self.random.choice(["RELEASE s", "ROLLBACK TO s"]))]
            else:
                steps += draw(level)
        end = "ROLLBACK" if self.random.random() < 0.1 else "COMMIT"
        return Transaction(level, [Step(f"BEGIN ISOLATION LEVEL {level}"), *steps, Step(end)])


def client(transactions, counts):
    """Yields the steps of one connection. Each has ended when the next is asked for."""
    for transaction in transactions:
        savepoint, has_failed = None, False
        for step in transaction.steps:
            if has_failed:
                step.text = "ROLLBACK" if savepoint is None else "ROLLBACK TO s"
            yield step
            if has_failed := bool(step.sent.answer().error_message):
                assert step.sent.outcome() in REFUSALS | MISTAKES, step.sent.answer().error_message
                counts[step.sent.outcome()] += 1
            elif step.text == "ROLLBACK":
                break
            elif step.text == "SAVEPOINT s":
                savepoint = len(transaction.kept)
            elif step.text in ("RELEASE s", "ROLLBACK TO s"):
                transaction.kept = transaction.kept[: savepoint if step.text == "ROLLBACK TO s" else None]
                savepoint = None
            else:
                transaction.kept.append(step)
        else:
            transaction.is_committed = not has_failed
        counts["committed"] += transaction.is_committed
        counts["transactions"] += 1


def interleave(clients, choices, history):
    """Gives turns to the `clients`, which are by connection, and cancels a few statements at any point."""
    clock, running, deadline = itertools.count(), {}, time.monotonic() + 120
    while clients:
        assert time.monotonic() < deadline, "the schedule hangs"
        for connection, step in list(running.items()):
            if step.sent.ends_within(0.002 if len(running) == len(clients) else 0):
                step.ended = next(clock)
                del running[connection]
        if idle := [connection for connection in clients if connection not in running]:
            connection = choices.choice(idle)
            if (step := next(clients[connection], None)) is None:
                del clients[connection]
                continue
            step.began, step.sent, running[connection] = next(clock), Sent(connection, step.text), step
            history.append((connection.info.backend_pid, step))
            patience = choices.expovariate(100) if choices.random() < 0.1 else None
            is_control = step.text.startswith(("BEGIN", "SAVEPOINT", "RELEASE", "ROLLBACK"))
            if patience and not is_control and not step.sent.ends_within(patience):
                connection.cancel()
            step.sent.ends_within(0.1)


def count(step):
    return 1 if step.text.startswith("TRUNCATE") else step.sent.answer().command_tuples


def replayed(transaction):
    """The statements that must give the same answers at the time of its commit, each with its step."""
    has_written = any(step.kind == "write" and count(step) for step in transaction.kept if "TRUNCATE" not in step.text)
    is_serial = transaction.level == SERIALIZABLE and has_written
    goes_by_snapshot = transaction.level != COMMITTED and not is_serial
    for step in transaction.kept:
        if step.text.startswith(("BEGIN", "COMMIT")) or step.kind == "read" and not is_serial:
            continue
        if step.kind != "write" or not goes_by_snapshot:
            yield step.text, step
        elif count(step):
            # It changes just the rows that its snapshot had.
            ids = ", ".join(row[0] for row in step.sent.rows())
            yield step.text.replace("id < 9", f"id IN ({ids})"), step


def rows(sent):
    return collections.Counter(sent.rows())


def reads_fit(transaction, order, states):
    """Whether each read before its first write saw a committed state of its time, and the same if reads repeat."""
    steps = list(itertools.takewhile(lambda step: step.kind not in ("write", "move"), transaction.kept))
    fitting = []
    for step in (step for step in steps if step.kind == "read"):
        span = [step] if transaction.level == COMMITTED else steps
        began, ended = span[0].began, span[-1].ended
        first = max((at + 1 for at, other in enumerate(order) if other.kept[-1].ended < began), default=0)
        last = min((at for at, other in enumerate(order) if other.kept[-1].began > ended), default=len(order))
        fitting.append({at for at in range(first, last + 1) if states[at][step.text] == rows(step.sent)})
    return all(fitting) and (transaction.level == COMMITTED or not fitting or bool(set.intersection(*fitting)))


def contents(connection, schema):
    """Without the values of sequences, which may be skipped, and without the padding, which PostgreSQL is spared."""
    listing = f"""SELECT relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
                  WHERE nspname = '{schema}' AND relkind IN ('r', 'v', 'm')"""
    relations = {}
    for (name,) in connection.execute(listing).fetchall():
        cursor = connection.execute(f"SELECT * FROM {name} LIMIT 0")
        columns = ", ".join(column.name for column in cursor.description if column.name not in ("number", "pad"))
        relations[name, columns] = collections.Counter(connection.execute(f"SELECT {columns} FROM {name}").fetchall())
    return relations


def objections(reference, schema, transactions, final):
    """What is wrong with each order of the commits. It is empty if one order is right."""
    reads = {step.text for transaction in transactions for step in transaction.kept if step.kind == "read"}
    found = []

    def repeats(transaction):
        for text, step in replayed(transaction):
            sent = Sent(reference, text)
            if (sent.outcome(), rows(sent)) != (step.sent.outcome(), rows(step.sent)):
                return found.append(f"at {step.began} PostgreSQL gives {sent.outcome()} {sent.rows()}")
        return True

    def goes_on(order, states, left):
        states = [*states, {text: rows(Sent(reference, text)) for text in reads}]
        if not left:
            if (expected := contents(reference, schema)) != final:
                keys = [key for key in expected | final if expected.get(key) != final.get(key)]
                return found.extend(f"{key} is {final.get(key)!s:.300}, not {expected.get(key)!s:.300}" for key in keys)
            misled = [each for each in transactions if not reads_fit(each, order, states)]
            found.extend(f"the transaction from {each.kept[0].began} read no committed state" for each in misled)
            return not misled
        for transaction in left:
            if all(transaction.kept[-1].began < other.kept[-1].ended for other in left):
                reference.execute(f"SAVEPOINT s{len(order)}")
                rest = [other for other in left if other is not transaction]
                if repeats(transaction) and goes_on([*order, transaction], states, rest):
                    return True
                reference.execute(f"ROLLBACK TO s{len(order)}")

    committed = sorted((each for each in transactions if each.is_committed), key=lambda each: each.kept[-1].ended)
    return [] if goes_on([], [], committed) else list(dict.fromkeys(found))


def check(node, postgres, seed):
    """Runs one schedule in a schema of its own. Gives its counts, and a report if it went wrong."""
    draws, schema, counts, history = Draws(seed), f"seed{seed}", collections.Counter(schedules=1), []
    scripts = [[draws.transaction() for _ in range(draws.random.randint(2, 3))] for _ in range(2 + seed % 3)]
    padded = range(100, 800, 100) if seed % SEEDS_A_PADDED_ONE == 0 else []
    options = {"options": f"-c search_path={schema}", "prepare_threshold": None}
    try:
        with contextlib.ExitStack() as stack:
            node.sql(f"CREATE SCHEMA {schema}")
            stack.callback(node.sql, f"DROP SCHEMA {schema} CASCADE")
            connections = [stack.enter_context(contextlib.closing(node.connect(**options))) for _ in scripts]
            reference = stack.enter_context(contextlib.closing(psycopg.connect(postgres, autocommit=True, **options)))
            connections[0].execute(SETUP.format(materialized="MATERIALIZED"))
            reference.execute(f"BEGIN; CREATE SCHEMA {schema}; {SETUP.format(materialized='')}")
            for first in padded:
                connections[0].execute(PADDING.format(first=first, bytes=100_000))
                reference.execute(PADDING.format(first=first, bytes=0))
            clients = {each: client(script, counts) for each, script in zip(connections, scripts, strict=True)}
            interleave(clients, draws.random, history)
            twice = connections[0].execute("SELECT number FROM log GROUP BY 1 HAVING count(*) > 1").fetchall()
            assert not twice, f"a sequence gave {twice} twice"
            found = objections(reference, schema, list(itertools.chain(*scripts)), contents(connections[0], schema))
            assert not found, "\n".join(found[:6])
    except (AssertionError, psycopg.Error) as error:
        names = {pid: name for name, pid in enumerate(dict.fromkeys(pid for pid, _ in history))}
        lines = [f"{names[pid]} {step.began}..{step.ended} {step.text}: {answer_to(step)}" for pid, step in history]
        return counts, "\n".join([f"seed {seed}: {error}", *lines])
    return counts, None


def answer_to(step):
    return f"{step.sent.outcome()} {step.sent.rows() or ''}" if step.sent.has_ended else "no answer"


def check_all(node, postgres, seeds, at_once=4):
    """Prints each report. Gives the counts, among them that of the schedules that were `wrong`."""
    totals = collections.Counter()
    with ThreadPoolExecutor(at_once) as pool:
        for counts, report in pool.map(lambda seed: check(node, postgres, seed), seeds):
            totals.update(counts, wrong=bool(report))
            if report:
                print(report, flush=True)
    return totals


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, engines.postgres() as address:
        cluster = Cluster(Path(folder), **NODE)
        try:
            totals = check_all(cluster.wait_ready()[0], address, range(*map(int, sys.argv[1:])))
        finally:
            cluster.stop()
    print(dict(totals))
    sys.exit(totals["wrong"] > 0)
