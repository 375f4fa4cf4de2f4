//! The clock of the request that a task is serving, which starts at its port.
//!
//! A request is due once its waits add up to [`TIME_LIMIT`]. It is also due that long after it arrived, if it has lost half of its
//! time to waits or stalls. So a short statement is answered in time however many steps it takes, and long work is not cut short.
//! Between the two lie statements that would have been in time but for a failure: see [`Unanswered`].

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt, stream};

use super::{PROMISE, TIME_LIMIT};

tokio::task_local! {
    static CLOCK: Cell<Clock>;
}

#[derive(Clone, Copy, Default)]
struct Clock {
    /// A stream has none, since its client sets its pace.
    arrived: Option<Instant>,
    waited: Duration,
    /// What it has lost to slow ticks in all its queues for locks.
    queued: Duration,
    unanswered: Option<Unanswered>,
    /// Whether it is part of a script that has outlasted the promise.
    is_in_long_script: bool,
}

/// A request whose client has heard nothing yet. It is refused rather than [made late](super::Pulse::has_made_late) by a failure.
#[derive(Clone, Copy)]
pub(crate) struct Unanswered {
    pub sent: Instant,
    /// Whether it has a write so large that ticks may stand still for it.
    pub has_long_ticks: bool,
}

impl Clock {
    fn start() -> Self {
        let sent = Instant::now();
        let unanswered = Some(Unanswered { sent, has_long_ticks: false });
        Self { arrived: Some(sent), unanswered, ..Self::default() }
    }
}

fn clock() -> Clock {
    CLOCK.try_with(Cell::get).unwrap_or_default()
}

fn set(new: Clock) {
    _ = CLOCK.try_with(|clock| clock.set(new));
}

/// Runs `work` as one request, whose steps share one deadline.
pub fn request<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CLOCK.scope(Cell::new(Clock::start()), work)
}

/// Runs one of any number of parts of the caller's request. The parts' waits are its work, and don't add up, but the
/// stalls since it arrived do.
pub fn part_of_request<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CLOCK.scope(Cell::new(Clock { waited: Duration::ZERO, ..clock() }), work)
}

/// For a step that another task takes while the caller's request waits, until the guard is dropped.
pub fn delegated<F: Future>(step: F) -> (impl Future<Output = F::Output>, impl Sized) {
    (CLOCK.scope(Cell::new(clock()), step), Wait::begin())
}

/// As [`request`], for one that is answered by a stream.
pub fn streamed_request<S: Stream>(answers: S) -> impl Stream<Item = S::Item> {
    let mut answers = Box::pin(answers);
    let mut so_far = Clock::default();
    stream::poll_fn(move |context| {
        CLOCK.sync_scope(Cell::new(so_far), || {
            let answer = answers.poll_next_unpin(context);
            so_far = clock();
            answer
        })
    })
}

/// Within [`request`], says that another one has just arrived.
pub fn next_request() {
    set(if clock().arrived.is_some() { Clock::start() } else { Clock::default() });
}

/// Goes on to a statement that was sent with the last, in the same transaction. Their waits don't add up, since a script may have
/// thousands. But its client has heard nothing yet, so a short one is answered in time as a whole.
pub fn next_statement() {
    let Clock { queued, unanswered, is_in_long_script, .. } = clock();
    let is_in_long_script = is_in_long_script || unanswered.is_some_and(|script| script.sent.elapsed() >= PROMISE);
    next_request();
    set(match unanswered {
        Some(_) if !is_in_long_script => Clock { queued, unanswered, ..clock() },
        _ => Clock { is_in_long_script, ..clock() },
    });
}

/// Lets the next part of a staged write or of a subscription wait for as long as a new request would.
pub(crate) fn next_part() {
    let arrived = clock().arrived.map(|_| Instant::now());
    set(Clock { arrived, waited: Duration::ZERO, queued: Duration::ZERO, ..clock() });
}

/// Says that the request's rows go at its client's pace from now on, so that its age says nothing of how long it has waited.
pub fn paced_by_client() {
    set(Clock { unanswered: None, ..clock() });
}

pub(crate) fn expect_long_ticks() {
    set(Clock { unanswered: unanswered().map(|it| Unanswered { has_long_ticks: true, ..it }), ..clock() });
}

pub(crate) fn unanswered() -> Option<Unanswered> {
    clock().unanswered
}

/// For how long the caller's request has waited so far.
pub(crate) fn waited() -> Duration {
    clock().waited
}

/// What the caller's request has lost to slow ticks in queues for locks.
pub(super) fn queued() -> Duration {
    clock().queued
}

/// Has [`queued`] be at least `total`.
pub(super) fn note_queued(total: Duration) {
    set(Clock { queued: queued().max(total), ..clock() });
}

/// One wait of the caller's request. It is counted when it is dropped.
pub(crate) struct Wait {
    /// If this wait goes on, the request is due [`TIME_LIMIT`] after this.
    pub began: Instant,
    /// As if the request's earlier waits had come directly before this one.
    counted_from: Instant,
}

impl Wait {
    pub fn begin() -> Self {
        let counted_from = ago(waited());
        Self { began: counted_from, counted_from }
    }

    /// The same for a wait that goes by the request's arrival too. `stalls` gives those between two instants.
    pub fn after_stalls(stalls: impl FnOnce(Instant, Instant) -> Duration) -> Self {
        let mut wait = Self::begin();
        if let Clock { arrived: Some(arrived), waited, .. } = clock() {
            let now = Instant::now();
            let left = time_left(now - arrived, waited.max(stalls(arrived, now)));
            wait.began = wait.began.min(ago(TIME_LIMIT.saturating_sub(left)));
        }
        wait
    }

    /// Ends it with the request's waits at `total`, since the rest of it was work.
    pub fn end_at_total(mut self, total: Duration) {
        self.counted_from = ago(total);
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        set(Clock { waited: self.counted_from.elapsed(), ..clock() });
    }
}

/// How long a request must now wait to have `taken` [`TIME_LIMIT`], and to have `lost` half of what it has taken.
pub(super) fn time_left(taken: Duration, lost: Duration) -> Duration {
    TIME_LIMIT.saturating_sub(taken).max(taken.saturating_sub(2 * lost))
}

fn ago(duration: Duration) -> Instant {
    let now = Instant::now();
    now.checked_sub(duration).unwrap_or(now)
}
