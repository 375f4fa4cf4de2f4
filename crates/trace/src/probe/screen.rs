//! Decides what a search must read of a run's cold chunks, and has it read: nothing that bounds or filters rule out, and only
//! the pages that can have its keys.

use std::ops::Range;

use super::find::Asked;
use super::keys::Keys;
use super::search::chunks_asked;
use crate::chunk::{Burst, KeyBounds, Pin};
use crate::run::Run;
use crate::{Chunk, Read};

/// Tells, without reading, which key hashes the chunks of one run may have.
#[derive(Clone, Copy)]
pub(super) struct Screen<'a> {
    run: &'a Run,
    bounds: Bounds<'a>,
}

/// How the bounds of a run's cold chunks lie to the keys that are wanted.
#[derive(Clone, Copy)]
enum Bounds<'a> {
    HoldAll,
    Overlap(&'a KeyBounds, &'a Keys),
    Miss,
}

impl<'a> Screen<'a> {
    /// `keys` have all the key hashes that it will be asked about.
    pub fn new(run: &'a Run, keys: Option<&'a Keys>) -> Self {
        let bounds = run.cold_bounds().zip(keys).map_or(Bounds::HoldAll, |(bounds, keys)| {
            match keys.bounds(run.chunks()[0].schema()) {
                wanted if bounds.covers(wanted) => Bounds::HoldAll,
                wanted if bounds.overlaps(wanted) => Bounds::Overlap(bounds, keys),
                _ => Bounds::Miss,
            }
        });
        Self { run, bounds }
    }

    pub fn may_have(self, chunk: &Chunk, key_hash: u64) -> bool {
        match self.bounds {
            _ if chunk.cold().is_none() => true,
            Bounds::Miss => false,
            Bounds::Overlap(bounds, keys) if !keys.at_key_hash(key_hash).any(|key| bounds.contains(&keys.row(key))) => {
                false
            }
            _ => chunk.may_have(key_hash),
        }
    }

    /// Those of [`chunks_asked`] that can't be ruled out.
    pub fn chunks_needed(self, read: &Read, key_hashes: &[u64], quota: Option<usize>) -> impl Iterator<Item = Asked> {
        let run = self.run;
        let has_none = matches!(self.bounds, Bounds::Miss) && run.tally.cold_bytes == run.tally.bytes;
        chunks_asked(run, read, if has_none { &[] } else { key_hashes }, quota).filter(move |(index, asked)| {
            let chunk = &run.chunks()[*index];
            read.overlaps(chunk.min_time(), chunk.max_time())
                && key_hashes[asked.clone()].iter().any(|&key_hash| self.may_have(chunk, key_hash))
        })
    }

    /// Has what the `needed` chunks hold of `key_hashes` read through the cache. If they `are_needed_now`, the first read is left for a
    /// caller that may block, which is quicker.
    pub fn read(self, needed: &[Asked], key_hashes: &[u64], are_needed_now: bool) -> Parts {
        let (mut parts, mut wanted, mut burst) = (Vec::new(), Vec::new(), Burst::default());
        for (at, (index, asked)) in needed.iter().enumerate() {
            let (chunk, own, is_needed_now) =
                (&self.run.chunks()[*index], self.run.rows_of(*index), are_needed_now && at == 0);
            let Some(pages) = chunk.pages() else {
                parts.push(Part {
                    index: *index,
                    page: None,
                    rows: 0..chunk.len(),
                    pin: chunk.read_for_probe(is_needed_now),
                });
                continue;
            };
            let rows_of = |page: usize| pages.first_row(page)..pages.first_row(page + 1).min(chunk.len());
            wanted.clear();
            for &key_hash in key_hashes[asked.clone()].iter().filter(|&&key_hash| self.may_have(chunk, key_hash)) {
                let later = wanted.last().map_or(0, |last| last + 1);
                let is_new =
                    |&page: &usize| page >= later && rows_of(page).start < own.end && own.start < rows_of(page).end;
                wanted.extend(pages.at(key_hash).filter(is_new));
            }
            let pins = wanted.iter().zip(chunk.read_pages(&wanted, is_needed_now, &mut burst));
            parts.extend(pins.map(|(&page, pin)| Part {
                index: *index,
                page: Some(page),
                rows: rows_of(page),
                pin: Some(pin),
            }));
        }
        Parts(parts)
    }
}

/// About how many of `keys` the bounds of the cold chunks of `run` take in.
pub(super) fn keys_in_cold_bounds(run: &Run, keys: &Keys) -> usize {
    const KEYS_A_SAMPLE: usize = 64;
    let sample = (0..keys.key_hashes.len()).step_by(KEYS_A_SAMPLE);
    let within = run.cold_bounds().map_or(0, |bounds| sample.filter(|&key| bounds.contains(&keys.row(key))).count());
    keys.key_hashes.len().min(within * KEYS_A_SAMPLE)
}

/// Chunks and pages of one run, in order. Those that are cold are being read.
pub(super) struct Parts(Vec<Part>);

struct Part {
    /// Its chunk's position in the run, and its own updates there.
    index: usize,
    page: Option<usize>,
    rows: Range<usize>,
    pin: Option<Pin>,
}

impl Parts {
    pub fn pins(&self) -> impl Iterator<Item = &Pin> {
        self.0.iter().flat_map(|part| &part.pin)
    }

    /// A run of just these parts of `run`, all loaded.
    pub fn load(&self, run: &Run) -> Run {
        let load = |part: &Part| match (&run.chunks()[part.index], part.page.zip(part.pin.as_ref())) {
            (chunk, Some((page, pin))) => chunk.loaded_page(page, pin),
            (chunk, None) => chunk.loaded().into_owned(),
        };
        let skipped = self.0.first().map_or(0, |part| run.rows_of(part.index).start.saturating_sub(part.rows.start));
        let trimmed = self.0.last().map_or(0, |part| part.rows.end.saturating_sub(run.rows_of(part.index).end));
        Run::trimmed(self.0.iter().map(load).collect(), skipped, trimmed)
    }
}
