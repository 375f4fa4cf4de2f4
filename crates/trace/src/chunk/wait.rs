//! Lets a worker do other things while cold chunks are read for it.
//!
//! Within [`without_blocking`], a cursor, a probe or a merge that needs chunks which are still being read makes no progress: an
//! iterator gives an empty item. Its caller then begins a [`ReadWait`], and is woken when that is over. A caller that
//! goes on regardless is not held up for ever, nor does it spin. Its next call blocks, as it would on any other thread.

use std::cell::{Cell, RefCell};
use std::task::Waker;
use std::time::{Duration, Instant};

use super::Pin;

thread_local! {
    static WAKER: RefCell<Option<Waker>> = const { RefCell::new(None) };
    /// What the last call has stopped for, until its caller takes that.
    static AWAITED: RefCell<Vec<Pin>> = const { RefCell::new(Vec::new()) };
    static WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// How long the calling thread's work has been held up by reads of cold chunks, whether or not the thread was.
pub fn time_spent_reading() -> Duration {
    WAITED.get()
}

pub(super) fn count_wait(time: Duration) {
    WAITED.set(WAITED.get() + time);
}

/// Runs a `step` of a worker, which `waker` will have look for work again.
pub fn without_blocking<T>(waker: &Waker, step: impl FnOnce() -> T) -> T {
    struct Reset;
    impl Drop for Reset {
        fn drop(&mut self) {
            WAKER.set(None);
            AWAITED.take();
        }
    }
    WAKER.set(Some(waker.clone()));
    let _reset = Reset;
    step()
}

pub(super) fn may_block() -> bool {
    WAKER.with_borrow(Option::is_none)
}

/// Whether the caller is to stop until `pins` have been read.
pub(crate) fn must_stop_for<'a>(pins: impl Iterator<Item = &'a Pin>) -> bool {
    if may_block() || has_stopped_for_reads() {
        return false;
    }
    AWAITED.set(pins.filter(|pin| !pin.is_read()).cloned().collect());
    has_stopped_for_reads()
}

/// Whether something has stopped on this thread, and no [`ReadWait`] has begun for it.
pub fn has_stopped_for_reads() -> bool {
    AWAITED.with_borrow(|pins| !pins.is_empty())
}

/// The reads that one piece of work waits for, if any.
#[derive(Debug, Default)]
pub struct ReadWait {
    pins: Vec<Pin>,
    /// `None` if no tick waits with it.
    began: Option<Instant>,
}

impl ReadWait {
    /// Takes over what has stopped on this thread. It will count in [`time_spent_reading`].
    pub fn begin() -> Self {
        let wait = Self::begin_uncounted();
        Self { began: (!wait.pins.is_empty()).then(Instant::now), ..wait }
    }

    pub(crate) fn begin_uncounted() -> Self {
        Self { pins: AWAITED.take(), began: None }
    }

    /// If it says so, the worker will be woken.
    pub fn is_pending(&self) -> bool {
        // The last to be asked for is usually the last to come.
        let is_pending = |waker: &Waker| self.pins.iter().rev().any(|pin| pin.wake_when_read(waker));
        !self.pins.is_empty() && WAKER.with_borrow(|waker| waker.as_ref().is_some_and(is_pending))
    }

    /// Ends it, unless it [is pending](Self::is_pending).
    pub fn try_end(&mut self) -> bool {
        if self.is_pending() {
            return false;
        }
        let Self { pins, began } = std::mem::take(self);
        if let Some((began, ended)) = began.zip(pins.iter().filter_map(Pin::read_at).max()) {
            count_wait(ended.saturating_duration_since(began));
        }
        true
    }
}
