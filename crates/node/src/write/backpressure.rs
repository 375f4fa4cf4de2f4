//! Slows the writes to a table while a view of it can't keep up, so that the view's lag, and the history that it pins, are bounded.
//! That is only for a view that [may](Lag::may_slow_writes). Any other falls behind alone.
//!
//! A lagging view catches up in rounds, each over all that was written during the last. Writes to its tables are let in at
//!
//! ```text
//! the view's speed × the target lag ÷ its lag
//! ```
//!
//! so the rounds settle at a length of about 0.7 of the target. The speed is that of its last round, and counts only this node's
//! writes. Every node knows every view's frontier, so nodes need not talk. Nobody is slowed for a view that is being built, that
//! has failed, or that has been gaining on its tables ever since it fell behind, as after a build or a failure.
//!
//! All durations are differences of ticks' times.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dataflow::{Lag, Plan};
use repr::{ArrangementId, Time};

/// A view that misses a tick or two slows nobody.
const MIN_LAG_MS: u64 = 500;
/// Lag then peaks at 1.4 times this, which is about the history that every arrangement keeps anyway.
const MIN_TARGET_LAG_MS: u64 = 2_000;
/// So many updates may always go to a table at once, so that a person at a prompt does not wait behind a bulk load.
const RESERVE_UPDATES: f64 = 256.0;
/// A producer of small batches gets all of the reserve, on top of its rate. So it refills at this share of the view's speed,
/// within these limits, and at the higher one while the speed is unknown.
const RESERVE_SHARE: f64 = 0.125;
const MIN_RESERVE_UPDATES_PER_MS: f64 = 0.002;
const MAX_RESERVE_UPDATES_PER_MS: f64 = 0.032;
/// A table takes one write at least this often, so that no client mistakes being slowed for a failure.
const MAX_PAUSE_MS: u64 = 10_000;

#[derive(Default)]
pub struct Backpressure {
    /// The last commit that was observed, and its plan.
    observed: Option<(Time, Arc<Plan>)>,
    views: BTreeMap<ArrangementId, LaggingView>,
    tables: BTreeMap<ArrangementId, Table>,
}

struct LaggingView {
    tables: Vec<ArrangementId>,
    /// The last time that its readers could have had. `None` during its first build, when it is owed to nobody.
    stale_since: Option<Time>,
    /// `None` while it is being built.
    catch_up: Option<CatchUp>,
    may_slow_writes: bool,
}

struct CatchUp {
    frontier: Time,
    /// Writes up to this time don't count towards its backlog. Unlike the frontier, a failure does not set it back.
    reached: Time,
    round_began: Time,
    /// What it had `reached` before its last round, and how long that took.
    last_round: Option<(Time, u64)>,
    /// Its shortest round. Fewer writes might not make one any shorter.
    shortest_round_ms: Option<u64>,
    /// Whether each round so far has taken less time than it covers.
    is_gaining: bool,
}

#[derive(Default)]
struct Table {
    admitted_updates: u64,
    /// The recent ticks in which this node wrote to it, each with the count before it.
    admissions: VecDeque<(Time, u64)>,
    throttle: Option<Throttle>,
}

struct Throttle {
    /// A write goes in whole unless this is negative, so a large one leaves a debt.
    credit_updates: f64,
    reserve_updates: f64,
    /// When it was made, or last let in a write that the reserve did not cover.
    last_opened: Time,
}

/// At which a [`Throttle`] refills, in updates a millisecond.
#[derive(Clone, Copy)]
struct Rates {
    credit: f64,
    reserve: f64,
}

impl Rates {
    const UNLIMITED: Self = Self { credit: f64::INFINITY, reserve: f64::INFINITY };

    fn min(self, other: Self) -> Self {
        Self { credit: self.credit.min(other.credit), reserve: self.reserve.min(other.reserve) }
    }
}

impl Backpressure {
    /// Follows a commit. `lagging` has the arrangements that are outside the tick, and how far each has come.
    pub fn observe(&mut self, now: Time, plan: &Arc<Plan>, lagging: &BTreeMap<ArrangementId, Lag>) {
        let (previous, previous_plan) = self.observed.replace((now, plan.clone())).unwrap_or((now, plan.clone()));
        self.views.retain(|id, _| lagging.contains_key(id));
        for (&id, &Lag { frontier, may_slow_writes }) in lagging {
            let is_table = |id: &ArrangementId| plan.arrangement(*id).is_some_and(|it| it.inputs().is_empty());
            let view = self.views.entry(id).or_insert_with(|| LaggingView {
                tables: plan.upstream(id).into_iter().filter(is_table).collect(),
                stale_since: previous_plan.arrangement(id).map(|_| now),
                catch_up: None,
                may_slow_writes,
            });
            view.may_slow_writes = may_slow_writes;
            view.follow(previous, now, frontier);
        }

        // For each table of such a view, its lowest rates, and the time from which its admissions are needed.
        let mut limits = BTreeMap::<ArrangementId, (Rates, Time)>::new();
        for view in self.views.values().filter(|view| view.may_slow_writes) {
            let Some(catch_up) = &view.catch_up else { continue };
            for id in &view.tables {
                let (rates, needed_from) = limits.entry(*id).or_insert((Rates::UNLIMITED, now));
                *rates = rates.min(catch_up.rates(now, self.tables.entry(*id).or_default()));
                *needed_from = catch_up.last_round.map_or(catch_up.reached, |(from, _)| from).min(*needed_from);
            }
        }
        self.tables.retain(|id, table| {
            let (rates, needed_from) = limits.get(id).copied().unwrap_or((Rates::UNLIMITED, now));
            table.refill(rates, previous, now);
            while table.admissions.pop_front_if(|(time, _)| *time <= needed_from).is_some() {}
            table.throttle.is_some() || !table.admissions.is_empty()
        });
    }

    /// By how much the stalest view was behind the last commit.
    pub fn lag(&self) -> Duration {
        let oldest = self.views.values().filter_map(|view| view.stale_since).min();
        let lag_ms = oldest.zip(self.observed.as_ref()).map_or(0, |(oldest, (now, _))| elapsed_ms(oldest, *now));
        Duration::from_millis(lag_ms)
    }

    pub fn slows(&self, table: ArrangementId) -> bool {
        self.throttle(table).is_some()
    }

    /// Whether so many `updates` may go to `table` in the tick at `time`.
    pub fn allows(&self, table: ArrangementId, updates: usize, time: Time) -> bool {
        self.throttle(table).is_none_or(|throttle| {
            throttle.credit_updates >= 0.0
                || updates as f64 <= throttle.reserve_updates
                || elapsed_ms(throttle.last_opened, time) >= MAX_PAUSE_MS
        })
    }

    /// Counts `updates` that have gone to `table` in the tick at `time`.
    pub fn admit(&mut self, table: ArrangementId, updates: usize, time: Time) {
        let table = self.tables.entry(table).or_default();
        if table.admissions.back().is_none_or(|(last, _)| *last < time) {
            table.admissions.push_back((time, table.admitted_updates));
        }
        table.admitted_updates += updates as u64;
        let Some(throttle) = &mut table.throttle else { return };
        if updates as f64 <= throttle.reserve_updates {
            throttle.reserve_updates -= updates as f64;
        } else {
            throttle.credit_updates -= updates as f64;
            throttle.last_opened = time;
        }
    }

    fn throttle(&self, table: ArrangementId) -> Option<&Throttle> {
        self.tables.get(&table)?.throttle.as_ref()
    }
}

impl LaggingView {
    fn follow(&mut self, previous: Time, now: Time, frontier: Option<Time>) {
        let Some(frontier) = frontier else {
            self.catch_up = None;
            return;
        };
        self.stale_since = Some(self.stale_since.unwrap_or(now).max(frontier));
        let catch_up = self.catch_up.get_or_insert(CatchUp {
            frontier,
            reached: frontier.max(previous),
            round_began: now,
            last_round: None,
            shortest_round_ms: None,
            is_gaining: true,
        });
        let round_ms = elapsed_ms(catch_up.round_began, now).max(1);
        catch_up.is_gaining &= round_ms <= elapsed_ms(catch_up.frontier, catch_up.round_began);
        if frontier > std::mem::replace(&mut catch_up.frontier, frontier) {
            catch_up.shortest_round_ms = Some(catch_up.shortest_round_ms.unwrap_or(round_ms).min(round_ms));
            catch_up.last_round = Some((catch_up.reached, round_ms));
            catch_up.reached = catch_up.reached.max(frontier);
            catch_up.round_began = now;
        }
    }
}

impl CatchUp {
    /// Those at which it lets this node write to `table`.
    fn rates(&self, now: Time, table: &Table) -> Rates {
        let lag_ms = elapsed_ms(self.reached, now);
        if self.is_gaining || lag_ms < MIN_LAG_MS {
            return Rates::UNLIMITED;
        }
        let backlog = table.admitted_after(self.reached);
        let last_round = self.last_round.map(|(from, round_ms)| (table.admitted_after(from) - backlog, round_ms));
        let measured = last_round.filter(|(updates, _)| *updates > 0).map(|(updates, ms)| updates as f64 / ms as f64);
        // Failing that, it is known to be slower than its backlog came in.
        let speed = measured.unwrap_or(backlog as f64 / lag_ms as f64);
        let reserve = measured.map_or(f64::INFINITY, |speed| speed * RESERVE_SHARE);
        // Lag peaks at two rounds, and a target that can't be met would starve the writes.
        let target_ms = MIN_TARGET_LAG_MS.max(2 * self.shortest_round_ms.unwrap_or(0));
        Rates {
            credit: speed * target_ms as f64 / lag_ms as f64,
            reserve: reserve.clamp(MIN_RESERVE_UPDATES_PER_MS, MAX_RESERVE_UPDATES_PER_MS),
        }
    }
}

impl Table {
    fn admitted_after(&self, time: Time) -> u64 {
        let first = self.admissions.partition_point(|(at, _)| *at <= time);
        self.admissions.get(first).map_or(0, |(_, before)| self.admitted_updates - before)
    }

    fn refill(&mut self, rates: Rates, previous: Time, now: Time) {
        if rates.credit.is_infinite() {
            self.throttle = None;
            return;
        }
        let fresh = Throttle { credit_updates: 0.0, reserve_updates: RESERVE_UPDATES, last_opened: now };
        let throttle = self.throttle.get_or_insert(fresh);
        let tick_ms = elapsed_ms(previous, now) as f64;
        // Credit that a tick has left unused is not saved up.
        throttle.credit_updates = throttle.credit_updates.min(0.0) + rates.credit * tick_ms;
        throttle.reserve_updates = (throttle.reserve_updates + rates.reserve * tick_ms).min(RESERVE_UPDATES);
    }
}

fn elapsed_ms(from: Time, until: Time) -> u64 {
    until.0.saturating_sub(from.0)
}

#[cfg(test)]
mod tests;
