//! The first rows of input that is never retracted. A row that has been passed can't come back, so it need not be kept.

use repr::ArrangementId;

use super::{Plan, PlanError, Reducer, Top};
use crate::flow::{Flow, Operator};

/// Rows without a key are first ranked in so many buckets, or one worker would get them all.
const BUCKETS: u32 = 64;

impl Plan {
    /// Says whether no row is ever retracted from a table. That must not change once anything reads it.
    pub fn set_only_grows(&mut self, table: ArrangementId, only_grows: bool) {
        _ = if only_grows { self.growing.insert(table) } else { self.growing.remove(&table) };
    }

    /// Whether `flow` is made row by row from such tables, and so loses no row either.
    pub fn only_grows(&self, flow: &Flow) -> bool {
        let is_growing = |leaf: &&Operator| matches!(leaf, Operator::Get(id) if self.growing.contains(id));
        !flow.subtracts() && flow.leaves().iter().all(is_growing)
    }

    /// [`Plan::top`] of a flow that [only grows](Self::only_grows), and with a last `rank`.
    pub(super) fn winners(&mut self, flow: Flow, key_columns: usize, top: Top, rank: u64) -> Result<Flow, PlanError> {
        let first = Top { offset: 0, limit: Some(rank), with_rank: false, ..top.clone() };
        let (is_all, reducer) = (first == top, Some(Reducer::Winners(first)));
        if key_columns > 0 {
            let kept = self.derive(flow, key_columns, reducer)?;
            return if is_all { self.get(kept) } else { self.top(self.get(kept)?, key_columns, top) };
        }
        let width = flow.columns().fields().len();
        let bucketed = flow.bucket((0..width).collect(), BUCKETS)?.project([width].into_iter().chain(0..width))?;
        let kept = self.derive(bucketed, 1, reducer)?;
        self.top(self.get(kept)?.project(1..=width)?, 0, top)
    }
}
