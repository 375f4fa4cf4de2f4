"""What a restored cluster takes for its own, or leaves unguarded."""

# ruff: noqa: F811
import contextlib

import psycopg
from harness import deltrie, eventually
from harness.commands import run
from harness.following import Following
from harness.known import KnownIssue, certain_known_issue
from harness.postgres_sink import create, delivered, server  # noqa: F401

pytestmark = certain_known_issue

ONE_NODE = {"nodes": 1, "workers": 1, "flags": ["--copies", 1]}


def test_a_restored_sink_leaves_alone_the_table_of_an_original_that_is_paused(start_cluster, server, tmp_path):
    original = start_cluster("original", **ONE_NODE)[0]
    server.sql("CREATE TABLE t (id INT PRIMARY KEY)")
    original.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
    create(original, server)
    run("backup", tmp_path / "backup", original)
    original.sql("INSERT INTO t VALUES (2)")
    assert delivered(original, server) == [(1,), (2,)]
    original.sql("ALTER SINK s PAUSE")
    others = "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"
    eventually(lambda: not server.sql(others))

    trial = start_cluster("trial", **ONE_NODE)[0]
    run("restore", tmp_path / "backup", trial)
    trial.sql(f"ALTER SINK s SET (connection = '{server.url}')")
    trial.sql("ALTER SINK s RESUME")
    stopped = "SELECT 1 FROM system.sinks WHERE state = 'stopped'"
    eventually(lambda: server.sql("TABLE t") == [(1,)] or trial.sql(stopped))
    if server.sql("TABLE t") == [(1,)]:
        raise KnownIssue("the table was rewound")


def totals_of(column):
    return f"""CREATE MATERIALIZED VIEW totals AS SELECT window_start, sum({column}) AS total
        FROM TUMBLE(scans, at, INTERVAL '5 minutes') s JOIN shop.t USING (id) GROUP BY 1 EMIT ON WINDOW CLOSE"""


def test_the_closed_windows_of_a_view_that_a_restore_has_left_out_take_no_writes(start_cluster, server, tmp_path):
    original = start_cluster("original", **ONE_NODE)[0]
    parcels = "CREATE TABLE t (id INT PRIMARY KEY, price INT, cost INT); INSERT INTO t VALUES (1, 5, 5)"
    Following(original, server).create(parcels)
    original.sql("CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at)")
    original.sql(totals_of("price"))
    original.sql("INSERT INTO scans VALUES (1, '2024-05-01 09:01Z'), (2, '2024-05-01 09:06Z')")
    assert eventually(lambda: original.sql("SELECT total FROM totals_closed")) == [(5,)]
    server.sql("ALTER TABLE t DROP price; UPDATE t SET cost = cost")
    eventually(lambda: original.sql("SELECT 1 FROM pg_definitions WHERE kind = 'set aside'"))
    # Whether these commands succeed is not the subject here.
    deltrie("backup", tmp_path / "backup", "--at", original.address)
    original.kill()
    node = start_cluster("restored", **ONE_NODE)[0]
    deltrie("restore", tmp_path / "backup", "--at", node.address)
    assert node.sql("SELECT total FROM totals_closed") == [(5,)]

    with contextlib.suppress(psycopg.Error):
        node.sql("UPDATE totals_closed SET total = 99")
    node.sql(f"ALTER SOURCE shop SET (connection = '{server.url}')")
    node.sql("ALTER SOURCE shop RESUME")
    Following(node, server).catch_up()
    node.sql(totals_of("cost"))
    if eventually(lambda: node.sql("SELECT total FROM totals")) == [(99,)]:
        raise KnownIssue("the view shows what was written to its closed windows")
