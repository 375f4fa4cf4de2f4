//! Decides how far `since` may advance, so that subscribers can resume.
//!
//! It trails the commits, and each failure holds it where it would then have been for a while longer. Both are counted
//! in time during which ticks were committing: tick times may jump, and nobody can resume while they stand still. So
//! however often nodes fail, `since` keeps moving, unless each failure also brings a new coordinator.

use std::collections::VecDeque;
use std::time::Duration;

use trace::Time;

/// A subscriber may be 2 s behind and still resume.
const LAG: Duration = Duration::from_secs(3);
/// After a failure it has 15 s to do so.
const RESUME_WINDOW: Duration = Duration::from_secs(16);
/// Of a longer gap between ticks, only this much counts.
const LONGEST_GAP: Duration = Duration::from_secs(1);

pub(super) struct Retention {
    served: Duration,
    last_opened: Option<Duration>,
    /// The commits of the last [`LAG`], by `served`.
    recent: VecDeque<(Duration, Time)>,
    old_enough: Time,
    /// Until when each failure keeps a time readable.
    pins: VecDeque<(Duration, Time)>,
}

impl Retention {
    pub fn new(since: Time) -> Self {
        let (recent, pins) = Default::default();
        Self { served: Duration::ZERO, last_opened: None, recent, old_enough: since, pins }
    }

    /// `since` is the committed one.
    pub fn failed(&mut self, since: Time) {
        self.last_opened = None;
        // Unless an earlier failure holds it back, it stands still from here.
        let pinned = if self.pins.is_empty() { since } else { self.old_enough };
        // With no commit in between, the last failure has already pinned the same.
        if self.pins.back().is_none_or(|(until, _)| *until < self.served + RESUME_WINDOW) {
            self.pins.push_back((self.served + RESUME_WINDOW, pinned));
        }
    }

    /// Goes by when the tick was opened, as its time does.
    pub fn committed(&mut self, opened: Duration, time: Time) {
        self.served += self.last_opened.replace(opened).map_or(Duration::ZERO, |last| LONGEST_GAP.min(opened - last));
        self.recent.push_back((self.served, time));
        while let Some((_, time)) = self.recent.pop_front_if(|(at, _)| *at + LAG <= self.served) {
            self.old_enough = time;
        }
        self.pins.retain(|(until, _)| self.served < *until);
    }

    pub fn since(&self) -> Time {
        self.pins.front().map_or(self.old_enough, |(_, time)| *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn since_keeps_moving_while_a_node_fails_every_five_seconds_and_covers_each_failure() {
        let mut retention = Retention::new(Time::MIN);
        retention.failed(retention.since());
        for ms in (100..100_000).step_by(100) {
            retention.committed(Duration::from_millis(ms), Time(ms));
            let oldest_open_failure = ms.saturating_sub(15_000).next_multiple_of(5_000);
            assert!(retention.since().0 <= oldest_open_failure.saturating_sub(2_000));
            assert!(retention.since().0 + 21_000 > ms);
            if ms % 5_000 == 0 {
                retention.failed(retention.since());
            }
        }
    }
}
