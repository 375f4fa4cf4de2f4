//! One stage on one worker: runs its jobs into a shuffle, then lands what arrived in the spines.
//!
//! Nothing lands until every worker's note has come, so an arrangement that any of them gave up on is
//! left as it was on all. A local stage lands at once, and is undone if a later note says so.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trace::Batch;

use super::job::Job;
use super::note::Note;
use super::passes::Passes;
use super::pile::Pile;
use super::shuffle::{Links, Shuffle, Target};
use super::{Allowance, Members, Progress};
use crate::fault::Result;
use crate::observer;
use crate::plan::ArrangementId;
use crate::reduce::{Method, Reduction};
use crate::saved::SpineId;
use crate::shards::{Part, Shards, Shelf};
use crate::worker::Tuning;

/// Once slow views have together had half an allowance in a stage, each further one gets this much less.
const CROWDED_ALLOWANCE_DIVISOR: usize = 16;

/// The first half of a stage.
pub(super) struct Sending {
    jobs: VecDeque<(ArrangementId, Job)>,
    tuning: Tuning,
    /// What the jobs that have ended cost for their time alone.
    slow_updates: usize,
    shuffle: Shuffle,
    pub piles: BTreeMap<Target, Pile>,
}

/// The second half.
pub(super) struct Landing {
    pub note: Note,
    pub piles: BTreeMap<Target, Pile>,
    reduction: Option<(ArrangementId, Reduction)>,
    /// The arrangements whose reducers were given up for overrunning the allowance. They must leave in the next stage.
    pub overran: BTreeSet<ArrangementId>,
    /// What was added to tables.
    pub tables: Vec<(SpineId, Batch)>,
}

/// What local stages have to tell the other workers.
#[derive(Default)]
pub(super) struct Unsent {
    /// The arrangements that this worker gave up on.
    pub left: BTreeSet<ArrangementId>,
    pub errors: Vec<(Target, Batch)>,
}

impl Sending {
    pub fn new(jobs: VecDeque<(ArrangementId, Job)>, tuning: Tuning, shuffle: Shuffle) -> Sending {
        Sending { jobs, tuning, slow_updates: 0, shuffle, piles: BTreeMap::new() }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Once a local stage is done: what it has to tell.
    pub fn take_unsent(&mut self, landing: &mut Landing) -> Option<Unsent> {
        self.shuffle.is_local().then(|| {
            let left = std::mem::take(&mut landing.note).left;
            landing.piles.retain(|(id, _), _| !left.contains(id));
            Unsent { left, errors: std::mem::take(&mut self.shuffle.unsent) }
        })
    }

    pub fn step(
        &mut self,
        may_compute: bool,
        members: &Members,
        allowance: &mut Allowance,
        shelf: &mut Shelf,
        links: &mut Links,
    ) -> Result<Progress<Landing>> {
        let mut moved = self.merge(members, shelf)?;
        if !moved && may_compute && self.shuffle.has_room() {
            moved = self.produce(members, allowance, shelf, links)?;
        }
        if self.jobs.is_empty() {
            self.shuffle.close();
        }
        moved |= self.shuffle.pump(links)?;
        for (target, batch) in self.shuffle.arrived.drain(..) {
            self.piles.entry(target).or_insert_with(|| Pile::new(batch.schema())).push(batch);
        }
        self.piles.retain(|(id, _), _| members.shards(*id, shelf).is_some());
        Ok(if self.shuffle.is_done() {
            let (note, piles) = (std::mem::take(&mut self.shuffle.note), std::mem::take(&mut self.piles));
            Progress::Done(Landing { note, piles, reduction: None, overran: BTreeSet::new(), tables: Vec::new() })
        } else if moved {
            Progress::Moved
        } else {
            Progress::Blocked
        })
    }

    /// Does a step of merging what has arrived, and says whether there was any.
    fn merge(&mut self, members: &Members, shelf: &mut Shelf) -> Result<bool> {
        let Some((&(id, _), pile)) = self.piles.iter_mut().find(|(_, pile)| pile.has_work()) else { return Ok(false) };
        members.attempt(id, || Ok(pile.work()), shelf)?;
        Ok(true)
    }

    fn produce(
        &mut self,
        members: &Members,
        allowance: &mut Allowance,
        shelf: &mut Shelf,
        links: &Links,
    ) -> Result<bool> {
        let Some((id, job)) = self.jobs.front_mut() else { return Ok(false) };
        let id = *id;
        observer::turn_to(id);
        allowance.turn_to(members.is_behind(id));
        let fits = |allowance| {
            let is_crowded_out =
                self.slow_updates > allowance / 2 && job.slow_updates > allowance / CROWDED_ALLOWANCE_DIVISOR;
            job.read_updates <= allowance && !is_crowded_out
        };
        let is_allowed =
            |view: &Shards| view.program.is_table() || allowance.updates(members.is_behind(id)).is_some_and(fits);
        let going = members.shards(id, shelf).is_some_and(is_allowed);
        let cost_before = job.read_updates;
        match going.then(|| members.attempt(id, || job.step(), shelf)).transpose()?.flatten() {
            Some(sorted) => {
                shelf[id].work_updates += (job.read_updates - cost_before) as u64;
                if let Some((part, batch)) = sorted {
                    shelf[id].computed_updates += batch.len() as u64;
                    self.shuffle.push((id, part), batch, links);
                }
                if job.is_done() {
                    let hot = job.hot_keys(links.workers, self.tuning.hot_updates);
                    self.shuffle.note.hot.extend(hot.into_iter().map(|place| (id, place)));
                    self.end_job();
                }
            }
            None => {
                self.shuffle.note.left.insert(id);
                self.end_job();
            }
        }
        Ok(true)
    }

    fn end_job(&mut self) {
        self.slow_updates += self.jobs.pop_front().map_or(0, |(_, job)| job.slow_updates);
    }
}

impl Landing {
    /// Does a step of merging or reducing, and says whether there was any.
    pub fn step(&mut self, members: &Members, allowance: &mut Allowance, shelf: &mut Shelf) -> Result<bool> {
        if let Some((id, reduction)) = self.reduction.take() {
            if members.shards(id, shelf).is_some() {
                observer::turn_to(id);
                self.reduce(id, reduction, members, allowance, shelf)?;
            }
            return Ok(true);
        }
        let Some((target @ (id, part), mut pile)) = self.piles.pop_first() else { return Ok(false) };
        let Some(span) = members.span(id, shelf) else { return Ok(true) };
        allowance.turn_to(members.is_behind(id));
        let is_staging = members.passes.as_ref().is_some_and(Passes::is_staging);
        let staged = shelf[id].program.staged.filter(|_| is_staging && part == Part::ROWS);
        let Some(closed) = members.attempt(id, || Ok(pile.close()), shelf)? else { return Ok(true) };
        match (closed, shelf[id].program.method.clone()) {
            (Some(batch), _) if staged.is_some() => self.land((id, staged.unwrap_or(part)), batch, shelf),
            (Some(batch), Some(method)) if part == Part::ROWS => {
                self.reduction = Some((id, Reduction::new(&method, batch, span, &self.note.aliases, &mut shelf[id])));
            }
            (Some(batch), _) => self.land(target, batch, shelf),
            (None, _) => drop(self.piles.insert(target, pile)),
        }
        Ok(true)
    }

    fn reduce(
        &mut self,
        id: ArrangementId,
        mut reduction: Reduction,
        members: &Members,
        allowance: &mut Allowance,
        shelf: &mut Shelf,
    ) -> Result<()> {
        allowance.turn_to(members.is_behind(id));
        let cost_before = reduction.read_updates();
        let outcome = members.attempt(id, || reduction.step(), shelf)?;
        shelf[id].work_updates += (reduction.read_updates() - cost_before) as u64;
        let may_overrun = shelf[id].program.method.as_ref().is_some_and(Method::is_unbounded);
        match outcome {
            Some(Some(batches)) => batches.into_iter().for_each(|(part, batch)| self.land((id, part), batch, shelf)),
            Some(None) if may_overrun && Some(reduction.read_updates()) > allowance.updates(members.is_behind(id)) => {
                self.overran.insert(id);
            }
            Some(None) => self.reduction = Some((id, reduction)),
            None => {}
        }
        Ok(())
    }

    /// What the reducer that is at work holds.
    pub fn reducing_bytes(&self) -> Option<(ArrangementId, usize)> {
        self.reduction.as_ref().map(|(id, reduction)| (*id, reduction.size_bytes()))
    }

    fn land(&mut self, (id, part): Target, batch: Batch, shelf: &mut Shelf) {
        if shelf[id].program.is_table() && !batch.is_empty() {
            self.tables.push((SpineId::new(id, part), batch.clone()));
        }
        shelf[id].push(part, batch);
    }
}
