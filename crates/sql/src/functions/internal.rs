//! The functions that stand for syntax, or that only the planner calls. Whoever calls one says the type of its result.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray};
use arrow::datatypes::Int64Type;
use datafusion::common::ScalarValue;
use repr::SqlType;

use super::Body::{Columns, Test, Text};
use super::Type::{Array, AsJson, Item, ShownArray};
use super::array::{identity, made};
use super::json_change::put_member;
use super::{Arguments, BIGINT, BOOLEAN, Builtin, JSON, JSONB, Row, TEXT, function, network};
use crate::kernel::json::scan::Kind;
use crate::kernel::{array, json, printed};
use crate::{Error, Result, SqlState};

macro_rules! internal {
    ($($(#[$meaning:meta])* $name:ident: $function:expr,)*) => {
        #[derive(Clone, Copy, PartialEq)]
        pub enum Internal {
            $($(#[$meaning])* $name,)*
        }

        pub(super) fn all() -> &'static [Builtin] {
            const ALL: &[Builtin] = &[$($function,)*];
            ALL
        }
    };
}

internal! {
    /// See [`printed::sort_keys`].
    SortKey: function("sort key", &[Item], Item, Columns(sort_key)).reads_labels().strict().infallible(),
    /// See [`printed::pack`].
    Pack: function("pack", &[Item], Item, Columns(pack)).reads_labels().strict().infallible(),
    Unpack: function("unpack", &[Item], Item, Columns(|given| printed::unpack(&given.column(0)?))).strict().infallible(),
    /// Of Arrow's lists: the list from 1 to the length of the longest.
    Ordinals: function("ordinals", &[Item], Item, Columns(ordinals)).variadic().lenient().infallible(),
    /// `ARRAY[...]`.
    ArrayOf: function("array", &[Item], Array, Text(array_of)).variadic().lenient().infallible(),
    /// `a[i]`.
    Subscript: function("subscript", &[Array, BIGINT], Item, Text(subscript)).infallible(),
    /// `a[i:j]`.
    Slice: function("slice", &[Array, BIGINT, BIGINT], Array, Text(slice)).strict().infallible(),
    /// `x op ANY (a)`. Its last three arguments say whether `op` holds of less, of equal and of greater.
    AnyInOrder: function("any in order", &[Item, Array, BOOLEAN, BOOLEAN, BOOLEAN], BOOLEAN, Test(any)).reads_labels().lenient().infallible(),
    /// The same for `=` and `<>`.
    Any: function("any", &[Item, Array, BOOLEAN, BOOLEAN, BOOLEAN], BOOLEAN, Test(any)).lenient().infallible(),
    /// A text or an array as another array. It may be followed by the most characters that an item may keep.
    CastToArray: function("cast to array", &[Array, BIGINT], Array, Columns(cast_to_array)).reads_labels().optional(1).strict(),
    CastArrayToText: function("cast array", &[ShownArray], TEXT, Text(itself)).strict().infallible(),
    /// A `JSONB` as a `NUMERIC` or a `BOOLEAN`.
    CastJson: function("cast json", &[JSONB], Item, Text(cast_json)).strict(),
    CastNetworkToText: function("cast network", &[Item], TEXT, Text(network::with_prefix)).strict(),
    CastToCidr: function("cast to cidr", &[Item], Item, Text(network::masked)).strict(),
    Format: function("format texts", &[TEXT], TEXT, Text(super::text::format)).variadic().lenient(),
    /// A whole row as JSON, of each column's name and value in turn.
    RowAsJson: function("row", &[AsJson], JSON, Text(row_as_json)).variadic().lenient(),
    /// A value as it is written among the items of an array.
    ArrayItem: function("array item", &[Item], TEXT, Text(array_item)).lenient().infallible(),
    /// The same for a JSON array.
    JsonItem: function("json item", &[AsJson], TEXT, Text(json_item)).lenient().infallible(),
    /// A key and a value as they are written in a JSON object.
    JsonMember: function("json member", &[AsJson, AsJson], TEXT, Text(json_member)).lenient(),
    /// The text of items between an opening and a closing one.
    Enclose: function("enclose", &[TEXT, TEXT, TEXT], Item, Text(enclose)).strict(),
    /// An array's distinct items in order. The flags say whether that is descending, and whether NULL comes first.
    SortDistinct: function("sort distinct", &[Array, BOOLEAN, BOOLEAN], Array, Text(sort_distinct)).reads_labels().strict(),
    /// An array as JSON, with a blank after each of its commas.
    SpacedJson: function("spaced json", &[AsJson], JSON, Text(spaced_json)).strict(),
    /// `hstore -> key`.
    HstoreValue: function("hstore value", &[TEXT, TEXT], TEXT, Text(super::hstore::value)),
}

impl Internal {
    pub fn function(self) -> &'static Builtin {
        &all()[self as usize]
    }
}

type Made<'a> = Result<Option<Cow<'a, str>>>;

fn sort_key(given: &Arguments) -> Result<ArrayRef> {
    Ok(printed::sort_keys(&with_known_labels(given)?, &given.call.types[0]))
}

fn pack(given: &Arguments) -> Result<ArrayRef> {
    Ok(printed::pack(&with_known_labels(given)?, &given.call.types[0]))
}

/// A statement that is older than a label, as a subscription may be, can't tell where that goes, and fails.
fn with_known_labels(given: &Arguments) -> Result<ArrayRef> {
    let (values, data_type) = (given.column(0)?, &given.call.types[0]);
    if data_type.labels().is_empty() { Ok(values) } else { crate::convert(&values, data_type) }
}

fn ordinals(given: &Arguments) -> Result<ArrayRef> {
    let lists = (0..given.call.types.len()).map(|list| given.column(list)).collect::<Result<Vec<_>>>()?;
    let longest = |row| lists.iter().map(|lists| lists.as_list::<i32>().value_length(row)).max().unwrap_or(0);
    let ordinals = (0..lists[0].len()).map(|row| Some((1..=i64::from(longest(row))).map(Some)));
    Ok(Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>(ordinals)))
}

fn itself(row: Row<'_>) -> Made<'_> {
    Ok(Some(row.text(0).into()))
}

fn array_of(row: Row<'_>) -> Made<'_> {
    made((0..row.count()).map(|item| row.text_or_null(item)))
}

fn subscript(row: Row<'_>) -> Made<'_> {
    let Ok(index) = usize::try_from(row.bigint(1).saturating_sub(1)) else { return Ok(None) };
    Ok(row.items(0)?.into_iter().nth(index).flatten())
}

fn slice(row: Row<'_>) -> Made<'_> {
    made(row.items(0)?.into_iter().take(row.bigint(2).max(0) as usize).skip(row.bigint(1).max(1) as usize - 1))
}

fn any(row: Row) -> Result<Option<bool>> {
    let items = row.items(1)?;
    let Some(value) = row.text_or_null(0).filter(|_| !row.is_null(1)) else {
        return Ok((items.is_empty() && !row.is_null(1)).then_some(false));
    };
    let holds = [2, 3, 4].map(|flag| row.boolean_or(flag, false));
    let needs_order = holds[0] != holds[2];
    let key = |text| -> Result<Cow<[u8]>> {
        if !needs_order {
            return Ok(identity(row, Some(text))?.unwrap_or_default());
        }
        let mut key = Vec::new();
        printed::put_sort_key(text, row.data_type(0), &mut key).map(|()| key.into())
    };
    let value = key(value)?;
    for item in items.iter().flatten() {
        if holds[(value.cmp(&key(item)?) as i8 + 1) as usize] {
            return Ok(Some(true));
        }
    }
    Ok(items.iter().all(Option::is_some).then_some(false))
}

fn cast_to_array(given: &Arguments) -> Result<ArrayRef> {
    let item = |array: &SqlType| array.item().cloned().unwrap_or(SqlType::Text);
    let (from, to) = (item(&given.call.types[0]), item(given.result));
    let arrays = array::cast(given.column(0)?.as_string(), &from, &to, &given.zone)?;
    if given.call.types.len() == 1 || arrays.iter().next().is_none() {
        return Ok(Arc::new(arrays));
    }
    let ScalarValue::Int64(Some(length)) = given.constant(1)? else { return Ok(Arc::new(arrays)) };
    let cut = |texts: &ArrayRef| {
        let cut =
            arrow::compute::kernels::substring::substring_by_char(texts.as_string::<i32>(), 0, Some(length as u64));
        Ok(Arc::new(cut?) as ArrayRef)
    };
    array::with_items(&arrays, &to, cut)
}

fn cast_json(row: Row<'_>) -> Made<'_> {
    match (Kind::of(row.text(0)), row.result_type()) {
        (Kind::Boolean, SqlType::Boolean) | (Kind::Number, SqlType::Numeric) => itself(row),
        (kind, to) => {
            let to = if *to == SqlType::Boolean { "boolean" } else { "number" };
            Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("cannot cast a JSON {} to a {to}", kind.name())))
        }
    }
}

fn row_as_json(row: Row<'_>) -> Made<'_> {
    let mut text = String::from("{");
    for name in (0..row.count()).step_by(2) {
        let comma = if name > 0 { "," } else { "" };
        text.extend([comma, row.text(name), ":", row.text_or_null(name + 1).unwrap_or("null")]);
    }
    Ok(Some((text + "}").into()))
}

fn array_item(row: Row<'_>) -> Made<'_> {
    let mut text = String::new();
    array::put_item(row.text_or_null(0), &mut text);
    Ok(Some(text.into()))
}

fn json_item(row: Row<'_>) -> Made<'_> {
    Ok(Some(row.text_or_null(0).unwrap_or("null").into()))
}

fn json_member(row: Row<'_>) -> Made<'_> {
    let mut text = String::new();
    put_member(row, 0, &mut text).map(|()| Some(text.into()))
}

fn enclose(row: Row<'_>) -> Made<'_> {
    let text = [row.text(0), row.text(1), row.text(2)].concat();
    Ok(Some(if *row.result_type() == SqlType::Jsonb { json::canonical(&text)? } else { text }.into()))
}

/// Of items that are equal and yet differ, the one with the least text stays.
fn sort_distinct(row: Row<'_>) -> Made<'_> {
    let item_type = row.data_type(0).item().unwrap_or(&SqlType::Text);
    let items = row.items(0)?;
    let mut keyed = Vec::new();
    for item in items.iter().flatten() {
        let mut key = Vec::new();
        printed::put_sort_key(item, item_type, &mut key)?;
        keyed.push((key, &**item));
    }
    keyed.sort_unstable();
    keyed.dedup_by(|(later, _), (earlier, _)| later == earlier);
    if row.boolean_or(1, false) {
        keyed.reverse();
    }
    let mut sorted = Vec::from_iter(keyed.into_iter().map(|(_, item)| Some(item)));
    if items.contains(&None) {
        sorted.insert(if row.boolean_or(2, false) { 0 } else { sorted.len() }, None);
    }
    made(sorted)
}

fn spaced_json(row: Row<'_>) -> Made<'_> {
    Ok(Some(format!("[{}]", Vec::from_iter(json::scan::parts(row.text(0))).join(", ")).into()))
}
