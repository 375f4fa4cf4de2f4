//! The keys that a probe asks for: each once, in batch order, with the probing rows that have it.

use crate::Schema;
use crate::chunk::{KeyBounds, gallop};
use crate::hash::{self, Row};
use crate::order::Order;
use crate::rows::Rows;
use crate::schema::Lane;
use crate::sort_buffer::SortBuffer;
use arrow::buffer::NullBuffer;
use repr::{HashRange, HashRanges};
use std::ops::Range;
use std::sync::OnceLock;

/// What [`Keys::of_rows`] gives for an update that only shares a key hash with a key.
pub(super) const NO_KEY: u32 = u32::MAX;

pub(super) struct Keys {
    pub rows: Rows,
    /// The probing rows, grouped by key.
    pub probes: Vec<u32>,
    /// Each key's key hash, and where its rows start in `probes`. A last start marks the end.
    pub key_hashes: Vec<u64>,
    starts: Vec<u32>,
    /// Whether equal key hashes are enough to know that keys are equal.
    pub is_exact: bool,
    /// No update that is still to come is under an earlier key.
    next: usize,
    bounds: OnceLock<KeyBounds>,
}

impl Keys {
    /// The keys in `rows` that are `possible`, and whose key hashes are in `within`.
    pub fn new(schema: &Schema, rows: Rows, possible: Option<&NullBuffer>, within: &HashRanges) -> Self {
        Self::in_runs(schema, rows, &[], possible, within)
    }

    /// The same, given the lengths of the sorted runs that `rows` consists of, if it does.
    pub fn in_runs(
        schema: &Schema,
        rows: Rows,
        runs: &[usize],
        possible: Option<&NullBuffer>,
        within: &HashRanges,
    ) -> Self {
        let mut key_hashes = Vec::new();
        hash::key_hashes(schema, &rows, &mut key_hashes);
        let mut probes = Vec::from_iter(0..rows.len() as u32);
        let (is_sorted, is_exact) = (key_hashes.is_sorted(), hash::key_hashes_identify(schema, &rows));
        if is_sorted && is_exact && possible.is_none() && within.covers(HashRange::ALL) {
            let starts = dedup(&mut key_hashes);
            return Self { probes, rows, key_hashes, starts, is_exact, next: 0, bounds: OnceLock::new() };
        }
        if !is_sorted {
            let mut order = Order::default();
            order.pack(&key_hashes, None);
            if runs.is_empty() {
                order.sort()
            } else {
                order.merge(runs)
            }
            probes = order.words.iter().map(|&word| order.fields.row(word)).collect();
        }
        let key_hash = |probe: u32| key_hashes[probe as usize];
        if !within.covers(HashRange::ALL) {
            probes.retain(|&probe| within.contains(key_hash(probe)));
        }
        if let Some(possible) = possible {
            probes.retain(|&probe| possible.is_valid(probe as usize));
        }
        let compare =
            |a: u32, b: u32| rows.row(a as usize).compare_lanes(&rows.row(b as usize), schema, schema.key_lanes());
        let is_misplaced = |&[a, b]: &[u32; 2]| {
            key_hash(a) > key_hash(b) || (!is_exact && key_hash(a) == key_hash(b) && compare(a, b).is_ne())
        };
        let collides = probes.array_windows().any(is_misplaced);
        if collides {
            probes.sort_by(|&a, &b| key_hash(a).cmp(&key_hash(b)).then_with(|| compare(a, b)));
        }
        let (mut starts, mut keys) = (vec![0; probes.len() + 1], probes.len().min(1));
        for (at, &[a, b]) in (1..).zip(probes.array_windows()) {
            starts[keys] = at;
            keys += usize::from(if collides { compare(a, b).is_ne() } else { key_hash(a) != key_hash(b) });
        }
        starts.truncate(keys);
        let key_hashes = starts.iter().map(|&start| key_hash(probes[start as usize])).collect();
        starts.push(probes.len() as u32);
        Self { probes, rows, key_hashes, starts, is_exact, next: 0, bounds: OnceLock::new() }
    }

    /// Only a search of cold chunks needs them.
    pub fn bounds(&self, schema: &Schema) -> &KeyBounds {
        self.bounds.get_or_init(|| KeyBounds::of_rows(schema, &self.rows))
    }

    pub fn forget_last(&mut self) {
        self.key_hashes.pop();
        self.starts.pop();
    }

    /// Where the rows that have `key` are in `probes`.
    #[inline]
    pub fn probes_of(&self, key: u32) -> Range<usize> {
        self.starts[key as usize] as usize..self.starts[key as usize + 1] as usize
    }

    /// Whether a `row` that has `key`'s key hash has that key.
    #[inline]
    pub fn is_key_of<R: Row>(&self, schema: &Schema, key: usize, row: impl FnOnce() -> R) -> bool {
        self.is_exact || row().compare_lanes(&self.row(key), schema, schema.key_lanes()).is_eq()
    }

    /// A probing row that has `key`.
    #[inline]
    pub fn row(&self, key: usize) -> impl Row + '_ {
        self.rows.row(self.probes[self.starts[key] as usize] as usize)
    }

    /// The keys that have `key_hash`. They are in order of their lanes.
    pub fn at_key_hash(&self, key_hash: u64) -> Range<usize> {
        // Key hashes are spread evenly, so a guess is seldom off by more than the root of their number.
        let (all, first) = (&self.key_hashes, self.key_hashes.first().copied().unwrap_or(0));
        let share = key_hash.saturating_sub(first) as f64 / (all.last().map_or(0, |last| last - first) as f64 + 1.0);
        let start = gallop(0..all.len(), (share * all.len() as f64) as usize, |key| all[key] < key_hash);
        start..gallop(start..all.len(), start, |key| all[key] <= key_hash)
    }

    /// The key of `row` among several that share its `key_hash`. Anyone can make any number of keys collide.
    #[cold]
    fn search(&self, schema: &Schema, key_hash: u64, row: &impl Row) -> Option<usize> {
        let keys = self.at_key_hash(key_hash);
        let order = |key| self.row(key).compare_lanes(row, schema, schema.key_lanes());
        let key = gallop(keys.clone(), keys.start.midpoint(keys.end), |key| order(key).is_lt());
        (key < keys.end && order(key).is_eq()).then_some(key)
    }

    /// Lets [`Keys::of_rows`] start again from the first key.
    pub fn rewind(&mut self) {
        self.next = 0;
    }

    /// The key of each consolidated row of `window`.
    pub fn of_rows(&mut self, schema: &Schema, window: &mut SortBuffer) -> Vec<u32> {
        window.place_rows(schema);
        let (mut keys, mut next) = (vec![NO_KEY; window.order.len()], self.next);
        for (key, &row) in keys.iter_mut().zip(&window.order) {
            let key_hash = window.key_hashes[row as usize];
            next += super::count_below(&self.key_hashes[next..], key_hash);
            *key = std::hint::select_unpredictable(self.key_hashes.get(next) == Some(&key_hash), next as u32, NO_KEY);
        }
        self.next = next;
        if !self.is_exact && !self.are_keys_of(schema, &keys, window) {
            for (key, &row) in keys.iter_mut().zip(&window.order).filter(|(key, _)| **key != NO_KEY) {
                let row = row as usize;
                if !self.is_key_of(schema, *key as usize, || window.rows.row(row)) {
                    *key = self
                        .search(schema, window.key_hashes[row], &window.rows.row(row))
                        .map_or(NO_KEY, |key| key as u32);
                }
            }
        }
        keys
    }

    /// Whether each consolidated row of `window` has its one of `keys`. It nearly always has, so this goes a lane at a time.
    fn are_keys_of(&self, schema: &Schema, keys: &[u32], window: &SortBuffer) -> bool {
        let mut pairs = Vec::with_capacity(keys.len());
        let matched = keys.iter().zip(&window.order).filter(|(key, _)| **key != NO_KEY);
        pairs.extend(matched.map(|(&key, &row)| (self.probes[self.starts[key as usize] as usize], row)));
        schema.key_lanes().all(|lane| {
            let (own, found) = (self.rows.lane(lane), window.rows.lane(lane));
            let mut words = pairs.iter().map(|&(probe, row)| (own[probe as usize], found[row as usize]));
            match schema.lanes()[lane] {
                Lane::Tail => words.all(|(a, b)| a | b == 0 || !self.rows.tails.differ(a, &window.rows.tails, b)),
                Lane::Null | Lane::Word => words.fold(0, |differing, (a, b)| differing | a ^ b) == 0,
            }
        })
    }
}

/// Keeps the first of each stretch of equal `key_hashes`. Returns where those were, and then how many there were in all.
fn dedup(key_hashes: &mut Vec<u64>) -> Vec<u32> {
    let (len, mut kept) = (key_hashes.len(), key_hashes.len().min(1));
    let (mut starts, mut previous) = (vec![0; len + 1], key_hashes.first().copied().unwrap_or(0));
    for at in 1..len {
        let key_hash = key_hashes[at];
        (starts[kept], key_hashes[kept]) = (at as u32, key_hash);
        kept += usize::from(key_hash != std::mem::replace(&mut previous, key_hash));
    }
    starts[kept] = len as u32;
    starts.truncate(kept + 1);
    key_hashes.truncate(kept);
    starts
}
