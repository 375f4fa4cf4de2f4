//! One worker: its shards of every arrangement, and the rounds that advance them.
//!
//! Once all workers say that a tick is done, each view that does not lag equals its definition
//! over the tables, at every time from its `since` to that tick. Entering a generation restores that
//! for the last committed time, whatever was under way. A view that has lost key hashes lags until they are rebuilt.
//!
//! Updates, frontiers and hot keys can be taken back to that time, but history that has been given up can't. So no `since` ever
//! passes the last committed time.

mod background;
mod derive;
mod evenness;
mod falling_behind;
mod image;
mod lagging;
mod reading;
mod recovery;
mod reopening;
mod restore;
mod reviews;
mod shedding;
mod stats;
mod tail;
mod tiers;
mod time_share;
mod view_states;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use repr::{ArrangementId, Exchange, HashRanges, RoundId, Time, WorkerId};
use trace::{Batch, CompactionMode};

use crate::conditional::{ConditionalWrites, Editor, Outcomes};
use crate::fault::{Fault, Result};
use crate::fingerprint;
use crate::input::Input;
use crate::memory::StepMemory;
use crate::plan::Plan;
use crate::round::{Entry, Links, Milestone, Progress, Round, StageSummary};
use crate::routes::Routes;
use crate::saved::SpineId;
use crate::shards::{Arrangements, MergeStep};
use crate::tuning::Tuning;
use background::Background;
pub use derive::{Changes, Offer, Recipe, SpineChanges, SpineName, SpineSchemas};
use evenness::Evenness;
pub use evenness::SMALL_INPUT_UPDATES;
use falling_behind::Backlogs;
pub use falling_behind::Lag;
use image::CheckpointHold;
pub use image::{Image, SavedViews, ShardSize, SnapshotPlan};
use lagging::LaggingHolds;
pub use reading::Advanced;
pub use recovery::Recomputation;
use recovery::Recovery;
use reopening::Reopening;
pub use restore::{StoredBatch, StoredShard, StoredSnapshot};
use reviews::Review;
use shedding::Shed;
pub use shedding::{Overflow, Shortage};
pub use stats::ArrangementStats;
pub use tail::{Tail, TailEnds, TailExtension};
pub use tiers::{MoveLimits, Residence, UpsertTable};
use time_share::{TimeShare, Turn};

/// What a worker tells its node.
#[derive(Clone, Debug)]
pub enum Event {
    /// Every worker has its tables. They can be read, and ticks can run while views are rebuilt.
    Loaded,
    /// The views that the generation began without are rebuilt on this worker, or have failed.
    Rebuilt,
    /// The answers to this worker's edits, and all workers' refusals. If there are any, it comes before [`Event::Done`].
    Decided { time: Time, outcomes: Outcomes },
    /// The plain signed updates that the tick made to this worker's shards of tables, at most one batch
    /// a spine and none empty. Comes once a tick, before the views are computed.
    Tables { time: Time, batches: Vec<(SpineId, Batch)> },
    /// Every view that does not lag is up to date through `time`. That took `cpu` by the worker's clock, without
    /// its waits for other workers or the work with which it filled them. Ticks are sized by that, so it also leaves out what a view
    /// took beyond its share for the input, unless that view may slow writes. If any worker says that it
    /// `was_reopened`, what the views showed of `time` before that may have been wrong.
    Done { time: Time, cpu: Duration, was_reopened: bool },
    /// These are in this worker's plan, but not in that of another that runs the same program. [`Event::Failed`] follows.
    Disputed { arrangements: Vec<ArrangementId> },
    /// A peer's frame, the node's input or its plan was unusable. The worker only merges until the next `enter`.
    Failed { why: String },
}

/// Whether [`Worker::step`] should be called again at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Busy,
    /// Nothing can be done until the node calls the worker, or the exchange or the end of a read wakes it.
    Idle,
}

/// A worker, with no threads, sockets or clocks of its own.
///
/// A generation goes: `enter`, `restore` or `load` what is `missing`, `rebuild`, then `open` and `commit`
/// ticks. `enter` may come at any moment. Calls only queue work, and `step` does it.
#[derive(Default)]
pub struct Worker {
    plan: Arc<Plan>,
    /// Whether the next round must compare the plan with the other workers'.
    plan_is_new: bool,
    arrangements: Arrangements,
    /// The key hashes whose tables this worker has in full.
    loaded: HashRanges,
    /// What it has of its views, until the workers have compared that.
    recovery: Recovery,
    /// Whether they have. Until then its views' state may be stale.
    is_settled: bool,
    /// The key hashes whose tables it has been given snapshots of in this generation.
    restored: HashRanges,
    hold: CheckpointHold,
    lagging: LaggingHolds,
    backlogs: Backlogs,
    /// What the generation began by computing from the tables.
    recomputations: Vec<Recomputation>,
    /// The last tick that it finished, or else the generation's start.
    time: Time,
    /// The last commit at which it looked at every arrangement.
    tidied: Time,
    /// `None` before the first generation, and after a failure.
    rounds: Option<Rounds>,
    events: VecDeque<Event>,
    advanced: Advanced,
    compaction_mode: CompactionMode,
    /// `None` if its node sets no limit.
    spare_bytes: Option<usize>,
    shed: Shed,
    tuning: Tuning,
}

/// The work of one generation.
struct Rounds {
    links: Links,
    /// As long as the node lets it get: it has only a few ticks uncommitted.
    queue: VecDeque<Queued>,
    /// The generation's first round, or the oldest tick.
    foreground: Option<Round>,
    /// The last tick, if it ended with a local stage.
    reopening: Option<Reopening>,
    background: Background,
    /// The views whose background rounds some worker had not finished when the current tick began.
    in_background: BTreeSet<ArrangementId>,
    /// The last tick's review, with what all workers saw.
    review: Option<(Review, Box<StageSummary>)>,
    evenness: Evenness,
    time_share: TimeShare,
    /// What the steps that held up the current tick have taken.
    tick_cpu: Duration,
}

impl Rounds {
    fn under_way(&self) -> impl Iterator<Item = &Round> {
        self.foreground.iter().chain(self.background.rounds())
    }
}

enum Queued {
    Rebuild { since: Time, holds: BTreeMap<ArrangementId, Time> },
    Plan(Arc<Plan>),
    Tick(Time, Entry),
}

impl Worker {
    /// A worker with nothing, which has yet to enter a generation.
    pub fn new(tuning: Tuning) -> Worker {
        Worker { tuning, ..Worker::default() }
    }

    /// Starts a generation whose last committed time is `start`. Discards all that is later, all queued
    /// work and events, the key hashes that this worker no longer owns, and loads that no `rebuild` followed.
    pub fn enter(&mut self, routes: Routes, me: WorkerId, exchange: Box<dyn Exchange>, start: Time, plan: Arc<Plan>) {
        if self.time < start {
            self.clear();
        }
        self.events.clear();
        self.time = start;
        self.tidied = Time::MIN;
        self.arrangements.owned = Arc::new(routes.owned(me));
        self.restored = HashRanges::empty();
        self.loaded = self.loaded.intersection(&self.arrangements.owned);
        self.is_settled = false;
        self.rounds = Some(Rounds {
            links: Links::new(&routes, me, exchange),
            queue: VecDeque::new(),
            foreground: None,
            reopening: None,
            background: Background::default(),
            in_background: BTreeSet::new(),
            review: None,
            evenness: Evenness::default(),
            time_share: TimeShare::default(),
            tick_cpu: Duration::ZERO,
        });
        self.follow(plan);
        self.arrangements.drop_history_of_forgotten_spans(&self.plan);
        self.arrangements.note_tick(start);
        for id in self.arrangements.order() {
            if self.arrangements[id].program.is_table() {
                self.arrangements[id].cut(start, &self.loaded);
            }
        }
        self.recovery = Recovery::begin(start, &self.loaded, &mut self.arrangements);
        for (id, shards) in self.arrangements.iter() {
            assert!(shards.has_nothing_after(start), "{id} keeps something of a tick after {start}");
        }
    }

    /// Tells it, before `enter`, of some committed ticks that it may have missed, in order. Views of the clock then need
    /// no history from before the last of them that `retain_ms` has passed.
    pub fn recall_ticks(&mut self, times: &[Time]) {
        self.arrangements.recall_ticks(times);
    }

    /// Discards every row. For a worker that missed a generation, before it enters the next.
    pub fn clear(&mut self) {
        let arrangements = std::mem::take(&mut self.arrangements).emptied();
        *self = Worker { arrangements, compaction_mode: self.compaction_mode, ..Worker::new(self.tuning) };
    }

    /// Compiles ahead of time what `plan` has that is new to it, so that entering with that plan is quick.
    pub fn compile(&mut self, plan: &Plan) {
        self.arrangements.compile(plan);
    }

    /// The key hashes for which every table must be loaded before `rebuild`.
    pub fn missing(&self) -> HashRanges {
        self.arrangements.owned.difference(&self.loaded)
    }

    /// Adds committed updates of a table, in any order, whose times are exact from `since` on. What lies
    /// outside `missing`, or belongs to a dropped table, is left out. Steps between loads merge them.
    pub fn load(&mut self, spine: SpineId, batch: Batch, since: Time) {
        let missing = self.missing();
        if let Some(shards) =
            self.arrangements.get_mut(spine.table()).filter(|_| self.plan.saved_schema(spine).is_some())
        {
            missing.ranges().iter().for_each(|&range| shards.inherit(spine.part(), batch.slice(range)));
            shards.set_since(since);
        }
    }

    /// Says that loading is over, and starts to rebuild the views. Every worker calls it in every
    /// generation. What it rebuilds is readable from `since`, less each arrangement's `retain_ms`.
    pub fn rebuild(&mut self, since: Time) {
        self.rebuild_holding(since, BTreeMap::new());
    }

    /// The same, for a generation that begins with `holds`.
    pub fn rebuild_holding(&mut self, since: Time, holds: BTreeMap<ArrangementId, Time>) {
        self.loaded = HashRanges::clone(&self.arrangements.owned);
        self.advanced = Advanced::Any;
        self.queue(Queued::Rebuild { since, holds });
    }

    /// All workers call it between the same two ticks, once the first of them is committed. A
    /// new view is built in the next tick if that is little work, and otherwise in the background.
    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        match &self.rounds {
            Some(Rounds { foreground: None, queue, .. }) if queue.is_empty() => self.follow(plan),
            _ => self.queue(Queued::Plan(plan)),
        }
    }

    /// Queues a tick. Input for a table that the plan doesn't have is left out.
    pub fn open(&mut self, time: Time, inputs: Vec<Input>) {
        let Some(me) = self.rounds.as_ref().map(|rounds| rounds.links.me) else { return };
        self.queue(Queued::Tick(time, Entry::new(time, inputs, &self.plan, me)));
    }

    /// The same, for a tick in which any worker may have conditional writes. They must be to upsert tables.
    pub fn open_with(&mut self, time: Time, inputs: Vec<Input>, writes: ConditionalWrites, editor: Arc<dyn Editor>) {
        let Some(me) = self.rounds.as_ref().map(|rounds| rounds.links.me) else { return };
        self.queue(Queued::Tick(time, Entry::new(time, inputs, &self.plan, me).with_conditional(writes, editor)));
    }

    /// Says that the tick which was just queued publishes what is staged in `tables`. One worker need be told.
    pub fn publish(&mut self, tables: Vec<ArrangementId>) {
        if let Some(Queued::Tick(_, entry)) = self.rounds.as_mut().and_then(|rounds| rounds.queue.back_mut()) {
            entry.published = tables;
        }
    }

    /// Says that `time` is committed, and that history before `since` may go, except what `retain_ms`,
    /// `holds` and lagging views need. These hold back everything upstream too.
    pub fn commit(&mut self, time: Time, since: Time, holds: &BTreeMap<ArrangementId, Time>) {
        self.lagging.follow(self.hold.target, &self.arrangements);
        self.arrangements.note_tick(time);
        shedding::give_up_history(time, &mut self.arrangements);
        if time.0 < self.tidied.0.saturating_add(self.tuning.tidy_ms) && self.compaction_mode == CompactionMode::Time {
            return self.arrangements.commit_changed(time);
        }
        self.tidied = time;
        self.bound_backlogs(time);
        let held = self.hold.time(&self.arrangements, self.compaction_mode, self.tuning);
        self.lagging.forget(held);
        self.arrangements.commit(time, since, holds, held, &self.lagging.times(Time::MIN));
    }

    /// Does a few milliseconds of work: on the oldest tick, on lagging views, or on merges.
    pub fn step(&mut self) -> Step {
        let moved = self.step_rounds().unwrap_or_else(|fault| {
            self.fail(fault);
            true
        });
        if moved || self.arrangements.merge(self.compaction_mode) == Some(MergeStep::Moved) {
            Step::Busy
        } else {
            Step::Idle
        }
    }

    /// The next event, in order.
    pub fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Under memory pressure, merges come before ticks, and are done for small gains too.
    pub fn set_compaction_mode(&mut self, compaction_mode: CompactionMode) {
        self.compaction_mode = compaction_mode;
    }

    /// Says how much more memory its node could take. No hot key is moved that would need more.
    pub fn set_spare_bytes(&mut self, spare_bytes: usize) {
        self.spare_bytes = Some(spare_bytes);
    }

    /// Has each step of a view ask `memory` before it allocates. A view whose step is refused fails.
    pub fn limit_steps(&mut self, memory: Arc<dyn StepMemory>) {
        self.arrangements.step_memory = Some(memory);
    }

    /// Fails the view that is to blame for a shortage, if one is, and says whether it did. Its memory is freed by
    /// the next tick. `view_of` gives one number to all the arrangements that were made for one view.
    pub fn shed(&mut self, shortage: Shortage, view_of: impl Fn(ArrangementId) -> Option<u64>) -> bool {
        shedding::shed(shortage, view_of, self.rounds.iter().flat_map(Rounds::under_way), &mut self.arrangements)
    }

    /// The same, for a node that is full of views of which none is large. One write can do that, if hundreds copy it.
    pub fn shed_overflow(&mut self, overflow: &mut Overflow, max_bytes: usize, is_acute: bool) -> bool {
        overflow.shed(max_bytes, is_acute, self.rounds.iter().flat_map(Rounds::under_way), &mut self.arrangements)
    }

    /// Whether some view has failed here, and keeps its memory until the next tick.
    pub fn has_faults(&self) -> bool {
        self.arrangements.active().any(|(_, shards)| shards.fault.is_some())
    }

    /// The views that this generation could not take over in full, once it has said `Loaded`.
    pub fn recomputations(&self) -> &[Recomputation] {
        &self.recomputations
    }

    fn queue(&mut self, work: Queued) {
        if let Some(rounds) = &mut self.rounds {
            rounds.queue.push_back(work);
        }
    }

    fn follow(&mut self, plan: Arc<Plan>) {
        if let Err(fault) = self.arrangements.follow(&plan, self.time) {
            self.fail(fault);
        }
        (self.plan, self.plan_is_new, self.advanced) = (plan, true, Advanced::Any);
    }

    fn fail(&mut self, fault: Fault) {
        self.rounds = None;
        self.events.push_back(Event::Failed { why: fault.0 });
    }

    fn step_rounds(&mut self) -> Result<bool> {
        let Some(rounds) = &mut self.rounds else { return Ok(false) };
        let background_first = rounds.time_share.puts_background_first();
        let began = (self.tuning.clock)();
        let turn = if background_first && self.step_background()? {
            Turn::AheadOfTick
        } else if self.step_foreground()? {
            Turn::Tick
        } else if self.step_background()? {
            Turn::WhileTickWaits
        } else {
            return self.prepare_next();
        };
        let cpu = (self.tuning.clock)().saturating_sub(began);
        if let Some(rounds) = &mut self.rounds {
            rounds.time_share.charge(turn, cpu);
            if turn != Turn::WhileTickWaits {
                rounds.tick_cpu += cpu;
            }
        }
        Ok(true)
    }

    /// Fills a wait for other workers with sorting the next tick's input.
    fn prepare_next(&mut self) -> Result<bool> {
        match self.rounds.as_mut().and_then(|rounds| rounds.queue.front_mut()) {
            Some(Queued::Tick(_, entry)) => entry.prepare(&self.arrangements),
            _ => Ok(false),
        }
    }

    fn step_background(&mut self) -> Result<bool> {
        let Some(Rounds { background, foreground, links, .. }) = &mut self.rounds else { return Ok(false) };
        if background.rounds().next().is_none() {
            return Ok(false);
        }
        if let Some(step) = self.arrangements.pay_for_builds(self.compaction_mode) {
            return Ok(step == MergeStep::Moved);
        }
        let (was_rebuilding, rounds_before) = (background.is_rebuilding(), background.rounds().count());
        let costly = &mut self.backlogs.costly_here;
        let moved = background.step(self.tuning.clock, foreground.is_some(), costly, &mut self.arrangements, links)?;
        if was_rebuilding && background.rounds().count() < rounds_before {
            // What is made from the view may have been restored further than it was, and have waited for its errors.
            self.advanced = Advanced::Any;
        }
        if was_rebuilding && !background.is_rebuilding() {
            self.events.push_back(Event::Rebuilt);
        }
        Ok(moved.inspect(|view| self.advanced.note(*view)).is_some())
    }

    fn step_foreground(&mut self) -> Result<bool> {
        if let Some(moved) = self.step_reopened()? {
            return Ok(moved);
        }
        let Some(rounds) = &mut self.rounds else { return Ok(false) };
        let Some(round) = &mut rounds.foreground else { return self.start_next() };
        let milestone = match round.step(true, &mut self.arrangements, &mut rounds.links)? {
            Progress::Blocked => return Ok(false),
            Progress::Moved => return Ok(true),
            Progress::Done(milestone) => milestone,
        };
        self.advanced = Advanced::Any;
        if let Milestone::Opened { stage_summary, .. } = &milestone
            && let Err(fault) = stage_summary.check_plan(rounds.links.me)
        {
            let arrangements = stage_summary.disputed(&self.plan);
            self.events.extend((!arrangements.is_empty()).then_some(Event::Disputed { arrangements }));
            return Err(fault);
        }
        let arrangements = &mut self.arrangements;
        match (round.members.round, milestone) {
            (_, Milestone::Decided(outcomes)) => {
                let has_any = !outcomes.answers.is_empty() || !outcomes.refusals.is_empty();
                self.events.extend(has_any.then_some(Event::Decided { time: round.members.upper, outcomes }));
            }
            (RoundId::Tick(time), Milestone::Opened { mut stage_summary, tables }) => {
                rounds.evenness.hear(&stage_summary, &tables);
                self.shed.see(time, &tables);
                self.events.push_back(Event::Tables { time, batches: tables });
                let reopened = rounds.reopening.take().filter(|_| stage_summary.may_predate_reopening);
                stage_summary.in_background.extend(reopened.iter().flat_map(Reopening::left));
                rounds.in_background.clone_from(&stage_summary.in_background);
                rounds.background.begin_tick(time, stage_summary.input_updates, arrangements);
                self.backlogs.costly.clone_from(&stage_summary.costly);
                let is_recovering = arrangements.active().any(|(_, shards)| shards.is_recovering());
                rounds.time_share.begin_tick(stage_summary.input_updates, is_recovering);
                view_states::enter_tick(round, &stage_summary, self.tuning.allowance_updates, arrangements);
                self.shed.hear(&stage_summary, self.time, &self.plan, arrangements);
                rounds.review =
                    Review::due(self.time, time, rounds.links.workers, self.tuning).zip(Some(stage_summary));
            }
            (RoundId::Tick(time), Milestone::Ended) => {
                view_states::leave_tick(round, arrangements);
                rounds.background.schedule(time, &rounds.in_background, self.tuning, arrangements);
                rounds.background.end_tick(time, round.allowance.longest_step);
                let previous = std::mem::replace(&mut self.time, time);
                let excess = round.allowance.excess().filter(|(id, _)| !self.plan.may_slow_writes(*id));
                let cpu = std::mem::take(&mut rounds.tick_cpu).saturating_sub(excess.map(|(_, cpu)| cpu).sum());
                let ended = rounds.foreground.take().filter(Round::may_be_reopened);
                let was_reopened = ended.as_ref().is_some_and(Round::has_unsent);
                let mut done = Some(Event::Done { time, cpu, was_reopened });
                let withheld = done.take_if(|_| was_reopened);
                rounds.reopening = ended.map(|round| Reopening::new(round, previous, withheld, &mut rounds.links));
                self.events.extend(done);
            }
            (_, Milestone::Opened { stage_summary, .. }) => {
                self.lagging = LaggingHolds(stage_summary.saved_times.clone());
                self.recomputations =
                    std::mem::take(&mut self.recovery).settle(*stage_summary, self.time, arrangements);
            }
            (_, Milestone::Ended) => {
                rounds.foreground = None;
                rounds.background.rebuild(self.time, self.tuning, arrangements);
                self.is_settled = true;
                self.events.push_back(Event::Loaded);
                self.events.extend((!rounds.background.is_rebuilding()).then_some(Event::Rebuilt));
            }
        }
        Ok(true)
    }

    /// Takes up what is queued next, once the merges that it must wait for are paid.
    fn start_next(&mut self) -> Result<bool> {
        let Some(rounds) = self.rounds.as_mut().filter(|rounds| !rounds.queue.is_empty()) else { return Ok(false) };
        if let Some(step) = self.arrangements.pay(self.compaction_mode) {
            return Ok(step == MergeStep::Moved);
        }
        if let Some(Queued::Rebuild { .. }) = rounds.queue.front()
            && let Some(step) = self.arrangements.pay_for_takeover(self.compaction_mode)
        {
            return Ok(step == MergeStep::Moved);
        }
        if let Some(Queued::Tick(_, entry)) = rounds.queue.front_mut() {
            entry.derives_views = rounds.evenness.is_even() && !self.arrangements.graph.early.is_empty();
            if entry.derives_views && entry.prepare(&self.arrangements)? {
                return Ok(true);
            }
        }
        let (arrangements, mut stage_summary) = (&mut self.arrangements, StageSummary::default());
        if std::mem::take(&mut self.plan_is_new) {
            stage_summary.plans.insert(fingerprint::of_plan(&self.plan), [rounds.links.me].into());
        }
        match rounds.queue.pop_front() {
            Some(Queued::Tick(time, entry)) => {
                if let Some((review, seen)) = rounds.review.take() {
                    let left_late = rounds.reopening.as_ref().map(Reopening::left).unwrap_or_default();
                    review.act(&seen, time, &left_late, arrangements);
                }
                stage_summary.faults =
                    arrangements.active().filter_map(|(id, shards)| Some((id, shards.fault.clone()?.0))).collect();
                self.shed.write(&mut stage_summary, time, arrangements);
                stage_summary.in_background = rounds.background.views();
                stage_summary.costly = self.backlogs.still_costly_here(arrangements);
                stage_summary.may_predate_reopening = rounds.reopening.as_ref().is_some_and(Reopening::is_unasked);
                stage_summary.input_updates = entry.updates;
                stage_summary.aliases = entry.aliases.clone();
                stage_summary.published.extend(&entry.published);
                if let Some(review) = Review::due(self.time, time, rounds.links.workers, self.tuning) {
                    review.write(&mut stage_summary, self.tuning, self.spare_bytes, arrangements);
                }
                rounds.evenness.write(&mut stage_summary);
                let mut tick = Round::new(RoundId::Tick(time), time, self.tuning);
                if entry.derives_views {
                    view_states::allow(&mut tick, entry.updates, self.tuning.allowance_updates);
                }
                rounds.foreground = Some(tick.open(entry, stage_summary, arrangements, &rounds.links));
            }
            Some(Queued::Rebuild { since, holds }) => {
                stage_summary.saved_times = self.lagging.0.clone();
                stage_summary.programs.insert(self.tuning.program);
                stage_summary.planned_by_all = Some(self.plan.arrangements().map(|(id, _)| id).collect());
                stage_summary.history_lost = self.hold.lost;
                self.recovery.write(&mut stage_summary, self.time, since, holds, arrangements)?;
                let rebuild = Round::new(RoundId::Rebuild, self.time, self.tuning);
                rounds.foreground = Some(rebuild.open(Entry::default(), stage_summary, arrangements, &rounds.links));
            }
            Some(Queued::Plan(plan)) => self.follow(plan),
            None => {}
        }
        Ok(true)
    }
}
