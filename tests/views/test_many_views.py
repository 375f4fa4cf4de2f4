"""Views that each want a few values of one column are handed slices of a change, and are right all the same."""

import random

import psycopg
import pytest

SHAPES = [
    "SELECT region, count(*), sum(amount) FROM t WHERE shop = {n} GROUP BY 1",
    "SELECT id, amount FROM t WHERE amount > 50 AND {n} = shop",
    "SELECT id, amount FROM t WHERE shop IN ({n}, {n} + 20) AND is_open = true ORDER BY amount DESC, id LIMIT 3",
    "SELECT shop, max(amount) FROM t WHERE region = 'r{n}' GROUP BY 1",
    "SELECT a.id, b.id AS other FROM t a JOIN t b ON a.amount = b.id WHERE a.shop = {n}",
]


def some_rows(draw, ids):
    def maybe(value):
        return None if draw.random() < 0.1 else value

    def row(id):
        shop = int(30 * draw.random() ** 3)
        return id, maybe(shop), maybe(f"r{draw.randrange(12)}"), maybe(draw.randrange(100)), draw.random() < 0.7

    return [row(id) for id in ids]


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
def test_sliced_views_equal_their_queries_through_large_and_small_changes(db, key):
    draw = random.Random(1)
    db.execute(f"CREATE TABLE t (id INT {key}, shop INT, region TEXT, amount INT, is_open BOOLEAN)")
    views = {f"v{shape}_{n}": query.format(n=n) for shape, query in enumerate(SHAPES) for n in range(10)}
    db.execute("; ".join(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in views.items()))
    for first, count in [(0, 1), (1, 5000), (6000, 3)]:
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            for row in some_rows(draw, range(first, first + count)):
                copy.write_row(row)
        db.execute("UPDATE t SET shop = shop + 1 WHERE id % 7 = 0; DELETE FROM t WHERE id % 11 = 3")
        for name, query in views.items():
            assert sorted(db.execute(f"TABLE {name}"), key=repr) == sorted(db.execute(query), key=repr), name


def test_a_row_fails_only_the_view_that_wants_it_and_its_retraction_mends_that_though_it_came_before_the_views(db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, shop INT, amount INT)")
    for n in range(10):
        db.execute(f"CREATE MATERIALIZED VIEW v{n} AS SELECT id FROM t WHERE 10 / amount > 1 AND shop = {n}")
        if n == 3:
            db.execute("INSERT INTO t VALUES (1, 3, 0), (2, NULL, 0), (3, 4, 2)")
    with pytest.raises(psycopg.errors.DivisionByZero):
        db.execute("TABLE v3")
    assert db.execute("TABLE v4").fetchall() == [(3,)]
    db.execute("UPDATE t SET amount = 1 WHERE id = 1")
    assert db.execute("TABLE v3").fetchall() == [(1,)]


def test_explain_analyze_of_a_view_says_what_each_step_has_cost(db):
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, g INT); CREATE TABLE names (g INT PRIMARY KEY, name TEXT)")
    db.execute("""CREATE MATERIALIZED VIEW v AS
        SELECT name, count(*) FROM t JOIN names USING (g) WHERE md5(id::text) > '0' GROUP BY 1""")
    db.execute("INSERT INTO names VALUES (0, 'even'), (1, 'odd')")
    db.execute("INSERT INTO t SELECT n, n % 2 FROM generate_series(1, 20000) n")
    assert db.execute("SELECT sum(count) FROM v").fetchall() == [(20000,)]
    for words in ["ANALYZE VIEW", "(ANALYZE) MATERIALIZED VIEW"]:
        lines = [line.strip() for (line,) in db.execute(f"EXPLAIN {words} v", prepare=True)]
        costs = [line for line in lines if " s of CPU (" in line]
        assert any(line.startswith("join") for line in costs) and any("counts and sums" in line for line in costs)
        shares = [int(line.split(" s of CPU (")[1].split("%")[0]) for line in costs]
        assert abs(sum(shares) - 100) <= len(shares)
        assert lines[-1].startswith("Costliest: ")
    with pytest.raises(psycopg.errors.UndefinedTable):
        db.execute("EXPLAIN ANALYZE VIEW nothing")
