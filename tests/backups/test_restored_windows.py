"""A restore lets no window close on old rows, and no event expire that a missing view needs."""

import pytest
from harness import deltrie, eventually
from harness.upstream import Upstream

ONE_NODE = {"nodes": 1, "flags": ["--copies", 1]}
WINDOWS = "TUMBLE(scans, at, INTERVAL '5 minutes')"
COUNTS = f"CREATE MATERIALIZED VIEW counts AS SELECT window_start, count(*) FROM {WINDOWS} GROUP BY 1 EMIT ON WINDOW CLOSE"
EVENTS = "INSERT INTO scans VALUES (1, '2024-05-01 09:01Z'), (2, '2024-05-01 09:02Z'), (3, '2024-05-01 10:00Z')"


def totals_of(column):
    return f"""CREATE MATERIALIZED VIEW totals AS SELECT window_start, sum({column}) AS total
        FROM {WINDOWS} s JOIN shop.parcels USING (id) GROUP BY 1 EMIT ON WINDOW CLOSE"""


@pytest.fixture
def upstream():
    with Upstream() as upstream:
        upstream.sql("CREATE TABLE parcels (id INT PRIMARY KEY, price INT, cost INT); INSERT INTO parcels VALUES (1, 10, 1)")
        upstream.sql("CREATE PUBLICATION p FOR TABLE parcels")
        yield upstream


@pytest.fixture
def original(start_cluster, upstream):
    node = start_cluster("original", **ONE_NODE)[0]
    node.sql(f"CREATE SOURCE shop FROM POSTGRES (connection = '{upstream.url}', publication = 'p')")
    node.sql("CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes')")
    node.sql(totals_of("price"))
    node.sql(COUNTS)
    return node


def restored(original, start_cluster, folder):
    """Whether the commands succeed is not the subject here."""
    deltrie("backup", folder, "--at", original.address)
    original.kill()
    node = start_cluster("restored", **ONE_NODE)[0]
    deltrie("restore", folder, "--at", node.address)
    return node


def resume(node, upstream):
    node.sql(f"ALTER SOURCE shop SET (connection = '{upstream.url}')")
    node.sql("ALTER SOURCE shop RESUME")


def test_no_window_closes_on_a_restored_sources_rows_until_it_has_caught_up(original, upstream, start_cluster, tmp_path):
    node = restored(original, start_cluster, tmp_path / "backup")
    upstream.sql("INSERT INTO parcels VALUES (2, 20, 1)")
    node.sql(EVENTS)
    eventually(lambda: node.sql("SELECT * FROM counts"))
    assert node.sql("SELECT * FROM totals_closed") == []
    resume(node, upstream)
    assert eventually(lambda: node.sql("SELECT total FROM totals_closed")) == [(30,)]


def test_events_wait_for_a_view_that_a_restore_has_left_out(original, upstream, start_cluster, tmp_path):
    upstream.sql("ALTER TABLE parcels DROP price")
    eventually(lambda: original.sql("SELECT 1 FROM pg_definitions WHERE kind = 'set aside'"))
    original.sql(EVENTS)
    eventually(lambda: original.sql("SELECT * FROM counts"))
    node = restored(original, start_cluster, tmp_path / "backup")
    for windows, clock in enumerate(["11:00", "12:00", "13:00"], 2):
        node.sql(f"INSERT INTO scans VALUES (3, '2024-05-01 {clock}Z')")
        eventually(lambda windows=windows: len(node.sql("SELECT * FROM counts")) == windows)
    resume(node, upstream)
    node.sql(totals_of("cost"))
    eventually(lambda: node.sql("SELECT count(*) FROM scans") == [(1,)], what="the events' expiry")
    assert node.sql("SELECT total FROM totals_closed") == [(1,)]
