//! The functions of numbers that are built from other operations. Those that give a `NUMERIC` are in [`super::numeric`].

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::function::{borrowed, finite, no_function};
use super::literal::refuse_numerals;
use super::{Binder, refuse};
use crate::kernel::decimal::Decimal;
use crate::kernel::{Arithmetic, Kernel};
use crate::scalar::{Op, Scalar, build};
use crate::types::{self, Digits};
use crate::{Error, Result, SqlState};

impl Binder<'_> {
    pub(crate) fn number_function(&mut self, name: &str, args: &[Scalar]) -> Result<Option<Scalar>> {
        let result = match (name, args) {
            ("random", []) => {
                let number = self.ids.column(name, SqlType::Float64).id;
                Ok(build::call(Op::Random(number), Vec::new(), SqlType::Float64))
            }
            ("gen_random_uuid" | "uuid_generate_v4", []) => {
                let draws = (0..3).map(|_| self.call("random", Vec::new())).collect::<Result<_>>()?;
                Ok(build::kernel(Kernel::RandomUuid, draws, SqlType::Uuid))
            }
            ("mod", [left, right]) => self.arithmetic(left.clone(), Arithmetic::Remainder, right.clone()),
            ("div", [left, right]) => {
                let exact =
                    |value: &Scalar| build::digits(value).map(|digits| build::cast(value.clone(), &digits.data_type()));
                let left = exact(&self.decide(left.clone(), &types::LOOSE_DECIMAL)?)?;
                let right = exact(&self.decide(right.clone(), &types::LOOSE_DECIMAL)?)?;
                let remainder = build::arithmetic(left.clone(), Arithmetic::Remainder, right.clone())?;
                let even = build::arithmetic(left, Arithmetic::Subtract, remainder)?;
                Ok(build::cast(build::arithmetic(even, Arithmetic::Divide, right)?, &SqlType::Decimal(38, 0)))
            }
            ("to_hex", [value]) if value.data_type() == SqlType::Int32 => {
                let unsigned = vec![build::cast(value.clone(), &SqlType::Int64), build::literal(i64::from(u32::MAX))];
                borrowed(name, vec![build::call(Op::Infix(Operator::BitwiseAnd), unsigned, SqlType::Int64)])
            }
            ("power" | "pow", [base, Scalar::Literal(ScalarValue::Int32(Some(exponent @ 1..=4)), _)])
                if matches!(base.data_type(), SqlType::Decimal(..)) =>
            {
                (1..*exponent)
                    .try_fold(base.clone(), |power, _| build::arithmetic(power, Arithmetic::Multiply, base.clone()))
            }
            ("width_bucket", [value, low, high, count]) => self.width_bucket(value, low, high, count),
            ("abs" | "sign" | "ceil" | "ceiling" | "floor" | "round" | "trunc", [value, places @ ..])
                if places.len() < 2 =>
            {
                // In PostgreSQL only a `NUMERIC` is rounded to places.
                let guess = if places.is_empty() { SqlType::Float64 } else { types::LOOSE_DECIMAL };
                let value = self.decide(value.clone(), &guess)?;
                self.rounding(name, value, places.first())
            }
            ("gcd" | "lcm", [_, _]) if args.iter().all(|arg| arg.data_type() != SqlType::Int64) => {
                Ok(build::cast(self.library_function(name, args.to_vec())?, &SqlType::Int32))
            }
            ("log", [_]) => self.library_function("log10", args.to_vec()),
            _ => return Ok(None),
        };
        result.map(Some)
    }

    fn width_bucket(&mut self, value: &Scalar, low: &Scalar, high: &Scalar, count: &Scalar) -> Result<Scalar> {
        use Arithmetic::{Add, Divide, Multiply, Subtract};
        let mut reals = vec![value.clone(), low.clone(), high.clone()];
        if reals.iter().all(|real| real.data_type() == SqlType::Unknown) && refuse_numerals(&reals).is_ok() {
            reals[0] = self.decide(value.clone(), &SqlType::Float64)?;
        }
        for real in reals.iter_mut().filter(|real| real.data_type() == SqlType::Float32) {
            *real = build::cast(real.clone(), &SqlType::Float64);
        }
        let mut reals = self.unify("width_bucket", reals)?;
        let count = &self.decide(count.clone(), &SqlType::Int32)?;
        let rising = self.compare(reals[1].clone(), Operator::Lt, reals[2].clone())? == build::boolean(true);
        let positive = self.compare(count.clone(), Operator::Gt, build::literal(0))? == build::boolean(true);
        refuse(&[(!rising || !positive, "width_bucket() without rising literal bounds and a positive literal count")])?;
        if !count.data_type().is_integer() {
            return Err(no_function("width_bucket", &[value, low, high, count].map(Scalar::clone)));
        }
        if reals[1..]
            .iter()
            .any(|bound| matches!(bound, Scalar::Literal(ScalarValue::Float64(Some(x)), _) if !x.is_finite()))
        {
            return Err(Error::new(SqlState::new(b"2201G"), "lower and upper bounds must be finite"));
        }
        if reals[0].data_type().is_integer() {
            reals = reals.into_iter().map(|whole| build::cast(whole, &SqlType::Float64)).collect();
        }
        let from_low = |at: usize| build::arithmetic(reals[at].clone(), Subtract, reals[1].clone());
        let share = build::arithmetic(build::arithmetic(from_low(0)?, Multiply, count.clone())?, Divide, from_low(2)?)?;
        let after = |number: Scalar| build::arithmetic(build::cast(number, &SqlType::Int32), Add, build::literal(1));
        let below = (build::compare(reals[0].clone(), Operator::Lt, reals[1].clone())?, build::literal(0));
        let above = (build::compare(reals[0].clone(), Operator::GtEq, reals[2].clone())?, after(count.clone())?);
        // As in PostgreSQL, one is added first. That rounds up a float that has missed a bucket's edge by a bit.
        let bucket = self.call("floor", vec![build::arithmetic(share, Add, build::literal(1))?])?;
        Ok(build::case([below, above], build::cast(bucket, &SqlType::Int32)))
    }

    /// `abs`, `sign`, and the functions that drop digits. An exact number stays exact.
    fn rounding(&mut self, name: &str, value: Scalar, places: Option<&Scalar>) -> Result<Scalar> {
        let is_widened = value.data_type() == SqlType::Float32 && name != "abs";
        let value = if is_widened { build::cast(value, &SqlType::Float64) } else { value };
        let data_type = value.data_type();
        let against_zero = |operator| build::compare(value.clone(), operator, build::literal(0));
        let constant = |number: i32| build::cast(build::literal(number), &SqlType::Int32);
        match (name, places, &data_type) {
            ("abs", None, _) => Ok(build::case([(against_zero(Operator::Lt)?, build::negate(value.clone())?)], value)),
            ("sign", None, _) => {
                let signs = [(Operator::Lt, -1), (Operator::Gt, 1), (Operator::Eq, 0)];
                let arms = signs.into_iter().map(|(operator, sign)| Ok((against_zero(operator)?, constant(sign))));
                let not_a_number = (data_type == SqlType::Float64)
                    .then(|| Ok((build::test(value.clone(), Operator::Eq, build::literal(f64::NAN)), constant(0))));
                let sign = build::case(
                    not_a_number.into_iter().chain(arms).collect::<Result<Vec<_>>>()?,
                    build::null(&SqlType::Int32),
                );
                Ok(build::cast(sign, if data_type.is_decimal() { &SqlType::Decimal(1, 0) } else { &SqlType::Float64 }))
            }
            (_, None, SqlType::Decimal(..)) => round_exactly(name, value, 0),
            ("round", None, _) => {
                Ok(build::kernel(Kernel::RoundEven, vec![self.implicit(value, &SqlType::Float64)?], SqlType::Float64))
            }
            (_, None, _) => {
                let whole = borrowed(name.trim_end_matches("ing"), vec![self.implicit(value, &SqlType::Float64)?])?;
                Ok(build::kernel(Kernel::RoundEven, vec![whole], SqlType::Float64))
            }
            ("round", Some(places), SqlType::Float64) => {
                let rounded = borrowed(name, vec![value.clone(), self.implicit(places.clone(), &SqlType::Int64)?])?;
                Ok(finite(vec![value], rounded))
            }
            ("round" | "trunc", Some(places), _) => match self.implicit(places.clone(), &SqlType::Int64)? {
                Scalar::Literal(ScalarValue::Int64(Some(places @ -37..=37)), _) => {
                    round_exactly(name, value, places as i8)
                }
                null @ Scalar::Literal(ScalarValue::Int64(None), _) => {
                    Ok(build::cast(null, &build::digits(&value)?.data_type()))
                }
                // Until the statement runs, it is promised all the places that it has.
                open if open.any(&mut |part| matches!(part.as_call(), Some((Op::Parameter(_), _)))) => {
                    let scale = build::digits(&value)?.scale;
                    round_exactly(name, value, scale as i8)
                }
                _ => Err(Error::unsupported(format!("{name}() to a number of places that is not a small literal"))),
            },
            _ => Err(no_function(name, &[value])),
        }
    }
}

/// Takes off the remainder by one unit of the last place that is kept, then steps by a unit if the remainder says so.
fn round_exactly(name: &str, value: Scalar, places: i8) -> Result<Scalar> {
    let digits = build::digits(&value)?;
    let result =
        Digits { whole: digits.whole.max(places.min(0).unsigned_abs()) + 1, scale: places.max(0) as u8 }.data_type();
    if places >= digits.scale as i8 || (name == "round" && places >= 0) {
        return Ok(build::cast(value, &result));
    }
    let amount = |units, scale| build::literal(Decimal::new(units, scale).literal().unwrap_or(ScalarValue::Null));
    let remainder = build::arithmetic(value.clone(), Arithmetic::Remainder, amount(1, places))?;
    let truncated = build::cast(build::arithmetic(value, Arithmetic::Subtract, remainder.clone())?, &result);
    let steps = match name {
        "floor" => vec![(Operator::Lt, amount(0, 0), Arithmetic::Subtract)],
        "round" => vec![
            (Operator::GtEq, amount(5, places + 1), Arithmetic::Add),
            (Operator::LtEq, amount(-5, places + 1), Arithmetic::Subtract),
        ],
        "trunc" => return Ok(truncated),
        _ => vec![(Operator::Gt, amount(0, 0), Arithmetic::Add)],
    };
    let arms = steps.into_iter().map(|(operator, bound, step)| {
        let stepped = build::arithmetic(truncated.clone(), step, amount(1, places))?;
        Ok((build::compare(remainder.clone(), operator, bound)?, build::cast(stepped, &result)))
    });
    Ok(build::case(arms.collect::<Result<Vec<_>>>()?, truncated))
}
