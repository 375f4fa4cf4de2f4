//! The memory of statements: their plans, batches, sorts, joins and groups, and open transactions' writes.
//!
//! Together they get half of the node's limit, and only while the node has it to spare. Once they have a good part
//! of that, they stop short of where writes would have to wait. A little more is kept for those that ask for little.

use std::fmt;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation};
use node::{Mark, Node};

/// Each is the node's limit divided by this. The first is for all statements together. Running work is charged for all
/// that it allocates, also for room that it never touches and for copies that it soon frees.
const SHARE: usize = 2;
/// What is charged by its size, such as a transaction's writes, stops sooner. Copies of it are yet to be made.
const KEPT_SHARE: usize = 3;
/// Beyond the share, for small reservations, so that one greedy statement does not fail all others.
const EXTRA_SHARE: usize = 32;
/// A reservation up to this size is small.
const SMALL_SHARE: usize = 64;
/// While all statements together have no more than this, it is not they that fill the node.
const MODEST_SHARE: usize = 12;
/// This much is granted however full the node is, so that small queries always work.
const ASSURED_SHARE: usize = 50;
/// A reservation up to this size, such as a write of a few rows, is not taken for one of the greedy. It is less than the
/// buffers of its connection.
const TINY_BYTES: usize = 32 << 10;

pub struct Pool {
    node: Node,
    share: GreedyMemoryPool,
    limit_bytes: usize,
}

impl Pool {
    pub fn new(node: Node) -> Self {
        let limit_bytes = node.memory().limit_bytes() as usize;
        Self { node, share: GreedyMemoryPool::new(limit_bytes / SHARE + limit_bytes / EXTRA_SHARE), limit_bytes }
    }

    /// Whether `bytes` may be added to a reservation, which then has `size_bytes`, and may take all of them to `max_bytes`.
    fn can_spare(&self, bytes: usize, size_bytes: usize, max_bytes: usize) -> bool {
        let total_bytes = self.reserved().saturating_add(bytes);
        let is_small = size_bytes <= self.limit_bytes / SMALL_SHARE;
        let mark = match total_bytes {
            total if total <= self.limit_bytes / ASSURED_SHARE => return true,
            total if total > max_bytes && !is_small => return false,
            _ if size_bytes <= TINY_BYTES => Mark::Reads,
            total if total > self.limit_bytes / MODEST_SHARE => Mark::GreedyStatements,
            _ if is_small => Mark::Reads,
            _ => Mark::Statements,
        };
        // What has been granted may not be resident yet, and a block that grows is copied before it is freed.
        let next_bytes = if mark == Mark::GreedyStatements { total_bytes } else { size_bytes };
        let memory = self.node.memory();
        memory.has_room(next_bytes, Mark::Reads) && memory.claim(bytes, mark)
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "queries"
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.share.grow(reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.share.shrink(reservation, bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        let share = if reservation.consumer().name() == sql::budget::RUNNING_WORK { SHARE } else { KEPT_SHARE };
        if !self.can_spare(bytes, reservation.size().saturating_add(bytes), self.limit_bytes / share) {
            return Err(DataFusionError::ResourcesExhausted("this node has no more memory to spare".into()));
        }
        self.share.try_grow(reservation, bytes)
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
