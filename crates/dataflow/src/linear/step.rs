//! Runs the step of a recursion.
//!
//! Each of its joins has an **inner** side, which is made from the recursion's own rows, and an **outer** side, which is complete
//! before the recursion begins. Over a span it changes by inner(before) ⋈ Δouter + Δinner ⋈ outer(after). The first term is
//! computed once, and the second whenever the inner side changes. So no inner side is read within the span that writes it.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::ArrangementId;
use trace::{Batch, Snapshot};

use super::join::Join;
use super::portion::Portion;
use super::source::{Context, Portions, Source};
use super::{Branch, Outcome};
use crate::fault::{Fault, Result};
use crate::part::Part;
use crate::plan::Recursion;

/// In a [`RecursiveStep`]'s changes, the working rows.
pub(crate) const WORKING: Part = Part::ROWS;
/// The number of the first inner side's spine.
const FIRST_INNER: u8 = Part::STATE.0 + 1;

/// A recursion's step, compiled.
pub(crate) struct RecursiveStep {
    pub recursion: Arc<Recursion>,
    /// Each with the spine that it is for, which is `ROWS` for candidates.
    branches: Vec<(Part, Arc<Branch>)>,
    inner: BTreeMap<ArrangementId, Part>,
    /// How many exchanges take a working row to the last of its candidates.
    pub exchanges: usize,
}

impl RecursiveStep {
    pub fn compile(recursion: &Arc<Recursion>) -> Result<RecursiveStep> {
        let working = recursion.definition.working;
        let mut step = RecursiveStep {
            recursion: recursion.clone(),
            branches: Vec::new(),
            inner: [(working, WORKING)].into(),
            exchanges: 0,
        };
        let mut exchanges = BTreeMap::from([(working, 0)]);
        let inner = recursion.inner.iter().zip(FIRST_INNER..).map(|((id, _, flow), part)| (*id, flow, Part(part)));
        for (id, flow, part) in inner.chain([(working, &recursion.definition.step, Part::ROWS)]) {
            step.branches.extend(Branch::all_of(flow)?.into_iter().map(|branch| (part, Arc::new(branch))));
            step.exchanges = 1 + flow.inputs().iter().filter_map(|input| exchanges.get(input)).max().unwrap_or(&0);
            exchanges.insert(id, step.exchanges);
            step.inner.insert(id, part);
        }
        Ok(step)
    }

    /// What follows from `changes` to the working rows and the inner sides, or without any, from the outer sides' changes.
    pub fn run(
        &self,
        changes: Option<&BTreeMap<Part, Batch>>,
        context: &Context,
    ) -> Result<impl Iterator<Item = Result<(Part, Outcome)>> + Send + use<>> {
        let mut all = Vec::new();
        for &(part, ref branch) in &self.branches {
            if let Some(portions) = self.read(branch, changes, context)? {
                all.push(branch.clone().run_on(portions, context.clock).map(move |outcome| Ok((part, outcome?))));
            }
        }
        Ok(all.into_iter().flatten())
    }

    fn read(
        &self,
        branch: &Branch,
        changes: Option<&BTreeMap<Part, Batch>>,
        context: &Context,
    ) -> Result<Option<Portions>> {
        let (span, needed) = (context.span, branch.needed.clone());
        let changed = |inner| changes?.get(&self.inner[&inner]).filter(|batch| !batch.is_empty());
        let (left, right, filters) = match &branch.source {
            Source::Join(left, right, filters) => (*left, *right, filters),
            Source::Get(inner) => {
                let columns = Vec::from_iter((0..needed.len()).filter(|&column| needed[column]));
                let rows = changed(*inner).map(|batch| batch.read(span.history().project_net(columns)));
                let portion = move |updates: trace::Result<_>| Ok(Portion::sparse(updates?, &needed));
                return Ok(rows.map(|rows| Box::new(rows.map(portion)) as Portions));
            }
            Source::Due(_) | Source::Top(..) | Source::Constant(_) => unreachable!("the plan has checked the step"),
        };
        let is_inner_left = self.inner.contains_key(&left);
        let (inner, outer) = if is_inner_left { (left, right) } else { (right, left) };
        let outer = self.recursion.outer[&outer];
        let outer = context.arrangements.get(outer).ok_or_else(|| Fault(format!("{outer} was dropped")))?;
        let join = Join { needed: &needed, filters, clock: context.clock, sharing: None };
        Ok(match changes {
            None => span.before().map(|before| {
                let inner = context.own.probed(self.inner[&inner]);
                join.term(&outer.snapshot(Part::ROWS), inner, !is_inner_left, span.changes(), before)
            }),
            Some(_) => changed(inner).map(|batch| {
                let inner = Snapshot::of(batch.schema(), [batch.clone()]);
                join.term(&inner, outer.probed(Part::ROWS), is_inner_left, span.history(), span.history())
            }),
        })
    }
}
