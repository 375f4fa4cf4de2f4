//! Charges all that a statement allocates to the memory for queries, and stops it at the allocation that is too much.
//!
//! Nothing is estimated: the allocator counts for each thread, and the count goes to the [`Account`] that the thread is
//! working for. A query has one for as long as it runs, which its tasks share. Other work has one for each poll.
//!
//! Within [`refusable`] the allocator asks the account before it passes what has been charged. Elsewhere the count is
//! charged at the next [`check`](super::check), since work there may share its data with others, and must not unwind.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Poll, ready};

use arrow::array::RecordBatch;
use datafusion::common::runtime::JoinSetTracer;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use futures::future::{BoxFuture, poll_fn};
use futures::{FutureExt, StreamExt, stream};

use super::RESOURCES;
use crate::{Error, Result, RowStream, SignedStream, SqlState};

/// The name under which accounts are charged.
pub const RUNNING_WORK: &str = "work";
/// A few batches of rows. Only work within its first time slice has this much uncharged, and there is little of that.
const FREE_BYTES: usize = 2 << 20;
/// Less than this is not charged for while it is kept, so that lookups work on a full node.
const FREE_KEPT_BYTES: usize = 128 << 10;
/// Memory is asked for this much ahead. It also pays for the thread of long work.
const SPARE_BYTES: usize = 256 << 10;
/// Work that is refused memory may allocate this much more, once. It then mostly ends at a check, and otherwise unwinds
/// from the loop that is greedy, and not from whatever happened to come next, such as a library's first use of a static.
const OVERDRAFT_BYTES: usize = 256 << 10;
/// Memory is plentiful while statements have no more than their limit divided by this.
const PLENTIFUL_SHARE: usize = 32;

thread_local! {
    static METER: RefCell<Option<Meter>> = const { RefCell::new(None) };
    /// What the current poll may have uncharged. Long polls have a thread each, so together they would have much.
    static POLL_FREE_BYTES: Cell<usize> = const { Cell::new(FREE_BYTES) };
}

/// What some work holds, on whichever threads it has run. Dropping it ends the charge.
#[derive(Default)]
struct Account {
    balance: Mutex<Balance>,
    /// Whether it lasts from one poll to the next.
    is_lasting: bool,
    /// So much has been reserved in another way.
    prepaid_bytes: usize,
}

#[derive(Default)]
struct Balance {
    held_bytes: usize,
    charge: Option<MemoryReservation>,
}

/// Adds one thread's count to an account.
struct Meter {
    account: Arc<Account>,
    /// The thread's count when it was last added.
    reading_bytes: isize,
    /// How far the count may grow from there without being added again.
    granted_bytes: usize,
    is_overdrawn: bool,
}

impl Meter {
    fn grown_bytes(&self) -> isize {
        heap::thread_bytes().wrapping_sub(self.reading_bytes)
    }

    /// Makes sure that `bytes` more may be allocated, and returns how many may.
    fn claim(&mut self, bytes: usize) -> Result<usize> {
        match self.granted_bytes.checked_add_signed(-self.grown_bytes()) {
            Some(left_bytes) if left_bytes >= bytes => Ok(left_bytes),
            _ => self.settle(bytes, POLL_FREE_BYTES.get()).map(|()| self.granted_bytes),
        }
    }

    /// Charges for what the account holds and for `bytes` more, unless that comes to no more than `free_bytes`.
    fn settle(&mut self, bytes: usize, free_bytes: usize) -> Result<()> {
        let Some(resources) = RESOURCES.get() else { return Ok(()) };
        let mut balance = self.account.balance.lock().unwrap_or_else(PoisonError::into_inner);
        let held_bytes = balance.held_bytes.saturating_add_signed(self.grown_bytes());
        balance.held_bytes = held_bytes;
        self.reading_bytes = heap::thread_bytes();
        self.granted_bytes = 0;
        heap::ask_again();

        let prepaid_bytes = self.account.prepaid_bytes;
        let needed_bytes = held_bytes.saturating_add(bytes).saturating_sub(prepaid_bytes).min(isize::MAX as usize / 2);
        if needed_bytes <= free_bytes {
            balance.charge.iter().for_each(|charge| _ = charge.free());
            self.granted_bytes = prepaid_bytes + free_bytes - held_bytes;
            return Ok(());
        }
        let charge =
            balance.charge.get_or_insert_with(|| MemoryConsumer::new(RUNNING_WORK).register(&resources.memory));
        if !(needed_bytes..=needed_bytes + 2 * SPARE_BYTES).contains(&charge.size()) {
            charge.try_resize(needed_bytes + SPARE_BYTES).map_err(|_| out_of_memory())?;
        }
        self.granted_bytes = prepaid_bytes + charge.size() - held_bytes;
        self.is_overdrawn = false;
        Ok(())
    }
}

fn with_meter(work: impl FnOnce(&mut Meter) -> Result<()>) -> Result<()> {
    METER.with_borrow_mut(|meter| meter.as_mut().map_or(Ok(()), work))
}

/// Fails unless the thread's work may keep what it has, and `bytes` more.
pub(super) fn claim(bytes: usize) -> Result<()> {
    with_meter(|meter| meter.claim(bytes).map(drop))
}

/// For long work that is about to wait. All that it keeps is charged, and what it has freed is for others again.
pub(super) fn charge_all() -> Result<()> {
    with_meter(|meter| meter.settle(1, 0))
}

/// Says whether the current poll has proved long, after which nothing that it allocates is free.
pub(super) fn set_long(is_long: bool) {
    POLL_FREE_BYTES.set(if is_long { 0 } else { FREE_BYTES });
}

/// The allocator's question, before it gives `bytes` that have not been granted.
fn ask(bytes: usize) -> Option<usize> {
    METER.with(|meter| {
        // The meter's own few allocations are not refused.
        let Ok(mut meter) = meter.try_borrow_mut() else { return Some(bytes) };
        let Some(meter) = meter.as_mut() else { return Some(bytes) };
        meter.claim(bytes).ok().or_else(|| {
            let was_overdrawn = std::mem::replace(&mut meter.is_overdrawn, true);
            (!was_overdrawn && bytes <= OVERDRAFT_BYTES).then_some(OVERDRAFT_BYTES)
        })
    })
}

/// Runs `work`, and fails at the allocation that its statement has no memory for. Outside a budget nothing is refused.
///
/// It may be ended anywhere, so it must change nothing that outlives a failure.
pub fn refusable<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    if METER.with_borrow(Option::is_none) {
        return work();
    }
    match catch_unwind(AssertUnwindSafe(|| heap::limited(ask, work))) {
        Ok(outcome) => outcome.unwrap_or_else(|heap::Refused| Err(out_of_memory())),
        Err(cause) => Err(error_of_panic(cause)),
    }
}

/// Arrow panics before it asks for a buffer that its offsets could not reach. What unwinds on purpose has no message,
/// and goes on.
fn error_of_panic(cause: Box<dyn Any + Send>) -> Error {
    match cause.downcast_ref::<String>().map(String::as_str).or(cause.downcast_ref::<&str>().copied()) {
        Some(message) if message.to_lowercase().contains("offset overflow") => {
            Error::new(SqlState::LIMIT_EXCEEDED, "one batch of rows would have over 2 GiB in a column")
        }
        Some(message) => Error::internal(message),
        None => resume_unwind(cause),
    }
}

/// While this lives the thread works for another account, or for none, and the one before is not charged.
pub(super) struct Switch {
    outer: Option<Meter>,
    began_bytes: isize,
}

impl Switch {
    fn to(account: Option<Arc<Account>>) -> Self {
        let began_bytes = heap::thread_bytes();
        let meter = |account| Meter { account, reading_bytes: began_bytes, granted_bytes: 0, is_overdrawn: false };
        Self { outer: METER.replace(account.map(meter)), began_bytes }
    }

    /// To an account for one poll, unless the thread has one already, or the process sets no limit.
    pub(super) fn for_poll(prepaid_bytes: usize) -> Option<Self> {
        let account = || Arc::new(Account { prepaid_bytes, ..Account::default() });
        (RESOURCES.get().is_some() && METER.with_borrow(Option::is_none)).then(|| Self::to(Some(account())))
    }
}

impl Drop for Switch {
    fn drop(&mut self) {
        drop(METER.replace(self.outer.take()));
        move_count(self.began_bytes.wrapping_sub(heap::thread_bytes()));
    }
}

/// Counts `bytes` for the thread's account as if it had allocated them, or freed them if they are negative.
fn move_count(bytes: isize) {
    METER.with_borrow_mut(|meter| {
        meter.iter_mut().for_each(|meter| meter.reading_bytes = meter.reading_bytes.wrapping_sub(bytes));
    });
    heap::ask_again();
}

impl Account {
    /// A new one for a query. `None` if the thread is within a query already, or the process sets no limit.
    fn for_query() -> Option<Arc<Self>> {
        let is_needed = RESOURCES.get().is_some() && Self::of_query().is_none();
        is_needed.then(|| Arc::new(Self { is_lasting: true, ..Self::default() }))
    }

    /// That of the query which this thread is working for.
    fn of_query() -> Option<Arc<Self>> {
        METER.with_borrow(|meter| meter.as_ref().map(|meter| &meter.account).filter(|it| it.is_lasting).cloned())
    }

    /// Runs one poll of the account's work, and charges for what is kept until the next.
    fn poll<T>(self: &Arc<Self>, poll: impl FnOnce() -> Poll<Result<T>>) -> Poll<Result<T>> {
        let charge_kept = || with_meter(|meter| meter.settle(0, FREE_KEPT_BYTES));
        // The poll may be long, and meanwhile no check sees the account that it interrupts.
        charge_kept()?;
        let _switch = Switch::to(Some(self.clone()));
        let polled = refusable(|| Ok(poll()))??;
        charge_kept()?;
        polled.map(Ok)
    }

    async fn govern<T>(self: &Arc<Self>, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut work = pin!(work);
        poll_fn(|context| self.poll(|| work.as_mut().poll(context))).await
    }
}

/// Runs `work` as [`refusable`] does, and charges for what it keeps between its polls too.
pub(crate) async fn metered<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    match Account::for_query() {
        Some(account) => account.govern(work).await,
        None => work.await,
    }
}

/// The same, for work that goes on in the rows that `start` gives. Each batch is charged for until the next is asked for.
pub(crate) async fn metered_rows(start: impl Future<Output = Result<RowStream>>) -> Result<RowStream> {
    let Some(account) = Account::for_query() else { return start.await };
    let mut running = Some((account.govern(start).await?, account));
    let mut given: Option<RecordBatch> = None;
    let rows = stream::poll_fn(move |context| {
        let Some((rows, account)) = &mut running else { return Poll::Ready(None) };
        let next = ready!(account.poll(|| {
            // Its reader is done with it by now, so it is freed here, where that is counted.
            given = None;
            given = ready!(rows.poll_next_unpin(context)).transpose()?;
            Poll::Ready(Ok(given.clone()))
        }));
        if !matches!(next, Ok(Some(_))) {
            given = None;
            running = None;
        }
        Poll::Ready(next.transpose())
    });
    Ok(rows.boxed())
}

/// `batches`, which come from other nodes through what all requests share. Nothing is refused to that, or charged for it.
/// Each batch must own its buffers, which are charged to whoever takes it.
pub fn received(batches: SignedStream) -> SignedStream {
    /// Dropping a scan writes its cancellation to a link.
    struct Shared(Option<SignedStream>);
    impl Drop for Shared {
        fn drop(&mut self) {
            heap::unlimited(|| drop(self.0.take()));
        }
    }
    let mut shared = Shared(Some(batches));
    let batches = stream::poll_fn(move |context| {
        let Some(batches) = &mut shared.0 else { return Poll::Ready(None) };
        let next = {
            let _switch = Switch::to(None);
            ready!(heap::unlimited(|| batches.poll_next_unpin(context)))
        };
        if Account::of_query().is_some() {
            let bytes = next.iter().flatten().map(get_record_batch_memory_size).sum::<usize>();
            move_count(bytes as isize);
        }
        Poll::Ready(next)
    });
    batches.boxed()
}

/// Has each task that DataFusion spawns work for the account of the query that spawned it.
pub(super) struct InheritAccount;

type Output = Box<dyn Any + Send>;

impl JoinSetTracer for InheritAccount {
    fn trace_future(&self, task: BoxFuture<'static, Output>) -> BoxFuture<'static, Output> {
        let Some(account) = Account::of_query() else { return task };
        // DataFusion goes on unwinding in the task that waits for this one.
        async move { account.govern(task.map(Ok)).await.unwrap_or_else(|_| resume_unwind(Box::new(heap::Refused))) }
            .boxed()
    }

    /// Only the files that DataFusion makes itself have such tasks.
    fn trace_block(&self, task: Box<dyn FnOnce() -> Output + Send>) -> Box<dyn FnOnce() -> Output + Send> {
        task
    }
}

/// Memory that no account counts, such as a plan that is kept for later. It is charged for unless it is little.
#[derive(Default)]
pub struct Kept {
    charge: Option<MemoryReservation>,
    is_running_work: bool,
}

impl Kept {
    /// For rows on their way to a reader. Each copy of them is charged, so they may have as much as running work.
    pub fn in_transit() -> Self {
        Self { charge: None, is_running_work: true }
    }

    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let Some(resources) = RESOURCES.get().filter(|_| bytes > FREE_KEPT_BYTES) else {
            self.charge = None;
            return Ok(());
        };
        let name = if self.is_running_work { RUNNING_WORK } else { "kept" };
        let memory = self.charge.get_or_insert_with(|| MemoryConsumer::new(name).register(&resources.memory));
        heap::unlimited(|| memory.try_resize(bytes.min(isize::MAX as usize / 2))).map_err(|_| out_of_memory())
    }

    /// For memory that only makes work quicker. It is granted while statements have little of what they may.
    pub fn resize_if_plentiful(&mut self, bytes: usize) -> bool {
        let is_plentiful = RESOURCES.get().is_none_or(|resources| match resources.memory.memory_limit() {
            MemoryLimit::Finite(limit_bytes) => resources.memory.reserved() + bytes <= limit_bytes / PLENTIFUL_SHARE,
            MemoryLimit::Infinite | MemoryLimit::Unknown => true,
        });
        is_plentiful && self.resize(bytes).is_ok()
    }

    pub fn of(bytes: usize) -> Result<Self> {
        let mut kept = Self::default();
        kept.resize(bytes).map(|()| kept)
    }
}

/// What `make` gives, and how much memory that keeps.
pub fn measured<T>(make: impl FnOnce() -> T) -> (T, usize) {
    let before_bytes = heap::thread_bytes();
    let made = make();
    (made, heap::thread_bytes().wrapping_sub(before_bytes).max(0) as usize)
}

fn out_of_memory() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "the statement needs more memory than this node can spare")
        .with_hint("Use fewer rows or shorter values, or keep the answer in a materialized view.")
}
