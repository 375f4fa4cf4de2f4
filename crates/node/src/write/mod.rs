//! The way in: producers' batches and statements' changes, from their arrival to their acknowledgement.

mod admission;
mod backpressure;
mod broadcasts;
mod budget;
mod content;
mod idle;
mod locks;
mod presort;
mod producer;
mod room;
pub(crate) mod saved;
mod statement;

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use repr::Time;
use sql::{Catalog, Relation, Result};
use tokio::sync::{Semaphore, oneshot};

use admission::{Admission, Author, Part, Write};
pub(crate) use admission::{Quota, Sealed};
use broadcasts::{Asked, BroadcastCommand, Number};
use budget::Budget;
pub use producer::{Ack, Producer, Receipt, SHARED_PRODUCER_PREFIX};
pub(crate) use statement::AttachedWrite;
pub use statement::Lock;

use crate::core::Core;
use crate::deadline::Wait;
use crate::memory::Memory;
use crate::read::Serving;

/// Enough for two full ticks that are open and one that is filling.
const ROOM_BYTES_A_WORKER: u64 = 96 << 20;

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
}

impl Ingest {
    pub fn new(core: Arc<Core>, serving: Arc<Serving>, memory: Arc<Memory>, config: &crate::Config) -> Self {
        let wanted_bytes = ROOM_BYTES_A_WORKER * config.workers.max(1) as u64;
        let room_bytes = wanted_bytes.min(memory.limit_bytes() / 16).clamp(1 << 20, u32::MAX.into());
        let admission = Mutex::new(Admission::new(&config.address.to_string()));
        let workers = config.workers.max(1);
        Self {
            core,
            serving,
            memory,
            budget: Budget::new(room_bytes as u32),
            workers,
            sorting: Semaphore::new(workers),
            admission,
        }
    }

    /// Answers each write that has waited too long for a commit with an error.
    pub fn give_up_stalled_writes(&self) {
        let core = &self.core;
        let is_overdue = |began| *core.drained.borrow() || core.pulse.lock().is_overdue(began, Instant::now());
        self.admission.lock().give_up_if_stalled(is_overdue, || core.why_waiting());
    }

    /// Queues a write for the next tick with room, waiting while too much is queued. An error means that it was not
    /// queued; otherwise the receiver gets its outcome.
    async fn submit(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        author: Author,
        permission: Permission,
    ) -> Result<oneshot::Receiver<Result<Time>>> {
        let (write, outcome) = self.prepare(batches, author, permission).await?;
        self.admission.lock().submit(write);
        self.core.control.wake();
        Ok(outcome)
    }

    /// Makes a write ready for a tick, once there is room for it.
    async fn prepare(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        author: Author,
        permission: Permission,
    ) -> Result<(Write, oneshot::Receiver<Result<Time>>)> {
        let (began, arrived) = (Wait::begin().began, Instant::now());
        let part = |(table, rows): &(Arc<Relation>, _)| Part {
            table: table.clone(),
            updates: table.updates(rows, Time::MIN),
            presorted: None,
        };
        let mut parts = Vec::from_iter(batches.iter().map(part));
        let inserts = parts.iter().any(|part| part.updates.diffs.iter().any(|diff| *diff > 0));
        let size_bytes = batches.iter().map(|(_, rows)| size_bytes(rows)).sum::<usize>();
        let reserve = async || match author {
            Author::Statement { .. } => Ok(None),
            Author::Producer { .. } => {
                let is_blocked = || batches.iter().any(|(table, _)| self.admission.lock().holds_back(table.id));
                self.core.patiently(self.budget.reserve(size_bytes, is_blocked)).await.map(Some)
            }
        };
        let updates = parts.iter().map(|part| part.updates.len()).sum();
        self.wait_for_room(&parts, size_bytes, inserts).await?;
        let is_presorted = self.presort(&mut parts).await?;
        let reservation = loop {
            let reservation = reserve().await?;
            if is_presorted || self.claim_room(size_bytes) {
                break reservation;
            }
            // Other producers must not wait behind a reservation that itself waits for memory.
            drop(reservation);
            self.wait_for_room(&parts, size_bytes, inserts).await?;
        };

        let (reply, outcome) = oneshot::channel();
        let is_small = self.budget.is_small(size_bytes);
        let write = Write {
            parts,
            updates,
            inserts,
            size_bytes,
            is_small,
            author,
            permission,
            began,
            arrived,
            reply,
            reservation,
        };
        Ok((write, outcome))
    }

    /// Has every member see an order, and waits until what it asks for is granted and committed. Returns `None` if
    /// the generation ended first, and with it the order.
    async fn ask(&self, asked: Asked, broadcast: impl FnOnce(Number) -> BroadcastCommand) -> Result<Option<()>> {
        self.core.serving().await?;
        let Some((number, granted)) = self.admission.lock().ask(asked) else { return Ok(None) };
        if self.core.control.broadcast(number.generation, broadcast(number).encode()).is_err() {
            self.admission.lock().forget(number);
            self.core.pause().await;
            return Ok(None);
        }
        self.core.patiently(granted).await?.ok().transpose()
    }
}

/// The bytes of the rows themselves, not of the buffers that they may share.
fn size_bytes(rows: &RecordBatch) -> usize {
    let column = |column: &arrow::array::ArrayRef| {
        column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size())
    };
    rows.columns().iter().map(column).sum()
}
