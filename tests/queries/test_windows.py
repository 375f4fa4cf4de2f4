"""Window functions, sessions and percentiles over large partitions equal DuckDB's, through changes and a node's failure."""

import duckdb

ROWS = "SELECT n, CASE WHEN n % 3 = 0 THEN n % 500 ELSE 0 END, n * 7919 % 1000 FROM generate_series(1, 30000) s (n)"
TIMED = "WITH timed AS (SELECT g, TIMESTAMP '2024-01-01' + n * INTERVAL '1 second' AS seen FROM t)"
VIEWS = [
    "SELECT n, lag(v, 2, -v) OVER w AS a, lead(v) OVER w AS b, rank() OVER w AS c FROM t WINDOW w AS (PARTITION BY g ORDER BY n)",
    "SELECT n, sum(v) OVER (ORDER BY n) AS a, max(v) OVER (ORDER BY n RANGE BETWEEN 9 PRECEDING AND 2 FOLLOWING) AS b FROM t",
    "SELECT n, sum(v) OVER (ORDER BY n DESC ROWS 6000 PRECEDING) AS a, ntile(7) OVER (PARTITION BY g ORDER BY n) AS b FROM t",
    "SELECT g, percentile_cont(0.5) WITHIN GROUP (ORDER BY v) AS a, percentile_disc(0.75) WITHIN GROUP (ORDER BY v) AS b FROM t GROUP BY g",
    f"{TIMED} SELECT DISTINCT g, window_start FROM SESSION(timed, seen, INTERVAL '2 seconds', g)",
]
STARTS = f"{TIMED} SELECT g, seen FROM timed QUALIFY coalesce(seen - lag(seen) OVER (PARTITION BY g ORDER BY seen) > INTERVAL '2 seconds', true)"
CHANGES = [
    "UPDATE t SET v = v + 1 WHERE n % 2999 = 0",
    "DELETE FROM t WHERE n BETWEEN 9000 AND 21000 OR n % 101 = 0",
    "INSERT INTO t VALUES (15000, 0, NULL), (30001, 0, 5), (0, 3, 5)",
]


def test_views_equal_duckdb_after_each_change_and_without_a_node(start_cluster):
    cluster = start_cluster()
    node, duck = cluster[0], duckdb.connect()
    for statement in ["CREATE TABLE t (n INT, g INT, v INT)", f"INSERT INTO t {ROWS}"]:
        node.sql(statement)
        duck.execute(statement)
    for number, query in enumerate(VIEWS):
        node.sql(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
    for step, change in enumerate(CHANGES):
        node.sql(change)
        duck.execute(change)
        if step == 1:
            cluster[1].kill()
        for number, query in enumerate([*VIEWS[:-1], STARTS]):
            assert sorted(node.sql(f"SELECT * FROM v{number}")) == sorted(duck.execute(query).fetchall()), query
