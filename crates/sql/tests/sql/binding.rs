//! Text that was once read as something else, and values that were once worked out at the wrong time.
//!
//! The expected rows, and every SQLSTATE but 0A000 and 54000, are PostgreSQL's.

use std::collections::BTreeSet;

use datafusion::common::ScalarValue;

use crate::engine::Engine;

const TABLE: &str = "CREATE TABLE t (a INT, day DATE); INSERT INTO t (a) SELECT generate_series(1, 9)";

fn assert_refused(sqlstate: &str, statements: &[&str]) {
    let mut engine = Engine::new(TABLE);
    let wrong = statements.iter().filter_map(|statement| match engine.run(statement) {
        Err(error) if error.sqlstate.as_str() == sqlstate => None,
        other => Some(format!("{statement:.200}: {other:?}")),
    });
    assert_eq!(Vec::from_iter(wrong), Vec::<String>::new());
    assert_eq!(engine.rows("SELECT count(*), sum(a) FROM t"), "9|45");
}

fn answer(query: &str, parameters: &[Option<&str>]) -> String {
    let parameters = Vec::from_iter(parameters.iter().map(|&text| ScalarValue::from(text)));
    Engine::new(TABLE).run_with(query, &parameters).unwrap().concat().join("|")
}

#[test]
fn queries_are_read_as_postgresql_reads_them() {
    let steps = include_str!("answers/steps.sql").split("\n\n").map(str::to_owned);
    crate::answers::check("binding", &Vec::from_iter(steps));
}

#[test]
fn nothing_is_drawn_while_a_view_is_planned() {
    assert_refused(
        "0A000",
        &[
            "CREATE MATERIALIZED VIEW v1 AS SELECT a FROM t ORDER BY a LIMIT 1 OFFSET floor(random() * 1000)",
            "CREATE MATERIALIZED VIEW v2 AS SELECT a FROM t ORDER BY a LIMIT random() * 1000",
            "CREATE MATERIALIZED VIEW v3 AS SELECT * FROM generate_series(1, (random() * 1000)::int)",
            "CREATE MATERIALIZED VIEW v4 AS SELECT generate_series(1, 9, 1 + (random() * 9)::int)",
            "CREATE MATERIALIZED VIEW v5 AS SELECT sum(a) OVER (ROWS random() * 9 PRECEDING) FROM t",
            "CREATE VIEW v6 AS SELECT a FROM t OFFSET random() * 9",
        ],
    );
}

#[test]
fn a_count_that_would_be_drawn_for_each_row_is_refused() {
    assert_refused(
        "0A000",
        &[
            "SELECT a, generate_series(1, (random() * 9)::int) FROM t",
            "SELECT (SELECT u.a FROM t u WHERE u.a > t.a LIMIT 1 OFFSET random() * 9) FROM t",
            "SELECT * FROM t, LATERAL (SELECT t.a + g FROM generate_series(1, (random() * 9)::int) g) s",
        ],
    );
}

#[test]
fn a_prepared_statement_draws_its_counts_anew_at_each_run() {
    let mut engine = Engine::new(TABLE);
    for query in [
        "SELECT a FROM t ORDER BY a LIMIT 1 OFFSET floor(random() * 9)",
        "SELECT count(*) FROM generate_series(1, (random() * 9)::int)",
    ] {
        let prepared = engine.prepare(query).unwrap();
        let answers = BTreeSet::from_iter((0..40).map(|_| engine.run_prepared(&prepared, &[]).unwrap()));
        assert!(answers.len() > 1, "{query} always gives {answers:?}");
    }
}

#[test]
fn a_limit_that_cannot_be_worked_out_is_an_error() {
    assert_refused(
        "22012",
        &["SELECT a FROM t LIMIT 10 / 0", "DELETE FROM t WHERE a IN (SELECT a FROM t OFFSET 1 / 0)"],
    );
    assert_refused("22003", &["SELECT a FROM t LIMIT 18446744073709551615"]);
}

#[test]
fn a_write_cannot_name_its_table_twice() {
    assert_refused(
        "42712",
        &["UPDATE t SET a = 1 FROM t JOIN t u ON u.a = t.a", "DELETE FROM t USING t JOIN t u ON u.a = t.a"],
    );
}

#[test]
fn a_password_is_a_quoted_text() {
    assert_refused("42601", &["ALTER USER u PASSWORD NULL", "ALTER USER u WITH PASSWORD NULL LOGIN"]);
}

#[test]
fn types_that_nest_without_end_are_refused_whether_or_not_they_close() {
    let arrays = format!("TABLE(a {}", "ARRAY<".repeat(900));
    for opening in ["TABLE(a ", "TABLE(b INT, a ", "TABLE(or ", "ARRAY<", &arrays] {
        assert_refused("54000", &[&format!("SELECT CAST(1 AS {}", opening.repeat(200_000 / opening.len()))]);
    }
    // The deepest that are let through must fit the stack.
    for (opening, count) in [("TABLE(a ", 660), ("ARRAY<", 990)] {
        assert!(sql::parse(&format!("SELECT CAST(1 AS {}", opening.repeat(count))).is_err());
    }
}

#[test]
fn grouping_sets_whose_keys_cannot_be_told_apart_are_refused() {
    assert_refused(
        "0A000",
        &[
            "SELECT a FROM t GROUP BY GROUPING SETS ((a), (+a))",
            "SELECT a, +a FROM t GROUP BY ROLLUP (1, 2)",
            "SELECT a > 1 FROM t GROUP BY CUBE (a > 1, NOT NOT a > 1)",
            "SELECT 0 AS x, 0 AS y FROM t GROUP BY ROLLUP (1)",
            "SELECT a AS x, a AS y FROM t GROUP BY x, ROLLUP (y)",
            "SELECT a, a AS y FROM t GROUP BY CUBE (a, y)",
            "SELECT a + 1, a + 1 FROM t GROUP BY GROUPING SETS ((1), (2))",
        ],
    );
}

#[test]
fn a_key_cannot_hold_a_window_function_that_is_compared_with_a_subquery() {
    assert_refused("42803", &["SELECT rank() OVER () IN (SELECT a FROM t) FROM t GROUP BY 1"]);
}

#[test]
fn a_bare_number_is_no_range_of_dates() {
    assert_refused("0A000", &["SELECT sum(a) OVER (ORDER BY day RANGE 6 PRECEDING) FROM t"]);
}

#[test]
fn a_parameter_with_no_type_takes_the_one_that_postgresql_gives_it() {
    assert_eq!(answer("SELECT round($1, 2)", &[Some("1.005")]), "1.01");
    assert_eq!(answer("SELECT round($1, $2)::text", &[Some("1.005"), Some("2")]), "1.01");
    assert_eq!(
        answer("SELECT date_bin('1 day', $1, '2020-01-01'::timestamp)::date", &[Some("2021-01-01 01:00+02")]),
        "2021-01-01"
    );
    assert_eq!(answer("SELECT count(*) FROM unnest($1::int[])", &[None]), "0");
}

#[test]
fn truncate_empties_the_table_that_it_names_whatever_quotes_the_name_has() {
    let mut engine = Engine::new(TABLE);
    for name in [r#""t"" --""#, r#""t\"" --""#, r#""t"""" --""#, r#""T""#] {
        engine.run(&format!("CREATE TABLE {name} (a INT); INSERT INTO {name} VALUES (1); TRUNCATE {name}")).unwrap();
        assert_eq!(engine.rows(&format!("SELECT (SELECT count(*) FROM {name}), count(*) FROM t")), "0|9");
    }
}

#[test]
fn a_view_does_not_fail_on_a_row_that_only_an_earlier_view_divides_by() {
    let query = "SELECT k, x FROM a JOIN b USING (k) WHERE";
    let mut engine = Engine::new(&format!(
        "CREATE TABLE a (k INT, x INT); CREATE TABLE b (k INT PRIMARY KEY);
         CREATE MATERIALIZED VIEW careless AS {query} 10 / x > 1;
         CREATE MATERIALIZED VIEW careful AS {query} x <> 0 AND 10 / x > 1;
         INSERT INTO b VALUES (1); INSERT INTO a VALUES (1, 1), (1, 0)"
    ));
    assert_eq!(engine.rows("SELECT * FROM careful"), "1|1");
}
