//! Probes this node's arrangements on the caller's own thread, without a word to their workers.
//!
//! While an arrangement is being looked up, each worker's latest [`Reader`] of it is kept here. The next is asked for ahead, and
//! arrives while its tick is still being synced. A reader is used only for times that were final when it was taken: those that had
//! committed, and those of its generation that then committed without being reopened.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use arrow::array::ArrayRef;
use dataflow::Reader;
use parking_lot::RwLock;
use repr::{ArrangementId, Generation, HashRange, Time};
use serde::{Deserialize, Serialize};
use sql::Lookup;
use tokio::time::timeout;
use trace::{Read, Schema, Updates};

use super::MAX_WAIT;
use crate::deadline::Wait;
use crate::read::Serving;
use crate::read::owner::read_chunks;
use crate::workers::WorkerState;

/// A reader keeps chunks alive that merges have replaced. So it is dropped if there is no tick, or no lookup, for this long.
const MAX_IDLE: Duration = Duration::from_secs(1);
/// Each step of a probe goes through some thousands of updates, which may all cancel.
const MAX_STEPS: usize = 4;

/// One worker's part of an arrangement, at a time that has committed in `generation`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    pub generation: Generation,
    pub worker: u32,
    pub arrangement: ArrangementId,
    pub time: Time,
    /// The last tick up to `time` that was reopened.
    pub last_reopened: Time,
}

type Key = (ArrangementId, u32);

/// Each entry has a task that renews it, and in the end removes it.
#[derive(Default)]
pub struct Readers(RwLock<BTreeMap<Key, Entry>>);

struct Entry {
    latest: Arc<Cached>,
    was_used: AtomicBool,
}

struct Cached {
    reader: Reader,
    generation: Generation,
    /// A time that had committed before the reader was taken.
    committed: Time,
    may_have_errors: bool,
    has_hot_keys: bool,
}

impl Cached {
    fn new(reader: Reader, generation: Generation, committed: Time) -> Arc<Self> {
        let may_have_errors = reader.failure().is_some() || reader.has_had_errors();
        let has_hot_keys = !reader.hot_keys(reader.since, reader.frontier).is_empty();
        Arc::new(Self { reader, generation, committed, may_have_errors, has_hot_keys })
    }

    fn covers(&self, source: &Source) -> bool {
        let was_final = source.time.min(source.last_reopened) <= self.committed;
        let is_readable = (self.reader.since..=self.reader.frontier).contains(&source.time);
        self.generation == source.generation && was_final && is_readable
    }

    fn recency(&self) -> (Generation, Time, Time) {
        (self.generation, self.reader.frontier, self.committed)
    }

    fn probe_one(&self, key: &[ArrayRef], key_hash: u64, time: Time, columns: &[usize]) -> Option<Updates> {
        if self.may_have_errors || self.is_any_hot(&[key_hash], time) {
            return None;
        }
        self.reader.probe_one(key, key_hash, time, columns).filter(|found| Lookup::is_short(&found.columns))
    }

    /// Whether some of these keys have rows on other workers too.
    fn is_any_hot(&self, key_hashes: &[u64], time: Time) -> bool {
        let homes = || key_hashes.iter().map(|&key_hash| HashRange::new(key_hash, key_hash)).collect();
        self.has_hot_keys && !self.reader.hot_keys(time, time).among(&homes()).is_empty()
    }
}

impl Readers {
    fn with_covering<T>(&self, source: &Source, look: impl FnOnce(&Arc<Cached>) -> Option<T>) -> Option<T> {
        let entries = self.0.read();
        let entry = entries.get(&(source.arrangement, source.worker))?;
        // Only the first use writes, so that cores go on sharing the cache line.
        if !entry.was_used.load(Relaxed) {
            entry.was_used.store(true, Relaxed);
        }
        look(Some(&entry.latest).filter(|latest| latest.covers(source))?)
    }

    /// What [`Serving::probe`] would give for one `key`, if that can be told at once.
    pub fn probe_one(&self, source: &Source, key: &[ArrayRef], key_hash: u64, columns: &[usize]) -> Option<Updates> {
        self.with_covering(source, |cached| cached.probe_one(key, key_hash, source.time, columns))
    }

    /// Keeps the more recent of `cached` and what is there. Says whether the entry is new.
    fn offer(&self, key: Key, mut cached: Arc<Cached>) -> bool {
        let mut entries = self.0.write();
        let Some(entry) = entries.get_mut(&key) else {
            entries.insert(key, Entry { latest: cached, was_used: AtomicBool::new(false) });
            return true;
        };
        // The loser may be the last to hold many chunks, and is dropped after the lock.
        if cached.recency() >= entry.latest.recency() {
            std::mem::swap(&mut entry.latest, &mut cached);
        }
        false
    }
}

impl Serving {
    /// The `columns` of the rows under the keys that `keys` gives, in parts of which none is empty.
    pub(super) async fn probe(
        self: &Arc<Self>,
        source: Source,
        keys: impl FnOnce(&Schema) -> Option<Vec<ArrayRef>>,
        columns: &[usize],
    ) -> Option<Vec<Updates>> {
        let cached = match self.lookups.readers.with_covering(&source, |cached| Some(cached.clone())) {
            Some(cached) => cached,
            None => Box::pin(self.ask_worker(source)).await?,
        };
        let schema = cached.reader.schema();
        if cached.may_have_errors || columns.iter().any(|&column| column >= schema.columns().len()) {
            return None;
        }
        let keys = keys(schema)?;
        let Some(count) = keys.first().map(|key| key.len()) else { return Some(Vec::new()) };
        let mut key_hashes = schema.key_hashes(&keys, count).ok()?;
        if let [key_hash] = key_hashes[..]
            && let Some(found) = cached.probe_one(&keys, key_hash, source.time, columns)
        {
            return Some(Vec::from_iter((!found.is_empty()).then_some(found)));
        }
        key_hashes.sort_unstable();
        key_hashes.dedup();
        if cached.is_any_hot(&key_hashes, source.time) {
            return None;
        }
        let is_resident = cached.reader.is_resident_at(&key_hashes);
        let read = Read::contents(source.time).project(columns);
        let find = move || few_rows(&mut cached.reader.probe(&keys, count, read).ok()?);
        if is_resident {
            return find();
        }
        let _wait = Wait::begin();
        let _turn = timeout(MAX_WAIT, self.scanning.acquire()).await.ok()?;
        timeout(MAX_WAIT, Box::pin(read_chunks(|| Ok(find())))).await.ok()?.ok()?
    }

    async fn ask_worker(self: &Arc<Self>, source: Source) -> Option<Arc<Cached>> {
        let worker = Some(source.worker as usize).filter(|&worker| worker < self.workers.count())?;
        let take = move |state: &mut WorkerState| {
            state.worker.reader(source.arrangement).filter(|_| state.generation == source.generation && state.loaded)
        };
        let _wait = Wait::begin();
        let reader = timeout(MAX_WAIT, self.workers.ask(worker, take)).await.ok()??;
        let cached = Some(Cached::new(reader, source.generation, source.time)).filter(|it| it.covers(&source))?;
        let key = (source.arrangement, source.worker);
        if self.lookups.readers.offer(key, cached.clone()) {
            tokio::spawn(self.clone().renew_while_used(key));
        }
        Some(cached)
    }

    async fn renew_while_used(self: Arc<Self>, key @ (arrangement, worker): Key) {
        let readers = &self.lookups.readers;
        let mut last_used = Instant::now();
        while last_used.elapsed() < MAX_IDLE {
            let (generation, frontier, committed) = readers.0.read()[&key].latest.recency();
            let committed = committed.max(self.core.progress.borrow().committed);
            let next = self.workers.reader(worker as usize, generation, arrangement, Time(frontier.0 + 1));
            let Ok(Some(reader)) = timeout(MAX_IDLE, next).await else { break };
            readers.offer(key, Cached::new(reader, generation, committed));
            if readers.0.read()[&key].was_used.swap(false, Relaxed) {
                last_used = Instant::now();
            }
        }
        let _dropped_after_the_lock = readers.0.write().remove(&key);
    }
}

/// All that a probe finds, unless that is more than a lookup may have.
fn few_rows(steps: &mut impl Iterator<Item = trace::Result<Updates>>) -> Option<Vec<Updates>> {
    let mut found = Vec::new();
    let mut rows = 0;
    for _ in 0..=MAX_STEPS {
        let Some(updates) = steps.next().transpose().ok()? else { return Some(found) };
        rows += updates.len();
        if rows > Lookup::MAX_ROWS || !Lookup::is_short(&updates.columns) {
            return None;
        }
        found.extend((!updates.is_empty()).then_some(updates));
    }
    None
}
