//! Has steps that can't be refused memory take turns at huge blocks, while their node is short of it.
//!
//! A step that sorts, merges or saves a huge row holds it several times over, and all workers can come to one at the same
//! moment. A table or a spine can't be left half changed, so such a step waits where a view's would fail.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use super::{Mark, Memory, SMALL_STEP_SHARE};

/// A turn takes a fraction of a second. This only keeps a step that is stuck, on its disk say, from stopping the others.
const MAX_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Turn {
    is_taken: Mutex<bool>,
    ended: Condvar,
}

impl Turn {
    /// Says whether it came in time.
    fn take(&self) -> bool {
        let mut is_taken = self.is_taken.lock();
        self.ended.wait_while_for(&mut is_taken, |is_taken| *is_taken, MAX_WAIT);
        !std::mem::replace(&mut *is_taken, true)
    }

    fn end(&self) {
        *self.is_taken.lock() = false;
        self.ended.notify_one();
    }
}

thread_local!(static STEP: RefCell<Option<Step>> = const { RefCell::new(None) });

/// The one that is under way on a thread.
struct Step {
    memory: Arc<Memory>,
    /// The thread's count when the step began.
    began_bytes: isize,
    granted_bytes: usize,
    /// Once it has waited: whether it got the turn.
    has_turn: Option<bool>,
}

impl Step {
    /// Returns once a block of `bytes` may be allocated, with how much may be before the next call.
    fn claim(&mut self, bytes: usize) -> usize {
        let small_bytes = (self.memory.limit_bytes / SMALL_STEP_SHARE) as usize;
        if bytes > small_bytes {
            let held_bytes = heap::thread_bytes().wrapping_sub(self.began_bytes).max(0) as usize;
            let more_bytes = held_bytes.saturating_add(bytes).saturating_sub(self.granted_bytes);
            self.granted_bytes += more_bytes;
            let all_bytes = self.memory.step_bytes.fetch_add(more_bytes, Relaxed).saturating_add(more_bytes);
            if self.has_turn.is_none() && !self.memory.has_room(all_bytes, Mark::Inserts) {
                // A view must not be refused for what is only waited for.
                self.memory.step_bytes.fetch_sub(self.granted_bytes, Relaxed);
                self.has_turn = Some(self.memory.turn.take());
                self.memory.step_bytes.fetch_add(self.granted_bytes, Relaxed);
            }
        }
        bytes.max(small_bytes)
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        self.memory.step_bytes.fetch_sub(self.granted_bytes, Relaxed);
        if self.has_turn == Some(true) {
            self.memory.turn.end();
        }
    }
}

/// Runs `step`, which may have to wait for another such step before it allocates a huge block.
pub(crate) fn in_turn<T>(memory: &Arc<Memory>, step: impl FnOnce() -> T) -> T {
    struct Ending;
    impl Drop for Ending {
        fn drop(&mut self) {
            STEP.take();
        }
    }
    let began_bytes = heap::thread_bytes();
    STEP.set(Some(Step { memory: memory.clone(), began_bytes, granted_bytes: 0, has_turn: None }));
    let _ending = Ending;
    let ask = |bytes| Some(STEP.with_borrow_mut(|step| step.as_mut().map_or(bytes, |step| step.claim(bytes))));
    heap::limited(ask, step).expect("the system has no memory left for a step")
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::sync::Barrier;
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: heap::Allocator = heap::Allocator;

    #[test]
    fn steps_hold_huge_blocks_together_only_while_there_is_room() {
        const HUGE_BYTES: usize = 1 << 30;
        let (full, holders) = (Arc::new(Memory::new(1 << 20)), AtomicUsize::new(0));
        let alone = || {
            let _block = black_box(Vec::<u8>::with_capacity(HUGE_BYTES));
            let others = holders.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_millis(5));
            holders.fetch_sub(1, Relaxed);
            let has_waited_in_vain = STEP.with_borrow(|step| step.as_ref().unwrap().has_turn == Some(false));
            (others > 0, has_waited_in_vain)
        };
        let outcomes = std::thread::scope(|scope| {
            [(); 4].map(|()| scope.spawn(|| in_turn(&full, alone))).map(|thread| thread.join().unwrap())
        });
        assert!(outcomes.iter().any(|(_, in_vain)| *in_vain) || outcomes.iter().all(|(overlaps, _)| !overlaps));
        assert!(full.step_bytes.load(Relaxed) == 0 && !*full.turn.is_taken.lock());

        let (ample, all_hold_one) = (Arc::new(Memory::new(64 << 30)), Barrier::new(2));
        let together = || {
            let _block = black_box(Vec::<u8>::with_capacity(HUGE_BYTES));
            all_hold_one.wait();
            assert!(!*ample.turn.is_taken.lock());
        };
        std::thread::scope(|scope| (0..2).for_each(|_| drop(scope.spawn(|| in_turn(&ample, together)))));
    }
}
