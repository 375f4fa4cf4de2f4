//! A round: advances some arrangements to one time, stage by stage.
//!
//! Stage zero takes input to the tables, and each later stage updates the arrangements that read only
//! earlier ones. A stage in which nothing can have changed is skipped by all workers alike, so an idle
//! tick is one exchange of empty notes.

mod job;
mod members;
mod note;
mod pile;
mod shuffle;
mod stage;

pub(crate) use members::Members;
pub(crate) use note::Note;
pub(crate) use shuffle::Links;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trace::{Batch, PlaceSet, Time};

use crate::exchange::Round;
use crate::fault::Result;
use crate::plan::ArrangementId;
use crate::reduce::Method;
use crate::routes::WorkerId;
use crate::shards::{Part, Shelf};
use crate::worker::Input;
use job::Job;
use members::Member;
use shuffle::Shuffle;
use stage::{Landing, Sending};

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
    Opened { note: Note, tables: Vec<(ArrangementId, Batch)> },
    /// Every remaining member is up to date on this worker.
    Ended,
}

/// What a member does in a stage.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    Derive,
    /// Sums overflow at their key's owner, and error rows are kept at one place: so they go a stage later.
    Audit,
}

enum Phase {
    Sending(Sending),
    Landing(Landing),
    Between,
}

/// One round on one worker.
pub(crate) struct Pass {
    pub members: Members,
    /// The rows that a view may read on one worker before it leaves the round.
    pub allowance: usize,
    /// In a rebuild, the places to recompute.
    pub wanted: Option<PlaceSet>,
    changed: BTreeSet<ArrangementId>,
    stage: u16,
    phase: Phase,
}

impl Pass {
    /// A round with no members, after its stage zero.
    pub fn new(round: Round, upper: Time) -> Pass {
        let members = Members { round, upper, all: BTreeMap::new() };
        Pass { members, allowance: usize::MAX, wanted: None, changed: BTreeSet::new(), stage: 0, phase: Phase::Between }
    }

    /// A round that starts at stage zero, with this worker's input and note.
    pub fn open(round: Round, upper: Time, inputs: Vec<Input>, note: Note, shelf: &Shelf, links: &Links) -> Pass {
        let mut pass = Pass::new(round, upper);
        for (id, shards) in shelf.iter().filter(|(_, shards)| shards.program.is_table()) {
            pass.members.add(id, shards);
        }
        let mut by_table = BTreeMap::<ArrangementId, Vec<Input>>::new();
        inputs.into_iter().for_each(|input| by_table.entry(input.table).or_default().push(input));
        let job = |(id, inputs)| Some((id, Job::admit(&pass.members.all.get(&id)?.program, inputs, upper)));
        let jobs = by_table.into_iter().filter_map(job).collect();
        pass.send(jobs, note, links);
        pass
    }

    fn send(&mut self, jobs: VecDeque<(ArrangementId, Job)>, note: Note, links: &Links) {
        let programs = self.members.all.iter().map(|(id, member)| (*id, member.program.clone())).collect();
        let shuffle = Shuffle::new(self.members.round, self.stage, programs, note, links);
        self.phase = Phase::Sending(Sending::new(jobs, self.allowance, shuffle));
    }

    pub fn step(&mut self, shelf: &mut Shelf, links: &mut Links) -> Result<Progress<Milestone>> {
        match &mut self.phase {
            Phase::Sending(sending) => match sending.step(&self.members, shelf, links)? {
                Progress::Blocked => return Ok(Progress::Blocked),
                Progress::Moved => {}
                Progress::Done(landing) => {
                    self.hear(&landing.note, shelf);
                    self.phase = Phase::Landing(landing);
                }
            },
            Phase::Landing(landing) => {
                if !landing.step(&self.members, shelf)? {
                    let (note, tables) = (std::mem::take(&mut landing.note), std::mem::take(&mut landing.tables));
                    self.phase = Phase::Between;
                    if self.stage == 0 {
                        return Ok(Progress::Done(Milestone::Opened { note, tables }));
                    }
                }
            }
            Phase::Between => {
                let stages = self.members.all.iter().flat_map(|(id, member)| self.duties(*id, member));
                let Some(next) = stages.map(|(stage, _)| stage).filter(|&stage| stage > self.stage).min() else {
                    self.end(shelf);
                    return Ok(Progress::Done(Milestone::Ended));
                };
                self.stage = next;
                self.start_stage(shelf, links)?;
            }
        }
        Ok(Progress::Moved)
    }

    fn hear(&mut self, note: &Note, shelf: &mut Shelf) {
        self.members.remove(note.left.clone());
        self.changed.extend(&note.changed);
        for (&id, &floor) in &note.floors {
            if self.members.shards(id, shelf).is_some() {
                shelf[id].set_since(floor);
            }
        }
    }

    /// The stages in which a member has work, as far as the notes so far tell.
    fn duties(&self, id: ArrangementId, member: &Member) -> impl Iterator<Item = (u16, Duty)> + use<> {
        let program = &member.program;
        let behind = member.behind && !self.wanted.as_ref().is_some_and(PlaceSet::is_empty);
        let ticking = program.follows_the_clock() && self.members.round != Round::Rebuild;
        let stirred = ticking || program.inputs.iter().any(|input| self.changed.contains(input));
        let sums = matches!(program.method, Some(Method::Accumulate(_)));
        let derive = (behind || stirred).then_some((program.stage, Duty::Derive));
        let audit = (sums && (behind || self.changed.contains(&id))).then_some((program.stage + 1, Duty::Audit));
        derive.into_iter().chain(audit)
    }

    fn start_stage(&mut self, shelf: &mut Shelf, links: &Links) -> Result<()> {
        let (mut jobs, mut note) = (VecDeque::new(), Note::default());
        for (&id, member) in &self.members.all {
            let Some(span) = self.members.span(id, shelf) else {
                note.left.insert(id);
                continue;
            };
            for (_, duty) in self.duties(id, member).filter(|(stage, _)| *stage == self.stage) {
                let job = match duty {
                    Duty::Derive if span.lower.is_none() && self.is_too_large(member, shelf) => None,
                    Duty::Derive => {
                        let job = Job::derive(&member.program, span, shelf, links.me == WorkerId(0));
                        self.members.contain(id, job, shelf)?
                    }
                    Duty::Audit => Some(Job::audit(&member.program, span, &shelf[id].snapshot(Part::STATE))),
                };
                match job {
                    Some(mut job) => {
                        job.wanted.clone_from(&self.wanted);
                        note.floors.extend(span.lower.is_none().then_some((id, span.floor)));
                        jobs.push_back((id, job));
                    }
                    None => drop(note.left.insert(id)),
                }
            }
        }
        self.send(jobs, note, links);
        Ok(())
    }

    /// Whether merely reading a member's inputs would overrun the allowance.
    fn is_too_large(&self, member: &Member, shelf: &Shelf) -> bool {
        let inputs = member.program.inputs.iter().filter_map(|input| shelf.get(*input));
        inputs.map(|input| input.stats().stored_updates).sum::<usize>() > self.allowance
    }

    fn end(&self, shelf: &mut Shelf) {
        for &id in self.members.all.keys() {
            if self.members.shards(id, shelf).is_some() {
                shelf[id].frontier = Some(self.members.upper);
            }
        }
    }
}
