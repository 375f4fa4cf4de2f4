//! `CAST`, for whole columns. Numbers are rounded as PostgreSQL rounds them, and what does not fit is an error.
//!
//! Which casts a statement may ask for is decided elsewhere. Some here serve only the planner: a timestamp to and from
//! its microseconds, a date to and from its days, and an interval to and from its *span*, the nanoseconds that it
//! lasts if a month has 30 days. Spans are how PostgreSQL compares intervals.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, Float64Array, PrimitiveArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Date64Type, Decimal128Type, Decimal256Type, Float32Type, Float64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use arrow::util::display::FormatOptions;
use repr::{Numeric, SqlType};

use super::decimal::Decimal;
use super::{MICROS_PER_DAY, infinite, numeric, one_nan_and_zero, out_of_range, text};
use crate::Result;
use crate::types::{self, MAX_DIGITS};

pub const NANOS_PER_DAY: i64 = 86_400_000_000_000;

/// Makes Arrow's casts fail where they would give NULL.
pub const STRICT: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

/// The values of `array` are taken to have the plainest type that its Arrow type holds. Text is thus parsed.
pub fn convert(array: &ArrayRef, to: &SqlType) -> Result<ArrayRef> {
    use SqlType::{
        Date, Decimal as Narrow, Float32, Float64, Foreign, Interval, Text, Time, Timestamp, Unknown, WideDecimal,
    };
    type Span = IntervalMonthDayNanoType;
    type Stamp = TimestampMicrosecondType;
    let from = &SqlType::of(array.data_type());
    let to = &to.or_plain_text();
    let by_arrow =
        |array: &dyn Array, to: &SqlType| cast_with_options(array, &to.arrow(), &STRICT).map_err(|_| out_of_range(to));
    match (from, to) {
        _ if from == to => Ok(array.clone()),
        (Unknown, _) => by_arrow(array, to),
        (Foreign(arrow), _) if let SqlType::Array(own) = SqlType::holding(arrow) => match to.item() {
            Some(item) => super::array::of_lists(array, item, |items| convert(items, item)),
            None => convert(&super::array::of_lists(array, &own, |items| convert(items, &own))?, to),
        },
        _ if differ_only_in_zone(array.data_type(), &to.arrow()) => {
            Ok(make_array(array.to_data().into_builder().data_type(to.arrow()).build()?))
        }
        // Arrow's cast would round towards 1970, and wrap around.
        (Foreign(arrow), _) if SqlType::holding(arrow) == Date => {
            let day_of = |millis: i64| millis.div_euclid(MICROS_PER_DAY / 1000).try_into().ok();
            let millis = by_arrow(array, &Foreign(DataType::Date64))?;
            convert(&each::<Date64Type, Date32Type>(&millis, &Date, day_of)?, to)
        }
        (Foreign(arrow), _) if SqlType::holding(arrow) != *from => {
            convert(&by_arrow(array, &SqlType::holding(arrow))?, to)
        }
        (Text, _) => text::parse(array.as_string(), to),
        (_, Text) => text::print(array),
        (Float32 | Float64, SqlType::Numeric) => {
            let digits = if *from == Float32 { f32::DIGITS } else { f64::DIGITS };
            let floats = convert(array, &Float64)?;
            let floats = floats.as_primitive::<Float64Type>();
            numeric::each_row(std::slice::from_ref(array), |row| numeric::from_float(floats.value(row), digits))
        }
        (&Narrow(_, scale @ 0..), SqlType::Numeric) => {
            let units = array.as_primitive::<Decimal128Type>();
            numeric::each_row(std::slice::from_ref(array), |row| {
                Ok(Numeric::small(units.value(row), scale.unsigned_abs().into()))
            })
        }
        (_, SqlType::Numeric) if from.is_integer() => text::print(array),
        (_, SqlType::Numeric) => convert(&text::print(array)?, to),
        (Float32, Narrow(..)) => convert(&convert(array, &SqlType::Numeric)?, to),
        (Float32, _) if to.is_integer() => convert(&convert(array, &Float64)?, to),
        (Narrow(..) | WideDecimal(..), Float32) => convert(&text::print(array)?, to),
        (Float64, Float32) => each::<Float64Type, Float32Type>(array, to, |double| {
            let real = one_nan_and_zero(double) as f32;
            (real.is_finite() == double.is_finite() && (real == 0.0) == (double == 0.0)).then_some(real)
        }),
        (Float64, _) if to.is_integer() => {
            let rounded: Float64Array = array.as_primitive::<Float64Type>().unary(f64::round_ties_even);
            by_arrow(&rounded, to)
        }
        (Narrow(..) | WideDecimal(..), _) if to.is_integer() => by_arrow(&convert(array, &Narrow(MAX_DIGITS, 0))?, to),
        (Float64, &Narrow(precision, scale)) => {
            each::<Float64Type, Decimal128Type>(array, to, |x| Decimal::from_float(x)?.fit(precision, scale))
        }
        (&Narrow(_, scale), Float64) => {
            each::<Decimal128Type, Float64Type>(array, to, |units| Some(Decimal::new(units, scale).to_float()))
        }
        (&WideDecimal(_, scale), Float64) => each::<Decimal256Type, Float64Type>(array, to, |units| {
            Some(Decimal { units, scale: scale.into() }.to_float())
        }),
        (&Narrow(_, from_scale), &Narrow(precision, scale)) if !types::always_converts(from, to) => {
            let fit = |units| Decimal::new(units, from_scale).fit(precision, scale);
            each::<Decimal128Type, Decimal128Type>(array, to, fit)
        }
        (Date, Timestamp(_)) => infinite::kept(array, |dates| {
            each::<Date32Type, Stamp>(dates, to, |days| i64::from(days).checked_mul(MICROS_PER_DAY))
        }),
        (Timestamp(_), Date) => infinite::kept(array, |stamps| {
            each::<Stamp, Date32Type>(stamps, to, |micros| micros.div_euclid(MICROS_PER_DAY).try_into().ok())
        }),
        (Timestamp(_), Time) => {
            each::<Stamp, Time64MicrosecondType>(array, to, |micros| Some(micros.rem_euclid(MICROS_PER_DAY)))
        }
        (Interval, Time) => each::<Span, Time64MicrosecondType>(array, to, |interval| {
            Some((interval.nanoseconds / 1000).rem_euclid(MICROS_PER_DAY))
        }),
        (Time, Interval) => each::<Time64MicrosecondType, Span>(array, to, |micros| {
            Some(IntervalMonthDayNano::new(0, 0, micros.checked_mul(1000)?))
        }),
        (Interval, Narrow(..)) => each::<Span, Decimal128Type>(array, to, |interval| Some(span_of(interval))),
        (Narrow(..), Interval) => each::<Decimal128Type, Span>(array, to, interval_of_span),
        _ => Ok(by_arrow(array, to)?),
    }
}

fn differ_only_in_zone(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Timestamp(from, _), DataType::Timestamp(to, _)) if from == to)
}

pub fn span_of(interval: IntervalMonthDayNano) -> i128 {
    let days = i128::from(interval.months) * 30 + i128::from(interval.days);
    days * i128::from(NANOS_PER_DAY) + i128::from(interval.nanoseconds)
}

/// Whole days, and the rest to the nearest microsecond.
pub(super) fn interval_of_span(nanos: i128) -> Option<IntervalMonthDayNano> {
    let nanos = (nanos + 500 * nanos.signum()) / 1000 * 1000;
    let day = i128::from(NANOS_PER_DAY);
    Some(IntervalMonthDayNano::new(0, (nanos / day).try_into().ok()?, (nanos % day) as i64))
}

fn each<From: ArrowPrimitiveType, To: ArrowPrimitiveType>(
    array: &ArrayRef,
    to: &SqlType,
    convert: impl Fn(From::Native) -> Option<To::Native>,
) -> Result<ArrayRef> {
    let converted: PrimitiveArray<To> =
        array.as_primitive::<From>().try_unary(|value| convert(value).ok_or_else(|| out_of_range(to)))?;
    Ok(Arc::new(converted.with_data_type(to.arrow())))
}
