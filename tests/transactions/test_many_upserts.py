"""An `INSERT ... ON CONFLICT` of several rows goes by columns, and does what PostgreSQL does a row at a time."""

import random
from contextlib import closing

import pytest
from psycopg import errors
from random_sql import engines
from random_sql.trial import difference
from random_sql.values import quoted

TABLE = """
    CREATE TABLE t (a INT, b {key}, n INT NOT NULL DEFAULT 3 CHECK (n < 900), s VARCHAR(12), d DECIMAL(8, 2),
                    seen TIMESTAMPTZ, twice INT GENERATED ALWAYS AS (2 * n) STORED, PRIMARY KEY (a, b))
"""
CLAUSES = [
    "DO NOTHING",
    "(a, b) DO UPDATE SET n = excluded.n, s = excluded.s",
    "(a, b) DO UPDATE SET n = t.n + excluded.n, seen = now()",
    "(b, a) DO UPDATE SET s = coalesce(t.s, '') || excluded.n, d = t.n / 7.0 WHERE t.n < excluded.n",
    "(a, b) DO UPDATE SET d = 1 / (t.n - excluded.n) WHERE t.s IS DISTINCT FROM excluded.s",
    "(a, b) DO UPDATE SET a = excluded.a, n = DEFAULT, s = NULL",
    # These two are left to a plan.
    "(a, b) DO UPDATE SET n = (SELECT count(*) FROM other)",
    "(a, b) DO UPDATE SET a = t.a + 100000 * excluded.n",
]
RETURNED = ["", " RETURNING a, b, n, s, d, twice", " RETURNING t.n + 1, upper(s), seen = now()"]


@pytest.mark.parametrize("key", ["TEXT", "NUMERIC"])
def test_random_upserts_change_and_return_what_postgresql_does(cluster, postgres, key):
    chance, codes = random.Random(key), set()
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        theirs.must("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        for db in (ours, theirs):
            db.must(TABLE.format(key=key) + "; CREATE TABLE other (n INT)")
        for _ in range(40):
            level = chance.choice([None, None, "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
            statements = [(f"BEGIN ISOLATION LEVEL {level}", ())] * bool(level)
            for _ in range(3 if level else 1):
                clause = chance.choice(CLAUSES)
                keys = chance.sample(range(400), chance.choice([2, 9, 300]))
                keys += keys[:1] * (chance.random() < 0.2 and clause in CLAUSES[:6])
                rows = [
                    (
                        str(it // 4),
                        f"{it % 4}{chance.choice(['', '.0']) * (key == 'NUMERIC')}",
                        str(chance.randint(1, 300)),
                        chance.choice([None, "it's", "),("]),
                    )
                    for it in keys
                ]
                parameters = [(0, cell) for row in rows for cell in row] if chance.random() < 0.4 else ()
                places = [[f"${4 * at + n}" for n in range(1, 5)] for at in range(len(rows))]
                cells = places if parameters else [map(quoted, row) for row in rows]
                values = ", ".join(f"({', '.join(row)})" for row in cells)
                text = f"INSERT INTO t (a, b, n, s) VALUES {values} ON CONFLICT {clause}{chance.choice(RETURNED)}"
                statements.append((text, parameters))
            statements += [("COMMIT", ())] * bool(level)
            for statement in [
                *statements,
                ("SELECT a, b::TEXT, n, s, d, seen IS NULL, twice FROM t ORDER BY a, t.b", ()),
            ]:
                got, wanted = ours.run(*statement), theirs.run(*statement)
                # Of two faults in one statement, either may be found first.
                if not (got.code and wanted.code and {got.code, wanted.code} <= {"21000", "22001", "22012", "23514"}):
                    assert not difference(got, wanted, ordered=True), statement[0][-200:]
                codes.add((got.code, wanted.code))
    assert {(None, None), ("21000", "21000")} <= codes


def test_a_long_upsert_counts_its_rows_and_fails_whole_for_a_key_at_both_its_ends(db):
    db.execute("CREATE TABLE t (id BIGSERIAL PRIMARY KEY, n INT NOT NULL); INSERT INTO t VALUES (5, 0), (6, 9)")
    insert = "INSERT INTO t VALUES " + ", ".join(f"({id}, 1)" for id in range(200_000))
    update = "ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE t.n < excluded.n"
    with pytest.raises(errors.CardinalityViolation, match="a second time"):
        db.execute(f"{insert}, (0, 2) {update}")
    assert db.execute(f"{insert} {update}").rowcount == 199_999
    assert db.execute(f"{insert}, (-1, 4), (-1, 5) ON CONFLICT DO NOTHING RETURNING *").fetchall() == [(-1, 4)]
    assert db.execute("SELECT count(*), sum(n) FROM t").fetchall() == [(200_001, 200_012)]
    assert db.execute("INSERT INTO t (n) VALUES (7), (7) ON CONFLICT DO NOTHING").rowcount == 0


@pytest.mark.parametrize(
    "clause", ["DO NOTHING", "(id) DO UPDATE SET n = t.n + 1", "(id) DO UPDATE SET n = (SELECT count(*) FROM t) WHERE false"]
)
def test_a_proposed_row_must_keep_the_constraints_even_if_it_is_left_out(cluster, postgres, clause):
    table = """CREATE DOMAIN grams AS INT CHECK (VALUE > 0);
        CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL CHECK (n < 9), s VARCHAR(2), g grams,
                        twice INT GENERATED ALWAYS AS (2 * n) STORED CHECK (twice <> 8));
        CREATE TABLE other (id INT, n INT); INSERT INTO other VALUES (1, 1), (7, NULL), (8, 99);
        INSERT INTO t VALUES (1, 1, 'a', 1), (2, 2, 'b', 2)"""
    rows = ["1, NULL, 'a', 1", "1, 9, 'a', 1", "1, 1, 'abc', 1", "1, 1, 'a', 0", "1, 4, 'a', 1", "1, 1, 'éé', NULL"]
    shapes = ["VALUES ({})", "VALUES (2, 2, 'b', 2), ({})", "SELECT {} FROM other WHERE id = 1"]
    sources = [shape.format(row) for row in rows for shape in shapes]
    sources += ["(id) VALUES (1)", "(id, n) SELECT o.id, o.n FROM other o JOIN t USING (id)", "SELECT 1, 99 WHERE false"]
    codes = set()
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        theirs.must("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
        for db in (ours, theirs):
            db.must(table)
        for source in sources:
            insert = f"INSERT INTO t {source} ON CONFLICT {clause}"
            for statement in [insert, "BEGIN", f"{insert} RETURNING id", "COMMIT", "SELECT * FROM t ORDER BY id"]:
                got, wanted = ours.run(statement), theirs.run(statement)
                assert got.code == wanted.code and not difference(got, wanted, ordered=True), (insert, statement)
                codes.add(got.code)
    assert codes == {None, "22001", "23502", "23514"}
