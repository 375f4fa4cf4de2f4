"""No statement can kill a node, fill it, or outlast the client that sent it."""

import contextlib
import json
import time
from pathlib import Path

import psycopg
import pyarrow.flight as flight
import pytest
from harness import Subscriber, eventually
from hostile import Trial, attacks, statements

pytestmark = pytest.mark.slow

MIB = 1 << 20
# It compiles a pattern for each row, which takes some minutes in all.
SLOW = r"regexp_replace(s, '\w{0,20}' || a || '\w{0,20}', '') = ''"
ENDLESS = {
    "on the owners": f"SELECT a FROM notes WHERE {SLOW}",
    "in one batch": f"SELECT count(*) FROM (SELECT * FROM notes LIMIT 1000000) n WHERE {SLOW}",
    "in a union": f"SELECT {SLOW} FROM notes UNION ALL SELECT {SLOW} FROM plain",
    "in a join": "SELECT count(*) FROM notes, generate_series(1, 100000000000)",
    "about the catalog": f"SELECT count(*) FROM {statements.listed(6, 'pg_catalog.pg_type t#')} WHERE random() < 1",
}


@pytest.fixture
def node(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", "512MiB"]).nodes
    node.sql(statements.TABLES)
    yield node
    assert node.peak_memory_bytes() < 512 * MIB


def is_idle(node):
    """Whether no thread is computing without a pause. Such a one is always runnable, however busy the machine is."""

    def runnable():
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            with contextlib.suppress(OSError):
                yield (thread / "stat").read_text().rsplit(") ")[1][0] == "R"

    return sum(time.sleep(0.01) or any(runnable()) for _ in range(30)) < 20


def test_hostile_users_neither_kill_a_node_nor_take_it_past_its_memory(tmp_path):
    trial = Trial(tmp_path, seed=0).run(seconds=40)
    print("\n".join(trial.report()))
    assert not trial.failures


def test_a_timeout_a_cancellation_and_a_client_s_leaving_each_stop_the_work_itself(node):
    for where, query in ENDLESS.items():
        with node.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled, match="timeout"):
            connection.execute(f"SET statement_timeout = 300; {query}")
        with contextlib.closing(node.connect()) as connection:
            attacks.send(connection, query)
            eventually(lambda: not is_idle(node))
            connection.cancel_safe()
            assert b"user request" in connection.pgconn.get_result().error_message
        with contextlib.closing(node.connect()) as connection, node.flight() as client:
            attacks.send(connection, query)
            with contextlib.suppress(flight.FlightError, ValueError, KeyError):
                ticket = flight.Ticket(json.dumps({"sql": query}))
                client.do_get(ticket, flight.FlightCallOptions(timeout=0.5)).read_all()
        eventually(lambda: is_idle(node), 20, f"the end of the work {where}")


def test_lookups_and_subscriptions_go_on_beside_more_slow_queries_than_there_are_threads(node):
    with contextlib.ExitStack() as stack:
        quick = stack.enter_context(Subscriber(node, "SELECT a FROM small"))
        quick.next()
        stack.enter_context(Subscriber(node, f"SELECT a FROM small WHERE {SLOW}", snapshot=False))
        for query in list(ENDLESS.values()) * 3:
            attacks.send(stack.enter_context(contextlib.closing(node.connect())), query)
        node.sql("INSERT INTO small SELECT g, 0, 'x' FROM generate_series(100, 50000) g")
        assert node.sql("SELECT b FROM notes WHERE a = 123") == [(23,)]
        eventually(lambda: quick.next() is not None and (50000,) in quick.contents)


def test_long_lists_and_repeated_values_are_answered_or_refused_within_the_nodes_memory(node):
    long_text = "CASE WHEN g = 1 THEN repeat('x', 100000) ELSE '' END"
    times = " AND ".join(f"current_tick() > a + {n}" for n in range(26))
    for query in [
        f"SELECT num_nonnulls({','.join(['a'] * 100_000)}) FROM notes WHERE a = 1",
        f"SELECT 1 FROM notes WHERE a = 1 GROUP BY ROLLUP ({','.join(['a'] * 5000)})",
        f"EXPLAIN CREATE MATERIALIZED VIEW v AS SELECT a FROM notes WHERE {times}",
        f"SELECT max(length(x)) FROM (SELECT max({long_text}) OVER () AS x FROM generate_series(1, 8000) g) s",
    ]:
        with contextlib.suppress(psycopg.Error):
            node.sql(query)
        assert node.sql("SELECT 1") == [(1,)], query[:80]


def test_a_join_repeats_a_long_value_for_thousands_of_rows(node):
    for on in ["true", "l.b = n.b * 0 + 1", "l.s > n.s || l.a OR n.a > 0"]:
        query = f"SELECT sum(length(l.s)) FROM long l JOIN (SELECT * FROM notes WHERE a <= 300) n ON {on}"
        assert node.sql(query) == [(4 * 300 * 900_001,)]


def test_queries_that_are_built_to_grow_are_refused(node):
    hundredfold = f", 'a', '{'a' * 100}')"
    doubled = statements.CATALOG
    for _ in range(12):
        doubled = f"(SELECT string_agg(s, '') || 'x' AS s FROM {doubled} x, pg_catalog.pg_type)"
    for query in [
        "SELECT min(s) OVER () FROM (SELECT s FROM long UNION ALL SELECT s FROM notes) t",
        f"SELECT lag(s, 99999, '{'x' * 200_000}') OVER (ORDER BY a) FROM notes",
        "SELECT count(*) OVER (), g FROM generate_series(1, 1000000000) g",
        f"SELECT string_agg(s, '{'x' * 100_000}' ORDER BY a) FROM notes",
        "SELECT array_agg(long.s) FROM long, notes",
        f"SELECT {statements.listed(1600, 'CASE WHEN a > 1 OR a = # THEN s END')} FROM long",
        r"SELECT 'x' ~* repeat('\p{L}', 30000)",
        f"SELECT length(s) FROM {doubled} t",
        f"SELECT {'replace(' * 6}typname{hundredfold * 6} FROM pg_type",
    ]:
        with pytest.raises(psycopg.Error) as refusal:
            node.sql(query)
        assert refusal.value.sqlstate in ("53200", "54000", "2201B"), query[:80]
    # Each row has a copy of the array, and they are sent a few at a time.
    with pytest.raises(psycopg.errors.QueryCanceled):
        node.sql("SET statement_timeout = 1000; SELECT a, (SELECT array_agg(s) FROM long) FROM notes")
