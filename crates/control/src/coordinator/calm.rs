//! Has joins and moves wait for a moment at which they do no harm.
//!
//! A new generation discards the open ticks, and whatever views and checkpoints have done that is not yet saved. So one that
//! no failure forces waits until the last few ticks were on time, views are current, and no checkpoint is under way.
//! Each wait has a bound, so a cluster that is never calm still grows and drains. One that is idle is calm at once.

use std::time::Duration;

use super::run::Run;
use crate::Checkpoints;
use crate::clock::{BEAT, OVERDUE_TICK, PERIOD, UNFINISHED, WINDOW, beats};

/// Views that take longer to catch up are short of cores, which a join or a move may bring.
const MAX_WAIT: Duration = beats(150);
/// Beyond so many members a new generation takes long whatever it is for, and a second among a thousand.
const MANY_MEMBERS: usize = 64;
/// So one lasts this long for each further member, and those that arrive meanwhile join together.
const LIFE_A_MEMBER: Duration = BEAT.saturating_mul(3).checked_div(5).unwrap();

#[derive(Default)]
pub(super) struct Calm {
    /// For how long changes have been put off. Failures don't start that again, or a storm of them would starve all moves.
    waited: Duration,
    last_look: Duration,
    checkpoint_saved_at: Option<Duration>,
}

impl Calm {
    pub fn checkpoint_saved(&mut self, now: Duration) {
        self.checkpoint_saved_at = Some(now);
    }

    /// Counts the time since the last call if a change `is_put_off`. Without one that `is_pending`, the count starts afresh.
    pub fn count(&mut self, now: Duration, is_pending: bool, is_put_off: bool) {
        let elapsed = now - std::mem::replace(&mut self.last_look, now);
        self.waited = if is_pending { self.waited + elapsed * is_put_off.into() } else { Duration::ZERO };
    }

    /// Why a join or a move should wait, as a clause.
    pub fn objection(&self, now: Duration, run: &Run, checkpoints: Checkpoints) -> Option<&'static str> {
        // One that follows the last without a gap has done next to nothing yet.
        let has_just_begun = self.checkpoint_saved_at.is_some_and(|at| now < at + PERIOD);
        if is_young(now, run) {
            Some("the last generation has only just begun")
        } else if self.waited < UNFINISHED && run.was_late_within(now, WINDOW) {
            // By then any node that is to blame has gone. What is left is load, perhaps that of the heirs whom the change relieves.
            Some("ticks are late")
        } else if self.waited < MAX_WAIT && run.are_views_behind() {
            Some("views are catching up")
        } else {
            // A checkpoint ends, where overload may not, so it is worth a longer wait.
            let is_under_way = self.waited < 2 * MAX_WAIT && checkpoints.is_under_way() && !has_just_begun;
            is_under_way.then_some("a checkpoint is under way")
        }
    }
}

#[cfg(test)]
impl super::Coordinator {
    /// For the simulation to plant mistakes with.
    pub fn pretend_to_have_waited(&mut self, waited: Duration) {
        self.calm.waited = waited;
    }
}

/// Whether even a repair should wait. It does so only for the backlog of the last failure, which it would lengthen.
pub(super) fn is_young(now: Duration, run: &Run) -> bool {
    let life = LIFE_A_MEMBER * run.topology().members.len().saturating_sub(MANY_MEMBERS) as u32;
    run.age(now) < life || (run.age(now) < 2 * OVERDUE_TICK && run.was_late_within(now, WINDOW))
}
