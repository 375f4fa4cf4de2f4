//! The values that a table may hold, which are fewer than Arrow has.
//!
//! Every write passes through here, from any port. So equal floats have equal bits wherever they are compared, and
//! whatever is stored can be sent in PostgreSQL's text and binary formats, and comes back from them the same.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray};
use arrow::datatypes::{
    DataType, Date32Type, Float32Type, Float64Type, IntervalMonthDayNanoType, Time64MicrosecondType,
    TimestampMicrosecondType,
};

use super::{MICROS_PER_DAY, one_nan_and_zero};

/// PostgreSQL's binary format counts from 2000, which is this many days after 1970. Its least number is `-infinity`.
const EPOCH_DAYS: i32 = 10_957;
const MIN_DATE: i32 = i32::MIN + EPOCH_DAYS + 1;
const MIN_TIMESTAMP: i64 = i64::MIN + EPOCH_DAYS as i64 * MICROS_PER_DAY + 1;

/// The column as it is stored, or the first row that can't be, and what that holds. Most columns are not copied.
pub fn storable(column: &ArrayRef) -> Result<ArrayRef, (usize, &'static str)> {
    let refused = match column.data_type() {
        DataType::Float64
            if first::<Float64Type>(column, |x| x.to_bits() != one_nan_and_zero(x).to_bits()).is_some() =>
        {
            return Ok(Arc::new(column.as_primitive::<Float64Type>().unary::<_, Float64Type>(one_nan_and_zero)));
        }
        DataType::Float32 => {
            let usual = |real: f32| one_nan_and_zero(real.into()) as f32;
            return Ok(Arc::new(column.as_primitive::<Float32Type>().unary::<_, Float32Type>(usual)));
        }
        DataType::Time64(_) => first::<Time64MicrosecondType>(column, |micros| !(0..=MICROS_PER_DAY).contains(&micros))
            .zip(Some("no time of day")),
        DataType::Date32 => first::<Date32Type>(column, |days| (i32::MIN + 1..MIN_DATE).contains(&days))
            .zip(Some("a date too long ago")),
        DataType::Timestamp(..) => {
            first::<TimestampMicrosecondType>(column, |micros| (i64::MIN + 1..MIN_TIMESTAMP).contains(&micros))
                .zip(Some("a time too long ago"))
        }
        DataType::Interval(_) => first::<IntervalMonthDayNanoType>(column, |interval| interval.nanoseconds % 1000 != 0)
            .zip(Some("a fraction of a microsecond")),
        _ => None,
    };
    refused.map_or_else(|| Ok(column.clone()), Err)
}

/// The first row that is not NULL and passes `test`. There is seldom one, so a pass with no branches comes first.
fn first<T: ArrowPrimitiveType>(column: &ArrayRef, test: impl Fn(T::Native) -> bool) -> Option<usize> {
    let column = column.as_primitive::<T>();
    let may_have = column.values().iter().fold(false, |found, &value| found | test(value));
    may_have.then(|| column.iter().position(|value| value.is_some_and(&test))).flatten()
}
