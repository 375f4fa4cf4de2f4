//! The operations on columns whose meaning in PostgreSQL is not DataFusion's.
//!
//! None of them wraps, truncates or gives NULL for a failure. Each error depends only on the row that causes it, so a
//! view that counts the error when the row arrives can take it back when the row leaves.

mod arithmetic;
pub mod array;
mod bytes;
mod calendar;
mod convert;
mod datetime;
pub mod decimal;
mod draw;
mod function;
mod grow;
mod infinite;
pub mod interval;
pub mod json;
mod limit;
mod math;
mod network;
pub mod numeric;
mod packed;
mod pattern;
mod precision;
pub mod printed;
mod room;
pub mod sole;
mod spread;
mod storable;
mod template;
mod text;
pub mod uuid;
mod zoned;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Float64Array, new_null_array};
use arrow::compute::kernels::concat_elements::concat_elements_dyn;
use arrow::datatypes::{Decimal128Type, Float64Type, Int64Type};
use repr::SqlType;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use arithmetic::Arithmetic;
pub use bytes::{Encoding, OnBytes};
pub use calendar::{MICROS_PER_DAY, Period};
pub use convert::{STRICT, convert, span_of};
pub use datetime::CYCLE_DAYS;
pub use function::Function;
pub use grow::Fill;
pub use limit::Limit;
pub use math::Math;
pub use network::Network;
pub use numeric::OnNumerics;
pub use packed::PACKED;
pub use pattern::{Searcher, Syntax, check_regex};
pub use precision::Precision;
pub use room::{Room, VIEW_BYTES, longest_text_bytes, max_row_bytes, text_bytes, value_bytes};
pub use spread::{FLOAT_PIECES, Spread};
pub use storable::storable;
pub use template::check_template;
pub use text::{invalid as invalid_text, parse_instants};
pub use zoned::{FUTURE, Zoned};

use crate::{Error, Result, SqlState};

/// Each gives NULL where its last argument is NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Kernel {
    Arithmetic(Arithmetic),
    Cast,
    /// Rounds a float to a whole number, halves to the even one. It gives no negative zero.
    RoundEven,
    /// Of a function's arguments and its result: the result, or an error if only the result is infinite, or only it is NaN.
    Finite,
    /// Of a float and its exponent.
    Power,
    /// `exp`.
    Exponential,
    /// The least `BIGINT` that is above a decimal, or at it unless `strictly`. Past either end it is that end.
    FirstWhole {
        strictly: bool,
    },
    /// A float as a `BIGINT` that sorts as it does, with NaN last, or such a `BIGINT` as the float again.
    Ordinal,
    /// Of a filler, a count and a text.
    Fill(Fill),
    /// `replace`: of a part, what takes its place, and a text.
    Substitute,
    /// `||`.
    Concatenate,
    /// Its argument, with a copy for each row even if that is a constant.
    Repeated,
    /// Its last argument, or an error if its first is outside the limit. They may be one.
    Within(Limit),
    /// An interval as a number of the type [`PACKED`], or such a number as the interval again.
    Pack,
    /// That part of an interval, as a `BIGINT`.
    Part(interval::IntervalPart),
    /// Of a start and an end that count characters from 1, and a text.
    Substring,
    /// Of a delimiter, a field's number and a text.
    SplitPart,
    /// Of a pattern and a text.
    Matches(Syntax),
    /// Of a pattern and a text: the number of matches.
    Count,
    /// Of a pattern and a text: that group of its first match. `None` is the first group, or else the whole match.
    Captured {
        group: Option<u8>,
    },
    /// Of a pattern, its replacement and a text.
    Replace {
        all: bool,
    },
    /// The start of the period that a timestamp is in.
    Truncate(Period),
    /// Of a later timestamp and an earlier one.
    Age,
    /// Of a zone's name and a timestamp.
    AtZone,
    /// Of a zone's name, an interval and a timestamp.
    Zoned(Zoned),
    /// Of the same: the argument at which that function crosses the timestamp, after so many earlier crossings. NULL if none.
    Crossing(Zoned, u8),
    /// Of a zone's name, and an instant to print or a text to read as one.
    ZonedText,
    /// Of a template and a timestamp.
    Print,
    /// Of a template and a text.
    Read,
    Spread(Spread),
    /// A hash of its arguments, as a float from 0 up to 1. The last is never NULL.
    Draw,
    Math(Math),
    /// A text as a decimal, or an error if that would drop a digit.
    ExactDecimal,
    OnNumerics(OnNumerics),
    OnBytes(OnBytes),
    /// A `NUMERIC` as bytes that compare as it does.
    SortKey,
    /// A `NUMERIC` as bytes that sort as it does and keep its scale, or such bytes as the `NUMERIC` again.
    PackNumeric,
    /// A value with no more digits than its declaration allows.
    Round(Precision),
    /// Of a date or a timestamp.
    IsInfinite,
    /// Of three results of `random()`.
    RandomUuid,
    /// Of a zone's name, an interval and an instant: the instant, or an error if local time can't measure that far from it.
    FitsClockTime,
    /// Of a count of intervals, and their sum as a number of the type [`PACKED`].
    MeanInterval,
    /// The SHA-256 of a value that is held as text.
    Digest,
    /// Of a `BIGINT`, as a [`sole::SQUARE`].
    Square,
    /// Of a count of `BIGINT`s, their sum, and the sum of their squares: the value that they all have, if there is one.
    Sole,
    /// Of an SQLSTATE and a message: that error.
    Refusal,
}

impl Kernel {
    /// Whether it may give NULL although no argument is.
    pub fn makes_nulls(self) -> bool {
        matches!(
            self,
            Self::Print
                | Self::Sole
                | Self::Spread(Spread::Variance { .. })
                | Self::Captured { .. }
                | Self::Crossing(_, 1..)
        )
    }

    /// Whether its first argument is a pattern. That may be given once for all rows.
    pub fn searches(self) -> bool {
        matches!(self, Self::Matches(_) | Self::Count | Self::Captured { .. } | Self::Replace { .. })
    }

    /// Applies the kernel to equally long columns.
    pub fn apply(self, args: &[ArrayRef], result: &SqlType, mut room: Room) -> Result<ArrayRef> {
        match (self, args) {
            (Self::Arithmetic(arithmetic), [left, right]) => arithmetic.apply(left, right, result),
            (Self::Cast, [value]) => convert(value, result),
            (Self::RoundEven, [value]) => {
                let rounded: Float64Array = value.as_primitive::<Float64Type>().unary(|x| x.round_ties_even() + 0.0);
                Ok(Arc::new(rounded))
            }
            (Self::Finite, [arguments @ .., value]) => finite(arguments, value),
            (Self::Exponential, [value]) => {
                Ok(Arc::new(value.as_primitive::<Float64Type>().try_unary::<_, Float64Type, _>(exponential)?))
            }
            (Self::Power, [bases, exponents]) => powers(bases, exponents),
            (Self::FirstWhole { strictly }, [value]) => Ok(first_whole(value, strictly)),
            (Self::Ordinal, [value]) => Ok(ordinal(value)),
            (Self::Fill(fill), [filler, count, text]) => fill.apply([filler, count, text], room),
            (Self::Substitute, [old, new, text]) => grow::substitute([old, new, text], room),
            (Self::Concatenate, [left, right]) => {
                room.take(text_bytes(left) + text_bytes(right))?;
                Ok(concat_elements_dyn(left, right)?)
            }
            (Self::Repeated, [value]) => Ok(value.clone()),
            (Self::Within(limit), [amount, ..]) => limit.check(amount).map(|()| args[args.len() - 1].clone()),
            (Self::Part(part), [value]) => Ok(part.of(value)),
            (Self::MeanInterval, [count, sum]) => packed::means(count, sum),
            (Self::Digest, [value]) => Ok(digests(value)),
            (Self::Square, [value]) => Ok(sole::squares(value)),
            (Self::Sole, [count, sum, squares]) => Ok(sole::values([count, sum, squares])),
            (Self::Refusal, [code, message]) => refusal(code, message, result),
            (Self::Pack, [value]) => packed::apply(value),
            (Self::Substring, [start, end, text]) => {
                room.take(text_bytes(text)).and_then(|()| text::substring(start, end, text))
            }
            (Self::SplitPart, [delimiter, field, text]) => {
                room.take(text_bytes(text)).and_then(|()| text::split_part(delimiter, field, text))
            }
            (Self::Matches(syntax), [pattern, text]) => pattern::matches(pattern, text, syntax, room),
            (Self::Count, [pattern, text]) => pattern::count(pattern, text, room),
            (Self::Captured { group }, [pattern, text]) => pattern::captured(pattern, text, group, room),
            (Self::Replace { all }, [pattern, replacement, text]) => {
                pattern::replace([pattern, replacement, text], all, room)
            }
            (Self::Truncate(period), [value]) => infinite::kept(value, |value| period.starts(value)),
            (Self::Age, [end, start]) => calendar::ages(end, start),
            (Self::AtZone, [zone, value]) => {
                infinite::kept_beside(value, zone, |value| calendar::at_zones(zone, value, result))
            }
            (Self::Zoned(function), [zone, by, value]) => function.apply(None, [zone, by, value], result),
            (Self::Crossing(function, index), [zone, by, bound]) => {
                function.apply(Some(index), [zone, by, bound], result)
            }
            (Self::FitsClockTime, [zone, by, instant]) => zoned::check_fits_clock_time(zone, by, instant),
            (Self::ZonedText, [zone, value]) => zoned::convert_text(zone, value),
            (Self::Print, [template, value]) => room
                .take(4 * text_bytes(template))
                .and_then(|()| infinite::as_null(value, |value| template::print(template, value))),
            (Self::Read, [template, text]) => template::read(template, text, result),
            (Self::Math(math), _) => math.apply(args),
            (Self::ExactDecimal, [text]) => text::exact_decimals(text, result),
            (Self::OnNumerics(function), _) => function.apply(args, room),
            (Self::OnBytes(function), [value]) => function.apply(value, room),
            (Self::SortKey, [value]) => Ok(numeric::sort_keys(value)),
            (Self::PackNumeric, [value]) => numeric::pack(value),
            (Self::Round(precision), [value]) => precision.round(value, result),
            (Self::IsInfinite, [value]) => Ok(Arc::new(infinite::are_infinite(value))),
            (Self::RandomUuid, [first, second, third]) => uuid::from_draws([first, second, third]),
            (Self::Draw, _) => draw::apply(args),
            (Self::Spread(spread), _) => spread.apply(args, result),
            _ => Err(Error::internal(format!("{self:?} was given {} arguments", args.len()))),
        }
    }
}

fn refusal(codes: &ArrayRef, messages: &ArrayRef, result: &SqlType) -> Result<ArrayRef> {
    let first = codes.as_string::<i32>().iter().zip(messages.as_string::<i32>()).next();
    let Some((Some(code), Some(message))) = first else { return Ok(new_null_array(&result.arrow(), codes.len())) };
    Err(Error::new(SqlState::new(code.as_bytes().try_into().map_err(Error::internal)?), message))
}

fn digests(texts: &ArrayRef) -> ArrayRef {
    Arc::new(BinaryArray::from_iter(texts.as_string::<i32>().iter().map(|text| text.map(Sha256::digest))))
}

fn finite(arguments: &[ArrayRef], values: &ArrayRef) -> Result<ArrayRef> {
    let values = values.as_primitive::<Float64Type>();
    let is_out_of_range = |row, value: f64| {
        let mut given = arguments.iter().map(|argument| argument.as_primitive::<Float64Type>().value(row));
        if value.is_nan() { !given.any(f64::is_nan) } else { value.is_infinite() && given.all(f64::is_finite) }
    };
    if values.iter().enumerate().any(|(row, value)| value.is_some_and(|value| is_out_of_range(row, value))) {
        return Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "input is out of range"));
    }
    Ok(Arc::new(values.unary::<_, Float64Type>(one_nan_and_zero)))
}

fn exponential(exponent: f64) -> Result<f64> {
    let result = math::exp(exponent);
    if (result.is_infinite() || result == 0.0) && exponent.is_finite() {
        return Err(out_of_range(&SqlType::Float64));
    }
    Ok(one_nan_and_zero(result))
}

fn powers(bases: &ArrayRef, exponents: &ArrayRef) -> Result<ArrayRef> {
    let pairs = bases.as_primitive::<Float64Type>().iter().zip(exponents.as_primitive::<Float64Type>());
    let powers =
        pairs.map(|(base, exponent)| base.zip(exponent).map(|(base, exponent)| power(base, exponent)).transpose());
    Ok(Arc::new(powers.collect::<Result<Float64Array>>()?))
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    let undefined = |why| Err(Error::new(SqlState::new(b"2201F"), why));
    if base == 0.0 && exponent < 0.0 {
        return undefined("zero has no negative powers");
    }
    if base < 0.0 && !exponent.is_nan() && exponent.floor() != exponent {
        return undefined("a negative number has only whole powers");
    }
    let result = libm::pow(base, exponent);
    let has_underflowed = result == 0.0 && base != 0.0;
    if (result.is_infinite() || has_underflowed) && base.is_finite() && exponent.is_finite() {
        return Err(out_of_range(&SqlType::Float64));
    }
    Ok(one_nan_and_zero(result))
}

/// Arrow orders floats by their bits, so every float that enters an expression, or is made by one, passes through this.
pub fn one_nan_and_zero(float: f64) -> f64 {
    if float.is_nan() { f64::NAN } else { float + 0.0 }
}

fn first_whole(decimals: &ArrayRef, strictly: bool) -> ArrayRef {
    if let Some(numerics) = decimals.as_string_opt() {
        return numeric::first_whole(numerics, strictly);
    }
    let one = 10_i128.pow(decimal::scale_of(decimals.data_type()).unsigned_abs().into());
    let first = |units: i128| (units - i128::from(!strictly)).div_euclid(one) + 1;
    let clamped = |units| first(units).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
    Arc::new(decimals.as_primitive::<Decimal128Type>().unary::<_, Int64Type>(clamped))
}

fn ordinal(values: &ArrayRef) -> ArrayRef {
    let flipped = |bits: i64| if bits < 0 { bits ^ i64::MAX } else { bits };
    match values.as_primitive_opt::<Float64Type>() {
        Some(floats) => Arc::new(floats.unary::<_, Int64Type>(|float| flipped(float.to_bits().cast_signed()))),
        None => {
            let float = |ordinal| f64::from_bits(flipped(ordinal).cast_unsigned());
            Arc::new(values.as_primitive::<Int64Type>().unary::<_, Float64Type>(float))
        }
    }
}

pub fn out_of_range(data_type: &SqlType) -> Error {
    let sqlstate = if data_type.is_numeric() { SqlState::NUMERIC_OUT_OF_RANGE } else { SqlState::DATETIME_OVERFLOW };
    Error::new(sqlstate, format!("{} out of range", data_type.to_string().to_lowercase()))
}
