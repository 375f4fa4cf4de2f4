//! The memory of statements: their plans, batches, sorts, joins and groups, and open transactions' writes.
//!
//! Together they get half of the node's limit, and only while the node has it to spare. Once they have a good part
//! of that, they stop short of where writes would have to wait. A modest one is judged by what the other modest ones have, so a
//! greedy one fails alone.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation};
use node::{Mark, Node};

/// Each is the node's limit divided by this. The first is for all statements together. Running work is charged for all
/// that it allocates, also for room that it never touches and for copies that it soon frees.
const SHARE: usize = 2;
/// What is charged by its size, such as a transaction's writes, stops sooner. Copies of it are yet to be made.
const KEPT_SHARE: usize = 3;
/// While some statements together have no more than this, it is not they that fill the node. So much is kept beyond the
/// share for modest reservations, each of which has at most half of it.
const MODEST_SHARE: usize = 12;
/// Sorts, groupings and joins go to disk once together they have this.
const SPILLING_SHARE: usize = 8;
/// This much is granted however full the node is, so that small queries always work.
const ASSURED_SHARE: usize = 50;
/// A reservation up to this size, such as a write of a few rows, is not taken for one of the greedy. It is less than the
/// buffers of its connection.
const TINY_BYTES: usize = 32 << 10;

pub struct Pool {
    node: Node,
    share: GreedyMemoryPool,
    limit_bytes: usize,
    /// Of the reservations that are not modest.
    large_bytes: AtomicUsize,
}

pub fn spilling_bytes(node: &Node) -> usize {
    node.memory().limit_bytes() as usize / SPILLING_SHARE
}

impl Pool {
    pub fn new(node: Node) -> Self {
        let limit_bytes = node.memory().limit_bytes() as usize;
        let share = GreedyMemoryPool::new(limit_bytes / SHARE + limit_bytes / MODEST_SHARE);
        Self { node, share, limit_bytes, large_bytes: AtomicUsize::new(0) }
    }

    fn is_modest(&self, size_bytes: usize) -> bool {
        size_bytes <= self.limit_bytes / MODEST_SHARE / 2
    }

    fn note_resize(&self, old_bytes: usize, new_bytes: usize) {
        let if_large = |bytes| if self.is_modest(bytes) { 0 } else { bytes };
        self.large_bytes.fetch_add(if_large(new_bytes).wrapping_sub(if_large(old_bytes)), Relaxed);
    }

    /// Whether `bytes` may be added to a reservation, which then has `size_bytes`, and may take all of them to `max_bytes`.
    fn can_spare(&self, bytes: usize, size_bytes: usize, max_bytes: usize) -> bool {
        let is_modest = self.is_modest(size_bytes);
        let others_bytes = if is_modest { self.large_bytes.load(Relaxed) } else { 0 };
        let total_bytes = self.reserved().saturating_add(bytes).saturating_sub(others_bytes);
        let mark = match total_bytes {
            total if total <= self.limit_bytes / ASSURED_SHARE => return true,
            _ if size_bytes <= TINY_BYTES => Mark::Full,
            total if total > max_bytes && !is_modest => return false,
            total if total > self.limit_bytes / MODEST_SHARE => Mark::GreedyStatements,
            _ if is_modest => Mark::Full,
            _ => Mark::Deletes,
        };
        // What has been granted may not be resident yet, and a block that grows is copied before it is freed.
        let next_bytes = if mark == Mark::GreedyStatements { total_bytes } else { size_bytes };
        let memory = self.node.memory();
        memory.has_room(next_bytes, Mark::Full) && memory.claim(bytes, mark)
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "queries"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.share.grow(reservation, bytes);
        self.note_resize(reservation.size(), reservation.size() + bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.share.shrink(reservation, bytes);
        self.note_resize(reservation.size() + bytes, reservation.size());
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let share = if reservation.consumer().name() == sql::budget::RUNNING_WORK { SHARE } else { KEPT_SHARE };
        if !self.can_spare(bytes, reservation.size().saturating_add(bytes), self.limit_bytes / share) {
            return Err(DataFusionError::ResourcesExhausted("this node has no more memory to spare".into()));
        }
        self.share.try_grow(reservation, bytes)?;
        self.note_resize(reservation.size(), reservation.size() + bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.share.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.share.memory_limit()
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.share, formatter)
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.share, formatter)
    }
}
