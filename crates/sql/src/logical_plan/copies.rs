//! Makes all copies of a tree give the same rows.
//!
//! A tree is copied for each use of a `WITH` query, for each grouping set, for the domain of a correlated subquery, and
//! for some tests and set operations. The copies run apart, each with its own columns and filters. They agree because
//! none of their operators is left a choice:
//!
//! - What ranks rows, or depends on their order, tells them apart by the columns that are read in or above any of its
//!   copies, and breaks ties by those. It goes by no others, so signed counts cancel as they would with no copies.
//! - `random()` becomes a hash of the columns in which all copies agree, and of the row's number among its equals.
//!
//! A one-off query runs a recursion's step once for each level. So what the step reads counts as copied, but for its own draws.

use std::collections::{BTreeMap, BTreeSet};

use dataflow::Ranking;
use repr::SqlType;

use super::draw::number_of;
use super::{Aggregator, Direction, Ids, JoinKind, Order, Top, Tree, with_used};
use crate::scalar::{Column, Columns, Op, Scalar, build};
use crate::types::has_equality;
use crate::version_gate::{Rule, VersionGate};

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

    /// Has a one-off query break ties as a materialized view with these `outputs` does, whichever of them are then read.
    pub fn choose_as_a_view(&mut self, outputs: &[Column], ids: &mut Ids, gate: &mut VersionGate) {
        let mut copies = Copies::new(ids, gate, true);
        copies.note_uses(self, &outputs.iter().cloned().collect());
        copies.choose_as_a_view(self);
    }

    fn rename(&mut self, renaming: &BTreeMap<Column, Column>) {
        for column in self.columns_named_mut() {
            if let Some(renamed) = renaming.get(column) {
                *column = renamed.clone();
            }
        }
        if let Self::Top { top, .. } = self {
            top.kept = top.kept.iter().map(|column| renaming.get(column).unwrap_or(column).clone()).collect();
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
            Self::Unnest { input: _, lists, ordinal } => firsts(lists).chain([ordinal]).collect(),
            Self::Join(join) => match &mut join.kind {
                JoinKind::Mark(mark) => vec![mark],
                _ => Vec::new(),
            },
            Self::Reduce { input: _, keys, aggregates } => firsts(keys).chain(firsts(aggregates)).collect(),
            Self::Union { columns, branches }
            | Self::Except { columns, branches }
            | Self::Recursive { columns, branches, recursion: _ } => {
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

    /// The columns that this operator partitions and sorts its input by.
    fn keys(&self) -> Vec<&Column> {
        match self {
            Self::Top { top, .. } => top.partition.iter().chain(top.order.iter().map(|(key, _)| key)).collect(),
            Self::Window { window, .. } => {
                window.partition.iter().chain(window.order.iter().chain(&window.ties).map(|(key, _)| key)).collect()
            }
            _ => Vec::new(),
        }
    }
}

/// `outputs` are the columns that the statement gives or is sorted by.
pub(super) fn make_agree(tree: &mut Tree, outputs: &[Column], is_view: bool, ids: &mut Ids, gate: &mut VersionGate) {
    tree.draw_once(ids);
    let mut copies = Copies::new(ids, gate, is_view);
    copies.note_uses(tree, &outputs.iter().cloned().collect());
    if !is_view {
        copies.count_levels(tree);
    }
    copies.choosers.retain(|_, chooser| chooser.copies > 1);
    copies.draws = copies.find_draws(tree);
    copies.remove_choices(tree);
}

struct Copies<'a> {
    ids: &'a mut Ids,
    gate: &'a mut VersionGate,
    is_view: bool,
    /// The columns that some copy uses.
    used: Originals,
    /// By their numbers.
    choosers: BTreeMap<usize, Chooser>,
    /// For each call of `random()` that has copies, the used columns that all of them have.
    draws: BTreeMap<usize, Originals>,
}

/// An operator that ranks rows or depends on their order.
#[derive(Default)]
struct Chooser {
    copies: usize,
    /// The columns that some copy asks of its input.
    read: Originals,
    /// Those that the last copy asks, under its own names.
    last_read: Columns,
}

impl<'a> Copies<'a> {
    fn new(ids: &'a mut Ids, gate: &'a mut VersionGate, is_view: bool) -> Self {
        Self { ids, gate, is_view, used: Originals::new(), choosers: BTreeMap::new(), draws: BTreeMap::new() }
    }

    /// A view ranks by all the columns that it keeps, and joins texts in their own order.
    fn choose_as_a_view(&mut self, tree: &mut Tree) {
        if let Some(chooser) = self.copied_chooser(tree) {
            let mut keys = self.inputs_among(tree, &chooser.read);
            if chooser.copies == 1 {
                keys.retain(|key| chooser.last_read.contains(key));
                keys.sort();
            } else {
                keys = self.with_sort_keys(tree, keys);
            }
            break_ties(tree, &keys);
        }
        if let Tree::Reduce { aggregates, .. } = tree {
            for (_, aggregate) in aggregates.iter_mut().filter(|(_, aggregate)| !aggregate.distinct) {
                if let Aggregator::Other(_, directions) = &mut aggregate.function {
                    let own = &aggregate.args[..aggregate.args.len() - directions.len()];
                    let keys = Vec::from_iter(own.iter().filter(|arg| arg.as_literal().is_none()).cloned());
                    directions.extend(keys.iter().map(|_| Direction::ASCENDING));
                    aggregate.args.extend(keys);
                }
            }
        }
        tree.inputs_mut().into_iter().for_each(|input| self.choose_as_a_view(input));
    }

    /// Follows the `needed` columns of `tree` down to its leaves, as whoever runs it will.
    fn note_uses(&mut self, tree: &Tree, needed: &Columns) {
        let is_needed = |column: &Column| needed.contains(column);
        let below = match tree {
            Tree::Union { columns, branches }
            | Tree::Except { columns, branches }
            | Tree::Recursive { columns, branches, .. } => {
                let is_read = |column: &Column| is_needed(column) || !matches!(tree, Tree::Union { .. });
                for branch in branches {
                    let read = columns.iter().zip(&branch.columns).filter(|(column, _)| is_read(column));
                    self.note_uses(&branch.tree, &read.map(|(_, own)| own.clone()).collect());
                }
                None
            }
            Tree::Map { computed, .. } => {
                Some(with_used(needed, computed.iter().filter(|(column, _)| is_needed(column)).map(|(_, it)| it)))
            }
            Tree::Reduce { keys, aggregates, .. } => {
                let args = aggregates.iter().filter(|(column, _)| is_needed(column)).flat_map(|(_, it)| &it.args);
                Some(with_used(&Columns::new(), keys.iter().map(|(_, key)| key).chain(args)))
            }
            _ => Some(with_used(&needed.iter().chain(tree.keys()).cloned().collect(), tree.scalars())),
        };
        self.used.extend(needed.iter().map(|column| self.ids.original(column)));
        let Some(below) = below else { return };
        if let Some(number) = self.chooser_number(tree) {
            let chooser = self.choosers.entry(number).or_default();
            chooser.copies += 1;
            chooser.last_read.clone_from(&below);
            chooser.read.extend(below.iter().map(|column| self.ids.original(column)));
        }
        tree.inputs().into_iter().for_each(|input| self.note_uses(input, &below));
    }

    /// Counts one more copy of each chooser that a step runs on the same rows at every level.
    fn count_levels(&mut self, tree: &Tree) {
        for (recursion, step) in steps_in(tree) {
            for operator in step.operators() {
                let number = self.chooser_number(operator).filter(|_| !operator.reads_working_rows(recursion));
                number.into_iter().for_each(|number| self.choosers.entry(number).or_default().copies += 1);
            }
        }
    }

    /// What `operator` ranks by, if it is to take the least rows by `keys`. A value that has a sort key comes after all of
    /// those, and only tells its spellings apart.
    fn with_sort_keys(&mut self, operator: &mut Tree, keys: Vec<Column>) -> Vec<Column> {
        let Tree::Top { input, top: Top { ranking: Ranking::RowNumber, partition, order, .. } } = operator else {
            return keys;
        };
        let is_ranked = |key: &Column| partition.contains(key) || order.iter().any(|(column, _)| column == key);
        let has_sort_key =
            |key: &Column| build::needs_sort_key(&key.data_type) && has_equality(&key.data_type) && !is_ranked(key);
        if !keys.iter().any(has_sort_key) || !self.gate.has(Rule::TiesBySortKeys) {
            return keys;
        }
        let (mut computed, mut ranked) = (Vec::new(), keys.clone());
        for key in ranked.iter_mut().filter(|key| has_sort_key(key)) {
            let value = build::sortable(key.scalar());
            *key = self.ids.column("key", value.data_type());
            computed.push((key.clone(), value));
        }
        **input = std::mem::replace(&mut **input, Tree::unit()).map(computed);
        ranked.extend(keys.into_iter().filter(has_sort_key));
        ranked
    }

    /// What `operator` shares with its copies, if it is a [`Chooser`].
    fn chooser_number(&self, operator: &Tree) -> Option<usize> {
        match operator {
            Tree::Top { top, .. } => top.number.filter(|_| !top.is_fence()),
            Tree::Window { column, window, .. } => window.depends_on_ties().then(|| self.ids.original(column)),
            // In a view, an aggregate breaks ties by its own arguments.
            Tree::Reduce { aggregates, .. } if !self.is_view => {
                let ordered = aggregates.iter().find(|(_, each)| matches!(each.function, Aggregator::Other(..)));
                ordered.map(|(column, _)| self.ids.original(column))
            }
            _ => None,
        }
    }

    fn copied_chooser(&self, operator: &Tree) -> Option<&Chooser> {
        self.choosers.get(&self.chooser_number(operator)?)
    }

    fn find_draws(&self, tree: &Tree) -> BTreeMap<usize, Originals> {
        let mut seen = BTreeMap::<usize, Originals>::new();
        let mut copied = BTreeMap::new();
        // A call that is older than a recursion is in a `WITH` query that the step only reads.
        let steps =
            steps_in(tree).flat_map(|(recursion, step)| step.operators().into_iter().map(move |it| (it, recursion)));
        for (operator, before) in tree.operators().into_iter().map(|it| (it, usize::MAX)).chain(steps) {
            for number in operator.draws().into_keys().filter(|number| *number < before) {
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
        if let Some(chooser) = self.copied_chooser(tree) {
            let keys = self.inputs_among(tree, &chooser.read);
            let keys = self.with_sort_keys(tree, keys);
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

    /// The used columns of an operator's inputs, but for those that a chooser below it does not go by. Its copies may
    /// differ in those.
    fn used_inputs(&self, operator: &Tree) -> Vec<Column> {
        let mut columns = self.inputs_among(operator, &self.used);
        for below in operator.inputs().into_iter().flat_map(Tree::operators) {
            if let (Some(chooser), Tree::Top { input, .. } | Tree::Window { input, .. }) =
                (self.copied_chooser(below), below)
            {
                let passed = input.columns();
                columns.retain(|column| !passed.contains(column) || chooser.read.contains(&self.ids.original(column)));
            }
        }
        columns
    }

    /// The `wanted` columns of an operator's inputs, in an order that is the same for all its copies.
    fn inputs_among(&self, operator: &Tree, wanted: &Originals) -> Vec<Column> {
        let mut columns = Vec::from_iter(operator.inputs().into_iter().flat_map(Tree::columns));
        columns.retain(|column| wanted.contains(&self.ids.original(column)));
        columns.sort_by_key(|column| (self.ids.original(column), column.id));
        columns
    }

    /// A join can't number its pairs of rows, so equal pairs share a draw.
    fn hash_draws(&mut self, operator: &mut Tree) {
        let columns = self.used_inputs(operator);
        let mut ordinal = build::literal(1_i64);
        if let [input] = &mut operator.inputs_mut()[..] {
            let rank = self.ids.column("copy", SqlType::Int64);
            ordinal = rank.scalar();
            let top = Top { partition: columns.clone(), rank: Some(rank), ..Top::fence() };
            **input = Tree::Top { input: Box::new(std::mem::replace(*input, Tree::unit())), top };
        }
        let hashed = |part: &Scalar| {
            let number = number_of(part).filter(|_| !part.has_effects())?;
            let shared = self.draws.get(&number)?;
            let row = columns.iter().filter(|column| shared.contains(&self.ids.original(column))).map(Column::scalar);
            Some(build::call(Op::Random(number), row.chain([ordinal.clone()]).collect(), SqlType::Float64))
        };
        operator.scalars_mut().into_iter().for_each(|scalar| *scalar = scalar.rewrite(&hashed));
    }
}

/// The step of each recursion in `tree`, after that recursion's number.
fn steps_in(tree: &Tree) -> impl Iterator<Item = (usize, &Tree)> {
    tree.operators().into_iter().filter_map(|operator| match operator {
        Tree::Recursive { branches, recursion, .. } => Some((recursion.number, &branches[1].tree)),
        _ => None,
    })
}

fn break_ties(operator: &mut Tree, keys: &[Column]) {
    let extend = |order: &mut Order| {
        let missing = Vec::from_iter(keys.iter().filter(|key| order.iter().all(|(column, _)| column != *key)));
        order.extend(missing.into_iter().map(|key| (key.clone(), Direction::ASCENDING)));
    };
    match operator {
        Tree::Top { top, .. } if top.ranking == Ranking::RowNumber => extend(&mut top.order),
        Tree::Top { top, .. } => top.kept.extend(keys.iter().cloned()),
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
