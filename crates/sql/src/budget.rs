//! What a statement may take of a node's threads and memory, and how it is stopped.
//!
//! Work for a client runs within a [`Budget`], and calls [`check`] between its steps. Each check makes sure that:
//!
//! - the client still wants the work;
//! - all that the work has allocated is charged to the memory for queries, whichever library allocated it. Planning and
//!   queries don't wait for a check: the allocator itself refuses them more (see [`memory`]);
//! - work that has had its thread for a time slice gives way. It hands the runtime's other tasks to a new thread, and
//!   takes turns with all other long work, so short requests never wait behind it.
//!
//! A worker has no budget, and checks do nothing there. What a view's expression gives must not depend on the load.

mod memory;
mod planning;

use std::cell::RefCell;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use datafusion::common::runtime::set_join_set_tracer;
use datafusion::execution::memory_pool::MemoryPool;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

pub use memory::{Kept, RUNNING_WORK, measured, received, refusable};
pub(crate) use memory::{metered, metered_rows};
pub use planning::{Planning, STACK_BYTES, after_slow_step, step};
pub(crate) use planning::{give_up, is_replaying, steps_taken};

use crate::{Error, Result, SqlState};

/// Long enough that giving way costs a few percent, and short enough that nobody notices the wait.
const TIME_SLICE: Duration = Duration::from_millis(10);
/// Time for a spare thread to wake, and take over the runtime's other tasks.
const HANDOVER: Duration = Duration::from_micros(200);
/// A library may keep a turn for many slices. After this long the next in line goes on without one.
const MAX_WAIT_FOR_TURN: Duration = Duration::from_millis(500);
/// Each has a thread. A runtime has 512 to spare, and writes to disk need some.
const MAX_LONG_RUNS: usize = 128;
/// A thread that has worked for long, or has allocated or freed this much, gives back what it no longer uses.
const CHURN_BYTES: usize = 8 << 20;

const TOO_BUSY: SqlState = SqlState::new(b"53000");

static RESOURCES: OnceLock<Resources> = OnceLock::new();
static LONG_RUNS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static RUN: RefCell<Option<Run>> = const { RefCell::new(None) };
}

/// What all the statements of this process share.
struct Resources {
    memory: Arc<dyn MemoryPool>,
    turns: Semaphore,
}

/// From now on budgets charge `memory`, and long work runs on `threads` at a time. Only the first call counts.
///
/// The allocator calls `memory`, so it must not panic, or take a lock that a statement may hold while it allocates.
pub fn share(memory: Arc<dyn MemoryPool>, threads: usize) {
    RESOURCES.get_or_init(|| {
        set_join_set_tracer(&memory::InheritAccount).expect("nothing else traces DataFusion's tasks");
        Resources { memory, turns: Semaphore::new(threads) }
    });
}

/// The terms on which some work runs.
#[derive(Clone, Default)]
pub struct Budget {
    deadline: Option<Instant>,
    /// Gives an error once the work is no longer wanted.
    is_wanted: Option<Arc<dyn Fn() -> Result<()> + Send + Sync>>,
    /// See [`Self::prepaid`].
    prepaid_bytes: Option<usize>,
}

/// Stops the work of a [`Budget`] when it is dropped.
pub struct StopOnDrop(Arc<AtomicBool>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Budget {
    /// For work that goes on until `is_wanted` fails. That is asked once in each time slice.
    pub fn new(is_wanted: impl Fn() -> Result<()> + Send + Sync + 'static) -> Self {
        Self { is_wanted: Some(Arc::new(is_wanted)), ..Self::default() }
    }

    pub fn until_dropped() -> (Self, StopOnDrop) {
        let dropped = Arc::new(AtomicBool::new(false));
        let guard = StopOnDrop(dropped.clone());
        let is_wanted = move || match dropped.load(Ordering::Relaxed) {
            true => Err(Error::new(SqlState::QUERY_CANCELED, "nobody is waiting for the answer")),
            false => Ok(()),
        };
        (Self::new(is_wanted), guard)
    }

    /// The same, and with an end after `limit`.
    pub fn for_at_most(self, limit: Duration) -> Self {
        Self { deadline: Instant::now().checked_add(limit), ..self }
    }

    /// The same for a producer's batch, which has waited for a turn and for `bytes` in a queue of its own, so that no query can hold
    /// it up. It takes no further turns, and is charged only for what it allocates beyond those.
    pub fn prepaid(self, bytes: usize) -> Self {
        Self { prepaid_bytes: Some(bytes), ..self }
    }

    /// Runs `work` within this budget, unless the thread is within one already.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> T {
        struct End;
        impl Drop for End {
            fn drop(&mut self) {
                RUN.take();
            }
        }
        if RUN.with_borrow(Option::is_some) {
            return work();
        }
        RUN.set(Some(Run::new(self.clone())));
        let _end = End;
        let _account = memory::Switch::for_poll(self.prepaid_bytes.unwrap_or(0));
        work()
    }

    /// Runs each poll of `work` within this budget.
    pub async fn govern<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        std::future::poll_fn(|context| self.run(|| work.as_mut().poll(context))).await
    }
}

/// One stay of some work on a thread: a poll, or a blocking call.
struct Run {
    budget: Budget,
    began: Instant,
    slice_began: Instant,
    slices: u32,
    /// [`heap::thread_bytes`] at the start.
    base_bytes: isize,
    turn: Option<SemaphorePermit<'static>>,
    /// The thread's CPU time when the work was first denied what long work needs.
    denied_at: Option<Duration>,
}

impl Run {
    fn new(budget: Budget) -> Self {
        let now = Instant::now();
        Self {
            budget,
            began: now,
            slice_began: now,
            slices: 0,
            base_bytes: heap::thread_bytes(),
            turn: None,
            denied_at: None,
        }
    }

    /// Ends a slice by the clock. On a busy machine even a lookup may seem long, having only waited for a core. So work
    /// is not denied what long work needs until it has computed for a slice more.
    fn end_timed_slice(&mut self) -> Result<()> {
        match self.end_slice() {
            Err(error) if self.slices == 0 && [TOO_BUSY, SqlState::OUT_OF_MEMORY].contains(&error.sqlstate) => {
                let now = planning::thread_cpu_time();
                if now - *self.denied_at.get_or_insert(now) < TIME_SLICE { Ok(()) } else { Err(error) }
            }
            outcome => outcome,
        }
    }

    fn check_wanted(&self) -> Result<()> {
        if self.budget.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return Err(Error::new(SqlState::QUERY_CANCELED, "canceling statement due to statement timeout"));
        }
        self.budget.is_wanted.as_ref().map_or(Ok(()), |is_wanted| is_wanted())
    }

    fn end_slice(&mut self) -> Result<()> {
        self.slice_began = Instant::now();
        self.check_wanted()?;
        let Some(resources) = RESOURCES.get() else { return Ok(()) };
        if self.budget.prepaid_bytes.is_some() {
            heap::unlimited(|| tokio::task::block_in_place(|| std::thread::sleep(HANDOVER)));
            return Ok(());
        }
        self.turn = None;
        memory::charge_all()?;
        if self.slices == 0 {
            let one_more = |runs| (runs < MAX_LONG_RUNS).then_some(runs + 1);
            LONG_RUNS.fetch_update(Ordering::Relaxed, Ordering::Relaxed, one_more).map_err(|_| {
                Error::new(TOO_BUSY, "this node is running too many slow statements").with_hint("Try again.")
            })?;
            memory::set_long(true);
        }
        self.slices += 1;
        let wait_for_turn = || {
            // If no thread has taken the tasks by the end of this closure, they come back. So it is tried again.
            if self.slices.is_power_of_two() {
                std::thread::sleep(HANDOVER);
            }
            let turn = async { tokio::time::timeout(MAX_WAIT_FOR_TURN, resources.turns.acquire()).await };
            Handle::current().block_on(turn).ok()?.ok()
        };
        self.turn = heap::unlimited(|| tokio::task::block_in_place(wait_for_turn));
        self.slice_began = Instant::now();
        Ok(())
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if self.slices > 0 {
            LONG_RUNS.fetch_sub(1, Ordering::Relaxed);
            memory::set_long(false);
        }
        if self.slices > 0 || heap::thread_bytes().abs_diff(self.base_bytes) > CHURN_BYTES {
            heap::give_back_small_blocks();
        }
    }
}

fn within_run(ask: impl FnOnce(&mut Run) -> Result<()>) -> Result<()> {
    RUN.with_borrow_mut(|run| run.as_mut().map_or(Ok(()), ask))
}

/// Fails if the thread's work must stop. It may wait for a turn, so the caller must hold no lock that others take.
pub fn check() -> Result<()> {
    within_run(|run| {
        memory::claim(0)?;
        if run.slice_began.elapsed() < TIME_SLICE { Ok(()) } else { run.end_timed_slice() }
    })
}

/// All of `items`, with a [`check`] after each.
pub fn collect<T>(items: impl Iterator<Item = T>) -> Result<Vec<T>> {
    items.map(|item| check().map(|()| item)).collect()
}

/// As [`check`], for work that only waits, and so needs no turn.
pub fn check_wanted() -> Result<()> {
    within_run(|run| run.check_wanted())
}

/// Runs `work` though it is no longer wanted, because to stop would leave something half done.
pub fn to_its_end<T>(work: impl FnOnce() -> T) -> T {
    let exchange = |budget| RUN.with_borrow_mut(|run| Some(std::mem::replace(&mut run.as_mut()?.budget, budget)));
    let budget = exchange(Budget::default());
    let outcome = work();
    budget.and_then(exchange);
    outcome
}

/// Gives way now, for a caller whose next step has no checks and may outlast a time slice.
pub(crate) fn before_slow_step() -> Result<()> {
    let give_way = |run: &mut Run| if run.slices == 0 { run.end_slice() } else { Ok(()) };
    planning::unless_replaying(within_run(give_way).and_then(|()| check()))
}

/// Runs a library's `work`, which has no checks and may outlast a time slice, where it holds up no short request.
pub async fn aside<T>(work: impl Future<Output = T>) -> Result<T> {
    if RESOURCES.get().is_none() {
        return Ok(work.await);
    }
    let run = || {
        within_run(Run::end_slice)?;
        let outcome = refusable(|| Ok(Handle::current().block_on(work)))?;
        check().map(|()| outcome)
    };
    heap::unlimited(|| tokio::task::block_in_place(run))
}

/// Whether the current poll has been long enough that its task should yield, which is cheaper than giving way.
pub(crate) fn should_yield() -> bool {
    RESOURCES.get().is_some()
        && RUN.with_borrow(|run| run.as_ref().is_some_and(|it| it.began.elapsed() > TIME_SLICE / 4))
}
