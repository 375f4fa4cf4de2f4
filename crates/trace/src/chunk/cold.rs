//! Cold chunks: a summary in memory, and bytes on a disk that are read for each use.
//!
//! A cold chunk never holds its own bytes. [`Chunk::loaded`] gives a resident chunk with the same updates, which lives
//! for as long as its user, a [`Pin`] or the [`ChunkCache`] keeps it. While it lives, nobody reads it again. A read may be
//! started ahead on another thread. Whoever needs it waits for that read, or does it if it has not begun. Only
//! workers don't (`wait`). A probe reads only some [pages](super::pages) of a chunk that has them.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::task::Waker;
use std::time::Instant;

use fastbloom::BloomFilter;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

use super::outline::Outline;
use super::wait::{count_wait, may_block};
use super::{Chunk, ChunkSource, KeyBounds, Pages, Shared, Unreadable};
use crate::Schema;
use crate::builder::LONE_ROW_BYTES;

/// A read takes whole blocks, into a buffer that starts on one.
const READ_SLACK_BYTES: usize = 8 << 10;
/// About what a page takes in the cache beside its bytes.
const PAGE_SLACK_BYTES: usize = 640;
/// A read costs about as much as copying so many pages, so it takes in no more that nobody wants.
const MAX_SKIPPED_PAGES: usize = 3;
/// About what a source takes.
const SOURCE_BYTES: usize = 96;
/// One key in 120 that a chunk lacks then costs a read.
pub(crate) const FILTER_BITS_PER_KEY: usize = 10;

/// One read of a cold chunk.
#[derive(Debug, Default)]
struct Load {
    /// The chunk, unless it is unreadable, and when the read ended.
    outcome: OnceLock<(Option<Chunk>, Instant)>,
    waiters: Mutex<Vec<Waker>>,
}

impl Load {
    /// Waits for the outcome, and does the `read` if nobody has begun it.
    fn finish(&self, read: impl FnOnce() -> Option<Chunk>) -> &Option<Chunk> {
        let (chunk, _) = self.outcome.get_or_init(|| (read(), Instant::now()));
        std::mem::take(&mut *self.waiters()).into_iter().for_each(Waker::wake);
        chunk
    }

    fn waiters(&self) -> MutexGuard<'_, Vec<Waker>> {
        self.waiters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Keeps a cold chunk in memory, from when its read ends.
#[derive(Clone, Debug)]
pub(crate) struct Pin {
    load: Arc<Load>,
    /// What it weighs in the cache.
    size_bytes: usize,
}

impl Pin {
    /// Does the `read` if nobody has begun it.
    fn wait(&self, read: impl FnOnce() -> Option<Chunk>) -> Chunk {
        let loaded = self.load.outcome.get().map(|(chunk, _)| chunk).unwrap_or_else(|| {
            let began = Instant::now();
            let loaded = self.load.finish(read);
            count_wait(began.elapsed());
            loaded
        });
        loaded.clone().unwrap_or_else(|| std::panic::resume_unwind(Box::new(Unreadable)))
    }

    pub fn read_at(&self) -> Option<Instant> {
        self.load.outcome.get().map(|(_, ended)| *ended)
    }

    pub fn is_read(&self) -> bool {
        self.read_at().is_some()
    }

    /// Says whether it will, which it does not if the read has ended.
    pub fn wake_when_read(&self, waker: &Waker) -> bool {
        if self.is_read() {
            return false;
        }
        let mut waiters = self.load.waiters();
        if !waiters.iter().any(|waiter| waiter.will_wake(waker)) {
            waiters.push(waker.clone());
        }
        !self.is_read()
    }
}

/// Work for another thread.
pub type Job = Box<dyn FnOnce() + Send>;

/// Reads that are handed to other threads together, when this is dropped.
#[derive(Default)]
pub(crate) struct Burst(Option<(Arc<ChunkCache>, Vec<Job>)>);

impl Drop for Burst {
    fn drop(&mut self) {
        if let Some((cache, jobs)) = self.0.take() {
            heap::uncounted(|| (cache.spawn)(jobs));
        }
    }
}

/// Keeps the cold chunks that probes use most. Merges and scans go past it.
pub struct ChunkCache {
    pins: Mutex<Cache<u64, Pin, BySize>>,
    spawn: Box<dyn Fn(Vec<Job>) + Send + Sync>,
    next_id: AtomicU64,
    hits: AtomicU64,
    misses: AtomicU64,
    read_bytes: AtomicU64,
}

#[derive(Clone)]
struct BySize;

impl Weighter<u64, Pin> for BySize {
    fn weight(&self, _: &u64, pin: &Pin) -> u64 {
        pin.size_bytes as u64
    }
}

/// Counts since the cache was made.
#[derive(Clone, Copy, Debug)]
pub struct CacheStats {
    /// Cold chunks that a probe found in memory, and those that it had to read.
    pub hits: u64,
    pub misses: u64,
    /// By probes, merges and scans.
    pub read_bytes: u64,
}

impl ChunkCache {
    /// `spawn` may run each job at any time. If it never does, only workers wait for ever.
    pub fn new(capacity_bytes: u64, spawn: impl Fn(Vec<Job>) + Send + Sync + 'static) -> Self {
        Self {
            pins: Mutex::new(Cache::with_weighter(capacity_bytes, BySize)),
            spawn: Box::new(spawn),
            next_id: AtomicU64::new(0),
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
            read_bytes: AtomicU64::new(0),
        }
    }

    pub fn stats(&self) -> CacheStats {
        CacheStats {
            hits: self.hits.load(Relaxed),
            misses: self.misses.load(Relaxed),
            read_bytes: self.read_bytes.load(Relaxed),
        }
    }

    fn pins(&self) -> MutexGuard<'_, Cache<u64, Pin, BySize>> {
        self.pins.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What a cold chunk has in place of its bytes.
pub(crate) struct Cold {
    source: Box<dyn ChunkSource>,
    cache: Arc<ChunkCache>,
    /// Its key in the cache. Those of its pages follow.
    id: u64,
    load: Mutex<Weak<Load>>,
    pub pages: Option<Pages>,
    /// Around all its keys, among others.
    pub bounds: KeyBounds,
    /// Has all its key hashes, among others.
    pub filter: Option<Arc<BloomFilter>>,
    /// Its share of that.
    pub filter_bytes: u32,
    /// Whether its source is a file that has other uses, and that should not be kept for its sake.
    pub is_borrowed: bool,
    /// Only a lone row gets one.
    pub(super) outline: OnceLock<Outline>,
}

impl Cold {
    pub fn new(source: Box<dyn ChunkSource>, cache: Arc<ChunkCache>, pages: Option<Pages>) -> Self {
        let id = cache.next_id.fetch_add(1 + pages.as_ref().map_or(0, Pages::len) as u64, Relaxed);
        let (load, bounds, outline) = Default::default();
        Self { source, cache, id, load, pages, bounds, filter: None, filter_bytes: 0, is_borrowed: false, outline }
    }

    /// Also says whether it is the only pin, so that no read has been asked for.
    fn pin(&self, size_bytes: usize) -> (Pin, bool) {
        let size_bytes = size_bytes + READ_SLACK_BYTES;
        let mut current = self.load.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(load) = current.upgrade() {
            return (Pin { load, size_bytes }, false);
        }
        let load = Arc::default();
        *current = Arc::downgrade(&load);
        (Pin { load, size_bytes }, true)
    }

    fn keep_in_cache(&self, pin: &Pin) {
        // A block that was refused would leave the cache half changed.
        heap::uncounted(|| {
            let mut pins = self.cache.pins();
            if pins.get(&self.id).is_none() {
                pins.insert(self.id, pin.clone());
            }
        });
    }

    fn read(&self, chunk: &Shared) -> Option<Chunk> {
        self.cache.read_bytes.fetch_add(chunk.summary.encoded_bytes.into(), Relaxed);
        chunk.read_from(&*self.source)
    }

    /// Reads `wanted`, which are some of its pages in order, all at once. `take` is given each, unless that is damaged.
    fn read_pages(&self, schema: &Schema, wanted: &[usize], mut take: impl FnMut(usize, &dyn Fn() -> Option<Chunk>)) {
        let pages = self.pages.as_ref().expect("only a chunk that has pages is asked for some");
        let range = pages.bytes_of(wanted[0]..wanted[wanted.len() - 1] + 1);
        let bytes = LazyCell::new(|| {
            self.cache.read_bytes.fetch_add(range.len() as u64, Relaxed);
            self.source.read_part(range.clone())
        });
        for (at, &page) in wanted.iter().enumerate() {
            take(at, &|| {
                // Whoever happens to need it is not charged. A block that was refused would pass for damage.
                let chunk = heap::uncounted(|| pages.parse(schema, page, bytes.as_ref()?, range.start));
                if chunk.is_none() {
                    self.source.report_unreadable();
                }
                chunk
            });
        }
    }
}

impl Drop for Cold {
    fn drop(&mut self) {
        let mut pins = self.cache.pins();
        (0..=self.pages.as_ref().map_or(0, Pages::len) as u64).for_each(|part| _ = pins.remove(&(self.id + part)));
    }
}

impl Chunk {
    /// A cold chunk with the same updates.
    pub(crate) fn to_cold(&self, cold: Cold) -> Self {
        let unread = Shared::unread(self.schema(), self.summary());
        Self::of(Shared { was_stored: self.was_stored(), cold: Some(Box::new(cold)), ..unread })
    }

    #[inline]
    pub(crate) fn cold(&self) -> Option<&Cold> {
        self.shared.cold.as_deref()
    }

    pub(crate) fn pages(&self) -> Option<&Pages> {
        self.cold()?.pages.as_ref()
    }

    /// About what a probe for so many `keys` reads of it.
    pub(crate) fn probed_bytes(&self, keys: usize) -> usize {
        self.pages().map_or(self.size_bytes(), |pages| self.size_bytes() / pages.len() * keys.min(pages.len()))
    }

    /// Whether it is in memory, and need not be.
    pub fn is_spillable(&self) -> bool {
        self.cold().is_none()
    }

    /// Whether it is on disk, and is just one huge row. Its summary then says where that belongs, so it is not read until it is due.
    pub(crate) fn is_cold_lone_row(&self) -> bool {
        self.cold().is_some() && self.size_bytes() > LONE_ROW_BYTES && self.len() == self.repeats() + 1
    }

    /// The memory that it takes.
    pub(crate) fn resident_bytes(&self) -> usize {
        let Some(cold) = self.cold() else { return self.size_bytes() };
        let aids_bytes = cold.filter_bytes as usize + cold.pages.as_ref().map_or(0, Pages::resident_bytes);
        size_of::<Self>() + size_of::<Shared>() + size_of::<Cold>() + SOURCE_BYTES + aids_bytes
    }

    /// False only if it does not have `key_hash`. Nothing is read.
    pub(crate) fn may_have(&self, key_hash: u64) -> bool {
        let filter = self.cold().and_then(|cold| cold.filter.as_ref());
        filter.is_none_or(|filter| filter.contains_hash(filter_hash(key_hash)))
    }

    /// Itself, or if it is cold a resident chunk with its updates. Unwinds with [`Unreadable`] if they can't be read.
    #[inline]
    pub(crate) fn loaded(&self) -> Cow<'_, Self> {
        self.cold().map_or(Cow::Borrowed(self), |cold| Cow::Owned(self.wait_for(cold)))
    }

    #[cold]
    fn wait_for(&self, cold: &Cold) -> Self {
        let (pin, is_new) = cold.pin(self.size_bytes());
        if is_new {
            cold.keep_in_cache(&pin);
        }
        pin.wait(|| cold.read(&self.shared))
    }

    /// The `page` that [`Self::read_pages`] gave `pin` for. Unwinds with [`Unreadable`] if it can't be read.
    pub(crate) fn loaded_page(&self, page: usize, pin: &Pin) -> Self {
        pin.wait(|| self.read_page(page))
    }

    fn read_page(&self, page: usize) -> Option<Self> {
        let mut chunk = None;
        self.cold()?.read_pages(self.schema(), &[page], |_, read| chunk = read());
        chunk
    }

    /// Like [`Self::read_for_probe`], for the `wanted` pages, which rise. Gives a pin for each, and adds the reads to `burst`.
    pub(crate) fn read_pages(&self, wanted: &[usize], is_needed_now: bool, burst: &mut Burst) -> Vec<Pin> {
        let Some((cold, pages)) = self.cold().zip(self.pages()) else { return Vec::new() };
        // A block that was refused would leave the cache half changed.
        heap::uncounted(|| {
            let (mut unread, mut loads, mut cached) = (Vec::new(), Vec::new(), cold.cache.pins());
            let pin = |&page: &usize| {
                let id = cold.id + 1 + page as u64;
                let known = cached.get(&id).cloned();
                // Its last reader may have left it for itself to read, and then gone away.
                if let Some(pin) = known.as_ref().filter(|pin| pin.is_read()) {
                    return pin.clone();
                }
                let pin = known.unwrap_or_else(|| {
                    let size_bytes = pages.bytes_of(page..page + 1).len() + PAGE_SLACK_BYTES;
                    let pin = Pin { load: Arc::default(), size_bytes };
                    cached.insert(id, pin.clone());
                    pin
                });
                unread.push(page);
                loads.push(Arc::downgrade(&pin.load));
                pin
            };
            let pins = Vec::from_iter(wanted.iter().map(pin));
            drop(cached);
            let count = if unread.is_empty() { &cold.cache.hits } else { &cold.cache.misses };
            count.fetch_add(1, Relaxed);
            if unread.len() > usize::from(is_needed_now && may_block()) {
                let (jobs, mut loads) =
                    (&mut burst.0.get_or_insert_with(|| (cold.cache.clone(), Vec::new())).1, loads.into_iter());
                for near in unread.chunk_by(|page, next| next - page <= 1 + MAX_SKIPPED_PAGES) {
                    let (chunk, near, loads) =
                        (self.clone(), near.to_vec(), Vec::from_iter(loads.by_ref().take(near.len())));
                    jobs.push(Box::new(move || {
                        let finish =
                            |at: usize, read: &dyn Fn() -> _| _ = loads[at].upgrade().map(|load| _ = load.finish(read));
                        chunk.cold().expect("it was cold").read_pages(chunk.schema(), &near, finish);
                    }));
                }
            }
            pins
        })
    }

    /// If it is cold, reads what a probe would from its disk though that may be in memory, and keeps nothing.
    pub(crate) fn read_past_cache(&self) {
        drop(
            self.cold().and_then(|cold| if cold.pages.is_some() { self.read_page(0) } else { cold.read(&self.shared) }),
        );
    }

    /// If it is cold, has another thread read it.
    pub(crate) fn read_ahead(&self) -> Option<Pin> {
        let (pin, is_new) = self.cold()?.pin(self.size_bytes());
        if is_new {
            self.spawn_read(&pin);
        }
        Some(pin)
    }

    /// The same, through the cache. One that `is_needed_now` is left for a caller that may block to read, which is quicker.
    pub(crate) fn read_for_probe(&self, is_needed_now: bool) -> Option<Pin> {
        let cold = self.cold()?;
        let (pin, is_new) = cold.pin(self.size_bytes());
        cold.keep_in_cache(&pin);
        let count = if is_new { &cold.cache.misses } else { &cold.cache.hits };
        count.fetch_add(1, Relaxed);
        if is_new && !(is_needed_now && may_block()) {
            self.spawn_read(&pin);
        }
        Some(pin)
    }

    fn spawn_read(&self, pin: &Pin) {
        let chunk = self.clone();
        let load = Arc::downgrade(&pin.load);
        let read = move || {
            if let (Some(load), Some(cold)) = (load.upgrade(), chunk.cold()) {
                load.finish(|| cold.read(&chunk.shared));
            }
        };
        let cold = self.cold().expect("only a cold chunk has a pin");
        heap::uncounted(|| (cold.cache.spawn)(vec![Box::new(read)]));
    }
}

/// The key hashes in one filter share their high bits, by which it would choose its first bit.
pub(crate) fn filter_hash(key_hash: u64) -> u64 {
    key_hash.wrapping_mul(0x9E37_79B9_7F4A_7C15)
}
