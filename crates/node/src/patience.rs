//! How long a request waits for a failure to be handled.
//!
//! A request takes several steps, and a cluster in trouble may commit a tick now and then. So what counts is all the
//! time that ticks have stood still since the request began. A cluster that is only slow refuses nothing.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Clients are promised 15 s.
pub(crate) const PATIENCE: Duration = Duration::from_secs(13);
/// A longer gap between commits is a stall.
const STALL: Duration = Duration::from_secs(1);
/// After this long without a stall, a spell of them is over.
const CALM: Duration = Duration::from_secs(3);

tokio::task_local! {
    static BEGAN: Instant;
}

/// Runs `work` as part of one request, so that its steps share one bound on waiting.
pub fn request<F: Future>(began: Instant, work: F) -> impl Future<Output = F::Output> {
    BEGAN.scope(began, work)
}

/// When the caller's request began. A step that is part of none is a request by itself.
pub(crate) fn began() -> Instant {
    BEGAN.try_with(|began| *began).unwrap_or_else(|_| Instant::now())
}

/// The latest spell of stalls.
pub(crate) struct Stalls {
    pub last_commit: Instant,
    /// Each one's start and end, oldest first.
    past: VecDeque<(Instant, Instant)>,
    /// Whether a generation has ended during the spell.
    failed: bool,
}

impl Stalls {
    pub fn new(now: Instant) -> Self {
        Self { last_commit: now, past: VecDeque::new(), failed: false }
    }

    pub fn generation_ended(&mut self) {
        self.failed = true;
    }

    pub fn committed(&mut self, now: Instant) {
        let start = std::mem::replace(&mut self.last_commit, now);
        if now > start + STALL {
            self.past.push_back((start, now));
            // So many add up to more than anybody waits.
            self.past.drain(..self.past.len().saturating_sub(PATIENCE.div_duration_f32(STALL) as usize + 1));
        } else if self.past.back().is_none_or(|(_, end)| now > *end + CALM) {
            (self.past, self.failed) = Default::default();
        }
    }

    /// When a request that `began` then gives up, unless a tick commits first.
    pub fn deadline(&self, began: Instant) -> Instant {
        let past = self.past.iter().filter(|_| self.failed);
        let waited = past.map(|(start, end)| end.saturating_duration_since(began.max(*start))).sum();
        (began.max(self.last_commit) + PATIENCE.saturating_sub(waited)).max(self.last_commit + STALL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The deadline, in seconds, of a request that began at second `began`, given the seconds of commits.
    fn deadline(began: f64, commits: impl IntoIterator<Item = f64>, failed: bool) -> f64 {
        let origin = Instant::now();
        let mut stalls = Stalls { failed, ..Stalls::new(origin) };
        commits.into_iter().for_each(|second| stalls.committed(origin + Duration::from_secs_f64(second)));
        (stalls.deadline(origin + Duration::from_secs_f64(began)) - origin).as_secs_f64()
    }

    #[test]
    fn a_tick_now_and_then_does_not_prolong_the_wait_for_a_failure() {
        assert_eq!(deadline(2.0, [], true), 15.0);
        assert_eq!(deadline(2.0, [5.0, 5.25, 11.0], true), 15.25);
        assert_eq!(deadline(0.0, [7.0, 14.0], true), 15.0);
    }

    #[test]
    fn slow_ticks_and_failures_that_are_over_count_for_nothing() {
        assert_eq!(deadline(0.0, [5.0, 10.0, 15.0], false), 28.0);
        assert_eq!(deadline(0.0, (20..30).map(|half| f64::from(half) / 2.0), true), 27.5);
    }
}
