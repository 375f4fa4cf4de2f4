//! The replicas on this node's disk: taking shards over from them, and keeping them whole and small.
//!
//! A replica is a chain of snapshots, which has the shard's tables and views as of the last checkpoint, and the log of
//! its tables since then.
//!
//! | Module | Does |
//! | --- | --- |
//! | `checkpoint`, `schedule` | an owner writes the next snapshot of each of its shards, when `schedule` says |
//! | `spread` | that work is spread evenly over time, unless something waits for it |
//! | `lasting` | a snapshot that is being written or copied outlasts its generation |
//! | `churn` | retractions call for a checkpoint, and wait if they are far ahead of it |
//! | `undo` | the disk keeps room for the rollbacks of staged writes |
//! | `mirror` | every other replica copies the snapshots that it lacks from the owner's disk |
//! | `gaps`, `recent` | but for the chunks that it can work out from the ticks and tails that it has in memory |
//! | `fill` | chooses which of the replicas that are behind do so first |
//! | `missed` | a replica that was away copies the ticks that it lacks, if no checkpoint soon makes up for them |
//! | `unsent` | spares the owner's disk the reads, where memory allows |
//! | `unstored` | a replica that is not whole is filled from the owner's memory, if the owner can't write a snapshot |
//! | `refusal` | a node whose disk keeps failing to save a new copy asks that another take it |
//! | `tails` | every other replica keeps the views' changes since the last checkpoint in memory |
//! | `preload` | a node that is about to own shards reads their snapshots first |
//! | `handover` | a node that gives shards away completes their tails |
//! | `restore` | a new owner opens its own replica, without reading the snapshots |
//! | `load` | one that has no snapshots to open reads the tables from whatever disks have them |
//! | `back_up`, `upload` | a backup asks for a checkpoint, and each owner uploads the tables in its chains |
//! | `difference` | of a chain that was rewritten since the last backup, only the net changes are uploaded |
//! | `keeper` | runs the first two, and the scrub |

mod back_up;
mod checkpoint;
mod churn;
mod difference;
mod fill;
mod gaps;
mod handover;
mod keeper;
mod lasting;
mod load;
mod mirror;
mod missed;
mod preload;
mod recent;
mod refusal;
mod replication;
mod restore;
mod schedule;
mod spread;
mod supply;
mod tails;
mod throttle;
mod undo;
mod unsent;
mod unstored;
mod upload;

use std::sync::Arc;

use control::Shard;
use repr::{HashRange, Time};
use store::{Holding, cover};

pub use back_up::Backup;
pub use checkpoint::Held;
pub use handover::offer;
pub use keeper::keep;
pub use load::load;
pub use replication::Replication;
pub use restore::restore;
pub use supply::pages;
pub use tails::send_tails;

use crate::core::{LocalTopology, blocking};

const SHARDS_AT_ONCE_A_WORKER: usize = 2;
/// More than a disk can take between two weighings. With this much room, it is not weighed again for each page.
const AMPLE_BYTES: u64 = 4 << 30;

/// This node's own disk can't take a snapshot.
#[derive(Debug)]
struct NoRoom(&'static str);

impl std::fmt::Display for NoRoom {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.0)
    }
}

impl std::error::Error for NoRoom {}

fn serve(core: &Arc<Replication>) {
    supply::serve(core);
    handover::serve(core);
    mirror::serve(core);
    missed::serve(core);
    tails::serve(core);
    unstored::serve(core);
    upload::serve(core);
}

/// Voids the ticks that never committed, and tells the coordinator where the disk has less than it believes. It touches no disk.
pub fn enter(core: &Replication, local_topology: &LocalTopology) -> store::Result<()> {
    let topology = &local_topology.topology;
    core.store.enter(topology.generation, topology.start, &topology.lineage, |earlier| topology.ended_at(earlier))?;
    report_replicas(core, local_topology, topology.start, topology.checkpoints.saved).map(drop)
}

/// Does the work on the disk that follows [`enter`], and that nothing needs to wait for.
pub async fn tidy(core: Arc<Replication>, local_topology: LocalTopology) {
    let (store, topology) = (core.store.clone(), &local_topology.topology);
    let cut = host::spawn_blocking(move || store.cut_void_ticks());
    // The generation may have to commit before anything else does this, and may not without these snapshots.
    promote_for_takeover(&core, topology.checkpoints.saved).await;
    let (committed, saved) = {
        let progress = core.progress.borrow();
        (progress.committed.max(topology.start), progress.checkpoints.saved.max(topology.checkpoints.saved))
    };
    _ = report_replicas(&core, &local_topology, committed, saved);
    if let Some(cause) = cut.await.err().and_then(|error| error.try_into_panic().ok()) {
        std::panic::resume_unwind(cause);
    }
}

/// As [`promote`], but it does not wait while gigabytes are deleted.
async fn promote_for_takeover(core: &Replication, saved: Time) {
    replace(core, saved).await.into_iter().for_each(delete_later);
}

fn delete_later(files: store::Replaced) {
    if !files.is_empty() {
        host::spawn_blocking(move || drop(files));
    }
}

/// Lets the snapshots of checkpoints up to `saved` replace the log. Until that succeeds, the log is still there.
async fn promote(core: &Replication, saved: Time) {
    if let Some(replaced) = replace(core, saved).await {
        blocking(move || drop(replaced)).await;
    }
}

/// The same, but it leaves deleting to the caller.
async fn replace(core: &Replication, saved: Time) -> Option<store::Replaced> {
    let store = core.store.clone();
    let replaced = blocking(move || store.promote(saved)).await;
    let warn = |error: &store::Error| tracing::warn!(%error, "snapshots stay pending, and will be tried again");
    replaced.inspect_err(warn).ok().filter(|replaced| !replaced.is_empty())
}

/// Fails unless the disk can take `bytes` more of a snapshot. Views can be computed again, so they never take
/// the room that is kept for writes.
fn require_room(core: &Replication, is_base: bool, has_views: bool, bytes: u64) -> anyhow::Result<()> {
    let last_usage = *core.disk.lock();
    if last_usage.fits_views(bytes + AMPLE_BYTES) && last_usage.fits(bytes) {
        return Ok(());
    }
    let usage = core.store.usage()?;
    if has_views && !usage.fits_views(bytes) {
        core.keeping.lock().note_crowding();
        anyhow::bail!("the disk has no room for views, so the next checkpoints save only the tables");
    }
    anyhow::ensure!(usage.fits_snapshot(bytes, is_base), NoRoom("the disk is full"));
    Ok(())
}

/// Keeps one snapshot out of the room that the ballast has left for deletes, unless it is tiny or replaces more than it takes.
struct NetSize {
    /// What it replaces, if it is a base.
    replaced_bytes: u64,
    /// The part of that which is free at once. The rest is log, and goes only if there is room to compact that.
    chain_bytes: u64,
    written_bytes: u64,
}

impl NetSize {
    /// The log goes only once every shard has a snapshot, so those of shards that have hardly changed must be written.
    const LEEWAY_BYTES: u64 = 64 << 10;

    fn of(store: &store::Store, range: HashRange) -> Self {
        let chain_bytes = store.chain(range).iter().map(store::Snapshot::size_bytes).sum();
        Self { replaced_bytes: store.replaceable_bytes(range), chain_bytes, written_bytes: 0 }
    }

    fn add(&mut self, core: &Replication, is_base: bool, bytes: u64) -> anyhow::Result<()> {
        self.written_bytes += bytes;
        let is_cheap = self.written_bytes <= Self::LEEWAY_BYTES + if is_base { self.chain_bytes } else { 0 };
        let fits = is_cheap || core.last_room_bytes().is_none() || !core.store.usage()?.crowds_out_deletes(bytes);
        anyhow::ensure!(fits, NoRoom("the disk is full"));
        Ok(())
    }
}

/// The checkpoint that a chain of snapshots reaches.
fn end_of(chain: &[store::Snapshot]) -> Time {
    chain.last().map_or(Time::MIN, |last| last.description().through)
}

/// Tells of any shard whether this node's replica is whole: whether its disk has all of the shard through `time`.
///
/// To become whole it also needs a chain that reaches the checkpoint `saved`, or else a takeover would compute the views
/// from the tables. That is waived for a shard with no whole replica, where the data is all that matters, and where
/// the owner has no such chain to give.
fn wholeness<'a>(
    core: &'a Replication,
    LocalTopology { topology, me, .. }: &'a LocalTopology,
    time: Time,
    saved: Time,
) -> store::Result<impl Fn(&Shard) -> bool + 'a> {
    // A snapshot may have come from an owner that heard of a commit sooner than this node did.
    let time = time.max(core.store.witnessed().1);
    let holdings: [Vec<Holding>; 1] = [core.store.holdings(topology.generation)?];
    let level_with_owner = core.keeping.lock().level_with_owner.clone();
    Ok(move |shard: &Shard| {
        let is_listed = shard.replica_on(*me).is_some_and(|copy| copy.whole);
        let needs_chain =
            !is_listed && !level_with_owner.covers(shard.range) && shard.copies.iter().any(|copy| copy.whole);
        cover(shard.range, time, &holdings).is_ok() && (!needs_chain || end_of(&core.store.chain(shard.range)) >= saved)
    })
}

/// Compares each of this node's copies with what the topology says of it. Returns those that are not whole through `time`.
fn report_replicas(
    core: &Replication,
    local_topology: &LocalTopology,
    time: Time,
    saved: Time,
) -> store::Result<Vec<HashRange>> {
    for damage in core.store.take_damage() {
        tracing::warn!(%damage, "the disk holds less than was written to it");
    }
    let LocalTopology { topology, me, .. } = local_topology;
    let is_whole = wholeness(core, local_topology, time, saved)?;
    let mut lacking = Vec::new();
    for (shard, copy) in topology.shards.iter().filter_map(|shard| Some((shard, shard.replica_on(*me)?))) {
        let range = shard.range;
        let whole = is_whole(shard);
        match (copy.whole, whole) {
            (true, false) => core.control.replica_lost(topology.generation, range),
            (false, true) => core.control.replica_in_sync(topology.generation, range),
            _ => {}
        }
        lacking.extend((!whole).then_some(range));
    }
    Ok(lacking)
}
