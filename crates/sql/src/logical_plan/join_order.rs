//! Orders the inputs of an inner join, from declared keys and filters alone.
//!
//! There are no statistics: a view's plan must be the same on every node, for as long as the view lives. A join on
//! one side's key has about as many rows as its other side, and a table that others refer to is taken to be smaller
//! than they are. Such joins go first, the smallest first. Others follow the order of the statement, and a cross
//! product comes only when no equality is left.

use std::collections::{BTreeMap, BTreeSet};

use super::pushdown::{push, take_within};
use super::{JoinKey, JoinKind, Origin, Tree};
use crate::scalar::{Column, Columns, Scalar};

/// How many rows a table is taken to have for each row of one that it refers to.
const FAN_OUT: f64 = 8.0;
/// The share of rows that a filter is taken to keep.
const SELECTIVITY: f64 = 0.25;

struct Part {
    tree: Tree,
    columns: Columns,
    /// Columns that tell its rows apart, or nearly.
    key: Option<Vec<Column>>,
    rows: f64,
    /// The share of its rows that filters keep.
    kept: f64,
}

pub(super) fn order(inputs: Vec<Tree>, mut predicates: Vec<Scalar>) -> Tree {
    let mut parts: Vec<_> = inputs.into_iter().map(|input| Part::new(input, &mut predicates)).collect();
    guess_sizes(&mut parts, &predicates);
    while let Some((first, second)) = next_pair(&parts, &predicates) {
        let (right, left) = (parts.remove(second), parts.remove(first));
        parts.insert(first, left.join(right, &mut predicates));
    }
    parts.pop().map_or_else(Tree::unit, |whole| whole.tree).filter(predicates)
}

fn guess_sizes(parts: &mut [Part], predicates: &[Scalar]) {
    let mut references = Vec::new();
    for ((first, second), tests) in links(parts, predicates) {
        let refers = |&(from, to): &(usize, usize)| {
            parts[to].is_met_on_key(&parts[from], &tests) && !parts[from].is_met_on_key(&parts[to], &tests)
        };
        references.extend([(first, second), (second, first)].into_iter().filter(refers));
    }
    for _ in 0..parts.len() {
        for &(from, to) in &references {
            parts[from].rows = parts[from].rows.max(parts[to].rows * FAN_OUT);
        }
    }
}

/// The edges of the join graph: for each pair of parts, in order, the predicates that use both and no third.
fn links(parts: &[Part], predicates: &[Scalar]) -> BTreeMap<(usize, usize), Vec<Scalar>> {
    let mut owners = BTreeMap::new();
    for (index, part) in parts.iter().enumerate() {
        owners.extend(part.columns.iter().map(|column| (column, index)));
    }
    let mut links = BTreeMap::<_, Vec<_>>::new();
    for predicate in predicates {
        let used = BTreeSet::from_iter(predicate.columns().iter().filter_map(|column| owners.get(column).copied()));
        if let [first, second] = Vec::from_iter(used)[..] {
            links.entry((first, second)).or_default().push(predicate.clone());
        }
    }
    links
}

fn next_pair(parts: &[Part], predicates: &[Scalar]) -> Option<(usize, usize)> {
    let cost = |(first, second): (usize, usize), predicates: &[Scalar]| {
        let (a, b) = (&parts[first], &parts[second]);
        let both = &a.columns | &b.columns;
        let relates = |p: &Scalar| p.uses_only(&both) && p.uses_any(&a.columns) && p.uses_any(&b.columns);
        match (a.is_met_on_key(b, predicates), b.is_met_on_key(a, predicates)) {
            (_, true) => (0, a.rows * a.kept * b.kept),
            (true, _) => (0, b.rows * a.kept * b.kept),
            _ if !JoinKey::split(predicates, &a.columns, &b.columns).0.is_empty() => (1, 0.0),
            _ if predicates.iter().any(relates) => (2, 0.0),
            _ => (3, 0.0),
        }
    };
    let mut candidates = links(parts, predicates);
    if parts.len() > 1 {
        // The cross product, for when nothing better is left.
        candidates.entry((0, 1)).or_default();
    }
    let costs = candidates.iter().map(|(&pair, tests)| (cost(pair, tests), pair));
    costs.min_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(_, pair)| pair)
}

impl Part {
    fn new(input: Tree, predicates: &mut Vec<Scalar>) -> Self {
        let columns = input.columns();
        let own = take_within(predicates, &columns);
        let kept = if own.is_empty() { 1.0 } else { SELECTIVITY };
        let tree = push(input, own);
        Self { key: key_of(&tree), tree, columns, rows: 1.0, kept }
    }

    /// Whether `predicates` equate all of this part's key with expressions of `other`.
    fn is_met_on_key(&self, other: &Self, predicates: &[Scalar]) -> bool {
        equate_key(self.key.as_deref(), &self.columns, &other.columns, predicates)
    }

    /// The side that is likely to be smaller goes on the right, which a one-off query holds in memory.
    fn join(self, other: Self, predicates: &mut Vec<Scalar>) -> Self {
        if self.rows * self.kept < other.rows * other.kept {
            return other.join(self, predicates);
        }
        let key = match (self.is_met_on_key(&other, predicates), other.is_met_on_key(&self, predicates)) {
            (_, true) => self.key,
            (true, _) => other.key,
            _ => None,
        };
        let columns = &self.columns | &other.columns;
        let tree = self.tree.join(JoinKind::Inner, other.tree, take_within(predicates, &columns));
        Self { tree, columns, key, rows: self.rows.max(other.rows), kept: self.kept * other.kept }
    }
}

/// Whether `predicates` equate all of the key of `tree` with expressions of `other`.
pub(super) fn is_met_on_key(tree: &Tree, other: &Tree, predicates: &[Scalar]) -> bool {
    equate_key(key_of(tree).as_deref(), &tree.columns(), &other.columns(), predicates)
}

fn equate_key(key: Option<&[Column]>, own: &Columns, others: &Columns, predicates: &[Scalar]) -> bool {
    let (keys, _) = JoinKey::split(predicates, own, others);
    let equated: Columns = keys.iter().flat_map(|key| key.left.columns()).collect();
    !keys.is_empty() && key.is_some_and(|key| key.iter().all(|column| equated.contains(column)))
}

fn key_of(tree: &Tree) -> Option<Vec<Column>> {
    match tree {
        Tree::Get { origin: Origin::Relation(relation) | Origin::Unsigned(relation), columns } => {
            Some(relation.layout.as_ref()?.key.iter().map(|&position| columns[position].clone()).collect())
        }
        Tree::Reduce { keys, .. } => Some(keys.iter().map(|(column, _)| column.clone()).collect()),
        Tree::Map { input, .. } | Tree::Filter { input, .. } | Tree::Top { input, .. } => key_of(input),
        Tree::Join(join) if !join.kind.keeps_right() => key_of(&join.left),
        _ => None,
    }
}
