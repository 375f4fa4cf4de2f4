//! Compares views and one-off queries with what PostgreSQL answered, after each of a series of changes.
//!
//! The files in `answers/` hold queries, one a line, each followed by its columns and its answers. To add a query, write
//! its line, and run these tests with `RECORD_FROM` set to the URL of an empty PostgreSQL database with the C locale:
//! they then fill in the answers. A query that starts with `once` must be refused as a view, and one that starts with
//! `sorted` must give its rows in PostgreSQL's order.

use std::fmt::Write as _;
use std::io::Write as _;
use std::process::{Command, Stdio};

use arrow::datatypes::DataType;
use sql::{Result, SqlState, SqlType};

use crate::engine::{Engine, Rows};

/// Longer answers are kept as a hash.
const MAX_ROWS: usize = 40;

struct Case {
    line: String,
    columns: String,
    answers: Vec<String>,
}

impl Case {
    fn query(&self) -> &str {
        self.line.trim_start_matches("once ").trim_start_matches("sorted ")
    }

    fn is_sorted(&self) -> bool {
        self.line.trim_start_matches("once ").starts_with("sorted ")
    }
}

/// `steps` are statements. The first creates the tables, and there are answers after each.
pub fn check(name: &str, steps: &[String]) {
    let path = format!("{}/tests/sql/answers/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    if let Ok(url) = std::env::var("RECORD_FROM") {
        std::fs::write(&path, record(&url, name, steps, &read(&path))).unwrap();
    }
    let (mut engine, mut cases, mut wrong) = (Engine::new(&steps[0]), read(&path), Vec::new());
    cases.retain(|case| match engine.prepare(case.query()).map(|prepared| columns(&prepared.schema())) {
        Ok(columns) if columns == case.columns => true,
        Err(error) if case.columns == format!("ERROR {:?}", error.sqlstate) => false,
        other => {
            wrong.push(format!("{}\n  expected {}\n  prepared {other:?}", case.line, case.columns));
            false
        }
    });
    for (step, statements) in steps.iter().enumerate() {
        if step > 0 {
            engine.run(statements).unwrap();
        }
        for (number, case) in cases.iter().enumerate() {
            let mut compare = |how: &str, got: String, expected: &str| {
                if got != expected {
                    wrong.push(format!(
                        "{}\n  after step {step} expected {expected}\n  but {how} gave {got}",
                        case.line
                    ));
                }
            };
            compare("a query", answer(engine.run(case.query()), case.is_sorted()), &case.answers[step]);
            // Half of the views start on empty tables, and half on full ones.
            if step == number % 2 {
                let names =
                    (0..=case.columns.matches(", ").count()).map(|column| format!("c{column}")).collect::<Vec<_>>();
                let created = engine.run(&format!(
                    "CREATE MATERIALIZED VIEW v{number} ({}) AS {}",
                    names.join(","),
                    case.query()
                ));
                let expected = if case.line.starts_with("once ") { "ERROR 0A000" } else { "" };
                compare("creating a view", answer(created, false), expected);
            }
            if engine.catalog.relation(&format!("v{number}")).is_ok() {
                let read = engine.run(&format!("SELECT * FROM v{number}"));
                let expected =
                    if case.is_sorted() { answer(engine.run(case.query()), false) } else { case.answers[step].clone() };
                compare("a view", answer(read, false), &expected);
                if step + 1 == steps.len() {
                    let computed = engine.run_computing_views(&format!("SELECT * FROM v{number}"));
                    compare("a view that is computed", answer(computed, false), &expected);
                }
                compare(
                    "negative rows",
                    engine
                        .run(&format!("SELECT * FROM negative_rows('v{number}')"))
                        .map_or(0, |rows| rows.len())
                        .to_string(),
                    "0",
                );
            }
        }
    }
    assert!(wrong.is_empty(), "{} wrong:\n{}", wrong.len(), wrong.join("\n"));
}

fn read(path: &str) -> Vec<Case> {
    let mut cases = Vec::<Case>::new();
    for line in std::fs::read_to_string(path).unwrap().lines().filter(|line| !line.is_empty()) {
        match (line.strip_prefix("  "), cases.last_mut()) {
            (Some(columns), Some(case)) if case.columns.is_empty() => case.columns = columns.to_owned(),
            (Some(answer), Some(case)) => case.answers.push(answer.trim_start_matches('>').trim_start().to_owned()),
            _ => cases.push(Case { line: line.to_owned(), columns: String::new(), answers: Vec::new() }),
        }
    }
    cases
}

fn columns(schema: &arrow::datatypes::Schema) -> String {
    let name = |field: &arrow::datatypes::Field| match field.data_type() {
        _ if SqlType::of_field(field).is_decimal() => "numeric",
        DataType::Binary => "bytea",
        DataType::Boolean => "boolean",
        DataType::Int16 => "smallint",
        DataType::Int32 => "integer",
        DataType::Int64 => "bigint",
        DataType::Float64 => "double precision",
        DataType::Utf8 => "text",
        DataType::Date32 => "date",
        DataType::Timestamp(_, None) => "timestamp without time zone",
        DataType::Timestamp(..) => "timestamp with time zone",
        _ => "other",
    };
    Vec::from_iter(schema.fields().iter().map(|field| format!("{} {}", field.name(), name(field)))).join(", ")
}

/// Whole numbers are compared exactly, and others to eleven digits.
fn answer(rows: Result<Rows>, sorted: bool) -> String {
    let cell = |text: &String| match (text.parse::<f64>(), text.split_once('.')) {
        (Ok(_), Some((whole, fraction))) if fraction.bytes().all(|digit| digit == b'0') => whole.replace("-0", "0"),
        (Ok(number), _) if text.parse::<i128>().is_err() => {
            format!("{number:.10e}").parse::<f64>().unwrap().to_string()
        }
        _ if text == "-0" => "0".to_owned(),
        _ => text.clone(),
    };
    let mut rows = match rows {
        Ok(rows) => Vec::from_iter(rows.iter().map(|row| Vec::from_iter(row.iter().map(cell)).join("|"))),
        Err(error) if [SqlState::INTERNAL_ERROR, SqlState::DATA_EXCEPTION].contains(&error.sqlstate) => {
            return format!("{error:?}");
        }
        Err(error) => return format!("ERROR {:?}", error.sqlstate),
    };
    if !sorted {
        rows.sort();
    }
    match rows.join("; ") {
        all if rows.len() > MAX_ROWS => {
            format!("{} rows, hash {:x}", rows.len(), xxhash_rust::xxh3::xxh3_64(all.as_bytes()))
        }
        all => all.trim().to_owned(),
    }
}

fn record(url: &str, schema: &str, steps: &[String], cases: &[Case]) -> String {
    const END: &str = "\\echo END :SQLSTATE\n";
    let mut script = format!(
        "DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema}; SET search_path = {schema}; SET timezone = 'UTC';\n"
    );
    for (step, statements) in steps.iter().enumerate() {
        writeln!(script, "\\set ON_ERROR_STOP on\n{statements}; ANALYZE;\n\\set ON_ERROR_STOP off").unwrap();
        for ending in if step == 0 { &[" \\gdesc", ";"][..] } else { &[";"] } {
            cases.iter().for_each(|case| write!(script, "{}{ending}\n{END}", case.query()).unwrap());
        }
    }
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(script.as_bytes()).unwrap();
    let mut psql = Command::new("psql");
    let output =
        psql.args([url, "-XqAt", "-F\t", "-Pnull=NULL", "-f"]).arg(file.path()).stderr(Stdio::null()).output().unwrap();
    let (mut results, mut rows) = (Vec::new(), Vec::new());
    for line in String::from_utf8(output.stdout).unwrap().lines() {
        match line.strip_prefix("END ").map(|code| (code, std::mem::take(&mut rows))) {
            Some(("00000", rows)) => results.push(Ok(rows)),
            Some((code, _)) => {
                results.push(Err(sql::Error::new(SqlState::new(code.as_bytes().try_into().unwrap()), "")))
            }
            None => rows.push(Vec::from_iter(line.split('\t').map(str::to_owned))),
        }
    }
    let mut text = String::new();
    for (number, case) in cases.iter().enumerate() {
        let mut own = results.iter().skip(number).step_by(cases.len()).cloned();
        let described = |row: &Vec<String>| {
            format!(
                "{} {}",
                row[0],
                row[1]
                    .split('(')
                    .next()
                    .unwrap()
                    .replace("character varying", "text")
                    .replace("character", "text")
                    .replace("bpchar", "text")
            )
        };
        match own.next().unwrap() {
            Ok(columns) => {
                writeln!(text, "{}\n  {}", case.line, Vec::from_iter(columns.iter().map(described)).join(", ")).unwrap()
            }
            Err(error) => {
                writeln!(text, "{}\n  ERROR {:?}", case.line, error.sqlstate).unwrap();
                continue;
            }
        }
        own.for_each(|rows| {
            writeln!(text, "{}", format!("  > {}", answer(rows, case.is_sorted())).trim_end()).unwrap()
        });
    }
    text
}

fn check_small(name: &str) {
    check(name, &Vec::from_iter(include_str!("answers/steps.sql").split("\n\n").map(str::to_owned)));
}

#[test]
fn expressions_mean_what_they_do_in_postgresql() {
    check_small("expressions");
}

#[test]
fn functions_of_times_patterns_and_series_mean_what_they_do_in_postgresql() {
    check_small("functions");
}

#[test]
fn last_blanks_count_where_they_do_in_postgresql() {
    let columns = "k, coalesce(c, v) AS a, 'a '::varchar AS b, coalesce(s, c) AS d, coalesce(v, c) AS e";
    let setup = format!(
        "CREATE TABLE t (k INT, c CHAR(3), v VARCHAR(3), s TEXT);
         INSERT INTO t VALUES (1, 'a', 'a ', 'a '), (2, NULL, 'b ', 'b  '), (3, 'b', NULL, NULL), (4, 'a', 'a', 'a');
         CREATE VIEW plain AS SELECT {columns} FROM t; CREATE MATERIALIZED VIEW stored AS SELECT {columns} FROM t"
    );
    // Half of the views start at the second step.
    check("blanks", &[setup, "DELETE FROM t WHERE false".to_owned()]);
}

#[test]
fn joins_of_every_kind_equal_postgresql_through_changes() {
    check_small("joins");
}

#[test]
fn recursions_equal_postgresql_through_changes() {
    check("recursion", &Vec::from_iter(include_str!("answers/recursion.sql").split("\n\n").map(str::to_owned)));
}

#[test]
fn subqueries_keep_their_null_rules_through_changes() {
    check_small("subqueries");
}

#[test]
fn aggregates_equal_postgresql_through_changes() {
    check_small("aggregates");
}

#[test]
fn set_operations_limits_and_ranks_equal_postgresql_through_changes() {
    check_small("sets");
}

#[test]
fn every_clause_is_bound_or_refused_as_in_postgresql() {
    check_small("clauses");
}

#[test]
fn a_subquery_keeps_its_order_and_all_its_uses_agree() {
    check_small("orders");
}

#[test]
fn a_subquery_fails_only_for_rows_that_evaluate_it() {
    check_small("guards");
}
