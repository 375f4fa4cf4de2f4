//! PostgreSQL's type for each of ours, and the reverse.

use postgres_types::Type;
use repr::{Referent, SqlType, TimeZone};

/// Each Postgres type that is sent, the type of an array of it, and its size in bytes if that is fixed.
const TYPES: [(Type, Type, i16); 21] = [
    (Type::OID, Type::OID_ARRAY, 4),
    (Type::INET, Type::INET_ARRAY, -1),
    (Type::CIDR, Type::CIDR_ARRAY, -1),
    (Type::JSON, Type::JSON_ARRAY, -1),
    (Type::JSONB, Type::JSONB_ARRAY, -1),
    (Type::VARCHAR, Type::VARCHAR_ARRAY, -1),
    (Type::BOOL, Type::BOOL_ARRAY, 1),
    (Type::INT2, Type::INT2_ARRAY, 2),
    (Type::INT4, Type::INT4_ARRAY, 4),
    (Type::INT8, Type::INT8_ARRAY, 8),
    (Type::FLOAT4, Type::FLOAT4_ARRAY, 4),
    (Type::FLOAT8, Type::FLOAT8_ARRAY, 8),
    (Type::NUMERIC, Type::NUMERIC_ARRAY, -1),
    (Type::TEXT, Type::TEXT_ARRAY, -1),
    (Type::BYTEA, Type::BYTEA_ARRAY, -1),
    (Type::UUID, Type::UUID_ARRAY, 16),
    (Type::DATE, Type::DATE_ARRAY, 4),
    (Type::TIME, Type::TIME_ARRAY, 8),
    (Type::TIMESTAMP, Type::TIMESTAMP_ARRAY, 8),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY, 8),
    (Type::INTERVAL, Type::INTERVAL_ARRAY, 16),
];

/// The type that clients are told. What has no twin in Postgres is text.
pub fn postgres_type(data_type: &SqlType) -> Type {
    match data_type {
        SqlType::Boolean => Type::BOOL,
        SqlType::Int16 => Type::INT2,
        SqlType::Int32 => Type::INT4,
        SqlType::Int64 => Type::INT8,
        SqlType::Float64 => Type::FLOAT8,
        SqlType::Decimal(..) | SqlType::WideDecimal(..) | SqlType::Numeric => Type::NUMERIC,
        SqlType::Unknown | SqlType::Text | SqlType::Enum(_) | SqlType::Citext | SqlType::Opaque(_) => Type::TEXT,
        SqlType::Reference(Referent::Any) => Type::OID,
        SqlType::Reference(_) | SqlType::Vector => Type::TEXT,
        SqlType::Inet => Type::INET,
        SqlType::Cidr => Type::CIDR,
        SqlType::Varchar => Type::VARCHAR,
        SqlType::Char => Type::BPCHAR,
        SqlType::Bytea => Type::BYTEA,
        SqlType::Date => Type::DATE,
        SqlType::Timestamp(TimeZone::Without) => Type::TIMESTAMP,
        SqlType::Timestamp(TimeZone::With) => Type::TIMESTAMPTZ,
        SqlType::Interval => Type::INTERVAL,
        SqlType::Array(item) => {
            let item = postgres_type(if **item == SqlType::Char { &SqlType::Text } else { item });
            TYPES.into_iter().find(|(scalar, ..)| *scalar == item).map_or(Type::TEXT, |(_, array, _)| array)
        }
        SqlType::Float32 => Type::FLOAT4,
        SqlType::Time => Type::TIME,
        SqlType::Uuid => Type::UUID,
        SqlType::Json => Type::JSON,
        SqlType::Jsonb => Type::JSONB,
        SqlType::Foreign(arrow) => match SqlType::holding(arrow) {
            SqlType::Foreign(_) => Type::TEXT,
            ours => postgres_type(&ours),
        },
    }
}

pub fn size_bytes(postgres: &Type) -> i16 {
    TYPES.iter().find(|(scalar, ..)| scalar == postgres).map_or(-1, |(.., size)| *size)
}

/// A decimal's precision and scale, packed as Postgres does.
pub fn modifier(data_type: &SqlType) -> i32 {
    match data_type {
        SqlType::Decimal(precision, scale @ 0..) => (i32::from(*precision) << 16 | i32::from(*scale)) + 4,
        SqlType::Array(item) => modifier(item),
        _ => -1,
    }
}

/// Our type for values of a Postgres type.
pub fn sql_type(postgres: &Type) -> Option<SqlType> {
    Some(match *postgres {
        Type::BOOL => SqlType::Boolean,
        Type::INT2 => SqlType::Int16,
        Type::INT4 => SqlType::Int32,
        Type::INT8 | Type::OID => SqlType::Int64,
        Type::FLOAT4 => SqlType::Float32,
        Type::FLOAT8 => SqlType::Float64,
        Type::NUMERIC => SqlType::Numeric,
        Type::TEXT | Type::NAME | Type::CHAR => SqlType::Text,
        Type::VARCHAR => SqlType::Varchar,
        Type::BPCHAR => SqlType::Char,
        Type::BYTEA => SqlType::Bytea,
        Type::DATE => SqlType::Date,
        Type::TIME => SqlType::Time,
        Type::UUID => SqlType::Uuid,
        Type::JSON => SqlType::Json,
        Type::INET => SqlType::Inet,
        Type::CIDR => SqlType::Cidr,
        Type::JSONB => SqlType::Jsonb,
        Type::TIMESTAMP => SqlType::Timestamp(TimeZone::Without),
        Type::TIMESTAMPTZ => SqlType::Timestamp(TimeZone::With),
        Type::INTERVAL => SqlType::Interval,
        _ => sql_type(item_type(postgres)?)?.array(),
    })
}

pub fn item_type(postgres: &Type) -> Option<&Type> {
    match postgres.kind() {
        postgres_types::Kind::Array(item) => Some(item),
        _ => None,
    }
}
