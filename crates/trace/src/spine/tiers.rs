//! Moves chunks between memory and disk.
//!
//! A [`Move`] is planned from some spines, carried out on any thread, and then applied. It replaces chunks by others with
//! the same updates, wherever they are by then, so the spines may change in any way meanwhile.
//!
//! A probe costs one read in each cold run, whatever that run's size. So memory goes to the runs with the most probes for
//! each byte: large runs go to disk before small ones, and those of a spine that nobody probes go first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use fastbloom::BloomFilter;
use repr::{HashRange, Time};

use super::Spine;
use crate::chunk::{Cold, FILTER_BITS_PER_KEY, KeyBounds, Paged, Pager, filter_hash};
use crate::run::{Run, Tally};
use crate::{Chunk, ChunkCache, ChunkSource};

const HEAT_HALF_LIFE_MS: u64 = 60_000;

/// How many keys a spine has been probed for of late.
#[derive(Clone, Debug, Default)]
pub(crate) struct Heat(Arc<Probed>);

#[derive(Debug, Default)]
struct Probed {
    keys: AtomicU64,
    /// Those that the bounds of its cold runs may not have ruled out.
    keys_in_bounds: AtomicU64,
}

impl Heat {
    pub fn add(&self, keys: usize) {
        self.add_with(keys, keys);
    }

    pub fn add_with(&self, keys: usize, keys_in_bounds: usize) {
        self.0.keys.fetch_add(keys as u64, Relaxed);
        self.0.keys_in_bounds.fetch_add(keys_in_bounds as u64, Relaxed);
    }

    /// Time has moved on from `before` to `now`.
    pub fn fade(&self, before: Time, now: Time) {
        if before.0 / HEAT_HALF_LIFE_MS < now.0 / HEAT_HALF_LIFE_MS {
            [&self.0.keys, &self.0.keys_in_bounds]
                .iter()
                .for_each(|count| count.store(count.load(Relaxed) / 2, Relaxed));
        }
    }

    fn keys(&self) -> u64 {
        self.0.keys.load(Relaxed)
    }
}

/// Which chunks a move takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Movable {
    /// Resident ones, the least probed first.
    Resident,
    /// Cold ones that are in no merge, the most probed first. A lone row stays, since it might not fit.
    Cold,
    /// Cold ones that keep a snapshot's file from being deleted.
    Borrowed,
}

impl Movable {
    fn bytes(self, tally: Tally) -> usize {
        match self {
            Self::Resident => tally.spillable_bytes,
            Self::Cold => tally.cold_bytes - tally.lone_bytes,
            Self::Borrowed => tally.borrowed_bytes,
        }
    }
}

/// What may stay in memory so that probes read less of the chunks that go to disk. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProbeAids {
    None,
    /// The chunks are cut into pages, and all runs but the largest get filters. A key that exists then costs one small read.
    ForPresentKeys,
    /// The largest get filters too. A key that does not exist then costs none.
    ForAbsentKeys,
}

/// Some chunks of one run, in order, and never none.
pub struct Move {
    chunks: Vec<Chunk>,
    /// Whether probes would read them often.
    is_probed: bool,
    /// Whether bounds have lately spared them that, as they do while keys rise.
    is_out_of_bounds: bool,
    /// Whether most of the spine's keys are in other runs.
    is_sparse: bool,
}

/// The outcome of a [`Move`].
pub struct Moved {
    pub(crate) key_hashes: HashRange,
    /// By the address of a chunk. That chunk is kept, so that no other has its address.
    replacements: BTreeMap<usize, (Chunk, Vec<Chunk>)>,
}

impl Move {
    /// Takes about `max_bytes` from one of the runs that have at least `min_bytes` to give.
    pub fn plan<'a>(
        spines: impl Iterator<Item = &'a Spine>,
        movable: Movable,
        min_bytes: usize,
        max_bytes: usize,
    ) -> Option<Self> {
        let runs = spines.flat_map(|spine| spine.movable_runs(movable).map(move |(run, bytes)| (spine, run, bytes)));
        let runs = runs.filter(|(_, run, _)| movable.bytes(run.tally) >= min_bytes.max(1));
        let urgency = |&(spine, _, bytes): &(&Spine, &Run, usize)| {
            let bytes_a_probe = bytes as f64 / (spine.heat.keys() + 1) as f64;
            if movable == Movable::Cold { -bytes_a_probe } else { bytes_a_probe }
        };
        let (spine, run, run_bytes) = runs.max_by(|left, right| urgency(left).total_cmp(&urgency(right)))?;

        // A merge writes at the end of its output, and reads the end of an input last.
        let mut left_bytes = movable.bytes(run.tally).min(max_bytes.max(1));
        let mut chunks = Vec::new();
        for chunk in run.chunks().iter().rev().filter(|chunk| movable.bytes(Tally::of(chunk)) > 0) {
            chunks.push(chunk.clone());
            left_bytes = left_bytes.saturating_sub(chunk.size_bytes());
            if left_bytes == 0 {
                break;
            }
        }
        chunks.reverse();
        let stats = spine.stats();
        let full_chunks = stats.stored_updates / spine.schema.chunk_rows();
        let is_probed = spine.heat.keys() > full_chunks as u64;
        let is_out_of_bounds = spine.heat.0.keys_in_bounds.load(Relaxed) <= full_chunks as u64;
        Some(Self { chunks, is_probed, is_out_of_bounds, is_sparse: 3 * run_bytes < stats.stored_bytes })
    }

    /// Reads the chunks.
    pub fn to_memory(self) -> Moved {
        let _pins = Vec::from_iter(self.chunks.iter().map(Chunk::read_ahead));
        let loaded = Vec::from_iter(self.chunks.iter().map(|chunk| vec![chunk.loaded().into_owned()]));
        self.replace_by(loaded)
    }

    /// Has `write` put some chunks' bytes on a disk, and give a source for each.
    pub fn to_disk<E>(
        self,
        cache: &Arc<ChunkCache>,
        aids: ProbeAids,
        write: impl FnOnce(&[Bytes]) -> Result<Vec<Box<dyn ChunkSource>>, E>,
    ) -> Result<Moved, E> {
        let _pins = Vec::from_iter(self.chunks.iter().map(Chunk::read_ahead));
        let loaded = Vec::from_iter(self.chunks.iter().map(|chunk| chunk.loaded().into_owned()));
        let aids = if self.is_probed { aids } else { ProbeAids::None };
        // Pages and filters double the cost of each merge. So they go only to runs that are read, or that will last.
        let is_passing = self.is_out_of_bounds && self.is_sparse;
        let mut pager = Pager::default();
        let groups =
            Vec::from_iter(loaded.iter().map(|chunk| match aids > ProbeAids::None && !chunk.ends_with_huge_row() {
                true => pager.cut(chunk, !is_passing),
                false => vec![Paged::whole(chunk.clone())],
            }));
        let aids_with_filter = if self.is_sparse { ProbeAids::ForPresentKeys } else { ProbeAids::ForAbsentKeys };
        let filter = (aids >= aids_with_filter && !is_passing).then(|| Arc::new(filter_of(&loaded)));
        let bounds = KeyBounds::of_chunks(&loaded);
        let bytes = Vec::from_iter(groups.iter().flatten().map(|paged| paged.bytes.clone()));
        let mut sources = write(&bytes)?.into_iter();
        assert_eq!(sources.len(), bytes.len(), "each chunk has a source");
        let filter_bytes = filter.as_ref().map_or(0, |filter| filter.num_bits() / 8 / bytes.len()) as u32;
        let to_cold = |(Paged { chunk, pages, .. }, source)| {
            let mut cold = Cold::new(source, cache.clone(), pages);
            (cold.bounds, cold.filter, cold.filter_bytes) = (bounds.clone(), filter.clone(), filter_bytes);
            chunk.to_cold(cold)
        };
        let groups = groups.into_iter().map(|group| group.into_iter().zip(&mut sources).map(to_cold).collect());
        Ok(self.replace_by(groups.collect()))
    }

    fn replace_by(self, groups: Vec<Vec<Chunk>>) -> Moved {
        let first = self.chunks[0].key_hashes().first;
        let last = self.chunks[self.chunks.len() - 1].key_hashes().last;
        let replacement = |(old, new): (Chunk, Vec<Chunk>)| {
            assert_eq!(old.len(), new.iter().map(Chunk::len).sum::<usize>(), "a move keeps every update");
            (old.address(), (old, new))
        };
        let replacements = self.chunks.into_iter().zip(groups).map(replacement).collect();
        Moved { key_hashes: HashRange::new(first, last), replacements }
    }
}

impl Moved {
    pub(crate) fn replacement(&self, chunk: &Chunk) -> Option<&[Chunk]> {
        self.replacements.get(&chunk.address()).map(|(_, new)| &new[..])
    }
}

fn filter_of(chunks: &[Chunk]) -> BloomFilter {
    // A chunk may list a key once for each of its updates, and a long history would then take many bits a key.
    let mut key_hashes = Vec::new();
    for key_hash in chunks.iter().flat_map(|chunk| (0..chunk.keys()).map(|key| chunk.key_key_hash(key))) {
        if key_hashes.last() != Some(&key_hash) {
            key_hashes.push(key_hash);
        }
    }
    let keys = key_hashes.len();
    let mut filter = BloomFilter::with_num_bits(keys * FILTER_BITS_PER_KEY).expected_items(keys);
    for key_hash in key_hashes {
        filter.insert_hash(filter_hash(key_hash));
    }
    filter
}

impl Spine {
    /// Replaces those of the moved chunks that it has.
    pub fn apply(&mut self, moved: &Moved) {
        let merging = self.merges.iter_mut().flat_map(|merging| merging.merge.runs_mut());
        self.batches.iter_mut().map(|batch| &mut batch.run).chain(merging).for_each(|run| run.replace(moved));
    }

    /// Each with its size, or that of the merge that it is part of.
    fn movable_runs(&self, movable: Movable) -> impl Iterator<Item = (&Run, usize)> {
        let merges = self.merges.iter().filter(move |_| movable == Movable::Resident).flat_map(|merging| {
            let bytes: usize = merging.merge.runs().map(|run| run.tally.bytes).sum();
            // An input is freed soon anyway, so the output goes first.
            let inputs = merging.merge.runs().skip(1).map(|run| (run, run.tally.bytes / 2));
            inputs.chain([(merging.merge.merged(), bytes)])
        });
        self.batches.iter().map(|batch| (&batch.run, batch.run.tally.bytes)).chain(merges)
    }
}
