//! Tells whether two bound queries compute the same, whatever their columns are called.

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::bind::Bound;
use crate::logical_plan::{JoinKind, Order, Origin, Tree};
use crate::scalar::{Column, Scalar};

/// A text that stands for the rows, the outputs and the order of `query`.
pub(super) fn of(query: &Bound) -> String {
    let mut labels = Labels::default();
    let rows = labels.of_tree(&query.tree);
    let outputs = labels.of_columns(query.outputs.iter().map(|(_, column)| column));
    format!("{rows} {outputs:?} {:?}", labels.of_order(&query.order))
}

/// Calls each column of a query by a hash of how it is computed. A column that is only renamed keeps its label, so a
/// subquery that does nothing else leaves no trace.
#[derive(Default)]
struct Labels {
    columns: HashMap<usize, u64>,
    /// Tells the sides of a self-join apart.
    leaves: usize,
}

impl Labels {
    /// Labels the columns of `tree`, and gives a hash of which rows it has.
    fn of_tree(&mut self, tree: &Tree) -> u64 {
        let inputs = Vec::from_iter(tree.inputs().into_iter().map(|input| self.of_tree(input)));
        let scalars = Vec::from_iter(tree.scalars().into_iter().map(|scalar| self.of_scalar(scalar)));
        self.leaves += usize::from(inputs.is_empty());
        let (particulars, added): (String, Vec<&Column>) = match tree {
            Tree::Map { computed, .. } => {
                self.columns.extend(computed.iter().map(|(column, _)| column.id).zip(scalars));
                return inputs[0];
            }
            Tree::Get { origin, columns } => {
                let origin = match origin {
                    Origin::Relation(relation) => format!("rows {:?}", relation.qualified),
                    Origin::Signed(relation) => format!("signed {:?}", relation.qualified),
                    Origin::Unsigned(relation) => format!("unsigned {:?}", relation.qualified),
                    Origin::Working(_) => "working".to_owned(),
                    Origin::Foreign { name, .. } => name.clone(),
                };
                (format!("{} {origin}", self.leaves), columns.iter().collect())
            }
            Tree::Rows { columns, rows } => (format!("{} {rows:?}", self.leaves), columns.iter().collect()),
            Tree::Filter { .. } => (String::new(), Vec::new()),
            Tree::Unnest { lists, ordinal, .. } => {
                (String::new(), lists.iter().map(|(column, _)| column).chain([ordinal]).collect())
            }
            Tree::Join(join) => {
                (join.kind.to_string(), if let JoinKind::Mark(mark) = &join.kind { vec![mark] } else { Vec::new() })
            }
            Tree::Reduce { keys, aggregates, .. } => {
                let functions = Vec::from_iter(aggregates.iter().map(|(_, it)| (it.function.name(), it.distinct)));
                let columns = keys.iter().map(|(column, _)| column).chain(aggregates.iter().map(|(column, _)| column));
                (format!("{functions:?}"), columns.collect())
            }
            Tree::Union { columns, branches } | Tree::Except { columns, branches } => {
                let branches = Vec::from_iter(branches.iter().map(|branch| self.of_columns(&branch.columns)));
                (format!("{branches:?}"), columns.iter().collect())
            }
            Tree::Recursive { columns, branches, recursion } => {
                let branches = Vec::from_iter(branches.iter().map(|branch| self.of_columns(&branch.columns)));
                (format!("{branches:?} {:?}", recursion.identity), columns.iter().collect())
            }
            Tree::Top { top, .. } => {
                let partition = BTreeSet::from_iter(self.of_columns(&top.partition));
                let facts = (partition, self.of_order(&top.order), top.ranking, top.offset, top.limit);
                (format!("{facts:?}"), top.rank.iter().collect())
            }
            Tree::Window { column, window, .. } => {
                let facts = (window.function.name(), self.of_columns(&window.partition), self.of_order(&window.order));
                (format!("{facts:?} {}", window.frame), vec![column])
            }
        };
        let rows = hash((std::mem::discriminant(tree), inputs, scalars, particulars));
        self.columns.extend(added.into_iter().enumerate().map(|(position, it)| (it.id, hash((rows, position)))));
        rows
    }

    fn of_scalar(&self, scalar: &Scalar) -> u64 {
        if let Some(column) = scalar.unmarked().as_column() {
            return self.of_column(column);
        }
        let labelled = |it: &Column| Column { name: format!("#{}", self.of_column(it)).into(), ..it.clone() }.scalar();
        hash(scalar.rewrite(&|part| part.as_column().map(labelled)).to_string())
    }

    fn of_column(&self, column: &Column) -> u64 {
        self.columns.get(&column.id).copied().unwrap_or_default()
    }

    fn of_columns<'a>(&self, columns: impl IntoIterator<Item = &'a Column>) -> Vec<u64> {
        columns.into_iter().map(|column| self.of_column(column)).collect()
    }

    fn of_order(&self, order: &Order) -> Vec<(u64, bool, bool)> {
        order.iter().map(|(column, way)| (self.of_column(column), way.descending, way.nulls_first)).collect()
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
