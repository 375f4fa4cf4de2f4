"""Known issues in which some work holds up other work for long."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.known import KnownIssue, certain_known_issue


@pytest.mark.parametrize("change", ["", pytest.param("CREATE TABLE made (a INT)", marks=certain_known_issue)])
def test_small_writes_go_on_during_millions_of_upserts_in_a_transaction(lone_node, change):
    node, rows, has_written_meanwhile = lone_node(2048), 4_000_000, False
    node.sql("CREATE TABLE t (a INT PRIMARY KEY); CREATE TABLE other (x INT)")
    with ThreadPoolExecutor() as pool:
        large = pool.submit(node.sql, f"INSERT INTO t SELECT g FROM generate_series(1, {rows}) g; {change}")
        while not large.done():
            node.sql("INSERT INTO other VALUES (1)")
            has_written_meanwhile |= rows // 10 < node.status()["nodes"][0]["acknowledged_updates"] < rows
        large.result()
    assert node.sql("SELECT count(*) FROM t") == [(rows,)]
    if not has_written_meanwhile:
        raise KnownIssue("all the rows went into one tick")
