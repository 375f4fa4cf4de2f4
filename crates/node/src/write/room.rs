//! Keeps a large write out of the ticks until every node has memory for it.
//!
//! A write takes effect whole, so no tick's quota can cut it, and all its rows may have one key and land on one node.

use std::time::Instant;

use control::Headroom;
use sql::{Error, Kind, Result, SqlState};

use super::Ingest;
use super::queued::Part;
use crate::memory::{LONGEST_WAIT, Mark, WAIT_STEP};

/// Within its tick a write is also held in its table's batches, and in the messages to the replicas.
const COPIES_ON_SENDER: usize = 2;
/// The node that owns its rows holds them once, and up to half again while it merges them.
const PERCENT_ON_OWNER: usize = 150;
/// A row can't be cut, so a step that sorts, merges or sends it holds it whole so many more times.
const COPIES_OF_A_ROW: usize = 3;
/// An upsert is also read, chosen and sorted again.
const COPIES_OF_AN_UPSERT: usize = 6;
/// One write may use this share of the limit beyond the room for inserts, which ends at [`Mark::Inserts`].
const OVERDRAFT_PERCENT: u64 = 22;

impl Ingest {
    /// Waits a few seconds at most, unless all writes are waiting.
    pub(super) async fn wait_for_room(&self, parts: &[Part], size_bytes: usize, inserts: bool) -> Result<()> {
        if self.budget.is_small(size_bytes) {
            return Ok(());
        }
        let huge_row_bytes = parts.iter().map(huge_row_bytes).max().unwrap_or(0);
        let needed_bytes = size_bytes / 100 * PERCENT_ON_OWNER + huge_row_bytes;
        let mut deadline = Instant::now() + LONGEST_WAIT;
        while inserts && !self.has_room_everywhere(needed_bytes) {
            if self.core.progress.borrow().pressure.inserts == Headroom::NONE_YET {
                let has_room = self.core.until(|progress| progress.pressure.inserts != Headroom::NONE_YET);
                Box::pin(self.core.patiently(has_room)).await?;
                deadline = Instant::now() + LONGEST_WAIT;
            } else if Instant::now() >= deadline {
                let message = format!("a node has no room for a write of {} MiB", size_bytes.div_ceil(1 << 20));
                return Err(Error::new(SqlState::OUT_OF_MEMORY, message)
                    .with_hint("Try again with fewer rows at a time, or give the nodes more memory or disk."));
            } else {
                tokio::time::sleep(WAIT_STEP).await;
            }
        }
        let Some(bytes) = self.bytes_to_claim(size_bytes) else { return Ok(()) };
        self.memory
            .wait_until(bytes, Mark::Deletes, "so large a write", || self.memory.has_room(bytes, Mark::Deletes))
            .await
    }

    /// Claims this node's memory for a write that is about to be queued, if it has enough.
    pub(super) fn claim_room(&self, size_bytes: usize) -> bool {
        self.bytes_to_claim(size_bytes).is_none_or(|bytes| self.memory.claim(bytes, Mark::Deletes))
    }

    /// `None` for a write within the budget, which the marks allow for.
    fn bytes_to_claim(&self, size_bytes: usize) -> Option<usize> {
        (size_bytes >= self.budget.limit_bytes()).then_some(COPIES_ON_SENDER * size_bytes)
    }

    /// Takes the fullest node to be as large as this one.
    fn has_room_everywhere(&self, needed_bytes: usize) -> bool {
        match self.core.progress.borrow().pressure.inserts {
            // Admission refuses it, and says what is full.
            Headroom::Full(_) => true,
            Headroom::NONE_YET | Headroom::SMALL_WRITES => false,
            Headroom::BytesAWorker(room) => {
                let overdraft_bytes = self.memory.limit_bytes() / 100 * OVERDRAFT_PERCENT;
                let room_bytes = room.saturating_mul(self.workers as u64).saturating_add(overdraft_bytes);
                needed_bytes as u64 <= room_bytes
            }
        }
    }
}

/// About the most that the copies of one of `part`'s rows take.
fn huge_row_bytes(part: &Part) -> usize {
    let row_bytes = sql::max_row_bytes(&part.updates.columns);
    row_bytes * if part.table.kind == Kind::UpsertTable { COPIES_OF_AN_UPSERT } else { COPIES_OF_A_ROW }
}
