//! Loads the tables of shards that this node has come to own and could not restore, from whatever disks hold them.
//!
//! A shard goes to its worker only when all of it has been read and verified, so a source that fails half-way leaves
//! nothing behind. Where no disk within reach has all of a shard, loading says so and keeps trying: it never goes on
//! without the data. What doesn't fit in memory goes to disk. Where it can't, loading says so and waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use control::{Shard, Topology, Trouble};
use dataflow::{Plan, SpineId, Worker};
use exchange::Address;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use repr::{Generation, HashRange, HashRanges, Time};
use store::{Entry, Extract, cover};
use trace::{Batch, Chunk};

use super::Replication;
use super::SHARDS_AT_ONCE_A_WORKER;
use super::supply::{self, HOLDINGS, READ, TIMEOUT};
use crate::core::{LocalTopology, blocking};
use crate::memory::Mark;
use crate::memory::spill::Spill;

/// Other nodes answer only once they too have entered the generation, so a gap is believed only after a while.
const GRACE: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);
const HOLDINGS_TIMEOUT: Duration = Duration::from_secs(2);
/// Chunks are verified and decoded this much at a time.
const DECODE_BYTES: usize = 1 << 20;

/// Loads each worker's `missing` key hashes. `trouble` hears of those that can't be had or don't fit, whenever they change.
pub async fn load(
    core: &Replication,
    local_topology: &LocalTopology,
    plan: &Arc<Plan>,
    missing: Vec<HashRanges>,
    trouble: &(impl Fn(Trouble) + Sync),
) {
    let mut wanted = Vec::new();
    for shard in local_topology
        .topology
        .shards
        .iter()
        .filter(|shard| shard.owner.node == local_topology.me && local_topology.topology.start > Time::MIN)
    {
        let key_hashes = missing[shard.owner.worker as usize].intersection(&shard.range.into());
        wanted.extend(key_hashes.ranges().iter().map(|range| (shard.clone(), *range)));
    }
    let all = Vec::from_iter(wanted.iter().map(|(_, range)| *range));
    let too_large = |is: bool| trouble(Trouble::TooLarge { ranges: if is { all.clone() } else { Vec::new() } });
    let unreachable = |ranges| trouble(Trouble::Missing { ranges });
    let (started, mut reported) = (Instant::now(), Vec::new());
    loop {
        let attempt = async |(shard, range): (Shard, HashRange)| {
            load_range(core, local_topology, plan, &shard, range, &too_large).await.err().map(|why| (shard, range, why))
        };
        let attempts = Vec::from_iter(wanted.into_iter().map(attempt));
        let attempts = stream::iter(attempts).buffer_unordered(SHARDS_AT_ONCE_A_WORKER * core.workers.count());
        let mut failed = Vec::from_iter(attempts.collect::<Vec<_>>().await.into_iter().flatten());
        failed.sort_by_key(|(_, range, _)| *range);
        let Some((_, _, why)) = failed.first() else {
            if !reported.is_empty() {
                unreachable(Vec::new());
            }
            return;
        };

        let ranges = Vec::from_iter(failed.iter().map(|(_, range, _)| *range));
        if started.elapsed() > GRACE && ranges != reported {
            tracing::error!(shards = ranges.len(), why, "data is missing; waiting for a node that has it");
            reported = ranges.clone();
            unreachable(ranges);
        }
        wanted = failed.into_iter().map(|(shard, range, _)| (shard, range)).collect();
        tokio::time::sleep(if reported.is_empty() { RETRY } else { 10 * RETRY }).await;
    }
}

async fn load_range(
    core: &Replication,
    local_topology: &LocalTopology,
    plan: &Arc<Plan>,
    shard: &Shard,
    range: HashRange,
    too_large: &(impl Fn(bool) + Sync),
) -> Result<(), String> {
    let generation = local_topology.topology.generation;
    let (mut tables, floor) = (Tables::new(core, plan.clone()), oldest_needed(&local_topology.topology, plan));
    make_room(core, too_large).await;
    for (source, extract) in find_extracts(core, local_topology, shard, range).await? {
        let mut entries = read(core, generation, &source, extract)?;
        while let Some(entry) = entries.try_next().await? {
            if tables.add(entry) >= DECODE_BYTES {
                tables = blocking(move || tables.decode()).await?;
                make_room(core, too_large).await;
            }
        }
    }
    let tables = blocking(move || tables.decode()).await?;
    let loaded = core.workers.ask(shard.owner.worker as usize, move |worker_state| {
        if worker_state.generation == generation {
            tables.load_into(&mut worker_state.worker, floor);
        }
    });
    loaded.await;
    Ok(())
}

fn read(
    core: &Replication,
    generation: Generation,
    source: &Address,
    extract: Extract,
) -> Result<BoxStream<'static, Result<Entry, String>>, String> {
    if source == core.network.address() {
        return Ok(supply::read_disk(core.store.clone(), generation, extract).boxed());
    }
    let items =
        core.network.stream(source, READ, &(generation, extract), TIMEOUT).map_err(|error| error.to_string())?;
    Ok(items.map(|item| item.map_err(|error| error.to_string())?).boxed())
}

/// A shard's log from `after` to the generation's start. Other nodes give the ticks that this one has missed.
pub(super) async fn read_log(
    core: &Replication,
    local_topology: &LocalTopology,
    plan: &Arc<Plan>,
    shard: &Shard,
    after: Time,
) -> Result<Tables, String> {
    let mut tables = Tables::new(core, plan.clone());
    let extracts = find_extracts(core, local_topology, shard, shard.range).await?;
    for (source, extract) in extracts.into_iter().filter(|(_, extract)| extract.through > after) {
        let extract = Extract { after: extract.after.max(after), ..extract };
        let mut entries = read(core, local_topology.topology.generation, &source, extract)?;
        while let Some(entry) = entries.try_next().await? {
            if tables.add(entry) >= DECODE_BYTES {
                tables = blocking(move || tables.decode()).await?;
                if tables.cannot_spill && !core.memory.has_room(DECODE_BYTES, Mark::Inserts) {
                    return Err("memory is short".into());
                }
                let room = core.memory.wait_for(DECODE_BYTES, Mark::Deletes, "a shard's log");
                room.await.map_err(|error| error.to_string())?;
            }
        }
    }
    blocking(move || tables.decode()).await
}

/// Waits until more can be read. What is loaded already merges meanwhile, which may be enough.
async fn make_room(core: &Replication, too_large: &(impl Fn(bool) + Sync)) {
    let room = || core.memory.wait_for(DECODE_BYTES, Mark::Deletes, "its shards");
    if let Err(error) = room().await {
        tracing::error!(%error, "recovery doesn't fit; waiting for other nodes, or a restart with more --memory");
        too_large(true);
        while room().await.is_err() {}
        too_large(false);
    }
}

/// Nothing reads earlier than this, so a log's updates up to it may cancel as soon as they are loaded.
fn oldest_needed(topology: &Topology, plan: &Plan) -> Time {
    let retained = plan.arrangements().map(|(id, arrangement)| {
        let time = Time(topology.start.0.saturating_sub(arrangement.retain_ms));
        if arrangement.retain_ms == 0 || !plan.follows_the_clock(id) {
            return time;
        }
        // Such a view is read as of the tick before, and an outage may have followed the end of any generation.
        topology.ends.times().take_while(|end| *end <= time).last().unwrap_or(Time::MIN)
    });
    retained.chain(topology.holds.values().copied()).fold(topology.since, Time::min)
}

/// What to read from which node. Other nodes are asked only if this node's own disk is not enough.
async fn find_extracts(
    core: &Replication,
    local_topology: &LocalTopology,
    shard: &Shard,
    range: HashRange,
) -> Result<Vec<(Address, Extract)>, String> {
    let (topology, me) = (&local_topology.topology, core.network.address());
    let mut holdings = vec![core.store.holdings(topology.generation).map_err(|error| error.to_string())?];
    let mut sources = vec![me.clone()];
    if cover(range, topology.start, &holdings).is_err() {
        let copies = shard.copies.iter().map(|copy| &topology.member(copy.node).address);
        let present = copies.chain(&shard.former).filter(|node| *node != me && topology.node_at(node).is_some());
        sources.extend(BTreeSet::from_iter(present.cloned()));
        let ask = |source| core.network.call(source, HOLDINGS, &topology.generation, HOLDINGS_TIMEOUT);
        let answers = join_all(sources[1..].iter().map(ask)).await;
        holdings.extend(answers.into_iter().map(|answer| answer.ok().and_then(Result::ok).unwrap_or_default()));
    }
    let extracts = cover(range, topology.start, &holdings).map_err(|gap| gap.to_string())?;
    Ok(extracts.into_iter().map(|extract| (sources[extract.source].clone(), extract)).collect())
}

/// One shard's tables, as they are read.
pub(super) struct Tables {
    plan: Arc<Plan>,
    spill: Arc<Spill>,
    /// The chunks of each, which may be none.
    batches: Vec<(SpineId, Vec<Chunk>)>,
    /// How many of them have ended. The rest are slices of one that has not.
    ended_batches: usize,
    /// For each table, the time before which a snapshot has merged its history.
    since: BTreeMap<u64, Time>,
    undecoded: Vec<Undecoded>,
    undecoded_bytes: usize,
    /// Whether some of it has had to stay in memory.
    cannot_spill: bool,
}

/// Some chunks of a batch.
struct Undecoded {
    spine: SpineId,
    key_hashes: HashRanges,
    chunks: Vec<Bytes>,
    ends_batch: bool,
}

impl Tables {
    fn new(core: &Replication, plan: Arc<Plan>) -> Self {
        Self {
            plan,
            spill: core.workers.spill.clone(),
            batches: Vec::new(),
            ended_batches: 0,
            since: BTreeMap::new(),
            undecoded: Vec::new(),
            undecoded_bytes: 0,
            cannot_spill: false,
        }
    }

    /// Earlier times than `floor` need not be told apart.
    pub fn load_into(self, worker: &mut Worker, floor: Time) {
        for (spine, chunks) in self.batches.into_iter().take(self.ended_batches) {
            let schema = self.plan.saved_schema(spine).expect("it was decoded with this schema");
            let batch = Batch::from_stored(&schema, chunks).expect("its order has been checked");
            worker.load(spine, batch, self.since.get(&spine.0).map_or(floor, |since| floor.max(*since)));
        }
    }

    /// Returns how many bytes wait to be decoded.
    fn add(&mut self, entry: Entry) -> usize {
        match entry {
            Entry::Snapshot { key_hashes, since, .. } => {
                for (table, time) in since {
                    self.since.entry(table).and_modify(|latest| *latest = time.max(*latest)).or_insert(time);
                    // Even a table whose rows have all cancelled has lost its history.
                    let key_hashes = key_hashes.clone();
                    self.undecoded.push(Undecoded {
                        spine: SpineId(table),
                        key_hashes,
                        chunks: Vec::new(),
                        ends_batch: true,
                    });
                }
            }
            Entry::Chunks { spine, key_hashes, chunks, last } => {
                self.undecoded_bytes += chunks.iter().map(Bytes::len).sum::<usize>();
                self.undecoded.push(Undecoded { spine: SpineId(spine), key_hashes, chunks, ends_batch: last });
            }
        }
        self.undecoded_bytes
    }

    fn decode(mut self) -> Result<Self, String> {
        self.undecoded_bytes = 0;
        for Undecoded { spine, key_hashes, chunks, ends_batch } in self.undecoded.drain(..) {
            // A table that has been dropped stays on the disk until the next base.
            let Some(schema) = self.plan.saved_schema(spine) else { continue };
            let decoded = Batch::decode(&schema, chunks).map_err(|error| error.to_string())?;
            self.batches.resize(self.ended_batches + key_hashes.ranges().len(), (spine, Vec::new()));
            for ((_, chunks), &range) in self.batches[self.ended_batches..].iter_mut().zip(key_hashes.ranges()) {
                let slice = decoded.slice(range);
                let seam = chunks.last().into_iter().chain(slice.chunks().first()).cloned().collect();
                Batch::from_chunks(&schema, seam).map_err(|error| error.to_string())?;
                chunks.extend_from_slice(slice.chunks());
            }
            if ends_batch {
                self.ended_batches = self.batches.len();
            }
        }
        if self.spill.is_short()
            && let Err(error) = self.spill.make_cold(self.batches.iter_mut().flat_map(|(_, chunks)| chunks))
        {
            tracing::debug!(error = format!("{error:#}"), "a shard that is being loaded stays in memory");
            self.cannot_spill = true;
        }
        Ok(self)
    }
}
