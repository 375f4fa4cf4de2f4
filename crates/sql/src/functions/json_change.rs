//! The functions that make JSON of SQL's values, and those that change a `JSONB`.

use std::borrow::Cow;
use std::collections::HashSet;

use repr::SqlType;

use super::Body::Text;
use super::Type::AsJson;
use super::json::position;
use super::{BIGINT, BOOLEAN, Builtin, JSON, JSONB, Row, TEXT, TEXTS, function};
use crate::kernel::array::Item;
use crate::kernel::json::scan::{self, Kind};
use crate::kernel::json::{self, Json, key_order};
use crate::{Error, Result, SqlState};

const SAME: &str = "The same.";

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("to_jsonb", &[AsJson], JSONB, Text(to_json)).strict().means("Any value as JSON. A table's name stands for its row, as an object."),
    function("to_json", &[AsJson], JSON, Text(to_json)).strict().means(SAME),
    function("row_to_json", &[AsJson], JSON, Text(to_json)).strict().means(SAME),
    function("array_to_json", &[AsJson], JSON, Text(to_json)).strict().means(SAME),
    function("jsonb_build_object", &[AsJson], JSONB, Text(object)).optional(1).variadic().lenient().means("An object of keys and values in turn."),
    function("json_build_object", &[AsJson], JSON, Text(object)).optional(1).variadic().lenient().means(SAME),
    function("jsonb_build_array", &[AsJson], JSONB, Text(array)).optional(1).variadic().lenient().means("An array of the values."),
    function("json_build_array", &[AsJson], JSON, Text(array)).optional(1).variadic().lenient().means(SAME),
    function("jsonb_object", &[TEXTS, TEXTS], JSONB, Text(of_texts)).optional(1).means("An object of keys and their texts, from two arrays or in turn from one."),
    function("json_object", &[TEXTS, TEXTS], JSON, Text(of_texts)).optional(1).means(SAME),
    function("||", &[JSONB, JSONB], JSONB, Text(concatenate)).strict().means("The members of both objects, or else the items of both."),
    function("-", &[JSONB, TEXT], JSONB, Text(without_keys)).strict().means("Without this key, or this string as an item."),
    function("-", &[JSONB, TEXTS], JSONB, Text(without_keys)).strict().means("Without any of these."),
    function("-", &[JSONB, BIGINT], JSONB, Text(without_item)).strict().means("Without the item at this position."),
    function("#-", &[JSONB, TEXTS], JSONB, Text(|row| at_path(row, Change::Remove))).strict().means("Without what is at this path."),
    function("jsonb_set", &[JSONB, TEXTS, JSONB, BOOLEAN], JSONB, Text(set)).optional(1).strict().means("With a value at a path. Its last step is added if it is missing, unless the flag is false."),
    function("jsonb_insert", &[JSONB, TEXTS, JSONB, BOOLEAN], JSONB, Text(insert)).optional(1).strict().means("With a new key, or with a new item before the one at a path, or after it if the flag is true."),
    function("jsonb_strip_nulls", &[JSONB], JSONB, Text(strip_nulls)).strict().means("Without the members that are null, at any depth."),
    function("json_strip_nulls", &[JSON], JSON, Text(strip_nulls)).strict().means(SAME),
];

type Made<'a> = Result<Option<Cow<'a, str>>>;

fn invalid(message: &str) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

/// Valid JSON as a value of the result's type.
fn as_result<'a>(row: Row, text: impl Into<Cow<'a, str>>) -> Made<'a> {
    let text = text.into();
    Ok(Some(if *row.result_type() == SqlType::Jsonb { json::canonical(&text)?.into() } else { text }))
}

fn held(json: &Json) -> Made<'static> {
    Ok(Some(json.text()?.into()))
}

fn to_json(row: Row<'_>) -> Made<'_> {
    as_result(row, row.text(0))
}

/// Writes the arguments at `key` and after it as a member of an object.
pub(super) fn put_member(row: Row, key: usize, text: &mut String) -> Result<()> {
    let null_key = || Error::new(SqlState::new(b"22004"), "the key of a JSON object can't be NULL");
    if matches!(row.data_type(key), SqlType::Json | SqlType::Jsonb | SqlType::Array(_)) && !row.is_null(key) {
        return Err(invalid("the key of a JSON object can't be an array, a row or JSON"));
    }
    let name = row.text_or_null(key).ok_or_else(null_key)?;
    let quote = if Kind::of(name) == Kind::String { "" } else { "\"" };
    text.extend([quote, name, quote, " : ", row.text_or_null(key + 1).unwrap_or("null")]);
    Ok(())
}

fn object(row: Row<'_>) -> Made<'_> {
    if row.count() % 2 == 1 {
        return Err(invalid("a JSON object needs an even number of arguments: keys and values in turn"));
    }
    let mut text = String::from("{");
    for key in (0..row.count()).step_by(2) {
        text.extend((key > 0).then_some(", "));
        put_member(row, key, &mut text)?;
    }
    as_result(row, text + "}")
}

fn array(row: Row<'_>) -> Made<'_> {
    let items = Vec::from_iter((0..row.count()).map(|item| row.text_or_null(item).unwrap_or("null")));
    as_result(row, format!("[{}]", items.join(", ")))
}

fn of_texts(row: Row<'_>) -> Made<'_> {
    let first = row.items(0)?;
    let (keys, values) = match row.count() {
        1 => (first.iter().step_by(2).cloned().collect(), first.into_iter().skip(1).step_by(2).collect()),
        _ => (first, row.items(1)?),
    };
    if keys.len() != values.len() {
        return Err(Error::new(SqlState::new(b"2202E"), "a JSON object needs as many values as keys"));
    }
    let mut text = String::from("{");
    for (index, (key, value)) in keys.iter().zip(&values).enumerate() {
        let key = key.as_ref().ok_or_else(|| invalid("the key of a JSON object can't be NULL"))?;
        text.extend((index > 0).then_some(", "));
        json::put_string(key, &mut text);
        text.push_str(" : ");
        match value {
            Some(value) => json::put_string(value, &mut text),
            None => text.push_str("null"),
        }
    }
    as_result(row, text + "}")
}

fn concatenate(row: Row<'_>) -> Made<'_> {
    let items = |json| if let Json::Array(items) = json { items } else { vec![json] };
    held(&match (Json::read(row.text(0))?, Json::read(row.text(1))?) {
        (Json::Object(left), Json::Object(right)) => Json::object(left.into_iter().chain(right).collect()),
        (left, right) => Json::Array(items(left).into_iter().chain(items(right)).collect()),
    })
}

/// The first argument, which must be an array or an object.
fn container(row: Row<'_>) -> Result<Json<'_>> {
    Some(Json::read(row.text(0))?).filter(|json| !json.is_scalar()).ok_or_else(|| invalid("a JSON scalar has no parts"))
}

fn without_keys(row: Row<'_>) -> Made<'_> {
    let keys = if row.data_type(1).is_text() { vec![Some(row.text(1).into())] } else { row.items(1)? };
    let keys = HashSet::<_>::from_iter(keys.into_iter().flatten());
    let mut json = container(row)?;
    match &mut json {
        Json::Object(members) => members.retain(|(key, _)| !keys.contains(key)),
        Json::Array(items) => items.retain(|item| !matches!(item, Json::String(text) if keys.contains(text))),
        _ => {}
    }
    held(&json)
}

/// Where an item is or would be among `length`, and whether it is there.
fn place(position: i64, length: usize) -> (usize, bool) {
    let index = if position < 0 { position + length as i64 } else { position };
    (index.clamp(0, length as i64) as usize, (0..length as i64).contains(&index))
}

fn without_item(row: Row<'_>) -> Made<'_> {
    let Json::Array(mut items) = container(row)? else { return Err(invalid("a JSON object has no positions")) };
    if let (index, true) = place(row.bigint(1), items.len()) {
        items.remove(index);
    }
    held(&Json::Array(items))
}

enum Change<'a> {
    Remove,
    Replace(Json<'a>),
    ReplaceOrAdd(Json<'a>),
    Insert { value: Json<'a>, is_after: bool },
}

fn set(row: Row<'_>) -> Made<'_> {
    let value = Json::read(row.text(2))?;
    at_path(row, if row.boolean_or(3, true) { Change::ReplaceOrAdd(value) } else { Change::Replace(value) })
}

fn insert(row: Row<'_>) -> Made<'_> {
    at_path(row, Change::Insert { value: Json::read(row.text(2))?, is_after: row.boolean_or(3, false) })
}

fn at_path<'a>(row: Row<'a>, change: Change<'a>) -> Made<'a> {
    let mut json = container(row)?;
    let is_empty = scan::parts(row.text(0)).next().is_none();
    if !(is_empty && matches!(change, Change::Remove | Change::Replace(_))) {
        change_at(&mut json, &row.items(1)?, change)?;
    }
    held(&json)
}

/// Nothing changes if a step before the last is missing.
fn change_at<'a>(json: &mut Json<'a>, path: &[Item<'a>], change: Change<'a>) -> Result<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let step = step.as_ref().ok_or_else(|| Error::new(SqlState::new(b"22004"), "a step of a path is NULL"))?;
    match json {
        Json::Object(members) => match (members.binary_search_by(|(key, _)| key_order(key, step)), change) {
            (Ok(index), change) if !rest.is_empty() => change_at(&mut members[index].1, rest, change)?,
            (Ok(index), Change::Remove) => _ = members.remove(index),
            (Ok(index), Change::Replace(value) | Change::ReplaceOrAdd(value)) => members[index].1 = value,
            (Ok(_), Change::Insert { .. }) => return Err(invalid("jsonb_insert() can't replace a key that exists")),
            (Err(index), Change::ReplaceOrAdd(value) | Change::Insert { value, .. }) if rest.is_empty() => {
                members.insert(index, (step.clone(), value));
            }
            (Err(_), _) => {}
        },
        Json::Array(items) => {
            let no_number =
                || Error::new(SqlState::INVALID_TEXT, format!("\"{step:.100}\" is no position in an array"));
            match (place(position(step).ok_or_else(no_number)?, items.len()), change) {
                ((index, true), change) if !rest.is_empty() => change_at(&mut items[index], rest, change)?,
                ((index, true), Change::Remove) => _ = items.remove(index),
                ((index, true), Change::Replace(value) | Change::ReplaceOrAdd(value)) => items[index] = value,
                ((index, true), Change::Insert { value, is_after }) => {
                    items.insert(index + usize::from(is_after), value)
                }
                ((end, false), Change::ReplaceOrAdd(value) | Change::Insert { value, .. }) if rest.is_empty() => {
                    items.insert(end, value);
                }
                ((_, false), _) => {}
            }
        }
        _ => {}
    }
    Ok(())
}

fn strip_nulls(row: Row<'_>) -> Made<'_> {
    // This bounds the depth.
    Json::read(row.text(0))?;
    let mut text = String::new();
    put_without_nulls(row.text(0).trim_ascii(), &mut text)?;
    as_result(row, text)
}

/// It keeps the order of keys, and no blanks.
fn put_without_nulls(json: &str, text: &mut String) -> Result<()> {
    match Kind::of(json) {
        Kind::Object => {
            text.push('{');
            let members = scan::members(json).filter(|(_, value)| Kind::of(value) != Kind::Null);
            for (index, (key, value)) in members.enumerate() {
                text.extend((index > 0).then_some(','));
                put_without_nulls(key, text)?;
                text.push(':');
                put_without_nulls(value, text)?;
            }
            text.push('}');
        }
        Kind::Array => {
            text.push('[');
            for (index, item) in scan::parts(json).enumerate() {
                text.extend((index > 0).then_some(','));
                put_without_nulls(item, text)?;
            }
            text.push(']');
        }
        Kind::String => json::put_string(&scan::unquoted(json)?, text),
        Kind::Null | Kind::Boolean | Kind::Number => text.push_str(json),
    }
    Ok(())
}
