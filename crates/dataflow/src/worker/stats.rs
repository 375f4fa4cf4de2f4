//! What a worker says about its arrangements. Asking reads no rows.

use std::collections::BTreeMap;

use repr::{ArrangementId, Time};
use trace::SpineStats;

use super::Worker;
use super::image::freeable_bytes;

/// One worker's figures for one arrangement.
#[derive(Clone, Debug)]
pub struct ArrangementStats {
    pub id: ArrangementId,
    /// Its rows, its error rows and its reducer's state together.
    pub spines: SpineStats,
    /// Whether it is being built or caught up outside the tick.
    pub lagging: bool,
    /// Whether some of its key hashes are being brought up to date from an earlier time, and none computed from nothing.
    pub is_from_snapshots: bool,
    /// The last time through which any of it was computed from nothing, as far as this worker knows.
    pub built_at: Time,
    /// How many of its keys are spread over all workers.
    pub hot_keys: usize,
    /// Why it can't be read, if it has failed.
    pub failure: Option<String>,
    /// The updates that this worker has computed for it, errors aside.
    pub computed_updates: u64,
    /// What that cost: the updates that its operators went through, and those of its own that probes skipped.
    pub work_updates: u64,
    /// About how much of it has been built, from zero to one.
    pub built_share: f64,
}

impl Worker {
    /// About what `id` and all that it reads could free if nobody held `after`. Rows that were only added count for
    /// nothing, and neither does history that is retained anyway.
    pub fn history_bytes(&self, id: ArrangementId, after: Time) -> usize {
        let needed = self.arrangements.needed_since(self.time, self.time, &BTreeMap::new());
        let held = self.plan.upstream(id).into_iter().filter(|id| needed.get(id).is_some_and(|since| after < *since));
        held.flat_map(|id| self.arrangements[id].spines()).map(|(_, spine)| freeable_bytes(spine, after)).sum()
    }

    pub fn stats(&self) -> Vec<ArrangementStats> {
        let failures = self.arrangements.failures();
        let stats = self.arrangements.iter().map(|(id, shards)| ArrangementStats {
            id,
            spines: shards.stats(),
            lagging: shards.is_outside_the_tick(),
            is_from_snapshots: !shards.backfills.is_empty() && !shards.backfills.is_building(),
            built_at: shards.built_at,
            hot_keys: shards.hot.current().count(),
            failure: failures.get(&id).map(|why| why.to_string()),
            computed_updates: shards.computed_updates,
            work_updates: shards.work_updates,
            built_share: shards.frontier().map_or(0.0, |_| shards.backfills.built_share()),
        });
        stats.collect()
    }
}
