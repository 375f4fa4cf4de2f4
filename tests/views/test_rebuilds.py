"""A view that is slow to rebuild holds up only its own readers."""

import pytest
from harness import Subscriber

pytestmark = pytest.mark.slow

SCHEMA = r"""
    CREATE TABLE notes (id INT PRIMARY KEY, name TEXT, body TEXT);
    CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM notes;
    CREATE MATERIALIZED VIEW slow AS SELECT id, regexp_replace(body, '\w{0,20}' || name, '*') FROM notes"""
# Each row has a pattern of its own, which takes milliseconds to compile.
FILL = "INSERT INTO notes SELECT g, 'bob' || g, 'call bob' || g FROM generate_series({}, {}) g"


def test_a_restart_serves_tables_and_other_views_while_one_view_needs_minutes(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql(SCHEMA)
    cluster[0].sql(FILL.format(1, 300_000))
    cluster.restart_all()
    cluster[1].sql(FILL.format(0, 0))
    assert cluster[2].sql("SELECT * FROM quick") == [(300_001,)]
    cluster[0].sql("DROP MATERIALIZED VIEW slow")


def test_a_subscriber_resumes_on_a_view_that_is_rebuilt_beside_the_ticks(start_cluster):
    cluster = start_cluster(workers=1)
    cluster[0].sql(SCHEMA)
    cluster[0].sql(FILL.format(1, 3000))
    with Subscriber(cluster[2], "SELECT * FROM slow") as subscriber:
        assert len(subscriber.next()) == 3000
        held = subscriber.time
    cluster[2].kill()
    cluster[0].sql("DELETE FROM notes WHERE id <= 20")
    (now,) = cluster[0].sql("SELECT current_tick()")[0]
    with Subscriber(cluster[1], "SELECT * FROM slow", after=held) as subscriber:
        assert subscriber.through(now) == {(id, "call *"): -1 for id in range(1, 21)}
