//! The state of replication: the disk, and how far checkpoints have come.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use control::{CheckpointVote, Control, Space};
use dataflow::SpineId;
use exchange::Network;
use parking_lot::Mutex;
use repr::HashRanges;
use store::{Folder, Store, TickRecord, Usage};
use tokio::sync::watch;
use trace::Batch;

use super::checkpoint::Held;
use super::churn::Backlog;
use super::handover::Handover;
use super::keeper::Keeping;
use super::lasting::LastingTasks;
use super::preload::{Preloaded, preload};
use super::tails::Tails;
use super::throttle::Throttle;
use super::undo::UndoSizes;
use crate::core::{Core, LocalTopology, Progress, blocking};
use crate::memory::{Mark, Memory};
use crate::workers::Workers;

const DISK_WATCH_PERIOD: Duration = Duration::from_millis(250);
const QUOTA_WATCH_PERIOD: Duration = Duration::from_secs(1);
const READ_RETRY: Duration = Duration::from_secs(1);
/// A tick that nothing hinders is logged within this long of the last, at any load.
const TICK_DUE: Duration = Duration::from_millis(200);
/// Writing and copying files gives way to ticks for at most this long, and then goes on for as long.
const MAX_GIVING_WAY: Duration = Duration::from_millis(500);

/// How long a step may give way to ticks if it is due at `uptime`. Repairs, moves and drains all wait for files, so
/// those get half of the time however slow ticks are.
fn time_to_give_way(uptime: Duration) -> Duration {
    let into_period_ms = uptime.as_millis() % (2 * MAX_GIVING_WAY).as_millis();
    MAX_GIVING_WAY.saturating_sub(Duration::from_millis(into_period_ms as u64))
}

/// This node's replicas. Nothing else touches its store.
pub struct Replication {
    pub(super) control: Control,
    pub(super) progress: watch::Receiver<Progress>,
    pub(super) network: Network,
    pub(super) workers: Arc<Workers>,
    pub(super) memory: Arc<Memory>,
    pub(super) store: Store,
    pub(super) keeping: Mutex<Keeping>,
    pub(super) lasting: LastingTasks,
    /// As of the last commit.
    pub(super) held: Mutex<Held>,
    pub(super) tails: Tails,
    pub(super) handover: Handover,
    /// How much of the snapshots that it has copied was worked out here, and not sent.
    pub derived_bytes: AtomicU64,
    pub(super) preloaded: Preloaded,
    throttle: Throttle,
    /// Weighed after each tick's record, and a few times a second besides.
    pub(super) disk: Mutex<Usage>,
    pub(super) folder: Folder,
    last_room_bytes: Mutex<Option<u64>>,
    undo_sizes: Mutex<UndoSizes>,
    last_sync_micros: AtomicU64,
    /// When the last tick was logged.
    last_logged: watch::Sender<Instant>,
    started: Instant,
}

impl Replication {
    /// Begins to watch the disk, and to supply other nodes from it.
    pub fn start(
        core: &Core,
        network: Network,
        workers: Arc<Workers>,
        memory: Arc<Memory>,
        folder: Folder,
        store: Store,
    ) -> Arc<Self> {
        let replication = Arc::new(Self {
            control: core.control.clone(),
            progress: core.progress.subscribe(),
            keeping: Mutex::default(),
            lasting: LastingTasks::default(),
            held: Mutex::default(),
            tails: Tails::default(),
            handover: Handover::default(),
            derived_bytes: AtomicU64::new(0),
            preloaded: Preloaded::default(),
            throttle: Throttle::new(Instant::now(), workers.count()),
            disk: Mutex::default(),
            last_room_bytes: Mutex::default(),
            undo_sizes: Mutex::default(),
            last_sync_micros: AtomicU64::new(0),
            last_logged: watch::Sender::new(Instant::now()),
            started: Instant::now(),
            network,
            workers,
            memory,
            folder,
            store,
        });
        tokio::spawn(replication.clone().watch_disk());
        tokio::spawn(replication.clone().watch_quota());
        tokio::spawn(replication.clone().retry_failed_reads());
        tokio::spawn(super::fill::fill_replicas(replication.clone()));
        tokio::spawn(preload(replication.clone()));
        super::serve(&replication);
        replication
    }

    /// Durably binds the folder to `cluster`. Fails if it belongs to another.
    pub fn set_cluster(&self, cluster: u128) -> store::Result<()> {
        self.folder.set_cluster(cluster)
    }

    /// Starts a generation's part in checkpoints.
    pub fn enter(&self, local_topology: &LocalTopology) {
        let LocalTopology { topology, me, .. } = local_topology;
        let owned = Vec::from_iter(topology.shards.iter().filter(|it| it.owner.node == *me).map(|shard| shard.range));
        let saved_bytes = |gained: &HashRanges| {
            let base_bytes = |&range| self.store.chain(range).first().map(|base| base.size_bytes_of(range));
            owned.iter().filter(|range| gained.covers(**range)).filter_map(base_bytes).sum()
        };
        self.lasting.enter(local_topology);
        self.undo_sizes.lock().set_owned(owned.iter().copied().collect());
        let keeping = &mut *self.keeping.lock();
        keeping.enter(topology.generation, topology.checkpoints);
        keeping.churn.enter(owned.iter().copied().collect(), topology.start, saved_bytes);
    }

    pub fn checkpoint_vote(&self) -> CheckpointVote {
        self.keeping.lock().vote
    }

    pub fn note_held(&self, held: Held) {
        *self.held.lock() = held;
    }

    /// Counts what a tick retracts from this node's own shards, and has its vote ask for a checkpoint if that is due.
    pub fn note_tick(&self, time: repr::Time, tables: &[(SpineId, Batch)]) {
        for (spine, batch) in tables {
            let bytes = batch.chunks().iter().map(|chunk| chunk.summary().retracted_bytes()).sum();
            self.keeping.lock().churn.note_tick(time, spine.table(), bytes);
        }
        let backlog = self.backlog();
        if backlog == Backlog::HoldsWritesBack {
            self.keeping.lock().outrun_at = Some(Instant::now());
        }
        if backlog >= Backlog::CallsForCheckpoint {
            let saved = self.progress.borrow().checkpoints.saved;
            self.keeping.lock().vote.wanted_after = Some(saved);
        }
    }

    /// The tables whose retractions should wait on every node, if those in this node's shards are far ahead of the checkpoints.
    pub fn outrun_tables(&self) -> Option<control::TableFilter> {
        let is_outrun = self.backlog() == Backlog::HoldsWritesBack;
        is_outrun.then(|| self.keeping.lock().churn.churned_tables().into_iter().collect())
    }

    /// The size at which a tick is too full for writes that may retract. Three are sealed before the first can hold any back.
    pub fn max_retracting_tick_bytes(&self, copies: u32) -> u64 {
        let snapshot_bytes = self.disk_usage().snapshot_bytes;
        self.keeping.lock().churn.typical_max_dead_bytes(copies, snapshot_bytes) / 3
    }

    /// A disk that is nearly full has rules of its own, which go by the room that is left.
    fn backlog(&self) -> Backlog {
        let (copies, saved) = {
            let progress = self.progress.borrow();
            (progress.local_topology.as_ref().map_or(1, |it| it.topology.copies), progress.checkpoints.saved)
        };
        let is_short = self.disk_usage().is_short();
        let churn = &mut self.keeping.lock().churn;
        churn.note_saved(saved);
        if is_short { Backlog::Small } else { churn.backlog(copies) }
    }

    /// Writes and syncs a tick. It also weighs the disk, for the tick's vote.
    pub async fn append(self: Arc<Self>, records: Vec<TickRecord>) -> store::Result<()> {
        let catalog = self.progress.borrow().catalog.clone();
        for record in &records {
            self.undo_sizes.lock().note_tick(&record.parts, |table| catalog.claimed_since(table));
            self.keep_recent(record);
        }
        let started = Instant::now();
        let replication = self.clone();
        let bytes = records.iter().map(TickRecord::chunk_bytes).sum();
        blocking(move || {
            replication
                .control
                .time_sync(bytes, || replication.store.append_all(&records))
                .and(replication.weigh_disk())
        })
        .await?;
        self.last_sync_micros.store(started.elapsed().as_micros() as u64, Relaxed);
        self.last_logged.send_replace(Instant::now());
        Ok(())
    }

    /// Waits while a tick is overdue. It comes before each step of writing or copying a snapshot, since those could take all
    /// of a machine's cores and network for seconds, and every tick waits for every machine.
    pub(super) async fn give_way_to_ticks(&self) {
        let mut logged = self.last_logged.subscribe();
        let limit = time_to_give_way(self.started.elapsed());
        if logged.borrow_and_update().elapsed() > TICK_DUE && !limit.is_zero() {
            tokio::select! {
                biased;
                // Until a generation's ticks begin, it is they that wait for the files.
                _ = self.until(|progress| !progress.ticking) => {}
                _ = tokio::time::timeout(limit, logged.changed()) => {}
            }
        }
    }

    /// Waits after `bytes` of work that no tick needs.
    pub(super) async fn throttle(&self, bytes: usize) {
        tokio::time::sleep(self.throttle.charge(Instant::now(), bytes, self.control.idle_percent())).await;
    }

    /// How long the last tick's record took to write and sync.
    pub fn last_sync(&self) -> Duration {
        Duration::from_micros(self.last_sync_micros.load(Relaxed))
    }

    pub fn disk_usage(&self) -> Usage {
        *self.disk.lock()
    }

    /// What it would take of this disk to roll back all staged writes.
    pub fn undo_bytes(&self) -> u64 {
        self.undo_sizes.lock().total_bytes(self.workers.spill.room_bytes())
    }

    /// What the ballast has left for deletes, from when they have no other room until the disk has room to spare again.
    pub fn last_room_bytes(&self) -> Option<u64> {
        *self.last_room_bytes.lock()
    }

    /// Waits, without a bound, until `holds` is true.
    pub(super) async fn until(&self, holds: impl FnMut(&Progress) -> bool) -> Progress {
        if let Ok(progress) = self.progress.clone().wait_for(holds).await {
            return progress.clone();
        }
        // The node is being dropped, and this task with it.
        std::future::pending().await
    }

    /// If the disk is full, this frees the ballast, so that a write that has failed finds room the next time.
    fn weigh_disk(&self) -> store::Result<()> {
        let usage = self.store.usage()?;
        let last_room_bytes = self.folder.tend_ballast(&self.store, usage);
        *self.last_room_bytes.lock() = last_room_bytes;
        *self.disk.lock() = usage;
        Ok(())
    }

    /// Runs for as long as the node. A disk that is too full for the consensus log gets no ticks to weigh it by.
    async fn watch_disk(self: Arc<Self>) {
        loop {
            self.control.set_held(self.store.key_hashes_with_bases());
            self.keep_room_for_takeover();
            let replication = self.clone();
            _ = blocking(move || replication.weigh_disk()).await;
            self.report_space();
            host::next_beat(DISK_WATCH_PERIOD).await;
        }
    }

    /// Runs for as long as the node.
    async fn watch_quota(self: Arc<Self>) {
        loop {
            host::next_beat(QUOTA_WATCH_PERIOD).await;
            let is_stalled = self.last_logged.borrow().elapsed() > QUOTA_WATCH_PERIOD;
            let store = self.store.clone();
            _ = blocking(move || store.review_quota(is_stalled)).await;
        }
    }

    /// Runs for as long as the node. While ticks go on, owners replace what can't be read. Otherwise it may be the last copy.
    async fn retry_failed_reads(self: Arc<Self>) {
        loop {
            host::next_beat(READ_RETRY).await;
            self.until(|progress| !progress.ticking).await;
            let store = self.store.clone();
            blocking(move || store.retry_failed_reads()).await;
        }
    }

    /// A full disk has no saved views, so an heir computes them, and puts in scratch files what its memory can't take. Neighbours
    /// are taken to own as much as this node, and to have as many heirs.
    fn keep_room_for_takeover(&self) {
        let Progress { local_topology: Some(LocalTopology { topology, me, .. }), catalog, .. } =
            self.progress.borrow().clone()
        else {
            return;
        };
        let owned = topology.shards.iter().filter(|shard| shard.owner.node == me);
        let heirs =
            BTreeSet::from_iter(owned.flat_map(|shard| &shard.copies).map(|copy| copy.node).filter(|node| *node != me));
        let has_views = catalog.plan().arrangements().any(|(_, arrangement)| !arrangement.inputs().is_empty());
        // Of two nodes, neither goes on alone.
        let may_take_over = has_views && topology.members.len() > 2;
        let spill = &self.workers.spill;
        let owned_bytes = spill.scratch.size_bytes() + spill.spillable_bytes();
        let share_bytes = owned_bytes.checked_div(heirs.len() as u64).filter(|_| may_take_over).unwrap_or(0);
        self.store.keep_room_for_takeover(share_bytes.saturating_sub(spill.room_bytes()));
    }

    /// Says how much more this node could take over.
    fn report_space(&self) {
        // What the allocator keeps is given back before writes have to wait, and rows go to disk.
        let freeable_bytes =
            heap::warm_bytes() as u64 + self.preloaded.size_bytes() + self.workers.spill.spillable_bytes();
        let used_bytes = self.memory.used_bytes().saturating_sub(freeable_bytes);
        let memory = Space { used_bytes, spare_bytes: self.memory.bytes_at(Mark::Inserts).saturating_sub(used_bytes) };
        let usage = self.disk_usage();
        let spare_bytes = usage.spare_for_inserts_bytes().saturating_sub(usage.reserve_bytes());
        let disk = Space { used_bytes: usage.log_bytes + usage.snapshot_bytes, spare_bytes };
        self.control.set_space(memory, disk, self.workers.spill.unspillable_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_written_at_half_speed_though_every_tick_is_overdue() {
        let step = Duration::from_millis(5);
        let mut uptime = Duration::ZERO;
        for _ in 0..1000 {
            uptime += time_to_give_way(uptime) + step;
        }
        assert!(uptime <= 2 * 1000 * step, "{uptime:?}");
    }
}
