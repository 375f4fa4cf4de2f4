//! Decides, in a generation's first exchange, what the workers' state is still good for.
//!
//! Workers come to a generation with different pasts: one was in the last, one missed it, one has nothing. Each says
//! what it has of every view, in memory and in snapshots, and all put that together alike (`layout`). Every place keeps
//! what it has reached, so a round that some had finished and others had not loses nothing. A table's hot keys have one
//! source, the record that is saved with it.
//!
//! Nothing that a worker remembers outlives this exchange unless the merged note confirms it, so all leave it with the
//! same hot keys, frontiers and standings.

use std::collections::BTreeMap;
use std::sync::Arc;

use trace::{Batch, PlaceSet, Time};

use super::layout::{Assembly, Fallback, Holdings, Layout};
use super::trailing::TrailingHolds;
use crate::fault::Result;
use crate::gaps::Reach;
use crate::hot;
use crate::plan::ArrangementId;
use crate::round::Note;
use crate::shards::{Part, Shards, Shelf, Standing};

/// A view of which a generation must compute some places from its inputs' rows.
#[derive(Clone, Copy, Debug)]
pub struct Recomputation {
    pub view: ArrangementId,
    pub why: Fallback,
    /// How much of the view has been kept, from zero to one.
    pub built_share: f64,
}

/// Some places of a view that come from snapshots. They stay out of its spines until their layout is agreed.
pub(super) struct Offer {
    pub layout: Layout,
    pub since: Time,
    pub places: PlaceSet,
    pub batches: Vec<(Part, Batch)>,
}

/// What one worker brings to a generation's first exchange.
#[derive(Default)]
pub(super) struct Recovery {
    /// For each view of which it has kept some places: their layout, and which they are.
    kept: BTreeMap<ArrangementId, (Layout, PlaceSet)>,
    offers: BTreeMap<ArrangementId, Vec<Offer>>,
    /// Whether any of its tables' places came from memory, with the `since` that readers hold.
    knows_holds: bool,
}

impl Recovery {
    /// Takes the views back to the committed time `start`, and to what they have of the places `kept`.
    pub fn begin(start: Time, kept: &PlaceSet, shelf: &mut Shelf) -> Recovery {
        let mut recovery = Recovery { knows_holds: !kept.is_empty(), ..Recovery::default() };
        for id in views(shelf) {
            let places = kept.difference(&shelf[id].gaps.lost());
            let has_inputs = inputs_are_built(id, shelf);
            shelf[id].failure = None;
            match Layout::of(&shelf[id], start, shelf).filter(|_| has_inputs && !places.is_empty()) {
                Some(layout) => {
                    shelf[id].cut(layout.frontier, &places);
                    shelf[id].gaps.set(&places.complement(), Reach::Nothing, layout.frontier);
                    recovery.kept.insert(id, (layout, places));
                }
                None => shelf.reset(id),
            }
        }
        recovery
    }

    /// The worker's places that it has not kept of a view.
    pub fn lacking(&self, view: ArrangementId, shelf: &Shelf) -> PlaceSet {
        self.kept.get(&view).map_or_else(|| PlaceSet::clone(&shelf.owned), |(_, kept)| shelf.owned.difference(kept))
    }

    pub fn offer(&mut self, view: ArrangementId, offer: Offer) {
        self.offers.entry(view).or_default().push(offer);
    }

    /// The views that its snapshots have as of a time before `since`, each with the earliest such time.
    fn offered_before(&self, since: Time) -> BTreeMap<ArrangementId, Time> {
        let earliest = |offers: &[Offer]| offers.iter().map(|offer| offer.layout.earliest()).fold(since, Time::min);
        self.offers.iter().map(|(id, offers)| (*id, earliest(offers))).filter(|(_, time)| *time < since).collect()
    }

    /// Puts what this worker has in the first note. `since` is how far back it would have history if it knew no better,
    /// and but for the readers' `held` times.
    pub fn write(
        &self,
        note: &mut Note,
        start: Time,
        since: Time,
        mut held: BTreeMap<ArrangementId, Time>,
        shelf: &Shelf,
    ) -> Result<()> {
        let trailing = self.offered_before(since);
        for (&id, &time) in &trailing {
            held.entry(id).and_modify(|other| *other = time.min(*other)).or_insert(time);
        }
        note.kept_since = match self.knows_holds {
            true => shelf.iter().map(|(id, shards)| (id, shards.since())).collect(),
            false => shelf.needed_since(start, since, &held),
        };
        // Which checkpoint they are of is not known here, so they count as one at the start.
        let mut holds = TrailingHolds(std::mem::take(&mut note.saved_times));
        trailing.into_iter().for_each(|(id, time)| holds.add(start, id, time));
        note.saved_times = holds.0;
        for (id, shards) in shelf.iter() {
            let offers = self.offers.get(&id).map_or(&[][..], Vec::as_slice);
            note.latest_since.insert(id, offers.iter().map(|offer| offer.since).fold(shards.since(), Time::max));
            if !shards.program.is_table() {
                let kept = self.kept.get(&id).cloned().into_iter().collect();
                let offered = offers.iter().map(|offer| (offer.layout.clone(), offer.places.clone())).collect();
                let state_since = shards.spines().map(|(_, spine)| spine.since()).fold(Time::MIN, Time::max);
                note.holdings.insert(id, Holdings { kept, offered, state_since });
            } else if shards.program.may_spread {
                // The record is at one place, so only its owner has anything to say.
                let spells = hot::record::read(&shards.snapshot(Part::SPELLS), start)?;
                note.spells.extend((!spells.is_empty()).then_some((id, spells)));
            }
        }
        Ok(())
    }

    /// Gives every arrangement the hot keys, the frontier and the standing that follow from the merged note.
    pub fn settle(mut self, mut note: Note, start: Time, shelf: &mut Shelf) -> Vec<Recomputation> {
        let mut recomputations = Vec::new();
        shelf.common_program = note.programs.first().copied().filter(|_| note.programs.len() == 1);
        // For each arrangement, the time from which every worker can read it and all that it is made from.
        let mut readable = BTreeMap::new();
        for id in shelf.order() {
            let [wanted, latest] =
                [&note.kept_since, &note.latest_since].map(|times| times.get(&id).copied().unwrap_or(Time::MIN));
            let program = shelf[id].program.clone();
            if program.is_table() {
                shelf[id].set_since(wanted);
                if program.may_spread {
                    // The record forgets spells along with its history, so no worker may keep the table for longer.
                    shelf[id].set_since(latest);
                    shelf[id].hot = Arc::new(note.spells.remove(&id).unwrap_or_default());
                }
                readable.insert(id, latest.max(wanted));
                continue;
            }
            let since = program.inputs.iter().map(|input| readable[input]).fold(latest, Time::max);
            readable.insert(id, since);
            let holdings = note.holdings.remove(&id).unwrap_or_default();
            let Assembly { layout, cuts, fallback } = holdings.assemble(&shelf[id], latest, since, shelf);
            if layout.as_ref().is_none_or(|layout| !layout.gaps.lost().is_empty()) {
                let why = note.history_lost.filter(|_| fallback == Fallback::HistoryMerged).unwrap_or(fallback);
                let built_share = layout.as_ref().map_or(0.0, |layout| layout.gaps.built_share());
                recomputations.push(Recomputation { view: id, why, built_share });
            }
            match layout {
                Some(layout) => {
                    keep(&mut shelf[id], layout, self.offers.remove(&id).unwrap_or_default(), start);
                    cuts.iter().for_each(|(places, after)| shelf[id].pop_within(places, *after));
                    shelf[id].set_since(latest);
                }
                None => {
                    shelf.reset(id);
                    shelf[id].set_since(wanted);
                }
            }
            let is_current = shelf[id].is_complete_through(start)
                && program.inputs.iter().all(|input| shelf[*input].standing == Standing::Live);
            shelf[id].standing = if is_current { Standing::Live } else { Standing::Waiting };
        }
        recomputations
    }
}

/// Every view, after all that it reads.
fn views(shelf: &Shelf) -> Vec<ArrangementId> {
    shelf.order().into_iter().filter(|id| !shelf[*id].program.is_table()).collect()
}

/// A view's guests lie where its inputs' hot keys say, so it is of no use once an input has been emptied.
fn inputs_are_built(view: ArrangementId, shelf: &Shelf) -> bool {
    shelf[view].program.inputs.iter().all(|input| shelf[*input].frontier.is_some())
}

/// Gives a view the agreed `layout`, and those of its own places and of the `offers` that are part of that.
fn keep(view: &mut Shards, layout: Layout, offers: Vec<Offer>, start: Time) {
    let lost = layout.gaps.lost();
    for offer in offers.into_iter().filter(|offer| !offer.places.difference(&lost).is_empty()) {
        offer.batches.into_iter().for_each(|(part, batch)| view.inherit(part, batch));
    }
    if !lost.is_empty() {
        view.cut(layout.frontier, &lost.complement());
        view.built_at = start;
    }
    view.frontier = Some(layout.frontier);
    view.hot = Arc::new(layout.hot);
    view.gaps = layout.gaps;
}
