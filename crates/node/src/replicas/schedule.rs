//! Decides when a node asks for a checkpoint, and whether a shard is saved as a base or as an increment.
//!
//! Checkpoints are due by the work that they save a new owner, and by what they free. Bases keep a disk within three times
//! its live data. Each checkpoint replaces just enough of a worker's chains, the most wasteful first, to leave room for the
//! log and for the snapshots that are pending. A base lies beside its chain until the checkpoint is saved, so those that
//! can wait are capped at a fifth of the chains' size.

use std::time::Duration;

use dataflow::ShardSize;
use repr::HashRange;
use store::Usage;

/// About two million updates and what follows from them, which a worker recomputes in half a second.
const MAX_UNSAVED_BYTES: u64 = 64 << 20;
/// Less than this is recomputed in no time, however small the rest is.
const MIN_UNSAVED_BYTES: u64 = 4 << 20;
/// A worker lets go of the history at twice this share of its live size.
const LIVE_BYTES_AN_UNSAVED_BYTE: u64 = 4;
/// Retractions can't cancel what was saved until they are saved too. So they wait no longer than this.
const MAX_UNSAVED_AGE: Duration = Duration::from_secs(30);
/// The log may be this long, and one byte longer for so many in snapshots.
const LOG_BYTES: u64 = 8 << 20;
const SNAPSHOT_BYTES_A_LOG_BYTE: u64 = 10;
/// On a disk that is nearly full, a segment's worth.
const SHORT_LOG_BYTES: u64 = 2 << 20;

/// A checkpoint leaves a worker's chains at most so many times as large as bases would be. Each is then replaced at a
/// little over twice that size, and each byte is written about twice.
const MAX_CHAIN_RATIO: f64 = 1.7;
const MAX_THRIFTY_CHAIN_RATIO: f64 = 1.05;
/// This lets a steady churn be kept up with, and data that has shrunk to a third be rewritten at once.
const CHAIN_BYTES_A_REWRITTEN_BYTE: f64 = 5.0;
/// Chains that are so many times over that limit, because the live data has shrunk, call for a checkpoint themselves.
const WASTEFUL_FACTOR: f64 = 1.15;
/// Deletes must be able to reach this with the least room that they get, which is a sixteenth of the files.
const THRIFTY_WASTEFUL_FACTOR: f64 = 1.04;
/// Each snapshot is a few more runs in every spine of a new owner. A shard's own limit is between these two.
const CHAIN_LENGTHS: (f64, f64) = (28.0, 44.0);
/// A base of less than this costs no more than an increment.
const SMALL_BASE_BYTES: u64 = 256 << 10;
/// A snapshot may be this much larger than its estimate without any garbage.
const OVERHEAD_BYTES: u64 = 32 << 10;
/// However low the estimates, waste alone calls for a checkpoint no more often than this.
const MIN_BASE_LIFE: Duration = Duration::from_secs(10);
const MIN_THRIFTY_BASE_LIFE: Duration = Duration::from_secs(2);

/// One shard, as its owner sees it.
#[derive(Clone, Copy, Debug)]
pub struct OwnedShard {
    pub range: HashRange,
    pub size: ShardSize,
    pub chain_bytes: u64,
    pub chain_length: usize,
    /// Whether its chain reaches the last checkpoint.
    pub is_saved: bool,
    /// Whether anything but the clock has changed since then.
    pub has_changed: bool,
}

impl OwnedShard {
    fn must_have_base(&self) -> bool {
        !self.is_saved || self.size.base_bytes < host::scaled(SMALL_BASE_BYTES)
    }

    fn is_too_long(&self) -> bool {
        let (least, greatest) = CHAIN_LENGTHS;
        let share = xxhash_rust::xxh3::xxh3_64(&self.range.first.to_le_bytes()) as f64 / u64::MAX as f64;
        self.chain_length as f64 >= least + share * (greatest - least)
    }

    fn base_bytes(&self) -> f64 {
        (self.size.base_bytes + host::scaled(OVERHEAD_BYTES)) as f64
    }

    /// How much more a base writes than an increment.
    fn rewritten_bytes(&self) -> f64 {
        self.size.base_bytes.saturating_sub(self.size.increment_bytes) as f64
    }

    /// The size of its chain with one more increment.
    fn extended_bytes(&self) -> f64 {
        (self.chain_bytes + self.size.increment_bytes) as f64
    }
}

fn max_chain_bytes(shards: &[OwnedShard], is_thrifty: bool) -> f64 {
    let ratio = if is_thrifty { MAX_THRIFTY_CHAIN_RATIO } else { MAX_CHAIN_RATIO };
    ratio * shards.iter().map(OwnedShard::base_bytes).sum::<f64>()
}

/// Those of one worker's shards that the next checkpoint saves as bases. If some disk is nearly full, `room_bytes` is
/// this worker's share of what it has left.
pub fn choose_bases(shards: &[OwnedShard], room_bytes: Option<u64>) -> Vec<HashRange> {
    let (mut bases, mut extended): (Vec<&OwnedShard>, Vec<_>) = shards.iter().partition(|it| it.must_have_base());
    let waste = |it: &OwnedShard| if it.is_too_long() { f64::INFINITY } else { it.extended_bytes() / it.base_bytes() };
    extended.sort_by(|left, right| waste(left).total_cmp(&waste(right)));
    let base_bytes: f64 = bases.iter().map(|shard| shard.base_bytes()).sum();
    let extended_bytes: f64 = extended.iter().map(|shard| shard.extended_bytes()).sum();
    let mut excess_bytes = base_bytes + extended_bytes - max_chain_bytes(shards, room_bytes.is_some());
    let max_rewritten_bytes = match room_bytes {
        // As many as fit, and at least one. A shard whose base does not fit gets no increment either.
        Some(room_bytes) => (room_bytes as f64 - base_bytes).max(1.0),
        None => extended_bytes / CHAIN_BYTES_A_REWRITTEN_BYTE,
    };
    let mut rewritten_bytes = 0.0;
    while rewritten_bytes < max_rewritten_bytes
        && let Some(shard) = extended.pop_if(|shard| excess_bytes > 0.0 || shard.is_too_long())
    {
        rewritten_bytes += shard.rewritten_bytes();
        excess_bytes -= shard.extended_bytes() - shard.base_bytes();
        bases.push(shard);
    }
    bases.iter().map(|shard| shard.range).collect()
}

/// Whether one worker's shards call for a checkpoint, `age` after the last. `is_thrifty` if some disk is nearly full.
pub fn worker_is_due(shards: &[OwnedShard], age: Duration, is_thrifty: bool) -> bool {
    let live_bytes: u64 = shards.iter().map(|shard| shard.size.base_bytes).sum();
    let unsaved_bytes: u64 = shards.iter().map(|shard| shard.size.increment_bytes).sum();
    let max_unsaved_bytes = (live_bytes / LIVE_BYTES_AN_UNSAVED_BYTE).clamp(MIN_UNSAVED_BYTES, MAX_UNSAVED_BYTES);
    let needs_saving = |shard: &OwnedShard| !shard.is_saved || (shard.has_changed && age >= MAX_UNSAVED_AGE);
    let may_rewrite = age >= if is_thrifty { MIN_THRIFTY_BASE_LIFE } else { MIN_BASE_LIFE };
    let chain_bytes: u64 = shards.iter().map(|shard| shard.chain_bytes).sum();
    let factor = if is_thrifty { THRIFTY_WASTEFUL_FACTOR } else { WASTEFUL_FACTOR };
    let is_wasteful = chain_bytes as f64 > factor * max_chain_bytes(shards, is_thrifty);
    unsaved_bytes >= max_unsaved_bytes || (is_wasteful && may_rewrite) || shards.iter().any(needs_saving)
}

/// Whether a node's log calls for a checkpoint, with `logged_bytes` since the last.
pub fn log_is_due(logged_bytes: u64, usage: Usage) -> bool {
    // Snapshots must be written while they still fit beside the log.
    let is_crowded = usage.is_short() || logged_bytes > usage.free_bytes / 3;
    let max_bytes =
        if is_crowded { SHORT_LOG_BYTES } else { LOG_BYTES + usage.snapshot_bytes / SNAPSHOT_BYTES_A_LOG_BYTE };
    logged_bytes >= host::scaled(max_bytes)
}

#[cfg(test)]
mod tests;
