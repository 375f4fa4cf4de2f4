//! Lets a reducer be written as plain loops, and still be run a bounded step at a time.
//!
//! A task is a future. It is pending whenever it has spent a step's fuel or has stopped for cold chunks, and each poll runs it
//! to the next such point. Between polls its owner can see what it has cost and what it holds, and can drop it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use trace::ReadWait;

/// Fuel counts visits to one update, each of some tens of nanoseconds, so this is a millisecond or two.
const STEP_FUEL: usize = 32_000;
/// Copying this much text costs about as much as one visit.
const BYTES_PER_FUEL: usize = 64;
/// So many items are sorted at once, within the cache and in under a millisecond.
const SORTED_BLOCK: usize = 4_096;
/// With fewer items, looking up a key for each comparison costs less than an allocation.
const MIN_CACHED_KEYS: usize = 5;

/// What a task has cost so far, and what it holds now.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub fuel: usize,
    pub held_bytes: usize,
}

/// Some work that gives a `T`.
pub(super) struct Task<T> {
    work: Pin<Box<dyn Future<Output = T> + Send>>,
    cost: Arc<Mutex<Cost>>,
    wait: ReadWait,
}

impl<T> Task<T> {
    pub fn new<F: Future<Output = T> + Send + 'static>(work: impl FnOnce(Meter) -> F) -> Task<T> {
        let cost = Arc::<Mutex<Cost>>::default();
        let meter = Meter { step_fuel: 0, held_bytes: 0, cost: cost.clone() };
        Task { work: Box::pin(work(meter)), cost, wait: ReadWait::default() }
    }

    /// Whether its next step would have to wait for the disk.
    pub fn is_blocked(&mut self) -> bool {
        !self.wait.try_end()
    }

    /// Does one step. It must not be called again once it has given the result.
    pub fn step(&mut self) -> Option<T> {
        match self.work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Some(result),
            Poll::Pending => {
                self.wait = ReadWait::begin();
                None
            }
        }
    }

    pub fn cost(&self) -> Cost {
        *self.cost.lock()
    }
}

/// Counts a task's work from the inside, and ends its steps.
pub(super) struct Meter {
    step_fuel: usize,
    held_bytes: usize,
    cost: Arc<Mutex<Cost>>,
}

impl Meter {
    /// Counts work, and ends the step if that makes enough.
    #[inline]
    pub fn spend(&mut self, fuel: usize) -> impl Future<Output = ()> + use<> {
        self.step_fuel += fuel;
        let must_pause = self.step_fuel >= STEP_FUEL;
        if must_pause {
            self.report();
        }
        pause_if(must_pause)
    }

    /// Follows each item of a probe, and ends the step if that has stopped for cold chunks.
    pub fn await_reads(&self) -> impl Future<Output = ()> + use<> {
        pause_if(trace::has_stopped_for_reads())
    }

    pub fn spend_bytes(&mut self, bytes: usize) -> impl Future<Output = ()> + use<> {
        self.spend(bytes / BYTES_PER_FUEL)
    }

    /// Counts work that was a step by itself.
    pub fn spend_step(&mut self) -> impl Future<Output = ()> + use<> {
        self.spend(STEP_FUEL)
    }

    /// Says that memory has been taken, or is about to be.
    pub fn hold(&mut self, bytes: usize) {
        self.held_bytes += bytes;
    }

    pub fn release(&mut self, bytes: usize) {
        self.held_bytes -= bytes;
    }

    /// Says that all has been released but `bytes`.
    pub fn hold_only(&mut self, bytes: usize) {
        self.held_bytes = bytes;
    }

    #[cold]
    fn report(&mut self) {
        let mut cost = self.cost.lock();
        cost.fuel += std::mem::take(&mut self.step_fuel);
        cost.held_bytes = self.held_bytes;
    }

    /// Makes `items` so many defaults. Their memory becomes resident a step at a time.
    pub async fn reset<T: Clone + Default>(&mut self, items: &mut Vec<T>, len: usize) {
        items.clear();
        items.reserve(len);
        while len - items.len() > STEP_FUEL {
            items.resize(items.len() + STEP_FUEL, T::default());
            self.spend_step().await;
        }
        items.resize(len, T::default());
    }

    /// Sorts blocks of `items`, and then merges them.
    pub async fn sort<T: Copy, K: Ord>(&mut self, items: &mut [T], key: impl Fn(&T) -> K) {
        for block in items.chunks_mut(SORTED_BLOCK) {
            if block.len() < MIN_CACHED_KEYS {
                block.sort_unstable_by_key(&key);
            } else {
                let mut keyed = Vec::from_iter(block.iter().map(|&item| (key(&item), item)));
                keyed.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
                block.iter_mut().zip(keyed).for_each(|(item, (_, sorted))| *item = sorted);
            }
            self.spend(block.len()).await;
        }
        if items.len() <= SORTED_BLOCK {
            return;
        }
        let firsts = (0..items.len()).step_by(SORTED_BLOCK);
        let mut heads = BinaryHeap::from_iter(firsts.map(|index| Reverse((key(&items[index]), index))));
        let mut merged = Vec::with_capacity(items.len());
        while let Some(mut head) = heads.peek_mut() {
            let Reverse((_, index)) = *head;
            merged.push(items[index]);
            let next = index + 1;
            if next == items.len() || next.is_multiple_of(SORTED_BLOCK) {
                PeekMut::pop(head);
            } else {
                *head = Reverse((key(&items[next]), next));
                drop(head);
            }
            self.spend(1).await;
        }
        for (items, merged) in items.chunks_mut(STEP_FUEL).zip(merged.chunks(STEP_FUEL)) {
            items.copy_from_slice(merged);
            self.spend_bytes(size_of_val(merged)).await;
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.report();
    }
}

fn pause_if(mut must_pause: bool) -> impl Future<Output = ()> {
    std::future::poll_fn(move |_| if std::mem::take(&mut must_pause) { Poll::Pending } else { Poll::Ready(()) })
}
