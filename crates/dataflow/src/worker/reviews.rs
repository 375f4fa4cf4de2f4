//! Starts and ends the splits of hot keys, between two ticks.
//!
//! Each worker puts what it sees in a tick's first stage summary, and all act on the merged stage summary before the next tick, whose
//! input is then the first to be placed anew. Only arrangements that are in the tick are reviewed, so a split never
//! starts or ends at a time already computed.
//!
//! A key moves in one tick, so it is spread or gathered only if every node has the memory for that. Otherwise it stays where
//! it is, which costs balance and nothing else.

use std::collections::BTreeSet;
use std::sync::Arc;

use repr::{ArrangementId, Time};
use trace::SpineStats;

use crate::hot;
use crate::round::StageSummary;
use crate::shards::{Arrangements, Shards, ViewState};
use crate::tuning::Tuning;

/// Spread keys are weighed at one review in this many.
const REVIEWS_PER_COOLING: u64 = 100;
/// A key's rows take this many times their size while they move: their retractions, their new copies, and the frames
/// that carry each of those to owners and to replicas.
const MOVING_COPIES: usize = 4;

/// The review that falls due between two ticks.
#[derive(Clone, Copy)]
pub(super) struct Review {
    time: Time,
    /// If spread keys are weighed: the time before which their splits must have started.
    cooling: Option<Time>,
    workers: u32,
}

impl Review {
    pub fn due(previous: Time, time: Time, workers: u32, tuning: Tuning) -> Option<Review> {
        let passes = |period_ms: u64| previous.0 / period_ms != time.0 / period_ms;
        let period_ms = tuning.review_ms.max(1);
        let cooling_ms = period_ms.saturating_mul(REVIEWS_PER_COOLING);
        let cooling = passes(cooling_ms).then_some(Time(time.0.saturating_sub(cooling_ms)));
        passes(period_ms).then_some(Review { time, cooling, workers })
    }

    pub fn write(
        self,
        stage_summary: &mut StageSummary,
        tuning: Tuning,
        spare_bytes: Option<usize>,
        arrangements: &Arrangements,
    ) {
        // The other half is for keys that are spread in the same tick.
        let mut gathering_bytes = spare_bytes.unwrap_or(usize::MAX) / 2;
        stage_summary.spare_bytes = spare_bytes;
        for (id, shards) in arrangements.iter().filter(|(_, shards)| is_reviewed(shards)) {
            let SpineStats { stored_bytes: load_bytes, stored_updates, .. } = shards.stats();
            if shards.hot.is_empty() && stored_updates < tuning.hot_updates && load_bytes < hot::MIN_HOT_BYTES {
                continue;
            }
            let rows = arrangements.rows(shards, shards.hot.clone());
            if self.workers > 1 {
                let mut weights = hot::weigh(&rows, load_bytes, self.time, tuning.hot_updates);
                if let Some(home) = self.cooling.and_then(|_| shards.hot.outgrown(self.workers)) {
                    weights.add_spread_key(&rows, home);
                }
                stage_summary.weights.extend((weights != Default::default()).then_some((id, weights)));
            }
            if self.cooling.is_some() && !shards.hot.is_empty() {
                let is_warm = hot::is_warm(&rows, load_bytes, self.time, tuning.hot_updates);
                let (warm, mut cool): (Vec<_>, Vec<_>) = shards.hot.current().partition(|&home| is_warm(home));
                // The order changes, so that a key which another worker finds warm can't keep the rest waiting.
                cool.sort_by_key(|home| home.wrapping_mul(self.time.0 | 1));
                cool.retain(|&home| {
                    let bytes = rows.spread_bytes(home) * MOVING_COPIES;
                    let Some(left_bytes) = gathering_bytes.checked_sub(bytes) else { return true };
                    gathering_bytes = left_bytes;
                    stage_summary.spare_bytes.iter_mut().for_each(|spare_bytes| *spare_bytes -= bytes);
                    false
                });
                stage_summary.warm.extend(warm.into_iter().chain(cool).map(|home| (id, home)));
                stage_summary.kept_since.insert(id, shards.since());
            }
        }
    }

    /// Starts and ends splits at `time`, which is that of the tick after the one that brought `stage_summary`. The views
    /// that `left_late` count as in the tick, since other workers may have acted before they knew.
    pub fn act(
        self,
        stage_summary: &StageSummary,
        time: Time,
        left_late: &BTreeSet<ArrangementId>,
        arrangements: &mut Arrangements,
    ) {
        let mut spare_bytes = stage_summary.spare_bytes.unwrap_or(usize::MAX);
        let mut fits = |id, home| {
            let moved_bytes = stage_summary.weights.get(&id).map_or(0, |weights| weights.moved_bytes(home));
            spare_bytes.checked_sub(moved_bytes * MOVING_COPIES).map(|left| spare_bytes = left).is_some()
        };
        for id in arrangements.in_order(stage_summary.weights.keys().chain(stage_summary.kept_since.keys()).copied()) {
            let shards = &mut arrangements[id];
            if !(is_reviewed(shards) || shards.program.may_spread && left_late.contains(&id)) {
                continue;
            }
            if let Some((settled, &since)) = self.cooling.zip(stage_summary.kept_since.get(&id)) {
                let hot = Arc::make_mut(&mut shards.hot);
                let outgrown = hot.outgrown(self.workers);
                hot.forget(since);
                hot.cool(time, settled, |key_hash| stage_summary.warm.contains(&(id, key_hash)));
                if let Some(home) = outgrown.filter(|&home| fits(id, home)) {
                    hot.widen(home, time, self.workers);
                }
            }
            for key_hash in stage_summary.weights.get(&id).map(|weights| weights.hot(&shards.hot)).unwrap_or_default() {
                if fits(id, key_hash) {
                    Arc::make_mut(&mut shards.hot).start(key_hash, time, self.workers);
                }
            }
        }
    }
}

/// A key's move would be staged along with a table's other updates, and its split would not.
fn is_reviewed(shards: &Shards) -> bool {
    shards.program.may_spread && shards.view_state == ViewState::Live && !shards.staged().is_open()
}
