//! The functions that only queries about the catalog have a use for, and that need nothing of the catalog.
//!
//! A vector's positions start at 0. Any function that takes or gives none gets a vector as a plain array.

use repr::{Referent, SqlType};

use super::Body::{Number, Rows, Text};
use super::array::made;
use super::{BIGINT, Builtin, INTEGER, Row, TEXT, TEXTS, Type, function};
use crate::Result;
use crate::kernel::array::Item;

const VECTOR: Type = Type::Is(&SqlType::Vector);
const INTEGERS: Type = Type::ArrayOf(&SqlType::Int32);
const RELATION: Type = Type::Is(&SqlType::Reference(Referent::Relation));

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Builtin] = &[
    function("items_of_vector", &[VECTOR], INTEGERS, Text(|row| made(items(row).map(Some)))).strict().infallible(),
    function("array_lower", &[VECTOR, BIGINT], INTEGER, Number(|row| Ok(positions(row).next()))).infallible(),
    function("array_upper", &[VECTOR, BIGINT], INTEGER, Number(|row| Ok(positions(row).last()))).infallible(),
    function("array_dims", &[VECTOR], TEXT, Text(|row| Ok(positions(row).last().map(|last| format!("[0:{last}]").into())))).infallible(),
    function("array_position", &[VECTOR, BIGINT, BIGINT], INTEGER, Number(|row| Ok(found(row).next()))).optional(1).infallible(),
    function("array_positions", &[VECTOR, BIGINT], INTEGERS, Text(|row| made(found(row).map(|at| Some(at.to_string()))))).infallible(),
    function("generate_subscripts", &[VECTOR, BIGINT], INTEGER, Rows(|row| Ok(positions(row).map(|at| Some(at.to_string().into())).collect()))).infallible(),
    function("pg_options_to_table", &[TEXTS], TEXT, Rows(options)).columns(&["option_name", "option_value"]).infallible(),
    function("pg_partition_ancestors", &[Type::Item], RELATION, Rows(|_| Ok(Vec::new()))).columns(&["relid"]).infallible(),
];

fn items(row: Row<'_>) -> impl Iterator<Item = &str> {
    row.text(0).split_whitespace()
}

/// In the dimension that the second argument names.
fn positions(row: Row) -> impl Iterator<Item = i64> {
    0..if row.count() == 1 || row.bigint(1) == 1 { items(row).count() as i64 } else { 0 }
}

/// The positions of the second argument, from the third on.
fn found(row: Row) -> impl Iterator<Item = i64> {
    let start = if row.count() == 3 { row.bigint(2) } else { 0 };
    (0..).zip(items(row)).filter(move |&(at, item)| at >= start && item.parse() == Ok(row.bigint(1))).map(|(at, _)| at)
}

/// The part of each `name=value` that the column asks for.
fn options(row: Row<'_>) -> Result<Vec<Item<'_>>> {
    let part = |option: Item| Some(option?.splitn(2, '=').nth(row.column())?.to_owned().into());
    Ok(row.items(0)?.into_iter().map(part).collect())
}
