//! Reads the values that clients send as parameters, and in binary `COPY`.

use std::net::IpAddr;

use arrow::datatypes::{DataType, IntervalMonthDayNano};
use bytes::Bytes;
use datafusion::common::ScalarValue;
use pgwire::api::Type;
use session::pg_types::item_type;
use sql::{Error, Result, SqlState, SqlType};

use super::{EPOCH_DAYS, EPOCH_MICROS, IPV4_FAMILY, IPV6_FAMILY, JSONB_VERSION, MICROS_PER_DAY, numeric};
use crate::postgres::wire::{Fields, Format, utf8};

const INVALID_BINARY: SqlState = SqlState::new(b"22P03");

pub fn decode_parameter(postgres: &Type, format: Format, bytes: Option<Bytes>) -> Result<ScalarValue> {
    let value = match (bytes, format, item_type(postgres)) {
        (None, ..) => ScalarValue::Null,
        (Some(bytes), Format::Binary, _) => decode_binary(postgres, bytes)?,
        (Some(bytes), Format::Text, Some(_)) => {
            list(sql::array_items(utf8(&bytes)?)?.into_iter().map(|item| Some(item?.as_ref().into())).collect())
        }
        (Some(bytes), Format::Text, None) => utf8(&bytes)?.into(),
    };
    Ok(match value {
        ScalarValue::Utf8(Some(text)) if *postgres == Type::BPCHAR => text.trim_end_matches(' ').into(),
        value => value,
    })
}

/// About the most that decoding `bytes` takes. An item of an array may be one comma, and a NUMERIC of ten bytes may
/// have two thousand digits.
pub fn decoding_bytes(postgres: &Type, format: Format, bytes: &[u8]) -> usize {
    /// An item is held in a vector that doubles, in another, and as an array of its own, before all are joined.
    const ITEM_BYTES: usize = 6 * size_of::<ScalarValue>();
    let Some(item) = item_type(postgres) else {
        let is_packed = *postgres == Type::NUMERIC && format == Format::Binary;
        return size_of::<ScalarValue>() + if is_packed { numeric::text_bytes(bytes) } else { bytes.len() };
    };
    if format == Format::Text {
        return 2 * bytes.len() + ITEM_BYTES * bytes.split(|&byte| byte == b',').count();
    }
    // Five numbers come before the items, each of which starts with its length.
    let mut rest = bytes.get(5 * size_of::<i32>()..).unwrap_or_default();
    let mut total_bytes = ITEM_BYTES;
    while let Some((length, after)) = rest.split_first_chunk() {
        let length = usize::try_from(i32::from_be_bytes(*length)).unwrap_or(0).min(after.len());
        total_bytes += ITEM_BYTES + 2 * decoding_bytes(item, format, &after[..length]);
        rest = &after[length..];
    }
    total_bytes
}

/// A value of a binary `COPY`. An array comes out as its text, since an empty one has no type of items.
pub fn decode_field(postgres: &Type, bytes: Bytes) -> Result<ScalarValue> {
    match decode_binary(postgres, bytes)? {
        ScalarValue::List(list) => Ok(ScalarValue::try_from_array(&sql::convert(&(list as _), &SqlType::Text)?, 0)?),
        value => Ok(value),
    }
}

/// A NUMERIC comes out as its text, since values of one column may differ in scale.
fn decode_binary(postgres: &Type, bytes: Bytes) -> Result<ScalarValue> {
    let out_of_range =
        || Error::new(SqlState::DATETIME_OVERFLOW, format!("a value of type {postgres} is out of range"));
    let micros = |bytes| match i64::from_be_bytes(exactly(postgres, bytes)?) {
        infinite @ (i64::MIN | i64::MAX) => Ok(infinite),
        micros => micros.checked_add(EPOCH_MICROS).filter(|&micros| micros != i64::MAX).ok_or_else(out_of_range),
    };
    Ok(match *postgres {
        Type::BOOL => (exactly(postgres, &bytes)? != [0]).into(),
        Type::INT2 => i16::from_be_bytes(exactly(postgres, &bytes)?).into(),
        Type::INT4 => i32::from_be_bytes(exactly(postgres, &bytes)?).into(),
        Type::INT8 => i64::from_be_bytes(exactly(postgres, &bytes)?).into(),
        Type::OID => i64::from(u32::from_be_bytes(exactly(postgres, &bytes)?)).into(),
        Type::FLOAT4 => widened(f32::from_be_bytes(exactly(postgres, &bytes)?)).into(),
        Type::FLOAT8 => f64::from_be_bytes(exactly(postgres, &bytes)?).into(),
        Type::NUMERIC => numeric::decode(Fields(bytes))?.into(),
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR | Type::JSON => utf8(&bytes)?.into(),
        Type::JSONB => match bytes.split_first() {
            Some((&JSONB_VERSION, text)) => utf8(text)?.into(),
            _ => return Err(Error::new(INVALID_BINARY, "a binary value of type jsonb starts with the version 1")),
        },
        Type::INET | Type::CIDR => match bytes[..] {
            [IPV4_FAMILY, bits, _, 4, ref address @ ..] => {
                format!("{}/{bits}", IpAddr::from(exactly::<4>(postgres, address)?)).into()
            }
            [IPV6_FAMILY, bits, _, 16, ref address @ ..] => {
                format!("{}/{bits}", IpAddr::from(exactly::<16>(postgres, address)?)).into()
            }
            _ => {
                return Err(Error::new(
                    INVALID_BINARY,
                    format!("a binary value of type {postgres} has no known family"),
                ));
            }
        },
        Type::BYTEA => ScalarValue::Binary(Some(bytes.into())),
        Type::UUID => ScalarValue::FixedSizeBinary(16, Some(exactly::<16>(postgres, &bytes)?.into())),
        Type::DATE => ScalarValue::Date32(Some(match i32::from_be_bytes(exactly(postgres, &bytes)?) {
            infinite @ (i32::MIN | i32::MAX) => infinite,
            days => days.checked_add(EPOCH_DAYS).filter(|&days| days != i32::MAX).ok_or_else(out_of_range)?,
        })),
        Type::TIME => match i64::from_be_bytes(exactly(postgres, &bytes)?) {
            micros @ 0..=MICROS_PER_DAY => ScalarValue::Time64Microsecond(Some(micros)),
            _ => return Err(out_of_range()),
        },
        Type::TIMESTAMP => ScalarValue::TimestampMicrosecond(Some(micros(&bytes)?), None),
        Type::TIMESTAMPTZ => ScalarValue::TimestampMicrosecond(Some(micros(&bytes)?), Some("UTC".into())),
        Type::INTERVAL => {
            let packed = i128::from_be_bytes(exactly(postgres, &bytes)?);
            let nanos = ((packed >> 64) as i64).checked_mul(1000).ok_or_else(out_of_range)?;
            let (days, months) = ((packed >> 32) as i32, packed as i32);
            ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano::new(months, days, nanos)))
        }
        _ => match item_type(postgres) {
            Some(item) => list(binary_items(item, Fields(bytes))?),
            None => return Err(Error::unsupported(format!("a binary value of type {postgres}"))),
        },
    })
}

/// The double that the text of `real` stands for, so that it gains no digits, and means the same in both formats.
fn widened(real: f32) -> f64 {
    // Rounding twice can lead to a neighbour.
    real.to_string().parse::<f64>().ok().filter(|double| *double as f32 == real).unwrap_or(real.into())
}

fn exactly<const N: usize>(postgres: &Type, bytes: &[u8]) -> Result<[u8; N]> {
    let wrong = |_| format!("a binary value of type {postgres} takes {N} bytes, but this one has {}", bytes.len());
    bytes.try_into().map_err(|error| Error::new(INVALID_BINARY, wrong(error)))
}

/// Items are of one type, or `None`.
fn list(items: Vec<Option<ScalarValue>>) -> ScalarValue {
    let data_type = items.iter().flatten().next().map_or(DataType::Utf8, ScalarValue::data_type);
    let null = ScalarValue::try_new_null(&data_type).unwrap_or(ScalarValue::Null);
    let items: Vec<_> = items.into_iter().map(|item| item.unwrap_or_else(|| null.clone())).collect();
    ScalarValue::List(ScalarValue::new_list_nullable(&items, &data_type))
}

fn binary_items(item: &Type, mut fields: Fields) -> Result<Vec<Option<ScalarValue>>> {
    let (dimensions, _has_nulls, _item_oid) = (fields.i32()?, fields.i32()?, fields.i32()?);
    let (length, lower_bound) = match dimensions {
        0 => (0, 1),
        1 => (fields.i32()?, fields.i32()?),
        _ => return Err(Error::unsupported("an array of several dimensions")),
    };
    // Some drivers send 0, which means nothing to them.
    if !matches!(lower_bound, 0 | 1) {
        return Err(Error::unsupported("an array with bounds of its own"));
    }
    (0..length).map(|_| fields.value()?.map(|bytes| decode_binary(item, bytes)).transpose()).collect()
}
