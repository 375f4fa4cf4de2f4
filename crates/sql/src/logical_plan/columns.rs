//! Which columns a tree has, which it takes from the queries around it, and which are never NULL.

use super::{Aggregator, JoinKind, Origin, Tree};
use crate::scalar::{Column, Columns, Scalar};

impl Tree {
    /// The columns that this operator makes, as opposed to passing them on.
    pub(super) fn own_columns(&self) -> Vec<&Column> {
        match self {
            Self::Get { columns, .. }
            | Self::Rows { columns, .. }
            | Self::Union { columns, .. }
            | Self::Except { columns, .. }
            | Self::Recursive { columns, .. } => columns.iter().collect(),
            Self::Map { computed, .. } => computed.iter().map(|(column, _)| column).collect(),
            Self::Unnest { lists, ordinal, .. } => lists.iter().map(|(column, _)| column).chain([ordinal]).collect(),
            Self::Reduce { keys, aggregates, .. } => {
                keys.iter().map(|(column, _)| column).chain(aggregates.iter().map(|(column, _)| column)).collect()
            }
            Self::Join(join) if let JoinKind::Mark(mark) = &join.kind => vec![mark],
            Self::Filter { .. } | Self::Join(_) => Vec::new(),
            Self::Top { top, .. } => top.rank.iter().collect(),
            Self::Window { column, .. } => vec![column],
        }
    }

    pub fn columns(&self) -> Columns {
        let mut columns = match self {
            Self::Reduce { .. } | Self::Union { .. } | Self::Except { .. } | Self::Recursive { .. } => Columns::new(),
            Self::Join(join) if !join.kind.keeps_right() => join.left.columns(),
            _ => self.inputs().into_iter().flat_map(Self::columns).collect(),
        };
        columns.extend(self.own_columns().into_iter().cloned());
        columns
    }

    /// The columns of enclosing queries that it refers to.
    pub fn free_columns(&self) -> Columns {
        let mut used: Columns = self.all_scalars().flat_map(Scalar::columns).collect();
        for column in self.operators().into_iter().flat_map(Self::own_columns) {
            used.remove(column);
        }
        used
    }

    /// Columns that are never NULL.
    pub fn non_null(&self) -> Columns {
        let defined = |definitions: &[(Column, Scalar)], below: &Columns| -> Columns {
            definitions.iter().filter(|(_, scalar)| !scalar.is_nullable(below)).map(|(c, _)| c.clone()).collect()
        };
        let proven =
            |predicates: &[Scalar]| -> Columns { predicates.iter().flat_map(Scalar::proves_non_null).collect() };
        match self {
            Self::Get { origin: Origin::Relation(relation) | Origin::Unsigned(relation), columns } => {
                let fields = columns.iter().zip(relation.schema.fields());
                fields.filter(|(_, field)| !field.is_nullable()).map(|(column, _)| column.clone()).collect()
            }
            Self::Map { input, computed } => {
                let below = input.non_null();
                &below | &defined(computed, &below)
            }
            Self::Filter { input, predicates } => &input.non_null() | &(&proven(predicates) & &input.columns()),
            Self::Join(join) => match join.kind {
                JoinKind::Inner => &join.left.non_null() | &join.right.non_null(),
                JoinKind::Full => Columns::new(),
                _ => join.left.non_null(),
            },
            Self::Reduce { input, keys, aggregates } => {
                let counts = aggregates.iter().filter(|(_, aggregate)| aggregate.function == Aggregator::Count);
                defined(keys, &input.non_null()).into_iter().chain(counts.map(|(column, _)| column.clone())).collect()
            }
            Self::Top { input, .. } | Self::Window { input, .. } | Self::Unnest { input, .. } => input.non_null(),
            _ => Columns::new(),
        }
    }
}
