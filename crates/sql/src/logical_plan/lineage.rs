//! Which columns are computed from which.

use super::{Aggregator, Tree, WindowFunction, with_used};
use crate::scalar::{Column, Columns};

impl Tree {
    /// The columns of maps that can fail, or that use `now()`, which a view can only compare.
    pub(super) fn computed_with_risk(&self) -> Columns {
        let mut failing = Columns::new();
        for operator in self.operators().into_iter().rev() {
            let Self::Map { computed, .. } = operator else { continue };
            for (column, scalar) in computed {
                if scalar.can_fail() || scalar.uses_now() || scalar.uses_any(&failing) {
                    failing.insert(column.clone());
                }
            }
        }
        failing
    }

    /// Whether to ask for `more` columns than `fewer` may change which counts cancel in a ranking or among extremes.
    pub fn cancels_less_with(&self, more: &Columns, fewer: &Columns) -> bool {
        let extra = &self.sources_of(more) - &self.sources_of(fewer);
        let carries = |input: &Self, partition: &[Column], order: &super::Order| {
            let is_key = |column| partition.contains(column) || order.iter().any(|(key, _)| key == column);
            let columns = input.columns();
            extra.iter().any(|column| columns.contains(column) && !is_key(column))
        };
        self.operators().into_iter().any(|operator| match operator {
            Self::Top { input, top } => !top.is_fence() && carries(input, &top.partition, &top.order),
            Self::Window { input, window, .. } if matches!(window.function, WindowFunction::Other(_)) => {
                carries(input, &window.partition, &window.order)
            }
            Self::Reduce { aggregates, .. } => {
                let extremes =
                    aggregates.iter().filter(|(_, each)| matches!(each.function, Aggregator::Min | Aggregator::Max));
                let mut hidden = extremes.clone().filter(|(column, _)| extra.contains(column));
                hidden.any(|(_, one)| extremes.clone().any(|(_, other)| other.args != one.args))
            }
            _ => false,
        })
    }

    /// `columns`, with all that their values are computed from.
    fn sources_of(&self, columns: &Columns) -> Columns {
        let mut found = columns.clone();
        for operator in self.operators() {
            let sources = match operator {
                Self::Map { computed, .. } => {
                    let wanted = computed.iter().filter(|(column, _)| found.contains(column));
                    with_used(&Columns::new(), wanted.map(|(_, scalar)| scalar))
                }
                Self::Unnest { lists, .. } => with_used(&Columns::new(), lists.iter().map(|(_, list)| list)),
                Self::Reduce { aggregates, .. } => {
                    let wanted = aggregates.iter().filter(|(column, _)| found.contains(column));
                    with_used(&Columns::new(), wanted.flat_map(|(_, each)| &each.args))
                }
                Self::Union { columns, branches } => {
                    let pairs = branches.iter().flat_map(|branch| columns.iter().zip(&branch.columns));
                    pairs.filter(|(column, _)| found.contains(column)).map(|(_, own)| own.clone()).collect()
                }
                Self::Recursive { branches, .. } => branches.iter().flat_map(|it| it.columns.clone()).collect(),
                Self::Window { column, window, .. } if found.contains(column) => {
                    let keys = window.partition.iter().chain(window.order.iter().map(|(key, _)| key));
                    with_used(&keys.cloned().collect(), &window.args)
                }
                _ => continue,
            };
            found.extend(sources);
        }
        found
    }
}
