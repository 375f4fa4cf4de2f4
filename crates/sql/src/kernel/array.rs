//! Arrays of one dimension, which start at 1. One is held as the text that PostgreSQL prints for it in UTC.
//!
//! Each item is in the one text that its value has. So most functions never need to know what type the items are.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, StringArray, StringBuilder};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{Field, Schema, SchemaRef};
use repr::{SqlType, TimeZone};

use super::{convert, printed, text};
use crate::types::MAX_DIGITS;
use crate::{Error, Result, SqlState, Zone};

/// The text of an item, unless it is NULL.
pub type Item<'a> = Option<Cow<'a, str>>;

fn is_blank(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

/// The items of an array, as anyone may write it.
pub fn items(array: &str) -> Result<Vec<Item<'_>>> {
    let malformed = || Error::new(SqlState::INVALID_TEXT, format!("malformed array literal: \"{array:.100}\""));
    let braced = array.trim_matches(is_blank);
    if braced.starts_with('[') && braced.contains("]={") {
        return Err(Error::unsupported("an array with bounds of its own"));
    }
    let inner = braced.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?;
    let mut rest = inner.trim_start_matches(is_blank);
    let mut items = Vec::new();
    if rest.is_empty() {
        return Ok(items);
    }
    loop {
        if rest.starts_with('{') {
            return Err(Error::unsupported("an array of several dimensions"));
        }
        let item;
        (item, rest) = take_item(rest).ok_or_else(malformed)?;
        items.push(item);
        match rest.trim_start_matches(is_blank) {
            "" => return Ok(items),
            more => rest = more.strip_prefix(',').ok_or_else(malformed)?.trim_start_matches(is_blank),
        }
    }
}

/// As [`items`], for an array as it is held. Most have no quotes, and then every comma parts two items.
pub fn held_items(array: &str) -> Result<Vec<Item<'_>>> {
    let inner = array.get(1..array.len().saturating_sub(1)).unwrap_or_default();
    if inner.is_empty() || inner.as_bytes().contains(&b'"') {
        return items(array);
    }
    let mut items = Vec::with_capacity(inner.bytes().filter(|&byte| byte == b',').count() + 1);
    let mut start = 0;
    for end in inner.bytes().enumerate().filter_map(|(at, byte)| (byte == b',').then_some(at)).chain([inner.len()]) {
        items.push(Some(&inner[start..end]).filter(|item| *item != "NULL").map(Into::into));
        start = end + 1;
    }
    Ok(items)
}

/// The item at the start of `text`, and what follows it.
fn take_item(text: &str) -> Option<(Item<'_>, &str)> {
    let (is_quoted, mut rest) = text.strip_prefix('"').map_or((false, text), |rest| (true, rest));
    let is_special = |byte: u8| byte == b'"' || byte == b'\\' || !is_quoted && matches!(byte, b',' | b'{' | b'}');
    // All up to the last escape.
    let mut escaped = String::new();
    let mut last = loop {
        let plain;
        (plain, rest) = rest.split_at(rest.bytes().position(is_special).unwrap_or(rest.len()));
        let Some(after) = rest.strip_prefix('\\') else { break plain };
        let character = after.chars().next()?;
        escaped.push_str(plain);
        escaped.push(character);
        rest = &after[character.len_utf8()..];
    };
    if is_quoted {
        rest = rest.strip_prefix('"')?;
    } else {
        last = last.trim_end_matches(is_blank);
    }
    let item = match last {
        _ if !escaped.is_empty() => Some((escaped + last).into()),
        "" if !is_quoted => return None,
        null if !is_quoted && null.eq_ignore_ascii_case("null") => None,
        plain => Some(plain.into()),
    };
    Some((item, rest))
}

/// Writes an item, in quotes if it needs them.
pub fn put_item(item: Option<&str>, array: &mut String) {
    let Some(item) = item else { return array.push_str("NULL") };
    let is_special = |byte: u8| is_blank(byte.into()) || b"{},\"\\".contains(&byte);
    if !item.is_empty() && !item.eq_ignore_ascii_case("null") && !item.bytes().any(is_special) {
        return array.push_str(item);
    }
    array.push('"');
    for character in item.chars() {
        array.extend(matches!(character, '"' | '\\').then_some('\\'));
        array.push(character);
    }
    array.push('"');
}

pub fn put<T: AsRef<str>>(items: impl IntoIterator<Item = Option<T>>, array: &mut String) {
    array.push('{');
    for (index, item) in items.into_iter().enumerate() {
        array.extend((index > 0).then_some(','));
        put_item(item.as_ref().map(T::as_ref), array);
    }
    array.push('}');
}

pub fn of<T: AsRef<str>>(items: impl IntoIterator<Item = Option<T>>) -> String {
    let mut array = String::new();
    put(items, &mut array);
    array
}

/// Arrays as Arrow's lists of texts.
fn split(arrays: &StringArray) -> Result<ListArray> {
    let mut texts = StringBuilder::with_capacity(arrays.len(), 0);
    let mut lengths = Vec::with_capacity(arrays.len());
    for array in arrays {
        let items = array.map(items).transpose()?.unwrap_or_default();
        lengths.push(items.len());
        texts.extend(items);
    }
    let field = Arc::new(Field::new_list_field(SqlType::Text.arrow(), true));
    Ok(ListArray::new(field, OffsetBuffer::from_lengths(lengths), Arc::new(texts.finish()), arrays.nulls().cloned()))
}

/// The arrays that have the lengths of `lists`, and `texts` for items.
fn joined(lists: &ListArray, texts: &StringArray) -> Result<StringArray> {
    let item = |index: i32| texts.is_valid(index as usize).then(|| texts.value(index as usize));
    let bounds = lists.value_offsets().windows(2).enumerate();
    let rows = bounds.map(|(row, bounds)| lists.is_valid(row).then_some(bounds[0]..bounds[1]));
    printed::collect(rows, |indices, array| {
        put(indices.map(item), array);
        Ok(())
    })
}

/// Arrays as Arrow's lists.
pub fn to_lists(arrays: &StringArray, item_type: &SqlType) -> Result<ArrayRef> {
    let (_, offsets, texts, nulls) = split(arrays)?.into_parts();
    let items = printed::values(&texts, item_type)?;
    Ok(Arc::new(ListArray::new(Arc::new(Field::new_list_field(item_type.arrow(), true)), offsets, items, nulls)))
}

/// Any of Arrow's lists as arrays, with their items as `convert` gives them.
pub fn of_lists(
    lists: &ArrayRef,
    item_type: &SqlType,
    convert: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    use arrow::datatypes::DataType::{FixedSizeList, LargeList, List};
    let (List(item) | LargeList(item) | FixedSizeList(item, _)) = lists.data_type() else {
        return Err(Error::internal("an array is made of what is no list"));
    };
    let lists = arrow::compute::cast(lists, &List(item.clone()))?;
    // A slice, or a NULL, may lie over items that are not its own.
    let own_rows = arrow::array::UInt32Array::from_iter_values(0..lists.len() as u32);
    let lists = arrow::compute::take(&lists, &own_rows, None)?;
    let items = convert(lists.as_list::<i32>().values())?;
    let items = super::storable(&items).map_err(|(_, holds)| Error::new(SqlState::DATETIME_OVERFLOW, holds))?;
    Ok(Arc::new(joined(lists.as_list(), &printed::texts(&items, item_type)?)?))
}

/// Casts each item. Instants are read and written in `zone`.
pub fn cast(arrays: &StringArray, from: &SqlType, to: &SqlType, zone: &Zone) -> Result<StringArray> {
    const INSTANT: SqlType = SqlType::Timestamp(TimeZone::With);
    let lists = split(arrays)?;
    let mut items = printed::values(lists.values(), from)?;
    if from != to && (*from == INSTANT || *to == INSTANT) {
        items = Arc::new(printed::shown(&items, from, zone)?);
    }
    if *from == SqlType::Numeric && to.is_integer() {
        items = convert(&items, &SqlType::Decimal(MAX_DIGITS, 0))?;
    }
    let items = match items.as_string_opt() {
        Some(texts) if *to == INSTANT => text::parse_instants(texts, zone)?,
        _ => convert(&items, to)?,
    };
    joined(&lists, &printed::texts(&items, to)?)
}

/// Changes the items of all arrays at once, as a column of their type.
pub fn with_items(
    arrays: &StringArray,
    item_type: &SqlType,
    change: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    of_lists(&to_lists(arrays, item_type)?, item_type, change)
}

pub fn schema_for_arrow_clients(schema: &Schema) -> SchemaRef {
    let fields = Vec::from_iter(schema.fields().iter().map(|field| SqlType::for_arrow_clients(field)));
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// The same rows, with their arrays as lists.
pub fn for_arrow_clients(rows: &RecordBatch) -> Result<RecordBatch> {
    let types = Vec::from_iter(rows.schema_ref().fields().iter().map(|field| SqlType::of_field(field)));
    if types.iter().all(|data_type| data_type.item().is_none()) {
        return Ok(rows.clone());
    }
    let listed = |(column, data_type): (&ArrayRef, &SqlType)| {
        data_type.item().map_or_else(|| Ok(column.clone()), |item| to_lists(column.as_string(), item))
    };
    let columns = rows.columns().iter().zip(&types).map(listed).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema_for_arrow_clients(rows.schema_ref()), columns, &options)?)
}

pub fn holds_instants(field: &Field) -> bool {
    SqlType::of_field(field) == SqlType::Timestamp(TimeZone::With).array()
}
