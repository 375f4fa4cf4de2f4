//! Bounds the bytes of producers' batches that are not yet answered.
//!
//! Batches that wait for a table's lock, or its views, have a budget of their own, so they can't keep out the producers of other
//! tables. Statements take from neither: their rows are already counted in the memory for queries, and the holder of a
//! lock must never wait for the batches that it holds back. Small batches have a reserve besides, so that they need not
//! queue behind one that takes the whole budget.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The reserve for small batches is the budget divided by this.
const RESERVES_IN_A_BUDGET: u32 = 8;

pub struct Budget {
    limit_bytes: u32,
    moving: Arc<Semaphore>,
    blocked: Arc<Semaphore>,
    reserve: Arc<Semaphore>,
}

/// One batch's part of the [`Budget`], until it is dropped.
pub struct Reservation {
    permit: OwnedSemaphorePermit,
    /// Where it goes if a lock holds the batch back. `None` once it is there.
    blocked: Option<Arc<Semaphore>>,
}

impl Budget {
    pub fn new(limit_bytes: u32) -> Self {
        let semaphore = || Arc::new(Semaphore::new(limit_bytes as usize));
        let reserve = Arc::new(Semaphore::new((limit_bytes / RESERVES_IN_A_BUDGET) as usize));
        Self { limit_bytes, moving: semaphore(), blocked: semaphore(), reserve }
    }

    /// Whether a write of this size fits the reserve.
    pub fn is_small(&self, size_bytes: usize) -> bool {
        size_bytes <= (self.limit_bytes / RESERVES_IN_A_BUDGET) as usize
    }

    pub fn is_half_full(&self) -> bool {
        self.moving.available_permits() <= self.limit_bytes() / 2
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes as usize
    }

    /// A batch may be larger than the whole budget. It then waits until it is alone. Its table may get locked during
    /// the wait, so `is_blocked` is asked again after it.
    pub async fn reserve(&self, size_bytes: usize, is_blocked: impl Fn() -> bool) -> Reservation {
        let permits = size_bytes.clamp(1, self.limit_bytes()) as u32;
        if !is_blocked() {
            let permit = tokio::select! {
                biased;
                permit = self.moving.clone().acquire_many_owned(permits) => permit,
                permit = self.reserve.clone().acquire_many_owned(permits), if self.is_small(size_bytes) => permit,
            };
            let permit = permit.expect("a budget is never closed");
            if !is_blocked() {
                return Reservation { permit, blocked: Some(self.blocked.clone()) };
            }
        }
        let permit = self.blocked.clone().acquire_many_owned(permits).await.expect("a budget is never closed");
        Reservation { permit, blocked: None }
    }
}

impl Reservation {
    /// Moves to the budget of blocked batches, if that has room.
    pub fn block(&mut self) {
        let permits = self.permit.num_permits() as u32;
        if let Some(Ok(permit)) = self.blocked.clone().map(|blocked| blocked.try_acquire_many_owned(permits)) {
            *self = Self { permit, blocked: None };
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn blocked_batches_wait_for_each_other_and_keep_no_other_out() {
        let budget = Budget::new(100);
        let mut first = budget.reserve(1000, || false).now_or_never().unwrap();
        assert!(budget.reserve(13, || false).now_or_never().is_none());
        first.block();
        assert!(budget.reserve(1, || true).now_or_never().is_none());
        assert!(budget.reserve(100, || false).now_or_never().is_some());
    }

    #[test]
    fn small_batches_pass_large_ones_that_have_the_budget_or_wait_for_it() {
        let budget = Budget::new(100);
        let _first = budget.reserve(1000, || false).now_or_never().unwrap();
        let mut second = Box::pin(budget.reserve(1000, || false));
        assert!((&mut second).now_or_never().is_none());
        let _small = budget.reserve(12, || false).now_or_never().unwrap();
        assert!(budget.reserve(1, || false).now_or_never().is_none());
    }

    #[test]
    fn a_batch_whose_table_is_locked_while_it_waits_keeps_no_other_out() {
        let budget = Budget::new(100);
        let is_locked = std::cell::Cell::new(false);
        let mut first = budget.reserve(100, || is_locked.get()).now_or_never().unwrap();
        let mut second = Box::pin(budget.reserve(100, || is_locked.get()));
        assert!((&mut second).now_or_never().is_none());
        is_locked.set(true);
        first.block();
        assert!((&mut second).now_or_never().is_none());
        assert!(budget.reserve(100, || false).now_or_never().is_some());
    }
}
