"""Restarts, builds and queries on a node whose rows exceed its memory: each succeeds, and within `--memory`."""

import pytest
from harness.memory import PARCELS, answer_within, load_parcels, peak_mib, restart

pytestmark = pytest.mark.timeout(900)


def test_a_node_that_restarts_after_a_large_load_stays_within_its_memory_and_serves(lone_node):
    node = lone_node(384, workers=4)
    node.sql(f"{PARCELS}; CREATE INDEX ON t (customer)")
    rows = load_parcels(node, 800, until_log_mib=600)
    restart(node)
    answer_within(node, "INSERT INTO t VALUES (-1, 1, 'one more')", 60)
    assert answer_within(node, "SELECT count(*) FROM t WHERE id >= 0", 15) == [(rows,)]
    assert answer_within(node, "SELECT count(*) FROM t WHERE customer = 7", 15) == [(len(range(7, rows, 40_000)),)]
    assert peak_mib(node) <= 384


def test_a_view_of_one_row_can_be_read_after_a_restart_that_follows_a_large_load(lone_node):
    node = lone_node(320, workers=4)
    node.sql(f"{PARCELS}; CREATE INDEX ON t (customer); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")
    rows = load_parcels(node, 500, until_log_mib=220)
    restart(node)
    assert answer_within(node, "SELECT * FROM total", 60) == [(rows,)]
    assert peak_mib(node) <= 320


def test_an_index_can_be_built_on_wide_rows_that_exceed_memory(lone_node):
    node = lone_node(320, workers=2)
    node.sql(PARCELS)
    load_parcels(node, 300)
    node.sql("CREATE INDEX ON t (customer)")
    assert node.sql("SELECT count(*) FROM t WHERE customer = 7") == [(15,)]
    assert peak_mib(node) <= 320


def test_a_window_view_that_grew_in_small_steps_can_be_read_after_a_restart(lone_node):
    node, rows = lone_node(320, workers=2), 0
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, grams INT)")
    node.sql("""CREATE MATERIALIZED VIEW smoothed AS
        SELECT id, sum(grams) OVER w AS total, min(grams) OVER w AS least, max(grams) OVER w AS most
        FROM t WINDOW w AS (ORDER BY id ROWS 2 PRECEDING)""")
    # How much is replayed depends on when the last checkpoint was.
    for _ in range(6):
        for _ in range(50):
            node.sql(f"INSERT INTO t SELECT i, i % 1000 FROM generate_series({rows}, {rows + 9_999}) i")
            node.sql("SELECT count(*) FROM smoothed WHERE id = 0")
            rows += 10_000
        restart(node)
        assert answer_within(node, "SELECT count(total) FROM smoothed", 20) == [(rows,)]
