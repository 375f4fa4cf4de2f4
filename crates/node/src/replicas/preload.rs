//! Reads the shards that this node is about to own, so that they can all switch to it at once, and its first ticks wait for no disk.
//!
//! It is a cache of verified bytes, by snapshot and position. A snapshot never changes, and its copies are the same byte for byte,
//! so nothing in it can be stale. It follows the chains as checkpoints extend and replace them. It takes only memory that the
//! shards would take anyway, and is dropped as soon as that is short. What it lacks is read after the switch.
//!
//! The coordinator is told how many shards are *loaded*: read once, as far as there was room. They stay so whatever comes later, or a
//! checkpoint that each switch needs would undo what it waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use control::Shard;
use parking_lot::Mutex;
use repr::{Generation, HashRange, HashRanges};
use store::{ChunkId, Snapshot, SnapshotId, StoredChunk};

use super::restore::CHUNKS_A_STEP;
use super::{Replication, fill, keeper};
use crate::core::{LocalTopology, blocking};

/// While shards are coming. A switch follows its checkpoint within half a second, and should find that checkpoint's snapshots read.
const BUSY_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Preloaded {
    chunks: Mutex<BTreeMap<ChunkId, Bytes>>,
    /// Changed only while the chunks are locked.
    size_bytes: AtomicU64,
}

impl Preloaded {
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    pub fn take(&self, chunk: &StoredChunk) -> Option<Bytes> {
        let mut chunks = self.chunks.lock();
        let bytes = chunks.remove(&chunk.id())?;
        assert_eq!(bytes.len() as u64, chunk.size_bytes(), "a chunk's id names its bytes");
        self.size_bytes.fetch_sub(chunk.size_bytes(), Relaxed);
        Some(bytes)
    }

    /// How much it has of `range` in `chain`.
    pub fn bytes_of(&self, chain: &[Snapshot], range: HashRange) -> u64 {
        let chunks = self.chunks.lock();
        let all = chain.iter().filter(|_| !chunks.is_empty()).flat_map(|snapshot| chunks_of(snapshot, range));
        all.filter(|chunk| chunks.contains_key(&chunk.id())).map(|chunk| chunk.size_bytes()).sum()
    }

    /// It blocks. Damage is left to the scrub, or to whoever needs the chunk.
    fn read(&self, chunk: &StoredChunk) {
        let Some(bytes) = chunk.read() else { return };
        let mut chunks = self.chunks.lock();
        if chunks.insert(chunk.id(), bytes).is_none() {
            self.size_bytes.fetch_add(chunk.size_bytes(), Relaxed);
        }
    }

    /// Drops the chunks of all other snapshots.
    async fn retain(&self, wanted: &BTreeSet<SnapshotId>) {
        let dropped = {
            let mut chunks = self.chunks.lock();
            let dropped = Vec::from_iter(chunks.extract_if(.., |id, _| !wanted.contains(&id.snapshot)));
            self.size_bytes.fetch_sub(dropped.iter().map(|(_, bytes)| bytes.len() as u64).sum(), Relaxed);
            dropped
        };
        if !dropped.is_empty() {
            blocking(move || drop(dropped)).await;
        }
    }
}

fn chunks_of(snapshot: &Snapshot, range: HashRange) -> impl Iterator<Item = StoredChunk> {
    let chunks = snapshot.batches().flat_map(|batch| batch.chunks);
    chunks.filter(move |(summary, _)| summary.key_hashes().overlaps(range)).map(|(_, chunk)| chunk)
}

/// What has been done for the shards that are coming.
#[derive(Default)]
struct Loader {
    /// Each snapshot that has been read, or passed over, for a shard.
    tried: BTreeSet<(HashRange, SnapshotId)>,
    loaded: HashRanges,
}

/// Runs for as long as the node.
pub(super) async fn preload(core: Arc<Replication>) {
    let mut loader = Loader::default();
    let mut is_busy = false;
    loop {
        host::next_beat(if is_busy { BUSY_PERIOD } else { keeper::PERIOD }).await;
        if core.preloaded.size_bytes() > 0 && core.workers.spill.is_short() {
            core.preloaded.retain(&BTreeSet::new()).await;
        }
        // Until a generation commits, its new owners may yet take what was read for them.
        let committing = Some(core.progress.borrow().clone()).filter(keeper::has_committed);
        if let Some(local_topology) = committing.and_then(|progress| progress.local_topology) {
            is_busy = loader.follow(&core, &local_topology).await;
        }
    }
}

impl Loader {
    /// Says whether any shard is coming.
    async fn follow(&mut self, core: &Arc<Replication>, LocalTopology { topology, me, .. }: &LocalTopology) -> bool {
        let is_coming = |shard: &&Shard| shard.next_owner().is_some_and(|owner| owner.node == *me);
        let coming = Vec::from_iter(topology.shards.iter().filter(is_coming));
        // Before the snapshots are listed, or one that arrived just after would be taken for read.
        let is_filled =
            |shard: &Shard| !fill::is_behind(core, shard.range) || shard.replica_on(*me).is_some_and(|copy| copy.whole);
        let coming = Vec::from_iter(coming.into_iter().map(|it| (it.range, is_filled(it), next_chain(core, it.range))));
        let ids = |(range, _, chain): &(_, _, Vec<Snapshot>)| {
            Vec::from_iter(chain.iter().map(|it| (*range, it.description().id)))
        };
        let wanted = BTreeSet::from_iter(coming.iter().flat_map(ids));
        if !self.tried.is_subset(&wanted) || wanted.is_empty() {
            self.tried.retain(|tried| wanted.contains(tried));
            core.preloaded.retain(&wanted.iter().map(|(_, id)| *id).collect()).await;
        }
        self.loaded = self.loaded.intersection(&coming.iter().map(|(range, ..)| *range).collect());

        for (range, is_filled, chain) in &coming {
            for snapshot in chain {
                if self.tried.insert((*range, snapshot.description().id))
                    && !read(core, topology.generation, snapshot, *range).await
                {
                    self.tried.remove(&(*range, snapshot.description().id));
                    return true;
                }
            }
            if *is_filled {
                self.loaded.insert(*range);
            }
            let count = coming.iter().filter(|(range, ..)| self.loaded.covers(*range)).count();
            core.control.set_loaded_shards(topology.generation, count as u32);
        }
        !coming.is_empty()
    }
}

/// The chain that `range` will have once the checkpoint that is under way is saved, as far as it is here.
fn next_chain(core: &Replication, range: HashRange) -> Vec<Snapshot> {
    let checkpoints = core.progress.borrow().checkpoints;
    // Pending ones first, so that one which is promoted meanwhile is not missed.
    let pending = [checkpoints.saved, checkpoints.target].map(|through| core.store.pending(range, through));
    let mut chain = core.store.chain(range);
    for next in pending.into_iter().flatten() {
        if next.description().parent.is_none() {
            chain.clear();
        }
        chain.push(next);
    }
    chain
}

/// Reads as much of `range` in `snapshot` as there is room for. Says false if `generation` ended first.
async fn read(core: &Arc<Replication>, generation: Generation, snapshot: &Snapshot, range: HashRange) -> bool {
    let mut unread = Vec::from_iter(chunks_of(snapshot, range));
    unread.retain(|chunk| !core.preloaded.chunks.lock().contains_key(&chunk.id()));
    let mut unread = unread.into_iter();
    loop {
        let step = Vec::from_iter(unread.by_ref().take(CHUNKS_A_STEP));
        let bytes: u64 = step.iter().map(StoredChunk::size_bytes).sum();
        // A takeover may fill half of what is free, and each byte in here has lessened that by half a byte.
        if step.is_empty() || core.workers.spill.room_bytes() < core.preloaded.size_bytes() / 2 + bytes {
            return true;
        }
        core.give_way_to_ticks().await;
        if core.keeping.lock().generation != generation {
            return false;
        }
        let reader = core.clone();
        blocking(move || {
            step.iter().for_each(StoredChunk::prefetch);
            step.iter().for_each(|chunk| reader.preloaded.read(chunk));
        })
        .await;
        core.throttle(bytes as usize).await;
    }
}
