"""A sink goes on by itself once its relation can be read again, and until then shows how far behind it is."""

# ruff: noqa: F811
import pytest
from harness import eventually
from harness.following import Following
from harness.postgres_sink import create, node, server  # noqa: F401
from harness.sinks import failure, now, wait_delivered

PARCELS = """CREATE TABLE t (id int PRIMARY KEY, kg int); INSERT INTO t VALUES (1, 1);
    CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1), (2); CREATE TABLE copy (id int PRIMARY KEY, kg bigint);
    CREATE USER cdc REPLICATION PASSWORD 'of-the-source'; GRANT SELECT ON t, u, marks TO cdc"""
JOIN = "MATERIALIZED VIEW v AS SELECT id, {} AS kg FROM shop.t JOIN shop.u USING (id)"


def reconnected_sink(node, server, view):
    source = Following(node, server)
    source.publish(PARCELS, "FOR TABLE marks, t, u")
    connection = f"host={server.host} port={server.ports.first} user=cdc password=of-the-source dbname=postgres"
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{connection}', publication = 'p')")
    node.sql(f"CREATE {view}")
    node.sql(f"CREATE SINK s FROM v INTO POSTGRES (connection = '{server.url}', table = 'copy', key = 'id')")
    wait_delivered(node)
    node.sql("ALTER SINK s SET (quota = '1GiB')")
    wait_delivered(node)
    return source


def test_it_goes_on_after_its_view_was_replaced_while_a_table_was_copied(node, server):
    source = reconnected_sink(node, server, JOIN.format("kg::bigint"))
    # Row security makes the copy last, as a large table would.
    server.sql("ALTER TABLE t ENABLE ROW LEVEL SECURITY; ALTER TABLE t ALTER kg TYPE bigint")
    assert "read together" in failure(node)
    node.sql("CREATE OR REPLACE " + JOIN.format("kg::bigint + 1"))
    server.sql("ALTER TABLE t DISABLE ROW LEVEL SECURITY; INSERT INTO t VALUES (2, 2)")
    source.catch_up()
    wait_delivered(node)
    assert server.sql("TABLE copy ORDER BY id") == [(1, 2), (2, 3)]


def test_it_goes_on_after_a_reload_that_finds_a_new_column(node, server):
    view = "MATERIALIZED VIEW v AS SELECT id, kg FROM shop.t WHERE timestamptz '2001-01-01' + kg * interval '1 day' < now()"
    source = reconnected_sink(node, server, view)
    with source.paused():
        eventually(lambda: not server.sql("SELECT 1 FROM pg_replication_slots WHERE active"))
        server.sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    eventually(lambda: "RELOAD" in (source.state()[1] or ""))
    server.sql("ALTER TABLE t ADD fragile bool; INSERT INTO t VALUES (2, 2)")
    node.sql("ALTER SOURCE shop RELOAD")
    wait_delivered(node)
    assert server.sql("TABLE copy ORDER BY id") == [(1, 1), (2, 2)]


@pytest.mark.parametrize("has_snapshot", [True, False])
def test_its_lag_grows_and_its_error_stays_while_a_row_is_refused(node, server, has_snapshot):
    node.sql("CREATE TABLE t (id INT PRIMARY KEY)" + ("" if has_snapshot else "; INSERT INTO t VALUES (30)"))
    server.sql("CREATE TABLE t (id INT PRIMARY KEY CHECK (id < 30))")
    create(node, server)
    if has_snapshot:
        wait_delivered(node)
        node.sql("INSERT INTO t VALUES (30)")
    written = now(node)
    assert "violates check" in failure(node)
    while server.log().count("violates check") < 5:
        age_ms = now(node) - written
        [(lag_ms, error)] = node.sql("SELECT lag_ms, error FROM system.sinks")
        assert error and lag_ms >= age_ms // 2


@pytest.mark.slow
def test_rows_that_another_has_changed_are_noticed(node, server):
    changes = {"deleted": "DELETE FROM {} WHERE id = 1", "updated": "UPDATE {} SET n = 0", "added": "INSERT INTO {} VALUES (3, 3)"}
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
    for name in changes:
        server.sql(f"CREATE TABLE {name} (id INT PRIMARY KEY, n INT)")
        node.sql(f"CREATE SINK {name} FROM t INTO POSTGRES (connection = '{server.url}', table = '{name}')")
    wait_delivered(node, len(changes))
    for name, change in changes.items():
        server.sql(change.format(name))
    for name in ["deleted", "updated"]:
        eventually(lambda name=name: server.sql(f"TABLE {name} ORDER BY id") == [(1, 1), (2, 2)], 180)
    eventually(lambda: "rows that the sink has not written" in failure(node, "added"))
    assert len(server.sql("TABLE added")) == 3
