//! `WITH RECURSIVE`. The step is lowered as any query is, with the working rows' depth as one more column.

use dataflow::Recursive;
use repr::SqlType;

use super::rows::Rows;
use super::{Maintainer, unmaintainable};
use crate::logical_plan::{Branch, JoinKind, Recursion, Tree};
use crate::scalar::Column;
use crate::{Error, Result};

/// A view fails if it has a deeper row. A series of days can run for ten years, and a cycle shows after some thousands of exchanges.
const MAX_DEPTH: i32 = 4_000;

impl Maintainer<'_> {
    pub(super) fn recursion(&mut self, columns: &[Column], branches: &[Branch], recursion: &Recursion) -> Result<Rows> {
        let all = Vec::from_iter(0..columns.len());
        let anchor = self.branch(&branches[0], &all)?;
        let mut step = branches[1].clone();
        if recursion.identity.is_some() {
            step.tree = without_distinct(step.tree);
        }
        check_linear(&step.tree, recursion.number)?;
        let depth = self.scratch(&SqlType::Int32);
        step.tree.change_working_rows(recursion.number, &mut |_, columns| columns.push(depth.clone()));
        step.columns.push(depth);

        let working = self.plan.working_rows(&Vec::from_iter(columns.iter().map(|it| it.data_type.arrow())))?;
        self.working.push((recursion.number, working));
        let step = self.branch(&step, &[&all[..], &[columns.len()]].concat());
        self.working.pop();
        let (step, identity) = (step?, recursion.identity);
        let id = self.plan.recurse(Recursive { working, anchor, step, identity, max_depth: MAX_DEPTH })?;
        // What was arranged of the working rows has left the plan.
        for offers in [&mut self.made, &mut self.cheaper] {
            offers.retain(|offer| self.plan.arrangement(offer.source).is_some());
        }
        let rows = Rows::stored(self.plan, id)?.naming(columns.iter().zip(0..));
        Ok(Rows { unique: identity.is_some(), ..rows })
    }

    /// Whether `rows` are made from a recursion's working rows, so that no reducer may read them.
    pub(super) fn is_of_working_rows(&self, rows: &Rows) -> bool {
        let reads = |working| rows.base.inputs().into_iter().any(|input| self.plan.upstream(input).contains(working));
        self.working.iter().any(|(_, working)| reads(working))
    }

    pub(super) fn working_rows(&self, number: usize, columns: &[Column]) -> Result<Rows> {
        let working = self.working.iter().rfind(|it| it.0 == number).map(|it| it.1);
        Ok(Rows::of(self.plan.get(working.ok_or_else(|| Error::internal("a step has no working rows"))?)?, columns))
    }
}

/// `UNION` does what a step's own `DISTINCT` would.
fn without_distinct(step: Tree) -> Tree {
    match step {
        Tree::Reduce { input, keys, aggregates } if aggregates.is_empty() && !keys.is_empty() => input.map(keys),
        Tree::Map { input, computed } if computed.iter().all(|(_, value)| value.as_column().is_some()) => {
            without_distinct(*input).map(computed)
        }
        other => other,
    }
}

/// Refuses a step in which what comes of one working row depends on the others.
fn check_linear(tree: &Tree, number: usize) -> Result<()> {
    let inputs = tree.inputs();
    let mut reading = inputs.iter().enumerate().filter(|(_, input)| input.reads_working_rows(number));
    let Some((position, input)) = reading.next() else { return Ok(()) };
    let construct = match tree {
        Tree::Join(join) if reading.next().is_some() || position > 0 && join.kind != JoinKind::Inner => {
            "a subquery that uses the recursive rows other than in equalities"
        }
        Tree::Map { .. } | Tree::Filter { .. } | Tree::Unnest { .. } | Tree::Join(_) => {
            return check_linear(input, number);
        }
        Tree::Top { top, .. } if top.is_fence() && !top.drops_signs => return check_linear(input, number),
        Tree::Top { .. } | Tree::Window { .. } => "LIMIT, DISTINCT ON or a window function",
        Tree::Recursive { .. } => "another recursion over the recursive rows",
        _ => "DISTINCT, GROUP BY or a set operation",
    };
    Err(unmaintainable(format!("in the recursive term of WITH RECURSIVE, {construct}")))
}
