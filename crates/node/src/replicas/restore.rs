//! Takes shards over from this node's own replicas, at a cost that does not follow their size.
//!
//! A replica that is behind first gets what it lacks from the others, which costs less than computing the views again.
//! Only the log since the last checkpoint is read, and the views' tails are in memory already.
//!
//! The snapshots' chunks go to the workers unread, and are then loaded in the background, or by whoever needs one first.
//! After a planned move, `preload` has their bytes already.
//! Their memory counts from the start. If they don't fit, they stay cold. If one turns out to be damaged, the node throws
//! away all that its workers have, and says that it is unfit. From then on it reads snapshots first, since each
//! further piece of damage would cost another generation.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use control::Shard;
use dataflow::{Plan, StoredBatch, StoredShard, StoredSnapshot};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use repr::{HashRange, HashRanges, Time};
use store::{Snapshot, StoredChunk};
use trace::{ChunkCache, ChunkLoader, ChunkSource};

use super::Replication;
use super::checkpoint::{is_of_another_build, views_of};
use super::load::{Tables, read_log};
use super::mirror::{self, Wanted};
use super::{SHARDS_AT_ONCE_A_WORKER, delete_later, end_of, handover, promote, promote_for_takeover};
use crate::core::{LocalTopology, blocking};
use crate::memory::{Mark, Memory, Reservation};

/// Some megabytes. The disk is asked for a step's chunks one step ahead.
pub(super) const CHUNKS_A_STEP: usize = 64;
/// Loading all the chunks takes a core for seconds. The views need that core first, and read only a few of the chunks.
const WARM_UP_DELAY: Duration = Duration::from_secs(3);
/// Those are in many small runs, for each of which a worker would wait for the disk in turn. So this much of each worker's is
/// asked for at once, which takes little of a core.
const FIRST_NEEDED_BYTES: usize = 16 << 20;
/// Loading looks for room again after this long.
const WARM_UP_PAUSE: Duration = Duration::from_secs(1);
/// Other nodes give their logs only once they too have entered the generation, which takes them a moment.
const LOG_ATTEMPTS: usize = 3;
const LOG_RETRY: Duration = Duration::from_millis(30);

/// Gives each worker what it lacks of its shards. Returns, for each, the key hashes whose tables it still lacks.
pub async fn restore(core: &Arc<Replication>, local_topology: &LocalTopology, plan: &Arc<Plan>) -> Vec<HashRanges> {
    join_all((0..core.workers.count()).map(|worker| restore_worker(core, local_topology, plan, worker))).await
}

async fn restore_worker(
    core: &Arc<Replication>,
    local_topology: &LocalTopology,
    plan: &Arc<Plan>,
    worker: usize,
) -> HashRanges {
    let LocalTopology { topology, .. } = local_topology;
    let began = Instant::now();
    let (missing, wanted) = core
        .workers
        .ask(worker, |worker_state| (worker_state.worker.missing(), worker_state.worker.restorable()))
        .await;
    let shards = Vec::from_iter(topology.shards.iter().filter(|shard| wanted.covers(shard.range)).cloned());
    if !wanted.is_empty() {
        promote_for_takeover(core, topology.checkpoints.saved).await;
        // Another owner may have written the rest, and laid the views out differently.
        core.lasting.stop(&wanted);
        delete_later(core.store.discard_pending(&wanted));
        handover::fetch(core, local_topology, &shards).await;
    }

    // The node's other workers may be taking over as much.
    let all_shards = (shards.len() * core.workers.count()) as u64;
    let room_bytes = core.workers.spill.room_bytes() / all_shards.max(1);
    let open = |shard: Shard| {
        let needs_tables = missing.covers(shard.range);
        open(core, local_topology, plan, shard, needs_tables, room_bytes)
    };
    let opened = stream::iter(shards).map(open).buffered(SHARDS_AT_ONCE_A_WORKER).collect::<Vec<_>>().await;
    let preloaded_bytes = opened.iter().flatten().map(|opened| opened.preloaded_bytes).sum();
    let (shards, logs): (Vec<_>, Vec<_>) = opened.into_iter().flatten().map(|it| (it.stored, it.log)).unzip();
    let key_hashes = HashRanges::from_iter(shards.iter().map(|shard| shard.range));
    let count = shards.len();
    let generation = topology.generation;
    let restored = core.workers.ask(worker, move |worker_state| {
        if worker_state.generation != generation {
            return Ok((Vec::new(), None));
        }
        let loaders = worker_state.worker.restore(shards)?;
        // A view that trails may need all the history that the snapshots have.
        logs.into_iter().flatten().for_each(|log| log.load_into(&mut worker_state.worker, Time::MIN));
        Ok::<_, trace::Error>((loaders, worker_state.worker.views_restored_through()))
    });
    match restored.await {
        Ok((loaders, views_through)) => {
            if let Some(views_through) = views_through {
                let log_ms = topology.start.0.saturating_sub(topology.checkpoints.saved.0);
                let views_behind_ms = topology.start.0.saturating_sub(views_through.0);
                tracing::info!(worker, count, log_ms, views_behind_ms, preloaded_bytes, took = ?began.elapsed(), "took shards over");
            }
            // The chunks outlive the generation, and so does this.
            tokio::spawn(warm_up(core.clone(), loaders.into(), preloaded_bytes));
            missing.difference(&key_hashes)
        }
        Err(error) => {
            tracing::warn!(%error, "snapshots can't be opened, so the tables are read and the views computed");
            missing
        }
    }
}

struct Opened {
    stored: StoredShard,
    log: Option<Tables>,
    preloaded_bytes: u64,
}

/// A shard's snapshots, and if it `needs_tables` the log after them, unless they are not all there or don't fit in memory.
/// If over `room_bytes` of the snapshots have yet to be read, that much stays cold.
async fn open(
    core: &Arc<Replication>,
    local_topology: &LocalTopology,
    plan: &Arc<Plan>,
    shard: Shard,
    needs_tables: bool,
    room_bytes: u64,
) -> Option<Opened> {
    let range = shard.range;
    if core.workers.have_met_damage.load(Relaxed) {
        let chain = core.store.chain(range);
        blocking(move || chain.iter().for_each(verify)).await;
    }
    if needs_tables {
        catch_up(core, local_topology, &shard).await;
    }
    let chain = core.store.chain(range);
    let through = end_of(&chain);
    let saved = local_topology.topology.checkpoints.saved;
    if through < saved {
        tracing::info!(%range, %through, %saved, "a shard's snapshots here do not reach the last checkpoint");
    }
    if is_of_another_build(chain.last()?, &core.network.trusted_builds()) {
        tracing::info!(%range, "a shard's views were saved by another build, and are not used");
    }
    let owner = core.clone();
    let (stored, preloaded_bytes) = blocking(move || {
        let preloaded_bytes = owner.preloaded.bytes_of(&chain, range);
        let stays_cold = chain.iter().map(Snapshot::size_bytes).sum::<u64>() > preloaded_bytes + room_bytes;
        let chain = chain.iter().map(|snapshot| unread(&owner, snapshot, range, stays_cold)).collect();
        (StoredShard { range, chain, tail: owner.tails.of(range) }, preloaded_bytes)
    })
    .await;
    if !needs_tables {
        return Some(Opened { stored, log: None, preloaded_bytes });
    }
    for _ in 0..LOG_ATTEMPTS {
        if let Ok(log) = read_log(core, local_topology, plan, &shard, through).await {
            return Some(Opened { stored, log: Some(log), preloaded_bytes });
        }
        tokio::time::sleep(LOG_RETRY).await;
    }
    tracing::info!(%range, "the log after a shard's snapshots can't be had yet, so only its tables are read");
    None
}

/// Reads it all. If it is damaged, that takes it out of its chain.
fn verify(snapshot: &Snapshot) {
    _ = (0..snapshot.section_count()).try_for_each(|position| snapshot.read_section(position).map(drop));
}

/// Brings this node's chain of `shard` up to the last checkpoint, if another replica has one that reaches it.
async fn catch_up(core: &Replication, LocalTopology { topology, me, .. }: &LocalTopology, shard: &Shard) {
    let saved = topology.checkpoints.saved;
    let mut others = Vec::from_iter(shard.copies.iter().filter(|copy| copy.node != *me).copied());
    others.sort_by_key(|copy| !copy.whole);
    for source in others {
        if end_of(&core.store.chain(shard.range)) >= saved {
            return;
        }
        if let Err(error) = mirror::fetch(core, topology, source.node, shard, Wanted::ChainToOwn).await {
            tracing::debug!(range = %shard.range, error = format!("{error:#}"), "an heir's snapshots were not copied");
        }
        promote(core, saved).await;
    }
}

fn unread(core: &Arc<Replication>, snapshot: &Snapshot, range: HashRange, stays_cold: bool) -> StoredSnapshot {
    let source = |key_hashes: HashRange, chunk: StoredChunk| -> Box<dyn ChunkSource> {
        // The snapshot may be of a wider shard, whose other parts need their own.
        let preloaded = key_hashes.overlaps(range).then(|| core.preloaded.take(&chunk)).flatten();
        let memory = match preloaded {
            Some(_) => Some(core.memory.reserve(0)),
            None => (!stays_cold).then(|| core.memory.reserve(chunk.size_bytes())),
        };
        Box::new(UnreadChunk { core: core.clone(), chunk, preloaded: Mutex::new(preloaded), memory })
    };
    let batch = |store::StoredBatch { spine, chunks }| StoredBatch {
        spine,
        chunks: chunks.into_iter().map(|(summary, chunk)| (summary, source(summary.key_hashes(), chunk))).collect(),
    };
    let store::Description { through, since, .. } = snapshot.description();
    let batches = snapshot.batches().map(batch).collect();
    let views = views_of(snapshot, &core.network.trusted_builds());
    StoredSnapshot { through: *through, since: since.clone(), views, batches }
}

struct UnreadChunk {
    core: Arc<Replication>,
    chunk: StoredChunk,
    preloaded: Mutex<Option<Bytes>>,
    /// `None` if it stays cold.
    memory: Option<Reservation>,
}

impl ChunkSource for UnreadChunk {
    fn read(&self) -> Option<Bytes> {
        let preloaded = self.preloaded.lock().take();
        preloaded.or_else(|| self.chunk.read())
    }

    fn cache(&self) -> Option<Arc<ChunkCache>> {
        self.memory.is_none().then(|| self.core.workers.spill.cache.clone())
    }

    fn prefetch(&self) {
        if self.preloaded.lock().is_none() {
            self.chunk.prefetch();
        }
    }

    fn report_unreadable(&self) {
        self.chunk.report_damage();
        self.core.workers.have_met_damage.store(true, Relaxed);
        self.core.workers.spill.have_lost_chunks.store(true, Relaxed);
    }
}

/// The throttle has been paid for `preloaded_bytes` of it already.
async fn warm_up(core: Arc<Replication>, mut loaders: VecDeque<ChunkLoader>, mut preloaded_bytes: u64) {
    if !loaders.is_empty() {
        loaders = blocking(move || {
            prefetch_first(&loaders);
            loaders
        })
        .await;
    }
    tokio::time::sleep(WARM_UP_DELAY).await;
    while !loaders.is_empty() {
        let memory = core.memory.clone();
        let loaded_bytes;
        (loaded_bytes, loaders) = blocking(move || (load_some(&memory, &mut loaders), loaders)).await;
        match loaded_bytes {
            Some(bytes) if bytes as u64 <= preloaded_bytes => preloaded_bytes -= bytes as u64,
            Some(bytes) => core.throttle(bytes).await,
            None => tokio::time::sleep(WARM_UP_PAUSE).await,
        }
    }
}

fn prefetch_first(loaders: &VecDeque<ChunkLoader>) {
    _ = loaders.iter().try_fold(FIRST_NEEDED_BYTES, |spare_bytes, loader| spare_bytes.checked_sub(loader.prefetch()));
}

/// Gives the bytes that it loaded, or `None` if the rest have to wait. Their room was reserved, but a node that has since
/// begun to serve may have used it.
fn load_some(memory: &Memory, loaders: &mut VecDeque<ChunkLoader>) -> Option<usize> {
    loaders.iter().take(2 * CHUNKS_A_STEP).for_each(|loader| _ = loader.prefetch());
    let load = |_| (!memory.is_resident_past(Mark::Full)).then(|| loaders.pop_front().map_or(0, |next| next.load()));
    (0..CHUNKS_A_STEP).map(load).sum()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType;
    use trace::{Batch, Column, Schema, Updates};

    use super::*;

    #[test]
    fn chunks_are_not_loaded_ahead_of_need_into_a_node_that_is_at_its_limit() {
        let schema = Schema::new(vec![Column::new(DataType::Int64, false)], Vec::new()).unwrap();
        let row = Updates::new(vec![Arc::new(Int64Array::from(vec![1]))], Time::MIN, vec![1]);
        let batch = Batch::sort(&schema, &[row]).unwrap();
        let left = |limit_bytes| {
            let mut loaders = VecDeque::from([batch.chunks()[0].loader()]);
            load_some(&Memory::new(limit_bytes), &mut loaders);
            loaders.len()
        };
        assert_eq!((left(1 << 20), left(1 << 40)), (1, 0));
    }
}
