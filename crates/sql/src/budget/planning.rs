//! Bounds the time, the memory and the stack that parsing and planning take.
//!
//! A short statement can ask for a huge plan in more ways than can be listed. So the few functions that every pass
//! uses to walk a syntax tree, an expression or a plan call [`step`], which unwinds to [`Planning::run`] once a limit
//! is passed. Unwinding, and not a `Result`, leaves the passes pure, and gives none the chance to ignore the error and
//! go on to a plan that other nodes would not make.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use crate::{Error, Result};

/// Planning may use this much stack, and starts with half as much again for the libraries that it calls.
const MAX_STACK_BYTES: usize = 8 << 20;
/// For any thread that handles a plan. What was made within the limit takes no more to run, print or drop.
pub const STACK_BYTES: usize = 4 * MAX_STACK_BYTES;
/// Reading the thread's CPU time is a system call, which takes as long as some dozens of steps.
const STEPS_PER_CHECK: u32 = 256;
/// About a quarter of a second, for which every writer will wait. Unlike the limit on time, which is left for slow
/// libraries, it refuses the same statements on every machine.
const MAX_DEFINITION_STEPS: u32 = 1_000_000;

thread_local! {
    static PROGRESS: Cell<Option<Progress>> = const { Cell::new(None) };
    static STEPS: Cell<u32> = const { Cell::new(0) };
    static WAS_SLOW: Cell<bool> = const { Cell::new(false) };
}

/// What is being planned, which decides its limits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Planning {
    /// Only its own client waits for it.
    Statement,
    /// Every node will plan it again within a tick, and at each start.
    Definition,
    /// Definitions that have been accepted. They can't be refused now, however slow or full the node is.
    Replay,
}

#[derive(Clone, Copy)]
struct Progress {
    planning: Planning,
    base_bytes: isize,
    stack_left_bytes: usize,
    /// The thread's CPU time at the first check. Most statements never come to one.
    began: Option<Duration>,
}

impl Planning {
    fn max_cpu_time(self) -> Duration {
        Duration::from_secs(if self == Self::Definition { 1 } else { 10 })
    }

    /// A statement has only the limit of the memory for queries.
    fn max_bytes(self) -> isize {
        if self == Self::Definition { 64 << 20 } else { isize::MAX }
    }

    /// Runs `plan` within the limits. If it is part of other planning, the limits are those of the whole.
    pub fn run<T>(self, plan: impl FnOnce() -> Result<T>) -> Result<T> {
        if PROGRESS.get().is_some() {
            return plan();
        }
        let outcome = stacker::maybe_grow(MAX_STACK_BYTES / 2 * 3, STACK_BYTES, || {
            let base_bytes = heap::thread_bytes();
            PROGRESS.set(Some(Progress { planning: self, base_bytes, stack_left_bytes: stack_left(), began: None }));
            STEPS.set(0);
            let plan = || if self == Self::Replay { heap::unlimited(plan) } else { super::refusable(plan) };
            let outcome = catch_unwind(AssertUnwindSafe(plan));
            PROGRESS.set(None);
            outcome
        });
        outcome.unwrap_or_else(|panic| Err(*panic.downcast::<Error>().unwrap_or_else(|other| resume_unwind(other))))
    }
}

/// Counts one small step of planning. Outside [`Planning::run`] it does nothing.
pub fn step() {
    let Some(progress) = PROGRESS.get() else { return };
    if let Err(error) = progress.check()
        && progress.planning != Planning::Replay
    {
        give_up(error);
    }
}

/// How many steps the enclosing [`Planning::run`] has taken.
pub(crate) fn steps_taken() -> usize {
    STEPS.get() as usize
}

/// Whether the enclosing [`Planning::run`] is a [`Planning::Replay`].
pub(crate) fn is_replaying() -> bool {
    PROGRESS.get().is_some_and(|progress| progress.planning == Planning::Replay)
}

/// The `outcome` of a check. Within planning a failure is treated as in [`step`], so that no pass sees it.
pub(super) fn unless_replaying(outcome: Result<()>) -> Result<()> {
    match PROGRESS.get() {
        None => outcome,
        Some(Progress { planning: Planning::Replay, .. }) => Ok(()),
        Some(_) => outcome.map_err(|error| give_up(error)),
    }
}

impl Progress {
    fn check(mut self) -> Result<()> {
        let stack_bytes = self.stack_left_bytes.saturating_sub(stack_left());
        if stack_bytes > MAX_STACK_BYTES {
            return Err(Error::too_complex().with_detail("It is nested too deeply."));
        }
        super::memory::claim(stack_bytes)?;
        STEPS.set(STEPS.get().wrapping_add(1));
        if heap::thread_bytes().wrapping_sub(self.base_bytes) > self.planning.max_bytes() {
            return Err(Error::too_complex().with_detail("Its plan is too large."));
        }
        if self.planning == Planning::Definition && STEPS.get() > MAX_DEFINITION_STEPS {
            return Err(Error::too_complex().with_detail("Its plan is too large."));
        }
        if !WAS_SLOW.take() && !STEPS.get().is_multiple_of(STEPS_PER_CHECK) {
            return Ok(());
        }
        let now = thread_cpu_time();
        let began = *self.began.get_or_insert(now);
        PROGRESS.set(Some(self));
        if now - began > self.planning.max_cpu_time() {
            return Err(
                Error::too_complex().with_detail(format!("Planning may take {:?}.", self.planning.max_cpu_time()))
            );
        }
        super::check()
    }
}

/// Makes the next [`step`] look at the time, after one that may have been slow.
pub fn after_slow_step() {
    WAS_SLOW.set(true);
}

/// Ends the enclosing [`Planning::run`] with `error`. It is no panic, and no hook sees it.
pub(crate) fn give_up(error: Error) -> ! {
    resume_unwind(Box::new(error))
}

fn stack_left() -> usize {
    stacker::remaining_stack().unwrap_or(0)
}

pub(super) fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it only writes to `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
