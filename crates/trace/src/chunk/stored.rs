//! Chunks whose bytes stay in a file until something reads them.
//!
//! A chunk's [`ChunkSummary`] is enough to put it in a spine, to slice around it and to decide on merges. So a worker
//! can take over any amount of data at a cost that follows the number of chunks. The first read of the bytes blocks
//! until the source has given them. They are never believed unless they are whole and match the summary.

use super::{Chunk, ChunkCache, Cold, KeyBounds, Shared, Trie, format};
use crate::{Error, Result, Schema};
use bytes::Bytes;
use repr::{HashRange, Time};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError, Weak};

/// What is known of a chunk without its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSummary {
    pub(super) key_hashes: HashRange,
    pub(super) min_time: Time,
    pub(super) max_time: Time,
    pub(super) updates: u16,
    pub(super) negatives: u16,
    /// The share of the bytes that the negative updates take, in 65,535ths.
    pub(super) negative_share: u16,
    pub(super) repeats: u16,
    pub(super) encoded_bytes: u32,
    pub(super) may_overflow: bool,
}

impl ChunkSummary {
    /// The key hashes of the first and the last update.
    pub fn key_hashes(&self) -> HashRange {
        self.key_hashes
    }

    /// About how much of the encoded chunk its negative updates take.
    pub fn retracted_bytes(&self) -> u64 {
        u64::from(self.encoded_bytes) * u64::from(self.negative_share) / u64::from(u16::MAX)
    }
}

/// Where one chunk's bytes are. It is dropped once the chunk keeps them, or is gone.
pub trait ChunkSource: Send + Sync {
    /// The bytes, in an allocation of their own, unless they can't be read or their checksum is wrong.
    fn read(&self) -> Option<Bytes>;
    /// Some of them, which need not have been checked.
    fn read_part(&self, range: Range<usize>) -> Option<Bytes> {
        self.read().filter(|all| range.end <= all.len()).map(|all| all.slice(range))
    }
    /// Says that they will soon be read.
    fn prefetch(&self) {}
    /// If it names a cache, the chunk is cold, and does not keep its bytes.
    fn cache(&self) -> Option<Arc<ChunkCache>> {
        None
    }
    /// Says that the chunk can't be had from here.
    fn report_unreadable(&self);
}

/// What a thread unwinds with if it needs a chunk that its source can't give.
///
/// Every read and merge may need a chunk, and none can do anything about its loss: all spines that hold it must be
/// thrown away. So this is not an [`Error`], which operators would confine to one view and carry on.
#[derive(Debug)]
pub struct Unreadable;

/// Loads a chunk ahead of need, without keeping it alive.
pub struct ChunkLoader(Weak<Shared>);

impl Chunk {
    /// A chunk whose bytes are read from `source` when they are first needed.
    pub fn stored(schema: &Schema, summary: ChunkSummary, source: Box<dyn ChunkSource>) -> Result<Self> {
        let ChunkSummary { key_hashes, updates, negatives, repeats, .. } = summary;
        if key_hashes.width() == 0
            || usize::from(updates) > format::MAX_ROWS
            || negatives > updates
            || repeats >= updates
        {
            return Err(Error::Damaged("its summary is impossible"));
        }
        let mut shared = Shared { was_stored: true, ..Shared::unread(schema, summary) };
        match source.cache() {
            Some(cache) => shared.cold.insert(Box::new(Cold::new(source, cache, None))).is_borrowed = true,
            None => shared.source = Mutex::new(Some(source)),
        }
        Ok(Self::of(shared))
    }

    /// A cold chunk in the place of this one, whose bytes have been written to `source`.
    pub fn spilled(&self, source: Box<dyn ChunkSource>, cache: &Arc<ChunkCache>) -> Self {
        let mut cold = Cold::new(source, cache.clone(), None);
        cold.bounds = KeyBounds::of_chunks([self]);
        self.to_cold(cold)
    }

    pub fn summary(&self) -> ChunkSummary {
        self.shared.summary
    }

    pub fn loader(&self) -> ChunkLoader {
        ChunkLoader(Arc::downgrade(&self.shared))
    }

    /// Whether it holds its bytes.
    pub(crate) fn is_loaded(&self) -> bool {
        self.shared.trie.get().is_some()
    }

    /// Whether it is unread, and somebody still has a [`ChunkLoader`] for it.
    pub(crate) fn awaits_loader(&self) -> bool {
        !self.is_loaded() && self.shared.cold.is_none() && Arc::weak_count(&self.shared) > 0
    }

    pub(crate) fn was_stored(&self) -> bool {
        self.shared.was_stored
    }
}

impl ChunkLoader {
    /// Does nothing if the chunk is loaded or gone. A failure is reported to the source. Gives the bytes that it read.
    pub fn load(&self) -> usize {
        let Some(chunk) = self.0.upgrade().filter(|chunk| chunk.trie.get().is_none()) else { return 0 };
        chunk.load().map_or(0, |_| chunk.summary.encoded_bytes as usize)
    }

    /// Says that it will soon be loaded. Gives the bytes that this would read.
    pub fn prefetch(&self) -> usize {
        let Some(chunk) = self.0.upgrade().filter(|chunk| chunk.trie.get().is_none()) else { return 0 };
        chunk.prefetch_source();
        chunk.summary.encoded_bytes as usize
    }
}

impl Shared {
    #[cold]
    #[inline(never)]
    pub(super) fn load_or_unwind(&self) -> &Trie {
        assert!(self.cold.is_none(), "a cold chunk is read through `Chunk::loaded`");
        self.load().unwrap_or_else(|| std::panic::resume_unwind(Box::new(Unreadable)))
    }

    /// The chunk with its bytes, unless `source` can't give them, which it is then told.
    pub(super) fn read_from(&self, source: &dyn ChunkSource) -> Option<Chunk> {
        // Whoever happens to need it is not charged. A block that was refused would pass for damage.
        let chunk = heap::uncounted(|| match self.cold.as_ref().and_then(|cold| cold.pages.as_ref()) {
            Some(pages) => pages.join(&self.schema, &source.read()?),
            None => format::parse(&self.schema, source.read()?).ok(),
        });
        let chunk = chunk.filter(|chunk| chunk.summary() == self.summary);
        if chunk.is_none() {
            source.report_unreadable();
        }
        chunk
    }

    fn load(&self) -> Option<&Trie> {
        let mut source = self.source.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(unread) = &*source {
            let chunk = self.read_from(&**unread)?;
            let trie = Arc::into_inner(chunk.shared).and_then(|parsed| parsed.trie.into_inner());
            self.trie.get_or_init(|| trie.expect("a chunk that was just parsed is loaded, and has no clone"));
            *source = None;
        }
        self.trie.get()
    }

    #[cold]
    pub(super) fn prefetch_source(&self) {
        // If the lock is taken, it is being read already.
        if let Ok(source) = self.source.try_lock() {
            source.iter().for_each(|source| source.prefetch());
        }
    }
}
