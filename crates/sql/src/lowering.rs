//! Lowers a tree to the arrangements that keep its rows up to date.
//!
//! The result depends only on the tree and on the [`Offer`]s given, so every node derives the same arrangements. The
//! work that they do for a change follows the size of the change and of its effect. What can't be maintained is
//! refused.

mod clock;
mod frames;
mod join;
mod range;
mod recursion;
mod reduce;
mod rows;
mod sharing;
mod sole;
mod summands;
mod temporal;
mod threshold;
mod widening;
mod window;

use std::collections::BTreeSet;

use dataflow::{Flow, Origin as Stored, Plan, Reducer};
use datafusion::common::ScalarValue;
use repr::ArrangementId;

pub use sharing::Offer;

use crate::bind::Bound;
use crate::logical_plan::{Branch, Ids, Origin, Tree, with_used};
use crate::scalar::{Column, Columns, Scalar, batch_of, build};
use crate::{Error, Kind, Layout, Result, SqlState};
use frames::Ordered;
use rows::Rows;
use sole::Sole;

pub struct Maintainer<'a> {
    plan: &'a mut Plan,
    /// Arrangements that a join may use in place of a new one, the preferred first.
    offers: &'a [Offer],
    /// The positions of the offers that were used.
    accepted: BTreeSet<usize>,
    /// The whole copies that would be cheaper than the narrow ones that were made.
    cheaper: Vec<Offer>,
    /// What the view has arranged for its joins, and later views may use.
    pub made: Vec<Offer>,
    /// Whether a join tests pairs of rows that no key and no range has brought together.
    pub meets_all_pairs: bool,
    ids: Ids,
    /// The working rows of the recursions that it is within, each after its number.
    working: Vec<(usize, ArrangementId)>,
}

impl<'a> Maintainer<'a> {
    pub fn new(plan: &'a mut Plan, offers: &'a [Offer]) -> Self {
        Self {
            plan,
            offers,
            accepted: BTreeSet::new(),
            cheaper: Vec::new(),
            made: Vec::new(),
            meets_all_pairs: false,
            ids: Ids::apart(),
            working: Vec::new(),
        }
    }

    /// The offers with which the view is planned again, whatever else exists by then.
    pub fn accepted(&self) -> Vec<Offer> {
        self.accepted.iter().map(|&index| &self.offers[index]).cloned().collect()
    }

    /// The offers with which to start again, if whole copies would be cheaper than some that the view has made.
    pub fn wider_offers(&self) -> Option<Vec<Offer>> {
        (!self.cheaper.is_empty()).then(|| [self.accepted(), self.cheaper.clone()].concat())
    }

    /// Arranges a view's rows, by the outputs `key` if it is given.
    pub fn view(&mut self, bound: &Bound, key: Option<Vec<usize>>) -> Result<Layout> {
        if bound.tree.all_scalars().any(Scalar::is_volatile) {
            return Err(unmaintainable("random() or a sequence, which is not deterministic,"));
        }
        let columns = bound.columns();
        let rows = self.lower(&bound.tree, &columns.iter().cloned().collect())?;
        let outputs: Vec<_> = columns.iter().map(|column| rows.resolve(&column.scalar())).collect();
        let natural = rows.key_among(&columns);
        if let (Some(id), Some(natural), None) = (rows.stored, &natural, &key)
            && let Some(positions) =
                outputs.iter().map(|output| Some(output.as_column()?.id)).collect::<Option<Vec<_>>>()
            && rows.filters.is_empty()
            && rows.unique
            && self.plan.arrangement(id).is_some_and(|stored| !stored.is_table())
        {
            return Ok(Layout::new(self.plan, id, positions, natural.clone()));
        }
        let sort_keyed = Layout::needing_sort_keys(&bound.schema(), key.as_deref().unwrap_or_default());
        // Rows that keep the key they were computed under stay on their worker. A whole row is never a hot key.
        let key = key.or(natural.filter(|key| !key.is_empty())).unwrap_or_else(|| (0..columns.len()).collect());
        let order = Layout::order(&key, &sort_keyed, columns.len());
        let stored = |(position, column): (usize, &usize)| match columns[*column].scalar() {
            value if position < key.len() && sort_keyed.contains(column) => build::sortable(value),
            value => value,
        };
        let flow = rows.flow(&Vec::from_iter(order.iter().enumerate().map(stored)))?;
        let id = self.plan.derive(flow, key.len(), None)?;
        Ok(Layout::keyed(self.plan, id, key, sort_keyed, columns.len()))
    }

    /// The rows of `tree`, with at least those of its columns that are `needed`.
    fn lower(&mut self, tree: &Tree, needed: &Columns) -> Result<Rows> {
        match tree {
            Tree::Get { origin: Origin::Relation(relation), columns } => {
                let layout = relation.stored()?;
                Ok(Rows::stored(self.plan, layout.arrangement)?
                    .naming(columns.iter().zip(layout.columns.iter().copied())))
            }
            Tree::Get { origin: Origin::Unsigned(relation), columns } => {
                let signed = Tree::Get { origin: Origin::Relation(relation.clone()), columns: columns.clone() };
                let rows = self.lower(&signed, needed)?;
                let stored = self.plan.arrangement(relation.stored()?.arrangement).map(|stored| &stored.origin);
                if relation.kind != Kind::Table && matches!(stored, Some(Stored::Derived { reducer: Some(_), .. })) {
                    return Ok(rows);
                }
                self.without_signs(&rows, columns)
            }
            Tree::Get { origin: Origin::Working(number), columns } => self.working_rows(*number, columns),
            Tree::Get { .. } => Err(unmaintainable("negative_rows()")),
            Tree::Rows { columns, rows } => Ok(Rows::of(constant(columns, rows)?, columns).single_if(rows.len() == 1)),
            _ if let Some(sole) = Sole::of(tree, needed) => self.sole(sole),
            Tree::Map { input, computed } => {
                let wanted = computed.iter().filter(|(column, _)| needed.contains(column));
                let (columns, mut scalars): (Vec<_>, Vec<_>) = wanted.cloned().unzip();
                let rows = self.lower(input, &with_used(needed, &scalars))?;
                Ok(self.without_now(rows, &mut scalars, needed)?.define(columns.into_iter().zip(scalars)))
            }
            Tree::Filter { input, predicates } => {
                let rows = self.lower(input, &with_used(needed, predicates))?;
                self.filter(rows, predicates, needed)
            }
            Tree::Unnest { input, lists, ordinal } => {
                let (items, lists): (Vec<_>, Vec<_>) = lists.iter().cloned().unzip();
                let rows = self.lower(input, &with_used(needed, &lists))?;
                let kept = rows.among(&(needed & &input.columns()));
                let flow = rows.flow(&Vec::from_iter(kept.iter().map(Column::scalar).chain(lists)))?;
                Ok(Rows::of(flow.unnest(items.len())?, kept.iter().chain(&items).chain([ordinal])))
            }
            Tree::Join(join) => self.join(join, needed),
            Tree::Reduce { input, keys, aggregates } => self.reduce(input, keys, aggregates, needed),
            Tree::Union { columns, branches } => {
                let kept: Vec<_> = (0..columns.len()).filter(|&index| needed.contains(&columns[index])).collect();
                let flows = branches.iter().map(|branch| self.branch(branch, &kept)).collect::<Result<_>>()?;
                Ok(Rows::of(Flow::union(flows)?, kept.iter().map(|&index| &columns[index])))
            }
            Tree::Except { columns, branches } => {
                let all: Vec<_> = (0..columns.len()).collect();
                let flows = vec![self.branch(&branches[0], &all)?, self.branch(&branches[1], &all)?.negate()];
                let id = self.plan.derive(Flow::union(flows)?, columns.len(), Some(Reducer::Positive))?;
                Ok(Rows::stored(self.plan, id)?.naming(columns.iter().zip(0..)))
            }
            Tree::Recursive { columns, branches, recursion } => self.recursion(columns, branches, recursion),
            Tree::Top { input, top } if top.drops_signs => {
                let columns = &needed.iter().chain(&top.partition).cloned().collect::<Columns>() & &input.columns();
                let rows = self.lower(input, &columns)?;
                self.without_signs(&rows, &Vec::from_iter(columns))
            }
            Tree::Top { input, top } if top.barrier.is_some() => self.lower(input, needed)?.filtered(),
            Tree::Top { input, top } if top.is_fence() => self.lower(input, needed),
            _ if let Some(alike) = Ordered::of(tree).and_then(Ordered::with_those_alike) => self.frames(alike, needed),
            Tree::Top { input, top } => self.top(input, top, &(needed | &top.kept)),
            Tree::Window { .. } => self.windows(tree, needed),
        }
    }

    /// The `columns` of `rows`, with the absolute values of their counts.
    fn without_signs(&mut self, rows: &Rows, columns: &[Column]) -> Result<Rows> {
        let all = rows.flow_of(columns)?;
        let owed = self.plan.derive(all.clone().negate(), columns.len(), Some(Reducer::Positive))?;
        let owed = Rows::stored(self.plan, owed)?.naming(columns.iter().zip(0..)).flow_of(columns)?;
        Ok(Rows::of(Flow::union(vec![all, owed.clone(), owed])?, columns))
    }

    /// The columns of a branch that are at the positions `kept`.
    fn branch(&mut self, branch: &Branch, kept: &[usize]) -> Result<Flow> {
        let columns: Vec<_> = kept.iter().map(|&index| branch.columns[index].clone()).collect();
        self.lower(&branch.tree, &columns.iter().cloned().collect())?.flow_of(&columns)
    }
}

fn constant(columns: &[Column], rows: &[Vec<ScalarValue>]) -> Result<Flow> {
    batch_of(columns, rows).map(Flow::constant)
}

fn unmaintainable(construct: impl std::fmt::Display) -> Error {
    Error::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{construct} is not supported in a materialized view"))
}
