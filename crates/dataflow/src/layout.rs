//! What decides the contents of a view's spines, and which shards can therefore be put together.
//!
//! A view's rows follow from the committed tables, but where they lie and how far they reach do not. So each shard comes
//! with its [`Layout`]. Shards fit together if one laid the view out as the other did, for as far as both go, and over
//! inputs that are still laid out so. Whatever does not fit, or can't be brought up to date, is computed again.

use std::collections::BTreeMap;
use std::fmt;

use repr::{HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};

use crate::backfills::Backfills;
use crate::hot::HotKeys;
use crate::shards::{Arrangements, Shards};

/// All that decides what a view's spines hold, besides the committed tables. It identifies a build by its content, so
/// it can be kept with a shard's spines, and compared with any other whatever generations lie between them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The committed time through which the spines are complete, except in the backfills.
    pub frontier: Time,
    pub backfills: Backfills,
    /// The view's own hot keys, up to the frontier.
    pub hot: HotKeys,
    /// Those of each input. They decide where its broadcast rows lie, and which rows a scan of some key hashes has met.
    inputs: Vec<HotKeys>,
}

impl Layout {
    /// That of a view's spines when they are cut at the committed time `start`, unless they are of no use.
    pub fn of(view: &Shards, start: Time, arrangements: &Arrangements) -> Option<Layout> {
        let frontier = view.frontier().filter(|_| view.fault.is_none())?.min(start);
        let hot = view.hot.between(Time::MIN, frontier);
        let inputs = input_keys(view, frontier, arrangements);
        Some(Layout { frontier, backfills: view.backfills.cut(frontier), hot, inputs })
    }

    /// The time from which the inputs' history is needed to go on.
    pub fn earliest(&self) -> Time {
        self.backfills.earliest(self.frontier)
    }

    /// The time through which all of `range` is complete.
    pub fn complete_through(&self, range: HashRange) -> Option<Time> {
        self.backfills.reaches(&range.into(), self.frontier).iter().map(|(reach, _)| reach.complete_through()).min()?
    }

    /// That of key hashes which are complete through `time`, and have nothing later.
    pub fn as_of(&self, time: Time) -> Layout {
        Layout {
            frontier: time,
            backfills: Backfills::default(),
            hot: self.hot.between(Time::MIN, time),
            inputs: self.inputs.iter().map(|keys| keys.between(Time::MIN, time)).collect(),
        }
    }

    /// Whether spines of the `later` layout held the same as its own, from `since` to its frontier.
    pub fn leads_to(&self, later: &Layout, since: Time) -> bool {
        let splits = |layout: &Layout| {
            Vec::from_iter(layout.inputs.iter().chain([&layout.hot]).map(|keys| keys.between(since, self.frontier)))
        };
        since <= self.frontier && splits(self) == splits(later)
    }

    /// Whether it laid the view out as `other` did, as far as both go. Both must have forgotten the same.
    fn agrees_with(&self, other: &Layout) -> bool {
        let through = self.frontier.min(other.frontier);
        self.hot.between(Time::MIN, through) == other.hot.between(Time::MIN, through)
    }

    /// Whether the view's inputs, which are settled and readable from `since`, are still those that it was made from.
    fn fits_inputs(&self, view: &Shards, since: Time, arrangements: &Arrangements) -> bool {
        let recent = |mut all: Vec<HotKeys>| {
            all.iter_mut().for_each(|keys| keys.forget(since));
            all
        };
        view.program.inputs.iter().all(|input| arrangements[*input].frontier() >= Some(self.frontier))
            && recent(self.inputs.clone()) == recent(input_keys(view, self.frontier, arrangements))
    }
}

fn input_keys(view: &Shards, through: Time, arrangements: &Arrangements) -> Vec<HotKeys> {
    view.program.inputs.iter().map(|input| arrangements[*input].hot.between(Time::MIN, through)).collect()
}

/// Why some key hashes of a view are computed from its inputs' rows. Where there are several reasons, the last is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fallback {
    NotSaved,
    InputRecomputed,
    LayoutsDiffer,
    HistoryMerged,
    HistoryTooLong,
    MemoryShort,
}

impl fmt::Display for Fallback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Fallback::NotSaved => "neither a worker nor a snapshot has it",
            Fallback::InputRecomputed => "something that it reads has been computed anew",
            Fallback::LayoutsDiffer => "its shards were computed apart, and spread different keys",
            Fallback::HistoryMerged => "some worker no longer has the history since it was saved",
            Fallback::HistoryTooLong => "the history since the last checkpoint had grown too large to keep",
            Fallback::MemoryShort => "the history since the last checkpoint was given up for lack of memory",
        })
    }
}

/// What workers have of one view: the key hashes of each layout.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// What they have kept in memory.
    pub kept: BTreeMap<Layout, HashRanges>,
    /// What they have of the other key hashes, from snapshots.
    pub offered: BTreeMap<Layout, HashRanges>,
    /// The latest time before which one of them has merged any of its spines. A reducer's state keeps the least history.
    pub state_since: Time,
    /// Whether one of them has seen it keep pace with the ticks.
    pub keeps_pace: bool,
}

/// The most that can be made of some [`Holdings`].
pub(crate) struct Assembly {
    /// `None` if nothing is of use.
    pub layout: Option<Layout>,
    /// The key hashes that have updates beyond what the layout says, each with the time after which those are.
    pub cuts: Vec<(HashRanges, Time)>,
    /// Why the key hashes that hold nothing do, if there are any.
    pub fallback: Fallback,
}

impl Holdings {
    pub fn merge(mut self, other: Holdings) -> Holdings {
        for (own, other) in [(&mut self.kept, other.kept), (&mut self.offered, other.offered)] {
            for (layout, key_hashes) in other {
                let known = own.entry(layout).or_default();
                *known = known.union(&key_hashes);
            }
        }
        Holdings {
            state_since: self.state_since.max(other.state_since),
            keeps_pace: self.keeps_pace || other.keeps_pace,
            ..self
        }
    }

    /// Puts together all that fits what is kept, or else the latest snapshots. Every worker has the view's own history
    /// from `own_since`, and that of its inputs too from `since`.
    pub(crate) fn assemble(self, view: &Shards, own_since: Time, since: Time, arrangements: &Arrangements) -> Assembly {
        let mut fallback = Fallback::NotSaved;
        let earliest_usable = since.max(self.state_since);
        let mut furthest: Option<Layout> = None;
        let mut parts = Vec::new();
        for (mut layout, key_hashes) in self.kept.into_iter().rev().chain(self.offered.into_iter().rev()) {
            layout.hot.forget(own_since);
            let misfit = if layout.frontier < earliest_usable {
                Some(Fallback::HistoryMerged)
            } else if !layout.fits_inputs(view, since, arrangements) {
                Some(Fallback::InputRecomputed)
            } else {
                furthest.as_ref().filter(|it| !it.agrees_with(&layout)).map(|_| Fallback::LayoutsDiffer)
            };
            if let Some(misfit) = misfit {
                fallback = fallback.max(misfit);
                continue;
            }
            for (reach, key_hashes) in layout.backfills.reaches(&key_hashes, layout.frontier) {
                match reach.needs_history_from() {
                    Some(time) if time < earliest_usable => fallback = fallback.max(Fallback::HistoryMerged),
                    Some(_) => parts.push((reach, key_hashes)),
                    None => {}
                }
            }
            if furthest.as_ref().is_none_or(|it| it.frontier < layout.frontier) {
                furthest = Some(layout);
            }
        }
        let Some(furthest) = furthest.filter(|_| !parts.is_empty()) else {
            return Assembly { layout: None, cuts: Vec::new(), fallback };
        };
        let (backfills, cuts) = Backfills::of(parts, furthest.frontier);
        Assembly { layout: Some(Layout { backfills, ..furthest }), cuts, fallback }
    }
}
