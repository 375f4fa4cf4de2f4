//! Freezes what each version's functions, operators and casts give, errors included.
//!
//! A retraction cancels a view's row only if it is computed exactly as that row was, perhaps by another build.

use repr::{SqlType, Version};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::{SECTIONS, Type};
use crate::bind::Binder;
use crate::budget::Planning;
use crate::scalar::Evaluator;
use crate::{Catalog, Result, parse_expression, zone_data_version};

const CALLS_A_FUNCTION: usize = 150;
const CALLS_A_PAIR_OF_TYPES: usize = 3;
const OPERATORS: [&str; 13] = ["+", "-", "*", "/", "%", "^", "&", "||", "<", "=", "LIKE", "ILIKE", "~"];

#[rustfmt::skip]
const VALUES: [(&str, &[&str]); 21] = [
    ("boolean", &["t", "f"]),
    ("smallint", &["0", "-3", "32767"]),
    ("integer", &["0", "1", "2", "3", "12", "-2", "2024"]),
    ("bigint", &["0", "1", "2", "5", "-7", "9223372036854775807"]),
    ("real", &["0.1", "-2.5", "3e38"]),
    ("double precision", &["0", "1e-300", "0.1", "2.5", "-0.5", "700.7", "NaN", "Infinity"]),
    ("numeric", &["0", "2.5", "-0.125", "1.10", "12345678901234567890.123"]),
    ("numeric(10, 2)", &["0", "2.5", "-99999999.99"]),
    ("text", &["", " a,b ", "a", ",", "Straße İı ΟΔΟΣ ǆ", "12", "(\\w)+", "%a_", "g", "hex", "month", "epoch", "2024-03-10 02:30",
        "America/New_York", "UTF8", "b", "YYYY-MM-DD HH24:MI", "Day Dy Month Mon IW"]),
    ("bytea", &["", "abc", "\\x00ff"]),
    ("date", &["2024-02-29", "1969-12-31", "0001-01-01", "infinity"]),
    ("time", &["00:00", "23:59:59.999999"]),
    ("timestamp", &["2024-03-10 02:30", "1999-12-31 23:59:59.5", "-infinity"]),
    ("timestamptz", &["2024-11-03 05:30+00", "1950-06-01 12:00 Europe/Paris", "infinity"]),
    ("interval", &["0", "15 minutes", "1 month -2 days 00:00:00.5"]),
    ("uuid", &["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    ("inet", &["10.1.2.3/8", "::1"]),
    ("json", &["null", "[1, \"a\", [2.50]]", "{\"b\": null, \"a\": {\"a\": 1}}"]),
    ("jsonb", &["null", "12", "[1, \"a\", [2.50]]", "{\"b\": null, \"a\": {\"a\": 1}}"]),
    ("text[]", &["{}", "{a}", "{a,a}", "{0,NULL}"]),
    ("integer[]", &["{}", "{2}", "{3,NULL,1,3}"]),
];

/// Drawn arguments seldom suit these.
const CALLS: [&str; 5] = [
    "decode('YWJj', 'base64') || decode('00fF', 'hex')",
    "to_date('29 Feb 2024', 'DD Mon YYYY')",
    "to_timestamp('2024-03-10 02:30 PM', 'YYYY-MM-DD HH12:MI AM')",
    "'{\"a\": 1.50}'::jsonb ->> 'a'",
    "jsonb_extract_path_text('{\"a\": [true]}', 'a', '0')",
];

/// Always the same literal for one `draw`. A type without values of its own gets those of text.
fn literal(type_name: &str, draw: [usize; 2]) -> String {
    let values_of = |wanted| VALUES.iter().find(|(name, _)| *name == wanted).map(|(_, values)| *values);
    let values = values_of(type_name).or(values_of("text")).unwrap();
    let hash = xxh3_64(format!("{type_name} {draw:?}").as_bytes()) as usize;
    if hash.is_multiple_of(13) {
        return format!("NULL::{type_name}");
    }
    format!("'{}'::{type_name}", values[hash % values.len()])
}

fn type_name(parameter: Type) -> String {
    match parameter {
        Type::Is(_) | Type::ArrayOf(_) => parameter.to_string(),
        Type::Item => "integer".into(),
        Type::Array | Type::ShownArray => "integer[]".into(),
        Type::AsJson | Type::Any => "text".into(),
    }
}

fn evaluate(catalog: &Catalog, expression: &str) -> Result<Option<String>> {
    let expression = parse_expression(expression)?;
    Planning::Statement.run(|| {
        let scalar = Binder::new(catalog, None).column_default(&expression, "sample", &SqlType::Text)?;
        if scalar.is_volatile() || scalar.uses_now() {
            return Ok(None);
        }
        Ok(Evaluator::constant(&scalar)?.try_as_str().flatten().map(str::to_owned))
    })
}

/// How many of `expressions` have a value, and a digest of all that they give.
fn line(catalog: &Catalog, subject: &str, expressions: impl Iterator<Item = String>) -> String {
    let mut digest = Xxh3::new();
    let mut values = 0;
    for expression in expressions {
        let result = evaluate(catalog, &format!("({expression})::text"));
        values += usize::from(matches!(result, Ok(Some(_))));
        digest.update(format!("{:?}", result.map_err(|error| (error.sqlstate, error.message))).as_bytes());
    }
    format!("{:016x} {values:>3} {subject}", digest.digest())
}

fn results(catalog: &Catalog) -> Vec<String> {
    let mut lines = vec![format!("time zone data {}", zone_data_version())];
    for function in SECTIONS.iter().flat_map(|(_, functions)| *functions).filter(|it| !it.returns_rows()) {
        let call = |draw: usize| {
            let given = function.takes.len() - draw % (function.optional + 1);
            let args = Vec::from_iter((0..given).map(|at| literal(&type_name(function.takes[at]), [draw, at])));
            match function.is_operator() {
                true => args.join(&format!(" {} ", function.name)),
                false => format!("{}({})", function.name, args.join(", ")),
            }
        };
        if function.since <= catalog.version() {
            lines.push(line(catalog, &function.to_string(), (0..CALLS_A_FUNCTION).map(call)));
        }
    }
    lines.extend(CALLS.map(|call| line(catalog, call, std::iter::once(call.to_owned()))));
    for operator in OPERATORS {
        let pairs = VALUES.iter().flat_map(|(left, _)| VALUES.iter().map(move |(right, _)| (left, right)));
        let draws = pairs.flat_map(|pair| [pair; CALLS_A_PAIR_OF_TYPES]).enumerate();
        let calls = draws.map(|(draw, (left, right))| {
            format!("{} {operator} {}", literal(left, [draw, 0]), literal(right, [draw, 1]))
        });
        lines.push(line(catalog, operator, calls));
    }
    for (to, _) in VALUES {
        let casts =
            VALUES.iter().flat_map(|(from, values)| values.iter().map(move |value| format!("'{value}'::{from}::{to}")));
        lines.push(line(catalog, &format!("::{to}"), casts));
    }
    lines
}

#[test]
fn every_version_gives_the_results_of_its_samples() {
    // Tables may be pinned to the first.
    for version in std::iter::once(Version::FIRST.0).chain(Version::OLDEST.0..=Version::NEWEST.0) {
        let catalog = Catalog::empty_at(Version(version));
        samples::Samples::default().lines(results(&catalog)).assert_unchanged(&format!("results-{version}"));
    }
}
