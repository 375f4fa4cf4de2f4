//! The places of a view that have not come as far as its frontier, and the passes that take them there.
//!
//! Each place has a [`Reach`], and its spines hold exactly what that says, whatever the other places hold. A pass takes
//! the places that are furthest behind one bounded step on, and changes their spines only when it ends. So any worker's
//! shards can be kept or saved between any two steps, and put together with others that stopped elsewhere.
//!
//! Places go from one time to a later one by scanning the changes to the view's inputs, at some of the inputs' places in
//! each pass. A build does the same from nothing. Flows are linear, so the passes' outputs add up. A reducer is not: its
//! input is staged until all of it is there, and then reduced.
//!
//! A pass reads the view's own guests, rows and sums at places that it is not for. So no place goes past a time at which
//! another stands, or to which another is on its way.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trace::{PlaceRange, PlaceSet, Time};

use crate::program::Program;
use crate::reader::error_place;
use crate::reduce::Method;

/// The part of a build that is scanning. The rest is reducing.
const SCANNING_SHARE: f64 = 0.9;

/// What a view holds at some places.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Reach {
    Nothing,
    /// Everything up to `after`, if there is such a time. From then up to `through`, its guests and what its flow makes
    /// of the inputs' updates at the places `inputs`.
    Scanned {
        after: Option<Time>,
        through: Time,
        inputs: PlaceSet,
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

    fn scanned(&self) -> Option<&PlaceSet> {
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
    /// The view's places that it is for.
    pub places: PlaceSet,
    pub upper: Time,
    pub work: Work,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// Each worker reads the inputs at some of its places among the `unscanned`. `is_alone` if no places are part of the
    /// way over the same times.
    Scan { unscanned: PlaceSet, is_alone: bool },
    /// Each worker reduces what is staged at some of its places.
    Reduce,
}

impl Pass {
    /// Whether a reducer's input is only staged, given the places that the workers have `covered` in it.
    pub fn is_staging(&self, covered: &PlaceSet) -> bool {
        match self.work {
            Work::Scan { is_alone, .. } => !is_alone || *covered != PlaceSet::all(),
            Work::Reduce => false,
        }
    }
}

/// Places by their reach. No place is in two sets, no set is empty, and no scan goes past a time of another reach.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Gaps(BTreeMap<Reach, PlaceSet>);

impl Gaps {
    /// The gaps below `frontier` of a view whose places all have one reach.
    pub fn everywhere(reach: Reach, frontier: Time) -> Gaps {
        let mut gaps = Gaps::default();
        gaps.set(&PlaceSet::all(), reach, frontier);
        gaps
    }

    /// Those of a view that has `parts`, and nothing elsewhere. Also gives the places whose scans had gone too far for
    /// that, each with the time after which their updates must be discarded.
    pub fn of(parts: Vec<(Reach, PlaceSet)>, frontier: Time) -> (Gaps, Vec<(PlaceSet, Time)>) {
        let mut gaps = Gaps::everywhere(Reach::Nothing, frontier);
        let mut cuts = Vec::new();
        for (reach, places) in &parts {
            let limit = next_time(parts.iter().map(|(reach, _)| reach), reach.complete_through()).unwrap_or(frontier);
            let kept = reach.clone().cut(limit);
            cuts.extend((kept != *reach).then(|| (places.clone(), limit)));
            gaps.set(places, kept, frontier);
        }
        (gaps, cuts)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The places that hold nothing.
    pub fn lost(&self) -> PlaceSet {
        self.0.get(&Reach::Nothing).cloned().unwrap_or_default()
    }

    /// The time through which all places are complete, unless some have yet to be built.
    pub fn complete_through(&self, frontier: Time) -> Option<Time> {
        self.0.keys().map(Reach::complete_through).fold(Some(frontier), Option::min)
    }

    /// Whether some place has yet to be computed from the inputs' rows, and not only from their changes.
    pub fn is_building(&self) -> bool {
        self.complete_through(Time::MAX).is_none()
    }

    /// The places that are part of the way through a scan, each with the time after which their updates are of that.
    pub fn scans(&self) -> impl Iterator<Item = (&PlaceSet, Option<Time>)> {
        let scans = self.0.iter().filter(|(reach, _)| reach.scanned().is_some());
        scans.map(|(reach, places)| (places, reach.complete_through()))
    }

    /// The time from which the inputs' history is needed.
    pub fn earliest(&self, frontier: Time) -> Time {
        self.0.keys().filter_map(Reach::needs_history_from).fold(frontier, Time::min)
    }

    /// About how much of the view has been built, from zero to one.
    pub fn built_share(&self) -> f64 {
        let unbuilt = self.0.iter().filter(|(reach, _)| reach.complete_through().is_none());
        let share = |(reach, places): (&Reach, &PlaceSet)| {
            share_of_all(places) * (1.0 - SCANNING_SHARE * reach.scanned().map_or(0.0, share_of_all))
        };
        (1.0 - unbuilt.map(share).sum::<f64>()).max(0.0)
    }

    /// Divides `places` by their reach.
    pub fn reaches(&self, places: &PlaceSet, frontier: Time) -> Vec<(Reach, PlaceSet)> {
        let complete = self.0.values().fold(places.clone(), |rest, gap| rest.difference(gap));
        let behind = self.0.iter().map(|(reach, gap)| (reach.clone(), gap.intersection(places)));
        behind.chain([(Reach::Through(frontier), complete)]).filter(|(_, places)| !places.is_empty()).collect()
    }

    /// Gives `places` another reach.
    pub fn set(&mut self, places: &PlaceSet, reach: Reach, frontier: Time) {
        self.0.values_mut().for_each(|gap| *gap = gap.difference(places));
        if reach.complete_through() < Some(frontier) {
            let gap = self.0.entry(reach).or_default();
            *gap = gap.union(places);
        }
        self.0.retain(|_, gap| !gap.is_empty());
    }

    /// The gaps of the same spines, without their updates later than `frontier`.
    pub fn cut(&self, frontier: Time) -> Gaps {
        let mut gaps = Gaps::default();
        self.0.iter().for_each(|(reach, places)| gaps.set(places, reach.clone().cut(frontier), frontier));
        gaps
    }

    /// The pass for the places that are furthest behind. It goes no further than the next ones, which then join them.
    pub fn next_pass(&self, frontier: Time, program: &Program) -> Option<Pass> {
        let mut order = Vec::from_iter(&self.0);
        order.sort_by_key(|(reach, _)| (reach.complete_through(), reach.scanned().map(PlaceSet::width)));
        let &(from, places) = order.first()?;
        let lower = from.complete_through();
        let upper = next_time(self.0.keys(), lower).unwrap_or(frontier);
        assert!(from.times().all(|time| time <= upper), "a scan has passed other places: {self:?}");
        let scanned = from.scanned().cloned().unwrap_or_default();
        if scanned == PlaceSet::all() {
            // Its errors are those of all the sums, so the place that keeps them comes last.
            let others = places.difference(&PlaceRange::new(error_place(), error_place()).into());
            let must_wait = matches!(program.method, Some(Method::Accumulate(_))) && !others.is_empty();
            let places = if must_wait { others } else { places.clone() };
            return Some(Pass { from: from.clone(), places, upper, work: Work::Reduce });
        }
        let next = order.get(1).filter(|(next, _)| next.complete_through() == lower);
        let goal = next.and_then(|(next, _)| next.scanned());
        let unscanned = goal.cloned().unwrap_or_else(PlaceSet::all).difference(&scanned);
        let work = Work::Scan { unscanned, is_alone: goal.is_none() && from.scanned().is_none() };
        Some(Pass { from: from.clone(), places: places.clone(), upper, work })
    }

    /// Records a pass in which the workers have `covered` some places.
    pub fn end_pass(&mut self, pass: &Pass, covered: &PlaceSet, frontier: Time, program: &Program) {
        if pass.work == Work::Reduce {
            return self.set(covered, Reach::Through(pass.upper), frontier);
        }
        let inputs = pass.from.scanned().map_or_else(|| covered.clone(), |scanned| scanned.union(covered));
        let has_staged = program.staged.is_some() && pass.is_staging(covered);
        let reach = match inputs == PlaceSet::all() && !has_staged {
            true => Reach::Through(pass.upper),
            false => Reach::Scanned { after: pass.from.complete_through(), through: pass.upper, inputs },
        };
        self.set(&pass.places, reach, frontier);
    }
}

/// The first time later than `after` at which one of `reaches` stands, or to which it is on its way.
fn next_time<'a>(reaches: impl Iterator<Item = &'a Reach>, after: Option<Time>) -> Option<Time> {
    reaches.flat_map(Reach::times).filter(|&time| Some(time) > after).min()
}

fn share_of_all(places: &PlaceSet) -> f64 {
    places.width() as f64 / PlaceRange::ALL.width() as f64
}
