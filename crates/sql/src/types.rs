//! How statements spell SQL's types, and the rules by which those meet.

use repr::{Numeric, SqlType, TimeZone};

use crate::kernel::Precision;
use crate::{Edition, Error, Result, SqlState, ast, identifier, parse_expression};

pub const MAX_DIGITS: u8 = 38;
const MAX_NAME_CHARACTERS: u64 = 63;
pub const TIMESTAMP: SqlType = SqlType::Timestamp(TimeZone::Without);
pub const INTERVAL: SqlType = SqlType::Interval;
/// What `NUMERIC` with no precision is in the first edition, where no value says better.
pub const LOOSE_DECIMAL: SqlType = SqlType::Decimal(MAX_DIGITS, 16);

pub fn timestamptz() -> SqlType {
    SqlType::Timestamp(TimeZone::With)
}

/// A type as a statement spells it.
#[derive(Clone, Debug, PartialEq)]
pub enum Declared {
    Exactly(SqlType),
    /// A type whose values are rounded to fewer digits than it has room for.
    Rounded(SqlType, Precision),
    /// `NUMERIC` with no precision, in the first edition.
    AnyDecimal,
    /// Text, perhaps of at most so many characters.
    Varchar(Option<u64>),
    /// Text of at most so many characters that never ends in a blank.
    Char(u64),
    /// An array of texts of at most so many characters.
    Varchars(u64),
}

impl Declared {
    /// One of the types that need no catalog.
    pub fn of(spelled: &ast::DataType, edition: Edition) -> Result<Self> {
        Self::among(spelled, edition, &mut |_| Ok(None))
    }

    /// `created` finds the type that a user has given a name.
    pub fn among(
        spelled: &ast::DataType,
        edition: Edition,
        created: &mut dyn FnMut(&ast::ObjectName) -> Result<Option<Self>>,
    ) -> Result<Self> {
        use ast::IntervalFields::{DayToSecond, HourToSecond, Second};
        let opaque =
            |name: &str| SqlType::opaque(name).ok_or_else(|| Error::unsupported(format!("the type {spelled}")));
        use ast::{CharacterLength::IntegerLength, DataType as Sql, TimezoneInfo};
        Ok(Self::Exactly(match spelled {
            Sql::Boolean | Sql::Bool => SqlType::Boolean,
            Sql::SmallInt(_) | Sql::Int2(_) => SqlType::Int16,
            Sql::Int(_) | Sql::Integer(_) | Sql::Int4(_) => SqlType::Int32,
            Sql::BigInt(_) | Sql::Int8(_) => SqlType::Int64,
            Sql::DoublePrecision | Sql::Float8 | Sql::Double(_) => SqlType::Float64,
            Sql::Float(ast::ExactNumberInfo::None | ast::ExactNumberInfo::Precision(25..=53)) => SqlType::Float64,
            Sql::Real | Sql::Float4 | Sql::Float(ast::ExactNumberInfo::Precision(1..=24)) => SqlType::Float32,
            Sql::Decimal(digits) | Sql::Numeric(digits) | Sql::Dec(digits) => return Self::decimal(*digits, edition),
            Sql::Varchar(length) | Sql::CharacterVarying(length) | Sql::CharVarying(length) => match length {
                Some(IntegerLength { length, .. }) => return Ok(Self::Varchar(Some(*length))),
                _ => return Ok(Self::Varchar(None)),
            },
            Sql::Char(length) | Sql::Character(length) => match length {
                Some(IntegerLength { length, .. }) => return Ok(Self::Char(*length)),
                _ => return Ok(Self::Char(1)),
            },
            Sql::Text => SqlType::Text,
            Sql::Bytea => SqlType::Bytea,
            Sql::Uuid => SqlType::Uuid,
            Sql::JSON => SqlType::Json,
            Sql::JSONB => SqlType::Jsonb,
            Sql::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => {
                return Self::among(item, Edition::CURRENT, created)?.array();
            }
            Sql::Date => SqlType::Date,
            Sql::Time(places, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                return Ok(Self::time(SqlType::Time, *places));
            }
            Sql::Timestamp(places, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => {
                return Ok(Self::time(TIMESTAMP, *places));
            }
            Sql::Timestamp(places, _) => return Ok(Self::time(timestamptz(), *places)),
            Sql::Interval { fields: None | Some(DayToSecond | HourToSecond | Second), precision } => {
                return Ok(Self::time(INTERVAL, *precision));
            }
            Sql::Time(..) => opaque("timetz")?,
            Sql::Bit(_) => opaque("bit")?,
            Sql::BitVarying(_) | Sql::VarBit(_) => opaque("varbit")?,
            Sql::TsVector | Sql::TsQuery | Sql::GeometricType(_) => opaque(&spelled.to_string().to_lowercase())?,
            Sql::Custom(name, modifiers) => {
                let unknown = || Error::new(SqlState::new(b"42704"), format!("type \"{name:.100}\" does not exist"));
                let built_in = Self::named(name, modifiers, edition);
                // As in PostgreSQL, pg_catalog comes first. Where an extension's type is, nobody knows.
                let is_first = name.0.len() == 1 && built_in.as_ref().is_some_and(|it| !it.is_of_extension());
                return (if is_first { None } else { created(name)? }).or(built_in).ok_or_else(unknown);
            }
            _ => return Err(Error::unsupported(format!("the type {spelled}"))),
        }))
    }

    /// A type whose name is no keyword, or is quoted or qualified. Those of extensions may be in any schema.
    fn named(name: &ast::ObjectName, modifiers: &[String], edition: Edition) -> Option<Self> {
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(identifier));
        let (last, schema) = parts.split_last()?;
        let number = |index: usize| modifiers.get(index).and_then(|digits| digits.parse::<u64>().ok());
        let is_built_in = schema.is_empty() || schema == ["pg_catalog"];
        Some(Self::Exactly(match (last.as_str(), modifiers.len()) {
            ("citext", 0) => SqlType::Citext,
            _ if let Some(opaque) = SqlType::opaque(last) => opaque,
            _ if !is_built_in => return None,
            ("inet", 0) => SqlType::Inet,
            ("cidr", 0) => SqlType::Cidr,
            ("oid", 0) => SqlType::Int64,
            ("name", 0) => return Some(Self::Varchar(Some(MAX_NAME_CHARACTERS))),
            ("char", 0) => return Some(Self::Varchar(Some(1))),
            ("bpchar", 0) => return Some(Self::Char(u64::MAX)),
            ("bpchar", 1) => return number(0).map(Self::Char),
            _ if last.bytes().chain(modifiers.concat().bytes()).all(|byte| byte.is_ascii_alphanumeric()) => {
                let modifiers =
                    if modifiers.is_empty() { String::new() } else { format!("({})", modifiers.join(", ")) };
                let ast::Expr::Cast { data_type, .. } = parse_expression(&format!("NULL::{last}{modifiers}")).ok()?
                else {
                    return None;
                };
                return Self::of(Some(&data_type).filter(|it| !matches!(it, ast::DataType::Custom(..)))?, edition).ok();
            }
            _ => return None,
        }))
    }

    fn is_of_extension(&self) -> bool {
        matches!(self, Self::Exactly(SqlType::Citext | SqlType::Opaque(_)))
    }

    /// An array of these. As in PostgreSQL, a declaration's number of dimensions means nothing.
    fn array(self) -> Result<Self> {
        Ok(match self {
            array @ (Self::Exactly(SqlType::Array(_)) | Self::Rounded(SqlType::Array(_), _) | Self::Varchars(_)) => {
                array
            }
            Self::Varchar(Some(length)) => Self::Varchars(length),
            Self::Char(_) => return Err(Error::unsupported("an array of CHAR(n)").with_hint("Use VARCHAR(n).")),
            Self::Rounded(item, precision) => Self::Rounded(item.array(), precision),
            item => Self::Exactly(item.data_type().array()),
        })
    }

    /// The most that a value, or each item of an array, may have.
    pub fn max_characters(&self) -> Option<u64> {
        if let Self::Varchar(Some(max)) | Self::Char(max) | Self::Varchars(max) = *self { Some(max) } else { None }
    }

    /// `places` are those of its seconds.
    pub fn time(data_type: SqlType, places: Option<u64>) -> Self {
        match places {
            Some(places @ 0..6) => Self::Rounded(data_type, Precision::Seconds { places: places as u8 }),
            _ => Self::Exactly(data_type),
        }
    }

    fn decimal(digits: ast::ExactNumberInfo, edition: Edition) -> Result<Self> {
        let (precision, scale) = match digits {
            ast::ExactNumberInfo::None if edition == Edition::First => return Ok(Self::AnyDecimal),
            ast::ExactNumberInfo::None => return Ok(Self::Exactly(SqlType::Numeric)),
            ast::ExactNumberInfo::Precision(precision) => (precision, 0),
            ast::ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
        };
        if (1..=u64::from(MAX_DIGITS)).contains(&precision) && (0..=precision as i64).contains(&scale) {
            return Ok(Self::Exactly(SqlType::Decimal(precision as u8, scale as i8)));
        }
        let max = u64::from(Numeric::MAX_DIGITS);
        if !(1..=max).contains(&precision) || scale.unsigned_abs() > max {
            let message = format!("the precision of a NUMERIC is from 1 to {max}, and its scale from -{max} to {max}");
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        Ok(Self::Rounded(SqlType::Numeric, Precision::Digits { precision: precision as u16, scale: scale as i16 }))
    }

    pub fn precision(&self) -> Option<Precision> {
        if let Self::Rounded(_, precision) = self { Some(*precision) } else { None }
    }

    pub fn data_type(&self) -> SqlType {
        match self {
            Self::Exactly(data_type) | Self::Rounded(data_type, _) => data_type.clone(),
            Self::AnyDecimal => LOOSE_DECIMAL,
            Self::Varchar(_) => SqlType::Varchar,
            Self::Char(_) => SqlType::Char,
            Self::Varchars(_) => SqlType::Varchar.array(),
        }
    }
}

/// The type that `SERIAL` or one of its kin stands for.
pub fn serial_type(written: &str) -> Option<&'static str> {
    match &*written.to_ascii_lowercase() {
        "smallserial" | "serial2" => Some("smallint"),
        "serial" | "serial4" => Some("integer"),
        "bigserial" | "serial8" => Some("bigint"),
        _ => None,
    }
}

/// Whether a user's type with this name would hide a built-in one.
pub fn can_be_hidden(name: &str) -> bool {
    name == "citext" || SqlType::opaque(name).is_some()
}

/// Those of them that PostgreSQL has only from an extension, which puts them in `public`.
pub const EXTENSION_TYPES: [&str; 8] =
    ["citext", "hstore", "ltree", "cube", "geometry", "geography", "vector", "opaque"];

/// A parameter as `PREPARE` declares it.
pub struct DeclaredParameter {
    pub data_type: SqlType,
    /// The type that its values are rounded to, in SQL. As in PostgreSQL, only a domain's digits count.
    pub rounded_to: Option<String>,
}

/// The type of a parameter that a client declares so.
pub fn of_parameter(declared: &SqlType) -> SqlType {
    match *declared {
        SqlType::Foreign(ref arrow) if SqlType::holding(arrow) != *declared => of_parameter(&SqlType::holding(arrow)),
        SqlType::Decimal(precision @ 1..=MAX_DIGITS, scale) if (0..=precision as i8).contains(&scale) => {
            declared.clone()
        }
        SqlType::Decimal(..) | SqlType::WideDecimal(..) => SqlType::Numeric,
        SqlType::Array(ref item) => of_parameter(item).array(),
        _ => declared.or_plain_text(),
    }
}

/// How many digits an exact number can have on each side of its point.
#[derive(Clone, Copy, Debug)]
pub struct Digits {
    pub whole: u8,
    pub scale: u8,
}

impl Digits {
    pub fn of(data_type: &SqlType) -> Option<Self> {
        let (precision, scale) = match *data_type {
            SqlType::Int16 => (5, 0),
            SqlType::Int32 => (10, 0),
            SqlType::Int64 => (19, 0),
            SqlType::Decimal(precision, scale) | SqlType::WideDecimal(precision, scale) => {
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
    pub fn data_type(self) -> SqlType {
        let scale = self.scale.min(MAX_DIGITS);
        SqlType::Decimal((self.whole + scale).clamp(1, MAX_DIGITS), scale as i8)
    }
}

/// The type that values of both types are converted to when they meet, as in `CASE` or `UNION`.
pub fn common(left: &SqlType, right: &SqlType) -> Option<SqlType> {
    use SqlType::{Date, Float64, Timestamp, Unknown};
    match (left, right) {
        _ if left == right => Some(left.clone()),
        (Unknown, other) | (other, Unknown) => Some(other.clone()),
        _ if left.is_text() && right.is_text() => Some(SqlType::Text),
        (SqlType::Citext, other) | (other, SqlType::Citext) => other.is_text().then_some(SqlType::Text),
        (SqlType::Reference(_), SqlType::Reference(_)) => Some(SqlType::Int32),
        (SqlType::Reference(_), other) | (other, SqlType::Reference(_)) => {
            common(&SqlType::Int32, other).filter(SqlType::is_integer)
        }
        (SqlType::Vector, array @ SqlType::Array(_)) | (array @ SqlType::Array(_), SqlType::Vector) => {
            common(&SqlType::Int32.array(), array)
        }
        (SqlType::Inet, SqlType::Cidr) | (SqlType::Cidr, SqlType::Inet) => Some(SqlType::Inet),
        (SqlType::Array(left), SqlType::Array(right)) => common_item(left, right).map(SqlType::array),
        (Float64, other) | (other, Float64) => other.is_numeric().then_some(Float64),
        (SqlType::Float32, other) | (other, SqlType::Float32) => other.is_numeric().then_some(SqlType::Float32),
        (SqlType::Numeric, other) | (other, SqlType::Numeric) => other.is_exact().then_some(SqlType::Numeric),
        (Date, stamp @ Timestamp(..)) | (stamp @ Timestamp(..), Date) => Some(stamp.clone()),
        (Timestamp(..), Timestamp(..)) => Some(timestamptz()),
        _ if left.is_integer() && right.is_integer() => Some(left.max(right).clone()),
        _ => Some(Digits::of(left)?.max(Digits::of(right)?).data_type()),
    }
}

/// As [`common`], for the items of arrays, each of which keeps its scale.
pub fn common_item(left: &SqlType, right: &SqlType) -> Option<SqlType> {
    let are_alike = left == right || [left, right].contains(&&SqlType::Unknown);
    common(left, right).map(|common| if common.is_decimal() && !are_alike { SqlType::Numeric } else { common })
}

/// As [`common`], but wide enough for every value of both, since a comparison has no result to overflow.
pub fn comparable(left: &SqlType, right: &SqlType) -> Option<SqlType> {
    match Digits::of(left).zip(Digits::of(right)).map(|(left, right)| left.max(right)) {
        Some(Digits { whole, scale }) if whole + scale > MAX_DIGITS => Some(SqlType::WideDecimal(76, scale as i8)),
        _ => of_operands(left, right),
    }
}

/// As [`common`], for an operator, which takes a `REAL` beside any other number as a `DOUBLE PRECISION`.
pub fn of_operands(left: &SqlType, right: &SqlType) -> Option<SqlType> {
    common(left, right)
        .map(|common| if common == SqlType::Float32 && left != right { SqlType::Float64 } else { common })
}

/// Whether its values can be compared at all.
pub fn has_equality(data_type: &SqlType) -> bool {
    !matches!(data_type.item().unwrap_or(data_type), SqlType::Json | SqlType::Opaque(_))
}

/// Whether every value of `from` converts to `to`.
pub fn always_converts(from: &SqlType, to: &SqlType) -> bool {
    match (Digits::of(from), Digits::of(to)) {
        (Some(_), Some(_)) if to.is_integer() => from.is_integer() && from <= to,
        (Some(from), Some(to)) => from.whole <= to.whole && from.scale <= to.scale,
        (Some(_), None) => matches!(to, SqlType::Float64 | SqlType::Numeric) || to.is_text(),
        _ => {
            from == to
                || from.is_held_as_printed() && to.is_text()
                || matches!(
                    (from, to),
                    (SqlType::Timestamp(..), SqlType::Timestamp(..)) | (SqlType::Float32, SqlType::Float64)
                )
        }
    }
}

/// Whether `INSERT` converts `from` to `to` unasked.
pub fn assignable(from: &SqlType, to: &SqlType) -> bool {
    use SqlType::{Array, Interval, Json, Jsonb, Time, Timestamp};
    common(from, to).is_some()
        || to.is_text()
        || matches!((from, to), (Timestamp(_) | Interval, Time) | (Time, Interval) | (Json, Jsonb) | (Jsonb, Json))
        || matches!((from, to), (Array(from), Array(to)) if assignable(from, to))
}

/// Whether `CAST` converts `from` to `to`.
pub fn castable(from: &SqlType, to: &SqlType) -> bool {
    use SqlType::{Array, Boolean, Int32, Jsonb};
    assignable(from, to)
        || from.is_text()
        || matches!((from, to), (Boolean, Int32) | (Int32 | Jsonb, Boolean))
        || *from == Jsonb && to.is_numeric()
        || *from == SqlType::Vector && castable(&Int32.array(), to)
        || matches!((from, to), (Array(from), Array(to)) if castable(from, to))
}

pub fn mismatch(context: &str, left: &SqlType, right: &SqlType) -> Error {
    let message = format!("{context} types {left} and {right} cannot be matched");
    Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Add a cast.")
}

/// What PostgreSQL calls the type inside, which is also the name of an output that is just a cast.
pub fn short_name(spelled: &ast::DataType) -> String {
    if let ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) = spelled {
        return short_name(item);
    }
    if let ast::DataType::Custom(name, _) = spelled {
        return name.0.last().and_then(|part| part.as_ident()).map(identifier).unwrap_or_default();
    }
    match Declared::of(spelled, Edition::CURRENT).map(|declared| declared.data_type()) {
        Ok(SqlType::Boolean) => "bool".to_owned(),
        Ok(SqlType::Int16) => "int2".to_owned(),
        Ok(SqlType::Int32) => "int4".to_owned(),
        Ok(SqlType::Int64) => "int8".to_owned(),
        Ok(SqlType::Float32) => "float4".to_owned(),
        Ok(SqlType::Float64) => "float8".to_owned(),
        Ok(SqlType::Decimal(..)) => "numeric".to_owned(),
        Ok(other) => other.or_plain_text().to_string().to_lowercase(),
        Err(_) => spelled.to_string().to_lowercase(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_can_spell_every_plain_type_of_a_column() {
        for plain in repr::PLAIN_TYPES.into_iter().filter(|plain| *plain != SqlType::Vector) {
            let Ok(ast::Expr::Cast { data_type, .. }) = parse_expression(&format!("NULL::{plain}")) else {
                panic!("{plain} is not parsed");
            };
            assert_eq!(Declared::of(&data_type, Edition::CURRENT).unwrap().data_type(), plain);
        }
    }
}
