//! The digits that a declaration allows to values whose type has room for more.

use std::sync::Arc;

use arrow::array::{ArrayRef, ArrowPrimitiveType, AsArray};
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::{
    IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::{array, infinite, numeric, out_of_range};
use crate::{Error, Result, SqlState, WOULD_ROUND};

/// PostgreSQL counts timestamps from 2000, and so rounds a half away from then.
const MICROS_TO_2000: i64 = 946_684_800_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Precision {
    /// That of a `NUMERIC` which no `DECIMAL` of 38 digits holds.
    Digits { precision: u16, scale: i16 },
    /// That of a `TIME`, a timestamp or an interval which has fewer than six.
    Seconds { places: u8 },
}

impl Precision {
    /// Rounds the values, and fails if one is too large.
    pub fn round(self, values: &ArrayRef, data_type: &SqlType) -> Result<ArrayRef> {
        match self {
            _ if let Some(item) = data_type.item() => {
                array::with_items(values.as_string(), item, |items| self.round(items, item))
            }
            Self::Digits { precision, scale } => numeric::fit(values, precision, scale),
            Self::Seconds { places } if SqlType::of(values.data_type()) == SqlType::Time => {
                round_micros::<Time64MicrosecondType>(values, places, 0)
            }
            Self::Seconds { places } if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() => {
                let unit = 1_000_000_000 / 10_i64.pow(places.into());
                let round = |interval: IntervalMonthDayNano| {
                    let moved = interval.nanoseconds.checked_add(unit / 2 * interval.nanoseconds.signum());
                    let nanoseconds = moved.ok_or_else(|| out_of_range(data_type))? / unit * unit;
                    Ok::<_, Error>(IntervalMonthDayNano { nanoseconds, ..interval })
                };
                Ok(Arc::new(intervals.try_unary::<_, IntervalMonthDayNanoType, _>(round)?))
            }
            Self::Seconds { places } => infinite::kept(values, |stamps| {
                round_micros::<TimestampMicrosecondType>(stamps, places, MICROS_TO_2000)
            }),
        }
    }

    /// As [`Self::round`], but fails if a value would not stay equal.
    pub fn fit_exactly(self, values: &ArrayRef, data_type: &SqlType) -> Result<ArrayRef> {
        if let Some(item) = data_type.item() {
            return array::with_items(values.as_string(), item, |items| self.fit_exactly(items, item));
        }
        let rounded = self.round(values, data_type)?;
        let changed = match self {
            Self::Digits { .. } => distinct(&numeric::sort_keys(values), &numeric::sort_keys(&rounded))?,
            Self::Seconds { .. } => distinct(values, &rounded)?,
        };
        if changed.true_count() > 0 {
            return Err(Error::new(SqlState::DATA_EXCEPTION, "the value would change").with_hint(WOULD_ROUND));
        }
        Ok(rounded)
    }

    /// The number by which PostgreSQL's catalog says the same.
    pub fn type_modifier(self) -> i32 {
        match self {
            Self::Digits { precision, scale } => (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + 4,
            Self::Seconds { places } => places.into(),
        }
    }
}

/// A half is rounded away from `origin`, which is a whole second.
fn round_micros<T: ArrowPrimitiveType<Native = i64>>(times: &ArrayRef, places: u8, origin: i64) -> Result<ArrayRef> {
    let unit = 1_000_000 / 10_i64.pow(places.into());
    let round = |micros: i64| {
        let moved = micros.checked_add(unit / 2 - i64::from(micros < origin))?;
        moved.checked_sub(moved.rem_euclid(unit))
    };
    let too_far = || out_of_range(&SqlType::of(times.data_type()));
    let rounded = times.as_primitive::<T>().try_unary::<_, T, _>(|micros| round(micros).ok_or_else(too_far))?;
    Ok(Arc::new(rounded.with_data_type(times.data_type().clone())))
}
