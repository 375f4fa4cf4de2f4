//! How long a request waits for a failure to be handled.
//!
//! A request takes several steps, and a cluster in trouble may commit a tick now and then. So all its waits count
//! together. Once they are long enough, it gives up as soon as ticks stand still. A cluster that is only busy,
//! with ticks of under 3 s, refuses nothing that needs no lock.
//!
//! All who waited through a failure queue for their locks at once when ticks resume. So a request that has met a failure and has
//! queued is held to the same limit in that step and in all later ones, even while ticks go on.
//!
//! Each holder of a lock needs several ticks, so a queue multiplies slow ones. A request also leaves a queue if that was most of
//! its wait. Otherwise it waits for other clients' transactions for as long as they last.

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt, stream};
use sql::Result;

use crate::core::{Core, LocalTopology};
use crate::errors::{queued_too_long, unavailable};

/// Clients are promised 15 s.
const TIME_LIMIT: Duration = Duration::from_secs(13);
/// In a queue of slow ticks it is less, since whoever gets the lock needs some such ticks too.
const SLOW_QUEUE_LIMIT: Duration = Duration::from_secs(11);
/// Ticks stand still if none has committed for this long,
const STALL: Duration = Duration::from_secs(3);
/// or for this long, if a generation has ended during the wait.
const STALL_IN_A_FAILURE: Duration = Duration::from_secs(1);
/// What an attempt gets however late it begins. An owner speaks every second.
const LAST_TRY: Duration = Duration::from_millis(1500);
/// Between attempts at something that a failure made impossible for now.
const RETRY_PAUSE: Duration = Duration::from_millis(25);

tokio::task_local! {
    static WAITED: Cell<Duration>;
    /// Whether the request has queued for a lock.
    static HAS_QUEUED: Cell<bool>;
}

/// Runs `work` as one request, whose steps share one bound on waiting.
pub fn request<F: Future>(work: F) -> impl Future<Output = F::Output> {
    HAS_QUEUED.scope(Cell::default(), WAITED.scope(Cell::default(), work))
}

/// The same for a request that is answered by a stream.
pub fn streamed_request<S: Stream>(answers: S) -> impl Stream<Item = S::Item> {
    let mut answers = Box::pin(answers);
    let mut so_far = Duration::ZERO;
    stream::poll_fn(move |context| {
        WAITED.sync_scope(Cell::new(so_far), || {
            let answer = answers.poll_next_unpin(context);
            so_far = waited();
            answer
        })
    })
}

/// Within [`request`], says that what follows is another one.
pub fn next_request() {
    _ = WAITED.try_with(Cell::take);
    _ = HAS_QUEUED.try_with(Cell::take);
}

/// For how long the caller's request has waited so far.
pub(crate) fn waited() -> Duration {
    WAITED.try_with(Cell::get).unwrap_or_default()
}

/// Ends one more attempt at something that has been failing since `since`, and says why.
pub(crate) async fn too_late(since: Instant) -> sql::Error {
    tokio::time::sleep_until((since + TIME_LIMIT).max(Instant::now() + LAST_TRY).into()).await;
    out_of_reach()
}

fn out_of_reach() -> sql::Error {
    unavailable("a node that owns part of the answer can't be reached")
}

/// One wait of the caller's request. It is counted when it is dropped.
pub(crate) struct Wait {
    /// As if the request's earlier waits had come directly before this one.
    pub began: Instant,
}

impl Wait {
    pub fn begin() -> Self {
        let now = Instant::now();
        Self { began: now.checked_sub(waited()).unwrap_or(now) }
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        _ = WAITED.try_with(|waited| waited.set(self.began.elapsed()));
    }
}

/// When this node last saw the cluster work, and last saw it fail.
#[derive(Clone, Copy)]
pub(crate) struct Pulse {
    pub committed: Instant,
    pub generation_ended: Instant,
    /// All the stalls before the last commit, added up.
    stalled: Duration,
    /// The commit that ended the last of them.
    stall_ended: Instant,
    /// Whether ticks take no writes for now, because some node has no room.
    writes_stand_still: bool,
}

impl Pulse {
    pub fn new(now: Instant) -> Self {
        Self {
            committed: now,
            generation_ended: now,
            stalled: Duration::ZERO,
            stall_ended: now,
            writes_stand_still: false,
        }
    }

    pub fn commit(&mut self, now: Instant, writes_stand_still: bool) {
        if self.stall(now).is_some() {
            self.stall_ended = now;
        }
        (self.stalled, self.committed, self.writes_stand_still) = (self.all_stalls(now), now, writes_stand_still);
    }

    /// For how long ticks have been standing still, if they are.
    fn stall(&self, now: Instant) -> Option<Duration> {
        let least = if self.generation_ended > self.committed { STALL_IN_A_FAILURE } else { STALL };
        now.checked_duration_since(self.committed).filter(|silence| *silence >= least)
    }

    fn all_stalls(&self, now: Instant) -> Duration {
        self.stalled + self.stall(now).unwrap_or_default()
    }

    /// Whether a generation has ended, or ticks have stood still, at any time from `began` on.
    fn has_faltered(&self, began: Instant, now: Instant) -> bool {
        self.generation_ended.max(self.stall_ended) > began || self.stall(now).is_some()
    }

    /// For a request that waits behind locks, or has done so.
    fn is_overdue_after_failure(&self, began: Instant, now: Instant) -> bool {
        now >= began + TIME_LIMIT && self.has_faltered(began, now)
    }

    /// For one that still does, and has lost `delay` to other holders' slow ticks.
    pub fn is_overdue_in_queue(&self, began: Instant, delay: Duration, now: Instant) -> bool {
        (SLOW_QUEUE_LIMIT..=2 * delay).contains(&(now - began)) || self.is_overdue_after_failure(began, now)
    }

    pub fn is_overdue(&self, began: Instant, now: Instant) -> bool {
        let met_a_failure = self.generation_ended > began;
        let stall = if met_a_failure { STALL_IN_A_FAILURE } else { STALL };
        now >= began + TIME_LIMIT && (now >= self.committed + stall || (met_a_failure && self.writes_stand_still))
    }
}

/// A wait for work that is long by itself and that each failure starts over, such as building a view.
struct Work {
    /// The request's earlier waits.
    earlier: Duration,
    began: Instant,
    stalls_before: Duration,
}

impl Work {
    fn begin(earlier: Duration, pulse: &Pulse, now: Instant) -> Self {
        Self { earlier, began: now, stalls_before: pulse.all_stalls(now) }
    }

    /// The part of the request's time that was not spent on the work.
    fn lost(&self, pulse: &Pulse, now: Instant) -> Duration {
        self.earlier + pulse.all_stalls(now).saturating_sub(self.stalls_before).min(now - self.began)
    }

    /// Once the request is long, it ends if half of it was lost, or if it is set back for a second time.
    fn is_overdue(&self, pulse: &Pulse, now: Instant) -> bool {
        let (taken, lost) = (self.earlier + (now - self.began), self.lost(pulse, now));
        // In a cluster that has worked throughout, the earlier waits were for a lock or for room.
        if !pulse.has_faltered(now.checked_sub(taken).unwrap_or(self.began), now) {
            return false;
        }
        let is_set_back_again = pulse.stall(now).is_some_and(|stall| lost >= stall + STALL_IN_A_FAILURE);
        taken >= TIME_LIMIT && (lost >= TIME_LIMIT.min(taken / 2) || is_set_back_again)
    }
}

impl Core {
    /// Waits for `event` for as long as the cluster commits ticks, and through a failure for a bounded time.
    pub async fn patiently<T>(&self, event: impl Future<Output = T>) -> Result<T> {
        let wait = Wait::begin();
        let has_queued = HAS_QUEUED.try_with(Cell::get).unwrap_or_default();
        let is_overdue = |pulse: &Pulse, now| {
            pulse.is_overdue(wait.began, now) || has_queued && pulse.is_overdue_after_failure(wait.began, now)
        };
        self.unless_overdue(event, wait.began, is_overdue).await
    }

    /// The same for a place in the queue for locks.
    pub async fn patiently_in_queue<T>(
        &self,
        turn: impl Future<Output = T>,
        delay: impl Fn() -> Duration,
    ) -> Result<T> {
        _ = HAS_QUEUED.try_with(|has_queued| has_queued.set(true));
        let wait = Wait::begin();
        let is_overdue = |pulse: &Pulse, now| pulse.is_overdue_in_queue(wait.began, delay(), now);
        let outcome = self.unless_overdue(turn, wait.began, is_overdue).await;
        let is_ticking = || !*self.drained.borrow() && self.pulse.lock().stall(Instant::now()).is_none();
        outcome.map_err(|outage| if is_ticking() { queued_too_long() } else { outage })
    }

    /// The same for [`Work`], of which only the stalls count against the request's later steps.
    pub async fn patiently_at_work<T>(&self, outcome: impl Future<Output = T>) -> Result<T> {
        let mut wait = Wait::begin();
        let work = Work::begin(wait.began.elapsed(), &self.pulse.lock(), Instant::now());
        let outcome = self.unless_overdue(outcome, wait.began, |pulse, now| work.is_overdue(pulse, now)).await;
        let pulse = self.pulse.lock();
        let now = Instant::now();
        wait.began = now.checked_sub(work.lost(&pulse, now)).unwrap_or(wait.began);
        outcome
    }

    async fn unless_overdue<T>(
        &self,
        event: impl Future<Output = T>,
        began: Instant,
        is_overdue: impl Fn(&Pulse, Instant) -> bool,
    ) -> Result<T> {
        let (mut event, mut drained) = (pin!(event), self.drained.subscribe());
        loop {
            let next_look = (began + SLOW_QUEUE_LIMIT).max(Instant::now() + 4 * RETRY_PAUSE);
            tokio::select! {
                biased;
                outcome = &mut event => return Ok(outcome),
                _ = drained.wait_for(|drained| *drained) => return Err(unavailable(self.why_waiting())),
                () = tokio::time::sleep_until(next_look.into()) => {}
            }
            let pulse = *self.pulse.lock();
            if is_overdue(&pulse, Instant::now()) {
                return Err(unavailable(self.why_waiting()));
            }
        }
    }

    /// Waits before another attempt at something that has been failing since `since`, though ticks may be going on.
    pub async fn serving_again(&self, since: Instant) -> Result<LocalTopology> {
        self.pause().await;
        let deadline = since + TIME_LIMIT;
        match tokio::time::timeout_at(deadline.into(), self.serving()).await {
            Ok(local_topology) if Instant::now() < deadline => local_topology,
            Ok(_) => Err(out_of_reach()),
            Err(_) => Err(unavailable(self.why_waiting())),
        }
    }

    pub async fn pause(&self) {
        tokio::time::sleep(RETRY_PAUSE).await;
    }

    pub fn why_waiting(&self) -> String {
        let no_room = self.pulse.lock().writes_stand_still;
        let otherwise = if no_room { "a node has no room for writes yet" } else { "ticks have been standing still" };
        self.control.outlook().waiting.unwrap_or_else(|| otherwise.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_ends_when_ticks_stand_still_and_not_while_they_are_only_slow() {
        let origin = Instant::now();
        let at = |second| origin + Duration::from_secs(second);
        let is_overdue = |committed, ended, now| {
            Pulse { committed: at(committed), generation_ended: at(ended), ..Pulse::new(origin) }
                .is_overdue(at(10), at(now))
        };
        assert!(!is_overdue(0, 0, 22) && is_overdue(0, 0, 23));
        assert!(is_overdue(21, 15, 23));
        assert!(!is_overdue(58, 0, 60) && is_overdue(58, 0, 61));
    }

    #[test]
    fn a_wait_for_room_counts_with_a_wait_for_a_failure_but_not_by_itself() {
        let origin = Instant::now();
        let at = |second| origin + Duration::from_secs(second);
        let is_overdue = |ended, now| {
            let pulse = Pulse { generation_ended: at(ended), writes_stand_still: true, ..Pulse::new(at(now)) };
            pulse.is_overdue(at(10), at(now))
        };
        assert!(!is_overdue(19, 22) && is_overdue(19, 23));
        assert!(!is_overdue(0, 60));
    }

    #[test]
    fn a_wait_behind_locks_ends_in_time_after_a_failure_though_ticks_go_on_and_never_for_clients_alone() {
        let origin = Instant::now();
        let at = |second| origin + Duration::from_secs(second);
        let is_overdue = |ended, now| {
            Pulse { committed: at(now), generation_ended: at(ended), ..Pulse::new(origin) }.is_overdue_in_queue(
                at(10),
                Duration::ZERO,
                at(now),
            )
        };
        assert!(!is_overdue(12, 22) && is_overdue(12, 23));
        assert!(!is_overdue(9, 60));
    }

    #[test]
    fn a_wait_behind_locks_ends_if_half_of_it_was_for_others_ticks() {
        let origin = Instant::now();
        let is_overdue = |delay_s, waited_s| {
            let now = origin + Duration::from_secs(waited_s);
            let pulse = Pulse { committed: now, ..Pulse::new(origin) };
            pulse.is_overdue_in_queue(origin, Duration::from_secs(delay_s), now)
        };
        assert!(!is_overdue(10, 10) && is_overdue(6, 11));
        assert!(!is_overdue(5, 11) && !is_overdue(20, 60));
    }

    /// When endless work gives up, if ticks stand still from the first to the second of each pair of seconds.
    fn work_gives_up_at(outages: &[(u64, u64)]) -> Option<u64> {
        let origin = Instant::now();
        let mut pulse = Pulse::new(origin);
        let work = Work::begin(Duration::ZERO, &pulse, origin);
        (1..100).find(|second| {
            let now = origin + Duration::from_secs(*second);
            match outages.iter().any(|(last_commit, next)| last_commit < second && second < next) {
                true => pulse.generation_ended = now,
                false => pulse.commit(now, false),
            }
            work.is_overdue(&pulse, now)
        })
    }

    #[test]
    fn long_work_outlasts_one_short_failure_whenever_it_comes_but_not_a_long_one_or_a_series() {
        assert!((0..90).all(|from| work_gives_up_at(&[(from, from + 6)]).is_none()));
        assert_eq!(work_gives_up_at(&[(40, 90)]), Some(53));
        assert_eq!(work_gives_up_at(&[(1, 5), (8, 12)]), Some(13));
        assert_eq!(work_gives_up_at(&[(1, 3), (13, 18)]), Some(14));
    }

    /// The same for work that follows 14 s of waiting, if ticks stand still from the first of two seconds to the second.
    fn work_after_a_wait_gives_up_at(last_commit: u64, next: u64) -> Option<u64> {
        let origin = Instant::now();
        let mut pulse = Pulse::new(origin);
        let mut work = None;
        (1..100).find(|&second| {
            let now = origin + Duration::from_secs(second);
            if second <= last_commit || second >= next {
                pulse.commit(now, false);
            }
            if second == 24 {
                work = Some(Work::begin(Duration::from_secs(14), &pulse, now));
            }
            work.as_ref().is_some_and(|work| work.is_overdue(&pulse, now))
        })
    }

    #[test]
    fn work_after_a_long_wait_for_a_lock_is_given_up_only_if_ticks_stood_still_during_the_request() {
        assert_eq!(work_after_a_wait_gives_up_at(0, 0), None);
        assert_eq!(work_after_a_wait_gives_up_at(1, 9), None);
        assert_eq!(work_after_a_wait_gives_up_at(5, 23), Some(24));
        assert_eq!(work_after_a_wait_gives_up_at(30, 90), Some(33));
    }

    #[tokio::test]
    async fn a_streamed_request_s_waits_add_up_across_its_items() {
        let earlier = Duration::from_secs(5);
        let answers = async_stream::stream! {
            drop(Wait { began: Instant::now() - earlier });
            yield waited();
            yield waited();
            next_request();
            yield waited();
        };
        let has_waited = streamed_request(answers).map(|waited| waited >= earlier);
        assert_eq!(has_waited.collect::<Vec<_>>().await, [true, true, false]);
    }

    #[tokio::test]
    async fn a_request_s_waits_add_up_and_the_next_one_starts_afresh() {
        let earlier = Duration::from_secs(5);
        request(async {
            drop(Wait { began: Instant::now() - earlier });
            assert!(Wait::begin().began.elapsed() >= earlier);
            next_request();
            assert_eq!(WAITED.with(Cell::get), Duration::ZERO);
        })
        .await;
    }
}
