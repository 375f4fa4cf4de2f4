"""A statement is stopped at the allocation that its node has no memory for, and only then."""

import contextlib
import re
import select
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import eventually
from hostile import attacks, statements
from hostile.statements import listed

pytestmark = pytest.mark.slow

MIB = 1 << 20
MEMORY_MIB = 512
NUMBERS = "(SELECT g AS a, g % 7 AS b, g::text AS s FROM generate_series(1, 2000000000) g) t"
# Each wants a gigabyte or more, and most want it between one batch and the next.
GREEDY = {
    "many sums": f"SELECT {listed(1500, 'sum(a + #)')} FROM {NUMBERS} GROUP BY a",
    "many ordered lists": f"SELECT {listed(400, 'array_agg(s ORDER BY a + #)')} FROM {NUMBERS} GROUP BY a, b, s",
    "many short copies": f"""
        SELECT {listed(300, "string_agg(s, '#')")}
        FROM (SELECT g AS a, repeat('x', 8000) || g AS s FROM generate_series(1, 500) g) t GROUP BY a""",
    "long constants": "VALUES " + listed(10_000, "(#, repeat('x', 99999))"),
    "a sort": f"SELECT * FROM {NUMBERS} ORDER BY s, b",
    "a join's table": f"SELECT count(*) FROM {NUMBERS} JOIN {NUMBERS}2 USING (s)",
    "one step of a scan": f"SELECT {listed(1500, 's || #')} FROM long",
    "a write": "INSERT INTO small SELECT 1, 1, repeat('x', 900) FROM notes, small",
}


@pytest.fixture
def node(start_cluster):
    (node,) = start_cluster(nodes=1, workers=1, flags=["--copies", 1, "--memory", f"{MEMORY_MIB}MiB"]).nodes
    node.sql(statements.TABLES)
    yield node
    assert node.peak_memory_bytes() < MEMORY_MIB * MIB
    assert "panicked" not in node.log()


def charged_bytes(node):
    return float(re.search(r"^\w*query_memory_bytes (\S+)$", node.http("/metrics"), re.MULTILINE)[1])


def test_a_greedy_statement_fails_alone_and_gives_back_all_that_it_had(node):
    with node.connect() as connection:
        for what, statement in GREEDY.items():
            with pytest.raises(psycopg.errors.OutOfMemory):
                connection.execute(statement)
                pytest.fail(f"{what} was answered")
            assert connection.execute("SELECT count(*), max(b) FROM small").fetchall() == [(20, 2)], what
    eventually(lambda: charged_bytes(node) == 0)


def test_a_query_is_charged_for_what_it_holds_and_not_for_what_has_passed_through_it(node):
    # More than a query may have comes from the owner, and then goes to the client.
    scans = listed(60, "SELECT a, s FROM long", " UNION ALL ")
    assert node.sql(f"SELECT max(length(s) + a) FROM ({scans} LIMIT 1000) u") == [(900_005,)]
    with node.connect() as connection, connection.cursor().copy(f"COPY ({scans}) TO STDOUT") as rows:
        assert sum(len(data) for data in rows) == 60 * 4 * len("1\t" + "ab " * 300_000 + "1\n")


def test_a_sort_a_join_and_groups_may_each_hold_an_eighth_of_the_node(node):
    rows = "(SELECT g AS a, repeat('x', 1000) || g AS s FROM generate_series(1, 60000) g)"
    assert node.sql(f"SELECT a FROM {rows} t ORDER BY s DESC OFFSET 59999") == [(1,)]
    assert node.sql(f"SELECT count(*) FROM {rows} x JOIN {rows} y USING (a) WHERE x.s >= y.s") == [(60_000,)]
    assert node.sql(f"SELECT count(*) FROM (SELECT s FROM {rows} t GROUP BY s) u") == [(60_000,)]


def test_a_window_that_could_repeat_a_long_text_but_picks_a_short_one_is_answered(node):
    query = "SELECT max(s) OVER () FROM (SELECT s FROM long UNION ALL SELECT s FROM notes) t"
    assert node.sql(query) == [("call bob9999 today",)] * 50_004


def test_what_a_query_keeps_while_its_client_does_not_read_is_charged(node):
    query = "SELECT s, count(*) OVER () FROM (SELECT repeat('x', 400) || a AS s FROM notes) t"
    with contextlib.ExitStack() as stack:
        attacks.send(stack.enter_context(contextlib.closing(node.connect())), query)
        eventually(lambda: charged_bytes(node) > 50_000 * 400)
        for _ in range(60):
            attacks.send(stack.enter_context(contextlib.closing(node.connect())), query)
        node.sql("INSERT INTO small VALUES (0, 0, '')")
    eventually(lambda: charged_bytes(node) == 0)


def test_a_crowd_of_scans_whose_clients_do_not_read_fills_neither_their_node_nor_the_owners(start_cluster):
    cluster = start_cluster(nodes=3, workers=1, flags=["--memory", f"{MEMORY_MIB}MiB"])
    node = cluster[0]
    node.sql(statements.TABLES)
    for query in [listed(14, "SELECT a + #, s FROM long", " UNION ALL "), "SELECT repeat(s, 15) FROM long"]:
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(contextlib.closing(node.connect())) for _ in range(200)]
            for connection in connections:
                attacks.send(connection, query)
            # Each has had its first rows or its refusal.
            eventually(lambda: len(select.select([it.pgconn.socket for it in connections], [], [], 0)[0]) == 200)
            assert node.sql("SELECT b FROM notes WHERE a = 123") == [(23,)]
        eventually(lambda: all(charged_bytes(each) == 0 for each in cluster.nodes))
    assert max(each.peak_memory_bytes() for each in cluster.nodes) < MEMORY_MIB * MIB


def test_a_modest_query_is_answered_while_a_greedy_one_reaches_the_limit(start_cluster):
    (node,) = start_cluster(nodes=1, workers=2, flags=["--copies", 1, "--memory", "384MiB"]).nodes

    def be_greedy():
        for _ in range(10):
            with pytest.raises(psycopg.errors.OutOfMemory):
                node.sql("SELECT array_agg(g::text) FROM generate_series(1, 2000000000) g")

    with ThreadPoolExecutor() as pool:
        greedy = pool.submit(be_greedy)
        while not greedy.done():
            assert node.sql("SELECT count(DISTINCT g) FROM generate_series(1, 200000) g") == [(200_000,)]
        greedy.result()


def test_a_wide_column_is_added_to_narrow_rows_within_memory(lone_node):
    node = lone_node(512)
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    node.sql("INSERT INTO t SELECT * FROM generate_series(1, 100000)")
    node.sql(f"ALTER TABLE t ADD note TEXT DEFAULT '{'x' * 5000}'")
    assert node.sql("SELECT count(*), min(length(note)) FROM t") == [(100_000, 5000)]
    assert node.peak_memory_bytes() <= 512 << 20
