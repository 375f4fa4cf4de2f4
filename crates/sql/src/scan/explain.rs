//! Says which relations a query would read by the order of their keys. It asks what the query's own scans would.

use std::collections::BTreeMap;

use super::Scan;
use super::summary::{Partial, Summary};
use crate::Catalog;
use crate::logical_plan::{Aggregator, Tree};
use crate::scalar::{Scalar, build};

/// A line for each.
pub(crate) fn ranges(catalog: &Catalog, root: &Tree) -> Vec<String> {
    let (mut lines, mut pending) = (Vec::new(), vec![root]);
    while let Some(tree) = pending.pop() {
        let (rows, outputs, summary) = summarized(tree).unwrap_or((tree, Vec::new(), None));
        let (rows, computed) = match rows {
            Tree::Map { input, computed } => (&**input, computed.iter().cloned().collect()),
            rows => (rows, BTreeMap::new()),
        };
        let Some((relation, columns, predicates)) = rows.filtered_scan() else {
            pending.extend(tree.inputs().into_iter().rev());
            continue;
        };
        // The time decides where a range ends, but not whether there is one.
        let known = predicates.iter().filter(|predicate| !predicate.has_parameter());
        let predicates = Vec::from_iter(known.map(|predicate| predicate.at_time(&build::instant(repr::Time(0)))));
        let outputs = Vec::from_iter(outputs.iter().map(|output| (String::new(), output.substitute(&computed))));
        let scan = |outputs| Scan::of(catalog, relation, columns, &predicates, outputs);
        let scan = match summary.map(|summary| scan(outputs)?.summarized(summary)) {
            Some(Ok(summarized)) => Ok(summarized),
            // Owners can't make that summary.
            _ => scan(Vec::new()),
        };
        lines.extend(scan.and_then(|it| it.through_best_order(catalog)).ok().and_then(|it| it.describe_range()));
    }
    lines
}

/// The input of a `LIMIT`, or of aggregates that are only `min` and `max`, with what it is ranked by and how.
fn summarized(tree: &Tree) -> Option<(&Tree, Vec<Scalar>, Option<Summary>)> {
    match tree {
        Tree::Top { input, top }
            if top.partition.is_empty()
                && top.rank.is_none()
                && top.ranking == dataflow::Ranking::RowNumber
                && !top.order.is_empty() =>
        {
            let limit = usize::try_from(top.limit?.checked_add(top.offset)?).ok()?;
            let order = top.order.iter().zip(0..).map(|((_, way), at)| (at, way.descending, way.nulls_first));
            let summary = (limit <= Summary::MAX_TOP_ROWS).then(|| Summary::Top { order: order.collect(), limit });
            Some((input, top.order.iter().map(|(column, _)| column.scalar()).collect(), summary))
        }
        Tree::Reduce { input, keys, aggregates } if keys.is_empty() && !aggregates.is_empty() => {
            let (mut outputs, mut partials) = (Vec::new(), Vec::new());
            for (_, aggregate) in aggregates {
                partials.push(match aggregate.function {
                    Aggregator::Min => Partial::Min(outputs.len()),
                    Aggregator::Max => Partial::Max(outputs.len()),
                    _ => return None,
                });
                outputs.push(aggregate.args.first()?.clone());
            }
            Some((input, outputs, Some(Summary::Groups { keys: 0, partials, may_cancel: false, only_extremes: true })))
        }
        _ => None,
    }
}
