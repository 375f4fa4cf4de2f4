//! A run's chunks, in order, of which any range of key hashes is weighed without a visit to each.
//!
//! Every shard is weighed twice a second, and most of its bytes are in runs that last for minutes.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use repr::HashRange;

use crate::Chunk;
use crate::key_order::KeyList;

#[derive(Clone, Debug)]
pub(crate) struct ChunkList {
    chunks: VecDeque<Chunk>,
    /// For each chunk, the size of all before it. It is worked out when it is first needed after a change.
    starts_bytes: OnceLock<Arc<[usize]>>,
    /// The same for the lists that its chunks point to.
    pub key_lists: OnceLock<Arc<[Arc<KeyList>]>>,
}

impl ChunkList {
    /// The chunks, which are first copied if the list is shared.
    pub fn change(self: &mut Arc<Self>) -> &mut VecDeque<Chunk> {
        let list = Arc::make_mut(self);
        list.starts_bytes.take();
        list.key_lists.take();
        &mut list.chunks
    }

    /// A chunk that is partly in `range` counts by its share of key hashes.
    pub fn bytes_within(&self, range: HashRange) -> usize {
        let first = self.partition_point(|chunk| chunk.key_hashes().last < range.first);
        let end = self.partition_point(|chunk| chunk.key_hashes().first <= range.last);
        let share = |index: usize| {
            let chunk = &self[index];
            let common = chunk.key_hashes().intersection(range).map_or(0, HashRange::width);
            (chunk.size_bytes() as u128 * common / chunk.key_hashes().width()) as usize
        };
        if end <= first + 2 {
            return (first..end).map(share).sum();
        }
        let starts_bytes = self.starts_bytes.get_or_init(|| {
            self.iter().scan(0, |sum, chunk| Some(std::mem::replace(sum, *sum + chunk.size_bytes()))).collect()
        });
        share(first) + (starts_bytes[end - 1] - starts_bytes[first + 1]) + share(end - 1)
    }
}

impl From<Vec<Chunk>> for ChunkList {
    fn from(chunks: Vec<Chunk>) -> Self {
        Self { chunks: chunks.into(), starts_bytes: OnceLock::new(), key_lists: OnceLock::new() }
    }
}

impl Deref for ChunkList {
    type Target = VecDeque<Chunk>;

    fn deref(&self) -> &Self::Target {
        &self.chunks
    }
}
