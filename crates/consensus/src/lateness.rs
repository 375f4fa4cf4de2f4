//! How late living nodes have recently been, which a failure detector adds to its timeout. No I/O and no clocks.
//!
//! On a quiet cluster this is close to zero, so a failure is found in the least time. On a busy one it rises with the
//! first delays, and above all with a mistaken verdict, so that the same delay does not cause another.

use std::time::Duration;

/// Long enough to span the stalls of a busy machine, and short enough that one stall is forgotten within a minute.
const HALF_LIFE: Duration = Duration::from_secs(15);
/// A node that is later than this holds the others up for longer than it takes to replace it.
const MAX_LATENESS: Duration = Duration::from_secs(2);
/// A longer delay was a partition or a pause, and says nothing of how busy the machines are.
const OUTAGE: Duration = Duration::from_secs(5);

/// The longest recent delay, fading with time. Every `now` is a reading of one clock that never goes back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    longest: Duration,
    seen_at: Duration,
}

impl Lateness {
    pub fn observe(&mut self, now: Duration, delay: Duration) {
        if delay < OUTAGE && delay > self.get(now) {
            *self = Self { longest: delay.min(MAX_LATENESS), seen_at: now };
        }
    }

    pub fn get(&self, now: Duration) -> Duration {
        let half_lives = now.saturating_sub(self.seen_at).div_duration_f64(HALF_LIFE);
        self.longest.mul_f64(0.5_f64.powf(half_lives))
    }
}
