//! Lets a one-off query's `count(DISTINCT x)` go to disk. A set of values within a group can't, but groups can.

use super::{Aggregate, Aggregator, Ids, Tree};
use crate::SqlType;
use crate::scalar::{Column, Scalar, build};

/// Each value keeps a part of every other aggregate, so those must be few, and of a fixed size.
const MAX_PARTS: usize = 6;

impl Tree {
    /// These rows' `aggregates`, by way of a group for each distinct value.
    /// `None` unless all that have `DISTINCT` have it of one value, and the others can be made up from parts.
    pub fn reduced_by_value(
        &self,
        keys: &[(Column, Scalar)],
        aggregates: &[(Column, Aggregate)],
        ids: &mut Ids,
    ) -> Option<Self> {
        let [value] = &aggregates.iter().find(|(_, each)| each.distinct)?.1.args[..] else { return None };
        let mut inner_keys = Vec::from_iter(keys.iter().map(|(column, key)| (ids.copy(column), key.clone())));
        let outer_keys = keys.iter().zip(&inner_keys).map(|((key, _), (inner, _))| (key.clone(), inner.scalar()));
        let (outer_keys, each_value) = (outer_keys.collect(), ids.column("", value.data_type()));
        inner_keys.push((each_value.clone(), value.clone()));

        let (mut parts, mut wholes, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        for (column, aggregate) in aggregates {
            // A part of a sum may be larger than the whole.
            let part = match (&aggregate.function, &column.data_type) {
                (Aggregator::Sum, &SqlType::Decimal(_, scale)) => ids.column("", SqlType::WideDecimal(76, scale)),
                _ => ids.copy(column),
            };
            match aggregate.function.clone() {
                Aggregator::Pick { .. } | Aggregator::Other(..) => return None,
                _ if aggregate.distinct && aggregate.args != [value.clone()] => return None,
                function if aggregate.distinct => {
                    wholes.push((column.clone(), Aggregate::of(function, vec![each_value.scalar()])));
                    continue;
                }
                _ if parts.len() == MAX_PARTS || !part.data_type.arrow().is_primitive() => return None,
                // It is to be rounded only once.
                Aggregator::Sum if column.data_type.is_floating() => return None,
                Aggregator::Count => {
                    let sum = ids.copy(column);
                    counts.push((column.clone(), build::coalesce(sum.scalar(), build::literal(0_i64))));
                    wholes.push((sum, Aggregate::of(Aggregator::Sum, vec![part.scalar()])));
                }
                function => wholes.push((column.clone(), Aggregate::of(function, vec![part.scalar()]))),
            }
            parts.push((part, aggregate.clone()));
        }
        Some(self.clone().reduce(inner_keys, parts).reduce(outer_keys, wholes).map(counts))
    }
}
