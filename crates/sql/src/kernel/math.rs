//! Logarithms, trigonometry and the like, with the same bits on every processor.
//!
//! The system's library picks its code by the processor, and the last bit of a result differs with it. A view could
//! then not retract on one node what it had computed on another. `libm` is built from operations that IEEE 754 defines.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::binary;
use arrow::datatypes::Float64Type;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Outside its domain each gives NaN or an infinity, which [`super::Kernel::Finite`] makes an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Math {
    Acos,
    Acosh,
    Asin,
    Asinh,
    Atan,
    Atan2,
    Atanh,
    Cbrt,
    Cos,
    Cosh,
    Cot,
    Ln,
    /// Of a base and a number.
    Log,
    Log10,
    Sin,
    Sinh,
    Tan,
    Tanh,
}

impl Math {
    pub fn named(name: &str, arguments: usize) -> Option<Self> {
        Some(match (name, arguments) {
            ("acos", 1) => Self::Acos,
            ("acosh", 1) => Self::Acosh,
            ("asin", 1) => Self::Asin,
            ("asinh", 1) => Self::Asinh,
            ("atan", 1) => Self::Atan,
            ("atan2", 2) => Self::Atan2,
            ("atanh", 1) => Self::Atanh,
            ("cbrt", 1) => Self::Cbrt,
            ("cos", 1) => Self::Cos,
            ("cosh", 1) => Self::Cosh,
            ("cot", 1) => Self::Cot,
            ("ln", 1) => Self::Ln,
            ("log", 2) => Self::Log,
            ("log10", 1) => Self::Log10,
            ("sin", 1) => Self::Sin,
            ("sinh", 1) => Self::Sinh,
            ("tan", 1) => Self::Tan,
            ("tanh", 1) => Self::Tanh,
            _ => return None,
        })
    }

    pub(super) fn apply(self, args: &[ArrayRef]) -> Result<ArrayRef> {
        let results: Float64Array = match args {
            [only] => only.as_primitive::<Float64Type>().unary(|x| self.of(x, f64::NAN)),
            [x, y] => binary(x.as_primitive::<Float64Type>(), y.as_primitive::<Float64Type>(), |x, y| self.of(x, y))?,
            _ => return Err(Error::internal(format!("{self:?} was given {} arguments", args.len()))),
        };
        Ok(Arc::new(results))
    }

    fn of(self, x: f64, second: f64) -> f64 {
        match self {
            // `libm` gives a number for some arguments far below the domain.
            Self::Acosh if x < 1.0 => f64::NAN,
            Self::Acos => libm::acos(x),
            Self::Acosh => libm::acosh(x),
            Self::Asin => libm::asin(x),
            Self::Asinh => libm::asinh(x),
            Self::Atan => libm::atan(x),
            Self::Atan2 => libm::atan2(x, second),
            Self::Atanh => libm::atanh(x),
            Self::Cbrt => libm::cbrt(x),
            Self::Cos => libm::cos(x),
            Self::Cosh => libm::cosh(x),
            Self::Cot => 1.0 / libm::tan(x),
            Self::Ln => libm::log(x),
            Self::Log => logarithm(x, second),
            Self::Log10 => libm::log10(x),
            Self::Sin => libm::sin(x),
            Self::Sinh => libm::sinh(x),
            Self::Tan => libm::tan(x),
            Self::Tanh => libm::tanh(x),
        }
    }
}

pub(super) fn exp(x: f64) -> f64 {
    // `libm` is one bit off for this, the best known of its values.
    if x == 1.0 { std::f64::consts::E } else { libm::exp(x) }
}

/// A quotient of two natural logarithms can miss a whole number by its last bit, which `floor` then makes a unit.
fn logarithm(base: f64, x: f64) -> f64 {
    if base == 0.0 {
        return f64::NAN;
    }
    let quotient = libm::log(x) / libm::log(base);
    let whole = quotient.round_ties_even();
    let is_power = libm::pow(base, whole) == x || 1.0 / libm::pow(base, -whole) == x;
    if is_power { whole } else { quotient }
}
