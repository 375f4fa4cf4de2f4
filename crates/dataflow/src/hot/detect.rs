//! Finds the keys that unbalance the workers, and those that no longer would.
//!
//! A key is weighed in all that is stored, both updates and bytes, which is memory, and in the last second's
//! batches, which is work. Only the bounds of chunks are looked at. The measure is the busiest worker's share of
//! the arrangement. Were it each worker's own, the idlest would be the first to give their keys away.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use repr::Time;
use serde::{Deserialize, Serialize};
use trace::{Read, Schema, Snapshot, Updates};

use super::{HotKeys, Rows};
use crate::fault::Result;

/// Work is weighed over this long. An arrangement that may be spread lets nothing so recent cancel, whatever its `since`.
pub(crate) const RECENT_MS: u64 = 1_000;
/// A key's updates must go on for this long to count as work. A load in order of key passes each key once.
const LASTING_MS: u64 = 250;
/// A key is spread once it is one part in this many of the busiest worker's stored updates.
const STORED_SHARE: usize = 64;
/// A key of wide rows is spread once it has that share of the bytes, and this many. It is then still cheap to move.
pub(crate) const MIN_HOT_BYTES: usize = 4 << 20;
/// With fewer rows than this it would not be divided evenly, however wide they are.
const MIN_WIDE_UPDATES: usize = 16;
/// Like `STORED_SHARE`, for its recent updates, and for both once splits are scarce.
const RECENT_SHARE: usize = 8;
/// It is gathered once it would fall short of that by this factor, so that it doesn't go to and fro.
const COOL_FACTOR: usize = 4;
/// A key that is in this many of a sample's portions is taken to be all over the input.
const SCATTERED_PORTIONS: usize = 8;
/// Rarer keys can't be told from noise, however many workers there are.
const MIN_SAMPLED_UPDATES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Measure {
    Stored,
    Recent,
}

impl Measure {
    const ALL: [Measure; 2] = [Measure::Stored, Measure::Recent];

    fn read(self, time: Time) -> Read {
        match self {
            Measure::Stored => Read::all(),
            Measure::Recent => Read::changes(Time(time.0.saturating_sub(RECENT_MS)), time),
        }
    }

    /// The updates that make a key hot, beside a worker that has `load`.
    fn threshold(self, load: usize, hot: &HotKeys) -> usize {
        load / if self == Measure::Stored && !hot.is_crowded() { STORED_SHARE } else { RECENT_SHARE }
    }
}

/// What workers see of one arrangement's keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Weights {
    /// The most updates that one worker has.
    loads: BTreeMap<Measure, usize>,
    /// The home of each worker's heaviest key, with its updates. One key at a time bounds what a tick moves.
    keys: BTreeMap<(Measure, u64), usize>,
    /// The most bytes that one worker has, and the home of each worker's largest key with its bytes.
    load_bytes: usize,
    wide_keys: BTreeMap<u64, usize>,
    /// For each key above, and for one that is to be cut anew, the most bytes of it that one worker has.
    moved_bytes: BTreeMap<u64, usize>,
}

impl Weights {
    pub fn merge(mut self, other: Weights) -> Weights {
        fn keep_most<K: Ord>(own: &mut BTreeMap<K, usize>, other: BTreeMap<K, usize>) {
            for (key, updates) in other {
                own.entry(key).and_modify(|most| *most = updates.max(*most)).or_insert(updates);
            }
        }
        keep_most(&mut self.loads, other.loads);
        keep_most(&mut self.keys, other.keys);
        self.load_bytes = self.load_bytes.max(other.load_bytes);
        keep_most(&mut self.wide_keys, other.wide_keys);
        keep_most(&mut self.moved_bytes, other.moved_bytes);
        self
    }

    /// Weighs this worker's salts of the key that is spread from `home`, which may have to move.
    pub fn add_spread_key(&mut self, rows: &Rows, home: u64) {
        self.moved_bytes.insert(home, rows.salt_bytes(home).sum());
    }

    /// The most bytes that one worker would have to move of the key at `home`.
    pub fn moved_bytes(&self, home: u64) -> usize {
        self.moved_bytes.get(&home).copied().unwrap_or(0)
    }

    /// The homes of the keys to spread, once all workers have been heard.
    pub fn hot(&self, hot: &HotKeys) -> BTreeSet<u64> {
        let load = |measure| self.loads.get(&measure).copied().unwrap_or(0);
        let keys =
            self.keys.iter().filter(|&(&(measure, _), &updates)| updates >= measure.threshold(load(measure), hot));
        let wide_keys = self.wide_keys.iter().filter(|&(_, &bytes)| bytes >= hot_bytes(self.load_bytes, hot));
        keys.map(|(&(_, key_hash), _)| key_hash).chain(wide_keys.map(|(&key_hash, _)| key_hash)).collect()
    }
}

/// The bytes that make a key hot, beside a worker that has `load_bytes`.
fn hot_bytes(load_bytes: usize, hot: &HotKeys) -> usize {
    MIN_HOT_BYTES.max(Measure::Stored.threshold(load_bytes, hot))
}

fn load(rows: &Rows, read: &Read) -> usize {
    let stored = |spine: &Snapshot| spine.stored_updates(read);
    stored(&rows.home) + rows.spread.as_ref().map_or(0, stored)
}

/// Weighs the keys at home on one worker before the tick `time`. None with fewer than `least_updates` is hot,
/// unless its rows are wide.
pub(crate) fn weigh(rows: &Rows, load_bytes: usize, time: Time, least_updates: usize) -> Weights {
    let mut weights = Weights::default();
    for measure in Measure::ALL {
        let read = measure.read(time);
        let load = load(rows, &read);
        if load < least_updates {
            continue;
        }
        weights.loads.insert(measure, load);
        let mut keys = BTreeMap::<u64, (usize, Time, Time)>::new();
        for chunk in rows.home.filled_chunks(&read) {
            let (updates, first, last) = keys.entry(chunk.key_hashes().first).or_insert((0, Time::MAX, Time::MIN));
            (*updates, *first, *last) =
                (*updates + chunk.len(), chunk.min_time().min(*first), chunk.max_time().max(*last));
        }
        keys.retain(|&key_hash, &mut (updates, first, last)| {
            updates >= least_updates.max(measure.threshold(load, &rows.hot))
                && (measure == Measure::Stored || last.0.saturating_sub(first.0) >= LASTING_MS)
                && !rows.hot.at(key_hash).iter().any(|split| split.is_current())
        });
        let heaviest = keys.into_iter().max_by_key(|&(_, (updates, ..))| updates);
        weights.keys.extend(heaviest.map(|(key_hash, (updates, ..))| ((measure, key_hash), updates)));
    }
    weigh_bytes(rows, load_bytes, &mut weights);
    weights
}

/// Adds the key that is largest in bytes if it may be hot, and says what it would take to move each key found.
fn weigh_bytes(rows: &Rows, load_bytes: usize, weights: &mut Weights) {
    if load_bytes < MIN_HOT_BYTES {
        return;
    }
    weights.load_bytes = load_bytes;
    let mut keys = BTreeMap::<u64, (usize, usize)>::new();
    for chunk in rows.home.filled_chunks(&Read::all()) {
        let (updates, bytes) = keys.entry(chunk.key_hashes().first).or_default();
        *updates += chunk.len();
        *bytes += chunk.size_bytes();
    }
    let sizes = keys.iter().filter(|&(&key_hash, &(updates, bytes))| {
        updates >= MIN_WIDE_UPDATES
            && bytes >= hot_bytes(load_bytes, &rows.hot)
            && !rows.hot.at(key_hash).iter().any(|split| split.is_current())
    });
    weights.wide_keys.extend(sizes.map(|(&key_hash, &(_, bytes))| (key_hash, bytes)).max_by_key(|&(_, bytes)| bytes));
    for &key_hash in weights.keys.keys().map(|(_, key_hash)| key_hash).chain(weights.wide_keys.keys()) {
        weights.moved_bytes.extend(keys.get(&key_hash).map(|&(_, bytes)| (key_hash, bytes)));
    }
}

/// Tells whether a spread key should stay so, as far as one worker can see.
pub(crate) fn is_warm(rows: &Rows, load_bytes: usize, time: Time, least_updates: usize) -> impl Fn(u64) -> bool {
    let thresholds = Measure::ALL.map(|measure| {
        let read = measure.read(time);
        (least_updates.max(measure.threshold(load(rows, &read), &rows.hot)), read)
    });
    move |home| {
        thresholds.iter().any(|(threshold, read)| rows.spread_updates(home, read) * COOL_FACTOR >= *threshold)
            || rows.spread_bytes(home) * COOL_FACTOR >= hot_bytes(load_bytes, &rows.hot)
    }
}

/// The keys of the first rows that one worker computes for a new arrangement.
pub(crate) struct Sample {
    /// Each key's updates, and the number of portions that they came in.
    keys: HashMap<u64, (usize, usize)>,
    /// Keys that are hot upstream. Every worker has as much of them, if the flow keeps their rows at all.
    inherited: Vec<u64>,
}

impl Sample {
    pub fn new(inherited: Vec<u64>) -> Sample {
        Sample { keys: HashMap::new(), inherited }
    }

    pub fn add(&mut self, schema: &Schema, rows: &Updates) -> Result<()> {
        let mut key_hashes = schema.key_hashes(&rows.columns[..schema.key().len()], rows.len())?;
        key_hashes.sort_unstable();
        // Most keys are rare, and are not worth an entry.
        for same in key_hashes.chunk_by(u64::eq).filter(|same| same.len() > 1 || rows.len() < MIN_SAMPLED_UPDATES) {
            let (updates, portions) = self.keys.entry(same[0]).or_default();
            (*updates, *portions) = (*updates + same.len(), *portions + 1);
        }
        Ok(())
    }

    /// The homes of the keys to spread, if this is the part `share` of the `total` updates that each of `workers`
    /// computes. A key whose rows came all together may have no others anywhere, so it counts as it stands.
    pub fn hot(self, total: usize, share: f64, workers: u32, least_updates: usize) -> Vec<u64> {
        let whole = |updates: usize| (updates as f64 / share) as usize;
        let threshold = least_updates.max(whole(total) / STORED_SHARE);
        let is_hot = |&(_, (updates, portions)): &(u64, (usize, usize))| {
            let is_scattered = portions >= SCATTERED_PORTIONS && updates >= MIN_SAMPLED_UPDATES;
            let fills_the_sample = updates >= least_updates && 2 * updates >= total;
            fills_the_sample || threshold <= if is_scattered { whole(updates) * workers as usize } else { updates }
        };
        let is_still_hot = |key_hash: &u64| {
            self.keys
                .get(key_hash)
                .is_some_and(|(updates, _)| updates.saturating_mul(workers as usize) >= least_updates)
        };
        let inherited = Vec::from_iter(self.inherited.iter().copied().filter(is_still_hot));
        self.keys.into_iter().filter(is_hot).map(|(key_hash, _)| key_hash).chain(inherited).collect()
    }
}
