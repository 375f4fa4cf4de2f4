//! Decides when a node asks for a checkpoint, and whether a shard is saved as a base or as an increment.
//!
//! Checkpoints are due by the work that they save a new owner, and by what they free. Bases keep a disk within three times
//! its live data. Each checkpoint replaces just enough of a worker's chains, the most wasteful first, to leave room for the
//! log and for the snapshots that are pending. A base lies beside its chain until the checkpoint is saved, so those that
//! can wait are capped at a fifth of the chains' size.

use std::time::Duration;

use control::{Headroom, Pressure, Resource};
use dataflow::ShardSize;
use repr::HashRange;
use store::Usage;

/// About two million updates and what follows from them, which a worker recomputes in half a second.
const MAX_UNSAVED_BYTES: u64 = 64 << 20;
/// Less than this is recomputed in no time, however small the rest is.
const MIN_UNSAVED_BYTES: u64 = 4 << 20;
/// But a small worker would let go of its history first, and then compute its views from their tables after a restart. So
/// this much is enough, though not so often that checkpoints would be all that it does.
const MIN_SMALL_UNSAVED_BYTES: u64 = 32 << 10;
const SMALL_UNSAVED_AGE: Duration = Duration::from_secs(2);
/// A worker lets go of the history at twice this share of its live size, if it all cancels.
const LIVE_BYTES_AN_UNSAVED_BYTE: u64 = 4;
/// Retractions can't cancel what was saved until they are saved too. So they wait no longer than this.
const MAX_UNSAVED_AGE: Duration = Duration::from_secs(30);
/// The log may be this long, and one byte longer for so many in snapshots.
const LOG_BYTES: u64 = 8 << 20;
pub const SNAPSHOT_BYTES_A_LOG_BYTE: u64 = 10;
/// On a disk that is nearly full, a segment's worth.
const SHORT_LOG_BYTES: u64 = 2 << 20;

/// A checkpoint leaves a worker's chains at most so many times as large as bases would be. Each is then replaced at a
/// little over twice that size, and each byte is written about twice.
const MAX_CHAIN_RATIO: f64 = 1.7;
const MAX_OUTRUN_CHAIN_RATIO: f64 = 1.3;
const MAX_THRIFTY_CHAIN_RATIO: f64 = 1.05;
/// This lets a steady churn be kept up with, and data that has shrunk to a third be rewritten at once.
const CHAIN_BYTES_A_REWRITTEN_BYTE: f64 = 5.0;
/// Chains that are so many times over that limit, because the live data has shrunk, call for a checkpoint themselves.
const WASTEFUL_FACTOR: f64 = 1.15;
/// Each snapshot is a few more runs in every spine of a new owner. A shard's own limit is between these two.
const CHAIN_LENGTHS: (f64, f64) = (28.0, 44.0);
/// A base of less than this costs no more than an increment.
const SMALL_BASE_BYTES: u64 = 256 << 10;
/// A snapshot may be this much larger than its estimate without any garbage.
const OVERHEAD_BYTES: u64 = 32 << 10;
/// However low the estimates, waste alone calls for a checkpoint no more often than this.
const MIN_BASE_LIFE: Duration = Duration::from_secs(10);
const MIN_THRIFTY_BASE_LIFE: Duration = Duration::from_secs(2);
/// With no more room than this, an ordinary batch of deletes may be refused. It is all that the ballast leaves them.
const SCANT_DELETE_BYTES: u64 = 4 << 20;

/// How the fullest disk stands. `room_bytes` is what one worker's bases may take of it.
#[derive(Clone, Copy, Debug)]
pub enum Disks {
    Ample,
    /// It has room, but retractions have lately had to wait for checkpoints, so the log is as long as it may be.
    Outrun,
    /// It is nearly full.
    Short {
        room_bytes: u64,
    },
    /// Even deletes wait, or some may not fit. What they have taken may be a small share of the chains, so any waste is worth a base.
    Full {
        room_bytes: u64,
    },
}

impl Disks {
    /// `is_short` is about this node's own.
    pub fn of(pressure: Pressure, is_short: bool, copies: u32, workers: usize) -> Self {
        // Each disk takes the bases of all the copies on it. Half of its room is left for the increments and the log.
        let room_bytes = pressure.spare_disk_bytes / 2 / (u64::from(copies.max(1)) * workers as u64);
        let do_deletes_lack_room = match pressure.deletes {
            Headroom::Full(resource) => resource == Resource::Disk,
            Headroom::AFTER_CHECKPOINT => false,
            Headroom::BytesAWorker(bytes) => bytes <= SCANT_DELETE_BYTES.div_ceil(workers as u64),
        };
        if !is_short && pressure.inserts.full() != Some(Resource::Disk) {
            Self::Ample
        } else if do_deletes_lack_room {
            Self::Full { room_bytes }
        } else {
            Self::Short { room_bytes }
        }
    }
}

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

fn max_chain_bytes(shards: &[OwnedShard], disks: Disks) -> f64 {
    let ratio = match disks {
        Disks::Ample => MAX_CHAIN_RATIO,
        Disks::Outrun => MAX_OUTRUN_CHAIN_RATIO,
        Disks::Short { .. } => MAX_THRIFTY_CHAIN_RATIO,
        Disks::Full { .. } => 1.0,
    };
    ratio * shards.iter().map(OwnedShard::base_bytes).sum::<f64>()
}

/// Those of one worker's shards that the next checkpoint saves as bases.
pub fn choose_bases(shards: &[OwnedShard], disks: Disks) -> Vec<HashRange> {
    let (mut bases, mut extended): (Vec<&OwnedShard>, Vec<_>) = shards.iter().partition(|it| it.must_have_base());
    let waste = |it: &OwnedShard| if it.is_too_long() { f64::INFINITY } else { it.extended_bytes() / it.base_bytes() };
    extended.sort_by(|left, right| waste(left).total_cmp(&waste(right)));
    let base_bytes: f64 = bases.iter().map(|shard| shard.base_bytes()).sum();
    let extended_bytes: f64 = extended.iter().map(|shard| shard.extended_bytes()).sum();
    let mut excess_bytes = base_bytes + extended_bytes - max_chain_bytes(shards, disks);
    let max_rewritten_bytes = match disks {
        Disks::Ample | Disks::Outrun => extended_bytes / CHAIN_BYTES_A_REWRITTEN_BYTE,
        // As many as fit, and at least one. A shard whose base does not fit gets no increment either.
        Disks::Short { room_bytes } | Disks::Full { room_bytes } => (room_bytes as f64 - base_bytes).max(1.0),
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

/// What bases would take, with the history that they must keep.
pub fn live_bytes(shards: &[OwnedShard]) -> u64 {
    shards.iter().map(|shard| shard.size.base_bytes).sum()
}

/// Whether one worker's shards have lost half of the `saved_live_bytes` that they had at the last checkpoint. That calls for
/// the next at once, which it can do only a few times in a row, however wrong the estimates are.
pub fn has_shrunk(shards: &[OwnedShard], saved_live_bytes: u64) -> bool {
    !shards.is_empty() && 2 * live_bytes(shards) + MIN_UNSAVED_BYTES < saved_live_bytes
}

/// What one worker's shards have changed since the last checkpoint, and at how much of that they call for the next. History
/// that is kept for readers earns no more, since the worker's own limit goes by the live rows alone.
fn unsaved_and_due_bytes(shards: &[OwnedShard]) -> (u64, u64) {
    let sum = |bytes: fn(ShardSize) -> u64| shards.iter().map(|shard| bytes(shard.size)).sum::<u64>();
    (sum(|size| size.increment_bytes), sum(|size| size.live_bytes) / LIVE_BYTES_AN_UNSAVED_BYTE)
}

/// How long a checkpoint of one worker's shards may take, as a multiple of the time that it saves. It must end well before
/// the worker would let go of its history, or a failure meanwhile would have views computed from their tables.
pub fn max_stretches(shards: &[OwnedShard]) -> f64 {
    match unsaved_and_due_bytes(shards) {
        (0, _) => f64::INFINITY,
        (unsaved_bytes, due_bytes) => (1.5 * due_bytes as f64 / unsaved_bytes as f64 - 1.0).max(0.5),
    }
}

/// Whether one worker's shards call for a checkpoint, `age` after the last.
pub fn worker_is_due(shards: &[OwnedShard], age: Duration, disks: Disks) -> bool {
    let (unsaved_bytes, due_bytes) = unsaved_and_due_bytes(shards);
    let min_bytes = if age >= SMALL_UNSAVED_AGE { MIN_SMALL_UNSAVED_BYTES } else { MIN_UNSAVED_BYTES };
    let max_unsaved_bytes = due_bytes.clamp(min_bytes, MAX_UNSAVED_BYTES);
    let needs_saving = |shard: &OwnedShard| !shard.is_saved || (shard.has_changed && age >= MAX_UNSAVED_AGE);
    let (factor, min_age) = match disks {
        Disks::Ample | Disks::Outrun => (WASTEFUL_FACTOR, MIN_BASE_LIFE),
        Disks::Short { .. } => (WASTEFUL_FACTOR, MIN_THRIFTY_BASE_LIFE),
        Disks::Full { .. } => (1.0, Duration::ZERO),
    };
    let chain_bytes: u64 = shards.iter().map(|shard| shard.chain_bytes).sum();
    let is_wasteful = chain_bytes as f64 > factor * max_chain_bytes(shards, disks);
    unsaved_bytes >= max_unsaved_bytes || (is_wasteful && age >= min_age) || shards.iter().any(needs_saving)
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
