//! The log's events, read ahead by a bounded number of bytes.
//!
//! PostgreSQL sends each change by itself. A reader that sleeps on the socket is woken for each, which costs the sender several
//! times what decoding does. So the log is read on a thread that naps whenever it has read all that there is, and that passes
//! the events on in batches. See journal 721.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pgwire_replication::Lsn;
use pgwire_replication::protocol::ReplicationCopyData;
use sql::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::MissedTickBehavior;

use super::pgoutput::Event;
use super::replication::{Replication, ended};
use crate::postgres::connect::Server;

const NAP: Duration = Duration::from_millis(1);
/// A batch ends with the event that takes it to this size.
const BATCH_BYTES: usize = 64 << 10;
const MEMORY_BYTES_A_QUEUED_BYTE: u64 = 128;
const MAX_QUEUED_BYTES: u64 = 32 << 20;
/// How often the slot is confirmed. The server answers each time with how far it has read.
const FEEDBACK_PERIOD: Duration = Duration::from_millis(500);

/// With its share of the queue's bytes.
type Batch = (Vec<Event>, OwnedSemaphorePermit);

/// What to read.
pub struct Request {
    pub server: Server,
    pub slot: String,
    /// Whether to read from a temporary copy of it. Unlike a new slot, that waits for no transaction.
    pub copies_slot: bool,
    pub publication: String,
    pub start: Lsn,
    /// How far the slot may move at first.
    pub confirmed: Lsn,
}

/// Dropping it ends its thread, and closes its connection.
pub struct Events {
    batch: std::vec::IntoIter<Event>,
    batches: mpsc::UnboundedReceiver<Result<Batch>>,
    confirmed: watch::Sender<Lsn>,
}

impl Events {
    /// Returns once the server has begun to send. The node has `memory_bytes`.
    pub async fn start(request: Request, memory_bytes: u64) -> Result<Self> {
        let queue_bytes = (memory_bytes / MEMORY_BYTES_A_QUEUED_BYTE).clamp(1, MAX_QUEUED_BYTES) as usize;
        let (sender, mut batches) = mpsc::unbounded_channel();
        let (confirmed, confirmations) = watch::channel(request.confirmed);
        let read = move || {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_all().on_thread_park(|| std::thread::sleep(NAP)).build();
            let batches = sender.clone();
            let work = async move {
                tokio::select! {
                    outcome = pass_on(request, queue_bytes, &batches, confirmations) => outcome,
                    () = batches.closed() => Ok(()),
                }
            };
            // Only a task that is ready keeps the thread from napping. The future that it blocks on would not.
            let outcome =
                runtime.map_err(Error::internal).and_then(|it| it.block_on(it.spawn(work)).map_err(Error::internal)?);
            if let Err(error) = outcome {
                _ = sender.send(Err(error));
            }
        };
        std::thread::Builder::new().name("replication".to_owned()).spawn(read).map_err(Error::internal)?;
        let batch = batches.recv().await.ok_or_else(ended)??.0.into_iter();
        Ok(Self { batch, batches, confirmed })
    }

    /// With an event put back that has been taken.
    pub fn after(mut self, first: Option<Event>) -> Self {
        self.batch = Vec::from_iter(first.into_iter().chain(self.batch)).into_iter();
        self
    }

    /// No event is lost if this is cancelled.
    pub async fn next(&mut self) -> Result<Event> {
        loop {
            if let Some(event) = self.batch.next() {
                return Ok(event);
            }
            self.batch = self.batches.recv().await.ok_or_else(ended)??.0.into_iter();
        }
    }

    /// Lets the slot move up to `position`.
    pub fn confirm(&self, position: Lsn) {
        self.confirmed.send_replace(position);
    }
}

/// Its first batch is empty. One that is larger than the queue waits until it has that to itself.
async fn pass_on(
    request: Request,
    queue_bytes: usize,
    batches: &mpsc::UnboundedSender<Result<Batch>>,
    confirmed: watch::Receiver<Lsn>,
) -> Result<()> {
    let mut replication = Replication::connect(&request.server).await?;
    let mut slot = request.slot;
    if request.copies_slot {
        let copy = format!("deltrie_copy_{:016x}", rand::random::<u64>());
        replication
            .command(&format!("SELECT pg_catalog.pg_copy_logical_replication_slot('{slot}', '{copy}', true)"))
            .await?;
        slot = copy;
    }
    replication.start(&slot, &request.publication, request.start).await?;
    let room = Arc::new(Semaphore::new(queue_bytes));
    let mut feedback = tokio::time::interval(FEEDBACK_PERIOD);
    feedback.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut unsent = Some((Vec::new(), 0));
    loop {
        let share = unsent.as_ref().map_or(0, |(_, size_bytes)| queue_bytes.min(*size_bytes) as u32);
        tokio::select! {
            biased;
            _ = feedback.tick() => {
                let position = *confirmed.borrow();
                replication.confirm(position).await?;
            }
            share = room.clone().acquire_many_owned(share), if unsent.is_some() => {
                let (batch, _) = unsent.take().unwrap_or_default();
                _ = batches.send(Ok((batch, share.map_err(Error::internal)?)));
            }
            batch = next_batch(&mut replication), if unsent.is_none() => unsent = Some(batch?),
        }
    }
}

/// The next event, with those that have arrived behind it, and their size. None is lost if this is cancelled.
async fn next_batch(replication: &mut Replication) -> Result<(Vec<Event>, usize)> {
    let mut batch = Vec::new();
    let mut size_bytes = 0;
    let mut next = Some(replication.next().await);
    while let Some(message) = next {
        size_bytes += size_of::<Event>();
        batch.push(match message? {
            ReplicationCopyData::KeepAlive { wal_end, .. } => Event::Reached(wal_end),
            ReplicationCopyData::XLogData { data, .. } => {
                size_bytes += data.len();
                Event::parse(data)?
            }
        });
        next = (size_bytes < BATCH_BYTES).then(|| replication.next().now_or_never()).flatten();
    }
    Ok((batch, size_bytes))
}
