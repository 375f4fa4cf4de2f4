"""Where a source or a sink differs in silence from the PostgreSQL server at its other end."""

# ruff: noqa: F811
import contextlib

import psycopg
import pytest
from harness import eventually
from harness.following import Following
from harness.known import KnownIssue, certain_known_issue, known_issue
from harness.postgres_sink import create, server  # noqa: F401


@pytest.fixture
def node(start_cluster):
    return start_cluster(nodes=1, workers=1, flags=["--copies", 1])[0]


@known_issue
def test_the_clock_does_not_run_ahead_of_a_source_that_is_cut_off(node, server):
    """It misses its moment if the source has been found to stand still by the time of the query."""
    Following(node, server).publish("CREATE TABLE t (id INT PRIMARY KEY, arrived BOOL); INSERT INTO t VALUES (1, false)")
    server.sql("CREATE USER feed SUPERUSER PASSWORD 'x'")
    url = psycopg.conninfo.make_conninfo(server.url, user="feed", password="x")
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{url}', publication = 'p')")
    server.sql("ALTER USER feed NOLOGIN")
    end_all = "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'feed'"
    eventually(lambda: not server.sql(end_all))
    server.sql("UPDATE t SET arrived = true")
    [(due,)] = server.sql("SELECT now()")
    eventually(lambda: node.sql("SELECT now()")[0][0] > due)
    with contextlib.suppress(psycopg.Error):
        if node.sql(f"SELECT id FROM shop.t WHERE NOT arrived AND now() > '{due}'"):
            raise KnownIssue("a trip that arrived in time is overdue")


@certain_known_issue
def test_a_query_that_names_a_renamed_label_is_refused(node, server):
    source = Following(node, server).create("""CREATE TYPE status AS ENUM ('open', 'done');
        CREATE TABLE t (id INT PRIMARY KEY, status status); INSERT INTO t VALUES (1, 'open')""")
    server.sql("ALTER TYPE status RENAME VALUE 'open' TO 'pending'")
    server.sql("INSERT INTO t VALUES (2, 'pending')")
    eventually(lambda: node.sql("SELECT status::text FROM shop.t") == [("pending",)] * 2)
    source.catch_up()
    with contextlib.suppress(psycopg.errors.InvalidTextRepresentation):
        if node.sql("SELECT id FROM shop.t WHERE status = 'open'") == []:
            raise KnownIssue("it found no row")


@certain_known_issue
def test_a_sink_lets_no_extensions_type_round_a_text(node, server):
    server.sql("CREATE EXTENSION seg; CREATE TABLE t (id INT PRIMARY KEY, length seg)")
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, length TEXT); INSERT INTO t VALUES (1, '1.23456789')")
    create(node, server)
    eventually(lambda: server.sql("TABLE t") or node.sql("SELECT 1 FROM system.sinks WHERE error IS NOT NULL"))
    if server.sql("SELECT length::text FROM t") == [("1.23457",)]:
        raise KnownIssue("it was rounded")
