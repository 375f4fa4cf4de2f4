//! `CAST`, for whole columns. Numbers are rounded as PostgreSQL rounds them, and what does not fit is an error.
//!
//! Which casts a statement may ask for is decided elsewhere. Some here serve only the planner: a timestamp to and from
//! its microseconds, a date to and from its days, and an interval to and from its *span*, the nanoseconds that it
//! lasts if a month has 30 days. Spans are how PostgreSQL compares intervals.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, Float64Array, PrimitiveArray, make_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Date32Type, Date64Type, Decimal128Type, Decimal256Type, Float64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use arrow::util::display::FormatOptions;

use super::decimal::Decimal;
use super::{MICROS_PER_DAY, out_of_range, text};
use crate::Result;
use crate::types::{self, MAX_DIGITS};

pub const NANOS_PER_DAY: i64 = 86_400_000_000_000;

/// Makes Arrow's casts fail where they would give NULL.
pub const STRICT: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

pub fn convert(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    use DataType::{Date32, Date64, Decimal128, Decimal256, Float64, Interval, Timestamp, Utf8};
    type Span = IntervalMonthDayNanoType;
    type Stamp = TimestampMicrosecondType;
    let from = array.data_type();
    let by_arrow = |array: &dyn Array, to| cast_with_options(array, to, &STRICT).map_err(|_| out_of_range(to));
    match (from, to) {
        _ if from == to => Ok(array.clone()),
        (DataType::Null, _) => by_arrow(array, to),
        (Timestamp(unit, _), Timestamp(to_unit, _)) if unit == to_unit => {
            Ok(make_array(array.to_data().into_builder().data_type(to.clone()).build()?))
        }
        // Arrow's cast would round towards 1970, and wrap around.
        _ if *from != Date32 && types::canonical(from) == Date32 => {
            let day_of = |millis: i64| millis.div_euclid(MICROS_PER_DAY / 1000).try_into().ok();
            convert(&each::<Date64Type, Date32Type>(&by_arrow(array, &Date64)?, &Date32, day_of)?, to)
        }
        _ if types::canonical(from) != *from => convert(&by_arrow(array, &types::canonical(from))?, to),
        (Utf8, _) if types::canonical(to) == *to => text::parse(array.as_string(), to),
        (_, Utf8) => text::print(array),
        (Float64, _) if to.is_integer() => {
            let rounded: Float64Array = array.as_primitive::<Float64Type>().unary(f64::round_ties_even);
            by_arrow(&rounded, to)
        }
        (Decimal128(..) | Decimal256(..), _) if to.is_integer() => {
            by_arrow(&convert(array, &Decimal128(MAX_DIGITS, 0))?, to)
        }
        (Float64, &Decimal128(precision, scale)) => {
            each::<Float64Type, Decimal128Type>(array, to, |x| Decimal::from_float(x)?.fit(precision, scale))
        }
        (&Decimal128(_, scale), Float64) => {
            each::<Decimal128Type, Float64Type>(array, to, |units| Some(Decimal::new(units, scale).to_float()))
        }
        (&Decimal256(_, scale), Float64) => each::<Decimal256Type, Float64Type>(array, to, |units| {
            Some(Decimal { units, scale: scale.into() }.to_float())
        }),
        (&Decimal128(_, from_scale), &Decimal128(precision, scale)) if !types::always_converts(from, to) => {
            let fit = |units| Decimal::new(units, from_scale).fit(precision, scale);
            each::<Decimal128Type, Decimal128Type>(array, to, fit)
        }
        (Date32, Timestamp(arrow::datatypes::TimeUnit::Microsecond, _)) => {
            each::<Date32Type, Stamp>(array, to, |days| i64::from(days).checked_mul(MICROS_PER_DAY))
        }
        (Timestamp(..), Date32) => {
            each::<Stamp, Date32Type>(array, to, |micros| micros.div_euclid(MICROS_PER_DAY).try_into().ok())
        }
        (Interval(_), Decimal128(..)) => each::<Span, Decimal128Type>(array, to, |interval| Some(span_of(interval))),
        (Decimal128(..), Interval(_)) => each::<Decimal128Type, Span>(array, to, interval_of_span),
        _ => Ok(by_arrow(array, to)?),
    }
}

pub(super) fn span_of(interval: IntervalMonthDayNano) -> i128 {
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
    to: &DataType,
    convert: impl Fn(From::Native) -> Option<To::Native>,
) -> Result<ArrayRef> {
    let converted: PrimitiveArray<To> =
        array.as_primitive::<From>().try_unary(|value| convert(value).ok_or_else(|| out_of_range(to)))?;
    Ok(Arc::new(converted.with_data_type(to.clone())))
}
