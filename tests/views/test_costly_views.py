"""A view that is slow, or that makes more than a node holds, costs only itself."""

import contextlib

import psycopg
import pytest
from harness import eventually
from harness.scales import MIB

LIMIT_MIB = 512
OTHER = "CREATE TABLE other (x INT)"


@pytest.fixture
def node(start_cluster):
    """One of two nodes, neither of which may have passed its limit or been evicted when the test ends."""
    cluster = start_cluster(nodes=2, workers=1, flags=["--memory", f"{LIMIT_MIB}MiB"])
    cluster[0].sql(OTHER)
    generation = cluster[0].status()["generation"]
    yield cluster[0]
    cluster[0].sql("INSERT INTO other VALUES (1)")
    print("peaks, MiB:", peaks := [node.peak_memory_bytes() // MIB for node in cluster.nodes])
    assert max(peaks) < LIMIT_MIB
    assert cluster[0].status()["generation"] == generation


def test_a_view_that_needs_minutes_for_one_write_does_not_hold_it_up_and_can_be_dropped(node):
    node.sql("CREATE TABLE notes (name TEXT, body TEXT)")
    node.sql(r"CREATE MATERIALIZED VIEW v AS SELECT regexp_replace(body, '\w{0,20}' || name, '*') FROM notes")
    node.sql("INSERT INTO notes SELECT 'bob' || g, 'call bob' || g FROM generate_series(1, 100000) g")
    node.sql("INSERT INTO other VALUES (1)")
    node.sql("DROP MATERIALIZED VIEW v")


def test_a_long_text_that_joins_to_many_rows_stays_within_memory(node):
    node.sql("CREATE TABLE products (id INT, about TEXT); CREATE TABLE orders (id INT, product INT)")
    node.sql("INSERT INTO orders SELECT g, 1 FROM generate_series(1, 4000) g")
    node.sql("""CREATE MATERIALIZED VIEW v AS
                SELECT o.id, left(p.about, 3) AS about FROM orders o JOIN products p ON p.id = o.product""")
    node.sql("INSERT INTO products VALUES (1, repeat('x', 250000))")
    assert node.sql("SELECT about, count(*) FROM v GROUP BY about") == [("xxx", 4000)]


def test_many_copies_of_a_huge_text_are_added_up_within_memory(node):
    node.sql("CREATE TABLE products (id INT, about TEXT); CREATE TABLE orders (id INT, product INT)")
    node.sql("INSERT INTO orders SELECT g, 0 FROM generate_series(1, 24) g")
    node.sql("""CREATE MATERIALIZED VIEW v AS
                SELECT about FROM orders o JOIN products p ON p.id = o.product AND p.id <> o.id""")
    node.sql("INSERT INTO products VALUES (0, repeat('x', 9000000))")
    assert node.sql("SELECT length(about), _diff FROM signed_rows('v')") == [(9_000_000, 24)]


def fails_for_memory(node):
    try:
        node.sql("SELECT count(*) FROM v")
    except psycopg.errors.OutOfMemory:
        return True


@pytest.mark.parametrize("short_rows", [0, 5000])
def test_a_view_whose_expression_makes_huge_texts_fails_within_memory(node, short_rows):
    node.sql("CREATE TABLE t (id INT, n INT); CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', n) FROM t")
    node.sql(f"INSERT INTO t SELECT g, 1 FROM generate_series(1, {short_rows}) g")
    node.sql("INSERT INTO t SELECT g, 10000000 FROM generate_series(1, 150) g")
    eventually(lambda: fails_for_memory(node))


def test_a_rank_over_a_group_too_large_for_a_node_fails_within_memory(node):
    node.sql("CREATE TABLE t (a BIGINT)")
    node.sql("CREATE MATERIALIZED VIEW v AS SELECT a, row_number() OVER (ORDER BY a) FROM t")
    for first in range(0, 8_000_000, 500_000):
        node.sql(f"INSERT INTO t SELECT * FROM generate_series({first}, {first + 499_999})")
    eventually(lambda: fails_for_memory(node))


def test_a_view_that_makes_huge_texts_stays_within_the_memory_limit(start_cluster):
    (node,) = start_cluster(nodes=1, workers=8, flags=["--copies", 1, "--memory", f"{LIMIT_MIB}MiB"]).nodes
    node.sql("CREATE TABLE t (a INT, s TEXT)")
    node.sql("INSERT INTO t SELECT g, repeat('ab ', 300000) || g FROM generate_series(1, 32) g")
    with contextlib.suppress(psycopg.errors.OutOfMemory):
        node.sql(f"CREATE MATERIALIZED VIEW v AS SELECT {'concat(s, ' * 100}s{')' * 100} FROM t")
    assert node.peak_memory_bytes() // MIB <= LIMIT_MIB
