//! Ranges and sets of key hashes. A row's *key hash* is a 64-bit hash of its key, and a shard is a range of them.
//!
//! A [`HashRanges`]'s ranges are sorted and neither overlap nor touch, also after deserialising, so equal sets are `==`.

use serde::{Deserialize, Serialize};
use std::fmt;

/// The key hashes from `first` to `last`, both included.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    pub first: u64,
    pub last: u64,
}

impl HashRange {
    /// Every key hash.
    pub const ALL: Self = Self { first: 0, last: u64::MAX };

    /// The key hashes from `first` to `last`, both included.
    pub const fn new(first: u64, last: u64) -> Self {
        Self { first, last }
    }

    /// Whether `key_hash` is in this range.
    pub fn contains(self, key_hash: u64) -> bool {
        self.first <= key_hash && key_hash <= self.last
    }

    /// Whether all of `other` is in this range.
    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    /// Whether some key hash is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.intersection(other).is_some()
    }

    /// The key hashes in both ranges, if there are any.
    pub fn intersection(self, other: Self) -> Option<Self> {
        let both = Self::new(self.first.max(other.first), self.last.min(other.last));
        (both.first <= both.last).then_some(both)
    }

    /// How many key hashes the range holds.
    pub fn width(self) -> u128 {
        (u128::from(self.last) + 1).saturating_sub(u128::from(self.first))
    }

    /// Cuts the range into `parts` of nearly equal width, or into single key hashes if it has fewer.
    pub fn split(self, parts: usize) -> impl Iterator<Item = Self> {
        let parts = (parts as u128).min(self.width());
        let edge = move |part: u128| u128::from(self.first) + self.width() * part / parts;
        (0..parts).map(move |part| Self::new(edge(part) as u64, (edge(part + 1) - 1) as u64))
    }
}

impl fmt::Display for HashRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{:016x}", self.first, self.last)
    }
}

impl fmt::Debug for HashRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Any set of key hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<HashRange>", into = "Vec<HashRange>")]
pub struct HashRanges(Vec<HashRange>);

impl HashRanges {
    /// No key hash.
    pub const fn empty() -> Self {
        Self(Vec::new())
    }

    /// Every key hash.
    pub fn all() -> Self {
        HashRange::ALL.into()
    }

    /// Whether the set holds no key hash.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The set as the fewest ranges, in order.
    pub fn ranges(&self) -> &[HashRange] {
        &self.0
    }

    /// Whether `key_hash` is in the set.
    pub fn contains(&self, key_hash: u64) -> bool {
        self.covers(HashRange::new(key_hash, key_hash))
    }

    /// Whether all of `range` is in the set.
    pub fn covers(&self, range: HashRange) -> bool {
        self.first_reaching(range.first).is_some_and(|own| own.covers(range))
    }

    /// Whether any of `range` is in the set.
    pub fn overlaps(&self, range: HashRange) -> bool {
        self.first_reaching(range.first).is_some_and(|own| own.overlaps(range))
    }

    /// Adds `range` to the set.
    pub fn insert(&mut self, range: HashRange) {
        *self = self.0.iter().copied().chain([range]).collect();
    }

    /// The key hashes in either set.
    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }

    /// The key hashes in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        self.difference(&other.complement())
    }

    /// The key hashes in this set and not in `other`.
    pub fn difference(&self, other: &Self) -> Self {
        self.complement().union(other).complement()
    }

    /// The key hashes that are not in this set.
    pub fn complement(&self) -> Self {
        let mut gaps = Vec::new();
        let mut next = Some(0);
        for range in &self.0 {
            gaps.extend(next.filter(|&first| first < range.first).map(|first| HashRange::new(first, range.first - 1)));
            next = range.last.checked_add(1);
        }
        gaps.extend(next.map(|first| HashRange::new(first, u64::MAX)));
        Self(gaps)
    }

    /// How many key hashes it holds.
    pub fn width(&self) -> u128 {
        self.0.iter().map(|range| range.width()).sum()
    }

    /// Its first `width` key hashes, or all.
    pub fn prefix(&self, mut width: u128) -> Self {
        let take = |range: &HashRange| {
            let taken = range.width().min(width);
            width -= taken;
            Some(HashRange::new(range.first, range.first + taken.checked_sub(1)? as u64))
        };
        Self(self.0.iter().map_while(take).collect())
    }

    fn first_reaching(&self, key_hash: u64) -> Option<&HashRange> {
        self.0.get(self.0.partition_point(|range| range.last < key_hash))
    }
}

impl From<Vec<HashRange>> for HashRanges {
    fn from(mut ranges: Vec<HashRange>) -> Self {
        ranges.retain(|range| range.first <= range.last);
        ranges.sort();
        ranges.dedup_by(|next, kept| {
            let joins = next.first <= kept.last.saturating_add(1);
            if joins {
                kept.last = kept.last.max(next.last);
            }
            joins
        });
        Self(ranges)
    }
}

impl From<HashRanges> for Vec<HashRange> {
    fn from(set: HashRanges) -> Self {
        set.0
    }
}

impl From<HashRange> for HashRanges {
    fn from(range: HashRange) -> Self {
        vec![range].into()
    }
}

impl FromIterator<HashRange> for HashRanges {
    fn from_iter<I: IntoIterator<Item = HashRange>>(ranges: I) -> Self {
        Vec::from_iter(ranges).into()
    }
}
