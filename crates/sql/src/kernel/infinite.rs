//! `infinity` and `-infinity` as dates and timestamps. They are the largest and the least number of their type, so they
//! sort and compare with no code of their own. No operation on the calendar sees one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Date32Array, TimestampMicrosecondArray};
use arrow::compute::kernels::zip::zip;
use arrow::compute::nullif;
use arrow::datatypes::{Date32Type, TimestampMicrosecondType};

use crate::Result;

/// Whether each date or timestamp is infinite.
pub(super) fn are_infinite(times: &ArrayRef) -> BooleanArray {
    test(times, |days| matches!(days, i32::MIN | i32::MAX), |micros| matches!(micros, i64::MIN | i64::MAX))
}

/// What `operation` gives for the finite `times`, and NULL for the others.
pub(super) fn as_null(times: &ArrayRef, operation: impl FnOnce(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    operation(&nullif(times, &are_infinite(times))?)
}

/// The dates or timestamps that `operation` gives for the finite `times`. Any other keeps its infinity.
pub(super) fn kept(times: &ArrayRef, operation: impl FnOnce(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let infinite = are_infinite(times);
    if infinite.true_count() == 0 {
        return operation(times);
    }
    let finite = operation(&nullif(times, &infinite)?)?;
    let are_late = test(times, |days| days > 0, |micros| micros > 0);
    let are_late = are_late.values().iter();
    let infinities: ArrayRef = if finite.as_primitive_opt::<Date32Type>().is_some() {
        Arc::new(Date32Array::from_iter_values(are_late.map(|late| if late { i32::MAX } else { i32::MIN })))
    } else {
        let micros = are_late.map(|late| if late { i64::MAX } else { i64::MIN });
        Arc::new(TimestampMicrosecondArray::from_iter_values(micros).with_data_type(finite.data_type().clone()))
    };
    Ok(zip(&infinite, &infinities, &finite)?)
}

/// As [`kept`], for an operation that gives NULL where its `other` operand is NULL.
pub(super) fn kept_beside(
    times: &ArrayRef,
    other: &ArrayRef,
    operation: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ArrayRef> {
    if other.null_count() == 0 {
        return kept(times, operation);
    }
    kept(&nullif(times, &arrow::compute::is_null(other)?)?, operation)
}

fn test(times: &ArrayRef, of_date: impl Fn(i32) -> bool, of_stamp: impl Fn(i64) -> bool) -> BooleanArray {
    match times.as_primitive_opt::<Date32Type>() {
        Some(dates) => BooleanArray::from_unary(dates, of_date),
        None => BooleanArray::from_unary(times.as_primitive::<TimestampMicrosecondType>(), of_stamp),
    }
}

/// The one of `ends`, the least and the largest, that `text` names.
pub(super) fn named<T>(text: &str, ends: [T; 2]) -> Option<T> {
    let mut names = ["-infinity", "infinity"].into_iter().zip(ends);
    names.find(|(name, _)| text.eq_ignore_ascii_case(name)).map(|(_, end)| end)
}
