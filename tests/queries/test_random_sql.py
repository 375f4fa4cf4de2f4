"""Random queries agree with PostgreSQL after every change, and what they once found stays fixed.

For more seeds than these, see `random_sql/__main__.py`.
"""

import itertools
import random
import time
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from harness import require
from random_sql import engines, scenario, slt
from random_sql.queries import Queries
from random_sql.shrink import shrink
from random_sql.structure import ONLY_ONCE
from random_sql.trial import Rig, difference
from random_sql.values import INT, TIMESTAMPTZ, Domain, quoted

FOUND = sorted(Path(slt.__file__).parent.glob("found/*.slt"))
SEEDS, QUERIES = range(12), 30


@pytest.fixture(scope="session")
def postgres():
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    with engines.postgres() as address:
        yield address


# It computes for minutes on a busy machine. An engine that hangs is caught by the limit on each answer.
@pytest.mark.timeout(900)
@pytest.mark.parametrize("seeds", [SEEDS[first::4] for first in range(4)], ids=str)
def test_random_queries_agree_with_postgresql_after_every_change(postgres, tmp_path, seeds):
    with closing(Rig(tmp_path, postgres)) as rig:
        for seed in seeds:
            whole = scenario.make(seed, QUERIES)
            for failure in rig.run(whole):
                print(failure.kind, failure.detail)
                pytest.fail(slt.write(postgres, *shrink(rig, whole, failure), f"Seed {seed}"), pytrace=False)
    assert rig.counts["queries"] > 0.8 * QUERIES * len(seeds)
    assert rig.counts["answers with rows"] > 0.3 * rig.counts["answers"]


def test_random_views_and_their_subscribers_outlast_renames_and_rewrites(postgres, tmp_path):
    with closing(Rig(tmp_path, postgres)) as rig:
        for seed in range(2):
            failures = rig.run(scenario.make(seed, QUERIES // 2).with_alter(seed))
            assert [(failure.kind, failure.detail) for failure in failures] == [], f"Seed {seed}"
    assert rig.counts["altered tables"] and rig.counts["times of subscriptions"]


def test_random_views_of_append_only_tables_equal_their_queries(postgres, tmp_path):
    with closing(Rig(tmp_path, postgres)) as rig:
        for seed in range(2):
            failures = rig.run(scenario.make(seed, QUERIES // 2).with_append_only())
            assert [(failure.kind, failure.detail) for failure in failures] == [], f"Seed {seed}"


@pytest.mark.parametrize("path", FOUND, ids=lambda path: path.stem)
def test_what_was_found_stays_fixed(cluster, path):
    with closing(engines.connect(cluster[0])) as db:
        slt.run(path.read_text(), db)


def test_transcendental_functions_differ_from_postgresql_only_in_their_last_bits(postgres, cluster):
    """The random queries compare them to nine places, which would hide an error in a very large or small result."""
    chance = random.Random(0)
    numbers = [chance.uniform(-1, 1) * 10.0 ** chance.randint(-12, 12) for _ in range(300)]
    rows = ", ".join(f"({index}, '{number!r}'::float8)" for index, number in enumerate(numbers))
    calls = "exp(greatest(-700, least(x, 700))), ln(abs(x)), log(abs(x)), x ^ 3, "
    calls += "atan(x), cos(x), asin(x / (1 + abs(x)))"
    query = f"SELECT {calls} FROM (VALUES {rows}) v (n, x) ORDER BY n"
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        got, wanted = ([float(cell) for row in db.must(query) for cell in row] for db in (ours, theirs))
    assert got == pytest.approx(wanted, rel=2**-50, abs=0)


def test_random_patterns_match_and_divide_a_text_as_in_postgresql(postgres, cluster):
    chance = random.Random(0)
    quantifiers = ["", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?", "{1,1}?"]

    def atom(depth):
        if depth and chance.random() < 0.4:
            return f"({chance.choice(['', '', '?:'])}{pattern(depth - 1)})"
        return chance.choice(["a", "a", "b", "é", ".", "[ab]"])

    def pattern(depth):
        branches = [range(chance.randint(1, 3)) for _ in range(chance.choice([1, 1, 2]))]
        return "|".join("".join(atom(depth) + chance.choice(quantifiers) for _ in branch) for branch in branches)

    def case():
        text = "".join(chance.choices("aaabbé", k=chance.randint(0, 7)))
        return f"('{text}', '{chance.choice(['', '', '^'])}{pattern(2)}{chance.choice(['', '', '$'])}')"

    rows = ", ".join(case() for _ in range(500))
    calls = r"regexp_replace(t, p, '<\&|\1|\2|\3>', 'g'), substring(t FROM p)"
    query = f"SELECT t, p, {calls} FROM (VALUES {rows}) v (t, p)"
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        assert not difference(ours.run(query), theirs.run(query))


def test_random_queries_of_now_agree_with_postgresql_while_their_rows_fall_due(postgres, cluster):
    """PostgreSQL is given each tick's time in the place of `now()`."""
    chance, began = random.Random(0), datetime.now(UTC)
    # Some rows fall due while the views are being built, and some afterwards, however long that takes.
    moments = [began + timedelta(milliseconds=int(100 * 1.25**step)) for step in range(26)]
    texts = [str(moment + timedelta(hours=hours)) for moment in moments for hours in (0, 0, -1, -48)]
    columns = [("i", Domain(INT, INT, ("1", "2", "3"))), ("tz", Domain(TIMESTAMPTZ, TIMESTAMPTZ, tuple(texts)))]
    table = scenario.Table("t", tuple(scenario.Column(name, domain, False) for name, domain in columns))
    rows = ", ".join(f"({chance.randint(1, 3)}, {quoted(text)})" for text in [None, *chance.sample(texts, 30)])
    candidates = (query for query in iter(Queries(chance, [table]).any, None) if not query.views())
    candidates = (query for query in candidates if not any(call in query.sql() for call in ONLY_ONCE))
    queries = itertools.islice((q for q in candidates if "now()" in q.sql() and len(q.sql()) < 500), 20)

    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        for db in (ours, theirs):
            db.must(*table.definitions(for_reference=db is theirs))
            db.must(f"INSERT INTO t VALUES {rows}")
        views = {f"v{n}": query for n, query in enumerate(queries) if not theirs.run(query.sql(True)).code}
        for name, query in views.items():
            ours.must(f"CREATE MATERIALIZED VIEW {name} AS {query.sql()}")
        for _ in range(10):
            ours.must("BEGIN ISOLATION LEVEL REPEATABLE READ")
            ((now,),) = ours.must("SELECT now()")
            for name, query in views.items():
                timed = (
                    query.sql(True).replace("now()", f"'{now}'::timestamptz").replace("current_date", f"'{now}'::date")
                )
                assert not difference(ours.run(f"SELECT * FROM {name}"), theirs.run(timed)), timed
            ours.must("COMMIT")
            time.sleep(0.3)
        ours.must(f"DROP MATERIALIZED VIEW {', '.join(views)}")
