//! SQL's types as Arrow's, and the rules by which they meet.
//!
//! Each SQL type has exactly one Arrow type. `DataType::Null` stands for a type that is not known yet: that of `NULL`,
//! a quoted literal or a parameter, until its context decides.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};

use crate::{Error, Result, SqlState, ast};

pub const MAX_DIGITS: u8 = 38;
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
/// What `NUMERIC` with no precision is, where no value says better.
pub const LOOSE_DECIMAL: DataType = DataType::Decimal128(MAX_DIGITS, 16);

pub fn timestamptz() -> DataType {
    DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
}

/// A type as a statement spells it.
#[derive(Clone, Debug, PartialEq)]
pub enum Declared {
    Exactly(DataType),
    /// `NUMERIC` with no precision.
    AnyDecimal,
    /// Text, perhaps of at most so many characters.
    Varchar(Option<u64>),
    /// Text of at most so many characters that never ends in a blank.
    Char(u64),
}

/// Which of SQL's types a text is. They differ in whether its last blanks count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TextType {
    Text,
    Varchar,
    Char,
}

impl Declared {
    pub fn of(spelled: &ast::DataType) -> Result<Self> {
        use ast::{CharacterLength::IntegerLength, DataType as Sql, TimezoneInfo};
        Ok(Self::Exactly(match spelled {
            Sql::Boolean | Sql::Bool => DataType::Boolean,
            Sql::SmallInt(_) | Sql::Int2(_) => DataType::Int16,
            Sql::Int(_) | Sql::Integer(_) | Sql::Int4(_) => DataType::Int32,
            Sql::BigInt(_) | Sql::Int8(_) => DataType::Int64,
            Sql::DoublePrecision | Sql::Float8 | Sql::Double(_) => DataType::Float64,
            Sql::Float(ast::ExactNumberInfo::None | ast::ExactNumberInfo::Precision(25..=53)) => DataType::Float64,
            Sql::Real | Sql::Float4 | Sql::Float(_) => {
                return Err(Error::unsupported(format!("the type {spelled}")).with_hint("Use DOUBLE PRECISION."));
            }
            Sql::Decimal(digits) | Sql::Numeric(digits) | Sql::Dec(digits) => return Self::decimal(*digits),
            Sql::Varchar(length) | Sql::CharacterVarying(length) => match length {
                Some(IntegerLength { length, .. }) => return Ok(Self::Varchar(Some(*length))),
                _ => return Ok(Self::Varchar(None)),
            },
            Sql::Char(length) | Sql::Character(length) => match length {
                Some(IntegerLength { length, .. }) => return Ok(Self::Char(*length)),
                _ => return Ok(Self::Char(1)),
            },
            Sql::Text => DataType::Utf8,
            Sql::Date => DataType::Date32,
            Sql::Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => TIMESTAMP,
            Sql::Timestamp(None | Some(6), _) => timestamptz(),
            Sql::Interval { fields: None, precision: None } => INTERVAL,
            _ => return Err(Error::unsupported(format!("the type {spelled}"))),
        }))
    }

    fn decimal(digits: ast::ExactNumberInfo) -> Result<Self> {
        let (precision, scale) = match digits {
            ast::ExactNumberInfo::None => return Ok(Self::AnyDecimal),
            ast::ExactNumberInfo::Precision(precision) => (precision, 0),
            ast::ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
        };
        if !(1..=u64::from(MAX_DIGITS)).contains(&precision) || !(0..=precision as i64).contains(&scale) {
            return Err(Error::unsupported(format!("DECIMAL({precision}, {scale})"))
                .with_hint("The precision is from 1 to 38, and the scale from 0 to the precision."));
        }
        Ok(Self::Exactly(DataType::Decimal128(precision as u8, scale as i8)))
    }

    pub fn text_type(&self) -> TextType {
        match self {
            Self::Varchar(_) => TextType::Varchar,
            Self::Char(_) => TextType::Char,
            Self::Exactly(_) | Self::AnyDecimal => TextType::Text,
        }
    }

    pub fn data_type(&self) -> DataType {
        match self {
            Self::Exactly(data_type) => data_type.clone(),
            Self::AnyDecimal => LOOSE_DECIMAL,
            Self::Varchar(_) | Self::Char(_) => DataType::Utf8,
        }
    }
}

/// The type's name in SQL.
pub fn name(data_type: &DataType) -> String {
    match data_type {
        DataType::Null => "unknown",
        DataType::Boolean => "BOOLEAN",
        DataType::Int16 => "SMALLINT",
        DataType::Int32 => "INTEGER",
        DataType::Int64 => "BIGINT",
        DataType::Float64 => "DOUBLE PRECISION",
        DataType::Utf8 => "TEXT",
        DataType::Date32 => "DATE",
        DataType::Timestamp(_, None) => "TIMESTAMP",
        DataType::Timestamp(_, Some(_)) => "TIMESTAMPTZ",
        DataType::Interval(_) => "INTERVAL",
        DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
            return format!("DECIMAL({precision}, {scale})");
        }
        other => return other.to_string(),
    }
    .to_owned()
}

/// The SQL type that holds the values of any Arrow type. One that none does, such as a list, is left as it is.
pub fn canonical(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Int8 | DataType::UInt8 => DataType::Int16,
        DataType::UInt16 => DataType::Int32,
        DataType::UInt32 | DataType::UInt64 => DataType::Int64,
        DataType::Float16 | DataType::Float32 => DataType::Float64,
        DataType::Decimal32(precision, scale) | DataType::Decimal64(precision, scale) => {
            DataType::Decimal128(*precision, *scale)
        }
        DataType::LargeUtf8 | DataType::Utf8View => DataType::Utf8,
        DataType::Date64 => DataType::Date32,
        DataType::Timestamp(_, None) => TIMESTAMP,
        DataType::Timestamp(_, Some(_)) => timestamptz(),
        DataType::Interval(_) | DataType::Duration(_) => INTERVAL,
        DataType::Dictionary(_, values) => canonical(values),
        DataType::RunEndEncoded(_, values) => canonical(values.data_type()),
        other => other.clone(),
    }
}

/// The type of a parameter that is declared so. A decimal's digits are known only with its value.
pub fn of_parameter(declared: &DataType) -> DataType {
    match canonical(declared) {
        DataType::Decimal128(..) | DataType::Decimal256(..) => LOOSE_DECIMAL,
        other => other,
    }
}

/// How many digits an exact number can have on each side of its point.
#[derive(Clone, Copy, Debug)]
pub struct Digits {
    pub whole: u8,
    pub scale: u8,
}

impl Digits {
    pub fn of(data_type: &DataType) -> Option<Self> {
        let (precision, scale) = match *data_type {
            DataType::Int16 => (5, 0),
            DataType::Int32 => (10, 0),
            DataType::Int64 => (19, 0),
            DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) => {
                (precision, u8::try_from(scale).ok()?)
            }
            _ => return None,
        };
        Some(Self { whole: precision.saturating_sub(scale), scale })
    }

    pub fn max(self, other: Self) -> Self {
        Self { whole: self.whole.max(other.whole), scale: self.scale.max(other.scale) }
    }

    /// The decimal type with this scale and as many of these whole digits as fit. A value with more is an error.
    pub fn data_type(self) -> DataType {
        let scale = self.scale.min(MAX_DIGITS);
        DataType::Decimal128((self.whole + scale).clamp(1, MAX_DIGITS), scale as i8)
    }
}

/// The type that values of both types are converted to when they meet, as in `CASE` or `UNION`.
pub fn common(left: &DataType, right: &DataType) -> Option<DataType> {
    use DataType::{Date32, Float64, Null, Timestamp};
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (Null, other) | (other, Null) => Some(other.clone()),
        (Float64, other) | (other, Float64) => other.is_numeric().then_some(Float64),
        (Date32, stamp @ Timestamp(..)) | (stamp @ Timestamp(..), Date32) => Some(stamp.clone()),
        (Timestamp(..), Timestamp(..)) => Some(timestamptz()),
        _ if left.is_integer() && right.is_integer() => Some(left.max(right).clone()),
        _ => Some(Digits::of(left)?.max(Digits::of(right)?).data_type()),
    }
}

/// As [`common`], but wide enough for every value of both, since a comparison has no result to overflow.
pub fn comparable(left: &DataType, right: &DataType) -> Option<DataType> {
    match Digits::of(left).zip(Digits::of(right)).map(|(left, right)| left.max(right)) {
        Some(Digits { whole, scale }) if whole + scale > MAX_DIGITS => Some(DataType::Decimal256(76, scale as i8)),
        _ => common(left, right),
    }
}

/// Whether every value of `from` converts to `to`.
pub fn always_converts(from: &DataType, to: &DataType) -> bool {
    match (Digits::of(from), Digits::of(to)) {
        (Some(_), Some(_)) if to.is_integer() => from.is_integer() && from <= to,
        (Some(from), Some(to)) => from.whole <= to.whole && from.scale <= to.scale,
        (Some(_), None) => matches!(to, DataType::Float64 | DataType::Utf8),
        _ => from == to || matches!((from, to), (DataType::Timestamp(..), DataType::Timestamp(..))),
    }
}

/// Whether `INSERT` converts `from` to `to` unasked.
pub fn assignable(from: &DataType, to: &DataType) -> bool {
    common(from, to).is_some() || *to == DataType::Utf8
}

/// Whether `CAST` converts `from` to `to`.
pub fn castable(from: &DataType, to: &DataType) -> bool {
    use DataType::{Boolean, Int32, Utf8};
    assignable(from, to) || matches!((from, to), (Utf8, _) | (Boolean, Int32) | (Int32, Boolean))
}

pub fn mismatch(context: &str, left: &DataType, right: &DataType) -> Error {
    let message = format!("{context} types {} and {} cannot be matched", name(left), name(right));
    Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Add a cast.")
}

/// What PostgreSQL calls the type inside, which is also the name of an output that is just a cast.
pub fn short_name(spelled: &ast::DataType) -> String {
    match Declared::of(spelled).map(|declared| declared.data_type()) {
        Ok(DataType::Boolean) => "bool".to_owned(),
        Ok(DataType::Int16) => "int2".to_owned(),
        Ok(DataType::Int32) => "int4".to_owned(),
        Ok(DataType::Int64) => "int8".to_owned(),
        Ok(DataType::Float64) => "float8".to_owned(),
        Ok(DataType::Decimal128(..)) => "numeric".to_owned(),
        Ok(other) => name(&other).to_lowercase(),
        Err(_) => spelled.to_string().to_lowercase(),
    }
}
