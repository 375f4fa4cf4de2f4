//! The clock of the request that a task is serving, which starts at its port.
//!
//! A request is due once its waits add up to [`TIME_LIMIT`]. It is also due that long after it arrived, if it has lost half of its
//! time to waits or stalls. So a short statement is answered in time however many steps it takes, and long work is not cut short.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt, stream};

use super::TIME_LIMIT;

tokio::task_local! {
    static CLOCK: Cell<Clock>;
}

#[derive(Clone, Copy, Default)]
struct Clock {
    /// A stream has none, since its client sets its pace.
    arrived: Option<Instant>,
    waited: Duration,
}

fn clock() -> Clock {
    CLOCK.try_with(Cell::get).unwrap_or_default()
}

fn set(new: Clock) {
    _ = CLOCK.try_with(|clock| clock.set(new));
}

/// Runs `work` as one request, whose steps share one deadline.
pub fn request<F: Future>(work: F) -> impl Future<Output = F::Output> {
    CLOCK.scope(Cell::new(Clock { arrived: Some(Instant::now()), waited: Duration::ZERO }), work)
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
    set(Clock { arrived: clock().arrived.map(|_| Instant::now()), waited: Duration::ZERO });
}

/// For how long the caller's request has waited so far.
pub(crate) fn waited() -> Duration {
    clock().waited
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
        if let Clock { arrived: Some(arrived), waited } = clock() {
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
