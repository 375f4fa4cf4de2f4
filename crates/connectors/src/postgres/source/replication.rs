//! A connection for replication, and the log's events from one that has been started.
//!
//! PostgreSQL sends each change by itself. A reader that sleeps on the socket is woken for each, which costs the sender several
//! times what decoding does. So the log is read on a thread that naps whenever it has read all that there is, and that passes
//! the events on in batches. See journal 721.

use std::time::Duration;

use futures::FutureExt;
use pgwire_replication::{Lsn, ReplicationClient, ReplicationConfig, ReplicationEvent};
use sql::{Error, Result};
use tokio::sync::{mpsc, watch};

use crate::postgres::connect::{CONNECTION_FAILURE, describe_replication};

const NAP: Duration = Duration::from_millis(1);
/// A batch ends with the event that takes it to this size.
const BATCH_BYTES: usize = 64 << 10;
/// The library's queue of events and ours of batches are bounded by counts, and any place may hold a large row.
const MEMORY_BYTES_A_PLACE: u64 = 8 << 20;
const MAX_PLACES: u64 = 512;

/// It takes commands. Dropping it closes it at once.
pub struct Replication(pub ReplicationClient);

impl Replication {
    pub async fn connect(config: ReplicationConfig) -> Result<Self> {
        ReplicationClient::connect_gated(config).await.map(Self).map_err(describe_replication)
    }

    /// The next event, with those that have arrived behind it. None is lost if this is cancelled.
    async fn next_batch(&mut self) -> Result<Vec<ReplicationEvent>> {
        let mut batch = Vec::new();
        let mut size_bytes = 0;
        let mut next = Some(self.0.recv().await);
        while let Some(event) = next {
            let event = event.map_err(describe_replication)?.ok_or_else(ended)?;
            size_bytes += size_of_val(&event);
            if let ReplicationEvent::XLogData { data, .. } | ReplicationEvent::Message { content: data, .. } = &event {
                size_bytes += data.len();
            }
            batch.push(event);
            next = (size_bytes < BATCH_BYTES).then(|| self.0.recv().now_or_never()).flatten();
        }
        Ok(batch)
    }
}

impl Drop for Replication {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Dropping it ends its thread, and closes its connection.
pub struct Events {
    batch: std::vec::IntoIter<ReplicationEvent>,
    batches: mpsc::Receiver<Result<Vec<ReplicationEvent>>>,
    confirmed: watch::Sender<Lsn>,
}

impl Events {
    /// Returns once the server has begun to send. The node has `memory_bytes`.
    pub async fn start(config: ReplicationConfig, memory_bytes: u64) -> Result<Self> {
        let places = (memory_bytes / MEMORY_BYTES_A_PLACE).clamp(1, MAX_PLACES) as usize;
        let (sender, mut batches) = mpsc::channel(places);
        let (confirmed, confirmations) = watch::channel(Lsn::ZERO);
        let read = move || {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_all().on_thread_park(|| std::thread::sleep(NAP)).build();
            let batches = sender.clone();
            let work = async move {
                tokio::select! {
                    outcome = pass_on(config.with_buffer_size(places), &batches, confirmations) => outcome,
                    () = batches.closed() => Ok(()),
                }
            };
            // Only a task that is ready keeps the thread from napping. The future that it blocks on would not.
            let outcome =
                runtime.map_err(Error::internal).and_then(|it| it.block_on(it.spawn(work)).map_err(Error::internal)?);
            if let Err(error) = outcome {
                _ = sender.blocking_send(Err(error));
            }
        };
        std::thread::Builder::new().name("replication".to_owned()).spawn(read).map_err(Error::internal)?;
        let batch = batches.recv().await.ok_or_else(ended)??.into_iter();
        Ok(Self { batch, batches, confirmed })
    }

    /// No event is lost if this is cancelled.
    pub async fn next(&mut self) -> Result<ReplicationEvent> {
        loop {
            if let Some(event) = self.batch.next() {
                return Ok(event);
            }
            self.batch = self.batches.recv().await.ok_or_else(ended)??.into_iter();
        }
    }

    /// Lets the slot move up to `position`.
    pub fn confirm(&self, position: Lsn) {
        self.confirmed.send_if_modified(|known| std::mem::replace(known, position) != position);
    }
}

/// Its first batch is empty.
async fn pass_on(
    config: ReplicationConfig,
    batches: &mpsc::Sender<Result<Vec<ReplicationEvent>>>,
    mut confirmed: watch::Receiver<Lsn>,
) -> Result<()> {
    let mut replication = Replication::connect(config).await?;
    replication.0.start().await.map_err(describe_replication)?;
    replication.0.wait_started().await.map_err(describe_replication)?;
    let mut batch = Vec::new();
    while batches.send(Ok(batch)).await.is_ok() {
        batch = loop {
            tokio::select! {
                biased;
                Ok(()) = confirmed.changed() => replication.0.update_applied_lsn(*confirmed.borrow()),
                batch = replication.next_batch() => break batch?,
            }
        };
    }
    Ok(())
}

fn ended() -> Error {
    Error::new(CONNECTION_FAILURE, "PostgreSQL has ended the replication")
}
