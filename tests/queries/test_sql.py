"""What only a real cluster shows of SQL: time that passes by itself, writers that race, and views that are rebuilt."""

import datetime
from concurrent.futures import ThreadPoolExecutor

from harness import Subscriber, eventually


def test_a_parcel_becomes_late_and_then_leaves_its_window_with_no_new_input(cluster, db):
    db.execute(
        """CREATE TABLE parcels (id INTEGER PRIMARY KEY, due TIMESTAMPTZ);
           CREATE MATERIALIZED VIEW recent AS SELECT id, due < now() AS late FROM parcels
               WHERE due > now() - INTERVAL '1500 milliseconds'"""
    )
    with Subscriber(cluster[1], "SELECT * FROM recent") as recent:
        (due,) = db.execute("INSERT INTO parcels VALUES (1, now() + INTERVAL '1 second') RETURNING due").fetchone()
        due_ms, (written,) = round(due.timestamp() * 1000), db.execute("SELECT current_tick()").fetchone()
        recent.through(written)
        while recent.time < due_ms + 1500:
            assert recent.contents == {(1, recent.time > due_ms): 1}
            recent.next()
        assert not recent.contents


def test_concurrent_upserts_of_a_new_key_all_count(cluster, db):
    db.execute("CREATE TABLE counters (name TEXT PRIMARY KEY, n INTEGER)")
    upsert = "INSERT INTO counters VALUES (%s, 1) ON CONFLICT (name) DO UPDATE SET n = counters.n + 1 RETURNING n"
    with ThreadPoolExecutor(10) as threads:
        answers = threads.map(lambda writer: cluster[writer % 3].sql(upsert, ["visits"]), range(10))
    assert sorted(n for [(n,)] in answers) == [*range(1, 11)]
    assert db.execute("DELETE FROM counters RETURNING *").statusmessage == "DELETE 1"


def test_views_of_every_kind_of_state_equal_their_queries_after_a_node_is_lost(start_cluster):
    cluster = start_cluster()
    queries = [
        "SELECT g, count(*) FILTER (WHERE at < now()) FROM t WHERE at > now() - INTERVAL '1 month' GROUP BY g",
        "SELECT g, min(v), max(v), count(DISTINCT v % 9), string_agg(v::text, ',' ORDER BY v) FROM t GROUP BY ROLLUP (g)",
        "SELECT v FROM t WHERE v > (SELECT avg(v) FROM t)",
        "SELECT a.v, b.v AS near FROM t a FULL JOIN t b ON a.g = b.v AND b.g = 1",
        "SELECT * FROM (SELECT v, rank() OVER (PARTITION BY g ORDER BY v DESC) FROM t) r WHERE rank <= 3",
        "SELECT a.v, count(*) FROM t a JOIN t b ON b.v BETWEEN a.v - 2 AND a.v GROUP BY 1 EXCEPT ALL SELECT v, g FROM t",
    ]
    cluster[0].sql("CREATE TABLE t (g INTEGER, v INTEGER, at TIMESTAMPTZ) WITH (retain = '1 minute')")
    for number, query in enumerate(queries):
        cluster[0].sql(f"CREATE MATERIALIZED VIEW v{number} WITH (retain = '1 minute') AS {query}")
    rows = "SELECT n %% 7, n, now() + (n - 200) * %s FROM generate_series(1, 1000) n"
    cluster[0].sql(f"INSERT INTO t {rows}", [datetime.timedelta(milliseconds=20)])
    cluster[2].kill()
    eventually(lambda: cluster[0].sql("DELETE FROM t WHERE v % 5 = 0") or True)
    [(time,)] = cluster[0].sql("SELECT current_tick()")
    for number, query in enumerate(queries):
        view, expected = (cluster[1].sql(f"{rows} AS OF {time}") for rows in [f"SELECT * FROM v{number}", query])
        assert expected and sorted(view, key=repr) == sorted(expected, key=repr), query
