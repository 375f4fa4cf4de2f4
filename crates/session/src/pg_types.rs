//! PostgreSQL's type for each of Arrow's, and the reverse.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, IntervalUnit, TimeUnit};
use postgres_types::Type;
use sql::TextType;

/// Each Postgres type that is sent, the type of an array of it, and its size in bytes if that is fixed.
const TYPES: [(Type, Type, i16); 14] = [
    (Type::BOOL, Type::BOOL_ARRAY, 1),
    (Type::INT2, Type::INT2_ARRAY, 2),
    (Type::INT4, Type::INT4_ARRAY, 4),
    (Type::INT8, Type::INT8_ARRAY, 8),
    (Type::FLOAT4, Type::FLOAT4_ARRAY, 4),
    (Type::FLOAT8, Type::FLOAT8_ARRAY, 8),
    (Type::NUMERIC, Type::NUMERIC_ARRAY, -1),
    (Type::TEXT, Type::TEXT_ARRAY, -1),
    (Type::BYTEA, Type::BYTEA_ARRAY, -1),
    (Type::DATE, Type::DATE_ARRAY, 4),
    (Type::TIME, Type::TIME_ARRAY, 8),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, 8),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, 8),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, 16),
];

/// The type that clients are told. What has no twin in Postgres is text.
pub fn postgres_type(data_type: &DataType) -> Type {
    match data_type {
        DataType::Boolean => Type::BOOL,
        DataType::Int8 | DataType::UInt8 | DataType::Int16 => Type::INT2,
        DataType::UInt16 | DataType::Int32 => Type::INT4,
        DataType::UInt32 | DataType::Int64 | DataType::UInt64 => Type::INT8,
        DataType::Float16 | DataType::Float32 => Type::FLOAT4,
        DataType::Float64 => Type::FLOAT8,
        DataType::Binary | DataType::LargeBinary | DataType::BinaryView | DataType::FixedSizeBinary(_) => Type::BYTEA,
        DataType::Date32 | DataType::Date64 => Type::DATE,
        DataType::Time32(_) | DataType::Time64(_) => Type::TIME,
        DataType::Timestamp(_, None) => Type::TIMESTAMP,
        DataType::Timestamp(_, Some(_)) => Type::TIMESTAMPTZ,
        DataType::Interval(_) | DataType::Duration(_) => Type::INTERVAL,
        DataType::Dictionary(_, values) => postgres_type(values),
        DataType::List(item) => {
            let item = postgres_type(item.data_type());
            TYPES.into_iter().find(|(scalar, ..)| *scalar == item).map_or(Type::TEXT, |(_, array, _)| array)
        }
        decimal if decimal.is_decimal() => Type::NUMERIC,
        _ => Type::TEXT,
    }
}

pub fn size_bytes(postgres: &Type) -> i16 {
    TYPES.iter().find(|(scalar, ..)| scalar == postgres).map_or(-1, |(.., size)| *size)
}

/// A decimal's precision and scale, packed as Postgres does.
pub fn modifier(data_type: &DataType) -> i32 {
    match data_type {
        DataType::Decimal128(precision, scale @ 0..) => (i32::from(*precision) << 16 | i32::from(*scale)) + 4,
        _ => -1,
    }
}

/// The Arrow type that values of a Postgres type have. A NUMERIC's scale comes with each value.
pub fn arrow_type(postgres: &Type) -> Option<DataType> {
    Some(match *postgres {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 | Type::OID => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::NUMERIC => DataType::Decimal128(38, 9),
        Type::TEXT | Type::VARCHAR | Type::BPCHAR | Type::NAME | Type::CHAR => DataType::Utf8,
        Type::BYTEA => DataType::Binary,
        Type::DATE => DataType::Date32,
        Type::TIME => DataType::Time64(TimeUnit::Microsecond),
        Type::TIMESTAMP => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TIMESTAMPTZ => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Type::INTERVAL => DataType::Interval(IntervalUnit::MonthDayNano),
        _ => DataType::List(Arc::new(Field::new_list_field(arrow_type(item_type(postgres)?)?, true))),
    })
}

/// That of a value of this type, or of its items.
pub fn text_type(postgres: &Type) -> Option<TextType> {
    match *item_type(postgres).unwrap_or(postgres) {
        Type::TEXT | Type::NAME | Type::CHAR => Some(TextType::Text),
        Type::VARCHAR => Some(TextType::Varchar),
        Type::BPCHAR => Some(TextType::Char),
        _ => None,
    }
}

pub fn item_type(postgres: &Type) -> Option<&Type> {
    match postgres.kind() {
        postgres_types::Kind::Array(item) => Some(item),
        _ => None,
    }
}
