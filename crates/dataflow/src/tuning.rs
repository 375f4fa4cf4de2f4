//! A worker's thresholds and clocks.

use std::time::Duration;

use crate::linear::Clock;

/// Thresholds that tests lower, so that a few rows take the paths meant for millions. All workers of a
/// cluster must have the same.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// The rows that a view may read on one worker in any tick. It may read more in a busy tick.
    pub allowance_updates: usize,
    /// A key with fewer updates than this is never spread.
    pub hot_updates: usize,
    /// How often workers look for hot keys, in the ticks' time.
    pub review_ms: u64,
    /// How often `since` moves, and arrangements that have not changed are looked at, in the ticks' time.
    pub tidy_ms: u64,
    /// The history since the last checkpoint may take this share of a worker's live bytes. With the insertions that it
    /// keeps from cancelling, and the usual garbage, a half keeps the worker within three times its live size.
    pub held_history_percent: usize,
    /// However little is live, snapshots keep this much history that no reader holds.
    pub min_unheld_bytes: u64,
    /// What one pass of a background round may cost a worker, in rows of slow work. It is half a second.
    pub pass_updates: usize,
    /// Tells slow expressions from fast ones. The default stands still, so that a run can be replayed.
    pub clock: Clock,
    /// Also runs while the worker waits for a core. The default stands still too.
    pub wall_clock: Clock,
    /// Names the release of the program that the worker is part of. This alone may differ between workers, during an upgrade.
    pub program: u64,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            allowance_updates: 500_000,
            hot_updates: 16_384,
            review_ms: 100,
            tidy_ms: 0,
            held_history_percent: 50,
            min_unheld_bytes: 512 << 10,
            pass_updates: 1_000_000,
            clock: || Duration::ZERO,
            wall_clock: || Duration::ZERO,
            program: 0,
        }
    }
}
