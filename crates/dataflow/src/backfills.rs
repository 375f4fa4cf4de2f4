//! The key hashes of a view that have not come as far as its frontier, and the passes that take them there.
//!
//! Each key hash has a [`Reach`], and its spines hold exactly what that says, whatever the other key hashes hold. A pass takes
//! the key hashes that are furthest behind one bounded step on, and changes their spines only when it ends. So any worker's
//! shards can be kept or saved between any two steps, and put together with others that stopped elsewhere.
//!
//! Key hashes go from one time to a later one by scanning the changes to the view's inputs, at some of the inputs' key hashes in
//! each pass. A build does the same from nothing. Flows are linear, so the passes' outputs add up. A reducer is not: its
//! input is staged until all of it is there, and then reduced.
//!
//! A pass reads the view's own broadcast rows, rows and sums at key hashes that it is not for. So no key hash goes past a time at which
//! another stands, or to which another is on its way.

use std::collections::BTreeMap;

use repr::{HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};

use crate::program::Program;
use crate::reader::error_key_hash;
use crate::reduce::Method;

/// The part of a build that is scanning. The rest is reducing.
const SCANNING_SHARE: f64 = 0.9;

/// What a view holds at some key hashes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reach {
    Nothing,
    /// Everything up to `after`, if there is such a time. From then up to `through`, its broadcast rows and what its flow makes
    /// of the inputs' updates at the key hashes `inputs`.
    Scanned {
        after: Option<Time>,
        through: Time,
        inputs: HashRanges,
    },
    /// Everything up to this time.
    Through(Time),
}

impl Reach {
    /// The time up to which it has everything.
    pub fn complete_through(&self) -> Option<Time> {
        match *self {
            Reach::Nothing => None,
            Reach::Scanned { after, .. } => after,
            Reach::Through(time) => Some(time),
        }
    }

    /// The time from which the inputs' history is needed to go on.
    pub fn needs_history_from(&self) -> Option<Time> {
        self.times().min()
    }

    /// The time at which it stands, and that to which it is on its way.
    fn times(&self) -> impl Iterator<Item = Time> + use<> {
        let goal = if let Reach::Scanned { through, .. } = *self { Some(through) } else { None };
        self.complete_through().into_iter().chain(goal)
    }

    fn scanned(&self) -> Option<&HashRanges> {
        if let Reach::Scanned { inputs, .. } = self { Some(inputs) } else { None }
    }

    /// What is left without the updates later than `time`.
    fn cut(self, time: Time) -> Reach {
        match self {
            _ if self.complete_through() >= Some(time) => Reach::Through(time),
            Reach::Scanned { after, through, inputs } => Reach::Scanned { after, through: through.min(time), inputs },
            earlier => earlier,
        }
    }
}

/// One step towards the frontier, on all workers together.
#[derive(Clone, Debug)]
pub(crate) struct Pass {
    pub from: Reach,
    /// The view's key hashes that it is for.
    pub key_hashes: HashRanges,
    pub upper: Time,
    pub work: Work,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// Each worker reads the inputs at some of its key hashes among the `unscanned`. `is_alone` if no key hashes are part of the
    /// way over the same times.
    Scan { unscanned: HashRanges, is_alone: bool },
    /// Each worker reduces what is staged at some of its key hashes.
    Reduce,
}

impl Pass {
    /// Whether a reducer's input is only staged, given the key hashes that the workers have `covered` in it.
    pub fn is_staging(&self, covered: &HashRanges) -> bool {
        match self.work {
            Work::Scan { is_alone, .. } => !is_alone || *covered != HashRanges::all(),
            Work::Reduce => false,
        }
    }
}

/// Key hashes by their reach. No key hash is in two sets, no set is empty, and no scan goes past a time of another reach.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Backfills(BTreeMap<Reach, HashRanges>);

impl Backfills {
    /// The backfills below `frontier` of a view whose key hashes all have one reach.
    pub fn everywhere(reach: Reach, frontier: Time) -> Backfills {
        let mut backfills = Backfills::default();
        backfills.set(&HashRanges::all(), reach, frontier);
        backfills
    }

    /// Those of a view that has `parts`, and nothing elsewhere. Also gives the key hashes whose scans had gone too far for
    /// that, each with the time after which their updates must be discarded.
    pub fn of(parts: Vec<(Reach, HashRanges)>, frontier: Time) -> (Backfills, Vec<(HashRanges, Time)>) {
        let mut backfills = Backfills::everywhere(Reach::Nothing, frontier);
        let mut cuts = Vec::new();
        for (reach, key_hashes) in &parts {
            let limit = next_time(parts.iter().map(|(reach, _)| reach), reach.complete_through()).unwrap_or(frontier);
            let kept = reach.clone().cut(limit);
            cuts.extend((kept != *reach).then(|| (key_hashes.clone(), limit)));
            backfills.set(key_hashes, kept, frontier);
        }
        (backfills, cuts)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The key hashes that hold nothing.
    pub fn lost(&self) -> HashRanges {
        self.0.get(&Reach::Nothing).cloned().unwrap_or_default()
    }

    /// The time through which all key hashes are complete, unless some have yet to be built.
    pub fn complete_through(&self, frontier: Time) -> Option<Time> {
        self.0.keys().map(Reach::complete_through).fold(Some(frontier), Option::min)
    }

    /// Whether some key hash has yet to be computed from the inputs' rows, and not only from their changes.
    pub fn is_building(&self) -> bool {
        self.complete_through(Time::MAX).is_none()
    }

    /// The key hashes that are part of the way through a scan, each with the time after which their updates are of that.
    pub fn scans(&self) -> impl Iterator<Item = (&HashRanges, Option<Time>)> {
        let scans = self.0.iter().filter(|(reach, _)| reach.scanned().is_some());
        scans.map(|(reach, key_hashes)| (key_hashes, reach.complete_through()))
    }

    /// The time from which the inputs' history is needed.
    pub fn earliest(&self, frontier: Time) -> Time {
        self.0.keys().filter_map(Reach::needs_history_from).fold(frontier, Time::min)
    }

    /// About how much of the view has been built, from zero to one.
    pub fn built_share(&self) -> f64 {
        let unbuilt = self.0.iter().filter(|(reach, _)| reach.complete_through().is_none());
        let share = |(reach, key_hashes): (&Reach, &HashRanges)| {
            share_of_all(key_hashes) * (1.0 - SCANNING_SHARE * reach.scanned().map_or(0.0, share_of_all))
        };
        (1.0 - unbuilt.map(share).sum::<f64>()).max(0.0)
    }

    /// Divides `key_hashes` by their reach.
    pub fn reaches(&self, key_hashes: &HashRanges, frontier: Time) -> Vec<(Reach, HashRanges)> {
        let complete = self.0.values().fold(key_hashes.clone(), |rest, backfill| rest.difference(backfill));
        let behind = self.0.iter().map(|(reach, backfill)| (reach.clone(), backfill.intersection(key_hashes)));
        behind.chain([(Reach::Through(frontier), complete)]).filter(|(_, key_hashes)| !key_hashes.is_empty()).collect()
    }

    /// Gives `key_hashes` another reach.
    pub fn set(&mut self, key_hashes: &HashRanges, reach: Reach, frontier: Time) {
        self.0.values_mut().for_each(|backfill| *backfill = backfill.difference(key_hashes));
        if reach.complete_through() < Some(frontier) {
            let backfill = self.0.entry(reach).or_default();
            *backfill = backfill.union(key_hashes);
        }
        self.0.retain(|_, backfill| !backfill.is_empty());
    }

    /// The backfills of the same spines, without their updates later than `frontier`.
    pub fn cut(&self, frontier: Time) -> Backfills {
        let mut backfills = Backfills::default();
        self.0.iter().for_each(|(reach, key_hashes)| backfills.set(key_hashes, reach.clone().cut(frontier), frontier));
        backfills
    }

    /// The pass for the key hashes that are furthest behind. It goes no further than the next ones, which then join them.
    pub fn next_pass(&self, frontier: Time, program: &Program) -> Option<Pass> {
        let mut order = Vec::from_iter(&self.0);
        order.sort_by_key(|(reach, _)| (reach.complete_through(), reach.scanned().map(HashRanges::width)));
        let &(from, key_hashes) = order.first()?;
        let lower = from.complete_through();
        let upper = next_time(self.0.keys(), lower).unwrap_or(frontier);
        assert!(from.times().all(|time| time <= upper), "a scan has passed other places: {self:?}");
        let scanned = from.scanned().cloned().unwrap_or_default();
        if scanned == HashRanges::all() {
            // Its errors are those of all the sums, so the key hash that keeps them comes last.
            let others = key_hashes.difference(&HashRange::new(error_key_hash(), error_key_hash()).into());
            let must_wait = matches!(program.method, Some(Method::Accumulate(_))) && !others.is_empty();
            let key_hashes = if must_wait { others } else { key_hashes.clone() };
            return Some(Pass { from: from.clone(), key_hashes, upper, work: Work::Reduce });
        }
        let next = order.get(1).filter(|(next, _)| next.complete_through() == lower);
        let goal = next.and_then(|(next, _)| next.scanned());
        let unscanned = goal.cloned().unwrap_or_else(HashRanges::all).difference(&scanned);
        let work = Work::Scan { unscanned, is_alone: goal.is_none() && from.scanned().is_none() };
        Some(Pass { from: from.clone(), key_hashes: key_hashes.clone(), upper, work })
    }

    /// Records a pass in which the workers have `covered` some key hashes.
    pub fn end_pass(&mut self, pass: &Pass, covered: &HashRanges, frontier: Time, program: &Program) {
        if pass.work == Work::Reduce {
            return self.set(covered, Reach::Through(pass.upper), frontier);
        }
        let inputs = pass.from.scanned().map_or_else(|| covered.clone(), |scanned| scanned.union(covered));
        let has_staged = program.staged.is_some() && pass.is_staging(covered);
        let reach = match inputs == HashRanges::all() && !has_staged {
            true => Reach::Through(pass.upper),
            false => Reach::Scanned { after: pass.from.complete_through(), through: pass.upper, inputs },
        };
        self.set(&pass.key_hashes, reach, frontier);
    }
}

/// The first time later than `after` at which one of `reaches` stands, or to which it is on its way.
fn next_time<'a>(reaches: impl Iterator<Item = &'a Reach>, after: Option<Time>) -> Option<Time> {
    reaches.flat_map(Reach::times).filter(|&time| Some(time) > after).min()
}

fn share_of_all(key_hashes: &HashRanges) -> f64 {
    key_hashes.width() as f64 / HashRange::ALL.width() as f64
}
