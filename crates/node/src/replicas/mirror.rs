//! Copies snapshots from a shard's owner to its other replicas, byte for byte.
//!
//! A replica says which snapshots it has, and is sent the rest. So one remedy serves a routine checkpoint, a replica that
//! is new, one that is damaged, and one that was away. Only a file that arrives whole is kept. In a routine checkpoint the replica
//! also says which recent changes it has, and fills the [gaps](super::gaps) that the owner then leaves.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use control::{NodeId, Shard, Topology};
use dataflow::{Changes, Offer};
use exchange::{Streaming, WithBytes};
use futures::{Stream, StreamExt};
use repr::{Generation, HashRange, Time};
use serde::{Deserialize, Serialize};
use store::{Description, Snapshot, SnapshotId, SnapshotWriter};

use super::gaps::{Differs, Filler, Gaps, Section};
use super::spread::keep_pace;
use super::supply::TIMEOUT;
use super::{NetSize, NoRoom, Replication, end_of};
use crate::core::{LocalTopology, blocking};

const SNAPSHOTS: Streaming<Request, WithBytes<Result<Item, String>>> = Streaming::new("node.snapshot");
/// How often a source looks whether its disk has entered a generation.
const POLL: Duration = Duration::from_millis(10);
/// How often an owner says that it is still writing a snapshot.
const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// A disk that takes longer to enter its first generation has probably been refused.
const MAX_ENTRY_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Request {
    generation: Generation,
    range: HashRange,
    wanted: Wanted,
    has: Vec<SnapshotId>,
    /// The checkpoint of the replica's base.
    base: Time,
    offer: Offer,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Wanted {
    /// The source's chain.
    Chain,
    /// Its snapshot for the checkpoint that is being taken.
    Pending(Time),
    /// Its chain, for a new owner that the ticks wait for.
    ChainToOwn,
}

#[derive(Serialize, Deserialize)]
enum Item {
    Waiting,
    /// Its bytes come with it.
    Section(SectionHead),
}

#[derive(Serialize, Deserialize)]
struct SectionHead {
    snapshot: SnapshotId,
    is_base: bool,
    has_views: bool,
    is_last: bool,
    gaps: Option<Gaps>,
}

pub fn serve(core: &Arc<Replication>) {
    let owner = core.clone();
    core.network.serve_stream(SNAPSHOTS, move |_, request| supply(owner.clone(), request));
}

/// Fetches what is `wanted` of a shard from the node `source`, and leaves it pending.
pub async fn fetch(
    core: &Replication,
    topology: &Topology,
    source: NodeId,
    shard: &Shard,
    wanted: Wanted,
) -> Result<()> {
    let changes = if let Wanted::Pending(_) = wanted { core.changes_of(shard.range) } else { Changes::default() };
    match fetch_beside(core, topology, source, shard, wanted, changes).await {
        Err(error) if error.is::<Differs>() => {
            // No data depends on it. It should happen only to a view of the clock, whose tail may be from an owner that had
            // other times between the same ticks.
            let has_clock = || {
                let plan = core.progress.borrow().catalog.plan();
                plan.arrangements().any(|(id, _)| plan.follows_the_clock(id))
            };
            tracing::warn!(range = %shard.range, %error, "a snapshot is copied whole");
            debug_assert!(host::simulator().is_none() || host::has_planted_bug() || has_clock(), "{error}");
            fetch_beside(core, topology, source, shard, wanted, Changes::default()).await
        }
        outcome => outcome,
    }
}

async fn fetch_beside(
    core: &Replication,
    topology: &Topology,
    source: NodeId,
    shard: &Shard,
    wanted: Wanted,
    changes: Changes,
) -> Result<()> {
    let has = core.store.snapshot_ids(shard.range);
    let base = base_of(&core.store.chain(shard.range));
    let mut room = ReplicaHeadroom::new(core, topology, shard);
    let request =
        Request { generation: topology.generation, range: shard.range, wanted, has, base, offer: changes.offer() };
    let mut items = core.network.stream(&topology.member(source).address, SNAPSHOTS, &request, TIMEOUT)?;
    let (mut writer, mut filler) = (None::<SnapshotWriter>, Filler::new(changes));
    while let Some(item) = items.next().await {
        let WithBytes(item, sent) = item?;
        let Item::Section(head) = item.map_err(|why| anyhow!(why))? else { continue };
        let SectionHead { snapshot, is_base, has_views, is_last, gaps } = head;
        let derived_bytes = gaps.as_ref().map_or(0, Gaps::size_bytes);
        room.take(core, is_base, has_views, derived_bytes.saturating_add(sent.len() as u64))?;
        pace(core, shard.range, wanted, sent.len()).await;
        let is_in_turn = is_last && matches!(wanted, Wanted::Pending(_));
        let _turn = if is_in_turn { Some(core.control.turn_to_sync().await) } else { None };
        let store = core.store.clone();
        let write = move || {
            let section = match gaps {
                Some(gaps) => filler.fill(sent, gaps)?,
                None => sent,
            };
            let mut writer = writer.map_or_else(|| store.begin_copy(snapshot), Ok)?;
            writer.copy(section)?;
            anyhow::Ok((if is_last { writer.finish_copy().map(|()| None)? } else { Some(writer) }, filler))
        };
        (writer, filler) = blocking(write).await?;
        core.derived_bytes.fetch_add(derived_bytes, Relaxed);
    }
    if !matches!(wanted, Wanted::Pending(_)) {
        tracing::debug!(range = %shard.range, bytes = room.net_size.written_bytes, "fetched what a replica lacked");
    }
    writer.is_none().then_some(()).context("it was cut short")
}

/// Throttles the filling of a replica, unless its shard is down to one whole copy. A checkpoint must keep up with the writes.
async fn pace(core: &Replication, range: HashRange, wanted: Wanted, bytes: usize) {
    let is_safe = |shard: &Shard| shard.copies.iter().filter(|copy| copy.whole).count() > 1;
    let can_wait = |it: &LocalTopology| it.topology.shards_in(range).iter().all(is_safe);
    if matches!(wanted, Wanted::Chain) && core.progress.borrow().local_topology.as_ref().is_none_or(can_wait) {
        core.throttle(bytes).await;
    }
}

/// Keeps what is copied of one shard out of the room that the disk needs for other things.
pub(super) struct ReplicaHeadroom {
    net_size: NetSize,
    is_new_copy: bool,
}

impl ReplicaHeadroom {
    pub fn new(core: &Replication, topology: &Topology, shard: &Shard) -> Self {
        let is_moving_or_moved = shard.goal.is_some() || !shard.former.is_empty();
        let me = topology.node_at(core.network.address()).filter(|me| *me != shard.owner.node);
        let is_new_copy = is_moving_or_moved && me.and_then(|me| shard.replica_on(me)).is_some_and(|copy| !copy.whole);
        Self { net_size: NetSize::of(&core.store, shard.range), is_new_copy }
    }

    /// Fails unless the disk can take `bytes` more of a snapshot.
    pub fn take(&mut self, core: &Replication, is_base: bool, has_views: bool, bytes: u64) -> Result<()> {
        super::require_room(core, is_base, has_views, bytes)?;
        self.net_size.add(core, is_base, bytes)?;
        let fits = !self.is_new_copy || core.store.usage()?.fits_new_copy(bytes, is_base);
        ensure!(fits, NoRoom("the disk has no room for a new copy; delete rows, drop a table, or add nodes"));
        Ok(())
    }
}

fn base_of(chain: &[Snapshot]) -> Time {
    chain.first().map_or(Time::MIN, |base| base.description().through)
}

/// After a cold start a new owner may ask before this node has checked its files against the cluster's history.
async fn wait_for_entry(core: &Replication) -> Result<(), String> {
    let asked = Instant::now();
    while !core.store.has_entered() {
        if asked.elapsed() >= MAX_ENTRY_WAIT {
            return Err("its disk has not entered a generation".into());
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

fn supply(core: Arc<Replication>, request: Request) -> impl Stream<Item = WithBytes<Result<Item, String>>> {
    let Request { generation, range, wanted, has, base, offer } = request;
    let items = async_stream::try_stream! {
        wait_for_entry(&core).await?;
        let mut snapshots = match wanted {
            Wanted::Chain | Wanted::ChainToOwn => {
                let chain = core.store.chain(range);
                if base > base_of(&chain) {
                    // The replica's store would keep its own base in place of these, and it would ask again and again.
                    core.keeping.lock().needing_bases.insert(range);
                }
                if base > end_of(&chain) { Vec::new() } else { chain }
            }
            Wanted::Pending(target) => {
                let has_written = core.keeping.lock().has_written.clone();
                let mut last_word = Instant::now();
                loop {
                    let news = has_written.notified();
                    let mut progress = core.progress.clone();
                    progress.mark_unchanged();
                    if is_written_or_given_up(&core, generation, range, target)? {
                        break;
                    }
                    tokio::select! {
                        biased;
                        () = news => {}
                        Ok(()) = progress.changed() => {}
                        () = tokio::time::sleep(KEEP_ALIVE) => {}
                    }
                    if last_word.elapsed() >= KEEP_ALIVE {
                        last_word = Instant::now();
                        yield (Item::Waiting, Bytes::new());
                    }
                }
                Vec::from_iter(core.store.pending(range, target))
            }
        };
        snapshots.retain(|snapshot| !has.contains(&snapshot.description().id));
        for snapshot in snapshots {
            let Description { id, range: saved_range, parent, .. } = *snapshot.description();
            let is_base = parent.is_none();
            for position in 0..snapshot.section_count() {
                core.give_way_to_ticks().await;
                let has_views = snapshot.section_has_views(position);
                let is_last = position + 1 == snapshot.section_count();
                let snapshot = snapshot.clone();
                let unsent = core.keeping.lock().unsent.take(id, position);
                let section = match unsent {
                    Some(section) => Ok(section),
                    None => {
                        let bytes = blocking(move || snapshot.read_section(position)).await;
                        bytes.map(|bytes| Section::new(bytes, saved_range, Vec::new()))
                    }
                };
                let section = section.map_err(|error| error.to_string())?;
                pace(&core, range, wanted, section.bytes.len()).await;
                if let Wanted::Pending(_) = wanted {
                    keep_pace(&core, section.bytes.len() as u64).await;
                }
                let (rest, gaps) = section.cut(range, &offer);
                yield (Item::Section(SectionHead { snapshot: id, is_base, has_views, is_last, gaps }), rest);
            }
        }
    };
    let with_bytes = |item| match item {
        Ok((item, bytes)) => WithBytes(Ok(item), bytes),
        Err(why) => WithBytes(Err(why), Bytes::new()),
    };
    items.map(with_bytes).boxed()
}

fn is_written_or_given_up(
    core: &Replication,
    generation: Generation,
    range: HashRange,
    target: Time,
) -> Result<bool, String> {
    // The request may outlast its generation, and between two there is no topology.
    let current = core.progress.borrow().local_topology.clone().filter(|it| it.topology.generation >= generation);
    let Some(LocalTopology { topology, me, .. }) = current else { return Ok(false) };
    if topology.shard_at(range.first).owner.node != me {
        return Err("it has another owner".into());
    }
    Ok(core.store.pending(range, target).is_some() || core.keeping.lock().written >= target)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Request>("request").of::<Item>("item").assert_unchanged("mirror");
    }
}
