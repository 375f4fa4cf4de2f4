//! Keeps this node's replicas whole and small, in the background.
//!
//! This node logs every tick of its replicas, and takes every snapshot of them before it is done with a checkpoint. So a
//! replica that is still filling holds up no part of the log, and is not behind once it is filled. One that has missed ticks
//! asks for a checkpoint. If the owner can't write its snapshot for that, the replica is filled from its memory. The store
//! frees what a snapshot replaces only once that is synced, so a replica that is whole never stops being so.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use control::{CheckpointVote, Checkpoints, Headroom, NodeId, Shard};
use dataflow::SpineSchemas;
use futures::{StreamExt, stream};
use repr::{Generation, HashRanges, Time};
use tokio::sync::Notify;

use super::Replication;
use super::churn::Churn;
use super::mirror::{self, Wanted};
use super::refusal::Refusal;
use super::spread::{self, Moment, Spread};
use super::unsent::UnsentSections;
use super::{SHARDS_AT_ONCE_A_WORKER, checkpoint, end_of, promote, report_replicas, schedule, unstored, wholeness};
use crate::core::{LocalTopology, Progress, blocking};

pub(super) const PERIOD: Duration = Duration::from_millis(500);
/// A replica that gave up at once on an owner which has just died could get a checkpoint saved without that owner's shards.
const COPY_ATTEMPTS: usize = 3;
const COPY_RETRY: Duration = Duration::from_millis(250);
const SCRUB_STEP_BYTES: u64 = 2 << 20;
/// With the period this makes half a megabyte a second, or 45 GB a day.
const SCRUB_PAUSE: Duration = Duration::from_millis(3500);
/// The least time from the start of one pass of the scrub to the start of the next.
const SCRUB_SPACING: Duration = Duration::from_secs(10);
/// A disk that had no room for views is spared them for this long. Each new try may cost a checkpoint's writing.
const CROWDED_PERIOD: Duration = Duration::from_secs(300);

/// How far this node is with checkpoints.
pub struct Keeping {
    pub(super) generation: Generation,
    pub vote: CheckpointVote,
    /// The last target for which it has written its own shards' snapshots, or given up on them.
    pub(super) written: Time,
    /// When it entered its generation.
    pub(super) entered: Instant,
    /// Of the last target that it has turned to.
    pub(super) spread: Spread,
    /// Told whenever it has written one of its own shards' snapshots, or given up on them.
    pub(super) has_written: Arc<Notify>,
    /// When its disk last had no room for views.
    crowded_at: Option<Instant>,
    /// Its own shards whose chains some replica can't join, since it has a later base by another owner.
    pub(super) needing_bases: HashRanges,
    /// The replicas that have fetched all their owners' snapshots and the ticks that they had missed, in this generation.
    pub(super) level_with_owner: HashRanges,
    /// Of the checkpoint that is being taken.
    pub(super) unsent: UnsentSections,
    pub(super) schemas: Arc<SpineSchemas>,
    pub(super) refusal: Refusal,
    pub(super) churn: Churn,
    /// When that last held writes back.
    pub(super) outrun_at: Option<Instant>,
    /// What bases of each worker's shards would have taken when it last wrote snapshots.
    pub(super) saved_live_bytes: BTreeMap<usize, u64>,
}

impl Default for Keeping {
    fn default() -> Self {
        Self {
            generation: Generation(0),
            vote: CheckpointVote::default(),
            written: Time::MIN,
            entered: Instant::now(),
            spread: Spread::new(Moment { at: Instant::now(), logged_bytes: 0 }),
            has_written: Arc::default(),
            crowded_at: None,
            needing_bases: HashRanges::empty(),
            level_with_owner: HashRanges::empty(),
            unsent: UnsentSections::default(),
            schemas: Arc::default(),
            refusal: Refusal::default(),
            churn: Churn::default(),
            outrun_at: None,
            saved_live_bytes: BTreeMap::new(),
        }
    }
}

impl Keeping {
    /// Shards may have changed owners, so a checkpoint that is under way is gone through again. What is done or begun is kept.
    pub fn enter(&mut self, generation: Generation, checkpoints: Checkpoints) {
        self.generation = generation;
        self.vote = CheckpointVote { done: Some(checkpoints.saved), wanted_after: None, ..self.vote };
        self.written = checkpoints.saved;
        self.entered = Instant::now();
        self.level_with_owner = HashRanges::empty();
        if !checkpoints.is_under_way() {
            self.unsent = UnsentSections::default();
        }
    }

    /// Notes what was done in `generation`, unless that is over. Its tasks may run for a moment longer, and if one then voted, the
    /// shards that this node has gained would never be written, and their replicas would wait for them for ever.
    fn note_progress(&mut self, generation: Generation, note: impl FnOnce(&mut Self)) {
        if self.generation == generation {
            note(self);
        }
    }

    /// Has the next checkpoints leave the views out.
    pub(super) fn note_crowding(&mut self) {
        self.crowded_at = Some(Instant::now());
        self.vote.is_crowded = true;
    }

    /// Says whether the disk still counts as crowded.
    fn review_crowding(&mut self, usage: store::Usage) -> bool {
        if !usage.fits_views(0) {
            self.note_crowding();
        }
        self.vote.is_crowded = self.crowded_at.is_some_and(|at| at.elapsed() < CROWDED_PERIOD);
        self.vote.is_crowded
    }
}

/// Runs until it is dropped, at the end of `generation`.
pub async fn keep(core: Arc<Replication>, generation: Generation) {
    tokio::join!(
        take_checkpoints(&core, generation),
        keep_reviewing(&core, generation),
        compact_log(&core, generation),
        scrub(&core)
    );
}

/// Ticks have begun only if every shard has been loaded. Until then, what looks spare may be the only copy.
pub(super) fn has_committed(progress: &Progress) -> bool {
    progress.local_topology.as_ref().is_some_and(|it| progress.committed > it.topology.start)
}

/// Waits until `generation` has committed a tick and `holds` is true. Never returns if the generation is over.
async fn committing(
    core: &Replication,
    generation: Generation,
    holds: impl Fn(&Progress) -> bool,
) -> (LocalTopology, Progress) {
    let is_current =
        |progress: &Progress| progress.local_topology.as_ref().is_some_and(|it| it.topology.generation == generation);
    let progress = core.until(|progress| is_current(progress) && has_committed(progress) && holds(progress)).await;
    (progress.local_topology.clone().expect("it was waited for"), progress)
}

/// Whether `node` has a replica of `shard`, and is not its owner.
pub(super) fn is_mirrored(shard: &Shard, node: NodeId) -> bool {
    shard.replica_on(node).is_some() && shard.owner.node != node
}

pub(super) fn mirrored(LocalTopology { topology, me, .. }: &LocalTopology) -> Vec<Shard> {
    topology.shards.iter().filter(|shard| is_mirrored(shard, *me)).cloned().collect()
}

/// Each owner writes its shards in order of key hash, and all owners at once. A replica that fetches them in the same order
/// never waits for one while another is ready, and finds them still in memory.
fn in_order_of_writing(local_topology: &LocalTopology, mut shards: Vec<Shard>) -> Vec<Shard> {
    shards.sort_by_cached_key(|shard| {
        let earlier = local_topology.topology.shards.iter().take_while(|other| other.range != shard.range);
        earlier.filter(|other| other.owner == shard.owner).count()
    });
    shards
}

async fn take_checkpoints(core: &Arc<Replication>, generation: Generation) {
    loop {
        let done = core.keeping.lock().vote.done;
        let is_new = |it: &Progress| Some(it.checkpoints.target) > done && it.checkpoints.target <= it.committed;
        let (local_topology, Progress { checkpoints, .. }) = committing(core, generation, is_new).await;
        let began = Instant::now();
        let snapshot_bytes = core.disk_usage().snapshot_bytes;
        core.keeping.lock().spread.turn_to(checkpoints, spread::now(core), snapshot_bytes);
        promote(core, checkpoints.saved).await;
        // A reader that began just before the target has its hold in the next tick's votes. That tick also brings the tails.
        core.control.nudge();
        committing(core, generation, |it| it.committed > checkpoints.target).await;
        let schemas = core.workers.ask(0, |worker_state| worker_state.worker.spine_schemas()).await;
        core.keeping.lock().schemas = Arc::new(schemas);
        let write = async {
            checkpoint::save_owned(core, &local_topology, checkpoints).await;
            core.keeping.lock().note_progress(generation, |it| it.written = checkpoints.target);
            core.keeping.lock().has_written.notify_waiters();
        };
        let mirrored = in_order_of_writing(&local_topology, mirrored(&local_topology));
        let copy = |shard: Shard| {
            let range = shard.range;
            core.lasting.run(
                generation,
                range,
                copy_for_checkpoint(core.clone(), local_topology.clone(), shard, checkpoints),
            )
        };
        let copies = stream::iter(Vec::from_iter(mirrored.into_iter().map(copy)));
        tokio::join!(write, copies.buffer_unordered(SHARDS_AT_ONCE_A_WORKER * core.workers.count()).count());
        tracing::debug!(time = %checkpoints.target, took = ?began.elapsed(), "done with a checkpoint");
        core.keeping.lock().note_progress(generation, |it| it.vote.done = Some(checkpoints.target));
        core.control.nudge();

        let (local_topology, progress) =
            committing(core, generation, |it| it.checkpoints.saved >= checkpoints.target).await;
        core.keeping.lock().unsent = UnsentSections::default();
        let replaced = super::replace(core, progress.checkpoints.saved).await;
        // Shards can move after this very checkpoint, if the coordinator hears at once which replicas it has made whole.
        _ = report_replicas(core, &local_topology, progress.committed, progress.checkpoints.saved);
        blocking(move || drop(replaced)).await;
        if progress.pressure.deletes == Headroom::AFTER_CHECKPOINT {
            core.control.nudge();
        }
    }
}

async fn copy_for_checkpoint(
    core: Arc<Replication>,
    local_topology: LocalTopology,
    shard: Shard,
    checkpoints: Checkpoints,
) {
    let (core, local_topology, shard) = (&*core, &local_topology, &shard);
    let Checkpoints { saved, target, .. } = checkpoints;
    fetch(core, local_topology, shard, Wanted::Pending(target)).await;
    let is_lacking = || {
        let committed = core.progress.borrow().committed;
        wholeness(core, local_topology, committed, saved).is_ok_and(|is_whole| !is_whole(shard))
    };
    if core.store.pending(shard.range, target).is_none()
        && core.keeping.lock().generation == local_topology.topology.generation
        && is_lacking()
        && let Err(error) = unstored::fetch(core, &local_topology.topology, shard, target).await
    {
        tracing::warn!(range = %shard.range, error = format!("{error:#}"), "a shard was not copied from memory");
        core.keeping.lock().refusal.note(Instant::now(), shard.range, &error);
    }
}

/// Fetches from the owner, and notes any failure. Says whether it succeeded.
pub(super) async fn fetch(core: &Replication, local_topology: &LocalTopology, shard: &Shard, wanted: Wanted) -> bool {
    let attempt = || mirror::fetch(core, &local_topology.topology, shard.owner.node, shard, wanted);
    let mut outcome = attempt().await;
    for _ in 1..COPY_ATTEMPTS {
        if outcome.as_ref().is_err_and(|error| error.is::<exchange::Error>()) {
            tokio::time::sleep(COPY_RETRY).await;
            outcome = attempt().await;
        }
    }
    if let Err(error) = &outcome {
        tracing::warn!(range = %shard.range, error = format!("{error:#}"), "a snapshot was not copied");
        core.keeping.lock().refusal.note(Instant::now(), shard.range, error);
    }
    outcome.is_ok()
}

async fn keep_reviewing(core: &Replication, generation: Generation) {
    loop {
        if let Err(error) = review(core, generation).await {
            tracing::warn!(%error, "the disk can't be weighed");
        }
        host::next_beat(PERIOD).await;
    }
}

/// Frees what is no longer needed, tells the coordinator which replicas are whole, and asks for a checkpoint if one is due.
async fn review(core: &Replication, generation: Generation) -> store::Result<()> {
    let (local_topology, Progress { committed, checkpoints, .. }) = committing(core, generation, |_| true).await;
    let store = core.store.clone();
    let kept = HashRanges::from_iter(local_topology.topology.kept_by(local_topology.me).map(|shard| shard.range));
    blocking(move || store.forget(generation, &kept.complement())).await;
    promote(core, checkpoints.saved).await;
    let lacking = report_replicas(core, &local_topology, committed, checkpoints.saved)?;
    core.control.set_refuses_replicas(core.keeping.lock().refusal.review(Instant::now(), &lacking));

    let usage = core.store.usage()?;
    let is_crowded = core.keeping.lock().review_crowding(usage);
    let Moment { at: since, logged_bytes: logged_before } = core.keeping.lock().spread.began;
    if checkpoints.is_under_way() || since.elapsed() < PERIOD {
        return Ok(());
    }
    // A replica that has every snapshot and is not whole has missed ticks, which only the next checkpoint makes up for.
    let is_saved = |range| end_of(&core.store.chain(range)) == checkpoints.saved;
    let is_due = lacking.into_iter().any(is_saved)
        || schedule::log_is_due(core.store.logged_bytes() - logged_before, usage)
        || (is_crowded && !checkpoints.is_tables_only)
        || checkpoint::is_due(core, &local_topology, checkpoints, since.elapsed()).await;
    if is_due {
        core.keeping.lock().vote.wanted_after = Some(checkpoints.saved);
        core.control.nudge();
    }
    Ok(())
}

/// On a disk that is nearly full, some shards' snapshots may not fit. Their ticks must then not keep those of the others.
async fn compact_log(core: &Replication, generation: Generation) {
    loop {
        host::next_beat(PERIOD).await;
        if !core.disk.lock().is_short() {
            continue;
        }
        let (_, Progress { checkpoints, .. }) = committing(core, generation, |_| true).await;
        // Segments that the snapshots replace altogether need no rewriting.
        promote(core, checkpoints.saved).await;
        let store = core.store.clone();
        if let Err(error) = blocking(move || store.compact_log(generation, checkpoints.saved)).await {
            tracing::warn!(%error, "a log segment stays as large as it was");
        }
    }
}

/// Reads all that the disk holds, over and over. What is damaged leaves the holdings, and is then filled again.
async fn scrub(core: &Arc<Replication>) {
    let mut pass_began = Instant::now();
    loop {
        host::next_beat(PERIOD).await;
        let store = core.store.clone();
        match blocking(move || store.scrub(SCRUB_STEP_BYTES)).await {
            Ok(false) => {
                tokio::time::sleep(SCRUB_PAUSE).await;
                continue;
            }
            Ok(true) => {}
            Err(error) => tracing::warn!(%error, "the scrub can't go on, and will try again"),
        }
        let owner = core.clone();
        if let Err(error) = blocking(move || owner.folder.scrub()).await {
            tracing::warn!(%error, "the folder's identity can't be checked or mended");
        }
        tokio::time::sleep_until((pass_began + SCRUB_SPACING).into()).await;
        pass_began = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_of_the_last_generation_can_not_vote_in_the_next() {
        let checkpoints = Checkpoints { saved: Time(5), target: Time(9), is_tables_only: false };
        let mut keeping = Keeping::default();
        keeping.enter(Generation(2), checkpoints);
        for (generation, done) in [(1, checkpoints.saved), (2, checkpoints.target)] {
            keeping.note_progress(Generation(generation), |it| it.vote.done = Some(checkpoints.target));
            assert_eq!(keeping.vote.done, Some(done));
        }
    }
}
