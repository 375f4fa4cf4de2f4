//! Random numbers that can be drawn again: equal arguments give equal numbers, within one process.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array};
use arrow::row::{Row, RowConverter, SortField};

use crate::Result;

/// For each row, a number that is at least 0 and less than 1.
pub fn apply(args: &[ArrayRef]) -> Result<ArrayRef> {
    let fields = args.iter().map(|arg| SortField::new(arg.data_type().clone())).collect();
    let rows = RowConverter::new(fields)?.convert_columns(args)?;
    let draw = |row: Row| {
        let mut hasher = DefaultHasher::new();
        hasher.write(row.as_ref());
        // As many bits as a float holds exactly, so that none is rounded up to 1.
        let bits = hasher.finish() >> (u64::BITS - f64::MANTISSA_DIGITS);
        bits as f64 / (1_u64 << f64::MANTISSA_DIGITS) as f64
    };
    Ok(Arc::new(Float64Array::from_iter_values(rows.iter().map(draw))))
}
