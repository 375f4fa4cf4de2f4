//! Lets a costly view fall behind alone, within a bound on the history that it pins.
//!
//! A view is costly if it takes more CPU time to catch up than a tick allows it for the same input. Any other lags only because
//! the workers are short of time, and would never return while writers take all that there is. So it slows the writes.
//!
//! A view that lags needs its inputs' changes since its frontier. Rows that were only added cost nothing to keep, and it may
//! then lag by any time. Retractions can't be compacted away, so once they pass the bound the view is emptied like any that has
//! a fault, and is built again from its inputs' rows. Each round pins at most the bound, and two are pinned at a time.
//!
//! No view is emptied that is gaining on its inputs, that is in its first build, or that may slow the writes instead.

use std::collections::{BTreeMap, BTreeSet};

use repr::{ArrangementId, FELL_BEHIND_MARK, Time};

use super::Worker;
use super::image::freeable_bytes;
use crate::fault::Fault;
use crate::shards::{Arrangements, Shards, ViewState};

/// Every arrangement keeps some seconds of history anyway.
const MIN_ROUND_MS: u64 = 5_000;
/// However little is live, a round may pin this many times [`Tuning::min_unheld_bytes`](crate::Tuning), which makes 16 MiB.
const MIN_PINNED_FACTOR: usize = 32;

/// How far a view outside the tick has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lag {
    /// `None` while it is being built.
    pub frontier: Option<Time>,
    /// Whether writes are to be slowed if it can't keep up: it is not costly, its owner has asked for that, or it kept pace until a failure.
    pub may_slow_writes: bool,
}

#[derive(Default)]
pub(super) struct Backlogs {
    /// For each background round, by its view and its beginning: what had been added to all that the view reads when it was first seen.
    first_bytes: BTreeMap<(ArrangementId, Time), u64>,
    /// The views that this worker finds costly.
    pub costly_here: BTreeSet<ArrangementId>,
    /// Those that any worker did, as of the last tick.
    pub costly: BTreeSet<ArrangementId>,
}

impl Backlogs {
    /// Forgets the views that are back in the tick, paused or dropped.
    pub fn still_costly_here(&mut self, arrangements: &Arrangements) -> BTreeSet<ArrangementId> {
        self.costly_here.retain(|id| arrangements.get(*id).is_some_and(Shards::is_outside_the_tick));
        self.costly_here.clone()
    }
}

impl Worker {
    /// The arrangements that are outside the tick, and have neither failed nor been paused.
    pub fn lagging_views(&self) -> BTreeMap<ArrangementId, Lag> {
        let failures = self.arrangements.failures();
        let lag = |id, view: &Shards| Lag {
            frontier: view.complete_through(),
            may_slow_writes: self.may_slow_writes(id, view),
        };
        let lagging = self.arrangements.outside_the_tick().filter(|(id, _)| !failures.contains_key(id));
        lagging.map(|(id, view)| (id, lag(id, view))).collect()
    }

    /// One that reads a costly view has to wait for that, and so falls behind with it.
    fn may_slow_writes(&self, id: ArrangementId, view: &Shards) -> bool {
        let costly = &self.backlogs.costly;
        let is_ordinary = || costly.is_empty() || !self.plan.upstream(id).iter().any(|id| costly.contains(id));
        self.plan.may_slow_writes(id) || view.is_recovering() || is_ordinary()
    }

    /// Gives a fault to the first view whose round has pinned too much by the committed `time`.
    pub(super) fn bound_backlogs(&mut self, time: Time) {
        let known = std::mem::take(&mut self.backlogs.first_bytes);
        let Some(rounds) = &self.rounds else { return };
        let mut max_bytes = None;
        for (id, began, upper) in rounds.background.spans() {
            let is_judged = |view: &&Shards| {
                let is_first_build = view.complete_through().is_none() && view.failure.is_none();
                !is_first_build && view.fault.is_none() && !self.may_slow_writes(id, view)
            };
            let view = self.arrangements.get(id).filter(is_judged);
            let Some(ViewState::Background { since }) = view.map(|view| view.view_state) else { continue };
            let upstream = self.plan.upstream(id);
            let upstream = || upstream.iter().filter_map(|id| self.arrangements.get(*id));
            let appended_bytes = upstream().map(|shards| shards.appended_bytes).sum();
            let first_bytes = known.get(&(id, began)).copied().unwrap_or(appended_bytes);
            self.backlogs.first_bytes.insert((id, began), first_bytes);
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
