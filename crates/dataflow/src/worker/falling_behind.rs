//! Lets a view that can't keep up fall behind alone, within a bound on the history that it pins.
//!
//! A view that lags needs its inputs' changes since its frontier. Rows that were only added cost nothing to keep, and it may
//! then lag by any time. Retractions can't be compacted away, so once they pass the bound the view is emptied like any that has
//! a fault, and is built again from its inputs' rows. Each round pins at most the bound, and two are pinned at a time.
//!
//! No view is emptied that is gaining on its inputs, that is in its first build, or that may slow the writes instead.

use std::collections::BTreeMap;

use repr::{ArrangementId, FELL_BEHIND_MARK, Time};

use super::Worker;
use super::image::freeable_bytes;
use crate::fault::Fault;
use crate::shards::{Shards, ViewState};

/// Every arrangement keeps some seconds of history anyway.
const MIN_ROUND_MS: u64 = 5_000;
/// However little is live, a round may pin this many times [`Tuning::min_unheld_bytes`](crate::Tuning), which makes 16 MiB.
const MIN_PINNED_FACTOR: usize = 32;

/// How far a view outside the tick has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lag {
    /// `None` while it is being built.
    pub frontier: Option<Time>,
    /// Whether writes are to be slowed if it can't keep up: its owner has asked for that, or it kept pace until a failure.
    pub may_slow_writes: bool,
}

/// For each background round, by its view and its beginning: what had been added to all that the view reads when it was first seen.
#[derive(Default)]
pub(super) struct Backlogs(BTreeMap<(ArrangementId, Time), u64>);

impl Worker {
    /// The arrangements that are outside the tick, and have neither failed nor been paused.
    pub fn lagging_views(&self) -> BTreeMap<ArrangementId, Lag> {
        let failures = self.arrangements.failures();
        let lag = |id, view: &Shards| Lag {
            frontier: view.complete_through(),
            may_slow_writes: self.plan.may_slow_writes(id) || view.is_recovering(),
        };
        let lagging = self.arrangements.outside_the_tick().filter(|(id, _)| !failures.contains_key(id));
        lagging.map(|(id, view)| (id, lag(id, view))).collect()
    }

    /// Gives a fault to the first view whose round has pinned too much by the committed `time`.
    pub(super) fn bound_backlogs(&mut self, time: Time) {
        let known = std::mem::take(&mut self.backlogs.0);
        let Some(rounds) = &self.rounds else { return };
        let mut max_bytes = None;
        for (id, began, upper) in rounds.background.spans() {
            let is_judged = |view: &&Shards| {
                let is_first_build = view.complete_through().is_none() && view.failure.is_none();
                !is_first_build && !view.is_recovering() && view.fault.is_none() && !self.plan.may_slow_writes(id)
            };
            let view = self.arrangements.get(id).filter(is_judged);
            let Some(ViewState::Background { since }) = view.map(|view| view.view_state) else { continue };
            let upstream = self.plan.upstream(id);
            let upstream = || upstream.iter().filter_map(|id| self.arrangements.get(*id));
            let appended_bytes = upstream().map(|shards| shards.appended_bytes).sum();
            let first_bytes = known.get(&(id, began)).copied().unwrap_or(appended_bytes);
            self.backlogs.0.insert((id, began), first_bytes);
            let lasted_ms = time.0.saturating_sub(began.0);
            if lasted_ms <= MIN_ROUND_MS.max(upper.0.saturating_sub(since.0)) {
                continue;
            }
            // Merged batches have older updates too, and would count in full.
            let freeable = upstream().flat_map(Shards::spines).map(|(_, spine)| freeable_bytes(spine, began)).sum();
            let pinned_bytes = usize::min(freeable, appended_bytes.saturating_sub(first_bytes) as usize);
            if pinned_bytes > *max_bytes.get_or_insert_with(|| self.max_pinned_bytes()) {
                let (seconds, taken) = (time.0.saturating_sub(since.0) / 1_000, pinned_bytes.div_ceil(1 << 20));
                let why =
                    format!("{id} was {seconds} s behind, and kept {taken} MiB of one worker from being compacted");
                self.arrangements[id].fault = Some(Fault(format!("{FELL_BEHIND_MARK}{why}")));
                return;
            }
        }
    }

    fn max_pinned_bytes(&self) -> usize {
        let live_bytes: usize = self.arrangements.iter().map(|(_, shards)| shards.stats().live_bytes).sum();
        let min_bytes = MIN_PINNED_FACTOR * self.tuning.min_unheld_bytes as usize;
        (live_bytes / 100 * self.tuning.held_history_percent).max(min_bytes)
    }
}
