//! Stops a step of a view at the allocation that its node can't spare.
//!
//! Nothing is estimated: the allocator counts what the step holds, and asks the node before it gives more. A step that is
//! refused gives a [`Fault`], whatever else came of it. So a lack of memory never decides what becomes of a row. It only
//! ever empties a whole view, on all workers.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use repr::{ArrangementId, OUT_OF_MEMORY_MARK};

use crate::fault::{Fault, Result};

/// A step may hold this much without asking, so that a view of a few changes goes on in a full node.
const FREE_BYTES: usize = 256 << 10;
/// Memory is asked for this much ahead.
const SPARE_BYTES: usize = 256 << 10;
/// A step that has been refused is ended at a block of this size. Smaller ones may be a library's first use of a static.
const MIN_REFUSED_BYTES: usize = 64 << 10;

/// What a node lets the steps of its views hold, on all its workers together.
///
/// It is called from within the allocator, and must not panic.
pub trait StepMemory: Send + Sync {
    /// Whether a step that has been granted `granted_bytes` may have `more_bytes`. If so, they are granted too.
    fn grant(&self, granted_bytes: usize, more_bytes: usize) -> bool;
    /// Takes back what was granted to a step.
    fn release(&self, bytes: usize);
    /// What a step may hold without asking.
    fn free_bytes(&self) -> usize {
        host::scaled(FREE_BYTES as u64) as usize
    }
    /// Work that can be cut, such as a build, is cut so that one worker holds about this much of it at a time.
    fn work_bytes(&self) -> usize {
        usize::MAX
    }
    /// Whether the node is well short of full, so that a view which it has emptied may fit.
    fn is_at_ease(&self) -> bool {
        false
    }
}

thread_local! {
    static METER: RefCell<Option<Meter>> = const { RefCell::new(None) };
    static REFUSED_STEPS: Cell<u64> = const { Cell::new(0) };
}

/// Of the step that is under way.
struct Meter {
    memory: Arc<dyn StepMemory>,
    /// The thread's count when the step began.
    began_bytes: isize,
    granted_bytes: usize,
    /// What it would have held, had it not been refused.
    refused_bytes: Option<usize>,
}

impl Meter {
    /// How much may be allocated from now on, if `bytes` may.
    fn claim(&mut self, bytes: usize) -> Option<usize> {
        let held_bytes = heap::thread_bytes().wrapping_sub(self.began_bytes).max(0) as usize;
        let needed_bytes = held_bytes.saturating_add(bytes).min(isize::MAX as usize / 2);
        if self.refused_bytes.is_none() && needed_bytes > self.memory.free_bytes().max(self.granted_bytes) {
            let more_bytes = needed_bytes + SPARE_BYTES - self.granted_bytes;
            if self.memory.grant(self.granted_bytes, more_bytes) {
                self.granted_bytes += more_bytes;
            } else {
                self.refused_bytes = Some(needed_bytes);
            }
        }
        match self.refused_bytes {
            None => Some(self.memory.free_bytes().max(self.granted_bytes) - held_bytes),
            Some(_) => (bytes < MIN_REFUSED_BYTES).then_some(bytes),
        }
    }
}

/// Ends the metering, however the step ends.
struct Metering;

impl Drop for Metering {
    fn drop(&mut self) {
        if let Some(meter) = METER.take() {
            meter.memory.release(meter.granted_bytes);
            REFUSED_STEPS.set(REFUSED_STEPS.get() + u64::from(meter.refused_bytes.is_some()));
        }
    }
}

/// Runs a `step` of `view` within `memory`. It may be ended anywhere, so after a fault all that it changes must be dropped.
pub(crate) fn within<T>(
    memory: &Arc<dyn StepMemory>,
    view: ArrangementId,
    step: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let began_bytes = heap::thread_bytes();
    METER.set(Some(Meter { memory: memory.clone(), began_bytes, granted_bytes: 0, refused_bytes: None }));
    let _metering = Metering;
    let outcome = heap::limited(|bytes| METER.with_borrow_mut(|meter| meter.as_mut()?.claim(bytes)), step);
    let what = match (outcome, METER.with_borrow(|meter| meter.as_ref()?.refused_bytes)) {
        (Ok(outcome), None) => return outcome,
        (_, Some(bytes)) => format!("{} MiB", bytes.div_ceil(1 << 20)),
        (Err(heap::Refused), None) => "a block".to_owned(),
    };
    Err(Fault(format!("{OUT_OF_MEMORY_MARK}{view} needed {what} for one step, which its node could not spare")))
}

/// How many steps this thread has been refused. What an expression keeps from one step to the next may have been left
/// half changed, and must be dropped when this grows.
pub fn refused_steps() -> u64 {
    REFUSED_STEPS.get()
}
