//! `+ - * / %` on numbers, dates, timestamps and intervals. Overflow and division by zero are errors.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::numeric;
use arrow::datatypes::{
    Decimal128Type, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType, i256,
};
use arrow::error::ArrowError;
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::convert::interval_of_span;
use super::decimal::{Decimal, scale_of};
use super::{Limit, convert, infinite, one_nan_and_zero, out_of_range};
use crate::types::{Digits, INTERVAL};
use crate::{Error, Result, SqlState};

const SECONDS_PER_DAY: f64 = 86_400.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

impl Arithmetic {
    pub fn symbol(self) -> &'static str {
        ["+", "-", "*", "/", "%"][self as usize]
    }

    /// The digits of the result for decimals. Sums, and products that fit, are exact. PostgreSQL's decimals have no
    /// limit, so for the rest the 38 digits are shared out: 16 to 20 go after the point.
    pub fn digits(self, left: Digits, right: Digits) -> Digits {
        let widest = left.max(right);
        match self {
            Self::Add | Self::Subtract => Digits { whole: widest.whole + 1, ..widest },
            Self::Remainder => widest,
            Self::Multiply => {
                let whole = left.whole + right.whole;
                let room = 38_u8.saturating_sub(whole).max(widest.scale).max(20);
                Digits { whole, scale: (left.scale + right.scale).min(room) }
            }
            Self::Divide => {
                let whole = left.whole + right.scale;
                Digits { whole, scale: 38_u8.saturating_sub(whole).clamp(16, 20).max(widest.scale) }
            }
        }
    }

    pub(super) fn apply(self, left: &ArrayRef, right: &ArrayRef, result: &SqlType) -> Result<ArrayRef> {
        match (SqlType::of(left.data_type()), SqlType::of(right.data_type()), result) {
            (_, _, SqlType::Float64) => {
                pairwise::<Float64Type, Float64Type, Float64Type>(left, right, result, |a, b| self.on_floats(a, b))
            }
            (_, _, SqlType::Numeric) => super::numeric::arithmetic(self, left, right),
            (_, _, &SqlType::Decimal(precision, scale)) => self.on_decimals(left, right, precision, scale),
            (SqlType::Timestamp(..), SqlType::Timestamp(..), _) => {
                type Stamp = TimestampMicrosecondType;
                [left, right].into_iter().try_for_each(|stamps| Limit::Finite.check(stamps))?;
                pairwise::<Stamp, Stamp, IntervalMonthDayNanoType>(left, right, result, |a, b| {
                    interval_of_span((i128::from(a) - i128::from(b)) * 1000).ok_or_else(|| out_of_range(result))
                })
            }
            (SqlType::Interval, SqlType::Float64, _) => {
                type Interval = IntervalMonthDayNanoType;
                pairwise::<Interval, Float64Type, Interval>(left, right, result, |a, b| {
                    self.scale_interval([a.months.into(), a.days.into(), a.nanoseconds.into()], b)
                })
            }
            (SqlType::Timestamp(_), SqlType::Interval, _) if let Some(shifted) = self.shift_plainly(left, right) => {
                Ok(shifted)
            }
            (SqlType::Timestamp(_), ..) => {
                infinite::kept_beside(left, right, |stamps| self.by_arrow(stamps, right, result))
            }
            (SqlType::Date, SqlType::Date, _) => {
                [left, right].into_iter().try_for_each(|dates| Limit::Finite.check(dates))?;
                self.by_arrow(&convert(left, result)?, &convert(right, result)?, result)
            }
            (SqlType::Date, days, _) => infinite::kept_beside(left, right, |dates| {
                convert(&self.by_arrow(&convert(dates, &days)?, right, result)?, result)
            }),
            _ => self.by_arrow(left, right, result),
        }
    }

    /// Timestamps plus or minus intervals, unless that needs the calendar, or some value is so far out that it might fail.
    fn shift_plainly(self, stamps: &ArrayRef, intervals: &ArrayRef) -> Option<ArrayRef> {
        /// Each is some tens of thousands of years.
        const MAX_MICROS: u64 = 1 << 60;
        const MAX_DAYS: u32 = 1 << 23;
        let sign = if self == Self::Subtract { -1 } else { 1 };
        let stamps = stamps.as_primitive::<TimestampMicrosecondType>();
        let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
        let is_plain = |by: &IntervalMonthDayNano| {
            by.months == 0 && by.days.unsigned_abs() < MAX_DAYS && by.nanoseconds % 1000 == 0
        };
        if !intervals.values().iter().all(is_plain)
            || stamps.values().iter().any(|stamp| stamp.unsigned_abs() > MAX_MICROS)
        {
            return None;
        }
        let pairs = stamps.values().iter().zip(intervals.values());
        let shifted = pairs
            .map(|(stamp, by)| stamp + sign * (i64::from(by.days) * super::MICROS_PER_DAY + by.nanoseconds / 1000));
        let nulls = NullBuffer::union(stamps.nulls(), intervals.nulls());
        let shifted = PrimitiveArray::<TimestampMicrosecondType>::new(Vec::from_iter(shifted).into(), nulls);
        Some(Arc::new(shifted.with_data_type(stamps.data_type().clone())))
    }

    fn by_arrow(self, left: &ArrayRef, right: &ArrayRef, result: &SqlType) -> Result<ArrayRef> {
        let kernel = [numeric::add, numeric::sub, numeric::mul, numeric::div, numeric::rem][self as usize];
        kernel(left, right).map_err(|error| match error {
            ArrowError::DivideByZero => division_by_zero(),
            _ => out_of_range(result),
        })
    }

    fn on_floats(self, left: f64, right: f64) -> Result<f64> {
        let result = match self {
            Self::Add => left + right,
            Self::Subtract => left - right,
            Self::Multiply => left * right,
            Self::Divide | Self::Remainder if right == 0.0 && !left.is_nan() => return Err(division_by_zero()),
            Self::Divide => left / right,
            Self::Remainder => left % right,
        };
        let underflow = result == 0.0 && left != 0.0 && right != 0.0 && matches!(self, Self::Multiply | Self::Divide);
        if (result.is_infinite() || underflow) && left.is_finite() && right.is_finite() {
            return Err(out_of_range(&SqlType::Float64));
        }
        Ok(one_nan_and_zero(result))
    }

    fn on_decimals(self, left: &ArrayRef, right: &ArrayRef, precision: u8, scale: i8) -> Result<ArrayRef> {
        let result = SqlType::Decimal(precision, scale);
        let (left_scale, right_scale) = (scale_of(left.data_type()), scale_of(right.data_type()));
        let limit = 10_u128.pow(precision.into());
        let factor = |from: i8| 10_i128.pow(scale.abs_diff(from).into());
        let (left_factor, right_factor) = (factor(left_scale), factor(right_scale));
        let dividend_factor =
            u32::try_from(scale + right_scale - left_scale).ok().and_then(|it| 10_i128.checked_pow(it));
        let narrow = |a: i128, b: i128| match self {
            Self::Add => a.checked_mul(left_factor)?.checked_add(b.checked_mul(right_factor)?),
            Self::Subtract => a.checked_mul(left_factor)?.checked_sub(b.checked_mul(right_factor)?),
            Self::Multiply if left_scale + right_scale == scale => a.checked_mul(b),
            Self::Divide => rounded_narrow_quotient(a.checked_mul(dividend_factor?)?, b),
            _ => None,
        };
        pairwise::<Decimal128Type, Decimal128Type, Decimal128Type>(left, right, &result, |a, b| {
            if let Some(units) = narrow(a, b).filter(|units| units.unsigned_abs() < limit) {
                return Ok(units);
            }
            let (a, b) = (Decimal::new(a, left_scale), Decimal::new(b, right_scale));
            let exact = match self {
                Self::Add => a.aligned(b, i256::checked_add),
                Self::Subtract => a.aligned(b, i256::checked_sub),
                Self::Multiply => a.times(b),
                _ if b.units == i256::ZERO => return Err(division_by_zero()),
                Self::Divide => a.over(b, scale),
                Self::Remainder => a.aligned(b, i256::checked_rem),
            };
            exact.and_then(|exact| exact.fit(precision, scale)).ok_or_else(|| out_of_range(&result))
        })
    }

    /// Fractions of a month spill into days, and fractions of a day into microseconds.
    pub(super) fn scale_interval(
        self,
        [months, days, nanoseconds]: [i128; 3],
        by: f64,
    ) -> Result<IntervalMonthDayNano> {
        let months = self.on_floats(months as f64, by)?;
        let days = self.on_floats(days as f64, by)?;
        let to_six_places = |amount: f64| (amount * 1e6).round_ties_even() / 1e6;
        let month_days = to_six_places(months.fract() * 30.0);
        let seconds = to_six_places((days.fract() + month_days - month_days.trunc()) * SECONDS_PER_DAY);
        let micros = self.on_floats((nanoseconds / 1000) as f64, by)?;
        let micros = (micros + seconds % SECONDS_PER_DAY * 1e6).round_ties_even();
        let days = days.trunc() + month_days.trunc() + (seconds / SECONDS_PER_DAY).trunc();
        let fits = |count: f64| (f64::from(i32::MIN)..=f64::from(i32::MAX)).contains(&count.trunc());
        if !(fits(months) && fits(days) && micros.abs() < (i64::MAX / 1000) as f64) {
            return Err(out_of_range(&INTERVAL));
        }
        Ok(IntervalMonthDayNano::new(months as i32, days as i32, micros as i64 * 1000))
    }
}

/// Halves go away from zero.
fn rounded_narrow_quotient(dividend: i128, divisor: i128) -> Option<i128> {
    let quotient = dividend.checked_div(divisor)?;
    let remainder = (dividend - quotient * divisor).unsigned_abs();
    let goes_on = remainder >= divisor.unsigned_abs() - remainder;
    quotient.checked_add(i128::from(goes_on) * dividend.signum() * divisor.signum())
}

fn division_by_zero() -> Error {
    Error::new(SqlState::DIVISION_BY_ZERO, "division by zero")
}

/// Applies `operation` wherever neither column is NULL.
pub(super) fn pairwise<A: ArrowPrimitiveType, B: ArrowPrimitiveType, Out: ArrowPrimitiveType>(
    left: &ArrayRef,
    right: &ArrayRef,
    result: &SqlType,
    operation: impl Fn(A::Native, B::Native) -> Result<Out::Native>,
) -> Result<ArrayRef> {
    let nulls = NullBuffer::union(left.nulls(), right.nulls());
    let pairs = left.as_primitive::<A>().values().iter().zip(right.as_primitive::<B>().values());
    let mut values = vec![Out::Native::default(); left.len()];
    for (row, (&a, &b)) in pairs.enumerate() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            values[row] = operation(a, b)?;
        }
    }
    Ok(Arc::new(PrimitiveArray::<Out>::new(values.into(), nulls).with_data_type(result.arrow())))
}
