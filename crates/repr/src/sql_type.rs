//! The types of SQL's values, and how Arrow holds each.
//!
//! Every SQL type has one Arrow type, but several may share it. So an array does not say which type its values have.
//! A [`Field`] does: [`SqlType::of_field`] gives back the type that [`SqlType::field`] made it from.
//!
//! To add a type, add its variant here. The compiler then lists the matches that must say what it does, and
//! `cargo test --workspace --lib plain_type` the lists that must have it.

use std::fmt;
use std::sync::Arc;

use datafusion_common::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};

use crate::EnumType;

/// The key in a field's metadata that names its type, if its Arrow type alone would stand for another.
const TYPE_KEY: &str = "sql_type";
/// The types without parameters, by whose names that key goes.
pub const PLAIN_TYPES: [SqlType; 23] = {
    use SqlType::*;
    let [local, instant] = [TimeZone::Without, TimeZone::With];
    [
        Numeric,
        Varchar,
        Char,
        Jsonb,
        Json,
        Text,
        Boolean,
        Int16,
        Int32,
        Int64,
        Float32,
        Float64,
        Bytea,
        Uuid,
        Date,
        Time,
        Timestamp(local),
        Timestamp(instant),
        Interval,
        Inet,
        Cidr,
        Citext,
        Vector,
    ]
};

/// The names of the [opaque](SqlType::Opaque) types: PostgreSQL's own, those of common extensions, and one for all the rest.
const OPAQUE: &str = "bit varbit money timetz xml macaddr macaddr8 tsvector tsquery jsonpath pg_lsn point line lseg box path \
    polygon circle int4range int8range numrange tsrange tstzrange daterange int4multirange int8multirange nummultirange \
    tsmultirange tstzmultirange datemultirange hstore ltree cube geometry geography vector opaque";

const EXTENSION_KEY: &str = "ARROW:extension:name";
/// The name that Arrow's metadata gives to a column of UUIDs.
pub const UUID_EXTENSION: &str = "arrow.uuid";
/// And to one of JSON texts.
pub const JSON_EXTENSION: &str = "arrow.json";

/// A narrower integer is less than a wider one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SqlType {
    /// That of `NULL`, a quoted literal or a parameter, until its context decides.
    Unknown,
    Boolean,
    Int16,
    Int32,
    Int64,
    Float32,
    Float64,
    /// An exact number with a precision of up to 38 digits, and a scale.
    Decimal(u8, i8),
    /// The same of up to 76 digits. Only the planner makes one, as for a sum that must not overflow.
    WideDecimal(u8, i8),
    /// An exact number with a scale of its own; see [`crate::Numeric`].
    Numeric,
    Text,
    Varchar,
    /// Text that never ends in a blank.
    Char,
    Bytea,
    Uuid,
    Date,
    /// Microseconds since midnight, up to a whole day.
    Time,
    /// In microseconds.
    Timestamp(TimeZone),
    Interval,
    /// Of one dimension. Arrow's clients get it as a list: see [`Self::for_arrow_clients`].
    Array(Arc<SqlType>),
    /// An Arrow type that holds no SQL type as it is. A client, or one of DataFusion's functions, gives or takes it.
    Foreign(#[serde(with = "by_name")] DataType),
    Json,
    Jsonb,
    Enum(Arc<EnumType>),
    Inet,
    Cidr,
    /// Text that is compared in lower case.
    Citext,
    /// A type of PostgreSQL's, by its name, of which nothing is known here. Its values are the texts that they were given as.
    Opaque(Arc<str>),
    /// The number of something in the catalog, held as its name. Only a query about the catalog has such values.
    Reference(Referent),
    /// The catalog's array of numbers that starts at position 0, and is shown as `1 2`.
    Vector,
}

/// What a [`SqlType::Reference`] refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Referent {
    Relation,
    Type,
    Schema,
    Function,
    Role,
    /// It is shown by its number. Only the items of arrays are of this type.
    Any,
}

impl Referent {
    pub const ALL: [Self; 6] = [Self::Relation, Self::Type, Self::Schema, Self::Function, Self::Role, Self::Any];

    pub fn type_name(self) -> &'static str {
        match self {
            Self::Relation => "regclass",
            Self::Type => "regtype",
            Self::Schema => "regnamespace",
            Self::Function => "regproc",
            Self::Role => "regrole",
            Self::Any => "oid",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TimeZone {
    Without,
    With,
}

impl SqlType {
    /// The Arrow type that holds its values: in expressions and in arrangements.
    pub fn arrow(&self) -> DataType {
        match self {
            Self::Unknown => DataType::Null,
            Self::Boolean => DataType::Boolean,
            Self::Int16 => DataType::Int16,
            Self::Int32 => DataType::Int32,
            Self::Int64 => DataType::Int64,
            Self::Float32 => DataType::Float32,
            Self::Float64 => DataType::Float64,
            Self::Decimal(precision, scale) => DataType::Decimal128(*precision, *scale),
            Self::WideDecimal(precision, scale) => DataType::Decimal256(*precision, *scale),
            Self::Numeric | Self::Text | Self::Varchar | Self::Char => DataType::Utf8,
            Self::Bytea => DataType::Binary,
            Self::Uuid => DataType::FixedSizeBinary(16),
            Self::Date => DataType::Date32,
            Self::Time => DataType::Time64(TimeUnit::Microsecond),
            Self::Timestamp(TimeZone::Without) => DataType::Timestamp(TimeUnit::Microsecond, None),
            Self::Timestamp(TimeZone::With) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
            Self::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Self::Json | Self::Jsonb | Self::Array(_) | Self::Enum(_) => DataType::Utf8,
            Self::Inet | Self::Cidr | Self::Citext | Self::Opaque(_) => DataType::Utf8,
            Self::Reference(_) | Self::Vector => DataType::Utf8,
            Self::Foreign(arrow) => arrow.clone(),
        }
    }

    /// The plainest type whose [`Self::arrow`] is exactly `arrow`.
    pub fn of(arrow: &DataType) -> Self {
        let nearest = Self::holding(arrow);
        if nearest.arrow() == *arrow { nearest } else { Self::Foreign(arrow.clone()) }
    }

    /// The type that values of `arrow` are converted to. It is foreign only if SQL has none for them.
    pub fn holding(arrow: &DataType) -> Self {
        match arrow {
            DataType::Null => Self::Unknown,
            DataType::Boolean => Self::Boolean,
            DataType::Int8 | DataType::UInt8 | DataType::Int16 => Self::Int16,
            DataType::UInt16 | DataType::Int32 => Self::Int32,
            DataType::UInt32 | DataType::UInt64 | DataType::Int64 => Self::Int64,
            DataType::Float16 | DataType::Float32 => Self::Float32,
            DataType::Float64 => Self::Float64,
            DataType::Decimal32(precision, scale)
            | DataType::Decimal64(precision, scale)
            | DataType::Decimal128(precision, scale) => Self::Decimal(*precision, *scale),
            DataType::Decimal256(precision, scale) => Self::WideDecimal(*precision, *scale),
            DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => Self::Text,
            DataType::FixedSizeBinary(16) => Self::Uuid,
            DataType::Binary | DataType::LargeBinary | DataType::BinaryView | DataType::FixedSizeBinary(_) => {
                Self::Bytea
            }
            DataType::Date32 | DataType::Date64 => Self::Date,
            DataType::Time32(_) | DataType::Time64(_) => Self::Time,
            DataType::Timestamp(_, None) => Self::Timestamp(TimeZone::Without),
            DataType::Timestamp(_, Some(_)) => Self::Timestamp(TimeZone::With),
            DataType::Interval(_) | DataType::Duration(_) => Self::Interval,
            DataType::Dictionary(_, values) => Self::holding(values),
            DataType::RunEndEncoded(_, values) => Self::holding(values.data_type()),
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _)
                if !matches!(Self::holding(item.data_type()), Self::Array(_) | Self::Foreign(_)) =>
            {
                Self::holding(item.data_type()).array()
            }
            other => Self::Foreign(other.clone()),
        }
    }

    /// A field of this type that may be NULL.
    pub fn field(&self, name: impl Into<String>) -> Field {
        let extension = match self {
            Self::Uuid => Some(UUID_EXTENSION),
            Self::Json | Self::Jsonb => Some(JSON_EXTENSION),
            _ => None,
        };
        let own_name = (Self::of(&self.arrow()) != *self).then(|| (TYPE_KEY.to_owned(), self.to_string()));
        let metadata = extension.map(|name| (EXTENSION_KEY.to_owned(), name.to_owned())).into_iter().chain(own_name);
        let labels = self.item().unwrap_or(self).as_enum().into_iter().flat_map(EnumType::metadata);
        Field::new(name, self.arrow(), true).with_metadata(metadata.chain(labels).collect())
    }

    /// A name in the metadata counts only if it fits the field's Arrow type, since a client may have made it up.
    pub fn of_field(field: &Field) -> Self {
        let named = field.metadata().get(TYPE_KEY).and_then(|name| match EnumType::of_metadata(field.metadata()) {
            Some(own) if own.name == *name => Some(Self::Enum(own.into())),
            Some(item) => Some(Self::Enum(item.into()).array()),
            None => Self::named(name),
        });
        named.filter(|named| named.arrow() == *field.data_type()).unwrap_or_else(|| Self::of(field.data_type()))
    }

    /// The type that is displayed so.
    fn named(name: &str) -> Option<Self> {
        if let Some(item) = name.strip_suffix("[]").filter(|item| !item.ends_with(']')) {
            return Self::named(item).map(Self::array);
        }
        if let Some(digits) = name.strip_prefix("DECIMAL(") {
            let (precision, scale) = digits.strip_suffix(')')?.split_once(", ")?;
            let (precision, scale) = (precision.parse().ok()?, scale.parse().ok()?);
            let is_narrow = precision <= DECIMAL128_MAX_PRECISION;
            return Some(if is_narrow { Self::Decimal(precision, scale) } else { Self::WideDecimal(precision, scale) });
        }
        let mut plain = PLAIN_TYPES.into_iter().chain(Referent::ALL.map(Self::Reference));
        plain.find(|plain| plain.plain_name() == name).or_else(|| Self::opaque(name))
    }

    pub fn opaque(name: &str) -> Option<Self> {
        OPAQUE.split(' ').any(|known| known == name).then(|| Self::Opaque(name.into()))
    }

    /// Those of an enum or of an array of one. Any other type has none.
    pub fn labels(&self) -> &[String] {
        self.item().unwrap_or(self).as_enum().map_or(&[], |own| &own.labels)
    }

    /// Whether they are one type, though an enum may have got labels between the two.
    pub fn is_same_but_for_labels(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Enum(ours), Self::Enum(theirs)) => ours.name == theirs.name,
            (Self::Array(ours), Self::Array(theirs)) => ours.is_same_but_for_labels(theirs),
            _ => self == other,
        }
    }

    /// Whether it is an enum or an array of one.
    pub fn is_of_enum(&self) -> bool {
        self.item().unwrap_or(self).as_enum().is_some()
    }

    pub fn as_enum(&self) -> Option<&EnumType> {
        if let Self::Enum(own) = self { Some(own) } else { None }
    }

    /// A field of ours as Arrow's clients get it: an array is a list there.
    pub fn for_arrow_clients(field: &Field) -> Field {
        match Self::of_field(field) {
            Self::Array(item) => field.clone().with_data_type(DataType::new_list(item.arrow(), true)),
            _ => field.clone(),
        }
    }

    /// Whether it is no text, but each value is held as the one text that PostgreSQL prints for it.
    pub fn is_held_as_printed(&self) -> bool {
        !self.is_text() && !matches!(self, Self::Foreign(_)) && self.arrow() == DataType::Utf8
    }

    /// Whether two of its values can be equal and yet differ, as `1.0` and `1.00` do, or a day and 24 hours.
    pub fn has_spellings(&self) -> bool {
        matches!(self.item().unwrap_or(self), Self::Numeric | Self::Interval | Self::Jsonb | Self::Citext)
    }

    /// The type of an array of these.
    pub fn array(self) -> Self {
        Self::Array(Arc::new(self))
    }

    /// The type of an array's items.
    pub fn item(&self) -> Option<&Self> {
        if let Self::Array(item) = self { Some(item) } else { None }
    }

    /// `TEXT` for any type of text, `TEXT[]` for `VARCHAR[]`, and otherwise this type.
    pub fn or_plain_text(&self) -> Self {
        match self {
            Self::Varchar | Self::Char => Self::Text,
            Self::Array(item) if **item == Self::Varchar => Self::Text.array(),
            _ => self.clone(),
        }
    }

    pub fn is_text(&self) -> bool {
        matches!(self, Self::Text | Self::Varchar | Self::Char)
    }

    pub fn is_integer(&self) -> bool {
        matches!(self, Self::Int16 | Self::Int32 | Self::Int64)
    }

    pub fn is_floating(&self) -> bool {
        matches!(self, Self::Float32 | Self::Float64)
    }

    /// Whether it is exact, and may have a fraction.
    pub fn is_decimal(&self) -> bool {
        matches!(self, Self::Decimal(..) | Self::WideDecimal(..) | Self::Numeric)
    }

    pub fn is_exact(&self) -> bool {
        self.is_integer() || self.is_decimal()
    }

    /// Whether it is any type of number.
    pub fn is_numeric(&self) -> bool {
        self.is_exact() || self.is_floating()
    }

    pub fn is_temporal(&self) -> bool {
        matches!(self, Self::Date | Self::Time | Self::Timestamp(_) | Self::Interval)
    }

    /// Its name, less any parameters.
    fn plain_name(&self) -> &str {
        match self {
            Self::Unknown | Self::Foreign(_) => "unknown",
            Self::Boolean => "BOOLEAN",
            Self::Int16 => "SMALLINT",
            Self::Int32 => "INTEGER",
            Self::Int64 => "BIGINT",
            Self::Float32 => "REAL",
            Self::Float64 => "DOUBLE PRECISION",
            Self::Decimal(..) | Self::WideDecimal(..) => "DECIMAL",
            Self::Numeric => "NUMERIC",
            Self::Text => "TEXT",
            Self::Varchar => "VARCHAR",
            Self::Char => "CHAR",
            Self::Bytea => "BYTEA",
            Self::Uuid => "UUID",
            Self::Date => "DATE",
            Self::Time => "TIME",
            Self::Timestamp(TimeZone::Without) => "TIMESTAMP",
            Self::Timestamp(TimeZone::With) => "TIMESTAMPTZ",
            Self::Interval => "INTERVAL",
            Self::Array(_) => "ARRAY",
            Self::Json => "JSON",
            Self::Jsonb => "JSONB",
            Self::Enum(own) => &own.name,
            Self::Inet => "INET",
            Self::Cidr => "CIDR",
            Self::Citext => "CITEXT",
            Self::Opaque(name) => name,
            Self::Reference(referent) => referent.type_name(),
            Self::Vector => "int2vector",
        }
    }
}

/// Its name in SQL.
impl fmt::Display for SqlType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal(precision, scale) | Self::WideDecimal(precision, scale) => {
                write!(f, "DECIMAL({precision}, {scale})")
            }
            Self::Array(item) => write!(f, "{item}[]"),
            Self::Foreign(arrow) => arrow.fmt(f),
            plain => f.write_str(plain.plain_name()),
        }
    }
}

mod by_name {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use super::DataType;

    pub fn serialize<S: Serializer>(arrow: &DataType, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(arrow)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<DataType, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use serde::de::value::{Error, U32Deserializer};

    use super::*;

    #[test]
    fn every_variant_without_parameters_is_listed_as_a_plain_type() {
        let variants = (0..100).flat_map(|index| SqlType::deserialize(U32Deserializer::<Error>::new(index)));
        assert_eq!(Vec::from_iter(variants.filter(|each| !PLAIN_TYPES.contains(each))), [SqlType::Unknown]);
    }

    #[test]
    fn a_field_tells_apart_the_types_that_share_an_arrow_type() {
        let labels = EnumType { name: "JSON".into(), labels: vec![String::new(), "1:é".into()] };
        let others = [SqlType::Decimal(5, 2), SqlType::Enum(labels.into()), SqlType::opaque("xml").unwrap()];
        for scalar in PLAIN_TYPES.into_iter().chain(others) {
            for each in [scalar.clone(), scalar.array()] {
                assert_eq!(SqlType::of_field(&each.field("a")), each);
            }
        }
    }

    #[test]
    fn a_name_that_does_not_fit_its_field_is_ignored() {
        let forged = SqlType::Char.field("a").with_data_type(DataType::Int32);
        assert_eq!(SqlType::of_field(&forged), SqlType::Int32);
    }
}
