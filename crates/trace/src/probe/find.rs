//! Finds which keys of a run's chunks have given key hashes.
//!
//! Places are not stored, so each that is looked at is hashed from its key. A chunk that is asked for many key hashes has all its
//! keys hashed at once. In any other, each key hash is searched for by interpolation.
//!
//! One search is a chain of cache misses and of branches that can't be predicted. So both ways advance many searches by one
//! step at a time, without branches, and the processor overlaps them.

use repr::HashRange;

use super::count_below;
use crate::chunk::gallop;
use crate::positions::{MASK_BITS, list_set_bits};
use crate::rows::Rows;
use crate::run::Run;
use crate::{Chunk, hash};
use std::hint::select_unpredictable;
use std::ops::Range;

/// Hashing this many of a chunk's keys together costs about as much as searching for one.
const KEYS_PER_SEARCH: usize = 48;
/// The same for keys with long strings, which are hashed one by one either way.
const LONG_KEYS_PER_SEARCH: usize = 12;
/// Uniform key hashes take four or five steps. Any others are bisected after this many.
const MAX_INTERPOLATIONS: usize = 8;
/// So many needles are looked for only in the part of the haystack that they span, which is found first.
const NEEDLES_A_SPAN: usize = 64;
/// So many bisections fit the registers.
const NEEDLES_AT_ONCE: usize = 8;

/// Testing this many keys in the filter costs about as much as locating one.
const TESTS_PER_NEEDLE: usize = 6;
/// With fewer wanted key hashes, no filter is made.
const MIN_FILTERED: usize = 256;
/// So about one in this many of the keys that are not wanted passes the filter.
const FILTER_BITS_PER_WANTED: usize = 32;

/// A chunk, by its index in its run, and which of the wanted key hashes lie within its bounds.
pub(super) type Asked = (usize, Range<usize>);

/// Buffers for searching chunks.
#[derive(Default)]
pub(super) struct Finder {
    keys: Rows,
    key_hashes: Vec<u64>,
    positions: Vec<u32>,
    /// The index of a wanted key hash, and that of its first key.
    matches: Vec<(u32, u32)>,
    /// Those of the chunks that are searched, in order. The first `taken` have been given out.
    searches: Vec<Interpolation>,
    taken: usize,
    /// A bit for each ending of a key hash, which is set if some wanted one has it. Most runs have few of those that are wanted.
    filter: Vec<u64>,
    /// The keys that pass it: as masks, as a list, and their key hashes.
    masks: Vec<u64>,
    candidates: Vec<u32>,
    needles: Vec<u64>,
}

/// The search for one key hash in one chunk. Either `low` and `high` are one key, which has the key hash, or the key hash is strictly
/// between theirs.
#[derive(Clone, Copy)]
struct Interpolation {
    chunk: u32,
    low: u16,
    high: u16,
    /// The key between them that is looked at next.
    next: u16,
    low_key_hash: u64,
    high_key_hash: u64,
    key_hash: u64,
}

impl Interpolation {
    fn begin(index: usize, chunk: &Chunk, key_hash: u64) -> Self {
        let HashRange { first, last } = chunk.key_hashes();
        let last_key = (chunk.keys() - 1) as u16;
        let high = if key_hash == first { 0 } else { last_key };
        let low = if key_hash == last { high } else { 0 };
        Self { chunk: index as u32, low, high, next: low, low_key_hash: first, high_key_hash: last, key_hash }
    }

    fn is_open(&self) -> bool {
        self.high - self.low > 1
    }

    /// Chooses `next`, and asks for its words. The search must be open.
    #[inline(always)]
    fn aim(&mut self, chunk: &Chunk, bisects: bool) {
        // Halved, they convert to floats as signed numbers do, which is much faster.
        let above_low = |key_hash: u64| (key_hash.wrapping_sub(self.low_key_hash) >> 1) as i64 as f32;
        let share = if bisects { 0.5 } else { above_low(self.key_hash) / above_low(self.high_key_hash) };
        let between = self.high - self.low - 1;
        self.next = self.low + 1 + ((share * f32::from(between)) as u16).min(between - 1);
        chunk.prefetch_key(self.next.into());
    }

    /// Moves `low`, `high` or both to `next`.
    #[inline(always)]
    fn narrow(&mut self, chunk: &Chunk) {
        let key_hash = chunk.key_key_hash(self.next.into());
        self.low = select_unpredictable(key_hash <= self.key_hash, self.next, self.low);
        self.low_key_hash = select_unpredictable(key_hash <= self.key_hash, key_hash, self.low_key_hash);
        self.high = select_unpredictable(key_hash >= self.key_hash, self.next, self.high);
        self.high_key_hash = select_unpredictable(key_hash >= self.key_hash, key_hash, self.high_key_hash);
    }

    /// Once it is not open, the keys that have the key hash.
    #[inline]
    fn keys(&self, chunk: &Chunk) -> Option<Range<usize>> {
        let key = usize::from(self.low);
        (self.low == self.high).then(|| {
            let start = gallop(0..key, key, |other| chunk.key_key_hash(other) < self.key_hash);
            start..gallop(key + 1..chunk.keys(), key, |other| chunk.key_key_hash(other) <= self.key_hash)
        })
    }
}

impl Finder {
    /// Says that until the next call no other key hashes than these will be wanted.
    pub fn expect(&mut self, wanted: &[u64]) {
        self.filter.clear();
        if wanted.len() >= MIN_FILTERED {
            let words = (wanted.len() * FILTER_BITS_PER_WANTED / MASK_BITS).next_power_of_two();
            self.filter.resize(words, 0);
            wanted
                .iter()
                .for_each(|&key_hash| self.filter[(key_hash >> 6) as usize & (words - 1)] |= 1 << (key_hash % 64));
        }
    }

    /// Does the searches in those of `chunks` that are not worth hashing. [`Finder::find`] must then be called for each of
    /// `chunks`, in order.
    pub fn search(&mut self, run: &Run, chunks: &[Asked], wanted: &[u64]) {
        self.searches.clear();
        self.taken = 0;
        for (index, asked) in chunks {
            let chunk = &run.chunks()[*index];
            let wanted = &wanted[asked.clone()];
            if is_worth_hashing(chunk, wanted) {
                chunk.prefetch_key(0);
            } else {
                self.searches.extend(wanted.iter().map(|&key_hash| Interpolation::begin(*index, chunk, key_hash)));
            }
        }
        let open = &mut self.positions;
        open.clear();
        open.extend((0..).zip(&self.searches).filter(|(_, search)| search.is_open()).map(|(at, _)| at));
        let mut steps = 0;
        while !open.is_empty() {
            for &at in &*open {
                let search = &mut self.searches[at as usize];
                search.aim(&run.chunks()[search.chunk as usize], steps >= MAX_INTERPOLATIONS);
            }
            let mut kept = 0;
            for at in 0..open.len() {
                let search = &mut self.searches[open[at] as usize];
                search.narrow(&run.chunks()[search.chunk as usize]);
                open[kept] = open[at];
                kept += usize::from(search.is_open());
            }
            open.truncate(kept);
            steps += 1;
        }
    }

    /// Calls `found` with the index of each of `wanted` that `chunk` has, and the updates that have it.
    #[inline]
    pub fn find(&mut self, chunk: &Chunk, wanted: &[u64], mut found: impl FnMut(usize, Range<usize>)) {
        if !is_worth_hashing(chunk, wanted) {
            for (at, search) in self.searches[self.taken..][..wanted.len()].iter().enumerate() {
                search.keys(chunk).into_iter().for_each(|keys| found(at, chunk.key_rows(keys)));
            }
            self.taken += wanted.len();
            return;
        }
        let first_key = self.hash_keys(chunk, wanted);
        self.match_key_hashes(wanted);
        for (at, key) in self.matches.iter().map(|&(at, key)| (at as usize, key as usize)) {
            let rest = &self.key_hashes[key..];
            let count = wanted[at].checked_add(1).map_or(rest.len(), |beyond| count_below(rest, beyond));
            found(at, chunk.key_rows(first_key + key..first_key + key + count));
        }
    }

    /// Sets `key_hashes` to those of some keys that take in all of `wanted`, and returns the first of these keys.
    fn hash_keys(&mut self, chunk: &Chunk, wanted: &[u64]) -> usize {
        let span = HashRange::new(wanted[0], wanted[wanted.len() - 1]);
        // Finding where the span starts and ends takes two searches by themselves.
        let is_worth_cutting = chunk.keys() - spanned_keys(chunk, wanted) > 8 * keys_per_search(chunk);
        let keys = if is_worth_cutting { chunk.keys_in(span) } else { 0..chunk.keys() };
        self.keys.reset(chunk.schema().key_lanes().len());
        chunk.unpack_keys(keys.clone(), &mut self.keys);
        hash::key_hashes(chunk.schema(), &self.keys, &mut self.key_hashes);
        keys.start
    }

    /// Works out `matches`, by looking for the fewer key hashes among the more.
    fn match_key_hashes(&mut self, wanted: &[u64]) {
        let Self { key_hashes, positions, matches, filter, masks, candidates, needles, .. } = self;
        let is_filtered = !filter.is_empty() && key_hashes.len() <= TESTS_PER_NEEDLE * wanted.len();
        if is_filtered {
            mark_candidates(filter, key_hashes, masks);
            list_set_bits(masks, candidates);
            needles.clear();
            needles.extend(candidates.iter().map(|&key| key_hashes[key as usize]));
        }
        let keys = if is_filtered { &needles[..] } else { &key_hashes[..] };
        let seeks_wanted = wanted.len() <= keys.len();
        let (needles, haystack) = if seeks_wanted { (wanted, keys) } else { (keys, wanted) };
        locate(needles, haystack, positions);
        matches.resize(needles.len(), (0, 0));
        let mut count = 0;
        let mut previous = None;
        for ((at, &needle), &position) in (0..).zip(needles).zip(&*positions) {
            matches[count] = if seeks_wanted { (at, position) } else { (position, at) };
            count += usize::from((haystack[position as usize] == needle) & (previous != Some(needle)));
            previous = Some(needle);
        }
        matches.truncate(count);
        if is_filtered {
            matches.iter_mut().for_each(|(_, key)| *key = candidates[*key as usize]);
        }
    }
}

vectorised! {
    /// Sets `masks` to a bit for each of `key_hashes` that passes `filter`.
    fn mark_candidates(filter: &[u64], key_hashes: &[u64], masks: &mut Vec<u64>) {
        assert!(filter.len().is_power_of_two());
        masks.clear();
        for key_hashes in key_hashes.chunks(MASK_BITS) {
            let mut mask = 0u64;
            for (bit, &key_hash) in key_hashes.iter().enumerate() {
                mask |= (filter[(key_hash >> 6) as usize & (filter.len() - 1)] >> (key_hash % 64) & 1) << bit;
            }
            masks.push(mask);
        }
    }
}

fn keys_per_search(chunk: &Chunk) -> usize {
    if chunk.has_long_keys() { LONG_KEYS_PER_SEARCH } else { KEYS_PER_SEARCH }
}

/// About how many keys of `chunk` lie between the first and the last of `wanted`.
fn spanned_keys(chunk: &Chunk, wanted: &[u64]) -> usize {
    chunk.guess_key(wanted[wanted.len() - 1]).0 - chunk.guess_key(wanted[0]).0
}

fn is_worth_hashing(chunk: &Chunk, wanted: &[u64]) -> bool {
    // Cutting a chunk to a span costs about as much as searching for this many.
    const MIN_WANTED_TO_CUT: usize = 8;
    let keys = if wanted.len() < MIN_WANTED_TO_CUT { chunk.keys() } else { spanned_keys(chunk, wanted) };
    keys <= wanted.len() * keys_per_search(chunk)
}

/// Sets `positions` to where each of `needles` first is in `haystack`, or for one that is missing to some other position in
/// it. Both are in order, and there are no more needles than hay.
fn locate(needles: &[u64], haystack: &[u64], positions: &mut Vec<u32>) {
    positions.clear();
    let mut first = 0;
    for needles in needles.chunks(NEEDLES_A_SPAN) {
        let greatest = needles[needles.len() - 1];
        let last = first + haystack[first..haystack.len() - 1].partition_point(|&hay| hay < greatest);
        let (groups, rest) = needles.as_chunks::<NEEDLES_AT_ONCE>();
        for group in groups {
            positions.extend(bisect(group, haystack, first, last));
        }
        for &needle in rest {
            positions.extend(bisect(&[needle], haystack, first, last));
        }
        first = last;
    }
}

/// For each needle, the first position from `first` to `last` whose hay is not less, or else `last`.
#[inline(always)]
fn bisect<const NEEDLES: usize>(
    needles: &[u64; NEEDLES],
    haystack: &[u64],
    first: usize,
    last: usize,
) -> [u32; NEEDLES] {
    let mut positions = [first; NEEDLES];
    // Each needle's position is among so many, from the one that it has so far.
    let mut candidates = last - first + 1;
    while candidates > 1 {
        let half = candidates / 2;
        let middles = &haystack[half - 1..];
        for (position, &needle) in positions.iter_mut().zip(needles) {
            *position = select_unpredictable(middles[*position] < needle, *position + half, *position);
        }
        candidates -= half;
    }
    positions.map(|position| position as u32)
}
