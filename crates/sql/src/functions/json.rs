//! The functions that read a `JSON` or a `JSONB`.

use std::borrow::Cow;
use std::collections::HashSet;

use repr::SqlType;

use super::Body::{Number, Rows, Test, Text};
use super::{BIGINT, BOOLEAN, Builtin, INTEGER, JSON, JSONB, Row, TEXT, TEXTS, function};
use crate::kernel::array::Item;
use crate::kernel::json::Json;
use crate::kernel::json::scan::{self, Kind, Outline};
use crate::{Error, Result, SqlState};

const VALUE: &[&str] = &["value"];
const PAIR: &[&str] = &["key", "value"];
const SAME: &str = "The same.";

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("->", &[JSONB, TEXT], JSONB, Text(field)).infallible().means("An object's value under a key. So is `j['key']`."),
    function("->", &[JSON, TEXT], JSON, Text(field)).means("The same. Of equal keys, the last counts."),
    function("->", &[JSONB, BIGINT], JSONB, Text(element)).infallible().means("An array's item, counting from 0, or from -1 at the end."),
    function("->", &[JSON, BIGINT], JSON, Text(element)).means(SAME),
    function("->>", &[JSONB, TEXT], TEXT, Text(field)).infallible().means("As `->`, but a string has no quotes, and null is NULL."),
    function("->>", &[JSON, TEXT], TEXT, Text(field)).means(SAME),
    function("->>", &[JSONB, BIGINT], TEXT, Text(element)).infallible().means(SAME),
    function("->>", &[JSON, BIGINT], TEXT, Text(element)).means(SAME),
    function("#>", &[JSONB, TEXTS], JSONB, Text(at_path)).infallible().means("The value at a path of keys and positions."),
    function("#>", &[JSON, TEXTS], JSON, Text(at_path)).means(SAME),
    function("#>>", &[JSONB, TEXTS], TEXT, Text(at_path)).infallible().means("The same as text."),
    function("#>>", &[JSON, TEXTS], TEXT, Text(at_path)).means(SAME),
    function("jsonb_extract_path", &[JSONB, TEXT], JSONB, Text(at_path)).variadic().infallible().means("As `#>`."),
    function("json_extract_path", &[JSON, TEXT], JSON, Text(at_path)).variadic().means(SAME),
    function("jsonb_extract_path_text", &[JSONB, TEXT], TEXT, Text(at_path)).variadic().infallible().means("As `#>>`."),
    function("json_extract_path_text", &[JSON, TEXT], TEXT, Text(at_path)).variadic().means(SAME),
    function("@>", &[JSONB, JSONB], BOOLEAN, Test(|row| super::json_containment::contains(row.text(0), row.text(1)))).strict().infallible().means("Whether the first contains the second."),
    function("<@", &[JSONB, JSONB], BOOLEAN, Test(|row| super::json_containment::contains(row.text(1), row.text(0)))).strict().infallible().means("Whether the second contains the first."),
    function("?", &[JSONB, TEXT], BOOLEAN, Test(has_key)).strict().infallible().means("Whether it has this key, or this string as an item."),
    function("?|", &[JSONB, TEXTS], BOOLEAN, Test(has_any_key)).strict().infallible().means("Whether it has any of these."),
    function("?&", &[JSONB, TEXTS], BOOLEAN, Test(has_all_keys)).strict().infallible().means("Whether it has all of these."),
    function("jsonb_exists", &[JSONB, TEXT], BOOLEAN, Test(has_key)).strict().infallible().means("As `?`, for drivers that take that for a parameter."),
    function("jsonb_exists_any", &[JSONB, TEXTS], BOOLEAN, Test(has_any_key)).strict().infallible().means("As `?\\|`."),
    function("jsonb_exists_all", &[JSONB, TEXTS], BOOLEAN, Test(has_all_keys)).strict().infallible().means("As `?&`."),
    function("jsonb_typeof", &[JSONB], TEXT, Text(type_of)).strict().infallible().means("`object`, `array`, `string`, `number`, `boolean` or `null`."),
    function("json_typeof", &[JSON], TEXT, Text(type_of)).strict().infallible().means(SAME),
    function("jsonb_array_length", &[JSONB], INTEGER, Number(length)).strict().means("How many items an array has."),
    function("json_array_length", &[JSON], INTEGER, Number(length)).strict().means(SAME),
    function("jsonb_pretty", &[JSONB], TEXT, Text(pretty)).strict().means("Its text, with a line for each item."),
    function("jsonb_array_elements", &[JSONB], JSONB, Rows(elements)).columns(VALUE).means("Each item of an array, as `value`."),
    function("json_array_elements", &[JSON], JSON, Rows(elements)).columns(VALUE).means(SAME),
    function("jsonb_array_elements_text", &[JSONB], TEXT, Rows(element_texts)).columns(VALUE).means("The same as text."),
    function("json_array_elements_text", &[JSON], TEXT, Rows(element_texts)).columns(VALUE).means(SAME),
    function("jsonb_each", &[JSONB], JSONB, Rows(pairs)).columns(PAIR).means("Each `key` of an object, and its `value`."),
    function("json_each", &[JSON], JSON, Rows(pairs)).columns(PAIR).means(SAME),
    function("jsonb_each_text", &[JSONB], TEXT, Rows(pair_texts)).columns(PAIR).means("The same as text."),
    function("json_each_text", &[JSON], TEXT, Rows(pair_texts)).columns(PAIR).means(SAME),
    function("jsonb_object_keys", &[JSONB], TEXT, Rows(pairs)).means("Each key of an object."),
    function("json_object_keys", &[JSON], TEXT, Rows(pairs)).means(SAME),
];

fn is_binary(row: Row) -> bool {
    *row.data_type(0) == SqlType::Jsonb
}

/// A part of the first argument, as JSON or as text.
fn as_result<'a>(row: Row<'a>, part: Option<&'a str>) -> Result<Option<Cow<'a, str>>> {
    match part {
        Some(part) if *row.result_type() == SqlType::Text => scan::as_text(part),
        _ => Ok(part.map(Cow::Borrowed)),
    }
}

fn field(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    as_result(row, scan::field(row.text(0), row.text(1), is_binary(row))?)
}

/// In PostgreSQL a scalar `JSONB` is also an array of itself.
fn element(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    let (json, index) = (row.text(0), row.bigint(1));
    let is_itself = is_binary(row) && !matches!(Kind::of(json), Kind::Array | Kind::Object) && matches!(index, 0 | -1);
    as_result(row, if is_itself { Some(json) } else { scan::element(json, index) })
}

/// A step of a path as a position in an array.
pub(super) fn position(step: &str) -> Option<i64> {
    step.trim_ascii_start().parse::<i32>().ok().map(i64::from)
}

fn at_path(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    /// Without an outline, each step goes through all the rest.
    const MAX_PLAIN_STEPS: usize = 8;
    let path = match row.data_type(1) {
        SqlType::Array(_) => row.items(1)?,
        _ => (1..row.count()).map(|step| Some(row.text(step).into())).collect(),
    };
    let mut part = row.text(0).trim_ascii();
    let outline = if path.len() > MAX_PLAIN_STEPS { Outline::of(part) } else { Outline::default() };
    for step in path {
        let inner = match step {
            Some(step) if Kind::of(part) == Kind::Array => position(&step).and_then(|at| outline.element(part, at)),
            Some(key) => outline.field(part, &key, is_binary(row))?,
            None => None,
        };
        let Some(inner) = inner else { return Ok(None) };
        part = inner;
    }
    as_result(row, Some(part))
}

/// What `?` looks among.
fn keys(json: &str) -> Result<Vec<Cow<'_, str>>> {
    match Kind::of(json) {
        Kind::Object => scan::members(json).map(|(key, _)| scan::unquoted(key)).collect(),
        Kind::String => Ok(vec![scan::unquoted(json)?]),
        _ => scan::parts(json).filter(|item| Kind::of(item) == Kind::String).map(scan::unquoted).collect(),
    }
}

fn has_key(row: Row) -> Result<Option<bool>> {
    Ok(Some(keys(row.text(0))?.iter().any(|key| key == row.text(1))))
}

fn has_any_key(row: Row) -> Result<Option<bool>> {
    let keys = HashSet::<_>::from_iter(keys(row.text(0))?);
    Ok(Some(row.items(1)?.iter().flatten().any(|key| keys.contains(key))))
}

fn has_all_keys(row: Row) -> Result<Option<bool>> {
    let keys = HashSet::<_>::from_iter(keys(row.text(0))?);
    Ok(Some(row.items(1)?.iter().flatten().all(|key| keys.contains(key))))
}

fn type_of(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    Ok(Some(Kind::of(row.text(0)).name().into()))
}

/// The first argument, which must be of this kind.
fn required(row: Row<'_>, kind: Kind) -> Result<&str> {
    match Kind::of(row.text(0)) {
        own if own == kind => Ok(row.text(0)),
        own => {
            let message = format!("a JSON {} is needed here, and not a JSON {}", kind.name(), own.name());
            Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message))
        }
    }
}

fn length(row: Row) -> Result<Option<i64>> {
    Ok(Some(scan::parts(required(row, Kind::Array)?).count() as i64))
}

fn pretty(row: Row<'_>) -> Result<Option<Cow<'_, str>>> {
    let mut text = String::new();
    Json::read(row.text(0))?.put(Some(0), &mut text);
    Ok(Some(text.into()))
}

fn elements(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    Ok(scan::parts(required(row, Kind::Array)?).map(|item| Some(item.into())).collect())
}

fn element_texts(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    scan::parts(required(row, Kind::Array)?).map(scan::as_text).collect()
}

fn pairs(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let wanted = |(key, value)| if row.column() == 0 { scan::as_text(key) } else { Ok(Some(Cow::Borrowed(value))) };
    scan::members(required(row, Kind::Object)?).map(wanted).collect()
}

fn pair_texts(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let wanted = |(key, value)| scan::as_text(if row.column() == 0 { key } else { value });
    scan::members(required(row, Kind::Object)?).map(wanted).collect()
}
