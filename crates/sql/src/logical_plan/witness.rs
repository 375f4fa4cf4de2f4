//! Whether any row passes one inequality is decided by the extreme rows, so no others need be joined.
//!
//! `EXISTS (... b.v > a.v)` and `a.v >= ALL (...)` would otherwise pair each row with every row of its key.

use datafusion::logical_expr::Operator;

use super::{Aggregate, Aggregator, Ids, JoinKey, Tree};
use crate::scalar::{Columns, Scalar, build};

/// At most one row for each key, and conditions, such that the same `outer` rows have a match as do in `inner`.
pub(super) fn extremes(ids: &mut Ids, outer: &Columns, inner: &Tree, on: &[Scalar]) -> Option<(Tree, Vec<Scalar>)> {
    let own = inner.columns();
    let (keys, rest) = JoinKey::split(on, outer, &own);
    let (across, mut on): (Vec<_>, Vec<_>) = rest.into_iter().partition(|test| test.uses_any(&own));
    let [test] = &across[..] else { return None };
    let (value, operator, bound) =
        test.comparisons().into_iter().find(|(a, _, b)| a.uses_only(&own) && !b.uses_any(&own))?;
    let wanted = match operator {
        // What could fail must not be evaluated for rows that no key reaches.
        _ if value.can_fail() || test.uses_now() || test.is_volatile() => return None,
        Operator::Gt | Operator::GtEq => vec![Aggregator::Max],
        Operator::Lt | Operator::LtEq => vec![Aggregator::Min],
        Operator::NotEq => vec![Aggregator::Min, Aggregator::Max],
        _ => return None,
    };
    let ordinal = |value: &Scalar| match value.data_type() {
        float if float.is_floating() => build::ordinal(value.clone()),
        _ => value.clone(),
    };
    let (value, mut groups, mut aggregates) = (ordinal(value), Vec::new(), Vec::new());
    for JoinKey { left, right, nulls_match } in keys {
        let column = ids.column(&right.to_string(), right.data_type());
        on.push(build::test(
            left,
            if nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq },
            column.scalar(),
        ));
        groups.push((column, right));
    }
    for function in wanted {
        let aggregate = Aggregate::of(function, vec![value.clone()]);
        aggregates.push((ids.column(&aggregate.to_string(), value.data_type()), aggregate));
    }
    let restored = |extreme: Scalar| match bound.data_type() {
        float if float.is_floating() => build::of_ordinal(extreme, &float),
        _ => extreme,
    };
    on.push(build::or(
        aggregates.iter().map(|(extreme, _)| build::test(restored(extreme.scalar()), operator, bound.clone())),
    ));
    Some((inner.clone().reduce(groups, aggregates), on))
}
