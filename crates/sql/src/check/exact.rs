//! Converts the values of a file or an ingest exactly, or says why one can't be.
//!
//! A typed value means what its text means, so a column gives the same result from CSV, Parquet and Arrow. Text is
//! read as a cast reads it, except that whatever a cast would round, drop or guess is refused.

use std::fmt::LowerExp;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Date32Array, StringArray, new_null_array};
use arrow::compute::cast_with_options;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Date32Type, Date64Type, Field, Float32Type, Float64Type};
use repr::{JSON_EXTENSION, SqlType, UUID_EXTENSION};

use super::require_storable_times;
use crate::kernel::decimal::Decimal;
use crate::kernel::{MICROS_PER_DAY, STRICT, convert, interval};
use crate::{Error, Result, SqlState, types};

/// A double keeps any number of this many digits.
const KEPT_DIGITS: usize = 15;
/// Programs write up to this many digits to name one double.
const NAMING_DIGITS: usize = 17;
const MICROSECOND_DIGITS: usize = 6;

/// Whether a number or a time may be rounded to fit its column.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Rounding {
    #[default]
    Refused,
    Allowed,
}

/// Whether a column of type `to` can take the values of `source` with their meaning. An extension type has another
/// meaning than what stores it: a month of pandas is stored as an integer.
pub(super) fn is_convertible(source: &Field, array: &ArrayRef, to: &SqlType) -> bool {
    let from = SqlType::holding(source.data_type());
    match source.extension_type_name() {
        _ if array.logical_null_count() == array.len() => true,
        Some(UUID_EXTENSION) => from == SqlType::Uuid && matches!(to, SqlType::Text | SqlType::Uuid),
        Some(JSON_EXTENSION) => from == SqlType::Text && matches!(to, SqlType::Text | SqlType::Json | SqlType::Jsonb),
        Some(_) => false,
        None if from == SqlType::Text => true,
        None if *to == SqlType::Text => from.is_numeric() || from.is_temporal() || from == SqlType::Boolean,
        None if *to == SqlType::Boolean => from == *to || from.is_integer(),
        None => {
            from.is_numeric() && to.is_numeric()
                || types::common(&from, to).is_some()
                || super::is_other_form(source.data_type(), to)
        }
    }
}

/// `array` must have passed [`is_convertible`]. An error's hint, if any, goes on from the value: "1.5, which ...".
pub(super) fn exactly(array: &ArrayRef, to: &SqlType, rounding: Rounding) -> Result<ArrayRef> {
    let from = array.data_type();
    match from {
        DataType::Dictionary(_, values) => return exactly(&cast_with_options(array, values, &STRICT)?, to, rounding),
        DataType::RunEndEncoded(_, values) => {
            return exactly(&cast_with_options(array, values.data_type(), &STRICT)?, to, rounding);
        }
        DataType::Timestamp(..) | DataType::Time64(_)
            if rounding == Rounding::Allowed
                && matches!(to, SqlType::Time | SqlType::Timestamp(_))
                && require_storable_times(array).is_err() =>
        {
            return from_text(&cast_with_options(array, &DataType::Utf8, &STRICT)?, to, rounding);
        }
        _ => require_storable_times(array)?,
    }
    match (from, to) {
        _ if SqlType::of(from) == *to => Ok(array.clone()),
        _ if array.logical_null_count() == array.len() => Ok(new_null_array(&to.arrow(), array.len())),
        _ if SqlType::holding(from) == SqlType::Text => from_text(&convert(array, &SqlType::Text)?, to, rounding),
        _ if from.is_numeric() => from_number(array, to, rounding),
        (DataType::Timestamp(_, zone), SqlType::Date) => dates_of_midnights(array, zone.as_deref()),
        (DataType::Timestamp(_, Some(zone)), &types::TIMESTAMP) => {
            let readings = convert(array, to)?;
            require(are_equal(&instants_in(&readings, Some(zone))?, &readings)?, HAS_ZONE)?;
            Ok(readings)
        }
        _ => convert(array, to),
    }
}

/// How the refusal of a number with too many digits ends.
pub const WOULD_ROUND: &str = "which would have to be rounded";
pub(super) const HAS_TIME: &str = "whose time of day would be lost";
const HAS_ZONE: &str = "whose time zone would be lost, as it is not UTC";
const HAS_MORE_THAN_TIME: &str = "whose date or time zone would be lost";
pub(super) const IS_TOO_FINE: &str = "which must be rounded to microseconds first";
const HAS_ODD_FRACTION: &str = "which must be rounded to microseconds first, and its years to months";
/// How the refusal of a date such as 01/02/2024 ends.
pub const IS_AMBIGUOUS: &str = "which is ambiguous, as a date that does not start with its year";

fn require(is_exact: bool, why_not: &str) -> Result<()> {
    match is_exact {
        true => Ok(()),
        false => Err(Error::new(SqlState::DATA_EXCEPTION, "the value would change").with_hint(why_not)),
    }
}

pub(super) fn are_whole_days(dates: &ArrayRef) -> bool {
    dates.as_primitive::<Date64Type>().iter().flatten().all(|millis| millis % (MICROS_PER_DAY / 1000) == 0)
}

fn are_equal(left: &ArrayRef, right: &ArrayRef) -> Result<bool> {
    Ok(distinct(left, right)?.true_count() == 0)
}

fn from_number(numbers: &ArrayRef, to: &SqlType, rounding: Rounding) -> Result<ArrayRef> {
    let from = numbers.data_type();
    let widened = SqlType::holding(from);
    let is_cast_exactly = match to {
        _ if *from == DataType::UInt64 || !to.is_numeric() => false,
        SqlType::Float32 => super::losslessly(numbers, to).is_ok(),
        SqlType::Float64 if from.is_integer() => are_small_integers(numbers)?,
        SqlType::Float64 => {
            let is_short = |digits: types::Digits| usize::from(digits.whole + digits.scale) <= KEPT_DIGITS;
            from.is_floating() || types::Digits::of(&widened).is_some_and(is_short)
        }
        _ if from.is_floating() => to.is_integer() && are_small_integers(numbers)?,
        SqlType::Decimal(_, places) if matches!(widened, SqlType::Decimal(_, own) if own <= *places) => true,
        _ => from.is_integer(),
    };
    if is_cast_exactly {
        return convert(numbers, to);
    }
    if matches!(widened, SqlType::Decimal(..))
        && !to.is_floating()
        && to.is_numeric()
        && let Ok(converted) = super::losslessly(numbers, to)
    {
        return Ok(converted);
    }
    let texts = match from {
        DataType::UInt64 => cast_with_options(numbers, &DataType::Utf8, &STRICT)?,
        _ => convert(numbers, &SqlType::Text)?,
    };
    if from.is_floating() && to.is_numeric() && rounding == Rounding::Refused {
        require_all_digits(numbers, texts.as_string())?;
    }
    from_text(&texts, to, rounding)
}

/// Whether each number is whole, and so small that a double tells it from its neighbours.
fn are_small_integers(numbers: &ArrayRef) -> Result<bool> {
    let limit = (1_u64 << f64::MANTISSA_DIGITS) as f64;
    let doubles = convert(numbers, &SqlType::Float64)?;
    Ok(doubles.as_primitive::<Float64Type>().iter().flatten().all(|x| x.abs() < limit && x as i64 as f64 == x))
}

/// The shortest text of a large float ends in zeros that are not its value's, and it is unknown which of the two is meant.
fn require_all_digits(floats: &ArrayRef, texts: &StringArray) -> Result<()> {
    let limit = f64::from(1_u32 << f32::MANTISSA_DIGITS);
    let doubles = convert(floats, &SqlType::Float64)?;
    let pairs = doubles.as_primitive::<Float64Type>().iter().flatten().zip(texts.iter().flatten());
    let mut large = pairs.filter(|(x, _)| x.abs() > limit && x.fract() == 0.0);
    let agree =
        large.all(|(x, text)| Decimal::significant_digits(&format!("{x:.0}")) == Decimal::significant_digits(text));
    require(agree, "which is too large a float for its last digits to be known")
}

fn from_text(array: &ArrayRef, to: &SqlType, rounding: Rounding) -> Result<ArrayRef> {
    let texts = array.as_string::<i32>();
    if let Some(item) = to.item() {
        let lists = crate::kernel::array::to_lists(texts, &SqlType::Text)?;
        return crate::kernel::array::of_lists(&lists, item, |items| exactly(items, item, rounding));
    }
    let all = |test: &dyn Fn(&str) -> bool| texts.iter().flatten().all(test);
    let may_round = rounding == Rounding::Allowed;
    if matches!(to, SqlType::Date | SqlType::Timestamp(..)) {
        require(all(&|text| !is_ambiguous_date(text)), IS_AMBIGUOUS)?;
    }
    let values = match convert(array, to) {
        // A data frame writes 12.0 for an integer, once its column has a NULL.
        Err(_) if to.is_integer() => convert(&from_text(array, &SqlType::Decimal(types::MAX_DIGITS, 0), rounding)?, to),
        values => values,
    }?;
    match to {
        SqlType::Decimal(_, places) => require(may_round || all(&|text| fits_places(text, *places)), WOULD_ROUND)?,
        SqlType::Float64 => {
            let mut pairs = texts.iter().flatten().zip(values.as_primitive::<Float64Type>().iter().flatten());
            require(may_round || pairs.all(|(text, double)| names_double(text, double)), WOULD_ROUND)?;
        }
        SqlType::Float32 => {
            let mut pairs = texts.iter().flatten().zip(values.as_primitive::<Float32Type>().iter().flatten());
            require(
                may_round || pairs.all(|(text, real)| !real.is_finite() || has_digits_of(text, real)),
                WOULD_ROUND,
            )?;
        }
        SqlType::Time => require(all(&is_only_a_time), HAS_MORE_THAN_TIME)?,
        SqlType::Date if !all(&|text| !has_time(text)) => {
            let timed: ArrayRef = Arc::new(StringArray::from_iter(texts.iter().map(|it| it.filter(|it| has_time(it)))));
            let midnights = convert(&convert(&timed, to)?, &types::TIMESTAMP)?;
            let are_midnights = are_equal(&convert(&timed, &types::TIMESTAMP)?, &midnights)?;
            require(are_midnights && all(&has_whole_microseconds), HAS_TIME)?;
        }
        &types::TIMESTAMP if !all(&|text| !may_name_zone(text)) => {
            let instants = convert(&convert(array, &types::timestamptz())?, to)?;
            require(are_equal(&instants, &values)?, HAS_ZONE)?;
        }
        SqlType::Interval => require(all(&|text| !interval::is_rounded(text)), HAS_ODD_FRACTION)?,
        _ => {}
    }
    if matches!(to, SqlType::Time | SqlType::Timestamp(..)) {
        require(may_round || all(&has_whole_microseconds), IS_TOO_FINE)?;
    }
    Ok(values)
}

/// Whether a valid number has only zeros beyond so many places.
fn fits_places(text: &str, places: i8) -> bool {
    let text = text.trim_end();
    let last_digits = text.bytes().rev().take_while(u8::is_ascii_digit).count();
    match text.as_bytes()[..text.len() - last_digits] {
        [] | [b'-'] => return true,
        [.., b'.'] if last_digits as i64 <= i64::from(places) => return true,
        _ => {}
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let Some(last) = mantissa.bytes().rposition(|byte| matches!(byte, b'1'..=b'9')) else { return true };
    let point = mantissa.find('.').unwrap_or(mantissa.len());
    let last_place = last as i64 - point as i64 + i64::from(last < point);
    exponent.parse::<i32>().is_ok_and(|exponent| last_place - i64::from(exponent) <= i64::from(places))
}

/// Whether `text` is a way to write `double`, and not a more precise number that is merely near it.
fn names_double(text: &str, double: f64) -> bool {
    if text.len() <= KEPT_DIGITS || !double.is_finite() {
        return true;
    }
    let has_fraction = double.abs() < (1_u64 << (f64::MANTISSA_DIGITS - 1)) as f64 && double as i64 as f64 != double;
    if has_fraction
        && text.trim_start_matches(['-', '0', '.']).len() <= NAMING_DIGITS + usize::from(double.abs() >= 1.0)
    {
        return true;
    }
    has_digits_of(text, double)
}

/// Whether `text` is the shortest for `float`, or has the float's own first digits.
fn has_digits_of(text: &str, float: impl LowerExp) -> bool {
    let digits = Decimal::significant_digits(text);
    let places = digits.len().saturating_sub(1);
    digits == Decimal::significant_digits(&format!("{float:e}"))
        || places < usize::from(u16::MAX) && digits == Decimal::significant_digits(&format!("{float:.places$e}"))
}

/// As `01/02/2024`, `1.2.24` and `010224` are.
fn is_ambiguous_date(text: &str) -> bool {
    let text = text.trim_start().as_bytes();
    match text.iter().take_while(|byte| byte.is_ascii_digit()).count() {
        digits @ (1 | 2) => matches!(text.get(digits), Some(b'-' | b'/' | b'.')),
        6 => !matches!(text.get(6), Some(b'-' | b'/' | b'.')),
        _ => false,
    }
}

fn has_time(date: &str) -> bool {
    let starts_time = |pair: &[u8]| !b"0123456789-/.".contains(&pair[0]) && pair[1].is_ascii_digit();
    date.len() > "2024-01-31".len() && date.trim().as_bytes().windows(2).any(starts_time)
}

fn is_only_a_time(text: &str) -> bool {
    text.trim()
        .trim_end_matches(['a', 'p', 'm', 'A', 'P', 'M', ' '])
        .bytes()
        .all(|byte| matches!(byte, b'0'..=b':' | b'.'))
}

fn may_name_zone(stamp: &str) -> bool {
    match stamp.as_bytes() {
        [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9'] => false,
        [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9', b' ' | b'T', time @ ..] => {
            !time.iter().all(|byte| matches!(byte, b'0'..=b':' | b'.'))
        }
        _ => true,
    }
}

fn has_whole_microseconds(text: &str) -> bool {
    text.as_bytes().split(|&byte| byte == b'.').skip(1).all(|fraction| {
        fraction.iter().take_while(|byte| byte.is_ascii_digit()).skip(MICROSECOND_DIGITS).all(|&digit| digit == b'0')
    })
}

/// The instants, as timestamps in UTC, at which the clocks of `zone` show these dates or timestamps.
fn instants_in(readings: &ArrayRef, zone: Option<&str>) -> Result<ArrayRef> {
    let readings = convert(readings, &types::TIMESTAMP)?;
    let Some(zone) = zone.filter(|zone| *zone != "UTC") else { return Ok(readings) };
    let texts = convert(&readings, &SqlType::Text)?;
    let zoned = texts.as_string::<i32>().iter().map(|text| text.map(|text| format!("{text} {zone}")));
    let zoned: ArrayRef = Arc::new(zoned.collect::<StringArray>());
    convert(&convert(&zoned, &types::timestamptz())?, &types::TIMESTAMP)
}

/// The day that starts in `zone` at each instant. That is the instant's day in UTC or, east of Greenwich, the next.
fn dates_of_midnights(stamps: &ArrayRef, zone: Option<&str>) -> Result<ArrayRef> {
    let instants = convert(stamps, &types::TIMESTAMP)?;
    let same_days = convert(&instants, &SqlType::Date)?;
    let is_next = distinct(&instants_in(&same_days, zone)?, &instants)?;
    if is_next.true_count() == 0 {
        return Ok(same_days);
    }
    let next_days: Date32Array = same_days.as_primitive::<Date32Type>().unary(|day| day.wrapping_add(1));
    let days = zip(&is_next, &next_days, &same_days)?;
    require(are_equal(&instants_in(&days, zone)?, &instants)?, HAS_TIME)?;
    Ok(days)
}
