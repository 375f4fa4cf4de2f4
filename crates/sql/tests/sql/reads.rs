//! Scans, parameters, negative counts and error rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use repr::Time;
use sql::{After, Moment, ResumePoint, SqlType, Statement};

use crate::engine::Engine;

const TABLE: &str = "
    CREATE TABLE t (v INTEGER, a INTEGER, b TEXT, price DECIMAL(6, 2)) WITH (key = 'b, a');
    INSERT INTO t VALUES (10, 1, 'x', 1.25), (20, 2, 'x', 1.26), (30, 1, 'y', NULL);";

#[test]
fn a_filter_on_a_whole_key_or_an_index_is_a_lookup() {
    let mut engine = Engine::new(&format!("{TABLE} CREATE INDEX by_v ON t (v)"));
    for (filter, lookup, rows) in [
        ("a IN (1, 2, 2) AND (b = 'x' OR b = 'z')", "Lookup of 4 key(s) in t", "10; 20"),
        ("30::bigint = v AND a = 1", "Lookup of 1 key(s) in by_v", "30"),
        ("a = 1", "", "10; 30"),
        ("v = 30 AND DATE '1900-01-01' + a < now() - INTERVAL '1 day'", "Lookup of 1 key(s) in by_v", "30"),
    ] {
        let plan = engine.run(&format!("EXPLAIN SELECT v FROM t WHERE {filter}")).unwrap().concat();
        assert_eq!(plan.iter().find(|line| line.starts_with("Lookup")).map_or("", String::as_str), lookup);
        assert_eq!(engine.rows(&format!("SELECT v FROM t WHERE {filter}")), rows);
    }
}

#[test]
fn parameters_take_their_types_from_their_context_and_keep_all_their_digits() {
    let mut engine = Engine::new(TABLE);
    let query = "SELECT v + $1 FROM t WHERE b = ANY($2) AND price > $3 ORDER BY v LIMIT $4 AS OF $5";
    let types = engine.prepare(query).unwrap().parameter_types().to_vec();
    assert_eq!(types, [SqlType::Int32, SqlType::Text.array(), SqlType::Numeric, SqlType::Int64, SqlType::Int64]);
    let list = ScalarValue::List(ScalarValue::new_list(&["x".into(), "q".into()], &DataType::Utf8, true));
    let rows = engine.run_with(query, &[1.into(), list, "1.255".into(), ScalarValue::Null, 0_i64.into()]);
    assert_eq!(rows.unwrap(), [["21"]]);
    let rows =
        engine.run_with("SELECT to_char(date_trunc($1, DATE '2024-05-17'), $2)", &["quarter".into(), "MM".into()]);
    assert_eq!(rows.unwrap(), [["04"]]);
    let rows = engine.run_with("SELECT $1::float8 > 0, $2::float8::text", &[(-f64::NAN).into(), (-0.0).into()]);
    assert_eq!(rows.unwrap(), [["t", "0"]]);
}

#[test]
fn as_of_and_subscribe_are_parsed_wherever_they_may_stand() {
    let text = "SELECT 'AS OF 1;' AS OF 5; subscribe v after $2;; COPY (SUBSCRIBE (SELECT a FROM v) AFTER 7) TO STDOUT (FORMAT csv)";
    let [Statement::Query(query), Statement::Subscribe(plain), Statement::CopyTo(copy)] =
        &sql::parse(text).unwrap()[..]
    else {
        panic!()
    };
    let Statement::Subscribe(copied) = &*copy.rows else { panic!() };
    assert_eq!(query.as_of, Some(Moment::At(Time(5))));
    let expected = [After::Parameter(1), After::At(ResumePoint { origin: None, time: Time(7) })];
    assert_eq!([plain.after, copied.after], expected.map(Some));
}

#[test]
fn a_subscription_is_one_scan_that_tells_its_equalities_and_whether_rows_can_merge() {
    let engine = Engine::new(&format!("{TABLE} CREATE MATERIALIZED VIEW sums AS SELECT a, sum(v) FROM t GROUP BY a"));
    let scan = |text| engine.prepare(text).and_then(|prepared| prepared.subscription(&[])).map(Arc::new);
    let filtered = scan("SUBSCRIBE (SELECT v, price, b FROM t WHERE a = 2 AND v > 0)").unwrap();
    assert_eq!(filtered.allowed_values(), Some((vec![1], vec![ScalarValue::Int32(Some(2)).to_array().unwrap()])));
    assert!(filtered.keeps_rows_distinct());
    assert!(!scan("SUBSCRIBE (SELECT v + 1, a, b, price FROM t)").unwrap().keeps_rows_distinct());
    assert!(!scan("SUBSCRIBE sums").unwrap().keeps_rows_distinct(), "its count can change while its sum does not");
    assert!(scan("SUBSCRIBE (SELECT count(*) FROM t)").unwrap_err().message.contains("aggregate"));
}

#[test]
fn sums_and_joins_carry_negative_counts_and_the_rest_pass_over_them_in_views_and_queries_alike() {
    let mut engine = Engine::new(
        "CREATE TABLE n (k INTEGER, v INTEGER);
         INSERT INTO n (k, v, _diff) VALUES (1, 10, 3), (1, 4, -1), (2, 7, -1), (3, 1, 1000000000000), (3, 2, -1000000000000)",
    );
    for (number, (query, rows)) in [
        ("SELECT * FROM n WHERE k < 3", "1|10; 1|10; 1|10"),
        ("SELECT k, count(*), sum(v), min(v), count(DISTINCT v) AS d FROM n GROUP BY k", "1|2|26|10|1"),
        ("SELECT count(*), sum(v) FROM n WHERE k = 2", "0|NULL"),
        ("SELECT DISTINCT v FROM n", "1; 10"),
        ("SELECT sum(v) FROM n WHERE k < 3 AND k > (SELECT min(k) - 1 FROM n)", "19"),
        ("SELECT count(*), sum(a.v::float8) FROM n a JOIN n b USING (k) WHERE k < 3", "5|59.0"),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(engine.rows(query), rows, "{query}");
        assert_eq!(
            engine.rows(&format!("CREATE MATERIALIZED VIEW v{number} AS {query}; SELECT * FROM v{number}")),
            rows,
            "{query}"
        );
    }
    assert_eq!(engine.rows("SELECT * FROM negative_rows('n') WHERE k < 3"), "1|4|-1; 2|7|-1");
}

#[test]
fn a_failing_row_fails_its_view_and_those_on_it_until_it_is_retracted() {
    let mut engine = Engine::new(&format!(
        "{TABLE} CREATE MATERIALIZED VIEW ratio AS SELECT v / a AS r FROM t;
         CREATE MATERIALIZED VIEW total AS SELECT sum(r) FROM ratio; INSERT INTO t VALUES (1, 0)"
    ));
    assert_eq!(engine.refusal("SELECT * FROM total"), "22012 division by zero");
    assert_eq!(engine.rows("DELETE FROM t WHERE a = 0; SELECT * FROM total"), "50");
}

#[test]
fn sums_of_floats_are_exact_and_sums_of_decimals_never_wrap() {
    let mut engine = Engine::new(&format!(
        "CREATE TABLE f (x DOUBLE PRECISION, d DECIMAL(38, 0));
         INSERT INTO f VALUES (1e100, {0}), (0.1, {0}), (-1e100, {0}), (1, {0});
         CREATE MATERIALIZED VIEW floats AS SELECT sum(x) FROM f; CREATE MATERIALIZED VIEW decimals AS SELECT sum(d) FROM f",
        "9".repeat(38)
    ));
    assert_eq!(["SELECT * FROM floats", "SELECT sum(x) FROM f"].map(|query| engine.rows(query)), ["1.1", "1.1"]);
    for query in ["SELECT * FROM decimals", "SELECT sum(d) FROM f"] {
        assert!(engine.refusal(query).starts_with("22003"));
    }
}

#[test]
fn too_long_a_string_agg_fails_its_view_until_it_is_shorter() {
    let mut engine = Engine::new(
        "CREATE TABLE w (s TEXT); CREATE MATERIALIZED VIEW v AS SELECT string_agg(s, '-') FROM w;
         INSERT INTO w (s, _diff) VALUES ('a', 1000000000000)",
    );
    assert!(engine.refusal("SELECT * FROM v").starts_with("54000"));
    assert_eq!(engine.rows("INSERT INTO w (s, _diff) VALUES ('a', -999999999998); SELECT * FROM v"), "a-a");
}

#[test]
fn a_call_of_random_has_one_value_for_each_row_however_it_is_used() {
    let mut engine = Engine::new(TABLE);
    for test in [
        "min(abs(random() - 0.5)) >= 0",
        "count(CASE floor(random() * 2) WHEN 0 THEN 0 WHEN 1 THEN 1 END) = 3000",
        "min(length(substr('abcdefgh', 1 + (random() * 5)::int, 1))) = 1",
        "stddev(random() * 1000 + 1e6) BETWEEN 200 AND 400",
        "count(DISTINCT random()) > 2900 AND sum(random()) <> sum(random())",
    ] {
        assert_eq!(engine.rows(&format!("SELECT {test} FROM generate_series(1, 3000)")), "t", "{test}");
    }
    engine.run("INSERT INTO t (v, _diff) VALUES (0, 3000)").unwrap();
    assert_eq!(engine.rows("SELECT count(*) BETWEEN 1000 AND 2000 FROM t WHERE v = 0 AND random() < 0.5"), "t");
    let pairs = "SELECT count(*) FROM t, generate_series(1, 1000) WHERE a = 1 AND random() BETWEEN 0.75 AND 0.25";
    assert_eq!(engine.rows(pairs), "0");
    assert_eq!(engine.rows("SELECT count(*) FROM t WHERE a = 1 AND b = 'x' AND abs(random() - 0.5) >= 0"), "1");
}

#[test]
fn the_text_of_a_row_does_not_choose_the_code_of_an_error() {
    let mut engine = Engine::new(
        "CREATE TABLE p (s TEXT); INSERT INTO p VALUES ('(SQLSTATE 40003: hello');
         CREATE MATERIALIZED VIEW v AS SELECT 'a' ~ s FROM p",
    );
    for query in ["SELECT 'a' ~ s FROM p", "SELECT * FROM v"] {
        assert!(engine.refusal(query).starts_with("22"));
    }
}

#[test]
fn functions_over_one_window_see_tied_rows_in_one_order() {
    let mut engine = Engine::new(
        "CREATE TABLE t (id INT, k INT, g INT); INSERT INTO t SELECT n, n * 31 % 11, n % 3 FROM generate_series(1, 30000) n",
    );
    for functions in [
        "row_number() OVER w AS a, count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS b",
        "count(*) OVER (w ROWS UNBOUNDED PRECEDING) AS a, row_number() OVER w AS b",
        "lag(id) OVER w AS a, sum(id) OVER (ORDER BY id) AS between_them, -lag(-id) OVER w AS b",
    ] {
        let rows = format!("SELECT {functions} FROM t WINDOW w AS (PARTITION BY g ORDER BY k)");
        assert_eq!(engine.rows(&format!("SELECT count(*) FROM ({rows}) s WHERE a <> b")), "0", "{functions}");
    }
    // Each use of the query is computed apart, and reads another column.
    let firsts = "SELECT first_value(a) OVER w AS a, first_value(b) OVER w AS b
        FROM (VALUES (0, 1, 2), (0, 2, 1)) v (k, a, b) WINDOW w AS (ORDER BY k) LIMIT 1";
    assert_eq!(engine.rows(&format!("WITH f AS ({firsts}) SELECT (SELECT a FROM f) + (SELECT b FROM f)")), "3");
}

#[test]
fn a_key_that_an_aggregate_is_ordered_by_twice_hides_no_other() {
    let mut engine = Engine::new("CREATE TABLE t (i INT, x TEXT); INSERT INTO t VALUES (1, 'b'), (2, 'c'), (1, 'a')");
    for (order, expected) in [("i DESC, i, x", "cab"), ("i, i, x DESC", "bac"), ("0 + 1, 0 + 1, x DESC", "cba")] {
        assert_eq!(engine.rows(&format!("SELECT string_agg(x, '' ORDER BY {order}) FROM t")), expected, "{order}");
    }
}

#[test]
fn a_pattern_with_its_own_escape_may_be_a_parameter() {
    let mut engine = Engine::new("CREATE TABLE t (x TEXT); INSERT INTO t VALUES ('a_b'), ('a.b'), ('a\\b')");
    for (test, pattern, expected) in [
        ("LIKE $1 || '%' ESCAPE '/'", Some("a/_"), vec![["a_b"]]),
        ("LIKE $1 ESCAPE ''", Some("a\\b"), vec![["a\\b"]]),
        ("SIMILAR TO $1", Some("(a|c).%"), vec![["a.b"]]),
        ("LIKE $1 ESCAPE '/'", None, vec![]),
    ] {
        let rows = engine.run_with(&format!("SELECT x FROM t WHERE x {test}"), &[pattern.into()]);
        assert_eq!(rows.unwrap(), expected, "{test}");
    }
}

#[test]
fn a_view_that_is_computed_breaks_ties_as_the_view_does() {
    let mut engine = Engine::new(
        "CREATE TABLE t (unused INTEGER, a INTEGER, b TEXT, c INTEGER);
         INSERT INTO t VALUES (1, 5, 'x', 1), (2, 3, 'x', NULL), (3, 9, 'y', 2), (4, 1, 'y', 7), (5, 3, 'x', 4), (6, NULL, 'x', 0);
         CREATE MATERIALIZED VIEW sorted AS SELECT c, a, b FROM t ORDER BY a DESC LIMIT 100;
         CREATE MATERIALIZED VIEW best AS SELECT c, a FROM t ORDER BY b LIMIT 3;
         CREATE VIEW plain AS SELECT c, a FROM t ORDER BY b",
    );
    let queries = [
        "SELECT a, c FROM t LIMIT 2",
        "SELECT c, a FROM t ORDER BY b LIMIT 2 OFFSET 1",
        "SELECT -a, c FROM t ORDER BY b DESC LIMIT 1",
        "SELECT b, count(*) FROM t GROUP BY b, a ORDER BY 2 LIMIT 2",
        "SELECT DISTINCT ON (b) a, c FROM t",
        "SELECT a, rank() OVER (ORDER BY b) FROM t",
        "SELECT a, row_number() OVER (ORDER BY b) FROM t",
        "SELECT c, n FROM (SELECT *, row_number() OVER (PARTITION BY b) AS n FROM t) s WHERE n < 3 AND a > 1",
        "SELECT b, string_agg(a::text, ',') FROM t GROUP BY b",
        "SELECT 1, string_agg(a::text, ',' ORDER BY b DESC) FROM t",
        "SELECT 1, string_agg(DISTINCT a::text, ',') FROM t",
        "SELECT a, (SELECT string_agg(g::text, ',') FROM generate_series(12, 8, -1) g) FROM t",
        "SELECT a, (SELECT c FROM t u WHERE u.b = t.b LIMIT 1) FROM t",
        "SELECT x.c, y.a FROM t x LEFT JOIN t y USING (b) LIMIT 3",
        "WITH w AS (SELECT a, c FROM t LIMIT 3) SELECT x.c, y.a FROM w x, w y LIMIT 4",
        "WITH w AS (SELECT a FROM t) SELECT t.c, w.a FROM t JOIN w ON t.a <> w.a LIMIT 4",
        "SELECT a, c FROM t UNION ALL SELECT c, a FROM t LIMIT 5",
        "SELECT a, c FROM plain LIMIT 2",
        "SELECT a, c FROM sorted LIMIT 2",
        "SELECT 1, string_agg(a::text, ',') FROM sorted",
        "SELECT DISTINCT ON (b) a, c FROM sorted",
        "SELECT a, c FROM best LIMIT 1",
    ];
    let mut wrong = Vec::new();
    for (number, query) in queries.iter().enumerate() {
        engine.run(&format!("CREATE MATERIALIZED VIEW v{number} (x, y) AS {query}")).unwrap();
        for read in [
            "SELECT x, y FROM $ ORDER BY x, y",
            "SELECT x FROM $ ORDER BY x",
            "SELECT y FROM $ ORDER BY y",
            "WITH w AS (SELECT * FROM $) SELECT p.x, q.y FROM w p, w q ORDER BY 1, 2",
            "SELECT x, (SELECT count(*) FROM $ q WHERE q.y < p.y) FROM $ p ORDER BY 1, 2",
        ] {
            let read = read.replace('$', &format!("v{number}"));
            let (kept, computed) = (engine.run(&read).unwrap(), engine.run_computing_views(&read).unwrap());
            wrong.extend((kept != computed).then(|| format!("{read} of {query}: {kept:?}, but {computed:?}")));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// Each of these has 40 billion pairs, and would not end if it went through them.
#[test]
fn a_test_of_a_subquery_does_not_go_through_all_pairs_of_equal_rows() {
    let mut engine = Engine::new("");
    let rows = "WITH t AS (SELECT n, n / 999999 AS k, nullif(n, n) AS nothing FROM generate_series(1, 200000) n)";
    for (test, expected) in [
        ("k IN (SELECT k FROM t)", "200000"),
        ("k NOT IN (SELECT k FROM t)", "0"),
        ("k + 1 NOT IN (SELECT nothing FROM t)", "0"),
        ("nothing NOT IN (SELECT k FROM t)", "0"),
        ("n < 0 OR k IN (SELECT k FROM t)", "200000"),
        ("EXISTS (SELECT FROM t b WHERE b.k = t.k AND b.k + t.n > 1)", "199999"),
    ] {
        assert_eq!(engine.rows(&format!("{rows} SELECT count(*) FROM t WHERE {test}")), expected, "{test}");
    }
}
