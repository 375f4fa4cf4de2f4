//! The operations on exact numbers that give a `NUMERIC`, since no `DECIMAL` would keep the digits of every result.
//!
//! Definitions of the first edition have none of these. They go on to the rules for decimals and floats.

use repr::{Rounding, SqlType};

use super::Binder;
use crate::kernel::{Arithmetic, Kernel, OnNumerics};
use crate::scalar::{Scalar, build};
use crate::types::MAX_DIGITS;
use crate::{Edition, Result};

impl Binder<'_> {
    /// Binds the call if `name` is a function of numbers whose result, for these arguments, is a `NUMERIC`.
    pub(crate) fn numeric_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let types = Vec::from_iter(args.iter().map(Scalar::data_type));
        let are_exact = types.iter().all(|each| each.is_exact() || *each == SqlType::Unknown);
        if self.edition == Edition::First && !types.contains(&SqlType::Numeric) || !are_exact {
            return Ok(None);
        }
        // Where PostgreSQL has a function for floats too, it takes that for integers.
        let has_decimal = types.iter().any(SqlType::is_decimal);
        let function = match (name, args) {
            ("div", [_, _]) if types.contains(&SqlType::Numeric) || types.contains(&SqlType::Unknown) => {
                OnNumerics::WholeQuotient
            }
            ("scale", [_]) => OnNumerics::Scale,
            ("trim_scale", [_]) => OnNumerics::TrimScale,
            ("min_scale", [_]) => {
                let trimmed = self.call("trim_scale", args.to_vec())?;
                return self.numeric_function("scale", &[trimmed]);
            }
            ("sqrt", [_]) if has_decimal => OnNumerics::Sqrt,
            ("exp", [_]) if has_decimal => OnNumerics::Exp,
            ("ln", [_]) if has_decimal => OnNumerics::Ln,
            ("log" | "log10", [x]) if has_decimal => {
                return self.numeric_function("log", &[build::literal(10), x.clone()]);
            }
            ("log", [_, _]) => OnNumerics::Log,
            ("power" | "pow", [_, _]) if has_decimal => OnNumerics::Power,
            (_, [value])
                if let Some(rounding) = rounding(name)
                    && types[0] == SqlType::Numeric =>
            {
                return self.round_numeric(value, &build::literal(0), rounding).map(Some);
            }
            ("round" | "trunc", [value, places])
                if let Some(rounding) = rounding(name)
                    && !stays_decimal(value, places) =>
            {
                return self.round_numeric(value, places, rounding).map(Some);
            }
            _ => return Ok(None),
        };
        let args = args.iter().map(|arg| self.implicit(arg.clone(), &SqlType::Numeric)).collect::<Result<_>>()?;
        Ok(Some(on_numerics(function, args)))
    }

    fn round_numeric(&mut self, value: &Scalar, places: &Scalar, rounding: Rounding) -> Result<Scalar> {
        let places = self.decide(places.clone(), &SqlType::Int32)?;
        let places = build::cast(self.implicit(places, &SqlType::Int64)?, &SqlType::Int32);
        let args = vec![places, self.implicit(value.clone(), &SqlType::Numeric)?];
        Ok(on_numerics(OnNumerics::Round(rounding), args))
    }
}

pub fn on_numerics(function: OnNumerics, args: Vec<Scalar>) -> Scalar {
    let result = if function == OnNumerics::Scale { SqlType::Int32 } else { SqlType::Numeric };
    build::kernel(Kernel::OnNumerics(function), args, result)
}

/// As [`build::arithmetic`] for decimals, but they become `NUMERIC`s where the result would otherwise lose digits.
pub fn lossless_arithmetic(left: Scalar, op: Arithmetic, right: Scalar) -> Result<Scalar> {
    let left_digits = build::digits(&left)?;
    let right_digits = build::digits(&right)?;
    let is_exact = match op {
        Arithmetic::Add | Arithmetic::Subtract | Arithmetic::Remainder => true,
        Arithmetic::Multiply => op.digits(left_digits, right_digits).scale == left_digits.scale + right_digits.scale,
        Arithmetic::Divide => false,
    };
    if is_exact {
        let decimal = build::arithmetic(left.clone(), op, right.clone())?;
        // Literals are folded unless that fails, as it does past 38 digits.
        let has_failed = left.as_literal().is_some() && right.as_literal().is_some() && decimal.as_literal().is_none();
        if !has_failed {
            return Ok(decimal);
        }
    }
    build::arithmetic(build::cast(left, &SqlType::Numeric), op, right)
}

fn rounding(function: &str) -> Option<Rounding> {
    Some(match function {
        "round" => Rounding::Nearest,
        "trunc" => Rounding::TowardsZero,
        "floor" => Rounding::Down,
        "ceil" | "ceiling" => Rounding::Up,
        _ => return None,
    })
}

/// Whether `value` has one scale for all rows, both before and after it is rounded to `places`.
fn stays_decimal(value: &Scalar, places: &Scalar) -> bool {
    let places = build::cast(places.clone(), &SqlType::Int64).as_literal().cloned();
    let places = places.and_then(|places| i64::try_from(places).ok());
    build::digits(value).is_ok() && places.is_some_and(|places| places.unsigned_abs() < MAX_DIGITS.into())
}
