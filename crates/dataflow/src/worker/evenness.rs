//! Says whether input is admitted evenly enough for views to be derived where it is admitted.
//!
//! Owners share that work alike, however the input came. So while a few workers admit most of it, as in a bulk load
//! through one node, views are derived by their tables' owners, though that takes one more exchange.

use trace::Batch;

use crate::round::StageSummary;
use crate::saved::SpineId;

/// Deriving views from so many updates takes a few milliseconds, which is less than an exchange among many machines.
pub const SMALL_INPUT_UPDATES: usize = 16_000;
/// Beyond that, no worker should admit more than this many times what another owns.
const MAX_ADMITTED_PER_OWNED: usize = 2;

#[derive(Default)]
pub(super) struct Evenness {
    /// What this worker found of the last tick.
    was_uneven_here: bool,
    /// What any found of the one before, so that all decide alike.
    was_uneven: bool,
}

impl Evenness {
    pub fn is_even(&self) -> bool {
        !self.was_uneven
    }

    pub fn write(&self, stage_summary: &mut StageSummary) {
        stage_summary.was_input_uneven = self.was_uneven_here;
    }

    /// Learns from a tick's first stage summary, and from what the tick added to this worker's shards of `tables`.
    pub fn hear(&mut self, stage_summary: &StageSummary, tables: &[(SpineId, Batch)]) {
        let owned_updates: usize = tables.iter().map(|(_, batch)| batch.len()).sum();
        self.was_uneven_here =
            stage_summary.input_updates > SMALL_INPUT_UPDATES + MAX_ADMITTED_PER_OWNED * owned_updates;
        self.was_uneven = stage_summary.was_input_uneven;
    }
}
