//! The node's one memory budget.
//!
//! What counts is the process's resident size, as the system reports it, so nothing can be left out: spines, queues,
//! libraries' buffers and what the allocator keeps. Each kind of growth stops at its own [`Mark`]. What a user needs
//! to get out, deleting and reading, stops last.

mod io_pool;
mod program_pages;
mod query_space;
pub(crate) mod spill;
pub(crate) mod turns;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sql::{Error, Result, SqlState};

use crate::core::blocking;
use crate::system::resident_bytes;

/// A reading serves for this long. Claims are added to it meanwhile.
const WEIGHT_LIFE: Duration = Duration::from_millis(2);
const GIVE_BACK_SPACING: Duration = Duration::from_millis(10);
/// The program's pages go back less often, since a few milliseconds are spent on mapping again those that are in use.
const PROGRAM_RELEASE_SPACING: Duration = Duration::from_secs(1);
/// The same if a statement would otherwise be refused.
const URGENT_PROGRAM_RELEASE_SPACING: Duration = Duration::from_millis(50);
/// Otherwise freed memory goes back once it has been idle for this long, which a busy worker's never is.
const IDLE: Duration = Duration::from_secs(8);
/// Below this limit, memory that comes two megabytes at a time is too coarse.
const MIN_LIMIT_FOR_HUGE_PAGES: u64 = 1 << 30;
/// About what a node takes before it has any rows.
const EMPTY_NODE_BYTES: u64 = 64 << 20;
/// A step is small while it holds no more than the limit divided by this.
const SMALL_STEP_SHARE: u64 = 128;
/// Any view may need this much for a step, whatever the limit, since a slice of ordinary rows is sorted at once.
const ORDINARY_STEP_BYTES: usize = 16 << 20;
/// Unless it is small, it gets the last of the memory only while all steps together hold no more than the limit divided by this.
const ORDINARY_STEPS_SHARE: u64 = 16;
/// Work that can be cut is cut to the limit divided by this, on all workers together.
const WORK_SHARE: u64 = 32;
/// Smaller pieces would each read the same chunks again.
const MIN_WORK_BYTES: usize = 2 << 20;
/// Long enough for what is stored to pass `since` and cancel, and shorter than an asker waits for an owner.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(6);
pub(crate) const WAIT_STEP: Duration = Duration::from_millis(20);

/// A percentage of the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// Rows go to disk. Spines that can't merge for small gains too.
    Spill = 55,
    /// Freed memory goes back to the system at once, and caches go. It is below where inserts go on again once they have stopped.
    GiveBack = 66,
    /// Statements get no more once they have much, so that they never make writes wait.
    GreedyStatements = 70,
    /// Writes that insert stop, a view that has outgrown the node fails, and merges wait for readers of their inputs.
    Inserts = 75,
    /// Writes that only delete stop, and so do statements, large batches and the loading of shards.
    Deletes = 88,
    /// Streamed reads wait. Any view that has much under way fails, as does one whose step is not an ordinary one.
    Full = 92,
    /// No step of a view gets more.
    Steps = 98,
}

pub struct Memory {
    limit_bytes: u64,
    workers: usize,
    /// The last reading, and the claims since.
    weight_bytes: AtomicU64,
    /// Held by whoever takes a reading. Nobody waits for it, since that may be a worker which is kept from running.
    weighing: Mutex<Weighing>,
    program_released: Mutex<Option<Instant>>,
    /// What is not resident yet, and will be without anybody's asking.
    reserved_bytes: Arc<AtomicU64>,
    /// What the steps that are under way have been granted.
    step_bytes: AtomicUsize,
    /// The workers that have shed a view, which has yet to free its memory.
    shedding_workers: AtomicUsize,
    turn: turns::Turn,
}

/// Memory that counts as used for as long as this lives.
pub(crate) struct Reservation {
    all_bytes: Arc<AtomicU64>,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

struct Weighing {
    taken: Instant,
    given_back: Instant,
}

impl Memory {
    pub fn new(limit_bytes: u64) -> Self {
        let now = Instant::now();
        Self {
            limit_bytes,
            workers: 1,
            weight_bytes: AtomicU64::new(resident_bytes()),
            weighing: Mutex::new(Weighing { taken: now, given_back: now }),
            program_released: Mutex::new(None),
            reserved_bytes: Arc::default(),
            step_bytes: AtomicUsize::new(0),
            shedding_workers: AtomicUsize::new(0),
            turn: turns::Turn::default(),
        }
    }

    /// The same for a node with so many workers.
    pub fn shared_by(self, workers: usize) -> Self {
        Self { workers, ..self }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// How much the workers can keep in memory before inserts stop.
    pub(crate) fn capacity_bytes(&self) -> u64 {
        self.bytes_at(Mark::Inserts).saturating_sub(self.limit_bytes - self.usable_bytes())
    }

    /// What an empty node leaves of the limit.
    fn usable_bytes(&self) -> u64 {
        self.limit_bytes - EMPTY_NODE_BYTES.min(self.limit_bytes / 4)
    }

    pub(crate) fn bytes_at(&self, mark: Mark) -> u64 {
        self.limit_bytes / 100 * mark as u64
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        let Some(mut weighing) = self.weighing.try_lock() else {
            // The other may take long, and the node may grow meanwhile.
            return resident_bytes().max(self.weight_bytes.load(Relaxed)) + self.reserved_bytes.load(Relaxed);
        };
        if weighing.taken.elapsed() >= WEIGHT_LIFE {
            self.weight_bytes.store(self.weigh(&mut weighing), Relaxed);
        }
        self.weight_bytes.load(Relaxed) + self.reserved_bytes.load(Relaxed)
    }

    /// The resident size, once what the marks ask for has gone back to the system.
    fn weigh(&self, weighing: &mut Weighing) -> u64 {
        let now = Instant::now();
        weighing.taken = now;
        let mut used_bytes = resident_bytes();
        if used_bytes >= self.bytes_at(Mark::Spill) && self.release_program(PROGRAM_RELEASE_SPACING) {
            used_bytes = resident_bytes();
        }
        let excess_bytes = used_bytes.saturating_sub(self.bytes_at(Mark::GiveBack));
        if excess_bytes == 0 || now < weighing.given_back + GIVE_BACK_SPACING {
            return used_bytes;
        }
        heap::forbid_huge_pages();
        heap::give_back(excess_bytes as usize);
        match resident_bytes() {
            bytes if bytes >= self.bytes_at(Mark::Inserts) => heap::give_back_all(),
            // Freed small blocks are kept for a second, and under a load they would take all the room for its ticks.
            bytes if bytes >= self.bytes_at(Mark::GreedyStatements) => heap::give_back_small_blocks(),
            _ => {}
        }
        weighing.given_back = now;
        resident_bytes()
    }

    /// Gives the program's pages back, and says so, unless that was done within `spacing`.
    fn release_program(&self, spacing: Duration) -> bool {
        let mut released = self.program_released.lock();
        let is_due = released.is_none_or(|released| released.elapsed() >= spacing);
        if is_due {
            program_pages::release();
            *released = Some(Instant::now());
        }
        is_due
    }

    pub(crate) fn reserve(&self, bytes: u64) -> Reservation {
        self.reserved_bytes.fetch_add(bytes, Relaxed);
        Reservation { all_bytes: self.reserved_bytes.clone(), bytes }
    }

    /// A worker says that it has begun to shed views, or has finished.
    pub(crate) fn set_shedding(&self, is_shedding: bool) {
        match is_shedding {
            true => self.shedding_workers.fetch_add(1, Relaxed),
            false => self.shedding_workers.fetch_sub(1, Relaxed),
        };
    }

    /// Whether a step with `own_bytes` of the steps' `all_bytes` may go past the marks, for the last `more_bytes` of them.
    ///
    /// Shards that it takes over, and then queries and small writes, can fill a node past those marks. To empty a view of
    /// ordinary steps would free next to nothing there. What such steps leave behind is bounded by shedding, which ends this.
    fn spares_ordinary_step(&self, more_bytes: usize, own_bytes: usize, all_bytes: usize) -> bool {
        let is_small = own_bytes as u64 <= self.limit_bytes / SMALL_STEP_SHARE;
        let is_ordinary = own_bytes <= ORDINARY_STEP_BYTES
            && (is_small || all_bytes as u64 <= self.limit_bytes / ORDINARY_STEPS_SHARE);
        // The step is soon over, so room that is only reserved will do. What it had before is resident by now.
        let fits = || resident_bytes() + (all_bytes - own_bytes + more_bytes) as u64 <= self.bytes_at(Mark::Steps);
        let fits_at_last = || {
            heap::give_back(usize::MAX);
            fits()
        };
        is_ordinary && self.shedding_workers.load(Relaxed) == 0 && (fits() || fits_at_last())
    }

    /// Runs for as long as the node.
    pub(crate) async fn give_back_idle(self: Arc<Self>) {
        loop {
            let is_short = self.limit_bytes < MIN_LIMIT_FOR_HUGE_PAGES || self.is_past(Mark::GiveBack);
            blocking(move || heap::give_back_idle(is_short)).await;
            tokio::time::sleep(IDLE).await;
        }
    }

    pub(crate) fn is_past(&self, mark: Mark) -> bool {
        // Freed memory is no reason to merge harder. Past the higher marks there is none.
        let (used_bytes, mark_bytes) = (self.used_bytes(), self.bytes_at(mark));
        used_bytes >= mark_bytes && (mark != Mark::Spill || used_bytes >= mark_bytes + heap::warm_bytes() as u64)
    }

    /// The same, leaving out what is only reserved.
    pub(crate) fn is_resident_past(&self, mark: Mark) -> bool {
        self.used_bytes().saturating_sub(self.reserved_bytes.load(Relaxed)) >= self.bytes_at(mark)
    }

    /// How much more would fit below `mark`, once freed memory has gone back.
    pub(crate) fn spare_bytes(&self, mark: Mark) -> usize {
        (self.bytes_at(mark) + heap::warm_bytes() as u64).saturating_sub(self.used_bytes()) as usize
    }

    /// Whether `bytes` more would fit below `mark`, once what nobody uses has gone back.
    pub fn has_room(&self, bytes: usize, mark: Mark) -> bool {
        let lacking_bytes = || self.used_bytes().saturating_add(bytes as u64).saturating_sub(self.bytes_at(mark));
        // The reading counts freed memory, and claims that may have been used already.
        let fits_without = |freed_bytes| {
            heap::give_back(freed_bytes);
            self.weight_bytes.store(resident_bytes(), Relaxed);
            lacking_bytes() == 0
        };
        if lacking_bytes() == 0 || fits_without(bytes) {
            return true;
        }
        // A statement can't wait for the next release, and its mark leaves room for the pages that return.
        if mark == Mark::GreedyStatements {
            self.release_program(URGENT_PROGRAM_RELEASE_SPACING);
            self.weight_bytes.store(resident_bytes(), Relaxed);
        }
        match lacking_bytes() {
            0 => true,
            lacking_bytes => lacking_bytes <= heap::warm_bytes() as u64 && fits_without(usize::MAX),
        }
    }

    /// The same, for a caller that is about to use them.
    pub fn claim(&self, bytes: usize, mark: Mark) -> bool {
        let fits = self.has_room(bytes, mark);
        if fits {
            self.weight_bytes.fetch_add(bytes as u64, Relaxed);
        }
        fits
    }

    /// Like [`Self::claim`], but gives merges and other requests a few seconds to make room for `what`.
    pub async fn wait_for(&self, bytes: usize, mark: Mark, what: &str) -> Result<()> {
        self.wait_until(bytes, mark, what, || self.claim(bytes, mark)).await
    }

    /// Waits as long for `fits`, which is about so many `bytes` below `mark`.
    pub(crate) async fn wait_until(&self, bytes: usize, mark: Mark, what: &str, fits: impl Fn() -> bool) -> Result<()> {
        let deadline = Instant::now() + LONGEST_WAIT;
        if fits() {
            return Ok(());
        }
        // Small blocks that have been freed still count as used.
        blocking(heap::give_back_all).await;
        while !fits() {
            if Instant::now() >= deadline || bytes as u64 > self.bytes_at(mark) {
                let (used, limit) = (self.used_bytes() >> 20, self.limit_bytes >> 20);
                return Err(Error::new(SqlState::OUT_OF_MEMORY, format!("a node has no memory to spare for {what}"))
                    .with_detail(format!(
                        "It uses {used} of its {limit} MiB, and {} more are needed.",
                        bytes.div_ceil(1 << 20)
                    ))
                    .with_hint("Try again with fewer rows at a time, or give the nodes more --memory."));
            }
            tokio::time::sleep(WAIT_STEP).await;
        }
        Ok(())
    }
}

/// What steps have been granted counts besides the resident size, though some of it is in that. The rest is not resident
/// yet, and a step that makes huge rows must leave room to send, merge and save them.
impl dataflow::StepMemory for Memory {
    fn grant(&self, granted_bytes: usize, more_bytes: usize) -> bool {
        if more_bytes as u64 > self.limit_bytes {
            return false;
        }
        let all_bytes = self.step_bytes.fetch_add(more_bytes, Relaxed) + more_bytes;
        let own_bytes = granted_bytes + more_bytes;
        let is_granted =
            self.has_room(all_bytes, Mark::Full) || self.spares_ordinary_step(more_bytes, own_bytes, all_bytes);
        if !is_granted {
            self.release(more_bytes);
        }
        is_granted
    }

    fn release(&self, bytes: usize) {
        self.step_bytes.fetch_sub(bytes, Relaxed);
    }

    fn work_bytes(&self) -> usize {
        ((self.limit_bytes / WORK_SHARE) as usize / self.workers).max(MIN_WORK_BYTES)
    }

    fn is_at_ease(&self) -> bool {
        !self.is_past(Mark::GreedyStatements)
    }
}

#[cfg(test)]
mod tests {
    use dataflow::StepMemory;

    use super::*;

    #[test]
    fn a_node_that_is_full_of_shards_grants_ordinary_steps_unless_it_is_shedding_views() {
        // So large that the tests' own memory does not count.
        let memory = Memory::new(1 << 40);
        let _shards = memory.reserve(memory.bytes_at(Mark::Full));
        assert!(memory.grant(0, 8 << 20));
        assert!(!memory.grant(8 << 20, 16 << 20));
        memory.set_shedding(true);
        assert!(!memory.grant(8 << 20, 1 << 20));
        memory.set_shedding(false);
        assert!(memory.grant(8 << 20, 1 << 20));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn no_step_takes_a_node_past_its_limit() {
        assert!(!Memory::new(1 << 20).grant(0, 1 << 10));
    }
}
