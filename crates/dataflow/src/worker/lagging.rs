//! What checkpoints do for views that are behind: when one is due for their sake, and the history that it then needs.
//!
//! A view that lags, or is being built, is saved as far as it has come. A new owner can go on from there only if every
//! worker still has the inputs' history from that time, though the view itself may long have caught up.

use std::collections::BTreeMap;

use repr::{ArrangementId, Time};

use super::{Rounds, Worker};
use crate::round::SavedTimes;
use crate::shards::Arrangements;

/// A build is saved each time it has run for this fraction longer. So failures at any interval leave most of its work
/// saved, and a long build causes few checkpoints. Catching up is common, so for that the generation's age counts.
const UNSAVED_WORK_DIVISOR: u64 = 4;
/// The limits on that: about what a checkpoint takes, and the longest that any change stays unsaved.
const MIN_UNSAVED_WORK_MS: u64 = 1_000;
const MAX_UNSAVED_WORK_MS: u64 = 30_000;
/// A view that is behind at every checkpoint calls for one no more often than this.
const MIN_OUTDATED_HOLD_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct LaggingHolds(pub SavedTimes);

impl LaggingHolds {
    /// Forgets the checkpoints before `oldest`.
    pub fn forget(&mut self, oldest: Time) {
        self.0.retain(|(checkpoint, _), _| *checkpoint >= oldest);
    }

    /// Notes which views are behind the checkpoint that is being taken.
    pub fn follow(&mut self, target: Option<Time>, arrangements: &Arrangements) {
        let Some(target) = target else { return };
        for (id, shards) in arrangements.active() {
            if let Some(time) = shards.needs_history_from().filter(|&time| time < target) {
                self.add(target, id, time);
            }
        }
    }

    pub fn add(&mut self, checkpoint: Time, view: ArrangementId, time: Time) {
        self.0.entry((checkpoint, view)).and_modify(|known| *known = time.min(*known)).or_insert(time);
    }

    /// The time from which each view needs history, for the checkpoints from `first` on.
    pub fn times(&self, first: Time) -> BTreeMap<ArrangementId, Time> {
        let mut times = BTreeMap::<ArrangementId, Time>::new();
        for (&(_, view), &time) in self.0.iter().filter(|((checkpoint, _), _)| *checkpoint >= first) {
            times.entry(view).and_modify(|known| *known = time.min(*known)).or_insert(time);
        }
        times
    }

    /// Whether another checkpoint would let some of the history go.
    fn is_outdated(&self, arrangements: &Arrangements) -> bool {
        let has_moved_on =
            |view, time| arrangements.get(view).is_some_and(|view| view.needs_history_from() != Some(time));
        self.0.iter().any(|(&(_, view), &time)| has_moved_on(view, time))
    }
}

impl Worker {
    /// Whether a checkpoint would save much of a background round, or let go of the history that the last one needs.
    pub fn wants_checkpoint(&self) -> bool {
        let elapsed_ms = |time: Time| self.time.0.saturating_sub(time.0);
        let unsaved_ms = elapsed_ms(self.hold.told);
        let Some(Rounds { background, .. }) = &self.rounds else { return false };
        let is_due = |(began, is_build)| {
            let age_ms = elapsed_ms(if is_build { began } else { background.start });
            let max_ms = (age_ms / UNSAVED_WORK_DIVISOR).clamp(MIN_UNSAVED_WORK_MS, MAX_UNSAVED_WORK_MS);
            // Checkpoints that followed one another with no pause would leave the round a third of its speed.
            let spacing_ms = (2 * self.hold.took_ms).min(MAX_UNSAVED_WORK_MS);
            unsaved_ms.min(elapsed_ms(began)) >= max_ms.max(spacing_ms)
        };
        background.unfinished(&self.arrangements).any(is_due)
            || unsaved_ms >= MIN_OUTDATED_HOLD_MS && self.lagging.is_outdated(&self.arrangements)
    }

    /// Whether the generation's views lack only their latest changes, so that checkpoints and repair would do well to wait.
    pub fn is_taking_over(&self) -> bool {
        let is_building = self.arrangements.active().any(|(_, shards)| shards.backfills.is_building());
        let is_rebuilding = self.rounds.as_ref().is_some_and(|rounds| rounds.background.is_rebuilding());
        !is_building && (is_rebuilding || self.is_recovering())
    }

    /// Whether a change of owners has taken some view out of the tick, and it has yet to return.
    pub fn is_recovering(&self) -> bool {
        self.arrangements.active().any(|(_, shards)| shards.is_recovering())
    }
}
