//! Bounds what all of a tick's views together may cost one worker, however many there are and however deep.
//!
//! Each job and reducer has the same allowance at first. It shrinks as the tick takes time, so that costly views leave
//! before cheap ones, and in the end it is nothing. Views that are trying to catch up share a smaller limit, since
//! they lose little by going on in the background. The time is the worker's own, whatever its steps spent it on.

use std::time::Duration;

/// Slow work counts as one row for each so long. A cheap flow takes a tenth of it, so only slow ones are judged by the
/// clock. A step is then at most 16 ms and one slice, and a view's base allowance in a tick is a quarter of a second.
pub(super) const TIME_PER_UPDATE: Duration = Duration::from_nanos(500);
/// The least period, which is what the default allowance lasts. Tests lower the allowance without meaning the time.
const MIN_PERIOD: Duration = Duration::from_millis(250);
/// The allowance is divided by this for each period that the tick has taken.
const SHRINKAGE: usize = 4;
/// After this long every view that has work left leaves. It does not grow with the input as a period does, since one
/// write can be of any size.
const MAX_TIME: Duration = Duration::from_secs(1);
/// A stage waits for every worker, which no CPU clock shows. This is about that wait among busy machines.
const STAGE_TIME: Duration = Duration::from_millis(2);

/// What one round's members may still cost.
pub(crate) struct Allowance {
    /// For each job and reducer, at first. `None` where there is no limit, as for tables and in the background.
    updates: Option<usize>,
    spent: Duration,
    /// How much of that was for members that are behind.
    spent_behind: Duration,
    /// Whether the step under way is for such a member.
    is_for_behind: bool,
    pub longest_step: Duration,
}

impl Allowance {
    pub const UNLIMITED: Allowance = Allowance {
        updates: None,
        spent: Duration::ZERO,
        spent_behind: Duration::ZERO,
        is_for_behind: false,
        longest_step: Duration::ZERO,
    };

    /// Sets the limit, or with `None` lifts it and stops the clock. What has been spent stays spent.
    pub fn limit(&mut self, updates: Option<usize>) {
        self.updates = updates;
    }

    pub(super) fn is_limited(&self) -> bool {
        self.updates.is_some()
    }

    /// What one job or reducer may cost in all, as a number of rows read. `None` if its member must leave.
    pub(super) fn updates(&self, is_behind: bool) -> Option<usize> {
        let Some(updates) = self.updates else { return Some(usize::MAX) };
        let period = TIME_PER_UPDATE.saturating_mul(updates.try_into().unwrap_or(u32::MAX)).max(MIN_PERIOD);
        let periods = self.spent.div_duration_f64(period) as u32;
        let is_over = self.spent >= MAX_TIME || is_behind && self.spent_behind > period;
        (!is_over).then(|| updates / SHRINKAGE.pow(periods))
    }

    /// Says which kind of member the step under way is for.
    pub(super) fn turn_to(&mut self, is_behind: bool) {
        self.is_for_behind = is_behind;
    }

    pub(super) fn charge_step(&mut self, time: Duration) {
        self.spent += time;
        self.longest_step = self.longest_step.max(time);
        if std::mem::take(&mut self.is_for_behind) {
            self.spent_behind += time;
        }
    }

    /// Counts the wait for a stage that the step under way starts.
    pub(super) fn charge_stage(&mut self, is_only_for_behind: bool) {
        self.turn_to(is_only_for_behind);
        self.charge_step(STAGE_TIME);
        self.turn_to(is_only_for_behind);
    }
}
