//! A round: advances some arrangements to one time, stage by stage.
//!
//! Stage zero takes input to the tables, and each later stage updates the arrangements that read only
//! earlier ones. A stage in which nothing can have changed is skipped by all workers alike, so an idle
//! tick is one exchange of empty notes.
//!
//! A stage in which no row changes its owner is **local**: each worker runs it without waiting for any other. It may
//! still meet errors, or give a view up, and the next exchange says so. If there is no next one, a tick can end all the
//! same, and is reopened for one more only if some worker has anything to say (`worker::reopening`).

mod allowance;
mod duty;
mod early;
mod entry;
mod job;
mod members;
mod note;
mod passes;
mod pile;
mod shuffle;
mod stage;

use allowance::Allowance;
pub(crate) use entry::Entry;
use members::Members;
pub(crate) use note::Note;
pub(crate) use pile::Pile;
pub(crate) use shuffle::Links;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trace::{Batch, PlaceSet, Time};

use crate::exchange::RoundId;
use crate::fault::Result;
use crate::linear::Context;
use crate::plan::ArrangementId;
use crate::routes::WorkerId;
use crate::saved::SpineId;
use crate::shards::{Shelf, Standing};
use crate::worker::Tuning;
use duty::{Duty, STAGES_PER_LEVEL};
use job::Job;
use members::Member;
use shuffle::{Shuffle, Target};
use stage::{Landing, Sending, Unsent};

/// The exchange for what the last local stages have to tell. It follows every stage that a plan can have.
const CLOSING_STAGE: u16 = u16::MAX - 1;

/// What a step came to.
pub(crate) enum Progress<T> {
    /// Waiting for other workers.
    Blocked,
    Moved,
    Done(T),
}

/// A point in a round at which the worker has something to decide.
pub(crate) enum Milestone {
    /// Stage zero is over. The round has yet to be given its views.
    Opened { note: Box<Note>, tables: Vec<(SpineId, Batch)> },
    /// Every remaining member is up to date on this worker.
    Ended,
}

enum Phase {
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
    /// `None` unless a local stage has run since the last exchange.
    unsent: Option<Unsent>,
    /// What stage zero has brought for views.
    early_piles: BTreeMap<Target, Pile>,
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
            unsent: None,
            early_piles: BTreeMap::new(),
        }
    }

    /// Makes the round start at stage zero, with this worker's input and note.
    pub fn open(mut self, mut entry: Entry, mut note: Note, shelf: &Shelf, links: &Links) -> Round {
        for (id, _) in shelf.iter().filter(|(_, shards)| shards.program.is_table()) {
            self.members.add(id, shelf);
        }
        let tables = BTreeSet::from_iter(entry.tables().chain(self.members.changed.iter().copied()));
        let early_jobs = self.early_jobs(&entry, &mut note, shelf, links);
        let job = |id| Some((id, entry.take_job(&self.context(id, shelf, links)?)));
        let jobs = tables.into_iter().filter_map(job).chain(early_jobs).collect();
        // Other workers may derive views that this one can't.
        let carried = shelf.iter().filter(|(_, shards)| shards.program.is_table() || shards.program.follows_input);
        let programs = carried.map(|(id, shards)| (id, shards.program.clone())).collect();
        let shuffle = Shuffle::new(self.members.round, self.stage, programs, note, links);
        self.phase = Phase::Sending(Sending::new(jobs, self.tuning, shuffle));
        self
    }

    /// What a member's jobs read, if this worker can still advance it.
    fn context<'a>(&'a self, id: ArrangementId, shelf: &'a Shelf, links: &Links) -> Option<Context<'a>> {
        let (span, hot) = (self.members.span(id, shelf)?, &self.members.hot);
        let passes = self.members.passes.as_ref();
        let wanted = passes.map(|passes| &passes.current.places).filter(|places| **places != PlaceSet::all());
        Some(Context {
            id,
            own: &shelf[id],
            span,
            shelf,
            hot,
            is_first_worker: links.me == WorkerId(0),
            wanted,
            share: passes.and_then(|passes| passes.share.as_ref()),
            clock: self.tuning.clock,
            only_pieces: false,
            admitted: None,
        })
    }

    fn send(&mut self, jobs: VecDeque<(ArrangementId, Job)>, mut note: Note, links: &Links) {
        let Unsent { left, errors } = self.unsent.take().unwrap_or_default();
        note.left.extend(left);
        let programs = self.members.all.iter().map(|(id, member)| (*id, member.program.clone())).collect();
        let mut shuffle = Shuffle::new(self.members.round, self.stage, programs, note, links);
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
    pub fn reopen(&mut self, previous: Time, shelf: &mut Shelf, links: &Links) {
        for (&id, member) in &self.members.all {
            if !member.program.is_table() && self.members.shards(id, shelf).is_some() {
                shelf[id].frontier = Some(previous);
            }
        }
        self.send_without_jobs(CLOSING_STAGE, links);
    }

    /// Has it end once more, when every worker has come this far.
    pub fn await_all(&mut self, links: &Links) {
        self.send_without_jobs(self.stage + 1, links);
    }

    fn send_without_jobs(&mut self, stage: u16, links: &Links) {
        self.stage = stage;
        self.send(VecDeque::new(), Note::default(), links);
    }

    /// Whether ending it changes no view's standing and starts no background round, neither of which could be undone.
    fn could_be_reopened(&self, shelf: &Shelf) -> bool {
        shelf.iter().all(|(id, shards)| match shards.standing {
            Standing::Live => self.members.all.contains_key(&id),
            Standing::Trying | Standing::Waiting => false,
            Standing::Background { .. } | Standing::Failed { .. } => true,
        })
    }

    /// Whether it has something to compute in its current stage.
    pub fn has_jobs(&self) -> bool {
        matches!(&self.phase, Phase::Sending(sending) if sending.has_jobs())
    }

    /// Does a step. Unless it `may_compute`, its jobs wait, and it only takes in and passes on what others send.
    pub fn step(&mut self, may_compute: bool, shelf: &mut Shelf, links: &mut Links) -> Result<Progress<Milestone>> {
        let began = self.allowance.is_limited().then(self.tuning.clock);
        let progress = self.step_phase(may_compute, shelf, links)?;
        if let Some(began) = began {
            self.allowance.charge_step((self.tuning.clock)().saturating_sub(began));
        }
        Ok(progress)
    }

    fn step_phase(&mut self, may_compute: bool, shelf: &mut Shelf, links: &mut Links) -> Result<Progress<Milestone>> {
        let allowance = &mut self.allowance;
        match &mut self.phase {
            Phase::Sending(sending) => match sending.step(may_compute, &self.members, allowance, shelf, links)? {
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
                    self.hear(&landing.note, links.workers, shelf);
                    self.phase = Phase::Landing(landing);
                }
            },
            Phase::Landing(landing) => {
                if !landing.step(&self.members, allowance, shelf)? {
                    let (note, tables) = (std::mem::take(&mut landing.note), std::mem::take(&mut landing.tables));
                    self.overran = std::mem::take(&mut landing.overran);
                    self.phase = Phase::Between;
                    if self.stage == 0 {
                        return Ok(Progress::Done(Milestone::Opened { note: Box::new(note), tables }));
                    }
                }
            }
            Phase::Between => {
                let stages = self.members.all.iter().flat_map(|(id, member)| Duty::all_of(*id, member, &self.members));
                let Some(next) = stages.map(|(stage, _)| stage).filter(|&stage| stage > self.stage).min() else {
                    if self.may_be_reopened() && !self.could_be_reopened(shelf) {
                        self.send_without_jobs(CLOSING_STAGE, links);
                        return Ok(Progress::Moved);
                    }
                    if self.members.passes.is_none() {
                        self.end(shelf);
                    } else if self.members.end_pass(shelf) {
                        self.stage = 0;
                        return Ok(Progress::Moved);
                    }
                    return Ok(Progress::Done(Milestone::Ended));
                };
                if self.stage == 0 {
                    self.members.begin_pass(shelf, self.tuning.pass_updates);
                }
                self.stage = next;
                self.start_stage(shelf, links)?;
                if let (STAGES_PER_LEVEL, Phase::Sending(sending)) = (self.stage, &mut self.phase) {
                    sending.piles = std::mem::take(&mut self.early_piles);
                }
            }
        }
        Ok(Progress::Moved)
    }

    /// What has arrived for each arrangement, and is not yet in its spines.
    pub fn unfinished_bytes(&self) -> Vec<(ArrangementId, usize)> {
        let (piles, reducing) = match &self.phase {
            Phase::Sending(sending) => (Some(&sending.piles), None),
            Phase::Landing(landing) => (Some(&landing.piles), landing.reducing_bytes()),
            Phase::Between => (None, None),
        };
        let piles = piles.into_iter().flatten().chain(&self.early_piles);
        piles.map(|((id, _), pile)| (*id, pile.size_bytes())).chain(reducing).collect()
    }

    fn hear(&mut self, note: &Note, workers: u32, shelf: &mut Shelf) {
        self.members.remove(note.left.clone(), shelf);
        self.members.changed.extend(&note.changed);
        self.members.passes.iter_mut().for_each(|passes| passes.covered.clone_from(&note.covered));
        note.hot.iter().for_each(|&(id, place)| self.members.spread(id, place, workers, shelf));
        for (&id, &floor) in &note.floors {
            if self.members.shards(id, shelf).is_some() {
                shelf[id].set_since(floor);
            }
        }
    }

    fn start_stage(&mut self, shelf: &mut Shelf, links: &Links) -> Result<()> {
        let (mut jobs, mut note) = (VecDeque::new(), Note::default());
        note.left = std::mem::take(&mut self.overran);
        note.covered = self.members.passes.as_ref().and_then(|passes| passes.share.clone()).unwrap_or_default();
        let mut is_only_for_behind = true;
        let is_given_up = |id: &ArrangementId| self.unsent.as_ref().is_some_and(|unsent| unsent.left.contains(id));
        for (&id, member) in &self.members.all {
            if self.members.shards(id, shelf).is_none() || member.program.inputs.iter().chain([&id]).any(is_given_up) {
                note.left.insert(id);
                continue;
            }
            let duties = Duty::all_of(id, member, &self.members);
            for (_, duty) in duties.filter(|(stage, _)| *stage == self.stage) {
                let Some(context) = self.context(id, shelf, links) else { continue };
                let (span, wanted) = (context.span, context.wanted.cloned());
                is_only_for_behind &= member.behind;
                let fits = |allowance| span.lower.is_some() || input_updates(member, shelf) <= allowance;
                let job = self.allowance.updates(member.behind).is_some_and(fits).then(|| duty.job(&context));
                match self.members.contain(id, job.transpose(), shelf)?.flatten() {
                    Some(mut job) => {
                        job.wanted = wanted;
                        note.floors.extend(span.lower.is_none().then_some((id, span.floor)));
                        jobs.push_back((id, job));
                    }
                    None => drop(note.left.insert(id)),
                }
            }
        }
        if let Some(derived) = self.derived_locally() {
            // No note will say which of them have changed.
            self.members.changed.extend(derived);
            let shuffle = Shuffle::local(self.members.round, self.stage, note);
            self.phase = Phase::Sending(Sending::new(jobs, self.tuning, shuffle));
        } else {
            self.allowance.charge_stage(is_only_for_behind);
            self.send(jobs, note, links);
        }
        Ok(())
    }

    /// If the current stage is local, the members that it derives. Every worker finds the same.
    fn derived_locally(&self) -> Option<Vec<ArrangementId>> {
        let mut derived = Vec::new();
        for (&id, member) in &self.members.all {
            for (_, duty) in Duty::all_of(id, member, &self.members).filter(|(stage, _)| *stage == self.stage) {
                if !duty.is_local(id, member, &self.members) {
                    return None;
                }
                derived.extend((duty == Duty::Derive).then_some(id));
            }
        }
        Some(derived)
    }

    fn end(&self, shelf: &mut Shelf) {
        assert!(self.overran.is_empty(), "a stage follows each one in which a reducer may overrun");
        for &id in self.members.all.keys() {
            if let Some(span) = self.members.span(id, shelf) {
                if span.lower.is_none() {
                    shelf[id].built_at = span.upper;
                }
                shelf[id].frontier = Some(span.upper);
            }
        }
    }
}

/// What merely reading all of a member's inputs would cost.
fn input_updates(member: &Member, shelf: &Shelf) -> usize {
    let inputs = member.program.inputs.iter().filter_map(|input| shelf.get(*input));
    inputs.map(|input| input.stats().stored_updates).sum()
}
