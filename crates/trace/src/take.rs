//! Picks rows out of columns. Numbers without NULLs go through an unrolled loop, and the rest through Arrow's kernel.

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, PrimitiveArray, UInt32Array, downcast_primitive_array};
use std::mem::MaybeUninit;
use std::sync::Arc;

use crate::Result;
use crate::rows::gather;

/// The `values` at `rows`, in that order.
pub fn take_values<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    let mut taken = Vec::with_capacity(rows.len());
    gather(rows, taken.spare_capacity_mut(), |row| MaybeUninit::new(values[row]));
    // SAFETY: a value has been written for each row.
    unsafe { taken.set_len(rows.len()) };
    taken
}

/// The values of `column` at `rows`, none of which is NULL.
pub fn take_column(column: &dyn Array, rows: &UInt32Array) -> Result<ArrayRef> {
    fn take_plain<T: ArrowPrimitiveType>(column: &PrimitiveArray<T>, rows: &[u32]) -> Option<ArrayRef> {
        let values = (column.null_count() == 0).then(|| take_values(column.values(), rows))?;
        Some(Arc::new(PrimitiveArray::<T>::new(values.into(), None).with_data_type(column.data_type().clone())))
    }
    let plain = downcast_primitive_array!(column => take_plain(column, rows.values()), _ => None);
    plain.map_or_else(|| Ok(arrow::compute::take(column, rows, None)?), Ok)
}
