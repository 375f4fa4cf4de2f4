//! The operations on columns of `NUMERIC`s. Their results have the digits and the scales that PostgreSQL gives.

mod powers;

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, Int32Array, Int64Array, StringArray, StringBuilder};
use arrow::datatypes::Int32Type;
use repr::{Numeric, Rounding, SqlType};
use serde::{Deserialize, Serialize};

use super::{Arithmetic, Room, text};
use crate::{Error, Result, SqlState};

/// Arguments and results are `NUMERIC`s unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OnNumerics {
    /// Of an `INTEGER` number of places, and a number.
    Round(Rounding),
    /// `div`: a quotient less its fraction.
    WholeQuotient,
    /// The scale, as an `INTEGER`.
    Scale,
    TrimScale,
    Sqrt,
    Exp,
    Ln,
    /// Of a base and a number.
    Log,
    /// Of a base and an exponent.
    Power,
    /// Of a count, a sum and a sum of squares. The count is at least 1, or 2 for a sample.
    Variance {
        sample: bool,
        root: bool,
    },
}

impl OnNumerics {
    pub(super) fn apply(self, args: &[ArrayRef], room: Room) -> Result<ArrayRef> {
        match (self, args) {
            (Self::Round(rounding), [places, values]) => each_row(args, |row| {
                let max = Numeric::MAX_DIGITS as i32;
                let places = places.as_primitive::<Int32Type>().value(row).clamp(-max - 1, max);
                Ok(value(values, row).rounded(places, rounding))
            }),
            (Self::WholeQuotient, [a, b]) => each([a, b], |[a, b]| a.over_at(&b, 0, Rounding::TowardsZero)),
            (Self::Scale, [values]) => {
                let scales = values.as_string::<i32>().iter().map(|text| Some(i32::from(scale_of(text?))));
                Ok(Arc::new(Int32Array::from_iter(scales)))
            }
            (Self::TrimScale, [x]) => each([x], |[x]| Ok(x.trimmed())),
            (Self::Sqrt, [x]) => each([x], |[x]| powers::sqrt(&x)),
            (Self::Exp, [x]) => each_slowly(room, [x], |[x]| powers::exp(&x)),
            (Self::Ln, [x]) => each_slowly(room, [x], |[x]| powers::ln(&x)),
            (Self::Log, [base, x]) => each_slowly(room, [base, x], |[base, x]| powers::log(&base, &x)),
            (Self::Power, [base, x]) => each_slowly(room, [base, x], |[base, x]| powers::power(&base, &x)),
            (Self::Variance { sample, root }, [counts, sums, squares]) => {
                each([counts, sums, squares], |[count, sum, squares]| {
                    let variance = variance(&count, &sum, &squares, sample)?;
                    Ok(if root { powers::sqrt_at(&variance, variance.scale) } else { variance })
                })
            }
            _ => Err(Error::internal(format!("{self:?} was given {} arguments", args.len()))),
        }
    }
}

pub(super) fn arithmetic(op: Arithmetic, left: &ArrayRef, right: &ArrayRef) -> Result<ArrayRef> {
    each([left, right], |[left, right]| match op {
        Arithmetic::Add => Ok(left.plus(&right)),
        Arithmetic::Subtract => Ok(left.minus(&right)),
        Arithmetic::Multiply => Ok(left.times(&right)),
        Arithmetic::Divide => left.over(&right),
        Arithmetic::Remainder => left.remainder(&right),
    })
}

fn variance(count: &Numeric, sum: &Numeric, squares: &Numeric, sample: bool) -> Result<Numeric> {
    let spread = count.times(squares).minus(&sum.times(sum));
    if spread.is_zero() || spread.is_negative() {
        return Ok(Numeric::default());
    }
    spread.over(&count.times(&count.minus(&Numeric::small(sample.into(), 0))))
}

pub(super) fn parse(text: &str) -> Result<Numeric> {
    Numeric::parse(text.trim()).unwrap_or_else(|| Err(text::invalid(text, &SqlType::Numeric)))
}

/// The first `digits` significant digits of a float, without their last zeros.
pub(super) fn from_float(float: f64, digits: u32) -> Result<Numeric> {
    if !float.is_finite() {
        return Err(Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "a NUMERIC can't be NaN or infinite"));
    }
    parse(&format!("{float:.places$e}", places = digits as usize - 1)).map(|padded| padded.trimmed())
}

/// The values as those of a `NUMERIC(precision, scale)`.
pub(super) fn fit(values: &ArrayRef, precision: u16, scale: i16) -> Result<ArrayRef> {
    each([values], |[value]| {
        let rounded = value.rounded(scale.into(), Rounding::Nearest);
        if !rounded.is_zero() && rounded.exponent() >= i32::from(precision) - i32::from(scale) {
            return Err(Error::new(
                SqlState::NUMERIC_OUT_OF_RANGE,
                format!("numeric({precision}, {scale}) out of range"),
            ));
        }
        Ok(rounded)
    })
}

/// As [`super::Kernel::FirstWhole`].
pub(super) fn first_whole(values: &StringArray, strictly: bool) -> ArrayRef {
    let first = |text| {
        let rounding = if strictly { Rounding::Down } else { Rounding::Up };
        let whole = Numeric::stored(text).rounded(0, rounding);
        let end = if whole.is_negative() { i64::MIN } else { i64::MAX };
        i64::try_from(whole.units() + u8::from(strictly)).unwrap_or(end)
    };
    Arc::new(Int64Array::from_iter(values.iter().map(|text| text.map(first))))
}

/// Bytes that compare as the values do.
pub fn sort_keys(values: &ArrayRef) -> ArrayRef {
    keys(values, |_, _| {})
}

/// Sort keys that are followed by their values' scales, or such bytes as the values again.
pub(super) fn pack(values: &ArrayRef) -> Result<ArrayRef> {
    let Some(packed) = values.as_binary_opt::<i32>() else {
        return Ok(keys(values, |text, key| key.extend(scale_of(text).to_be_bytes())));
    };
    let unpack = |bytes: &[u8]| {
        let (key, scale) = bytes.split_last_chunk()?;
        Numeric::from_sort_key(key, u16::from_be_bytes(*scale).into())
    };
    each_row(std::slice::from_ref(values), |row| {
        unpack(packed.value(row)).ok_or_else(|| Error::internal("a packed NUMERIC is damaged"))
    })
}

fn keys(values: &ArrayRef, append: fn(&str, &mut Vec<u8>)) -> ArrayRef {
    let mut keys = BinaryBuilder::with_capacity(values.len(), 0);
    let mut key = Vec::new();
    for text in values.as_string::<i32>() {
        key.clear();
        if let Some(text) = text {
            Numeric::put_sort_key(text, &mut key);
            append(text, &mut key);
        }
        keys.append_option(text.map(|_| &key));
    }
    Arc::new(keys.finish())
}

fn scale_of(text: &str) -> u16 {
    text.split_once('.').map_or(0, |(_, fraction)| fraction.len() as u16)
}

fn value(values: &ArrayRef, row: usize) -> Numeric {
    Numeric::stored(values.as_string::<i32>().value(row))
}

fn each<const N: usize>(args: [&ArrayRef; N], operation: impl Fn([Numeric; N]) -> Result<Numeric>) -> Result<ArrayRef> {
    each_row(&args.map(Arc::clone), |row| operation(args.map(|values| value(values, row))))
}

/// One row of a thousand digits takes milliseconds, so the work can be stopped between any two.
fn each_slowly<const N: usize>(
    room: Room,
    args: [&ArrayRef; N],
    operation: impl Fn([Numeric; N]) -> Result<Numeric>,
) -> Result<ArrayRef> {
    each(args, |values| {
        room.check()?;
        operation(values)
    })
}

/// A column of what `compute` gives for each row in which none of `args` is NULL.
pub(super) fn each_row(args: &[ArrayRef], compute: impl Fn(usize) -> Result<Numeric>) -> Result<ArrayRef> {
    let rows = args[0].len();
    let mut results = StringBuilder::with_capacity(rows, 0);
    for row in 0..rows {
        if args.iter().any(|arg| arg.is_null(row)) {
            results.append_null();
            continue;
        }
        write!(results, "{}", compute(row)?.within_limits()?).map_err(Error::internal)?;
        results.append_value("");
    }
    Ok(Arc::new(results.finish()))
}
