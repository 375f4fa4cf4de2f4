//! Filters, including those on `now()`.
//!
//! A comparison of a row with something that only grows with time holds from some tick on, or until some tick. That
//! tick is worked out from the row once, when it arrives, so passing time costs nothing until a row falls due.

use arrow::datatypes::DataType;
use dataflow::Flow;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;

use super::join::scalars;
use super::rows::Rows;
use super::{Maintainer, unmaintainable};
use crate::Result;
use crate::kernel::Arithmetic::{Add, Divide, Multiply, Subtract};
use crate::kernel::Kernel;
use crate::scalar::{Columns, Op, Scalar, build};
use crate::types::{self, Digits};

pub const HINT: &str = "A view may compare now() or current_tick(), give or take an amount that is not in months, \
                        with an expression of its rows, in WHERE, HAVING or ON.";
const MICROS_PER_DAY: i64 = 86_400_000_000;

impl Maintainer<'_> {
    pub(super) fn filter(&mut self, rows: Rows, predicates: &[Scalar], needed: &Columns) -> Result<Rows> {
        let (timed, plain): (Vec<_>, Vec<_>) = predicates.iter().cloned().partition(Scalar::uses_now);
        let rows = rows.filter(&plain);
        if timed.is_empty() {
            return Ok(rows);
        }
        let columns = rows.among(needed);
        let flow = self.during(&rows, timed, scalars(&columns))?;
        Ok(Rows { key: rows.key_among(&columns), ..Rows::of(flow, &columns) })
    }

    /// The `outputs` of each row, and perhaps more columns, while all of `timed` hold.
    fn during(&mut self, rows: &Rows, mut timed: Vec<Scalar>, mut outputs: Vec<Scalar>) -> Result<Flow> {
        let width = outputs.len();
        if let Some((index, regardless, alternative)) =
            timed.iter().enumerate().find_map(|(i, test)| alternatives(test).map(|(a, b)| (i, a, b)))
        {
            timed.remove(index);
            let otherwise =
                build::not(build::test(regardless.clone(), Operator::IsNotDistinctFrom, build::boolean(true)));
            let first = self.during(&rows.clone().filter([&regardless]), timed.clone(), outputs.clone())?;
            let (more, plain): (Vec<_>, Vec<_>) = alternative.conjuncts().into_iter().partition(Scalar::uses_now);
            let second =
                self.during(&rows.clone().filter(plain.iter().chain([&otherwise])), [timed, more].concat(), outputs)?;
            return Ok(Flow::union(vec![first, second])?);
        }
        if timed.is_empty() {
            return rows.flow(&outputs);
        }
        let (mut starts, mut ends) = (Vec::new(), Vec::new());
        for test in &timed {
            let refusal = || unmaintainable(format!("this use of now(), {test},")).with_hint(HINT);
            let (start, end) = bounds(test).ok_or_else(refusal)?;
            starts.extend(start);
            ends.extend(end);
        }
        let mut position_of = |bounds: Vec<Scalar>, tighter| {
            let pick = |a: Scalar, b: Scalar| {
                let (first, none) = (build::test(a.clone(), tighter, b.clone()), build::null(&DataType::Int64));
                build::case([(first.clone(), a), (build::not(first), b)], none)
            };
            outputs.push(bounds.into_iter().reduce(pick)?);
            Some(outputs.len() - 1)
        };
        let (from, until) = (position_of(starts, Operator::Gt), position_of(ends, Operator::Lt));
        Ok(self.plan.during(rows.flow(&outputs)?, from, until)?.project(0..width)?)
    }
}

/// Of an `OR` in which one alternative uses the time: the others, and that one.
fn alternatives(test: &Scalar) -> Option<(Scalar, Scalar)> {
    let (Op::Or, all) = test.as_call()? else { return None };
    let (timed, plain): (Vec<_>, Vec<_>) = all.iter().cloned().partition(Scalar::uses_now);
    let [timed] = timed.try_into().ok()?;
    Some((build::or(plain), timed))
}

/// The first tick at which `test` holds, and the first at which it no longer does.
fn bounds(test: &Scalar) -> Option<(Option<Scalar>, Option<Scalar>)> {
    let (test, negated) = if let Some((Op::Not, [test])) = test.as_call() { (test, true) } else { (test, false) };
    let (clock, operator, bound) = test.comparisons().into_iter().find(|(_, _, bound)| !bound.uses_now())?;
    let first = |strictly| first_tick(clock, amount(bound)?, strictly);
    Some(match if negated { operator.negate()? } else { operator } {
        Operator::GtEq => (Some(first(false)?), None),
        Operator::Gt => (Some(first(true)?), None),
        Operator::Lt => (None, Some(first(false)?)),
        Operator::LtEq => (None, Some(first(true)?)),
        Operator::Eq => (Some(first(false)?), Some(first(true)?)),
        _ => return None,
    })
}

/// A value as a decimal: a timestamp's or an interval's microseconds, or a date's days.
fn amount(value: &Scalar) -> Option<Scalar> {
    let number = match (value.data_type(), value.as_literal()) {
        (DataType::Timestamp(..), _) => build::cast(value.clone(), &DataType::Int64),
        (DataType::Date32, _) => build::cast(value.clone(), &DataType::Int32),
        (_, Some(ScalarValue::IntervalMonthDayNano(Some(interval)))) if interval.months == 0 => build::literal(
            i64::from(interval.days).checked_mul(MICROS_PER_DAY)?.checked_add(interval.nanoseconds / 1000)?,
        ),
        _ => value.clone(),
    };
    let decimal = Digits::of(&number.data_type())?.data_type();
    Some(build::cast(number, &decimal))
}

/// The first tick at which `clock` is at least `bound`, or `strictly` above it. Undoes one operation at a time.
fn first_tick(clock: &Scalar, bound: Scalar, strictly: bool) -> Option<Scalar> {
    use DataType::{Date32, Interval, Timestamp};
    let apply = |bound, op, by: Scalar| build::arithmetic(bound, op, amount(&by)?).ok();
    let whole = |bound| build::kernel(Kernel::FirstWhole { strictly }, vec![bound], DataType::Int64);
    // A clock that counts whole units passes the bound when it reaches the first whole number that does.
    let counted =
        |inner, unit: Scalar| first_tick(inner, apply(amount(&whole(bound.clone()))?, Multiply, unit)?, false);
    let thousandth = build::literal(ScalarValue::Decimal128(Some(1), 3, 3));
    let is_positive =
        |factor: &Scalar| build::compare(factor.clone(), Operator::Gt, build::literal(0)) == Ok(build::boolean(true));
    match clock.as_call()? {
        (Op::Now, _) => Some(whole(apply(bound, Multiply, thousandth)?)),
        (Op::Kernel(Kernel::Cast), [inner]) => match (inner.data_type(), clock.data_type()) {
            (Timestamp(..), Date32) => counted(inner, build::literal(MICROS_PER_DAY)),
            (Date32, Timestamp(..)) => {
                first_tick(inner, apply(bound, Divide, build::literal(MICROS_PER_DAY))?, strictly)
            }
            (Interval(_), DataType::Decimal128(..)) => first_tick(inner, apply(bound, Multiply, thousandth)?, strictly),
            (Timestamp(..), DataType::Int64) | (Date32, DataType::Int32) | (DataType::Int32, Date32) => {
                first_tick(inner, bound, strictly)
            }
            (from, to) if types::always_converts(&from, &to) && amount(clock).is_some() => {
                first_tick(inner, bound, strictly)
            }
            _ => None,
        },
        (&Op::Kernel(Kernel::Arithmetic(op)), [left, right]) => {
            let (inner, other) = if left.uses_now() { (left, right) } else { (right, left) };
            match op {
                _ if other.uses_now() => None,
                Add => first_tick(inner, apply(bound, Subtract, other.clone())?, strictly),
                Subtract if inner == left => first_tick(inner, apply(bound, Add, other.clone())?, strictly),
                Multiply if is_positive(other) && clock.data_type().is_numeric() => {
                    first_tick(inner, apply(bound, Divide, other.clone())?, strictly)
                }
                Divide if inner == left && is_positive(other) && is_never_negative(inner) => {
                    counted(inner, other.clone())
                }
                _ => None,
            }
        }
        _ => None,
    }
}

/// Whether it is the time in some whole unit. Division rounds such a number down, and others towards zero.
fn is_never_negative(clock: &Scalar) -> bool {
    let now = build::call(Op::Now, Vec::new(), types::timestamptz());
    *clock == build::cast(now.clone(), &DataType::Int64) || *clock == build::tick_of(now)
}
