//! Whether any row passes one inequality is decided by the extreme rows, so no others need be joined.
//!
//! `EXISTS (... b.v > a.v)` and `a.v >= ALL (...)` would otherwise pair each row with every row of its key. For `<>`, it is enough to know
//! whether all of a key's values are one, and which.

use datafusion::logical_expr::Operator;

use super::{Aggregate, Aggregator, Dependent, JoinKey, Origin, Tree};
use crate::Kind;
use crate::scalar::{Columns, Scalar, build};

impl Dependent<'_> {
    /// At most one row for each key, and conditions, such that the same `outer` rows have a match as do in `inner`.
    pub(super) fn witnesses(&mut self, outer: &Columns, inner: &Tree, on: &[Scalar]) -> Option<(Tree, Vec<Scalar>)> {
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
            let column = self.ids.column(&right.to_string(), right.data_type());
            on.push(build::test(
                left,
                if nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq },
                column.scalar(),
            ));
            groups.push((column, right));
        }
        for function in wanted {
            let aggregate = Aggregate::of(function, vec![value.clone()]);
            aggregates.push((self.ids.column(&aggregate.to_string(), value.data_type()), aggregate));
        }
        if let [(least, _), (greatest, _)] = &aggregates[..]
            && (bound.data_type().is_integer() && !groups.is_empty() && inner.has_no_signs())
        {
            let present = |value: &Scalar| build::not(build::is_null(value.clone()));
            let sole =
                (self.ids.column(&format!("only({value})"), value.data_type()), build::if_equal(least, greatest));
            // Of several values, one differs from any other. It is one condition, so that only pairs evaluate the bound.
            on.push(build::coalesce(build::test(sole.0.scalar(), operator, bound.clone()), present(bound)));
            return Some((inner.clone().filter(vec![present(&value)]).reduce(groups, aggregates).map(vec![sole]), on));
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
}

impl Tree {
    /// Whether none of its rows can have a count below zero.
    pub fn has_no_signs(&self) -> bool {
        match self {
            Self::Get { origin: Origin::Relation(relation), .. } => relation.kind == Kind::UpsertTable,
            Self::Get { origin, .. } => matches!(origin, Origin::Unsigned(_)),
            Self::Reduce { .. } => true,
            _ => self.inputs().into_iter().all(Self::has_no_signs),
        }
    }
}
