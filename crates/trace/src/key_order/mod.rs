//! A spine's keys in SQL's order, for ranges and pages. Batches are sorted by key hash, so readers make this when they ask.
//!
//! A chunk that has been *ordered* points to a sorted list that has all its keys, among others. Chunks never change, so that stays
//! true wherever the chunk goes, and a list is freed with the last of its chunks. A snapshot's keys are thus among those of its
//! chunks' lists. They are only candidates: a probe says which have rows at some time.
//!
//! Writers and merges do nothing for it. A reader sorts the keys of the chunks that are new since the last, and merges a run's
//! lists of like size, so that a run has few. Rows that go to disk become new chunks, and their lists then go to disk too.

mod list;
mod range;
mod walk;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::ArrayRef;
use arrow::row::Rows;
use bytes::Bytes;

use crate::run::Run;
use crate::sweep::READ_AHEAD_BYTES;
use crate::{Chunk, ChunkSource, Read, Schema, Snapshot};
pub(crate) use list::KeyList;
use list::ListWriter;
pub use range::KeyRange;
use range::converter;
pub use walk::KeyWalk;

/// So many keys are sorted at once, unless they are long. With their encodings they take about 6 MiB.
const BLOCK_KEYS: usize = 128 << 10;
const BLOCK_BYTES: usize = 4 << 20;
/// A list is made again once it has so many times more keys than its chunks in the run have updates.
const MAX_KEYS_PER_UPDATE: usize = 4;

/// Where lists go that are not to stay in memory.
pub trait ListDisk {
    /// Whether even those of resident chunks should.
    fn is_short_of_memory(&self) -> bool;
    /// A source for each of `pages`, unless they can't be written.
    fn write(&self, pages: &[Bytes]) -> Option<Vec<Box<dyn ChunkSource>>>;
}

/// What a chunk knows of the order of its keys.
#[derive(Default)]
pub(crate) struct Listing {
    list: Mutex<Option<Arc<KeyList>>>,
    was_wanted: AtomicBool,
}

impl Listing {
    fn get(&self) -> Option<Arc<KeyList>> {
        self.list.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn set(&self, list: &Arc<KeyList>) {
        *self.list.lock().unwrap_or_else(PoisonError::into_inner) = Some(list.clone());
    }
}

/// Stored updates, by how far their keys have been ordered.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unordered {
    /// All of them, and those in cold chunks.
    pub stored_updates: usize,
    pub cold_updates: usize,
    pub cold_chunks: usize,
    /// Those whose keys [`Snapshot::key_order`] would have to sort.
    pub updates: usize,
}

/// Sorted lists that together have all the keys of some snapshots, and perhaps others.
#[derive(Clone, Default)]
pub struct KeyOrder(Vec<Arc<KeyList>>);

impl KeyOrder {
    pub fn add(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// A key counts once for each list that has it.
    pub fn keys(&self) -> usize {
        self.0.iter().map(|list| list.keys()).sum()
    }

    /// About how many of those are in `range`, and rather fewer. Nothing is read.
    pub fn keys_within(&self, range: &KeyRange) -> usize {
        self.0.iter().map(|list| list.keys_within(range)).sum()
    }

    /// Each key in `range` once. Unwinds with [`Unreadable`](crate::Unreadable) if a list on disk is damaged.
    pub fn walk(&self, range: &KeyRange, is_descending: bool) -> KeyWalk {
        KeyWalk::new(&self.0, range, is_descending)
    }
}

impl Schema {
    /// The columns of the keys that a [`KeyWalk`] has given. There is no salt among them.
    pub fn decode_keys<'a>(&self, keys: impl IntoIterator<Item = &'a [u8]>) -> crate::Result<Vec<ArrayRef>> {
        let converter = converter(self.unsalted_key().iter().map(|column| &column.data_type))?;
        let parser = converter.parser();
        Ok(converter.convert_rows(keys.into_iter().map(|key| parser.parse(key)))?)
    }

    fn unsalted_key(&self) -> &[crate::Column] {
        &self.key()[..self.key().len() - usize::from(self.has_salt())]
    }
}

impl Snapshot {
    /// Adds its updates to `counts`. Nothing is read.
    pub fn count_unordered(&self, counts: &mut Unordered) {
        for run in &self.runs {
            let tally = run.tally;
            counts.stored_updates += tally.updates;
            counts.cold_updates += tally.updates * (tally.cold_bytes >> 10) / (tally.bytes >> 10).max(1);
            counts.cold_chunks += run.chunks().len() * (tally.cold_bytes >> 10) / (tally.bytes >> 10).max(1);
            counts.updates += unordered_chunks(run).map(Chunk::len).sum::<usize>();
        }
    }

    /// Notes that its order is wanted. Gives the unordered updates of which that had not been noted before.
    pub fn want_order(&self) -> usize {
        let chunks = self.runs.iter().flat_map(unordered_chunks);
        chunks.filter(|chunk| !chunk.listing().was_wanted.swap(true, Relaxed)).map(Chunk::len).sum()
    }

    /// About how many stored updates are in `range`. Chunks are cut by hash, so one of each run is a fair sample.
    pub fn sample_range(&self, range: &KeyRange) -> usize {
        let of_run = |run: &Run| {
            let chunk = run.chunks().get(run.chunks().len() / 2)?;
            let within = encoded_keys(chunk)?.iter().filter(|key| range.contains(key.data())).count();
            Some(run.len() * within / chunk.len())
        };
        self.runs.iter().filter_map(of_run).sum()
    }

    /// Orders the chunks that have not been, which may take long. `None` if lists had to go to `disk`, and could not.
    pub fn key_order(&self, disk: &dyn ListDisk) -> Option<KeyOrder> {
        // Readers that come meanwhile wait for the same lists.
        let _alone = self.ordering.as_ref().map(|lock| lock.lock().unwrap_or_else(PoisonError::into_inner));
        let mut lists = Vec::new();
        for run in &self.runs {
            if run.key_lists().get().is_none() {
                // They outlive the statement that happens to need them first.
                _ = run.key_lists().set(heap::uncounted(|| order(run, disk))?);
            }
            lists.extend(run.key_lists().get()?.iter().cloned());
        }
        Some(KeyOrder(lists))
    }
}

fn unordered_chunks(run: &Run) -> impl Iterator<Item = &Chunk> {
    let chunks = run.key_lists().get().is_none().then(|| run.chunks().iter());
    chunks.into_iter().flatten().filter(|chunk| chunk.listing().get().is_none())
}

/// A list, and the positions of the run's chunks that point to it.
type Listed = (Arc<KeyList>, Vec<usize>);

/// Lists that have all the keys of `run`. Each has over twice as many as all smaller ones together.
fn order(run: &Run, disk: &dyn ListDisk) -> Option<Arc<[Arc<KeyList>]>> {
    let chunks = run.chunks();
    let (mut lists, mut unordered) = (Vec::<Listed>::new(), Vec::new());
    let mut positions = BTreeMap::new();
    for (index, chunk) in chunks.iter().enumerate() {
        let Some(list) = chunk.listing().get() else {
            unordered.push(index);
            continue;
        };
        let position = *positions.entry(Arc::as_ptr(&list)).or_insert(lists.len());
        lists.extend((position == lists.len()).then(|| (list, Vec::new())));
        lists[position].1.push(index);
    }
    let is_stale = |(list, indexes): &mut Listed| {
        list.keys() > MAX_KEYS_PER_UPDATE * indexes.iter().map(|&index| chunks[index].len()).sum::<usize>()
    };
    unordered.extend(lists.extract_if(.., is_stale).flat_map(|(_, indexes)| indexes));

    let is_for_disk =
        |keys: usize| keys >= list::MIN_KEYS_ON_DISK && (run.tally.cold_bytes > 0 || disk.is_short_of_memory());
    let writer = |keys: usize| ListWriter::new(is_for_disk(keys).then_some(disk));
    let (mut block, mut first, mut block_keys, mut block_bytes) = (Vec::new(), 0, 0, 0);
    let mut ahead = Run::new(unordered.iter().map(|&index| chunks[index].clone()).collect());
    for done in 1..=unordered.len() {
        ahead.read_ahead(READ_AHEAD_BYTES);
        let keys = encoded_keys(&ahead.chunks()[0])?;
        ahead.pop();
        (block_keys, block_bytes) = (block_keys + keys.num_rows(), block_bytes + keys.size());
        block.push(keys);
        if block_keys >= BLOCK_KEYS || block_bytes >= BLOCK_BYTES || done == unordered.len() {
            lists.push((sorted(&std::mem::take(&mut block), writer(block_keys))?, unordered[first..done].to_vec()));
            (first, block_keys, block_bytes) = (done, 0, 0);
        }
    }

    lists.sort_by_key(|(list, _)| list.keys());
    let (mut smaller_keys, mut alike) = (0, 0);
    for (position, (list, _)) in lists.iter().enumerate() {
        alike = if list.keys() <= 2 * smaller_keys { position + 1 } else { alike };
        smaller_keys += list.keys();
    }
    if alike > 0 {
        let (inputs, indexes): (Vec<_>, Vec<_>) = lists.drain(..alike).unzip();
        let mut merged = writer(inputs.iter().map(|list| list.keys()).sum());
        let mut keys = KeyWalk::new(&inputs, &KeyRange::ALL, false);
        while let Some(key) = keys.next_key() {
            merged.push(key)?;
        }
        lists.push((merged.finish()?, indexes.concat()));
    }
    for (list, indexes) in &lists {
        indexes.iter().for_each(|&index| chunks[index].listing().set(list));
    }
    Some(lists.into_iter().map(|(list, _)| list).collect())
}

/// The key of each of its updates.
fn encoded_keys(chunk: &Chunk) -> Option<Rows> {
    let key = chunk.schema().unsalted_key();
    let read = Read::contents(repr::Time::MAX).project(Vec::from_iter(0..key.len()));
    let keys = chunk.loaded().export(0..chunk.len(), &read).ok()?.columns;
    converter(key.iter().map(|column| &column.data_type)).ok()?.convert_columns(&keys).ok()
}

fn sorted(block: &[Rows], mut writer: ListWriter) -> Option<Arc<KeyList>> {
    let keys = || block.iter().flat_map(|keys| keys.iter().map(|key| key.data()));
    let first = keys().next()?;
    let shared = keys().fold(first.len(), |shared, key| list::shared_bytes(&first[..shared], key));
    let mut abbreviated = Vec::from_iter(keys().map(|key| (list::abbreviation(&key[shared..]), key)));
    abbreviated.sort_unstable_by_key(|(abbreviation, _)| *abbreviation);
    for alike in abbreviated.chunk_by_mut(|a, b| a.0 == b.0) {
        alike.sort_unstable();
        for same in alike.chunk_by(|a, b| a.1 == b.1) {
            writer.push(same[0].1)?;
        }
    }
    writer.finish()
}
