//! Hot keys: which keys of an arrangement are spread over many workers, and when.
//!
//! During a *split*, each of a key's rows lives in one of its *salts*, chosen by a hash of the row's
//! values. Otherwise it lives at the key's key hash, its *home*. Where a row is at a time is thus a function
//! of the row and of the splits, which every worker knows. A split's start and end move the key's rows by
//! ordinary updates at that tick's time, so lagging, popping and rebuilding need nothing special.
//!
//! A join meets a spread key's salts with *broadcast rows*: the other side's rows for that key, copied to each
//! salt for the length of the split.
//!
//! A table's salts are saved at their own key hashes, like any other rows, and so is a `record` of its splits. A
//! view's splits are part of its shards' layout (`worker::recovery`).

mod detect;
mod moves;
pub(crate) mod record;
mod rows;

pub(crate) use detect::{MIN_HOT_BYTES, RECENT_MS, Sample, Weights, is_warm, weigh};
pub(crate) use moves::{broadcast_rows, own_moves, place_new};
pub(crate) use rows::Rows;

use repr::{HashRange, HashRanges, Time};
use serde::{Deserialize, Serialize};
use trace::Schema;

/// Bounds the splits of one arrangement, and so the stage summaries that carry them.
const MAX_SPLITS: usize = 2048;
/// With a few salts for each worker, no worker has many more than another.
const SALTS_PER_WORKER: u32 = 4;
const MAX_SALTS: u32 = 1024;

/// A key is known by its key hash. Two keys with one key hash are spread together, which does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Split {
    key_hash: u64,
    from: Time,
    /// `Time::MAX` while it lasts.
    until: Time,
    /// The key has two to the power of this many salts.
    salt_bits: u8,
}

impl Split {
    fn salts(self) -> u32 {
        (1 << self.salt_bits.min(31)).min(MAX_SALTS)
    }

    /// The key hashes of those of its salts that are `owned`.
    fn salted_hashes(self, owned: &HashRanges) -> impl Iterator<Item = HashRange> {
        let key_hashes = (0..self.salts()).map(move |salt| Schema::salted_hash(self.key_hash, salt));
        key_hashes.filter(|&key_hash| owned.contains(key_hash)).map(only)
    }

    fn is_current(self) -> bool {
        self.until == Time::MAX
    }

    /// Whether it starts or ends in `(after, through]`.
    fn moves_in(self, after: Time, through: Time) -> bool {
        [self.from, self.until].iter().any(|&edge| after < edge && edge <= through)
    }
}

fn salts_for(workers: u32) -> u32 {
    workers.saturating_mul(SALTS_PER_WORKER).min(MAX_SALTS).next_power_of_two()
}

fn only(key_hash: u64) -> HashRange {
    HashRange::new(key_hash, key_hash)
}

/// The splits of one arrangement's keys. One key's never overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HotKeys {
    /// In order.
    splits: Vec<Split>,
}

impl HotKeys {
    pub fn is_empty(&self) -> bool {
        self.splits.is_empty()
    }

    /// The homes of the keys. Their rows may be at any key hash.
    pub fn homes(&self) -> HashRanges {
        self.splits.iter().map(|split| only(split.key_hash)).collect()
    }

    /// Whether rows move in `(after, through]`. A row's changes may then come from two workers, and
    /// must be added up.
    pub fn moves_in(&self, after: Time, through: Time) -> bool {
        self.splits.iter().any(|split| split.moves_in(after, through))
    }

    pub(crate) fn moves_at(&self, time: Time) -> bool {
        self.moves_in(Time(time.0.saturating_sub(1)), time)
    }

    /// All that decides where rows are from `first` to `last`. Every worker that can read those times
    /// gives the same, unless the arrangement has been built afresh in between.
    pub(crate) fn between(&self, first: Time, last: Time) -> HotKeys {
        let splits = self.splits.iter().filter(|split| split.from <= last && first < split.until);
        let clip = |&split: &Split| Split { until: if split.until <= last { split.until } else { Time::MAX }, ..split };
        HotKeys { splits: splits.map(clip).collect() }
    }

    /// Without the starts of the splits that had begun by `first`, which make no difference to where rows are from then on.
    pub(crate) fn seen_from(mut self, first: Time) -> HotKeys {
        self.splits.iter_mut().filter(|split| split.from <= first).for_each(|split| split.from = Time::MIN);
        self
    }

    /// The splits of the keys whose homes are in `homes`.
    pub fn among(mut self, homes: &HashRanges) -> HotKeys {
        self.splits.retain(|split| homes.contains(split.key_hash));
        self
    }

    /// The homes of the keys that are spread now.
    pub(crate) fn current(&self) -> impl Iterator<Item = u64> {
        self.splits.iter().filter(|split| split.is_current()).map(|split| split.key_hash)
    }

    /// Whether half of the room for splits is taken. The rest is kept for the hottest keys.
    fn is_crowded(&self) -> bool {
        self.splits.len() >= MAX_SPLITS / 2
    }

    fn at(&self, key_hash: u64) -> &[Split] {
        let rest = &self.splits[self.splits.partition_point(|split| split.key_hash < key_hash)..];
        &rest[..rest.iter().take_while(|split| split.key_hash == key_hash).count()]
    }

    /// Spreads the key at `key_hash` over `workers` from the time `from`, unless it is spread then or later.
    pub(crate) fn start(&mut self, key_hash: u64, from: Time, workers: u32) {
        let is_over = |split: &Split| split.from < from && split.until <= from;
        if self.splits.len() < MAX_SPLITS && self.at(key_hash).iter().all(is_over) {
            let split = Split { key_hash, from, until: Time::MAX, salt_bits: salts_for(workers).ilog2() as u8 };
            self.splits.insert(self.splits.partition_point(|other| *other < split), split);
        }
    }

    /// The home of a key whose salts a cluster of `workers` has outgrown.
    pub(crate) fn outgrown(&self, workers: u32) -> Option<u64> {
        let is_narrow = |split: &&Split| split.is_current() && 4 * split.salts() <= salts_for(workers);
        self.splits.iter().find(is_narrow).map(|split| split.key_hash)
    }

    /// Cuts the key at `key_hash` anew at `time`, if it is still spread.
    pub(crate) fn widen(&mut self, key_hash: u64, time: Time, workers: u32) {
        let is_it = |split: &Split| split.key_hash == key_hash && split.is_current() && split.from < time;
        if let Some(index) = self.splits.iter().position(is_it).filter(|_| self.splits.len() < MAX_SPLITS) {
            self.splits[index].until = time;
            self.start(key_hash, time, workers);
        }
    }

    /// Ends at `time` the splits that began before `settled` and whose keys are not `warm`.
    pub(crate) fn cool(&mut self, time: Time, settled: Time, warm: impl Fn(u64) -> bool) {
        let cooled =
            self.splits.iter_mut().filter(|split| split.is_current() && split.from < settled && !warm(split.key_hash));
        cooled.for_each(|split| split.until = time);
    }

    /// Forgets the splits that had ended by `since`.
    pub(crate) fn forget(&mut self, since: Time) {
        self.splits.retain(|split| split.until > since);
    }

    /// Undoes what was decided after `time`.
    pub(crate) fn pop(&mut self, time: Time) {
        *self = self.between(Time::MIN, time);
    }
}
