//! Finds where runs hold given places, and unpacks just those updates.
//!
//! A chunk that is asked for few places is searched for each. One that is asked for many has its keys hashed once.

use crate::builder::CHUNK_BYTES;
use crate::chunk::gallop;
use crate::rows::Rows;
use crate::run::Run;
use crate::sweep::{Sweep, WINDOW_ROWS};
use crate::window::Window;
use crate::{Chunk, PlaceRange, Read, Schema, hash};
use std::collections::VecDeque;
use std::ops::Range;

/// How many places are looked for at a time.
const STRETCH: usize = 2048;
/// Hashing this many of a chunk's keys costs about as much as searching for one.
const KEYS_PER_SEARCH: usize = 32;

/// Some updates of one chunk that have one of the wanted places.
#[derive(Clone, Copy)]
struct Hit {
    wanted: u32,
    chunk: u32,
    start: u16,
    end: u16,
}

impl Hit {
    fn rows(&self) -> Range<usize> {
        self.start.into()..self.end.into()
    }
}

pub(super) struct Search {
    /// Each run, and its hits that have not been fetched.
    runs: Vec<(Run, VecDeque<Hit>)>,
    /// Distinct places, in order.
    wanted: Vec<u64>,
    /// How many of `wanted` have been fetched.
    fetched: usize,
    /// For each of `wanted` that has been looked for, how much of a window its updates fill.
    weights: Vec<usize>,
    keys: Rows,
    places: Vec<u64>,
}

impl Search {
    pub fn new(mut runs: Vec<Run>, wanted: Vec<u64>) -> Self {
        runs.sort_by_key(|run| (run.min_time, run.max_time));
        let runs = runs.into_iter().map(|run| (run, VecDeque::new())).collect();
        Self { runs, wanted, fetched: 0, weights: Vec::new(), keys: Rows::default(), places: Vec::new() }
    }

    pub fn is_done(&self) -> bool {
        self.fetched == self.wanted.len() || self.runs.is_empty()
    }

    /// Moves the updates of the next places to `window`, or returns a sweep over the next place if it has too many.
    pub fn fetch(&mut self, schema: &Schema, read: &Read, window: &mut Window) -> Option<Sweep> {
        if self.fetched == self.weights.len() {
            self.look_further(schema, read);
        }
        let mut weight = 0;
        let fitting = self.weights[self.fetched..].iter().take_while(|&&next| {
            weight += next;
            weight <= WINDOW_ROWS
        });
        let (fitting, place) = (fitting.count(), self.wanted[self.fetched]);
        self.fetched += fitting.max(1);
        for (run, hits) in &mut self.runs {
            let count = hits.partition_point(|hit| (hit.wanted as usize) < self.fetched);
            if fitting > 0 {
                unpack(run, &hits.make_contiguous()[..count], &mut window.rows);
                window.end_run();
            }
            hits.drain(..count);
        }
        let whole_place = || self.runs.iter().map(|(run, _)| run.within(PlaceRange::new(place, place), read));
        (fitting == 0).then(|| Sweep::new(whole_place())).filter(|sweep| !sweep.is_done())
    }

    fn look_further(&mut self, schema: &Schema, read: &Read) {
        let stretch = self.fetched..self.wanted.len().min(self.fetched + STRETCH);
        let wanted = &self.wanted[..stretch.end];
        self.weights.resize(stretch.end, 0);
        for (run, hits) in &mut self.runs {
            let (chunks, mut index, mut next) = (run.chunks(), 0, stretch.start);
            while next < wanted.len() {
                index = gallop(index..chunks.len(), index, |index| chunks[index].places().last < wanted[next]);
                let Some(chunk) = chunks.get(index) else { break };
                next = gallop(next..wanted.len(), next, |next| wanted[next] < chunk.places().first);
                let end = gallop(next..wanted.len(), next, |end| wanted[end] <= chunk.places().last);
                if next < end && read.overlaps(chunk.min_time(), chunk.max_time()) {
                    let (own, weight) =
                        (run.rows_of(index), (WINDOW_ROWS * chunk.size_bytes() / CHUNK_BYTES / chunk.len()).max(1));
                    let found = |at: usize, keys: Range<usize>| {
                        let rows = chunk.key_rows(keys);
                        let (start, end) = (rows.start.max(own.start), rows.end.min(own.end));
                        if start < end {
                            self.weights[next + at] += (end - start) * weight;
                            let wanted = (next + at) as u32;
                            hits.push_back(Hit { wanted, chunk: index as u32, start: start as u16, end: end as u16 });
                        }
                    };
                    find(schema, chunk, &wanted[next..end], (&mut self.keys, &mut self.places), found);
                }
                index += 1;
            }
        }
    }
}

/// Calls `found` with the index of each of `wanted` that `chunk` may have, and entries of the key layer that have it.
fn find(
    schema: &Schema,
    chunk: &Chunk,
    wanted: &[u64],
    (keys, places): (&mut Rows, &mut Vec<u64>),
    mut found: impl FnMut(usize, Range<usize>),
) {
    if wanted.len() * KEYS_PER_SEARCH < chunk.keys() {
        return wanted
            .iter()
            .enumerate()
            .for_each(|(at, &place)| found(at, chunk.keys_in(PlaceRange::new(place, place))));
    }
    keys.reset(schema.key_lanes().len());
    chunk.unpack_keys(keys);
    hash::places(schema, keys, places);
    let (mut key, mut at) = (0, 0);
    while key < places.len() && at < wanted.len() {
        key += count_below(&places[key..], wanted[at]);
        let Some(&place) = places.get(key) else { break };
        at += count_below(&wanted[at..], place);
        if wanted.get(at) == Some(&place) {
            let end = key + 1 + places[key + 1..].iter().take_while(|&&next| next == place).count();
            found(at, key..end);
            (key, at) = (end, at + 1);
        }
    }
}

/// How many of `sorted` are less than `bound`. It is usually few, and then there is no branch to mispredict.
#[inline]
fn count_below(sorted: &[u64], bound: u64) -> usize {
    match sorted.first_chunk::<8>() {
        Some(first) if first[7] >= bound => first.iter().filter(|&&place| place < bound).count(),
        _ => gallop(0..sorted.len(), 8, |index| sorted[index] < bound),
    }
}

fn unpack(run: &Run, hits: &[Hit], rows: &mut Rows) {
    let mut picked = Vec::new();
    for hits in hits.chunk_by(|a, b| a.chunk == b.chunk) {
        let chunk = &run.chunks()[hits[0].chunk as usize];
        if hits.iter().map(|hit| hit.rows().len()).sum::<usize>() >= 16 * hits.len() {
            hits.iter().for_each(|hit| chunk.unpack(hit.rows(), rows));
        } else {
            picked.clear();
            hits.iter().for_each(|hit| picked.extend(u32::from(hit.start)..u32::from(hit.end)));
            chunk.pick(&picked, rows);
        }
    }
}
