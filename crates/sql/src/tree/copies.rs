//! Makes all copies of a tree give the same rows.
//!
//! A tree is copied for each use of a `WITH` query, for each grouping set, for the domain of a correlated subquery, and
//! for some tests and set operations. The copies run apart, each with its own columns and filters. They agree because
//! none of their operators is left a choice:
//!
//! - What depends on the order of rows breaks ties by every column that any copy uses. Rows that still tie can't be
//!   told apart by the statement.
//! - `random()` becomes a hash of those columns, and of the row's number among its equals.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use dataflow::Ranking;

use super::draw::number_of;
use super::{Aggregator, Direction, Ids, JoinKind, Order, Top, Tree, with_used};
use crate::scalar::{Column, Columns, Op, Scalar, build};

/// The ids of columns, with that of the original for a column of a [`Tree::renamed`] copy.
type Originals = BTreeSet<usize>;

impl Tree {
    /// A copy that shares no column with this tree, but for those of enclosing queries, and each column's new self.
    pub fn renamed(&self, ids: &mut Ids) -> (Self, BTreeMap<Column, Column>) {
        let own: Columns = self.operators().into_iter().flat_map(Self::own_columns).cloned().collect();
        let renaming = BTreeMap::from_iter(own.iter().map(|column| (column.clone(), ids.renamed(column))));
        let mut copy = self.clone();
        copy.rename(&renaming);
        (copy, renaming)
    }

    fn rename(&mut self, renaming: &BTreeMap<Column, Column>) {
        for column in self.columns_named_mut() {
            if let Some(renamed) = renaming.get(column) {
                *column = renamed.clone();
            }
        }
        for scalar in self.scalars_mut() {
            *scalar = scalar.rewrite(&|part| renaming.get(part.as_column()?).map(Column::scalar));
        }
        self.inputs_mut().into_iter().for_each(|input| input.rename(renaming));
    }

    /// Every column that this operator names outside its expressions.
    fn columns_named_mut(&mut self) -> Vec<&mut Column> {
        fn firsts<T>(pairs: &mut [(Column, T)]) -> impl Iterator<Item = &mut Column> {
            pairs.iter_mut().map(|(column, _)| column)
        }
        match self {
            Self::Get { origin: _, columns } | Self::Rows { columns, rows: _ } => columns.iter_mut().collect(),
            Self::Map { input: _, computed } => firsts(computed).collect(),
            Self::Filter { input: _, predicates: _ } => Vec::new(),
            Self::Join(join) => match &mut join.kind {
                JoinKind::Mark(mark) => vec![mark],
                _ => Vec::new(),
            },
            Self::Reduce { input: _, keys, aggregates } => firsts(keys).chain(firsts(aggregates)).collect(),
            Self::Union { columns, branches } | Self::Except { columns, branches } => {
                columns.iter_mut().chain(branches.iter_mut().flat_map(|branch| &mut branch.columns)).collect()
            }
            Self::Top { input: _, top } => {
                top.partition.iter_mut().chain(firsts(&mut top.order)).chain(&mut top.rank).collect()
            }
            Self::Window { input: _, column, window } => {
                let keys = firsts(&mut window.order).chain(firsts(&mut window.ties));
                window.partition.iter_mut().chain(keys).chain([column]).collect()
            }
        }
    }

    /// The columns of its input that this operator reads outside its expressions.
    fn columns_read(&self) -> Vec<&Column> {
        match self {
            Self::Union { branches, .. } | Self::Except { branches, .. } => {
                branches.iter().flat_map(|branch| &branch.columns).collect()
            }
            Self::Top { top, .. } => top.partition.iter().chain(top.order.iter().map(|(key, _)| key)).collect(),
            Self::Window { window, .. } => {
                window.partition.iter().chain(window.order.iter().chain(&window.ties).map(|(key, _)| key)).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// `outputs` are the columns that the statement gives or is sorted by.
pub(super) fn make_agree(tree: &mut Tree, outputs: &[Column], ids: &mut Ids) {
    tree.draw_once(ids);
    let read = tree.operators().into_iter().flat_map(Tree::columns_read).chain(outputs).cloned().collect();
    let used = with_used(&read, tree.all_scalars()).iter().map(|column| ids.original(column)).collect();
    let leaves = count_leaves(tree, ids);
    let mut copies = Copies { ids, used, leaves, draws: BTreeMap::new() };
    copies.draws = copies.find_draws(tree);
    copies.remove_choices(tree);
}

struct Copies<'a> {
    ids: &'a mut Ids,
    /// The columns that some copy uses.
    used: Originals,
    /// How often each leaf occurs in the whole statement.
    leaves: BTreeMap<usize, usize>,
    /// For each call of `random()` that has copies, the used columns that all of them have.
    draws: BTreeMap<usize, Originals>,
}

impl Copies<'_> {
    fn find_draws(&self, tree: &Tree) -> BTreeMap<usize, Originals> {
        let mut seen = BTreeMap::<usize, Originals>::new();
        let mut copied = BTreeMap::new();
        for operator in tree.operators() {
            for number in operator.draws().into_keys() {
                let own = self.used_inputs(operator).iter().map(|column| self.ids.original(column)).collect();
                let shared = seen.get(&number).map_or_else(|| Originals::clone(&own), |others| others & &own);
                if seen.insert(number, shared.clone()).is_some() {
                    copied.insert(number, shared);
                }
            }
        }
        copied
    }

    fn remove_choices(&mut self, tree: &mut Tree) {
        if depends_on_ties(tree) && self.is_copied(tree) {
            let keys = self.used_inputs(tree);
            break_ties(tree, &keys);
        }
        if matches!(tree, Tree::Top { top, .. } if top.drops_signs) {
            // Rows that any copy can tell apart must not cancel. What can fail follows from the other columns.
            let failing = tree.computed_with_risk();
            let columns = self.used_inputs(tree).into_iter().filter(|column| !failing.contains(column));
            if let Tree::Top { top, .. } = tree {
                top.partition = columns.collect();
            }
        }
        tree.inputs_mut().into_iter().for_each(|input| self.remove_choices(input));
        if tree.draws().keys().any(|number| self.draws.contains_key(number)) {
            self.hash_draws(tree);
        }
    }

    /// Operators have no identity, and decorrelation may have changed each copy in its own way. But all the leaves of a
    /// copy also occur outside it. Where that is so for another reason, ties are broken needlessly.
    fn is_copied(&self, tree: &Tree) -> bool {
        count_leaves(tree, self.ids).iter().all(|(leaf, within)| self.leaves[leaf] > *within)
    }

    /// The used columns of an operator's inputs, in an order that is the same for all its copies.
    fn used_inputs(&self, operator: &Tree) -> Vec<Column> {
        let mut columns = Vec::from_iter(operator.inputs().into_iter().flat_map(Tree::columns));
        columns.retain(|column| self.used.contains(&self.ids.original(column)));
        columns.sort_by_key(|column| (self.ids.original(column), column.id));
        columns
    }

    /// A join can't number its pairs of rows, so equal pairs share a draw.
    fn hash_draws(&mut self, operator: &mut Tree) {
        let columns = self.used_inputs(operator);
        let mut ordinal = build::literal(1_i64);
        if let [input] = &mut operator.inputs_mut()[..] {
            let rank = self.ids.column("copy", DataType::Int64);
            ordinal = rank.scalar();
            let top = Top {
                partition: columns.clone(),
                order: Vec::new(),
                ranking: Ranking::RowNumber,
                offset: 0,
                limit: None,
                rank: Some(rank),
                drops_signs: false,
            };
            **input = Tree::Top { input: Box::new(std::mem::replace(*input, Tree::unit())), top };
        }
        let hashed = |part: &Scalar| {
            let number = number_of(part)?;
            let shared = self.draws.get(&number)?;
            let row = columns.iter().filter(|column| shared.contains(&self.ids.original(column))).map(Column::scalar);
            Some(build::call(Op::Random(number), row.chain([ordinal.clone()]).collect(), DataType::Float64))
        };
        operator.scalars_mut().into_iter().for_each(|scalar| *scalar = scalar.rewrite(&hashed));
    }
}

/// How often each leaf occurs. A leaf is known by its first column.
fn count_leaves(tree: &Tree, ids: &Ids) -> BTreeMap<usize, usize> {
    let mut counts = BTreeMap::new();
    for operator in tree.operators() {
        if let Tree::Get { columns, .. } | Tree::Rows { columns, .. } = operator
            && let Some(first) = columns.first()
        {
            *counts.entry(ids.original(first)).or_default() += 1;
        }
    }
    counts
}

fn depends_on_ties(operator: &Tree) -> bool {
    match operator {
        Tree::Top { top, .. } => top.ranking == Ranking::RowNumber && !top.is_fence(),
        Tree::Window { window, .. } => window.depends_on_ties(),
        Tree::Reduce { aggregates, .. } => {
            aggregates.iter().any(|(_, aggregate)| matches!(aggregate.function, Aggregator::Other(..)))
        }
        _ => false,
    }
}

fn break_ties(operator: &mut Tree, keys: &[Column]) {
    let extend = |order: &mut Order| {
        let missing = Vec::from_iter(keys.iter().filter(|key| order.iter().all(|(column, _)| column != *key)));
        order.extend(missing.into_iter().map(|key| (key.clone(), Direction::ASCENDING)));
    };
    match operator {
        Tree::Top { top, .. } => extend(&mut top.order),
        Tree::Window { window, .. } => extend(&mut window.ties),
        Tree::Reduce { aggregates, .. } => {
            // With DISTINCT the values are in their own order already.
            for (_, aggregate) in aggregates.iter_mut().filter(|(_, aggregate)| !aggregate.distinct) {
                if let Aggregator::Other(_, directions) = &mut aggregate.function {
                    aggregate.args.extend(keys.iter().map(Column::scalar));
                    directions.extend(keys.iter().map(|_| Direction::ASCENDING));
                }
            }
        }
        _ => {}
    }
}
