//! Values to and from text, spelled as PostgreSQL spells them. The time zone is UTC unless one is given.

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, PrimitiveArray, StringArray, StringBuilder,
};
use arrow::compute::cast_with_options;
use arrow::datatypes::{
    Date32Type, Decimal128Type, Float32Type, Float64Type, Int64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use repr::{Numeric, Rounding, SqlType, TimeZone};

use super::datetime::DateTime;
use super::decimal::{Decimal, scale_of};
use super::interval::{self, Qualifier};
use super::{
    Network, STRICT, array, bytes, convert, infinite, json, numeric, one_nan_and_zero, out_of_range, printed, uuid,
};
use crate::zone::Rules;
use crate::{Error, Result, SqlState, Zone, print, types};

pub fn parse(texts: &StringArray, to: &SqlType) -> Result<ArrayRef> {
    match to {
        SqlType::Boolean => {
            let values = texts.iter().map(|text| text.map(|text| boolean(text).ok_or_else(|| invalid(text, to))));
            Ok(Arc::new(values.map(Option::transpose).collect::<Result<BooleanArray>>()?))
        }
        SqlType::Int16 | SqlType::Int32 | SqlType::Int64 => {
            let parsed = parse_each::<Int64Type>(texts, to, &SqlType::Int64, |text| match text.parse() {
                Ok(number) => Some(Ok(number)),
                Err(_) => text.parse::<i128>().is_ok().then(|| Err(out_of_range(to))),
            })?;
            cast_with_options(&parsed, &to.arrow(), &STRICT).map_err(|_| out_of_range(to))
        }
        &SqlType::Decimal(precision, scale) => parse_each::<Decimal128Type>(texts, to, to, |text| {
            let decimal = match Decimal::parse(text) {
                Some(short) => Some(short),
                None => Numeric::parse(text)?
                    .ok()
                    .and_then(|long| Decimal::parse(&long.rounded(scale.into(), Rounding::Nearest).to_string())),
            };
            Some(decimal.and_then(|decimal| decimal.fit(precision, scale)).ok_or_else(|| out_of_range(to)))
        }),
        SqlType::Numeric => numeric::each_row(&[Arc::new(texts.clone())], |row| numeric::parse(texts.value(row))),
        SqlType::Bytea => bytes::parse(texts),
        SqlType::Float32 => {
            let widened = parse_each::<Float64Type>(texts, to, &SqlType::Float64, |text| {
                Some(float(text, text.parse::<f32>().ok()?.into(), to))
            })?;
            convert(&widened, to)
        }
        SqlType::Float64 => parse_each::<Float64Type>(texts, to, to, |text| Some(float(text, text.parse().ok()?, to))),
        SqlType::Uuid => uuid::parse(texts),
        SqlType::Date => {
            parse_each::<Date32Type>(texts, to, to, |text| match infinite::named(text, [i32::MIN, i32::MAX]) {
                Some(infinity) => Some(Ok(infinity)),
                None => Some(DateTime::parse(text)?.days.try_into().map_err(|_| out_of_range(to))),
            })
        }
        SqlType::Time => parse_each::<Time64MicrosecondType>(texts, to, to, |text| DateTime::parse_time(text).map(Ok)),
        SqlType::Timestamp(TimeZone::With) => parse_instants(texts, &Zone::default()),
        SqlType::Timestamp(TimeZone::Without) => parse_timestamps(texts, to, None),
        SqlType::Interval => {
            parse_each::<IntervalMonthDayNanoType>(texts, to, to, |text| interval::parse(text, Qualifier::NONE))
        }
        SqlType::Text | SqlType::Varchar | SqlType::Char | SqlType::Citext | SqlType::Opaque(_) => {
            Ok(Arc::new(texts.clone()))
        }
        SqlType::Reference(_) | SqlType::Vector => Ok(Arc::new(texts.clone())),
        SqlType::Enum(own) => {
            let labels = HashSet::<&str>::from_iter(own.labels.iter().map(String::as_str));
            let Some(other) = texts.iter().flatten().find(|text| !labels.contains(text)) else {
                return Ok(Arc::new(texts.clone()));
            };
            Err(Error::new(SqlState::INVALID_TEXT, format!("invalid input value for enum {to}: \"{other:.100}\"")))
        }
        SqlType::Inet | SqlType::Cidr => Ok(Arc::new(printed::map(texts, |text, held| {
            Network::parse(text, to).map(|network| held.push_str(&network.text(to)))
        })?)),
        SqlType::Json => texts.iter().flatten().try_for_each(json::validate).map(|()| Arc::new(texts.clone()) as _),
        SqlType::Jsonb => Ok(Arc::new(printed::map(texts, |text, held| {
            json::validate(text)?;
            json::Json::read(text).map(|value| value.put(None, held))
        })?)),
        SqlType::Array(item) => Ok(Arc::new(array::cast(texts, &SqlType::Text, item, &Zone::default())?)),
        SqlType::Unknown | SqlType::WideDecimal(..) | SqlType::Foreign(_) => {
            Ok(cast_with_options(texts, &to.arrow(), &STRICT)?)
        }
    }
}

/// As [`parse`] to a decimal type, but nothing is rounded.
pub fn exact_decimals(texts: &ArrayRef, to: &SqlType) -> Result<ArrayRef> {
    let places = i32::from(scale_of(&to.arrow()));
    let is_too_fine = |text: &&str| numeric::parse(text).is_ok_and(|number| number.trimmed().scale as i32 > places);
    if let Some(text) = texts.as_string::<i32>().iter().flatten().find(is_too_fine) {
        let message = format!("\"{text:.100}\" has more than {places} places: cast it to a NUMERIC with a scale");
        return Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, message));
    }
    parse(texts.as_string(), to)
}

/// `parse` gives `None` for text that does not spell a value of `to`.
fn parse_each<T: ArrowPrimitiveType>(
    texts: &StringArray,
    to: &SqlType,
    stored_as: &SqlType,
    parse: impl Fn(&str) -> Option<Result<T::Native>>,
) -> Result<ArrayRef> {
    let mut values = vec![T::Native::default(); texts.len()];
    for (value, text) in values.iter_mut().zip(texts) {
        let Some(text) = text else { continue };
        // To trim costs as much as to parse a small number.
        let is_bare = [text.bytes().next(), text.bytes().next_back()].iter().flatten().all(u8::is_ascii_graphic);
        *value = parse(if is_bare { text } else { text.trim() }).ok_or_else(|| invalid(text, to))??;
    }
    let values = PrimitiveArray::<T>::new(values.into(), texts.nulls().cloned());
    Ok(Arc::new(values.with_data_type(stored_as.arrow())))
}

pub fn invalid(text: &str, to: &SqlType) -> Error {
    let text: String = text.chars().take(100).collect();
    let message = format!("invalid input syntax for type {}: \"{text}\"", to.to_string().to_lowercase());
    Error::new(if to.is_temporal() { SqlState::INVALID_TIME } else { SqlState::INVALID_TEXT }, message)
}

fn boolean(text: &str) -> Option<bool> {
    match text.trim().to_ascii_lowercase().as_str() {
        "t" | "true" | "y" | "yes" | "on" | "1" => Some(true),
        "f" | "false" | "n" | "no" | "off" | "0" => Some(false),
        _ => None,
    }
}

pub fn print(array: &ArrayRef) -> Result<ArrayRef> {
    match SqlType::of(array.data_type()) {
        SqlType::Uuid => print_all(array.as_fixed_size_binary(), uuid::print),
        SqlType::Time => {
            print_each::<Time64MicrosecondType>(array, |texts, micros| print::clock(texts, micros.unsigned_abs()))
        }
        SqlType::Float32 => print_each::<Float32Type>(array, print::real),
        SqlType::Float64 => print_each::<Float64Type>(array, print::double),
        SqlType::Interval => print_each::<IntervalMonthDayNanoType>(array, print::interval),
        SqlType::Date => print_each::<Date32Type>(array, print::date),
        SqlType::Timestamp(TimeZone::With) => print_instants(array, &Zone::default()),
        SqlType::Timestamp(TimeZone::Without) => print_each::<TimestampMicrosecondType>(array, print::timestamp),
        SqlType::Json | SqlType::Jsonb | SqlType::Array(_) | SqlType::Enum(_) => Ok(array.clone()),
        SqlType::Inet | SqlType::Cidr | SqlType::Citext | SqlType::Opaque(_) => Ok(array.clone()),
        SqlType::Reference(_) | SqlType::Vector => Ok(array.clone()),
        SqlType::Bytea => print_all(array.as_binary::<i32>(), print::bytes),
        SqlType::Numeric | SqlType::Text | SqlType::Varchar | SqlType::Char => Ok(array.clone()),
        SqlType::Unknown
        | SqlType::Boolean
        | SqlType::Int16
        | SqlType::Int32
        | SqlType::Int64
        | SqlType::Decimal(..)
        | SqlType::WideDecimal(..)
        | SqlType::Foreign(_) => Ok(cast_with_options(array, &SqlType::Text.arrow(), &STRICT)?),
    }
}

pub fn parse_instants(texts: &StringArray, zone: &Zone) -> Result<ArrayRef> {
    parse_timestamps(texts, &types::timestamptz(), Some(zone.rules()))
}

fn parse_timestamps(texts: &StringArray, to: &SqlType, zone: Option<&Rules>) -> Result<ArrayRef> {
    parse_each::<TimestampMicrosecondType>(texts, to, to, |text| match infinite::named(text, [i64::MIN, i64::MAX]) {
        Some(infinity) => Some(Ok(infinity)),
        None => Some(DateTime::parse(text)?.timestamp(zone).ok_or_else(|| out_of_range(to))),
    })
}

/// The `value` that `text` was read as, unless that has overflowed or underflowed.
fn float(text: &str, value: f64, to: &SqlType) -> Result<f64> {
    let has_overflowed = value.is_infinite() && text.ends_with(|c: char| c.is_ascii_digit());
    let has_underflowed = value == 0.0 && !Decimal::significant_digits(text).is_empty();
    if has_overflowed || has_underflowed { Err(out_of_range(to)) } else { Ok(one_nan_and_zero(value)) }
}

pub fn print_instants(array: &ArrayRef, zone: &Zone) -> Result<ArrayRef> {
    print_each::<TimestampMicrosecondType>(array, |texts, micros| print::instant(texts, micros, zone))
}

fn print_each<T: ArrowPrimitiveType>(
    array: &ArrayRef,
    print: impl Fn(&mut StringBuilder, T::Native) -> fmt::Result,
) -> Result<ArrayRef> {
    print_all(array.as_primitive::<T>(), print)
}

pub(super) fn print_all<T>(
    values: impl IntoIterator<Item = Option<T>>,
    print: impl Fn(&mut StringBuilder, T) -> fmt::Result,
) -> Result<ArrayRef> {
    let mut texts = StringBuilder::new();
    for value in values {
        let printed = value.map(|value| print(&mut texts, value)).transpose().map_err(Error::internal)?;
        texts.append_option(printed.map(|()| ""));
    }
    Ok(Arc::new(texts.finish()))
}

/// Fields count from 1, or from -1 at the end. Either way delimiters are found from the start, as they may overlap.
pub fn split_part(delimiters: &ArrayRef, fields: &ArrayRef, texts: &ArrayRef) -> Result<ArrayRef> {
    let fields = convert(fields, &SqlType::Int64)?;
    let choices = delimiters.as_string::<i32>().iter().zip(fields.as_primitive::<Int64Type>());
    let parts = texts.as_string::<i32>().iter().zip(choices).map(|(text, choice)| {
        let (Some(text), (Some(delimiter), Some(field))) = (text, choice) else { return Ok(None) };
        if field == 0 {
            return Err(Error::new(SqlState::new(b"22023"), "field position must not be zero"));
        }
        let distance = field.unsigned_abs() as usize;
        if delimiter.is_empty() {
            return Ok(Some(if distance == 1 { text } else { "" }));
        }
        let index = if field > 0 { Some(distance - 1) } else { text.split(delimiter).count().checked_sub(distance) };
        Ok(Some(index.and_then(|index| text.split(delimiter).nth(index)).unwrap_or_default()))
    });
    Ok(Arc::new(parts.collect::<Result<StringArray>>()?))
}

/// The characters from `starts` up to but without `ends`, counting from 1.
pub fn substring(starts: &ArrayRef, ends: &ArrayRef, texts: &ArrayRef) -> Result<ArrayRef> {
    let (starts, ends) = (convert(starts, &SqlType::Int64)?, convert(ends, &SqlType::Int64)?);
    let bounds = starts.as_primitive::<Int64Type>().iter().zip(ends.as_primitive::<Int64Type>());
    let parts = texts.as_string::<i32>().iter().zip(bounds).map(|(text, bounds)| {
        let (Some(text), (Some(start), Some(end))) = (text, bounds) else { return Ok(None) };
        if end < start {
            return Err(Error::new(SqlState::new(b"22011"), "negative substring length not allowed"));
        }
        let byte = |position: i64| text.char_indices().nth(position.max(1) as usize - 1).map_or(text.len(), |at| at.0);
        Ok(Some(&text[byte(start)..byte(end)]))
    });
    Ok(Arc::new(parts.collect::<Result<StringArray>>()?))
}
