//! One worker's shards of every arrangement: all the state that outlives a round.
//!
//! A spine is committed only up to its arrangement's frontier, and its `since` never passes what a
//! reader, a lagging view or anything downstream still needs.
//!
//! Whatever is borrowed to be changed becomes **active**, until a commit finds it at rest. A tick looks only at what is active,
//! and at the readers of what changes. The others cost it nothing.

mod frontier;
mod graph;
mod passes;
mod pauses;
mod staged;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::{ArrangementId, HashRanges, PAUSED_MARK, Time};
use trace::{Batch, CompactionMode, Fuel, Read, Schema, Snapshot, Spine, SpineStats};

use crate::backfills::Backfills;
use crate::fault::{Fault, Result};
use crate::hot::{HotKeys, RECENT_MS, Rows};
use crate::memory::StepMemory;
use crate::part::Part;
use crate::plan::Plan;
use crate::probed::{ProbeCache, Probed};
use crate::program::Program;
use crate::reader::{Errors, LatestError};
use crate::reduce::Method;
use crate::round::SpillChunks;
use frontier::{Frontier, SharedFrontier};
use graph::Graph;
use pauses::Pauses;

/// The merging that each new update owes. More than a spine needs, so that merges keep up on a worker
/// that is never idle, but not much more: what is left over fills the waits for other workers.
const FUEL_PER_UPDATE: usize = 5;
/// For the same reason an arrangement may owe one update of merging for each so many that it stores.
const STORED_PER_OWED: usize = 4;
/// Merging harder under memory pressure.
const PRESSED_FUEL_FACTOR: usize = 4;
const STEP_FUEL: Fuel = Fuel(50_000);

/// An arrangement of a view may have on disk so many times the size of the worker's tables.
const MAX_VIEW_BYTES_A_TABLE_BYTE: usize = 16;

/// So many ticks can be open, so a change is committed within so many commits.
const COMMITS_AFTER_A_CHANGE: u8 = 4;

/// How an arrangement relates to the tick. It changes only on what all workers have been told in the
/// same stage of the same tick, so they agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ViewState {
    /// Advanced by every tick.
    Live,
    /// Behind, and will try to catch up within the next tick.
    Trying,
    /// Behind, and waiting for a background round.
    Waiting,
    /// In a background round, which reads history from `since`. That is kept until every worker has finished.
    Background { since: Time },
    /// Emptied by a fault, and to be built again at `retry`.
    Failed { retry: Time },
    /// Emptied, for as long as the plan says so.
    Paused,
}

/// Tells a round's arrangement from one that was emptied, or dropped and created again, meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Incarnation(u64);

/// This worker's shards of one arrangement.
pub(crate) struct Shards {
    pub program: Arc<Program>,
    pub incarnation: Incarnation,
    pub view_state: ViewState,
    /// Whether it has finished a tick, and overrun none since. If it is behind all the same, a change of owners is to blame.
    pub keeps_pace: bool,
    frontier: Frontier,
    /// The key hashes, on any worker, that have not come as far as that.
    pub backfills: Backfills,
    /// The last time through which a round computed it from nothing. Files of earlier times may lay it out differently.
    pub built_at: Time,
    /// Readers are refused earlier times, though a checkpoint may keep their history.
    pub readable_since: Time,
    /// A fault on this worker that the others have yet to hear of.
    pub fault: Option<Fault>,
    /// Why it failed, until it is back in the tick, and how many times in a row.
    pub failure: Option<(String, u32)>,
    pub computed_updates: u64,
    pub work_updates: u64,
    /// The size of all the batches that its jobs have given on this worker.
    pub sent_bytes: u64,
    /// The size of all that ticks have added to it.
    pub appended_bytes: u64,
    pub hot: Arc<HotKeys>,
    retain_ms: u64,
    /// Whether it is retained, and depends on the time itself. Between two ticks it is then read as of the earlier.
    retains_ticks: bool,
    /// Replaced whenever the sum of its error rows may change.
    latest_error: LatestError,
    spines: Vec<Spine>,
    /// One for each spine.
    caches: Vec<ProbeCache>,
    /// What the pass under way has made, which goes into the spines when that ends.
    pending: Vec<(Part, Batch)>,
    owed: Fuel,
    /// The merging that a build owes. It is done in the build's time, and holds up no tick.
    owed_by_build: Fuel,
    /// How many more commits may concern its last change.
    commits_due: u8,
    /// Whether it had nothing to merge when it was last asked, and has been neither changed nor committed since.
    is_merged: bool,
    /// Whether it is known to be among both the active and the unmerged.
    is_listed: bool,
}

impl Shards {
    pub fn schema(&self, part: Part) -> &Schema {
        self.spines[part.index()].schema()
    }

    pub fn snapshot(&self, part: Part) -> Snapshot {
        let stored = self.spines[part.index()].snapshot();
        self.pending(part).into_iter().fold(stored, Snapshot::plus)
    }

    pub fn errors(&self) -> Errors {
        Errors { rows: self.snapshot(Part::ERRORS), latest: self.latest_error.clone() }
    }

    fn note_change(&mut self, part: Part) {
        self.commits_due = COMMITS_AFTER_A_CHANGE;
        self.is_merged = false;
        if part == Part::ERRORS {
            self.latest_error = LatestError::default();
        }
    }

    pub fn probed(&self, part: Part) -> Probed {
        let stored = self.caches[part.index()].probed(&self.spines[part.index()]);
        self.pending(part).into_iter().fold(stored, Probed::plus)
    }

    fn pending(&self, part: Part) -> Option<Snapshot> {
        let batches = self.pending.iter().filter(|(of, _)| *of == part).map(|(_, batch)| batch.clone());
        (!self.pending.is_empty()).then(|| Snapshot::of(self.schema(part), batches))
    }

    pub fn push(&mut self, part: Part, batch: Batch) {
        if !self.backfills.is_empty() {
            self.note_change(part);
            self.pending.push((part, batch));
        } else if !batch.is_empty() {
            self.owed.0 += batch.len() * FUEL_PER_UPDATE;
            self.appended_bytes += batch.size_bytes() as u64;
            self.push_merged(part, batch);
        }
    }

    /// The time from which it needs its inputs' history to go on, if there is anything to go on from.
    pub fn needs_history_from(&self) -> Option<Time> {
        let own = self.frontier().map(|frontier| self.backfills.earliest(frontier));
        let round = if let ViewState::Background { since } = self.view_state { Some(since) } else { None };
        own.into_iter().chain(round).min()
    }

    /// Adds a batch, and leaves it to the caller to say who pays for merging it.
    fn push_merged(&mut self, part: Part, batch: Batch) {
        self.note_change(part);
        self.caches[part.index()].spine.iter_mut().for_each(|cache| cache.push(batch.clone()));
        self.spines[part.index()].push(batch);
    }

    /// Adds a batch from a replica. It is merged when there is time, and holds up no tick.
    pub fn inherit(&mut self, part: Part, batch: Batch) {
        self.note_change(part);
        self.caches[part.index()].spine.iter_mut().for_each(|cache| cache.inherit(batch.clone()));
        self.spines[part.index()].inherit(batch);
    }

    /// Why it has failed, unless only something that it reads has, or it has been built again.
    pub fn own_failure(&self) -> Option<&str> {
        if self.view_state == ViewState::Paused {
            return Some(PAUSED_MARK);
        }
        let emptied = self.failure.as_ref().filter(|_| self.complete_through().is_none());
        self.fault.as_ref().map(|fault| &fault.0).or(emptied.map(|(why, _)| why)).map(String::as_str)
    }

    /// Whether it is out of the tick only because shards have changed owners.
    pub fn is_recovering(&self) -> bool {
        self.keeps_pace && self.view_state != ViewState::Live
    }

    pub fn is_outside_the_tick(&self) -> bool {
        !matches!(self.view_state, ViewState::Live | ViewState::Paused)
    }

    /// The latest time at which it has all its key hashes.
    pub fn complete_through(&self) -> Option<Time> {
        self.backfills.complete_through(self.frontier()?)
    }

    /// Whether it has all its key hashes at `time`.
    pub fn is_complete_through(&self, time: Time) -> bool {
        self.complete_through() >= Some(time)
    }

    pub fn since(&self) -> Time {
        self.spines[Part::ROWS.index()].since()
    }

    /// Whether every one of its spines can still tell `time` from later ones.
    pub fn has_history_from(&self, time: Time) -> bool {
        self.spines.iter().all(|spine| spine.since() <= time)
    }

    /// Whether it is as if no tick later than `time` had ever begun.
    pub fn has_nothing_after(&self, time: Time) -> bool {
        let later = Read { sees_staged: true, ..Read::changes(time, Time::MAX) };
        self.spines_and_caches().all(|spine| spine.since() <= time && spine.snapshot().stored_updates(&later) == 0)
            && self.pending.is_empty()
            && self.readable_since <= time
            && self.frontier() <= Some(time)
            && !self.hot.moves_in(time, Time(Time::MAX.0 - 1))
            && self.staged().all().iter().all(|span| span.until <= time || span.until == Time::MAX)
    }

    pub fn spines(&self) -> impl Iterator<Item = (Part, &Spine)> {
        (0..).map(Part).zip(&self.spines)
    }

    pub fn set_since(&mut self, since: Time) {
        self.spines.iter_mut().for_each(|spine| spine.set_since(since));
    }

    pub fn set_boundary(&mut self, time: Time) {
        self.spines.iter_mut().for_each(|spine| spine.set_boundary(time));
    }

    /// Discards what is later than `after`, and what is outside `key_hashes`.
    pub fn cut(&mut self, after: Time, key_hashes: &HashRanges) {
        self.note_change(Part::ERRORS);
        self.caches.iter_mut().for_each(ProbeCache::clear);
        for spine in &mut self.spines {
            spine.pop(after);
            spine.retain(key_hashes);
            spine.commit(after);
        }
        self.set_frontier(after);
        self.backfills = self.backfills.cut(after);
        self.pending.clear();
        Arc::make_mut(&mut self.hot).pop(after);
    }

    /// Discards what a round landed before the arrangement left it.
    pub fn rewind(&mut self) {
        self.note_change(Part::ERRORS);
        self.pending.clear();
        self.caches.iter_mut().for_each(ProbeCache::clear);
        let frontier = self.frontier();
        for spine in &mut self.spines {
            match frontier {
                Some(frontier) => spine.pop(frontier),
                None => spine.retain(&HashRanges::empty()),
            }
        }
    }

    pub fn stats(&self) -> SpineStats {
        self.spines.iter().map(Spine::stats).fold(SpineStats::default(), |sum, each| SpineStats {
            batches: sum.batches + each.batches,
            stored_bytes: sum.stored_bytes + each.stored_bytes,
            resident_bytes: sum.resident_bytes + each.resident_bytes,
            spillable_bytes: sum.spillable_bytes + each.spillable_bytes,
            cold_bytes: sum.cold_bytes + each.cold_bytes,
            stored_updates: sum.stored_updates + each.stored_updates,
            live_bytes: sum.live_bytes + each.live_bytes,
            negative_updates: sum.negative_updates + each.negative_updates,
            negative_rows: sum.negative_rows + each.negative_rows,
            merged_updates: sum.merged_updates + each.merged_updates,
        })
    }

    /// About how many rows it has, taking each retraction to cancel one.
    pub fn live_rows(&self) -> usize {
        let stats = self.stats();
        stats.stored_updates.saturating_sub(2 * stats.negative_updates)
    }

    /// Promises that times up to `time`, which is within its frontier, will stay. History is kept from `held` on.
    fn commit(&mut self, time: Time, held: Time) {
        self.commits_due = self.commits_due.saturating_sub(1);
        if matches!(self.program.method, Some(Method::Select(_))) {
            // Only its reducer and checkpoints read this.
            let held = self.needs_history_from().map_or(held, |needed| needed.min(held));
            self.spines[Part::STATE.index()].set_since(time.min(held));
        }
        for (spine, cache) in self.spines.iter_mut().zip(&mut self.caches) {
            if self.program.may_spread {
                spine.keep_times_after(Time(time.0.saturating_sub(RECENT_MS)));
            }
            spine.commit(time);
            self.work_updates += cache.commit(spine, self.backfills.earliest(time)) as u64;
        }
        self.is_merged = self.is_merged && self.spines_and_caches().all(Spine::is_compact);
    }

    /// Whether a tick that changes none of its inputs has nothing to do for it, and nothing to say about it.
    fn is_at_rest(&self) -> bool {
        if self.view_state == ViewState::Paused {
            return self.fault.is_none();
        }
        self.view_state == ViewState::Live
            && (self.program.is_table() || matches!(self.frontier, Frontier::Shared(_)))
            && self.fault.is_none()
            && self.commits_due == 0
            && self.hot.is_empty()
            && !self.program.follows_the_clock()
    }

    pub fn spines_and_caches(&self) -> impl Iterator<Item = &Spine> {
        self.spines.iter().chain(self.caches.iter().flat_map(|cache| &cache.spine))
    }

    pub fn spines_and_caches_mut(&mut self) -> impl Iterator<Item = &mut Spine> {
        self.spines.iter_mut().chain(self.caches.iter_mut().flat_map(|cache| &mut cache.spine))
    }

    fn is_behind(&self) -> bool {
        !self.is_merged && self.spines_and_caches().any(Spine::is_behind)
    }

    /// Does one step of merging, unless there is none to do.
    fn merge(&mut self, compaction_mode: CompactionMode) -> Option<MergeStep> {
        if self.is_merged && compaction_mode == CompactionMode::Time {
            return None;
        }
        if compaction_mode == CompactionMode::LastBytes {
            self.caches.iter_mut().for_each(ProbeCache::clear);
        }
        let step = self.spines_and_caches_mut().find_map(|spine| match spine.merge(STEP_FUEL, compaction_mode) {
            true => Some(MergeStep::Moved),
            false => spine.awaits_reads().then_some(MergeStep::Blocked),
        });
        self.is_merged = step.is_none() && compaction_mode == CompactionMode::Time;
        step
    }
}

/// The shards of every arrangement in the plan.
#[derive(Default)]
pub(crate) struct Arrangements {
    shards: BTreeMap<ArrangementId, Shards>,
    /// Every arrangement, after all that it reads. It is the same on every worker.
    order: Vec<ArrangementId>,
    pub graph: Arc<Graph>,
    live_frontier: SharedFrontier,
    /// At least those that are not [at rest](Shards::is_at_rest).
    active: BTreeSet<ArrangementId>,
    /// At least those that may have something to merge.
    unmerged: BTreeSet<ArrangementId>,
    /// The last that was found to owe merging.
    payer: Option<ArrangementId>,
    /// The longest that any arrangement retains ticks.
    retained_ticks_ms: u64,
    incarnations: u64,
    /// The programs of arrangements that the next plan is likely to add.
    compiled: BTreeMap<ArrangementId, Arc<Program>>,
    /// The worker's key hashes.
    pub owned: Arc<HashRanges>,
    pauses: Pauses,
    /// `None` if its node sets no limit.
    pub step_memory: Option<Arc<dyn StepMemory>>,
    /// `None` if its node has no disk.
    pub spill: Option<SpillChunks>,
}

impl Arrangements {
    /// Drops what `plan` lacks, and adds what is new: tables as complete at `now`, views as unbuilt.
    pub fn follow(&mut self, plan: &Plan, now: Time) -> Result<()> {
        let is_planned = |id: &ArrangementId| plan.arrangement(*id).is_some();
        self.shards.retain(|id, _| is_planned(id));
        self.order.retain(is_planned);
        self.active.retain(is_planned);
        self.unmerged.retain(is_planned);
        self.retained_ticks_ms = 0;
        for (id, arrangement) in plan.arrangements() {
            if !self.shards.contains_key(&id) {
                let compile = || Program::compile(arrangement, plan).map(Arc::new);
                let program = self.compiled.remove(&id).map_or_else(compile, Ok)?;
                let mut shards = self.empty(program);
                if shards.program.is_table() {
                    shards.view_state = ViewState::Live;
                    shards.set_frontier(now);
                }
                self.shards.insert(id, shards);
                self.order.push(id);
                self.active.insert(id);
            }
            if plan.is_paused(id) != (self[id].view_state == ViewState::Paused) {
                self[id].view_state = if plan.is_paused(id) { ViewState::Paused } else { ViewState::Trying };
                self[id].failure = None;
                self.reset(id);
            }
            let shards = self.shards.get_mut(&id).expect("it has been added");
            // None of a paused view's times can be read, so it has no claim on its inputs' history.
            shards.retain_ms = if plan.is_paused(id) { 0 } else { arrangement.retain_ms };
            shards.retains_ticks = shards.retain_ms > 0 && plan.follows_the_clock(id);
            if shards.retains_ticks {
                self.retained_ticks_ms = self.retained_ticks_ms.max(shards.retain_ms);
            }
        }
        if !self.shards.keys().eq(self.graph.programs.keys()) {
            self.graph = Arc::new(Graph::of(self.iter().map(|(id, shards)| (id, shards.program.clone())).collect()));
        }
        self.compiled.clear();
        self.follow_staged_spans(plan);
        // Not by age, which a worker that has just joined can't know.
        self.order.sort_by_key(|id| self.graph.rank(*id));
        Ok(())
    }

    /// Does the slow part of [`Arrangements::follow`] ahead of it, and leaves it to report any fault.
    pub fn compile(&mut self, plan: &Plan) {
        for (id, arrangement) in plan.arrangements() {
            if !self.shards.contains_key(&id) && !self.compiled.contains_key(&id) {
                self.compiled.extend(Program::compile(arrangement, plan).map(|program| (id, Arc::new(program))));
            }
        }
    }

    /// One with no arrangements, that need not compile these again.
    pub fn emptied(mut self) -> Arrangements {
        self.compiled.extend(self.shards.into_iter().map(|(id, shards)| (id, shards.program)));
        Arrangements {
            compiled: self.compiled,
            pauses: self.pauses,
            step_memory: self.step_memory,
            spill: self.spill,
            ..Arrangements::default()
        }
    }

    fn empty(&mut self, program: Arc<Program>) -> Shards {
        self.incarnations += 1;
        Shards {
            spines: program.parts.iter().map(Spine::new).collect(),
            caches: program.parts.iter().map(|_| ProbeCache::default()).collect(),
            program,
            incarnation: Incarnation(self.incarnations),
            view_state: ViewState::Trying,
            keeps_pace: false,
            frontier: Frontier::Own(None),
            backfills: Backfills::default(),
            built_at: Time::MIN,
            readable_since: Time::MIN,
            fault: None,
            failure: None,
            computed_updates: 0,
            work_updates: 0,
            sent_bytes: 0,
            appended_bytes: 0,
            hot: Arc::default(),
            retain_ms: 0,
            retains_ticks: false,
            latest_error: LatestError::default(),
            pending: Vec::new(),
            owed: Fuel(0),
            owed_by_build: Fuel(0),
            commits_due: 0,
            is_merged: false,
            is_listed: false,
        }
    }

    /// Empties an arrangement, which then tries to be built unless it is paused.
    pub fn reset(&mut self, id: ArrangementId) {
        let mut empty = self.empty(self[id].program.clone());
        let old = &mut self[id];
        if old.view_state == ViewState::Paused {
            empty.view_state = ViewState::Paused;
        }
        let since = old.since();
        *old =
            Shards { retain_ms: old.retain_ms, retains_ticks: old.retains_ticks, failure: old.failure.take(), ..empty };
        old.set_since(since);
    }

    /// The rows of one of its arrangements, given the splits that the reader is to go by.
    pub fn rows(&self, shards: &Shards, hot: Arc<HotKeys>) -> Rows {
        let spread = (!hot.is_empty()).then(|| shards.snapshot(Part::SPREAD));
        Rows { home: shards.snapshot(Part::ROWS), spread, hot, owned: self.owned.clone() }
    }

    pub fn get(&self, id: ArrangementId) -> Option<&Shards> {
        self.shards.get(&id)
    }

    pub fn get_mut(&mut self, id: ArrangementId) -> Option<&mut Shards> {
        let shards = self.shards.get_mut(&id)?;
        if !std::mem::replace(&mut shards.is_listed, true) {
            self.active.insert(id);
            self.unmerged.insert(id);
        }
        Some(shards)
    }

    /// At least those that are not in the tick, have a fault or hot keys, follow the clock, or have just changed.
    pub fn active(&self) -> impl Iterator<Item = (ArrangementId, &Shards)> {
        self.active.iter().map(|id| (*id, &self.shards[id]))
    }

    /// The views that are neither in the tick nor paused.
    pub fn outside_the_tick(&self) -> impl Iterator<Item = (ArrangementId, &Shards)> {
        self.active().filter(|(_, shards)| shards.is_outside_the_tick())
    }

    /// `ids`, each after those that it reads.
    pub fn in_order(&self, ids: impl IntoIterator<Item = ArrangementId>) -> Vec<ArrangementId> {
        let known = ids.into_iter().filter(|id| self.shards.contains_key(id));
        BTreeSet::from_iter(known.map(|id| self.graph.rank(id))).into_iter().map(|(_, id)| id).collect()
    }

    /// Every arrangement, after all that it reads.
    pub fn order(&self) -> Vec<ArrangementId> {
        self.order.clone()
    }

    pub fn iter(&self) -> impl Iterator<Item = (ArrangementId, &Shards)> {
        self.shards.iter().map(|(id, shards)| (*id, shards))
    }

    /// Why each arrangement that has failed, or that is made from one that has, can't be read.
    pub fn failures(&self) -> BTreeMap<ArrangementId, &str> {
        let mut failures = BTreeMap::new();
        let is_paused = |id: &ArrangementId| self[*id].view_state == ViewState::Paused;
        let failed = self.active().filter(|(id, shards)| shards.own_failure().is_some() && !is_paused(id));
        let mut due = BTreeSet::from_iter(failed.map(|(id, _)| self.graph.rank(id)));
        while let Some((_, id)) = due.pop_first() {
            let readers = self.graph.readers(id).all.iter().filter(|reader| !is_paused(reader));
            due.extend(readers.map(|reader| self.graph.rank(*reader)));
            let inherited = || self[id].program.inputs.iter().find_map(|input| failures.get(input).copied());
            if let Some(why) = self[id].own_failure().or_else(inherited) {
                failures.insert(id, why);
            }
        }
        failures
    }

    /// Notes that there is a committed tick at `time`.
    pub fn note_tick(&mut self, time: Time) {
        self.pauses.note_tick(time);
        self.pauses.trim(time, self.retained_ticks_ms);
    }

    /// The same for ticks that may be long past, in order.
    pub fn recall_ticks(&mut self, times: &[Time]) {
        times.iter().for_each(|&time| self.pauses.note_tick(time));
    }

    /// The earliest time that each arrangement must keep readable once `time` is committed.
    pub fn needed_since(
        &self,
        time: Time,
        since: Time,
        holds: &BTreeMap<ArrangementId, Time>,
    ) -> BTreeMap<ArrangementId, Time> {
        let mut needed = holds.clone();
        needed.retain(|id, _| self.shards.contains_key(id));
        for id in self.order.iter().rev() {
            let shards = &self.shards[id];
            let mut retained = Time(time.0.saturating_sub(shards.retain_ms));
            if shards.retains_ticks {
                retained = self.pauses.before_last_tick(retained);
            }
            let bounds = [Some(retained), shards.needs_history_from(), needed.get(id).copied()];
            let own = bounds.into_iter().flatten().fold(since, Time::min);
            for id in shards.program.inputs.iter().chain([id]) {
                needed.entry(*id).and_modify(|other| *other = own.min(*other)).or_insert(own);
            }
        }
        needed
    }

    /// Besides what readers need, every arrangement keeps its history from `held` on. Those in `held_longer` keep it
    /// from their own times, with all that they read.
    pub fn commit(
        &mut self,
        time: Time,
        since: Time,
        holds: &BTreeMap<ArrangementId, Time>,
        held: Time,
        held_longer: &BTreeMap<ArrangementId, Time>,
    ) {
        let upstream = (!held_longer.is_empty()).then(|| self.needed_since(Time::MAX, held, held_longer));
        for (id, since) in self.needed_since(time, since, holds) {
            let shards = self.shards.get_mut(&id).expect("only those of the plan are needed");
            shards.readable_since = shards.readable_since.max(since);
            shards.set_since(since.min(upstream.as_ref().map_or(held, |upstream| upstream[&id])));
            if let Some(frontier) = shards.frontier() {
                shards.commit(time.min(frontier), held_longer.get(&id).map_or(held, |&own| own.min(held)));
            }
            self.unmerged.extend((!shards.is_merged).then_some(id));
            assert!(shards.is_at_rest() || self.active.contains(&id), "ticks would overlook {id}");
        }
        self.let_rest();
    }

    /// Commits only those that have just changed, and lets no history go.
    pub fn commit_changed(&mut self, time: Time) {
        for id in &self.active {
            let shards = self.shards.get_mut(id).expect("only those of the plan are active");
            if let Some(frontier) = shards.frontier().filter(|_| shards.commits_due > 0) {
                shards.commit(time.min(frontier), Time::MIN);
                self.unmerged.insert(*id);
            }
        }
        self.let_rest();
    }

    fn let_rest(&mut self) {
        self.active.retain(|id| {
            let shards = self.shards.get_mut(id).expect("only those of the plan are active");
            shards.is_listed &= !shards.is_at_rest();
            !shards.is_at_rest()
        });
    }

    /// Does one step of the merging that must come before anything reads what was taken over, unless there is none.
    pub fn pay_for_takeover(&mut self, compaction_mode: CompactionMode) -> Option<MergeStep> {
        let max_bytes = self.work_bytes();
        let is_scattered = |shards: &&mut Shards| shards.spines.iter().any(|spine| spine.is_too_scattered(max_bytes));
        self.shards.values_mut().filter(is_scattered).find_map(|shards| shards.merge(compaction_mode))
    }

    /// What one arrangement of a view may have on disk, besides its allowance.
    pub fn max_cold_bytes(&self) -> usize {
        let tables = self.graph.tables.iter().map(|id| &self[*id]);
        MAX_VIEW_BYTES_A_TABLE_BYTE * tables.map(|table| table.stats().stored_bytes).sum::<usize>()
    }

    /// See [`StepMemory::work_bytes`].
    pub fn work_bytes(&self) -> usize {
        self.step_memory.as_ref().map_or(usize::MAX, |memory| memory.work_bytes())
    }

    /// Does one step of the merging that must come before a build's next pass, unless there is none.
    pub fn pay_for_builds(&mut self, compaction_mode: CompactionMode) -> Option<MergeStep> {
        self.active.iter().find_map(|id| {
            let shards = self.shards.get_mut(id).filter(|shards| shards.owed_by_build.0 > 0)?;
            let step = shards.backfills.is_building().then(|| shards.merge(compaction_mode)).flatten();
            shards.owed_by_build = still_owed(shards.owed_by_build, STEP_FUEL, step);
            step
        })
    }

    /// Does one step of the merging that must come before the next tick, unless there is none.
    pub fn pay(&mut self, compaction_mode: CompactionMode) -> Option<MergeStep> {
        let paid =
            if compaction_mode == CompactionMode::Time { STEP_FUEL.0 } else { STEP_FUEL.0 / PRESSED_FUEL_FACTOR };
        self.list_unmerged(compaction_mode);
        // Those before the last payer are asked last, or each step would ask them all again.
        let first = self.payer.unwrap_or(ArrangementId(0));
        self.unmerged.range(first..).chain(self.unmerged.range(..first)).find_map(|id| {
            let shards = self.shards.get_mut(id)?;
            self.payer = Some(*id);
            let is_over_credit = |owed| {
                compaction_mode != CompactionMode::Time || owed > shards.stats().stored_updates / STORED_PER_OWED
            };
            if !(shards.owed.0 > 0 && is_over_credit(shards.owed.0) || shards.is_behind()) {
                return None;
            }
            let step = shards.merge(compaction_mode);
            shards.owed = still_owed(shards.owed, Fuel(paid), step);
            step
        })
    }

    /// Does one step of any merging that is worth an idle moment, unless there is none.
    pub fn merge(&mut self, compaction_mode: CompactionMode) -> Option<MergeStep> {
        self.list_unmerged(compaction_mode);
        while let Some(id) = self.unmerged.first() {
            let shards = self.shards.get_mut(id).expect("only those of the plan are unmerged");
            let step = shards.merge(compaction_mode);
            shards.owed = still_owed(shards.owed, STEP_FUEL, step);
            if step.is_some() {
                return step;
            }
            shards.is_listed = false;
            self.unmerged.pop_first();
        }
        None
    }

    /// Under memory pressure any of them may have something to gain.
    fn list_unmerged(&mut self, compaction_mode: CompactionMode) {
        if compaction_mode != CompactionMode::Time && self.unmerged.len() < self.shards.len() {
            self.unmerged = self.shards.keys().copied().collect();
        }
    }
}

/// What came of asking for some merging, where more is left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MergeStep {
    Moved,
    /// It waits for cold chunks. No later spine gets the step, or each would come to hold what it has read ahead.
    Blocked,
}

/// A debt is forgiven once nothing is left to merge.
fn still_owed(owed: Fuel, paid: Fuel, step: Option<MergeStep>) -> Fuel {
    match step {
        Some(MergeStep::Moved) => Fuel(owed.0.saturating_sub(paid.0)),
        Some(MergeStep::Blocked) => owed,
        None => Fuel(0),
    }
}

impl std::ops::Index<ArrangementId> for Arrangements {
    type Output = Shards;

    fn index(&self, id: ArrangementId) -> &Shards {
        &self.shards[&id]
    }
}

impl std::ops::IndexMut<ArrangementId> for Arrangements {
    fn index_mut(&mut self, id: ArrangementId) -> &mut Shards {
        self.get_mut(id).expect("the arrangement is in the plan")
    }
}
