//! Variance from sums, so that it can be maintained by adding and subtracting.
//!
//! The textbook formula takes one large number from another, which is safe only if both are exact. For exact inputs
//! they are. A float and its square are first cut into pieces of 27 bits: sums of those lose nothing while the inputs
//! are of one magnitude, which is the only case in which the subtraction cancels.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array, Float64Array};
use arrow::datatypes::{Decimal128Type, Decimal256Type, Float64Type, Int64Type, i256};
use repr::SqlType;
use serde::{Deserialize, Serialize};

use super::decimal::{Decimal, scale_of};
use super::out_of_range;
use crate::{Error, Result};

/// A float is cut into two pieces, and its square into three.
pub const FLOAT_PIECES: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Spread {
    /// The exact square of a decimal.
    Square,
    /// One of the [`FLOAT_PIECES`].
    Piece(u8),
    /// Of a count, then either a sum of decimals and one or two of their squares, or the sums of all pieces.
    Variance { sample: bool },
}

impl Spread {
    pub(super) fn apply(self, args: &[ArrayRef], result: &SqlType) -> Result<ArrayRef> {
        match (self, args) {
            (Self::Square, [values]) => {
                let square = |units| i256::from_i128(units).wrapping_mul(i256::from_i128(units));
                let squares: Decimal256Array = values.as_primitive::<Decimal128Type>().unary(square);
                Ok(Arc::new(squares.with_data_type(result.arrow())))
            }
            (Self::Piece(index), [values]) => {
                let pieces: Float64Array =
                    values.as_primitive::<Float64Type>().unary(|x| pieces(x)[usize::from(index)]);
                Ok(Arc::new(pieces))
            }
            (Self::Variance { sample }, [counts, sums @ ..]) => {
                let variance = |(row, count): (usize, Option<i64>)| {
                    let Some(count) = count.filter(|&count| count > i64::from(sample) && sums[0].is_valid(row)) else {
                        return Ok(None);
                    };
                    let is_exact = sums.len() < FLOAT_PIECES.into();
                    let scaled =
                        if is_exact { exact(count, &sums[0], &sums[1..], row)? } else { float(count, sums, row) };
                    Ok(Some(scaled / count as f64 / (count - i64::from(sample)) as f64))
                };
                let counts = counts.as_primitive::<Int64Type>().iter().enumerate();
                Ok(Arc::new(counts.map(variance).collect::<Result<Float64Array>>()?))
            }
            _ => Err(Error::internal(format!("{self:?} was given {} arguments", args.len()))),
        }
    }
}

/// The count times the sum of squares, less the square of the sum.
fn exact(count: i64, sums: &ArrayRef, squares: &[ArrayRef], row: usize) -> Result<f64> {
    let sum = i256::from_i128(sums.as_primitive::<Decimal128Type>().value(row));
    let parts =
        squares.iter().filter(|part| part.is_valid(row)).map(|part| part.as_primitive::<Decimal256Type>().value(row));
    let (total, squares) = (parts.fold(i256::ZERO, i256::wrapping_add), &squares[0]);
    let scaled = total.checked_mul(i256::from(count));
    let units = scaled.and_then(|scaled| scaled.checked_sub(sum.wrapping_mul(sum)));
    let units = units.ok_or_else(|| out_of_range(&SqlType::of(squares.data_type())))?;
    Ok(Decimal { units: units.max(i256::ZERO), scale: scale_of(squares.data_type()).into() }.to_float())
}

fn pieces(x: f64) -> [f64; FLOAT_PIECES as usize] {
    let high = |value: f64| f64::from_bits(value.to_bits() & (u64::MAX << 26));
    let (square, remainder) = product(x, x);
    [high(x), x - high(x), high(square), square - high(square), remainder]
}

/// A product as the nearest float and what that leaves over.
fn product(a: f64, b: f64) -> (f64, f64) {
    (a * b, a.mul_add(b, -(a * b)))
}

/// As [`exact`]. Every product is kept in two floats, and the terms are added with their rounding errors.
fn float(count: i64, sums: &[ArrayRef], row: usize) -> f64 {
    let [high, low, first, second, third] =
        std::array::from_fn(|piece| sums[piece].as_primitive::<Float64Type>().value(row));
    let count = count as f64;
    let factors = [(count, first), (-high, high), (count, second), (-2.0 * high, low), (-low, low), (count, third)];
    let (mut total, mut lost, mut size) = (0.0, 0.0, 0.0_f64);
    for term in factors.into_iter().flat_map(|(a, b)| <[f64; 2]>::from(product(a, b))) {
        let next: f64 = total + term;
        lost += if f64::abs(total) >= term.abs() { (total - next) + term } else { (term - next) + total };
        (total, size) = (next, size.max(term.abs()));
    }
    match total + lost {
        total if total.is_nan() => f64::NAN,
        // Two floats hold 106 bits, so anything smaller is noise, and equal inputs have a variance of exactly zero.
        total if total < size * 2_f64.powi(-103) => 0.0,
        total => total,
    }
}
