//! The one rule for how long a node that keeps causing trouble is left alone.
//!
//! Each relapse doubles the wait, up to a limit, so no fault can turn into a loop of generations. A calm starts it afresh.

use std::time::Duration;

/// An exponential back-off.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    /// The wait after a first trouble.
    pub min: Duration,
    /// No wait is longer.
    pub max: Duration,
    /// A trouble after this long a calm is no relapse.
    pub forgiveness: Duration,
}

impl Backoff {
    /// The wait for a trouble at `now`, given the length of the `last` wait and when it ended.
    pub fn next<T>(&self, now: T, last: Option<(Duration, T)>) -> Duration
    where
        T: Copy + Ord + std::ops::Add<Duration, Output = T>,
    {
        let relapse = last.filter(|(_, ended)| now < *ended + self.forgiveness);
        relapse.map_or(self.min, |(length, _)| self.max.min(2 * length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_doubles_up_to_its_limit_and_starts_afresh_after_a_calm() {
        let seconds = Duration::from_secs;
        let backoff = Backoff { min: seconds(2), max: seconds(10), forgiveness: seconds(60) };
        let next = |length, calm| backoff.next(seconds(calm), Some((seconds(length), Duration::ZERO))).as_secs();
        assert_eq!(backoff.next(Duration::ZERO, None), seconds(2));
        assert_eq!([next(2, 0), next(4, 59), next(8, 0), next(8, 60)], [4, 8, 10, 2]);
    }
}
