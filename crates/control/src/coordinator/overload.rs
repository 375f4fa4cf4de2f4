//! Says whether the cluster has long been behind, in a way that shedding does not mend.
//!
//! Going on without a machine takes a second while the others have time to spare. Once they have none, its heirs read a long
//! log, and fill copies, beside input that they could hardly take before. That stalls more disks, so one mistake leads to the
//! next. An overloaded cluster therefore puts up with a slow node for as long as writes can wait (journal 1160).

use std::time::Duration;

use super::relief::moved;
use crate::clock::UNFINISHED;

#[derive(Default)]
pub(super) struct Overload {
    /// By how much ticks have lately missed the beat for longer than they have kept it. It outlasts generations.
    behind_for: Duration,
    last_look: Duration,
}

impl Overload {
    /// `keeps_beat` is `None` until a generation has committed.
    pub fn observe(&mut self, now: Duration, keeps_beat: Option<bool>) {
        let elapsed = now - std::mem::replace(&mut self.last_look, now);
        if let Some(keeps_beat) = keeps_beat {
            self.behind_for = moved(self.behind_for, elapsed, !keeps_beat, 2 * UNFINISHED);
        }
    }

    /// Any node that was to blame has gone by then, unless it is needed or only lacks cores.
    pub fn is_present(&self) -> bool {
        self.behind_for >= UNFINISHED
    }
}

#[cfg(test)]
impl super::Coordinator {
    /// For the simulation to plant a mistake with.
    pub fn forget_overload(&mut self) {
        self.overload.behind_for = Duration::ZERO;
    }
}
