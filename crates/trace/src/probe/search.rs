//! Finds where runs hold given places, and unpacks just those updates.
//!
//! A chunk that is asked for few places is searched for each. One that is asked for many has its keys hashed once.

use super::count_below;
use super::keys::Keys;
use crate::builder::CHUNK_BYTES;
use crate::chunk::gallop;
use crate::rows::Rows;
use crate::run::Run;
use crate::sweep::{Sweep, WINDOW_ROWS};
use crate::window::Window;
use crate::{Chunk, PlaceRange, Read, Schema, Time, hash};
use std::collections::VecDeque;
use std::ops::Range;

/// How many places are looked for at a time.
const STRETCH: usize = 4096;
/// Hashing this many of a chunk's keys costs about as much as searching for one.
const KEYS_PER_SEARCH: usize = 64;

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
    /// Each run, by rising latest time, and its hits that have not been fetched.
    runs: Vec<(Run, VecDeque<Hit>)>,
    /// Distinct places, in order.
    wanted: Vec<u64>,
    /// How many of `wanted` have been fetched.
    fetched: usize,
    /// For each of `wanted` that has been looked for, how much of a window its updates fill.
    weights: Vec<usize>,
    finder: Finder,
}

impl Search {
    pub fn new(mut runs: Vec<Run>, keys: &Keys) -> Self {
        runs.sort_by_key(|run| (run.max_time, run.min_time));
        let runs = runs.into_iter().map(|run| (run, VecDeque::new())).collect();
        let mut wanted = keys.places.clone();
        wanted.dedup();
        Self { runs, wanted, fetched: 0, weights: Vec::new(), finder: Finder::default() }
    }

    pub fn is_done(&self) -> bool {
        self.fetched == self.wanted.len() || self.runs.is_empty()
    }

    /// Finds the hits of the next places, once those found before have all been fetched. A key that has an update
    /// later than `latest_after` is not looked for in runs that are wholly earlier than that update.
    pub fn look_further(&mut self, schema: &Schema, read: &Read, keys: &Keys, latest_after: Option<Time>) {
        if self.fetched < self.weights.len() {
            return;
        }
        let stretch = self.fetched..self.wanted.len().min(self.fetched + STRETCH);
        self.weights.resize(stretch.end, 0);
        // Unless keys collide, they are numbered as the wanted places are.
        let latest_after = latest_after.filter(|_| keys.places.len() == self.wanted.len());
        let mut known_from = vec![Time::MIN; stretch.len()];
        let (mut open, mut places) = (Vec::from_iter(stretch.clone()), self.wanted[stretch.clone()].to_vec());
        for (run, hits) in self.runs.iter_mut().rev() {
            if latest_after.is_some() {
                let mut kept = 0;
                for at in 0..open.len() {
                    (open[kept], places[kept]) = (open[at], places[at]);
                    kept += usize::from(known_from[open[kept] - stretch.start] <= run.max_time);
                }
                open.truncate(kept);
                places.truncate(kept);
            }
            let mut chunks = Vec::from_iter(chunks_asked(run, &places));
            chunks.iter().for_each(|(index, _)| run.chunks()[*index].prefetch_header());
            chunks.iter().for_each(|(index, _)| run.chunks()[*index].prefetch_lanes());
            chunks.iter().for_each(|(index, asked)| run.chunks()[*index].prefetch_key(places[asked.start]));
            chunks.retain(|&(index, _)| read.overlaps(run.chunks()[index].min_time(), run.chunks()[index].max_time()));
            for (index, asked) in chunks {
                let (chunk, own) = (&run.chunks()[index], run.rows_of(index));
                let weight = (WINDOW_ROWS * chunk.size_bytes() / CHUNK_BYTES / chunk.len()).max(1);
                let tells =
                    latest_after.is_some_and(|since| since < chunk.min_time() && chunk.max_time() <= read.through);
                self.finder.find(chunk, &places[asked.clone()], |at, rows| {
                    let (wanted, start, end) =
                        (open[asked.start + at], rows.start.max(own.start), rows.end.min(own.end));
                    if start < end {
                        self.weights[wanted] += (end - start) * weight;
                        hits.push_back(Hit {
                            wanted: wanted as u32,
                            chunk: index as u32,
                            start: start as u16,
                            end: end as u16,
                        });
                        if tells && keys.is_key_of(schema, wanted, || chunk.row(start)) {
                            known_from[wanted - stretch.start] =
                                chunk.min_time().max(known_from[wanted - stretch.start]);
                        }
                    }
                });
            }
        }
    }

    /// Moves the updates of the next places to `window`. If the very next has too many, returns a sweep over all of it.
    pub fn fetch(&mut self, read: &Read, window: &mut Window) -> Sweep {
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
        let runs = self.runs.iter().filter(|_| fitting == 0);
        Sweep::new(runs.map(|(run, _)| run.within(PlaceRange::new(place, place), read)))
    }
}

/// Each chunk of `run` whose bounds take in some of `places`, and which of `places` those are.
fn chunks_asked(run: &Run, places: &[u64]) -> impl Iterator<Item = (usize, Range<usize>)> {
    let (chunks, mut index, mut next) = (run.chunks(), 0, 0);
    let bounded = std::iter::from_fn(move || {
        let place = *places.get(next)?;
        let guess = ((u128::from(place) * chunks.len() as u128) >> 64) as usize;
        index = 1 + gallop(index..chunks.len(), guess, |index| chunks[index].places().last < place);
        let bounds = chunks.get(index - 1)?.places();
        next = gallop(next..places.len(), next, |next| places[next] < bounds.first);
        let end = gallop(next..places.len(), next, |end| places[end] <= bounds.last);
        let asked = next..end;
        // Only the last of these places can go on in the next chunk.
        next = if end > next && places[end - 1] == bounds.last { end - 1 } else { end };
        Some((index - 1, asked))
    });
    bounded.filter(|(_, asked)| !asked.is_empty())
}

/// Buffers for searching chunks.
#[derive(Default)]
struct Finder {
    keys: Rows,
    places: Vec<u64>,
}

impl Finder {
    /// Calls `found` with the index of each of `wanted` that `chunk` may have, and the updates that have it.
    #[inline]
    fn find(&mut self, chunk: &Chunk, wanted: &[u64], mut found: impl FnMut(usize, Range<usize>)) {
        let entries = match wanted {
            [first, _, _, .., last] => chunk.keys_in(PlaceRange::new(*first, *last)),
            _ => 0..chunk.keys(),
        };
        if wanted.len() * KEYS_PER_SEARCH < entries.len() {
            let rows = wanted.iter().map(|&place| chunk.rows_in(PlaceRange::new(place, place)));
            return rows.enumerate().for_each(|(at, rows)| found(at, rows));
        }
        self.keys.reset(chunk.schema().key_lanes().len());
        chunk.unpack_keys(entries.clone(), &mut self.keys);
        hash::places(chunk.schema(), &self.keys, &mut self.places);
        let (places, mut key, mut at) = (&self.places[..], 0, 0);
        while at < wanted.len() {
            key += count_below(&places[key..], wanted[at]);
            let Some(&place) = places.get(key) else { break };
            if wanted[at] == place {
                let end =
                    key + place.checked_add(1).map_or(places.len() - key, |beyond| count_below(&places[key..], beyond));
                found(at, chunk.key_rows(entries.start + key..entries.start + end));
                (key, at) = (end, at + 1);
            } else {
                at += count_below(&wanted[at..], place).max(1);
            }
        }
    }
}

fn unpack(run: &Run, hits: &[Hit], rows: &mut Rows) {
    let mut picked = Vec::new();
    for hits in hits.chunk_by(|a, b| a.chunk == b.chunk) {
        run.chunks()[hits[0].chunk as usize].prefetch(hits[0].start.into());
    }
    for hits in hits.chunk_by(|a, b| a.chunk == b.chunk) {
        let chunk = &run.chunks()[hits[0].chunk as usize];
        let count: usize = hits.iter().map(|hit| hit.rows().len()).sum();
        if count >= 8 * hits.len() {
            hits.iter().for_each(|hit| chunk.unpack(hit.rows(), rows));
            continue;
        }
        // Most hits have a few updates. Always writing that many, and then overwriting some, saves a branch.
        const FEW: usize = 4;
        picked.resize(count + FEW, 0);
        let mut len = 0;
        for hit in hits {
            let start = u32::from(hit.start);
            picked[len..len + FEW].copy_from_slice(&[start, start + 1, start + 2, start + 3]);
            (FEW..hit.rows().len()).for_each(|more| picked[len + more] = start + more as u32);
            len += hit.rows().len();
        }
        chunk.pick(&picked[..count], rows);
    }
}
