"""Exact numbers keep every digit, and have the digits and the scales that PostgreSQL gives them."""

import random
from contextlib import closing
from decimal import Decimal

import psycopg
import pytest
from harness import Subscriber, read, rows_of
from random_sql import engines
from random_sql.trial import difference

LONG = "1234567890" * 8


@pytest.fixture
def both(cluster, postgres):
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        theirs.must("SET search_path = pg_temp")
        yield ours, theirs


def differences(both, queries):
    found = {query: difference(*(db.run(query) for db in both)) for query in queries}
    return [f"{query}: {how}" for query, how in found.items() if how]


def number(chance):
    whole, fraction = ("".join(chance.choices("0012345999", k=chance.choice([0, 1, 1, 2, 5, 19, 45]))) for _ in "wf")
    return f"{chance.choice(['', '', '-'])}{whole or 0}.{'0' * chance.choice([0, 0, 0, 3, 25])}{fraction}"


def test_random_operations_give_the_digits_of_postgresql(both):
    chance = random.Random(0)
    rows = ", ".join(f"({number(chance)}, {number(chance)}, {chance.randint(-6, 30)})" for _ in range(2000))
    for db in both:
        db.must(f"CREATE TABLE t (a NUMERIC, b NUMERIC, n INT); INSERT INTO t VALUES {rows}")
    size, divisor = "nullif(abs(a), 0)", "nullif(b, 0)"
    values = ["a + b", "a - b", "a * b", f"a / {divisor}", f"a % {divisor}", f"div(a, {divisor})", "-a", "abs(a)"]
    values += ["round(a)", "round(a, n)", "trunc(a, n)", "floor(a)", "ceil(a)", "sign(a)", "a < b", "a = trunc(a, n)"]
    values += ["scale(a)", "min_scale(a)", "trim_scale(a)", "a::float8::numeric", "a::numeric(100, 7)", "n / 7.0"]
    values += ["(a % 1000)::int", "(a % 1000)::decimal(9, 3)", "a::numeric(50, -2)", "width_bucket(a, -1, 100, 7)"]
    values += [f"sqrt({size})", f"ln({size})", f"log({size})", f"log(abs(b) + 1.01, {size})", "exp(a % 300)"]
    values += [f"power({size}, b % 3 + 0.00001)", "power(a % 9 + 10, n % 7)", "power(-1.001, n * 1000)"]
    values += ["trim_scale(greatest(a, b, n))", "coalesce(nullif(a, 0), 1.50)"]
    assert differences(both, [f"SELECT a, b, n, ({value})::text FROM t" for value in values]) == []


def test_decimals_lose_no_digit_in_any_operation(both):
    for db in both:
        db.must("CREATE TABLE t (price DECIMAL(10, 3), places INT, wei DECIMAL(38, 0), rate DECIMAL(38, 18))")
        db.must("INSERT INTO t VALUES (19.99, 2, 1, 1.000000000000000001), (1.005, 2, 9007199254740993, 3e-18)")
    values = ["floor(price * power(10.0, places))", "round(price * 10.0 ^ places)", "wei / 1e18", "rate * rate"]
    values += ["sqrt(wei * wei)", "price / 3e30", "exp(ln(price))", "2.0 ^ 64", f"wei + {LONG}", "1e30 * 1e30"]
    values += ["round(price, places)", "round(rate, 50)", "1e40 + 1 - 1e40", "1e40 % 7", "wei::numeric * 1e37"]
    values += ["1e-40 + places > places", "coalesce(wei::bigint, 1e40)", "1e40 + 1::float8", "least(1, 1e40)"]
    values += ["'0.1234567890123456789'::text::numeric", "1e-20::float8::numeric", "0.5" + "0" * 40]
    values += ["variance(wei)", "stddev(wei::bigint)", "var_pop(price)", "stddev_pop(rate)", "stddev(places)"]
    values += ["ln(price - price)", "sqrt(-price)", "log(1, price)", "0.0 ^ -1", "(-price) ^ 0.5", "wei / 0.0"]
    assert differences(both, [f"SELECT ({value})::text FROM t" for value in values]) == []


def test_views_take_equal_values_for_one_and_keep_their_scales_through_retractions(both):
    ours, theirs = both
    totals = "sum(x)::text AS s, avg(x)::text AS a, min(x), max(x), stddev(x)::text AS d, count(DISTINCT x) AS c"
    queries = [
        f"SELECT k, {totals}, sum(DISTINCT x), var_pop(DISTINCT trim_scale(x)) FROM t GROUP BY k",
        "SELECT x, count(*) FROM t GROUP BY x",
        "SELECT DISTINCT x FROM t",
        "SELECT a.x::text AS a, b.x::text AS b FROM t a JOIN t b ON a.x = b.x",
        "SELECT a.x::text FROM t a JOIN t b ON a.x = b.k",
        "SELECT x FROM t WHERE k = 1 EXCEPT ALL SELECT x FROM t WHERE k = 2",
        "SELECT x FROM t WHERE k = 1 INTERSECT ALL SELECT x FROM t WHERE k = 2",
        "SELECT x::text, rank() OVER (ORDER BY x), sum(x) OVER (PARTITION BY x)::text AS s FROM t",
        "SELECT x FROM t ORDER BY x DESC NULLS LAST LIMIT 3",
        "SELECT x::text FROM t WHERE x > (SELECT avg(x) FROM t WHERE x < 100)",
        "SELECT x::text FROM t WHERE x IN (1, 9.500, '10')",
    ]
    chance = random.Random(0)
    values = ["1", "1.0", "1.00", "-1.0", "9.5", "10", "0", "0.000", "1e-30", LONG, f"-0.{LONG}", "NULL"]
    for db in both:
        db.must("CREATE TABLE t (id INT, k INT, x NUMERIC)")
    for index, query in enumerate(queries):
        ours.must(f"CREATE MATERIALIZED VIEW v{index} AS {query}")
    for _ in range(12):
        rows = ", ".join(f"({chance.randrange(3)}, {chance.randrange(3)}, {chance.choice(values)})" for _ in range(6))
        change = f"DELETE FROM t WHERE id = {chance.randrange(3)}; INSERT INTO t VALUES {rows}"
        for db in both:
            db.must(change)
        assert differences(both, queries) == []
        for index, query in enumerate(queries):
            assert not difference(ours.run(f"SELECT * FROM v{index}"), theirs.run(query)), query
    once = ["count(*) OVER (ORDER BY x RANGE 0.5 PRECEDING)", "array_agg(DISTINCT x) = '{0, 1}'"]
    assert differences(both, [f"SELECT {value} FROM t WHERE x BETWEEN 0 AND 99" for value in once]) == []


def test_equal_values_are_one_key_and_others_are_two(db):
    db.execute("CREATE TABLE t (x NUMERIC PRIMARY KEY, y NUMERIC); CREATE INDEX by_y ON t (y)")
    db.execute("INSERT INTO t VALUES (1.50, 7.0), (1.000000000000000001, 1), (1.000000000000000002, 1)")
    for twice in ["INSERT INTO t VALUES (1.5)", "INSERT INTO t VALUES (2), (2.0)", "UPDATE t SET x = 1.500 WHERE y = 1"]:
        with pytest.raises(psycopg.errors.UniqueViolation):
            db.execute(twice)
    with pytest.raises(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO t VALUES (3)")
        db.execute("INSERT INTO t VALUES (3.0)")
    db.execute("INSERT INTO t VALUES (1.5, 0), (4, 0), (4.0, 0) ON CONFLICT DO NOTHING")
    db.execute("INSERT INTO t VALUES (1.5000, 0.25) ON CONFLICT (x) DO UPDATE SET y = t.y + excluded.y")
    db.execute("UPDATE t SET y = y + 1 WHERE x = 1.5")
    for test, way in [("x = 1.5", "t"), ("y = 8.250", "by_y")]:
        query = f"SELECT x::text, y::text FROM t WHERE {test}"
        assert db.execute(query).fetchall() == [("1.50", "8.25")]
        assert any("1 key" in line and way in line for (line,) in db.execute(f"EXPLAIN {query}"))
    assert db.execute("DELETE FROM t WHERE x IN (1.5, 4.00)").rowcount == 2
    assert db.execute("SELECT count(*) FROM t").fetchone() == (2,)


def test_a_declared_scale_rounds_and_pads_and_a_precision_refuses(db):
    db.execute("CREATE TABLE t (x NUMERIC(82, 2) DEFAULT 1)")
    returned = db.execute(f"INSERT INTO t VALUES ({LONG}.005), (DEFAULT) RETURNING x::text").fetchall()
    assert returned == [(f"{LONG}.01",), ("1.00",)]
    with db.cursor().copy("COPY t FROM STDIN") as rows:
        rows.write("-0.125\n")
    assert db.execute("SELECT min(x)::text FROM t").fetchone() == ("-0.13",)
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        db.execute("INSERT INTO t VALUES (1e80)")
    declared = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'x'"
    assert db.execute(declared).fetchall() == [("numeric(82,2)",)]


def test_a_result_past_the_limit_is_an_error_and_a_tiny_power_keeps_its_digits(db):
    for value in ["1e1000", "1e-1001", "1e999 * 10", "1e-600 * 1e-600", "exp(1e30)", "1.5 ^ 2000000000", "'1e999999999'"]:
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            db.execute(f"SELECT ({value})::numeric")
    assert db.execute("SELECT 10.0 ^ -30, 1e999 + 1e-1000 - 1e999").fetchone() == (Decimal("1e-30"), Decimal("1e-1000"))


def test_a_view_may_compare_the_time_with_a_numeric(db):
    db.execute("CREATE TABLE t (due NUMERIC); INSERT INTO t VALUES (1.5), (1e50), (-1e50), (NULL)")
    for name, bound in [("plain", "due"), ("divided", "due / 3"), ("constant", "1 / 3.0 AND due < 2")]:
        db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT due FROM t WHERE extract(epoch FROM now()) > {bound}")
        assert db.execute(f"SELECT count(*) FROM {name}").fetchone() == (2,)


def test_flight_gives_what_is_computed_from_decimals_as_numbers_and_a_numeric_as_text(cluster, db):
    db.execute("CREATE TABLE t (d DECIMAL(10, 2), n INT, x NUMERIC); INSERT INTO t VALUES (4, 3, 0.250)")
    query = "SELECT d / n AS ratio, round(n::numeric / 7, 2) AS share, sqrt(d) AS root, x, sqrt(x) AS exact FROM t"
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}; CREATE MATERIALIZED VIEW w AS SELECT * FROM v")
    row = (Decimal("1." + "3" * 16), Decimal("0.43"), 2.0, "0.250", "0.50000000000000000")
    for sql in [query, "SELECT * FROM v", "SELECT * FROM w"]:
        time, rows = read(cluster[0], sql)
        assert rows_of(rows) == [row]
        with Subscriber(cluster[0], sql) as subscriber:
            assert subscriber.through(time) == {row: 1}
