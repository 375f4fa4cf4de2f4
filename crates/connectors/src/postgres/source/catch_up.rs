//! Tells when a source that has stood still is as close to the upstream as it will get.
//!
//! A snapshot is as old as it took to copy, and the log that has piled up meanwhile takes time to read too. So the source catches up
//! in rounds, each to where the log ended when it began.

use std::time::Duration;

use pgwire_replication::Lsn;
use tokio::time::Instant;

/// A source is this far behind in any case, between two looks at an idle upstream.
const SHORT_ROUND: Duration = super::stream::REVIEW_SPACING;

pub struct CatchUp {
    /// An end of the log, and when it was seen.
    goal: (Lsn, Instant),
    last_round: Duration,
}

impl CatchUp {
    pub fn to(goal: (Lsn, Instant)) -> Self {
        Self { goal, last_round: Duration::MAX }
    }

    /// Whether a round has ended that was short, or no shorter than the one before. Any other is followed by one to the `latest` end.
    pub fn is_done(&mut self, written: Lsn, latest: (Lsn, Instant), now: Instant) -> bool {
        if written < self.goal.0 {
            return false;
        }
        let round = now - self.goal.1;
        let is_done = round <= SHORT_ROUND || round >= self.last_round;
        if latest.1 > self.goal.1 {
            *self = Self { goal: latest, last_round: round };
        }
        is_done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_has_caught_up_once_a_round_is_short_or_gains_nothing() {
        let began = Instant::now();
        let at = |seconds| began + Duration::from_secs(seconds);
        for last in [71, 90] {
            let mut rounds = CatchUp::to((Lsn(100), at(0)));
            assert!(!rounds.is_done(Lsn(99), (Lsn(101), at(1)), at(1)));
            assert!(!rounds.is_done(Lsn(100), (Lsn(200), at(60)), at(60)));
            assert!(!rounds.is_done(Lsn(200), (Lsn(300), at(70)), at(70)));
            assert!(rounds.is_done(Lsn(300), (Lsn(400), at(last)), at(last)));
        }
    }
}
