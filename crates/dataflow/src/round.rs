//! A round: advances some arrangements to one time, stage by stage.
//!
//! Stage zero takes input to the tables, and each later stage updates the arrangements that read only
//! earlier ones. A stage in which nothing can have changed is skipped by all workers alike, so an idle
//! tick is one exchange of empty stage summaries.
//!
//! A stage in which no row changes its owner is **local**: each worker runs it without waiting for any other. It may
//! still meet errors, or give a view up, and the next exchange says so. If there is no next one, a tick can end all the
//! same, and is reopened for one more only if some worker has anything to say (`worker::reopening`).

mod allowance;
mod early;
mod entry;
mod iterate;
mod job;
mod members;
mod merge_buffer;
mod passes;
mod shuffle;
mod stage;
mod stage_summary;
mod stage_task;
mod verdict;

pub(crate) use allowance::time_worth;
use allowance::{Account, Allowance};
pub(crate) use entry::Entry;
use members::Members;
pub use merge_buffer::SpillChunks;
pub(crate) use merge_buffer::{MergeBuffer, Spillway};
use repr::{ArrangementId, HashRanges, RoundId, Time, WorkerId};
pub(crate) use shuffle::Links;
pub(crate) use stage_summary::{SavedTimes, StageSummary};

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use trace::Batch;

use crate::conditional::{Editor, Outcomes};
use crate::fault::Result;
use crate::linear::{Context, SharedProbes, Slicer};
use crate::program::Program;
use crate::saved::SpineId;
use crate::shards::{Arrangements, Shards, ViewState};
use crate::span::Span;
use crate::tuning::Tuning;
use iterate::Loops;
use job::Job;
use members::Member;
use shuffle::{Shuffle, Target};
use stage::{Landing, Sending, Unsent};
use stage_task::{STAGES_PER_LEVEL, StageTask};
use verdict::Verdict;

/// The exchange for what the last local stages have to tell. It follows every stage that a plan can have.
const CLOSING_STAGE: u16 = u16::MAX - 1;

/// What a step came to.
pub(crate) enum Progress<T> {
    /// Waiting for other workers, or for the disk.
    Blocked,
    Moved,
    Done(T),
}

/// A point in a round at which the worker has something to decide.
pub(crate) enum Milestone {
    /// The tick's conditional writes are decided. It comes just after [`Milestone::Opened`].
    Decided(Outcomes),
    /// Stage zero is over. The round has yet to be given its views.
    Opened { stage_summary: Box<StageSummary>, tables: Vec<(SpineId, Batch)> },
    /// Every remaining member is up to date on this worker.
    Ended,
}

enum Phase {
    /// Before a stage that has sliced views.
    Slicing(Vec<Slicer>),
    Sending(Sending),
    Landing(Landing),
    Between,
}

/// One round on one worker.
pub(crate) struct Round {
    pub members: Members,
    tuning: Tuning,
    pub allowance: Allowance,
    /// Whether it is one of those that a generation begins with.
    pub is_rebuild: bool,
    stage: u16,
    phase: Phase,
    /// The members whose reducers this worker gave up in the last stage.
    overran: BTreeSet<ArrangementId>,
    /// The views that this worker has woken in the current stage, because it has slices for them.
    woken: Vec<ArrangementId>,
    /// `None` unless a local stage has run since the last exchange.
    unsent: Option<Unsent>,
    /// What stage zero has brought for views.
    early_merge_buffers: BTreeMap<Target, MergeBuffer>,
    /// Those of the whole plan, if it began at stage zero. Other workers may then derive views that are idle on this one.
    programs: Option<Arc<BTreeMap<ArrangementId, Arc<Program>>>>,
    editor: Option<Arc<dyn Editor>>,
    /// From when conditional writes have arrived, until they are decided.
    verdict: Option<Verdict>,
    loops: Loops,
}

impl Round {
    /// A round with no members, after its stage zero.
    pub fn new(round: RoundId, upper: Time, tuning: Tuning) -> Round {
        Round {
            members: Members::new(round, upper),
            tuning,
            allowance: Allowance::UNLIMITED,
            is_rebuild: false,
            stage: 0,
            phase: Phase::Between,
            overran: BTreeSet::new(),
            woken: Vec::new(),
            unsent: None,
            early_merge_buffers: BTreeMap::new(),
            programs: None,
            editor: None,
            verdict: None,
            loops: Loops::default(),
        }
    }

    /// Makes the round start at stage zero, with this worker's input and stage summary.
    pub fn open(
        mut self,
        mut entry: Entry,
        mut stage_summary: StageSummary,
        arrangements: &Arrangements,
        links: &Links,
    ) -> Round {
        arrangements.graph.tables.iter().for_each(|&id| self.members.add(id, arrangements));
        let tables = BTreeSet::from_iter(entry.tables().chain(self.members.changed.iter().copied()));
        let early_jobs = self.early_jobs(&entry, &mut stage_summary, arrangements, links);
        self.editor = entry.editor.take();
        stage_summary.has_conditional_writes = !entry.conditional.is_empty();
        stage_summary.has_insert_of_several_rows =
            entry.conditional.values().flat_map(|writes| &writes.inserts).any(|insert| !insert.is_only_row);
        let conditional_jobs = std::mem::take(&mut entry.conditional).into_iter().filter_map(|(id, writes)| {
            Some((id, Job::admit_conditional(&arrangements.get(id)?.program, writes, links.me, self.members.upper)))
        });
        let job = |id| Some((id, entry.take_job(&self.context(id, arrangements, links)?)));
        let jobs = tables.into_iter().filter_map(job).chain(conditional_jobs).chain(early_jobs).collect();
        self.programs = Some(arrangements.graph.programs.clone());
        let programs = arrangements.graph.programs.clone();
        let shuffle = Shuffle::new(self.members.round, self.stage, programs, stage_summary, links);
        self.phase = Phase::Sending(Sending::new(jobs, self.tuning, shuffle));
        self
    }

    /// What a member's jobs read, if this worker can still advance it.
    fn context<'a>(&'a self, id: ArrangementId, arrangements: &'a Arrangements, links: &Links) -> Option<Context<'a>> {
        let (span, hot) = (self.members.span(id, arrangements)?, &self.members.hot);
        let passes = self.members.passes.as_ref();
        // A recursion needs all its rows to find any.
        let wanted = passes.filter(|_| arrangements[id].program.step.is_none()).map(|it| &it.current.key_hashes);
        let wanted = wanted.filter(|key_hashes| **key_hashes != HashRanges::all());
        Some(Context {
            id,
            own: &arrangements[id],
            span,
            arrangements,
            hot,
            is_first_worker: links.me == WorkerId(0),
            wanted,
            share: passes.and_then(|passes| passes.share.as_ref()),
            clock: self.tuning.clock,
            only_salts: false,
            admitted: None,
            slice: None,
            shared_probes: None,
        })
    }

    fn send(&mut self, jobs: VecDeque<(ArrangementId, Job)>, mut stage_summary: StageSummary, links: &Links) {
        let Unsent { left, errors } = self.unsent.take().unwrap_or_default();
        stage_summary.left.extend(left);
        let of_members = || Arc::new(self.members.all.iter().map(|(id, it)| (*id, it.program.clone())).collect());
        let programs = self.programs.clone().unwrap_or_else(of_members);
        let mut shuffle = Shuffle::new(self.members.round, self.stage, programs, stage_summary, links);
        errors.into_iter().for_each(|(target, batch)| shuffle.push(target, batch, links));
        self.phase = Phase::Sending(Sending::new(jobs, self.tuning, shuffle));
    }

    /// Whether it has ended with a local stage, so that any worker may yet reopen it.
    pub fn may_be_reopened(&self) -> bool {
        self.unsent.is_some()
    }

    /// Whether this worker must.
    pub fn has_unsent(&self) -> bool {
        self.unsent.as_ref().is_some_and(|unsent| !unsent.left.is_empty() || !unsent.errors.is_empty())
    }

    /// Takes an ended tick's views back to the `previous` one, until it has ended again after one more exchange.
    pub fn reopen(&mut self, previous: Time, arrangements: &mut Arrangements, links: &Links) {
        arrangements.set_live_frontier(previous);
        self.send_without_jobs(CLOSING_STAGE, links);
    }

    /// Has it end once more, when every worker has come this far.
    pub fn await_all(&mut self, links: &Links) {
        self.send_without_jobs(self.stage + 1, links);
    }

    fn send_without_jobs(&mut self, stage: u16, links: &Links) {
        self.stage = stage;
        self.send(VecDeque::new(), StageSummary::default(), links);
    }

    /// Whether ending it changes no view's view state and starts no background round, neither of which could be undone.
    fn could_be_reopened(&self, arrangements: &Arrangements) -> bool {
        // Whatever has left has been halted, and so is active.
        arrangements.active().all(|(id, shards)| match shards.view_state {
            ViewState::Live => !self.members.left.contains(&id),
            ViewState::Trying | ViewState::Waiting => false,
            ViewState::Background { .. } | ViewState::Failed { .. } | ViewState::Paused => true,
        })
    }

    /// Whether it has something to compute in its current stage.
    pub fn has_jobs(&self) -> bool {
        matches!(&self.phase, Phase::Sending(sending) if sending.has_jobs())
    }

    /// Does a step. Unless it `may_compute`, its jobs wait, and it only takes in and passes on what others send.
    pub fn step(
        &mut self,
        may_compute: bool,
        arrangements: &mut Arrangements,
        links: &mut Links,
    ) -> Result<Progress<Milestone>> {
        let is_limited = self.allowance.is_limited();
        let began = (is_limited || self.members.passes.is_some()).then(self.tuning.clock);
        let began_by_wall = is_limited.then(self.tuning.wall_clock);
        let progress = self.step_phase(may_compute, arrangements, links)?;
        if let Some(began) = began_by_wall {
            self.allowance.elapsed += (self.tuning.wall_clock)().saturating_sub(began);
        }
        if let Some(began) = began {
            let cpu = (self.tuning.clock)().saturating_sub(began);
            match &mut self.members.passes {
                Some(passes) => passes.cpu += cpu,
                None => self.allowance.charge_step(cpu),
            }
        }
        Ok(progress)
    }

    fn step_phase(
        &mut self,
        may_compute: bool,
        arrangements: &mut Arrangements,
        links: &mut Links,
    ) -> Result<Progress<Milestone>> {
        let allowance = &mut self.allowance;
        match &mut self.phase {
            Phase::Slicing(slicers) => match slicers.iter_mut().find(|slicer| !slicer.is_done()) {
                Some(slicer) => {
                    if !slicer.wait.try_end() {
                        return Ok(Progress::Blocked);
                    }
                    slicer.step();
                }
                None => {
                    let slicers = std::mem::take(slicers);
                    self.start_stage(&slicers, arrangements, links)?;
                }
            },
            Phase::Sending(sending) => {
                match sending.step(may_compute, &mut self.members, allowance, arrangements, links)? {
                    Progress::Blocked => return Ok(Progress::Blocked),
                    Progress::Moved => {}
                    Progress::Done(mut landing) => {
                        if let Some(Unsent { left, errors }) = sending.take_unsent(&mut landing) {
                            let unsent = self.unsent.get_or_insert_default();
                            unsent.left.extend(left);
                            unsent.errors.extend(errors);
                        }
                        if self.stage == 0 {
                            self.set_early_views_aside(&mut landing);
                        }
                        self.hear(&landing.stage_summary, links.workers, arrangements);
                        if landing.stage_summary.has_conditional_writes {
                            self.verdict =
                                Some(Verdict::new(&mut landing, self.editor.as_ref(), &self.members, arrangements));
                        }
                        self.start_turns(&mut landing, arrangements);
                        self.phase = Phase::Landing(landing);
                    }
                }
            }
            Phase::Landing(landing) if let Some(verdict) = self.verdict.as_mut().filter(|it| !it.has_landed()) => {
                if !verdict.land(landing, &self.members, arrangements, links)? {
                    return Ok(Progress::Blocked);
                }
            }
            Phase::Between if let Some(verdict) = &mut self.verdict => match verdict.finish(&self.members, links)? {
                Progress::Blocked => return Ok(Progress::Blocked),
                Progress::Moved => {}
                Progress::Done(outcomes) => {
                    self.verdict = None;
                    return Ok(Progress::Done(Milestone::Decided(outcomes)));
                }
            },
            Phase::Landing(landing) => {
                if landing.is_blocked() {
                    return Ok(Progress::Blocked);
                }
                if !landing.step(&self.members, allowance, arrangements)? {
                    let (stage_summary, tables) =
                        (std::mem::take(&mut landing.stage_summary), std::mem::take(&mut landing.tables));
                    self.overran = std::mem::take(&mut landing.overran);
                    self.phase = Phase::Between;
                    if self.stage == 0 {
                        return Ok(Progress::Done(Milestone::Opened {
                            stage_summary: Box::new(stage_summary),
                            tables,
                        }));
                    }
                }
            }
            Phase::Between if !self.loops.is_empty() => return self.iterate(arrangements, links),
            Phase::Between => {
                self.members.follow_changes(arrangements);
                let Some(next) = self.next_stage() else {
                    if self.may_be_reopened() && !self.could_be_reopened(arrangements) {
                        self.send_without_jobs(CLOSING_STAGE, links);
                        return Ok(Progress::Moved);
                    }
                    if self.members.passes.is_none() {
                        self.end(arrangements);
                    } else if self.members.end_pass(arrangements) {
                        self.stage = 0;
                        return Ok(Progress::Moved);
                    }
                    return Ok(Progress::Done(Milestone::Ended));
                };
                if self.stage == 0 {
                    self.members.begin_pass(arrangements, self.tuning.pass_updates);
                }
                self.stage = next;
                self.phase = Phase::Slicing(self.slicers(arrangements));
                if matches!(&self.phase, Phase::Slicing(slicers) if slicers.is_empty()) {
                    self.start_stage(&[], arrangements, links)?;
                }
            }
        }
        Ok(Progress::Moved)
    }

    fn next_stage(&self) -> Option<u16> {
        let stage_tasks =
            self.members.all.iter().flat_map(|(id, member)| StageTask::all_of(*id, member, &self.members));
        let sliced = self.members.sliced.iter().filter(|(_, input)| self.members.all.contains_key(input));
        let stages = stage_tasks.map(|(stage, _)| stage).chain(sliced.map(|(stage, _)| *stage));
        stages.filter(|&stage| stage > self.stage).min()
    }

    /// Those of the current stage. Every worker has the same.
    fn slicers(&self, arrangements: &Arrangements) -> Vec<Slicer> {
        let upper = self.members.upper;
        let span = Span { lower: Some(arrangements.live_frontier()), floor: upper, upper };
        let inputs =
            self.members.sliced.iter().filter(|(stage, id)| *stage == self.stage && self.members.all.contains_key(id));
        let slicings = Vec::from_iter(
            inputs.flat_map(|(_, id)| arrangements.graph.readers(*id).slicings.iter().map(|it| (*id, it))),
        );
        let max_bytes = arrangements.work_bytes() / slicings.len().max(1);
        let slicer = |(id, slicing): (ArrangementId, &Arc<_>)| {
            let rows = arrangements.rows(&arrangements[id], self.members.hot.get(&id).cloned().unwrap_or_default());
            Slicer::new(Arc::clone(slicing), &rows, span, max_bytes)
        };
        slicings.into_iter().map(slicer).collect()
    }

    /// What has arrived for each arrangement, and is not yet in its spines.
    pub fn unfinished_bytes(&self) -> Vec<(ArrangementId, usize)> {
        let (merge_buffers, reducing) = match &self.phase {
            Phase::Sending(sending) => (Some(&sending.merge_buffers), None),
            Phase::Landing(landing) => (Some(&landing.merge_buffers), landing.reducing_bytes()),
            Phase::Slicing(_) | Phase::Between => (None, None),
        };
        let merge_buffers = merge_buffers.into_iter().flatten().chain(&self.early_merge_buffers);
        merge_buffers
            .map(|((id, _), merge_buffer)| (*id, merge_buffer.size_bytes()))
            .chain(reducing)
            .chain(self.loops.size_bytes())
            .collect()
    }

    fn hear(&mut self, stage_summary: &StageSummary, workers: u32, arrangements: &mut Arrangements) {
        self.members.remove(&stage_summary.left, arrangements);
        self.members.note_changed(stage_summary.changed.iter().chain(&stage_summary.published).copied());
        // Only some workers have woken these.
        for id in self.woken.drain(..).filter(|id| !self.members.changed.contains(id)) {
            self.members.all.remove(&id);
        }
        for &table in &stage_summary.published {
            arrangements.get_mut(table).into_iter().for_each(|table| table.publish(self.members.upper));
        }
        self.members.passes.iter_mut().for_each(|passes| passes.covered.clone_from(&stage_summary.covered));
        stage_summary.hot.iter().for_each(|&(id, key_hash)| self.members.spread(id, key_hash, workers, arrangements));
        for (&id, &floor) in &stage_summary.floors {
            if self.members.shards(id, arrangements).is_some() {
                arrangements[id].set_since(floor);
            }
        }
    }

    fn start_stage(&mut self, slicers: &[Slicer], arrangements: &mut Arrangements, links: &Links) -> Result<()> {
        self.woken =
            slicers.iter().flat_map(Slicer::concerned).filter(|id| !self.members.all.contains_key(id)).collect();
        self.woken.iter().for_each(|id| self.members.wake(*id, arrangements));
        let (mut jobs, mut stage_summary) = (VecDeque::new(), StageSummary::default());
        stage_summary.left = std::mem::take(&mut self.overran);
        stage_summary.covered =
            self.members.passes.as_ref().and_then(|passes| passes.share.clone()).unwrap_or_default();
        // The stage's wait is charged to the first account that needs it.
        let mut account = if slicers.is_empty() { Account::Lagging } else { Account::Live };
        let shared_probes = SharedProbes::default();
        let is_given_up = |id: &ArrangementId| self.unsent.as_ref().is_some_and(|unsent| unsent.left.contains(id));
        for (&id, member) in &self.members.all {
            if self.members.shards(id, arrangements).is_none()
                || member.program.inputs.iter().chain([&id]).any(is_given_up)
            {
                stage_summary.left.insert(id);
                continue;
            }
            let stage_tasks = StageTask::all_of(id, member, &self.members);
            for (_, stage_task) in stage_tasks.filter(|(stage, _)| *stage == self.stage) {
                let Some(context) = self.context(id, arrangements, links) else { continue };
                let slice = slicers.iter().filter(|_| !member.behind).find_map(|slicer| slicer.slice(id));
                let context = Context { shared_probes: Some(&shared_probes), slice, ..context };
                let (span, wanted) = (context.span, context.wanted.cloned());
                account = account.min(member.account);
                let fits = |allowance| span.lower.is_some() || input_updates(member, arrangements) <= allowance;
                let job = self.allowance.updates(member.account).is_some_and(fits).then(|| stage_task.job(&context));
                match self.members.contain(id, job.transpose(), arrangements)?.flatten() {
                    Some(mut job) => {
                        job.wanted = wanted;
                        stage_summary.floors.extend(span.lower.is_none().then_some((id, span.floor)));
                        jobs.push_back((id, job));
                    }
                    None => drop(stage_summary.left.insert(id)),
                }
            }
        }
        // Only a stage summary can say which of the sliced views have changed.
        if let Some(derived) = slicers.is_empty().then(|| self.derived_locally()).flatten() {
            // None will say that of these.
            self.members.note_changed(derived);
            let shuffle = Shuffle::local(self.members.round, self.stage, stage_summary);
            self.phase = Phase::Sending(Sending::new(jobs, self.tuning, shuffle));
        } else {
            self.allowance.charge_stage(account);
            self.send(jobs, stage_summary, links);
        }
        if let (STAGES_PER_LEVEL, Phase::Sending(sending)) = (self.stage, &mut self.phase) {
            sending.merge_buffers = std::mem::take(&mut self.early_merge_buffers);
        }
        Ok(())
    }

    /// If the current stage is local, the members that it derives. Every worker finds the same.
    fn derived_locally(&self) -> Option<Vec<ArrangementId>> {
        let mut derived = Vec::new();
        for (&id, member) in &self.members.all {
            for (_, stage_task) in
                StageTask::all_of(id, member, &self.members).filter(|(stage, _)| *stage == self.stage)
            {
                if !stage_task.is_local(id, member, &self.members) {
                    return None;
                }
                derived.extend((stage_task == StageTask::Derive).then_some(id));
            }
        }
        Some(derived)
    }

    fn end(&self, arrangements: &mut Arrangements) {
        assert!(self.overran.is_empty(), "a stage follows each one in which a reducer may overrun");
        let is_tick = matches!(self.members.round, RoundId::Tick(_));
        for &id in self.members.all.keys() {
            match self.members.span(id, arrangements) {
                Some(span) => {
                    if span.lower.is_none() {
                        arrangements[id].built_at = span.upper;
                    }
                    arrangements[id].advance(span.upper);
                }
                None if is_tick => arrangements.get_mut(id).into_iter().for_each(Shards::halt),
                None => {}
            }
        }
        if is_tick {
            arrangements.set_live_frontier(self.members.upper);
        }
    }
}

/// What merely reading all of a member's inputs would cost.
fn input_updates(member: &Member, arrangements: &Arrangements) -> usize {
    let inputs = member.program.inputs.iter().filter_map(|input| arrangements.get(*input));
    inputs.map(|input| input.stats().stored_updates).sum()
}
