"""Types and values mean what they do in PostgreSQL, however they arrive and whatever else the query reads."""

import datetime
import random
from contextlib import closing
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from harness import Producer, expect_status, require
from random_sql import engines, spellings
from random_sql.trial import difference

TABLE = """CREATE TABLE t (id INT, level SMALLINT, big BIGINT, day DATE, at TIMESTAMP, term INTERVAL);
    INSERT INTO t VALUES (1, 32767, 9223372036854775807, '2020-02-29', '2020-02-29 12:00', '1 day'),
        (2, -32768, -9223372036854775808, '2020-03-01', '2020-03-01 00:00', '24 hours'),
        (3, NULL, NULL, NULL, NULL, NULL), (4, 0, 0, '2020-01-31', '2020-01-31 10:00', '1 day -1 second')"""
NOON = datetime.datetime(2020, 2, 29, 12)
IN_PARIS = datetime.datetime(2020, 2, 29, 13, tzinfo=datetime.timezone(datetime.timedelta(hours=1)))


@pytest.fixture(scope="module")
def postgres():
    require("PostgreSQL's server", bool(engines.postgres_programs()))
    with engines.postgres() as address:
        with closing(engines.Connection(address)) as db:
            db.must(TABLE)
        yield address


def differences(cluster, postgres, queries):
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        ours.must(TABLE)
        found = {query: difference(ours.run(query), theirs.run(query)) for query in queries}
    return [f"{query}: {how}" for query, how in found.items() if how]


def test_intervals_times_and_long_numbers_are_read_or_refused_as_postgresql_does(cluster, postgres):
    chance = random.Random(0)
    queries = [f"SELECT ({spellings.interval(chance)})::text" for _ in range(1000)]
    for type in ("date", "timestamp", "timestamptz"):
        queries += [f"SELECT '{spellings.moment(chance)}'::{type}" for _ in range(400)]
    for type in ("float8", "decimal(38, 30)", "bigint"):
        queries += [f"SELECT {spellings.number(chance)}::{type}" for _ in range(100)]
    assert differences(cluster, postgres, queries) == []


def test_types_are_resolved_as_postgresql_resolves_them(cluster, postgres):
    values = [
        "7 / nullif(2, 0.0) = 3.5",
        "5 / nullif(id, 0::float8)",
        "nullif(day, at)",
        "day IN ('2020-02-29 12:00', TIMESTAMP '2020-03-01')",
        "day = ANY (ARRAY['2020-02-29 12:00', TIMESTAMP '2020-03-01'])",
        "id IN ('1.5', 2.0)",
        "level IN ('100000', 0)",
        "'1.5' IN (1, 2.5)",
        "extract(second FROM term)",
        "to_date('-44-02-01', 'YYYY-MM-DD')",
        "'1e-400'::float8",
        "'1e-50'::numeric = 0",
        "(1.6e-19 * 1.6e-21)::float8",
        "(1 / 4e30)::float8",
        "date_trunc('minute', TIMESTAMPTZ '2024-11-03 05:30+00', 'America/New_York')",
        "to_timestamp(0.0000025::float8)",
        "make_timestamp(2020, 1, 1, 24, 1, 0)",
        "make_timestamp(2020, 1, 1, 1, 1, -0.4)",
    ]
    queries = [f"SELECT id, {value} FROM t" for value in values]
    queries += ["SELECT term FROM t INTERSECT SELECT INTERVAL '1440 minutes'", "SELECT * FROM unnest(NULL::int[])"]
    assert differences(cluster, postgres, queries) == []


def test_a_frame_has_the_rows_that_it_has_in_postgresql_even_at_the_ends_of_a_type(cluster, postgres):
    frames = [
        "big RANGE BETWEEN 3 PRECEDING AND 3 FOLLOWING",
        "level DESC RANGE BETWEEN 1 FOLLOWING AND 100000 FOLLOWING",
        "level NULLS FIRST RANGE 2 PRECEDING",
        "day RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '12 hours' PRECEDING",
        "day RANGE BETWEEN '1 hour' FOLLOWING AND '1 month' FOLLOWING",
        "at RANGE BETWEEN '1 month 1 day' PRECEDING AND '1 month' PRECEDING",
        "term RANGE BETWEEN '1 second' PRECEDING AND CURRENT ROW",
        "at RANGE INTERVAL '-1 day' PRECEDING",
        "id ROWS BETWEEN 3 FOLLOWING AND 1 FOLLOWING",
        "id ROWS BETWEEN 18446744073709551615 FOLLOWING AND 18446744073709551615 FOLLOWING",
        "id GROUPS BETWEEN CURRENT ROW AND 18446744073709551615 FOLLOWING",
        "id RANGE '2' PRECEDING",
        "id ROWS NULL PRECEDING",
    ]
    queries = [f"SELECT id, count(*) OVER (ORDER BY {frame}) FROM t" for frame in frames]
    assert differences(cluster, postgres, queries) == []


def test_a_query_means_the_same_beside_the_catalog_or_the_version(cluster, postgres):
    values = ["9223372036854775807 + 1", "2147483647 + 1", "1.5::int", "0.1 + 0.2", "substr('abc', 0, 2)", "1 / 0"]
    rests = [", version() = ''", ", current_user = ''", " FROM pg_namespace WHERE nspname = 'public'"]
    queries = [f"SELECT {value}{rest}" for value in values for rest in rests]
    for_tools = "FROM pg_namespace WHERE nspname = 'public' AND 'int4'::regtype IS NOT NULL"
    queries += [f"SELECT {value} {for_tools}" for value in ("9223372036854775807 + oid::int", "'1.5'::float8::int")]
    assert differences(cluster, postgres, queries) == []


def test_now_beside_the_version_is_the_time_of_its_transaction(db):
    with db.transaction():
        assert db.execute("SELECT now()").fetchone()[0] == db.execute("SELECT now(), version()").fetchone()[0]


@pytest.mark.parametrize("placeholder", ["%t", "%b"], ids=["text", "binary"])
def test_a_parameter_keeps_its_type_and_its_digits(db, postgres, placeholder):
    db.execute(TABLE)
    cases = [
        ("SELECT id FROM t WHERE at = ANY(%s)", [IN_PARIS]),
        ("SELECT id FROM t WHERE day = ANY(%s)", [NOON]),
        ("SELECT id FROM t WHERE id = ANY(%s)", [Decimal("1.0"), Decimal("2.5")]),
        ("SELECT id FROM t WHERE level = ANY(%s)", [0, 100_000]),
        ("SELECT max(x) FROM unnest(%s) x", [9, 10]),
        ("SELECT max(x) + 1 FROM unnest(%s::int[]) x", []),
        ("SELECT count(*) FROM unnest(%s::int[]) x", None),
        ("SELECT %s::float8", Decimal("1.2345678901234567e-30")),
        ("SELECT %s * 2", Decimal("1.5e-30")),
        ("SELECT count(*) OVER (ORDER BY id ROWS %s PRECEDING) FROM t ORDER BY id", 2),
    ]
    with psycopg.connect(postgres) as reference:
        for query, value in cases:
            ours, theirs = (each.execute(query.replace("%s", placeholder), [value]) for each in (db, reference))
            assert ours.fetchall() == theirs.fetchall(), query


def test_blanks_count_by_the_type_of_text_that_a_parameter_is_declared_to_be(cluster, postgres):
    rows = "(VALUES ('a'::char(3), 'a '::varchar, 'a '::text)) s (c, v, x)"
    tests = ["c = $1", "v = $1", "x = $1", "v = coalesce($1, c)", "nullif($1, c) IS NULL", "v IN ($1, 'b')", "$1 || '.'"]
    text, varchar, char = 25, 1043, 1042
    arrays = {text: 1009, varchar: 1015, char: 1014}
    query = f"SELECT {', '.join(tests)}, c = ANY ($2), v = ANY ($2) FROM {rows}"
    with closing(engines.connect(cluster[0])) as ours, closing(engines.Connection(postgres)) as theirs:
        for type, array in arrays.items():
            for value in ["a", "a "]:
                parameters = [(type, value), (array, f'{{"{value}"}}')]
                assert ours.run(query, parameters).rows == theirs.run(query, parameters).rows != [], parameters


def test_a_number_that_no_decimal_holds_is_stored_with_all_the_digits_that_fit(db):
    db.execute("CREATE TABLE t (f FLOAT8, d DECIMAL(38, 30))")
    db.execute(f"INSERT INTO t VALUES (6.62607015e-34, 0.{'6' * 50})")
    assert db.execute("SELECT * FROM t").fetchall() == [(6.62607015e-34, Decimal(f"0.{'6' * 29}7"))]
    assert db.execute(f"SELECT {'1' * 41}2 - {'1' * 42}").fetchone() == (1,)


def test_the_logarithm_of_a_whole_power_is_whole(cluster, postgres):
    pairs = ["10, 1000", "3, 243", "5, 125", "10, 0.001", "0.5, 8", "10, 999", "id + 1, 243", "7, 1", "2, NULL"]
    queries = [f"SELECT id, floor(log({pair}))::int, ceil(log({pair}))::int FROM t" for pair in pairs]
    assert differences(cluster, postgres, queries) == []


def test_fields_are_split_from_the_start_whichever_end_they_are_counted_from(cluster, postgres):
    cases = [("aaa", "aa"), ("a,,é,", ","), ("abc", ""), ("", ","), ("ababa", "aba")]
    fields = ["-4", "-2", "-1", "0", "1", "2", "5", "NULL", "id"]
    queries = [f"SELECT split_part('{text}', '{by}', {field}) FROM t" for text, by in cases for field in fields]
    assert differences(cluster, postgres, queries) == []


def test_a_value_at_a_buckets_edge_falls_where_postgresql_puts_it(cluster, postgres):
    values = ["g::float8 / 100", "g * 0.01::float8", "g * 0.01"]
    buckets = ["0, 1, 10", "0.1, 0.7, 6", "0, 0.3, 3", "0, 1, 100"]
    rows = "generate_series(0, 100) g"
    queries = [f"SELECT g, width_bucket({value}, {each}) FROM {rows}" for value in values for each in buckets]
    assert differences(cluster, postgres, queries) == []


def test_a_pattern_that_knows_lines_matches_within_them(cluster, postgres):
    patterns = ["(?m)^.*$", "(?m)b.c", "(?m)[^a]+", "(?im)B[^-x]C|^c", r"(?m)b\.?[.\s]c", "b.c", "(?:m)|b[^x]c"]
    queries = [rf"SELECT regexp_replace(E'ab\ncd\n', '{pattern}', '-', 'g')" for pattern in patterns]
    assert differences(cluster, postgres, queries) == []


def test_zero_is_no_character_and_no_base_of_a_logarithm(cluster, postgres):
    values = ["chr(0)", "chr(id - id)", "chr(65)", "chr(NULL)", "log(0, 5)", "log(id - id, 5)", "log(0, NULL)::int"]
    assert differences(cluster, postgres, [f"SELECT {value} FROM t" for value in values]) == []


def test_a_number_with_a_plus_is_no_position(db):
    assert db.execute("SELECT g FROM generate_series(1, 3) g ORDER BY +1, g DESC").fetchall() == [(3,), (2,), (1,)]


def test_an_empty_match_may_follow_a_longer_one(cluster, postgres):
    cases = [("abc", "b*"), ("abc", ".*"), ("éa", "é?"), ("", ""), ("a  ", " *$"), ("aa", "^a*"), ("añ", "")]
    values = ["regexp_replace('{}', '{}', '-', 'g')", "regexp_count('{}', '{}')"]
    assert differences(cluster, postgres, [f"SELECT {value.format(*case)}" for case in cases for value in values]) == []


def test_the_last_flag_decides_whether_case_matters(cluster, postgres):
    queries = [f"SELECT regexp_replace('Aa', 'a', '-', '{flags}')" for flags in ("ic", "ci", "igc")]
    assert differences(cluster, postgres, queries) == []


def test_equal_values_are_never_two_keys(db):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        db.execute("CREATE TABLE plans (name TEXT, term INTERVAL, PRIMARY KEY (name, term))")
    db.execute("CREATE TABLE points (x FLOAT8 PRIMARY KEY) WITH (on_conflict = 'replace')")
    db.execute("INSERT INTO points VALUES (0), ('NaN')")
    with db.transaction():
        with db.cursor().copy("COPY points FROM STDIN (FORMAT BINARY)") as rows:
            rows.set_types(["float8"])
            rows.write_row([-0.0])
            rows.write_row([-float("nan")])
        assert db.execute("SELECT x::text FROM points ORDER BY points.x").fetchall() == [("0",), ("NaN",)]


def test_whatever_is_stored_reads_back_from_its_text_and_the_rest_is_refused(cluster, db):
    low, high, nanos = -(2**31), 2**31 - 1, 2**63 // 1000 * 1000
    intervals = [(low, high, -nanos), (high, low, nanos), (-1, 3, 0), (0, -1, 1000), (-13, 0, -1000)]
    cases = [
        ("DATE", pa.date32(), [high, high - 1, low, low + 10_958, -719_163, -719_162], low + 1),
        ("TIMESTAMP", pa.timestamp("us"), [2**63 - 1, 2**63 - 2, -(2**63), -(2**63) + 10**15, -1], 1 - 2**63),
        ("TIMESTAMPTZ", pa.timestamp("us", "UTC"), [2**63 - 1, 2**63 - 2, -(2**63), -(2**63) + 10**15, -1], 1 - 2**63),
        ("INTERVAL", pa.month_day_nano_interval(), intervals, (0, 0, 1)),
    ]
    for type, arrow_type, stored, refused in cases:
        db.execute(f"CREATE TABLE of_{type} (x {type})")
        with Producer(cluster[0], f"of_{type}".lower()) as producer:
            producer.write(1, pa.record_batch({"x": pa.array(stored, arrow_type)}))
            with expect_status("INVALID_ARGUMENT"):
                producer.write(2, pa.record_batch({"x": pa.array([refused], arrow_type)}))
        same = f"x::text::{type} = x AND x::text::{type}::text = x::text"
        assert db.execute(f"SELECT count(*) FROM of_{type} WHERE {same}").fetchone() == (len(stored),)
