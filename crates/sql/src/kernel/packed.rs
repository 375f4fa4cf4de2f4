//! Intervals as single numbers, which add as intervals do, sort as they do, and turn back into the same intervals.
//!
//! From its highest signed digit down, the number holds the interval's span, its months and its days.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Decimal256Array, IntervalMonthDayNanoArray};
use arrow::datatypes::{Decimal256Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, i256};
use repr::SqlType;

use super::arithmetic::{Arithmetic, pairwise};
use super::convert::span_of;
use super::out_of_range;
use crate::Result;
use crate::types::INTERVAL;

pub const PACKED: SqlType = SqlType::WideDecimal(76, 0);

/// Packs intervals, or unpacks them.
pub(super) fn apply(values: &ArrayRef) -> Result<ArrayRef> {
    if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
        let pack = |interval: IntervalMonthDayNano| {
            let fields = (i128::from(interval.months) << 64) + i128::from(interval.days);
            i256::from_parts(0, span_of(interval)).wrapping_add(i256::from_i128(fields))
        };
        let packed: Decimal256Array = intervals.unary(pack);
        return Ok(Arc::new(packed.with_data_type(PACKED.arrow())));
    }
    let unpack = |packed: i256| {
        let [months, days, nanoseconds] = parts(packed)?;
        Some(IntervalMonthDayNano::new(months.try_into().ok()?, days.try_into().ok()?, nanoseconds.try_into().ok()?))
    };
    let intervals: IntervalMonthDayNanoArray = values
        .as_primitive::<Decimal256Type>()
        .try_unary(|packed| unpack(packed).ok_or_else(|| out_of_range(&INTERVAL)))?;
    Ok(Arc::new(intervals))
}

/// Divides packed `sums`, which may be too large for intervals, by their `counts`.
pub(super) fn means(counts: &ArrayRef, sums: &ArrayRef) -> Result<ArrayRef> {
    pairwise::<Int64Type, Decimal256Type, IntervalMonthDayNanoType>(counts, sums, &INTERVAL, |count, sum| {
        Arithmetic::Divide.scale_interval(parts(sum).ok_or_else(|| out_of_range(&INTERVAL))?, count as f64)
    })
}

/// Months, days and nanoseconds.
fn parts(packed: i256) -> Option<[i128; 3]> {
    let fields = packed.to_parts().0.cast_signed();
    let (span, days) = (packed.wrapping_sub(i256::from_i128(fields)).to_parts().1, i128::from(fields as i64));
    let months = fields.wrapping_sub(days) >> 64;
    let [month, day] = [(1, 0), (0, 1)].map(|(months, days)| span_of(IntervalMonthDayNano::new(months, days, 0)));
    Some([months, days, span.checked_sub(months * month + days * day)?])
}
