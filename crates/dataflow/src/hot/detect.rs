//! Finds the keys that unbalance a worker, and those that no longer would.
//!
//! A key is weighed against its worker's share of the arrangement twice: in all that is stored, which
//! is memory, and in the last second's batches, which is work. Only the bounds of chunks are looked at.

use std::collections::{BTreeMap, BTreeSet};

use trace::{Batch, PlaceRange, PlaceSet, Read, Snapshot, Time};

use super::Rows;
use crate::fault::Result;

const RECENT_MS: u64 = 1_000;
/// A key is spread once it is one part in this many of its worker's updates.
const HOT_SHARE: usize = 8;
/// It is gathered once it would fall short of that by this factor, so that it doesn't go to and fro.
const COOL_FACTOR: usize = 4;

/// The homes of keys, as one worker sees them.
#[derive(Default)]
pub(crate) struct Review {
    /// Keys at home here that should be spread.
    pub hot: BTreeSet<u64>,
    /// Spread keys whose pieces here suggest that they should stay so.
    pub warm: BTreeSet<u64>,
}

/// Weighs the keys of one of `workers` before the tick `time`. None with fewer than `least_updates` is
/// hot. Spread keys are weighed only when `cooling`.
pub(crate) fn review(rows: &Rows, time: Time, least_updates: usize, workers: u32, cooling: bool) -> Review {
    let mut review = Review::default();
    for window in [Read::all(), Read::changes(Time(time.0.saturating_sub(RECENT_MS)), time)] {
        let stored = |spine: &Snapshot| spine.stored_updates(&window);
        let threshold = least_updates.max((stored(&rows.home) + rows.spread.as_ref().map_or(0, stored)) / HOT_SHARE);
        if stored(&rows.home) >= threshold {
            let batches = rows.home.batches(PlaceRange::ALL, Time::MAX);
            let batches = batches.iter().filter(|batch| Some(batch.max_time()) > window.after);
            let mut filled = BTreeMap::<u64, usize>::new();
            for chunk in batches.flat_map(Batch::chunks).filter(|chunk| chunk.places().width() == 1) {
                *filled.entry(chunk.places().first).or_default() += chunk.len();
            }
            review.hot.extend(filled.into_iter().filter(|(_, updates)| *updates >= threshold).map(|(place, _)| place));
        }
        let Some(spread) = rows.spread.as_ref().filter(|_| cooling) else { continue };
        for spell in rows.hot.spells.iter().filter(|spell| spell.is_current()) {
            let here = spread.stored_updates(&window.clone().within(PlaceSet::from_iter(spell.piece_places())));
            if here * workers as usize * COOL_FACTOR >= threshold {
                review.warm.insert(spell.place);
            }
        }
    }
    review.hot.retain(|&place| !rows.hot.at(place).iter().any(|spell| spell.is_current()));
    review
}

/// The keys that would be hot if one of `workers` were sent all that is like `sample`.
pub(crate) fn hot_in_sample(sample: &Batch, least_updates: usize, workers: u32) -> Result<BTreeSet<u64>> {
    if sample.len() < least_updates {
        return Ok(BTreeSet::new());
    }
    let (schema, threshold) = (sample.schema(), sample.len() / HOT_SHARE / workers as usize);
    let mut counts = BTreeMap::<u64, usize>::new();
    for keys in sample.read(Read::all().project(Vec::from_iter(0..schema.key().len()))) {
        let keys = keys?;
        // Rare keys can't be told from noise, however many workers there are.
        let places = schema.places(&keys.columns, keys.len())?;
        let runs = places.chunk_by(u64::eq).filter(|run| run.len() >= least_updates / 256);
        runs.for_each(|run| *counts.entry(run[0]).or_default() += run.len());
    }
    Ok(counts.into_iter().filter(|(_, count)| *count > threshold).map(|(place, _)| place).collect())
}
