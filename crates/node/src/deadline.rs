//! How long a request waits for a failure to be handled.
//!
//! A request has one deadline for all its steps (see [`clock`]). A step that needs only ticks gives up there if the cluster has
//! *faltered* meanwhile: a generation has ended, or ticks have stood still. So it does beside a slow node.
//! A cluster that is only busy, with ticks of under 3 s, refuses nothing that needs no lock.
//!
//! Some waits are long by nature, as for room, for a lagging view or for a checkpoint. After the deadline they give up only
//! while ticks stand still. But any wait gives up once a failure has [made its statement late](Pulse::has_made_late).
//!
//! Each holder of a lock needs several ticks, so a queue multiplies slow ones. A request also leaves a queue if that was most of
//! its wait. Otherwise it waits for other clients' transactions for as long as they last.

mod clock;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::time::{Duration, Instant};

use control::{Slowness, Straggler};
use sql::Result;

pub(crate) use self::clock::{Unanswered, Wait, expect_long_ticks, next_part, unanswered, waited};
pub use self::clock::{
    delegated, next_request, next_statement, paced_by_client, part_of_request, request, streamed_request,
};
use crate::core::{Core, LocalTopology};
use crate::errors::{queued_too_long, unavailable};

/// What clients are promised.
const PROMISE: Duration = Duration::from_secs(15);
/// When a wait gives up, which leaves time for a last try.
const TIME_LIMIT: Duration = Duration::from_secs(13);
/// In a queue of slow ticks it is less, since whoever gets the lock needs some such ticks too.
const SLOW_QUEUE_LIMIT: Duration = Duration::from_secs(11);
/// Ticks stand still if none has committed for this long,
const STALL: Duration = Duration::from_secs(3);
/// or for this long, if a generation has ended during the wait, or a node is known to be slow.
const STALL_IN_A_FAILURE: Duration = Duration::from_secs(1);
/// What an attempt gets however late it begins. An owner speaks every second.
const LAST_TRY: Duration = Duration::from_millis(1500);
/// Between attempts at something that a failure made impossible for now.
const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// How often a wait looks at how it is doing.
const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// A node that is distant, or that pauses, counts as failing for this long. After that it is how the cluster is, until the next
/// generation, or no long statement could ever run beside it.
const UPSET: Duration = Duration::from_secs(60);
/// Enough to fill [`TIME_LIMIT`].
const RECENT_STALLS: usize = 16;

/// Ends one more attempt at something that has been failing since `since`, and says why.
pub(crate) async fn too_late(since: Instant) -> sql::Error {
    tokio::time::sleep_until((since + TIME_LIMIT).max(Instant::now() + LAST_TRY).into()).await;
    out_of_reach()
}

fn out_of_reach() -> sql::Error {
    unavailable("a node that owns part of the answer can't be reached")
}

fn is_queue_too_slow(waited: Duration, delay: Duration) -> bool {
    (SLOW_QUEUE_LIMIT..=2 * delay).contains(&waited)
}

/// When this node last saw the cluster work, and last saw it fail.
#[derive(Clone, Copy)]
pub(crate) struct Pulse {
    pub committed: Instant,
    pub generation_ended: Instant,
    /// All the stalls before the last commit, added up.
    stalled: Duration,
    /// The start and the end of the latest, newest first. They include the shorter ones beside a slow node.
    recent_stalls: [[Instant; 2]; RECENT_STALLS],
    /// When the coordinator was last heard to name a slow node.
    straggler_named: Instant,
    upset: Option<Upset>,
    /// Whether ticks take no writes for now, because some node has no room.
    writes_stand_still: bool,
}

/// When a node was first named as distant or pausing, and the latest stretch in which it was, within [`UPSET`] of that.
#[derive(Clone, Copy)]
struct Upset {
    first: Instant,
    from: Instant,
    until: Instant,
}

impl Pulse {
    pub fn new(now: Instant) -> Self {
        Self {
            committed: now,
            generation_ended: now,
            stalled: Duration::ZERO,
            recent_stalls: [[now; 2]; RECENT_STALLS],
            straggler_named: now,
            upset: None,
            writes_stand_still: false,
        }
    }

    pub fn commit(&mut self, now: Instant, writes_stand_still: bool) {
        if self.is_faltering(now) {
            self.recent_stalls.rotate_right(1);
            self.recent_stalls[0] = [self.committed, now];
        }
        (self.stalled, self.committed, self.writes_stand_still) = (self.all_stalls(now), now, writes_stand_still);
    }

    pub fn name_stragglers(&mut self, stragglers: &[Straggler], now: Instant) {
        if !stragglers.is_empty() {
            self.straggler_named = now;
        }
        // A slow disk or a lack of cores may come of a statement's own work.
        if stragglers.iter().any(|it| matches!(it.slowness, Slowness::Distant { .. } | Slowness::Pausing { .. })) {
            self.note_upset(now);
        }
    }

    fn note_upset(&mut self, now: Instant) {
        self.upset = Some(match self.upset {
            Some(over) if now > over.first + UPSET && over.first >= self.generation_ended => over,
            Some(Upset { first, from, until }) if now <= first + UPSET => {
                Upset { first, from: if now < until + STALL { from } else { now }, until: now }
            }
            _ => Upset { first: now, from: now, until: now },
        });
    }

    /// For how long ticks have been standing still, if they are.
    fn stall(&self, now: Instant) -> Option<Duration> {
        let least = if self.generation_ended > self.committed { STALL_IN_A_FAILURE } else { STALL };
        now.checked_duration_since(self.committed).filter(|silence| *silence >= least)
    }

    fn is_faltering(&self, now: Instant) -> bool {
        self.stall(now).is_some() || self.straggler_named > self.committed && now >= self.committed + STALL_IN_A_FAILURE
    }

    /// How much of the time from `began` on went to the recent stalls.
    fn lost_since(&self, began: Instant, now: Instant) -> Duration {
        let stalls = self.recent_stalls.into_iter().take_while(|[_, end]| *end > began);
        let stalls = stalls.chain(self.is_faltering(now).then_some([self.committed, now]));
        stalls.map(|[start, end]| end - start.max(began)).sum()
    }

    fn all_stalls(&self, now: Instant) -> Duration {
        self.stalled + self.stall(now).unwrap_or_default()
    }

    /// Whether a generation has ended, or ticks have stood still, at any time from `began` on.
    fn has_faltered(&self, began: Instant, now: Instant) -> bool {
        self.generation_ended.max(self.recent_stalls[0][1]) > began || self.is_faltering(now)
    }

    /// Whether a failure may keep `request` from being answered within the promise.
    ///
    /// It can't be known how much work is left, so this ends long work too. But it does so only in the work's first 15 s, when
    /// little is lost, and only for a delay that the margin between the deadline and the promise does not cover.
    pub fn has_made_late(&self, request: Unanswered, now: Instant) -> bool {
        let stalled = match self.generation_ended > request.sent {
            true => self.lost_since(request.sent, now),
            // A cut link or a hung disk takes seconds to be found. A stall that has ended by itself was only a long tick.
            false => self.stall(now).filter(|_| !request.has_long_ticks).unwrap_or_default(),
        };
        let slowed = self.upset.map(|upset| upset.until.saturating_duration_since(upset.from.max(request.sent)));
        let lost = stalled.max(slowed.unwrap_or_default());
        lost >= PROMISE - TIME_LIMIT && (TIME_LIMIT..PROMISE + lost).contains(&(now - request.sent))
    }

    /// For a wait that needs only ticks.
    pub fn is_overdue_for_ticks(&self, began: Instant, now: Instant) -> bool {
        now >= began + TIME_LIMIT && self.straggler_named > began || self.is_overdue_after_failure(began, now)
    }

    fn is_overdue_after_failure(&self, began: Instant, now: Instant) -> bool {
        now >= began + TIME_LIMIT && self.has_faltered(began, now)
    }

    /// For one behind locks, which has lost `delay` to other holders' slow ticks.
    pub fn is_overdue_in_queue(&self, began: Instant, delay: Duration, now: Instant) -> bool {
        is_queue_too_slow(now - began, delay) || self.is_overdue_after_failure(began, now)
    }

    /// For one that may be long by nature.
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
        let wait = self.begin_wait();
        self.unless_overdue(event, wait.began, true, |pulse, now| pulse.is_overdue(wait.began, now)).await
    }

    /// Waits for an `event` that a tick or two will bring. After a failure, the deadline holds even while ticks go on.
    pub async fn in_time<T>(&self, event: impl Future<Output = T>) -> Result<T> {
        let wait = self.begin_wait();
        self.unless_overdue(event, wait.began, true, |pulse, now| pulse.is_overdue_for_ticks(wait.began, now)).await
    }

    pub(crate) fn begin_wait(&self) -> Wait {
        Wait::after_stalls(|arrived, now| self.pulse.lock().lost_since(arrived, now))
    }

    /// The same for a place in the queue for locks.
    pub async fn patiently_in_queue<T>(
        &self,
        turn: impl Future<Output = T>,
        delay: impl Fn() -> Duration,
    ) -> Result<T> {
        let wait = self.begin_wait();
        let earlier = clock::queued();
        // A delay is forgotten once its request is granted or withdrawn, so it is noted meanwhile.
        let turn = async {
            let mut turn = pin!(turn);
            loop {
                match tokio::time::timeout(LOOK_PERIOD, &mut turn).await {
                    Ok(outcome) => return outcome,
                    Err(_) => clock::note_queued(earlier + delay()),
                }
            }
        };
        let is_overdue = |pulse: &Pulse, now| {
            let delay = clock::queued().max(delay());
            pulse.is_overdue_in_queue(wait.began, delay, now)
                || unanswered().is_some_and(|request| is_queue_too_slow(now - request.sent, delay))
        };
        let outcome = self.unless_overdue(turn, wait.began, true, is_overdue).await;
        // Only other clients can have kept it for so long, and its own ticks are yet to come.
        if outcome.is_ok() && wait.began.elapsed() >= TIME_LIMIT + LAST_TRY {
            drop(wait);
            next_request();
        }
        let is_ticking = || !*self.drained.borrow() && self.pulse.lock().stall(Instant::now()).is_none();
        outcome.map_err(|outage| if is_ticking() { queued_too_long() } else { outage })
    }

    /// The same for [`Work`], of which only the stalls count against the request's later steps. Unless it `needs_ticks`,
    /// only a failure that has been found makes it late, and not another client's long tick.
    pub async fn patiently_at_work<T>(&self, outcome: impl Future<Output = T>, needs_ticks: bool) -> Result<T> {
        let wait = Wait::begin();
        let work = Work::begin(wait.began.elapsed(), &self.pulse.lock(), Instant::now());
        let outcome =
            self.unless_overdue(outcome, wait.began, needs_ticks, |pulse, now| work.is_overdue(pulse, now)).await;
        wait.end_at_total(work.lost(&self.pulse.lock(), Instant::now()));
        outcome
    }

    async fn unless_overdue<T>(
        &self,
        event: impl Future<Output = T>,
        began: Instant,
        needs_ticks: bool,
        is_overdue: impl Fn(&Pulse, Instant) -> bool,
    ) -> Result<T> {
        let (mut event, mut drained) = (pin!(event), self.drained.subscribe());
        let began = unanswered().map_or(began, |request| began.min(request.sent));
        loop {
            let next_look = (began + SLOW_QUEUE_LIMIT).max(Instant::now() + LOOK_PERIOD);
            tokio::select! {
                biased;
                outcome = &mut event => return Ok(outcome),
                _ = drained.wait_for(|drained| *drained) => return Err(unavailable(self.why_waiting())),
                () = tokio::time::sleep_until(next_look.into()) => {}
            }
            let (pulse, now) = (*self.pulse.lock(), Instant::now());
            let request = unanswered().map(|it| Unanswered { has_long_ticks: it.has_long_ticks || !needs_ticks, ..it });
            if is_overdue(&pulse, now) || request.is_some_and(|request| pulse.has_made_late(request, now)) {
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
        let pulse = *self.pulse.lock();
        let otherwise = match pulse.committed.elapsed() {
            _ if pulse.writes_stand_still => "a node has no room for writes yet",
            silence if silence >= STALL_IN_A_FAILURE => "ticks have been standing still",
            _ => "a failure or a slow node has held this request up for too long",
        };
        self.control.outlook().waiting.unwrap_or_else(|| otherwise.into())
    }
}
