//! What is common to the types whose values are held as PostgreSQL prints them: see [`SqlType::is_held_as_printed`].
//!
//! Any value of any type has one such text, which is also what it is as an item of an array. Texts don't sort as
//! their values do, so each type has a *sort key*: bytes that do, and that are equal just where values are.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, StringArray, StringBuilder};
use repr::{Numeric, SqlType, TimeZone};

use super::convert::span_of;
use super::datetime::DateTime;
use super::interval::{self, Qualifier};
use super::json::Json;
use super::{Network, array, convert, infinite, numeric, text};
use crate::{Error, Result, SqlState, Zone};

/// Arrow's offsets reach 2 GiB.
const MAX_COLUMN_BYTES: usize = 1 << 30;

/// A column of what `put` writes for each value that is not NULL.
pub fn collect<T>(
    values: impl IntoIterator<Item = Option<T>>,
    mut put: impl FnMut(T, &mut String) -> Result<()>,
) -> Result<StringArray> {
    let values = values.into_iter();
    let mut column = StringBuilder::with_capacity(values.size_hint().0, 0);
    let mut text = String::new();
    for value in values {
        text.clear();
        let is_valid = value.map(|value| put(value, &mut text)).transpose()?.is_some();
        if column.values_slice().len() + text.len() > MAX_COLUMN_BYTES {
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, "one batch of a column's values takes over 1 GiB"));
        }
        column.append_option(is_valid.then_some(&text));
    }
    Ok(column.finish())
}

pub fn map(texts: &StringArray, put: impl FnMut(&str, &mut String) -> Result<()>) -> Result<StringArray> {
    collect(texts, put)
}

/// The text of each value, in UTC.
pub fn texts(values: &ArrayRef, data_type: &SqlType) -> Result<StringArray> {
    if *data_type == SqlType::Boolean {
        return Ok(values.as_boolean().iter().map(|truth| Some(if truth? { "t" } else { "f" })).collect());
    }
    Ok(convert(values, &SqlType::Text)?.as_string().clone())
}

/// The same with instants as `zone` shows them.
pub fn shown(values: &ArrayRef, data_type: &SqlType, zone: &Zone) -> Result<StringArray> {
    const INSTANT: SqlType = SqlType::Timestamp(TimeZone::With);
    match data_type {
        _ if zone.is_utc() => texts(values, data_type),
        &INSTANT => Ok(text::print_instants(values, zone)?.as_string().clone()),
        SqlType::Array(item) if **item == INSTANT => array::cast(values.as_string(), item, &SqlType::Text, zone),
        _ => texts(values, data_type),
    }
}

/// The values that have these [`texts`].
pub fn values(texts: &ArrayRef, data_type: &SqlType) -> Result<ArrayRef> {
    if data_type.arrow() == *texts.data_type() { Ok(texts.clone()) } else { convert(texts, data_type) }
}

/// Appends the sort key of the value that has this text. No key starts with another.
pub fn put_sort_key(text: &str, data_type: &SqlType, key: &mut Vec<u8>) -> Result<()> {
    let put_number = |number: Option<i128>, key: &mut Vec<u8>| {
        let number = number.ok_or_else(|| text::invalid(text, data_type))?;
        key.extend((number ^ i128::MIN).to_be_bytes());
        Ok(())
    };
    let infinity = || infinite::named(text, [i128::MIN, i128::MAX]);
    match data_type {
        SqlType::Int16
        | SqlType::Int32
        | SqlType::Int64
        | SqlType::Decimal(..)
        | SqlType::WideDecimal(..)
        | SqlType::Numeric => Numeric::put_sort_key(text, key),
        SqlType::Float32 | SqlType::Float64 => {
            let bits = text.parse::<f64>().ok().map(|float| super::one_nan_and_zero(float).to_bits().cast_signed());
            return put_number(bits.map(|bits| if bits < 0 { bits ^ i64::MAX } else { bits }.into()), key);
        }
        SqlType::Date => return put_number(infinity().or_else(|| Some(DateTime::parse(text)?.days.into())), key),
        SqlType::Timestamp(_) => {
            return put_number(infinity().or_else(|| Some(DateTime::parse(text)?.timestamp(None)?.into())), key);
        }
        SqlType::Interval => return put_number(interval::parse(text, Qualifier::NONE).transpose()?.map(span_of), key),
        SqlType::Jsonb => Json::read(text)?.put_sort_key(key),
        SqlType::Enum(own) => {
            let position = own.position(text).ok_or_else(|| text::invalid(text, data_type))?;
            key.extend((position as u32).to_be_bytes());
        }
        SqlType::Inet | SqlType::Cidr => Network::parse(text, data_type)?.put_sort_key(key),
        SqlType::Citext => key.extend(text.to_lowercase().bytes().chain([0])),
        SqlType::Array(item_type) => {
            for item in array::items(text)? {
                key.push(if item.is_some() { 1 } else { 2 });
                item.map(|item| put_sort_key(&item, item_type, key)).transpose()?;
            }
            key.push(0);
        }
        SqlType::Unknown
        | SqlType::Boolean
        | SqlType::Text
        | SqlType::Varchar
        | SqlType::Char
        | SqlType::Bytea
        | SqlType::Uuid
        | SqlType::Time
        | SqlType::Json
        | SqlType::Opaque(_)
        | SqlType::Reference(_)
        | SqlType::Vector
        | SqlType::Foreign(_) => key.extend(text.bytes().chain([0])),
    }
    Ok(())
}

/// The sort keys of values that are held as text. One that is no value, as under a NULL, has some key.
pub fn sort_keys(values: &ArrayRef, data_type: &SqlType) -> ArrayRef {
    if *data_type == SqlType::Numeric { numeric::sort_keys(values) } else { keys(values, data_type, |_, _| {}) }
}

/// Bytes that sort as the values do, and lose nothing: the sort key, the text, and the text's length.
pub fn pack(values: &ArrayRef, data_type: &SqlType) -> ArrayRef {
    keys(values, data_type, |text, key| key.extend(text.bytes().chain((text.len() as u32).to_be_bytes())))
}

pub fn unpack(packed: &ArrayRef) -> Result<ArrayRef> {
    let text = |packed: &'_ [u8]| -> Option<String> {
        let (rest, length) = packed.split_last_chunk()?;
        String::from_utf8(rest[rest.len().checked_sub(u32::from_be_bytes(*length) as usize)?..].to_vec()).ok()
    };
    let damaged = || Error::internal("a packed value is damaged");
    let texts =
        packed.as_binary::<i32>().iter().map(|packed| packed.map(|it| text(it).ok_or_else(damaged)).transpose());
    Ok(Arc::new(texts.collect::<Result<StringArray>>()?))
}

fn keys(values: &ArrayRef, data_type: &SqlType, append: fn(&str, &mut Vec<u8>)) -> ArrayRef {
    let mut keys = BinaryBuilder::with_capacity(values.len(), 0);
    let mut key = Vec::new();
    for text in values.as_string::<i32>() {
        key.clear();
        if let Some(text) = text {
            _ = put_sort_key(text, data_type, &mut key);
            append(text, &mut key);
        }
        keys.append_option(text.map(|_| &key));
    }
    Arc::new(keys.finish())
}
