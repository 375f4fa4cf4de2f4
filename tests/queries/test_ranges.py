"""Ranges and pages are read by the order of keys, and give what PostgreSQL does."""

import random
from contextlib import closing

import pytest
from random_sql import engines
from random_sql.trial import difference

ROWS = 3000
# Each is distinct for each `n`, and they come in different orders.
KEYS = {
    "BIGINT": "n * 7 - 9000",
    "TEXT": "repeat('é', n % 3 * 150) || n",
    "UUID": "md5(n::TEXT)::UUID",
    "TIMESTAMPTZ": "TIMESTAMPTZ '1969-12-20 00:00+00' + n * INTERVAL '17 minutes'",
    "DECIMAL(12, 2)": "(n - 1000) * 0.25",
    "NUMERIC": "(n - 1000) * 1.5",
}


def ranges_read(cluster):
    lines = cluster[0].http("/metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("deltrie_ranges_total"))


class Both:
    def __init__(self, ours, theirs):
        self.ours, self.theirs = ours, theirs

    def must(self, statement):
        self.ours.must(statement)
        self.theirs.must(statement.replace("MATERIALIZED ", ""))

    def agree(self, query, parameters=()):
        assert not difference(*(db.run(query, parameters) for db in (self.ours, self.theirs)), ordered=True), query

    def plan(self, query):
        return [line for (line,) in self.ours.must(f"EXPLAIN {query}")]


@pytest.fixture
def both(cluster, postgres):
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        theirs.must("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        yield Both(ours, theirs)


@pytest.mark.parametrize("key_type", KEYS)
def test_pages_and_ranges_of_a_primary_key_follow_its_writes(both, key_type):
    chance = random.Random(key_type)
    rows = f"SELECT {KEYS[key_type]}, n FROM generate_series({{}}, {{}}) n"
    both.must(f"CREATE TABLE t (id {key_type} PRIMARY KEY, n INT)")
    both.must(f"INSERT INTO t {rows.format(1, ROWS)}")
    ids = [id for (id,) in both.theirs.must("SELECT id::TEXT FROM t ORDER BY t.id")]
    writes = [
        "DELETE FROM t WHERE n % 3 = 0",
        "BEGIN",
        f"DELETE FROM t WHERE id < '{ids[200]}' OR id > '{ids[-40]}'",
        "UPDATE t SET n = -n WHERE n % 50 = 1",
        f"INSERT INTO t {rows.format(ROWS + 1, ROWS + 30)}",
        "COMMIT",
    ]
    for write in ["SELECT 1", *writes]:
        both.must(write)
        at = chance.choice([0, 150, chance.randrange(ROWS - 100)])
        low, high = ids[at], ids[at + 99]
        both.agree("SELECT * FROM t WHERE id > $1 ORDER BY id LIMIT 50", [(0, low)])
        both.agree("SELECT n * 2 FROM t WHERE id <= $1 AND n % 7 = 1 ORDER BY id DESC LIMIT 5 OFFSET 2", [(0, high)])
        both.agree(f"SELECT * FROM t WHERE id BETWEEN '{low}' AND '{high}' ORDER BY n")
        both.agree(f"SELECT count(*), sum(n) FROM t WHERE id >= '{low}' AND id < '{high}'")
        both.agree(f"SELECT * FROM t WHERE id > '{high}' AND id < '{low}'")
        both.agree("SELECT * FROM t WHERE n = 2999 ORDER BY id LIMIT 3")
        both.agree("SELECT * FROM t ORDER BY id DESC LIMIT 3")
        for extremes in ["min(id)", "max(id)", "min(id), max(id)", "max(id), count(*)"] * (key_type != "UUID"):
            both.agree(f"SELECT {extremes} FROM t")
            both.agree(f"SELECT {extremes} FROM t WHERE id > '{low}' AND n > 0")
    assert "First 50 row(s) by key in t" in both.plan(f"SELECT * FROM t WHERE id > '{ids[9]}' ORDER BY id LIMIT 50")


def test_indexes_of_several_columns_serve_prefixes_rows_ties_and_nulls(both, cluster):
    both.must("CREATE TABLE bag (a INT, b TEXT, c INT)")
    both.must("CREATE MATERIALIZED VIEW v AS SELECT a, c % 100 AS r, count(*) AS n FROM bag GROUP BY 1, 2")
    both.must("CREATE INDEX by_ab ON bag (a, b)")
    both.ours.must("CREATE INDEX by_n ON v (n)")
    rows = f"SELECT nullif(n % 41, 40), nullif(n % 13, 0)::TEXT, n % 2500 FROM generate_series(1, {ROWS}) n"
    plans = {
        "SELECT * FROM bag WHERE (a, b) > (7, '5') ORDER BY a, b, c LIMIT 40": "First 40 row(s) by key in by_ab",
        "SELECT a, b FROM bag WHERE (a, b) <= (7, '5') ORDER BY a DESC, b DESC LIMIT 9": "Last 9 row(s) by key in by_ab",
        "SELECT * FROM bag WHERE a = 3 AND b > '11' ORDER BY b, c LIMIT 10": "First 10 row(s) by key in by_ab",
        "SELECT * FROM bag WHERE a = 3 ORDER BY b DESC, c LIMIT 10": "Last 10 row(s) by key in by_ab",
        "SELECT * FROM bag WHERE a = 3 ORDER BY b NULLS FIRST, c LIMIT 10": "Range of keys in by_ab",
        "SELECT * FROM bag WHERE a > 5 ORDER BY a, b DESC, c LIMIT 100": "First 100 row(s) by key in by_ab",
        "SELECT * FROM bag ORDER BY a DESC, c, b LIMIT 100": "Last 100 row(s) by key in by_ab",
        "SELECT * FROM bag WHERE a < 1 OR a = 2 AND b < '2' ORDER BY c, a, b": "Range of keys in by_ab",
        "SELECT max(a) FROM bag": "Last 1 row(s) by key in by_ab",
        "SELECT min(b), max(b) FROM bag WHERE a = 9": "First and last row by key in by_ab",
        "SELECT * FROM v ORDER BY n DESC, a, r LIMIT 7": "Last 7 row(s) by key in by_n",
        "SELECT * FROM v WHERE a = 5 AND r >= 50 ORDER BY r LIMIT 7": "First 7 row(s) by key in v",
    }
    for write in [
        f"INSERT INTO bag {rows}",
        f"INSERT INTO bag {rows} WHERE n % 5 = 0",
        "DELETE FROM bag WHERE a IN (39, 7, 6) OR c % 3 = 0",
    ]:
        both.must(write)
        for query in plans:
            both.agree(query)
    before = ranges_read(cluster)
    for query, line in plans.items():
        assert line in both.plan(query), query
        assert any(line in it for it in both.plan(f"ANALYZE {query}") if "row(s) in" in it), query
    assert ranges_read(cluster) >= before + len(plans)


def test_a_large_table_is_ordered_when_it_is_paged_again_and_not_for_a_wide_range(start_cluster):
    cluster = start_cluster(nodes=1, flags=["--copies", 1])
    node, rows = cluster[0], 300_000
    node.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (retain = '10 minutes')")
    node.sql(f"INSERT INTO t SELECT n, -n FROM generate_series(1, {rows}) n")
    ((time,),) = node.sql("SELECT current_tick()")
    for _ in range(3):
        assert node.sql("SELECT count(*) FROM t WHERE id > 1000") == [(rows - 1000,)]
    assert ranges_read(cluster) == 0
    node.sql("DELETE FROM t WHERE id BETWEEN 20 AND 40")
    for after in range(0, 50, 5):
        page = f"SELECT id FROM t WHERE id > {after} ORDER BY id LIMIT 3"
        assert node.sql(page) == [(id,) for id in range(after + 1, 99) if not 20 <= id <= 40][:3]
        assert node.sql(f"{page} AS OF {time}") == [(after + 1,), (after + 2,), (after + 3,)]
    assert ranges_read(cluster) > 0
    assert node.sql("SELECT id FROM t WHERE n % 299000 = 0 ORDER BY id LIMIT 2") == [(299_000,)]


def test_an_index_that_stores_nothing_is_passed_over(db):
    db.execute("CREATE TABLE notes (id INT, body TEXT); CREATE INDEX ON notes (lower(body))")
    db.execute("INSERT INTO notes VALUES (2, 'b'), (1, 'a')")
    assert db.execute("SELECT * FROM notes WHERE id > 0 ORDER BY id LIMIT 1").fetchall() == [(1, "a")]
    assert len(db.execute("SELECT * FROM notes").fetchall()) == 2
