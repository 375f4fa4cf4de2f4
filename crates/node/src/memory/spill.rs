//! Keeps the workers' arrangements within their share of memory, by moving chunks to scratch files and back.
//!
//! Each worker has at most one move under way, on another thread, and goes on meanwhile. It waits for the move only if it
//! makes chunks faster than the disk takes them. Scratch files never take the room that a full disk needs for deletes.
//! If they can't be written, memory fills, and the marks of [`Memory`] slow and then refuse writes.
//!
//! A chunk that can't be read back costs the node all that its workers have. It then takes its shards over again.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use control::{CostlyRows, TableFilter};
use dataflow::{MoveLimits, Residence, UpsertTable, Worker};
use parking_lot::RwLock;
use repr::ArrangementId;
use store::{Folder, Scratch, ScratchChunk, Store};
use tokio::sync::oneshot::{self, error::TryRecvError};
use trace::{Chunk, ChunkCache, ChunkSource, ListDisk, Movable, Moved, ProbeAids};

use super::io_pool::IoPool;
use super::{Mark, Memory, WAIT_STEP};

/// The arrangements keep the limit divided by this, whatever else fills the node. It is for their hottest runs.
const MIN_BUDGET_SHARE: u64 = 8;
/// The same for the cache, of what an empty node leaves.
const CACHE_SHARE: u64 = 12;
/// A flash disk needs about this many reads under way to reach its speed.
const READ_THREADS: usize = 16;
const MAX_MOVE_BYTES: u64 = 8 << 20;
/// The size of a move, divided by the least that is worth a file.
const MAX_TO_MIN_MOVE: u64 = 32;
/// Weighing visits every run, so it is frequent only where it may lead to a move.
const BUSY_WEIGHING_PERIOD: Duration = Duration::from_millis(5);
const CALM_WEIGHING_PERIOD: Duration = Duration::from_millis(500);
/// The votes name the tables that have wider rows than this.
pub const NARROW_ROW_BYTES: usize = 1 << 10;
const RETRY_PERIOD: Duration = Duration::from_secs(1);
const MAX_WAIT_FOR_LOAN: Duration = Duration::from_secs(3);

/// What a node's workers share.
pub struct Spill {
    pub cache: Arc<ChunkCache>,
    pub scratch: Arc<Scratch>,
    /// Set once a chunk in the workers' spines can't be read from its file. They must then be cleared.
    pub have_lost_chunks: AtomicBool,
    memory: Arc<Memory>,
    pub(super) store: Store,
    readers: Arc<IoPool>,
    movers: Arc<IoPool>,
    /// One for each worker.
    weights: Box<[Weight]>,
    /// Of all [`Loan`]s.
    lent_bytes: AtomicU64,
}

/// Memory that the arrangements leave to a statement, as far as they can, for as long as this lives.
pub struct Loan {
    spill: Arc<Spill>,
    bytes: u64,
}

impl Loan {
    /// Whether rows have yet to go to disk for it. That frees none that a reader has.
    pub fn is_outstanding(&self) -> bool {
        !self.spill.can_spare(self.bytes) && self.spill.is_over_budget()
    }

    /// Waits a little for those rows to go.
    pub async fn wait(&self, wake_workers: impl Fn()) {
        let began = Instant::now();
        while self.is_outstanding() && began.elapsed() < MAX_WAIT_FOR_LOAN {
            wake_workers();
            tokio::time::sleep(WAIT_STEP).await;
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.spill.lent_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[derive(Default)]
struct Weight {
    resident_bytes: AtomicU64,
    unspillable_bytes: AtomicU64,
    upsert_tables: RwLock<BTreeMap<ArrangementId, UpsertTable>>,
}

impl Spill {
    pub fn open(folder: &Folder, store: Store, memory: Arc<Memory>, workers: usize) -> Arc<Self> {
        let cache_bytes = simulated_budget_bytes().unwrap_or(memory.usable_bytes()) / CACHE_SHARE;
        let readers = IoPool::new("disk reader", READ_THREADS.max(2 * workers));
        let movers = IoPool::new("disk writer", workers + 1);
        let (for_cache, for_scratch) = (readers.clone(), movers.clone());
        Arc::new(Self {
            cache: Arc::new(ChunkCache::new(cache_bytes, move |jobs| for_cache.spawn(jobs))),
            scratch: Scratch::open(folder, move |job| for_scratch.spawn([job])),
            have_lost_chunks: AtomicBool::new(false),
            memory,
            store,
            readers,
            movers,
            weights: (0..workers).map(|_| Weight::default()).collect(),
            lent_bytes: AtomicU64::new(0),
        })
    }

    /// When the read of a cold chunk began that has been under way for longest.
    pub fn oldest_read(&self) -> Option<Instant> {
        self.readers.oldest_job()
    }

    /// The memory that the arrangements would take if all were on disk that can be, a moment ago.
    pub fn unspillable_bytes(&self) -> u64 {
        self.weights.iter().map(|weight| weight.unspillable_bytes.load(Relaxed)).sum()
    }

    pub fn spillable_bytes(&self) -> u64 {
        self.resident_bytes().saturating_sub(self.unspillable_bytes())
    }

    /// Each worker's part of an upsert table, a moment ago.
    pub fn upsert_table(&self, id: ArrangementId) -> impl Iterator<Item = UpsertTable> {
        self.weights.iter().filter_map(move |weight| weight.upsert_tables.read().get(&id).copied())
    }

    /// What this node's workers have, a moment ago.
    pub fn costly_rows(&self) -> CostlyRows {
        let mut all = CostlyRows::default();
        for weight in &self.weights {
            for (&id, table) in weight.upsert_tables.read().iter() {
                all.merge(CostlyRows {
                    cold_tables: TableFilter::from_iter((table.cold_bytes > 0).then_some(id)),
                    wide_tables: TableFilter::from_iter((table.widest_row_bytes > NARROW_ROW_BYTES).then_some(id)),
                    widest_row_bytes: table.widest_row_bytes as u64,
                });
            }
        }
        all
    }

    fn resident_bytes(&self) -> u64 {
        self.weights.iter().map(|weight| weight.resident_bytes.load(Relaxed)).sum()
    }

    /// What the arrangements may have in memory: all that the rest of the node leaves below the mark.
    fn budget_bytes(&self) -> u64 {
        let other_bytes = self.memory.used_bytes().saturating_sub(heap::warm_bytes() as u64 + self.resident_bytes());
        let left_bytes = self.memory.bytes_at(Mark::Spill).saturating_sub(other_bytes + self.lent_bytes.load(Relaxed));
        simulated_budget_bytes().unwrap_or(left_bytes.max(self.min_budget_bytes()))
    }

    /// Whether rows are due to go to disk. Only a worker that is awake sends them.
    pub fn is_over_budget(&self) -> bool {
        self.spillable_bytes() > self.budget_bytes()
    }

    fn can_spare(&self, bytes: u64) -> bool {
        self.memory.spare_bytes(Mark::GreedyStatements) as u64 >= bytes
    }

    /// Has rows go to disk, unless statements could have `bytes` more, both now and when rows have filled their budget.
    pub fn lend(self: &Arc<Self>, bytes: u64) -> Option<Loan> {
        let never_for_rows_bytes = self.memory.bytes_at(Mark::GreedyStatements) - self.memory.bytes_at(Mark::Spill);
        (bytes > never_for_rows_bytes || !self.can_spare(bytes)).then(|| {
            self.lent_bytes.fetch_add(bytes, Relaxed);
            Loan { spill: self.clone(), bytes }
        })
    }

    fn min_budget_bytes(&self) -> u64 {
        simulated_budget_bytes().unwrap_or(self.memory.limit_bytes() / MIN_BUDGET_SHARE)
    }

    /// How much of snapshots could be taken over, and kept in memory. As much again is left for their logs and first merges.
    pub fn room_bytes(&self) -> u64 {
        self.budget_bytes().saturating_sub(self.resident_bytes()) / 2
    }

    /// Whether chunks that are in no spine yet should go to disk at once.
    pub fn is_short(&self) -> bool {
        self.memory.is_past(Mark::Spill)
    }

    /// Puts cold chunks in the place of some that are in no spine yet. It blocks.
    pub fn make_cold<'a>(self: &Arc<Self>, chunks: impl Iterator<Item = &'a mut Chunk>) -> anyhow::Result<()> {
        let small = Vec::from_iter(chunks.filter(|chunk| chunk.is_spillable()));
        let sources = self.write(&Vec::from_iter(small.iter().map(|chunk| chunk.as_bytes())))?;
        small.into_iter().zip(sources).for_each(|(chunk, source)| *chunk = chunk.spilled(source, &self.cache));
        Ok(())
    }

    /// Where readers put the order of keys, if it is not to stay in memory.
    pub fn for_lists(self: &Arc<Self>) -> impl ListDisk + use<> {
        ForLists(self.clone())
    }

    fn write(self: &Arc<Self>, chunks: &[Bytes]) -> anyhow::Result<Vec<Box<dyn ChunkSource>>> {
        let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        ensure!(self.store.usage()?.fits_scratch(bytes), "the disk is nearly full");
        let source = |chunk| Box::new(Spilled { chunk, spill: self.clone() }) as Box<dyn ChunkSource>;
        Ok(self.scratch.write(chunks)?.into_iter().map(source).collect())
    }

    /// Aids can't be evicted, so they are given only while the summaries and filters so far take little.
    fn probe_aids(&self) -> ProbeAids {
        match self.unspillable_bytes() / (self.memory.limit_bytes() / MIN_BUDGET_SHARE).max(1) {
            0 => ProbeAids::ForAbsentKeys,
            1 => ProbeAids::ForPresentKeys,
            _ => ProbeAids::None,
        }
    }

    fn limits(&self) -> MoveLimits {
        let workers = self.weights.len() as u64;
        let max_bytes = MAX_MOVE_BYTES.min(self.min_budget_bytes() / workers / 8);
        MoveLimits {
            min_bytes: (max_bytes / MAX_TO_MIN_MOVE) as usize,
            max_bytes: max_bytes as usize,
            allowance_bytes: (self.memory.limit_bytes() / workers) as usize,
        }
    }
}

fn simulated_budget_bytes() -> Option<u64> {
    host::simulator()?.spill_budget_bytes()
}

struct ForLists(Arc<Spill>);

impl ListDisk for ForLists {
    fn is_short_of_memory(&self) -> bool {
        self.0.is_short()
    }

    fn write(&self, pages: &[Bytes]) -> Option<Vec<Box<dyn ChunkSource>>> {
        self.0.write(pages).ok()
    }
}

struct Spilled {
    chunk: ScratchChunk,
    spill: Arc<Spill>,
}

impl ChunkSource for Spilled {
    fn read(&self) -> Option<Bytes> {
        self.chunk.read()
    }

    fn read_part(&self, range: std::ops::Range<usize>) -> Option<Bytes> {
        self.chunk.read_part(range)
    }

    fn report_unreadable(&self) {
        self.spill.have_lost_chunks.store(true, Relaxed);
    }
}

/// What to do next with one worker's chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Need {
    /// The node is far over its budget, so the worker must not make chunks faster than the disk takes them.
    SpillAndWait,
    Spill,
    /// There is so much room that what is loaded will stay.
    Load,
    Nothing,
}

impl Need {
    /// A worker may have what the others leave, and never less than its share.
    fn of(own_bytes: u64, all_bytes: u64, budget_bytes: u64, workers: u64) -> Self {
        if all_bytes < budget_bytes / 2 {
            Self::Load
        } else if all_bytes <= budget_bytes || own_bytes <= budget_bytes / workers {
            Self::Nothing
        } else if all_bytes <= budget_bytes + budget_bytes / 8 {
            Self::Spill
        } else {
            Self::SpillAndWait
        }
    }
}

/// One worker's moves.
pub struct Mover {
    spill: Arc<Spill>,
    worker_index: usize,
    wake_worker: Arc<dyn Fn() + Send + Sync>,
    under_way: Option<oneshot::Receiver<anyhow::Result<Moved>>>,
    residence: Residence,
    resident_bytes_before_move: usize,
    weighed: Instant,
    /// When a move last failed, unless one has succeeded since.
    failed: Option<Instant>,
    /// Whether the worker is over its budget, and can't spill.
    pub is_stuck: bool,
    /// How long the worker has waited for moves.
    pub waited: Duration,
}

impl Mover {
    pub fn new(spill: Arc<Spill>, worker_index: usize, wake_worker: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            spill,
            worker_index,
            wake_worker: Arc::new(wake_worker),
            under_way: None,
            residence: Residence::default(),
            resident_bytes_before_move: 0,
            weighed: Instant::now(),
            failed: None,
            is_stuck: false,
            waited: Duration::ZERO,
        }
    }

    pub fn memory(&self) -> Arc<Memory> {
        self.spill.memory.clone()
    }

    /// Lets the worker's passes write to scratch files. What can't be written stays in memory, and counts against its view.
    pub fn lend_disk(&self, worker: &mut Worker) {
        let spill = self.spill.clone();
        worker.spill_passes(Arc::new(move |chunks| _ = heap::unlimited(|| spill.make_cold(chunks.iter_mut()))));
    }

    /// To be called before each of the worker's steps.
    pub async fn tend(&mut self, worker: &mut Worker) {
        let has_moved = self.finish_move(worker).await;
        let is_busy =
            self.spill.memory.used_bytes() >= 3 * self.spill.min_budget_bytes() || self.residence.cold_bytes > 0;
        let period = if is_busy { BUSY_WEIGHING_PERIOD } else { CALM_WEIGHING_PERIOD };
        if has_moved || self.weighed.elapsed() >= period {
            self.weigh(worker);
            if self.under_way.is_none() {
                self.begin_move(worker);
            }
        }
    }

    fn weigh(&mut self, worker: &Worker) {
        self.residence = worker.residence();
        self.weighed = Instant::now();
        let Residence { resident_bytes, spillable_bytes, .. } = self.residence;
        let weight = &self.spill.weights[self.worker_index];
        weight.resident_bytes.store(resident_bytes as u64, Relaxed);
        weight.unspillable_bytes.store((resident_bytes - spillable_bytes) as u64, Relaxed);
        *weight.upsert_tables.write() = worker.upsert_tables().collect();
    }

    fn need(&self) -> Need {
        let workers = self.spill.weights.len() as u64;
        Need::of(self.residence.resident_bytes as u64, self.spill.resident_bytes(), self.spill.budget_bytes(), workers)
    }

    fn outruns_the_disk(&self) -> bool {
        let made_bytes = self.residence.resident_bytes.saturating_sub(self.resident_bytes_before_move);
        2 * made_bytes > self.spill.limits().max_bytes && self.need() == Need::SpillAndWait
    }

    /// Says whether a move has ended well.
    async fn finish_move(&mut self, worker: &mut Worker) -> bool {
        let Some(mut under_way) = self.under_way.take() else { return false };
        let outcome = match under_way.try_recv() {
            Err(TryRecvError::Empty) if self.outruns_the_disk() => {
                let began = Instant::now();
                let outcome = under_way.await.ok();
                self.waited += began.elapsed();
                outcome
            }
            Err(TryRecvError::Empty) => {
                self.under_way = Some(under_way);
                return false;
            }
            outcome => outcome.ok(),
        };
        match outcome.unwrap_or_else(|| Err(anyhow::anyhow!("they can't be read"))) {
            Ok(moved) => {
                worker.apply_move(&moved);
                self.failed = None;
            }
            Err(error) => {
                if self.failed.replace(Instant::now()).is_none() {
                    tracing::warn!(error = format!("{error:#}"), "rows can't be moved between memory and disk");
                }
            }
        }
        self.failed.is_none()
    }

    fn begin_move(&mut self, worker: &Worker) {
        let need = self.need();
        let must_spill = matches!(need, Need::Spill | Need::SpillAndWait);
        let movable = match need {
            Need::Spill | Need::SpillAndWait => Some(Movable::Resident),
            // A takeover needs the disk more.
            _ if self.residence.cold_bytes == 0 || worker.is_taking_over() => None,
            Need::Load => Some(Movable::Cold),
            Need::Nothing => Some(Movable::Borrowed),
        };
        let may_try = self.failed.is_none_or(|failed| failed.elapsed() >= RETRY_PERIOD);
        let planned = movable.filter(|_| may_try).and_then(|movable| worker.plan_move(movable, self.spill.limits()));
        self.is_stuck = must_spill && (planned.is_none() || self.failed.is_some());
        let Some(planned) = planned else { return };

        let (reply, under_way) = oneshot::channel();
        self.under_way = Some(under_way);
        self.resident_bytes_before_move = self.residence.resident_bytes;
        let spill = self.spill.clone();
        let carry_out = move || match need {
            Need::Load => Ok(planned.to_memory()),
            _ => planned.to_disk(&spill.cache, spill.probe_aids(), |chunks| spill.write(chunks)),
        };
        let wake_worker = self.wake_worker.clone();
        self.spill.movers.spawn([Box::new(move || {
            // A chunk that is unreadable has been reported by its source.
            match catch_unwind(AssertUnwindSafe(carry_out)) {
                Ok(outcome) => _ = reply.send(outcome),
                Err(_) => drop(reply),
            }
            wake_worker();
        }) as trace::Job]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_spills_only_what_it_has_beyond_its_share_of_a_node_that_is_over_its_budget() {
        let need = |own_bytes, all_bytes| Need::of(own_bytes, all_bytes, 800, 4);
        assert_eq!([need(700, 800), need(200, 2000), need(0, 399)], [Need::Nothing, Need::Nothing, Need::Load]);
        assert_eq!([need(201, 801), need(201, 901)], [Need::Spill, Need::SpillAndWait]);
    }
}
