//! The rounds that build views, rebuild their missing key hashes and catch them up, outside the tick.
//!
//! Each view has a round of its own, so one that is slow holds up only those that read it. All workers schedule the
//! same rounds under the same numbers, and each starts one once it has finished those of the view's inputs.
//!
//! Only a few rounds compute at a time, but every round that has started receives. A round that computes therefore
//! waits for credit only from a worker that has yet to finish an input's round, and all computing for that is over.
//! So workers that favour different rounds can't deadlock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use repr::{ArrangementId, RoundId, Time};

use super::view_states::earned_time;
use crate::fault::Result;
use crate::linear::Clock;
use crate::round::{Links, Progress, Round};
use crate::shards::{Arrangements, ViewState};
use crate::tuning::Tuning;

/// Each round that computes holds a sorter and its unsent frames, some 10 MB. It takes this many slow views at once to
/// hold up another.
const MAX_COMPUTING_ROUNDS: usize = 4;
/// Only a single costly row makes a step this long. A tick waits for its peers several times, and would meet such a
/// step after each wait. So a round that has taken one computes again only when a whole tick has passed.
const SLOW_STEP: Duration = Duration::from_millis(200);
/// Such rounds resume at the same ticks on all workers, so that their steps overlap instead of adding up.
const RESUMING_TICKS: u64 = 3;
/// An ordinary step is shorter, and a tick can afford one after each of its waits.
const LONG_STEP: Duration = Duration::from_millis(20);
/// Once longer steps have taken this much of one tick, no round computes until it has ended.
const MAX_LONG_STEPS_TIME: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Background {
    /// Those that this worker has not finished, in the order of their numbers.
    tasks: Vec<Task>,
    /// How many have been scheduled in this generation.
    scheduled: u64,
    /// The generation's start.
    pub start: Time,
    /// The position of the task whose turn is next.
    turn: usize,
    /// How many ticks have ended in this generation.
    ticks: u64,
    /// The count of ticks from which slow rounds may compute again.
    slow_resume_at: u64,
    /// What long steps have taken of the tick that is open.
    long_steps_time: Duration,
    /// The busiest worker's input, summed over this generation's ticks up to each time at which a round may begin or end.
    input_updates: BTreeMap<Time, usize>,
}

struct Task {
    number: u64,
    /// The tick after which it was scheduled, or else the generation's start.
    began: Time,
    view: ArrangementId,
    round: Round,
    /// The numbers of those that must end on this worker before this one starts.
    awaited: Vec<u64>,
    /// Whether it has taken a [`SLOW_STEP`].
    is_slow: bool,
    /// What it has taken of this worker's time.
    cpu: Duration,
    /// What the input that it covers has earned it. `None` for a build, and for changes of an earlier generation.
    earned: Option<Duration>,
}

impl Background {
    pub fn rounds(&self) -> impl Iterator<Item = &Round> {
        self.tasks.iter().map(|task| &task.round)
    }

    /// The views whose rounds this worker has not finished.
    pub fn views(&self) -> BTreeSet<ArrangementId> {
        self.tasks.iter().map(|task| task.view).collect()
    }

    /// Each round's view, the tick after which it began, and the time to which it goes.
    pub fn spans(&self) -> impl Iterator<Item = (ArrangementId, Time, Time)> {
        self.tasks.iter().map(|task| (task.view, task.began, task.round.members.upper))
    }

    /// When each round began that is part of the way through its passes, and whether it is a build.
    pub fn unfinished(&self, arrangements: &Arrangements) -> impl Iterator<Item = (Time, bool)> {
        let backfills = |task: &Task| {
            arrangements.get(task.view).map(|view| &view.backfills).filter(|backfills| !backfills.is_empty())
        };
        self.tasks.iter().filter_map(move |task| Some((task.began, backfills(task)?.is_building())))
    }

    /// Whether a round that the generation began with is unfinished.
    pub fn is_rebuilding(&self) -> bool {
        self.tasks.first().is_some_and(|task| task.round.is_rebuild)
    }

    /// Schedules the rounds that a generation begins with.
    pub fn rebuild(&mut self, start: Time, tuning: Tuning, arrangements: &mut Arrangements) {
        self.start = start;
        self.input_updates.insert(start, 0);
        self.schedule(start, &BTreeSet::new(), tuning, arrangements);
        self.tasks.iter_mut().for_each(|task| task.round.is_rebuild = true);
    }

    /// Counts the input of the tick at `time`.
    pub fn begin_tick(&mut self, time: Time, input_updates: usize, arrangements: &Arrangements) {
        let (previous, sum) = self.input_updates.pop_last().unwrap_or_default();
        let frontiers = arrangements.outside_the_tick().filter_map(|(_, shards)| shards.frontier());
        let needed = BTreeSet::from_iter(frontiers.chain(self.tasks.iter().map(|task| task.round.members.upper)));
        self.input_updates.retain(|time, _| needed.contains(time));
        self.input_updates.extend([(previous, sum), (time, sum.saturating_add(input_updates))]);
    }

    /// Schedules a round to `now` for each waiting view whose inputs get there, unless some worker is still `busy` with
    /// its last. A view that has backfills first has those closed, as far as its other key hashes reach. Those
    /// that read it go as far too, if they are built: while failures keep setting it back, it may never get to `now`.
    pub fn schedule(
        &mut self,
        now: Time,
        busy: &BTreeSet<ArrangementId>,
        tuning: Tuning,
        arrangements: &mut Arrangements,
    ) {
        let mut scheduled = BTreeMap::<ArrangementId, (u64, Time)>::new();
        for view in arrangements.in_order(arrangements.outside_the_tick().map(|(id, _)| id)) {
            let shards = &arrangements[view];
            if shards.view_state != ViewState::Waiting || busy.contains(&view) {
                continue;
            }
            let inputs = &shards.program.inputs;
            let goal = |input: &ArrangementId| match arrangements[*input].view_state {
                ViewState::Live => Some(now),
                _ => scheduled.get(input).map(|(_, upper)| *upper),
            };
            let upper = match (shards.frontier(), inputs.iter().map(goal).fold(Some(now), Option::min)) {
                (Some(frontier), _) if !shards.backfills.is_empty() => frontier,
                (_, Some(goal)) if goal == now => now,
                (Some(frontier), Some(goal)) if goal > frontier => goal,
                _ => continue,
            };
            let awaited = inputs.iter().filter_map(|input| scheduled.get(input)).map(|(round, _)| *round).collect();
            let since = shards.needs_history_from().unwrap_or(upper);
            let is_catching_up = shards.complete_through() == Some(since) && since < upper;
            let sums = self.input_updates.get(&since).zip(self.input_updates.get(&upper)).filter(|_| is_catching_up);
            let earned =
                sums.map(|(before, after)| earned_time(after.saturating_sub(*before), tuning.allowance_updates));
            let number = self.scheduled;
            self.scheduled += 1;
            scheduled.insert(view, (number, upper));
            arrangements[view].view_state = ViewState::Background { since };
            let mut round = Round::new(RoundId::Background { number, pass: 0 }, upper, tuning);
            round.members.add(view, arrangements);
            self.tasks.push(Task {
                number,
                began: now,
                view,
                round,
                awaited,
                is_slow: false,
                cpu: Duration::ZERO,
                earned,
            });
        }
    }

    /// Counts a tick whose rounds have been scheduled. If it had a slow step, they are taken to have caused it.
    pub fn end_tick(&mut self, time: Time, longest_step: Duration) {
        if longest_step > SLOW_STEP {
            self.tasks.iter_mut().for_each(|task| task.is_slow |= task.round.members.upper == time);
            self.hold_back_slow_rounds();
        }
        self.ticks += 1;
        self.long_steps_time = Duration::ZERO;
    }

    fn hold_back_slow_rounds(&mut self) {
        self.slow_resume_at = (self.ticks + 2).next_multiple_of(RESUMING_TICKS);
    }

    /// Does a step of the next round that can move, if there is one, and gives its view. A view is `costly` from when a round
    /// has taken more than it has earned, until one ends that has not.
    pub fn step(
        &mut self,
        clock: Clock,
        is_tick_open: bool,
        costly: &mut BTreeSet<ArrangementId>,
        arrangements: &mut Arrangements,
        links: &mut Links,
    ) -> Result<Option<ArrangementId>> {
        let mut with_jobs = (0..self.tasks.len()).filter(|&position| self.tasks[position].round.has_jobs());
        let first_held_back = with_jobs.nth(MAX_COMPUTING_ROUNDS).unwrap_or(usize::MAX);
        let has_time = !is_tick_open || self.long_steps_time < MAX_LONG_STEPS_TIME;
        let turn = self.turn.min(self.tasks.len());
        for position in (turn..self.tasks.len()).chain(0..turn) {
            let Task { view, ref mut round, ref awaited, ref mut is_slow, ref mut cpu, earned, .. } =
                self.tasks[position];
            if !awaited.is_empty() {
                continue;
            }
            let may_compute =
                has_time && position < first_held_back && (!*is_slow || self.slow_resume_at <= self.ticks);
            let (computes, began) = (may_compute && round.has_jobs(), clock());
            let progress = round.step(may_compute, arrangements, links)?;
            let took = clock().saturating_sub(began);
            // Waiting for other workers is no fault of the view's.
            if !matches!(progress, Progress::Blocked) {
                *cpu += took;
            }
            if earned.is_some_and(|earned| *cpu > earned) {
                costly.insert(view);
            } else if earned.is_some() && matches!(progress, Progress::Done(_)) {
                costly.remove(&view);
            }
            if computes && is_tick_open && took > LONG_STEP {
                self.long_steps_time += took;
            }
            if computes && took > SLOW_STEP {
                *is_slow = true;
                self.hold_back_slow_rounds();
            }
            match progress {
                Progress::Blocked => continue,
                Progress::Moved => self.turn = position + 1,
                Progress::Done(_) => self.finish(position, arrangements),
            }
            return Ok(Some(view));
        }
        Ok(None)
    }

    fn finish(&mut self, position: usize, arrangements: &Arrangements) {
        let finished = self.tasks.remove(position).number;
        self.turn = position;
        for task in self.tasks.iter_mut().filter(|task| task.awaited.contains(&finished)) {
            task.awaited.retain(|round| *round != finished);
            if task.awaited.is_empty() {
                task.round.members.follow_inputs(arrangements);
            }
        }
    }
}
