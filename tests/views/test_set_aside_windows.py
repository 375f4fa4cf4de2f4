"""A view with EMIT ON WINDOW CLOSE keeps its closed windows and its events while an upstream migration has set it aside."""

import pytest
from harness import eventually
from harness.following import Following
from harness.postgres_sink import server  # noqa: F401
from psycopg import errors


def view(minutes, weight="w"):
    return f"""MATERIALIZED VIEW v AS SELECT window_start, count(*) AS n, max({weight}) AS w
        FROM TUMBLE(scans, at, INTERVAL '{minutes} minutes') s JOIN shop.t ON t.id = s.parcel GROUP BY 1 EMIT ON WINDOW CLOSE"""


def insert(node, *minutes):
    node.sql("INSERT INTO scans VALUES " + ", ".join(f"(1, '2024-01-01 00:{it:02}Z')" for it in minutes))


@pytest.fixture
def node(start_cluster, server):  # noqa: F811
    node = start_cluster(nodes=1, flags=["--copies", 1])[0]
    source = Following(node, server).create("CREATE TABLE t (id int PRIMARY KEY, w int); INSERT INTO t VALUES (1, 5)")
    source.catch_up()
    node.sql("CREATE TABLE scans (parcel INT, at TIMESTAMPTZ, WATERMARK FOR at AS at)")
    node.sql(f"CREATE {view(5)}")
    insert(node, 1, 6)
    eventually(lambda: node.sql("SELECT count(*) FROM scans") == [(1,)])
    server.sql("ALTER TABLE t ALTER w TYPE bigint; UPDATE t SET w = w")
    eventually(lambda: node.sql("SELECT 1 FROM pg_definitions WHERE kind = 'set aside'"))
    return node


def test_nothing_can_change_its_windows_and_it_goes_on_from_them(node):
    with pytest.raises(errors.FeatureNotSupported, match="other windows"):
        node.sql(f"CREATE OR REPLACE {view(10, 'w::int')}")
    for write in ("DELETE FROM v_closed", "UPDATE v_closed SET n = 99"):
        with pytest.raises(errors.WrongObjectType):
            node.sql(write)
    for action in ("ALTER n TYPE bigint USING 99", "DROP n", "RENAME TO x", "RENAME n TO m"):
        with pytest.raises(errors.FeatureNotSupported, match="while its view is set aside"):
            node.sql(f"ALTER TABLE v_closed {action}")
    node.sql(f"CREATE OR REPLACE {view(5, 'w::int')}")
    insert(node, 12, 40)
    eventually(lambda: node.sql("SELECT count(*) FROM scans") == [(1,)])
    assert node.sql("SELECT sum(n), (SELECT count(*) FROM scans_late) FROM v_closed") == [(3, 0)]


def test_other_tables_events_expire_and_its_windows_are_dropped_with_it(node):
    node.sql("CREATE TABLE other (at TIMESTAMPTZ, WATERMARK FOR at AS at) WITH (expires_at = 'at')")
    node.sql("INSERT INTO other VALUES ('2024-01-01'), ('2024-01-02')")
    eventually(lambda: node.sql("SELECT count(*) FROM other") == [(1,)])
    node.sql("DROP MATERIALIZED VIEW v")
    node.sql(f"CREATE {view(5)}")
