//! Reads Debezium's events. Each replaces or deletes the row with its key, so one that is sent twice does no harm.
//!
//! PostgreSQL does not log a long value that an update leaves alone. Debezium then sends a placeholder, or for most arrays
//! NULL. Neither is stored, unless the event or the source's options show that the NULL is a true one.

use sql::SqlType;

use super::columns::Columns;
use super::connect::Layout;
use super::rows::{Cell, Row};
use super::{Rejection, object};
use crate::format::json::{Key, Object};

/// Its forms, without JSON's quotes and brackets: in text, `hstore`, bytes, Avro's bytes, an array of integers or dates, and
/// one of UUIDs.
const PLACEHOLDERS: [&str; 6] = [
    "__debezium_unavailable_value",
    "__debezium_unavailable_value:__debezium_unavailable_value",
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "x5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    "95,95,100,101,98,101,122,105,117,109,95,117,110,97,118,97,105,108,97,98,108,101,95,118,97,108,117,101",
    "b68a35a7-17ad-35b3-af2a-ae46edb4545a",
];
/// Of the types that are only stored, those that Debezium sends as text or as a number.
const UNDERSTOOD: &str =
    "daterange hstore int4range int8range ltree macaddr macaddr8 money numrange timetz tsrange tstzrange tsvector xml";

/// Why the NULLs in a source's arrays are true ones, as its options say.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TrueNulls {
    FullIdentity,
    ShortArrays,
}

pub fn is_understood(to: &SqlType) -> bool {
    !matches!(to, SqlType::Opaque(name) if UNDERSTOOD.split(' ').all(|known| known != &**name))
}

#[inline]
pub fn is_placeholder(json: &str) -> bool {
    let bare = json.bytes().filter(|byte| !br#"[]{}"\ "#.contains(byte));
    PLACEHOLDERS.iter().any(|placeholder| json.len() > placeholder.len() && bare.clone().eq(placeholder.bytes()))
}

/// Whether `event` is from a sink of ours, which has whole rows in plain JSON.
pub fn is_own(event: &Object) -> bool {
    event.get("source").is_some_and(|source| source.get().starts_with(r#"{"connector":"deltrie""#))
}

/// Fills `row`. Gives its count, and the primary key that it had before an update.
///
/// `had_other_key` says that an insertion is the second half of an update of the primary key.
pub fn read<'a>(
    event: &Object<'a>,
    had_other_key: bool,
    true_nulls: Option<TrueNulls>,
    layout: &Layout,
    columns: &mut Columns,
    row: &mut Row<'a>,
) -> Result<(i64, Option<Vec<Cell<'a>>>), Rejection> {
    let (is_update, is_deletion) = match event.get("op").map(|op| op.get()) {
        Some(op @ ("\"c\"" | "\"r\"" | "\"u\"" | "\"d\"")) => (op == "\"u\"", op == "\"d\""),
        Some("\"t\"") => return Err("it says that the table was truncated, which a source can't follow".into()),
        _ => return Err("it is not one of Debezium's changes: it has no \"op\" of c, r, u or d".into()),
    };
    let part = |name| event.get(name).map(|values| object(values.get())).transpose();
    let (mut before, mut former_key, mut had_value) = (part("before")?, columns.empty_row(), Vec::new());
    if let Some(before) = &mut before {
        before.0.retain(|(Key(name), value)| {
            let column = columns.position(name, 0).filter(|_| value.get() != "null");
            had_value.extend(column);
            column.is_some_and(|it| columns.primary_key.contains(&it))
        });
        columns.fill(&mut former_key, before, &layout.spellings)?;
    }
    if is_deletion {
        row.swap_with_slice(&mut former_key);
        return Ok((-1, None));
    }
    columns.fill_from_value(row, &part("after")?.ok_or("it has no \"after\"")?, &layout.spellings)?;

    if is_update || had_other_key {
        // An update that has a column's old value has its new one too.
        check_arrays(row, &had_value, is_update && before.is_none(), true_nulls, layout, columns)?;
    }
    Ok((1, is_update.then_some(former_key)))
}

/// For a `row` that may be an update's. Fails if it has a NULL that may stand for a long array, outside the `known` columns.
pub fn check_arrays(
    row: &Row,
    known: &[usize],
    lacks_old_row: bool,
    true_nulls: Option<TrueNulls>,
    layout: &Layout,
    columns: &Columns,
) -> Result<(), Rejection> {
    let doubted = layout.without_placeholder.iter().find(|&&it| row[it] == Cell::Null && !known.contains(&it));
    let Some(name) = doubted.map(|&column| columns.table.schema.field(column).name()) else { return Ok(()) };
    let reason = || format!("its NULL in \"{name}\" may stand for a long array that the update left alone");
    let short = || format!("If PostgreSQL never stores its arrays apart, {}.", columns.setting("short_arrays = true"));
    match true_nulls {
        None => {
            let full = columns.setting("replica_identity = 'full'");
            let demand = format!("If the upstream table has REPLICA IDENTITY FULL, {full}. {}", short());
            Err(Rejection { reason: reason(), demand: Some(demand) })
        }
        Some(TrueNulls::FullIdentity) if lacks_old_row => {
            Err(format!("{}, since it was logged without REPLICA IDENTITY FULL. {}", reason(), short()).into())
        }
        Some(_) => Ok(()),
    }
}
