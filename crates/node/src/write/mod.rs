//! The way in: producers' batches and statements' changes, from their arrival to their acknowledgement.

mod admission;
mod backpressure;
mod bookings;
mod broadcasts;
mod budget;
mod cadence;
mod claim;
mod content;
mod emptied;
mod escalation;
mod gathering;
mod idle;
mod late;
mod lock;
mod lock_set;
mod locks;
mod long_upserts;
mod position;
mod presort;
mod producer;
mod queued;
mod replaced;
mod retractions;
mod room;
pub(crate) mod saved;
mod staged;
mod statement;
mod undo_room;

use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, RecordBatch};
use control::Urgency;
use dataflow::WriteId;
use parking_lot::Mutex;
use repr::Time;
use sql::{Catalog, Relation, Result};
use tokio::sync::{Semaphore, oneshot};

use admission::Admission;
pub(crate) use admission::{Quota, Sealed};
use broadcasts::{Asked, BroadcastCommand, Number};
use budget::Budget;
pub use cadence::STOP as PRODUCER_STOP;
pub use content::SentHash;
pub use gathering::Burst;
use gathering::Gathering;
pub use lock::Lock;
pub use lock_set::LockSet;
pub use locks::IfLocked;
pub use position::{POSITION_SUFFIX, Position, PositionClaim, PositionWriter};
pub use producer::{Ack, Producer, Receipt, SHARED_PRODUCER_PREFIX};
use queued::{Author, Part, Write};
pub(crate) use staged::roll_back_abandoned;
pub use staged::{Signs, StagedWrite};
pub(crate) use statement::AttachedWrite;

use crate::core::{Core, in_place};
use crate::deadline;
use crate::memory::Memory;
use crate::read::Serving;

/// Enough for two full ticks that are open and one that is filling.
const ROOM_BYTES_A_WORKER: u64 = 96 << 20;
/// A write with more updates or bytes than these can make its tick take seconds.
const MAX_QUICK_UPDATES: usize = 250_000;
const MAX_QUICK_BYTES: usize = 32 << 20;

/// Says whether a write's user may write under a catalog. It is asked as the write goes into a tick, so no write takes
/// effect that was still on its way, or waiting, when its user's rights ended.
pub type Permission = Arc<dyn Fn(&Catalog) -> Result<()> + Send + Sync>;

/// The writes that this node has taken and not yet answered.
pub(crate) struct Ingest {
    core: Arc<Core>,
    /// A producer's new stream reads the record of its saved batches.
    serving: Arc<Serving>,
    memory: Arc<Memory>,
    budget: Budget,
    workers: usize,
    /// Bounds the threads that sort large writes, each of which has buffers of its own.
    sorting: Semaphore,
    pub admission: Mutex<Admission>,
    pub gathering: Gathering,
    writers: staged::Writers,
}

impl Ingest {
    pub fn new(core: Arc<Core>, serving: Arc<Serving>, memory: Arc<Memory>, config: &crate::Config) -> Self {
        let wanted_bytes = ROOM_BYTES_A_WORKER * config.workers.max(1) as u64;
        let room_bytes = wanted_bytes.min(memory.limit_bytes() / 16).clamp(1 << 20, u32::MAX.into());
        let admission = Mutex::new(Admission::new(&config.address.to_string()));
        let workers = config.workers.max(1);
        replaced::serve(&serving);
        Self {
            core,
            serving,
            memory,
            budget: Budget::new(room_bytes as u32),
            workers,
            sorting: Semaphore::new(workers),
            admission,
            gathering: Gathering::default(),
            writers: staged::Writers::default(),
        }
    }

    /// Answers each write that has waited too long for a commit with an error.
    pub fn give_up_stalled_writes(&self) {
        let core = &self.core;
        let now = Instant::now();
        let stragglers = core.control.outlook().stragglers;
        core.pulse.lock().name_stragglers(&stragglers, now);
        let (pulse, is_drained) = (*core.pulse.lock(), *core.drained.borrow());
        let is_overdue = |write: &Write| match write.needs_only_ticks() {
            _ if is_drained || write.unanswered.is_some_and(|request| pulse.has_made_late(request, now)) => true,
            true => pulse.is_overdue_for_ticks(write.began, now),
            false => pulse.is_overdue(write.began, now),
        };
        self.admission.lock().give_up_if_stalled(is_overdue, || core.why_waiting());
        self.admission.lock().give_up_behind_locks(|began, delay| pulse.is_overdue_in_queue(began, delay, now));
    }

    /// Broadcasts the requests of the writes that need a turn among the locks. Those that fail ask again.
    pub fn send_turns(&self) {
        let turns = std::mem::take(&mut self.admission.lock().unsent_turns);
        for (number, turn) in turns {
            if self.core.control.broadcast(number.generation, turn.encode()).is_err() {
                self.admission.lock().forget(number);
            }
        }
    }

    /// Queues a write for the next tick with room, waiting while too much is queued. An error means that it was not
    /// queued; otherwise the receiver gets its outcome.
    async fn submit(
        &self,
        parts: Vec<Part>,
        author: Author,
        permission: Permission,
    ) -> Result<oneshot::Receiver<Result<Time>>> {
        self.submit_with(Some(Urgency::Awaited), parts, author, permission).await
    }

    async fn submit_with(
        &self,
        urgency: Option<Urgency>,
        parts: Vec<Part>,
        author: Author,
        permission: Permission,
    ) -> Result<oneshot::Receiver<Result<Time>>> {
        let (write, outcome) = self.prepare(parts, author, permission).await?;
        self.queue(write, urgency);
        Ok(outcome)
    }

    /// With no `urgency`, the write waits for the beat.
    fn queue(&self, write: Write, urgency: Option<Urgency>) {
        self.admission.lock().submit(write);
        // Producers are about to wait for room in the queue.
        if let Some(urgency) = self.budget.is_half_full().then_some(Urgency::Awaited).or(urgency) {
            self.core.control.want_tick(urgency);
        }
    }

    /// Makes a write ready for a tick, once there is room for it.
    async fn prepare(
        &self,
        mut parts: Vec<Part>,
        author: Author,
        permission: Permission,
    ) -> Result<(Write, oneshot::Receiver<Result<Time>>)> {
        let (began, arrived) = (self.core.begin_wait().began, Instant::now());
        let inserts = parts.iter().any(|part| part.updates.diffs.iter().any(|diff| *diff > 0));
        let size_bytes = parts
            .iter()
            .map(|part| size_bytes(&part.updates.columns) + size_of_val(&*part.updates.diffs))
            .sum::<usize>();
        let reserve = async |parts: &[Part]| match &author {
            Author::Statement { .. } => Ok(None),
            Author::Producer { claim, .. } => {
                // Here, so that the tick's driver need not hash them.
                let locked = parts.iter().filter(|part| self.admission.lock().is_locked(part.table.id));
                locked.for_each(|part| _ = in_place(size_bytes, || part.key_hashes()));
                let is_blocked = || self.admission.lock().would_hold_back(&claim.producer, parts);
                Box::pin(self.core.patiently(self.budget.reserve(size_bytes, is_blocked))).await.map(Some)
            }
        };
        let updates = parts.iter().map(|part| part.updates.len()).sum();
        match author {
            Author::Producer { .. } => deadline::paced_by_client(),
            _ if updates > MAX_QUICK_UPDATES || size_bytes > MAX_QUICK_BYTES => deadline::expect_long_ticks(),
            _ => {}
        }
        self.ask_owners(&mut parts).await;
        self.wait_for_room(&parts, size_bytes, inserts).await?;
        let is_presorted = self.presort(&mut parts).await?;
        let reservation = loop {
            let reservation = reserve(&parts).await?;
            if is_presorted || self.claim_room(size_bytes) {
                break reservation;
            }
            // Other producers must not wait behind a reservation that itself waits for memory.
            drop(reservation);
            self.wait_for_room(&parts, size_bytes, inserts).await?;
        };

        let (reply, outcome) = oneshot::channel();
        let replaced = parts.iter().filter_map(|part| part.replaced);
        let logged_bytes = size_bytes + replaced.map(|it| it.disk_bytes).sum::<usize>();
        let is_small = self.budget.is_small(logged_bytes);
        let write = Write {
            parts,
            updates,
            inserts,
            size_bytes,
            logged_bytes,
            is_small,
            author,
            permission,
            began,
            unanswered: deadline::unanswered(),
            arrived,
            was_passed_over: false,
            reply,
            reservation,
            id: WriteId(0),
            turn: None,
            booking: None,
            stage: None,
            retracted: Vec::new(),
        };
        Ok((write, outcome))
    }

    /// Has every member see an order. The receiver hears once what it asks for is granted and committed, and closes if the
    /// generation ends first. After `None`, try again.
    async fn broadcast(
        &self,
        asked: Asked,
        command: impl FnOnce(Number) -> BroadcastCommand,
    ) -> Option<(Number, oneshot::Receiver<Result<()>>)> {
        let request = self.admission.lock().ask(asked);
        if let Some((number, granted)) = request {
            if self.core.control.broadcast(number.generation, command(number).encode()).is_ok() {
                return Some((number, granted));
            }
            self.admission.lock().forget(number);
        }
        self.core.pause().await;
        None
    }
}

fn parts_of(batches: &[(Arc<Relation>, RecordBatch)]) -> Vec<Part> {
    batches.iter().map(|(table, signed)| Part::new(table.clone(), table.updates(signed, Time::MIN))).collect()
}

/// The bytes of the rows themselves, not of the buffers that they may share.
fn size_bytes(columns: &[ArrayRef]) -> usize {
    let column =
        |column: &ArrayRef| column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size());
    columns.iter().map(column).sum()
}
