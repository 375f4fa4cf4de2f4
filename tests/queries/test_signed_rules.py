"""The rules that PostgreSQL can't judge, under random changes: negative counts, exact sums of floats, and failing rows.

The expectations are worked out here, from what was written.
"""

import collections
import contextlib
import math
import random
from fractions import Fraction

import psycopg
import pytest
from harness import Subscriber, expect_status, read, rows_of


def write(db, table, updates):
    rows = ", ".join(["(%s, %s, %s)"] * len(updates))
    db.execute(f"INSERT INTO {table} (k, v, _diff) VALUES {rows}", [x for row, count in updates for x in (*row, count)])
    return db.execute("SELECT current_tick()").fetchone()[0]


def bag(updates):
    counts = collections.Counter()
    for row, count in updates:
        counts[row] += count
    return {row: count for row, count in counts.items() if count}


def joined(a, b):
    return bag(((k, v * w), m * n) for (k, v), m in a.items() for (j, w), n in b.items() if k == j and k is not None)


def sums(rows):
    groups = collections.defaultdict(lambda: [0, 0])
    for (k, v), count in rows.items():
        groups[k][0] += count
        groups[k][1] += count * v
    return {(k, count, total): 1 for k, (count, total) in groups.items() if count > 0}


def least(rows):
    present = [row for row, count in rows.items() if count > 0]
    return {(k, min(v for j, v in present if j == k)): 1 for k, *_ in sums(rows)}


SIGNED = {
    "SELECT k, v FROM a WHERE v > 1": lambda a, _: {row: count for row, count in a.items() if row[1] > 1},
    "SELECT DISTINCT k, v FROM a": lambda a, _: {row: 1 for row, count in a.items() if count > 0},
    "SELECT k, count(*), sum(v) FROM a GROUP BY k": lambda a, _: sums(a),
    "SELECT k, min(v) FROM a GROUP BY k": lambda a, _: least(a),
    "SELECT k, a.v * b.v FROM a JOIN b USING (k)": joined,
    "SELECT k, count(*), sum(a.v * b.v) FROM a JOIN b USING (k) GROUP BY k": lambda a, b: sums(joined(a, b)),
    "SELECT * FROM a UNION ALL SELECT * FROM b": lambda a, b: bag([*a.items(), *b.items()]),
}


def test_sums_joins_and_subscriptions_carry_negative_counts_and_the_rest_pass_over_them(cluster, db):
    chance, written = random.Random(1), {"a": [], "b": []}
    db.execute("CREATE TABLE a (k INTEGER, v INTEGER) WITH (key = 'k'); CREATE TABLE b (k INTEGER, v INTEGER)")
    with contextlib.ExitStack() as stack:
        subscribers = []
        for number, query in enumerate(SIGNED):
            db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
            subscribers.append(stack.enter_context(Subscriber(cluster[number % 3], f"SELECT * FROM v{number}")))
        for step in range(16):
            table = "ab"[step % 2]
            rows = [(chance.choice([None, 1, 2, 3]), chance.randint(1, 4)) for _ in range(6)]
            updates = [(row, chance.choice([-2, -1, 1, 1, 2])) for row in rows]
            written[table] += updates
            time = write(db, table, updates)
            for number, (query, model) in enumerate(SIGNED.items()):
                expected = model(bag(written["a"]), bag(written["b"]))
                assert subscribers[number].through(time) == expected, query
                shown = +collections.Counter(expected)
                assert collections.Counter(db.execute(f"SELECT * FROM v{number}").fetchall()) == shown, query
                assert collections.Counter(db.execute(query).fetchall()) == shown, query


def exact_sum(values):
    if special := [value for value in values if not math.isfinite(value)]:
        return sum(special)
    return float(sum(map(Fraction, values)))


def test_a_sum_of_floats_is_the_exact_sum_rounded_once_whatever_came_and_went(cluster, db):
    chance, live = random.Random(2), []
    query = "SELECT k, sum(v) FROM t GROUP BY k"
    db.execute(f"CREATE TABLE t (k INTEGER, v DOUBLE PRECISION); CREATE MATERIALIZED VIEW totals AS {query}")
    for _ in range(25):
        chance.shuffle(live)
        updates = [(live.pop(), -1) for _ in range(len(live) // 2)]
        for _ in range(20):
            value = chance.uniform(-1, 1) * 10.0 ** chance.choice([-320, -17, 0, 0, 16, 17, 300])
            value = chance.choice([math.inf, -math.inf, math.nan]) if chance.random() < 0.02 else value
            k, count = chance.randrange(6), chance.choice([1, 1, 3])
            for row in [(k, value), (k, -value)][: chance.choice([1, 2, 2])]:
                live += [row] * count
                updates.append((row, count))
        write(db, "t", updates)
        expected = {k: repr(exact_sum([v for j, v in live if j == k])) for k, _ in live}
        for statement in (query, "SELECT * FROM totals"):
            assert {k: repr(total) for k, total in db.execute(statement)} == expected


def test_a_failing_row_fails_only_its_views_and_only_until_it_is_retracted(cluster, db):
    db.execute("""
        CREATE TABLE t (k INTEGER, v INTEGER);
        CREATE MATERIALIZED VIEW shares AS SELECT k, 60 / v AS share FROM t;
        CREATE MATERIALIZED VIEW best AS SELECT max(share) FROM shares;
        CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t""")
    write(db, "t", [((1, 4), 1)])
    with Subscriber(cluster[1], "SELECT * FROM best") as subscriber:
        subscriber.next()
        time = write(db, "t", [((1, 0), 2), ((2, 0), -1), ((2, 3), 1)])
        with expect_status("INVALID_ARGUMENT", "division by zero"):
            subscriber.through(time)
    for retraction in [((1, 0), -1), ((2, 0), 1), ((1, 0), -1)]:
        for view in ("shares", "best"):
            with pytest.raises(psycopg.errors.DivisionByZero):
                db.execute(f"SELECT * FROM {view}")
        assert db.execute("SELECT * FROM total").fetchall() == [(7,)]
        write(db, "t", [retraction])
    assert rows_of(read(cluster[2], "SELECT * FROM best")[1]) == [(20,)]
