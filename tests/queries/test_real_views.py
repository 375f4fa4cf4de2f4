"""What the views and dumps of real applications needed means what it does in PostgreSQL. `real_schemas.py` found it."""

import itertools
import random
from contextlib import closing

import psycopg
import pytest
from harness import require
from random_sql import engines
from random_sql.trial import difference
from random_sql.values import quoted


@pytest.fixture
def both(cluster):
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    with (
        engines.postgres() as address,
        closing(engines.connect(cluster[0])) as ours,
        closing(engines.Connection(address)) as theirs,
    ):
        yield ours, theirs


def differences(both, queries):
    found = {query: difference(*(db.run(query) for db in both)) for query in queries}
    return {query: how for query, how in found.items() if how}


def test_numbers_are_written_by_random_templates(both):
    chance = random.Random(0)

    def template():
        whole = "".join(chance.choices("999990,G ", k=chance.randrange(9)))
        fraction = chance.choice(".D") + "".join(chance.choices("990", k=chance.randint(1, 4)))
        return chance.choice(["", "FM", "fm$", '"No. "']) + whole + chance.choice(["", fraction]) + chance.choice(["", "%"])

    numbers = ["0", "0.5", "-0.5", "0.001", "-0.001", "2.5", "-12", "99.995", "100", "1234.5", "-123456.78", "12345678"]
    rows = ", ".join(f"({chance.choice(numbers)}, {quoted(template())})" for _ in range(900))
    queries = [f"SELECT n, t, to_char(n::{type}, t) FROM (VALUES {rows}) v (n, t)" for type in ("numeric", "int", "real", "float8")]
    assert list(differences(both, queries).values()) == []
    assert "RN in the template" in both[0].run("SELECT to_char(4, 'RN')").message


def test_texts_are_taken_apart_by_patterns(both):
    texts, patterns = ["", "a", ",a,,B, é,", "aab ab"], ["", ",", ",*", r"\s*", "(a)(x)?|(b)", "^", "$", "a*?b", "z"]
    calls = ["regexp_match(@)", "regexp_matches(@)", "regexp_matches(@, 'gi')", "regexp_split_to_array(@, 'i')"]
    calls += ["regexp_split_to_table(@)"]
    cases = itertools.product(calls, texts, patterns)
    assert differences(both, ["SELECT " + call.replace("@", f"'{text}', '{pattern}'") for call, text, pattern in cases]) == {}


def test_an_hstore_gives_the_value_of_a_key(both):
    both[1].must("CREATE EXTENSION hstore")
    stores = ["", "a=>1", ' b => 2 , "a" => "x, \\"y\\"" ', "a=>NULL", 'a=>"NULL"', "a=>1,a=>2", 'b=>"",a=>c\\ d']
    assert [both[0].run(f"SELECT '{malformed}'::hstore -> 'a'").code for malformed in ("a", "a=>")] == ["22P02"] * 2
    assert differences(both, [f"SELECT {quoted(store)}::hstore OPERATOR(public.->) 'a'::text" for store in stores]) == {}


def test_a_view_collects_rows_as_json_under_an_alias_that_other_systems_reserve(both):
    query = "SELECT array_to_json(array_agg(settings.* ORDER BY id))::text AS j FROM settings settings WHERE id > 0"
    for db in both:
        db.must("CREATE TABLE settings (id INT, name TEXT)")
        db.must(f"CREATE MATERIALIZED VIEW listing AS {query}")
        db.must("INSERT INTO settings VALUES (2, 'b'), (1, NULL), (0, 'none')")
        db.must("REFRESH MATERIALIZED VIEW listing")
    assert differences(both, [query, "SELECT * FROM listing"]) == {}


def test_a_whole_row_does_not_depend_on_how_its_subquery_made_its_columns(both):
    for db in both:
        db.must("CREATE TABLE l (x INT NOT NULL); INSERT INTO l VALUES (1)")
    padded = "(SELECT y, x FROM l LEFT JOIN (VALUES (2)) r (y) ON x = y) s"
    sources = [padded, f"(VALUES (1), (2)) o (z) LEFT JOIN {padded} ON x = z"]
    sources += ["((VALUES (2)) r (y) RIGHT JOIN l ON x = y) s"]
    sources += ["(SELECT x FROM unnest(ARRAY[1]) x) s", "unnest(ARRAY[1]) s (x)", "generate_series(1, 2) s (x)"]
    assert differences(both, [f"SELECT to_jsonb(s) FROM {source}" for source in sources]) == {}


def test_a_view_reads_the_setting_of_the_time_zone(both):
    query = """SELECT timezone((SELECT current_setting('TIMEZONE'::text)), at), "position"(at::text, '+') FROM visits"""
    query += " GROUP BY 2, timezone((SELECT current_setting('TIMEZONE'::text)), at)"
    for db in both:
        db.must("SET TIME ZONE 'Asia/Tokyo'")
        db.must("CREATE TABLE visits AS SELECT TIMESTAMPTZ '2024-03-01 20:00Z' AS at")
        db.must(f"CREATE MATERIALIZED VIEW kept AS {query}")
        db.must(f"CREATE VIEW plain AS {query}")
        db.must("SET TIME ZONE 'UTC'")
    assert differences(both, ["SELECT * FROM kept", "SELECT * FROM plain"]) == {}


def test_a_char_column_takes_padded_text(both, cluster):
    for db in both:
        db.must("CREATE TABLE codes (code CHAR(3) PRIMARY KEY, other CHAR(2) DEFAULT ' ')")
        db.must("INSERT INTO codes VALUES ('a  ', 'b    ')")
        assert not db.run("INSERT INTO codes VALUES ($1)", [(0, "c ")]).code
        assert not db.run("UPDATE codes SET other = $1 WHERE code = 'a'", [(25, "d ")]).code
    both[1].must("INSERT INTO codes VALUES ('e  ', 'f ')")
    cluster[0].psql(input="COPY codes FROM STDIN;\ne  \tf \n\\.\n")
    assert differences(both, ["SELECT code || '.', other || '.' FROM codes", "INSERT INTO codes VALUES ('e')"]) == {}


def test_a_generated_column_of_an_unknown_function_holds_what_it_is_given(db):
    warnings = []
    db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    db.execute("CREATE TABLE people (id INT, name TEXT, plain TEXT GENERATED ALWAYS AS (public.own(name)) STORED)")
    assert any('"plain" can\'t be computed' in warning for warning in warnings)
    with pytest.raises(psycopg.errors.UndefinedFunction, match="can't be computed"):
        db.execute("INSERT INTO people VALUES (1, 'é')")
    db.execute("INSERT INTO people VALUES (1, 'é', 'e')")
    db.execute("ALTER TABLE people ADD PRIMARY KEY (id)")
    with pytest.raises(psycopg.errors.UndefinedFunction, match="can't be computed"):
        db.execute("UPDATE people SET name = 'à'")
    db.execute("UPDATE people SET name = 'à', plain = 'a'")
    db.execute("UPDATE people SET id = 2")
    assert db.execute("SELECT * FROM people").fetchall() == [(2, "à", "a")]


def test_the_exclusion_of_a_frame_is_refused_by_name(cluster):
    with closing(engines.connect(cluster[0])) as db:
        for rows in ("CURRENT ROW", "GROUP", "TIES", "NO OTHERS"):
            answer = db.run(f"SELECT count(*) OVER (ROWS 1 PRECEDING EXCLUDE {rows})")
            assert (answer.code, answer.message) == ("0A000", "a frame's EXCLUDE is not supported")
