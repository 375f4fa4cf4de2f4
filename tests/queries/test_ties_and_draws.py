"""Where a query leaves a choice, all its parts make the same one, and `random()` is drawn as often as in PostgreSQL."""

import pytest

# Each as the lesser value, then the greater. Their texts sort the other way.
PAIRS = {
    "NUMERIC": ("9.50", "10.25"),
    "INTERVAL": ("1 mon", "40 days"),
    "INET": ("9.0.0.1", "10.0.0.1"),
    "CITEXT": ("a", "B"),
    "JSONB": ("9", "10"),
    "INT[]": ("{9}", "{10}"),
}


@pytest.mark.parametrize("type", PAIRS)
def test_an_as_of_join_takes_the_least_of_tied_rows(db, type):
    least, other = PAIRS[type]
    query = "SELECT s.id, p.price FROM sales s ASOF JOIN prices p ON s.item = p.item AND s.sold >= p.since"
    db.execute(f"""CREATE TABLE sales (id INT PRIMARY KEY, item INT, sold INT);
        CREATE TABLE prices (item INT, since INT, price {type});
        INSERT INTO sales VALUES (1, 1, 9); INSERT INTO prices VALUES (1, 1, '{least}'), (1, 1, '{other}')""")
    # Until its commit, a transaction computes the view.
    with db.transaction():
        db.execute(f"CREATE MATERIALIZED VIEW priced AS {query}")
        assert db.execute(f"SELECT price = '{least}' FROM priced").fetchall() == [(True,)]
    for relation in f"({query}) query", "priced":
        assert db.execute(f"SELECT price = '{least}' FROM {relation}").fetchall() == [(True,)], relation


@pytest.mark.parametrize(
    "best",
    [
        "SELECT id FROM drivers ORDER BY score LIMIT 5",
        "SELECT id FROM drivers ORDER BY random() LIMIT 5",
        "SELECT id FROM drivers LIMIT 5",
        "SELECT DISTINCT ON (id % 5) id FROM drivers",
        "SELECT id FROM (SELECT id, row_number() OVER (ORDER BY random()) FROM drivers) d WHERE row_number <= 5",
    ],
)
def test_every_level_of_a_recursion_sees_the_same_rows_of_a_with_query(db, best):
    db.execute("CREATE TABLE drivers (id INT PRIMARY KEY, score INT)")
    db.execute("INSERT INTO drivers SELECT n, 1 FROM generate_series(1, 300) n")
    query = f"""WITH RECURSIVE best AS ({best}),
        rota (day, id) AS (SELECT 0, 0 UNION SELECT day + 1, best.id FROM rota, best WHERE day < 40)
        SELECT count(DISTINCT id) FROM rota WHERE day > 0"""
    assert db.execute(query).fetchall() == [(5,)]


@pytest.mark.parametrize(
    "step",
    [
        "SELECT 1 + floor(random() * 6)::int FROM throws",
        "SELECT die.up FROM throws, LATERAL (SELECT 1 + floor(random() * 6)::int AS up) die",
    ],
)
def test_a_recursion_that_is_read_twice_draws_anew_at_each_level(db, step):
    db.execute("SET statement_timeout = '30s'")
    query = f"""WITH RECURSIVE throws (face) AS (SELECT 0 UNION ALL {step} WHERE face <> 6)
        SELECT max(face), count(*) = (SELECT count(*) FROM throws) FROM throws"""
    for _ in range(15):
        assert db.execute(query).fetchall() == [(6, True)]


def test_a_random_walk_that_is_read_twice_is_random(db):
    db.execute("CREATE TABLE lanes AS SELECT src, dst FROM generate_series(1, 6) src, generate_series(1, 6) dst")
    walk = """WITH RECURSIVE walk (step, src, dst) AS (SELECT 0, 0, 1 UNION ALL
        SELECT step + 1, walk.dst, (SELECT dst FROM lanes WHERE src = walk.dst ORDER BY random() LIMIT 1) FROM walk WHERE step < 60)
        SELECT count(DISTINCT 10 * src + dst) FROM walk WHERE step > (SELECT min(step) FROM walk)"""
    # With one successor for each place, it would take six lanes at most.
    assert db.execute(walk).fetchone()[0] > 6


def test_a_recursive_views_subquery_on_an_equality_may_compute(db):
    db.execute("CREATE TABLE parts (whole INT, qty INT); INSERT INTO parts VALUES (1, 2), (1, 3), (10, 7)")
    db.execute("""CREATE MATERIALIZED VIEW doubled AS WITH RECURSIVE r (n) AS (
        SELECT 1 UNION SELECT (SELECT sum(qty * 2)::int FROM parts WHERE whole = n) FROM r) SELECT sum(n) FROM r""")
    assert db.execute("TABLE doubled").fetchall() == [(1 + 10 + 14,)]
    db.execute("INSERT INTO parts VALUES (14, 50)")
    assert db.execute("TABLE doubled").fetchall() == [(1 + 10 + 14 + 100,)]
