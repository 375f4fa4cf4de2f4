//! Decides, in a generation's first exchange, what the workers' state is still good for.
//!
//! Workers come to a generation with different pasts: one was in the last, one missed it, one has nothing. Each says
//! what it has of every view, in memory and in snapshots, and all put that together alike (`layout`). Every key hash keeps
//! what it has reached, so a round that some had finished and others had not loses nothing. A table's hot keys have one
//! source, the record that is saved with it.
//!
//! Nothing that a worker remembers outlives this exchange unless the merged stage summary confirms it, so all leave it with the
//! same hot keys, frontiers and view states.

use std::collections::BTreeMap;
use std::sync::Arc;

use repr::{ArrangementId, HashRanges, Time};
use trace::Batch;

use super::lagging::LaggingHolds;
use crate::backfills::Reach;
use crate::fault::{Fault, Result};
use crate::hot;
use crate::layout::{Assembly, Fallback, Holdings, Layout};
use crate::part::Part;
use crate::round::StageSummary;
use crate::shards::{Arrangements, Shards, ViewState};

/// A view of which a generation must compute some key hashes from its inputs' rows.
#[derive(Clone, Copy, Debug)]
pub struct Recomputation {
    pub view: ArrangementId,
    pub why: Fallback,
    /// How much of the view has been kept, from zero to one.
    pub built_share: f64,
}

/// Some key hashes of a view that come from snapshots. They stay out of its spines until their layout is agreed.
pub(super) struct Offer {
    pub layout: Layout,
    pub since: Time,
    pub key_hashes: HashRanges,
    pub batches: Vec<(Part, Batch)>,
}

/// What one worker brings to a generation's first exchange.
#[derive(Default)]
pub(super) struct Recovery {
    /// For each view of which it has kept some key hashes: their layout, and which they are.
    kept: BTreeMap<ArrangementId, (Layout, HashRanges)>,
    offers: BTreeMap<ArrangementId, Vec<Offer>>,
    /// Whether any of its tables' key hashes came from memory, with the `since` that readers hold.
    knows_holds: bool,
}

impl Recovery {
    /// Takes the views back to the committed time `start`, and to what they have of the key hashes `kept`.
    pub fn begin(start: Time, kept: &HashRanges, arrangements: &mut Arrangements) -> Recovery {
        let mut recovery = Recovery { knows_holds: !kept.is_empty(), ..Recovery::default() };
        for id in views(arrangements) {
            let key_hashes = kept.difference(&arrangements[id].backfills.lost());
            let has_inputs = inputs_are_built(id, arrangements);
            arrangements[id].failure = None;
            match Layout::of(&arrangements[id], start, arrangements).filter(|_| has_inputs && !key_hashes.is_empty()) {
                Some(layout) => {
                    arrangements[id].cut(layout.frontier, &key_hashes);
                    arrangements[id].backfills.set(&key_hashes.complement(), Reach::Nothing, layout.frontier);
                    recovery.kept.insert(id, (layout, key_hashes));
                }
                None => arrangements.reset(id),
            }
        }
        recovery
    }

    /// The worker's key hashes that it has not kept of a view.
    pub fn lacking(&self, view: ArrangementId, arrangements: &Arrangements) -> HashRanges {
        if arrangements[view].view_state == ViewState::Paused {
            return HashRanges::empty();
        }
        self.kept
            .get(&view)
            .map_or_else(|| HashRanges::clone(&arrangements.owned), |(_, kept)| arrangements.owned.difference(kept))
    }

    pub fn offer(&mut self, view: ArrangementId, offer: Offer) {
        self.offers.entry(view).or_default().push(offer);
    }

    /// The time from which the view that its snapshots and tails take least far must be brought up to date.
    pub fn earliest_offer(&self) -> Option<Time> {
        self.offered_before(Time::MAX).into_values().min()
    }

    /// The views that its snapshots have as of a time before `since`, each with the earliest such time.
    fn offered_before(&self, since: Time) -> BTreeMap<ArrangementId, Time> {
        let earliest = |offers: &[Offer]| offers.iter().map(|offer| offer.layout.earliest()).fold(since, Time::min);
        self.offers.iter().map(|(id, offers)| (*id, earliest(offers))).filter(|(_, time)| *time < since).collect()
    }

    /// Puts what this worker has in the first stage summary. `since` is how far back it would have history if it knew no better,
    /// and but for the readers' `held` times.
    pub fn write(
        &self,
        stage_summary: &mut StageSummary,
        start: Time,
        since: Time,
        mut held: BTreeMap<ArrangementId, Time>,
        arrangements: &Arrangements,
    ) -> Result<()> {
        let lagging = self.offered_before(since);
        for (&id, &time) in &lagging {
            held.entry(id).and_modify(|other| *other = time.min(*other)).or_insert(time);
        }
        stage_summary.kept_since = match self.knows_holds {
            true => arrangements.iter().map(|(id, shards)| (id, shards.since())).collect(),
            false => arrangements.needed_since(start, since, &held),
        };
        // Which checkpoint they are of is not known here, so they count as one at the start.
        let mut holds = LaggingHolds(std::mem::take(&mut stage_summary.saved_times));
        lagging.into_iter().for_each(|(id, time)| holds.add(start, id, time));
        stage_summary.saved_times = holds.0;
        for (id, shards) in arrangements.iter() {
            let offers = self.offers.get(&id).map_or(&[][..], Vec::as_slice);
            let latest = offers.iter().map(|offer| offer.since).fold(shards.since(), Time::max);
            if latest > start {
                return Err(Fault(format!("{id} was saved as of {latest}, and only {start} is committed")));
            }
            stage_summary.latest_since.insert(id, latest);
            if !shards.program.is_table() {
                let kept = self.kept.get(&id).cloned().into_iter().collect();
                let offered = offers.iter().map(|offer| (offer.layout.clone(), offer.key_hashes.clone())).collect();
                let state_since = shards.spines().map(|(_, spine)| spine.since()).fold(Time::MIN, Time::max);
                stage_summary
                    .holdings
                    .insert(id, Holdings { kept, offered, state_since, keeps_pace: shards.keeps_pace });
            } else if shards.program.may_spread {
                // The record is at one key hash, so only its owner has anything to say.
                let splits = hot::record::read(&shards.snapshot(Part::SPLITS), start)?;
                stage_summary.splits.extend((!splits.is_empty()).then_some((id, splits)));
            }
        }
        Ok(())
    }

    /// Gives every arrangement the hot keys, the frontier and the view state that follow from the merged stage summary.
    pub fn settle(
        mut self,
        mut stage_summary: StageSummary,
        start: Time,
        arrangements: &mut Arrangements,
    ) -> Vec<Recomputation> {
        let mut recomputations = Vec::new();
        // For each arrangement, the time from which every worker can read it and all that it is made from.
        let mut readable = BTreeMap::new();
        arrangements.set_live_frontier(start);
        for id in arrangements.order() {
            let [wanted, latest] = [&stage_summary.kept_since, &stage_summary.latest_since]
                .map(|times| times.get(&id).copied().unwrap_or(Time::MIN));
            let program = arrangements[id].program.clone();
            if program.is_table() {
                arrangements[id].set_since(wanted);
                if program.may_spread {
                    // The record forgets splits along with its history, so no worker may keep the table for longer.
                    arrangements[id].set_since(latest);
                    arrangements[id].hot = Arc::new(stage_summary.splits.remove(&id).unwrap_or_default());
                }
                readable.insert(id, latest.max(wanted));
                continue;
            }
            let since = program.inputs.iter().map(|input| readable[input]).fold(latest, Time::max);
            readable.insert(id, since);
            if arrangements[id].view_state == ViewState::Paused {
                continue;
            }
            let holdings = stage_summary.holdings.remove(&id).unwrap_or_default();
            let keeps_pace = holdings.keeps_pace;
            let Assembly { layout, cuts, fallback } = holdings.assemble(&arrangements[id], latest, since, arrangements);
            if layout.as_ref().is_none_or(|layout| !layout.backfills.lost().is_empty()) {
                let why =
                    stage_summary.history_lost.filter(|_| fallback == Fallback::HistoryMerged).unwrap_or(fallback);
                let built_share = layout.as_ref().map_or(0.0, |layout| layout.backfills.built_share());
                recomputations.push(Recomputation { view: id, why, built_share });
            }
            match layout {
                Some(layout) => {
                    keep(&mut arrangements[id], layout, self.offers.remove(&id).unwrap_or_default(), start);
                    cuts.iter().for_each(|(key_hashes, after)| arrangements[id].pop_within(key_hashes, *after));
                    arrangements[id].set_since(latest);
                }
                None => {
                    arrangements.reset(id);
                    arrangements[id].set_since(wanted);
                }
            }
            let is_current = arrangements[id].is_complete_through(start)
                && program.inputs.iter().all(|input| arrangements[*input].view_state == ViewState::Live);
            arrangements[id].keeps_pace = keeps_pace || is_current;
            arrangements[id].view_state = ViewState::Waiting;
            if is_current {
                arrangements.make_live(id);
            }
        }
        recomputations
    }
}

/// Every view, after all that it reads.
fn views(arrangements: &Arrangements) -> Vec<ArrangementId> {
    arrangements.order().into_iter().filter(|id| !arrangements[*id].program.is_table()).collect()
}

/// A view's broadcast rows lie where its inputs' hot keys say, so it is of no use once an input has been emptied.
fn inputs_are_built(view: ArrangementId, arrangements: &Arrangements) -> bool {
    arrangements[view].program.inputs.iter().all(|input| arrangements[*input].frontier().is_some())
}

/// Gives a view the agreed `layout`, and those of its own key hashes and of the `offers` that are part of that.
fn keep(view: &mut Shards, layout: Layout, offers: Vec<Offer>, start: Time) {
    let lost = layout.backfills.lost();
    for offer in offers.into_iter().filter(|offer| !offer.key_hashes.difference(&lost).is_empty()) {
        offer.batches.into_iter().for_each(|(part, batch)| view.inherit(part, batch));
    }
    if !lost.is_empty() {
        view.cut(layout.frontier, &lost.complement());
        view.built_at = start;
    }
    view.set_frontier(layout.frontier);
    view.hot = Arc::new(layout.hot);
    view.backfills = layout.backfills;
}
