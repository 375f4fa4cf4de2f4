"""A seeded history of messages and ALTER TABLE under a Kafka source, beneath a view, an index and a sink.

The source is paused and checked meanwhile, and its nodes fail. It must end with what a model makes of the messages.
"""

import itertools
import json
import random
from collections import Counter
from dataclasses import dataclass

import psycopg
from harness import eventually
from harness.checks import differences
from harness.sinks import now

PARTITIONS = 3


@dataclass
class Column:
    # The last is its present one.
    names: list[str]
    default: int | None


class TopicHistory:
    """`fail_over`, if given, takes a number, ends that node, and returns once the cluster is whole."""

    def __init__(self, cluster, broker, seed, fail_over=None):
        self.node, self.broker, self.fail_over, self.random = cluster[0], broker, fail_over, random.Random(seed)
        self.name = self.table = f"topic_{seed}"
        self.is_keyed, self.names = seed % 2 == 0, (f"c{number}" for number in itertools.count())
        self.columns = [Column(["id"], None), Column(["n"], None)]
        # Messages have this key, and no column does.
        self.spare_name = next(self.names)
        self.messages, self.ends, self.script, self.is_paused = [], Counter(), [], False

    def run(self):
        try:
            self._run()
        except (AssertionError, psycopg.Error) as error:
            raise AssertionError("\n".join([*self.script, f"{self.name}: {str(error)[:1500]}"])) from error
        finally:
            self.node.sql(f"DROP SOURCE IF EXISTS {self.name} CASCADE")

    def _run(self):
        name, self.topic = self.name, self.broker.topic(PARTITIONS)
        self.producer = self.topic.producer()
        self._send()
        start = self.random.choice(["earliest", "latest"])
        self.messages = self.messages if start == "earliest" else []
        key, envelope = ("PRIMARY KEY", "upsert") if self.is_keyed else ("", "none")
        options = f"{self.topic.options}, envelope = '{envelope}', start_offset = '{start}'"
        self._command(f"CREATE SOURCE {name} (id INT {key}, n INT) FROM KAFKA ({options})")
        self._command(f"CREATE MATERIALIZED VIEW {name}_sums AS SELECT id, sum(n) AS total FROM {name} GROUP BY id")
        self._command(f"CREATE INDEX ON {name} (n)")
        envelope = self.random.choice(["none", "upsert", "debezium"])
        into = f"{self.broker.topic(2).options}, key = 'id', envelope = '{envelope}'"
        self._command(f"CREATE SINK {name} FROM {name}_sums INTO KAFKA ({into})")
        for _ in range(10):
            self._send()
            steps = [self._add, self._add, self._rename, self._rename, self._drop, self._widen, self._rename_table]
            self.random.choice([*steps, self._roll_back, self._toggle, self._compare, self._fail])()
        self._send()
        if self.is_paused:
            self._toggle()
        position = sorted(f"{partition}:{self.ends[partition]}" for partition in range(PARTITIONS))
        eventually(lambda: sorted(self._position("sources").replace(",", "").split()) == position, what="the topic's end")
        rows, totals = self._expected(), Counter()
        assert Counter(self.node.sql(f"SELECT * FROM {self.table}")) == Counter(rows)
        for id, n, *_ in rows:
            totals[id] += n
        assert dict(self.node.sql(f"SELECT * FROM {name}_sums")) == totals
        self._compare()
        time = now(self.node)
        eventually(lambda: int(self._position("sinks") or 0) >= time, what="the sink")
        assert differences(self.node, f"SINK {name}") == ([], [])

    def _position(self, system_table):
        return self.node.sql(f"SELECT position FROM system.{system_table} WHERE name = '{self.name}'")[0][0] or ""

    def _expected(self):
        rows = {}
        for number, (id, value) in enumerate(self.messages):
            row = value and tuple(next((value[n] for n in it.names if n in value), it.default) for it in self.columns)
            rows[id if self.is_keyed else number] = row
        return [row for row in rows.values() if row]

    def _send(self):
        for _ in range(self.random.randint(0, 40)):
            id, value = int(50 * self.random.random() ** 2), {self.spare_name: self.random.randint(0, 9)}
            for column in self.columns[:2] + [it for it in self.columns[2:] if self.random.random() < 0.7]:
                value[self.random.choice(column.names)] = id if column is self.columns[0] else self.random.randint(1, 9)
            value = None if self.is_keyed and self.random.random() < 0.2 else value
            text = value and json.dumps(value)
            self.producer.produce(self.topic.name, text, f'{{"id": {id}}}', partition=id % PARTITIONS)
            self.messages.append((id, value))
            self.ends[id % PARTITIONS] += 1
        assert self.producer.flush(60) == 0
        self.script.append(f"-- The partitions end at {dict(self.ends)}.")

    def _command(self, statement):
        self.script.append(f"{statement};")
        self.node.sql(statement)

    def _alter(self, action):
        statement = f"ALTER TABLE {self.table} {action}"
        self._command(f"BEGIN; {statement}; COMMIT" if self.random.random() < 0.3 else statement)

    def _add(self):
        self.columns.append(column := Column([next(self.names)], self.random.choice([None, 77])))
        self._alter(f"ADD {column.names[0]} INT DEFAULT {column.default or 'NULL'}")

    def _rename(self):
        names = self.random.choice(self.columns).names
        names.append(next(self.names))
        self._alter(f"RENAME {names[-2]} TO {names[-1]}")

    def _drop(self):
        if len(self.columns) > 2:
            self._alter(f"DROP {self.columns.pop(self.random.randrange(2, len(self.columns))).names[-1]}")

    def _widen(self):
        if len(self.columns) > 2:
            self._alter(f"ALTER {self.random.choice(self.columns[2:]).names[-1]} TYPE BIGINT")

    def _rename_table(self):
        self._alter(f"RENAME TO {(name := f'{self.name}_{next(self.names)}')}")
        self.table = name

    def _roll_back(self):
        self._command(f"BEGIN; ALTER TABLE {self.table} ADD {self.spare_name} INT; ROLLBACK")

    def _toggle(self):
        self.is_paused = not self.is_paused
        self._command(f"ALTER SOURCE {self.name} {'PAUSE' if self.is_paused else 'RESUME'}")

    def _compare(self):
        self.script.append("-- CHECK SOURCE")
        found = differences(self.node, f"SOURCE {self.name}")
        assert found == ([], []), found

    def _fail(self):
        number = self.random.randrange(3)
        if self.fail_over:
            self.script.append(f"-- Node {number} fails.")
            self.fail_over(number)
