//! The aggregates of `WITHIN GROUP`, in terms of values that are [picked](Pick) from a sorted group.

use dataflow::Pick;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use repr::SqlType;

use super::aggregate::Compute;
use super::call::CallClauses;
use super::function::{arguments, borrowed, no_function};
use super::select::sort_keys;
use super::{Binder, refuse, syntax};
use crate::functions::Internal;
use crate::kernel::Arithmetic::{Add, Multiply, Subtract};
use crate::kernel::array;
use crate::logical_plan::{Aggregate, Aggregator};
use crate::scalar::{Evaluator, Scalar, build};
use crate::types::INTERVAL;
use crate::{Error, Result, SqlState};

pub const ORDERED_SET: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];

/// What such a call has besides the value that it sorts.
pub struct OrderedSet {
    is_descending: bool,
    /// One for each result. It is `None` for NULL, and for `mode`.
    fractions: Vec<Option<f64>>,
    /// Whether the results are the items of an array.
    is_array: bool,
}

impl Binder<'_> {
    /// Also gives the value that the call sorts.
    pub(super) fn ordered_set(&mut self, call: &CallClauses) -> Result<(OrderedSet, Scalar)> {
        let name = call.name.as_str();
        if call.within_group.is_empty() {
            let message = format!("WITHIN GROUP is required for ordered-set aggregate {name}");
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        if call.distinct || !call.order_by.is_empty() {
            return Err(syntax("syntax error: WITHIN GROUP goes with neither DISTINCT nor another ORDER BY"));
        }
        let mut args = arguments(call.args)?.into_iter().map(|arg| self.expr(arg)).collect::<Result<Vec<_>>>()?;
        let keys = sort_keys(call.within_group)?;
        for (key, _) in &keys {
            args.push(self.decided(key).and_then(|key| self.with_order(key))?);
        }
        let (fraction, value) = match (name, &args[..], keys.len()) {
            ("mode", [value], 1) => (build::null(&SqlType::Float64), value.clone()),
            ("percentile_disc", [fraction, value], 1) => (fraction.clone(), value.clone()),
            ("percentile_cont", [fraction, value], 1) => match value.data_type() {
                SqlType::Interval | SqlType::Time => (fraction.clone(), build::cast(value.clone(), &INTERVAL)),
                number if number.is_numeric() => (fraction.clone(), build::cast(value.clone(), &SqlType::Float64)),
                _ => return Err(no_function(name, &args)),
            },
            _ => return Err(no_function(name, &args)),
        };
        let is_array = fraction.data_type().item().is_some_and(SqlType::is_numeric);
        let fraction = if is_array { fraction } else { self.implicit(fraction, &SqlType::Float64)? };
        let fractions = match self.constant(&fraction, "a percentile")? {
            None => vec![None],
            Some(fraction) if !is_array => vec![checked(&fraction)?],
            Some(list) => {
                let list =
                    list.try_as_str().flatten().ok_or_else(|| Error::unsupported("a NULL array of percentiles"))?;
                let item = |item: array::Item| checked(&ScalarValue::Utf8(item.map(String::from)));
                array::items(list)?.into_iter().map(item).collect::<Result<_>>()?
            }
        };
        Ok((OrderedSet { is_descending: keys[0].1.descending, fractions, is_array }, value))
    }
}

fn checked(fraction: &ScalarValue) -> Result<Option<f64>> {
    let ScalarValue::Float64(Some(fraction)) = Evaluator::cast(fraction, &SqlType::Float64)? else { return Ok(None) };
    if !(0.0..=1.0).contains(&fraction) {
        return Err(Error::new(SqlState::new(b"22003"), format!("percentile value {fraction} is not between 0 and 1")));
    }
    Ok(Some(fraction))
}

impl OrderedSet {
    /// The call's value, as an expression of the aggregates that it asks `compute` for.
    pub fn expand(&self, name: &str, value: &Scalar, compute: &mut Compute) -> Result<Scalar> {
        // This also makes the query one of groups, if no result needs an aggregate.
        let count = compute(Aggregate::of(Aggregator::Count, vec![value.clone()]), SqlType::Int64)?;
        let result = |fraction: &Option<f64>| match (name, *fraction) {
            ("mode", _) => self.pick(Pick::Commonest, value, compute),
            (_, None) => Ok(build::null(&value.data_type())),
            ("percentile_disc", Some(fraction)) => self.pick(Pick::Covering(fraction.to_bits()), value, compute),
            (_, Some(fraction)) => {
                let before = self.pick(Pick::Before(fraction.to_bits()), value, compute)?;
                let after = self.pick(Pick::After(fraction.to_bits()), value, compute)?;
                let last =
                    build::arithmetic(build::cast(count.clone(), &SqlType::Float64), Subtract, build::literal(1.0))?;
                interpolated(before, after, build::arithmetic(last, Multiply, build::literal(fraction))?)
            }
        };
        let mut results = self.fractions.iter().map(result).collect::<Result<Vec<_>>>()?;
        if !self.is_array {
            return Ok(results.remove(0));
        }
        refuse(&[(value.data_type().item().is_some(), "an array of percentiles of arrays")])?;
        let array = build::internal(Internal::ArrayOf, results, value.data_type().or_plain_text().array());
        Ok(build::only_if(build::test(count, Operator::Gt, build::literal(0_i64)), array))
    }

    fn pick(&self, pick: Pick, value: &Scalar, compute: &mut Compute) -> Result<Scalar> {
        super::aggregate::in_order(Aggregator::Pick { pick, is_descending: self.is_descending }, value, compute)
    }
}

/// The value at `position`, given those at the whole positions on each side of it.
fn interpolated(before: Scalar, after: Scalar, position: Scalar) -> Result<Scalar> {
    let share = build::arithmetic(position.clone(), Subtract, borrowed("floor", vec![position])?)?;
    let is_between = build::test(share.clone(), Operator::Gt, build::literal(0.0));
    let part = build::arithmetic(build::arithmetic(after, Subtract, before.clone())?, Multiply, share)?;
    Ok(build::case([(is_between, build::arithmetic(before.clone(), Add, part)?)], before))
}
