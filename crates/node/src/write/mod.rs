//! The way in: producers' batches and statements' changes, from their arrival to their acknowledgement.

mod admission;
mod content;
mod locks;
mod producer;
pub(crate) mod saved;
mod statement;

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use sql::{Error, Relation, Result, SqlState};
use tokio::sync::oneshot;
use trace::Time;

pub(crate) use admission::{Admission, Sealed, refusal};
use admission::{Asked, Author, Order, Write};
pub use producer::{Ack, Producer, Receipt};
pub use statement::Lock;

use crate::core::Core;
use crate::errors::unavailable;

impl Core {
    /// Queues a write for the next tick with room, waiting while too much is queued. An error means that it was not
    /// queued; otherwise the receiver gets its outcome.
    async fn submit(
        &self,
        batches: &[(Arc<Relation>, RecordBatch)],
        author: Author,
    ) -> Result<oneshot::Receiver<Result<Time>>> {
        let arrived = Instant::now();
        let parts = Vec::from_iter(batches.iter().map(|(table, rows)| (table.clone(), table.updates(rows, Time::MIN))));
        self.refuse_if_full(parts.iter().any(|(_, updates)| updates.diffs.iter().any(|diff| *diff > 0)))?;

        let size_bytes = batches.iter().map(|(_, rows)| size_bytes(rows)).sum::<usize>();
        // One write may be larger than all the room. It then waits until it is alone.
        let permits = size_bytes.clamp(1, self.room_bytes as usize) as u32;
        let room = self.patiently(self.room.clone().acquire_many_owned(permits)).await?.map_err(unavailable)?;

        let (reply, outcome) = oneshot::channel();
        self.admission.lock().submit(Write { parts, author, arrived, reply, _room: room });
        self.control.wake();
        Ok(outcome)
    }

    /// Writes that only delete are let through, so that a user can make room.
    fn refuse_if_full(&self, inserts: bool) -> Result<()> {
        let (sqlstate, what) = match self.progress.borrow().pressure {
            pressure if inserts && pressure.memory_full => (SqlState::OUT_OF_MEMORY, "memory"),
            pressure if inserts && pressure.disk_full => (SqlState::DISK_FULL, "disk"),
            _ => return Ok(()),
        };
        Err(Error::new(sqlstate, format!("a node's {what} is full, so nothing in this write was applied"))
            .with_hint("Delete rows, drop a view or an index, or add nodes. Writes that only delete still work."))
    }

    /// Has every member see an order, and waits until what it asks for is granted and committed. Returns `None` if
    /// the generation ended first, and with it the order.
    async fn ask(&self, asked: Asked, order: impl FnOnce(admission::Number) -> Order) -> Result<Option<()>> {
        self.serving().await?;
        let Some((number, granted)) = self.admission.lock().ask(asked) else { return Ok(None) };
        if self.control.order(number.generation, order(number).encode()).is_err() {
            self.admission.lock().forget(number);
            self.pause().await;
            return Ok(None);
        }
        Ok(self.patiently(granted).await?.ok())
    }
}

/// The bytes of the rows themselves, not of the buffers that they may share.
fn size_bytes(rows: &RecordBatch) -> usize {
    let column = |column: &arrow::array::ArrayRef| {
        column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size())
    };
    rows.columns().iter().map(column).sum()
}
