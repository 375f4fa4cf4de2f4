//! Values that once came out wrong: those of tables of several batches, and those of single functions.

use std::sync::Arc;

use arrow::array::{ArrayRef, DurationNanosecondArray, RecordBatch, StringArray};

use crate::answers::check;
use crate::engine::Engine;

#[test]
fn tables_of_several_batches_equal_postgresql() {
    let tables = "CREATE TABLE orders (id INT PRIMARY KEY, customer INT, amount INT);
                  CREATE TABLE customers (id INT PRIMARY KEY, spent INT)";
    let rows = "INSERT INTO orders SELECT g, g % 10, 1 FROM generate_series(1, 20000) g;
                INSERT INTO customers SELECT g, g * 100 FROM generate_series(0, 9) g";
    check("batches", &[tables, rows].map(str::to_owned));
}

#[test]
fn times_numbers_and_matches_at_their_edges_equal_postgresql() {
    let table = "CREATE TABLE t (at TIMESTAMPTZ, day TEXT, took INTERVAL, n INT, x FLOAT8, word TEXT)";
    let rows = "INSERT INTO t VALUES ('2020-10-25 00:30:10+00', '2020-07-01', '01:00:10', 1000, 0.5, 'abcd'),
                                     ('2020-10-25 01:30:10+00', '2020-01-05', '-00:00:01', 999, 3, 'ab')";
    check("values", &[table, rows].map(str::to_owned));
}

#[test]
fn a_sum_of_distinct_floats_is_exact() {
    let mut engine = Engine::new(
        "CREATE TABLE t (k INT, x FLOAT8);
         INSERT INTO t SELECT k, x FROM generate_series(1, 50) k, (VALUES (1e20), (-1e20), (1), (2), (2), (NULL)) v (x)",
    );
    assert_eq!(engine.rows("SELECT DISTINCT sum(DISTINCT x), avg(DISTINCT x) FROM t GROUP BY k"), "3.0|0.75");
}

#[test]
fn rows_that_a_limit_cuts_off_fail_nothing() {
    assert_eq!(Engine::new("").rows("SELECT 4 / (3 - g) FROM generate_series(1, 5) g LIMIT 2"), "2; 4");
}

/// The system's library differs from `libm` in the last bit of some of these, and from itself on another processor.
#[test]
fn transcendental_functions_do_not_come_from_the_system() {
    let mut engine = Engine::new("");
    type Function = fn(f64) -> f64;
    let functions: [(&str, Function); 8] = [
        ("exp(x)", libm::exp),
        ("ln(x)", libm::log),
        ("log(x)", libm::log10),
        ("power(x, 1.5::float8)", |x| libm::pow(x, 1.5)),
        ("sin(x)", libm::sin),
        ("cos(x)", libm::cos),
        ("tan(x)", libm::tan),
        ("atan(x)", libm::atan),
    ];
    for (call, function) in functions {
        let query =
            format!("SELECT x, {call} FROM (SELECT g / 97::float8 - 0.01 AS x FROM generate_series(1, 2000) g) s");
        for row in engine.run(&query).unwrap() {
            assert_eq!(row[1].parse(), Ok(function(row[0].parse().unwrap())), "{call} of {}", row[0]);
        }
    }
    assert_eq!(engine.rows("SELECT exp(1), ln(exp(1))"), "2.718281828459045|1.0");
}

#[test]
fn a_cast_of_text_to_numeric_drops_no_digit() {
    let mut engine = Engine::new(
        "CREATE TABLE t (k INT, s TEXT);
         INSERT INTO t VALUES (1, '0.123456789012345678'), (2, '1e-17'), (3, '0.50000000000000000000'), (3, '10e-17'), (3, '0e-30')",
    );
    assert_eq!(engine.rows("SELECT s::numeric FROM t WHERE k < 3"), "0.00000000000000001; 0.123456789012345678");
    assert_eq!(engine.rows("SELECT sum(s::numeric) FROM t WHERE k = 3"), "0.500000000000000100000000000000");
    assert_eq!(engine.rows("SELECT s::numeric(38, 18) FROM t WHERE k = 1"), "0.123456789012345678");
}

#[test]
fn a_pattern_that_postgresql_reads_otherwise_is_refused() {
    let mut engine = Engine::new("");
    for pattern in
        [r"a\b", r"a\B", r"\<a\>", "[a-z&&b]", "[a~~b]", "[a-z--b]", "[a[b]]", "[[:<:]]a", "[[.a.]]", "(a){0}"]
    {
        assert!(engine.refusal(&format!("SELECT 'a b' ~ '{pattern}'")).starts_with("0A000"), "{pattern}");
    }
    assert_eq!(engine.rows(r"SELECT 'a\b' ~ 'a\\b', 'a--b&&' ~ '^a--b&&$'"), "t|t");
}

/// The answers are PostgreSQL's, in the locale C.UTF-8.
#[test]
fn classes_of_characters_know_unicode() {
    let mut engine = Engine::new("");
    for (class, flags, members) in [
        ("alpha", "g", "aZéÉ中٣"),
        ("alnum", "g", "aZéÉ中7٣"),
        ("word", "g", "aZéÉ中7٣_"),
        ("lower", "g", "aé"),
        ("upper", "g", "ZÉ"),
        ("upper", "gi", "aZéÉ中٣"),
        ("digit", "g", "7"),
        ("xdigit", "g", "a7"),
        ("punct", "g", "_+€«\u{a0}"),
        ("space", "g", " \u{2003}"),
        ("blank", "g", " "),
        ("cntrl", "g", "\u{85}"),
        ("graph", "g", "aZéÉ中7٣_+€«\u{a0}"),
        ("print", "g", "aZéÉ中7٣_+€« \u{a0}\u{2003}"),
    ] {
        let query =
            format!("SELECT regexp_replace('aZéÉ中7٣_+€« \u{a0}\u{2003}\u{85}', '[^[:{class}:]]', '', '{flags}')");
        assert_eq!(engine.rows(&query), members, "{class}");
    }
    assert_eq!(engine.rows("SELECT 'é' SIMILAR TO '[[:alpha:]]', 'é' ~ '^[[:alnum:]._-]{1,255}$'"), "t|t");
}

/// In PostgreSQL the blank counts or not by the type that the client declares.
#[test]
fn a_char_does_not_meet_a_parameter_that_ends_in_a_blank() {
    let mut engine = Engine::new("CREATE TABLE t (c CHAR(3), v VARCHAR(3)); INSERT INTO t VALUES ('a', 'a ')");
    for test in ["c = $1", "c NOT IN ('b', $1)", "c = ANY (ARRAY[$1])", "coalesce($1, c) = c", "nullif($1, c) IS NULL"]
    {
        let refusal = engine.run_with(&format!("SELECT {test} FROM t"), &["a ".into()]).unwrap_err();
        assert!(refusal.message.contains("ends in a blank"), "{test}");
    }
    let mut answer = |tests: &str, value: &str| {
        engine.run_with(&format!("SELECT {tests} FROM t"), &[value.into()]).unwrap().concat().join("|")
    };
    assert_eq!(answer("c = $1::varchar, c = $1::text, v = $1, v IN ($1, 'b')", "a "), "t|f|t|t");
    assert_eq!(answer("c = $1, v = $1, c = coalesce($1, c), v = coalesce($1, c)", "a"), "t|f|t|t");
}

#[test]
fn a_row_that_is_written_has_the_types_of_text_of_its_table() {
    let mut engine = Engine::new("CREATE TABLE t (k INT PRIMARY KEY, c CHAR(3), v VARCHAR(3), s TEXT)");
    let tests = "RETURNING c = v, c = s, c = 'a '";
    assert_eq!(engine.rows(&format!("INSERT INTO t VALUES (1, 'a', 'a ', 'a '::varchar) {tests}")), "t|f|t");
    assert_eq!(engine.rows(&format!("UPDATE t SET c = lower(c), v = s, s = v {tests}")), "t|f|t");
    let upsert = "INSERT INTO t VALUES (1, 'a', 'a ') ON CONFLICT (k) DO UPDATE SET s = 'new' WHERE t.c = excluded.v";
    assert_eq!(engine.rows(&format!("{upsert}; SELECT s FROM t")), "new");
}

/// PostgreSQL compares the two as `CHAR`, and so ignores the blank.
#[test]
fn a_char_equals_a_varchar_column_that_ends_in_a_blank() {
    let mut engine = Engine::new(
        "CREATE TABLE t (c CHAR(3), v VARCHAR(3), u VARCHAR, s TEXT); INSERT INTO t VALUES ('a', 'a ', 'a ', 'a ');
         CREATE MATERIALIZED VIEW m AS SELECT c, v, v::text AS s FROM t",
    );
    let equal = "c = v, u = c, c >= v, c = s::varchar, c = s::varchar(2), c = coalesce(v, 'b'), c IN (v, 'b'),
        c IN (SELECT v FROM t), c = CASE WHEN s > '' THEN v END, v = s";
    assert_eq!(engine.rows(&format!("SELECT {equal} FROM t")), ["t"; 10].join("|"));
    assert_eq!(engine.rows("SELECT c = s, c = v::text, c::text = v, c = lower(v), v = 'a' FROM t"), "f|f|f|f|f");
    assert_eq!(engine.rows("SELECT c = v, c = s FROM m"), "t|f");
    assert_eq!(engine.rows("SELECT c = nullif(v, 'b'), v = nullif(v, 'b'), nullif(v, u) IS NULL FROM t"), "f|t|t");
    assert_eq!(engine.rows("SELECT count(*) FROM t JOIN (SELECT v AS c FROM t) other USING (c)"), "1");
}

#[test]
fn the_precision_before_an_intervals_text_is_not_dropped() {
    assert!(Engine::new("").refusal("SELECT INTERVAL (3) '1.23456 seconds'").contains("precision"));
}

#[test]
fn a_table_takes_no_nul_no_padded_char_and_no_nanoseconds() {
    let mut engine = Engine::new("CREATE TABLE t (s TEXT); CREATE TABLE c (s CHAR(3)); CREATE TABLE i (s INTERVAL)");
    let refusal = |table: &str, column: ArrayRef| {
        let batch = RecordBatch::try_from_iter([("s", column)]).unwrap();
        engine.catalog.table(table).unwrap().check(&batch).err().map(|error| error.sqlstate.as_str().to_owned())
    };
    let texts = StringArray::from(vec!["a", "b\0c"]);
    assert_eq!(refusal("t", Arc::new(texts.slice(0, 1))), None);
    assert_eq!(refusal("t", Arc::new(texts)).unwrap(), "22021");
    assert_eq!(refusal("i", Arc::new(DurationNanosecondArray::from(vec![1_000_100]))).unwrap(), "22008");
    assert_eq!(refusal("c", Arc::new(StringArray::from(vec!["a "]))).unwrap(), "22000");
    let with_nul = engine.run_with("INSERT INTO t VALUES ($1)", &["a\0".into()]);
    assert_eq!(with_nul.unwrap_err().sqlstate.as_str(), "22021");
    let padded = "INSERT INTO c VALUES (' a'), ('b '::char(3)), ('c    '); SELECT s || '.' FROM c";
    assert_eq!(engine.rows(padded), " a.; b.; c.");
}

#[test]
fn a_lazy_repetition_of_an_empty_group_sets_it() {
    assert_eq!(Engine::new("").rows("SELECT substring('a' FROM '()*?') = ''"), "t");
}
