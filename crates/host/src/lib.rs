//! Threads and sockets, or their stand-ins when nodes are simulated.
//!
//! The simulation runs whole nodes in one thread, so that a seed decides the order of everything. Code that a node runs
//! therefore starts threads only through this crate. It needs nothing from here for clocks, random numbers or files,
//! which the simulation replaces in the C library.
//!
//! Unless a [`Simulator`] is installed, which `deltrie` never does, each function is just what its name says.

mod syncs;

use std::io;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

pub use syncs::Syncs;

/// One end of a simulated connection.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The connections that arrive at a simulated port.
pub type Arrivals = mpsc::UnboundedReceiver<Box<dyn Socket>>;

/// A mistake that the simulation can switch on, to show that its checks would catch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Files are deleted before the names of those that replace them are durable.
    EarlyDeletion,
    /// Saved views are taken to be as new as the tables.
    StaleViews,
    /// What both a view's snapshot and its tail have is taken twice.
    OverlappingTail,
    /// A file gets its final name without having been synced.
    UnsyncedPublication,
    /// Void ticks are taken to be gone from the disk once a later generation has logged anything.
    TrustedCut,
    /// A tick counts as saved, though the store entered another generation while it was being written.
    OvertakenAppend,
    /// Records that should share a sync get none.
    UnsyncedGroup,
    /// Of the records that share a sync, only the first has its rows.
    HollowGroup,
    /// A tick whose sealing was put off answers more input than its workers are given.
    DroppedLateInput,
    /// A coordinator gives lookups their time as if it were the only voter.
    UnconfirmedLookup,
    /// A voter confirms a coordinator, whoever it has voted for since.
    UncheckedVote,
    /// A read goes on once the coordinator is confirmed, though its own node has not heard of the last commit.
    UnawaitedCommit,
    /// A lookup keeps what it read while its time was being confirmed, though that time proved to be later.
    StaleEarlyAnswer,
    /// Subscribers are told of a time that their view has not reached.
    OvertakenView,
    /// A subscriber is given rows that some owners have read beyond a round's end.
    EarlyRows,
    /// A subscriber's node overlooks that some of its rows were left out.
    SilentOmission,
    /// A message that is trimmed on its way does not say whose rows it has lost.
    SilentTrimming,
    /// Owners' pushed rows are put together, though they went by different hot keys.
    UncomparedHotKeys,
    /// A subscriber that joins a feed does not fetch what it has missed.
    UnfetchedGap,
    /// A long write claims its table beside a lock on one of its own keys.
    ClaimedLockedKeys,
}

/// A moment at which a delay or a death would be too rare if it were left to chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// A sync of the log has ended, and the next has yet to take the records that wait.
    BetweenSyncs,
    /// Several ticks' records have just shared a sync.
    SharedSync,
    /// An owner has sent some of an arrangement's changes, and has yet to say that they are all.
    AmidChanges,
    /// An owner is about to take its pictures for a round of pushes.
    BeforePush,
}

/// The world around simulated nodes. Each call is on behalf of the node that is running.
pub trait Simulator: Sync {
    /// How long the next piece of work on another thread takes.
    fn work_time(&self) -> Duration;
    /// How long the node stays at `moment`.
    fn delay_at(&self, moment: Moment) -> Duration;
    fn listen(&self) -> Arrivals;
    fn connect(&self, host: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;
    fn resident_bytes(&self) -> u64;
    /// The shares of its cores that others take and that are idle, or zeros if those are unknown.
    fn taken_and_idle_percent(&self) -> (u32, u32);
    /// What a node's arrangements may keep in memory, if that is not to follow from its limit.
    fn spill_budget_bytes(&self) -> Option<u64>;
    /// A node uses only the saved views that bear this number.
    fn saved_views_id(&self) -> u64;
    /// See [`scaled`].
    fn scale_divisor(&self) -> u64;
    fn planted_bug(&self) -> Option<Bug>;
}

static SIMULATOR: OnceLock<&'static dyn Simulator> = OnceLock::new();

/// Has every node of this process simulated, from now on.
pub fn install(simulator: &'static dyn Simulator) {
    assert!(SIMULATOR.set(simulator).is_ok(), "a process has one simulator");
}

pub fn simulator() -> Option<&'static dyn Simulator> {
    SIMULATOR.get().copied()
}

/// Always false in a release build, which therefore does not contain the bug.
pub fn is_planted(bug: Bug) -> bool {
    cfg!(debug_assertions) && simulator().is_some_and(|simulator| simulator.planted_bug() == Some(bug))
}

/// Whether any bug is, after which no invariant need hold.
pub fn has_planted_bug() -> bool {
    simulator().is_some_and(|simulator| simulator.planted_bug().is_some())
}

/// A threshold of size. The simulation lowers it, so that a few rows take the paths that millions would.
pub fn scaled(threshold: u64) -> u64 {
    simulator().map_or(threshold, |simulator| threshold.div_ceil(simulator.scale_divisor()))
}

/// Lets the simulation aim a fault at `moment`. It takes no time otherwise.
pub async fn reach(moment: Moment) {
    if let Some(delay) = simulator().map(|simulator| simulator.delay_at(moment)).filter(|delay| !delay.is_zero()) {
        tokio::time::sleep(delay).await;
    }
}

/// As [`tokio::task::spawn_blocking`]: `work` is done even if the handle is dropped.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    if simulator().is_none() {
        return tokio::task::spawn_blocking(work);
    }
    tokio::spawn(async {
        // Others may run both before it takes effect and before that is heard of.
        take_time().await;
        let outcome = work();
        take_time().await;
        outcome
    })
}

/// Runs `work` on a thread of its own, which it may block. It must call [`take_time`] or [`sleep`] between
/// its steps.
pub fn spawn_thread(thread: thread::Builder, work: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
    if simulator().is_some() {
        tokio::spawn(work);
        return Ok(());
    }
    let run = move || {
        let waker = Waker::from(Arc::new(Unpark(thread::current())));
        let mut work = std::pin::pin!(work);
        while work.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            thread::park();
        }
    };
    thread.spawn(run).map(drop)
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// Blocks a thread that [`spawn_thread`] has started.
pub async fn sleep(time: Duration) {
    match simulator() {
        None => thread::sleep(time),
        Some(_) => tokio::time::sleep(time).await,
    }
}

/// Sleeps until the wall clock shows a multiple of `period`, which is never for longer than that. To wake a process costs
/// more than most chores do, and those that wait here wake it together.
pub fn next_beat(period: Duration) -> tokio::time::Sleep {
    let into_period_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % period.as_nanos();
    tokio::time::sleep(period - Duration::from_nanos(into_period_ns as u64))
}

/// In a simulation, lets others run for as long as a step of work takes. Real work takes its time by itself.
pub async fn take_time() {
    match simulator().map(Simulator::work_time) {
        None => {}
        Some(Duration::ZERO) => tokio::task::yield_now().await,
        Some(time) => tokio::time::sleep(time).await,
    }
}
