"""Expressions whose answers must not depend on how they are computed: as constants, in views, or over many rows."""

import json
from datetime import timedelta

import psycopg
import pytest


def rows(db, query):
    return sorted(db.execute(query).fetchall(), key=repr)


def in_view_and_query(db, query):
    db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW v AS {query}")
    answer = rows(db, query)
    assert rows(db, "SELECT * FROM v") == answer
    return answer


def test_a_citext_meets_a_text_constant_as_it_does_a_text_column(db):
    db.execute("CREATE TABLE t (name CITEXT PRIMARY KEY, typed TEXT); INSERT INTO t VALUES ('Ada', 'ada')")
    for condition in ["name = 'ada'", "name IN ('ada', 'bo')", "name = 'ada'::citext", "name = 'Ada'::text"]:
        assert in_view_and_query(db, f"SELECT typed FROM t WHERE {condition}") == [("ada",)], condition
    for condition in ["name = typed", "name = lower('ADA')", "'ada'::text = name", "name >= 'ada'::text"]:
        assert in_view_and_query(db, f"SELECT typed FROM t WHERE {condition}") == [], condition
    for statement in [b"SELECT 1 FROM t WHERE name = $1", b"UPDATE t SET typed = 'x' WHERE name = $1"]:
        untyped, text = (db.pgconn.exec_params(statement, [b"ada"], [oid]).command_tuples for oid in (0, 25))
        assert (untyped, text) == (1, 0)


def test_a_mean_of_intervals_needs_no_room_for_their_sum(db):
    db.execute("CREATE TABLE t (sign INT, took INTERVAL); INSERT INTO t VALUES (0, NULL)")
    db.execute("""INSERT INTO t SELECT sign, sign * (INTERVAL '24000 hours' + n % 2 * INTERVAL '1 day')
        FROM generate_series(1, 200) n, (VALUES (-1), (1)) signs (sign)""")
    mean = timedelta(days=1000.5)
    assert in_view_and_query(db, "SELECT sign, avg(took) FROM t GROUP BY 1") == [(-1, -mean), (0, None), (1, mean)]
    assert rows(db, "SELECT DISTINCT avg(took) OVER () FROM t WHERE sign = 1") == [(mean,)]


LINES = "jsonb_array_elements(doc -> 'lines') AS line"


@pytest.mark.parametrize(
    "rest",
    [
        f", {LINES}",
        f", {LINES} WHERE (line ->> 'n')::int < (doc ->> 'count')::int",
        f" CROSS JOIN {LINES} JOIN skus ON sku = line ->> 'sku'",
        f", {LINES}, jsonb_array_elements(line -> 'tags') AS tag",
        f", {LINES} GROUP BY 1, 2",
        f" LEFT JOIN {LINES} ON true WHERE id = 1",
        f" LEFT JOIN {LINES} ON (line ->> 'n')::int < (doc ->> 'count')::int WHERE id = 1",
        f", {LINES} JOIN skus ON sku = line ->> 'sku'",
    ],
)
def test_a_view_flattens_a_large_document_as_its_query_does(db, rest):
    lines = [{"sku": f"SKU-{n}", "n": n, "tags": ["fragile"], "grams": 1000 + n} for n in range(1000)]
    orders = [{"customer": "Ada", "count": 1000, "lines": lines}, {"customer": "Bo", "count": "none", "lines": []}]
    db.execute("CREATE TABLE orders (id INT PRIMARY KEY, doc JSONB)")
    db.execute("CREATE TABLE skus AS SELECT 'SKU-' || n AS sku FROM generate_series(0, 999) n")
    db.execute("INSERT INTO orders VALUES (1, %s), (2, %s)", [json.dumps(order) for order in orders])
    found = in_view_and_query(db, f"SELECT doc ->> 'customer' AS customer, line ->> 'sku' AS sku FROM orders{rest}")
    assert sorted(found) == sorted(("Ada", line["sku"]) for line in lines)


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT id, line ->> 'n' AS n FROM orders LEFT JOIN {LINES} ON true",
        f"SELECT id, (SELECT sum((line ->> 'n')::int) FROM {LINES}), (SELECT count(*) FROM {LINES}) FROM orders",
        f"SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM {LINES} WHERE line ->> 'n' = '999')",
        f"SELECT id, n FROM orders, LATERAL (SELECT line ->> 'n' AS n FROM {LINES} ORDER BY 1 DESC LIMIT 2) last",
        f"SELECT id, n FROM orders, LATERAL (SELECT line ->> 'n' AS n FROM {LINES} UNION SELECT doc ->> 'by') texts",
        f"SELECT id, n FROM orders, LATERAL (SELECT count(*) || (doc ->> 'by') AS n FROM {LINES}) counted",
        f"SELECT id, n FROM orders, LATERAL (SELECT count(*) OVER () AS n FROM {LINES}) counted",
        "SELECT id, word FROM orders LEFT JOIN unnest(string_to_array(note, ' ')) AS word ON word <> 'w1'",
    ],
)
def test_a_views_subquery_takes_a_large_document_apart_as_postgresql_does(db, postgres, query):
    def order(id, count):
        doc = {"by": "Ada", "lines": [{"n": n, "note": "x" * 40} for n in range(count)]}
        return id, json.dumps(doc), " ".join(f"w{n}" for n in range(4 * count))

    with psycopg.connect(postgres) as reference:
        reference.execute("CREATE TEMPORARY TABLE orders (id INT, doc JSONB, note TEXT)")
        db.execute(f"CREATE TABLE orders (id INT, doc JSONB, note TEXT); CREATE MATERIALIZED VIEW v AS {query}")
        orders = [order(1, 1000), order(2, 1000), order(3, 3), order(3, 3), order(4, 0), (5, None, None)]
        changes = [("INSERT INTO orders VALUES (%s, %s, %s)", row) for row in orders]
        for change in [*changes, ("DELETE FROM orders WHERE id = %s", [1])]:
            db.execute(*change)
            reference.execute(*change)
            assert rows(db, "SELECT * FROM v") == rows(reference, query)


@pytest.mark.parametrize(
    ("frame", "counts"),
    [
        ("RANGE '1 day'::interval PRECEDING", [1, 2, 1]),
        ("RANGE BETWEEN '1 day'::interval PRECEDING AND '7 days'::interval FOLLOWING", [2, 3, 1]),
        ("ROWS BETWEEN CURRENT ROW AND '1'::bigint FOLLOWING", [2, 2, 1]),
    ],
)
def test_a_frames_offset_may_be_a_literal_with_a_cast(db, frame, counts):
    db.execute("CREATE TABLE t (day DATE); INSERT INTO t VALUES ('2031-05-01'), ('2031-05-02'), ('2031-05-09')")
    found = in_view_and_query(db, f"SELECT day, count(*) OVER (ORDER BY day {frame}) FROM t")
    assert [count for _, count in found] == counts
    db.execute("ALTER TABLE t RENAME day TO sent")
    [(printed,)] = rows(db, "SELECT pg_get_viewdef('v'::regclass)")
    assert rows(db, printed) == found
