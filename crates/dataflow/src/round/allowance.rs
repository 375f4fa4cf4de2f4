//! Bounds what all of a tick's views together may cost one worker, however many there are and however deep.
//!
//! Each job and reducer has the same allowance at first. It shrinks as the tick takes time, so that costly views leave
//! before cheap ones, and in the end it is nothing. Views that are trying to catch up share a smaller limit, since
//! they lose little by going on in the background. The time is the worker's own, whatever its steps spent it on.
//!
//! Views that return from a change of owners have an account of their own, which is as long as the tick's. So their work
//! is seldom thrown away, and it never pushes another view out.

use std::collections::BTreeMap;
use std::time::Duration;

use repr::ArrangementId;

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
/// They also leave once their steps have lasted this long, on a machine that has no core to spare. Otherwise ticks would seem to
/// stand still there, and writes would be refused.
const MAX_ELAPSED: Duration = Duration::from_secs(2);
/// A stage waits for every worker, which no CPU clock shows. This is about that wait among busy machines.
const STAGE_TIME: Duration = Duration::from_millis(2);

/// A recovering view has several ticks' changes to go through, so it starts with this many times the allowance.
const RECOVERY_FACTOR: usize = 16;

/// The time that counts as so many rows.
fn time_for(updates: usize) -> Duration {
    TIME_PER_UPDATE.saturating_mul(updates.try_into().unwrap_or(u32::MAX))
}

/// The time that so many rows are worth, given that `base_allowance` lasts a period. Where tests lower that, a row stands for many.
pub(crate) fn time_worth(updates: usize, base_allowance: usize) -> Duration {
    let base_time = time_for(base_allowance.max(1));
    time_for(updates).mul_f64(MIN_PERIOD.div_duration_f64(base_time).max(1.0))
}

/// What a member's time is charged to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    /// It follows its inputs through one tick.
    #[default]
    Live,
    /// It kept pace until shards changed owners.
    Recovering,
    /// It is new, or has overrun a tick.
    Lagging,
}

/// What one round's members may still cost.
pub(crate) struct Allowance {
    /// For each job and reducer, at first. `None` where there is no limit, as for tables and in the background.
    updates: Option<usize>,
    /// The part of that which is for the tick's input.
    pub earned_updates: usize,
    spent_by_member: BTreeMap<ArrangementId, Duration>,
    /// That of the step under way, if it is for one.
    member: Option<ArrangementId>,
    /// On all but recovering members.
    spent: Duration,
    /// How much of that was for lagging ones.
    spent_lagging: Duration,
    spent_recovering: Duration,
    /// That of the step under way.
    account: Account,
    pub longest_step: Duration,
    /// In all its steps, by the wall clock.
    pub elapsed: Duration,
}

impl Allowance {
    pub const UNLIMITED: Allowance = Allowance {
        updates: None,
        earned_updates: 0,
        spent_by_member: BTreeMap::new(),
        member: None,
        spent: Duration::ZERO,
        spent_lagging: Duration::ZERO,
        spent_recovering: Duration::ZERO,
        account: Account::Live,
        longest_step: Duration::ZERO,
        elapsed: Duration::ZERO,
    };

    /// Sets the limit, or with `None` lifts it and stops the clock. What has been spent stays spent.
    pub fn limit(&mut self, updates: Option<usize>) {
        self.updates = updates;
    }

    pub(super) fn is_limited(&self) -> bool {
        self.updates.is_some()
    }

    /// What one job or reducer may cost in all, as a number of rows read. `None` if its member must leave.
    pub(super) fn updates(&self, account: Account) -> Option<usize> {
        let Some(updates) = self.updates else { return Some(usize::MAX) };
        let period = time_for(updates).max(MIN_PERIOD);
        let (updates, spent) = match account {
            Account::Recovering => (updates.saturating_mul(RECOVERY_FACTOR), self.spent_recovering),
            Account::Live | Account::Lagging => (updates, self.spent),
        };
        let periods = spent.div_duration_f64(period) as u32;
        let is_over = spent >= MAX_TIME
            || self.elapsed >= MAX_ELAPSED
            || account == Account::Lagging && self.spent_lagging > period;
        (!is_over).then(|| updates / SHRINKAGE.pow(periods))
    }

    /// Says which kind of member the step under way is for.
    pub(super) fn turn_to(&mut self, account: Account) {
        self.account = account;
    }

    /// The same, for a step of the member `id` alone.
    pub(super) fn turn_to_member(&mut self, id: ArrangementId, account: Account) {
        self.member = Some(id).filter(|_| self.is_limited() && account != Account::Recovering);
        self.turn_to(account);
    }

    /// What each member has taken beyond the time that the tick's input has earned it.
    pub fn excess(&self) -> impl Iterator<Item = (ArrangementId, Duration)> {
        let earned = time_for(self.earned_updates);
        self.spent_by_member.iter().filter_map(move |(id, spent)| Some((*id, spent.checked_sub(earned)?)))
    }

    pub(super) fn charge_step(&mut self, time: Duration) {
        if let Some(id) = self.member.take() {
            *self.spent_by_member.entry(id).or_default() += time;
        }
        self.longest_step = self.longest_step.max(time);
        match std::mem::take(&mut self.account) {
            Account::Live => self.spent += time,
            Account::Recovering => self.spent_recovering += time,
            Account::Lagging => {
                self.spent += time;
                self.spent_lagging += time;
            }
        }
    }

    /// Counts the wait for a stage that the step under way starts.
    pub(super) fn charge_stage(&mut self, account: Account) {
        self.turn_to(account);
        self.charge_step(STAGE_TIME);
        self.turn_to(account);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UPDATES: usize = 500_000;

    fn after_spending(account: Account, time: Duration) -> Allowance {
        let mut allowance = Allowance::UNLIMITED;
        allowance.limit(Some(UPDATES));
        allowance.turn_to(account);
        allowance.charge_step(time);
        allowance
    }

    #[test]
    fn a_recovering_view_goes_on_where_a_lagging_one_would_leave() {
        let left = |account| after_spending(account, 2 * MIN_PERIOD).updates(account);
        assert_eq!((left(Account::Recovering), left(Account::Lagging)), (Some(UPDATES), None));
    }

    #[test]
    fn a_recovery_that_overruns_takes_nothing_from_the_views_in_the_tick() {
        let allowance = after_spending(Account::Recovering, MAX_TIME);
        assert_eq!((allowance.updates(Account::Recovering), allowance.updates(Account::Live)), (None, Some(UPDATES)));
    }
}
