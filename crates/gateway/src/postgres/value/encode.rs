//! Writes the values of an Arrow array. All that can fail is done once for the array, so no row is left half written.

use std::fmt::{self, Write};
use std::net::IpAddr;

use arrow::array::*;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use bytes::{BufMut, BytesMut};
use pgwire::api::Type;
use session::pg_types::{item_type, postgres_type, sql_type};
use sql::{Network, Result, SqlType, TimeZone, Zone, print};

use super::{EPOCH_DAYS, EPOCH_MICROS, IPV4_FAMILY, IPV6_FAMILY, JSONB_VERSION, numeric};
use crate::postgres::wire::{Format, with_length};

pub struct Column {
    nulls: Option<arrow::buffer::NullBuffer>,
    values: Values,
}

enum Values {
    Bool(BooleanArray),
    Int2(Int16Array),
    Int4(Int32Array),
    Int8(Int64Array),
    Float4(Float32Array),
    Float8(Float64Array),
    Numeric(StringArray),
    /// A decimal with no fraction, as the sum of a `BIGINT` is.
    Whole(Decimal128Array),
    Text(StringArray),
    Jsonb(StringArray),
    Network {
        texts: StringArray,
        networks: Vec<Option<Network>>,
        is_cidr: bool,
    },
    Bytea(BinaryArray),
    Uuid(FixedSizeBinaryArray),
    Date(Date32Array),
    Time(Time64MicrosecondArray),
    Timestamp(TimestampMicrosecondArray),
    Instant(TimestampMicrosecondArray, Zone),
    Interval(IntervalMonthDayNanoArray),
    Array {
        lists: ListArray,
        items: Box<Column>,
        item_oid: u32,
    },
}

impl Column {
    /// Values that are only written as text, which their Arrow type settles. Instants are written in UTC.
    pub fn new(array: &ArrayRef) -> Result<Self> {
        Self::of_type(array, &SqlType::of(array.data_type()), &Zone::default())
    }

    pub fn of_type(array: &ArrayRef, data_type: &SqlType, zone: &Zone) -> Result<Self> {
        let postgres = postgres_type(data_type);
        let exact = CastOptions { safe: false, ..CastOptions::default() };
        let sent = match postgres {
            Type::OID => SqlType::Int32,
            Type::OID_ARRAY => SqlType::Int32.array(),
            _ => sql_type(&postgres).unwrap_or(SqlType::Text),
        };
        let twin = || match sent.arrow() {
            same if same == *array.data_type() => Ok(array.clone()),
            other => cast_with_options(array, &other, &exact),
        };
        let values = match sent {
            SqlType::Boolean => Values::Bool(downcast_array(&twin()?)),
            SqlType::Int16 => Values::Int2(twin()?.as_primitive().clone()),
            SqlType::Int32 => Values::Int4(twin()?.as_primitive().clone()),
            SqlType::Int64 => Values::Int8(twin()?.as_primitive().clone()),
            SqlType::Float32 => Values::Float4(twin()?.as_primitive().clone()),
            SqlType::Float64 => Values::Float8(twin()?.as_primitive().clone()),
            _ if let arrow::datatypes::DataType::Decimal128(_, 0) = array.data_type() => {
                Values::Whole(array.as_primitive().clone())
            }
            SqlType::Decimal(..) | SqlType::WideDecimal(..) | SqlType::Numeric => Values::Numeric(as_text(array)?),
            SqlType::Bytea => Values::Bytea(downcast_array(&twin()?)),
            SqlType::Uuid => Values::Uuid(downcast_array(&twin()?)),
            SqlType::Date => Values::Date(twin()?.as_primitive().clone()),
            SqlType::Time => Values::Time(twin()?.as_primitive().clone()),
            SqlType::Timestamp(TimeZone::Without) => Values::Timestamp(twin()?.as_primitive().clone()),
            SqlType::Timestamp(TimeZone::With) => Values::Instant(twin()?.as_primitive().clone(), zone.clone()),
            SqlType::Interval => Values::Interval(twin()?.as_primitive().clone()),
            SqlType::Inet | SqlType::Cidr => {
                let texts = as_text(array)?;
                let networks = texts.iter().map(|text| text.map(|text| Network::parse(text, &sent)).transpose());
                Values::Network { networks: networks.collect::<Result<_>>()?, texts, is_cidr: sent == SqlType::Cidr }
            }
            SqlType::Enum(_) | SqlType::Citext | SqlType::Opaque(_) | SqlType::Reference(_) | SqlType::Vector => {
                Values::Text(as_text(array)?)
            }
            SqlType::Jsonb => Values::Jsonb(as_text(array)?),
            SqlType::Array(_) if let (Some(texts), Some(item)) = (array.as_string_opt(), data_type.item()) => {
                return Self::of_type(&sql::to_lists(texts, item)?, data_type, zone);
            }
            SqlType::Unknown
            | SqlType::Text
            | SqlType::Varchar
            | SqlType::Char
            | SqlType::Json
            | SqlType::Foreign(_) => Values::Text(as_text(array)?),
            SqlType::Array(ref sent_item) => match (array.as_list_opt::<i32>(), item_type(&postgres)) {
                (Some(lists), Some(item)) => {
                    let items = Box::new(Self::of_type(lists.values(), sent_item, zone)?);
                    Values::Array { lists: lists.clone(), items, item_oid: item.oid() }
                }
                _ => Values::Text(as_text(array)?),
            },
        };
        Ok(Self { nulls: array.logical_nulls(), values })
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Writes a value after its length, as rows and arrays hold it.
    pub(crate) fn put_field(&self, row: usize, format: Format, output: &mut BytesMut) {
        match format {
            _ if self.is_null(row) => output.put_i32(-1),
            Format::Text => with_length(output, 0, |output| self.put_text(row, output)),
            Format::Binary => with_length(output, 0, |output| self.put_binary(row, output)),
        }
    }

    pub fn put_text(&self, row: usize, output: &mut BytesMut) {
        let written = match &self.values {
            Values::Bool(values) => output.write_str(if values.value(row) { "t" } else { "f" }),
            Values::Int2(values) => output.write_str(itoa::Buffer::new().format(values.value(row))),
            Values::Int4(values) => output.write_str(itoa::Buffer::new().format(values.value(row))),
            Values::Int8(values) => output.write_str(itoa::Buffer::new().format(values.value(row))),
            Values::Whole(values) => output.write_str(itoa::Buffer::new().format(values.value(row))),
            Values::Float4(values) => print::real(output, values.value(row)),
            Values::Float8(values) => print::double(output, values.value(row)),
            Values::Numeric(values) | Values::Text(values) | Values::Jsonb(values) => {
                output.write_str(values.value(row))
            }
            Values::Network { texts, .. } => output.write_str(texts.value(row)),
            Values::Bytea(values) => print::bytes(output, values.value(row)),
            Values::Uuid(values) => print::uuid(output, values.value(row)),
            Values::Date(days) => print::date(output, days.value(row)),
            Values::Time(micros) => print::clock(output, micros.value(row).unsigned_abs()),
            Values::Timestamp(micros) => print::timestamp(output, micros.value(row)),
            Values::Instant(micros, zone) => print::instant(output, micros.value(row), zone),
            Values::Interval(values) => print::interval(output, values.value(row)),
            Values::Array { lists, items, .. } => items.put_array_text(items_of(lists, row), output),
        };
        written.expect("a buffer grows to take what is written");
    }

    fn put_binary(&self, row: usize, output: &mut BytesMut) {
        match &self.values {
            Values::Bool(values) => output.put_u8(values.value(row).into()),
            Values::Int2(values) => output.put_i16(values.value(row)),
            Values::Int4(values) => output.put_i32(values.value(row)),
            Values::Int8(values) => output.put_i64(values.value(row)),
            Values::Float4(values) => output.put_f32(values.value(row)),
            Values::Float8(values) => output.put_f64(values.value(row)),
            Values::Numeric(values) => numeric::encode(values.value(row), output),
            Values::Whole(values) => numeric::encode(itoa::Buffer::new().format(values.value(row)), output),
            Values::Text(values) => output.put_slice(values.value(row).as_bytes()),
            Values::Jsonb(values) => {
                output.put_u8(JSONB_VERSION);
                output.put_slice(values.value(row).as_bytes());
            }
            Values::Network { networks, is_cidr, .. } => {
                let Some(Network { address, prefix_bits }) = networks[row] else { return };
                let (family, bytes) = match address {
                    IpAddr::V4(address) => (IPV4_FAMILY, address.octets().to_vec()),
                    IpAddr::V6(address) => (IPV6_FAMILY, address.octets().to_vec()),
                };
                output.put_slice(&[family, prefix_bits, u8::from(*is_cidr), bytes.len() as u8]);
                output.put_slice(&bytes);
            }
            Values::Bytea(values) => output.put_slice(values.value(row)),
            Values::Uuid(values) => output.put_slice(values.value(row)),
            Values::Date(days) => output.put_i32(match days.value(row) {
                i32::MAX => i32::MAX,
                days => days.saturating_sub(EPOCH_DAYS),
            }),
            Values::Time(micros) => output.put_i64(micros.value(row)),
            Values::Timestamp(micros) | Values::Instant(micros, _) => output.put_i64(match micros.value(row) {
                i64::MAX => i64::MAX,
                micros => micros.saturating_sub(EPOCH_MICROS),
            }),
            Values::Interval(values) => {
                let interval = values.value(row);
                output.put_i64(interval.nanoseconds / 1000);
                output.put_i32(interval.days);
                output.put_i32(interval.months);
            }
            Values::Array { lists, items, item_oid } => {
                let rows = items_of(lists, row);
                let has_nulls = rows.clone().any(|item| items.is_null(item));
                // An empty array has no dimension, and so no length and no lower bound.
                let header = [(!rows.is_empty()).into(), has_nulls.into(), *item_oid, rows.len() as u32, 1];
                header[..if rows.is_empty() { 3 } else { 5 }].iter().for_each(|&word| output.put_u32(word));
                rows.for_each(|item| items.put_field(item, Format::Binary, output));
            }
        }
    }

    fn put_array_text(&self, rows: std::ops::Range<usize>, output: &mut BytesMut) -> fmt::Result {
        let item = |row: usize| {
            let mut text = BytesMut::new();
            (!self.is_null(row)).then(|| self.put_text(row, &mut text))?;
            Some(String::from_utf8_lossy(&text).into_owned())
        };
        output.write_str(&print::array(rows.map(item)))
    }
}

fn items_of(lists: &ListArray, row: usize) -> std::ops::Range<usize> {
    lists.value_offsets()[row] as usize..lists.value_offsets()[row + 1] as usize
}

fn as_text(array: &ArrayRef) -> Result<StringArray> {
    if let Some(strings) = array.as_string_opt::<i32>() {
        return Ok(strings.clone());
    }
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::default())?;
    let mut strings = StringBuilder::new();
    for row in 0..array.len() {
        formatter.value(row).write(&mut strings)?;
        strings.append_value("");
    }
    Ok(strings.finish())
}
